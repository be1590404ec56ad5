//! Plain lists of a state's events.

use std::collections::BTreeMap;
use std::fs;
use std::io::Read;
use std::path::Path;

use roomstate_event::json::{self, RawRef};
use roomstate_event::{EventId, RoomVersion};
use roomstate_store::import::parse_exported;

use super::documents_in;
use crate::InputError;

/// The fields in which a document may have the list.
const LISTS: [&str; 5] = ["pdu_ids", "state", "pdus", "state_event_ids", "resolved_state"];

/// One event of a list of state.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ListedEntry {
    /// The event.
    pub event_id: EventId,
    /// Its type and state key, if the list has them.
    pub key: Option<(String, String)>,
}

/// Reads a file that lists one state, or returns `None` if it is not such a file.
///
/// Reads a file that lists a state. It may list IDs, as JSON or one a line; or types, state keys
/// and IDs; or events in the clients' format. It may also be an answer to `/state_ids`, to `/state`
/// or to `/send_join`.
pub fn read_state_list(path: &Path) -> Result<Option<Vec<ListedEntry>>, InputError> {
    let mut file = fs::File::open(path).map_err(InputError::in_file(path))?;
    let Some(text) = documents_in(&mut file).map_err(InputError::in_file(path))? else {
        return Ok(one_id_a_line(file));
    };
    let Ok(documents) = json::split_values(&text) else { return Ok(None) };
    let (list, may_have_pdus) = match documents[..] {
        [only] if only.starts_with('[') => (elements(only).unwrap_or_default(), false),
        [only] if !fields(only).contains_key("sender") => {
            let fields = fields(only);
            let Some(list) = LISTS.iter().find_map(|it| elements(fields.get(*it)?.get())) else {
                return Ok(None);
            };
            (list, fields.contains_key("auth_chain"))
        }
        _ => (documents, false),
    };
    let is_create =
        |event: &&&str| string(&fields(event), "type").is_some_and(|it| it == "m.room.create");
    let create = list.iter().find(is_create).filter(|_| may_have_pdus);
    let version = create.and_then(|it| RoomVersion::of_create_event(it.as_bytes()).ok());
    let entries = list.iter().map(|listed| entry(listed, version)).collect::<Option<Vec<_>>>();
    Ok(entries.filter(|entries| !entries.is_empty()))
}

fn one_id_a_line(mut file: fs::File) -> Option<Vec<ListedEntry>> {
    let mut text = String::new();
    (&mut file).take(1).read_to_string(&mut text).ok().filter(|_| text == "$")?;
    file.read_to_string(&mut text).ok()?;
    let entry = |id: &str| Some(ListedEntry { event_id: id.parse().ok()?, key: None });
    text.split_whitespace().map(entry).collect()
}

/// A PDU counts only if the room's `version` is given.
fn entry(listed: &str, version: Option<RoomVersion>) -> Option<ListedEntry> {
    if let Ok(event_id) = json::from_str(listed) {
        return Some(ListedEntry { event_id, key: None });
    }
    if let Some([event_type, state_key, id, ..]) = elements(listed).as_deref() {
        let key = (json::from_str(event_type).ok()?, json::from_str(state_key).ok()?);
        return Some(ListedEntry { event_id: json::from_str(id).ok()?, key: Some(key) });
    }
    let fields = fields(listed);
    let event_id = match fields.contains_key("prev_events") {
        true => parse_exported(listed.as_bytes(), version?).ok()?.id(),
        false => string(&fields, "event_id")?.parse().ok()?,
    };
    let key = (string(&fields, "type")?, string(&fields, "state_key")?);
    Some(ListedEntry { event_id, key: Some(key) })
}

fn elements(array: &str) -> Option<Vec<&str>> {
    Some(json::from_str::<Vec<RawRef>>(array).ok()?.iter().map(RawRef::get).collect())
}

/// Any other value than an object has none.
fn fields(object: &str) -> BTreeMap<String, RawRef<'_>> {
    json::from_str(object).unwrap_or_default()
}

fn string(fields: &BTreeMap<String, RawRef>, key: &str) -> Option<String> {
    json::from_str(fields.get(key)?.get()).ok()
}
