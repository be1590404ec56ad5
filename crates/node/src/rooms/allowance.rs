//! How much memory and disk remote servers may take up with events that cannot be resolved.

use std::collections::HashMap;

use parking_lot::Mutex;
use roomstate_event::ServerName;

use crate::settings::Limits;

/// What a server that is in the room may leave whatever the others have taken. The largest event
/// fits.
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

/// Servers are free to make, so there is a bound on all of them as well as on each.
pub(crate) struct Allowance {
    bytes_each: usize,
    bytes_together: usize,
    used: Mutex<Used>,
}

#[derive(Default)]
struct Used {
    by_server: HashMap<ServerName, usize>,
    together: usize,
}

impl Allowance {
    pub fn new(limits: &Limits) -> Self {
        Self {
            bytes_each: limits.stranger_waiting_mib << 20,
            bytes_together: limits.all_strangers_waiting_mib << 20,
            used: Mutex::default(),
        }
    }

    /// Takes from a remote server's allowance, if its claim goes that far.
    pub fn charge(&self, server: &ServerName, bytes: usize, claim: Entitlement) -> bool {
        let mut used = self.used.lock();
        let own = used.by_server.get(server).copied().unwrap_or(0) + bytes;
        let is_left = used.together + bytes <= self.bytes_together;
        let fits = match claim {
            Entitlement::Unknown => own <= self.bytes_each && is_left,
            Entitlement::Member => own <= self.bytes_each && (is_left || own <= RESERVED_BYTES),
            Entitlement::Saved => true,
        };
        if fits {
            used.by_server.insert(server.into(), own);
            used.together += bytes;
        }
        fits
    }

    pub fn refund(&self, server: &ServerName, bytes: usize) {
        let used = &mut *self.used.lock();
        let Some(own) = used.by_server.get_mut(server) else { return };
        let bytes = bytes.min(*own);
        *own -= bytes;
        used.together -= bytes;
        if *own == 0 {
            used.by_server.remove(server);
        }
    }
}
