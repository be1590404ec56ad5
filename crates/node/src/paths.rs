//! The paths of roomstate's own endpoints.

use roomstate_federation::escape;

/// The path of one of roomstate's own endpoints for a room, on either listener.
pub fn room_path(room_id: &str, endpoint: &str) -> String {
    format!("/_roomstate/v1/rooms/{}/{endpoint}", escape(room_id))
}
