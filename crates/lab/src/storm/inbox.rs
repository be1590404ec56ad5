//! A newcomer's user, who follows the timeline and notes the other newcomers' first messages.

use std::borrow::Cow;
use std::collections::HashMap;
use std::fmt::Display;

use roomstate_event::EventId;
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};

use super::cast::Cast;
use super::moderation::{Content, Sightings};
use super::schedule::Schedule;
use super::wide::note_remark;

/// What one newcomer's timeline has shown. It is small although it covers every message, so that
/// thousands of them can be collected.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Inbox {
    pub server: usize,
    /// Every message that was made after this must be shown.
    pub since_ms: Option<f64>,
    /// A digit for each of the schedule's arrivals: how often its message was shown.
    pub shown: String,
    /// The sum of the [`fingerprint`]s of those messages.
    pub fingerprints: u64,
    /// When each of the messages that are timed was shown.
    pub probes_ms: Vec<Option<u32>>,
    /// The same for the remarks of a wide storm.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub talk_ms: Vec<Option<u32>>,
    /// Whether the timeline has said that it lacks events.
    pub limited: bool,
    /// The token after its first page, and when that had come.
    #[serde(skip)]
    pub first_token: Option<(String, f64)>,
    #[serde(skip)]
    pub sightings: Sightings,
}

/// Whose first message an event is.
pub struct Authors {
    /// By their users.
    pub arrivals: HashMap<String, usize>,
    probe_stride: usize,
    remarks: usize,
}

/// An answer of the local API's `timeline`.
#[derive(Deserialize)]
pub struct Page<'a> {
    #[serde(borrow)]
    events: Vec<Shown<'a>>,
    pub next: String,
    limited: bool,
}

#[derive(Deserialize)]
struct Shown<'a> {
    event_id: EventId,
    state_hash: &'a str,
    #[serde(borrow)]
    event: Fields<'a>,
}

#[derive(Deserialize)]
struct Fields<'a> {
    #[serde(borrow)]
    sender: Cow<'a, str>,
    #[serde(borrow, rename = "type")]
    event_type: Cow<'a, str>,
    #[serde(default)]
    content: Content,
}

/// Stands for a message as a timeline shows it: its ID, its text and the state before it.
/// A client is told no state hash, so that is empty.
pub fn fingerprint(id: impl Display, body: &str, state_hash: &str) -> u64 {
    let [a, b, c, d, e, ..]: [u8; 32] = Sha256::digest(format!("{id} {state_hash} {body}")).into();
    // Sums of 40 bits stay exact in any reader of JSON.
    u64::from_be_bytes([0, 0, 0, a, b, c, d, e])
}

impl Authors {
    pub fn new(cast: &Cast) -> Self {
        let users = cast.schedule.arrivals.iter().map(|it| cast.first_user(it.server));
        let (probe_stride, remarks) = (cast.schedule.message_stride(), cast.schedule.talk().len());
        Self { arrivals: users.zip(0..).collect(), probe_stride, remarks }
    }

    /// The place in the schedule's `arrivals`, if the event is a newcomer's message.
    pub fn arrival(&self, event_type: &str, sender: &str) -> Option<usize> {
        self.arrivals.get(sender).copied().filter(|_| event_type == "m.room.message")
    }

    /// The place among the messages that are timed.
    pub fn probe(&self, arrival: usize) -> Option<usize> {
        arrival.is_multiple_of(self.probe_stride).then(|| arrival / self.probe_stride)
    }

    pub fn probes(&self) -> usize {
        self.arrivals.len().div_ceil(self.probe_stride)
    }
}

impl Inbox {
    pub fn new(server: usize, authors: &Authors) -> Self {
        let (shown, probes_ms) = ("0".repeat(authors.arrivals.len()), vec![None; authors.probes()]);
        Self { server, shown, probes_ms, talk_ms: vec![None; authors.remarks], ..Self::default() }
    }

    pub fn times_shown(&self, arrival: usize) -> u8 {
        self.shown.as_bytes().get(arrival).map_or(0, |digit| digit.saturating_sub(b'0'))
    }

    /// Whether a message that was made at this time should have been shown, and has not.
    pub fn lacks(&self, arrival: usize, made_ms: f64) -> bool {
        let is_due = self.since_ms.is_some_and(|since_ms| since_ms < made_ms);
        is_due && !self.limited && self.times_shown(arrival) == 0
    }

    /// The same for a remark, if it has been acknowledged.
    pub fn lacks_remark(&self, number: usize, schedule: &Schedule) -> bool {
        let is_due = self.since_ms.is_some_and(|ms| ms < schedule.talk()[number].at_ms as f64);
        is_due && !self.limited && self.talk_ms.get(number).is_none_or(Option::is_none)
    }

    pub fn note(&mut self, page: &Page, authors: &Authors, now_ms: f64) {
        self.limited |= page.limited;
        self.first_token.get_or_insert_with(|| (page.next.clone(), now_ms));
        for Shown { event_id, state_hash, event } in &page.events {
            self.sightings.note(&event.content);
            note_remark(&mut self.talk_ms, &event.event_type, Some(now_ms as u32));
            let Some(arrival) = authors.arrival(&event.event_type, &event.sender) else { continue };
            let shown = fingerprint(event_id, event.content.text(), state_hash);
            self.note_message(arrival, shown, authors, now_ms);
        }
    }

    pub fn note_message(
        &mut self,
        arrival: usize,
        fingerprint: u64,
        authors: &Authors,
        now_ms: f64,
    ) {
        let times = (self.times_shown(arrival) + 1).min(9);
        self.shown.replace_range(arrival..=arrival, &times.to_string());
        self.fingerprints += fingerprint;
        if let Some(probe) = authors.probe(arrival) {
            self.probes_ms[probe].get_or_insert(now_ms as u32);
        }
    }
}
