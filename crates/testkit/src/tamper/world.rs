//! Nonsense whose hashes all hold.
//!
//! A verifier takes its steps before it knows who stands behind the anchors, so the step function
//! must survive any records and tries at all.

use anyhow::Result;
use roomstate_certificate::steps::{Anchor, Plan, prove};
use roomstate_certificate::{At, Claim, Conditional, Kind, Link, Record, RoomRef, Trust};
use roomstate_event::{EventId, Keys, Pdu, SigningKey};
use roomstate_room::{MemoryLog, Room};

use super::{Counts, Forgery};
use crate::hostile;
use crate::reference::StateMap;

/// A hostile room to tell lies about.
pub struct World {
    room: RoomRef,
    pdus: Vec<Pdu>,
    /// By position, the true state before the event and its closure.
    states: Vec<(StateMap, Counts)>,
    truth: Forgery,
    keys: Keys,
    sender: SigningKey,
}

impl World {
    /// The hostile room of this seed.
    pub fn new(seed: u64) -> Result<Self> {
        let hostile::HostileRoom { pdus, keys } = hostile::room_of(seed);
        let mut room = Room::create(pdus[0].clone(), MemoryLog::default())?;
        pdus.iter().try_for_each(|pdu| room.insert(pdu).map(drop))?;
        let (mut truth, mut states) = (Forgery::of(&mut room)?, Vec::new());
        for pdu in &pdus {
            let state = Forgery::state_before(&mut room, &pdu.id())?;
            states.push((state.clone(), truth.counts(&state)));
        }
        truth.store.nodes.clear();
        let sender = hostile::signing_key(pdus[0].origin());
        Ok(Self { room: room.room_ref(), pdus, states, truth, keys, sender })
    }

    /// Makes a certificate for one step in a false world, and returns whether that could be done.
    /// The first byte chooses the event. Each further four are a lie: where, which, and two values.
    ///
    /// # Panics
    ///
    /// If the prover makes a certificate whose steps the verifier refuses.
    pub fn step_after(&self, input: &[u8]) -> bool {
        let Some((&last, lies)) = input.split_first() else { return false };
        let last = usize::from(last) % self.pdus.len();
        let mut forgery = self.truth.clone();
        for position in 0..last {
            let here = |lie: &&[u8; 4]| usize::from(lie[0]) % last == position;
            self.retell(&mut forgery, position, lies.as_chunks().0.iter().filter(here));
        }
        let step = &self.pdus[last];
        let parents =
            step.prev_events().iter().chain(step.auth_events()).chain([&self.room.create]);
        let anchor = |id: &EventId| Anchor {
            claim: Claim::Seal(forgery.store.records[id].link()),
            signatures: Vec::new(),
        };
        let plan = Plan {
            anchors: parents.map(anchor).collect(),
            ancestor_path: Vec::new(),
            steps: vec![step.clone()],
        };
        let (at, source) = (At::Event(step.id()), &mut forgery.store);
        let made = prove(Kind::Witnesses, &self.room, &at, plan, source, &self.keys, &self.sender);
        made.is_ok_and(|certificate| {
            let checked = Conditional::read(&certificate, Trust::new(&at, &self.keys))
                .and_then(|it| it.check_steps_alone(&self.keys));
            checked.map(|_| true).expect("the prover and the verifier disagree")
        })
    }

    /// Gives an event the record that follows from those before it, and from the lies about it.
    fn retell<'a>(
        &self,
        forgery: &mut Forgery,
        position: usize,
        lies: impl Iterator<Item = &'a [u8; 4]>,
    ) {
        let records = &forgery.store.records;
        let (mut state, mut counts) = self.states[position].clone();
        let mut record = records[&self.pdus[position].id()].clone();
        let Record { prev, auth, power_levels, skip, .. } = &mut record;
        for link in prev.iter_mut().chain(auth).chain(power_levels).chain(skip) {
            *link = records[&link.id].link();
        }
        for &[_, lie, other, value] in lies.filter(|_| position > 0) {
            let other = &records[&self.pdus[usize::from(other) % position].id()];
            let number = if value > 250 { u32::MAX - u32::from(255 - value) } else { value.into() };
            tell(lie, other, number, &mut record, &mut state, &mut counts);
        }
        record.before = forgery.commit(&state, &counts);
        forgery.store.records.insert(record.id, record);
    }
}

/// Builds one lie into an event's record, or into the state before it.
fn tell(
    lie: u8,
    other: &Record,
    number: u32,
    record: &mut Record,
    state: &mut StateMap,
    counts: &mut Counts,
) {
    let link: Option<Link> = (number > 0).then(|| other.link());
    let some_key = state.keys().nth(number as usize % (state.len() + 1)).cloned();
    match lie % 13 {
        0 => record.accepted ^= true,
        1 => record.key = other.key.clone(),
        2 => record.height = number,
        3 => record.depth = number,
        4 => record.power_levels = link,
        5 => record.skip = link,
        6 => record.auth.truncate(number as usize % 4),
        7 => record.auth.extend(link.filter(|_| record.auth.len() < 11)),
        8 => drop(counts.insert(other.id, number)),
        9 => drop(counts.remove(&other.id)),
        10 => state.retain(|_, id| *id != other.id),
        11 => state.extend(other.key.clone().map(|key| (key, other.id))),
        _ => state.extend(some_key.map(|key| (key, other.id))),
    }
}
