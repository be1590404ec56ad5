//! Asking witnesses for their statements.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::stream::FuturesUnordered;
use futures::{Stream, StreamExt};
use parking_lot::RwLock;
use roomstate_certificate::marks::{self, SignedAnswer};
use roomstate_certificate::{At, JoinProof, Policy, Signed, Statement, StatementSignature};
use roomstate_event::{Keys, RoomId, ServerName, VerifyingKey, base64};
use roomstate_federation::{Client, ClientError, Keyring, Lane, Request, escape, now};
use roomstate_protocol::witness::{
    Clocks, JoinProofResponse, MAX_REPLY_BYTES, Question, WitnessReply,
};
use roomstate_protocol::{Now, Time, Timers};

use super::Convictions;
use crate::keys::RoomKeys;
use crate::metrics::ByOutcome;
use crate::room_path;

/// Asks other servers what they sign about a room. It is cheap to clone.
#[derive(Clone)]
pub struct WitnessClient {
    client: Client,
    keyring: Keyring,
    /// If it asks a room's notaries, that room's keys. They then count in place of the keyring's.
    pub(super) notaries: Option<RoomKeys>,
    convictions: Convictions,
    clocks: Arc<RwLock<Clocks>>,
    questions: ByOutcome,
}

/// A question to put to witnesses.
#[derive(Clone, Copy)]
pub struct Inquiry<'a> {
    /// The room.
    pub room_id: &'a RoomId,
    /// The event or the heads that the statement is to be about.
    pub at: &'a At,
    /// A resident that holds those events. A witness that lacks them pulls them from there.
    pub via: &'a str,
    /// How long each witness may take.
    pub timeout: Duration,
}

impl WitnessClient {
    /// A client that checks replies with `keyring`, and asks no convicted witness. It counts its `questions`.
    pub fn new(
        client: Client,
        keyring: Keyring,
        convictions: Convictions,
        questions: ByOutcome,
    ) -> Self {
        Self { client, keyring, notaries: None, convictions, clocks: Arc::default(), questions }
    }

    pub(super) fn for_notaries(&self, keys: RoomKeys) -> Self {
        Self { notaries: Some(keys), ..self.clone() }
    }

