//! The join through a server that speaks only Matrix, and so has no certificates.
//!
//! Such a server's word on the state is not taken. If our witnesses hold the room, they prove the
//! join, which then goes on as any verified one. Otherwise it stays `unverified` until we have
//! fetched all that comes before it and computed the state ourselves, and we are then a resident.

use std::collections::HashSet;

use axum::http::StatusCode;
use futures::future::BoxFuture;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use roomstate_event::{EventId, Pdu, RoomId, ServerName};
use roomstate_federation::{ClientError, HostPort, MatrixError};
use roomstate_node::join::resident::Change;
use roomstate_node::join::{ComputedJoin, Join, PlainJoins, ProvenParents, SavedJoin, Stage};
use roomstate_node::rooms::can_start_room;
use roomstate_node::{LiveRoom, Priority, RoomHandle, Source, Standing};
use roomstate_protocol::join::MAX_RESIDENTS;
use roomstate_protocol::{Backoff, Timers};
use tokio::time::{sleep, timeout};

use super::Matrix;
use super::answers::{all_failed, bad_gateway};
use super::backfill::{Backfill, add_holders, mend_state_before};
use super::handshake::{Handshake, Proposal, Receipt};

/// How many missing events the status names.
const MOST_NAMED: usize = 16;

impl PlainJoins for Matrix {
    fn begin<'a>(
        &'a self,
        room_id: &'a RoomId,
        user: &'a str,
        content: &'a str,
        contacts: &'a [ServerName],
    ) -> BoxFuture<'a, Result<SavedJoin, MatrixError>> {
        begin(self, room_id, user, content, contacts).boxed()
    }

    fn finish<'a>(
        &'a self,
        join: &'a Join,
        saved: &'a SavedJoin,
    ) -> BoxFuture<'a, Result<(), MatrixError>> {
        finish(self, join, saved).boxed()
    }

    fn note_joined<'a>(
        &'a self,
        room_id: &'a RoomId,
        user: &'a str,
    ) -> BoxFuture<'a, Result<(), MatrixError>> {
        super::invites::close_invites(self, room_id, user).boxed()
    }
}

async fn begin(
    matrix: &Matrix,
    room_id: &RoomId,
    user: &str,
    content: &str,
    contacts: &[ServerName],
) -> Result<SavedJoin, MatrixError> {
    let propose = async |resident| {
        let handshake = Handshake { matrix, resident, room_id, user, change: Change::Join };
        (handshake.propose(content).await, handshake)
    };
    let mut proposals = FuturesUnordered::new();
    for resident in contacts.iter().filter(|it| !matrix.convictions.is_convicted(it)) {
        proposals.push(propose(resident));
    }
    let mut failures = Vec::new();
    while let Some((proposal, handshake)) = proposals.next().await {
        let outcome = match proposal {
            Ok(Proposal { by_roomstate: true, .. }) => continue,
            Ok(Proposal { event, .. }) => join_through(&handshake, event).await,
            Err(error) => Err(error),
        };
        match outcome {
            Ok(saved) => return Ok(saved),
            Err(error) => failures.push((handshake.resident, error)),
        }
    }
    let mut error = all_failed("the join", &failures);
    // Any contact can pose as a Matrix server, and our user takes a refusal as final.
    let agrees =
        |it: &ClientError| matches!(it, ClientError::Refused(it) if it.status == error.status);
    let agreeing = failures.iter().filter(|(_, failure)| agrees(failure)).count();
    let is_final =
        2 * agreeing > contacts.len() && matches!(error.status.as_u16(), 400 | 403 | 404);
    if !is_final && error.status != StatusCode::TOO_MANY_REQUESTS {
        error = bad_gateway("M_UNABLE_TO_AUTHORISE_JOIN", &error.message, &failures);
    }
    Err(error)
}

async fn join_through(handshake: &Handshake<'_>, join: Pdu) -> Result<SavedJoin, ClientError> {
    let Handshake { matrix, resident, .. } = *handshake;
    let policy = matrix.rooms.context().settings.witnesses.policy().ok().flatten();
    let proven = match &policy {
        Some(policy) => ProvenParents::ask((&matrix.witness_client, policy), resident, &join).await,
        None => None,
    };
    let (join, Receipt { state, servers_in_room, .. }) = handshake.send(join).await?;
    let state = state.iter().filter_map(|it| Pdu::parse(it.get().as_bytes(), join.version()).ok());
    let state = Vec::from_iter(state);
    if proven.as_ref().is_some_and(|proven| !proven.is_state(&state)) {
        return Err(ClientError::BadResponse("its state is not the one that is proven".into()));
    }
    let creates = state.iter().filter(|event| event.is_create() && begins(event, &join));
    let creates = creates.take(1).cloned().collect();
    let create = matrix.sync.keep_signed(creates, resident).await.pop().ok_or_else(|| {
        ClientError::BadResponse("no create event whose signature can be checked".into())
    })?;
    if let Some(proven) = proven
        && let Some(verified) = proven.verify(&join, &create, &state).await
    {
        return Ok(SavedJoin::verified(verified));
    }
    let is_other = |name: &String| {
        HostPort::parse(name).is_some() && name != matrix.name() && name != resident
    };
    let others = servers_in_room.into_iter().flatten().filter(is_other).take(MAX_RESIDENTS);
    let residents = others.chain([resident.into()]).map(ServerName::from).collect();
    Ok(SavedJoin::unverified(&join, &create, resident, residents))
}

