//! Which accepted events a user is not shown, however long ago they came.

use std::collections::hash_map::Entry;
use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};

use roomstate_event::{EventId, Pdu, server_of};
use roomstate_protocol::parents::Position;
use roomstate_room::{Membership, Reach, Restrictions};

use super::Present;
use super::revived_joins::entry_after;
use crate::JobError;
use crate::rooms::levels::{Levels, cited_reach};

/// How many kicks count that one removal has passed over. Each is compared with every message.
const MAX_PASSED_OVER: usize = 8;

impl Present<'_> {
    /// Those of the accepted events that an entry of the present forbids, each with whether it is
    /// shown all the same: it is if it is an ancestor of all that forbids it.
    pub fn forbidden<'e>(
        &mut self,
        events: impl Iterator<Item = &'e Pdu>,
    ) -> Result<HashMap<EventId, bool>, JobError> {
        let (view, room) = self.view()?;
        let (events, positions): (Vec<_>, Vec<_>) =
            events.filter_map(|it| Some((it, room.position(&it.id())?))).unzip();
        let forbidding = room.forbidding(view.state, &view.restrictions, &positions);
        let mut forbidden = Vec::new();
        for ((event, position), forbidding) in events.into_iter().zip(positions).zip(forbidding) {
            // A message may rest on a join that is not merged yet.
            if !forbidding.is_empty() && (event.state_key().is_some() || self.check(event).is_err())
            {
                let has_entered = event.state_key().is_none() && self.precedes_closing(event)?;
                let counts = |&it: &Position| !has_entered || self.room.membership_at(it).is_none();
                forbidden
                    .extend(forbidding.into_iter().filter(counts).map(|entry| [position, entry]));
            }
        }
        let shown = |&[event, _]: &[Position; 2]| (self.room.id_at(event), true);
        let mut is_shown = HashMap::<_, _>::from_iter(forbidden.iter().map(shown));
        let (mut pairs, mut kicks) = (Vec::new(), HashMap::new());
        for [position, entry] in self.as_before_gaps(forbidden)? {
            pairs.push([position, self.true_removal(entry)?]);
            if let Entry::Vacant(unknown) = kicks.entry(entry) {
                unknown.insert(
                    [self.kicks_passed_over(entry)?, self.bans_passed_over(entry)?].concat(),
                );
            }
            pairs.extend(kicks[&entry].iter().map(|&kick| [position, kick]));
        }
        for ([event, _], precedes) in pairs.iter().zip(self.room.precede(&pairs)) {
            *is_shown.entry(self.room.id_at(*event)).or_insert(true) &= precedes;
            if !precedes {
                self.note_hidden(*event)?;
            }
        }
        Ok(is_shown)
    }

    /// Whether a message's unmerged join fails only under a join rule that descends from that message.
    pub fn precedes_closing(&mut self, message: &Pdu) -> Result<bool, JobError> {
        let (view, room) = self.view()?;
        let Some(position) = room.position(&message.id()) else { return Ok(false) };
        let restrictions = view.restrictions.events().iter().copied();
        let rules =
            restrictions.clone().filter(|&it| room.key_at(it) == Some(("m.room.join_rules", "")));
        let pairs = Vec::from_iter(rules.map(|it| [position, it]));
        let later =
            pairs.iter().zip(room.precede(&pairs)).filter(|it| it.1).map(|([_, rule], _)| *rule);
        let later = Vec::from_iter(later);
        if later.is_empty() {
            return Ok(false);
        }
        let others = Vec::from_iter(restrictions.filter(|it| !later.contains(it)));
        let others = room.replay(view.state, &others, |it| view.merged.contains(it));
        self.passes_under(&others, message)
    }

    /// Takes pairs of an event and an entry that forbids it. An entry from within a gap has no known ancestors,
    /// and follows all that was here before. Such an event is instead paired with what forbade it then.
    fn as_before_gaps(
        &mut self,
        mut open: Vec<[Position; 2]>,
    ) -> Result<Vec<[Position; 2]>, JobError> {
        let (room, mut settled) = (&mut *self.room, Vec::new());
        let (mut by_gap, mut starts) = (BTreeMap::<_, BTreeSet<_>>::new(), HashMap::new());
        loop {
            for [event, entry] in open.drain(..) {
                if event < entry && room.is_outlier_at(entry) {
                    let last = || Position::FIRST.until(entry).rfind(|&it| !room.is_outlier_at(it));
                    by_gap
                        .entry(*starts.entry(entry).or_insert_with(last))
                        .or_default()
                        .insert(event);
                } else {
                    settled.push([event, entry]);
                }
            }
            let Some((Some(last), events)) = by_gap.pop_last() else { return Ok(settled) };
            let after = (last + 1).until(room.end()).find(|&it| !room.is_outlier_at(it));
            let heads = after.into_iter().flat_map(|it| room.prev_events_at(it)).chain([last]);
            let heads = BTreeSet::from_iter(heads.filter(|&it| !room.is_outlier_at(it)));
            let heads = Vec::from_iter(heads.into_iter().map(|it| room.id_at(it)));
            let (state, events) = (room.state_after(&heads)?, Vec::from_iter(events));
            let forbidding = room.forbidding(state, &Restrictions::default(), &events);
            for (event, entries) in events.into_iter().zip(forbidding) {
                open.extend(entries.into_iter().map(|entry| [event, entry]));
            }
        }
    }

    /// Those of the soft-failed messages that only wait for the merge of an unban, a promotion or an
    /// opening. Each descends from the entries which that replaces, so it evades none of them.
    pub fn allowed_once_merged<'e>(
        &mut self,
        messages: impl Iterator<Item = &'e Pdu>,
    ) -> Result<HashSet<EventId>, JobError> {
        let mut pairs = Vec::new();
        for message in messages {
            let (view, room) = self.view()?;
            let Some(position) = room.position(&message.id()) else { continue };
            let replaced = room.replaced_permissions(view.state, &view.restrictions, position);
            if !replaced.is_empty() && self.passes_replayed(message)? {
                pairs.extend(replaced.into_iter().map(|entry| [entry, position]));
            }
        }
        let mut follows_all = HashMap::new();
        for ([_, message], precedes) in pairs.iter().zip(self.room.precede(&pairs)) {
            *follows_all.entry(self.room.id_at(*message)).or_insert(true) &= precedes;
        }
        Ok(follows_all.into_iter().filter_map(|(id, follows)| follows.then_some(id)).collect())
    }

    /// If `entry` has a user out of the room, the kicks beside the event that has ended its join. A
    /// kick gives way to a concurrent knock or invite, and is then in no entry's line.
    ///
    /// Witnesses must agree on them, so the order of arrival has no say.
    pub(crate) fn kicks_passed_over(&mut self, entry: Position) -> Result<Vec<Position>, JobError> {
        let kicks = self.kicks_outside_line(entry);
        self.passed_over(entry, kicks)
    }

    /// The same for bans, which give way to a concurrent ban.
    pub(crate) fn bans_passed_over(&mut self, entry: Position) -> Result<Vec<Position>, JobError> {
        let (room, user) = (&*self.room, self.room.key_at(entry).unwrap_or_default().1);
        let all = room.restrictions_of(user).into_iter();
        let bans = Vec::from_iter(all.filter(|&it| {
            room.membership_at(it) == Some(Membership::Ban) && !room.is_outlier_at(it)
        }));
        let bans = self.outside_line(entry, bans);
        self.passed_over(entry, bans)
    }

    fn passed_over(
        &mut self,
        entry: Position,
        mut kicks: Vec<Position>,
    ) -> Result<Vec<Position>, JobError> {
        let is_out = |it| it != Membership::Join;
        let Some(removal) = self.room.first_membership(entry, is_out) else {
            return Ok(Vec::new());
        };
        let room = &*self.room;
        // The kick of an earlier join says nothing about the one that `removal` has ended.
        let join_ended_by = |event| {
            let last_join = room.replaced_at(room.first_membership(event, is_out)?)?;
            room.first_membership(last_join, |it| !is_out(it))
        };
        if let Some(join) = join_ended_by(removal).filter(|_| !kicks.is_empty()) {
            let earlier = BTreeSet::from_iter(room.line(join).skip(1));
            kicks.retain(|&kick| !join_ended_by(kick).is_some_and(|it| earlier.contains(&it)));
        }
        let kicks = self.without_backdated(kicks)?;
        // An unban stands for its ban.
        let first = kicks.into_iter().filter_map(|it| self.room.first_membership(it, is_out));
        let pairs = Vec::from_iter(BTreeSet::from_iter(first).into_iter().map(|it| [it, removal]));
        let beside =
            pairs.iter().zip(self.room.precede(&pairs)).filter(|(_, is_before)| !is_before);
        let mut kicks = Vec::from_iter(beside.map(|([kick, _], _)| *kick));
        kicks.sort_unstable_by_key(|&it| self.room.id_at(it));
        kicks.truncate(MAX_PASSED_OVER);
        Ok(kicks)
    }

    /// The kick or ban of a redaction's sender that limits it most, of those that `came_first`, and how
    /// far that lets it reach.
    ///
    /// A user whom an earlier merge has brought back may redact its own server's events. It may redact
    /// others' only if it has got that power since, for it may have caused that merge too.
    pub(crate) fn limiting_removal(
        &mut self,
        redaction: Position,
        came_first: impl Fn(Position) -> bool,
    ) -> Result<Option<(Position, Reach)>, JobError> {
        let (user, mut limit) = (self.room.sender_at(redaction).to_owned(), None);
        for removal in self.open_removals(redaction, came_first)? {
            if !self.was_back_before(redaction, removal)? {
                return Ok(Some((removal, Reach::Nobody)));
            } else if cited_reach(self.room, removal, &user)? == Reach::Anybody {
                limit = Some((removal, Reach::OwnServer));
            }
        }
        Ok(limit)
    }

    /// The unmerged restrictions that count for redactions. The replay lets pass what a kicked user has
    /// backdated, since its merge will soon undo that. Nothing undoes the judgement of a redaction.
    pub(crate) fn restrictions_for_redactions(&mut self) -> Result<Vec<Position>, JobError> {
        let (view, room) = self.view()?;
        let (mut all, mut by_membership) =
            (view.restrictions.events().to_vec(), BTreeMap::<_, Vec<_>>::new());
        for &event in &all {
            let cited = room.cited_at(event, ("m.room.member", room.sender_at(event)));
            by_membership.entry(cited).or_default().push(event);
        }
        let mut pairs = Vec::new();
        for events in by_membership.into_values() {
            let sender = self.room.sender_at(events[0]).to_owned();
            if !self.is_joined(&sender)? {
                for removal in self.open_removals(events[0], |_| true)? {
                    pairs.extend(events.iter().map(|&it| [it, removal]));
                }
            }
        }
        let beside = pairs.iter().zip(self.room.precede(&pairs)).filter(|it| !it.1);
        let backdated = BTreeSet::from_iter(beside.map(|([event, _], _)| *event));
        if !backdated.is_empty() {
            // What passes only with their help goes too.
            let (view, room) = self.view()?;
            let mut passing = |events: &[Position]| {
                let replayed = room.replay(view.state, events, |it| view.merged.contains(it));
                BTreeSet::from_iter(replayed.events().iter().copied())
            };
            let with_help = passing(&all);
            all.retain(|it| !backdated.contains(it));
            let helped = &with_help - &passing(&all);
            all.retain(|it| !helped.contains(it));
        }
        Ok(all)
    }

    /// The kicks and bans of an event's sender that `came_first`, and that the join behind the event does
    /// not follow. It does not matter whether the state still has those: any event on an old parent resets
    /// one whose sender has lost its power since.
    fn open_removals(
        &mut self,
        event: Position,
        came_first: impl Fn(Position) -> bool,
    ) -> Result<Vec<Position>, JobError> {
        let (room, user) = (&*self.room, self.room.sender_at(event));
        let removals = room.restrictions_of(user).into_iter();
        let removals = Vec::from_iter(removals.filter(|&it| came_first(it)));
        if removals.is_empty() {
            return Ok(removals);
        }
        let join = room.joins_behind(&[event])[0];
        let removals = self.outside_line(join, removals);
        // An unban stands for its ban.
        let first = |it| self.room.first_membership(it, |it| it != Membership::Join).unwrap_or(it);
        let pairs = Vec::from_iter(removals.iter().map(|&it| [first(it), join]));
        // Nothing shows whether a join follows a removal behind a gap.
        let open = (removals.into_iter().zip(self.room.precede(&pairs)))
            .filter(|&(it, is_over)| !is_over && !self.room.is_outlier_at(it));
        let open = open.map(|it| it.0).collect();
        let mut removals = self.without_backdated(open)?;
        removals.sort_unstable_by_key(|&it| self.room.id_at(it));
        removals.truncate(MAX_PASSED_OVER);
        Ok(removals)
    }

    /// Whether a parent of `event` descends from a user's `removal`, and yet has that user joined.
    fn was_back_before(&mut self, event: Position, removal: Position) -> Result<bool, JobError> {
        let join = self.room.joins_behind(&[event])[0];
        let pairs = Vec::from_iter(self.room.prev_events_at(event).map(|it| [removal, it]));
        for ([_, parent], _) in pairs.iter().zip(self.room.precede(&pairs)).filter(|it| it.1) {
            let entry = entry_after(self.room, *parent, join)?;
            if entry.and_then(|it| self.room.membership_at(it)) == Some(Membership::Join) {
                return Ok(true);
            }
        }
        Ok(false)
    }

    fn kicks_outside_line(&mut self, entry: Position) -> Vec<Position> {
        let (room, user) = (&*self.room, self.room.key_at(entry).unwrap_or_default().1);
        let kicks = super::revived_joins::kicks_of(room, user);
        self.outside_line(entry, kicks)
    }

    /// The `events` come oldest first.
    fn outside_line(&self, entry: Position, events: Vec<Position>) -> Vec<Position> {
        let since_first = |it: &Position| events.first().is_some_and(|first| it >= first);
        let line = BTreeSet::from_iter(self.room.line(entry).take_while(since_first));
        events.into_iter().filter(|it| !line.contains(it)).collect()
    }

    /// A former moderator can backdate a kick. So one counts only if the newest membership of its
    /// sender and the newest power levels allow it, of those that do not descend from it.
    fn without_backdated(&mut self, kicks: Vec<Position>) -> Result<Vec<Position>, JobError> {
        let mut by_sender = BTreeMap::<String, Vec<_>>::new();
        for kick in kicks {
            by_sender.entry(self.room.sender_at(kick).into()).or_default().push(kick);
        }
        let mut counted = Vec::new();
        for (sender, kicks) in by_sender {
            let (view, room) = self.view()?;
            let entries =
                [("m.room.member", &*sender), ("m.room.power_levels", "")].map(|(kind, key)| {
                    room.get(view.state, kind, key).and_then(|it| room.position(&it))
                });
            let [Some(membership), Some(levels)] = entries else { continue };
            let is_joined = room.membership_at(membership) == Some(Membership::Join);
            if !is_joined && !self.kicks_outside_line(membership).is_empty() {
                continue;
            }
            let room = &mut *self.room;
            let [memberships, levels] =
                [membership, levels].map(|it| room.last_unaware(it, &kicks));
            let mut by_levels = BTreeMap::<_, Vec<_>>::new();
            for ((&kick, membership), levels) in kicks.iter().zip(memberships).zip(levels) {
                if membership.and_then(|it| room.membership_at(it)) == Some(Membership::Join) {
                    by_levels.entry(levels).or_default().push(kick);
                }
            }
            for (levels, kicks) in by_levels {
                let levels = levels.map(|it| room.event_at(it)).transpose()?;
                let create = &room.event_at(Position::FIRST)?;
                let user = room.key_at(kicks[0]).unwrap_or_default().1;
                if (Levels { levels: levels.as_ref(), create }).lets_kick(&sender, user) {
                    counted.extend(kicks);
                }
            }
        }
        Ok(counted)
    }

    /// The kick that a user's own leave has passed over, or else the event itself. A leave that cites
    /// a join loses to a kick, so it is no such thing if it is the user's entry.
    fn true_removal(&mut self, event: Position) -> Result<Position, JobError> {
        let (view, room) = self.view()?;
        let user = room.sender_at(event).to_owned();
        let is_own = room.key_at(event) == Some(("m.room.member", &user));
        let cites_replaced =
            room.auth_events_at(event).any(|it| Some(it) == room.replaced_at(event));
        if !is_own || cites_replaced && room.is_entry_of(view.state, event) {
            return Ok(event);
        }
        let server = server_of(&user).unwrap_or_default();
        let stand_in = self.memory.late_removals.stand_in(self.room, server, None, event);
        Ok(stand_in.filter(|&it| self.room.key_at(it) == self.room.key_at(event)).unwrap_or(event))
    }
}
