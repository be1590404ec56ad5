//! Where a room's file lists the transaction IDs that this server has used.

/// The ID of each transaction's event, by the transaction's hash.
pub const TABLE: &str = "transactions";
/// Under this key, that table also has the last event that has been searched for a transaction. A
/// repair leaves it out, since rows from before may be lost.
pub const SEARCHED: &[u8] = b"searched";
