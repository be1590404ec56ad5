//! What the events that a state has not merged would take away.
//!
//! Nothing here changes a verdict, a state or a seal. It lets a server obey a ban from the moment
//! that it holds it, without paying for the merge of the branch that the ban is on.

use hashbrown::HashMap;
use roomstate_event::Pdu;
use roomstate_resolve::{Event, History, Snapshot, StateId, Verdict, World, power_order};
use roomstate_rules::{AuthFields, Key, Membership, check};

use crate::{Log, Position, Room};

/// The type of the state event that lists the servers which may take part.
pub const SERVER_ACL: &str = "m.room.server_acl";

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
#[derive(Debug, Default)]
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

    fn entry(&self, history: &History, state: Snapshot, key: Key) -> Option<Event> {
        self.entries.get(&key).copied().or_else(|| history.get(state, key))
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
        let candidates = candidates.iter().map(|&position| position.event());
        let Ok(order) = power_order(history, candidates, |cited| !is_merged(Position::of(cited)));
        let mut replayed = Restrictions::default();
        for event in order.into_iter().filter(|&it| effect(history, it) == Effect::Restricts) {
            let auth_fields = history.auth_fields_at(event);
            let mut lookup = |key| {
                let entry =
                    replayed.entry(history, state, key).map(|it| history.auth_fields_at(it));
                let is_banned =
                    entry.as_ref().and_then(AuthFields::membership) == Some(Membership::Ban);
                if key != auth_fields.sender() || is_banned {
                    return entry;
                }
                let mut cited = history.auth_of(event).iter();
                cited
                    .find(|&&it| history.key_at(it) == Some(key))
                    .map(|&it| history.auth_fields_at(it))
            };
            if let (Ok(()), Some(key)) =
                (check(history.version(), &auth_fields, &mut lookup), auth_fields.key())
            {
                replayed.entries.insert(key, event);
                replayed.passed.push(Position::of(event));
            }
        }
        replayed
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

    /// Whether the rules allow `pdu` both in `state` and with the restrictions replayed over it.
    /// `behind` are invites and joins that it may rest on, ancestors first. Each counts where it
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

fn effect(history: &History, event: Event) -> Effect {
    if history.verdict(event).is_err() {
        return Effect::Rejected;
    }
    let Some(key) = history.key_at(event) else { return Effect::Message };
    let auth_fields = history.auth_fields_at(event);
    match auth_fields.membership() {
        Some(Membership::Join) => Effect::Joins,
        _ if auth_fields.is_power_event() && key != Key::CREATE => Effect::Restricts,
        None if history.names().name(key) == (SERVER_ACL, "") => Effect::Restricts,
        _ => Effect::SetsState,
    }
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
        verdict = check(history.version(), event, &mut lookup);
        added.extend(verdict.is_ok().then_some(event));
    }
    verdict
}
