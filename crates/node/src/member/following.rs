//! Following a feed: the task that drives the [`Follower`], and the checking of each update.

use std::collections::{BTreeSet, HashMap, HashSet};
use std::io;
use std::time::Duration;

use futures::StreamExt;
use futures::future::{AbortHandle, BoxFuture, abortable, join_all};
use futures::stream::FuturesUnordered;
use rand::SeedableRng;
use rand::seq::SliceRandom;
use roomstate_certificate::frame::{self, Age as FrameAge, Frame};
use roomstate_certificate::steps::Draft;
use roomstate_certificate::{
    At, Invalid, Kind, Link, Signed, Statement, StatementSignature, Trust, Verified, verify,
};
use roomstate_event::codec::DecodeError;
use roomstate_event::{EventId, ServerName, base64};
use roomstate_federation::{ClientError, Lane, now, now_ms, sleep_until};
use roomstate_protocol::feed::Move;
use roomstate_protocol::feed::follower::{Action, Follower, Input};
use roomstate_protocol::feed::wire::{
    MAX_HEADS, MAX_WITNESSES, Message, Messages, Place, PlaceRequest, Subscription, Update,
};
use roomstate_protocol::join::{ChosenBy, Referral};
use roomstate_protocol::witness::Age;
use roomstate_protocol::{Random, Time};
use roomstate_store::Database;
use tokio::sync::mpsc;
use tokio::time::{sleep, timeout};

use super::bans::Restrictions;
use super::entries::Row;
use super::redactions::Reaches;
use super::residents::Miss;
use super::resting::Rest;
use super::unmerged::LastUpdate;
use super::{Inner, Member, TIMERS, View, evasions, first_look, removal, timeline};
use crate::rooms::restricts;
use crate::witness::Inquiry;

/// A feeder gets no more of a member's line than this, nor more than a fifth of its core.
const BYTES_A_SECOND: u32 = 1 << 20;
const REST_AFTER_WORK: u32 = 4;
const SHORTEST_REST: Duration = Duration::from_millis(2);
/// A member asks for a feed anew when it has refused so many updates in a row, and then twice as many.
const FIRST_REFUSALS: usize = 2;
/// So many residents have their keys fetched before their feeds have begun.
const MOST_TRIED: usize = 256;

