//! The current state of a room that we have joined and do not hold yet.
//!
//! A resident names its heads, our own witnesses say what those resolve to, and the resident makes
//! a certificate of their statements. We sign nothing, since we have computed nothing.

use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, stream};
use roomstate_certificate::steps::Draft;
use roomstate_certificate::{At, Finding, Policy, Trust, verify};
use roomstate_event::{EventId, ServerName};
use roomstate_federation::{MatrixError, escape};
use tokio::time::{Instant, timeout_at};

use roomstate_protocol::join::{Failure, write_statements};

use super::client::failure;
use super::verified::invalid;
use super::{Saved, Stage, Trail};
use crate::sync::{Heads, room_path};
use crate::witness::Inquiry;
use crate::{Server, errors};

const RESIDENTS_AT_ONCE: usize = 3;
const PATIENCE_WITH_EACH: Duration = Duration::from_secs(4);
const DEADLINE: Duration = Duration::from_secs(10);
/// How long the other residents get, once one has proven heads that the witnesses are ahead of.
const SEARCH_FOR_FRESHER: Duration = Duration::from_millis(500);
const MAX_HEADS_BYTES: usize = 16 << 10;
const MAX_CERTIFICATE_BYTES: usize = 256 << 10;

/// A resident's current state, verified on the `witnesses` basis.
pub(crate) struct Followed {
    pub finding: Finding,
    pub certificate: Vec<u8>,
    /// How many of the witnesses' newest events the heads do not lead to.
    pub behind: usize,
}

struct Follower<'a> {
    server: &'a Arc<Server>,
    room_id: &'a str,
    create: EventId,
    policy: Policy,
    trail: &'a Trail,
}

impl Server {
    /// The current state by way of certificates, or `None` if this server is no newcomer there.
    pub(crate) async fn follow(
        self: &Arc<Self>,
        room_id: &str,
    ) -> Result<Option<Followed>, MatrixError> {
        let is_held = self.rooms.get(room_id).is_some_and(|it| it.summary().standing.is_serving());
        let saved = self.joins.get(room_id).ok().filter(|_| !is_held).and_then(|it| it.saved());
        let Some(saved) =
            saved.filter(|saved| matches!(saved.status.stage, Stage::Verified | Stage::WholeState))
        else {
            return Ok(None);
        };
        let room = room_id.to_owned();
        let trail = self.records().run(move |records| Trail::load(records, &room)).await?;
        if trail.has_ended {
            return Ok(None);
        }
        let mut residents = saved.residents.clone();
        residents.reverse();
        residents.retain(|name| !self.witnessing.convictions().names(name));
        let followed = Follower::new(self, room_id, &saved, &trail)?.freshest(residents).await;
        let failure = || errors::unavailable("no resident's heads could be verified just now");
        let followed = followed.ok_or_else(failure)?;
        let (room, at) = (room_id.to_owned(), followed.finding.at.clone());
        let extend = move |records: &mut _| Trail::extend(records, &room, &trail, at.events());
        Ok(self.records().run(extend).await?.then_some(followed))
    }
}

impl<'a> Follower<'a> {
    fn new(
        server: &'a Arc<Server>,
        room_id: &'a str,
        saved: &Saved,
        trail: &'a Trail,
    ) -> Result<Self, MatrixError> {
        let not_yet = |why| errors::unavailable(format!("this server is no resident yet, {why}"));
        if saved.status.error.is_some() {
            return Err(not_yet("and its join has gone wrong"));
        }
        let policy = server.settings().witnesses.policy().map_err(MatrixError::internal)?;
        let policy = policy.ok_or_else(|| not_yet("and has no witnesses to ask"))?;
        let verified =
            saved.verified_join().map_err(|_| not_yet("and its saved join is unusable"))?;
        Ok(Self { server, room_id, create: verified.create.id(), policy, trail })
    }

    async fn freshest(&self, residents: Vec<ServerName>) -> Option<Followed> {
        let ask = |resident: ServerName| async move {
            let deadline = Instant::now() + PATIENCE_WITH_EACH;
            let outcome = timeout_at(deadline, self.through(&resident, deadline)).await.ok()?;
            outcome.inspect_err(|failure| tracing::debug!(%resident, %failure, "not followed")).ok()
        };
        let mut answers = stream::iter(residents).map(ask).buffer_unordered(RESIDENTS_AT_ONCE);
        let (mut best, mut cutoff) = (None::<Followed>, Instant::now() + DEADLINE);
        while best.as_ref().is_none_or(|best| best.behind > 0)
            && let Ok(Some(answer)) = timeout_at(cutoff, answers.next()).await
        {
            if answer.is_some() {
                cutoff = cutoff.min(Instant::now() + SEARCH_FOR_FRESHER);
            }
            best = best.into_iter().chain(answer).min_by_key(|followed| followed.behind);
        }
        best
    }

    async fn through(&self, resident: &str, deadline: Instant) -> Result<Followed, Failure> {
        let Self { server, room_id, policy, .. } = self;
        let after = Vec::from_iter(self.trail.heads.iter().map(EventId::to_string)).join(",");
        let endpoint = format!("heads?after={}", escape(&after));
        let request = server.client().get(resident, room_path(room_id, &endpoint));
        let heads: Heads = request
            .max_response_bytes(MAX_HEADS_BYTES)
            .send()
            .await
            .map_err(failure)?
            .json()
            .await
            .map_err(failure)?;
        if !heads.caught_up || heads.heads.is_empty() {
            return Err(invalid("it is catching up itself"));
        }
        let at = At::heads(heads.heads);
        let inquiry =
            Inquiry { room_id, at: &at, via: resident, timeout: deadline - Instant::now() };
        let (replies, _) = server.witness_client.until_upheld(policy, inquiry, |_| true).await;
        let replies = replies.ok_or(Failure::Unvouched)?;
        let body = write_statements(replies.iter().map(|reply| &reply.signed));
        let request = server.client().post(resident, room_path(room_id, "certificate")).bytes(body);
        let certificate = request
            .max_response_bytes(MAX_CERTIFICATE_BYTES)
            .send()
            .await
            .map_err(failure)?
            .bytes()
            .await
            .map_err(failure)?;
        server.keyring().get_acquainted(resident).await;
        let finding = self.check(&certificate, &at)?;
        // The largest, so that too few liars to fake a state cannot hide how stale it is either.
        let behind = replies.iter().map(|reply| reply.behind).max().unwrap_or_default();
        Ok(Followed { finding, certificate: certificate.into(), behind })
    }

    fn check(&self, certificate: &[u8], at: &At) -> Result<Finding, Failure> {
        if !Draft::from_bytes(certificate)?.0.plan.steps.is_empty() {
            return Err(invalid("the certificate takes steps, and needs none"));
        }
        let (keys, convictions) =
            (self.server.keyring().keys(), self.server.witnessing.convictions().all());
        let trust = Trust {
            create: Some(self.create),
            policy: Some(&self.policy),
            convictions: &convictions,
            ..Trust::new(at, &keys)
        };
        Ok(verify(certificate, trust)?.finding)
    }
}
