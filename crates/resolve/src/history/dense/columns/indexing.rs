//! Filling the columns with the events that a history has gained.

use std::hash::BuildHasher;

use foldhash::fast::RandomState;
use hashbrown::HashTable;
use roomstate_rules::{AuthFields, Key, check, sender_power};
use smallvec::SmallVec;

use super::{Citations, Code, Columns, Context, Dependency, Levels, Timed};
use crate::history::History;
use crate::history::dense::bits::Bits;
use crate::history::dense::event;
use crate::history::prefetch::touch;
use crate::{Event, SETTINGS};

/// So many events are put in order together, which fits in the cache.
const SORTED_TOGETHER: usize = 1 << 14;
/// So many are read together, so that their reads of memory overlap.
const READ_TOGETHER: usize = 256;
const MOST_USUAL: usize = 8;

/// What only the filling needs.
#[derive(Clone, Debug, Default)]
pub struct Indexer {
    context_ids: HashTable<u32>,
    hasher: RandomState,
    create: Option<AuthFields>,
    /// By key, whether the user has ever had a [power of their own](AuthFields::users_with_power).
    has_had_power: Bits,
    /// The last few kinds of solo events of other users, the newest first. Most events are of one.
    usual: Vec<Usual>,
}

#[derive(Clone, Debug)]
struct Usual {
    /// As the event has them.
    cited: Cited,
    context: u32,
    /// Its code without the classes.
    code: u16,
}

/// An event's `auth_events`, but for the one with its own key.
type Cited = SmallVec<[u32; 4]>;

impl Columns {
    /// Takes in the events that the history has gained.
    pub fn catch_up(&mut self, history: &History) {
        self.extend(history, history.len());
    }

    /// Takes in those of them before `end`.
    pub fn extend(&mut self, history: &History, end: usize) {
        self.make_room(history.len());
        let (mut new, mut backdated) = (Vec::<Timed>::new(), Vec::new());
        for start in (self.len()..end).step_by(READ_TOGETHER) {
            let events = (start..end.min(start + READ_TOGETHER)).map(Event::from_index);
            let cited = events.clone().flat_map(|it| history.auth_of(it)).map(|it| it.index());
            touch(cited.filter(|&it| it < start), |it| self.keys[it] ^ u32::from(self.codes[it].0));
            for event in events {
                let number = event.index() as u32;
                match history.key_at(event).filter(|_| history.verdict(event).is_ok()) {
                    Some(key) => {
                        new.push(Timed::of(history, number));
                        self.push_state_event(history, number, key);
                    }
                    None => self.push(Citations::new(number, 0, false), Key::CREATE, Code(0)),
                }
            }
            if new.len() >= SORTED_TOGETHER {
                // Seeking places all over the order is cheap only for many events at once.
                if let Some(&recent) = self.by_time.iter().rev().nth(SORTED_TOGETHER) {
                    let recent = Timed::of(history, recent);
                    backdated.extend(new.extract_if(.., |it| it.timestamp <= recent.timestamp));
                }
                self.insert_by_time(history, &mut new);
            }
        }
        backdated.append(&mut new);
        self.insert_by_time(history, &mut backdated);
    }

    fn make_room(&mut self, events: usize) {
        if self.contexts.is_empty() {
            self.contexts.push(Context::default());
            self.levels.push(Levels::default());
        }
        // Doubling would waste tens of megabytes in a large room.
        if self.keys.capacity() < events {
            let more = events + events / 16 - self.len();
            self.citations.reserve_exact(more);
            self.keys.reserve_exact(more);
            self.codes.reserve_exact(more);
            self.by_time.reserve_exact(more);
        }
        self.power_events.resize(events);
    }

    #[inline]
    fn push(&mut self, citations: Citations, key: Key, code: Code) {
        self.citations.push(citations);
        self.keys.push(key.index() as u32);
        self.codes.push(code);
        self.key_bound = self.key_bound.max(key.index() + 1);
    }

    #[inline]
    fn push_state_event(&mut self, history: &History, number: u32, key: Key) {
        let (mut own, mut cited) = (None, Cited::new());
        for it in history.auth_of(event(number)).iter().map(|it| it.index()) {
            self.is_irregular |= self.codes[it].class() == 0;
            match self.keys[it] as usize == key.index() && own.is_none() {
                true => own = Some(it as u32),
                false => cited.push(it as u32),
            }
        }
        let fields = history.auth_fields_at(event(number));
        let classes = fields.membership().map_or(Code::OTHER, |it| it as u16 + 1)
            | own.map_or(0, |it| self.codes[it as usize].class()) << Code::OWN_CLASS_SHIFT;
        let Indexer { create, has_had_power, usual, .. } = &self.indexer;
        let is_solo = create.as_ref().is_some_and(|create| fields.is_solo(create));
        let is_plain = is_solo && !has_had_power.has_if_within(key.index() as u32);
        let is_like = |it: &&Usual| is_plain && it.cited.iter().eq(&cited);
        if let Some(usual) = usual.iter().find(is_like) {
            let citations = Citations::new(own.unwrap_or(number), usual.context, false);
            return self.push(citations, key, Code(classes | usual.code));
        }

        let (context, code) = self.describe(history, &fields, own, cited.clone(), is_solo);
        let (context, is_new) = self.intern(context);
        self.push(
            Citations::new(own.unwrap_or(number), context, is_new),
            key,
            Code(classes | code),
        );
        self.note_dependencies(number, key, &fields);
        let is_setting =
            |&it: &u32| SETTINGS.contains(&Key::from_index(self.keys[it as usize] as usize));
        if is_plain && code & Code::SOLO != 0 && cited.iter().all(is_setting) {
            self.indexer.usual.insert(0, Usual { cited, context, code });
            self.indexer.usual.truncate(MOST_USUAL);
        }
        self.note_rare(number, fields);
    }

