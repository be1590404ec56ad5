//! A member's own copy of the whole current state, for an operator who wants one.
//!
//! A resident names the entries that have changed. That is only a hint: each entry then comes with
//! its proof, and the copy counts once it has the state hash of the feed. Whatever is read from the
//! copy is checked against that hash again, so a damaged file costs a download and nothing else.

use std::collections::{HashMap, VecDeque};
use std::io;
use std::path::{Path as FilePath, PathBuf};
use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use roomstate_certificate::chunk::{self, Range};
use roomstate_certificate::{At, Hash, Path, RoomRef, StateIndex};
use roomstate_event::{EventId, Pdu, ServerName};
use roomstate_protocol::Backoff;
use roomstate_protocol::feed::wire::{Changes, ChangesRequest, MAX_CHANGES_BYTES, MAX_CHUNKS};
use roomstate_store::tables::{STATE_ENTRIES, STATE_MARK};
use roomstate_store::{Database, remove_if_there};
use serde::{Deserialize, Serialize};
use tokio::time::sleep;

use super::residents::Miss;
use super::{Chunk, Cursor, Inner, Member, MemberError, TIMERS, View};
use crate::blocking;

/// Earlier states can be read until this many entries have changed, so that a client can page
/// through one of them while the room moves on.
const REMEMBERED_CHANGES: usize = 20_000;
/// After this many hints have not led to the state hash, the whole state is fetched again.
const HINTS: usize = 3;
const REQUESTS_AT_ONCE: usize = 4;
const TRIES: usize = 8;

/// The state that a copy starts from, in parts. If it fails, no copy is left.
pub(crate) type Seed =
    Arc<dyn Fn(&mut dyn FnMut(Vec<Pdu>) -> io::Result<()>) -> io::Result<()> + Send + Sync>;

/// An entry's path, and its row if it exists.
type Row = (Path, Option<Vec<u8>>);

/// The copy.
pub(super) struct WholeState {
    database: Database,
    room: RoomRef,
    index: StateIndex,
    mark: Mark,
    /// What the changes since the mark have replaced.
    replaced: Vec<Row>,
    /// Earlier states, the newest last, each with the rows that the next one replaced.
    earlier: VecDeque<(Hash, Vec<Row>)>,
}

/// Which state the file holds.
#[derive(Clone, Serialize, Deserialize)]
struct Mark {
    heads: Vec<EventId>,
    state_hash: [u8; 32],
    /// How far the timeline has been searched for redactions: its epoch, and a position.
    timeline: (u32, u64),
}

type Shared = Arc<Mutex<WholeState>>;

impl Member {
    /// Keeps a copy of the current state in a file. `seed` is the state after `heads`.
    pub async fn keep_whole_state(&self, file: PathBuf, heads: Vec<EventId>, seed: Seed) {
        let mut backoff = Backoff::new(&TIMERS.retry);
        loop {
            self.until_taking_part().await;
            let (file, room, heads, seed) =
                (file.clone(), self.room.clone(), heads.clone(), seed.clone());
            let following = async {
                let open = move || WholeState::open(&file, room, heads, &seed);
                let copy = Arc::new(Mutex::new(blocking::spawn(open).await??));
                *self.whole_state.lock() = Arc::downgrade(&copy);
                while self.ending().is_none() {
                    self.bring_up_to_date(&copy).await?;
                    backoff.reset();
                }
                Ok(())
            };
            if let Err(Miss(error)) = following.await {
                tracing::warn!(
                    room = self.room_id().as_str(),
                    error,
                    "the copy of the state is held up"
                );
                let pause = backoff.fail(&mut rand::rng());
                sleep(pause).await;
            }
        }
    }

    /// Whether the files of the whole state may hold content that was redacted in an unfilled gap.
    pub(crate) fn has_outdated_state_files(&self) -> bool {
        self.view.borrow().progress.outdates_state_files
    }

    /// Waits until that is so.
    pub(crate) async fn until_state_files_are_outdated(&self) {
        self.until(|view| view.progress.outdates_state_files.then_some(())).await;
    }

    /// Says that those files are gone.
    pub(crate) async fn note_state_files_removed(&self) -> Result<(), MemberError> {
        let note = |_: &Inner, _: &mut Database, view: &mut View| {
            view.progress.outdates_state_files = false;
            Ok(())
        };
        self.write(note).await
    }

