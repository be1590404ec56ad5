//! Stage 1 across all contacts.
//!
//! Every contact is asked for a template at once, since a dead one would otherwise cost a timeout.
//! Only one at a time is then sent a join, since each template makes an event of its own. The next
//! gets its turn when that one fails, or takes longer than an honest one should.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use axum::http::StatusCode;
use futures::future::BoxFuture;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use roomstate_event::Pdu;
use roomstate_federation::{MatrixError, ServerName};
use tokio::sync::Semaphore;
use tokio::time::{Instant, sleep, sleep_until};

use super::attempt::{Failure, Joiner};
use super::offer::{self, Offer};
use super::{JoinRequest, Saved};
use crate::Server;

/// No contact is asked again after this long.
const DEADLINE: Duration = Duration::from_secs(30);
/// Once most contacts have said that the user may not join, the others get only this long.
const DEADLINE_AFTER_REFUSAL: Duration = Duration::from_secs(2);
/// A turn lasts half as long as the template took, which is a round trip or more, and this much.
const HEDGE_MARGIN: Duration = Duration::from_millis(250);
/// The same, when a whole history has to be streamed.
const HISTORY_HEDGE_MARGIN: Duration = Duration::from_secs(15);
const HISTORIES_AT_ONCE: usize = 2;
const FIRST_PAUSE: Duration = Duration::from_millis(200);
const LONGEST_PAUSE: Duration = Duration::from_secs(2);
/// A sender that lacks this many of the witnesses' newest events is stale.
const STALE: usize = 512;
/// A stale answer is held back until the join is this old, in case a fresher contact answers.
const WAIT_FOR_OFFERS: Duration = Duration::from_millis(850);
/// It is held back this long if one has answered, and claims to be fresher.
const WAIT_FOR_FRESHER: Duration = Duration::from_millis(600);

/// A signed join that a contact could be sent.
struct Lead {
    contact: String,
    join: Pdu,
    /// How many events the contact claims to have. `None` for a join on settled parents.
    events: Option<usize>,
    /// How long its turn lasts.
    patience: Duration,
}

#[expect(clippy::large_enum_variant, reason = "a join has a handful")]
enum News {
    Offered(String, Duration, Result<Offer, Failure>),
    Attempted(Lead, Result<Box<Saved>, Failure>),
}

struct Race<'a> {
    joiner: &'a Joiner<'a>,
    /// Those that the user named.
    contacts: BTreeSet<&'a str>,
    running: FuturesUnordered<BoxFuture<'a, News>>,
    leads: VecDeque<Lead>,
    /// The claimed events of each attempt that is under way.
    attempts: Vec<Option<usize>>,
    next_turn: Instant,
    /// By contact, its last failure and the pause before it is asked again.
    failures: BTreeMap<String, (Failure, Duration)>,
    referred: bool,
    stale: Option<Saved>,
    /// When to make do with what there is.
    cutoff: Option<Instant>,
}

pub(super) async fn run(
    server: &Arc<Server>,
    room_id: &str,
    user: &str,
    request: &JoinRequest,
) -> Result<Saved, MatrixError> {
    let policy = server.settings().witnesses.policy().map_err(MatrixError::internal)?;
    let histories = Semaphore::new(HISTORIES_AT_ONCE);
    let joiner =
        Joiner { server, room_id, user, policy: policy.as_ref(), began: Instant::now(), histories };
    let mut race = Race {
        joiner: &joiner,
        contacts: request.via.iter().map(String::as_str).collect(),
        running: FuturesUnordered::new(),
        leads: VecDeque::new(),
        attempts: Vec::new(),
        next_turn: joiner.began,
        failures: BTreeMap::new(),
        referred: false,
        stale: None,
        cutoff: None,
    };
    race.contacts.clone().into_iter().for_each(|contact| race.ask(contact.into(), Duration::ZERO));
    let witnesses = policy.iter().flat_map(|policy| policy.witnesses());
    witnesses.clone().for_each(|witness| joiner.get_acquainted(witness));

    let Some(mut saved) = race.best().await else { return Err(race.explain()) };
    saved.until = request.until;
    saved.status.passed_over = race.passed_over();
    saved.residents.extend(witnesses.chain(&request.via).cloned());
    Ok(saved)
}

