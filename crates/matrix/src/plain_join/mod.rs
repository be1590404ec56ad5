//! The join through a server that speaks only Matrix, and so has no certificates.
//!
//! Such a server's word on the state is not taken. If our witnesses hold the room, they prove the
//! join, which then goes on as any verified one. Otherwise it stays `unverified` until we have
//! fetched all that comes before it and computed the state ourselves, and we are then a resident.

mod history;

use axum::http::StatusCode;
use futures::future::BoxFuture;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use roomstate_event::{EventId, Pdu, RoomId, ServerName, json};
use roomstate_federation::{ClientError, HostPort, MatrixError};
use roomstate_node::join::resident::Change;
use roomstate_node::join::{
    ComputedJoin, Join, PlainJoin, PlainJoins, ProvenParents, SavedJoin, Stage,
};
use roomstate_node::rooms::can_start_room;
use roomstate_node::{LiveRoom, Priority, RoomHandle, Source, Standing};
use roomstate_protocol::Timers;
use roomstate_protocol::join::plain::Clues;
use roomstate_protocol::join::{AUTHORISER, MAX_RESIDENTS};
use tokio::time::timeout;

use self::history::Fetch;
use super::Matrix;
use super::answers::{all_failed, bad_gateway};
use super::backfill::add_holders;
use super::handshake::{Handshake, Proposal, Receipt};

const UNPROVEN: &str = "the witnesses: too few have proven the join. They may be down, lack the room, \
    or hold it only beyond a gap in its history";

const NO_WELCOME: &str = "it runs roomstate, but gave no verified join. It may be beyond a gap in the \
    room's history, or behind a proxy that does not forward /_roomstate";

/// Why a contact has given no join, and whether the signed event had left by then.
enum Setback {
    Unsent(ClientError),
    Sent(ClientError),
}

impl From<ClientError> for Setback {
    fn from(error: ClientError) -> Self {
        Self::Sent(error)
    }
}

