//! Asking a follower for the events that it was sent. Synapse answers a transaction once its events are
//! in an inbox, and may still drop them from there.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use futures::future::join_all;
use roomstate_event::{EventId, Pdu, ServerName};
use roomstate_federation::{ClientError, now};
use roomstate_node::RoomHandle;
use roomstate_protocol::{Backoff, Time, Timers};
use tokio::sync::Semaphore;
use tokio::time::sleep;

use super::owed::{Finding, Mention};
use crate::{Matrix, RemoteHistory};

/// Asks one follower about one room's events.
#[derive(Clone)]
pub(super) struct Checker {
    pub matrix: Matrix,
    pub room: RoomHandle,
    pub name: ServerName,
    /// Limits the questions that all rooms have open at that server.
    pub questions: Arc<Semaphore>,
    /// Until when a join that it has not finished may be why it passes over events.
    pub joining_until: Time,
}

impl Checker {
    /// Waits while the follower works through these events, and says which it has then.
    pub async fn check(self, sent: Vec<(EventId, Mention)>) -> Vec<(EventId, Finding)> {
        let mut findings = Vec::from_iter(sent.iter().map(|it| (it.0, Finding::NotShown)));
        let (Some(&last), has_failed) = (sent.last(), AtomicBool::new(false)) else {
            return findings;
        };
        loop {
            let is_through = self.wait_for(last, &has_failed).await;
            findings[sent.len() - 1].1 =
                if is_through { Finding::Shown } else { Finding::NotShown };
            let earlier = findings.iter_mut().zip(&sent[..sent.len() - 1]);
            let ask = async |(found, event): (&mut (EventId, Finding), &(EventId, Mention))| {
                found.1 = self.ask(*event, &has_failed).await;
                found.1
            };
            let mut asking = Vec::new();
            for pair in earlier.filter(|it| it.0.1 == Finding::NotShown) {
                asking.push(ask(pair));
            }
            if !join_all(asking).await.contains(&Finding::Shown) || is_through {
                return findings;
            }
        }
    }

    /// An inbox is worked through in order, so only the last event is asked for again and again.
    async fn wait_for(&self, last: (EventId, Mention), has_failed: &AtomicBool) -> bool {
        let pauses = &Timers::DEFAULT.matrix.outbox_check;
        let (mut backoff, until) = (Backoff::new(pauses), now().time + *pauses.end());
        loop {
            let pause = backoff.fail(&mut rand::rng());
            sleep(pause).await;
            let is_shown = self.ask(last, has_failed).await == Finding::Shown;
            if is_shown || last.1 != Mention::Named || now().time >= until {
                return is_shown;
            }
        }
    }

    /// After one question has failed, the others are not asked.
    async fn ask(&self, (id, mention): (EventId, Mention), has_failed: &AtomicBool) -> Finding {
        let _place = self.questions.acquire().await;
        if has_failed.load(Ordering::Relaxed) {
            return Finding::NotShown;
        }
        let history = RemoteHistory { matrix: &self.matrix, room: &self.room, holder: &self.name };
        let may_be_joining = mention == Mention::PassedOver && now().time < self.joining_until;
        let finding = finding_in(history.event(id).await, id, may_be_joining);
        has_failed.fetch_or(finding.is_none(), Ordering::Relaxed);
        finding.unwrap_or(Finding::NotShown)
    }
}

/// What an answer to `GET /event` shows, unless it is a passing failure.
pub(super) fn finding_in(
    answer: Result<Vec<Pdu>, ClientError>,
    id: EventId,
    may_be_joining: bool,
) -> Option<Finding> {
    // For a server that does not show events, its answer to the transaction decides.
    let by_transaction = if may_be_joining { Finding::NotShown } else { Finding::Shown };
    match answer {
        Ok(events) if events.iter().any(|it| it.id() == id) => Some(Finding::Shown),
        Ok(_) | Err(ClientError::BadResponse(_)) => Some(by_transaction),
        Err(ClientError::Refused(error)) => match error.status.as_u16() {
            404 if error.errcode != "M_UNRECOGNIZED" => Some(Finding::NotShown),
            401 | 408 | 429 | 500 | 502.. => None,
            // That includes 403, which Synapse says only of an event that it has.
            _ => Some(by_transaction),
        },
        Err(_) => None,
    }
}

#[cfg(test)]
mod tests {
    use roomstate_federation::MatrixError;

    use super::*;

    #[test]
    fn only_a_server_that_shows_no_events_is_believed_by_its_answer_to_the_transaction() {
        use Finding::{NotShown, Shown};
        for (error, expected) in [
            (MatrixError::not_found(""), [Some(NotShown); 2]),
            (MatrixError::unrecognized(), [Some(Shown), Some(NotShown)]),
            (MatrixError::forbidden(""), [Some(Shown), Some(NotShown)]),
            (MatrixError::overloaded("", std::time::Duration::ZERO), [None; 2]),
            (MatrixError::internal(""), [None; 2]),
        ] {
            let answer = || Err(ClientError::Refused(error.clone()));
            let find = |is_joining| finding_in(answer(), EventId::from_bytes([0; 32]), is_joining);
            assert_eq!([false, true].map(find), expected, "{error}");
        }
    }
}
