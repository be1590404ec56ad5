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
    /// When the member last got other heads.
    moved_at: Time,
    /// When it last got heads that may have brought a ban. That ban may be no older than this.
    restricted_at: Time,
    /// When it last refused a branch only because it had moved since that was signed.
    contested_at: Option<Time>,
}

/// How newly proven heads lie to a member's own.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Move {
    /// They are the same.
    Stay,
    /// They descend from them by events that are all known, and of which none is a ban or the like.
    Extend,
    /// They descend from them, and so keep every ban.
    Descend,
    /// They are not known to. They may be an old branch, which witnesses sign as readily.
    Jump,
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
        let dated = Some((now, age));
        Self { dated, is_proven: true, moved_at: now, restricted_at: now, ..Self::default() }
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
        Self { dated: Some((latest, age)), is_proven: true, is_doubted: false, ..self }
    }

    /// Says that the age in the last move was read without the witnesses' clocks.
    pub fn doubt_age(&mut self) {
        self.is_doubted = true;
    }

    /// Notes that a jump was refused because its signers may have lacked our bans. A feeder could
    /// keep that so by moving the member on, so it counts like a refusal in [`try_move`](Self::try_move).
    pub fn note_contest(&mut self, now: Time, theirs: Age) {
        if self.is_as_fresh(now, theirs) {
            self.contested_at = Some(now);
        }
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

    fn is_as_fresh(&self, now: Time, theirs: Age) -> bool {
        theirs.restrictions <= self.least_age(now).restrictions
            && theirs.restrictions < Duration::MAX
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

    /// Notes a move to newly proven heads, or returns false if the member must not make it.
    ///
    /// A jump must not go to less complete heads, and must lose no ban. So the witnesses must have found no restriction lacking in the new
    /// heads at some time after the member got its own. A feeder could prevent that for ever, by
    /// moving the member along its branch. So for a while after a jump has been refused for that
    /// reason, every move that may bring a ban has to meet the same condition.
    ///
    /// In a heal the witnesses hold the other side's bans long before any heads do. Heads that are more
    /// complete than the member's therefore only need the bans that the member can have got.
    pub fn try_move(&mut self, now: Time, mut theirs: Age, how: Move, timers: &Timers) -> bool {
        let (ours, is_as_fresh) = (self.least_age(now), self.is_as_fresh(now, theirs));
        let has_our_bans = is_as_fresh && theirs.restrictions <= now.since(self.moved_at);
        let may_jump = has_our_bans && theirs.complete <= ours.complete
            || theirs.complete < ours.complete
                && theirs.restrictions <= now.since(self.restricted_at);
        let is_contested =
            self.contested_at.is_some_and(|at| now.since(at) < timers.feed.member_stale);
        match how {
            Move::Jump if !may_jump => {
                self.contested_at =
                    self.contested_at.max((is_as_fresh && !has_our_bans).then_some(now));
                return false;
            }
            Move::Descend if is_contested && !has_our_bans => return false,
            Move::Jump => {}
            Move::Stay | Move::Extend | Move::Descend => {
                let ours = self.age(now);
                theirs.complete = ours.complete.min(theirs.complete);
                theirs.restrictions = ours.restrictions.min(theirs.restrictions);
            }
        }
        (self.dated, self.is_proven, self.is_doubted) = (Some((now, theirs)), true, false);
        match how {
            Move::Stay => {}
            Move::Extend => self.moved_at = now,
            Move::Descend | Move::Jump => {
                (self.moved_at, self.restricted_at, self.contested_at) = (now, now, None);
            }
        }
        true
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
    fn a_member_moves_to_another_branch_only_if_that_is_as_fresh() {
        let after = |age, how| {
            let mut ours = Recency::proven(at(100), aged(1));
            ours.try_move(at(102), age, how, &Timers::DEFAULT).then(|| ours.age(at(102)))
        };
        assert_eq!(after(aged(0), Move::Jump), Some(aged(0)));
        assert_eq!(after(aged(2), Move::Jump), Some(aged(2)));
        assert_eq!(after(aged(3), Move::Jump), None);
        assert_eq!(after(aged(4), Move::Jump), None);
        assert_eq!(after(UNKNOWN, Move::Jump), None);
        assert_eq!(after(aged(9), Move::Descend), Some(aged(3)));
        assert_eq!(after(UNKNOWN, Move::Descend), Some(aged(3)));
        assert!(!Recency::default().try_move(at(0), UNKNOWN, Move::Jump, &Timers::DEFAULT));
    }

    #[test]
    fn a_member_does_not_jump_to_less_complete_heads() {
        let mut ours = Recency::proven(at(100), aged(0));
        let lagging = Age { complete: Duration::from_secs(20), ..aged(0) };
        assert!(!ours.try_move(at(110), lagging, Move::Jump, &Timers::DEFAULT));
        assert!(ours.try_move(at(125), lagging, Move::Jump, &Timers::DEFAULT));
    }

    #[test]
    fn a_move_is_not_taken_back_by_older_signatures_and_moves_hold_no_member_on_a_branch() {
        let mut ours = Recency::proven(at(100), aged(0));
        let mut moves = |now, age, how| ours.try_move(at(now), age, how, &Timers::DEFAULT);
        assert!(moves(103, UNKNOWN, Move::Descend));
        assert!(!moves(104, aged(2), Move::Jump), "that move may have brought a ban");
        assert!(!moves(105, UNKNOWN, Move::Descend));
        assert!(moves(106, aged(2), Move::Jump));
        assert!(moves(107, UNKNOWN, Move::Descend));
        assert!(!moves(108, aged(2), Move::Jump));
        assert!(moves(120, UNKNOWN, Move::Descend), "the other branch is no longer offered");
    }

    #[test]
    fn in_a_heal_a_member_changes_its_feeder_unless_it_may_have_got_a_ban_meanwhile() {
        // From 101 on, the witnesses hold a ban that no heads have.
        let healing =
            |now: u64, complete| Age { complete: Duration::from_secs(complete), ..aged(now - 101) };
        for (how, may_change) in [(Move::Extend, true), (Move::Descend, false)] {
            let mut ours = Recency::proven(at(100), aged(0));
            let mut moves = |now, complete, how| {
                ours.try_move(at(now), healing(now, complete), how, &Timers::DEFAULT)
            };
            assert!(moves(105, 0, how));
            assert!(!moves(106, 3, Move::Jump), "those heads are older");
            assert!(
                moves(107, 0, Move::Extend),
                "that refusal does not hold up the member's own feed"
            );
            assert_eq!(moves(109, 0, Move::Jump), may_change);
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
        assert!(!recency.try_move(at(101), aged(20), Move::Jump, timers));
        assert!(recency.try_move(at(101), aged(20), Move::Stay, timers));
        assert!(recency.is_stale(at(101), timers));
        assert!(recency.try_move(at(102), aged(0), Move::Stay, timers));
        assert!(!recency.is_stale(at(102), timers));
    }

    #[test]
    fn a_jump_that_no_witness_has_dated_does_not_hold_a_member_back() {
        let (timers, mut recency) = (&Timers::DEFAULT, Recency::proven(at(100), UNKNOWN));
        assert!(!recency.try_move(at(101), UNKNOWN, Move::Jump, timers));
        assert!(recency.try_move(at(101), UNKNOWN, Move::Descend, timers));
    }
}
