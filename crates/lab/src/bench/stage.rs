//! A generated room, to which a benchmark adds events of its own.

use std::time::Duration;

use anyhow::{Result, ensure};
use roomstate_event::{EventId, Pdu, Template};
use roomstate_room::{Log, Room};

use super::report::timed;
use super::rooms::resolved;

/// The timestamp of the first event that is added. It is later than any that was generated.
const START_MS: i64 = 2_000_000_000_000;

/// The room, and what has been added to it.
pub struct Stage<L> {
    pub room: Room<L>,
    pub added: Vec<Pdu>,
    create: Pdu,
}

impl<L: Log> Stage<L> {
    pub fn new(room: Room<L>, create: Pdu) -> Self {
        Self { room, added: Vec::new(), create }
    }

    /// A user of the creator's server.
    pub fn user(&self, name: &str) -> String {
        format!("@{name}:{}", self.create.origin())
    }

    /// A new user joins.
    pub fn join(&mut self, parents: &[EventId]) -> Result<EventId> {
        let user = self.user(&format!("guest{}", self.added.len()));
        Ok(self.add(self.membership([&user, &user], "join"), parents)?.0)
    }

    /// The creator sends a message. Returns how long inserting it took.
    pub fn speak(&mut self, parents: &[EventId]) -> Result<(EventId, Duration)> {
        self.add(
            self.by_creator("m.room.message", r#"{"body":"ahoy","msgtype":"m.text"}"#),
            parents,
        )
    }

    /// An event of the creator's, which is dated after all others.
    pub fn by_creator(&self, event_type: &str, content: &str) -> Template {
        Template {
            room_id: self.room.room_id().into(),
            sender: self.create.sender().into(),
            event_type: event_type.into(),
            content: content.into(),
            origin_server_ts: START_MS + self.added.len() as i64,
            ..Template::default()
        }
    }

    /// Likewise, a change of membership.
    pub fn membership(&self, [sender, target]: [&str; 2], membership: &str) -> Template {
        let content = format!(r#"{{"membership":"{membership}"}}"#);
        let event = self.by_creator("m.room.member", &content);
        Template { sender: sender.into(), state_key: Some(target.into()), ..event }
    }

    /// Adds an event, which must be accepted. Returns how long inserting it took.
    pub fn add(&mut self, mut event: Template, parents: &[EventId]) -> Result<(EventId, Duration)> {
        event.prev_events = parents.to_vec();
        // Asking for the state after all parents would do the merge before the clock starts.
        let state = self.room.state_after(&parents[..1])?;
        event.auth_events = self.room.auth_events_for(state, &event.build(self.room.version())?);
        let event = event.build(self.room.version())?;
        let (id, mut time) = (event.id(), Duration::ZERO);
        timed(&mut time, || self.room.insert(&event))?;
        let verdict = resolved(&mut self.room, &id)?.verdict;
        ensure!(verdict.is_ok(), "the benchmark's event {id} was rejected");
        self.added.push(event);
        Ok((id, time))
    }
}
