//! Puts the questions of an [`Inquiry`] to a follower.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use futures::future::join_all;
use parking_lot::Mutex;
use roomstate_event::{EventId, Pdu, ServerName};
use roomstate_federation::{ClientError, Lane, escape, now, sleep_until};
use roomstate_node::RoomHandle;
use roomstate_protocol::delivery::{Answer, Finding, Inquiry, Pace, Question, Sent};
use roomstate_protocol::{Backoff, Time, Timers};
use serde::Deserialize;
use tokio::sync::Semaphore;
use tokio::time::sleep;

use crate::{Matrix, RemoteHistory, V1};

/// Asks one follower about one room's events.
#[derive(Clone)]
pub(super) struct Checker {
    pub matrix: Matrix,
    pub room: RoomHandle,
    pub name: ServerName,
    /// Limits the questions that all rooms have open at that server.
    pub questions: Arc<Semaphore>,
    pub relayed_pace: Arc<Mutex<Pace>>,
    /// Until when a join that it has not finished may be why it passes over events.
    pub joining_until: Time,
}

#[derive(Deserialize)]
struct Nearest {
    event_id: EventId,
    origin_server_ts: i64,
}

impl Checker {
    pub fn history(&self) -> RemoteHistory<'_> {
        RemoteHistory { matrix: &self.matrix, room: &self.room, holder: &self.name }
    }

    /// Waits while the follower works through these events, and says which it has then.
    pub async fn check(self, sent: Vec<Sent>, has_user: bool) -> Vec<(EventId, Finding)> {
        let mut inquiry = Inquiry::new(sent, has_user, now().time < self.joining_until);
        let arrived =
            |it: &Inquiry| it.findings().iter().filter(|it| it.1 != Finding::Lacking).count();
        loop {
            let before = arrived(&inquiry);
            self.wait_for_last(&mut inquiry).await;
            while self.ask_next(&mut inquiry).await {}
            if inquiry.last() != Some(Finding::Lacking) || arrived(&inquiry) == before {
                return inquiry.findings();
            }
        }
    }

    async fn wait_for_last(&self, inquiry: &mut Inquiry) {
        let pauses = &Timers::DEFAULT.matrix.outbox_check;
        let (mut backoff, until) = (Backoff::new(pauses), now().time + *pauses.end());
        loop {
            let pause = backoff.fail(&mut rand::rng());
            sleep(pause).await;
            inquiry.reopen();
            while inquiry.last().is_none() && self.ask_next(inquiry).await {}
            if !inquiry.may_be_in_inbox() || now().time >= until {
                return;
            }
        }
    }

    /// Asks the next questions, and says whether there were any.
    async fn ask_next(&self, inquiry: &mut Inquiry) -> bool {
        let (questions, has_failed) = (inquiry.questions(), AtomicBool::new(false));
        let asking = questions.iter().map(|it| self.ask(*it, inquiry.is_paced(*it), &has_failed));
        for (question, answer) in questions.iter().zip(join_all(asking).await) {
            inquiry.note(*question, answer);
        }
        !questions.is_empty()
    }

    /// After one question has failed, those beside it are not asked.
    async fn ask(&self, question: Question, is_paced: bool, has_failed: &AtomicBool) -> Answer {
        if is_paced {
            let turn = self.relayed_pace.lock().take(now().time);
            sleep_until(Some(turn)).await;
        }
        let _place = self.questions.acquire().await;
        if has_failed.load(Ordering::Relaxed) {
            return Answer::Failed;
        }
        let answer = ask(self.history(), question).await;
        has_failed.fetch_or(answer == Answer::Failed, Ordering::Relaxed);
        answer
    }
}

pub(super) async fn ask(follower: RemoteHistory<'_>, question: Question) -> Answer {
    let ids = |events: Vec<Pdu>| Answer::Events(events.iter().map(Pdu::id).collect());
    let answer = match question {
        Question::LastUpTo(ts) => nearest(follower, ts, "b").await,
        Question::FirstFrom(ts) => nearest(follower, ts, "f").await,
        Question::Page(from, limit) => page(follower, from, limit).await.map(ids),
        Question::Event(id) => follower.event(id).await.map(ids),
    };
    answer.unwrap_or_else(|error| answer_in(&error))
}

async fn page(
    follower: RemoteHistory<'_>,
    from: EventId,
    limit: usize,
) -> Result<Vec<Pdu>, ClientError> {
    let (room_id, from) = (escape(follower.room.room_id()), from.to_string());
    let path = format!("{V1}/backfill/{room_id}?v={}&limit={limit}", escape(&from));
    follower.page(follower.matrix.client.get(follower.holder, path).lane(Lane::Delivery)).await
}

async fn nearest(follower: RemoteHistory<'_>, ts: i64, dir: &str) -> Result<Answer, ClientError> {
    let room_id = escape(follower.room.room_id());
    let path = format!("{V1}/timestamp_to_event/{room_id}?ts={ts}&dir={dir}");
    let request = follower.matrix.client.get(follower.holder, path).lane(Lane::Delivery);
    let request = request.timeout(Timers::DEFAULT.matrix.slowest_answer);
    let Nearest { event_id, origin_server_ts } = request.send().await?.json().await?;
    Ok(Answer::Nearest(event_id, origin_server_ts))
}

fn answer_in(error: &ClientError) -> Answer {
    match error {
        ClientError::Refused(error) => match error.status.as_u16() {
            404 if error.errcode != "M_UNRECOGNIZED" => Answer::NotFound,
            401 | 408 | 429 | 500 | 502.. => Answer::Failed,
            // That includes 403, which Synapse says of an event only if it has it.
            _ => Answer::Refused,
        },
        ClientError::BadResponse(_) => Answer::Refused,
        _ => Answer::Failed,
    }
}

#[cfg(test)]
mod tests {
    use roomstate_federation::MatrixError;

    use super::*;

    #[test]
    fn an_error_tells_a_missing_event_from_a_missing_endpoint_and_a_passing_failure() {
        for (error, expected) in [
            (MatrixError::not_found(""), Answer::NotFound),
            (MatrixError::unrecognized(), Answer::Refused),
            (MatrixError::forbidden(""), Answer::Refused),
            (MatrixError::overloaded("", std::time::Duration::ZERO), Answer::Failed),
            (MatrixError::internal(""), Answer::Failed),
        ] {
            assert_eq!(answer_in(&ClientError::Refused(error.clone())), expected, "{error}");
        }
    }
}
