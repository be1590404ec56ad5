//! Putting a question about [marks](roomstate_certificate::marks) to the witnesses, with no feeder in between.

use std::collections::BTreeMap;
use std::time::Duration;

use roomstate_certificate::Policy;
use roomstate_certificate::marks::{Question, SignedAnswer};
use roomstate_event::ServerName;
use roomstate_federation::{ClientError, Lane, Request};
use roomstate_protocol::feed::view::{Agreement, Count, Voters};
use roomstate_protocol::join::ChosenBy;
use tokio::time::sleep;

use super::quorum::Requests;
use super::{Inner, MemberError, TIMERS};
use crate::room_path;

/// How often notaries that differ are asked. An event may be on its way to one of them.
pub(super) const ROUNDS: usize = 3;
pub(super) const MAX_ANSWER_BYTES: usize = 64 << 10;

type Answers = BTreeMap<ServerName, SignedAnswer>;

impl Inner {
    /// The checked answers of at least `threshold` witnesses that agree on the state after the heads.
    ///
    /// It returns as soon as their count `is_enough`, and otherwise with all that the witnesses have given.
    /// For the time `hedge` it asks only those that were the first to agree last time, since one event can have all
    /// members ask at once. On a room's notaries each fact needs a second family too, unless all of those are silent.
    pub(super) async fn ask_marks(
        &self,
        question: Question,
        hedge: Duration,
        is_enough: impl Fn(&Count) -> bool + Sync,
    ) -> Result<Agreement, MemberError> {
        let question = &question;
        for _ in 0..ROUNDS {
            let answers = self.marks_of_enough(question, hedge, &is_enough).await;
            let first = self.count_marks(question, &answers, &self.policy).ok_or_else(not_alike)?;
            if self.chosen_by() == ChosenBy::Operator {
                return Ok(first);
            }
            let is_alone_enough = |(name, answer): (&ServerName, &SignedAnswer)| {
                let alone = [(name.clone(), answer.clone())].into();
                self.count_marks(question, &alone, &self.policy)
                    .is_some_and(|it| is_enough(&it.count()))
            };
            let Some(notary) = answers.iter().max_by_key(|&it| is_alone_enough(it)) else { break };
            let ask = |name: ServerName| async move {
                Ok((name.clone(), self.marks_of(name, question).await?))
            };
            let Some(second) = Box::pin(self.second_opinion(notary.0, ask)).await else {
                return Ok(first);
            };
            let both = Answers::from([(notary.0.clone(), notary.1.clone()), second]);
            let pair = Policy::new(both.keys().cloned(), 2).map_err(MemberError::unanswered)?;
            match self.count_marks(question, &both, &pair) {
                Some(it) if is_enough(&it.count()) || !both.iter().any(is_alone_enough) => {
                    return Ok(it);
                }
                _ => sleep(TIMERS.join.join_doubt).await,
            }
        }
        Err(self.notaries_differ())
    }

    /// Notes that two notaries have answered a question differently.
    pub(super) fn notaries_differ(&self) -> MemberError {
        self.contacts.lock().have_notaries_differed = true;
        MemberError::unanswered("the room's notaries contradict each other")
    }

    /// The request for one server's marks.
    pub(super) fn marks_request(&self, server: &ServerName, question: &Question) -> Request {
        let request = self.services.client.post(server, room_path(self.create.room_id(), "marks"));
        request.bytes(question.to_bytes()).lane(Lane::Join).max_response_bytes(MAX_ANSWER_BYTES)
    }

    async fn marks_of_enough(
        &self,
        question: &Question,
        hedge: Duration,
        is_enough: &(impl Fn(&Count) -> bool + Sync),
    ) -> Answers {
        let (prompt, threshold) =
            (self.contacts.lock().prompt_witnesses.clone(), self.policy.threshold());
        let trusted = self.witnesses().filter(|it| !self.services.convictions.is_convicted(it));
        let (first, others): (Vec<_>, Vec<_>) = trusted.partition(|it| prompt.contains(it));
        let at_once = if first.len() < threshold { usize::MAX } else { first.len() };
        let requests =
            Requests::new([first, others].concat(), at_once, |it| self.marks_of(it, question));
        let are_enough = |answers: &Answers| {
            self.count_marks(question, answers, &self.policy)
                .is_some_and(|it| is_enough(&it.count()))
        };
        let answers = requests.hedging_after(hedge).until_enough(threshold, are_enough).await;
        // More have answered only if some of them differ, and then all are asked next time.
        let prompt = answers.keys().filter(|_| answers.len() == threshold);
        self.contacts.lock().prompt_witnesses = prompt.cloned().collect();
        answers
    }

    /// One witness's answer, under its own good signature.
    async fn marks_of(
        &self,
        witness: ServerName,
        question: &Question,
    ) -> Result<SignedAnswer, ClientError> {
        let path = room_path(self.create.room_id(), "marks");
        self.policy.client.ask_marks(&witness, path, question, TIMERS.feed.member_stale).await
    }

    fn count_marks(
        &self,
        question: &Question,
        answers: &Answers,
        policy: &Policy,
    ) -> Option<Agreement> {
        let is_excluded = &|it: &str| self.services.convictions.is_convicted(it);
        let voters = Voters { policy, keys: &self.policy.keys(), sources: &[], is_excluded };
        Count::of(question, &Vec::from_iter(answers.values().cloned()), &voters)
            .map(Agreement::from)
    }
}

pub(super) fn not_alike() -> MemberError {
    MemberError::unanswered("too few of this server's witnesses have answered alike")
}
