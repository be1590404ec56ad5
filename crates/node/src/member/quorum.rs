//! Putting one request to the witnesses, so that a silent one holds up no other.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures::future::BoxFuture;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use roomstate_event::ServerName;
use roomstate_federation::ClientError;
use roomstate_protocol::{Backoff, Timers};
use tokio::time::{Instant, sleep, timeout_at};

const TIMERS: Timers = Timers::DEFAULT;

/// The requests to the witnesses. Dropping it withdraws those that are open.
pub(super) struct Requests<'a, T> {
    send: Box<dyn Fn(ServerName) -> BoxFuture<'a, T> + Send + 'a>,
    answers: FuturesUnordered<BoxFuture<'a, (ServerName, T)>>,
    open: BTreeSet<ServerName>,
    /// The witnesses whose first request has yet to end.
    unheard: BTreeSet<ServerName>,
    /// Those that are asked only if the others fail, or are still silent at `hedge_at`.
    reserve: Vec<ServerName>,
    hedge_at: Instant,
    pauses: BTreeMap<ServerName, Backoff>,
}

impl<'a, T: 'a> Requests<'a, T> {
    /// Asks the first `at_once` of the witnesses.
    pub fn new<F: Future<Output = T> + Send + 'a>(
        mut witnesses: Vec<ServerName>,
        at_once: usize,
        send: impl Fn(ServerName) -> F + Send + 'a,
    ) -> Self {
        let mut requests = Self {
            send: Box::new(move |witness| send(witness).boxed()),
            answers: FuturesUnordered::new(),
            open: BTreeSet::new(),
            unheard: witnesses.iter().cloned().collect(),
            reserve: witnesses.split_off(at_once.min(witnesses.len())),
            hedge_at: Instant::now() + TIMERS.join.join_doubt,
            pauses: BTreeMap::new(),
        };
        witnesses.into_iter().for_each(|witness| requests.ask(witness, None));
        requests
    }

    /// Changes how long the first witnesses get before the others are asked.
    pub fn hedging_after(self, pause: Duration) -> Self {
        Self { hedge_at: Instant::now() + pause, ..self }
    }

    /// The next answer, until every witness has given one.
    pub async fn next(&mut self) -> Option<(ServerName, T)> {
        while !self.unheard.is_empty() {
            let answered = match self.reserve.is_empty() {
                true => Some(self.answers.next().await?),
                false => timeout_at(self.hedge_at, self.answers.next()).await.ok().flatten(),
            };
            if let Some((witness, _)) = &answered {
                self.open.remove(witness);
                self.unheard.remove(witness);
                return answered;
            }
            self.ask_the_rest();
        }
        None
    }

    /// The first witness that is being asked already, and gives such an answer. It may never come.
    pub async fn first_under_way(
        mut self,
        is_wanted: impl Fn(&ServerName, T) -> bool,
    ) -> ServerName {
        while let Some((witness, answer)) = self.answers.next().await {
            if is_wanted(&witness, answer) {
                return witness;
            }
        }
        std::future::pending().await
    }

    /// Asks all witnesses that have been spared so far.
    pub fn ask_the_rest(&mut self) {
        std::mem::take(&mut self.reserve).into_iter().for_each(|witness| self.ask(witness, None));
    }

    /// Turns to the other witnesses, and to this one again if its failure may pass.
    pub fn note_failure(&mut self, witness: ServerName, error: &ClientError) {
        self.ask_the_rest();
        let hint = match error {
            ClientError::Unreachable(_) | ClientError::TimedOut => Some(Duration::ZERO),
            ClientError::Refused(refusal) => refusal.retry_after(),
            _ => None,
        };
        if let Some(hint) = hint {
            self.ask_again(witness, hint);
        }
    }

    fn ask_again(&mut self, witness: ServerName, hint: Duration) {
        let pauses = self.pauses.entry(witness.clone());
        let pauses = pauses.or_insert_with(|| Backoff::new(&TIMERS.join.join_retry));
        let pause = hint.saturating_add(pauses.fail(&mut rand::rng()));
        self.ask(witness, Some(pause));
    }

    fn ask(&mut self, witness: ServerName, pause: Option<Duration>) {
        if self.open.insert(witness.clone()) {
            let answer = (self.send)(witness.clone());
            self.answers.push(Box::pin(async move {
                if let Some(pause) = pause {
                    sleep(pause).await;
                }
                (witness, answer.await)
            }));
        }
    }
}

