//! Following a room's *source* across the gaps in its history.
//!
//! Only that server's forward extremities start anything, and no other server is asked for a state.
//! `docs/operators/assumed.md` has the whole picture.

mod choosing;
mod crossing;
mod cuts;
mod forgeries;
mod own_events;
mod returning;

use std::time::Duration;

use roomstate_event::{EventId, ServerName};
use roomstate_federation::{ClientError, now};
use roomstate_node::join::Stage;
use roomstate_node::rooms::{Claim, Sign, idle, is_stuck, leave_behind, note_sign};
use roomstate_node::sync::users_to_ask_for;
use roomstate_node::{JobError, LiveRoom, Priority, RoomHandle, Source};
use roomstate_protocol::hearing::Reply;
use roomstate_protocol::{Backoff, Timers};
use roomstate_room::{Answer, Position};
use tokio::time::{Instant, sleep, timeout};

pub use self::choosing::choose_sources;
use self::choosing::{extremities, first_extremities};
use self::crossing::cross;
use self::cuts::Cutter;
pub use self::own_events::{has_undelivered_setting, stranded_beside};
pub(super) use self::returning::keep_returning;
use super::backfill::ancestry;
use super::gaps::fetch_missing;
use super::outbox::queue::{senders_behind_gaps, unconfirmed_entries};
use super::remote_state::{REST_FACTOR, is_passing};
use super::{Matrix, RemoteHistory};

const TIMERS: Timers = Timers::DEFAULT;
/// A key is waited for this many times as long as an event, since its own server may have to time out first.
const KEY_PATIENCE_FACTOR: u32 = 3;

/// One look at a source.
struct Round<'a> {
    history: RemoteHistory<'a>,
    /// Joined users of ours, without which a Matrix server tells us nothing.
    users: &'a [String],
    cutter: &'a mut Cutter,
    /// The time that went into assuming.
    took: &'a mut Duration,
}

/// How far the past of some events has come. It stays the same once nothing more comes.
#[derive(PartialEq)]
struct Progress {
    /// Those of them, or of their ancestors, that are not here.
    missing: Vec<EventId>,
    /// How many of their ancestors wait, since `missing` names only a few. Newer events do not count, or
    /// anybody who talks would restart the patience. A room that is serving counts none.
    waiting: usize,
}

/// Runs for as long as the room is loaded, if it may have a source.
pub(super) async fn keep_following(matrix: Matrix, room: RoomHandle) {
    let assume = &matrix.rooms.context().settings.assume;
    if assume.from.is_empty() && (!assume.administrators || room.keys().names_notaries()) {
        return;
    }
    let (mut backoff, mut summary) = (Backoff::new(&TIMERS.matrix.gap_rounds), room.watch());
    let mut cutter = Cutter::default();
    loop {
        let (waiting, mut took) = (room.summary().waiting, Duration::ZERO);
        let (sources, users) = sources_to_ask(&matrix, &room).await.unwrap_or_default();
        let mut clear_until = now().time;
        for holder in &sources {
            let history = RemoteHistory { matrix: &matrix, room: &room, holder };
            match (Round { history, users: &users, cutter: &mut cutter, took: &mut took })
                .run()
                .await
            {
                Ok(()) => {
                    clear_until = now().time;
                    break;
                }
                Err(error) => {
                    tracing::info!(room = room.room_id().as_str(), %holder, %error, "cannot follow a source")
                }
            }
        }
        matrix.rooms.context().hearings.expire_obstacle(room.room_id(), clear_until);
        let waiting = waiting.min(room.summary().waiting);
        sleep(REST_FACTOR * took).await;
        idle(sleep(*TIMERS.matrix.gap_rounds.start())).await;
        let more_wait = summary.wait_for(|it| it.waiting > waiting);
        let pause = backoff.fail(&mut rand::rng());
        if idle(timeout(pause, more_wait)).await.is_ok() {
            backoff.reset();
        }
    }
}

