//! The offline resolution that every answer is checked against.

use anyhow::{Result, ensure};
use roomstate_event::{EventId, Pdu};
use roomstate_room::{Answer, Position, Room};
use roomstate_store::FileLog;
use roomstate_testkit::generate::stream;

use super::cast::Cast;
use super::inbox::fingerprint;
use super::observe::Descent;
use super::records::{Current, Join};
use super::stock::Stock;

/// The room, generated again from its seed, with the events that the storm has added.
pub struct Oracle {
    room: Room<FileLog>,
    descent: Descent,
}

impl Oracle {
    pub fn new(stock: &Stock, cast: &Cast, events: &[Pdu]) -> Result<Self> {
        let sides = 1 + usize::from(cast.schedule.heal_ms.is_some());
        let mut wanted = stock.partition.sides[sides - 1].lines.end;
        let mut room = None;
        let (manifest, _) = stream(&stock.recipe(), |batch| {
            for event in batch.iter().take(wanted) {
                match &mut room {
                    None => room = Some(Room::create(event.clone(), FileLog::scratch()?)?),
                    Some(room) => drop(room.insert(event)?),
                }
            }
            wanted = wanted.saturating_sub(batch.len());
            Ok(())
        })?;
        ensure!(manifest == stock.manifest, "this build generates another room than the storm had");
        let mut room = room.expect("a generated room has a create event");

        let (preamble, first) = (stock.preamble(cast)?, room.len());
        for event in preamble.joins.iter().chain(&preamble.tips[..sides]).chain(events) {
            room.insert(event)?;
        }
        let mut descent = Descent::new(&preamble);
        for position in first..room.len() {
            descent.add(&room.event_at(Position::new(position))?);
        }
        Ok(Self { room, descent })
    }

    /// How many events all residents have together.
    pub fn events(&self) -> usize {
        self.room.len()
    }

    pub fn holds(&self, id: &EventId) -> bool {
        self.room.position(id).is_some()
    }

    /// What is wrong with the answers of this user's join, if anything.
    pub fn fault_in(&mut self, join: &Join, user: &str) -> Result<Option<&'static str>> {
        let answer = match &join.answers[..] {
            [] => return Ok(None),
            [answer] => answer,
            _ => return Ok(Some("its answer has changed")),
        };
        let id = &answer.event_id;
        let (Answer::Resolved(truth), Some(event)) = (self.room.answer(id)?, self.room.event(id)?)
        else {
            return Ok(Some("no resident has its event, with all ancestors"));
        };
        let state = self.room.state_before(id)?;
        let power_levels = self.room.get(state, "m.room.power_levels", "");
        let checks = [
            (event.state_key() == Some(user), "its event is not its user's join"),
            (answer.status == "accepted" && truth.verdict.is_ok(), "its event is rejected"),
            (answer.state_hash == truth.state_hash.to_string(), "its state hash is wrong"),
            (answer.entries == truth.entries, "its number of entries is wrong"),
            (join.power_levels.or(power_levels) == power_levels, "its power levels are wrong"),
        ];
        Ok(checks.into_iter().find(|(holds, _)| !holds).map(|(_, fault)| fault))
    }

    /// The current state of a server that has every event, with its heads sorted.
    pub fn current(&mut self) -> Result<Current> {
        let mut heads = self.room.heads();
        heads.sort_unstable();
        let state = self.room.state_after(&heads)?;
        Ok(Current { heads, state_hash: self.room.state_hash(state).to_string(), member: None })
    }

    /// How a timeline and a client must show an accepted message with this text.
    pub fn fingerprints(&mut self, id: &EventId, body: &str) -> Result<Option<[u64; 2]>> {
        Ok(match self.room.answer(id)? {
            Answer::Resolved(truth) if truth.verdict.is_ok() => {
                Some([&truth.state_hash.to_string(), ""].map(|hash| fingerprint(id, body, hash)))
            }
            _ => None,
        })
    }

    pub fn is_from_both_sides(&self, id: &EventId) -> bool {
        self.descent.is_from_both(id)
    }

    /// Whether the two sides meet in this very event.
    pub fn is_the_merge(&mut self, id: &EventId) -> Result<bool> {
        let event = self.room.event(id)?.filter(|_| self.is_from_both_sides(id));
        Ok(event.is_some_and(|it| !it.prev_events().iter().any(|id| self.is_from_both_sides(id))))
    }
}
