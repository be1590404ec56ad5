//! Stage 1 across all contacts.
//!
//! Every contact is asked for a template at once, since a dead one would otherwise cost a timeout.
//! Only one at a time is then sent a join, since each template makes an event of its own. The next
//! gets its turn when that one fails, or takes longer than an honest one should.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use axum::http::StatusCode;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use roomstate_federation::MatrixError;
use tokio::sync::Semaphore;
use tokio::time::{Instant, sleep, timeout, timeout_at};

use super::attempt::{Attempt, Failure};
use super::{JoinRequest, Saved};
use crate::Server;

/// No new attempt starts after this long.
const DEADLINE: Duration = Duration::from_secs(30);
/// Once most contacts have said that the user may not join, the others get only this long.
const DEADLINE_AFTER_REFUSAL: Duration = Duration::from_secs(2);
/// A turn lasts as long as the template took to come, and this much more.
const HEDGE_MARGIN: Duration = Duration::from_millis(400);
/// The same, when a whole history has to be streamed.
const HISTORY_HEDGE_MARGIN: Duration = Duration::from_secs(15);
const FIRST_PAUSE: Duration = Duration::from_millis(200);
const LONGEST_PAUSE: Duration = Duration::from_secs(2);
/// A sender that lacks this many of the witnesses' newest events is stale, and a fresher one is
/// sought for a short while.
const STALE: usize = 512;
const SEARCH_FOR_FRESHER: Duration = Duration::from_millis(800);

struct Race<'a> {
    attempts: Vec<Attempt<'a>>,
    turn: Semaphore,
    deadline: Instant,
    /// Whether any contact has given a template.
    has_offer: AtomicBool,
    /// By contact, its last failure.
    failures: Mutex<Vec<Option<Failure>>>,
}

pub(super) async fn run(
    server: &Arc<Server>,
    room_id: &str,
    user: &str,
    request: &JoinRequest,
) -> Result<Saved, MatrixError> {
    let (policy, began) =
        (server.settings().witnesses.policy().map_err(MatrixError::internal)?, Instant::now());
    let mut contacts: Vec<&String> = Vec::new();
    request
        .via
        .iter()
        .for_each(|name| contacts.extend((!contacts.contains(&name)).then_some(name)));
    // This opens the connections too, while the templates are on their way.
    for name in policy.iter().flat_map(|policy| policy.witnesses()).chain(contacts.iter().copied())
    {
        let (keyring, name) = (server.keyring().clone(), name.clone());
        server.spawn(async move { keyring.get_acquainted(&name).await });
    }
    let attempt =
        |contact| Attempt { server, room_id, user, contact, policy: policy.as_ref(), began };
    let race = Race {
        attempts: contacts.iter().map(|name| attempt(name.as_str())).collect(),
        turn: Semaphore::new(1),
        deadline: began + DEADLINE,
        has_offer: AtomicBool::new(false),
        failures: Mutex::new(vec![None; contacts.len()]),
    };
    let best = race.best().await;
    let passed_over = race.passed_over();
    let Some(mut saved) = best else { return Err(race.explain(&passed_over)) };
    saved.until = request.until;
    saved.status.passed_over = passed_over;
    saved
        .residents
        .extend(policy.iter().flat_map(|policy| policy.witnesses()).chain(contacts).cloned());
    Ok(saved)
}

impl Race<'_> {
    async fn best(&self) -> Option<Saved> {
        let mut running: FuturesUnordered<_> =
            (0..self.attempts.len()).map(|index| self.keep_trying(index)).collect();
        let (mut best, mut cutoff) = (None::<Saved>, None);
        loop {
            let next = match cutoff {
                Some(cutoff) => timeout_at(cutoff, running.next()).await.unwrap_or(None),
                None => running.next().await,
            };
            match next {
                // Refusals are free, so they must not cut off a contact that is at work.
                None if best.is_none() && !running.is_empty() && self.has_offer.load(Relaxed) => {
                    cutoff = None;
                }
                None => return best,
                Some(Some(saved)) if saved.status.behind < Some(STALE) => return Some(saved),
                Some(Some(saved)) => {
                    cutoff = Some(
                        cutoff
                            .filter(|_| best.is_some())
                            .unwrap_or(Instant::now() + SEARCH_FOR_FRESHER),
                    );
                    best = best.into_iter().chain([saved]).min_by_key(|saved| saved.status.behind);
                }
                Some(None) if 2 * self.refusals().len() > self.attempts.len() => {
                    cutoff.get_or_insert(Instant::now() + DEADLINE_AFTER_REFUSAL);
                }
                Some(None) => {}
            }
        }
    }

    async fn keep_trying(&self, index: usize) -> Option<Saved> {
        let mut pause = FIRST_PAUSE;
        loop {
            let failure = match self.try_once(&self.attempts[index]).await {
                Ok(saved) => return Some(saved),
                Err(failure) => failure,
            };
            let wait = failure.retry_after().map(|hint| hint.max(pause).min(LONGEST_PAUSE));
            self.failures.lock()[index] = Some(failure);
            let wait = wait.filter(|&wait| Instant::now() + wait < self.deadline)?;
            sleep(wait.mul_f64(rand::random_range(0.75..1.25))).await;
            pause *= 2;
        }
    }

    async fn try_once(&self, attempt: &Attempt<'_>) -> Result<Saved, Failure> {
        let asked = Instant::now();
        let join = attempt.signed_template().await?;
        self.has_offer.store(true, Relaxed);
        let margin = if attempt.policy.is_some() { HEDGE_MARGIN } else { HISTORY_HEDGE_MARGIN };
        let patience = asked.elapsed() + margin;
        let turn = self.turn.acquire().await;
        let mut verifying = std::pin::pin!(attempt.verify(join));
        if let Ok(outcome) = timeout(patience, &mut verifying).await {
            return outcome;
        }
        drop(turn);
        verifying.await
    }

    fn passed_over(&self) -> Vec<String> {
        let failures = self.failures.lock();
        let failed = self
            .attempts
            .iter()
            .zip(&*failures)
            .filter_map(|(attempt, failure)| Some((attempt.contact, failure.as_ref()?)));
        failed.map(|(contact, failure)| format!("{contact}: {failure}")).collect()
    }

    /// The errors of the contacts that have said no, and not merely "not now".
    fn refusals(&self) -> Vec<MatrixError> {
        self.failures.lock().iter().flatten().filter_map(Failure::refusal).cloned().collect()
    }

    /// Matrix's own error if contacts gave one, with what became of each contact.
    fn explain(&self, passed_over: &[String]) -> MatrixError {
        let summary =
            format!("no contact gave a join that could be verified ({})", passed_over.join("; "));
        match self.refusals().into_iter().min_by_key(|error| error.status != StatusCode::FORBIDDEN)
        {
            Some(mut error) => {
                error.message = summary;
                error
            }
            None => {
                MatrixError::new(StatusCode::BAD_GATEWAY, "M_UNABLE_TO_AUTHORISE_JOIN", summary)
            }
        }
    }
}
