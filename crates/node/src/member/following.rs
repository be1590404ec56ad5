//! Following a feed: the task that drives the [`Follower`], and reads each feed that it opens.

use std::collections::HashMap;
use std::time::Duration;

use futures::StreamExt;
use futures::future::{AbortHandle, BoxFuture, abortable};
use futures::stream::FuturesUnordered;
use rand::SeedableRng;
use rand::seq::SliceRandom;
use roomstate_certificate::steps::Draft;
use roomstate_certificate::{At, StatementSignature};
use roomstate_event::{EventId, ServerName};
use roomstate_federation::{ClientError, Lane, now, sleep_until};
use roomstate_protocol::Random;
use roomstate_protocol::feed::Course;
use roomstate_protocol::feed::follower::{Action, Follower, Input};
use roomstate_protocol::feed::updates::{Base, Message, Messages, Subscription};
use roomstate_protocol::feed::view::Refusal;
use roomstate_protocol::feed::wire::{MAX_WITNESSES, Place, PlaceRequest};
use roomstate_protocol::join::{ChosenBy, Referral};
use tokio::sync::mpsc;
use tokio::time::{sleep, timeout};

use super::residents::Miss;
use super::resting::Rest;
use super::updates::{Heads, Marked};
use super::{Inner, Member, TIMERS, moves, removal};
use crate::witness::Inquiry;

/// A feeder gets no more of a member's line than this, nor more than a fifth of its core.
const BYTES_A_SECOND: u32 = 1 << 20;
const REST_AFTER_WORK: u32 = 4;
const SHORTEST_REST: Duration = Duration::from_millis(2);

/// What has come of a request beside the follower.
enum Outcome {
    Input(Input),
    Removed(ServerName, Vec<EventId>),
    Nothing,
}

/// Follows the room, but for the times in which this server has lost its place.
pub(super) async fn follow_whenever_in_the_room(member: &Member) {
    loop {
        Box::pin(removal::come_back(member)).await;
        tokio::select! {
            biased;
            _ = member.ended() => {}
            () = follow_to_the_end(member) => {}
        }
    }
}

/// Follows the room until this server is no longer in it.
async fn follow_to_the_end(member: &Member) {
    let last_readable = match member.chosen_by() {
        ChosenBy::Operator => follow_unless_quiet(member).await,
        // Only the operator's witnesses are asked about quiet rooms. These rooms are large, and so are few.
        ChosenBy::Room => Box::pin(keep_following(member)).await,
    };
    Box::pin(removal::read_to_the_end(member, last_readable)).await;
}

/// Like [`keep_following`]. What only a feed needs is freed while the room rests.
async fn follow_unless_quiet(member: &Member) -> Vec<Vec<EventId>> {
    let rest = Rest::new(member);
    let mut place = rest.begin().await;
    loop {
        tokio::select! {
            biased;
            () = Box::pin(rest.until_feed_can_close(place)) => {}
            last_readable = Box::pin(keep_following(member)) => break last_readable,
        }
        place = rest.until_feed_is_needed().await;
    }
}

