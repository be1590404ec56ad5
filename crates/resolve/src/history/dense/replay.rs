//! The iterative auth checks, on one array of entries.
//!
//! Nearly every event of a large room is [solo](AuthFields::is_solo), so its verdict is one of 512
//! *cases*. The rules decide each case when it first comes up, and a table answers from then on.

use std::hint::select_unpredictable;

use roomstate_rules::{AuthFields, Key, check};

use super::bits::Bits;
use super::columns::{Code, Columns};
use super::conflict::Conflict;
use super::event;
use crate::history::History;
use crate::history::prefetch::touch;

/// How many events are read together, so that their reads of memory overlap.
const BATCH: usize = 512;
const CASES: usize = 512;
const CLASS_BITS: u32 = 3;

/// The entries that a conflict resolves to.
pub fn resolve(history: &History, columns: &Columns, conflict: &Conflict) -> Bits {
    let mut replay = Replay::new(history, columns);
    if !history.version.state_resolution_v2_1() {
        replay.overwrite(&conflict.unconflicted);
    }
    replay.run(&columns.power_order(history, &conflict.power));
    let (rest, levels) = (conflict.full.clone() - &conflict.power, replay.get(Key::POWER_LEVELS));
    replay.run(&columns.mainline_order(history, &rest, levels.event()));
    replay.overwrite(&conflict.unconflicted);

    let mut entries = Bits::new(columns.len());
    replay.state.iter().for_each(|it| entries.insert_if(it.0 >> CLASS_BITS, *it != Entry::NONE));
    entries
}

struct Replay<'a> {
    history: &'a History,
    columns: &'a Columns,
    /// By key.
    state: Vec<Entry>,
    /// By case, whether it passes.
    verdicts: [Option<bool>; CASES],
    settings: Settings,
}

/// An event's number above its [class](Code::class).
#[derive(Clone, Copy, PartialEq, Eq)]
struct Entry(u32);

/// What the join rule and the power levels so far mean for solo events.
#[derive(Clone, Copy)]
struct Settings {
    /// The bits of a code that count: the cited join rule does only while the state has none.
    code_mask: u16,
    /// The state's join rule, at its place in a code.
    join_rule: u16,
    /// [`Code::SOLO`], or 0 while the power levels are unreadable and no event is solo.
    solo: u16,
}

#[derive(Clone, Copy, Default)]
struct Queued {
    event: u32,
    key: u32,
    code: Code,
}

impl Entry {
    const NONE: Self = Self(0);

    #[inline(always)]
    fn new(event: u32, code: Code) -> Self {
        Self(event << CLASS_BITS | u32::from(code.class()))
    }

    #[inline(always)]
    fn class(self) -> u16 {
        self.0 as u16 & Code::CLASS
    }

    fn event(self) -> Option<u32> {
        (self != Self::NONE).then_some(self.0 >> CLASS_BITS)
    }

    /// Whether the rules cannot tell the two apart.
    fn is_like(self, other: Self) -> bool {
        self == other || self.class() == other.class() && self.class() != Code::OTHER
    }
}

impl Settings {
    const NONE: Self = Self {
        code_mask: Code::CLASS | Code::CLASS << Code::JOIN_RULE_SHIFT,
        join_rule: 0,
        solo: Code::SOLO,
    };

    /// The case of a solo event that meets `entry` at its key.
    #[inline(always)]
    fn case(self, code: Code, entry: Entry) -> usize {
        let cited = code.0 & Code::CLASS << Code::OWN_CLASS_SHIFT;
        let met = entry.class() << Code::OWN_CLASS_SHIFT;
        let own = select_unpredictable(entry == Entry::NONE, cited, met);
        usize::from(code.0 & self.code_mask | self.join_rule | own) % CASES
    }
}

impl<'a> Replay<'a> {
    fn new(history: &'a History, columns: &'a Columns) -> Self {
        let state = vec![Entry::NONE; columns.key_bound];
        Self { history, columns, state, verdicts: [None; CASES], settings: Settings::NONE }
    }

    fn get(&self, key: Key) -> Entry {
        self.state.get(key.index()).copied().unwrap_or(Entry::NONE)
    }

    #[inline(always)]
    fn entry_of(&self, event: u32) -> Entry {
        Entry::new(event, self.columns.codes[event as usize])
    }

    fn overwrite(&mut self, entries: &Bits) {
        let keys = &self.columns.keys;
        entries.for_each(|it| self.state[keys[it as usize] as usize] = self.entry_of(it));
        self.read_settings();
    }

