//! What the events that a state has not merged would take away.
//!
//! Nothing here changes a verdict, a state or a seal. It lets a server obey a ban from the moment
//! that it holds it, without paying for the merge of the branch that the ban is on. These are
//! rules 16 to 18 of `docs/protocol/present-state.md`.

use hashbrown::{HashMap, HashSet};
use roomstate_event::Pdu;
use roomstate_resolve::{Event, History, Snapshot, StateId, Verdict, World, power_order};
use roomstate_rules::{AuthFields, Key, Membership, check};

use crate::{Log, Position, Room};

/// The type of the state event that lists the servers which may take part.
pub const SERVER_ACL: &str = "m.room.server_acl";
/// How many merged power levels a replay goes back through.
const MAX_REWOUND_LEVELS: usize = 1024;

/// What an event does to the state.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Effect {
    /// Nothing, since it is rejected.
    Rejected,
    /// Nothing, since it is no state event.
    Message,
    /// A user joins, or changes their profile.
    Joins,
    /// It is a ban, a kick, an unban, an ACL, a join rule or power levels.
    Restricts,
    /// It is any other state event.
    SetsState,
}

/// The outcome of replaying unmerged events over a state.
#[derive(Clone, Debug, Default)]
pub struct Restrictions {
    passed: Vec<Position>,
    /// Where the replayed state differs from the one that it started from.
    entries: HashMap<Key, Event>,
}

impl Restrictions {
    /// The positions of the events that passed, in the order of the replay.
    pub fn events(&self) -> &[Position] {
        &self.passed
    }

    pub(super) fn entry(&self, history: &History, state: Snapshot, key: Key) -> Option<Event> {
        self.entries.get(&key).copied().or_else(|| history.get(state, key))
    }

    /// Adds what has passed only in another replay. No ban is lifted by that.
    fn add(&mut self, history: &History, other: Self) {
        let known = HashSet::<_>::from_iter(self.passed.iter().copied());
        for position in other.passed.into_iter().filter(|it| !known.contains(it)) {
            self.passed.push(position);
            let Some(key) = history.key_at(position.event()) else { continue };
            if !self.entries.get(&key).is_some_and(|&entry| is_ban(history, entry)) {
                self.entries.insert(key, position.event());
            }
        }
    }
}

/// Where a replay begins.
struct Replay {
    state: Snapshot,
    /// The power levels to begin with, if they are not those of the state.
    first_levels: Option<Option<Event>>,
    /// The merged power levels since then, which take their turn among the unmerged events.
    merged_levels: Vec<Event>,
}

impl Replay {
    fn over(state: Snapshot) -> Self {
        Self { state, first_levels: None, merged_levels: Vec::new() }
    }

    /// Begins at the oldest merged power levels that a candidate builds on, as the merge will.
    fn rewound(
        history: &History,
        state: Snapshot,
        candidates: &[Event],
        is_merged: &impl Fn(Event) -> bool,
    ) -> Self {
        let levels_of = |event: &Event| cited(history, *event, Key::POWER_LEVELS);
        let built_on = candidates.iter().map(levels_of).filter(|it| it.is_none_or(is_merged));
        let Some(oldest) = built_on.min() else { return Self::over(state) };
        let line = std::iter::successors(history.get(state, Key::POWER_LEVELS), levels_of);
        let merged_levels =
            Vec::from_iter(line.take_while(|&it| Some(it) > oldest).take(MAX_REWOUND_LEVELS));
        Self { state, first_levels: merged_levels.last().map(levels_of), merged_levels }
    }

    fn run(
        &self,
        history: &mut History,
        candidates: &[Event],
        is_merged: &impl Fn(Event) -> bool,
    ) -> Restrictions {
        let events = candidates.iter().chain(&self.merged_levels).copied();
        let is_conflicted = |cited| !is_merged(cited) || self.merged_levels.contains(&cited);
        let Ok(order) = power_order(history, events, is_conflicted);
        let mut replayed = Restrictions::default();
        for event in order.into_iter().filter(|&it| effect(history, it) == Effect::Restricts) {
            let auth_fields = history.auth_fields_at(event);
            let mut lookup = |key| {
                let entry = self.entry(history, &replayed, key);
                // The state's bans have come to terms with a merged event already.
                let is_banned = entry.is_some_and(|it| is_ban(history, it)) && !is_merged(event);
                let is_excused = key == auth_fields.sender() && !is_banned;
                let entry = if is_excused { cited(history, event, key) } else { entry };
                entry.map(|it| history.auth_fields_at(it))
            };
            if let (Ok(()), Some(key)) =
                (check(history.version(), &auth_fields, &mut lookup), auth_fields.key())
            {
                replayed.entries.insert(key, event);
                replayed.passed.extend((!is_merged(event)).then(|| Position::of(event)));
            }
        }
        replayed
    }

