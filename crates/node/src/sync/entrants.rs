//! Letting in a stranger whose join we never saw, without letting in anything else of a stranger's.
//!
//! Such a server may be all that is left of a partition's far side, so it may bring its join's
//! ancestors. But only resolving those shows whether the join is accepted, and what a room has
//! resolved stays in it. So the ancestors are fetched into a scratch file, and resolved in a copy of the
//! history. The room gets them only if that [`Trial`] accepts the join.
//!
//! A stranger may also bring what we have *overlooked*, in the same way: an event of our own that we
//! have lost, or one of a server in the room, which that server could have brought itself. Such
//! events can show that the stranger is in the room after all. Its own can never show that.

use std::collections::{BTreeSet, HashMap};
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use roomstate_event::{EventId, Pdu, RoomId, RoomVersion, ServerName};
use roomstate_federation::now;
use roomstate_protocol::admission::{Sender, Source};
use roomstate_protocol::budget::{Account, Cost};
use roomstate_protocol::sync::Input;
use roomstate_protocol::sync::chunk::{self, Packer};
use roomstate_room::{Log, Trial};
use roomstate_store::FileLog;
use tokio::time::sleep;

use super::{Syncing, TIMERS};
use crate::intake::{self, SCREENING_TIME, weight_of};
use crate::keys::Verified;
use crate::pace::Pace;
use crate::rooms::{close_way_in, entrant, is_in_room, was_stored_here, ways_in};
use crate::{Delivery, JobError, LiveRoom, Priority, RoomHandle, errors};

/// How many strangers one room fetches from at once. Each name and each address has one of these places.
const MAX_ENTRANTS: usize = 64;
/// How many ancestors one request names.
const ASKED: usize = 10;
/// How many events go to the room at a time.
const PAGE_EVENTS: usize = 100;
/// What an event in a scratch file counts for beside its bytes, for its place in the index.
const INDEX_BYTES: usize = 256;

/// The strangers that a room is fetching from.
#[derive(Default)]
struct Entrants {
    all: Vec<Weak<Sender>>,
    /// For those whose trials have run out of time, how often they have.
    timeouts: HashMap<ServerName, u32>,
}

/// The size of each attempt's scratch file, in all rooms, with its stranger's address.
#[derive(Default)]
pub(super) struct ScratchSizes(Mutex<Vec<(Account, Weak<AtomicUsize>)>>);

/// One stranger's attempt to get in. All of its work is at that stranger's expense. It goes on for as
/// long as new ancestors come.
struct Attempt {
    syncing: Syncing,
    room: RoomHandle,
    entrant: Arc<Sender>,
    scratch_bytes: Arc<AtomicUsize>,
}

/// Events that no room has taken, in a file that disappears with this value.
struct Scratch {
    log: FileLog,
    places: HashMap<EventId, u64>,
    room: (RoomVersion, RoomId),
}

/// Fetches the ancestors of a stranger's waiting joins and invites, unless that is under way.
pub(super) async fn try_entrant(syncing: Syncing, room: RoomHandle, server: ServerName) {
    let name = server.clone();
    let Ok(Some((entrant, ways_in))) = room.run(Priority::Live, move |it| begin(it, &name)).await
    else {
        return;
    };
    Attempt::new(syncing, room, entrant).run_and_tell(ways_in).await;
}

/// Begins to fetch the ancestors of those of a stranger's `events` that we have overlooked.
pub(super) async fn try_overlooked(
    syncing: Syncing,
    room: RoomHandle,
    sender: Sender,
    events: Vec<Pdu>,
) -> Result<(), JobError> {
    let (own_key, entrant) = (syncing.client.signing_key().clone(), sender.clone());
    let sync = syncing.room(&room);
    let begin = move |room: &mut LiveRoom| {
        // After a loss, the stranger may be the only one that can end the wait.
        if !room.is_whole() || room.context.losses.outstanding_in(room.room_id()).is_empty() {
            room.require_serving()?;
        }
        // A server that is in the room here is pulled from, which needs no trial.
        if is_in_room(room, &entrant.name)? {
            return Ok(None);
        }
        // If it has us for removed, it will never ask for its own removal, so it must be offered that.
        let mut present = room.present();
        if events.iter().any(|it| present.would_shut_us_out(it))
            && present.has_had_user(&entrant.name)
        {
            sync.tell(Input::Introduced(entrant.name.clone()));
        }
        let mut overlooked = Vec::new();
        for event in events.into_iter().filter(|it| it.is_whole()) {
            let may_take = match *event.origin() == *own_key.server() {
                _ if room.position(&event.id()).is_some() || room.is_held_up(&event.id()) => false,
                true => was_stored_here(&event, &own_key),
                false => *entrant.name != *event.origin() && is_in_room(room, event.origin())?,
            };
            overlooked.extend(may_take.then_some(event));
        }
        let place = (!overlooked.is_empty()).then(|| take_place(room, entrant)).flatten();
        Ok(place.map(|entrant| (entrant, overlooked)))
    };
    let Some((entrant, events)) = room.run_as(sender, Priority::Live, begin).await? else {
        return Ok(());
    };
    let attempt = Attempt::new(syncing, room.clone(), entrant);
    room.spawn(async move {
        let events =
            Vec::from_iter(attempt.verified(events).await.into_iter().map(Verified::into_pdu));
        if !events.is_empty() {
            attempt.run_and_tell(events).await;
        }
    });
    Ok(())
}

