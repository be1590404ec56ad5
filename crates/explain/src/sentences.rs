//! Events, and what became of them, in sentences that name the people concerned.

use roomstate_event::{Pdu, json};
use roomstate_resolve::{Event, StateId};
use roomstate_room::{RoomError, RoomView};

use crate::excerpt::predecessor;
use crate::lineage::first_to_forbid;
use crate::rollback::{Cause, Undone};
use crate::summary::{summarise, to_summarise};

const MEMBER: &str = "m.room.member";
const POWER_LEVELS: &str = "m.room.power_levels";

/// A state event, with the one that it took the place of.
struct Change {
    event: Pdu,
    replaced: Option<Pdu>,
}

/// An event as a noun phrase, such as "@alice:a.example's unban of @bob:b.example".
pub fn describe(room: &mut impl RoomView, event: Event) -> Result<String, RoomError> {
    Ok(Change::of(room, event)?.noun())
}

/// The room's name in a state, or else its canonical alias.
pub fn room_name(room: &mut impl RoomView, state: StateId) -> Result<Option<String>, RoomError> {
    for (event_type, field) in [("m.room.name", "name"), ("m.room.canonical_alias", "alias")] {
        let event = room.entry(state, event_type, "").map(|it| room.quotable(it)).transpose()?;
        if let Some(name) = event.and_then(|it| text(&it, field)).filter(|it| !it.is_empty()) {
            return Ok(Some(name.chars().take(255).collect()));
        }
    }
    Ok(None)
}

/// Who lost what, because of which event, and what stands in its place.
pub(crate) fn why_undone(room: &mut impl RoomView, undone: Undone) -> Result<String, RoomError> {
    let lost = Change::of(room, undone.lost)?;
    let reason = match undone.cause {
        Cause::AnotherBranch(cause) => {
            let cause = first_to_forbid(room, cause, undone.lost);
            let clause = Change::of(room, cause)?.clause(lost.event.sender());
            format!("because {clause} on another branch")
        }
        Cause::OwnBranch(Some(cause), rule) => format!(
            "because state resolution checked it against {}, from another moment of its own \
             branch, where {}",
            describe(room, cause)?,
            rule.reason()
        ),
        Cause::OwnBranch(None, rule) => format!(
            "because state resolution checked it against another moment of its own branch, \
             where {}",
            rule.reason()
        ),
        Cause::Order => "although it broke no rule, because state resolution replayed another \
                         event after it"
            .into(),
        Cause::Gap => "because the state that another server gave after a gap lacks it".into(),
        Cause::TooManyHeads => "in a merge of too many forward extremities to say why".into(),
    };
    let outcome = match undone.winner {
        Some(winner) => format!("In its place is {}", describe(room, winner)?),
        None => "Nothing takes its place".into(),
    };
    Ok(format!("{} was undone, {reason}. {outcome}.", lost.noun()))
}

impl Change {
    fn of(room: &mut impl RoomView, event: Event) -> Result<Self, RoomError> {
        let replaced = predecessor(room.events(), event).map(|it| to_summarise(room, it));
        Ok(Self { replaced: replaced.transpose()?, event: to_summarise(room, event)? })
    }

    fn noun(&self) -> String {
        let (sender, state_key) = (self.event.sender(), self.event.state_key());
        let summary = || summarise(&self.event, self.replaced.as_ref());
        let quoted = |field| text(&self.event, field).map_or("nothing".into(), |_| summary());
        let what = match (self.event.event_type(), self.membership_words()) {
            (_, Some((noun, _))) if state_key == Some(sender) => noun.into(),
            (_, Some((noun, _))) => format!("{noun} of {}", state_key.unwrap_or_default()),
            (POWER_LEVELS, _) => format!("change of the power levels ({})", summary()),
            ("m.room.join_rules", _) => format!("change of the join rule to {}", summary()),
            ("m.room.topic", _) => format!("change of the topic to {}", quoted("topic")),
            ("m.room.name", _) => format!("change of the name to {}", quoted("name")),
            (event_type, _) => match state_key {
                Some("") | None => format!("{event_type} event"),
                Some(state_key) => format!("{event_type} event for {state_key}"),
            },
        };
        format!("{sender}'s {what}")
    }

    /// What its sender did, as far as that concerns `victim`.
    fn clause(&self, victim: &str) -> String {
        let (sender, target) = (self.event.sender(), self.event.state_key().unwrap_or_default());
        let summary = || summarise(&self.event, self.replaced.as_ref());
        let was = self.replaced.as_ref().map(|replaced| level(replaced, victim));
        let what = match (self.event.event_type(), self.membership_words()) {
            (_, Some((_, verb))) if target == sender => verb.into(),
            (_, Some((_, verb))) => format!("{verb} {target}"),
            (POWER_LEVELS, _) if Some(level(&self.event, victim)) < was => {
                format!("demoted {victim}")
            }
            (POWER_LEVELS, _) => format!("changed the power levels ({})", summary()),
            ("m.room.join_rules", _) => format!("set the join rule to {}", summary()),
            (event_type, _) => format!("changed {event_type}"),
        };
        format!("{sender} {what}")
    }

    /// The noun and the verb for a change of membership.
    fn membership_words(&self) -> Option<(&'static str, &'static str)> {
        let new = text(&self.event, "membership").filter(|_| self.event.event_type() == MEMBER)?;
        let old = self.replaced.as_ref().and_then(|replaced| text(replaced, "membership"));
        let is_own = self.event.state_key() == Some(self.event.sender());
        Some(match (old.as_deref(), new.as_str()) {
            (Some("join"), "join") => ("change of profile", "changed their profile"),
            (_, "join") => ("join", "joined"),
            (_, "leave") if is_own => ("leave", "left"),
            (Some("ban"), "leave") => ("unban", "unbanned"),
            (_, "leave") => ("kick", "kicked"),
            (_, "ban") => ("ban", "banned"),
            (_, "invite") => ("invitation", "invited"),
            (_, "knock") => ("knock", "knocked"),
            _ => return None,
        })
    }
}

pub(crate) fn text(event: &Pdu, field: &str) -> Option<String> {
    json::get(event.content(), field).and_then(json::string).map(Into::into)
}

/// The level that a power-levels event gives a user.
fn level(levels: &Pdu, user: &str) -> i64 {
    let own = json::get(levels.content(), "users").and_then(|users| json::get(users, user));
    own.or(json::get(levels.content(), "users_default")).and_then(json::integer).unwrap_or(0)
}