    /// An event's context, and its code without the classes.
    fn describe(
        &mut self,
        history: &History,
        fields: &AuthFields,
        own: Option<u32>,
        mut cited: Cited,
        is_solo: bool,
    ) -> (Context, u16) {
        cited.sort_by_key(|&it| self.keys[it as usize]);
        let find = |key: Key| {
            let has_key = |it: &u32| self.keys[*it as usize] as usize == key.index();
            own.into_iter().chain(cited.iter().copied()).find(has_key)
        };
        let mut read = |key| find(key).map(|it| history.auth_fields_at(event(it)));
        let levels = find(Key::POWER_LEVELS).map_or(0, |it| self.levels_ids[&it]);
        let join_rule = AuthFields::join_rule_number(read(Key::JOIN_RULES).as_ref());
        let is_cited = |&key: &Key| find(key).is_some() || Some(key) == fields.key();
        let kind = if is_solo
            && find(Key::CREATE).is_some()
            && !self.levels[levels as usize].is_unreadable
        {
            Code::SOLO
        } else if fields.auth_keys().iter().all(is_cited)
            // That check may take a thousand signature checks, and remembers its own outcome.
            && !fields.redeems_invite()
            && check(history.version, fields, &mut read).is_ok()
        {
            Code::PASSES_AS_CITED
        } else {
            0
        };
        let (power, next) = (sender_power(history.version, fields, &mut read), self.powers.len());
        let power = *self.powers.entry(power).or_insert(next as u32);
        (Context { cited, levels, power }, kind | u16::from(join_rule) << Code::JOIN_RULE_SHIFT)
    }

    /// A context's number, and whether it is new.
    fn intern(&mut self, context: Context) -> (u32, bool) {
        let (contexts, Indexer { context_ids, hasher, .. }) =
            (&mut self.contexts, &mut self.indexer);
        let hash = hasher.hash_one(&context);
        if let Some(&known) = context_ids.find(hash, |&id| contexts[id as usize] == context) {
            return (known, false);
        }
        let id = contexts.len() as u32;
        contexts.push(context);
        context_ids.insert_unique(hash, id, |&id| hasher.hash_one(&contexts[id as usize]));
        (id, true)
    }

    fn note_dependencies(&mut self, event: u32, own: Key, fields: &AuthFields) {
        let mut keys = fields.auth_keys();
        keys.extend(
            self.cited_by(event).map(|it| Key::from_index(self.keys[it as usize] as usize)),
        );
        keys.sort_unstable();
        keys.dedup();
        for other in keys.into_iter().filter(|it| *it != own && !SETTINGS.contains(it)) {
            self.key_bound = self.key_bound.max(other.index() + 1);
            let keys = [own, other].map(|key| key.index() as u32);
            self.dependencies.push(Dependency { event, keys });
        }
    }

    /// Notes what no usual event can be.
    fn note_rare(&mut self, number: u32, fields: AuthFields) {
        self.power_events.insert_if(number, fields.is_power_event());
        if fields.key().is_some_and(|key| SETTINGS.contains(&key)) {
            fields.users_with_power().for_each(|user| {
                self.indexer.has_had_power.insert_growing(user.index() as u32);
            });
        }
        match fields.key() {
            Some(Key::CREATE) => self.is_irregular |= self.indexer.create.replace(fields).is_some(),
            Some(Key::POWER_LEVELS) => {
                let parent = self.contexts[self.citations[number as usize].context()].levels;
                let depth = self.levels[parent as usize].depth + 1;
                self.levels_ids.insert(number, self.levels.len() as u32);
                let is_unreadable = fields.has_unreadable_levels();
                self.levels.push(Levels { parent, depth, is_unreadable });
            }
            _ if fields.membership().is_some() && !fields.redeems_invite() => {
                self.models[usize::from(self.codes[number as usize].class())].get_or_insert(fields);
            }
            _ => {}
        }
    }

    /// Merges from the end, so that no event moves twice however many of the `new` are backdated.
    fn insert_by_time(&mut self, history: &History, new: &mut Vec<Timed>) {
        Timed::sort(history, new);
        let order = &mut self.by_time;
        let mut end = order.len();
        order.resize(end + new.len(), 0);
        while let Some(timed) = new.pop() {
            let is_before = |&old: &u32| Timed::of(history, old).is_before(history, timed);
            let mut reach = 1;
            while reach <= end && !is_before(&order[end - reach]) {
                reach *= 2;
            }
            let start = end.saturating_sub(reach - 1);
            let place = start + order[start..end - reach / 2].partition_point(is_before);
            if place < end {
                order.copy_within(place..end, place + new.len() + 1);
            }
            order[place + new.len()] = timed.event;
            end = place;
        }
    }
}
