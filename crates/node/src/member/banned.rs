//! Finding the bans in a state without fetching all of it.

use std::collections::BTreeSet;

use roomstate_certificate::At;
use roomstate_event::{EventId, Pdu, ServerName};
use roomstate_federation::ClientError;
use roomstate_protocol::feed::wire::BannedRequest;

use super::{Member, MemberError};

/// Enough for some 400,000 user IDs.
const MAX_LIST_BYTES: usize = 16 << 20;

impl Member {
    /// The heads that new events build on.
    pub(crate) fn heads(&self) -> Vec<EventId> {
        self.view.borrow().progress.head_ids()
    }

    /// The power levels of those heads, if they were proven lately and no event of ours replaces them.
    pub(crate) fn known_levels(&self) -> Option<Pdu> {
        let (levels, view) = (self.known_entry("m.room.power_levels", "")?, self.view.borrow());
        let is_replaced = view.beyond_heads().any(|it| it.event_type() == levels.event_type());
        (view.progress.power_levels == Some(levels.id()) && !is_replaced).then_some(levels)
    }

    /// An event of the room, or one of ours that is on its way there.
    pub(crate) async fn any_event(&self, id: EventId) -> Result<Pdu, MemberError> {
        let outgoing = self.view.borrow().outgoing(&id).map(|event| event.pdu.clone());
        match outgoing {
            Some(event) => Ok(event),
            None => Ok(self.event(id).await?.pdu),
        }
    }

    /// The users whom any of `threshold` witnesses calls banned by `sender`, or by anybody. One of those
    /// witnesses is honest, so none is missing. Each still needs the proof of its entry.
    pub(crate) async fn banned_users(
        &self,
        at: &At,
        sender: Option<&str>,
    ) -> Result<Vec<String>, MemberError> {
        let ask = |witness| self.ask_for_banned(witness, at, sender);
        let mut lists = self.answers_of_enough(self.policy.threshold(), ask).await?;
        // A liar's names then delay an honest list by no more than its own length.
        lists.sort_by_key(Vec::len);
        let mut seen = BTreeSet::new();
        Ok(lists.into_iter().flatten().filter(|user| seen.insert(user.clone())).collect())
    }

    async fn ask_for_banned(
        &self,
        server: ServerName,
        at: &At,
        sender: Option<&str>,
    ) -> Result<Vec<String>, ClientError> {
        let request = BannedRequest { at: at.clone().into(), sender: sender.map(Into::into) };
        let request = self.post(&server, "banned", &request).max_response_bytes(MAX_LIST_BYTES);
        request.send().await?.json().await
    }
}