    fn entry(&self, history: &History, replayed: &Restrictions, key: Key) -> Option<Event> {
        match self.first_levels {
            Some(first) if key == Key::POWER_LEVELS => {
                replayed.entries.get(&key).copied().or(first)
            }
            _ => replayed.entry(history, self.state, key),
        }
    }
}

impl<L: Log> Room<L> {
    /// What the event at a position does to the state.
    pub fn effect_at(&self, position: Position) -> Effect {
        effect(&self.dag.history, position.event())
    }

    /// Replays the events at the positions `candidates` over `state`, in Matrix's power order.
    /// That a sender has left, or has not joined yet, does not count against an event: a moderator
    /// may ban and then leave, and the state may have the leave without the ban.
    pub fn replay(
        &mut self,
        state: StateId,
        candidates: &[Position],
        is_merged: impl Fn(Position) -> bool,
    ) -> Restrictions {
        let (state, history) = (self.snapshot(state), &mut self.dag.history);
        let candidates = Vec::from_iter(candidates.iter().map(|&position| position.event()));
        let is_merged = |event| is_merged(Position::of(event));
        let mut replayed = Replay::over(state).run(history, &candidates, &is_merged);
        if replayed.passed.len() < candidates.len() {
            // Unmerged power levels have come last there, but the merge may put them before merged ones.
            let rewound = Replay::rewound(history, state, &candidates, &is_merged);
            if !rewound.merged_levels.is_empty() {
                let more = rewound.run(history, &candidates, &is_merged);
                replayed.add(history, more);
            }
        }
        replayed
    }

    /// The outcome of a replay, with the failed events that the resolution has `upheld`, and without the
    /// passed ones that it has `undone`.
    pub fn corrected(
        &self,
        replayed: &Restrictions,
        upheld: &[Position],
        undone: &[Position],
    ) -> Restrictions {
        let (mut corrected, undone) = (replayed.clone(), HashSet::<_>::from_iter(undone));
        corrected.passed.retain(|it| !undone.contains(it));
        corrected.entries.retain(|_, it| !undone.contains(&Position::of(*it)));
        let upheld = Restrictions { passed: upheld.into(), ..Restrictions::default() };
        corrected.add(&self.dag.history, upheld);
        corrected
    }

    /// Whether two states have the same entry under the type and state key of the event at a position.
    pub fn agree_on_key_of(&mut self, states: [StateId; 2], position: Position) -> bool {
        let key = self.dag.history.key_at(position.event());
        let [one, other] = states.map(|state| {
            let state = self.snapshot(state);
            key.and_then(|key| self.dag.history.get(state, key))
        });
        one == other
    }

    /// The position of the restriction that has taken the place of the state event at `position`.
    pub fn restricted_by(
        &self,
        restrictions: &Restrictions,
        position: Position,
    ) -> Option<Position> {
        let key = self.dag.history.key_at(position.event())?;
        restrictions.entries.get(&key).map(|&event| Position::of(event))
    }

    /// The power levels and the membership of an event's sender, in `state` and among the restrictions.
    pub fn entries_behind_power(
        &mut self,
        state: StateId,
        restrictions: &Restrictions,
        event: Position,
    ) -> Vec<Position> {
        let (state, history) = (self.snapshot(state), &self.dag.history);
        let entries = [Key::POWER_LEVELS, history.sender_at(event.event())]
            .map(|key| [history.get(state, key), restrictions.entries.get(&key).copied()]);
        entries.into_iter().flatten().flatten().map(Position::of).collect()
    }

    /// Whether the rules allow an event by its own `auth_events`, with `entry` put in among them.
    pub fn passes_with(&self, event: Position, entry: Position) -> bool {
        let (history, event, entry) = (&self.dag.history, event.event(), entry.event());
        let mut lookup = |key| {
            let replacing = Some(entry).filter(|&it| history.key_at(it) == Some(key));
            replacing.or_else(|| cited(history, event, key)).map(|it| history.auth_fields_at(it))
        };
        check(history.version(), &history.auth_fields_at(event), &mut lookup).is_ok()
    }

    /// Whether a user of `server` is joined in `state`, and no restriction has removed that user.
    pub fn keeps_joined_member(
        &mut self,
        state: StateId,
        restrictions: &Restrictions,
        server: &str,
    ) -> bool {
        let (state, dag) = (self.snapshot(state), &mut self.dag);
        let users = dag.servers.users(dag.history.names()).get(server).into_iter().flatten();
        let unrestricted = users.filter(|user| !restrictions.entries.contains_key(*user));
        let mut entries = unrestricted.filter_map(|&user| dag.history.get(state, user));
        entries
            .any(|event| dag.history.auth_fields_at(event).membership() == Some(Membership::Join))
    }