    /// The keys under which these witnesses' statements count.
    pub(crate) fn keys_of<'a>(&self, witnesses: impl IntoIterator<Item = &'a str>) -> Keys {
        match &self.notaries {
            Some(room) => room.notary_keys().only_of(witnesses),
            None => self.keyring.witness_keys(witnesses),
        }
    }

    /// Seeks one of those, unless it is known.
    pub(crate) async fn obtain_key(&self, witness: &str, key_id: &str) {
        match &self.notaries {
            Some(room) => Box::pin(room.seek_appointment(witness, key_id)).await,
            None => self.keyring.obtain_witness_key(witness, key_id).await,
        }
    }

    /// Posts a question about a move to one witness. The answer bears its good signature, but may be a lie.
    pub(crate) async fn ask_marks(
        &self,
        witness: &ServerName,
        path: String,
        question: &marks::Question,
        timeout: Duration,
    ) -> Result<SignedAnswer, ClientError> {
        let request = self.client.post(witness, path).bytes(question.to_bytes());
        let signed =
            SignedAnswer::from_bytes(&self.fetch(request, timeout).await?).map_err(bad_response)?;
        if signed.signature.server != *witness {
            return Err(bad_response("its answer is not the one that was asked for"));
        }
        self.check_marks(question, &signed).await.map(|()| signed)
    }

    /// Checks that an answer is to this question, and bears the good signature of the server that it names.
    pub(crate) async fn check_marks(
        &self,
        question: &marks::Question,
        signed: &SignedAnswer,
    ) -> Result<(), ClientError> {
        let witness = signed.signature.server.as_str();
        self.obtain_key(witness, &signed.signature.key_id).await;
        signed.check(question, &self.keys_of([witness]), &[]).map(drop).map_err(bad_response)
    }

    /// Asks one witness, once. The reply is about the right events and bears that witness's good
    /// signature, but it may be a lie.
    pub async fn ask(
        &self,
        witness: &ServerName,
        inquiry: Inquiry<'_>,
    ) -> Result<WitnessReply, ClientError> {
        let asked = now().time;
        let (bytes, received) =
            (self.send(witness, "statement", inquiry.at.clone().into(), inquiry).await?, now());

        let reply = WitnessReply::from_bytes(&bytes).map_err(bad_response)?;
        let signature = &reply.signed.signature;
        if reply.signed.statement.claim.at() != *inquiry.at || signature.server != *witness {
            return Err(bad_response("its statement is not the one that was asked for"));
        }
        self.obtain_key(witness, &signature.key_id).await;
        reply.signed.check(&self.keys_of([witness.as_str()])).map_err(bad_response)?;
        self.learn_clock(witness, reply.unix_ms, asked, received);
        Ok(reply)
    }

    /// Asks several witnesses at once, and yields their replies as they come. Dropping the stream
    /// withdraws the questions that are still open.
    pub fn ask_all<'a>(
        &'a self,
        witnesses: impl IntoIterator<Item = ServerName>,
        inquiry: Inquiry<'a>,
    ) -> impl Stream<Item = (ServerName, Result<WitnessReply, ClientError>)> + Unpin {
        let ask = move |witness: ServerName| async move {
            let reply = self.ask(&witness, inquiry).await;
            (witness, reply)
        };
        let mut heard = Vec::new();
        let replies = witnesses.into_iter().map(ask).collect::<FuturesUnordered<_>>();
        replies.map(move |(witness, reply)| {
            let once = |it: WitnessReply| self.count_once(&mut heard, &it.signed).map(|()| it);
            (witness, reply.and_then(once))
        })
    }

    /// Refuses a statement that has been `heard` under the same key. A verifier counts names that share
    /// a key as one witness, so a certificate with both would not hold.
    fn count_once(
        &self,
        heard: &mut Vec<(Statement, Option<VerifyingKey>)>,
        Signed { statement, signature }: &Signed,
    ) -> Result<(), ClientError> {
        let said =
            (statement.clone(), statement.signer(signature, &self.keys_of([&*signature.server])));
        if heard.contains(&said) {
            return Err(bad_response("another witness has signed that with the same key"));
        }
        heard.push(said);
        Ok(())
    }

    /// Asks the witnesses of a policy, but for `inquiry.via` and any that are convicted, until
    /// enough have signed one statement that `is_wanted`. Returns their replies, if there are
    /// enough, and all other replies that have come by then.
    pub async fn until_upheld(
        &self,
        policy: &Policy,
        inquiry: Inquiry<'_>,
        is_wanted: impl Fn(&Statement) -> bool,
    ) -> (Option<Vec<WitnessReply>>, Vec<WitnessReply>) {
        let witnesses = self.eligible(policy, inquiry.via).map(ServerName::from);
        let (mut asking, mut replies) =
            (self.ask_all(Vec::from_iter(witnesses), inquiry), Vec::new());
        while let Some((_, reply)) = asking.next().await {
            let Ok(reply) = reply else { continue };
            let statement = reply.signed.statement.clone();
            replies.push(reply);
            let agrees = |reply: &WitnessReply| reply.signed.statement == statement;
            let signers =
                replies.iter().filter(|it| agrees(it)).map(|it| &it.signed.signature.server);
            if is_wanted(&statement) && policy.is_met_by(signers) {
                let (agreeing, others) = replies.into_iter().partition(agrees);
                return (Some(agreeing), others);
            }
        }
        replies.retain(|reply| !is_wanted(&reply.signed.statement));
        (None, replies)
    }

    /// Asks the witnesses of a policy about the parents of a join, which `inquiry.at` names, until
    /// enough have given the same proof. The same witnesses count as in [`Self::until_upheld`].
    pub async fn join_proofs(
        &self,
        policy: &Policy,
        inquiry: Inquiry<'_>,
    ) -> Option<Vec<JoinProof>> {
        let witnesses = self.eligible(policy, inquiry.via);
        let mut asking =
            FuturesUnordered::from_iter(witnesses.map(|it| self.join_proof(it, inquiry)));
        let (mut proofs, mut heard) = (Vec::<JoinProof>::new(), Vec::new());
        while let Some(proof) = asking.next().await {
            let is_new = |it: &JoinProof| self.count_once(&mut heard, &it.signed).is_ok();
            let Some(proof) = proof.ok().filter(is_new) else { continue };
            let said = (proof.members, proof.signed.statement.clone());
            let agrees = |it: &JoinProof| (it.members, &it.signed.statement) == (said.0, &said.1);
            proofs.push(proof);
            let signers =
                proofs.iter().filter(|it| agrees(it)).map(|it| &it.signed.signature.server);
            if policy.is_met_by(signers) {
                return Some(proofs.into_iter().filter(agrees).collect());
            }
        }
        None
    }

    async fn join_proof(
        &self,
        witness: &str,
        inquiry: Inquiry<'_>,
    ) -> Result<JoinProof, ClientError> {
        let response = self.send(witness, "join_proof", inquiry.at.clone().into(), inquiry).await?;
        let response: JoinProofResponse =
            serde_json::from_slice(&response).map_err(bad_response)?;
        let proof = base64::decode(&response.proof).unwrap_or_default();
        let proof = JoinProof::from_bytes(&proof).map_err(bad_response)?;
        self.obtain_key(witness, &proof.signed.signature.key_id).await;
        proof.check(inquiry.at, witness, &self.keys_of([witness])).map_err(bad_response)?;
        Ok(proof)
    }

    async fn send(
        &self,
        witness: &str,
        endpoint: &str,
        question: Question,
        Inquiry { room_id, via, timeout, .. }: Inquiry<'_>,
    ) -> Result<Bytes, ClientError> {
        let path = room_path(room_id, &format!("{endpoint}?via={}", escape(via)));
        self.fetch(self.client.post(witness, path).json(&question), timeout).await
    }

    async fn fetch(&self, request: Request, timeout: Duration) -> Result<Bytes, ClientError> {
        let request = request.lane(Lane::Join).timeout(timeout).max_response_bytes(MAX_REPLY_BYTES);
        let response = async { request.send().await?.bytes().await }.await;
        let outcome = match &response {
            Ok(_) => "answered",
            Err(ClientError::Refused(_)) => "refused",
            Err(_) => "unreachable",
        };
        self.questions.get_or_create(&[("outcome", outcome)]).inc();
        response
    }

    /// The witnesses whose word counts: all but the sender `via`, this server and the convicted.
    fn eligible<'a>(&'a self, policy: &'a Policy, via: &'a str) -> impl Iterator<Item = &'a str> {
        let witnesses = policy.witnesses().iter().map(ServerName::as_str);
        witnesses.filter(move |&it| {
            it != via && it != self.own_name() && !self.convictions.is_convicted(it)
        })
    }

    /// The keys with which statements are checked.
    pub(crate) fn keyring(&self) -> &Keyring {
        &self.keyring
    }

    pub(crate) fn own_name(&self) -> &str {
        self.client.signing_key().server()
    }

    /// Notes what a witness's clock showed between a question and its reply.
    pub(crate) fn learn_clock(&self, witness: &str, unix_ms: u64, asked: Time, received: Now) {
        self.clocks.write().learn(witness, unix_ms, asked, received);
    }

    /// Those signers of a member's update that it should [ask for their time](Clocks::examine).
    pub(crate) fn clocks_to_read(
        &self,
        signatures: &[StatementSignature],
        policy: &Policy,
    ) -> Vec<ServerName> {
        self.clocks.write().examine(signatures, policy.witnesses(), now().time, &Timers::DEFAULT)
    }

    /// The clocks of the witnesses that this server has asked, for reading the times they sign.
    pub fn clocks(&self) -> Clocks {
        self.clocks.read().clone()
    }
}

fn bad_response(why: impl ToString) -> ClientError {
    ClientError::BadResponse(why.to_string())
}
