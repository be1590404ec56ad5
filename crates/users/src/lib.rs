//! What each of a server's users may see: a list of rooms, one stream for all of them, and their history.
//!
//! The local API and the client API both answer from here, so each rule is written once.
//!
//! - Whenever a room changes, it gets a *mark*: how long its log is, and which heads give its state. Marks
//!   are numbered across all rooms, and are durable before anybody hears of them.
//! - A [`StreamToken`] is one such number. What is new for a user lies between two marks of each room.
//! - A [`Reader`] is one user's way into one room, and applies the history visibility.
//! - All of it reads a room through one *view*, which a resident fills from its log and a member from proofs.
//!
//! Nothing is followed or stored before the first question or [`Users::follow`], and waiting for news keeps no room loaded.

mod allowance;
mod audience;
mod events;
mod extent;
mod following;
mod host;
mod index;
mod mark;
mod reader;
mod span;
mod token;
mod unfed;
mod users;
mod view;
mod visibility;

pub use self::events::{EventFilter, ShownEvent, entries_of_type};
pub use self::host::{Host, JoinBasis, Present, Status};
pub use self::index::{Membership, UserRoom};
pub use self::reader::{Direction, Entries, Page, Reader, not_in_room};
pub use self::span::{Span, SpanOptions};
pub use self::token::{PageToken, StreamToken, SyncToken};
pub use self::users::{News, RoomNews, Users};
