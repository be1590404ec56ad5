//! Asking our own witnesses, all at once, and hearing them as they answer.

use std::sync::Arc;
use std::time::Duration;

use roomstate_certificate::steps::Anchor;
use roomstate_certificate::{At, Policy, Statement};
use roomstate_federation::ClientError;
use roomstate_protocol::witness::WitnessReply as Word;
use tokio::sync::watch;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, timeout_at};

use super::{Inquiry, WitnessClient};
use crate::{Priority, RoomHandle, Server};

/// Between two tries at a witness that could not answer, and gave no hint of its own.
const PAUSE: Duration = Duration::from_millis(250);
/// How long an answer of the local API waits for witnesses.
const VOUCHING: Duration = Duration::from_secs(1);

/// One question to the witnesses. Dropping it and all its copies withdraws the question.
#[derive(Clone)]
pub struct Panel {
    _asking: Arc<JoinSet<()>>,
    /// At most one from each witness, with a good signature. It closes when none is left.
    words: watch::Receiver<Vec<Word>>,
    /// The server whose certificate is in question, and who therefore does not count.
    sender: Option<String>,
    /// Those of the words that count and have been [heard](Self::hear_another).
    pub heard: Vec<Word>,
    threshold: usize,
}

impl Panel {
    /// Asks every witness until `deadline`. One that lacks the events is told that `source` has them.
    pub fn ask(
        server: &Arc<Server>,
        policy: &Policy,
        room_id: &str,
        at: &At,
        source: &str,
        deadline: Instant,
    ) -> Self {
        let (mut asking, (said, words)) = (JoinSet::new(), watch::channel(Vec::new()));
        let counts =
            |name: &&String| *name != server.name() && !server.witnessing.convictions.names(name);
        for witness in policy.witnesses().iter().filter(counts) {
            let (client, said, at) = (server.witness_client.clone(), said.clone(), at.clone());
            let [witness, room_id, via] = [witness, room_id, source].map(str::to_owned);
            asking.spawn(async move {
                let timeout = deadline - Instant::now();
                let inquiry = Inquiry { room_id: &room_id, at: &at, via: &via, timeout };
                let word = keep_asking(client, &witness, inquiry);
                if let Ok(Some(word)) = timeout_at(deadline, word).await {
                    said.send_modify(|words| words.push(word));
                }
            });
        }
        let threshold = policy.threshold();
        Self { _asking: Arc::new(asking), words, sender: None, heard: Vec::new(), threshold }
    }

    /// The same question, heard from the start, for a certificate from `sender`.
    pub fn without(&self, sender: &str) -> Self {
        Self { sender: Some(sender.into()), heard: Vec::new(), ..self.clone() }
    }

    /// Waits for one more witness. False if none is left.
    pub async fn hear_another(&mut self) -> bool {
        let (sender, count) = (self.sender.as_ref(), self.heard.len());
        let next = |words: &[Word]| {
            words
                .iter()
                .filter(|it| Some(&it.signed.signature.server) != sender)
                .nth(count)
                .cloned()
        };
        let words = self.words.wait_for(|words| next(words).is_some()).await;
        self.heard.extend(words.ok().and_then(|words| next(&words)));
        self.heard.len() > count
    }

    /// What a witness has said so far, whether or not it has been heard.
    pub fn word_of(&self, witness: &str) -> Option<Word> {
        self.words.borrow().iter().find(|word| word.signed.signature.server == witness).cloned()
    }

    /// Whether as many as must have answered so far.
    pub fn has_decided(&self) -> bool {
        self.words.borrow().len() >= self.threshold
    }

    /// Whether most of those that have answered so far have said this.
    pub fn has_support_for(&self, statement: &Statement) -> bool {
        let words = self.words.borrow();
        2 * words.iter().filter(|word| word.signed.statement == *statement).count() > words.len()
    }

    /// The witnesses that have said exactly this.
    pub fn agreeing(&self, statement: &Statement) -> impl Iterator<Item = &Word> {
        self.heard.iter().filter(move |word| word.signed.statement == *statement)
    }

    /// Whether as many as must have said this.
    pub fn upholds(&self, statement: &Statement) -> bool {
        self.agreeing(statement).count() >= self.threshold
    }

    /// Whether as many as must agree on something else.
    pub fn overrules(&self, statement: &Statement) -> bool {
        self.heard
            .iter()
            .any(|word| word.signed.statement != *statement && self.upholds(&word.signed.statement))
    }
}

async fn keep_asking(client: WitnessClient, witness: &str, inquiry: Inquiry<'_>) -> Option<Word> {
    loop {
        match client.ask(witness, inquiry).await {
            Ok(reply) => return Some(reply),
            Err(ClientError::Refused(error)) => sleep(error.retry_after()?.min(4 * PAUSE)).await,
            Err(ClientError::BadResponse(_)) => return None,
            Err(_) => sleep(PAUSE).await,
        }
    }
}

impl Server {
    /// Our own statement about `at`, with the signatures of enough of our witnesses, if we have
    /// any and they answer promptly. A witness that says otherwise is pursued.
    pub(crate) async fn vouch(self: &Arc<Self>, room: &RoomHandle, at: &At) -> Option<Anchor> {
        let policy = self.settings().witnesses.policy().ok()??;
        let (room_id, asked) = (room.room_id(), at.clone());
        let ours = &room.run(Priority::Live, move |room| Ok(room.statement(&asked)?)).await.ok()?;
        let mut panel =
            Panel::ask(self, &policy, room_id, at, self.name(), Instant::now() + VOUCHING);
        while !panel.upholds(ours) && panel.hear_another().await {}
        for word in panel.heard.iter().filter(|word| word.signed.statement != *ours) {
            self.pursue(room_id, word.signed.clone());
        }
        let signatures = panel.agreeing(ours).map(|word| word.signed.signature.clone()).collect();
        panel.upholds(ours).then(|| Anchor { claim: ours.claim.clone(), signatures })
    }
}
