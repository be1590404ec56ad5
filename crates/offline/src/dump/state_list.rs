//! Plain lists of a state's events.

use std::fs;
use std::io::Read;
use std::path::Path;

use roomstate_event::{EventId, RoomVersion};
use roomstate_store::import::parse_exported;
use serde_json::Value;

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
    let documents = serde_json::Deserializer::from_str(&text).into_iter::<Value>();
    let Ok(documents) = documents.collect::<Result<Vec<_>, _>>() else { return Ok(None) };
    let (list, may_have_pdus) = match &documents[..] {
        [Value::Array(list)] => (list, false),
        [only] if only.get("sender").is_none() => {
            let Some(list) = LISTS.iter().find_map(|it| only[it].as_array()) else {
                return Ok(None);
            };
            (list, only.get("auth_chain").is_some())
        }
        _ => (&documents, false),
    };
    let create = list.iter().find(|it| it["type"] == "m.room.create").filter(|_| may_have_pdus);
    let version =
        create.and_then(|it| RoomVersion::of_create_event(it.to_string().as_bytes()).ok());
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
fn entry(listed: &Value, version: Option<RoomVersion>) -> Option<ListedEntry> {
    let id = |value: &Value| value.as_str()?.parse().ok();
    let key = |event_type: &Value, state_key: &Value| {
        Some((event_type.as_str()?.to_owned(), state_key.as_str()?.to_owned()))
    };
    let (event_id, key) = match listed {
        Value::String(_) => (id(listed)?, None),
        Value::Array(_) => (id(&listed[2])?, Some(key(&listed[0], &listed[1])?)),
        _ => {
            let event_id = match listed.get("prev_events") {
                Some(_) => parse_exported(listed.to_string().as_bytes(), version?).ok()?.id(),
                None => id(&listed["event_id"])?,
            };
            (event_id, Some(key(&listed["type"], &listed["state_key"])?))
        }
    };
    Some(ListedEntry { event_id, key })
}
