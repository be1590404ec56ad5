//! Stage 3: becoming a resident.
//!
//! A newcomer's room is one that is very far behind, so the ordinary pull does the work. What is
//! left to do here is to start it, and to hold its result against what stage 1 was told.

use std::sync::Arc;

use futures::FutureExt;
use futures::future::join_all;
use roomstate_certificate::At;
use roomstate_event::{Pdu, ServerName};
use roomstate_protocol::join::residency::{Acquaintances, Grounds, LARGE_STATE};
use roomstate_protocol::{Backoff, Timers};
use tokio::time::{sleep, timeout};

use super::newcomer::holders_of;
use super::{Join, Parts, VerifiedJoin, Withdrawal, client};
use crate::directory::Directory;
use crate::sync::{RoomSync, Syncing};
use crate::{Intake, JobError, LiveRoom, Priority, Replicas, RoomHandle, Source, Standing};

/// The parts of the server that hold a room with its history.
pub struct Residency {
    /// Begins to hold the room.
    pub directory: Directory,
    /// Pulls the room's history.
    pub sync: Syncing,
    /// Takes in the join event itself.
    pub intake: Arc<Intake>,
    /// Save copies of the join event.
    pub replicas: Replicas,
}

/// Fetches and recomputes the room, and returns whether that gives the state hash of stage 1.
pub(super) async fn run(
    residency: &Residency,
    parts: &Parts,
    join: &Join,
    verified: &VerifiedJoin,
) -> Result<bool, JobError> {
    let room = residency
        .directory
        .hold(signed_create(parts, join, verified).await, Standing::Joining)
        .await?;
    room.set_in_background(!room.is_whole() && verified.finding.entries >= LARGE_STATE);
    let sync = residency.sync.room(&room);
    let silent = add_contacts(&sync, parts, join, verified).await?;
    let late = join.with_contacts(|mut contacts| {
        contacts.retain(|name| silent.contains(name) || !verified.residents.contains(name));
        let add = |name| add_once_it_takes_the_join(&sync, parts, name, verified);
        join_all(contacts.into_iter().map(add)).map(drop)
    });
    tokio::select! {
        is_right = recompute(residency, parts, join, verified, &room) => is_right,
        never = late => match never {},
    }
}

/// Tells the room whom it may pull from. Returns the contacts that our user has named, but that have
/// not shown that they hold the room. Anybody can get a name into a list of contacts.
async fn add_contacts(
    sync: &RoomSync,
    parts: &Parts,
    join: &Join,
    verified: &VerifiedJoin,
) -> Result<Vec<ServerName>, JobError> {
    let contacts = join.saved().map(|saved| saved.contacts).unwrap_or_default();
    let holders = holders_of(&join.holders, verified.join.id());
    let (sender, witnesses) = (&verified.sender, parts.policy.as_ref().map(|it| it.witnesses()));
    let met = Acquaintances { sender, witnesses, contacts: &contacts, holders: &holders };
    let mut silent = Vec::new();
    for name in [sender].into_iter().chain(&verified.residents) {
        match met.grounds(name) {
            _ if parts.disputes.convictions().is_convicted(name) => {}
            Grounds::Own => sync.add_contact(name, None).await?,
            Grounds::Referred => sync.add_contact(name, Some(sender)).await?,
            Grounds::NoneYet => silent.push(name.clone()),
        }
    }
    Ok(silent)
}

/// Offers the join to a contact until that answers with a welcome under its own name.
async fn add_once_it_takes_the_join(
    sync: &RoomSync,
    parts: &Parts,
    name: ServerName,
    verified: &VerifiedJoin,
) {
    let mut pauses = Backoff::new(&Timers::DEFAULT.retry);
    loop {
        if let Ok(welcome) = client::send_join(&parts.client, &name, &verified.join).await
            && client::check_signer(parts.keys.keyring(), &name, &welcome.statement).await.is_ok()
            && sync.add_contact(&name, None).await.is_ok()
        {
            return;
        }
        let pause = pauses.fail(&mut rand::rng());
        sleep(pause).await;
    }
}

/// Waits for the history, and says whether it gives what stage 1 was told.
async fn recompute(
    residency: &Residency,
    parts: &Parts,
    join: &Join,
    verified: &VerifiedJoin,
    room: &RoomHandle,
) -> Result<bool, JobError> {
    let (at, mut changes) = (verified.finding.at.clone(), room.watch());
    let recomputed = loop {
        let summary = room.summary();
        join.update(|saved| {
            saved.status.events_fetched = summary.resolved as u64;
            saved.status.missing_keys = parts.keys.missing(Some(room.room_id()));
        });
        if summary.standing.is_serving() {
            room.set_in_background(false);
            // Whoever we pulled from may lack the join, or have it only redacted.
            let _ = residency
                .intake
                .submit(Source::Operator, Priority::Live, vec![verified.join.clone()])
                .await;
            let at = at.clone();
            if let Ok(finding) =
                room.run(Priority::Live, move |room: &mut LiveRoom| Ok(room.finding(&at)?)).await
            {
                break finding;
            }
        }
        // The timeout only renews the status, and tries a failed job again.
        let has_changed = changes.wait_for(|now| now.standing != summary.standing);
        let _ = timeout(Timers::DEFAULT.join.join_progress, has_changed).await;
    };
    if recomputed != verified.finding {
        let verdict = if recomputed.accepted { "accepted" } else { "rejected" };
        let hash = recomputed.state_hash;
        let reason = format!("recomputed, the join is {verdict} and the state before it is {hash}");
        join.withdraw(Withdrawal::Refuted, reason).await;
        return Ok(false);
    }
    if let Some((heads, believed)) = join.saved().and_then(|saved| saved.contested)
        && let Ok(finding) =
            room.run(Priority::Live, move |room| Ok(room.finding(&At::heads(heads))?)).await
        && finding.state_hash.to_string() != believed
    {
        let reason = format!("recomputed, the contested state is {}", finding.state_hash);
        join.withdraw(Withdrawal::Refuted, reason).await;
        return Ok(false);
    }
    join.update(|saved| saved.status.missing_keys.clear());
    Ok(true)
}

/// A copy of the create event with a good signature. Stage 1 has checked only its ID.
async fn signed_create(parts: &Parts, join: &Join, verified: &VerifiedJoin) -> Pdu {
    let (mut copy, mut residents) = (verified.create.clone(), verified.residents.iter().cycle());
    loop {
        let resident = residents.next().map(|name| name.as_str());
        let signed = parts.keys.room(&copy).verify_seeking(&copy, resident).await;
        if let Some(signed) = signed.ok().filter(|it| !it.is_too_redacted()) {
            return signed.into_pdu();
        }
        tracing::warn!(room = copy.room_id(), "the create event's signature cannot be checked yet");
        join.update(|saved| {
            saved.status.missing_keys = parts.keys.missing(Some(&copy.room_id().into()))
        });
        sleep(Timers::DEFAULT.join.create_event_retry).await;
        if let Ok(welcome) =
            client::send_join(&parts.client, resident.unwrap_or_default(), &verified.join).await
        {
            copy =
                super::verified::create_event_in(&welcome, &verified.finding.room).unwrap_or(copy);
        }
    }
}
