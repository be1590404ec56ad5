//! Exports, backups and lists are whole or refused, unless the operator asks for what is left.

use roomstate_federation::MatrixError;
use roomstate_node::errors;
use serde::Deserialize;
use utoipa::IntoParams;

#[derive(Clone, Copy, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub(super) struct Partial {
    /// Asks for what the server has, even if it may lack something that it has acknowledged.
    // It gets data out of a server that is behind or damaged. No gain was measured. It is off
    // because such an answer can pass for a whole one, and replace a good backup. Use it to rescue
    // or to look at what is left. See journal/bugs/an-empty-backup-got-200.md.
    #[serde(default)]
    partial: bool,
}

impl Partial {
    pub fn is_asked(self) -> bool {
        self.partial
    }

    /// Refuses with a retry hint unless the answer would be whole, or need not be.
    pub fn require(self, is_whole: bool) -> Result<(), MatrixError> {
        let reason = "this server is catching up or has a known loss, so the answer may not be \
                      whole: see `roomstate status`, or add `?partial=true` to get what it has";
        if is_whole || self.partial { Ok(()) } else { Err(errors::unavailable(reason)) }
    }
}
