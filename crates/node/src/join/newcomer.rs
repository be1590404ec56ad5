//! The driver of stage 1: it carries out what [`Newcomer`] decides.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use futures::future::{BoxFuture, Shared};
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use parking_lot::Mutex;
use rand::SeedableRng;
use roomstate_certificate::{At, Policy, Signed, Trust};
use roomstate_event::{EventId, Pdu, RoomId, ServerName};
use roomstate_federation::{KeyDocument, now, sleep_until};
use roomstate_protocol::join::{
    Action, ChosenBy, Config, Delivery, Failure, Input, Joined, Newcomer, NotJoined, TemplateQuery,
    TemplateResponse, Welcome,
};
use roomstate_protocol::{Random, Timers};
use tokio::time::timeout;
use tokio_util::sync::CancellationToken;

use super::client::{self, failure};
use super::parts::Parts;
use super::returning::LeftBehind;
use super::verified::{Passed, VerifiedJoin, invalid};
use super::{history, saved};
use crate::JobError;
use crate::witness::{Inquiry, RoomWitnesses};

/// The residents that have answered a join event with a welcome.
pub(super) type Holders = Arc<Mutex<BTreeSet<Delivery>>>;

/// What the requests and checks of one join share.
struct JoinContext {
    parts: Parts,
    room_id: RoomId,
    user: String,
    /// The join's content, as canonical JSON.
    content: String,
    left: LeftBehind,
    holders: Holders,
    /// From how many entries on the room's notaries may be the witnesses, if at all.
    notaries_from_entries: Option<u64>,
    /// Resolves once our key is stapled, or has been waited for long enough.
    stapled: Shared<BoxFuture<'static, ()>>,
    evidence: Mutex<Evidence>,
}

/// The welcomes, certificates and statements themselves. The state machine sees only their
/// outcomes.
#[derive(Default)]
struct Evidence {
    welcomes: BTreeMap<Delivery, (Pdu, Arc<Welcome>)>,
    /// The welcomes that have passed, each with the size of its certificate.
    verified: BTreeMap<Delivery, (VerifiedJoin, u64)>,
    /// Everything that a witness or a sender has signed, with the parents that it was asked about.
    statements: Vec<(At, Signed)>,
    /// The create event that each contact's template came with. Nothing vouches for it yet.
    creates: BTreeMap<ServerName, String>,
    /// Templates whose kept statements have yet to be checked.
    unchecked: Vec<TemplateResponse>,
    /// The room's notaries, by the appointments of all templates so far.
    notaries: Option<RoomWitnesses>,
}

struct Driver {
    context: Arc<JoinContext>,
    chosen_by: ChosenBy,
    running: FuturesUnordered<BoxFuture<'static, Option<Input>>>,
    template_requests: BTreeMap<ServerName, CancellationToken>,
    /// Cancels the work whose outcome is of no use once stage 1 is over.
    finished: CancellationToken,
}

/// Runs stage 1, and tells `on_witnesses` whenever it turns to some. The outer error is this server's own failure.
pub(super) async fn run(
    parts: &Parts,
    (room_id, user, content, left): (&RoomId, &str, &str, LeftBehind),
    (contacts, spares_witnesses): (Vec<ServerName>, bool),
    holders: Holders,
    notaries_from_entries: Option<u64>,
    mut on_witnesses: impl FnMut(&Policy),
) -> Result<Result<Passed, NotJoined>, JobError> {
    parts.policy.iter().for_each(&mut on_witnesses);
    let keyring = parts.keys.keyring().clone();
    let stapled = async move {
        drop(timeout(Timers::DEFAULT.join.wait_for_staple, keyring.until_stapled()).await)
    };
    let stapled = stapled.boxed().shared();
    // Polling it once sends the requests to the notaries.
    stapled.clone().now_or_never();
    let config = Config {
        key: parts.client.signing_key().clone(),
        contacts,
        policy: parts.policy.clone(),
        convicted: parts.disputes.convictions().all().iter().map(|it| it.server().into()).collect(),
        earlier_joins: saved::signed_joins(&parts.records, room_id, user).await?,
        timers: Timers::DEFAULT,
        random: Random::seed_from_u64(rand::random()),
    };
    let (parts, room_id, user) = (parts.clone(), room_id.clone(), user.into());
    let context = JoinContext {
        parts,
        room_id,
        user,
        content: content.into(),
        left,
        holders,
        notaries_from_entries,
        stapled,
        evidence: Mutex::default(),
    };
    let mut driver = Driver {
        context: Arc::new(context),
        chosen_by: ChosenBy::Operator,
        running: FuturesUnordered::new(),
        template_requests: BTreeMap::new(),
        finished: CancellationToken::new(),
    };
    let mut newcomer = Newcomer::new(config, now());
    if spares_witnesses {
        newcomer.spare_witnesses();
    }
    let outcome = driver.drive(newcomer, on_witnesses).await?;
    let context = driver.context.clone();
    context.parts.stop.spawn(driver.collect_late_replies());
    Ok(match outcome {
        Ok(joined) => {
            let verified = context.evidence.lock().verified.get(&joined.delivery).cloned();
            let (verified, certificate_bytes) =
                verified.ok_or_else(|| JobError::internal("the verified join is lost"))?;
            Ok(Passed { verified, joined, certificate_bytes })
        }
        Err(not_joined) => Err(not_joined),
    })
}