    fn read_settings(&mut self) {
        let [join_rules, levels] = [Key::JOIN_RULES, Key::POWER_LEVELS]
            .map(|key| self.get(key).event().map(|it| self.history.auth_fields_at(event(it))));
        if join_rules.is_some() {
            let number = AuthFields::join_rule_number(join_rules.as_ref());
            self.settings.join_rule = u16::from(number) << Code::JOIN_RULE_SHIFT;
            self.settings.code_mask = Code::CLASS;
        }
        let is_unreadable = levels.is_some_and(|it| it.has_unreadable_levels());
        self.settings.solo = if is_unreadable { 0 } else { Code::SOLO };
    }

    #[inline(never)]
    fn run(&mut self, order: &[u32]) {
        let (Columns { keys, codes, .. }, mut batch) = (self.columns, [Queued::default(); BATCH]);
        for events in order.chunks(BATCH) {
            let batch = &mut batch[..events.len()];
            for (queued, &event) in batch.iter_mut().zip(events) {
                *queued = Queued { event, key: keys[event as usize], code: codes[event as usize] };
            }
            self.prefetch(batch);
            let mut rest = &*batch;
            while let [next, later @ ..] = self.run_known_cases(rest) {
                self.judge(*next);
                rest = later;
            }
        }
    }

    /// Reads what the batch will need, in passes that do not branch on what they read.
    fn prefetch(&self, batch: &[Queued]) {
        let Self { history, columns, .. } = self;
        let mut others = [0; BATCH + 1];
        let len = batch.iter().fold(0, |len, queued| {
            others[len] = queued.event;
            len + usize::from(queued.code.0 & Code::SOLO == 0)
        });
        touch(batch, |it| self.state[it.key as usize].0);
        let context = |it: u32| &columns.contexts[columns.citations[it as usize].context()];
        touch(&others[..len], |&it| {
            history.events.row(event(it)).touch() ^ columns.citations[it as usize].own
        });
        touch(&others[..len], |&it| self.get(history.sender_at(event(it))).0 ^ context(it).levels);
        touch(&others[..len], |&it| {
            let last = context(it).cited.last().map_or(0, |&it| it as usize);
            columns.keys[last] ^ u32::from(columns.codes[last].0)
        });
    }

    /// Takes solo events for as long as their cases are known. Returns the rest.
    #[inline(always)]
    fn run_known_cases<'b>(&mut self, batch: &'b [Queued]) -> &'b [Queued] {
        let (state, verdicts, settings) = (&mut self.state[..], &self.verdicts, self.settings);
        for (place, &Queued { event, key, code }) in batch.iter().enumerate() {
            let entry = &mut state[key as usize];
            match verdicts[settings.case(code, *entry)] {
                Some(passes) if code.0 & settings.solo != 0 => {
                    *entry = select_unpredictable(passes, Entry::new(event, code), *entry);
                }
                _ => return &batch[place..],
            }
        }
        &[]
    }

    #[inline(never)]
    fn judge(&mut self, queued @ Queued { event, key, code }: Queued) {
        let key = Key::from_index(key as usize);
        let passes = self.passes_again(queued) || self.check(event);
        if code.0 & self.settings.solo != 0 {
            self.verdicts[self.settings.case(code, self.get(key))] = Some(passes);
        }
        if passes {
            self.state[key.index()] = Entry::new(event, code);
            if matches!(key, Key::POWER_LEVELS | Key::JOIN_RULES) {
                self.read_settings();
            }
        }
    }

    fn check(&self, number: u32) -> bool {
        let Self { history, columns, .. } = self;
        let mut read = |key: Key| {
            let entry = match self.get(key) {
                Entry::NONE => self.cited(number, key),
                entry => entry,
            };
            let model = columns.models[usize::from(entry.class())].clone();
            model.or_else(|| Some(history.auth_fields_at(event(entry.event()?))))
        };
        check(history.version, &history.auth_fields_at(event(number)), &mut read).is_ok()
    }

    /// Whether an event meets nothing but the like of what it cites, against which it has passed.
    /// Checking power levels would compare every user that they list.
    fn passes_again(&self, Queued { event, code, .. }: Queued) -> bool {
        let is_met = |cited: u32| {
            let entry = self.state[self.columns.keys[cited as usize] as usize];
            entry == Entry::NONE || entry.is_like(self.entry_of(cited))
        };
        let key = self.columns.keys[event as usize] as usize;
        let cites_own = self.columns.citations[event as usize].own != event;
        code.0 & Code::PASSES_AS_CITED != 0
            && (cites_own || self.state[key] == Entry::NONE)
            && self.columns.cited_by(event).all(is_met)
    }

    /// The one among an event's `auth_events` that has `key`.
    fn cited(&self, number: u32, key: Key) -> Entry {
        let has_key = |it: &u32| self.columns.keys[*it as usize] as usize == key.index();
        self.columns.cited_by(number).find(has_key).map_or(Entry::NONE, |it| self.entry_of(it))
    }
}
