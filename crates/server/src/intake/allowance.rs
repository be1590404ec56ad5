//! How much memory and disk strangers may take up with events that cannot be resolved.

use std::collections::HashMap;

use parking_lot::Mutex;

use crate::settings::Limits;

/// Servers are free to make, so there is a bound on all of them as well as on each.
pub(crate) struct Allowance {
    bytes_each: usize,
    bytes_together: usize,
    used: Mutex<Used>,
}

#[derive(Default)]
struct Used {
    by_server: HashMap<String, usize>,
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

    /// Takes from a stranger's allowance, if there is that much left or it is to be done `anyway`.
    pub fn charge(&self, stranger: &str, bytes: usize, anyway: bool) -> bool {
        let mut used = self.used.lock();
        let own = used.by_server.get(stranger).copied().unwrap_or(0) + bytes;
        let fits = anyway || own <= self.bytes_each && used.together + bytes <= self.bytes_together;
        if fits {
            used.by_server.insert(stranger.into(), own);
            used.together += bytes;
        }
        fits
    }

    pub fn refund(&self, stranger: &str, bytes: usize) {
        let used = &mut *self.used.lock();
        let Some(own) = used.by_server.get_mut(stranger) else { return };
        let bytes = bytes.min(*own);
        *own -= bytes;
        used.together -= bytes;
        if *own == 0 {
            used.by_server.remove(stranger);
        }
    }
}
