//! How up to date a member's heads are, and what it may therefore do.

use std::time::Duration;

use roomstate_event::{Pdu, json};

use crate::witness::Age;
use crate::{Time, Timers};

/// When a member's heads were last proven, and how fresh its witnesses found them.
#[derive(Clone, Copy, Debug, Default)]
pub struct Recency {
    /// The age of the heads at some moment.
    dated: Option<(Time, Age)>,
    /// Whether they were proven at that moment, and not only read from disk.
    is_proven: bool,
    /// Whether that age was read without the witnesses' clocks. It may then be far too low, so it only
    /// serves to refuse other heads.
    is_doubted: bool,
}

/// Why a member holds an event back.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Hold {
    /// No resident has proven any heads lately, for lack of residents or of witnesses.
    #[error(
        "this server is read-only in that room until a resident and its witnesses are in reach. If they have crossed a gap, its operator must join the room again as a resident, with `assume.from`"
    )]
    ReadOnly,
    /// The heads may lack a ban or the like, which a state event on them could undo.
    #[error("this server's witnesses have not confirmed its view of that room lately")]
    Stale,
}

impl Recency {
    /// Heads that have just been proven.
    pub fn proven(now: Time, age: Age) -> Self {
        Self { dated: Some((now, age)), is_proven: true, is_doubted: false }
    }

    /// Heads that were read from disk. Nothing is sent on them until a feed has confirmed them.
    pub fn restored(now: Time, age: Age) -> Self {
        Self { is_proven: false, is_doubted: true, ..Self::proven(now, age) }
    }

    /// The same heads, which enough witnesses have also found to lack nothing at some time.
    pub fn confirmed(self, at: Time) -> Self {
        let latest =
            self.dated.filter(|_| self.is_proven).map_or(at, |(proven_at, _)| proven_at.max(at));
        let (ours, span) = (self.age(latest), latest.since(at));
        let age =
            Age { complete: ours.complete.min(span), restrictions: ours.restrictions.min(span) };
        Self { dated: Some((latest, age)), is_proven: true, is_doubted: false }
    }

    /// Says that the age in the last move was read without the witnesses' clocks.
    pub fn doubt_age(&mut self) {
        self.is_doubted = true;
    }

    /// The age of the heads.
    pub fn age(&self, now: Time) -> Age {
        if self.is_doubted { Age::UNKNOWN } else { self.least_age(now) }
    }

    fn least_age(&self, now: Time) -> Age {
        let Some((proven_at, age)) = self.dated else { return Age::UNKNOWN };
        let older = |span: Duration| span.saturating_add(now.since(proven_at));
        Age { complete: older(age.complete), restrictions: older(age.restrictions) }
    }

    /// Whether heads of this age are complete enough to leave a branch for. Witnesses sign an old branch as readily.
    ///
    /// A rewind withholds all that has come since, so it waits until the present heads have had their chance to go on.
    pub fn may_leave(&self, now: Time, theirs: Age, is_rewind: bool, timers: &Timers) -> bool {
        let ours = self.least_age(now).complete;
        theirs.complete <= ours
            && theirs.complete < Duration::MAX
            && (!is_rewind || ours >= timers.feed.feed_overdue)
    }

    /// Whether the member must say that it may lack events.
    pub fn is_stale(&self, now: Time, timers: &Timers) -> bool {
        self.age(now).longest() >= timers.feed.member_stale
    }

    /// Whether the member can send nothing at all.
    pub fn is_read_only(&self, now: Time, timers: &Timers) -> bool {
        let is_recent = |(at, _)| now.since(at) < timers.feed.member_read_only;
        !(self.is_proven && self.dated.is_some_and(is_recent))
    }

    /// Notes a move to newly proven heads. Unless they `may_drop` events, they are at least as fresh as ours.
    pub fn note_move(&mut self, now: Time, theirs: Age, may_drop: bool) {
        let ours = if may_drop { Age::UNKNOWN } else { self.age(now) };
        let complete = ours.complete.min(theirs.complete);
        let restrictions = ours.restrictions.min(theirs.restrictions);
        *self = Self::proven(now, Age { complete, restrictions });
    }

