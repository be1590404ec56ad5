//! How much memory and disk remote servers may take up with events that cannot be resolved.

use std::collections::HashMap;

use roomstate_event::ServerName;

/// A server that is in the room may have this many bytes waiting, whatever the others have taken.
/// The largest event fits.
const RESERVED_BYTES: usize = 128 << 10;

/// How good a remote server's claim to that space is.
#[derive(Clone, Copy)]
pub enum Entitlement {
    /// Nothing is known of it.
    Unknown,
    /// It is in the room or on its way in, so fake servers must not be able to shut it out.
    Member,
    /// Its event was acknowledged earlier. It is too late to refuse.
    Saved,
}

/// The bytes that each remote server has waiting. Server names cost nothing, so there is a bound on
/// all of them together as well as on each.
pub struct Allowance {
    bytes_each: usize,
    bytes_together: usize,
    by_server: HashMap<ServerName, usize>,
    together: usize,
}

impl Allowance {
    /// An allowance of so many bytes for each remote server, and for all of them together.
    pub fn new(bytes_each: usize, bytes_together: usize) -> Self {
        Self { bytes_each, bytes_together, by_server: HashMap::new(), together: 0 }
    }

    /// Takes from a remote server's allowance, if its claim goes that far.
    pub fn charge(&mut self, server: &ServerName, bytes: usize, claim: Entitlement) -> bool {
        let own = self.by_server.get(server).copied().unwrap_or(0) + bytes;
        let is_left = self.together + bytes <= self.bytes_together;
        let fits = match claim {
            Entitlement::Unknown => own <= self.bytes_each && is_left,
            Entitlement::Member => own <= self.bytes_each && (is_left || own <= RESERVED_BYTES),
            Entitlement::Saved => true,
        };
        if fits {
            self.by_server.insert(server.into(), own);
            self.together += bytes;
        }
        fits
    }

    /// Gives back what [`charge`](Self::charge) has taken.
    pub fn refund(&mut self, server: &ServerName, bytes: usize) {
        let Some(own) = self.by_server.get_mut(server) else { return };
        let bytes = bytes.min(*own);
        *own -= bytes;
        self.together -= bytes;
        if *own == 0 {
            self.by_server.remove(server);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::Entitlement::{Member, Saved, Unknown};
    use super::*;

    const MIB: usize = 1 << 20;

    #[test]
    fn one_server_is_bounded_and_gets_back_what_is_refunded() {
        let (mut allowance, server) = (Allowance::new(MIB, 8 * MIB), "a".into());
        assert!(allowance.charge(&server, MIB, Unknown));
        assert!(!allowance.charge(&server, 1, Unknown) && !allowance.charge(&server, 1, Member));
        allowance.refund(&server, 10);
        assert!(!allowance.charge(&server, 11, Member) && allowance.charge(&server, 10, Member));
        assert!(allowance.charge(&server, MIB, Saved));
    }

    #[test]
    fn strangers_that_take_everything_leave_a_member_its_reserve() {
        let mut allowance = Allowance::new(MIB, 2 * MIB);
        let [first, second, third] = ["a", "b", "c"].map(ServerName::from);
        assert!(allowance.charge(&first, MIB, Unknown) && allowance.charge(&second, MIB, Unknown));
        assert!(!allowance.charge(&third, 1, Unknown));
        assert!(allowance.charge(&third, RESERVED_BYTES, Member));
        assert!(!allowance.charge(&third, 1, Member));
        allowance.refund(&first, 2 * MIB);
        assert!(allowance.charge(&first, MIB - RESERVED_BYTES, Unknown));
        assert!(!allowance.charge(&first, 1, Unknown));
    }
}
