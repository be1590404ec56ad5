//! What a member's users read: its place in the feed, its stored events, and its erasures.

use std::collections::HashMap;
use std::ops::Range;

use roomstate_certificate::JudgedEvent;
use roomstate_event::{EventId, Pdu};
use roomstate_room::is_kept_whole;
use tokio::time::timeout;

use super::entries::{Entry, entry_at, entry_of};
use super::timeline::as_clients_see_it;
use super::{Cursor, Ending, Member, MemberError, TIMERS, View};
use crate::rooms::member_erasures::{self, ANY_ORIGIN};

/// How far a member has followed its room at one moment.
#[derive(Clone, Debug, PartialEq)]
pub struct Snapshot {
    /// The timeline's epoch.
    pub epoch: u32,
    /// The positions that the timeline holds.
    pub positions: Range<u64>,
    /// The events after which the newest readable state is.
    pub heads: Vec<EventId>,
    /// The hash of that state.
    pub state_hash: String,
    /// About how many entries it has.
    pub entries: u64,
    /// The join that began the membership, while the heads do not lead to it.
    pub pending_join: Option<EventId>,
    /// Whether events since that join are missing.
    pub has_gap: bool,
}

/// An event in a member's timeline.
pub struct StoredEvent {
    /// Its position there.
    pub position: u64,
    /// The event.
    pub event: JudgedEvent,
    /// Whether it has filled a gap, so that newer events lie before it.
    pub is_backfilled: bool,
    /// Whether it comes a second time, since it could not be shown at first.
    pub is_repeat: bool,
}

impl View {
    fn snapshot(&self) -> Option<Snapshot> {
        let progress = &self.progress;
        let (heads, state_hash) = match progress.ending {
            None => (progress.head_ids(), progress.state_hash.clone()),
            Some(Ending::Removed(_)) => progress.last_readable.clone()?,
            Some(_) => return None,
        };
        let is_pending = progress.ending.is_none() && self.outgoing(&progress.join).is_some();
        Some(Snapshot {
            epoch: progress.timeline.epoch,
            positions: progress.timeline.first..progress.timeline.next,
            entries: progress.entries,
            pending_join: is_pending.then_some(progress.join),
            has_gap: progress.lacks_recent_events(),
            heads,
            state_hash,
        })
    }
}

impl Member {
    /// How far it has come, unless the membership has ended with no state that it may read.
    pub fn snapshot(&self) -> Option<Snapshot> {
        self.view.borrow().snapshot()
    }

    /// Waits until the snapshot is another than when this was called.
    pub fn until_moved(&self) -> impl Future<Output = ()> + use<> {
        let look = |view: &View| (view.snapshot(), view.progress.is_restored);
        let (member, seen) = (self.clone(), look(&self.view.borrow()));
        async move { member.until(|view| (look(view) != seen).then_some(())).await }
    }

    /// Waits a little for the feed to bring what a user has sent since this server's join.
    pub async fn until_events_are_fed(&self, user: &str) {
        let last = self.view.borrow().beyond_heads().rfind(|it| it.sender() == user).map(Pdu::id);
        let Some(last) = last.filter(|id| *id != self.join()) else { return };
        let is_fed = |view: &View| view.progress.ending.is_some() || view.outgoing(&last).is_none();
        let _ = timeout(TIMERS.feed.member_stale, self.until(|it| is_fed(it).then_some(()))).await;
    }

    /// Whether the timeline has had this length in this epoch.
    pub fn has_had(&self, epoch: u32, position: u64) -> bool {
        self.owns(Cursor { epoch, position })
    }

    /// One of our events that the feed has not brought yet.
    pub fn unconfirmed_event(&self, id: &EventId) -> Option<Pdu> {
        self.view.borrow().outgoing(id).map(|it| it.pdu.clone())
    }

    /// All of those.
    pub fn unconfirmed_events(&self) -> Vec<Pdu> {
        self.view.borrow().beyond_heads().cloned().collect()
    }

    /// The events that the timeline has at some positions.
    pub async fn stored_events(
        &self,
        positions: Range<u64>,
    ) -> Result<Vec<StoredEvent>, MemberError> {
        self.read(move |member, database, view| {
            let (held, mut events) = (view.progress.timeline, Vec::new());
            member.passers.lock().note_read(positions.start..positions.end.min(held.next));
            for position in positions.start.max(held.first)..positions.end.min(held.next) {
                events.extend(entry_at(member, database, position)?.map(|it| stored(position, it)));
            }
            Ok(events)
        })
        .await
    }

    /// An event, if the timeline has it.
    pub async fn stored_event(&self, id: EventId) -> Result<Option<StoredEvent>, MemberError> {
        let entry = self.read(move |member, database, _| entry_of(member, database, &id)).await?;
        Ok(entry.map(|(position, entry)| stored(position, entry)))
    }

    /// By its target, each obeyed redaction that covers one of these events.
    pub async fn redactions_of(
        &self,
        mut events: Vec<Pdu>,
    ) -> Result<HashMap<EventId, EventId>, MemberError> {
        events.retain(|it| !is_kept_whole(it));
        self.obeyed_redactions(events).await
    }

    /// The same, also for the events that only the rules need whole. A client needs the create event too.
    /// The redaction itself is not known if it came before the join.
    pub async fn redactions_for_users(
        &self,
        mut events: Vec<Pdu>,
    ) -> Result<HashMap<EventId, Option<EventId>>, MemberError> {
        events.retain(|it| !it.is_create());
        let mut kept_whole = Vec::from_iter(events.iter().filter(|it| is_kept_whole(it)).cloned());
        let obeyed = self.obeyed_redactions(events).await?;
        kept_whole.retain(|it| !obeyed.contains_key(&it.id()));
        let unseen = self.redacted_unseen(kept_whole).await?.into_iter().map(|it| (it, None));
        Ok(obeyed.into_iter().map(|(target, by)| (target, Some(by))).chain(unseen).collect())
    }

    async fn obeyed_redactions(
        &self,
        events: Vec<Pdu>,
    ) -> Result<HashMap<EventId, EventId>, MemberError> {
        if events.is_empty() {
            return Ok(HashMap::new());
        }
        self.read(move |_, database, _| member_erasures::redactions_of(database, &events)).await
    }

    /// Whether a redaction has erased its target. While that cannot be fetched, only a moderator's counts.
    pub async fn has_obeyed(&self, redaction: &Pdu) -> Result<bool, MemberError> {
        let Some(target) = redaction.redacts() else { return Ok(false) };
        let origins = [ANY_ORIGIN, redaction.origin()].map(String::from);
        let read = self.read(move |member, database, _| {
            let mut is_noted =
                |it| member_erasures::is_noted(database, member.create.room_id(), &target, it);
            Ok((is_noted(&origins[0])?, is_noted(&origins[1])?))
        });
        Ok(match read.await? {
            (false, true) => {
                self.event(target).await.is_ok_and(|it| it.pdu.origin() == redaction.origin())
            }
            (is_moderators, _) => is_moderators,
        })
    }

    /// This server's name.
    pub fn own_name(&self) -> &str {
        self.services.client.signing_key().server()
    }
}

fn stored(position: u64, entry: Entry) -> StoredEvent {
    StoredEvent {
        position,
        is_backfilled: entry.is_backfilled,
        is_repeat: entry.is_repeat,
        event: as_clients_see_it(entry),
    }
}
