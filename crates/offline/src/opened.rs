//! A room that has been read and worked out, across its gaps as far as anything is assumed.

use roomstate_event::EventId;
use roomstate_room::assumed::Standing;
use roomstate_room::reconstruction::Reconstruction;
use roomstate_room::{Answer, RoomError, RoomView};
use roomstate_store::FileLog;
use roomstate_store::import::{Imported, KeepRedacted, Lack, Stage};

use crate::{Assumptions, InputError, Options, Problems, RoomData};

/// All that could be made of one room's input.
pub struct OpenedRoom {
    /// The room, unless the input has no admissible copy of its create event.
    pub room: Option<Reconstruction<FileLog>>,
    /// Whether every event's signatures were checked.
    pub is_verified: bool,
    /// What was left out. Its room has moved into the reconstruction.
    left_out: Imported<FileLog>,
}

impl OpenedRoom {
    /// Works out all that can be, on the source's stored states and on `assumptions`.
    ///
    /// A database's server has checked its events before, and does not keep its own key there. So
    /// events under unknown keys are taken from it, and so are redacted copies.
    pub fn open(
        mut data: RoomData,
        options: &Options,
        assumptions: Assumptions,
        problems: &mut Problems,
        progress: &mut dyn FnMut(Stage, u64),
    ) -> Result<Self, InputError> {
        let is_database = data.own_keys.is_some();
        let copies = assumptions.store(&mut data.stored)?;
        let keep_redacted = match is_database || assumptions.all_copies {
            true => KeepRedacted::All,
            false => KeepRedacted::Only(copies.clone()),
        };
        let leniency = (options.unverified || is_database, keep_redacted);
        let mut left_out =
            data.import_with(options, leniency, FileLog::scratch()?, problems, progress)?;
        if !options.unverified {
            problems.note_unchecked(&left_out.unchecked);
        }
        let is_verified = !options.unverified && left_out.unchecked.is_empty();
        let Some(room) = left_out.room.take() else {
            return Ok(Self { room: None, is_verified, left_out });
        };
        let is_absent = |id: &&EventId| !room.has(id) && !left_out.redacted_copies.contains_key(id);
        if let Some(&id) = copies.iter().find(is_absent) {
            return Err(InputError::NoCopy(id));
        }
        progress(Stage::CrossingGaps, data.bytes());
        data.store_responses(&room, room.version());
        let copies = std::mem::take(&mut left_out.redacted_copies).into_values();
        let room = Reconstruction::new(room, data.stored, copies)?;
        for (at, standing) in room.unusable() {
            match standing {
                Standing::Unusable(flaw) => return Err(InputError::Unusable(*at, *flaw)),
                Standing::Incomplete(missing) => problems.note_incomplete_state(*at, missing),
                _ => {}
            }
        }
        Ok(Self { room: Some(room), is_verified, left_out })
    }

    /// The answer at an event without any assumption. It is never [`Answer::Unknown`].
    pub fn answer(&mut self, id: &EventId) -> Result<Answer, RoomError> {
        match self.room.as_mut().map(|room| room.room_mut().answer(id)).transpose()? {
            None | Some(Answer::Unknown) => self.left_out.answer(id),
            Some(answer) => Ok(answer),
        }
    }

    /// Why an event that is in the input is not in the room.
    pub fn lack(&self, id: &EventId) -> Option<&Lack> {
        self.left_out.lack(id)
    }

    /// If there is no room, the event that it lacks. Rarely, several of which it is one.
    pub fn missing_create(&self) -> &[EventId] {
        &self.left_out.missing_create
    }

    /// The events of the input that only assumptions could resolve, in the order of their IDs.
    pub fn unresolved(&self) -> Vec<EventId> {
        let mut ids = self.left_out.unresolved();
        ids.extend(self.room.iter().flat_map(|room| room.room().waiting()));
        ids.sort_unstable();
        ids
    }
}