/// The sources that are worth asking now, and users to ask for. None are if the room lacks nothing.
async fn sources_to_ask(
    matrix: &Matrix,
    room: &RoomHandle,
) -> Result<(Vec<ServerName>, Vec<String>), JobError> {
    let join = matrix.joins.get(room.room_id()).ok().and_then(|join| join.status());
    // A verified join has a whole history behind it, which must give the state that was verified.
    if join.as_ref().is_some_and(|it| matches!(it.stage, Stage::Verified | Stage::WholeState)) {
        return Ok(Default::default());
    }
    let has_parked = has_parked(matrix, room);
    let look = move |room: &mut LiveRoom| {
        let (context, mut sources) = (room.context.clone(), Vec::new());
        let lacks_some = has_parked || room.waiting_len() > 0 || is_stuck(room)?;
        for name in choose_sources(room)?.servers {
            let has_room = context.settings.is_replica(&name) || room.has_heard_of(&name);
            if lacks_some || has_room && !Claim::of(room, 0)?.caught_up {
                sources.push(name);
            }
        }
        let joining = join.filter(|_| room.require_serving().is_err() || lacks_some);
        if sources.is_empty() || room.require_serving().is_err() && joining.is_some() {
            return Ok((sources, Vec::from_iter(joining.map(|it| it.user))));
        }
        let mut users = users_to_ask_for(room)?;
        if users.is_empty() {
            users = senders_behind_gaps(room)?;
        }
        users.extend(joining.map(|it| it.user).filter(|it| !users.contains(it)));
        // In an imported room, our first join may lie beyond the gap.
        if users.is_empty() {
            users = room.users_with_waiting_join()?;
        }
        Ok((sources, users))
    };
    room.run(Priority::Bulk, look).await
}

fn has_parked(matrix: &Matrix, room: &RoomHandle) -> bool {
    !matrix.intake.parked.overview(|it| it == room.room_id(), 1, 0).is_empty()
}

