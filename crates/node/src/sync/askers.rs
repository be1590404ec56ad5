//! The servers whose requests to compare are waiting for a room.
//!
//! When a partition heals, the whole other side asks at once, and each server must be listed as a
//! resident before it is answered. So the first job lists them all, with one write.

use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use roomstate_event::ServerName;
use roomstate_protocol::residents::MAX_LISTED;

#[derive(Clone, Default)]
pub(super) struct Askers(Arc<Mutex<Vec<Weak<ServerName>>>>);

/// One of them, until this is dropped.
pub(super) struct Asker {
    name: Arc<ServerName>,
    all: Askers,
}

impl Askers {
    pub fn enter(&self, name: ServerName) -> Asker {
        let (name, mut waiting) = (Arc::new(name), self.0.lock());
        waiting.retain(|it| it.strong_count() > 0);
        if waiting.len() < MAX_LISTED {
            waiting.push(Arc::downgrade(&name));
        }
        Asker { name, all: self.clone() }
    }
}

impl Asker {
    /// Its name, and then those of the others that no earlier call has given.
    pub fn with_others(self) -> Vec<ServerName> {
        let mut names = vec![Arc::unwrap_or_clone(self.name)];
        let others = std::mem::take(&mut *self.all.0.lock());
        names.extend(others.iter().filter_map(Weak::upgrade).map(Arc::unwrap_or_clone));
        names
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_first_job_gets_all_that_still_wait_and_each_gets_itself() {
        let askers = Askers::default();
        let [a, refused, c] = ["a", "refused", "c"].map(|name| askers.enter(name.into()));
        drop(refused);
        assert_eq!(c.with_others(), ["c", "a"].map(ServerName::from));
        assert_eq!(a.with_others(), [ServerName::from("a")]);
    }
}