impl Driver {
    async fn drive(
        &mut self,
        mut newcomer: Newcomer,
        mut on_witnesses: impl FnMut(&Policy),
    ) -> Result<Result<Joined, NotJoined>, JobError> {
        loop {
            while let Some(action) = newcomer.poll_action() {
                tracing::debug!(room = %self.context.room_id, "{action}");
                match action {
                    Action::Finish(outcome) => return Ok(outcome),
                    Action::Record(joins) => self.context.record(joins).await?,
                    other => self.start(other),
                }
            }
            let input = tokio::select! {
                biased;
                Some(input) = self.running.next() => input,
                () = sleep_until(newcomer.poll_timeout()) => Some(Input::Timeout),
            };
            self.check_kept_statements();
            if let Some(input) = input {
                newcomer.handle(now(), input);
            }
            if std::mem::replace(&mut self.chosen_by, newcomer.chosen_by()) != self.chosen_by {
                self.witnesses().iter().for_each(|it| on_witnesses(it));
            }
        }
    }

    /// The witnesses that the state machine means just now.
    fn witnesses(&self) -> Option<RoomWitnesses> {
        let JoinContext { parts, evidence, .. } = &*self.context;
        match self.chosen_by {
            ChosenBy::Operator => {
                RoomWitnesses::of_operator(&parts.witnesses, parts.policy.clone())
            }
            ChosenBy::Room => evidence.lock().notaries.clone(),
        }
    }

    fn start(&mut self, action: Action) {
        let (context, finished) = (self.context.clone(), self.finished.clone());
        let task = match action {
            Action::Connect(name) => {
                let keyring = context.parts.keys.keyring().clone();
                return context
                    .parts
                    .stop
                    .spawn(async move { keyring.prepare_for_answer(&name).await });
            }
            Action::WithdrawTemplateRequest(name) => {
                return self.template_requests.remove(&name).iter().for_each(|it| it.cancel());
            }
            Action::AskForTemplate { server, wants_signed } => {
                let withdrawn = finished.child_token();
                self.template_requests.insert(server.clone(), withdrawn.clone());
                let query = self.witnesses().map(|policy| TemplateQuery {
                    witnesses: policy.witnesses().iter().cloned().collect(),
                    threshold: policy.threshold(),
                    wants_signed,
                });
                let asking = context.template(server, query.unwrap_or_default());
                withdrawn.run_until_cancelled_owned(asking).boxed()
            }
            Action::AskWitness { witness, at, via } => {
                let Some(policy) = self.witnesses() else { return };
                // A task of its own sends the question while this one writes the join to disk.
                tokio::spawn(context.ask_witness(policy, witness, at, via)).map(Result::ok).boxed()
            }
            Action::SendJoin(sender, join) => context.send_join(sender, *join).map(Some).boxed(),
            Action::CheckWelcome(delivery, statements) => {
                let Some(policy) = self.witnesses() else { return };
                context.check_welcome(policy, delivery, statements).map(Some).boxed()
            }
            Action::CheckHistory(delivery) => {
                finished.run_until_cancelled_owned(context.check_history(delivery)).boxed()
            }
            Action::Record(_) | Action::Finish(_) => return,
        };
        self.running.push(task);
    }

