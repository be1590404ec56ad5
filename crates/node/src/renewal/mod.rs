//! Sending a moderator's bans again when one of our users takes its power.
//!
//! State resolution judges a ban anew whenever a fork puts it in conflict, and drops it if its sender has
//! lost the power by then. Anybody can make such a fork at any time. So the user who removes or demotes a
//! moderator *renews* its bans, its ACL and its join rules: it sends them again under its own name.
//!
//! The *removal* goes first, so that no number of bans can put it off. It may undo them at once, so the
//! place where they still stand is stored before it. From that row the work goes on after a crash, and
//! from the replicas' copy after a lost disk. Nothing counts the progress: an entry that has been renewed needs no renewal.

mod before_merge;
mod choice;
mod unconfirmed;
mod view;

use std::collections::HashSet;
use std::sync::Arc;

use parking_lot::Mutex;
use roomstate_certificate::At;
use roomstate_event::{EventId, Pdu, RoomId, json};
use roomstate_protocol::{Backoff, Timers};
use roomstate_store::copied;
use roomstate_store::tables::RENEWALS;
use serde::{Deserialize, Serialize};
use tokio::sync::oneshot;
use tokio::time::{sleep, timeout};
use utoipa::ToSchema;

pub use self::before_merge::renew_before_merge;
use self::choice::{MEMBER, Removal, SETTINGS, key_of, renewal_of, was_dropped};
use self::unconfirmed::Unconfirmed;
use self::view::{Key, LEVELS, RoomView, Snapshot};
use crate::author::retries::{Turns, digest};
use crate::author::{NotSent, draft_of};
use crate::directory::Directory;
use crate::join::Joins;
use crate::member::Members;
use crate::refusals::Digest;
use crate::{Author, Draft, JobError, Records, Replicas, Stop};

/// So many entries are read and sent at once. Other jobs get their turn in between.
const BATCH: usize = 64;

/// Renews bans, as a resident or as a member. Cheap to clone.
#[derive(Clone)]
pub struct Renewals {
    directory: Directory,
    members: Members,
    author: Author,
    replicas: Replicas,
    joins: Arc<Joins>,
    records: Records,
    stop: Stop,
    /// One renewal works on a room at a time, so that a retry finds the first request's events.
    turns: Arc<Turns>,
    unconfirmed: Arc<Unconfirmed>,
}

/// How far the renewal of a moderator's bans, ACL and join rules has come.
#[derive(Clone, Copy, Default, PartialEq, Serialize, ToSchema)]
pub struct Renewed {
    /// How many were sent again.
    pub sent: usize,
    /// How many the sender may not send. A state reset can still undo those.
    pub refused: usize,
    /// Whether more are to come. The server goes on by itself, also after a restart.
    pub unfinished: bool,
}

/// A stored renewal whose removal is about to be sent. If it is dropped, the state shows whether that was.
pub struct Renewal {
    renewals: Renewals,
    row: Option<Row>,
}

#[derive(Clone, Serialize, Deserialize)]
struct Row {
    id: [u8; 16],
    room_id: RoomId,
    key: Key,
    /// The [`fingerprint`] of the request.
    request: Digest,
    before: Snapshot,
    /// Unknown until its request has succeeded.
    removal: Option<EventId>,
    /// The event that the request has made although it has failed, once that is known.
    #[serde(default)]
    left: Option<EventId>,
}

impl Renewals {
    /// Renewals that are kept in `records`, and that run until `stop`.
    pub fn new(
        directory: Directory,
        members: Members,
        author: Author,
        replicas: Replicas,
        joins: Arc<Joins>,
        records: Records,
        stop: Stop,
    ) -> Self {
        Self {
            directory,
            members,
            author,
            replicas,
            joins,
            records,
            stop,
            turns: Arc::default(),
            unconfirmed: Arc::default(),
        }
    }

    /// Goes on with the renewals that a restart has interrupted.
    pub async fn resume(self) {
        let rows = self.records.run(|records| {
            let mut rows = Vec::<Row>::new();
            records.each(RENEWALS, |_, json| rows.extend(serde_json::from_slice(json).ok()))?;
            Ok(rows)
        });
        for row in rows.await.into_iter().flatten() {
            self.start(row, Arc::default());
        }
    }

    /// Goes on with a renewal that a replica has handed back.
    pub fn restore(&self, row: &copied::Row) {
        if let Ok(row) = serde_json::from_slice(&row.value) {
            self.start(row, Arc::default());
        }
    }