impl<'a, T: 'a> Requests<'a, Result<T, ClientError>> {
    /// The witnesses' latest answers, once `at_least` of them `are_enough`, or else once all have been heard.
    /// Until then they are asked again, since an event may be on its way to some of them.
    pub async fn until_enough(
        mut self,
        at_least: usize,
        are_enough: impl Fn(&BTreeMap<ServerName, T>) -> bool,
    ) -> BTreeMap<ServerName, T> {
        let mut answers = BTreeMap::new();
        while let Some((witness, answer)) = self.next().await {
            let answer = answer.inspect_err(|error| self.note_failure(witness.clone(), error));
            let Ok(answer) = answer else { continue };
            answers.insert(witness, answer);
            if answers.len() >= at_least {
                if are_enough(&answers) {
                    break;
                }
                self.ask_the_rest();
                answers.keys().for_each(|witness| self.ask_again(witness.clone(), Duration::ZERO));
            }
        }
        answers
    }

    /// The first answer that `threshold` witnesses give alike, with the others that are like it.
    /// Witnesses that differ are asked again, since an event may be on its way to some of them.
    pub async fn until_alike(
        mut self,
        threshold: usize,
        are_alike: impl Fn(&T, &T) -> bool,
    ) -> Option<(T, Vec<T>)> {
        let mut answers = BTreeMap::new();
        while let Some((witness, answer)) = self.next().await {
            let answer = answer.inspect_err(|error| self.note_failure(witness.clone(), error));
            let Ok(answer) = answer else { continue };
            answers.remove(&witness);
            let alike = answers.values().filter(|it| are_alike(it, &answer)).count();
            if alike + 1 >= threshold {
                let others = answers.into_values().filter(|it| are_alike(it, &answer)).collect();
                return Some((answer, others));
            }
            answers.insert(witness, answer);
            if alike + 1 < answers.len() {
                answers.keys().for_each(|witness| self.ask_again(witness.clone(), Duration::ZERO));
            }
        }
        None
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// What two of the witnesses agree on, and after how many milliseconds. Their names say what they do.
    async fn agreed(names: &[&str], at_once: usize) -> (Option<u8>, u128) {
        let began = Instant::now();
        let send = |name: ServerName| async move {
            let is_early = began.elapsed() < Duration::from_secs(4);
            sleep(Duration::from_millis(if name.starts_with("dead") { 10_000 } else { 100 })).await;
            match name.as_str() {
                dead if dead.starts_with("dead") => Err(ClientError::TimedOut),
                "restarting" if is_early => Err(ClientError::Unreachable("refused".into())),
                "behind" if is_early => Ok(0),
                "liar" => Ok(9),
                "spared" => panic!("it was not needed"),
                _ => Ok(1),
            }
        };
        let requests = Requests::new(names.iter().map(|&it| it.into()).collect(), at_once, send);
        (requests.until_alike(2, u8::eq).await.map(|it| it.0), began.elapsed().as_millis())
    }

    #[tokio::test(start_paused = true)]
    async fn any_number_of_dead_witnesses_cost_one_hedge() {
        assert_eq!(agreed(&["a", "b", "spared"], 2).await, (Some(1), 100));
        let names = ["dead1", "dead2", "dead3", "dead4", "a", "b"];
        assert_eq!(agreed(&names, 2).await, (Some(1), 400));
    }

    #[tokio::test(start_paused = true)]
    async fn a_witness_that_returns_or_catches_up_counts_while_a_dead_one_is_still_awaited() {
        for late in ["restarting", "behind"] {
            let (answer, ms) = agreed(&["a", late, "dead"], 3).await;
            assert!(answer == Some(1) && ms < 5500, "{late}: {ms}");
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_witness_that_is_asked_again_counts_once() {
        assert_eq!(agreed(&["a", "liar", "dead"], 3).await, (None, 10_000));
        assert_eq!(agreed(&["a", "liar"], 2).await, (None, 100));
    }
}