/// Keeps a feed until the witnesses say that this server is out of the room. Returns what each lets it read.
async fn keep_following(member: &Member) -> Vec<Vec<EventId>> {
    let witnesses = member.policy.witnesses().iter().cloned();
    let (policy, random) =
        ((witnesses.collect(), member.policy.threshold()), Random::from_rng(&mut rand::rng()));
    let residents = member.contacts.lock().residents.clone();
    let last_feeder = member.first_feeder();
    let mut follower = Follower::new(now().time, TIMERS, random, policy, residents, last_feeder);
    let (news, mut heard) = mpsc::unbounded_channel();
    let (mut feeds, mut last_readable) = (HashMap::<_, AbortHandle>::new(), Vec::new());
    let mut requests = FuturesUnordered::<BoxFuture<Outcome>>::new();
    let (began, mut clocks_learnt_at) = (now().time, HashMap::new());
    let mut versions_asked_at = HashMap::new();
    if member.recency(&member.view.borrow()).is_read_only(now().time, &TIMERS) {
        member.witnesses().for_each(|it| requests.push(Box::pin(learn_clock(member, it))));
    }
    loop {
        while let Some(action) = follower.poll_action() {
            tracing::debug!(room = member.room_id().as_str(), ?action, "looking after the feed");
            match action {
                Action::Open(resident) => {
                    let (feed, handle) = abortable(follow(member, resident.clone(), &news));
                    feeds.insert(resident, handle);
                    requests.push(Box::pin(async { feed.await.unwrap_or(Outcome::Nothing) }));
                }
                Action::Close(resident) => {
                    feeds.remove(&resident).iter().for_each(AbortHandle::abort);
                    member.services.failed_feeders.note(&resident);
                }
                Action::Probe(residents) => {
                    residents.into_iter().for_each(|it| requests.push(Box::pin(probe(member, it))))
                }
                Action::AskWitnesses(witnesses) => {
                    for witness in witnesses {
                        let learnt_at = clocks_learnt_at.entry(witness.clone()).or_insert(began);
                        let is_known = member.services.witnesses.clocks().knows(&witness);
                        if !is_known || now().since(*learnt_at) >= TIMERS.feed.member_clocks {
                            *learnt_at = now().time;
                            requests.push(Box::pin(learn_clock(member, witness.clone())));
                        }
                        let asked_at = versions_asked_at.get(&witness);
                        if member.status().stale
                            && asked_at
                                .is_none_or(|at| now().since(*at) >= TIMERS.feed.member_clocks)
                        {
                            versions_asked_at.insert(witness.clone(), now().time);
                            requests.push(Box::pin(ask_for_version(member, witness.clone())));
                        }
                        requests.push(Box::pin(ask_for_place(member, witness)));
                    }
                }
                Action::Removed => return last_readable,
            }
        }
        member.note_residents(&follower);
        let input = tokio::select! {
            biased;
            Some(input) = heard.recv() => input,
            Some(outcome) = requests.next() => match outcome {
                Outcome::Input(input) => input,
                Outcome::Removed(witness, last) => {
                    last_readable.push(last);
                    Input::CalledRemoved(witness)
                }
                Outcome::Nothing => continue,
            },
            () = sleep_until(follower.poll_timeout()) => Input::Timeout,
        };
        if let Input::Ended(resident, _) = &input {
            feeds.remove(resident);
        }
        follower.handle(now().time, input);
    }
}

impl Member {
    /// Asks those signers of an update for their time whose signatures cannot be read without that.
    fn read_clocks_of(&self, signatures: &[StatementSignature]) {
        for witness in self.services.witnesses.clocks_to_read(signatures, &self.policy) {
            let member = self.clone();
            self.spawn(async move { drop(learn_clock(&member, witness).await) });
        }
    }

    /// Offers our branch to those signers of a refused update that lack our restrictions. Its holders may have vanished.
    fn offer_restrictions(&self, heads: &Heads) {
        let Ok((Draft { finding, .. }, _)) = Draft::from_bytes(&heads.certificate) else { return };
        let ban_heads = self.view.borrow().progress.ban_heads.clone();
        for signature in heads.signatures.iter().filter(|_| !ban_heads.is_empty()) {
            let witness = ServerName::from(signature.server.as_str());
            let (member, ban_heads, finding) = (self.clone(), ban_heads.clone(), finding.clone());
            self.spawn(async move {
                if !member.is_held_by(&witness, &ban_heads).await {
                    Box::pin(member.offer_bans(&witness, &finding)).await;
                }
            });
        }
    }
}

impl Inner {
    /// The witnesses that a resident is to ask for us.
    pub(super) fn witnesses_for(&self, resident: &ServerName) -> Vec<ServerName> {
        let trusted = self.witnesses().filter(|it| !self.services.convictions.is_convicted(it));
        let trusted = trusted
            .filter(|it| it == resident || self.policy.families.are_independent(it, resident));
        let (trusted, threshold) = (trusted.collect(), self.policy.threshold());
        let mut witnesses = self.contacts.lock().usable(resident, trusted, threshold);
        // Those that were lately in the room go first, and the others take turns.
        if witnesses.len() > MAX_WITNESSES {
            let recipients = self.contacts.lock().recipients.clone();
            let signers = self.view.borrow().progress.signers();
            witnesses.shuffle(&mut rand::rng());
            witnesses.sort_by_key(|it| !signers.contains(it) && !recipients.contains(it));
            witnesses.truncate(MAX_WITNESSES);
        }
        witnesses
    }

