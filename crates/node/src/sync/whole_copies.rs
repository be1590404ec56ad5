//! Fetching the content of events that came redacted, although no redaction explains that.
//!
//! Anybody who relays an event can redact it, and Synapse redacts even state events when its history
//! visibility hides them. Each round asks some residents in turn, until one has the content. Between the
//! rounds, a resident is asked as soon as it is back. Matrix servers may take minutes to answer, so they
//! are asked beside all that, for what the residents have not given.

use std::cmp::Reverse;
use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;

use rand::seq::{IndexedRandom, SliceRandom};
use roomstate_event::{EventId, ServerName, server_of};
use roomstate_protocol::Backoff;
use roomstate_protocol::sync::Progress;
use roomstate_room::Position;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep_until, timeout_at};

use super::missing::{ASKED, Holder, fetch, some_of};
use super::room::{MAX_HOLDERS, RoomSync};
use super::{Syncing, TIMERS};
use crate::rooms::{join_contacts, role_as_source};
use crate::{JobError, LiveRoom, Priority, RoomHandle};

/// For how many events one job finds out whether the history visibility hides them from us.
const SORTED_AT_ONCE: usize = 256;
/// How many residents are told apart from the Matrix servers in a room.
pub(super) const KNOWN_RESIDENTS: usize = 4096;

/// The redacted copies whose content other servers would give us.
#[derive(Default)]
struct Wanted {
    searched: Position,
    /// How often each has been asked for, by [`Lane`].
    tries: BTreeMap<Position, [u32; 3]>,
}

/// Who is asked. Each lane counts its own tries, so that none uses up an event's turn in another.
#[derive(Clone, Copy, PartialEq)]
enum Lane {
    Residents,
    Returned,
    Matrix,
}

/// The residents that served the room when they last answered, each with the epoch of its log.
#[derive(Default)]
struct Serving(BTreeMap<ServerName, u32>);

/// What one round asks for.
struct Round {
    ids: Vec<EventId>,
    /// Whether some of them have never been asked for.
    has_news: bool,
    /// Those that are entries of the present state, and for which a whole state is worth reading.
    entries: Vec<EventId>,
}

pub(super) async fn keep_fetching(syncing: Syncing, sync: Arc<RoomSync>) {
    let round_ended = Notify::new();
    let ask_matrix_servers = async {
        loop {
            round_ended.notified().await;
            let names = || sync.matrix_holders.names.lock().clone().into();
            let _ = Box::pin(mend(&syncing, &sync, Lane::Matrix, names)).await;
        }
    };
    tokio::select! {
        biased;
        () = keep_asking_residents(&syncing, &sync, &round_ended) => {}
        () = ask_matrix_servers => {}
    }
}

/// How far the log's redacted copies have been asked for on behalf of readers.
#[derive(Default)]
struct AskedForReaders(Position);

impl Syncing {
    /// Asks residents now for the content that a room lacks. Each copy holds readers up only once, and briefly.
    pub async fn fetch_for_readers(&self, room: &RoomHandle) -> Result<(), JobError> {
        let (sync, deadline) =
            (self.room(room), Instant::now() + TIMERS.answers.whole_state_patience);
        while Instant::now() < deadline {
            let find = |room: &mut LiveRoom| {
                let (first, mut ids) = (room.slot::<AskedForReaders>().0.0, Vec::new());
                let blanks = Vec::from_iter(room.lacking_content_from(first).take(ASKED));
                for &event in &blanks {
                    ids.extend(
                        (!room.present().is_hidden_from_us(event)?).then(|| room.id_at(event)),
                    );
                }
                Ok(blanks.last().map(|&last| (ids, last + 1)))
            };
            let Some((ids, end)) = room.run(Priority::Live, find).await? else { break };
            let holders = sync.residents(MAX_HOLDERS).into_iter().map(Holder::Roomstate).collect();
            let _ = timeout_at(deadline, ask_in_turn(self, &sync, holders, ids)).await;
            let note = move |room: &mut LiveRoom| {
                let (AskedForReaders(asked), _) = room.slot();
                *asked = end.max(*asked);
                Ok(())
            };
            room.run(Priority::Live, note).await?;
        }
        Ok(())
    }
}

/// Returns the events that none of the holders has given whole.
async fn ask_in_turn(
    syncing: &Syncing,
    sync: &RoomSync,
    holders: Vec<Holder>,
    mut ids: Vec<EventId>,
) -> Result<Vec<EventId>, JobError> {
    for holder in holders {
        if !ids.is_empty() {
            fetch(syncing, sync, &holder, ids.clone()).await;
            ids = still_blank(sync, ids).await?;
        }
    }
    Ok(ids)
}

