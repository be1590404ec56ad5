//! Who may be sent a `history` certificate now.
//!
//! A stream holds a few bytes for every event of its room for as long as its reader takes. So the
//! limit is on the events of all streams together, one remote server gets only a few streams, and
//! a reader that has stalled gives way.

use std::collections::BTreeMap;
use std::time::Duration;

use roomstate_event::ServerName;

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
}

/// Names a stream. It is never used again.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct StreamId(u64);

#[derive(Debug)]
struct Stream<T> {
    reader: Option<ServerName>,
    events: usize,
    /// Since when it has waited for its reader. It is `None` while the next piece is being made.
    paused: Option<(Time, T)>,
}

impl<T> HistoryStreams<T> {
    /// No stream is open.
    pub fn new(timers: &Timers) -> Self {
        Self { streams: BTreeMap::new(), opened: 0, stall: timers.history_reader_stall }
    }

    /// Opens a stream about a room of so many events, unless there is no place for it. `reader` is
    /// `None` for a client of the local API.
    pub fn open(
        &mut self,
        now: Time,
        reader: Option<ServerName>,
        events: usize,
    ) -> Option<StreamId> {
        let events = events.clamp(MIN_EVENTS_PER_STREAM, MAX_EVENTS);
        let is_same_reader = |stream: &Stream<T>| reader.is_some() && stream.reader == reader;
        if self.streams.values().filter(|it| is_same_reader(it)).count() >= MAX_PER_REMOTE_SERVER {
            self.close_stalled(now, is_same_reader)?;
        }
        while self.streams.values().map(|it| it.events).sum::<usize>() + events > MAX_EVENTS {
            self.close_stalled(now, |_| true)?;
        }
        self.opened += 1;
        self.streams.insert(StreamId(self.opened), Stream { reader, events, paused: None });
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

    fn server(number: usize) -> Option<ServerName> {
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
    fn only_a_stalled_reader_gives_way_and_only_when_the_places_are_taken() {
        let (timers, start) = (Timers::DEFAULT, Time::ZERO);
        let mut streams = HistoryStreams::new(&timers);
        let opened = (0..).map_while(|number| streams.open(start, server(number), LARGE_ROOM));
        let opened = Vec::from_iter(opened);
        assert_eq!(opened.len(), 16);
        let late = start + timers.history_reader_stall;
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
