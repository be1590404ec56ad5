//! What a resident's one core spends. `docs/contributors/simulation.md` says which of these were measured.

use std::time::Duration;

/// Checking, resolving and saving an event that comes alone.
pub const EVENT: Duration = Duration::from_micros(150);
/// Downloading and taking in an event of a backlog. This is fitted to heals on real machines.
pub const BACKLOG_EVENT: Duration = Duration::from_micros(280);
/// Reading an event, and packing it for another server.
pub const PACKED_EVENT: Duration = Duration::from_micros(10);
/// Resolving states that descend from the same sides of the partition.
pub const SMALL_MERGE: Duration = Duration::from_micros(53);
/// Resolving and hashing states that do not, for each of the conflicting events.
pub const LARGE_MERGE_PER_EVENT: Duration = Duration::from_nanos(4340);
/// Recalling the state after an ancient event.
pub const ANCIENT_STATE: Duration = Duration::from_millis(45);
/// Merging that with the present, and hashing the result.
pub const ANCIENT_MERGE: Duration = Duration::from_millis(200);
/// The same, if the result is far from every state that has been hashed.
pub const FAR_RESULT: Duration = Duration::from_millis(2400);
/// Accepting a new connection.
pub const HANDSHAKE: Duration = Duration::from_millis(2);
/// Reading any request and sending its answer.
pub const REQUEST: Duration = Duration::from_micros(60);
/// Making a join template, a welcome, or a round's frame for members.
pub const PROOF: Duration = Duration::from_micros(150);
/// Signing a statement, or checking a witness's signature.
pub const STATEMENT: Duration = Duration::from_micros(40);
/// Sending one message of gossip or of a feed.
pub const MESSAGE: Duration = Duration::from_micros(10);
/// A newcomer's fsync, or its check of a welcome.
pub const NEWCOMER_STEP: Duration = Duration::from_millis(5);
/// A newcomer's check of the whole history.
pub const HISTORY: Duration = Duration::from_secs(30);
