//! The answer for an event whose ancestors have not all come.

use axum::http::StatusCode;
use roomstate_event::EventId;
use roomstate_federation::{KeyName, MatrixError};
use serde_json::json;
use utoipa::ToSchema;

/// The event is saved, and has no state yet.
#[derive(ToSchema)]
#[expect(dead_code, reason = "it describes what `not_yet_resolvable` sends")]
pub(super) struct NotYetResolvable {
    event_id: String,
    /// "not_yet_resolvable". Or "assumed", and then it has the fields of an `AssumedAnswer` too.
    status: String,
    /// Ancestors that have not come. At most 64.
    missing: Vec<String>,
    /// Unknown signing keys of the event or its ancestors, as pairs of server and key ID.
    missing_keys: Vec<Vec<String>>,
    /// The missing events of which a redacted copy has lately come, where only a whole one counts.
    only_redacted: Option<Vec<String>>,
}

/// 409. It is an answer, and has the fields of an error as well, for clients that expect those.
pub(super) fn not_yet_resolvable(
    id: &EventId,
    missing: &[EventId],
    keys: &[KeyName],
) -> MatrixError {
    MatrixError::new(
        StatusCode::CONFLICT,
        "M_NOT_YET_RESOLVABLE",
        "an ancestor or a key is missing",
    )
    .with("event_id", id.to_string())
    .with("status", "not_yet_resolvable")
    .with("missing", json!(missing))
    .with("missing_keys", json!(keys))
}
