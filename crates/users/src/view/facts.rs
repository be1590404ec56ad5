//! What can be asked of a room.

use std::collections::BTreeSet;
use std::ops::Range;

use async_trait::async_trait;
use roomstate_event::{EventId, Pdu};
use roomstate_node::invite::Stripped;
use roomstate_node::member::Member;
use roomstate_node::{JobError, MEMBER};
use roomstate_room::Membership;

use crate::extent::Extent;
use crate::token::{PageToken, Place};

pub(super) type Result<T> = std::result::Result<T, JobError>;

/// A type and a state key.
pub(crate) type Key = (String, String);

/// An accepted event, and where it is.
pub(crate) struct Found {
    pub pdu: Pdu,
    /// An event that is older than a member's timeline has 0.
    pub position: usize,
    /// The redaction that has erased it, with its position, if that is at hand.
    pub redaction: Option<(Pdu, usize)>,
    /// Whether its content has not come yet.
    pub lacks_content: bool,
}

/// One of a user's memberships.
pub(crate) struct Step {
    pub id: EventId,
    pub membership: Membership,
    /// Whether the user has sent it.
    pub is_own: bool,
}

/// Why some events are missing among others.
#[derive(PartialEq)]
pub(crate) enum Hole {
    /// A member has not stored them. They can be had by scrolling back.
    Unstored,
    /// The room's policy server has not said whether they may be shown.
    Unanswered,
}

/// Where pages end.
pub(crate) struct Goal {
    pub place: Place,
    /// What the room had there, if the place is one of the stream's.
    pub extent: Option<Extent>,
}

/// How to go on after an earlier extent.
pub(crate) struct Resumed {
    /// That extent, or one in its place that fits.
    pub from: Extent,
    /// The positions before its end that are new all the same.
    pub late: BTreeSet<usize>,
    /// Whether events may be missing, or some of the late ones may have been given.
    pub is_limited: bool,
}

/// Some of a state's entries.
pub(crate) enum Part {
    All,
    Members,
    /// All but the members, and these entries.
    Settings(Vec<Key>),
    Only(Vec<Key>),
}

/// As much of a state as is read at once.
pub(crate) enum Slice {
    Log(Vec<roomstate_room::Position>),
    Proven(roomstate_certificate::chunk::Range),
    Keys(Vec<Key>),
}

/// The facts about a room. Positions are those of a resident's log, or of a member's timeline.
#[async_trait]
pub(crate) trait View: Send {
    /// Whether the room still begins with what was measured. A repair, a new join or a handover ends that.
    fn fits(&self, extent: &Extent) -> bool;

    fn require_fit(&self, extent: &Extent) -> Result<()> {
        let refusal = || JobError::unavailable("the room was repaired or fetched meanwhile");
        self.fits(extent).then_some(()).ok_or_else(refusal)
    }

    /// Refuses while the room catches up.
    fn require_ready(&self) -> Result<()>;

    /// The room as it is now, and those of our users whose memberships may have changed since an earlier
    /// extent. `known` had one then. A resident's state is the one after `heads`.
    async fn measure(
        &mut self,
        heads: &[EventId],
        earlier: Option<&Extent>,
        known: BTreeSet<String>,
    ) -> Result<(Extent, BTreeSet<String>)>;

    /// The part of an extent that ends with one of its events.
    async fn up_to(&mut self, extent: &Extent, last: EventId) -> Result<Extent>;

    /// Those of some events that are not beyond a former member's extent. Events arrive in any order, so
    /// only ancestry can tell.
    async fn within(&mut self, extent: &Extent, ids: Vec<EventId>) -> Result<BTreeSet<EventId>>;

    /// How to go on after an earlier extent, which a `former` membership may have measured.
    fn resume(
        &mut self,
        from: &Extent,
        to: &Extent,
        former: Option<&Member>,
    ) -> Result<Option<Resumed>>;

    /// The events at some positions that are not rejected or soft-failed, oldest first, and why
    /// some that belong among them are missing.
    async fn events(
        &mut self,
        extent: &Extent,
        positions: Range<usize>,
    ) -> Result<(Vec<Found>, Option<Hole>)>;

