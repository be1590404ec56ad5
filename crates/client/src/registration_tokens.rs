//! Which registration tokens are retired, because lost accounts may have been made under them.

use roomstate_node::JobError;

use crate::table::Table;

/// A retired token's key is its hash. One that the server has run with has this before its hash.
const USED: &str = "used ";
/// This key is there if a loss was accepted without any token. The lost disk may have had the next one.
const NEXT: &str = "next";

pub(crate) fn is_retired(tokens: &Table<()>, hash: &str) -> bool {
    tokens.read(|rows| rows.contains_key(hash) || rows.contains_key(NEXT))
}

/// Whether a loss has ever been accepted, or the store has noted a move under the key `moved`.
pub(crate) fn are_any_retired(tokens: &Table<()>) -> bool {
    tokens.read(|rows| rows.keys().any(|key| !key.starts_with(USED)))
}

/// Notes the token with which the server has started.
pub(crate) async fn note_used(tokens: &Table<()>, hash: String) -> Result<(), JobError> {
    let note = tokens.write(move |rows| {
        Ok(match rows.contains_key(NEXT) {
            true => vec![(hash, Some(())), (NEXT.into(), None)],
            false => vec![(format!("{USED}{hash}"), Some(()))],
        })
    });
    note.await
}

/// Retires every token that is known, and the `present` one, or else the next.
pub(crate) async fn retire_all(
    tokens: &Table<()>,
    present: Option<String>,
) -> Result<(), JobError> {
    let retire = tokens.write(move |rows| {
        let used = rows.keys().filter_map(|key| key.strip_prefix(USED));
        let all = used.chain([present.as_deref().unwrap_or(NEXT)]);
        Ok(all.map(|key| (key.into(), Some(()))).collect())
    });
    retire.await
}
