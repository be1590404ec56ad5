//! Choosing the events at which a source's state is assumed, and fetching those states.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;

use roomstate_event::{EventId, Pdu};
use roomstate_federation::ClientError;
use roomstate_node::{LiveRoom, Priority};
use roomstate_protocol::Timers;
use roomstate_room::assumed::Unchecked;
use tokio::time::Instant;

use super::forgeries::fetch_unforged_state;
use crate::RemoteHistory;
use crate::remote_state::{REST_FACTOR, is_passing, lacking};

const TIMERS: Timers = Timers::DEFAULT;
/// After so many narrow cuts with an event at which the source has no state, its extremities are the cut.
const MAX_CUTS: usize = 4;
/// The states of a full cut have at most so many entries together.
const MAX_ENTRIES: usize = 8 << 20;

/// The source's state before each of some events, oldest first.
pub(super) type States = Vec<(EventId, Arc<[EventId]>)>;

/// Where a gap is crossed.
#[derive(Default)]
pub(super) struct Cut {
    pub states: States,
    /// Events that get a state from those, and whose way to the source's extremities leads through a gap.
    pub dead_ends: HashSet<EventId>,
}

/// Chooses one room's cuts. A *full* cut has every event right after a gap, and so skips none. Any member can
/// make such events, so full cuts have a share of the room's time, and a *narrow* one takes their place beyond that.
#[derive(Default)]
pub(super) struct Cutter {
    rests_until: Option<Instant>,
}

impl Cutter {
    /// The cut below `tips`.
    pub async fn cut(
        &mut self,
        source: RemoteHistory<'_>,
        tips: Vec<Pdu>,
        copies: &mut Unchecked,
    ) -> Result<Cut, ClientError> {
        let (mut began, mut refused) = (Instant::now(), Vec::new());
        if self.rests_until.is_none_or(|it| it <= began) {
            let full = full_cut(source, &tips, copies, (&mut refused, &mut began)).await?;
            self.rests_until = Some(Instant::now() + REST_FACTOR * began.elapsed());
            if let Some(cut) = full {
                return Ok(cut);
            }
        }
        let states = narrow_cut(source, tips, copies, refused).await?;
        Ok(Cut { states, ..Cut::default() })
    }

    /// Notes that the room has refused one of the states, so that an old branch cannot keep it from going on.
    pub fn note_unusable(&mut self) {
        self.rests_until = Some(Instant::now() + TIMERS.matrix.gap_descent);
    }
}

/// Gives nothing if that takes too long or too much memory, or leaves one of the `tips` without a state. The time
/// counts from when it `began`, or from its first state.
async fn full_cut(
    source: RemoteHistory<'_>,
    tips: &[Pdu],
    copies: &mut Unchecked,
    (refused, began): (&mut Vec<EventId>, &mut Instant),
) -> Result<Option<Cut>, ClientError> {
    let from = tips.to_vec();
    let walk = move |room: &mut LiveRoom| Ok((room.ascent(&from)?, room.own_state()?.is_some()));
    let (mut ascent, has_user) = source.room.run(Priority::Bulk, walk).await?;
    let limits = &TIMERS.matrix.full_cut;
    let patience = if has_user { *limits.end() } else { *limits.start() };
    let (mut states, mut entries) = (States::new(), 0);
    let mut by_parents = HashMap::<_, Arc<[EventId]>>::new();
    while let Some(end) = ascent.next() {
        if began.elapsed() > patience || entries > MAX_ENTRIES {
            tracing::warn!(room = source.room.room_id().as_str(), from = %source.holder, "a gap ends in too many places, so some events after it are skipped");
            return Ok(None);
        }
        let state = match by_parents.get(&end.parents) {
            Some(it) if lacking(source, end.auth_events.clone(), copies).await?.is_empty() => {
                Ok(it.clone())
            }
            _ => fetch_unforged_state(source, end.id, copies).await.map(Arc::from),
        };
        match state {
            Ok(state) => {
                // The first state brings most of the events, and any cut needs one.
                if states.is_empty() {
                    *began = Instant::now();
                }
                entries += state.len();
                by_parents.insert(end.parents, state.clone());
                states.push((end.id, state));
            }
            Err(error) if is_passing(&error) => return Err(error),
            Err(_) => {
                refused.push(end.id);
                ascent.note_refused(&end);
            }
        }
    }
    refused.retain(|id| tips.iter().all(|it| it.id() != *id));
    let has_all = tips.iter().all(|it| ascent.has_reached(&it.id()));
    Ok(has_all.then(|| Cut { states, dead_ends: ascent.dead_ends() }))
}

/// The states at as few events as there are `tips`, as far down as that goes above those to be `avoided`.
pub(super) async fn narrow_cut(
    source: RemoteHistory<'_>,
    tips: Vec<Pdu>,
    copies: &mut Unchecked,
    mut avoided: Vec<EventId>,
) -> Result<States, ClientError> {
    let mut states = States::new();
    for cuts_left in (0..=MAX_CUTS).rev() {
        if cuts_left == 0 {
            avoided.extend(tips.iter().flat_map(Pdu::prev_events));
        }
        let (from, above) = (tips.clone(), avoided.clone());
        let choose = move |room: &mut LiveRoom| Ok(room.narrowest_cut(&from, &above)?);
        let cut = source.room.run(Priority::Bulk, choose).await?;
        let mut known = std::mem::take(&mut states);
        for &at in &cut {
            let state = match known.iter().position(|it| it.0 == at) {
                Some(index) => Ok(known.swap_remove(index).1),
                None => fetch_unforged_state(source, at, copies).await.map(Arc::from),
            };
            match state {
                Ok(state) => states.push((at, state)),
                Err(ClientError::Refused(it)) if it.status == 404 => avoided.push(at),
                Err(error) => return Err(error),
            }
        }
        if states.len() == cut.len() {
            return Ok(states);
        }
    }
    Err(ClientError::BadResponse("it has no state at its own forward extremities".into()))
}