    /// Whether an event like this one may be made on the heads now.
    pub fn allows(&self, event: &Pdu, now: Time, timers: &Timers) -> Result<(), Hold> {
        if self.is_read_only(now, timers) {
            return Err(Hold::ReadOnly);
        }
        let membership = json::get(event.content(), "membership");
        let cannot_undo_a_ban = match (event.event_type(), event.state_key()) {
            (_, None) => true,
            ("m.room.member", Some(user)) if user == event.sender() => {
                membership == Some(r#""leave""#)
            }
            ("m.room.member", Some(_)) => membership == Some(r#""ban""#),
            _ => false,
        };
        let is_confirmed = self.age(now).restrictions < timers.feed.member_stale;
        if cannot_undo_a_ban || is_confirmed { Ok(()) } else { Err(Hold::Stale) }
    }
}

#[cfg(test)]
mod tests {
    use roomstate_event::{RoomVersion, Template};

    use super::*;

    const UNKNOWN: Age = Age::UNKNOWN;

    fn at(seconds: u64) -> Time {
        Time::ZERO + Duration::from_secs(seconds)
    }

    fn aged(seconds: u64) -> Age {
        let span = Duration::from_secs(seconds);
        Age { complete: span, restrictions: span }
    }

    fn event(state_key: Option<&str>, membership: &str) -> Pdu {
        let template = Template {
            room_id: "!room:a".into(),
            sender: "@me:a".into(),
            event_type: if membership.is_empty() { "m.other" } else { "m.room.member" }.into(),
            state_key: state_key.map(Into::into),
            content: format!(r#"{{"membership":"{membership}"}}"#),
            ..Template::default()
        };
        template.build(RoomVersion::V11).unwrap()
    }

    #[test]
    fn a_stale_member_sends_only_what_cannot_undo_a_ban_and_a_cut_off_one_nothing() {
        let cases = [
            (event(None, ""), Ok(())),
            (event(Some("@me:a"), "leave"), Ok(())),
            (event(Some("@you:b"), "ban"), Ok(())),
            (event(Some("@you:b"), "leave"), Err(Hold::Stale)),
            (event(Some("@you:b"), "invite"), Err(Hold::Stale)),
            (event(Some("@me:a"), "join"), Err(Hold::Stale)),
            (event(Some(""), ""), Err(Hold::Stale)),
        ];
        let (recency, timers) = (Recency::proven(at(100), aged(1)), &Timers::DEFAULT);
        for (event, when_stale) in cases {
            assert_eq!(recency.allows(&event, at(103), timers), Ok(()));
            assert_eq!(recency.allows(&event, at(104), timers), when_stale);
            assert_eq!(recency.allows(&event, at(130), timers), Err(Hold::ReadOnly));
            let restored = Recency::restored(at(0), aged(0));
            assert_eq!(restored.allows(&event, at(0), timers), Err(Hold::ReadOnly));
        }
    }

    #[test]
    fn a_member_leaves_a_branch_only_for_heads_that_are_as_complete() {
        let ours = Recency::proven(at(100), aged(1));
        let timers = &Timers::DEFAULT;
        let lagging = Age { complete: Duration::from_secs(20), ..aged(0) };
        let all = [aged(0), aged(3), aged(4), lagging, UNKNOWN];
        assert_eq!(
            all.map(|it| ours.may_leave(at(102), it, false, timers)),
            [true, true, false, false, false]
        );
        assert!(!Recency::default().may_leave(at(0), UNKNOWN, false, timers));
        assert_eq!(
            [100, 101].map(|it| ours.may_leave(at(it), aged(0), true, timers)),
            [false, true]
        );
    }

    #[test]
    fn heads_that_drop_nothing_are_as_fresh_as_those_before() {
        for (theirs, may_drop, expected) in
            [(aged(9), false, 3), (UNKNOWN, false, 3), (aged(0), false, 0), (aged(9), true, 9)]
        {
            let mut ours = Recency::proven(at(100), aged(1));
            ours.note_move(at(102), theirs, may_drop);
            assert_eq!(ours.age(at(102)), aged(expected));
        }
    }

    #[test]
    fn heads_become_stale_with_the_older_of_their_two_ages() {
        let (timers, second) = (&Timers::DEFAULT, Duration::from_secs(1));
        let stale_at = at(100) + (timers.feed.member_stale - second);
        for age in [Age { complete: second, ..aged(0) }, Age { restrictions: second, ..aged(0) }] {
            let recency = Recency::proven(at(100), age);
            assert!(!recency.is_stale(stale_at - Duration::from_millis(1), timers));
            assert!(recency.is_stale(stale_at, timers));
        }
        assert!(Recency::default().is_stale(at(0), timers));
    }

    #[test]
    fn restored_heads_are_stale_until_they_are_proven_and_give_way_to_no_older_ones() {
        let (timers, mut recency) = (&Timers::DEFAULT, Recency::restored(at(100), aged(0)));
        assert!(recency.is_stale(at(100), timers));
        assert!(!recency.may_leave(at(101), aged(20), false, timers));
        recency.note_move(at(101), aged(20), false);
        assert!(recency.is_stale(at(101), timers));
        recency.note_move(at(102), aged(0), false);
        assert!(!recency.is_stale(at(102), timers));
    }
}