/// The events of which a room has only redacted copies, with the acknowledged ones that wait.
pub(super) async fn all_redacted(room: &RoomHandle) -> Result<Vec<EventId>, JobError> {
    let list = |room: &mut LiveRoom| {
        Ok((Vec::from_iter(room.redacted()), Vec::from_iter(room.acknowledged_waiting())))
    };
    let (mut redacted, waiting) = room.run(Priority::Bulk, list).await?;
    for ids in waiting.chunks(SORTED_AT_ONCE).map(<[_]>::to_vec) {
        let find = move |room: &mut LiveRoom| {
            let mut found = Vec::new();
            for id in ids {
                found.extend(room.event(&id)?.filter(|it| !it.is_whole()).map(|_| id));
            }
            Ok(found)
        };
        redacted.extend(room.run(Priority::Bulk, find).await?);
    }
    Ok(redacted)
}

/// Looks at the room only after it has changed, and less often while no whole copy turns up.
async fn keep_asking_residents(syncing: &Syncing, sync: &RoomSync, round_ended: &Notify) {
    let (mut summary, mut backoff) = (sync.room.watch(), Backoff::new(&TIMERS.sync.whole_copies));
    let (mut has_blanks, mut serving) = (false, Serving::default());
    summary.mark_changed();
    while has_blanks || summary.changed().await.is_ok() {
        let next_round = Instant::now() + backoff.fail(&mut rand::rng());
        if has_blanks {
            let _ = timeout_at(next_round, ask_returning(syncing, sync, &mut serving)).await;
        }
        sleep_until(next_round).await;
        summary.mark_unchanged();
        let count = |room: &mut LiveRoom| Ok(room.redacted().len());
        has_blanks = !matches!(sync.room.run_admitted(Priority::Bulk, count).await, Ok(0));
        if !has_blanks {
            backoff.reset();
            continue;
        }
        serving.update(sync);
        if matches!(ask_residents(syncing, sync).await, Ok(true)) {
            backoff.reset();
        }
        round_ended.notify_one();
    }
}

/// Says whether there was anything new to ask for.
async fn ask_residents(syncing: &Syncing, sync: &RoomSync) -> Result<bool, JobError> {
    let sort = |room: &mut LiveRoom| room.with_slot(Wanted::search);
    while !sync.room.run_admitted(Priority::Bulk, sort).await? {}
    let had_news = mend(syncing, sync, Lane::Residents, || sync.residents(MAX_HOLDERS)).await?;
    // What the history visibility hides from us, a replica may have been allowed to see.
    let replica = syncing.context().settings.replica_names().choose(&mut rand::rng()).cloned();
    if let Some(replica) = replica {
        let ids = sync.room.run(Priority::Bulk, |room| Ok(some_of(room.redacted()))).await?;
        fetch(syncing, sync, &Holder::Roomstate(replica), ids).await;
    }
    Ok(had_news)
}

/// Asks the next few residents that are back. Any can pretend to be, as often as it likes.
async fn ask_returning(syncing: &Syncing, sync: &RoomSync, serving: &mut Serving) {
    let mut left = MAX_HOLDERS;
    while left > 0 {
        sync.synced.notified().await;
        for name in serving.update(sync).into_iter().take(left) {
            let _ = mend(syncing, sync, Lane::Returned, || vec![name.clone()]).await;
            left -= 1;
        }
    }
}

/// Asks the `holders` in turn, for as long as that is of use. Says whether there was anything new to ask for.
async fn mend(
    syncing: &Syncing,
    sync: &RoomSync,
    lane: Lane,
    holders: impl Fn() -> Vec<ServerName>,
) -> Result<bool, JobError> {
    let holder = if lane == Lane::Matrix { Holder::Matrix } else { Holder::Roomstate };
    let mut had_news = false;
    loop {
        let choose = move |room: &mut LiveRoom| {
            room.with_slot(|wanted: &mut Wanted, room| wanted.next_round(room, lane))
        };
        let Round { mut ids, has_news, entries } = sync.room.run(Priority::Bulk, choose).await?;
        let asked = ids.len();
        had_news |= has_news;
        ids = ask_in_turn(syncing, sync, holders().into_iter().map(holder).collect(), ids).await?;
        if lane == Lane::Matrix {
            ask_for_state(syncing, sync, entries).await?;
        }
        if 2 * ids.len() >= asked {
            return Ok(had_news);
        }
    }
}

