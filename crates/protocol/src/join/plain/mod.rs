//! The history behind a join that a Matrix server has taken: whom to ask for it, in what pages, and when
//! to say that it does not come.

mod hold_up;
mod holders;
mod page_sizes;
mod search;

pub use self::hold_up::{HoldUp, notary_to_advise};
pub use self::holders::{Clues, MAX_HOLDERS};
pub use self::page_sizes::PageSizes;
pub use self::search::{Round, Search};
