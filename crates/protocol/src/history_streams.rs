//! Who may be sent a `history` certificate now.
//!
//! A stream holds a few bytes for every event of its room for as long as its reader takes. So the
//! limit is on the events of all streams together, one remote server gets only a few streams, and
//! a stream gives way if it has stalled, if it has had all the time that a check may take, or if its
//! address has more than its share.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::admission::Sender;
use crate::budget::Account;
use crate::{Time, Timers};

/// The events of all streams together, which take about 300 MB. That is 16 streams of a room with
/// two million events.
const MAX_EVENTS: usize = 32 << 20;
/// A stream's buffers count as this many events, so there are 256 streams at most.
const MIN_EVENTS_PER_STREAM: usize = 128 << 10;
const MAX_PER_REMOTE_SERVER: usize = 2;

/// The open streams, each with the `T` that its driver needs to go on.
#[derive(Debug)]
pub struct HistoryStreams<T> {
    streams: BTreeMap<StreamId, Stream<T>>,
    opened: u64,
    stall: Duration,
    stay: Duration,
}

/// Names a stream. It is never used again.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct StreamId(u64);

#[derive(Debug)]
struct Stream<T> {
    reader: Option<Sender>,
    events: usize,
    opened_at: Time,
    /// Since when it has waited for its reader. It is `None` while the next piece is being made.
    paused: Option<(Time, T)>,
}

impl<T> HistoryStreams<T> {
    /// No stream is open.
    pub fn new(timers: &Timers) -> Self {
        let (stall, stay) = (timers.answers.history_reader_stall, timers.join.history_check);
        Self { streams: BTreeMap::new(), opened: 0, stall, stay }
    }

    /// Opens a stream about a room of so many events, unless there is no place for it. `reader` is
    /// `None` for a client of the local API.
    pub fn open(&mut self, now: Time, reader: Option<Sender>, events: usize) -> Option<StreamId> {
        let events = events.clamp(MIN_EVENTS_PER_STREAM, MAX_EVENTS);
        let is_same_reader = |stream: &Stream<T>| {
            stream.reader.as_ref().zip(reader.as_ref()).is_some_and(|(a, b)| a.name == b.name)
        };
        if self.streams.values().filter(|it| is_same_reader(it)).count() >= MAX_PER_REMOTE_SERVER {
            self.close_stalled(now, is_same_reader)?;
        }
        while self.streams.values().map(|it| it.events).sum::<usize>() + events > MAX_EVENTS {
            let closed = self.close_stalled(now, |_| true).or_else(|| self.close_overdue(now));
            closed.or_else(|| self.close_one_of_many(reader.as_ref()))?;
        }
        self.opened += 1;
        let stream = Stream { reader, events, opened_at: now, paused: None };
        self.streams.insert(StreamId(self.opened), stream);
        Some(StreamId(self.opened))
    }

    /// Keeps `progress` until the reader wants more.
    pub fn pause(&mut self, now: Time, id: StreamId, progress: T) {
        if let Some(stream) = self.streams.get_mut(&id) {
            stream.paused = Some((now, progress));
        }
    }

    /// What was kept, unless the stream has had to give way.
    pub fn resume(&mut self, id: StreamId) -> Option<T> {
        Some(self.streams.get_mut(&id)?.paused.take()?.1)
    }

    /// Frees a stream's place.
    pub fn close(&mut self, id: StreamId) {
        self.streams.remove(&id);
    }

    /// Closes the oldest remote stream, if no honest server would still be reading it.
    fn close_overdue(&mut self, now: Time) -> Option<()> {
        let (&id, oldest) = self.streams.iter().find(|(_, it)| it.reader.is_some())?;
        (now.since(oldest.opened_at) >= self.stay).then(|| self.close(id))
    }

    /// Closes the newest stream of the address that has most, if it then has no fewer than `reader`.
    fn close_one_of_many(&mut self, reader: Option<&Sender>) -> Option<()> {
        let mut held = BTreeMap::<_, Vec<_>>::new();
        for (id, stream) in &self.streams {
            stream
                .reader
                .iter()
                .for_each(|it| held.entry(Account::scarcest(it)).or_default().push(*id));
        }
        let own = reader.and_then(|it| held.get(&Account::scarcest(it))).map_or(0, Vec::len);
        let most = held.into_values().max_by_key(Vec::len).filter(|most| most.len() > own + 1)?;
        most.last().map(|id| self.close(*id))
    }

    /// Closes the stream among some that has stalled for longest, if any has.
    fn close_stalled(&mut self, now: Time, among: impl Fn(&Stream<T>) -> bool) -> Option<()> {
        let candidates = self.streams.iter().filter(|(_, stream)| among(stream));
        let (since, id) =
            candidates.filter_map(|(id, it)| Some((it.paused.as_ref()?.0, *id))).min()?;
        (now.since(since) >= self.stall).then(|| self.close(id))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const LARGE_ROOM: usize = 2_000_000;

    fn server(number: usize) -> Option<Sender> {
        Some(format!("{number}.test").into())
    }

    #[test]
    fn one_remote_server_cannot_take_all_places() {
        let mut streams = HistoryStreams::<()>::new(&Timers::DEFAULT);
        let opened = (0..100).filter_map(|_| streams.open(Time::ZERO, server(0), LARGE_ROOM));
        let opened = Vec::from_iter(opened);
        assert_eq!(opened.len(), MAX_PER_REMOTE_SERVER);
        assert!(streams.open(Time::ZERO, server(1), LARGE_ROOM).is_some());
        streams.close(opened[0]);
        assert!(streams.open(Time::ZERO, server(0), LARGE_ROOM).is_some());
    }

    #[test]
    fn slow_readers_give_way_if_their_address_has_many_places_or_their_time_is_over() {
        let (timers, start) = (Timers::DEFAULT, Time::ZERO);
        let mut streams = HistoryStreams::<()>::new(&timers);
        let mut is_let_in = |now, name: usize, address: u8| {
            let reader =
                Sender { name: name.to_string().into(), address: Some([address; 4].into()) };
            streams.open(now, Some(reader), LARGE_ROOM).is_some()
        };
        assert_eq!((100..200).filter(|&name| is_let_in(start, name, 0)).count(), 16);
        assert!((1..16).all(|other| is_let_in(start, other.into(), other)));
        assert!(!is_let_in(start, 100, 0) && !is_let_in(start, 16, 16));
        assert!(is_let_in(start + timers.join.history_check, 16, 16));
    }

    #[test]
    fn only_a_stalled_reader_gives_way_and_only_when_the_places_are_taken() {
        let (timers, start) = (Timers::DEFAULT, Time::ZERO);
        let mut streams = HistoryStreams::new(&timers);
        let opened = (0..).map_while(|number| streams.open(start, server(number), LARGE_ROOM));
        let opened = Vec::from_iter(opened);
        assert_eq!(opened.len(), 16);
        let late = start + timers.answers.history_reader_stall;
        assert_eq!(streams.open(late, None, LARGE_ROOM), None, "they all wait for the room");

        streams.pause(start, opened[3], "stalled");
        streams.pause(late, opened[2], "reading");
        assert_eq!(streams.open(start, None, LARGE_ROOM), None);
        assert!(streams.open(late, None, LARGE_ROOM).is_some());
        assert_eq!(streams.open(late, None, LARGE_ROOM), None);
        assert_eq!(streams.resume(opened[3]), None);
        assert_eq!(streams.resume(opened[2]), Some("reading"));
    }
}
