//! Other servers' word that a join does not hold.
//!
//! They may not show us what has won over the join, and take no join that their present forbids:
//! either would let a removed server backdate its way in. Any of them may be lying, so their word is
//! shown in the status, and only that of a quorum of our witnesses withdraws the join.

use futures::future::join_all;
use roomstate_event::{Pdu, ServerName};
use roomstate_federation::{Client, ClientError, Lane};
use roomstate_protocol::feed::wire::PlaceRequest;
use roomstate_protocol::join::{Failure, TemplateQuery};
use roomstate_protocol::{Backoff, Timers};
use tokio::time::sleep;

use super::parts::Parts;
use super::{Join, Stage, client};
use crate::member::Members;
use crate::room_path;

const TIMERS: Timers = Timers::DEFAULT;
const MAX_ANSWER_BYTES: usize = 1024;

/// Asks a resident whether the user of a join is in the room.
pub(super) async fn ask(client: &Client, resident: &str, join: &Pdu) -> Result<bool, ClientError> {
    let request = client.post(resident, room_path(join.room_id(), "joined")).lane(Lane::Join);
    let request = request.json(&PlaceRequest { join: join.id() }).timeout(TIMERS.feed.member_stale);
    request.max_response_bytes(MAX_ANSWER_BYTES).send().await?.json().await
}

/// Like [`ask`], of a server that may speak only Matrix. Its template of a leave then cites the user's membership.
pub(super) async fn ask_any_server(
    client: &Client,
    server: &ServerName,
    join: &Pdu,
) -> Result<bool, ClientError> {
    match ask(client, server, join).await {
        Err(ClientError::Refused(refusal))
            if client::failure(ClientError::Refused(refusal.clone())).shows_only_matrix() => {}
        answer => return answer,
    }
    match client::cited_by_leave(client, server, join).await {
        Err(ClientError::Refused(refusal)) if refusal.status == 403 => Ok(false),
        cited => Ok(cited?.auth_events.contains(&join.id())),
    }
}

/// Like [`ask`]. A resident that lacks the join is offered it, and its refusal counts as no.
pub(super) async fn ask_or_offer(
    client: &Client,
    resident: &ServerName,
    join: &Pdu,
) -> Option<bool> {
    match ask(client, resident, join).await {
        Err(ClientError::Refused(error)) if error.retry_after().is_some() => {
            refuses(client, resident, join).await.then_some(false)
        }
        answer => answer.ok(),
    }
}

async fn refuses(client: &Client, resident: &ServerName, join: &Pdu) -> bool {
    match client::send_join(client, resident, join).await {
        Err(Failure::Refused(refusal)) => refusal.status == 403,
        // It fetches those only for a user who may join now.
        Err(Failure::LacksParents(_)) => {
            let (subject, query) =
                (("join", &join.room_id().into(), join.sender()), TemplateQuery::default());
            let template = client::ask_for_template(client, resident, subject, &query).await;
            matches!(template, Err(ClientError::Refused(error)) if error.status == 403)
        }
        _ => false,
    }
}

/// Ends a membership whose join no feed brings, once the witnesses refuse that join. However many
/// others hold it, they may all have been removed.
pub(super) async fn watch_as_member(parts: &Parts, members: &Members, join: &Join, event: &Pdu) {
    // A notary may not be in the room, and must then not be sent the join.
    let is_operators = join.saved().is_some_and(|it| !it.rests_on_notaries());
    let Some(policy) = parts.policy.as_ref().filter(|_| is_operators) else { return };
    let mut pauses = Backoff::new(&TIMERS.join.join_spreading);
    loop {
        let pause = pauses.fail(&mut rand::rng());
        sleep(pause.max(TIMERS.feed.member_stale)).await;
        let member = members.get(&join.room_id).filter(|it| it.awaits_join(&event.id()));
        let is_member = join.status().is_some_and(|it| it.stage < Stage::Resident);
        let Some(member) = member.filter(|_| is_member) else { return };
        let offers = policy.witnesses().iter().map(|name| refuses(&parts.client, name, event));
        let answers = policy.witnesses().iter().zip(join_all(offers).await);
        if policy.is_met_by(answers.filter_map(|(name, refuses)| refuses.then_some(name))) {
            member.end_if_never_in().await;
        }
    }
}

/// Whether one of these servers, which have refused us the room, does so still. One that speaks only
/// Matrix cannot be asked, and is taken to.
pub(super) async fn is_still_refused(client: &Client, servers: &[ServerName], join: &Pdu) -> bool {
    join_all(servers.iter().map(|name| still_refuses(client, name, join))).await.contains(&true)
}

async fn still_refuses(client: &Client, name: &ServerName, join: &Pdu) -> bool {
    match ask(client, name, join).await {
        Ok(is_in) => !is_in,
        Err(ClientError::Refused(error)) if error.retry_after().is_some() => {
            refuses(client, name, join).await
        }
        Err(error) => matches!(error, ClientError::Refused(_)),
    }
}
