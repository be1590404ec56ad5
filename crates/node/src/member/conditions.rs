//! Judging the [`Condition`] of a member's own event.

use roomstate_event::Pdu;
use roomstate_federation::now;

use super::{Member, MemberError};
use crate::rooms::{ACL, Unwanted, require_harmless};
use crate::{Condition, Draft};

impl From<Unwanted> for MemberError {
    fn from(unwanted: Unwanted) -> Self {
        match unwanted {
            Unwanted::Forbidden(reason) => Self::Forbidden(reason),
            Unwanted::Invalid(reason) => Self::Invalid(reason.into()),
            Unwanted::Outdated => Self::Outdated,
        }
    }
}

impl Member {
    /// Waits for all that the witnesses have now, if a draft could undo a membership among that.
    pub(super) async fn until_fit_for(&self, draft: &Draft) -> Result<(), MemberError> {
        match draft.condition.guards_a_membership() {
            true => self.until_confirmed(&self.create, now().time).await,
            false => Ok(()),
        }
    }

    /// The one of a draft's `entries` that makes it needless.
    pub(super) async fn entry_that_answers(
        &self,
        draft: &Draft,
        entries: &[Pdu],
    ) -> Result<Option<Pdu>, MemberError> {
        let key = (&*draft.event_type, draft.state_key.as_deref());
        let entry = entries.iter().find(|it| (it.event_type(), it.state_key()) == key);
        let answers = |it: &&Pdu| draft.is_met_by(it) || draft.condition.is_already_so(it);
        let Some(entry) = entry.filter(answers) else { return Ok(None) };
        if draft.condition.is_ambiguous() {
            let cited = entry.auth_events().iter().filter(|id| {
                **id != self.create.id() && entries.iter().all(|known| known.id() != **id)
            });
            let cited =
                futures::future::try_join_all(Vec::from_iter(cited.map(|id| self.own_event(*id))))
                    .await?;
            if draft.condition.require(entry, &cited, &self.create).is_err() {
                return Ok(None);
            }
        }
        Ok(Some(entry.clone()))
    }

    /// Refuses an event that the rules allow under its `entries`, and that this server must not make.
    pub(super) async fn require_wanted(
        &self,
        event: &Pdu,
        condition: Condition,
        entries: &[Pdu],
    ) -> Result<(), MemberError> {
        condition.require(event, entries, &self.create)?;
        Ok(require_harmless(event, self.target_of(event, entries).await?.as_ref())?)
    }

    /// The event that another redacts, if it is stored here or is one of the room's settings.
    async fn target_of(&self, event: &Pdu, entries: &[Pdu]) -> Result<Option<Pdu>, MemberError> {
        let Some(id) = event.redacts() else { return Ok(None) };
        let at_hand = entries.iter().chain([&self.create]).find(|it| it.id() == id).cloned();
        if let Some(target) = at_hand.or_else(|| self.unconfirmed_event(&id)) {
            return Ok(Some(target));
        }
        Ok(match self.stored_event(id).await? {
            Some(stored) => Some(stored.event.pdu),
            None => self.entries(&[(ACL, "")]).await?.pop().filter(|it| it.id() == id),
        })
    }
}