/// An update whose proofs hold.
struct Checked {
    verified: Verified,
    /// The certificate of the heads, which needs nothing beside it.
    certificate: Vec<u8>,
    /// The witnesses' signatures. Their age is read only when the heads are taken, which may be
    /// seconds later.
    signatures: Vec<StatementSignature>,
    frame: Frame,
    /// How many forward extremities the heads leave out, in the feeder's word.
    unmerged: usize,
}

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
    let mut tried = HashSet::new();
    let (began, mut clocks_learnt_at) = (now().time, HashMap::new());
    if member.recency(&member.view.borrow()).is_read_only(now().time, &TIMERS) {
        member.witnesses().for_each(|it| requests.push(Box::pin(learn_clock(member, it))));
    }
    loop {
        while let Some(action) = follower.poll_action() {
            tracing::debug!(room = member.room_id().as_str(), ?action, "looking after the feed");
            match action {
                Action::Open(resident) => {
                    member.fetch_key_early(&resident, &mut tried);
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

    /// Whether a new frame cites events that neither it nor the timeline has. The way from an entry to a
    /// message that precedes it may then lie outside the frame.
    async fn has_holes(&self, frame: &Frame, heads: &[Link]) -> Result<bool, Miss> {
        let (events, heads) = (frame.events.clone(), heads.to_vec());
        let look = move |member: &Inner, database: &mut Database, view: &View| {
            Restrictions::between(member, database, &view.progress.head_ids(), &events, &heads)
        };
        Ok(self.read(look).await? == Restrictions::Unknown)
    }

    /// A feeder signs its updates, and its key takes as long to fetch as its feed does. Each resident is
    /// `tried` once, since every failure lengthens the pause before it is asked for its key again.
    fn fetch_key_early(&self, resident: &ServerName, tried: &mut HashSet<ServerName>) {
        let (keyring, name) = (self.services.context.keys.keyring().clone(), resident.clone());
        if !keyring.keys().knows(resident) && tried.len() < MOST_TRIED && tried.insert(name.clone())
        {
            self.spawn(async move { keyring.prepare_for_answer(&name).await });
        }
    }
}

impl Inner {
    fn subscription(&self, feeder: &ServerName) -> Subscription {
        let trusted = self.witnesses().filter(|it| !self.services.convictions.is_convicted(it));
        let trusted =
            trusted.filter(|it| it == feeder || self.policy.families.are_independent(it, feeder));
        let (trusted, threshold) = (trusted.collect(), self.policy.threshold());
        let mut witnesses = self.contacts.lock().usable(feeder, trusted, threshold);
        let recipients = self.contacts.lock().recipients.clone();
        let fed_until_ms = self.contacts.lock().fed_until_ms;
        let View { progress, ban_holders, .. } = &*self.view.borrow();
        // Our heads may be lost for good, and then only their holders can move us on.
        if std::mem::take(&mut self.contacts.lock().needs_ban_holders) {
            ban_holders.narrow(&mut witnesses, feeder, threshold);
        }
        // Those that were lately in the room go first, and the others take turns.
        if witnesses.len() > MAX_WITNESSES {
            let signers = progress.signers();
            witnesses.shuffle(&mut rand::rng());
            witnesses.sort_by_key(|it| !signers.contains(it) && !recipients.contains(it));
            witnesses.truncate(MAX_WITNESSES);
        }
        Subscription {
            follows_policy: true,
            join: progress.join,
            held: progress.head_ids(),
            witnesses,
            threshold,
            since_ms: fed_until_ms.filter(|until_ms| *until_ms > progress.joined_ms),
            can_rest: true,
        }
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
    let mut most_refusals = FIRST_REFUSALS;
    let (reason, referrals) = loop {
        let request =
            member.post(&feeder, "feed", &member.subscription(&feeder)).lane(Lane::Interactive);
        match request.max_response_bytes(usize::MAX).send().await {
            Ok(response) => match read_feed(member, &feeder, response, most_refusals, news).await {
                Ok(refusals) => {
                    tracing::debug!(%feeder, refusals, "asking for the feed anew");
                    most_refusals = FIRST_REFUSALS.max(2 * refusals);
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
/// member has just refused in a row. Each frame goes on from the one before, so after a refusal only a new
/// feed can show that the feeder's heads have come to descend from the member's.
async fn read_feed(
    member: &Member,
    feeder: &ServerName,
    mut response: roomstate_federation::Response,
    most_refusals: usize,
    news: &mpsc::UnboundedSender<Input>,
) -> Result<usize, Miss> {
    let (mut messages, mut last) = (Messages::default(), None::<LastUpdate>);
    let (mut fed_at_ms, mut refusals, mut fresh_at) = (0, 0, now().time);
    while let Some(bytes) = response.chunk().await? {
        let _ = news.send(Input::Heard(feeder.clone()));
        member.services.context.metrics.feed_bytes.inc_by(bytes.len() as u64);
        let mut rest = Duration::from_secs(bytes.len() as u64) / BYTES_A_SECOND;
        messages.push(&bytes);
        while let Some(message) = messages.pop()? {
            match message {
                Message::Update(signatures, update) => {
                    let (checked, took) = check(member, feeder, signatures, update).await?;
                    rest += took * REST_AFTER_WORK;
                    let heads = checked.verified.finding.clone();
                    let is_taken = try_to_take(member, feeder, checked, news).await?;
                    refusals = if is_taken { 0 } else { refusals + 1 };
                    if last.as_ref().is_some_and(LastUpdate::is_in_step) {
                        let margin_ms = TIMERS.feed.member_stale.as_millis() as i64;
                        let until_ms = fed_at_ms - margin_ms;
                        let mut contacts = member.contacts.lock();
                        contacts.fed_until_ms = contacts.fed_until_ms.max(Some(until_ms));
                    }
                    (last, fed_at_ms) = (Some(LastUpdate::after(last, heads, is_taken)), now_ms());
                }
                Message::Unmerged(signatures, unmerged) => {
                    last.as_mut().ok_or("it has sent no heads yet")?.add(signatures, unmerged);
                }
                Message::TooFewWitnesses => member.contacts.lock().lacks_witnesses = true,
                Message::RestWhenQuiet => member.contacts.lock().is_asked_to_rest = true,
                Message::HasPolicy => member.note_policy_entry().await?,
                Message::Heartbeat => {}
            }
            if let Some(last) = &mut last {
                rest += last.show_unmerged(member, feeder).await? * REST_AFTER_WORK;
            }
        }
        sleep(rest.max(SHORTEST_REST)).await;
        if member.view.borrow().recency.age(now().time).complete < TIMERS.feed.member_stale {
            fresh_at = now().time;
        }
        let is_stuck =
            refusals >= most_refusals || now().since(fresh_at) >= TIMERS.feed.feed_renewal;
        if is_stuck || last.as_ref().is_some_and(LastUpdate::needs_new_start) {
            return Ok(refusals);
        }
    }
    Err("it has ended".into())
}

/// Checks an update, and says how long that took once the keys were at hand.
async fn check(
    member: &Member,
    feeder: &ServerName,
    signatures: Vec<StatementSignature>,
    update: Update,
) -> Result<(Checked, Duration), Miss> {
    let keyring = member.services.context.keys.keyring();
    let ours =
        signatures.iter().filter(|it| member.policy.witnesses().contains(it.server.as_str()));
    let fetches =
        ours.take(MAX_WITNESSES).map(|it| member.policy.client.obtain_key(&it.server, &it.key_id));
    tokio::join!(keyring.prepare_for_answer(feeder), join_all(Vec::from_iter(fetches)));

    let (member, sender, feeder) = (member.clone(), feeder, feeder.clone());
    let checking = crate::blocking::spawn(move || {
        let began = now().time;
        let checked = member.check_update(&feeder, signatures, update)?;
        Ok((checked, now().since(began)))
    });
    let checked = checking.await?;
    // The feeder may have a new key.
    if checked.is_err() {
        keyring.refetch(sender).await;
    }
    checked
}

impl Inner {
    fn check_update(
        &self,
        feeder: &ServerName,
        mut signatures: Vec<StatementSignature>,
        update: Update,
    ) -> Result<Checked, Invalid> {
        let (mut draft, _) = Draft::from_bytes(&update.certificate)?;
        let at = draft.finding.at.clone();
        let is_anchored_at_heads = matches!(&draft.plan.anchors[..], [it] if it.claim.at() == at);
        let is_well_formed = matches!(&at, At::Heads(heads) if heads.len() <= MAX_HEADS)
            && draft.kind == Kind::Witnesses
            && is_anchored_at_heads
            && draft.plan.steps.is_empty();
        if !is_well_formed {
            return Err(DecodeError("the certificate is not about the heads of a feed").into());
        }
        let (create, keyring) = (self.create.id(), self.services.context.keys.keyring());
        let mut keys = self.policy.keys();
        keys.extend(&keyring.keys().only_of([feeder]));
        let statement = Statement { create, claim: draft.plan.anchors[0].claim.clone() };
        // Each witness has one signature here, so the ones that count are the ones whose times do.
        let mut signers = HashSet::new();
        signatures.retain(|signature| signers.insert(signature.server.clone()));
        signatures.retain(|it| self.policy.families.are_independent(&it.server, feeder));
        draft.plan.anchors[0].signatures.is_empty().then_some(()).ok_or(Invalid::Surplus)?;
        let sign = |signature: &StatementSignature| Signed {
            statement: statement.clone(),
            signature: signature.clone(),
        };
        let statements = Vec::from_iter(signatures.iter().map(sign));

        let convictions = self.services.convictions.all();
        let trust = Trust {
            create: Some(create),
            policy: Some(&self.policy),
            statements: &statements,
            convictions: &convictions,
            ..Trust::new(&at, &keys)
        };
        let verified = verify(&update.certificate, trust).inspect_err(|_| {
            let mut used = Vec::new();
            for signature in &signatures {
                match statement.signer(signature, &keys).filter(|key| !used.contains(key)) {
                    Some(key) => used.push(key),
                    None => self.note_unusable(feeder, &signature.server),
                }
            }
        })?;
        if verified.sender.as_deref() != Some(feeder) {
            return Err(DecodeError("the certificate is not the feeder's own").into());
        }
        let state_hash = verified.finding.state_hash;
        let context = frame::Context { create: &self.create, state_hash, age: FrameAge::New };
        let frame = frame::verify(&update.frame, context, &verified.seals)?;

        let roomstate_certificate::Basis::Witnesses { witnesses, .. } = &verified.basis else {
            return Err(DecodeError("the witnesses have not signed the heads").into());
        };
        signatures.retain(|signature| witnesses.contains(&signature.server.as_str().into()));
        draft.plan.anchors[0].signatures.clone_from(&signatures);
        let certificate = draft.sign(self.services.client.signing_key());
        Ok(Checked { verified, certificate, signatures, frame, unmerged: update.unmerged })
    }

    /// A witness can show us another key than it shows the feeder, which would go on choosing it.
    pub(super) fn note_unusable(&self, feeder: &ServerName, signer: &str) {
        if let Some(witness) = self.policy.witnesses().get(signer) {
            self.contacts.lock().note_unusable(feeder, witness.clone());
        }
    }

    fn others(&self, mut names: Vec<ServerName>) -> Vec<ServerName> {
        let own_name = self.services.client.signing_key().server();
        names.retain(|name| **name != *own_name && !self.services.convictions.is_convicted(name));
        names
    }
}

/// Returns whether the member has moved to the update's heads, and tells the follower if so.
async fn try_to_take(
    member: &Member,
    feeder: &ServerName,
    mut checked: Checked,
    news: &mpsc::UnboundedSender<Input>,
) -> Result<bool, Miss> {
    member.read_clocks_of(&checked.signatures);
    let (finding, frame) = (&checked.verified.finding, &mut checked.frame);
    if !frame.forbidden.is_empty() && member.has_holes(frame, &checked.verified.seals).await? {
        let forbidden = std::mem::take(&mut frame.forbidden).into_iter();
        frame.of_former_members.extend(forbidden.map(|(id, entry)| (id, Some(entry))));
    }
    // Only power levels that come in the frame can descend from messages which they forbid.
    let has_levels = frame.events.iter().any(|it| Some(it.pdu.id()) == frame.power_levels);
    if has_levels || !frame.of_former_members.is_empty() {
        member.hide_backdated(&finding.at, finding.state_hash, frame).await?;
    }
    let reaches = member.reaches_in(&finding.at, finding.state_hash, frame, FrameAge::New).await?;
    let removals = Box::pin(member.removals_that_pass(&finding.at, finding.state_hash, frame));
    let removals = timeout(TIMERS.feed.member_hedge, removals).await.ok().and_then(Result::ok);
    let levels =
        frame.events.iter().map(|it| &it.pdu).filter(|it| Some(it.id()) == frame.power_levels);
    let restrictions = Vec::from_iter(removals.into_iter().flatten().chain(levels.cloned()));
    let has_holes = frame.events.iter().any(|it| restricts(&it.pdu))
        && member.has_holes(frame, &checked.verified.seals).await?;
    let place = first_look::Place::Update { has_holes, passing: &restrictions };
    let look = Box::pin(member.first_look((&finding.at, finding.state_hash), frame, place)).await?;
    let events = frame.events.len();
    let (signers, update) = (signers_of(&checked.signatures), finding.clone());
    let take = move |member: &Inner, database: &mut Database, view: &mut View| {
        let restrictions = evasions::not_yet_merged(member, database, restrictions)?;
        let start = view.progress.timeline.next;
        let Some(age) = take(member, database, view, checked, &reaches)? else { return Ok(None) };
        look.hide(member, database, view, start)?;
        evasions::hide_newest(member, database, view, restrictions).map(|()| Some(age))
    };
    let age = member.write(take).await?;
    tracing::debug!(%feeder, events, ?age, "an update has been checked");
    if age.is_none() {
        member.look_for_ban_holders(signers, &update);
    }
    if let Some(age) = age {
        member.contacts.lock().lacks_witnesses = false;
        let _ = news.send(Input::Proven(feeder.clone(), age.complete));
        let _ = (events > 0).then(|| news.send(Input::Advanced(feeder.clone())));
    }
    Ok(age.is_some())
}

fn signers_of(signatures: &[StatementSignature]) -> BTreeSet<ServerName> {
    signatures.iter().map(|signature| signature.server.as_str().into()).collect()
}

/// Moves the member to the heads of an update, and returns their age, unless they may be an old branch.
fn take(
    member: &Inner,
    database: &mut Database,
    view: &mut View,
    checked: Checked,
    reaches: &Reaches,
) -> io::Result<Option<Age>> {
    let Checked { verified, certificate, signatures, frame, unmerged } = checked;
    let Verified { finding, seals, .. } = verified;
    let (held, events) = (view.progress.head_ids(), frame.events);
    let cited = events.iter().flat_map(|event| event.pdu.prev_events());
    let below: HashSet<_> = cited.chain(finding.at.events()).copied().collect();
    let brought = match view.progress.at() == finding.at {
        true => Restrictions::None,
        false => Restrictions::between(member, database, &held, &events, &seals)?,
    };
    let how = match held.iter().all(|id| below.contains(id)) {
        true if view.progress.at() == finding.at => Move::Stay,
        true if brought != Restrictions::None => Move::Descend,
        true => Move::Extend,
        false => Move::Jump,
    };
    let Some(age) = try_move(member, view, how, &signatures) else { return Ok(None) };

    if how == Move::Jump {
        member.doubt_own_joins();
        view.progress.own.note_jump();
    }
    // A feeder may merely lack those bans. The state decides once the witnesses miss none in its heads.
    let misses_none = unmerged == 0 && age.longest() <= now().since(view.unmerged_ban_at);
    if misses_none && !std::mem::take(&mut view.progress.unmerged_bans).is_empty() {
        view.note_suspect();
    }
    let heads = events.iter().filter(|event| finding.at.events().contains(&event.pdu.id()));
    let depth = heads.map(|event| event.pdu.depth()).fold(view.progress.depth, u64::max);
    let events = timeline::without_possible_replays(member, database, view, events)?;
    let blank = events.iter().filter(|event| event.is_shown && !event.pdu.is_whole());
    let blank = Vec::from_iter(blank.map(|event| event.record.link()));
    let old = view.progress.cited_only_before_join(&events);
    let mut lacking = timeline::append(
        member,
        database,
        view,
        (events, reaches),
        timeline::Arrival::Frame(&certificate),
    )?;
    lacking.extend(timeline::unknown_among(member, database, seals.iter().copied())?);
    lacking.retain(|link: &Link| !held.contains(&link.id));
    for link in blank {
        lacking.extend(Row::of(member, database, &link.id)?.filter(Row::is_blank).map(|_| link));
    }
    view.confirm(member, database, |id| below.contains(id))?;
    view.progress.widen_gaps(lacking, &old, &held);

    let progress = &mut view.progress;
    (progress.heads.seals, progress.depth, progress.power_levels) =
        (seals, depth, frame.power_levels);
    (progress.state_hash, progress.entries) = (finding.state_hash.to_string(), finding.entries);
    progress.unmerged = unmerged;
    progress.certificate = Some(base64::encode(certificate));
    progress.residents = member.contacts.lock().in_order(&[]);
    view.updates += 1;
    view.leaps += u64::from(how == Move::Jump || brought == Restrictions::Unknown);
    view.note_signers(signers_of(&signatures), brought);
    Ok(Some(age))
}

/// Notes a move to heads with these signatures and returns their age, unless the member must not make it.
fn try_move(
    member: &Inner,
    view: &mut View,
    how: Move,
    signatures: &[StatementSignature],
) -> Option<Age> {
    let (now, signers) = (now(), signers_of(signatures));
    let mut clocks = member.services.witnesses.clocks();
    view.recency = member.recency(view);
    // By a clock that is ahead, heads which have long lacked a ban look as if they lacked nothing.
    let knows_their_times = signers.iter().all(|signer| clocks.knows(signer));
    let knows_the_time = clocks.assume_the_worst_of(member.policy.witnesses());
    let age = clocks.age(signatures, member.policy.threshold(), now);
    if how == Move::Jump && !(knows_their_times && view.keeps_bans(&signers, age, now.time)) {
        view.recency.note_contest(now.time, age);
        return None;
    }
    if view.progress.ending.is_some() || !view.recency.try_move(now.time, age, how, &TIMERS) {
        return None;
    }
    for signature in signatures.iter().filter(|_| knows_the_time) {
        let age = clocks.age_of(signature, now).longest();
        if age <= now.since(Time::ZERO) {
            let heard_at = view.heard.entry(signature.server.as_str().into()).or_default();
            *heard_at = (now.time - age).max(*heard_at);
        }
    }
    if !knows_the_time {
        view.recency.doubt_age();
    }
    Some(if knows_the_time { age } else { Age::UNKNOWN })
}
