//! Putting a question to one witness, and what the members pay for that.

use std::sync::Arc;
use std::time::Duration;

use roomstate_certificate::At;
use roomstate_certificate::marks::{Question, SignedAnswer, Word};
use roomstate_event::ServerName;
use roomstate_federation::{ClientError, now};
use roomstate_protocol::Timers;
use roomstate_protocol::admission::Sender;
use roomstate_protocol::budget::Cost;

use super::{Feeds, marks};
use crate::RoomHandle;
use crate::witness::Inquiry;

/// What it costs this resident and a witness together to keep a connection for a `feed_round`. All rooms share it.
/// A question that fails costs as much again.
const CONNECTION_COST: Duration = Duration::from_millis(5);
/// What each further question on that connection costs.
const QUESTION_COST: Duration = Duration::from_micros(200);

impl Feeds {
    /// One witness's answer, under its own good signature. The `payers` share the cost.
    pub(super) fn ask(
        &self,
        room: &RoomHandle,
        witness: ServerName,
        question: Arc<Question>,
        payers: Vec<Sender>,
    ) -> impl Future<Output = Option<Arc<SignedAnswer>>> + use<> {
        self.charge(&payers, self.cost_of_question(&witness));
        let (feeds, room) = (self.clone(), room.clone());
        async move {
            feeds.rooms.context().metrics.feed_questions.inc();
            let began = now().time;
            let answer = match *witness == *feeds.witnesses.own_name() {
                true => marks::answer_own_lead(&feeds, &room, question).await.map_err(Into::into),
                false => feeds.ask_other(&room, &witness, &question).await,
            };
            let (took, error) = (now().since(began), answer.as_ref().err());
            tracing::debug!(%witness, ?took, ?error, "a question for the feed has ended");
            if answer.is_err() {
                feeds.charge(&payers, CONNECTION_COST);
                feeds.failed_witnesses.note(&witness);
            }
            answer.ok().map(Arc::new)
        }
    }

    /// Whether the times in an answer would make a member stale.
    pub(super) fn is_outdated(&self, signed: &SignedAnswer) -> bool {
        let Word::Statement(word) = &signed.answer.word else {
            return false;
        };
        self.witnesses.clocks().age_of(&word.signature, now()).longest()
            >= Timers::DEFAULT.feed.member_stale
    }

    async fn ask_other(
        &self,
        room: &RoomHandle,
        witness: &ServerName,
        question: &Question,
    ) -> Result<SignedAnswer, ClientError> {
        // The first timeout also replaces a connection whose path is dead.
        let timeout = match self.failed_witnesses.contains(witness) {
            true => Timers::DEFAULT.feed.feed_late,
            false => Timers::DEFAULT.feed.feed_trial,
        };
        let endpoint = format!("marks?{}", marks::HAS_HEADS);
        let path = crate::room_path(room.room_id(), &endpoint);
        let signed = self.witnesses.ask_marks(witness, path, question, timeout).await?;
        // Only a statement comes with the witness's clock, by which its times are read.
        let is_doubted = !self.witnesses.clocks().knows(witness) || self.is_outdated(&signed);
        if is_doubted && !self.read_clocks.contains(witness) {
            self.read_clocks.note(witness);
            let (witnesses, handle, witness) =
                (self.witnesses.clone(), room.clone(), witness.clone());
            let at = At::Event(question.heads[0]);
            room.spawn(async move {
                let inquiry = Inquiry { room_id: handle.room_id(), at: &at, via: "", timeout };
                let _ = witnesses.ask(&witness, inquiry).await;
            });
        }
        Ok(signed)
    }

    fn charge(&self, payers: &[Sender], time: Duration) {
        let share = Cost { time: time / payers.len().max(1) as u32, bytes: 0 };
        payers.iter().for_each(|payer| self.rooms.context().charge(payer, share));
    }

    fn cost_of_question(&self, witness: &ServerName) -> Duration {
        let (mut paid, now) = (self.paid_connections.lock(), now().time);
        if paid.get(witness).is_some_and(|until| now < *until) {
            return QUESTION_COST;
        }
        if paid.len() == paid.capacity() {
            paid.retain(|_, until| now < *until);
        }
        paid.insert(witness.clone(), now + Timers::DEFAULT.feed.feed_round);
        CONNECTION_COST
    }
}
