//! The rules for a server that holds no room, and has only the few entries that an event needs.

use roomstate_event::{EventId, Pdu};
use roomstate_rules::{AuthFields, Key, Names, Rule, check};

/// The types and state keys of the entries that an event like this one cites.
pub fn auth_keys_of(event: &Pdu, create: &Pdu) -> Vec<(String, String)> {
    let mut names = Names::default();
    let keys = AuthFields::of(event, create.id(), &mut names).auth_keys().into_iter();
    keys.map(|key| names.name(key)).map(|(kind, key)| (kind.into(), key.into())).collect()
}

/// Checks an event against these entries of a state, and returns the `auth_events` that it needs.
pub fn check_with(event: &Pdu, create: &Pdu, entries: &[Pdu]) -> Result<Vec<EventId>, Rule> {
    let mut names = Names::default();
    let mut read = |pdu: &Pdu| (pdu.id(), AuthFields::of(pdu, create.id(), &mut names));
    let (auth_fields, entries) =
        (read(event).1, Vec::from_iter([create].into_iter().chain(entries).map(read)));
    let entry = |key: Key| entries.iter().find(|(_, entry)| entry.key() == Some(key));
    check(event.version(), &auth_fields, &mut |key| entry(key).map(|(_, entry)| entry.clone()))?;
    let implied = event.version().room_id_is_create_id().then_some(Key::CREATE);
    let keys = auth_fields.auth_keys().into_iter().filter(|key| Some(*key) != implied);
    Ok(keys.filter_map(entry).map(|(id, _)| *id).collect())
}