/// Whether this is the create event that the join builds on.
fn begins(create: &Pdu, join: &Pdu) -> bool {
    let is_cited =
        join.version().room_id_is_create_id() || join.auth_events().contains(&create.id());
    can_start_room(create) && create.room_id() == join.room_id() && is_cited
}

/// Fetches the history, from whoever has it and for as long as it takes.
async fn finish(matrix: &Matrix, join: &Join, saved: &SavedJoin) -> Result<(), MatrixError> {
    let (event, create) = saved.events()?;
    let room = matrix.directory.hold(create, Standing::Joining).await?;
    matrix.intake.submit(Source::Operator, Priority::Bulk, vec![event.clone()]).await?;
    add_holders(&room, &saved.status.sender, saved.residents.clone()).await?;
    matrix.sync.room(&room).ask_for_ancestors(&saved.status.sender);

    let pauses = &Timers::DEFAULT.matrix.plain_join_rounds;
    let (mut backoff, mut states_read) = (Backoff::new(pauses), HashSet::new());
    loop {
        for holder in saved.residents.iter().rev() {
            let mut backfill = Backfill::new(matrix, &room, holder);
            let fetching = async {
                backfill.run(|| report(join, &room)).await?;
                if backfill.was_given_redacted && !states_read.contains(holder) {
                    backfill.take_from_state(event.id()).await?;
                    states_read.insert(holder);
                    backfill.run(|| report(join, &room)).await?;
                }
                Ok::<_, ClientError>(())
            };
            if let Err(error) = fetching.await {
                tracing::info!(room = room.room_id().as_str(), %holder, %error, "cannot fetch history");
            }
            if is_complete(join, &room, event.id(), holder, matrix).await? {
                return conclude(matrix, join, &room, &event, &saved.status.sender).await;
            }
        }
        sleep(*pauses.start()).await;
        // Whatever else brings events, such as the operator, ends the pause.
        let mut changes = room.watch();
        changes.mark_unchanged();
        let pause = backoff.fail(&mut rand::rng());
        let _ = timeout(pause, changes.changed()).await;
    }
}

fn report(join: &Join, room: &RoomHandle) {
    let summary = room.summary();
    join.update(|saved| saved.status.events_fetched = (summary.resolved + summary.waiting) as u64);
}

/// Whether the join has resolved, and its state has the content that `holder` can give. Otherwise
/// the status says what it waits for.
async fn is_complete(
    join: &Join,
    room: &RoomHandle,
    id: EventId,
    holder: &ServerName,
    matrix: &Matrix,
) -> Result<bool, MatrixError> {
    let look = move |room: &mut LiveRoom| {
        Ok(room.position(&id).is_none().then(|| room.missing(MOST_NAMED)))
    };
    if let Some(mut missing) = room.run_admitted(Priority::Live, look).await? {
        missing.sort_unstable();
        if join.status().is_some_and(|status| status.missing != missing) {
            join.update(|saved| saved.status.missing = missing);
        }
        return Ok(false);
    }
    let mended = mend_state_before(matrix, room, holder, id).await;
    if let Err(error) = &mended {
        tracing::info!(room = room.room_id().as_str(), %holder, %error, "cannot fetch the state's content");
    }
    Ok(mended.is_ok())
}

/// Completes a join that has resolved.
async fn conclude(
    matrix: &Matrix,
    join: &Join,
    room: &RoomHandle,
    event: &Pdu,
    contact: &str,
) -> Result<(), MatrixError> {
    let id = event.id();
    matrix.sync.declare_whole(room).await?;
    let look = move |room: &mut LiveRoom| ComputedJoin::of(room, id);
    let computed = room.run_admitted(Priority::Live, look).await?;
    super::followers::become_gateway(matrix, room, contact, id).await?;
    super::followers::add_all_servers(matrix, room).await?;
    let events = room.summary().resolved as u64;
    tracing::info!(room = room.room_id().as_str(), events, "computed the state at the join");
    let record = |SavedJoin { status, .. }: &mut SavedJoin| {
        status.note_computed(&computed);
        status.events_fetched = events;
        if computed.finding.accepted {
            status.stage = Stage::Resident;
        } else {
            status.error = Some(format!("{contact} took the join, but the rules reject it"));
        }
    };
    Ok(join.save(record).await?)
}