    /// Finding the key of a witness that is down can take a while, so no template waits for that.
    fn check_kept_statements(&mut self) {
        let unchecked = std::mem::take(&mut self.context.evidence.lock().unchecked);
        for response in unchecked {
            let Some(policy) = self.witnesses() else { return };
            let documents = Arc::new(response.key_documents.clone());
            for signed in response.kept_statements() {
                let checking =
                    self.context.clone().check_kept(policy.clone(), signed, documents.clone());
                let checking = self.finished.clone().run_until_cancelled_owned(checking);
                self.running.push(checking.map(Option::flatten).boxed());
            }
        }
    }

    /// Waits for the answers that are on their way. If any two disagree, somebody lies.
    async fn collect_late_replies(mut self) {
        self.finished.cancel();
        // By the end of this pause, the join has also reached the residents that are to dispute.
        let _ = timeout(Timers::DEFAULT.witness.dispute_delay, async {
            while self.running.next().await.is_some() {}
            std::future::pending::<()>().await;
        })
        .await;
        let statements = std::mem::take(&mut self.context.evidence.lock().statements);
        let JoinContext { parts, room_id, .. } = &*self.context;
        parts.disputes.settle_disagreements(room_id, &statements).await;
    }
}

impl JoinContext {
    async fn record(&self, joins: Vec<Pdu>) -> Result<(), JobError> {
        saved::set_signed_joins(&self.parts.records, &self.room_id, &self.user, joins).await
    }

    async fn template(self: Arc<Self>, server: ServerName, query: TemplateQuery) -> Input {
        let subject = ("join", &self.room_id, &*self.user);
        let response =
            self.left.ask_for_template(&self.parts.client, &server, subject, &query).await;
        let template = response.map_err(failure).and_then(|response| {
            let mut template =
                response.template_for(&server, (&self.room_id, &self.user), &self.content)?;
            let mut evidence = self.evidence.lock();
            if let Some(notaries) = self.notaries_in(&response) {
                template.notaries = Some(Policy::clone(&notaries));
                template.families = notaries.families.clone();
                evidence.notaries = Some(notaries);
            }
            evidence.creates.extend(response.create.clone().map(|create| (server.clone(), create)));
            evidence.unchecked.push(response);
            Ok(Box::new(template))
        });
        Input::Template(server, template)
    }

    /// A contact's word on the room's size decides only how the join is checked.
    fn notaries_in(&self, response: &TemplateResponse) -> Option<RoomWitnesses> {
        (response.entries? >= self.notaries_from_entries?).then_some(())?;
        let create = &response.bound_create_event(&self.room_id)?;
        let room = (create, self.parts.keys.room(create));
        RoomWitnesses::of_room(&self.parts.witnesses, room, &response.key_documents)
    }

    async fn check_kept(
        self: Arc<Self>,
        policy: RoomWitnesses,
        signed: Signed,
        documents: Arc<Vec<String>>,
    ) -> Option<Input> {
        let (keyring, signature) = (self.parts.keys.keyring(), &signed.signature);
        policy.witnesses().get(signature.server.as_str())?;
        let keys = || policy.client.keys_of([signature.server.as_str()]);
        if keys().get(&signature.server, &signature.key_id).is_none() {
            let mut documents = documents.iter().filter_map(|json| KeyDocument::parse(json));
            if let Some(document) = documents.find(|it| it.server() == signature.server) {
                keyring.offer(&document).await;
            }
            policy.client.obtain_key(&signature.server, &signature.key_id).await;
        }
        signed.check(&keys()).is_ok().then_some(Input::KeptStatement(signed))
    }

    async fn ask_witness(
        self: Arc<Self>,
        policy: RoomWitnesses,
        witness: ServerName,
        at: At,
        via: ServerName,
    ) -> Input {
        let timeout = Timers::DEFAULT.join.join_request;
        let inquiry = Inquiry { room_id: &self.room_id, at: &at, via: &via, timeout };
        let reply = policy.client.ask(&witness, inquiry).await.map_err(failure);
        let signed = reply.iter().map(|reply| (at.clone(), reply.signed.clone()));
        self.evidence.lock().statements.extend(signed);
        Input::Reply(witness, at, reply)
    }

