//! Which of two sides is wrong about an event whose parents they agree on.
//!
//! Neither is believed. This program takes the one step itself, from the seals that both have, on a
//! certificate from either.

use anyhow::{Context, Result};
use base64::prelude::{BASE64_STANDARD, Engine};
use roomstate_certificate::{At, Checkpoint, Link, Trust, verify};
use roomstate_event::json::Raw;
use roomstate_event::{EventId, Keys, RoomId, RoomVersion};
use roomstate_node::room_path;
use serde_json::Value;

use crate::api::Api;
use crate::output::tell;
use crate::source::Source;

/// The seal that the event should have, unless neither side gives a certificate that holds.
pub fn right_seal(
    sources: &mut [Source; 2],
    id: EventId,
    version: RoomVersion,
) -> Result<Option<String>> {
    // An export has just been resolved by this program.
    if let Some(export) = sources.iter_mut().find(|source| matches!(source, Source::File(_))) {
        return Ok(export.seals(&[id])?.pop().flatten());
    }
    let agreed = parents(&mut sources[0], id, version)?;
    for source in sources {
        let Source::Server(api, room) = source else { continue };
        match take_step(api, room, id, &agreed) {
            Ok(seal) => return Ok(Some(seal)),
            Err(error) => tell(format_args!("{} does not prove its step: {error:#}", api.url())),
        }
    }
    Ok(None)
}

fn parents(source: &mut Source, id: EventId, version: RoomVersion) -> Result<Checkpoint> {
    let event = source.event(&id, version)?.context("an event has gone")?;
    let mut ids = [event.prev_events(), event.auth_events()].concat();
    ids.sort_unstable();
    ids.dedup();
    let link = |(&id, seal): (_, Option<String>)| Some(Link { id, seal: seal?.parse().ok()? });
    let seals = ids.iter().zip(source.seals(&ids)?).map(link).collect::<Option<_>>();
    let create = source.page(0..1, false)?[0].0;
    Ok(Checkpoint { create, seals: seals.context("a resolved event's parent has no seal")? })
}

fn take_step(api: &Api, room: &RoomId, id: EventId, agreed: &Checkpoint) -> Result<String> {
    let since = Vec::from_iter(agreed.seals.iter().map(|link| link.id.to_string())).join(",");
    let answer: Value = api.get(&room_path(room, &format!("state/{id}?since={since}")))?;
    let certificate = answer["certificate"].as_str().context("it gives no certificate")?;
    // The keys only show who sent the event, which both sides have admitted anyway.
    let keys = Keys::from_json(api.get::<Raw>("/_roomstate/v1/keys")?.get().as_bytes())?;
    let at = At::Event(id);
    let trust = Trust { checkpoint: Some(agreed), ..Trust::new(&at, &keys) };
    let verified = verify(&BASE64_STANDARD.decode(certificate)?, trust)?;
    let link = verified.seals.iter().find(|link| link.id == id);
    Ok(link.context("its certificate gives no seal")?.seal.to_string())
}