    /// The entries of `state` that the restrictions replace, of those that decide who may speak. It
    /// gives none if a replacement is by somebody who is out by now, which a replay excuses.
    pub fn replaced_permissions(
        &mut self,
        state: StateId,
        restrictions: &Restrictions,
        message: Position,
    ) -> Vec<Position> {
        let (state, history) = (self.snapshot(state), &self.dag.history);
        let keys = [history.sender_at(message.event()), Key::POWER_LEVELS, Key::JOIN_RULES];
        let replaced = keys.iter().filter_map(|key| restrictions.entries.get_key_value(key));
        let is_sound = |(_, &event): (&Key, &Event)| {
            let auth_fields = [history.auth_fields_at(event)];
            !restrictions.entries.contains_key(&history.sender_at(event))
                && check_last(history, &auth_fields, |key| history.get(state, key)).is_ok()
        };
        if !replaced.clone().all(is_sound) {
            return Vec::new();
        }
        replaced.filter_map(|(&key, _)| history.get(state, key)).map(Position::of).collect()
    }

    /// The second half of [`check_twice`](Self::check_twice).
    pub fn check_replayed(
        &mut self,
        state: StateId,
        restrictions: &Restrictions,
        behind: &[Pdu],
        pdu: &Pdu,
    ) -> Verdict {
        let (state, events) = (self.snapshot(state), Vec::from_iter(behind.iter().chain([pdu])));
        self.dag.history.with_auth_fields_of_all(&events, |history, all_auth_fields| {
            check_last(history, all_auth_fields, |key| restrictions.entry(history, state, key))
        })
    }

    /// Whether the rules allow `pdu` both in `state` and with the restrictions replayed over it.
    /// `behind` are memberships that it may rest on, ancestors first. Each counts where it
    /// passes itself.
    pub fn check_twice(
        &mut self,
        state: StateId,
        restrictions: &Restrictions,
        behind: &[Pdu],
        pdu: &Pdu,
    ) -> Verdict {
        let (state, history) = (self.snapshot(state), &mut self.dag.history);
        history.with_auth_fields_of_all(
            &Vec::from_iter(behind.iter().chain([pdu])),
            |history, all_auth_fields| {
                check_last(history, all_auth_fields, |key| history.get(state, key))?;
                match restrictions.passed.is_empty() {
                    true => Ok(()),
                    false => check_last(history, all_auth_fields, |key| {
                        restrictions.entry(history, state, key)
                    }),
                }
            },
        )
    }
}

/// Whether an event is a ban, a kick, an unban, an ACL, a join rule or power levels. `removes` says
/// whether its `membership` is `ban` or `leave`.
pub fn is_restriction(
    (event_type, state_key): (&str, Option<&str>),
    sender: &str,
    removes: impl FnOnce() -> bool,
) -> bool {
    match (event_type, state_key) {
        ("m.room.power_levels" | "m.room.join_rules" | SERVER_ACL, Some("")) => true,
        ("m.room.member", Some(user)) => user != sender && removes(),
        _ => false,
    }
}

pub(super) fn effect(history: &History, event: Event) -> Effect {
    if history.verdict(event).is_err() {
        return Effect::Rejected;
    }
    let Some(key) = history.key_at(event) else { return Effect::Message };
    let membership = history.auth_fields_at(event).membership();
    if membership == Some(Membership::Join) {
        return Effect::Joins;
    } else if key == history.sender_at(event) {
        // Most of the others are users' own leaves, which are told without reading any name.
        return Effect::SetsState;
    }
    let [(event_type, state_key), (_, sender)] =
        [key, history.sender_at(event)].map(|it| history.names().name(it));
    let removes = || matches!(membership, Some(Membership::Ban | Membership::Leave));
    match is_restriction((event_type, Some(state_key)), sender, removes) {
        true => Effect::Restricts,
        false => Effect::SetsState,
    }
}

fn is_ban(history: &History, event: Event) -> bool {
    history.auth_fields_at(event).membership() == Some(Membership::Ban)
}

/// The auth event with this key that an event cites.
pub(super) fn cited(history: &History, event: Event, key: Key) -> Option<Event> {
    history.auth_of(event).iter().copied().find(|&it| history.key_at(it) == Some(key))
}

/// The verdict on the last of `events`, when each before it that passes is added to the state.
fn check_last(
    history: &History,
    events: &[AuthFields],
    entry: impl Fn(Key) -> Option<Event>,
) -> Verdict {
    let (mut added, mut verdict) = (Vec::<&AuthFields>::new(), Ok(()));
    for event in events {
        let mut lookup =
            |key| match added.iter().rfind(|auth_fields| auth_fields.key() == Some(key)) {
                Some(&auth_fields) => Some(auth_fields.clone()),
                None => entry(key).map(|it| history.auth_fields_at(it)),
            };
        // Rule 5.3.1 passes a creator's first join in any state, and the creator can make another.
        let has_membership = event.key().and_then(&mut lookup).is_some();
        let judged = if has_membership { &event.as_later_event() } else { event };
        verdict = check(history.version(), judged, &mut lookup);
        added.extend(verdict.is_ok().then_some(event));
    }
    verdict
}
