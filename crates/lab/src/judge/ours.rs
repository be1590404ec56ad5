//! Our own rulings, in the same terms as Synapse's.

use anyhow::Result;
use roomstate_event::{EventId, Keys, Pdu};
use roomstate_room::{Algorithm, Answer, HistoryError, MemoryLog, Room, RoomError, Verdict};
use roomstate_testkit::reference::{Reference, Variant};

use super::trial::{Case, Outcome, Ruling};

/// Who is on trial.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Resolver {
    /// The real one.
    Room,
    /// The real one, with every merge a dense one. Rooms this small would have none otherwise.
    Dense,
    /// The plain one, or a wrong variant of it. Only for rooms whose every PDU is valid.
    Reference(Variant),
}

impl Resolver {
    /// A ruling for each of the case's PDUs.
    pub fn rule(self, case: &Case) -> Result<Vec<Ruling>> {
        let keys = Keys::from_json(case.keys.to_string().as_bytes())?;
        let copies = case.pdus.iter().map(|text| {
            let pdu = Pdu::parse(text.as_bytes(), case.version);
            let pdu = pdu.map_err(|error| dropped(Outcome::Malformed, &error))?;
            pdu.verify(&keys).map_err(|error| dropped(Outcome::Unsigned, &error))?;
            Ok(pdu)
        });
        let (mut room, mut reference) = (None, None);
        let rule = |copy| match (copy, self) {
            (Err(ruling), _) => Ok(ruling),
            (Ok(pdu), Self::Room) => by_room(&mut room, &pdu, Algorithm::Cheapest).or_else(refused),
            (Ok(pdu), Self::Dense) => by_room(&mut room, &pdu, Algorithm::Dense).or_else(refused),
            (Ok(pdu), Self::Reference(variant)) => {
                let reference = reference.get_or_insert(Reference::new(case.version, variant));
                let verdict = reference.insert(&pdu);
                Ok(resolved(&pdu, verdict, reference.state_before(&pdu.id()).into_values()))
            }
        };
        copies.map(rule).collect()
    }
}

fn by_room(
    room: &mut Option<Room<MemoryLog>>,
    pdu: &Pdu,
    algorithm: Algorithm,
) -> Result<Ruling, RoomError> {
    let room = match room {
        Some(room) => room.insert(pdu).map(|_| room)?,
        None => {
            let room = room.insert(Room::create(pdu.clone(), MemoryLog::default())?);
            room.set_algorithm(algorithm);
            room
        }
    };
    let Answer::Resolved(answer) = room.answer(&pdu.id())? else {
        return Ok(admitted(pdu, Outcome::Waiting));
    };
    let state = room.state(room.state_before(&pdu.id())?);
    Ok(resolved(pdu, answer.verdict, state.into_iter().map(|(_, _, id)| id)))
}

fn refused(error: RoomError) -> Result<Ruling> {
    let outcome = match error {
        RoomError::Refused(HistoryError::NeedsWhole) => Outcome::NeedsWhole,
        RoomError::Refused(HistoryError::OtherRoom(_) | HistoryError::OtherCreate(_))
        | RoomError::NotCreate(_) => Outcome::OtherRoom,
        _ => return Err(error.into()),
    };
    Ok(dropped(outcome, &error))
}

fn resolved(pdu: &Pdu, verdict: Verdict, state: impl Iterator<Item = EventId>) -> Ruling {
    let outcome = if verdict.is_ok() { Outcome::Accepted } else { Outcome::Rejected };
    Ruling { state: Some(state.collect()), rule: verdict.err(), ..admitted(pdu, outcome) }
}

fn admitted(pdu: &Pdu, outcome: Outcome) -> Ruling {
    Ruling { id: Some(pdu.id()), whole: Some(pdu.is_whole()), ..dropped(outcome, &"") }
}

fn dropped(outcome: Outcome, why: &dyn ToString) -> Ruling {
    Ruling { outcome, id: None, whole: None, state: None, rule: None, why: why.to_string() }
}