    async fn send_join(self: Arc<Self>, sender: ServerName, join: Pdu) -> Input {
        let delivery = Delivery { join: join.id(), sender };
        let welcomed = async {
            self.stapled.clone().await;
            let (keyring, sender) = (self.parts.keys.keyring(), delivery.sender.as_str());
            let room_keys = || {
                let create = self.evidence.lock().creates.get(sender)?.clone();
                let create = Pdu::parse(create.as_bytes(), join.version()).ok()?;
                (create.room_id() == join.room_id()).then(|| self.parts.keys.room(&create))
            };
            let welcome =
                client::send_join_certifying(&self.parts.client, sender, &join, room_keys).await?;
            let signed = welcome.statement.clone();
            client::check_signer(keyring, sender, &signed).await?;
            self.holders.lock().insert(delivery.clone());
            let mut evidence = self.evidence.lock();
            evidence.statements.push((At::heads(join.prev_events().to_vec()), signed.clone()));
            evidence.welcomes.insert(delivery.clone(), (join, Arc::new(welcome)));
            Ok(signed.statement)
        };
        let outcome = welcomed.await;
        Input::Welcome(delivery, outcome)
    }

    /// Each welcome is checked on a thread of its own, so that none can delay another.
    async fn check_welcome(
        self: Arc<Self>,
        policy: RoomWitnesses,
        delivery: Delivery,
        statements: Vec<Signed>,
    ) -> Input {
        let checked = async {
            let ((join, welcome), parts) = (self.welcome(&delivery)?, self.parts.clone());
            let signers = statements.iter().map(|signed| signed.signature.server.as_str());
            let keyring = parts.keys.keyring();
            let mut keys = policy.client.keys_of(signers);
            keys.extend(&keyring.keys().only_of([&delivery.sender]));
            let event_keys = keyring.keys().only_of(join.required_signers());
            let check = move || {
                let (at, convictions) = (At::Event(join.id()), parts.disputes.convictions().all());
                let notary_appointments = policy.appointments();
                let trust = Trust {
                    // Notaries count only in the room whose create event names them.
                    create: notary_appointments.as_ref().and(EventId::from_room_id(join.room_id())),
                    policy: Some(&policy),
                    statements: &statements,
                    convictions: &convictions,
                    event_keys: Some(&event_keys),
                    ..Trust::new(&at, &keys)
                };
                let verified = VerifiedJoin::on_witnesses(join, &welcome, trust)?;
                Ok((
                    VerifiedJoin { notary_appointments, ..verified },
                    welcome.certificate.len() as u64,
                ))
            };
            crate::blocking::spawn(check).await.map_err(|_| invalid("it cannot be checked"))?
        };
        let outcome = checked.await.map(|verified| self.keep(&delivery, verified));
        Input::WelcomeChecked(delivery, outcome)
    }

    async fn check_history(self: Arc<Self>, delivery: Delivery) -> Input {
        let checked = async {
            let (join, welcome) = self.welcome(&delivery)?;
            let (verified, bytes) =
                history::check(&self.parts, &delivery.sender, &join, &welcome.create).await?;
            Ok((VerifiedJoin::with_welcome(verified, join, &welcome)?, bytes))
        };
        let outcome = checked.await.map(|verified| self.keep(&delivery, verified));
        Input::HistoryChecked(delivery, outcome)
    }

    fn welcome(&self, delivery: &Delivery) -> Result<(Pdu, Arc<Welcome>), Failure> {
        let welcome = self.evidence.lock().welcomes.get(delivery).cloned();
        welcome.ok_or_else(|| invalid("its welcome is lost"))
    }

    fn keep(&self, delivery: &Delivery, verified: (VerifiedJoin, u64)) {
        self.evidence.lock().verified.insert(delivery.clone(), verified);
    }
}

/// The residents that have saved this join event.
pub(super) fn holders_of(holders: &Holders, join: EventId) -> BTreeSet<ServerName> {
    holders.lock().iter().filter(|it| it.join == join).map(|it| it.sender.clone()).collect()
}