    /// Waits until the feed is ahead of the copy, and brings the copy there.
    async fn bring_up_to_date(&self, copy: &Shared) -> Result<(), Miss> {
        let mark = with(copy, |copy| Ok(copy.mark.clone())).await?;
        let is_ahead = |View { progress, .. }: &View| {
            let has_moved = progress.head_ids() != mark.heads
                || (progress.timeline.epoch, progress.timeline.next) != mark.timeline;
            (has_moved || progress.ending.is_some()).then(|| progress.clone())
        };
        let progress = self.until(is_ahead).await;
        let (at, state_hash) = (&progress.at(), progress.parsed_state_hash()?);
        let (epoch, position) = mark.timeline;
        let (redacted, end) = self.redactions_since(Cursor { epoch, position }).await?;
        // A target may have been replaced since, and still be in an earlier state or in the log.
        let (has_redactions, timeline) = (!redacted.is_empty(), (end.epoch, end.position));
        let redacted = with(copy, move |copy| copy.ranges_of(&redacted)).await?;
        self.fetch_into(copy, at, state_hash, redacted).await?;

        let is_there = async || with(copy, move |it| Ok(it.index.state_hash() == state_hash)).await;
        let mut doubted = Vec::new();
        for _ in 0..HINTS {
            if !is_there().await?
                && let Ok((resident, hint)) = self.ask_for_changes(&mark.heads, at, &doubted).await
            {
                doubted.push(resident);
                let entries = hint.entries.iter().flatten();
                let ranges = entries.map(|(kind, key)| Range::entry(kind, key)).collect();
                self.fetch_into(copy, at, state_hash, ranges).await?;
            }
        }
        if !is_there().await? {
            self.fetch_into(copy, at, state_hash, Range::cover(progress.entries)).await?;
        }
        let mark = Mark { heads: progress.head_ids(), state_hash: state_hash.0, timeline };
        with(copy, move |copy| copy.commit(mark, has_redactions)).await
    }

    pub(super) async fn ask_for_changes(
        &self,
        from: &[EventId],
        to: &At,
        doubted: &[ServerName],
    ) -> Result<(ServerName, Changes), MemberError> {
        let request = &ChangesRequest { from: from.into(), to: to.events().into() };
        let ask = async |resident: ServerName| {
            let request = self.post(&resident, "changes", request);
            Ok(request.max_response_bytes(MAX_CHANGES_BYTES).send().await?.json().await?)
        };
        self.ask_residents(doubted, ask).await
    }

    /// Replaces ranges of the copy with what a state has there.
    async fn fetch_into(
        &self,
        copy: &Shared,
        at: &At,
        state_hash: Hash,
        mut ranges: Vec<Range>,
    ) -> Result<(), Miss> {
        while !ranges.is_empty() {
            let are_entries = ranges.iter().all(|range| range.halves().is_none());
            let size = if are_entries { MAX_CHUNKS } else { 1 };
            let batches = Vec::from_iter(ranges.chunks(size).map(<[Range]>::to_vec));
            let fetch = |batch: Vec<Range>| async move {
                let chunks = self.chunks_patiently(at, state_hash, &batch).await?;
                with(copy, move |copy| copy.replace(batch.into_iter().zip(chunks))).await
            };
            let fetching = stream::iter(batches).map(fetch).buffer_unordered(REQUESTS_AT_ONCE);
            ranges = fetching.try_concat().await?;
        }
        Ok(())
    }

    /// Ranges for a long download. A failure would cost all that has come so far, so one is not the end.
    pub async fn chunks_patiently(
        &self,
        at: &At,
        state_hash: Hash,
        ranges: &[Range],
    ) -> Result<Vec<Option<Chunk>>, MemberError> {
        let mut backoff = Backoff::new(&TIMERS.retry);
        for _ in 1..TRIES {
            if let Ok(chunks) = self.fetch_chunks(at, state_hash, ranges).await {
                return Ok(chunks);
            }
            let pause = backoff.fail(&mut rand::rng());
            sleep(pause).await;
        }
        self.fetch_chunks(at, state_hash, ranges).await
    }
}

impl Member {
    /// Ranges of the state with this hash, from the copy if it has them, or else from a resident.
    /// A range that must be asked for in halves is `None`.
    pub async fn chunks(
        &self,
        at: &At,
        state_hash: Hash,
        ranges: &[Range],
    ) -> Result<Vec<Option<Chunk>>, MemberError> {
        let copy = self.whole_state.lock().upgrade();
        if let Some(copy) = copy.filter(|_| !self.has_outdated_state_files()) {
            let wanted = ranges.to_vec();
            if let Ok(Some(chunks)) = with(&copy, move |it| it.chunks(state_hash, &wanted)).await {
                // The copy began with the word of whichever resident gave each part of it.
                return self.with_content((at, state_hash), ranges, chunks).await;
            }
        }
        self.fetch_chunks(at, state_hash, ranges).await
    }
}