impl Race<'_> {
    async fn best(&mut self) -> Option<Saved> {
        while !self.running.is_empty() || !self.leads.is_empty() {
            if self.attempts.is_empty() || Instant::now() >= self.next_turn {
                self.take_turn();
            }
            let cutoff = self.cutoff.filter(|_| self.stale.is_some() || self.attempts.is_empty());
            tokio::select! {
                biased;
                Some(news) = self.running.next() => match news {
                    News::Offered(contact, took, Ok(offer)) => self.consider(contact, took, offer),
                    News::Offered(contact, _, Err(failure)) => self.fail(contact, failure),
                    News::Attempted(Lead { contact, events, .. }, outcome) => {
                        self.attempts.iter().position(|it| *it == events).map(|at| self.attempts.swap_remove(at));
                        self.next_turn = Instant::now();
                        match outcome {
                            Ok(saved) if saved.status.behind < Some(STALE) => return Some(*saved),
                            Ok(saved) => self.hold_back(*saved, events),
                            // The contact's other join decides whether it is asked again.
                            Err(_) if events.is_none() => {}
                            Err(failure) => self.fail(contact, failure),
                        }
                    }
                },
                () = sleep_until(cutoff.unwrap_or(self.next_turn)), if cutoff.is_some() => break,
                () = sleep_until(self.next_turn), if !self.leads.is_empty() => {}
            }
        }
        self.stale.take()
    }

    fn ask(&mut self, contact: String, after: Duration) {
        let joiner = self.joiner;
        joiner.get_acquainted(&contact);
        let asking = async move {
            if !after.is_zero() {
                sleep(after).await;
            }
            let asked = Instant::now();
            let offer = offer::fetch(joiner, &contact).await;
            News::Offered(contact, asked.elapsed(), offer)
        };
        self.running.push(asking.boxed());
    }

    fn consider(&mut self, contact: String, took: Duration, offer: Offer) {
        let Some(policy) = self.joiner.policy else {
            let patience = took + HISTORY_HEDGE_MARGIN;
            return self.leads.push_back(Lead {
                contact,
                join: offer.join,
                events: Some(offer.events),
                patience,
            });
        };
        // A witness does not count for its own certificate, and may be one that is needed. Through
        // any other resident, it does count.
        if policy.witnesses().contains(&contact) && !self.referred {
            let is_new = |name: &String| {
                ServerName::parse(name).is_some()
                    && !policy.witnesses().contains(name)
                    && !self.contacts.contains(&**name)
                    && name != self.joiner.server.name()
            };
            let referrals: Vec<_> =
                offer.residents.into_iter().filter(is_new).take(offer::REFERRALS).collect();
            self.referred = !referrals.is_empty();
            referrals.into_iter().for_each(|name| self.ask(name, Duration::ZERO));
        }
        // A contact that has just caught up on many events is likely to be ahead of the witnesses.
        let patience = took / 2 + HEDGE_MARGIN;
        let first_turn = if offer.settled.is_some() { patience / 2 } else { patience };
        self.leads.push_back(Lead {
            contact: contact.clone(),
            join: offer.join,
            events: Some(offer.events),
            patience: first_turn,
        });
        self.leads.extend(offer.settled.map(|join| Lead { contact, join, events: None, patience }));
    }

    fn take_turn(&mut self) {
        let Some(lead) = self.leads.pop_front() else { return };
        let joiner = self.joiner;
        self.next_turn = Instant::now() + lead.patience;
        self.attempts.push(lead.events);
        let attempt = async move {
            let outcome = joiner.verify(&lead.contact, lead.join.clone()).await;
            News::Attempted(lead, outcome.map(Box::new))
        };
        self.running.push(attempt.boxed());
    }

    /// Keeps a stale answer, for want of a fresher one.
    fn hold_back(&mut self, saved: Saved, events: Option<usize>) {
        let is_fresher =
            |claimed: Option<usize>| claimed >= events.map(|it| it.saturating_add(STALE));
        self.leads.retain(|lead| is_fresher(lead.events));
        if self.stale.is_none() {
            let in_sight = events.is_some()
                && (!self.leads.is_empty() || self.attempts.iter().any(|it| is_fresher(*it)));
            let wait = if in_sight { WAIT_FOR_FRESHER } else { Duration::ZERO };
            self.cutoff = Some((Instant::now() + wait).max(self.joiner.began + WAIT_FOR_OFFERS));
        }
        self.stale =
            self.stale.take().into_iter().chain([saved]).min_by_key(|saved| saved.status.behind);
    }

    fn fail(&mut self, contact: String, failure: Failure) {
        let pause = self
            .failures
            .get(&contact)
            .map_or(FIRST_PAUSE, |(_, pause)| (*pause * 2).min(LONGEST_PAUSE));
        let wait = failure.retry_after().map(|hint| hint.clamp(pause, LONGEST_PAUSE));
        match wait {
            Some(wait) if self.joiner.began.elapsed() + wait < DEADLINE => {
                self.ask(contact.clone(), wait.mul_f64(rand::random_range(0.75..1.25)))
            }
            Some(_) => {}
            None => self.leads.retain(|lead| lead.contact != contact),
        }
        self.failures.insert(contact, (failure, pause));
        if 2 * self.refusals().count() > self.contacts.len() {
            self.cutoff.get_or_insert(Instant::now() + DEADLINE_AFTER_REFUSAL);
        }
    }

    fn passed_over(&self) -> Vec<String> {
        self.failures
            .iter()
            .map(|(contact, (failure, _))| format!("{contact}: {failure}"))
            .collect()
    }

    /// The errors of the user's contacts that have said no, and not merely "not now".
    fn refusals(&self) -> impl Iterator<Item = &MatrixError> {
        self.contacts.iter().filter_map(|contact| self.failures.get(*contact)?.0.refusal())
    }

    /// Matrix's own error if contacts gave one, with what became of each contact.
    fn explain(&self) -> MatrixError {
        let summary = format!(
            "no contact gave a join that could be verified ({})",
            self.passed_over().join("; ")
        );
        match self.refusals().min_by_key(|error| error.status != StatusCode::FORBIDDEN) {
            Some(refusal) => {
                let mut error = refusal.clone();
                error.message = summary;
                error
            }
            None => {
                MatrixError::new(StatusCode::BAD_GATEWAY, "M_UNABLE_TO_AUTHORISE_JOIN", summary)
            }
        }
    }
}
