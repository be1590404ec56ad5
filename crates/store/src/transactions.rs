//! Where a room's file lists the transaction IDs that this server has used.

/// The member of a PDU's `hashes` that holds a transaction's hash. Other servers pass it on, and ignore it.
/// Earlier versions wrote a top-level field of that name, which a redaction strips.
pub const FIELD: &str = "roomstate_txn";
/// Under this key, that table also has the last event that has been searched for a transaction. A
/// repair leaves it out, since rows from before may be lost.
pub const SEARCHED: &[u8] = b"searched";
/// Under this one it has the IDs of the last of our events that have come redacted, and name no transaction.
pub const UNMARKED: &[u8] = b"unmarked";
