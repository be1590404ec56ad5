//! Lets a request without a transaction ID continue with what its refused predecessor has made.

use std::collections::{HashMap, VecDeque};

use parking_lot::Mutex;
use roomstate_event::EventId;
use roomstate_federation::now;
use roomstate_protocol::{Time, Timers};

/// A hash that stands for a request.
pub(crate) type Digest = [u8; 16];

/// What recently refused requests without a transaction ID have left behind: an event, or the
/// create event of a room.
#[derive(Default)]
pub(crate) struct Refusals(Mutex<Remembered>);

#[derive(Default)]
struct Remembered {
    /// Equal requests may have been refused side by side, each with an event of its own.
    by_request: HashMap<Digest, VecDeque<(Time, EventId)>>,
    /// When each entry of `by_request` expires, in order.
    expiries: VecDeque<(Time, Digest)>,
}

impl Refusals {
    fn remember(&self, request: Option<Digest>, left: EventId) {
        let Some(request) = request else { return };
        let (expiry, mut remembered) =
            (now().time + Timers::DEFAULT.author.refusal_memory, self.0.lock());
        remembered.by_request.entry(request).or_default().push_back((expiry, left));
        remembered.expiries.push_back((expiry, request));
    }

    /// What an equal request has left behind. Only one retry at a time gets it.
    pub fn take(&self, request: Option<Digest>) -> Attempt<'_> {
        Attempt { refusals: self, request, left: request.and_then(|it| self.pop(it)) }
    }

    /// Remembers from now on what the `other` did.
    pub fn take_over(&self, other: &Self) {
        for (request, left) in std::mem::take(&mut *other.0.lock()).by_request {
            let unexpired = left.into_iter().filter(|it| it.0 > now().time);
            unexpired.for_each(|(_, id)| self.remember(Some(request), id));
        }
    }

    fn pop(&self, request: Digest) -> Option<EventId> {
        let (now, mut remembered) = (now().time, self.0.lock());
        while let Some((_, expired)) = remembered.expiries.pop_front_if(|(at, _)| *at <= now) {
            remembered.pop_if(expired, |expiry| expiry <= now);
        }
        remembered.pop_if(request, |_| true)
    }
}

/// One try of a request. Unless it [ends](Self::end) the request, the next try gets what is `left`, also
/// if this one's client hangs up.
pub(crate) struct Attempt<'a> {
    refusals: &'a Refusals,
    request: Option<Digest>,
    pub left: Option<EventId>,
}

impl Attempt<'_> {
    pub fn end(mut self) {
        self.left = None;
    }

    pub fn leave(mut self, left: EventId) {
        self.left = Some(left);
    }
}

impl Drop for Attempt<'_> {
    fn drop(&mut self) {
        if let Some(left) = self.left {
            self.refusals.remember(self.request, left);
        }
    }
}

impl Remembered {
    fn pop_if(&mut self, request: Digest, is_wanted: impl Fn(Time) -> bool) -> Option<EventId> {
        let left = self.by_request.get_mut(&request)?;
        let (_, id) = left.pop_front_if(|(expiry, _)| is_wanted(*expiry))?;
        if left.is_empty() {
            self.by_request.remove(&request);
        }
        Some(id)
    }
}
