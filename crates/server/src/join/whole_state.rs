//! Stage 2: every entry of the state at the join, from several residents at once.
//!
//! Each chunk is checked alone against the verified hash, so a bad one costs only its source.

use std::collections::{BTreeSet, VecDeque};
use std::io;
use std::sync::Arc;
use std::time::Duration;

use axum::http::StatusCode;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use roomstate_certificate::chunk::{self, Range};
use roomstate_certificate::{Finding, Hash};
use roomstate_event::Pdu;
use roomstate_federation::{ClientError, Lane, MatrixError, escape};
use roomstate_store::{Database, is_damage};
use tokio::time::{Instant, sleep};

use super::{Join, Verified, attempt};
use crate::sync::room_path;
use crate::unhurried::Pace;
use crate::{Server, errors, folder};

/// Chunks by their range. Each is checked again whenever it is read.
const SHELF: &str = "chunks";
const SOURCES_AT_ONCE: usize = 8;
/// Requests in flight to each source, to keep a long line full.
const REQUESTS_PER_SOURCE: usize = 4;
const CHUNK_TIMEOUT: Duration = Duration::from_secs(6);
/// How long a source that lacks the join is left alone, while gossip brings it.
const PAUSE: Duration = Duration::from_millis(500);
/// If it still lacks the join after this long, the sender kept it to itself, and we hand it over.
const WITHHELD: Duration = Duration::from_secs(3);
const REPORT_INTERVAL: Duration = Duration::from_millis(500);

/// The checked chunks of one state, in a file of their own.
pub struct StateFile {
    database: Mutex<Database>,
    finding: Finding,
    ranges: Mutex<BTreeSet<Range>>,
}

/// Why a source gave no chunk.
enum Miss {
    TooLarge,
    /// It may do better later.
    NotNow,
    Useless,
}

struct Download<'a> {
    server: &'a Arc<Server>,
    verified: &'a Verified,
    file: Arc<StateFile>,
    began: Instant,
}

/// Fetches what the file lacks, until it has all. Only a failing disk ends it otherwise.
pub(super) async fn fetch(
    server: &Arc<Server>,
    join: &Join,
    verified: &Verified,
) -> Result<Arc<StateFile>, MatrixError> {
    let (path, finding) = (server.folder().state_file(&join.room_id), verified.finding.clone());
    let (file, mut wanted, mut fetched) =
        errors::blocking(move || StateFile::open(&path, finding).map_err(errors::unavailable))
            .await?;
    let download = Download { server, verified, file: Arc::new(file), began: Instant::now() };
    // One slot is one request in flight. Spare slots wait their turn behind those that work.
    let all_slots =
        || verified.residents.iter().flat_map(|name| [name.as_str(); REQUESTS_PER_SOURCE]);
    let (mut slots, mut running, mut reported) =
        (VecDeque::new(), FuturesUnordered::new(), Instant::now());
    while !wanted.is_empty() || !running.is_empty() {
        if slots.is_empty() && running.is_empty() {
            sleep(download.began.elapsed().min(8 * PAUSE)).await;
            slots.extend(all_slots().filter(|name| !server.witnessing.convictions.names(name)));
        }
        while running.len() < SOURCES_AT_ONCE * REQUESTS_PER_SOURCE
            && let Some(source) = slots.front()
            && let Some(range) = take_for(source, &mut wanted)
        {
            running.extend(slots.pop_front().map(|source| download.request(source, range)));
        }
        let Some((source, range, outcome)) = running.next().await else { continue };
        match outcome? {
            Ok(entries) => {
                fetched += entries;
                slots.push_front(source);
            }
            // The slot is spent, or a liar could have ranges halved for ever.
            Err(Miss::TooLarge) if range.halves().is_some() => {
                wanted.extend(range.halves().into_iter().flatten());
            }
            Err(Miss::NotNow) => {
                wanted.push_front(range);
                slots.push_back(source);
            }
            Err(Miss::Useless | Miss::TooLarge) => {
                wanted.push_front(range);
                slots.retain(|other| *other != source);
            }
        }
        if reported.elapsed() > REPORT_INTERVAL {
            reported = Instant::now();
            join.update(|saved| saved.status.entries_fetched = fetched);
            download.commit().await?;
        }
    }
    download.commit().await?;
    join.update(|saved| saved.status.entries_fetched = fetched);
    Ok(download.file.clone())
}

/// The range that is nearest to the hash of `source`'s name. So all newcomers ask it for the same
/// ranges, however many other sources they have, and it packs those once.
fn take_for(source: &str, wanted: &mut VecDeque<Range>) -> Option<Range> {
    // The first bit of a path only says whether it is a member's.
    let place = |[a, b, c, d, ..]: [u8; 32]| u32::from_be_bytes([a, b, c, d]) << 1;
    let own = place(Hash::of(&[source.as_bytes()]).0);
    wanted.remove((0..wanted.len()).min_by_key(|&at| place(wanted[at].path().0) ^ own)?)
}