impl PlainJoins for Matrix {
    fn begin<'a>(&'a self, join: PlainJoin<'a>) -> BoxFuture<'a, Result<SavedJoin, MatrixError>> {
        begin(self, join).boxed()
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

async fn begin(matrix: &Matrix, wish: PlainJoin<'_>) -> Result<SavedJoin, MatrixError> {
    let PlainJoin { room_id, user, content, contacts, .. } = wish;
    let propose = async |resident| {
        let handshake = Handshake { matrix, resident, room_id, user, change: Change::Join };
        (handshake.propose(content).await, handshake)
    };
    let mut proposals = FuturesUnordered::new();
    for resident in contacts.iter().filter(|it| !matrix.convictions.is_convicted(it)) {
        proposals.push(propose(resident));
    }
    let (mut failures, mut maybe_saved) = (Vec::new(), Vec::new());
    while let Some((proposal, handshake)) = proposals.next().await {
        let failure = match proposal {
            Ok(Proposal { by_roomstate: true, .. }) => ClientError::BadResponse(NO_WELCOME.into()),
            Ok(Proposal { event: new, .. }) => {
                let join = matrix.joins.join_to_hand_over(new.clone()).await?;
                let (failure, is_out) = match join_through(&handshake, join.clone(), wish).await {
                    Ok(saved) => return Ok(saved),
                    Err(Setback::Unsent(failure)) => (failure, false),
                    Err(Setback::Sent(failure)) => {
                        let is_refused = matches!(&failure, ClientError::Refused(it) if it.status.is_client_error());
                        (failure, !is_refused)
                    }
                };
                match is_out || join.id() != new.id() {
                    true => maybe_saved.push(join.id()),
                    false => matrix.joins.give_up_unverified(room_id, user, &[new.id()]).await?,
                }
                failure
            }
            Err(failure) => failure,
        };
        failures.push((handshake.resident, failure));
    }
    Err(match maybe_saved.is_empty() {
        true => not_taken(&failures, contacts.len()),
        false => unfinished(&failures, user, maybe_saved),
    })
}

/// The error of a join that some server may have taken.
fn unfinished(
    failures: &[(&ServerName, ClientError)],
    user: &str,
    mut joins: Vec<EventId>,
) -> MatrixError {
    let each = Vec::from_iter(failures.iter().map(|(name, error)| format!("{name}: {error}")));
    let message = format!(
        "the join could not be completed ({}). {user} may be in the room all the same. \
         Asking again carries on with the same join event, and a leave ends it",
        each.join("; ")
    );
    joins.dedup();
    let joins = Vec::from_iter(joins.iter().map(EventId::to_string));
    bad_gateway("M_UNABLE_TO_AUTHORISE_JOIN", &message, failures).with("maybe_saved", joins)
}

fn not_taken(failures: &[(&ServerName, ClientError)], contacts: usize) -> MatrixError {
    let mut error = all_failed("the join", failures);
    // Any contact can pose as a Matrix server, and our user takes a refusal as final.
    let agrees =
        |it: &ClientError| matches!(it, ClientError::Refused(it) if it.status == error.status);
    let agreeing = failures.iter().filter(|(_, failure)| agrees(failure)).count();
    let is_final = 2 * agreeing > contacts && matches!(error.status.as_u16(), 400 | 403 | 404);
    if !is_final && error.status != StatusCode::TOO_MANY_REQUESTS {
        error = bad_gateway("M_UNABLE_TO_AUTHORISE_JOIN", &error.message, failures);
    }
    error
}

async fn join_through(
    handshake: &Handshake<'_>,
    join: Pdu,
    PlainJoin { contacts: named, needs_proof, .. }: PlainJoin<'_>,
) -> Result<SavedJoin, Setback> {
    let unproven = || ClientError::BadResponse("the witnesses do not prove it".into());
    let Handshake { matrix, resident, .. } = *handshake;
    let policy = matrix.rooms.context().settings.witnesses.policy().ok().flatten();
    let proven = match &policy {
        Some(policy) => {
            let asking = ProvenParents::ask((&matrix.witness_client, policy), resident, &join);
            match needs_proof {
                true => {
                    timeout(Timers::DEFAULT.join.proof_of_plain_join, asking).await.ok().flatten()
                }
                false => asking.await,
            }
        }
        None => None,
    };
    if needs_proof && proven.is_none() {
        return Err(Setback::Unsent(unproven()));
    }
    let (join, Receipt { entries, settings, present, senders, .. }) = handshake.send(join).await?;
    if proven.as_ref().is_some_and(|proven| !proven.is_state(&entries)) {
        return Err(
            ClientError::BadResponse("its state is not the one that is proven".into()).into()
        );
    }
    let create = signed_create(handshake, &join, &settings).await?;
    if let Some(proven) = proven
        && let Some(verified) = proven.verify(&join, &create, &settings).await
    {
        return Ok(SavedJoin::verified(verified));
    } else if needs_proof {
        return Err(unproven().into());
    }
    let [present, senders] = [present, senders].map(Vec::from_iter);
    let mut holders =
        Clues { named, settings: &settings, present: &present, senders: &senders }.holders();
    holders.retain(|name| {
        HostPort::parse(name).is_some() && name != matrix.name() && name != resident
    });
    let others = holders.iter().filter(|it| present.binary_search(it).is_ok()).take(MAX_RESIDENTS);
    let mut residents = Vec::from_iter([resident].into_iter().chain(others).cloned());
    residents.reverse();
    let mut saved = SavedJoin::unverified(&join, &create, resident, residents);
    (saved.holders, saved.is_repeatable) = (holders, needs_no_invite(&join, &settings));
    saved.status.passed_over.extend(policy.map(|_| UNPROVEN.into()));
    Ok(saved)
}

fn needs_no_invite(join: &Pdu, settings: &[Pdu]) -> bool {
    let mut rules = settings.iter().filter(|it| it.event_type() == "m.room.join_rules");
    rules.any(|it| json::get(it.content(), "join_rule") == Some(r#""public""#))
        || json::get(join.content(), AUTHORISER).is_some()
}

/// The room's create event, if it is among some events and its signature holds.
async fn signed_create(
    Handshake { matrix, resident, .. }: &Handshake<'_>,
    join: &Pdu,
    events: &[Pdu],
) -> Result<Pdu, ClientError> {
    let create = events.iter().find(|event| event.is_create() && begins(event, join));
    let create = create.ok_or_else(|| ClientError::BadResponse("it has no create event".into()))?;
    matrix.sync.keep_signed(vec![create.clone()], resident).await.pop().ok_or_else(|| {
        ClientError::BadResponse(format!(
            "the signature of {} on the room's create event cannot be checked. If that server is gone, \
             the operator can name one that has kept its key in `federation.notaries`",
            create.origin()
        ))
    })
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
    Fetch::new(matrix, (join, saved), &room).run().await?;
    conclude(matrix, join, &room, &event, &saved.status.sender).await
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
    let record = |SavedJoin { status, holders, .. }: &mut SavedJoin| {
        *holders = Vec::new();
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