type Begun = (Arc<Sender>, Vec<Pdu>);

fn begin(room: &mut LiveRoom, server: &ServerName) -> Result<Option<Begun>, JobError> {
    let ways_in = ways_in(room, server)?;
    let entrant = ways_in.iter().find_map(|it| entrant(room, server, &it.id()));
    Ok(entrant.and_then(|it| take_place(room, it)).map(|entrant| (entrant, ways_in)))
}

fn take_place(room: &mut LiveRoom, entrant: Sender) -> Option<Arc<Sender>> {
    let Entrants { all: others, .. } = room.lasting_slot();
    others.retain(|it| it.strong_count() > 0);
    let is_same = |other: Arc<Sender>| {
        other.name == entrant.name || other.address.is_some() && other.address == entrant.address
    };
    if others.len() >= MAX_ENTRANTS || others.iter().filter_map(Weak::upgrade).any(is_same) {
        return None;
    }
    let entrant = Arc::new(entrant);
    others.push(Arc::downgrade(&entrant));
    Some(entrant)
}

impl ScratchSizes {
    fn add(&self, entrant: &Sender) -> Arc<AtomicUsize> {
        let (mut all, size) = (self.0.lock(), Arc::default());
        all.retain(|(_, size)| size.strong_count() > 0);
        all.push((Account::scarcest(entrant), Arc::downgrade(&size)));
        size
    }

    /// Whether all files together are over the limit, and this stranger's address has more than its
    /// share. Shares by file would let one stranger crowd out others, by trying many rooms.
    fn is_too_large(&self, entrant: &Sender, limit: usize) -> bool {
        let mut held = HashMap::<_, usize>::new();
        for (account, size) in self.0.lock().iter() {
            let Some(size) = size.upgrade() else { continue };
            *held.entry(account.clone()).or_default() += size.load(Ordering::Relaxed);
        }
        let own = held.get(&Account::scarcest(entrant)).copied().unwrap_or(0);
        held.values().sum::<usize>() > limit && own * held.len() > limit
    }
}

impl Attempt {
    fn new(syncing: Syncing, room: RoomHandle, entrant: Arc<Sender>) -> Self {
        Self { scratch_bytes: syncing.scratch_sizes.add(&entrant), syncing, room, entrant }
    }

    async fn run_and_tell(&self, events: Vec<Pdu>) {
        let (outcome, server) = (self.run(events).await, &self.entrant.name);
        if let Err(error) = &outcome {
            self.syncing.context().metrics.refused_entrants.inc();
            let room = self.room.room_id().as_str();
            tracing::info!(room, %server, %error, "cannot take the ancestors of a stranger's event");
            return;
        }
        let sync = self.syncing.room(&self.room);
        sync.heard_from(server, true);
        sync.tell_partners();
    }

    async fn run(&self, ways_in: Vec<Pdu>) -> Result<(), JobError> {
        let ids = Vec::from_iter(ways_in.iter().map(Pdu::id));
        let scratch = self.fetch_ancestors(ways_in).await?;
        let (mut scratch, wanted) = self.judge(scratch, ids).await?;
        if wanted.is_empty() {
            return Err(JobError::forbidden("the state before the join rejects it"));
        }
        for ids in wanted.chunks(PAGE_EVENTS) {
            let ids = ids.to_vec();
            let read = move || {
                let events = ids.iter().map(|id| scratch.read(id)).collect::<Result<_, _>>()?;
                Ok((scratch, events))
            };
            let events;
            (scratch, events) = errors::blocking_job(read).await?;
            self.deliver(self.verified(events).await).await?;
        }
        Ok(())
    }

