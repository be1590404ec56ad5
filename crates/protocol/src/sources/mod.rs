//! A *source* is a server whose state is taken after a gap. [`Candidates::choose`] says who that is, and
//! [`Offered::belief`] what it is believed about.

mod belief;
mod choice;

pub use self::belief::{Belief, Offered, Signature};
pub use self::choice::{Absences, Administrator, Candidates, Contact, Leadership, Sources};
