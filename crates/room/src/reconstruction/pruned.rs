//! Telling where a homeserver may differ from us only because an event is redacted.
//!
//! It judged by the whole copy until the redaction came, and by the redacted one afterwards. It
//! prunes the row days later.
//! Redaction strips the keys of a third-party invite and the token that
//! redeems it, the levels for notifications, before room version 11 the level for invites, and in
//! version 8 the user who has vouched for a join. A check that needs none of that came out there as
//! it does here, unless it rests on an earlier check that does.

use std::sync::Arc;

use hashbrown::{HashMap, HashSet};
use roomstate_event::Pdu;
use roomstate_resolve::{Check, Event, World, trace_merge};
use roomstate_rules::{Key, Membership};

use super::{Discrepancy, Reconstruction, WrongEntry};
use crate::{Footing, Log, RoomError, RoomView};

const POWER_LEVELS: &str = "m.room.power_levels";
const THIRD_PARTY_INVITE: &str = "m.room.third_party_invite";

/// The keys at which the homeserver's state may rightly differ from ours. Most are inherited whole.
type Keys = Arc<HashSet<Key>>;

/// The verdicts and entries to which what was pruned may have made a difference.
///
/// A place is the state before an event, or the current state if it is `None`.
#[derive(Debug, Default)]
pub struct InDoubt {
    verdicts: HashSet<Event>,
    keys: HashMap<Option<Event>, Keys>,
}

impl InDoubt {
    /// Whether this event's verdict is in doubt.
    pub fn has_verdict(&self, event: Event) -> bool {
        self.verdicts.contains(&event)
    }

    /// Whether any entry of the current state is in doubt.
    pub fn has_present(&self) -> bool {
        self.keys.contains_key(&None)
    }

    /// Whether the entry at this key is in doubt at that place.
    pub fn covers(&self, place: Option<Event>, key: Option<Key>) -> bool {
        self.keys.get(&place).zip(key).is_some_and(|(keys, key)| keys.contains(&key))
    }

    /// At how many places anything is in doubt.
    pub fn count(&self) -> usize {
        let further = self.verdicts.iter().filter(|&&it| !self.keys.contains_key(&Some(it)));
        self.keys.len() + further.count()
    }

    fn note(&mut self, place: Option<Event>, keys: Keys) {
        self.keys.extend((!keys.is_empty()).then_some((place, keys)));
    }
}

fn with(mut keys: Keys, further: impl IntoIterator<Item = Key>) -> Keys {
    for key in further {
        if !keys.contains(&key) {
            Arc::make_mut(&mut keys).insert(key);
        }
    }
    keys
}

fn inherited(after: &HashMap<Event, Keys>, parents: &[Event]) -> Keys {
    let of_parents = parents.iter().filter_map(|it| after.get(it)).cloned();
    of_parents.reduce(|all, keys| with(all, keys.iter().copied())).unwrap_or_default()
}

