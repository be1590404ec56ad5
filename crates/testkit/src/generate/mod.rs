//! Seeded, validly signed rooms, up to the size of #open-harbor.
//!
//! A [`Recipe`] says what the room is made of. `story` lays out its course, `life` decides who
//! does what, `timeline` keeps the little state that this takes, `script` writes the events
//! down, and `mint` hashes and signs them. None of it uses the resolver that it is there to test.

mod content;
mod files;
mod life;
mod manifest;
mod mint;
mod population;
mod recipe;
mod script;
mod story;
mod timeline;

use rayon::prelude::*;
use roomstate_certificate::OriginNote;
use roomstate_event::{EventId, Pdu};

pub use files::write_room;
pub use manifest::{Manifest, Partition, Side};
pub use population::Servers;
pub use recipe::{Recipe, Shape, parse_scale};

/// A whole generated room, in memory.
pub struct GeneratedRoom {
    /// The signed events, ancestors first.
    pub events: Vec<Pdu>,
    /// Each server's latest origin note, which covers all its events.
    pub notes: Vec<OriginNote>,
    /// Where to find what among them.
    pub manifest: Manifest,
    /// The servers that signed them.
    pub servers: Servers,
}

/// Generates a room in memory.
pub fn generate(recipe: &Recipe) -> anyhow::Result<GeneratedRoom> {
    let mut events = Vec::new();
    let (manifest, notes) = stream(recipe, |batch| {
        events.extend(batch);
        Ok(())
    })?;
    Ok(GeneratedRoom { events, notes, servers: manifest.servers(), manifest })
}

/// Generates a room and passes its events to `sink` in batches, ancestors first.
pub fn stream(
    recipe: &Recipe,
    sink: impl FnMut(Vec<Pdu>) -> anyhow::Result<()> + Send,
) -> anyhow::Result<(Manifest, Vec<OriginNote>)> {
    let servers = Servers::new(recipe.seed, recipe.servers);
    let story = story::tell(recipe, &servers);
    let (room_id, ids) = mint::mint(&story.script, sink)?;
    Ok((Manifest::new(&story, room_id, &ids), notes(&story.script, &ids)))
}

fn notes(script: &script::Script, ids: &[EventId]) -> Vec<OriginNote> {
    let mut by_origin = vec![Vec::new(); script.recipe.servers];
    for (draft, &id) in script.drafts.iter().zip(ids) {
        by_origin[script.homes[draft.sender]].push(id);
    }
    let origins = by_origin.into_par_iter().zip(script.servers.signing_keys());
    let origins = origins.filter(|(events, _)| !events.is_empty());
    origins.map(|(events, key)| OriginNote::new(ids[0], events, key)).collect()
}