/// Synapse gives a state event from before our join whole only as a part of a state.
async fn ask_for_state(
    syncing: &Syncing,
    sync: &RoomSync,
    entries: Vec<EventId>,
) -> Result<(), JobError> {
    if still_blank(sync, entries).await?.is_empty() {
        return Ok(());
    }
    let residents = sync.residents(KNOWN_RESIDENTS);
    let choose = move |room: &mut LiveRoom| {
        Ok((room.present().parents()?.last().copied(), matrix_servers(room, &residents)?))
    };
    let (Some(at), servers) = sync.room.run(Priority::Bulk, choose).await? else { return Ok(()) };
    for server in servers {
        if syncing.host().mend_from_matrix_state(&sync.room, &server, at).await {
            break;
        }
    }
    Ok(())
}

/// Some servers in the room that are not known to be `residents`, in a random order.
fn matrix_servers(
    room: &mut LiveRoom,
    residents: &[ServerName],
) -> Result<Vec<ServerName>, JobError> {
    let (state, own_name) = (room.present().state()?, room.context.settings.name.clone());
    let mut servers = room.joined_servers(state);
    servers.shuffle(&mut rand::rng());
    servers.truncate(MAX_HOLDERS);
    let chosen = join_contacts(room).filter(|(_, is_chosen)| *is_chosen);
    servers.extend(chosen.map(|(name, _)| name.clone()));
    servers.retain(|name| *name != own_name && !residents.contains(name));
    servers.retain(|name| role_as_source(room, name).is_ok_and(|role| !role.is_stranger()));
    Ok(servers)
}

async fn still_blank(sync: &RoomSync, mut ids: Vec<EventId>) -> Result<Vec<EventId>, JobError> {
    let keep = move |room: &mut LiveRoom| {
        ids.retain(|id| room.position(id).is_some_and(|it| room.lacks_content_at(it)));
        Ok(ids)
    };
    sync.room.run(Priority::Bulk, keep).await
}

impl Serving {
    /// Returns those that are back since the last call: from a silence, a restart or catching up.
    fn update(&mut self, sync: &RoomSync) -> Vec<ServerName> {
        let before = std::mem::take(&mut self.0);
        let contacts = sync.machine.lock().contacts().progress();
        self.0.extend(contacts.into_iter().filter_map(|(name, progress)| match progress {
            Progress::UpToDate(theirs) => theirs.caught_up.then_some((name, theirs.log.epoch)),
            Progress::Unfinished => before.get(&name).map(|epoch| (name, *epoch)),
            Progress::Silent | Progress::Refused => None,
        }));
        let returned = self.0.iter().filter(|(name, epoch)| before.get(*name) != Some(epoch));
        returned.map(|(name, _)| name.clone()).collect()
    }
}

impl Wanted {
    /// Takes note of some more redacted copies, and says whether that was all.
    fn search(&mut self, room: &mut LiveRoom) -> Result<bool, JobError> {
        let new = Vec::from_iter(room.lacking_content_from(self.searched).take(SORTED_AT_ONCE));
        for &event in &new {
            if !room.present().is_hidden_from_us(event)? {
                self.tries.insert(event, Default::default());
            }
            self.searched = event + 1;
        }
        Ok(new.len() < SORTED_AT_ONCE)
    }

    /// State events come first, and then those that have been asked for least, the newest first.
    /// Their origins take turns, so that a server's own events that nobody has whole do not stand in
    /// the way of the honest ones that it has redacted.
    fn next_round(&mut self, room: &mut LiveRoom, lane: Lane) -> Result<Round, JobError> {
        self.tries.retain(|&event, _| room.lacks_content_at(event));
        let mut events = Vec::from_iter(self.tries.keys().copied());
        events.sort_by_key(|&it| {
            (self.tries[&it][lane as usize], room.key_at(it).is_none(), Reverse(it))
        });
        let mut counts = HashMap::<_, usize>::new();
        let mut turns = Vec::from_iter(events.into_iter().map(|event| {
            let count = counts.entry(server_of(room.sender_at(event))).or_default();
            *count += 1;
            (*count, event)
        }));
        turns.sort_by_key(|(turn, _)| *turn);

        let state = room.present().state()?;
        let mut round = Round { ids: Vec::new(), has_news: false, entries: Vec::new() };
        for (_, event) in turns.into_iter().take(ASKED) {
            let (id, tries) =
                (room.id_at(event), &mut self.tries.entry(event).or_default()[lane as usize]);
            *tries += 1;
            round.ids.push(id);
            round.has_news |= *tries == 1;
            // A state is large, and Synapse may have obeyed a redaction that we have not. An
            // unchecked copy has come with a state.
            if tries.is_power_of_two()
                && room.is_entry_of(state, event)
                && !room.is_unverified_at(event)?
            {
                round.entries.push(id);
            }
        }
        Ok(round)
    }
}
