//! Asking policy servers for signatures, of our own events and of others' that came without one.

use std::collections::HashMap;
use std::sync::Arc;

use parking_lot::Mutex;
use roomstate_event::json::Raw;
use roomstate_event::{EventId, POLICY_KEY_ID, Pdu, ServerName, base64};
use roomstate_federation::{Client, ClientError, Lane, MatrixError};
use roomstate_protocol::Timers;
use serde_json::Value;
use tokio::sync::{Semaphore, watch};
use tokio::time::{Instant, timeout, timeout_at};

use super::PolicyServer;
use crate::Stop;
use crate::errors::unavailable;

const TIMERS: Timers = Timers::DEFAULT;
const MAX_ANSWER_BYTES: usize = 16 << 10;
/// For each policy server: how many questions are put at once, how many may be open, and how many are remembered.
const ASKED_AT_ONCE: usize = 32;
const MAX_OPEN: usize = 512;
const MAX_REMEMBERED: usize = 4096;
/// Beyond this many policy servers, those without an open question are forgotten.
const MAX_IDLE_SERVERS: usize = 64;

/// This server's requests to all policy servers.
pub(crate) struct PolicyRequests {
    client: Client,
    stop: Stop,
    queues: Mutex<HashMap<ServerName, Queue>>,
}

/// What becomes of an event that its policy server does not sign.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Need {
    /// It is not sent. That holds for what a user has asked for.
    Required,
    /// It goes without the signature. That holds for what keeps a room's state sound.
    Optional,
}

/// What a policy server has said about an event.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Approval {
    /// It has signed the event, or need not.
    Given,
    Refused,
    /// Its answer is worth waiting for.
    Awaited,
    /// It has failed, or is too slow.
    Unknown,
}

/// A request about one event, which all who want to show that event share.
#[derive(Clone)]
pub(crate) struct Question {
    /// Nobody waits beyond this. The request goes on, for later readers.
    deadline: Instant,
    answer: watch::Receiver<Option<Answer>>,
}

#[derive(Clone, Copy, PartialEq)]
enum Answer {
    Signed([u8; 64]),
    Refused,
    Failed,
}

struct Queue {
    turns: Arc<Semaphore>,
    places: Arc<Semaphore>,
    /// Each open question that is past its deadline holds a clone.
    overdue: Arc<()>,
    /// By event and key.
    questions: HashMap<(EventId, Option<[u8; 32]>), Question>,
    /// When a request for one of our own events has last timed out.
    timed_out_at: Option<Instant>,
}

impl PolicyRequests {
    pub fn new(client: Client, stop: Stop) -> Self {
        Self { client, stop, queues: Mutex::default() }
    }

    /// An event with the server's signature. One that may go without it comes back as it is after a failure.
    pub async fn sign(
        &self,
        server: &PolicyServer,
        event: Pdu,
        need: Need,
    ) -> Result<Pdu, MatrixError> {
        let with = |signature| {
            let signed = event.clone().with_signature(&server.name, POLICY_KEY_ID, signature);
            signed.check_size().map(|()| signed).map_err(MatrixError::bad_json)
        };
        if need == Need::Required {
            return with(self.require_signature(server, &event).await?);
        }
        Ok(match self.ask(server, &event).wait().await {
            Some(Answer::Signed(signature)) => with(signature).unwrap_or(event),
            _ => event,
        })
    }

    /// Begins to ask about an event, unless that has been done lately. It never waits.
    pub fn ask(&self, server: &PolicyServer, event: &Pdu) -> Question {
        let subject = (event.id(), server.key.map(|it| *it.as_bytes()));
        self.with_queue(server, |queue| {
            if let Some(question) = queue.questions.get(&subject).filter(|it| !it.is_spent()) {
                return question.clone();
            }
            if queue.questions.len() >= MAX_REMEMBERED {
                queue.questions.retain(|_, it| it.answer.borrow().is_none());
            }
            let question = self.begin(queue, server.clone(), event.clone());
            queue.questions.insert(subject, question.clone());
            question
        })
    }

