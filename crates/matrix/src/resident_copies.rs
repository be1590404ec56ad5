//! Taking the events of a source's state from roomstate residents, so that the source gives only their IDs.
//!
//! An ID vouches for an event's content, but not for its signatures. So a room that judges a source's entries by
//! their signatures asks nobody, and a resident that the operator has not chosen is believed only about
//! memberships that restrict nobody.

use futures::{StreamExt, stream};
use roomstate_event::{EventId, Pdu, ServerName};
use roomstate_federation::ClientError;
use roomstate_node::rooms::restricts;
use roomstate_node::{JobError, LiveRoom, Priority};
use roomstate_protocol::Timers;
use roomstate_protocol::sync::chunk::MAX_EVENTS;
use roomstate_room::assumed::Unchecked;
use tokio::time::sleep;

use crate::{MEMBER, RemoteHistory};

/// Nothing says what a server runs. So many are asked for a few events, and so many that have them are used.
const MAX_PROBED: usize = 256;
const PROBED_AT_ONCE: usize = 32;
const SAMPLE: usize = 16;
const MAX_USED: usize = 3;
const CHUNKS_AT_ONCE: usize = 2;

/// Adds what other residents have of the `wanted` events to `copies`, and leaves only the rest wanted.
pub(crate) async fn fetch_from_residents(
    source: RemoteHistory<'_>,
    wanted: &mut Vec<EventId>,
    copies: &mut Unchecked,
) -> Result<(), JobError> {
    let RemoteHistory { matrix, room, .. } = source;
    let has_present = |room: &mut LiveRoom| Ok(room.own_state()?.is_some());
    if wanted.is_empty() || room.run(Priority::Bulk, has_present).await? {
        return Ok(());
    }
    let settings = &matrix.rooms.context().settings;
    let chosen = [settings.replica_names(), settings.witnesses.servers.clone()].concat();
    for name in find_residents(source, &chosen, &wanted[..SAMPLE.min(wanted.len())]).await {
        let is_believed =
            |it: &Pdu| chosen.contains(&name) || it.event_type() == MEMBER && !restricts(it);
        let ask = |ids: Vec<EventId>| {
            let name = &name;
            async move { (ids.len(), matrix.sync.copies_of(room, name, &ids).await) }
        };
        let chunks = Vec::from_iter(wanted.chunks(MAX_EVENTS).map(Vec::from));
        let (mut answers, mut doubted) =
            (stream::iter(chunks).map(ask).buffer_unordered(CHUNKS_AT_ONCE), Vec::new());
        while let Some((asked, Ok(events))) = answers.next().await {
            // IDs are in no order, so one chunk shows whether it has much of the state.
            let has_much = 2 * events.len() >= asked;
            for event in events.into_iter().filter(Pdu::is_whole) {
                match is_believed(&event) {
                    true => drop(copies.insert(event.id(), event)),
                    false => doubted.push(event),
                }
            }
            if !has_much {
                break;
            }
        }
        let signed = matrix.sync.keep_signed(doubted, &name).await;
        copies.extend(signed.into_iter().map(|it| (it.id(), it)));
        wanted.retain(|id| !copies.contains_key(id));
        tracing::info!(room = room.room_id().as_str(), from = %name, lacking = wanted.len(), "took a state's events from a resident");
    }
    Ok(())
}

/// The first servers that give some of a `sample`: of the `chosen` ones, of those that we have heard, and of those
/// that our join has learnt of.
async fn find_residents(
    RemoteHistory { matrix, room, holder }: RemoteHistory<'_>,
    chosen: &[ServerName],
    sample: &[EventId],
) -> Vec<ServerName> {
    let join = matrix.joins.get(room.room_id()).ok().and_then(|it| it.saved());
    let heard = matrix.sync.room(room).last_heard(PROBED_AT_ONCE);
    let mut names = Vec::new();
    for name in
        chosen.iter().cloned().chain(heard).chain(join.into_iter().flat_map(|it| it.holders))
    {
        if names.len() < MAX_PROBED
            && name != *holder
            && name != matrix.name()
            && !names.contains(&name)
        {
            names.push(name);
        }
    }
    let probe = |name: ServerName| async move {
        loop {
            match matrix.sync.copies_of(room, &name, sample).await {
                // Our join has yet to reach it.
                Err(ClientError::Refused(it)) if it.errcode == "M_FORBIDDEN" => {
                    sleep(Timers::DEFAULT.sync.sync_pause).await
                }
                copies => return copies.is_ok_and(|it| !it.is_empty()).then_some(name),
            }
        }
    };
    let found = stream::iter(names).map(probe).buffer_unordered(PROBED_AT_ONCE);
    let found = found.take_until(sleep(Timers::DEFAULT.sync.sync_request));
    found.filter_map(std::future::ready).take(MAX_USED).collect().await
}
