//! Events that are posted one a request, and travel together.
//!
//! Checking and resolving an event is a sixth of what its request costs. The rest is threads
//! waking, an fsync, and a request for its copy. So while some events of a room are on their way,
//! the next ones gather, and then share all that. Rooms are kept apart, so none waits for another.

use std::collections::HashMap;
use std::collections::hash_map::Entry;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use roomstate_federation::MatrixError;
use tokio::sync::oneshot;
use tokio::time::timeout;

use super::{Outcomes, Saved, Source};
use crate::replicas::copies::room_id_of;
use crate::{Priority, Server, errors};

/// The next convoy does not wait longer than this for the last, whose copy may be far away.
const HEADWAY: Duration = Duration::from_millis(50);
/// Together they stay within what one request for copies may hold.
const MAX_RIDERS: usize = 256;
const MAX_RIDER_BYTES: usize = 8 << 10;

/// The events that gather, for each route on which a convoy is under way.
#[derive(Default)]
pub(crate) struct Convoys(Mutex<HashMap<Route, Vec<Rider>>>);

/// A room's ID.
type Route = String;
type Rider = (Bytes, oneshot::Sender<Result<Saved, MatrixError>>);

impl Server {
    /// Takes in the operator's events and has them copied. Those that are `Ok` may be acknowledged.
    /// An error with a retry hint, for any of them, is returned for all.
    pub(crate) async fn save(
        self: &Arc<Self>,
        priority: Priority,
        events: Vec<Bytes>,
    ) -> Result<Outcomes, MatrixError> {
        let Some(arrival) = self.board(priority, &events) else {
            return self.save_together(priority, events).await;
        };
        match arrival.await.map_err(|_| errors::unavailable("the server is stopping"))? {
            Err(error) if error.retry_after().is_some() => Err(error),
            outcome => Ok(vec![outcome]),
        }
    }

    /// Puts a lone, small event on the next convoy.
    fn board(
        self: &Arc<Self>,
        priority: Priority,
        events: &[Bytes],
    ) -> Option<oneshot::Receiver<Result<Saved, MatrixError>>> {
        let [event] = events else { return None };
        (priority == Priority::Live && event.len() <= MAX_RIDER_BYTES).then_some(())?;
        let (route, (sender, arrival)) = (room_id_of(event)?, oneshot::channel());
        match self.intake.convoys.0.lock().entry(route.clone()) {
            Entry::Occupied(waiting) if waiting.get().len() >= MAX_RIDERS => return None,
            Entry::Occupied(waiting) => waiting.into_mut().push((event.clone(), sender)),
            Entry::Vacant(place) => {
                place.insert(vec![(event.clone(), sender)]);
                tokio::spawn(self.clone().keep_dispatching(route));
            }
        }
        Some(arrival)
    }

    async fn keep_dispatching(self: Arc<Self>, route: Route) {
        while let Some(riders) = self.intake.convoys.depart(&route) {
            let _ = timeout(HEADWAY, tokio::spawn(self.clone().carry(riders))).await;
        }
    }

    async fn carry(self: Arc<Self>, riders: Vec<Rider>) {
        let (events, senders): (Vec<_>, Vec<_>) = riders.into_iter().unzip();
        let outcomes = self.save_together(Priority::Live, events).await;
        let outcomes = outcomes.unwrap_or_else(|error| vec![Err(error); senders.len()]);
        senders.into_iter().zip(outcomes).for_each(|(sender, outcome)| drop(sender.send(outcome)));
    }

    async fn save_together(
        self: &Arc<Self>,
        priority: Priority,
        events: Vec<Bytes>,
    ) -> Result<Outcomes, MatrixError> {
        let outcomes = self.submit(Source::Operator, priority, events.clone()).await?;
        let mut saved = Vec::new();
        for (event, outcome) in events.into_iter().zip(&outcomes) {
            match outcome {
                Ok(_) => saved.push(event),
                Err(error) if error.retry_after().is_some() => return Err(error.clone()),
                Err(_) => {}
            }
        }
        // Duplicates too: they may be here from an attempt that failed for want of a copy.
        self.replicas().save_copies(&saved).await?;
        Ok(outcomes)
    }
}

impl Convoys {
    /// Those that have gathered. With nobody left, the route is closed.
    fn depart(&self, route: &Route) -> Option<Vec<Rider>> {
        let mut routes = self.0.lock();
        let riders = std::mem::take(routes.get_mut(route)?);
        if riders.is_empty() {
            routes.remove(route);
        }
        Some(riders).filter(|riders| !riders.is_empty())
    }
}