impl<'a> Download<'a> {
    async fn request(
        &self,
        source: &'a str,
        range: Range,
    ) -> (&'a str, Range, Result<Result<u64, Miss>, MatrixError>) {
        let join = &self.verified.join;
        let endpoint = format!("state/{}/chunk?range={range}", escape(&join.id().to_string()));
        let request = self.server.client().get(source, room_path(join.room_id(), &endpoint));
        let request =
            request.lane(Lane::Bulk).timeout(CHUNK_TIMEOUT).max_response_bytes(chunk::MAX_BYTES);
        let outcome = match async { request.send().await?.bytes().await }.await {
            Ok(bytes) => {
                let file = self.file.clone();
                let add = move || file.add(range, &bytes).map_err(errors::unavailable);
                errors::blocking(move || Pace::Polite.run(add)).await
            }
            Err(ClientError::Refused(error)) => {
                Ok(Err(self.consider_refusal(source, &error).await))
            }
            Err(_) => Ok(Err(Miss::Useless)),
        };
        (source, range, outcome)
    }

    async fn consider_refusal(&self, source: &str, error: &MatrixError) -> Miss {
        if error.status == StatusCode::PAYLOAD_TOO_LARGE {
            return Miss::TooLarge;
        }
        let lacks_join = matches!(error.status, StatusCode::FORBIDDEN | StatusCode::NOT_FOUND);
        if lacks_join
            && self.began.elapsed() > WITHHELD
            && attempt::send(self.server, source, &self.verified.join).await.is_err()
        {
            return Miss::Useless;
        }
        sleep(PAUSE).await;
        Miss::NotNow
    }

    async fn commit(&self) -> Result<(), MatrixError> {
        let file = self.file.clone();
        errors::blocking(move || file.database.lock().commit().map_err(errors::unavailable)).await
    }
}

impl StateFile {
    /// The chunk that holds `range`, or else the first one after it, with its own range.
    pub fn chunk_from(&self, range: Range) -> io::Result<Option<(Range, Vec<Pdu>)>> {
        let found = {
            let ranges = self.ranges.lock();
            let holding =
                ranges.range(..=range).next_back().filter(|held| held.contains(range.path()));
            holding.or_else(|| ranges.range(range..).next()).copied()
        };
        let Some(found) = found else { return Ok(None) };
        let bytes =
            self.database.lock().get(SHELF, found.to_string().as_bytes())?.unwrap_or_default();
        Ok(Some((found, self.check(found, &bytes).map_err(io::Error::other)?)))
    }

    /// The range of the chunk that follows the one of `range`.
    pub fn range_after(&self, range: Range) -> Option<Range> {
        self.ranges.lock().range(range..).find(|other| **other != range).copied()
    }

    /// The file, the ranges that it still lacks, and how many entries it has.
    fn open(path: &std::path::Path, finding: Finding) -> io::Result<(Self, VecDeque<Range>, u64)> {
        std::fs::create_dir_all(path.parent().unwrap_or(path))?;
        let open = || {
            Database::open(path).and_then(|mut database| database.check_blobs().map(|()| database))
        };
        let database = match open() {
            Err(error) if is_damage(&error) => {
                folder::remove_database(path).and_then(|()| open())?
            }
            other => other?,
        };
        let (file, mut entries) =
            (Self { database: Mutex::new(database), finding, ranges: Mutex::default() }, 0);
        file.database.lock().each(SHELF, |name, bytes| {
            let range = str::from_utf8(name).ok().and_then(|name| name.parse().ok());
            if let Some((range, Ok(events))) = range.map(|range| (range, file.check(range, bytes)))
            {
                file.ranges.lock().insert(range);
                entries += events.len() as u64;
            }
        })?;
        let lacking = file.lacking();
        Ok((file, lacking, entries))
    }

    fn lacking(&self) -> VecDeque<Range> {
        let (held, mut lacking) = (self.ranges.lock(), VecDeque::new());
        let mut pending = Range::cover(self.finding.entries);
        while let Some(range) = pending.pop() {
            match held.range(range..).next().filter(|held| range.contains(held.path())) {
                None => lacking.push_front(range),
                Some(held) if *held == range => {}
                Some(_) => pending.extend(range.halves().into_iter().flatten()),
            }
        }
        lacking
    }

    fn add(&self, range: Range, bytes: &[u8]) -> io::Result<Result<u64, Miss>> {
        let Ok(events) = self.check(range, bytes) else { return Ok(Err(Miss::Useless)) };
        self.database.lock().put(SHELF, range.to_string().as_bytes(), bytes)?;
        self.ranges.lock().insert(range);
        Ok(Ok(events.len() as u64))
    }

    fn check(
        &self,
        range: Range,
        bytes: &[u8],
    ) -> Result<Vec<Pdu>, roomstate_certificate::Invalid> {
        let events = chunk::check(bytes, &self.finding.room, self.finding.state_hash, range)?;
        match events.iter().find(|event| event.needs_whole() && !event.is_whole()) {
            Some(event) => Err(roomstate_certificate::Invalid::Event(
                event.id(),
                roomstate_room::HistoryError::NeedsWhole,
            )),
            None => Ok(events),
        }
    }
}
