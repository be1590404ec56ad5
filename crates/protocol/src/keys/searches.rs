//! When to seek the keys that parked events await.
//!
//! Each sender of such events has a queue and a back-off of its own, and senders take turns. So a
//! sender whose events name thousands of keys that do not exist delays only itself.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use crate::{Backoff, Now, Random, Time, Timers};

/// Searches that may run at once, each for another sender.
const MAX_RUNNING: usize = 32;
/// The keys in one search. Notaries are asked for them in one request.
const KEYS_PER_SEARCH: usize = 64;

/// The keys to seek, by the sender that needs them.
#[derive(Debug)]
pub struct Searches<Sender, Key> {
    queues: BTreeMap<Sender, Queue<Key>>,
    random: Random,
}

#[derive(Debug)]
struct Queue<Key> {
    untried: VecDeque<Key>,
    /// Keys that were not found. They are tried again at `retry_at`.
    failed: Vec<Key>,
    /// All of the above, and those that are being sought.
    wanted: BTreeSet<Key>,
    retry_at: Time,
    backoff: Backoff,
    running: Option<Vec<Key>>,
    served_at: Time,
}

impl<Sender: Ord + Clone, Key: Ord + Clone> Searches<Sender, Key> {
    /// Begins with no key to seek.
    pub fn new(random: Random) -> Self {
        Self { queues: BTreeMap::new(), random }
    }

    /// Adds a key that one of a sender's events awaits. The newest are sought first.
    pub fn want(&mut self, sender: Sender, key: Key) {
        let queue = self.queues.entry(sender).or_insert_with(|| Queue {
            untried: VecDeque::new(),
            failed: Vec::new(),
            wanted: BTreeSet::new(),
            retry_at: Time::ZERO,
            backoff: Backoff::new(&Timers::DEFAULT.keys.key_search),
            running: None,
            served_at: Time::ZERO,
        });
        if queue.wanted.insert(key.clone()) {
            queue.untried.push_front(key);
            queue.backoff.reset();
        }
    }

    /// Makes every key due at once, because there is a new place to look for it.
    pub fn hurry(&mut self) {
        for queue in self.queues.values_mut() {
            queue.retry_at = Time::ZERO;
            queue.backoff.reset();
        }
    }

    /// The next search to begin. The driver calls [`finished`](Self::finished) when it has ended.
    pub fn poll_action(&mut self, now: Now) -> Option<(Sender, Vec<Key>)> {
        self.has_free_place().then_some(())?;
        let due =
            self.queues.iter_mut().filter(|(_, it)| it.due().is_some_and(|at| at <= now.time));
        let (sender, queue) = due.min_by_key(|(_, queue)| queue.served_at)?;
        if queue.untried.is_empty() {
            queue.untried.extend(queue.failed.drain(..));
        }
        let keys = Vec::from_iter(queue.untried.drain(..queue.untried.len().min(KEYS_PER_SEARCH)));
        (queue.running, queue.served_at) = (Some(keys.clone()), now.time);
        Some((sender.clone(), keys))
    }

    /// Ends a sender's search. Its keys that are still awaited are sought again later.
    pub fn finished(&mut self, now: Now, sender: &Sender, is_awaited: impl Fn(&Key) -> bool) {
        let Some(queue) = self.queues.get_mut(sender) else { return };
        for key in queue.running.take().into_iter().flatten() {
            match is_awaited(&key) {
                true => queue.failed.push(key),
                false => drop(queue.wanted.remove(&key)),
            }
        }
        if queue.wanted.is_empty() {
            self.queues.remove(sender);
        } else if queue.untried.is_empty() {
            queue.retry_at = now.time + queue.backoff.fail(&mut self.random);
        }
    }

    /// When [`poll_action`](Self::poll_action) will next have a search, if nothing else happens.
    pub fn poll_timeout(&self) -> Option<Time> {
        self.queues.values().filter_map(Queue::due).min().filter(|_| self.has_free_place())
    }

    fn has_free_place(&self) -> bool {
        self.queues.values().filter(|queue| queue.running.is_some()).count() < MAX_RUNNING
    }
}

impl<Key> Queue<Key> {
    fn due(&self) -> Option<Time> {
        let due = if self.untried.is_empty() { self.retry_at } else { Time::ZERO };
        self.running.is_none().then_some(due)
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use rand::SeedableRng;

    use super::*;

    #[test]
    fn senders_of_junk_do_not_hold_up_another_sender() {
        let mut searches = Searches::new(Random::seed_from_u64(1));
        let now = Now::default() + Duration::from_secs(1);
        for (sender, key) in (0..MAX_RUNNING).flat_map(|it| (0..5000).map(move |key| (it, key))) {
            searches.want(sender, key);
        }
        assert_eq!(std::iter::from_fn(|| searches.poll_action(now)).count(), MAX_RUNNING);
        searches.want(999, 7);
        assert_eq!((searches.poll_action(now), searches.poll_timeout()), (None, None));
        searches.finished(now, &0, |_| true);
        assert_eq!(searches.poll_action(now), Some((999, vec![7])));
    }

    #[test]
    fn a_key_is_sought_less_and_less_often_until_it_is_no_longer_awaited() {
        let (mut searches, mut now) = (Searches::new(Random::seed_from_u64(1)), Now::default());
        searches.want("sender", "key");
        let mut last_pause = Duration::ZERO;
        for _ in 0..4 {
            assert_eq!(searches.poll_action(now), Some(("sender", vec!["key"])));
            searches.finished(now, &"sender", |_| true);
            searches.want("sender", "key");
            assert_eq!(searches.poll_action(now), None);
            let pause = searches.poll_timeout().unwrap().since(now.time);
            assert!(pause > last_pause);
            (now, last_pause) = (now + pause, pause);
        }
        assert!(searches.poll_action(now).is_some());
        searches.finished(now, &"sender", |_| false);
        assert_eq!(searches.poll_timeout(), None);
    }
}
