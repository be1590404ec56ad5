//! Who may listen on a mesh.
//!
//! Closing a link takes a while, and gossipsub goes on writing to it meanwhile. So each link also
//! has a permit, and writes nothing more from the moment that the permit is revoked.

use std::collections::HashMap;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use roomstate_event::ServerName;

/// One server's right to be written to, on all its links.
#[derive(Clone)]
pub struct Permit {
    pub(super) server: ServerName,
    is_revoked: Arc<AtomicBool>,
}

/// The permits that a link, or somebody who is about to open one, still holds.
#[derive(Clone, Default)]
pub(super) struct Permits(Arc<Mutex<HashMap<ServerName, Weak<AtomicBool>>>>);

impl Permit {
    pub(super) fn is_revoked(&self) -> bool {
        self.is_revoked.load(Ordering::Acquire)
    }
}

impl Permits {
    /// The server's permit, which is a new one if it has none.
    pub fn issue(&self, server: &str) -> Permit {
        let mut permits = self.0.lock();
        permits.retain(|_, permit| permit.strong_count() > 0);
        let is_revoked = permits.get(server).and_then(Weak::upgrade).unwrap_or_default();
        permits.insert(server.into(), Arc::downgrade(&is_revoked));
        Permit { server: server.into(), is_revoked }
    }

    /// The server's permit, unless it has none or has lost it.
    pub fn find(&self, server: &str) -> Option<Permit> {
        let is_revoked = self.0.lock().get(server)?.upgrade()?;
        Some(Permit { server: server.into(), is_revoked })
    }

    pub fn revoke(&self, server: &str) {
        if let Some(is_revoked) = self.0.lock().remove(server).and_then(|it| it.upgrade()) {
            is_revoked.store(true, Ordering::Release);
        }
    }

    pub fn holders(&self) -> Vec<ServerName> {
        let permits = self.0.lock();
        permits
            .iter()
            .filter(|(_, it)| it.strong_count() > 0)
            .map(|(name, _)| name.clone())
            .collect()
    }
}