    /// Stores a renewal, if a draft may take a moderator's power. Call it before sending that draft.
    pub async fn prepare(
        &self,
        room_id: &RoomId,
        draft: &Draft,
    ) -> Result<Option<Renewal>, JobError> {
        let key = (draft.event_type.clone(), draft.state_key.clone().unwrap_or_default());
        if !draft.restricts() || ![MEMBER, LEVELS].contains(&&*key.0) {
            return Ok(None);
        }
        self.author.require_own_user(&draft.sender)?;
        // Sending says what is wrong with the room, or answers a former member's retry.
        let Ok(view) = self.view(room_id) else { return Ok(None) };
        if !draft.may_take_power(&view.known_levels().await?, view.create()) {
            return Ok(None);
        }
        let (request, before) = (fingerprint(draft), view.snapshot().await?);
        let (id, room_id) = (rand::random(), room_id.clone());
        let row = Row { id, room_id, key, request, before, removal: None, left: None };
        let renewal = Renewal { renewals: self.clone(), row: Some(row.clone()) };
        self.store(row).await.map(|()| Some(renewal))
    }

    fn view(&self, room_id: &RoomId) -> Result<RoomView, JobError> {
        Ok(match self.members.in_charge(room_id) {
            Some(member) => RoomView::Member(member),
            None => RoomView::Resident(self.directory.room(room_id)?, self.author.clone()),
        })
    }

    async fn store(&self, row: Row) -> Result<(), JobError> {
        self.records
            .run(move |it| copied::put(it, RENEWALS, &row.id, &serde_json::to_vec(&row)?))
            .await
    }

    /// Sees to a row, and deletes it. The receiver hears of that.
    fn start(&self, mut row: Row, tally: Arc<Mutex<Renewed>>) -> oneshot::Receiver<()> {
        let (renewals, (done, until_done)) = (self.clone(), oneshot::channel());
        let request = row.removal.is_none().then(|| digest(&(&row.room_id, &row.key, row.request)));
        let mut has_work = request.is_none_or(|it| self.unconfirmed.begin(it));
        self.stop.spawn(async move {
            while has_work {
                renewals.renew_patiently(&mut row, &tally).await;
                has_work = request.is_some_and(|it| !renewals.unconfirmed.end(it));
            }
            let _ = renewals
                .records
                .run(move |records| copied::delete(records, RENEWALS, &row.id))
                .await;
            let _ = done.send(());
        });
        until_done
    }

    /// Tries until the renewal is done, or can never be.
    async fn renew_patiently(&self, row: &mut Row, tally: &Mutex<Renewed>) {
        let mut backoff = Backoff::new(&Timers::DEFAULT.retry);
        loop {
            let sent_before = tally.lock().sent;
            let Err(error) = self.renew(row, tally).await else { return };
            let (room, is_final) = (row.room_id.as_str(), error.retry_after().is_none());
            tracing::warn!(room, %error, is_final, "cannot renew a moderator's bans");
            if is_final {
                tally.lock().refused += 1;
                return;
            } else if tally.lock().sent > sent_before {
                backoff.reset();
            }
            let pause = backoff.fail(&mut rand::rng());
            sleep(pause).await;
        }
    }

    async fn renew(&self, row: &mut Row, tally: &Mutex<Renewed>) -> Result<(), JobError> {
        let view = self.view(&row.room_id)?;
        let id = match row.removal {
            Some(id) => Some(id),
            None => self.find_left(&view, row).await?,
        };
        let _turn = self.turns.take(digest(&row.room_id)).await;
        let Some(event) = view.events(Vec::from_iter(id)).await?.pop() else { return Ok(()) };
        let Some(removal) = Removal::of(&view, event).await? else { return Ok(()) };
        tally.lock().refused = 0;
        let mut pass = Pass {
            view: &view,
            removal: &removal,
            tally,
            handled: HashSet::new(),
            last_renewed: Vec::new(),
            is_outdated: false,
        };
        for ids in row.before.unmerged.chunks(BATCH) {
            pass.renew(view.events(ids.into()).await?).await?;
        }
        // The removal has what came after the snapshot, and may lack heads of it.
        for at in [At::Event(removal.event.id()), At::heads(row.before.heads.iter().copied())] {
            let users = view.banned_users(&at, removal.removed_user()).await?;
            let settings = SETTINGS.map(|event_type| (event_type.into(), String::new()));
            let keys = settings.into_iter().chain(users.into_iter().map(|it| (MEMBER.into(), it)));
            let keys = Vec::from_iter(keys.filter(|key| !pass.handled.contains(key)));
            let state = view.state_at(at).await?;
            for keys in keys.chunks(BATCH) {
                pass.renew(view.entries(&state, keys.into()).await?).await?;
            }
        }
        if pass.is_outdated {
            return Err(JobError::Outdated);
        }
        self.save_elsewhere(&view, &removal.event, pass.last_renewed).await
    }

