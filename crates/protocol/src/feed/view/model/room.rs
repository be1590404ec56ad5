//! A room in which bans lose and come back, and the witnesses that hold parts of it.
//!
//! A ban loses to a veto that does not descend from it, unless a counter voids that veto.

use roomstate_certificate::marks::{
    Answer, BaseLevel, Judgement, Level, Listed, Mark, PageKey, Question, Span, Word,
};
use roomstate_certificate::{Attestation, Freshness, Hash, SignedAttestation, StatementSignature};
use roomstate_event::EventId;

/// One bit for each event.
pub type Set = u128;

/// A witness seeks no overtaken events in a move that adds more than this.
const FAR: u32 = 30;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Kind {
    /// By this user.
    Message(usize),
    Redaction(usize),
    /// Of this user.
    Ban(usize),
    /// Against this ban.
    Veto(usize),
    /// Against this veto.
    Counter(usize),
}

pub struct Event {
    pub kind: Kind,
    pub parents: Set,
    /// With the event itself.
    pub past: Set,
    pub key: PageKey,
}

#[derive(Default)]
pub struct Room {
    pub events: Vec<Event>,
    pub restrictions: Set,
}

/// At a crossing it takes the true state, as from an honest source.
#[derive(Clone)]
pub struct Resident {
    /// By event, all that it stands on here. A crossing also stands on what was held before it.
    past: Vec<Set>,
    /// The same without such assumed edges.
    cited: Vec<Set>,
    pub held: Set,
    pub crossings: Set,
}

/// What a witness finds between a base and some heads.
pub struct Difference {
    /// The overtaken and the dropped events.
    pub urgent: Set,
    /// All that a whole list has.
    pub whole: Set,
    keeps_restrictions: bool,
    is_crossed: bool,
    is_far: bool,
}

pub fn members(mut set: Set) -> impl Iterator<Item = usize> + Clone {
    std::iter::from_fn(move || {
        let first = (set != 0).then(|| set.trailing_zeros() as usize)?;
        set &= set - 1;
        Some(first)
    })
}

pub fn set_of(events: impl IntoIterator<Item = usize>) -> Set {
    events.into_iter().fold(0, |set, it| set | 1 << it)
}

pub fn has(set: Set, event: usize) -> bool {
    set >> event & 1 == 1
}

pub fn id(event: usize) -> EventId {
    EventId::from_bytes([event as u8; 32])
}

pub fn index(id: &EventId) -> usize {
    id.as_bytes()[0].into()
}

pub fn ids(set: Set) -> Vec<EventId> {
    members(set).map(id).collect()
}

pub fn set_of_ids<'a>(ids: impl IntoIterator<Item = &'a EventId>) -> Set {
    set_of(ids.into_iter().map(index))
}

pub fn hash_of(state: Set) -> Hash {
    Hash(std::array::from_fn(|at| state.to_le_bytes()[at % 16]))
}

pub fn question(heads: Set, bases: &[Set], span: Span, events: Set) -> Question {
    let events = members(events).map(|it| Listed { id: id(it), state_hash: Hash::EMPTY }).collect();
    Question {
        create: id(0),
        heads: ids(heads),
        bases: bases.iter().copied().map(ids).collect(),
        span,
        events,
    }
}

/// Signatures are taken to be sound, and are left out.
pub fn word(state: Set) -> Word {
    let (state_hash, heads, sources) = (hash_of(state), Vec::new(), Default::default());
    let attestation =
        Attestation { create: id(0), heads, state_hash, members: state_hash, entries: 0, sources };
    let (server, key_id) = Default::default();
    let signature =
        StatementSignature { server, key_id, bytes: [0; 64], freshness: Freshness::UNKNOWN };
    Word::Attestation(SignedAttestation { attestation, signature })
}

impl Room {
    pub fn add(&mut self, kind: Kind, parents: Set, timestamp: i64) -> usize {
        let new = self.events.len();
        let (past, key) = (self.past(parents) | 1 << new, PageKey { timestamp, id: id(new) });
        self.events.push(Event { kind, parents, past, key });
        self.restrictions |=
            Set::from(!matches!(kind, Kind::Message(_) | Kind::Redaction(_))) << new;
        new
    }

    pub fn past(&self, events: Set) -> Set {
        members(events).fold(0, |all, it| all | self.events[it].past)
    }

    /// The bans in force.
    pub fn state(&self, heads: Set) -> Set {
        let held = members(self.past(heads) & self.restrictions);
        let kind = |event: usize| self.events[event].kind;
        let is_void = |veto| held.clone().any(|it| kind(it) == Kind::Counter(veto));
        let beats = |veto, ban| {
            kind(veto) == Kind::Veto(ban) && !has(self.events[veto].past, ban) && !is_void(veto)
        };
        let stands = |&ban: &usize| {
            matches!(kind(ban), Kind::Ban(_)) && !held.clone().any(|it| beats(it, ban))
        };
        set_of(held.clone().filter(stands))
    }

    fn bans_of_sender(&self, event: usize, among: Set) -> impl Iterator<Item = usize> {
        let sender = match self.events[event].kind {
            Kind::Message(user) | Kind::Redaction(user) => Some(user),
            _ => None,
        };
        members(among).filter(move |&it| Some(self.events[it].kind) == sender.map(Kind::Ban))
    }
}

