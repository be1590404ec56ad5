//! Which keys count for a room's events, and whose turn it is to have a key fetched.
//!
//! Whatever one honest server builds on, every other honest server must be able to admit. A server
//! cannot tell "X showed my neighbour another key" from "my neighbour forged X's event", so the
//! servers of a room need a third party in common: the notaries that its create event names.
//! [`NotarisedKeys`] holds those rules. `docs/protocol/keys.md` explains them, and their price.

mod appointment;
mod document;
mod families;
mod hearsay;
mod missing;
mod notarised;
mod searches;
mod slots;

pub use appointment::Appointment;
pub use document::{KeyDocument, ListedKey, MAX_DOCUMENT_BYTES, MAX_PUBLISHED_BYTES, RetiredKey};
pub use families::NotaryFamilies;
pub use hearsay::{HearsayStep, NotaryReply, hearsay_step};
pub use missing::{MissingKey, MissingKeys};
pub use notarised::{
    MAX_SPARE_BYTES_IN_ALL, NOTARIES_FIELD, NotarisedKeys, notaries_of, spare_limit,
};
pub use searches::Searches;
pub use slots::FetchSlots;