impl Round<'_> {
    async fn run(self) -> Result<(), ClientError> {
        let mut asked_at = now().time;
        let (mut tips, mut are_all) = first_extremities(self.history, self.users).await?;
        let mut grace = *TIMERS.matrix.gap_rounds.start();
        let began = Instant::now();
        while let Some(settled) = self.pull_towards(tips.clone(), began).await? {
            // What it shows only from now on need not lie behind the extremities that it names next.
            let source = self.history.holder.clone();
            let look = move |room: &mut LiveRoom| unconfirmed_entries(room, &source);
            let unconfirmed = self.history.room.run(Priority::Bulk, look).await?;
            // The source has moved on during the wait.
            let earlier = tips;
            (asked_at, (tips, are_all)) =
                (now().time, extremities(self.history, self.users).await?);
            if began.elapsed() <= TIMERS.matrix.gap_descent && !self.is_gap_below(&earlier).await? {
                continue;
            }
            grace = Duration::ZERO;
            self.pull(&self.progress(&tips).await?.0).await;
            let is_joining = !self.history.room.summary().standing.is_serving();
            let outcome =
                cross(self.history, self.cutter, (&tips, are_all), (settled, unconfirmed)).await;
            // No member can cause the crossing of a join, which takes longest.
            if outcome.is_err() || !is_joining {
                *self.took += now().since(asked_at);
            }
            outcome?;
            break;
        }
        if self.skip_the_rest(tips, grace).await? && are_all {
            let RemoteHistory { matrix, room, holder } = self.history;
            let context = matrix.rooms.context();
            // A replica's extremities do not show whether it has caught up itself.
            if !self.users.is_empty() && !context.settings.is_replica(holder) {
                context.hearings.note(room.room_id(), holder, Reply::NothingNew, asked_at);
            }
        }
        Ok(())
    }

    /// Fetches the past of `tips` for as long as some of it comes, from the source or anybody else. If
    /// that leaves a gap, it returns where the room ended before the last wait.
    async fn pull_towards(
        &self,
        tips: Vec<EventId>,
        began: Instant,
    ) -> Result<Option<Position>, JobError> {
        let RemoteHistory { matrix, room, .. } = self.history;
        let mut last = self.progress(&tips).await?.0;
        while !last.missing.is_empty() {
            let is_put_off = self.pull(&last).await;
            let (looked, (pulled, settled)) = (Instant::now(), self.progress(&tips).await?);
            let is_overdue = began.elapsed() > TIMERS.matrix.gap_descent;
            let is_exhausted = pulled == last || is_overdue;
            let patience = if is_exhausted { self.patience() } else { Duration::ZERO };
            sleep(patience.max(REST_FACTOR * looked.elapsed())).await;
            last = self.progress(&tips).await?.0;
            let is_gap = is_overdue || is_exhausted && last == pulled && !is_put_off;
            if is_gap && !last.missing.is_empty() && !matrix.sync.room(room).is_transferring() {
                return Ok(Some(settled));
            }
        }
        Ok(None)
    }

    /// Whether the source answers now, and still brings nothing of the past of `tips`. That nothing came
    /// while it was failing shows no gap.
    async fn is_gap_below(&self, tips: &[EventId]) -> Result<bool, ClientError> {
        let before = self.progress(tips).await?.0;
        let asked = &before.missing[..before.missing.len().min(RemoteHistory::MAX_ASKED)];
        let RemoteHistory { matrix, holder, .. } = self.history;
        let events = match self.history.backfill(asked).await {
            Err(error) if !is_passing(&error) => Vec::new(),
            page => ancestry(asked, page?),
        };
        let source = Source::Fetched(holder.as_str().into());
        let _ = matrix.intake.submit(source, Priority::Live, events).await;
        self.pull(&before).await;
        Ok(!before.missing.is_empty() && self.progress(tips).await?.0 == before)
    }

    /// How long others get to bring what the source cannot. A room's first assumption costs it its
    /// certificates, and later ones cost nothing.
    fn patience(&self) -> Duration {
        let RemoteHistory { matrix, room, .. } = self.history;
        let first = Duration::from_secs(matrix.rooms.context().settings.assume.patience_s);
        match room.summary().has_assumptions {
            true => first.min(*TIMERS.matrix.gap_rounds.start()),
            false if has_parked(matrix, room) => first.saturating_mul(KEY_PATIENCE_FACTOR),
            false => first,
        }
    }

    /// Asks the source for what is missing, and says whether the room could not take all of it yet.
    async fn pull(&self, Progress { missing, .. }: &Progress) -> bool {
        let RemoteHistory { matrix, room, holder } = self.history;
        let mut wanted = missing.clone();
        let without_outliers = move |room: &mut LiveRoom| {
            wanted.retain(|id| !room.holds(id));
            Ok(wanted)
        };
        let Ok(wanted) = room.run(Priority::Bulk, without_outliers).await else { return true };
        let outcomes = fetch_missing(matrix.clone(), room.clone(), holder.clone(), wanted).await;
        matrix.sync.room(room).ask_for_ancestors(holder);
        outcomes.iter().any(|it| it.as_ref().is_err_and(|it| it.retry_after().is_some()))
    }

    /// Also says where the room ends.
    async fn progress(&self, tips: &[EventId]) -> Result<(Progress, Position), JobError> {
        let tips = tips.to_vec();
        let look = move |room: &mut LiveRoom| {
            let mut missing = Vec::new();
            for &id in &tips {
                match room.answer(&id)? {
                    Answer::Waiting { missing: ids } if !room.is_outlier(&id) => {
                        missing.extend(ids)
                    }
                    Answer::Unknown => missing.push(id),
                    _ => {}
                }
            }
            let is_serving = room.require_serving().is_ok();
            let waiting = if is_serving { 0 } else { room.waiting_ancestors(&tips)?.len() };
            Ok((Progress { missing, waiting }, room.end()))
        };
        self.history.room.run(Priority::Bulk, look).await
    }

    /// What still waits after `grace`, in a room that has followed the source across a gap up to
    /// `tips`, lies behind that gap or is unknown to the source. Returns whether the room has.
    async fn skip_the_rest(
        &self,
        tips: Vec<EventId>,
        grace: Duration,
    ) -> Result<bool, ClientError> {
        let RemoteHistory { matrix, room, holder } = self.history;
        let source = holder.clone();
        let list = move |room: &mut LiveRoom| {
            // What it had shown before may lie within the gap, and never resolve.
            note_sign(room, &source, Sign::Extremities(tips.clone()))?;
            let has_followed = tips
                .iter()
                .all(|id| room.position(id).is_some_and(|it| room.verdict_at(it).is_ok()))
                && room.require_sealed(&tips).is_err();
            Ok(has_followed.then(|| Vec::from_iter(room.waiting())))
        };
        let Some(waiting) = room.run(Priority::Bulk, list).await? else { return Ok(false) };
        let (parked, source) = (matrix.intake.parked.of_room(room.room_id()), holder.clone());
        sleep(grace).await;
        matrix.intake.parked.skip(&parked);
        let skip = move |room: &mut LiveRoom| {
            leave_behind(room, waiting.clone()).and_then(|()| room.skip_waiting(waiting, &source))
        };
        room.run(Priority::Bulk, skip).await?;
        Ok(true)
    }
}
