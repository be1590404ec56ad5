//! When a key that is known only from a document which somebody has brought may sign requests.
//!
//! A thief would bring the old document, and not the later one that retires the key. It can also
//! have primed any notary with the old one, so no notary's answer stands for another's.

/// What one of our notaries has said about the key's server.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum NotaryReply {
    /// Nothing yet.
    Awaited,
    /// It has failed, or was known to be out of reach before it was asked.
    Absent,
    /// It holds no document of that server.
    Unaware,
    /// It has given all that it holds, and so any retirement that it knows of.
    Aware,
}

/// What the requests under such a key wait for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum HearsayStep {
    /// A notary that is in reach, as far as we know.
    Notaries,
    /// The key's own server, since no notary has told us anything.
    OwnServer,
    /// Nothing more.
    Settled,
}

/// `is_late` says that the notaries have had their time.
pub fn hearsay_step(replies: &[NotaryReply], is_late: bool) -> HearsayStep {
    if !is_late && replies.contains(&NotaryReply::Awaited) {
        HearsayStep::Notaries
    } else if replies.contains(&NotaryReply::Aware) {
        HearsayStep::Settled
    } else {
        HearsayStep::OwnServer
    }
}

#[cfg(test)]
mod tests {
    use super::HearsayStep::{Notaries, OwnServer, Settled};
    use super::NotaryReply::{Absent, Awaited, Aware, Unaware};
    use super::*;

    #[test]
    fn every_notary_in_reach_is_heard_and_one_must_know_the_server() {
        for (replies, in_time, late) in [
            (&[Awaited, Awaited][..], Notaries, OwnServer),
            (&[Aware, Awaited], Notaries, Settled),
            (&[Unaware, Awaited], Notaries, OwnServer),
            (&[Aware, Absent], Settled, Settled),
            (&[Aware, Unaware], Settled, Settled),
            (&[Unaware, Absent], OwnServer, OwnServer),
            (&[], OwnServer, OwnServer),
        ] {
            let steps = [false, true].map(|is_late| hearsay_step(replies, is_late));
            assert_eq!(steps, [in_time, late], "{replies:?}");
        }
    }
}
