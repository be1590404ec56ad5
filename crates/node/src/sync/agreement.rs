//! Whether other servers agree with us on a room, asked for an operator and acted on by nobody.

use std::cmp::Reverse;

use futures::future::join_all;
use roomstate_certificate::{At, Statement};
use roomstate_event::{EventId, ServerName};
use roomstate_federation::ClientError;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::client::Remote;
use super::{Syncing, TIMERS, log};
use crate::{LiveRoom, Priority, RoomHandle};
use roomstate_protocol::witness::{Question, WitnessReply};

const MAX_ASKED: usize = 16;
/// Of one server's heads, the newest so many are compared.
const MAX_COMPARED: usize = 4;

/// How another server stands with us in one room.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct ServerAgreement {
    /// Its name.
    #[schema(value_type = String)]
    pub name: ServerName,
    /// How its events and seals compare with ours.
    pub agreement: Agreement,
    /// How many events it has resolved.
    pub resolved: Option<usize>,
    /// An event whose seal it has signed for us: the same as ours, unless it disagrees.
    #[schema(value_type = Option<String>)]
    pub at: Option<EventId>,
    /// Why it gave no heads or no seal.
    pub error: Option<String>,
}

/// How two servers stand with each other.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Agreement {
    /// It has the same events, and the same seals.
    Agrees,
    /// It lacks events that we have.
    Behind,
    /// We lack events that it has.
    Ahead,
    /// Each of us lacks events that the other has.
    Forked,
    /// It signs another seal for the same event. One of us has computed wrongly.
    Disagrees,
    /// It gives no usable answer.
    Unknown,
}

impl Syncing {
    /// A roomstate server's newest forward extremities, and whether those are all.
    pub async fn extremities_of(
        &self,
        room: &RoomHandle,
        name: &ServerName,
    ) -> Result<(Vec<EventId>, bool), ClientError> {
        let theirs = Remote { syncing: self, room, name }.heads(None).await?;
        Ok((theirs.heads, !theirs.has_more_heads))
    }

    /// Asks our replicas, and some others that hold the room.
    pub async fn agreements(&self, room: &RoomHandle) -> Vec<ServerAgreement> {
        let mut others = self.room(room).residents(MAX_ASKED);
        // One that has stopped answering is recommended no longer, and must not drop out of the list.
        let known =
            room.run(Priority::Live, |room| Ok(room.known_residents()?.names.clone())).await;
        for name in known.into_iter().flatten() {
            others.extend((!others.contains(&name)).then_some(name));
        }
        others.retain(|name| !self.context().settings.is_replica(name));
        let listed = self.context().settings.replica_names().into_iter();
        let mut names = Vec::from_iter(listed.chain(others).take(MAX_ASKED));
        names.sort_unstable();
        let ask = async |name: ServerName| {
            let remote = Remote { syncing: self, room, name: &name };
            let agreement = Agreement::Unknown;
            let mut found = ServerAgreement {
                name: name.clone(),
                agreement,
                resolved: None,
                at: None,
                error: None,
            };
            found.error = compare(remote, &mut found).await.err().map(|error| error.to_string());
            found
        };
        join_all(names.into_iter().map(ask)).await
    }
}

/// Compares with a server, and fills in `found` with as much as it has learnt before any error.
async fn compare(remote: Remote<'_>, found: &mut ServerAgreement) -> Result<(), ClientError> {
    let theirs = remote.heads(None).await?;
    found.resolved = Some(theirs.log.length);
    let is_replica = theirs.shares_rejected;
    let look = move |room: &mut LiveRoom| {
        let ours = log::log_summary(room);
        let (mut heads, mut agreement) = (theirs.heads, Agreement::Behind);
        // Only replicas share rejected events, so with others the forward extremities must do.
        let own_heads = room.heads();
        let has_same_heads =
            own_heads.len() == heads.len() && heads.iter().all(|it| own_heads.contains(it));
        if (ours.length, ours.digest) == (theirs.log.length, theirs.log.digest)
            || (has_same_heads && !is_replica)
        {
            agreement = Agreement::Agrees;
        }
        if heads.iter().any(|head| room.position(head).is_none())
            || (is_replica && ours.length < theirs.log.length)
        {
            (heads, agreement) = (room.heads(), Agreement::Ahead);
            heads.sort_by_cached_key(|head| Reverse(room.position(head)));
        }
        let compared = heads.into_iter().take(MAX_COMPARED);
        let statements = compared.map(|head| Ok((head, room.statement(&At::Event(head))?)));
        Ok((agreement, statements.collect::<Result<Vec<_>, crate::JobError>>()?))
    };
    let (agreement, statements) = remote.room.run(Priority::Live, look).await?;
    if agreement != Agreement::Agrees {
        found.agreement = agreement;
    }
    for (head, ours) in statements {
        match statement(remote, head).await {
            Ok(signed) => {
                found.at = Some(head);
                if signed != ours {
                    found.agreement = Agreement::Disagrees;
                    return Ok(());
                }
            }
            Err(ClientError::Refused(error))
                if error.status == 503 && agreement == Agreement::Ahead && theirs.caught_up =>
            {
                found.agreement = Agreement::Forked;
                return Ok(());
            }
            Err(error) => return Err(error),
        }
    }
    found.agreement = found.at.map_or(Agreement::Unknown, |_| agreement);
    Ok(())
}

/// Asks a server for its statement on an event, and checks the signature.
async fn statement(remote: Remote<'_>, event: EventId) -> Result<Statement, ClientError> {
    let Remote { syncing, name, .. } = remote;
    let request = syncing.client.post(name, remote.path("statement")).json(&Question::Event(event));
    let bytes = request
        .timeout(TIMERS.sync.sync_request)
        .max_response_bytes(16 << 10)
        .send()
        .await?
        .bytes()
        .await?;
    let bad = |why: &str| ClientError::BadResponse(why.into());
    let signed = WitnessReply::from_bytes(&bytes).map_err(|error| bad(&error.to_string()))?.signed;
    if signed.signature.server != name || signed.statement.claim.at() != At::Event(event) {
        return Err(bad("a statement that was not asked for"));
    }
    syncing.keyring.obtain_one(name, &signed.signature.key_id).await;
    signed.check(&syncing.keyring.keys()).map_err(|error| bad(&error.to_string()))?;
    Ok(signed.statement)
}