/// A seed that fails once its file is gone. Nobody waits for the making of a copy, so whoever removes
/// that file and then the copy may be too early for the second.
pub(crate) fn seed_while_there(file: PathBuf, seed: Seed) -> Seed {
    Arc::new(move |take| seed(take).and_then(|()| std::fs::metadata(&file).map(drop)))
}

/// Removes the copy that [`Member::keep_whole_state`] has kept in a file.
pub(crate) fn remove_whole_state(file: &FilePath) -> io::Result<()> {
    let mut log = file.as_os_str().to_owned();
    log.push("-wal");
    remove_if_there(log.as_ref()).and_then(|()| remove_if_there(file))
}

impl WholeState {
    /// Reads the file, or makes it anew from the seed if it is absent or damaged.
    fn open(file: &FilePath, room: RoomRef, heads: Vec<EventId>, seed: &Seed) -> io::Result<Self> {
        let blank = Mark { heads, state_hash: Hash::EMPTY.0, timeline: (0, 0) };
        let empty = || {
            io::Result::Ok(Self {
                database: Database::open(file)?,
                room: room.clone(),
                index: StateIndex::default(),
                mark: blank.clone(),
                replaced: Vec::new(),
                earlier: VecDeque::new(),
            })
        };
        if let Ok(copy) = empty().and_then(Self::load) {
            return Ok(copy);
        }
        remove_whole_state(file)?;
        let mut copy = empty()?;
        let seeded = seed(&mut |events| {
            events.into_iter().try_for_each(|event| copy.write(row_of(event)).map(drop))
        });
        if let Err(error) = seeded {
            drop(copy);
            return remove_whole_state(file).and(Err(error));
        }
        let mark = Mark { state_hash: copy.index.state_hash().0, ..blank };
        copy.commit(mark, false).map(|()| copy)
    }

    fn load(mut self) -> io::Result<Self> {
        self.mark =
            serde_json::from_slice(&self.database.get(STATE_MARK, &[])?.unwrap_or_default())?;
        self.database.each(STATE_ENTRIES, |path, row| {
            if let Ok(path) = path.try_into() {
                self.index.set(Path(path), id_in(row));
            }
        })?;
        let is_whole = self.index.state_hash().0 == self.mark.state_hash;
        is_whole.then_some(self).ok_or_else(|| io::Error::other("the copy has another hash"))
    }

    /// Makes the changes durable. The state before them can still be read for a while.
    fn commit(&mut self, mark: Mark, has_redactions: bool) -> io::Result<()> {
        let before = std::mem::replace(&mut self.mark, mark).state_hash;
        if before == self.mark.state_hash && self.replaced.is_empty() && !has_redactions {
            return Ok(());
        }
        self.earlier.push_back((Hash(before), std::mem::take(&mut self.replaced)));
        let mut changes: usize = self.earlier.iter().map(|(_, rows)| rows.len().max(1)).sum();
        while (changes > REMEMBERED_CHANGES || has_redactions)
            && let Some((_, rows)) = self.earlier.pop_front()
        {
            changes -= rows.len().max(1);
        }
        self.database.put(STATE_MARK, &[], &serde_json::to_vec(&self.mark)?)?;
        if has_redactions { self.database.scrub().map(drop) } else { self.database.commit() }
    }

    /// Takes proven ranges, and returns the halves of those that were too large.
    fn replace(
        &mut self,
        chunks: impl Iterator<Item = (Range, Option<Chunk>)>,
    ) -> io::Result<Vec<Range>> {
        let mut halves = Vec::new();
        for (range, chunk) in chunks {
            let Some(chunk) = chunk else {
                halves.extend(range.halves().into_iter().flatten());
                continue;
            };
            let gone = self.index.entries(range).map(|(path, _)| (path, None));
            let rows = HashMap::<_, _>::from_iter(gone.chain(chunk.events.into_iter().map(row_of)));
            for row in rows {
                let replaced = self.write(row)?;
                self.replaced
                    .extend(replaced.filter(|_| self.replaced.len() <= REMEMBERED_CHANGES));
            }
        }
        Ok(halves)
    }

