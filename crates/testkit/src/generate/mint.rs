//! Turns drafts into signed events.

use rayon::prelude::*;
use roomstate_event::{EventId, Pdu, Template};

use super::script::{Draft, Script, Subject};

const BATCH: usize = 8192;

/// Hashes and signs every draft, passes them to `sink` in order, and returns the room's ID and theirs.
///
/// An event contains its parents' IDs, so hashing is sequential. Signatures are outside the ID:
/// the other cores sign one batch while the next is hashed.
pub fn mint(
    script: &Script,
    mut sink: impl FnMut(Vec<Pdu>) -> anyhow::Result<()> + Send,
) -> anyhow::Result<(String, Vec<EventId>)> {
    let room_id = format!("!OpenHarbor{}:{}", script.recipe.seed, script.servers.name(0));
    let mut hasher = Hasher { script, ids: Vec::with_capacity(script.drafts.len()), room_id };
    let mut hashed: (&[Draft], Vec<Pdu>) = (&[], Vec::new());
    for drafts in script.drafts.chunks(BATCH).chain([&[][..]]) {
        let (next, delivered) = rayon::join(
            || drafts.iter().map(|draft| hasher.hash(draft)).collect::<anyhow::Result<_>>(),
            || sink(sign(script, hashed.0, &hashed.1)),
        );
        delivered?;
        hashed = (drafts, next?);
    }
    Ok((hasher.room_id, hasher.ids))
}

fn sign(script: &Script, drafts: &[Draft], events: &[Pdu]) -> Vec<Pdu> {
    let key = |draft: &Draft| &script.servers.signing_keys()[script.homes[draft.sender]];
    drafts.par_iter().zip(events).map(|(draft, event)| event.sign(key(draft))).collect()
}

struct Hasher<'a> {
    script: &'a Script<'a>,
    ids: Vec<EventId>,
    room_id: String,
}

impl Hasher<'_> {
    fn hash(&mut self, draft: &Draft) -> anyhow::Result<Pdu> {
        let (event_type, state_key) = match draft.subject {
            Subject::Message => ("m.room.message", None),
            Subject::Room(event_type) => (event_type, Some(String::new())),
            Subject::Member(user, _) => ("m.room.member", Some(self.script.user_id(user))),
        };
        let ids = |lines: &[usize]| lines.iter().map(|&line| self.ids[line]).collect();
        let template = Template {
            room_id: self.room_id.clone(),
            sender: self.script.user_id(draft.sender),
            event_type: event_type.to_owned(),
            state_key,
            content: draft.content.clone(),
            prev_events: ids(&draft.prev_events),
            auth_events: ids(&draft.auth_events),
            depth: draft.depth,
            origin_server_ts: draft.origin_server_ts,
        };
        let event = template.build(self.script.recipe.version)?;
        if event.is_create() {
            // From room version 12 on, the create event names the room.
            self.room_id = event.room_id().to_owned();
        }
        self.ids.push(event.id());
        Ok(event)
    }
}
