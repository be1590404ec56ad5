//! What a data folder was written under.
//!
//! To a program of another version, a room's file would look damaged, and be set aside. So a folder
//! says what wrote it, and is left alone by any program that would not read it right.

use anyhow::{Result, ensure};
use roomstate_room::RULE_SET;
use roomstate_store::Database;

/// Raise it with any change to the files that an earlier version cannot read. The stamp itself must
/// stay where it is.
const STORE_FORMAT: u8 = 1;
const SHELF: &str = "format";

/// The folder's stamp, which is this program's if it has had none. `records` is `server.db`.
pub(crate) fn stamp(records: &mut Database) -> std::io::Result<Vec<u8>> {
    let Some(stamp) = records.get(SHELF, b"")? else {
        return records.put(SHELF, b"", ours().as_bytes()).map(|()| ours().into());
    };
    Ok(stamp)
}

pub(crate) fn check(stamp: &[u8]) -> Result<()> {
    ensure!(
        stamp == ours().as_bytes(),
        "it has {}, and this program has {}; nothing was changed. \
         See \"Upgrades\" in docs/operating.md",
        String::from_utf8_lossy(stamp),
        ours(),
    );
    Ok(())
}

fn ours() -> String {
    format!("store format {STORE_FORMAT} and rule set {RULE_SET}")
}
