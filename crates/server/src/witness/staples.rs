//! Stapled statements: a contact asks the newcomer's witnesses, over connections that it keeps.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use futures::future::{BoxFuture, Shared};
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use parking_lot::Mutex;
use roomstate_certificate::{At, Statement};
use roomstate_federation::{ServerName, escape};
use tokio::time::{Instant, timeout, timeout_at};

use super::panel::keep_asking;
use super::protocol::Word;
use crate::Server;
use crate::sync::room_path;

/// The most witnesses that are asked for one join.
pub const MAX_STAPLES: usize = 16;
/// How long a welcome waits for them. The newcomer asks for what is missing.
const PATIENCE: Duration = Duration::from_millis(500);
/// How long a question is shared. The answer says how fresh the parents are, and that ages.
const LIFETIME: Duration = Duration::from_secs(2);
const MAX_SHARED: usize = 4096;

/// A witness's word, as a contact passes it on.
#[derive(Clone, Debug)]
pub struct Staple {
    /// Its `behind` is not signed, so the contact can change it.
    pub word: Word,
    /// The witness's keys with a notary's signature, as JSON, or empty.
    pub keys: String,
}

/// The room, the parents and the witness.
type Question = (String, At, String);
type Answer = Shared<BoxFuture<'static, Option<Staple>>>;

/// Recent questions, oldest first.
#[derive(Default)]
pub(super) struct Recent(Mutex<VecDeque<(Instant, Question, Answer)>>);

/// The questions for one join.
pub(crate) struct Stapler {
    answers: FuturesUnordered<Answer>,
    deadline: Instant,
}

impl Stapler {
    /// Asks those that have not just been asked about the same parents.
    pub fn ask(server: &Arc<Server>, room_id: &str, at: &At, witnesses: &str) -> Self {
        let (now, mut recent) = (Instant::now(), server.witnessing.staples.0.lock());
        while recent.len() > MAX_SHARED || recent.front().is_some_and(|it| it.0 + LIFETIME < now) {
            recent.pop_front();
        }
        let counts = |name: &&str| ServerName::parse(name).is_some() && *name != server.name();
        let answers = witnesses.split(',').filter(counts).take(MAX_STAPLES).map(|witness| {
            let question = (room_id.to_owned(), at.clone(), witness.to_owned());
            if let Some((.., answer)) = recent.iter().find(|it| it.1 == question) {
                return answer.clone();
            }
            let asking = tokio::spawn(timeout(LIFETIME, fetch(server.clone(), question.clone())));
            let answer = asking.map(|it| it.ok()?.ok()?).boxed().shared();
            recent.push_back((now, question, answer.clone()));
            answer
        });
        Self { answers: answers.collect(), deadline: now + PATIENCE }
    }

    /// As many as must agree with us, or those that do in time.
    pub async fn gather(mut self, ours: &Statement, threshold: usize) -> Vec<Staple> {
        let mut staples = Vec::new();
        while staples.len() < threshold
            && let Ok(Some(answer)) = timeout_at(self.deadline, self.answers.next()).await
        {
            staples.extend(answer.filter(|it| it.word.signed.statement == *ours));
        }
        staples
    }
}

async fn fetch(server: Arc<Server>, (room_id, at, witness): Question) -> Option<Staple> {
    let path = room_path(&room_id, &format!("statement?via={}", escape(server.name())));
    let (word, keys) = tokio::join!(
        keep_asking(server.clone(), witness.clone(), path, at),
        server.keyring().obtain_notarised(&witness)
    );
    Some(Staple { word: word?, keys: keys.map(|it| it.json().into()).unwrap_or_default() })
}
