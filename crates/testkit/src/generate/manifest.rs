//! The table of contents of a generated room.

use std::ops::Range;
use std::path::Path;

use anyhow::Context;
use roomstate_event::{EventId, RoomVersion};
use serde::{Deserialize, Serialize};

use super::population::Servers;
use super::story::Story;

/// What `manifest.json` holds. Lines count from 0, and a range leaves out its `end`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Manifest {
    /// The seed, from which the servers' signing keys follow.
    pub seed: u64,
    /// The room version, as in the create event.
    pub room_version: RoomVersion,
    /// The room's ID.
    pub room_id: String,
    /// The create event, which is the first line.
    pub create_id: EventId,
    /// How many servers there are.
    pub servers: usize,
    /// How many users appear, whether or not they are still joined.
    pub users: usize,
    /// How many events there are.
    pub events: usize,
    /// How many of them are state events.
    pub state_events: usize,
    /// How many of them have more than one parent.
    pub merges: usize,
    /// The heads after the last line.
    pub heads: Vec<EventId>,
    /// The partition, if the room has one.
    pub partition: Option<Partition>,
}

/// A partition and its heal. Ordinary events follow, up to the last line.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Partition {
    /// The history that both sides have.
    pub common: Range<usize>,
    /// What each side made alone. [`Servers::side`] tells which servers are on it.
    pub sides: [Side; 2],
    /// The competing merges, the sides' last events among them, and the merges of the merges.
    pub heal: Range<usize>,
}

/// One side of a partition.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Side {
    /// Its events. They depend on the common history alone.
    pub lines: Range<usize>,
    /// The heads of a server that has just those and the common history.
    pub heads: Vec<EventId>,
}

impl Manifest {
    /// Reads the manifest of the room in `folder`.
    pub fn read(folder: &Path) -> anyhow::Result<Self> {
        let path = folder.join("manifest.json");
        let json = std::fs::read(&path).with_context(|| format!("reading {}", path.display()))?;
        serde_json::from_slice(&json).with_context(|| format!("reading {}", path.display()))
    }

    /// The room's servers, with their signing keys.
    pub fn servers(&self) -> Servers {
        Servers::new(self.seed, self.servers)
    }

    pub(super) fn new(story: &Story, room_id: String, ids: &[EventId]) -> Self {
        let script = &story.script;
        let ids_at = |lines: &[usize]| lines.iter().map(|&line| ids[line]).collect();
        let partition = story.partition.as_ref().map(|partition| Partition {
            common: 0..partition.sides[0].0.start,
            sides: partition
                .sides
                .clone()
                .map(|(lines, heads)| Side { lines, heads: ids_at(&heads) }),
            heal: partition.heal.clone(),
        });
        Self {
            seed: script.recipe.seed,
            room_version: script.recipe.version,
            room_id,
            create_id: ids[0],
            servers: script.recipe.servers,
            users: script.homes.len(),
            events: ids.len(),
            state_events: script.state_events,
            merges: script.drafts.iter().filter(|draft| draft.prev_events.len() > 1).count(),
            heads: ids_at(&story.heads),
            partition,
        }
    }
}