    /// Goes down from these events until it meets the room's on every way.
    async fn fetch_ancestors(&self, mut events: Vec<Pdu>) -> Result<Scratch, JobError> {
        let mut scratch = Scratch {
            log: FileLog::scratch_in(&self.syncing.context().settings.data).map_err(unusable)?,
            places: HashMap::new(),
            room: (self.room.version(), self.room.room_id().clone()),
        };
        // Each with the depth of a child, so that the newest sort last.
        let mut missing = BTreeSet::from_iter(events.iter().map(|it| (u64::MAX, it.id())));
        loop {
            let (entrant, before) = (self.entrant.clone(), scratch.places.len());
            let keep = move |room: &mut LiveRoom| {
                let bytes = scratch.keep(room, events, &mut missing)?;
                room.context.charge(&entrant, Cost { bytes, ..Cost::default() });
                Ok((scratch, missing, bytes))
            };
            let bytes;
            (scratch, missing, bytes) = self.in_room(keep).await?;
            self.note_growth(bytes + INDEX_BYTES * (scratch.places.len() - before))?;
            if missing.is_empty() {
                return Ok(scratch);
            } else if scratch.places.len() == before {
                return Err(JobError::not_found("the stranger lacks an ancestor"));
            }
            self.wait_for_budget().await?;
            let asked = missing.iter().rev().take(ASKED).map(|(_, id)| *id).collect();
            let fetched = self.syncing.host().fetch_unchecked_from_matrix(
                &self.room,
                &self.entrant.name,
                asked,
            );
            let verified = self.verified(fetched.await).await;
            events = verified.into_iter().map(Verified::into_pdu).collect();
        }
    }

    fn note_growth(&self, more: usize) -> Result<(), JobError> {
        self.scratch_bytes.fetch_add(more, Ordering::Relaxed);
        let limit = self.syncing.context().settings.limits.stranger_history_mib << 20;
        match self.syncing.scratch_sizes.is_too_large(&self.entrant, limit) {
            true => Err(JobError::overloaded("they take more than `limits.stranger_history_mib`")),
            false => Ok(()),
        }
    }

    /// Those of the ways in that are accepted, after their ancestors. The others are closed.
    async fn judge(
        &self,
        mut scratch: Scratch,
        ways_in: Vec<EventId>,
    ) -> Result<(Scratch, Vec<EventId>), JobError> {
        self.wait_for_budget().await?;
        // A server holds one copy of a history at a time, and never while it waits for a stranger.
        let alone = self.syncing.trials.acquire().await;
        let name = self.entrant.name.clone();
        let copy = move |room: &mut LiveRoom| {
            let timeouts = room.lasting_slot::<Entrants>().timeouts.remove(&name).unwrap_or(0);
            Ok((Trial::of(room), timeouts))
        };
        let ((mut trial, timeouts), began) = (self.in_room(copy).await?, now().time);
        // Running out of time is no verdict, so the stranger's next trial gets twice as long.
        let patience = TIMERS.matrix.entrant_trial.saturating_mul(2_u32.saturating_pow(timeouts));
        let resolve = move || {
            let mut unresolved = ways_in.clone();
            while let Some(id) = unresolved.last() {
                if now().since(began) > patience {
                    return Ok((scratch, Vec::new(), ways_in));
                }
                match trial.add(&scratch.read(id)?)? {
                    Some(ancestor) => unresolved.push(ancestor),
                    None => _ = unresolved.pop(),
                }
            }
            let (accepted, rejected): (Vec<_>, _) =
                ways_in.into_iter().partition(|id| trial.is_accepted(id));
            Ok((scratch, trial.added_for(&accepted), rejected))
        };
        let outcome = errors::blocking_job(move || Pace::Polite.run(resolve)).await;
        self.syncing.context().charge(&self.entrant, Cost { time: now().since(began), bytes: 0 });
        drop(alone);
        let ((scratch, wanted, rejected), name) = (outcome?, self.entrant.name.clone());
        let has_timed_out = wanted.is_empty() && now().since(began) > patience;
        let close = move |room: &mut LiveRoom| {
            let all = &mut room.lasting_slot::<Entrants>().timeouts;
            if has_timed_out && all.len() >= MAX_ENTRANTS {
                all.clear();
            }
            all.extend(has_timed_out.then(|| (name.clone(), timeouts + 1)));
            rejected.into_iter().for_each(|id| close_way_in(room, &name, id));
            Ok(())
        };
        self.room.run_admitted(Priority::Live, close).await?;
        Ok((scratch, wanted))
    }

