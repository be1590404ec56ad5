//! How far a redaction reaches on a member: as far as its mark, and never further than the power levels that it cites.

use std::io;

use roomstate_certificate::JudgedEvent;
use roomstate_certificate::marks::Judgement;
use roomstate_event::{EventId, Pdu};
use roomstate_protocol::feed::view::Entry;
use roomstate_room::Reach;
use roomstate_store::Database;

use super::entries::entry_of;
use super::ledger::Changes;
use super::redactions::obey;
use super::updates::Copies;
use super::{Inner, Member, MemberError};
use crate::rooms::Levels;
use crate::rooms::member_erasures::{self, ANY_ORIGIN};

pub(super) const POWER_LEVELS: &str = "m.room.power_levels";
/// How many of the power levels that redactions have cited are kept at hand.
pub(super) const MOST_CITED: usize = 16;

impl Inner {
    /// Keeps new power levels at hand. Redactions that are on their way cite the last ones.
    pub(super) fn replace_levels(&self, levels: Pdu) {
        if let Some(last) = self.known_entry(POWER_LEVELS, "").filter(|it| it.id() != levels.id()) {
            let mut kept = self.cited_levels.lock();
            kept.truncate(MOST_CITED - 1);
            kept.push_front(last);
        }
        self.remember_entry(levels);
    }

    fn reach_under(&self, levels: &Pdu, redaction: &Pdu) -> Reach {
        Levels { levels: Some(levels), create: &self.create }.reach(redaction.sender())
    }
}

impl Member {
    /// Obeys an acknowledged redaction of one of our users, which no feed need ever bring.
    pub(super) async fn obey_own(&self, redaction: &Pdu) -> Result<(), MemberError> {
        let redaction = redaction.clone();
        self.write(move |member, database, view| {
            let cited = cited_at_hand(member, database, &Copies::default(), &redaction)?;
            let reach = cited.unwrap_or(Reach::OwnServer);
            view.progress.has_erased |= obey(member, database, &redaction, reach)?;
            Ok(())
        })
        .await
    }

    /// Notes beside the `copies` how far the power levels that some redactions cite let them reach, as far as
    /// those can be had.
    pub(super) async fn fetch_cited_levels(&self, redactions: Vec<EventId>, copies: &mut Copies) {
        for id in redactions {
            let redaction = match copies.get(&id) {
                Some(copy) => Some(copy.clone()),
                None => self.stored_event(id).await.ok().flatten().map(|it| it.event.pdu),
            };
            let Some(redaction) = redaction.filter(|it| it.redacts().is_some()) else { continue };
            match self.cited_reach(&redaction).await {
                Ok(reach) => copies.cited.insert(id, reach),
                Err(_) => break,
            };
        }
    }
}

/// How far an event with this entry erases. One of our own has been acknowledged, whatever it has crossed since.
pub(super) fn of(
    member: &Inner,
    database: &mut Database,
    copies: &Copies,
    (event, entry): (&JudgedEvent, Entry),
) -> io::Result<Reach> {
    if event.pdu.redacts().is_none() {
        return Ok(Reach::Nobody);
    }
    let cited = cited_at_hand(member, database, copies, &event.pdu)?.unwrap_or(Reach::OwnServer);
    if event.is_accepted && event.pdu.origin() == member.services.client.signing_key().server() {
        return Ok(cited);
    }
    let most = if cited == Reach::Anybody { Judgement::RedactsAny } else { Judgement::RedactsOwn };
    Ok(match entry.reach(most) {
        Some(Judgement::RedactsAny) => Reach::Anybody,
        Some(_) => Reach::OwnServer,
        None => Reach::Nobody,
    })
}

/// Withholds the redactions that are marked as reaching anybody, and whose power levels are not at hand. Returns them.
pub(super) fn withhold_unmeasured(
    member: &Inner,
    database: &mut Database,
    copies: &Copies,
    changes: &mut Changes,
) -> io::Result<Vec<EventId>> {
    let (any, mut withheld) = (Judgement::RedactsAny, Vec::new());
    for (id, change) in changes.entries.iter_mut().filter(|it| it.1.after.reach(any) == Some(any)) {
        let stored = entry_of(member, database, id)?.map(|(_, it)| it.event.pdu);
        let mut versions = copies.get(id).into_iter().chain(&stored);
        if let Some((redaction, target)) = versions.find_map(|it| Some((it, it.redacts()?)))
            && cited_at_hand(member, database, copies, redaction)?.is_none()
            && !member_erasures::is_noted(database, member.create.room_id(), &target, ANY_ORIGIN)?
        {
            change.after.is_withheld = true;
            withheld.push(*id);
        }
    }
    Ok(withheld)
}

/// How far the power levels that a redaction cites let it reach, unless that would take a request.
fn cited_at_hand(
    member: &Inner,
    database: &mut Database,
    copies: &Copies,
    redaction: &Pdu,
) -> io::Result<Option<Reach>> {
    if let Some(reach) = copies.cited.get(&redaction.id()) {
        return Ok(Some(*reach));
    }
    let is_cited =
        |it: &&Pdu| it.event_type() == POWER_LEVELS && redaction.auth_events().contains(&it.id());
    let known = member.known_entry(POWER_LEVELS, "");
    if let Some(levels) = known.iter().chain(&*member.cited_levels.lock()).find(is_cited) {
        return Ok(Some(member.reach_under(levels, redaction)));
    }
    for id in redaction.auth_events() {
        let stored = entry_of(member, database, id)?.map(|(_, it)| it.event.pdu);
        if let Some(levels) = copies.get(id).or(stored.as_ref()).filter(is_cited) {
            return Ok(Some(member.reach_under(levels, redaction)));
        }
    }
    Ok(None)
}
