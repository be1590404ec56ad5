//! Stage 2: every entry of the state at the join, from several residents at once.
//!
//! [`StateDownload`] says whom to ask for what. This module sends the requests and checks the chunks.

use std::path::PathBuf;
use std::sync::Arc;

use axum::http::StatusCode;
use bytes::Bytes;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use roomstate_certificate::chunk::{self};
use roomstate_event::ServerName;
use roomstate_federation::{ClientError, Lane, escape, now, sleep_until};
use roomstate_protocol::join::whole_state::{ChunkOutcome, ChunkRequest, StateDownload};
use roomstate_protocol::{Time, Timers};
use tokio::time::{Instant, sleep};

use super::{Join, Parts, StateFile, VerifiedJoin, client};
use crate::JobError;
use crate::errors;
use crate::member::Member;
use crate::pace::{Pace, PacedThread};
use crate::room_path;

/// Anybody in the room can have the file searched by a redaction. So each search is followed by a
/// pause that is this many times as long.
const REST_AFTER_ERASING: u32 = 10;

struct Download<'a> {
    parts: &'a Parts,
    verified: &'a VerifiedJoin,
    file: Arc<StateFile>,
    checker: PacedThread,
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
    let download = Download { parts, verified, file: Arc::new(file), checker };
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
        let erase = move || file.erase(&targets, |it| member.has_redacted(it));
        errors::blocking_job(move || erase().map_err(JobError::unavailable)).await?;
        sleep(began.elapsed() * REST_AFTER_ERASING).await;
    }
}

async fn complete(download: &Download<'_>, join: &Join, mut fetched: u64) -> Result<(), JobError> {
    let (sources, wanted) = (download.verified.residents.clone(), download.file.lacking());
    let mut machine = StateDownload::new(now().time, sources, wanted, &Timers::DEFAULT);
    let is_convicted = |name: &ServerName| download.parts.disputes.convictions().is_convicted(name);
    let (mut running, mut reported) = (FuturesUnordered::new(), Instant::now());
    while !machine.is_complete() {
        while let Some(request) = machine.poll_request(now().time, is_convicted) {
            running.push(download.send(request, machine.hands_over_join_at()));
        }
        tokio::select! {
            biased;
            Some(answer) = running.next() => {
                let (request, outcome, entries) = answer?;
                machine.handle(now().time, request, outcome);
                fetched += entries;
            }
            () = sleep_until(machine.poll_timeout()) => {}
        }
        if reported.elapsed() > Timers::DEFAULT.join.join_progress {
            reported = Instant::now();
            join.update(|saved| saved.status.entries_fetched = fetched);
        }
    }
    join.update(|saved| saved.status.entries_fetched = fetched);
    Ok(())
}

impl Download<'_> {
    /// Returns what came of the request, and how many entries it has added to the file.
    async fn send(
        &self,
        request: ChunkRequest,
        hands_over_join_at: Time,
    ) -> Result<(ChunkRequest, ChunkOutcome, u64), JobError> {
        let (outcome, entries) = match self.ask(&request).await {
            Ok(bytes) => {
                let file = self.file.clone();
                let add = move || file.add(request.range, &bytes).map_err(JobError::unavailable);
                let entries = self.checker.run(add).await?;
                entries.map_or((ChunkOutcome::Useless, 0), |it| (ChunkOutcome::Verified, it))
            }
            Err(ClientError::Refused(error)) => {
                (self.consider_refusal(&request.source, error.status, hands_over_join_at).await, 0)
            }
            Err(_) => (ChunkOutcome::Useless, 0),
        };
        Ok((request, outcome, entries))
    }

    async fn ask(
        &self,
        ChunkRequest { source, range }: &ChunkRequest,
    ) -> Result<Bytes, ClientError> {
        let id = self.verified.join.id().to_string();
        let path = room_path(
            &self.verified.finding.room.room_id,
            &format!("state/{}/chunk?range={range}", escape(&id)),
        );
        let request = self.parts.client.get(source, path).lane(Lane::Bulk);
        let request =
            request.timeout(Timers::DEFAULT.join.state_chunk).max_response_bytes(chunk::MAX_BYTES);
        request.send().await?.bytes().await
    }

    async fn consider_refusal(
        &self,
        source: &ServerName,
        status: StatusCode,
        hands_over_join_at: Time,
    ) -> ChunkOutcome {
        match status {
            StatusCode::PAYLOAD_TOO_LARGE => ChunkOutcome::TooLarge,
            StatusCode::FORBIDDEN | StatusCode::NOT_FOUND if now().time > hands_over_join_at => {
                let welcome =
                    client::send_join(&self.parts.client, source, &self.verified.join).await;
                if welcome.is_ok() { ChunkOutcome::NotNow } else { ChunkOutcome::Useless }
            }
            _ => ChunkOutcome::NotNow,
        }
    }

    /// Syncs the file from time to time, so that little is left to wait for at the end.
    async fn keep_syncing(&self) -> Result<(), JobError> {
        loop {
            sleep(Timers::DEFAULT.join.state_file_sync).await;
            self.sync().await?;
        }
    }

    async fn sync(&self) -> Result<(), JobError> {
        let file = self.file.clone();
        errors::blocking_job(move || file.sync().map_err(JobError::unavailable)).await
    }
}
