//! Stage 2: every entry of the state at the join, from several residents at once.
//!
//! Each chunk is checked alone against the verified hash, so a bad one costs only its source.

use std::collections::VecDeque;
use std::path::PathBuf;
use std::sync::Arc;

use axum::http::StatusCode;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use roomstate_certificate::Hash;
use roomstate_certificate::chunk::{self, Range};
use roomstate_federation::{ClientError, Lane, escape};
use roomstate_protocol::Timers;
use tokio::time::{Instant, sleep};

use super::{Join, Parts, StateFile, VerifiedJoin, client};
use crate::JobError;
use crate::errors;
use crate::member::Member;
use crate::pace::{Pace, PacedThread};
use crate::sync::room_path;

/// The more sources, the nearer each one's ranges are to those that it has packed already.
const SOURCES_AT_ONCE: usize = 16;
/// Enough to keep a long line full.
const REQUESTS_IN_FLIGHT: usize = 32;
const MAX_REQUESTS_PER_SOURCE: usize = 4;
/// Anybody in the room can have the file searched by a redaction. So each search is followed by a
/// pause that is this many times as long.
const REST_AFTER_ERASING: u32 = 10;

/// Why a source gave no chunk.
enum Miss {
    TooLarge,
    /// It may do better later.
    NotNow,
    Useless,
}

struct Download<'a> {
    parts: &'a Parts,
    verified: &'a VerifiedJoin,
    file: Arc<StateFile>,
    checker: PacedThread,
    began: Instant,
}

/// Fetches what the file lacks, until it has all. Only a failing disk ends it otherwise.
pub(super) async fn fetch(
    parts: &Parts,
    path: PathBuf,
    join: &Join,
    verified: &VerifiedJoin,
) -> Result<Arc<StateFile>, JobError> {
    let finding = verified.finding.clone();
    let checker = PacedThread::start(Pace::Polite).map_err(JobError::unavailable)?;
    let open = move || StateFile::open(&path, finding).map_err(JobError::unavailable);
    let (file, fetched) = checker.run(open).await?;
    let download =
        Download { parts, verified, file: Arc::new(file), checker, began: Instant::now() };
    tokio::select! {
        done = complete(&download, join, fetched) => done,
        failed = download.keep_syncing() => failed,
    }?;
    download.sync().await.map(|()| download.file)
}

/// Erases from the file what the redactions in a member's timeline cover, until the disk fails.
pub(super) async fn keep_erasing(file: Arc<StateFile>, member: &Member) -> Result<(), JobError> {
    let mut cursor = None;
    loop {
        let targets = member.until_old_events_are_redacted(&mut cursor).await?;
        let (file, member, began) = (file.clone(), member.clone(), Instant::now());
        let erase =
            move || file.erase(|it| Ok(targets.contains(&it.id()) && member.has_redacted(it)?));
        errors::blocking_job(move || erase().map_err(JobError::unavailable)).await?;
        sleep(began.elapsed() * REST_AFTER_ERASING).await;
    }
}

async fn complete(download: &Download<'_>, join: &Join, mut fetched: u64) -> Result<(), JobError> {
    let (Download { parts, verified, .. }, mut wanted) = (download, download.file.lacking());
    // One slot is one request in flight. Spare slots wait their turn behind those that work.
    let all_slots = || {
        let groups = verified.residents.chunks(SOURCES_AT_ONCE);
        groups
            .flat_map(|group| [group; MAX_REQUESTS_PER_SOURCE])
            .flatten()
            .map(|name| name.as_str())
    };
    let (mut slots, mut running, mut reported) =
        (VecDeque::new(), FuturesUnordered::new(), Instant::now());
    while !wanted.is_empty() || !running.is_empty() {
        if slots.is_empty() && running.is_empty() {
            sleep(download.began.elapsed().min(8 * Timers::DEFAULT.state_chunk_pause)).await;
            slots.extend(all_slots().filter(|name| !parts.disputes.convictions().names(name)));
        }
        while running.len() < REQUESTS_IN_FLIGHT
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
                // At first all lack the join. Those behind are our witnesses, who have enough to do.
                match download.began.elapsed() < Timers::DEFAULT.join_withheld {
                    true => slots.push_front(source),
                    false => slots.push_back(source),
                }
            }
            Err(Miss::Useless | Miss::TooLarge) => {
                wanted.push_front(range);
                slots.retain(|other| *other != source);
            }
        }
        if reported.elapsed() > Timers::DEFAULT.join_progress {
            reported = Instant::now();
            join.update(|saved| saved.status.entries_fetched = fetched);
        }
    }
    join.update(|saved| saved.status.entries_fetched = fetched);
    Ok(())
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
    ) -> (&'a str, Range, Result<Result<u64, Miss>, JobError>) {
        let join = &self.verified.join;
        let endpoint = format!("state/{}/chunk?range={range}", escape(&join.id().to_string()));
        let request = self.parts.client.get(source, room_path(&join.room_id().into(), &endpoint));
        let request = request
            .lane(Lane::Bulk)
            .timeout(Timers::DEFAULT.state_chunk)
            .max_response_bytes(chunk::MAX_BYTES);
        let outcome = match async { request.send().await?.bytes().await }.await {
            Ok(bytes) => {
                let file = self.file.clone();
                let add = move || file.add(range, &bytes).map_err(JobError::unavailable);
                self.checker.run(add).await.map(|entries| entries.ok_or(Miss::Useless))
            }
            Err(ClientError::Refused(error)) => {
                Ok(Err(self.consider_refusal(source, &error).await))
            }
            Err(_) => Ok(Err(Miss::Useless)),
        };
        (source, range, outcome)
    }

    async fn consider_refusal(
        &self,
        source: &str,
        error: &roomstate_federation::MatrixError,
    ) -> Miss {
        if error.status == StatusCode::PAYLOAD_TOO_LARGE {
            return Miss::TooLarge;
        }
        let lacks_join = matches!(error.status, StatusCode::FORBIDDEN | StatusCode::NOT_FOUND);
        if lacks_join
            && self.began.elapsed() > Timers::DEFAULT.join_withheld
            && client::send_join(&self.parts.client, source, &self.verified.join).await.is_err()
        {
            return Miss::Useless;
        }
        sleep(Timers::DEFAULT.state_chunk_pause).await;
        Miss::NotNow
    }

    /// So that little is left to wait for at the end.
    async fn keep_syncing(&self) -> Result<(), JobError> {
        loop {
            sleep(Timers::DEFAULT.state_file_sync).await;
            self.sync().await?;
        }
    }

    async fn sync(&self) -> Result<(), JobError> {
        let file = self.file.clone();
        errors::blocking_job(move || file.sync().map_err(JobError::unavailable)).await
    }
}
