//! The places for syncs, which all rooms share.

use std::collections::HashMap;
use std::pin::pin;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Weak};

use futures::FutureExt;
use parking_lot::Mutex;
use roomstate_event::ServerName;
use roomstate_protocol::sync::Request;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, watch};

/// The number of syncs with remote servers at once, in all rooms together.
const MAX_SYNCS: usize = 128;
/// How many of those one server may have. One that has fallen silent has a single place.
const SHARE: usize = 16;

pub(super) struct Places {
    remote: Arc<Semaphore>,
    /// Replicas have places of their own, so that no remote server can keep a room from them.
    replica: Arc<Semaphore>,
    /// The servers with which some sync has a place, or waits for one.
    servers: Mutex<HashMap<ServerName, Weak<Share>>>,
}

struct Share {
    places: Arc<Semaphore>,
    only_place: Arc<Semaphore>,
    answers: AtomicU64,
    /// Whether it has answered nothing in all the time for which its last request was under way.
    is_silent: watch::Sender<bool>,
}

/// The right to one sync.
pub(super) struct Place {
    _permits: Vec<OwnedSemaphorePermit>,
    /// The remote server's share, and how many answers it had given when the place was taken.
    share: Option<(Arc<Share>, u64)>,
}

impl Default for Places {
    fn default() -> Self {
        let [remote, replica] = [MAX_SYNCS; 2].map(Semaphore::new).map(Arc::new);
        Self { remote, replica, servers: Mutex::default() }
    }
}

impl Places {
    /// Waits for a place, and tells `is_queued` if that takes time. There is none if the server fails to
    /// answer meanwhile: a thousand rooms need not find that out one after the other.
    pub async fn take(&self, request: &Request, is_queued: impl Fn(bool)) -> Option<Place> {
        if request.is_replica {
            let permit = self.replica.clone().acquire_owned().await.ok()?;
            return Some(Place { _permits: vec![permit], share: None });
        }
        let mut waiting = pin!(self.wait(self.share_of(&request.name)));
        if let Some(place) = waiting.as_mut().now_or_never() {
            return place;
        }
        is_queued(true);
        let place = waiting.await;
        is_queued(false);
        place
    }

    async fn wait(&self, share: Arc<Share>) -> Option<Place> {
        let mut silence = share.is_silent.subscribe();
        let falls_silent = async { while silence.changed().await.is_ok() && !*silence.borrow() {} };
        let permits = async {
            let mut permits = vec![share.places.clone().acquire_owned().await.ok()?];
            if *share.is_silent.borrow() {
                permits.push(share.only_place.clone().acquire_owned().await.ok()?);
            }
            permits.push(self.remote.clone().acquire_owned().await.ok()?);
            Some(permits)
        };
        let permits = tokio::select! {
            biased;
            () = falls_silent => None,
            permits = permits => permits,
        };
        let answers = share.answers.load(Ordering::Relaxed);
        Some(Place { _permits: permits?, share: Some((share, answers)) })
    }

    fn share_of(&self, name: &ServerName) -> Arc<Share> {
        let mut servers = self.servers.lock();
        if let Some(share) = servers.get(name).and_then(Weak::upgrade) {
            return share;
        }
        if servers.len() == servers.capacity() {
            servers.retain(|_, share| share.strong_count() > 0);
        }
        let share = Arc::new(Share {
            places: Semaphore::new(SHARE).into(),
            only_place: Semaphore::new(1).into(),
            answers: AtomicU64::new(0),
            is_silent: watch::Sender::new(false),
        });
        servers.insert(name.clone(), Arc::downgrade(&share));
        share
    }
}

impl Place {
    /// Says whether the server has answered the sync's first request, in whatever way.
    pub fn note_answer(&self, has_answered: bool) {
        let Some((share, earlier_answers)) = &self.share else { return };
        if has_answered {
            share.answers.fetch_add(1, Ordering::Relaxed);
            share.is_silent.send_if_modified(std::mem::take);
        } else if share.answers.load(Ordering::Relaxed) == *earlier_answers {
            share.is_silent.send_replace(true);
        }
    }
}

#[cfg(test)]
mod tests {
    use futures::future::BoxFuture;

    use super::*;

    fn take<'a>(places: &'a Places, name: &str) -> BoxFuture<'a, Option<Place>> {
        let (name, cursor, goal) = (name.into(), None, None);
        let request = Request { name, is_replica: false, is_after_loss: false, cursor, goal };
        async move { places.take(&request, |_| ()).await }.boxed()
    }

    /// The places that so many syncs get at once, and the syncs that have to wait.
    fn crowd<'a>(
        places: &'a Places,
        count: usize,
    ) -> (Vec<Place>, Vec<BoxFuture<'a, Option<Place>>>) {
        let (mut taken, mut waiting) = (Vec::new(), Vec::new());
        for mut sync in (0..count).map(|_| take(places, "hung")) {
            match (&mut sync).now_or_never() {
                Some(place) => taken.extend(place),
                None => waiting.push(sync),
            }
        }
        (taken, waiting)
    }

    #[test]
    fn a_server_that_hangs_keeps_nobody_else_waiting_and_its_own_rooms_only_once() {
        let places = Places::default();
        let (mut taken, waiting) = crowd(&places, 1000);
        assert_eq!(taken.len(), SHARE);
        assert!(take(&places, "other").now_or_never().flatten().is_some());
        taken[0].note_answer(false);
        assert!(waiting.into_iter().all(|it| matches!(it.now_or_never(), Some(None))));
        taken.truncate(1);
        assert_eq!(crowd(&places, 1000).0.len(), 1);
        taken[0].note_answer(true);
        assert_eq!(crowd(&places, 1000).0.len(), SHARE - 1);
    }

    #[test]
    fn one_room_that_is_busy_at_a_server_does_not_end_the_wait_of_the_others() {
        let places = Places::default();
        let (taken, mut waiting) = crowd(&places, SHARE + 1);
        taken[0].note_answer(true);
        taken[1].note_answer(false);
        drop(taken);
        assert!(waiting.remove(0).now_or_never().flatten().is_some());
    }
}
