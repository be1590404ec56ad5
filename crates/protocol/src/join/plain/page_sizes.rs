//! How many events to ask a server for at once. A page that has come too late would do so again.

use std::collections::BTreeMap;
use std::time::Duration;

use roomstate_event::ServerName;

use crate::Timers;

/// How many slow servers are remembered.
const MAX_SERVERS: usize = 256;

/// The servers that get less than a full page.
#[derive(Default)]
pub struct PageSizes(BTreeMap<ServerName, usize>);

impl PageSizes {
    /// Synapse gives no more than this.
    pub const FULL: usize = 100;

    /// The size of the next page.
    pub fn of(&self, server: &str) -> usize {
        self.0.get(server).copied().unwrap_or(Self::FULL)
    }

    /// Notes that a page of this size has timed out.
    pub fn note_late(&mut self, server: &ServerName, size: usize) {
        if self.0.len() >= MAX_SERVERS && !self.0.contains_key(server) {
            self.0.pop_first();
        }
        self.0.insert(server.clone(), size.div_ceil(4));
    }

    /// Notes how long a page has taken. The next is larger if that would still leave time to spare.
    pub fn note_answer(&mut self, server: &str, took: Duration, timers: &Timers) {
        let has_time = 4 * took <= timers.matrix.slowest_answer;
        let Some(size) = self.0.get_mut(server).filter(|_| has_time) else { return };
        *size *= 2;
        if *size >= Self::FULL {
            self.0.remove(server);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn pages_shrink_until_they_come_in_time_and_grow_again_afterwards() {
        let (timers, server) = (&Timers::DEFAULT, &ServerName::from("slow"));
        for ms_per_event in [300, 1000, 4000, 19_000] {
            let (mut sizes, mut late) = (PageSizes::default(), 0);
            for _ in 0..50 {
                let size = sizes.of(server);
                match Duration::from_millis(ms_per_event * size as u64) {
                    took if took < timers.matrix.slowest_answer => {
                        sizes.note_answer(server, took, timers)
                    }
                    _ => {
                        sizes.note_late(server, size);
                        late += 1;
                    }
                }
            }
            assert!((1..=4).contains(&late), "{late} pages are late at {ms_per_event} ms");
            assert_eq!(sizes.of("other"), PageSizes::FULL);
            (0..7).for_each(|_| sizes.note_answer(server, Duration::ZERO, timers));
            assert_eq!(sizes.of(server), PageSizes::FULL);
        }
    }
}