    fn subscription(&self, feeder: &ServerName) -> Subscription {
        let (witnesses, threshold) = (self.witnesses_for(feeder), self.policy.threshold());
        let progress = &self.view.borrow().progress;
        let bases = progress.moves.bases();
        let bases =
            bases.map(|(stop, events)| Base { heads: stop.heads.clone(), events }).collect();
        Subscription { join: progress.join, bases, witnesses, threshold }
    }

    /// Whether servers that do not know checked moves explain why no update comes.
    pub(super) fn waits_for_upgrades(&self) -> bool {
        let contacts = self.contacts.lock();
        contacts
            .outdated()
            .any(|it| contacts.feeder.is_none() || self.policy.witnesses().contains(it))
    }

    fn others(&self, mut names: Vec<ServerName>) -> Vec<ServerName> {
        let own_name = self.services.client.signing_key().server();
        names.retain(|name| **name != *own_name && !self.services.convictions.is_convicted(name));
        names
    }

    /// The feeder from before the room's rest, unless another room has had to leave that one since.
    fn first_feeder(&self) -> Option<ServerName> {
        let contacts = self.contacts.lock();
        let has_failed = |name: &ServerName| self.services.failed_feeders.contains(name);
        match &contacts.proven_feeder {
            Some(last) if !has_failed(last) => Some(last.clone()),
            None if !contacts.residents.iter().any(has_failed) => None,
            _ => {
                let others = contacts.residents.iter().filter(|it| !has_failed(it));
                others.min_by_key(|it| self.policy.witnesses().contains(*it)).cloned()
            }
        }
    }

    fn note_residents(&self, follower: &Follower) {
        let mut contacts = self.contacts.lock();
        contacts.feeder = follower.feeder(now().time).cloned();
        contacts.proven_feeder = contacts.feeder.clone().filter(|it| follower.has_been_fresh(it));
        contacts.residents = follower.residents();
    }
}

/// Each time that a witness signs is read by its own clock, which a restart has forgotten.
async fn learn_clock(member: &Member, witness: ServerName) -> Outcome {
    let at = At::Event(member.join());
    let (room_id, timeout) = (member.room_id(), TIMERS.feed.member_stale);
    let inquiry = Inquiry { room_id, at: &at, via: "", timeout };
    let _ = member.policy.client.ask(&witness, inquiry).await;
    Outcome::Nothing
}

/// Any answer will do, and leaves a connection open for the feed.
async fn probe(member: &Member, resident: ServerName) -> Outcome {
    let request = member.services.client.get(&resident, "/_matrix/federation/v1/version");
    match request.lane(Lane::Interactive).timeout(TIMERS.feed.feed_trial).send().await {
        Ok(_) | Err(ClientError::Refused(_)) => Outcome::Input(Input::Reached(resident)),
        Err(_) => Outcome::Nothing,
    }
}

/// A feeder cannot say why a witness does not answer. Only one that knows the endpoint finds fault with this body.
async fn ask_for_version(member: &Member, witness: ServerName) -> Outcome {
    let answer = member.post(&witness, "marked", &()).timeout(TIMERS.feed.feed_trial).send().await;
    member.contacts.lock().note_version(&witness, &answer);
    Outcome::Nothing
}

async fn ask_for_place(member: &Member, witness: ServerName) -> Outcome {
    let request = member.post(&witness, "place", &PlaceRequest { join: member.join() });
    let request = request.timeout(TIMERS.feed.feed_trial).max_response_bytes(64 << 10);
    match async { request.send().await?.json().await }.await {
        Ok(Place::Residents(residents)) => {
            Outcome::Input(Input::Referred(witness, member.others(residents)))
        }
        Ok(Place::Removed(last)) if member.require_voice(&witness).await.is_ok() => {
            Outcome::Removed(witness, last)
        }
        _ => Outcome::Nothing,
    }
}