    async fn deliver(&self, events: Vec<Verified>) -> Result<(), JobError> {
        loop {
            self.wait_for_budget().await?;
            let delivery = Delivery::tried(Source::Fetched(Sender::clone(&self.entrant)));
            let outcomes = intake::deliver(&self.room, delivery, Priority::Bulk, events.clone());
            let Some(error) = outcomes.await?.into_iter().find_map(Result::err) else {
                return Ok(());
            };
            sleep(error.retry_after().ok_or(error)?).await;
        }
    }

    async fn verified(&self, events: Vec<Pdu>) -> Vec<Verified> {
        let weight: usize = events.iter().map(|event| weight_of(event.size_bytes())).sum();
        let cost = Cost { time: SCREENING_TIME * weight as u32, bytes: 0 };
        self.syncing.context().charge(&self.entrant, cost);
        self.syncing.keep_verified(self.room.keys(), events, &self.entrant.name, Pace::Full).await
    }

    async fn in_room<T: Send + 'static>(
        &self,
        job: impl FnOnce(&mut LiveRoom) -> Result<T, JobError> + Send + 'static,
    ) -> Result<T, JobError> {
        let entrant = Sender::clone(&self.entrant);
        self.room.run_admitted_as(Some(entrant), Priority::Backlog, 1, job).await
    }

    async fn wait_for_budget(&self) -> Result<(), JobError> {
        while let Err(error) = self.syncing.context().check_budget(&self.entrant) {
            sleep(error.retry_after().ok_or(error)?).await;
        }
        Ok(())
    }
}

impl Scratch {
    /// Keeps those of the events that are `missing` or lead on from there, and that the room lacks.
    /// Returns their size.
    fn keep(
        &mut self,
        room: &LiveRoom,
        events: Vec<Pdu>,
        missing: &mut BTreeSet<(u64, EventId)>,
    ) -> Result<usize, JobError> {
        let mut by_id: HashMap<_, _> = events.into_iter().map(|it| (it.id(), it)).collect();
        let came = missing.extract_if(.., |(_, id)| by_id.contains_key(id));
        let (mut unvisited, mut bytes) = (Vec::from_iter(came), 0);
        while let Some((depth, id)) = unvisited.pop() {
            if room.position(&id).is_some() || self.places.contains_key(&id) {
                continue;
            }
            let Some(event) = by_id.remove(&id) else {
                missing.insert((depth, id));
                continue;
            };
            let cited = event.prev_events().iter().chain(event.auth_events());
            unvisited.extend(cited.map(|id| (event.depth(), *id)));
            let mut packer = Packer::default();
            packer.push(&event);
            bytes += packer.size();
            self.places.insert(id, self.log.append(&packer.finish()).map_err(unusable)?);
        }
        Ok(bytes)
    }

    fn read(&mut self, id: &EventId) -> Result<Pdu, JobError> {
        let mut record = Vec::new();
        let place = self.places.get(id).ok_or_else(|| unusable("an event is missing"))?;
        self.log.read(*place, &mut record).map_err(unusable)?;
        let events = chunk::unpack(&record, self.room.0, &self.room.1).map_err(unusable)?;
        events.into_iter().next().ok_or_else(|| unusable("a record is empty"))
    }
}

/// A failure of the scratch file is none of the room's own storage.
fn unusable(error: impl std::fmt::Display) -> JobError {
    JobError::unavailable(format!("the scratch file: {error}"))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_stranger_that_tries_many_rooms_has_one_share_of_the_scratch_files() {
        let sizes = ScratchSizes::default();
        let [hostile, honest] =
            [1, 2].map(|it| Sender { name: "any".into(), address: Some([it; 4].into()) });
        let files = [[(&hostile, 9); 10].as_slice(), &[(&honest, 40)]].concat();
        let _open = Vec::from_iter(files.into_iter().map(|(entrant, bytes)| {
            let size = sizes.add(entrant);
            size.store(bytes, Ordering::Relaxed);
            size
        }));
        assert_eq!([&hostile, &honest].map(|it| sizes.is_too_large(it, 100)), [true, false]);
    }
}
