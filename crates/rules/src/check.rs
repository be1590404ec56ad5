//! The rules from the top.

use roomstate_event::RoomVersion;

use crate::auth_fields::Kind;
use crate::names::Symbol;
use crate::power_levels::Level;
use crate::view::{AuthState, RoomView};
use crate::{AuthFields, Key, Power, Rule, member};

/// One of an event's `auth_events`.
#[derive(Clone, Copy, Debug)]
pub struct AuthEvent {
    /// Its state entry; `None` if it is no state event.
    pub key: Option<Key>,
    /// Whether it passed the rules itself.
    pub accepted: bool,
}

/// The rules that no state has a say in: 1 to 3, and those on the shape of the content.
///
/// In version 12, where the room ID implies the create event, the caller appends it to `auth`.
pub fn check_auth_events(
    version: RoomVersion,
    event: &AuthFields,
    auth: &[AuthEvent],
) -> Result<(), Rule> {
    match event.facts().kind {
        Kind::Flawed(rule) => return Err(rule),
        Kind::Create { .. } => return Ok(()),
        _ => {}
    }
    // Rule 2.
    if version.room_id_is_create_id() {
        Rule::NoCreateEvent.unless(auth.last().is_some_and(|create| create.accepted))?;
    }
    // Rule 3.1.
    let mut entries = auth.iter().enumerate().filter(|(_, cited)| cited.key.is_some());
    let repeated = entries.any(|(at, cited)| auth[..at].iter().any(|other| other.key == cited.key));
    Rule::DuplicateAuthEvent.unless(!repeated)?;
    // Rule 3.2.
    let selection = event.auth_keys();
    let selected = |cited: &AuthEvent| cited.key.is_some_and(|key| selection.contains(&key));
    Rule::UnexpectedAuthEvent.unless(auth.iter().all(selected))?;
    // Rule 3.3.
    Rule::RejectedAuthEvent.unless(auth.iter().all(|cited| cited.accepted))?;
    // Rule 2.4 of versions 6 to 11.
    Rule::NoCreateEvent.unless(auth.iter().any(|cited| cited.key == Some(Key::CREATE)))
}

/// The rules that depend on the state: 4 and onwards.
pub fn check(
    version: RoomVersion,
    event: &AuthFields,
    state: &mut impl AuthState,
) -> Result<(), Rule> {
    let facts = event.facts();
    match facts.kind {
        Kind::Flawed(rule) => return Err(rule),
        Kind::Create { .. } => return Ok(()),
        _ => {}
    }
    let mut room = RoomView::new(version, state).ok_or(Rule::NoCreateEvent)?;

    // Rule 4.
    Rule::NotFederated.unless(room.federates() || facts.server == room.create.facts().server)?;
    // Rule 5.
    if let Kind::Member(change) = facts.kind {
        return member::check(event, change, &mut room);
    }
    // Rule 6.
    Rule::SenderNotJoined.unless(room.is_joined(facts.sender))?;

    let powers = room.powers();
    let power = powers.of(facts.sender)?;
    // Rule 7.
    if facts.event_type == Symbol::THIRD_PARTY_INVITE {
        return Rule::ThirdPartyPower.unless(power >= powers.level(Level::Invite)?);
    }
    // Rule 8. Rule 9 needs no state, and was applied when the event was read.
    Rule::SendPower.unless(power >= powers.required_to_send(event)?)?;
    // No rule needs this level, but Synapse reads it.
    if facts.kind == Kind::Redaction {
        powers.level(Level::Redact)?;
    }

    let Some(new) = event.power_levels() else { return Ok(()) };
    // Rule 10.4.
    if let Some(create) = powers.create.create().filter(|_| version.privileged_creators()) {
        Rule::LevelsListCreator.unless(create.creators().all(|c| !new.lists(c)))?;
    }
    // Rule 10.5. Levels under another state key govern nothing, and have no predecessor to Synapse.
    match powers.levels() {
        Some(old) if facts.key == Some(Key::POWER_LEVELS) => {
            old.check_change(new, facts.sender, power)
        }
        _ => Ok(()),
    }
}

/// The power level of the event's sender according to `auth`, its own `auth_events`. This leads
/// the reverse topological power ordering.
pub fn sender_power(version: RoomVersion, event: &AuthFields, auth: &mut impl AuthState) -> Power {
    // Only the create event itself has none to cite. Of accepted events, only the creator's first
    // join can cite an unreadable level, and Synapse then fails to sort it.
    let power =
        RoomView::new(version, auth).and_then(|mut room| room.powers().of(event.sender()).ok());
    power.unwrap_or(0.into())
}
