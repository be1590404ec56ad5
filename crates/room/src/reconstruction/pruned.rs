//! Telling where a homeserver may differ from us only because an event is redacted.
//!
//! It judged by the whole copy until the redaction came, and by the redacted one afterwards. It
//! prunes the row days later.
//! Redaction strips the keys of a third-party invite and the token that
//! redeems it, the levels for notifications, before room version 11 the level for invites, and in
//! version 8 the user who has vouched for a join. A check that needs none of that came out there as
//! it does here, unless it rests on an earlier check that does.

use hashbrown::{HashMap, HashSet};
use roomstate_event::Pdu;
use roomstate_resolve::{Check, Event, World, trace_merge};
use roomstate_rules::{Key, Membership};

use super::{Discrepancy, Reconstruction};
use crate::{Footing, Log, RoomError, RoomView};

const POWER_LEVELS: &str = "m.room.power_levels";
const THIRD_PARTY_INVITE: &str = "m.room.third_party_invite";

/// The places at which what was pruned may have made the difference, and all that follow them.
#[derive(Debug, Default)]
pub struct InDoubt {
    events: HashSet<Event>,
    has_present: bool,
    /// The other merges that set a key which is in doubt right before them. Nothing follows from it.
    overwriting: HashMap<Event, Key>,
}

impl InDoubt {
    /// Whether this event is among them. `None` stands for the current state.
    pub fn contains(&self, place: Option<Event>) -> bool {
        place.map_or(self.has_present, |event| self.events.contains(&event))
    }

    /// Whether the entry at this key is in doubt in the state before that place.
    pub fn covers(&self, place: Option<Event>, key: Option<Key>) -> bool {
        let overwritten = place.and_then(|event| self.overwriting.get(&event));
        self.contains(place) || overwritten.is_some_and(|&it| key == Some(it))
    }

    /// How many there are.
    pub fn count(&self) -> usize {
        self.events.len() + self.overwriting.len() + usize::from(self.has_present)
    }
}

impl<L: Log> Reconstruction<L> {
    /// Which of these differences from the homeserver, and of what follows, cannot be blamed on it.
    pub fn in_doubt_by_pruning(
        &mut self,
        verdicts: &[Event],
        states: &[Discrepancy],
    ) -> Result<InDoubt, RoomError> {
        let mut doubt = InDoubt::default();
        if self.copies.is_empty() && self.read_as_redacted.is_empty() {
            return Ok(doubt);
        }
        let rejected = self.rejected_outliers();
        let verdicts = verdicts.iter().copied().chain(rejected);
        doubt.events.extend(verdicts.filter(|&event| self.reads_pruned(event)));
        let states = HashMap::<_, _>::from_iter(states.iter().map(|it| (it.events.first(), it)));
        for event in (0..self.events().len()).map(Event::from_index) {
            let mut cited = self.known_prev(event).iter().chain(self.events().auth_of(event));
            if cited.any(|it| doubt.events.contains(it)) {
                doubt.events.insert(event);
            } else if let Some(state) = states.get(&Some(&event)) {
                let is_merged_here = self.footing(event) != Footing::AfterGap;
                let parents = if is_merged_here { self.known_prev(event) } else { &[] }.to_vec();
                if self.may_be_right(state, &parents, &doubt) {
                    doubt.events.insert(event);
                }
            }
            if !doubt.events.contains(&event) {
                doubt.overwriting.extend(self.uncertain_own_key(event).map(|key| (event, key)));
            }
        }
        let heads = self.present()?.heads;
        // A homeserver that has left a room keeps no current state, which could bear ours out.
        let is_unconfirmed = self.stored.rejected.is_some() && self.stored.current.is_none();
        doubt.has_present = heads.iter().any(|head| doubt.events.contains(head))
            || states.get(&None).is_some_and(|state| self.may_be_right(state, &heads, &doubt))
            || (is_unconfirmed && !self.uncertain_keys(&heads).is_empty());
        Ok(doubt)
    }

    /// The outliers that only the homeserver has rejected. That is believed, but what cites them
    /// gets another verdict here.
    fn rejected_outliers(&self) -> Vec<Event> {
        let rejected = self.stored.rejected.iter().flatten();
        let rejected = rejected.filter_map(|id| self.events().find(id));
        let outliers = rejected.filter(|&it| self.footing(it) == Footing::Outlier);
        outliers.filter(|&it| self.events().verdict(it).is_ok()).collect()
    }