/// Reads one resident's feed, until it ends or brings something false.
async fn follow(
    member: &Member,
    feeder: ServerName,
    news: &mpsc::UnboundedSender<Input>,
) -> Outcome {
    let mut refused = 0;
    let (reason, referrals) = loop {
        let subscription = member.subscription(&feeder);
        let course = Course::new(&subscription, refused);
        let request = member.post(&feeder, "updates", &subscription).lane(Lane::Interactive);
        let response = request.max_response_bytes(usize::MAX).send().await;
        member.contacts.lock().note_version(&feeder, &response);
        match response {
            Ok(response) => match read_feed(member, &feeder, response, course, news).await {
                Ok(refusals) => {
                    tracing::debug!(%feeder, refusals, "asking for the feed anew");
                    refused = refusals;
                }
                Err(Miss(reason)) => break (reason, Vec::new()),
            },
            Err(ClientError::Refused(error)) => {
                let referrals = error.fields().map(|it: Referral| it.residents);
                break (error.to_string(), referrals.unwrap_or_default());
            }
            Err(error) => break (error.to_string(), Vec::new()),
        }
    };
    tracing::debug!(room = member.room_id().as_str(), %feeder, reason, "a feed has ended");
    Outcome::Input(Input::Ended(feeder, member.others(referrals)))
}

/// Returns when the same feeder should be asked for its feed anew, with the number of updates that the
/// member has just refused in a row. Each move starts where the one before has ended, so after a refusal
/// only a new feed can start from the member's heads.
async fn read_feed(
    member: &Member,
    feeder: &ServerName,
    mut response: roomstate_federation::Response,
    mut course: Course,
    news: &mpsc::UnboundedSender<Input>,
) -> Result<usize, Miss> {
    let (mut messages, mut fresh_at) = (Messages::default(), now().time);
    while let Some(bytes) = response.chunk().await? {
        let _ = news.send(Input::Heard(feeder.clone()));
        member.services.context.metrics.feed_bytes.inc_by(bytes.len() as u64);
        let mut rest = Duration::from_secs(bytes.len() as u64) / BYTES_A_SECOND;
        messages.push(&bytes);
        while let Some(message) = messages.pop()? {
            match message {
                Message::Update(update) => {
                    let (marked, heads, took) = member.check_move(feeder, *update).await?;
                    rest += took * REST_AFTER_WORK;
                    try_to_take(member, feeder, (marked, heads), &mut course, news).await?;
                }
                Message::TooFewWitnesses => member.contacts.lock().lacks_witnesses = true,
                Message::RestWhenQuiet => member.contacts.lock().is_asked_to_rest = true,
                Message::HasPolicy => member.note_policy_entry().await?,
                Message::Heartbeat => {}
            }
        }
        sleep(rest.max(SHORTEST_REST)).await;
        if member.view.borrow().recency.age(now().time).complete < TIMERS.feed.member_stale {
            fresh_at = now().time;
        }
        if course.is_lost() || now().since(fresh_at) >= TIMERS.feed.feed_renewal {
            return Ok(course.refusals());
        }
    }
    Err("it has ended".into())
}

/// Moves the member to the update's heads, and tells the follower, unless the rules refuse that.
async fn try_to_take(
    member: &Member,
    feeder: &ServerName,
    (marked, heads): (Marked, Heads),
    course: &mut Course,
    news: &mpsc::UnboundedSender<Input>,
) -> Result<(), Miss> {
    member.read_clocks_of(&heads.signatures);
    let _turn = loop {
        match timeout(TIMERS.feed.feed_heartbeat, member.moving.lock()).await {
            Ok(turn) => break turn,
            Err(_) => _ = news.send(Input::Heard(feeder.clone())),
        }
    };
    let events = marked.copies.events.len();
    let (ours, theirs) = (
        member.view.borrow().progress.moves.heads().to_vec(),
        marked.agreement.question().heads.clone(),
    );
    let (is_new, may_rewind) = (theirs != ours, course.may_rewind(&ours));
    let take = move |member: &Inner, database: &mut _, view: &mut _| {
        Ok((moves::take_move(member, database, view, (&marked, &heads), may_rewind)?, heads))
    };
    let (taken, heads) = member.write(take).await?;
    tracing::debug!(%feeder, events, ?taken, "an update has been checked");
    match taken {
        Ok(age) => {
            member.contacts.lock().lacks_witnesses = false;
            let _ = news.send(Input::Proven(feeder.clone(), age.complete));
            let _ = is_new.then(|| news.send(Input::Advanced(feeder.clone())));
        }
        Err(Refusal::Unvouched | Refusal::MayLackRestriction) if member.status().read_only => {
            member.offer_restrictions(&heads);
        }
        Err(_) => {}
    }
    course.note(theirs, taken.is_ok());
    Ok(())
}
