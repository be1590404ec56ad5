//! The values of Matrix's history visibility.

use roomstate_event::{Pdu, json};

pub(crate) const HISTORY_VISIBILITY: &str = "m.room.history_visibility";

/// Who may see an event, the widest audience first.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Audience {
    /// Whoever is joined at any later time. Nobody looks on from outside, so `world_readable` is this too.
    #[default]
    Shared,
    /// Whoever was invited or joined.
    Invited,
    /// Whoever was joined.
    Joined,
}

impl Audience {
    /// The spec takes a value that it does not know for `shared`.
    pub fn set_by(setting: &Pdu) -> Self {
        match json::get(setting.content(), "history_visibility").and_then(json::string).as_deref() {
            Some("invited") => Self::Invited,
            Some("joined") => Self::Joined,
            _ => Self::Shared,
        }
    }
}