impl Resident {
    pub fn new() -> Self {
        let only_create = Vec::from_iter((0..Set::BITS).map(|it| Set::from(it == 0)));
        Self { past: only_create.clone(), cited: only_create, held: 1, crossings: 0 }
    }

    pub fn holds(&self, events: Set) -> bool {
        events & !self.held == 0
    }

    pub fn tips(&self) -> Set {
        members(self.held).fold(self.held, |tips, it| tips & !(self.past[it] & !(1 << it)))
    }

    /// The bans among these that hide an event.
    pub fn hiders(&self, room: &Room, event: usize, bans: Set) -> Set {
        set_of(room.bans_of_sender(event, bans).filter(|&ban| !has(self.past[ban], event)))
    }

    /// Fetches what lies between, but nothing below a crossing.
    pub fn receive(&mut self, room: &Room, event: usize) {
        for it in members(room.events[event].past & !self.held & !room.past(self.crossings)) {
            self.resolve(room, it);
        }
    }

    pub fn resolve(&mut self, room: &Room, event: usize) {
        let parents = room.events[event].parents;
        if self.holds(parents) {
            self.past[event] = union(&self.past, parents) | 1 << event;
            self.cited[event] = union(&self.cited, parents) | 1 << event;
            self.held |= 1 << event;
        }
    }

    /// The crossing stands on all that was held before, but for branches with a restriction that the source has missed.
    pub fn cross(&mut self, room: &Room, event: usize) {
        if !has(self.held | room.past(self.crossings), event) {
            let missed = room.restrictions & !room.events[event].past;
            let before =
                members(self.held).filter(|&it| it < event && room.events[it].past & missed == 0);
            self.past[event] = union(&self.past, set_of(before)) | 1 << event;
            self.cited[event] = 1 << event;
            self.held |= 1 << event;
            self.crossings |= 1 << event;
        }
    }

    pub fn difference(&self, room: &Room, base: Set, heads: Set) -> Difference {
        let (old, new) = (union(&self.past, base), union(&self.past, heads));
        let (before, after) = (room.state(base), room.state(heads));
        let (mut overtaken, mut freed) = (0, 0);
        for it in members(if before == after { 0 } else { self.held }) {
            let (was, now) = (self.hiders(room, it, before), self.hiders(room, it, after));
            overtaken |= Set::from(now & !was != 0) << it;
            freed |= Set::from(was != 0 && now == 0) << it;
        }
        let (added, dropped) = (new & !old, old & !new);
        // The base leads to these only by an assumed edge, so a member with other witnesses may never have got them.
        let in_doubt = union(&self.cited, heads) & old & !union(&self.cited, base);
        let is_far = added.count_ones() > FAR;
        Difference {
            urgent: if is_far { 0 } else { overtaken | dropped },
            whole: added | dropped | freed | overtaken,
            keeps_restrictions: dropped & (room.restrictions | self.crossings) == 0,
            is_crossed: added & self.crossings != 0 || in_doubt != 0,
            is_far,
        }
    }

    pub fn answer(&self, room: &Room, question: &Question) -> Option<Answer> {
        let heads = Some(set_of_ids(&question.heads)).filter(|it| self.holds(*it))?;
        let bases = Vec::from_iter(question.bases.iter().map(set_of_ids));
        let listed = set_of_ids(question.events.iter().map(|it| &it.id));
        let level = |&base: &Set| self.level(room, question.span, [base, heads], listed);
        let (state, new) = (room.state(heads), union(&self.past, heads));
        let assumed = room.past(new & self.crossings) & room.restrictions & !new;
        let mark = |event: usize| {
            let is_new = |&at: &usize| !has(union(&self.past, bases[at]), event);
            let judgement = match room.events[event].kind {
                _ if self.hiders(room, event, state) != 0 => Judgement::Hidden,
                _ if self.hiders(room, event, self.held & !new) != 0 => Judgement::Wait,
                Kind::Redaction(_) => Judgement::RedactsAny,
                _ => Judgement::Shown,
            };
            let new_for = set_of((0..bases.len()).filter(is_new)) as u32;
            has(self.held | assumed, event).then_some(Mark {
                judgement,
                is_in: has(new | assumed, event),
                new_for,
            })
        };
        let marks = members(listed).map(mark).collect();
        Some(Answer { word: word(state), levels: bases.iter().map(level).collect(), marks })
    }

    fn level(&self, room: &Room, span: Span, [base, heads]: [Set; 2], listed: Set) -> BaseLevel {
        if !self.holds(base) {
            return BaseLevel { level: Level::Unknown, is_far: false, is_crossed: false };
        }
        let found = self.difference(room, base, heads);
        let level = if !found.keeps_restrictions || span == Span::ALL && found.urgent & !listed != 0
        {
            Level::None
        } else if members(found.whole & !listed).any(|it| span.contains(room.events[it].key)) {
            Level::Safe
        } else {
            Level::Whole
        };
        BaseLevel { level, is_far: found.is_far, is_crossed: found.is_crossed }
    }
}

fn union(pasts: &[Set], events: Set) -> Set {
    members(events).fold(0, |all, it| all | pasts[it])
}
