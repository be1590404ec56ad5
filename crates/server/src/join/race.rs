//! Stage 1 across all contacts.
//!
//! Contacts and witnesses are all asked for a template, since the nearest of them has answered
//! by the time that a far contact is connected. The join that is made of it goes to every contact
//! at once. It is one event, so a contact that lies, stalls or is dead costs nothing at all.
//! [`turns`](super::turns) says when another template is tried.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use axum::http::StatusCode;
use futures::future::{BoxFuture, Shared};
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use roomstate_certificate::Signed;
use roomstate_federation::{HostPort, MatrixError};
use tokio::time::{Instant, sleep, timeout};
use tokio_util::sync::CancellationToken;

use super::attempt::{self, Failure, Joiner};
use super::history::Histories;
use super::offer::{self, Offer};
use super::protocol::Welcome;
use super::turns::{Lead, Progress, SHORTEST_TURN, STALE, Turn};
use super::{JoinRequest, Saved, plain};
use crate::Server;
use crate::witness::Panel;

/// No contact is asked again after this long.
const DEADLINE: Duration = Duration::from_secs(30);
/// Once most contacts have said that the user may not join, the others get only this long.
const DEADLINE_AFTER_REFUSAL: Duration = Duration::from_secs(2);
const FIRST_PAUSE: Duration = Duration::from_millis(200);
const LONGEST_PAUSE: Duration = Duration::from_secs(2);
/// Between two looks at what has become due.
const GLANCE: Duration = Duration::from_millis(15);
/// A witness that has been silent for this long may lack the parents.
const DOUBT: Duration = Duration::from_millis(300);
/// How long a join waits for a notary. It then goes without, and all residents must fetch our key.
const STAPLING: Duration = Duration::from_millis(600);
/// By now even the furthest contact has had its two round trips.
const OVERDUE: Duration = Duration::from_millis(550);
/// While a fresher join is in sight, a stale answer is held back until the join is this old.
const WAIT_FOR_FRESHER: Duration = Duration::from_millis(800);
/// It is held back this long in any case.
const LEAST_WAIT_FOR_FRESHER: Duration = Duration::from_millis(250);

/// A turn is named by its place in [`Race::turns`].
enum News {
    Spared { witness: String },
    Offered { by: String, took: Duration, offer: Result<Offer, Failure> },
    Welcomed { turn: usize, by: String, welcome: Result<Welcome, Failure> },
    Checked { turn: usize, by: String, saved: Result<Box<Saved>, Failure> },
}

struct Race<'a> {
    joiner: &'a Joiner<'a>,
    /// Those that the user named.
    contacts: BTreeSet<&'a str>,
    running: FuturesUnordered<BoxFuture<'a, News>>,
    /// Those whose offer is still to come.
    asked: BTreeSet<String>,
    /// Once there is a template, witnesses that are still being connected to are spared the question.
    has_template: CancellationToken,
    spared: BTreeSet<String>,
    has_offer_from_contact: bool,
    leads: Vec<Lead>,
    turns: Vec<Turn>,
    /// By contact, its last failure and the pause before it is asked again.
    failures: BTreeMap<String, (Failure, Duration)>,
    /// What contacts that have saved a join say of its parents, by turn.
    claims: Vec<(usize, Signed)>,
    /// A verified answer that is stale, and its turn.
    stale: Option<(usize, Saved)>,
    /// When to make do with that.
    cutoff: Instant,
    refused_at: Option<Instant>,
    /// Ends once our key is stapled, or has been waited for long enough.
    stapled: Shared<BoxFuture<'a, ()>>,
}

pub(super) async fn run(
    server: &Arc<Server>,
    room_id: &str,
    user: &str,
    request: &JoinRequest,
) -> Result<Saved, MatrixError> {
    let policy = server.settings().witnesses.policy().map_err(MatrixError::internal)?;
    let histories = Histories::new(&request.via);
    let joiner =
        Joiner { server, room_id, user, policy: policy.as_ref(), began: Instant::now(), histories };
    let mut race = Race {
        joiner: &joiner,
        contacts: request.via.iter().map(String::as_str).collect(),
        running: FuturesUnordered::new(),
        asked: BTreeSet::new(),
        has_template: CancellationToken::new(),
        spared: BTreeSet::new(),
        has_offer_from_contact: false,
        leads: Vec::new(),
        turns: Vec::new(),
        failures: BTreeMap::new(),
        claims: Vec::new(),
        stale: None,
        cutoff: joiner.began + WAIT_FOR_FRESHER,
        refused_at: None,
        stapled: timeout(STAPLING, server.keyring().until_stapled()).map(drop).boxed().shared(),
    };
    // The first look has the notaries asked.
    race.stapled.clone().now_or_never();
    let witnesses = policy.iter().flat_map(|policy| policy.witnesses());
    for name in request.via.iter().chain(witnesses.clone()).filter(|it| *it != server.name()) {
        race.ask(name.clone(), Duration::ZERO);
    }

    let Some(mut saved) = race.best().await else { return Err(race.explain()) };
    saved.until = request.until;
    saved.status.passed_over = race.passed_over();
    saved.residents.extend(witnesses.chain(&request.via).cloned());
    Ok(saved)
}