    /// Has another disk save the newest renewed entry under these keys, as for any acknowledged event. An earlier
    /// pass may have made it, and have failed at that.
    async fn save_elsewhere(
        &self,
        view: &RoomView,
        removal: &Pdu,
        keys: Vec<Key>,
    ) -> Result<(), JobError> {
        if keys.is_empty() {
            return Ok(());
        }
        let mut entries = view.present_entries(keys).await?;
        entries.retain(|it| it.sender() == removal.sender());
        let Some(newest) = entries.iter().max_by_key(|it| it.depth()) else { return Ok(()) };
        match view {
            RoomView::Member(member) => Ok(member.deliver(&newest.id()).await?),
            RoomView::Resident(..) if self.replicas.save_copies_with_past(newest).await? > 0 => {
                Ok(())
            }
            RoomView::Resident(..) => self.joins.save_as_a_member_would(newest).await,
        }
    }

    /// The event of a request that has failed. It is noted, since a later one may soon take its place in the state.
    async fn find_left(&self, view: &RoomView, row: &mut Row) -> Result<Option<EventId>, JobError> {
        let entry = view.present_entries(vec![row.key.clone()]).await?.pop();
        let found = entry.filter(|it| fingerprint(&draft_of(it)) == row.request).map(|it| it.id());
        if found.is_some() && found != row.left {
            row.left = found;
            self.store(row.clone()).await?;
        }
        Ok(row.left)
    }
}

impl Renewal {
    /// Says that the request has failed after it had made this event.
    pub async fn note_left(mut self, event: EventId) -> Result<(), JobError> {
        let Some(row) = &mut self.row else { return Ok(()) };
        row.left = Some(event);
        self.renewals.store(row.clone()).await
    }

    /// Renews what the `removal` puts at risk. A long renewal goes on after this has returned.
    pub async fn run(mut self, removal: &Pdu) -> Result<Option<Renewed>, JobError> {
        let Some(row) = &mut self.row else { return Ok(None) };
        row.removal = Some(removal.id());
        let row = row.clone();
        self.renewals.store(row.clone()).await?;
        self.row = None;
        let tally = Arc::default();
        let until_done = self.renewals.start(row, Arc::clone(&tally));
        let is_done =
            matches!(timeout(Timers::DEFAULT.feed.member_patience, until_done).await, Ok(Ok(())));
        if !is_done {
            self.renewals.replicas.save_records(None).await?;
        }
        let renewed = Renewed { unfinished: !is_done, ..*tally.lock() };
        Ok(Some(renewed).filter(|it| *it != Renewed::default()))
    }
}

impl Drop for Renewal {
    fn drop(&mut self) {
        if let Some(row) = self.row.take() {
            self.renewals.start(row, Arc::default());
        }
    }
}

/// One attempt at a renewal.
struct Pass<'a> {
    view: &'a RoomView,
    removal: &'a Removal,
    tally: &'a Mutex<Renewed>,
    handled: HashSet<Key>,
    /// The keys of the last batch in which this pass, or an earlier one, has renewed anything.
    last_renewed: Vec<Key>,
    /// Whether an entry has changed before its renewal was made, so that another pass must look at it.
    is_outdated: bool,
}

impl Pass<'_> {
    /// Renews those of the `entries` from before the removal that need it.
    async fn renew(&mut self, entries: Vec<Pdu>) -> Result<(), JobError> {
        let mut entries = self.removal.endangered(self.view, entries).await?;
        entries.retain(|it| self.handled.insert(key_of(it)));
        if entries.is_empty() {
            return Ok(());
        }
        let present = self.view.present_entries(entries.iter().map(key_of).collect()).await?;
        let (mut drafts, mut blanks) = (Vec::new(), 0);
        for entry in &entries {
            let present = present.iter().find(|it| key_of(it) == key_of(entry));
            let entry = match present {
                Some(present) if present.id() == entry.id() || self.removal.endangers(present) => {
                    present
                }
                Some(present) if !was_dropped(self.view, entry, present).await? => continue,
                _ => entry,
            };
            match renewal_of(entry, present, self.removal.event.sender()) {
                Some(draft) => drafts.push(draft),
                None => blanks += 1,
            }
        }
        let count = drafts.len();
        let NotSent { refused, outdated } = self.view.send_all(drafts).await?;
        self.is_outdated |= outdated > 0;
        let is_renewed = |it: &Pdu| it.sender() == self.removal.event.sender();
        if count > refused + outdated || present.iter().any(is_renewed) {
            self.last_renewed = entries.iter().map(key_of).collect();
        }
        let mut tally = self.tally.lock();
        (tally.sent, tally.refused) =
            (tally.sent + count - refused - outdated, tally.refused + refused + blanks);
        Ok(())
    }
}

/// Tells the event of a request from another under the same key.
fn fingerprint(draft: &Draft) -> Digest {
    digest(&(&draft.sender, json::canonical(draft.content.as_bytes()).ok()))
}