    /// Writes a row, and returns the one that it replaces unless the two are equal.
    fn write(&mut self, (path, row): Row) -> io::Result<Option<Row>> {
        let had_entry = self.index.set(path, row.as_deref().and_then(id_in)).is_some();
        let old = if had_entry { self.database.get(STATE_ENTRIES, &path.0)? } else { None };
        match &row {
            _ if row == old => return Ok(None),
            Some(row) => self.database.put(STATE_ENTRIES, &path.0, row)?,
            None => self.database.delete(STATE_ENTRIES, &path.0)?,
        }
        Ok(Some((path, old)))
    }

    /// The ranges of those of the events that are entries.
    fn ranges_of(&self, events: &[EventId]) -> io::Result<Vec<Range>> {
        let events = std::collections::HashSet::<_>::from_iter(events);
        let all = self.index.entries(Range::ALL).take_while(|_| !events.is_empty());
        Ok(all.filter(|(_, id)| events.contains(id)).map(|(path, _)| Range::of(path)).collect())
    }

    /// Chunks of the marked state or of an earlier one. The index is turned back meanwhile.
    fn chunks(&mut self, state: Hash, ranges: &[Range]) -> io::Result<Option<Vec<Option<Chunk>>>> {
        let first = match self.earlier.iter().rposition(|(hash, _)| *hash == state) {
            _ if state.0 == self.mark.state_hash => self.earlier.len(),
            Some(first) => first,
            None => return Ok(None),
        };
        // The oldest row of a path is the one that counts.
        let since = self.earlier.range(first..).flat_map(|(_, rows)| rows).chain(&self.replaced);
        let older = HashMap::<_, _>::from_iter(since.rev().cloned());
        let turn_back = |(path, row): (&Path, &Option<Vec<u8>>)| {
            (*path, self.index.set(*path, row.as_deref().and_then(id_in)))
        };
        let newer = Vec::from_iter(older.iter().map(turn_back));
        let chunks = ranges.iter().map(|range| self.chunk(state, *range, &older)).collect();
        for (path, id) in newer {
            self.index.set(path, id);
        }
        Result::map(chunks, Some)
    }

    fn chunk(
        &mut self,
        state: Hash,
        range: Range,
        older: &HashMap<Path, Option<Vec<u8>>>,
    ) -> io::Result<Option<Chunk>> {
        let entries = Vec::from_iter(self.index.entries(range).take(chunk::MAX_ENTRIES + 1));
        if entries.len() > chunk::MAX_ENTRIES {
            return Ok(None);
        }
        let mut events = Vec::new();
        for (path, id) in entries {
            let row = match older.get(&path) {
                Some(row) => row.clone(),
                None => self.database.get(STATE_ENTRIES, &path.0)?,
            };
            let packed = row.as_deref().and_then(|row| row.get(size_of::<EventId>()..));
            let event = chunk::unpack_own(packed.unwrap_or_default(), &self.room, &[id]);
            events.extend(event.map_err(io::Error::other)?);
        }
        let proof = self.index.chunk(range, events);
        if proof.len() > chunk::MAX_BYTES {
            return Ok(None);
        }
        let events = chunk::check(&proof, &self.room, state, range).map_err(io::Error::other)?;
        Ok(Some(Chunk { events, proof }))
    }
}

fn row_of(event: Pdu) -> Row {
    let path = *Range::entry(event.event_type(), event.state_key().unwrap_or_default()).path();
    let id = event.id();
    (path, Some([&id.as_bytes()[..], &chunk::pack(vec![event])].concat()))
}

fn id_in(row: &[u8]) -> Option<EventId> {
    row.first_chunk().map(|id| EventId::from_bytes(*id))
}

async fn with<T: Send + 'static>(
    copy: &Shared,
    work: impl FnOnce(&mut WholeState) -> io::Result<T> + Send + 'static,
) -> Result<T, Miss> {
    let copy = copy.clone();
    Ok(blocking::spawn(move || work(&mut copy.lock())).await??)
}

#[cfg(test)]
mod tests {
    use roomstate_event::RoomVersion;

    use super::*;

    #[test]
    fn no_copy_is_left_if_its_seed_has_been_removed_meanwhile() {
        let folder = tempfile::tempdir().unwrap();
        let (create, room_id) = (EventId::from_bytes([1; 32]), "!room:example.org".into());
        let room = RoomRef { create, version: RoomVersion::V11, room_id };
        let seed = seed_while_there(folder.path().join("removed"), Arc::new(|_| Ok(())));
        assert!(WholeState::open(&folder.path().join("copy.db"), room, Vec::new(), &seed).is_err());
        assert_eq!(std::fs::read_dir(folder.path()).unwrap().count(), 0);
    }
}