impl Race<'_> {
    async fn best(&mut self) -> Option<Saved> {
        loop {
            self.take_turn();
            self.consult_doubters();
            self.follow_referrals();
            if self.is_over() {
                return self.stale.take().map(|(_, saved)| saved);
            }
            match timeout(GLANCE, self.running.next()).await {
                Ok(Some(news)) => match self.hear(news) {
                    Some(saved) => return Some(saved),
                    None => continue,
                },
                Ok(None) => sleep(GLANCE).await,
                Err(_) => {}
            }
        }
    }

    /// Returns the join once it is made.
    fn hear(&mut self, news: News) -> Option<Saved> {
        match news {
            News::Spared { witness } => {
                self.asked.remove(&witness);
                self.spared.insert(witness);
            }
            News::Offered { by, took, offer } => {
                self.asked.remove(&by);
                let is_contact = self.contacts.contains(&*by);
                match offer {
                    Ok(offer) => {
                        self.has_offer_from_contact |= is_contact;
                        let (offered_at, round_trip) = (Instant::now(), took / 2);
                        let lead = Lead { proposer: by, is_contact, offer, offered_at, round_trip };
                        self.leads.push(lead);
                    }
                    Err(failure) if is_contact => self.fail(by, failure),
                    Err(_) => {}
                }
            }
            News::Welcomed { turn, by, welcome: Ok(welcome) } => self.check(turn, by, welcome),
            News::Welcomed { turn, by, welcome: Err(failure) } => {
                let end = if failure.is_not_yet() { Progress::Behind } else { Progress::Failed };
                self.end_attempt(turn, by, end, failure);
            }
            News::Checked { turn, by, saved: Err(failure) } => {
                self.end_attempt(turn, by, Progress::SavedInVain, failure);
            }
            News::Checked { saved: Ok(saved), .. } if saved.status.behind < Some(STALE) => {
                return Some(*saved);
            }
            News::Checked { turn, by, saved: Ok(saved) } => {
                self.turns[turn].senders.insert(by, Progress::SavedInVain);
                if self.stale.is_none() {
                    self.cutoff = self.cutoff.max(Instant::now() + LEAST_WAIT_FOR_FRESHER);
                }
                let candidates = self.stale.take().into_iter().chain([(turn, *saved)]);
                self.stale = candidates.min_by_key(|(_, saved)| saved.status.behind);
            }
        }
        None
    }

    fn ask(&mut self, name: String, after: Duration) {
        if !self.asked.insert(name.clone()) {
            return;
        }
        let joiner = self.joiner;
        joiner.get_acquainted(&name);
        let may_spare = !self.contacts.contains(&*name) && self.turns.is_empty();
        let has_template = self.has_template.clone();
        let asking = async move {
            if !after.is_zero() {
                sleep(after).await;
            }
            let asked = Instant::now();
            let offer = tokio::select! {
                biased;
                offer = offer::fetch(joiner, &name) => offer,
                () = has_template.cancelled(), if may_spare => return News::Spared { witness: name },
            };
            News::Offered { by: name, took: asked.elapsed(), offer }
        };
        self.running.push(asking.boxed());
    }

    fn take_turn(&mut self) {
        let stale = self.stale.as_ref().map(|(turn, _)| &self.turns[*turn]);
        self.leads.retain(|lead| stale.is_none_or(|stale| lead.is_fresher_than(stale)));
        let now = Instant::now();
        let due = self.leads.iter().enumerate().filter_map(|(index, lead)| {
            let due = if stale.is_some() { self.due_if_fresher() } else { lead.due(&self.turns) };
            Some((due.filter(|due| *due <= now)?, index))
        });
        let Some((_, index)) = due.min() else { return };
        let mut lead = self.leads.remove(index);
        self.has_template.cancel();
        self.prepare_referrals(&mut lead.offer.residents);
        if let Some(earlier) = self.turns.iter().find(|it| it.lead.offer.has_place_of(&lead.offer))
        {
            lead.offer.join = earlier.lead.offer.join.clone();
        }
        tracing::debug!(lead.proposer, after = ?self.joiner.began.elapsed(), "trying a template");

        let panel = self.joiner.ask_witnesses(&lead.proposer, &lead.offer.join);
        // Without witnesses, every answer is a whole history, so one contact at a time is enough.
        let contacts = self.contacts.iter().filter(|it| panel.is_some() || **it == lead.proposer);
        let contacts: Vec<_> = contacts.map(|it| it.to_string()).collect();
        self.turns.push(Turn { lead, began: now, panel, senders: BTreeMap::new() });
        contacts.into_iter().for_each(|contact| self.send(self.turns.len() - 1, contact));
    }

    /// With an answer in hand, only one fresher join at a time is worth making.
    fn due_if_fresher(&self) -> Option<Instant> {
        self.fresher_turn().is_none().then_some(self.joiner.began)
    }

    fn fresher_turn(&self) -> Option<&Turn> {
        let stale = &self.turns[self.stale.as_ref()?.0];
        self.turns.iter().rfind(|turn| turn.is_under_way() && turn.lead.is_fresher_than(stale))
    }

    /// Asks for the templates of witnesses that seem to know something else.
    fn consult_doubters(&mut self) {
        let is_late = self.turns.first().is_some_and(|turn| turn.began.elapsed() > DOUBT);
        let is_late = is_late && self.turns.iter().any(Turn::is_saved);
        let doubts = |witness: &&String| {
            let mut words =
                self.turns.iter().filter_map(|turn| turn.is_fresh_to(witness)).peekable();
            (words.peek().is_some() || is_late) && words.all(|is_fresh| !is_fresh)
        };
        for witness in Vec::from_iter(self.spared.iter().filter(doubts).cloned()) {
            self.spared.remove(&witness);
            self.ask(witness, Duration::ZERO);
        }
    }

    /// The sender never counts as a witness, and those that can vouch may be on another strand
    /// than the contacts, or a contact may fall silent. Other residents then help, which the
    /// servers name with their templates.
    /// Some contact must have done what it could.
    fn follow_referrals(&mut self) {
        if self.stale.is_some() {
            return;
        }
        let is_plausible = |(turn, claim): &(usize, Signed)| {
            let panel = self.turns[*turn].panel.as_ref();
            panel.is_some_and(|panel| panel.has_support_for(&claim.statement))
        };
        let is_idle = !self.turns.iter().any(Turn::is_under_way);
        let is_late = self.turns.first().is_some_and(|turn| turn.began.elapsed() > SHORTEST_TURN);
        let lacks_witnesses = (is_idle || is_late) && self.claims.iter().any(is_plausible);
        let is_overdue = self.has_offer_from_contact && self.joiner.began.elapsed() > OVERDUE;
        for number in 0..self.turns.len() {
            let turn = &mut self.turns[number];
            let has = |progress| turn.senders.values().any(|it| *it == progress);
            let is_vouched = turn.panel.as_ref().is_some_and(Panel::has_decided);
            // A later template is there because the first has failed, so it is not made to wait.
            let is_elsewhere = has(Progress::Behind) && (is_vouched || number > 0);
            let is_held_up = is_overdue && is_vouched && has(Progress::Sent);
            let lacks_sender = !turn.is_saved() && (is_elsewhere || is_held_up);
            if !lacks_witnesses && !lacks_sender {
                continue;
            }
            for name in std::mem::take(&mut turn.lead.offer.residents) {
                self.send(number, name);
            }
        }
    }

    /// Keeps the referrals that could be senders, and connects to them in case they are needed.
    fn prepare_referrals(&self, named: &mut Vec<String>) {
        named.retain(|name| {
            HostPort::parse(name).is_some()
                && self.joiner.policy.is_some_and(|policy| !policy.witnesses().contains(name))
                && name != self.joiner.server.name()
        });
        named.truncate(offer::REFERRALS);
        named.iter().for_each(|name| self.joiner.get_acquainted(name));
    }

    fn send(&mut self, turn: usize, sender: String) {
        let is_out = self.failures.get(&sender).is_some_and(|(it, _)| it.retry_after().is_none())
            || self.joiner.require_unconvicted(&sender).is_err();
        if is_out || self.turns[turn].senders.contains_key(&sender) {
            return;
        }
        self.turns[turn].senders.insert(sender.clone(), Progress::Sent);
        let (server, join) = (self.joiner.server, self.turns[turn].lead.offer.join.clone());
        let stapled = self.stapled.clone();
        let sending = async move {
            stapled.await;
            let welcome = attempt::send(server, &sender, &join).await;
            News::Welcomed { turn, by: sender, welcome }
        };
        self.running.push(sending.boxed());
    }

    fn check(&mut self, turn: usize, sender: String, welcome: Welcome) {
        let (joiner, Turn { lead, panel, senders, .. }) = (self.joiner, &mut self.turns[turn]);
        senders.insert(sender.clone(), Progress::Saved);
        if self.contacts.contains(&*sender) {
            self.claims.push((turn, welcome.statement.clone()));
        }
        let (join, panel) = (lead.offer.join.clone(), panel.as_ref().map(|it| it.without(&sender)));
        let checking = async move {
            let saved = joiner.verify(&sender, join, welcome, panel).await.map(Box::new);
            News::Checked { turn, by: sender, saved }
        };
        self.running.push(checking.boxed());
    }

    /// A contact answers for its own template alone, or a liar's could get it dropped.
    fn end_attempt(&mut self, turn: usize, sender: String, end: Progress, failure: Failure) {
        tracing::debug!(sender, turn, %failure, after = ?self.joiner.began.elapsed(), "no join");
        let Turn { lead, senders, .. } = &mut self.turns[turn];
        senders.insert(sender.clone(), end);
        let is_proven = matches!(failure, Failure::Overruled | Failure::Convicted);
        if self.contacts.contains(&*sender) && (lead.proposer == sender || is_proven) {
            self.fail(sender, failure);
        }
    }

    fn fail(&mut self, contact: String, failure: Failure) {
        let earlier = self.failures.get(&contact);
        if earlier.is_some_and(|(failure, _)| failure.retry_after().is_none()) {
            return;
        }
        let pause = earlier.map_or(FIRST_PAUSE, |(_, pause)| (*pause * 2).min(LONGEST_PAUSE));
        match failure.retry_after().map(|hint| hint.clamp(pause, LONGEST_PAUSE)) {
            Some(wait) if self.joiner.began.elapsed() + wait < DEADLINE => {
                self.ask(contact.clone(), wait.mul_f64(rand::random_range(0.75..1.25)))
            }
            Some(_) => {}
            None => self.leads.retain(|lead| lead.proposer != contact),
        }
        self.failures.insert(contact, (failure, pause));
        if 2 * self.refusals().count() > self.contacts.len() {
            self.refused_at.get_or_insert(Instant::now());
        }
    }

    /// Whether it is time to make do with what there is.
    fn is_over(&self) -> bool {
        if self.stale.is_some() {
            let may_come = self.asked.iter().any(|name| !self.failures.contains_key(name));
            return Instant::now() > self.cutoff || !(may_come || self.fresher_turn().is_some());
        }
        let has_hope = self.leads.iter().any(|lead| lead.is_contact)
            || self.contacts.iter().any(|contact| self.asked.contains(*contact));
        let is_refused = self.refused_at.is_some_and(|at| at.elapsed() > DEADLINE_AFTER_REFUSAL);
        // A join that a contact is silent about is no reason to wait, unless it was its own.
        let is_pending = |turn: &Turn| {
            turn.senders.iter().any(|(sender, progress)| match progress {
                Progress::Sent => {
                    !is_refused || *sender == turn.lead.proposer || self.has_lead(sender)
                }
                Progress::Saved => true,
                Progress::SavedInVain | Progress::Behind | Progress::Failed => false,
            })
        };
        (!has_hope || is_refused) && !self.turns.iter().any(is_pending)
    }

    fn has_lead(&self, name: &str) -> bool {
        self.leads.iter().any(|lead| lead.proposer == name)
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
        // A contact that speaks only Matrix may still take the join, whatever others have said.
        let rank =
            |it: &&MatrixError| (!plain::is_called_for(it), it.status != StatusCode::FORBIDDEN);
        match self.refusals().min_by_key(rank) {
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