impl<L: Log> Reconstruction<L> {
    /// Takes out those of these differences from the homeserver that cannot be blamed on it.
    pub fn excuse_by_pruning(
        &mut self,
        verdicts: &mut Vec<Event>,
        states: &mut Vec<Discrepancy>,
    ) -> Result<InDoubt, RoomError> {
        let mut doubt = InDoubt::default();
        if self.copies.is_empty() && self.read_as_redacted.is_empty() {
            return Ok(doubt);
        }
        let disputed = verdicts.iter().copied().chain(self.rejected_outliers());
        let (disputed, mut after) = (HashSet::<_>::from_iter(disputed), HashMap::new());
        let wrong = states.iter_mut().map(|it| (it.events.first().copied(), &mut it.entries));
        let (mut wrong, mut nothing) = (HashMap::<_, _>::from_iter(wrong), Vec::new());
        for event in (0..self.events().len()).map(Event::from_index) {
            let keys = inherited(&after, self.known_prev(event));
            let is_merged_here =
                matches!(self.footing(event), Footing::Resolved | Footing::Assumed);
            let parents = if is_merged_here { self.known_prev(event) } else { &[] }.to_vec();
            let entries = wrong.remove(&Some(event)).unwrap_or(&mut nothing);
            let is_stored = self.stored.states.contains_key(&self.events().id(event));
            let mut keys = match is_stored || keys.is_empty() {
                true => self.excuse(entries, &parents, keys, &doubt),
                false => self.unconfirmed(&parents, keys),
            };
            let before = with(keys.clone(), self.uncertain_own_key(event, &parents, &keys));
            let own_key = self.events().key_at(event);
            if disputed.contains(&event) && self.may_be_judged_otherwise(event, &before, &doubt) {
                doubt.verdicts.insert(event);
                entries.retain(|it| own_key.is_none() || self.key_named(it) != own_key);
                keys = with(keys, own_key);
            } else if let Some(replaced) = own_key.filter(|it| keys.contains(it))
                && self.events().verdict(event).is_ok()
            {
                Arc::make_mut(&mut keys).remove(&replaced);
            }
            doubt.note(Some(event), before);
            after.extend((!keys.is_empty()).then_some((event, keys)));
        }
        let heads = self.present()?.heads;
        let (keys, entries) = (inherited(&after, &heads), wrong.remove(&None));
        // A homeserver that has left a room keeps no current state, which could bear ours out.
        let keys = match self.stored.rejected.is_some() && self.stored.current.is_none() {
            true => self.unconfirmed(&heads, keys),
            false => self.excuse(entries.unwrap_or(&mut nothing), &heads, keys, &doubt),
        };
        doubt.note(None, keys);
        verdicts.retain(|&it| !doubt.has_verdict(it));
        drop(wrong);
        states.retain(|it| !it.entries.is_empty());
        Ok(doubt)
    }

    /// Takes out the entries that may be right after these parents, and adds their keys to `keys`.
    fn excuse(
        &mut self,
        entries: &mut Vec<WrongEntry>,
        parents: &[Event],
        keys: Keys,
        doubt: &InDoubt,
    ) -> Keys {
        if entries.is_empty() {
            return keys;
        }
        let uncertain = self.unconfirmed(parents, keys.clone());
        // Other entries have other auth chains, from which a merge can fill any vacant key.
        let may_fill = parents.len() > 1 && !keys.is_empty();
        let excused = entries.extract_if(.., |entry| {
            let stored = entry.stored.and_then(|id| self.events().find(&id));
            stored.is_some_and(|it| doubt.has_verdict(it) || (may_fill && entry.right.is_none()))
                || self.key_named(entry).is_some_and(|it| uncertain.contains(&it))
        });
        with(keys, excused.filter_map(|it| self.key_named(&it)))
    }

    /// All that is in doubt after these parents, as long as no stored state bears ours out.
    fn unconfirmed(&mut self, parents: &[Event], keys: Keys) -> Keys {
        let uncertain = self.uncertain_keys(parents, &keys);
        with(keys, uncertain)
    }

    fn key_named(&self, entry: &WrongEntry) -> Option<Key> {
        entry.key.as_ref().and_then(|it| self.events().names().find(&it.0, &it.1))
    }

    fn may_be_judged_otherwise(&mut self, event: Event, before: &Keys, doubt: &InDoubt) -> bool {
        let history = self.events();
        history.auth_of(event).iter().any(|&it| doubt.has_verdict(it))
            || history.auth_fields_at(event).auth_keys().iter().any(|it| before.contains(it))
            || self.reads_pruned(event)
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

    /// A merge's own key, if it could have had another entry before it. A homeserver stores only
    /// the state after an event, which cannot bear that entry out.
    fn uncertain_own_key(&mut self, event: Event, parents: &[Event], keys: &Keys) -> Option<Key> {
        let key = self.events().key_at(event).filter(|_| parents.len() > 1)?;
        let history = self.states();
        history.tidy();
        let entries = HashSet::<_>::from_iter(parents.iter().map(|&parent| {
            let state = history.snapshot(history.after(parent));
            history.get(state, key)
        }));
        // Tracing is costly, and an entry that all parents share cannot be lost.
        (entries.len() > 1 && self.uncertain_keys(parents, keys).contains(&key)).then_some(key)
    }

    /// The keys at which a merge of these events could end otherwise with the whole copies.
    /// If the states already differ at some `keys`, it may replay other events, so all conflicts are.
    fn uncertain_keys(&mut self, parents: &[Event], keys: &Keys) -> HashSet<Key> {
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
        if !keys.is_empty() {
            return trace.entries.into_iter().map(|(key, _)| key).collect();
        }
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
