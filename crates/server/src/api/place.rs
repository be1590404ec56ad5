//! Which state a request is about.

use roomstate_certificate::At;
use roomstate_event::EventId;
use roomstate_federation::MatrixError;
use roomstate_room::Answer;
use serde::Deserialize;
use utoipa::IntoParams;

use super::answer;
use crate::{JobError, LiveRoom};

/// With neither parameter, the current state.
#[derive(Default, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub(super) struct Place {
    /// The state before this event.
    pub at: Option<String>,
    /// The resolution of the states after these events, separated by commas.
    pub heads: Option<String>,
}

impl Place {
    /// The place, if the room has resolved all that it names.
    pub fn find(&self, room: &mut LiveRoom) -> Result<At, JobError> {
        let at = match (&self.at, &self.heads) {
            (Some(id), None) => At::Event(parse_event_id(id)?),
            (None, Some(heads)) => At::heads(parse_event_ids(heads)?),
            (None, None) => room.require_caught_up().map(|()| At::heads(room.heads()))?,
            _ => return Err(MatrixError::invalid_param("give `at` or `heads`, not both").into()),
        };
        let Some(id) = at.events().iter().find(|id| room.position(id).is_none()) else {
            return Ok(at);
        };
        Err(match room.answer(id)? {
            Answer::Waiting { missing } => answer::not_yet_resolvable(id, &missing, &[]).into(),
            _ => room.unknown_event().into(),
        })
    }
}

/// The link to something about a place. Event IDs need no escaping in a query.
pub(super) fn link(room_id: &str, endpoint: &str, at: &At) -> String {
    let name = if matches!(at, At::Event(_)) { "at" } else { "heads" };
    let ids = Vec::from_iter(at.events().iter().map(EventId::to_string)).join(",");
    format!(
        "/_roomstate/v1/rooms/{}/{endpoint}?{name}={ids}",
        roomstate_federation::escape(room_id)
    )
}

/// No event of a supported room version has an ID of any other shape.
pub(super) fn parse_event_id(text: &str) -> Result<EventId, MatrixError> {
    text.parse().map_err(|_| MatrixError::not_found("that is not the ID of any event"))
}

pub(super) fn parse_event_ids(text: &str) -> Result<Vec<EventId>, MatrixError> {
    text.split(',').map(parse_event_id).collect()
}