    /// Whether an event's own checks look at something that has been stripped.
    fn reads_pruned(&mut self, event: Event) -> bool {
        let history = self.states();
        history.tidy();
        let before = history.snapshot(history.before(event));
        let history = self.events();
        let keys = history.auth_fields_at(event).auth_keys();
        let in_state = keys.into_iter().filter_map(|key| history.get(before, key));
        let mut read = in_state.chain(history.auth_of(event).iter().copied());
        read.any(|it| self.pruned(it).is_some_and(|copy| self.depends_on(event, copy)))
    }

    /// Whether a stored state has an event whose verdict is in doubt, or differs at a key that the
    /// merge of these parents may have decided otherwise.
    fn may_be_right(&mut self, state: &Discrepancy, parents: &[Event], doubt: &InDoubt) -> bool {
        let (uncertain, history) = (self.uncertain_keys(parents), self.events());
        state.entries.iter().any(|entry| {
            let stored = entry.stored.and_then(|id| history.find(&id));
            let key = entry.key.as_ref().and_then(|it| history.names().find(&it.0, &it.1));
            stored.is_some_and(|it| doubt.events.contains(&it))
                || key.is_some_and(|it| uncertain.contains(&it))
        })
    }

    /// A merge's own key, if it could have had another entry before it. A homeserver stores only
    /// the state after an event, which cannot bear that entry out.
    fn uncertain_own_key(&mut self, event: Event) -> Option<Key> {
        let key = self.events().key_at(event)?;
        let is_merged_here = matches!(self.footing(event), Footing::Resolved | Footing::Assumed);
        if !is_merged_here || self.known_prev(event).len() < 2 {
            return None;
        }
        let (parents, history) = (self.known_prev(event).to_vec(), self.states());
        history.tidy();
        let entries = HashSet::<_>::from_iter(parents.iter().map(|&parent| {
            let state = history.snapshot(history.after(parent));
            history.get(state, key)
        }));
        // Tracing is costly, and an entry that all parents share cannot be lost.
        (entries.len() > 1 && self.uncertain_keys(&parents).contains(&key)).then_some(key)
    }

    /// The keys at which a merge of these events could end otherwise with the whole copies.
    fn uncertain_keys(&mut self, parents: &[Event]) -> HashSet<Key> {
        let history = self.states();
        let mut states = Vec::from_iter(parents.iter().map(|&it| history.after(it)));
        let (mut seen, mut uncertain) = (HashSet::new(), HashSet::new());
        states.retain(|&state| seen.insert(state));
        if states.len() < 2 {
            return uncertain;
        }
        history.tidy();
        let states = Vec::from_iter(states.into_iter().map(|state| history.snapshot(state)));
        let Ok(trace) = trace_merge(history, &states);
        for (event, _, check) in trace.replayed {
            // The power levels are among every event's keys, so their part in the order counts too.
            let fields = self.events().auth_fields_at(event);
            if fields.auth_keys().iter().any(|key| uncertain.contains(key))
                || self.needs_stripped_content(event, &check)
            {
                uncertain.extend(fields.key());
            }
        }
        uncertain
    }

    /// Whether this check in a merge needs what was stripped from the event, or from what it reads.
    fn needs_stripped_content(&self, event: Event, check: &Check) -> bool {
        let (history, is_pruned) = (self.events(), self.pruned(event).is_some());
        let needs = |read: Event| self.pruned(read).is_some_and(|it| self.depends_on(event, it));
        let mut read = check.reads.iter().filter_map(|it| it.entry);
        if history.key_at(event) != Some(Key::POWER_LEVELS) {
            let is_membership = history.auth_fields_at(event).membership().is_some();
            return (is_pruned && is_membership) || read.any(needs);
        }
        // Against the levels that it cites, a change of levels has passed once before.
        let levels = read.find(|&it| history.key_at(it) == Some(Key::POWER_LEVELS));
        levels.is_some_and(|it| !history.auth_of(event).contains(&it) && (is_pruned || needs(it)))
    }

    fn pruned(&self, event: Event) -> Option<&Pdu> {
        let id = self.events().id(event);
        self.copies.get(&id).or_else(|| self.read_as_redacted.get(&id))
    }

    fn depends_on(&self, event: Event, copy: &Pdu) -> bool {
        let history = self.events();
        let event_type = history.key_at(event).map(|key| history.names().name(key).0);
        let is_invite = history.auth_fields_at(event).membership() == Some(Membership::Invite);
        match copy.event_type() {
            POWER_LEVELS if event_type == Some(POWER_LEVELS) => true,
            POWER_LEVELS if copy.version().updated_redaction() => false,
            POWER_LEVELS => is_invite || event_type == Some(THIRD_PARTY_INVITE),
            THIRD_PARTY_INVITE => is_invite,
            _ => false,
        }
    }
}
