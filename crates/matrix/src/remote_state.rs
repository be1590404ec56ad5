//! Fetching another server's state before an event, with the events of it that the room lacks.

use futures::{StreamExt, stream};
use roomstate_event::{EventId, Pdu};
use roomstate_federation::ClientError;
use roomstate_node::{LiveRoom, Priority};
use roomstate_room::SERVER_ACL;
use roomstate_room::assumed::Unchecked;

use crate::resident_copies::fetch_from_residents;
use crate::{MEMBER, RemoteHistory};

/// After its work on a gap, a room rests this many times as long as that took. Any member can make gaps.
pub(super) const REST_FACTOR: u32 = 10;
/// A state with more entries than this is large.
pub(super) const LARGE_STATE: usize = 20_000;
/// Up to so many events are fetched one by one. Matrix has no request for a part of a state.
const MAX_FETCHED_SINGLY: usize = 64;
/// More are in a large room, since a request takes Synapse about as long as so many entries of a whole state.
const ENTRIES_PER_REQUEST: usize = 256;
const MAX_FETCHED_AT_ONCE: usize = 8;
/// A state without its entry of such a type would let in or show more than the real one.
const INDISPENSABLE: [&str; 5] = [
    "m.room.create",
    "m.room.power_levels",
    "m.room.join_rules",
    "m.room.history_visibility",
    SERVER_ACL,
];

/// The IDs of the state before `at`. What the room lacks of it, and of the auth chains, joins `copies`.
pub(super) async fn fetch_state(
    source: RemoteHistory<'_>,
    at: EventId,
    copies: &mut Unchecked,
) -> Result<Vec<EventId>, ClientError> {
    let [state, chain] = source.state_ids(at).await?;
    if !state.contains(&source.room.create().id()) {
        return Err(ClientError::BadResponse("its state lacks the room's create event".into()));
    }
    let mut wanted = lacking(source, [&state[..], &chain].concat(), copies).await?;
    let most_singly = most_fetched_singly(state.len());
    if wanted.len() > most_singly && state.len() > LARGE_STATE {
        fetch_from_residents(source, &mut wanted, copies).await?;
    }
    let mut has_all = wanted.len() <= most_singly;
    let singly = stream::iter(if has_all { wanted.clone() } else { Vec::new() });
    let mut singly = singly.map(|id| fetch_one(source, id)).buffered(MAX_FETCHED_AT_ONCE);
    while let Some(copy) = singly.next().await {
        // Synapse redacts single events that its history visibility hides, but never a state. A membership's
        // details are not worth a large one.
        has_all &= copy.as_ref().is_some_and(|it| {
            it.is_whole() || state.len() > LARGE_STATE && it.event_type() == MEMBER
        });
        copies.extend(copy.map(|it| (it.id(), it)));
    }
    if !has_all {
        let is_wanted = |id: &EventId| wanted.binary_search(id).is_ok();
        let unreadable = source.read_state(at, is_wanted, copies).await?;
        let dispensable =
            unreadable.iter().flatten().filter(|it| !INDISPENSABLE.contains(&it.as_str()));
        if lacking(source, state.clone(), copies).await?.len() > dispensable.count() {
            return Err(ClientError::BadResponse("an entry of its state cannot be read".into()));
        }
    }
    let waiting = source.room.run(Priority::Bulk, move |room| Ok(room.event(&at)?)).await?;
    let cited = waiting.as_ref().or(copies.get(&at)).map(|it| it.auth_events().to_vec());
    if !lacking(source, cited.unwrap_or_default(), copies).await?.is_empty() {
        for event in source.auth_chain(at).await? {
            copies.entry(event.id()).or_insert(event);
        }
    }
    Ok(state)
}

/// Up to how many events are fetched one by one, of a state with so many entries.
pub(super) fn most_fetched_singly(entries: usize) -> usize {
    MAX_FETCHED_SINGLY.max(entries / ENTRIES_PER_REQUEST)
}

/// The source's copy of an event, if it gives one that can be read.
pub(super) async fn fetch_one(source: RemoteHistory<'_>, id: EventId) -> Option<Pdu> {
    source.event(id).await.ok()?.into_iter().find(|it| it.id() == id)
}

/// Whether an error says nothing of what the source has.
pub(super) fn is_passing(error: &ClientError) -> bool {
    match error {
        ClientError::Refused(it) => matches!(it.status.as_u16(), 429 | 502..),
        ClientError::BadResponse(_) => false,
        _ => true,
    }
}

/// Those of the events that neither the room nor `copies` has, in order.
pub(super) async fn lacking(
    source: RemoteHistory<'_>,
    mut ids: Vec<EventId>,
    copies: &Unchecked,
) -> Result<Vec<EventId>, ClientError> {
    ids.retain(|id| !copies.contains_key(id));
    let keep_lacking = move |room: &mut LiveRoom| {
        ids.retain(|id| !room.holds(id));
        ids.sort_unstable();
        ids.dedup();
        Ok(ids)
    };
    Ok(source.room.run(Priority::Bulk, keep_lacking).await?)
}