    /// The same for the `count` events before a place and after `to`, newest first, and the place before
    /// them if there are more. It refuses rather than leave one out.
    async fn events_before(
        &mut self,
        extent: &Extent,
        places: (&Place, Option<&Goal>),
        count: usize,
    ) -> Result<(Vec<Found>, Option<Place>)>;

    /// The same for one event of an extent.
    async fn event(&mut self, extent: &Extent, id: EventId) -> Result<Option<Found>>;

    /// The sender of an event of an extent, even if that is not shown.
    async fn sender_of(&mut self, extent: &Extent, id: EventId) -> Result<Option<String>>;

    /// A place that this view can use, from which on it has all that follows one which a `former` membership may have given.
    fn adopt(&self, extent: &Extent, place: &Place, former: Option<&Member>) -> Option<Place>;

    /// Prepares to page back from a token to a goal, and returns the place before which all that lies.
    fn turn_back(
        &mut self,
        extent: &Extent,
        (from, _to): (&PageToken, Option<&Goal>),
        former: Option<&Member>,
    ) -> Result<Option<Place>> {
        Ok(self.adopt(extent, &from.place, former))
    }

    /// Whether events that follow that token lie before a place.
    fn has_passed_before(&self, _place: &Place) -> bool {
        false
    }

    /// Whether a timeline would show the redaction at a position, which the room's policy server may have refused.
    async fn is_approved(&mut self, position: usize) -> Result<bool>;

    /// Whether a redaction has erased its target.
    async fn is_obeyed(&mut self, redaction: &Found) -> Result<bool>;

    /// Whether an event has no state before it, because it lies behind a gap.
    fn is_outlier(&self, _id: &EventId) -> bool {
        false
    }

    /// For each event, one entry of the state before it.
    async fn entries_before(&mut self, wanted: Vec<(EventId, Key)>) -> Result<Vec<Option<Pdu>>>;

    /// The events of some entries, as far as the state has them.
    async fn entry_ids(&mut self, extent: &Extent, keys: &[Key]) -> Result<Vec<Option<EventId>>>;

    /// For each user, the entry and then each membership that the one before has replaced, down to a join.
    async fn memberships(&mut self, extent: &Extent, users: &[String]) -> Result<Vec<Vec<Step>>>;

    /// The entries that may differ between two extents, unless they are too many.
    async fn changed_keys(&mut self, from: &Extent, to: &Extent) -> Result<Option<Vec<Key>>>;

    /// An event for each entry that some earlier state may have had, and that an extent's lacks, unless they are too many.
    async fn former_entries(&mut self, extent: &Extent) -> Result<Option<Vec<Pdu>>>;

    /// The same for entries whose events have left the history with an assumption.
    fn withdrawn_entries(&mut self, _extent: &Extent) -> Result<Vec<Pdu>> {
        Ok(Vec::new())
    }

    /// The last position whose event has an ancestor later on, among some that a timeline gives.
    async fn last_early_event(&mut self, _given: &BTreeSet<usize>) -> Result<Option<usize>> {
        Ok(None)
    }

    /// The users in the state, the earliest first, each with whether it is joined or invited. None if the state has more than `most_entries`.
    async fn some_members(
        &mut self,
        extent: &Extent,
        most_entries: u64,
    ) -> Result<Option<Vec<(String, bool)>>>;

    fn slices(&mut self, extent: &Extent, part: Part) -> Result<Vec<Slice>>;

    /// The entries in a slice, and what is left of it if they are too large.
    async fn read(&mut self, extent: &Extent, slice: Slice) -> Result<(Vec<Found>, Vec<Slice>)>;

    /// What an invite tells of the room, ending with that invite.
    async fn preview(&mut self, invite: EventId) -> Result<Vec<Stripped>>;
}

pub(crate) fn key_of(event: &Pdu) -> Option<Key> {
    Some((event.event_type().into(), event.state_key()?.into()))
}

pub(crate) fn member_key(user: &str) -> Key {
    (MEMBER.into(), user.into())
}

pub(crate) fn unanswered() -> JobError {
    JobError::unavailable(
        "the room's policy server has not said whether an event there may be shown",
    )
}