    fn begin(&self, queue: &Queue, server: PolicyServer, event: Pdu) -> Question {
        let Ok(place) = queue.places.clone().try_acquire_owned() else {
            let answer = watch::channel(Some(Answer::Failed)).1;
            return Question { deadline: Instant::now(), answer };
        };
        // A silent server costs one wait, and not one for each event.
        let (is_slow, began) = (Arc::strong_count(&queue.overdue) > 1, Instant::now());
        let due = began + TIMERS.author.policy_patience;
        let (client, turns) = (self.client.clone(), queue.turns.clone());
        let (overdue, (tell, answer)) = (Arc::downgrade(&queue.overdue), watch::channel(None));
        self.stop.spawn(async move {
            let mut asking = Box::pin(timeout(TIMERS.author.policy_request, async {
                let _held = (place, turns.acquire().await);
                request(&client, &server, &event, Lane::Bulk).await
            }));
            let outcome = match timeout_at(due, &mut asking).await {
                Ok(outcome) => outcome,
                Err(_) => (overdue.upgrade(), asking.await).1,
            };
            tell.send_replace(Some(match outcome {
                Ok(Ok(signature)) => Answer::Signed(signature),
                // With 403 it says that this server may not ask, and nothing about the event.
                Ok(Err(ClientError::Refused(it)))
                    if it.errcode == "M_FORBIDDEN" && it.status == 400 =>
                {
                    Answer::Refused
                }
                _ => Answer::Failed,
            }));
        });
        Question { deadline: if is_slow { began } else { due }, answer }
    }

    async fn require_signature(
        &self,
        server: &PolicyServer,
        event: &Pdu,
    ) -> Result<[u8; 64], MatrixError> {
        // A member's sends take turns, and must not each wait for a timeout of their own.
        let timed_out_at = self.with_queue(server, |queue| queue.timed_out_at);
        if timed_out_at.is_some_and(|at| at.elapsed() < TIMERS.author.policy_patience) {
            return Err(error_for_sender(server, ClientError::TimedOut));
        }
        request(&self.client, server, event, Lane::Interactive).await.map_err(|error| {
            if matches!(error, ClientError::TimedOut) {
                self.with_queue(server, |queue| queue.timed_out_at = Some(Instant::now()));
            }
            error_for_sender(server, error)
        })
    }

    fn with_queue<T>(&self, server: &PolicyServer, work: impl FnOnce(&mut Queue) -> T) -> T {
        let mut queues = self.queues.lock();
        if queues.len() > MAX_IDLE_SERVERS {
            queues.retain(|_, queue| queue.places.available_permits() < MAX_OPEN);
        }
        work(queues.entry(server.name.clone()).or_insert_with(|| Queue {
            turns: Arc::new(Semaphore::new(ASKED_AT_ONCE)),
            places: Arc::new(Semaphore::new(MAX_OPEN)),
            overdue: Arc::default(),
            questions: HashMap::new(),
            timed_out_at: None,
        }))
    }
}

impl Question {
    /// What is known by now.
    pub fn approval(&self) -> Approval {
        match *self.answer.borrow() {
            Some(Answer::Signed(_)) => Approval::Given,
            Some(Answer::Refused) => Approval::Refused,
            None if Instant::now() < self.deadline => Approval::Awaited,
            None | Some(Answer::Failed) => Approval::Unknown,
        }
    }

    /// The approval, once it is no longer awaited.
    pub async fn settled(self) -> Approval {
        self.clone().wait().await;
        self.approval()
    }

    async fn wait(mut self) -> Option<Answer> {
        *timeout_at(self.deadline, self.answer.wait_for(Option::is_some)).await.ok()?.ok()?
    }

    fn is_spent(&self) -> bool {
        *self.answer.borrow() == Some(Answer::Failed) && Instant::now() >= self.deadline
    }
}

/// A signature that holds.
async fn request(
    client: &Client,
    server: &PolicyServer,
    event: &Pdu,
    lane: Lane,
) -> Result<[u8; 64], ClientError> {
    let request = client.post(&server.name, "/_matrix/policy/v1/sign").json(&Raw::from(event));
    let request = request.lane(lane).timeout(TIMERS.author.policy_request);
    let answer: Value = request.max_response_bytes(MAX_ANSWER_BYTES).send().await?.json().await?;
    // Policy servers from before the specification refuse in this way.
    if answer.as_object().is_some_and(|it| it.is_empty()) {
        return Err(ClientError::Refused(MatrixError::forbidden("the policy server refuses that")));
    }
    let holds =
        |it: &_| server.has_signed(&event.clone().with_signature(&server.name, POLICY_KEY_ID, *it));
    let signature = answer[server.name.as_str()][POLICY_KEY_ID].as_str();
    let wrong = || ClientError::BadResponse("it has not signed with the room's policy key".into());
    signature.and_then(base64::decode_array).filter(holds).ok_or_else(wrong)
}

/// The policy server's own error goes to the sender, but for a 401, which would log a client out.
fn error_for_sender(PolicyServer { name, .. }: &PolicyServer, error: ClientError) -> MatrixError {
    let error = match error {
        ClientError::Refused(it) if matches!(it.status.as_u16(), 400 | 403 | 404 | 429) => it,
        error => unavailable(format!(
            "the event was not sent, since the room's policy server {name} has not signed it ({error}). \
             An empty m.room.policy removes that server"
        )),
    };
    error.with("org.roomstate.policy_server", name.as_str())
}
