//! The servers that have built on postponed events.
//!
//! A postponed event waits for its deliverer's budget and place in line. The deliverer may be hostile,
//! and can make that wait as long as it likes. If an honest server has built on the event, all of that
//! server's later events would wait too, its bans included.
//!
//! So a server whose events are held up here is a *sponsor* of whichever postponed event blocks them.
//! That event then also has the sponsor's budget and place. A sponsor only ever adds a
//! way for an event to go on, so no server can make the events of another wait for it.

use std::collections::VecDeque;

use roomstate_event::EventId;
use roomstate_federation::now;
use roomstate_protocol::admission::Sender;

use super::TIMERS;
use crate::LiveRoom;

/// Past this many, the sponsor that has been silent for longest is forgotten. An honest one is back
/// with the next comparison, and keeps its place in line meanwhile.
const MAX_SPONSORS: usize = 256;
/// How many of a sponsor's events are remembered. The newest nearly always descend from the others.
const MAX_EVENTS: usize = 32;

/// A room's sponsors, with the one whose turn is next at the front.
pub(super) type Sponsors = VecDeque<Sponsor>;

pub(super) struct Sponsor {
    pub server: Sender,
    /// Its held-up events, the newest first.
    pub events: VecDeque<EventId>,
}

/// Says that a server has these events, oldest first. It sponsors those that are held up here.
pub(crate) fn add_sponsor(room: &mut LiveRoom, server: &Sender, events: &[EventId]) {
    let held_up = events.iter().rev().filter(|id| room.is_held_up(id)).take(MAX_EVENTS);
    let mut events = VecDeque::from_iter(held_up.copied());
    if events.is_empty() {
        return;
    }
    let sponsors = &mut room.door.sponsors;
    let known = sponsors.iter().position(|it| it.server.name == server.name);
    for id in known.and_then(|index| sponsors.remove(index)).into_iter().flat_map(|it| it.events) {
        if events.len() < MAX_EVENTS && !events.contains(&id) {
            events.push_back(id);
        }
    }
    sponsors.push_front(Sponsor { server: server.clone(), events });
    sponsors.truncate(MAX_SPONSORS);
    room.door.wake_at(Some(now().time + TIMERS.admission.sponsoring));
}
