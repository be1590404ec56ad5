//! Checking an update: a question about marks, with the witnesses' answers and the copies of its events.

use std::collections::HashMap;
use std::time::Duration;

use futures::future::join_all;
use roomstate_certificate::marks::{Judgement, SignedAnswer, Word};
use roomstate_certificate::steps::{self, Anchor, Plan, Transcript};
use roomstate_certificate::{At, Claim, Hash, Invalid, Kind, Link, Roots, StatementSignature};
use roomstate_event::codec::DecodeError;
use roomstate_event::{EventId, Pdu, ServerName};
use roomstate_federation::now;
use roomstate_protocol::feed::Attempt;
use roomstate_protocol::feed::updates::{MAX_BYTES, MarkedRequest, Shared, Subject, Update};
use roomstate_protocol::feed::view::{Agreement, Count, Voters};
use roomstate_protocol::feed::wire::{MAX_HEADS, MAX_WITNESSES};
use roomstate_protocol::join::ChosenBy;
use roomstate_room::Reach;

use super::residents::Miss;
use super::{Inner, Member, TIMERS};

/// The copies that have come with some marks. Each is proven by its ID alone.
#[derive(Default)]
pub(super) struct Copies {
    /// In the order in which they have come.
    pub events: Vec<Pdu>,
    places: HashMap<EventId, usize>,
    /// The hashes of the states before the listed events, which are true for those with a mark.
    pub state_hashes: HashMap<EventId, Hash>,
    /// For some redactions, how far the power levels that they cite let them reach.
    pub cited: HashMap<EventId, Reach>,
}

/// Marks on which enough witnesses agree.
pub(super) struct Marked {
    pub agreement: Agreement,
    pub copies: Copies,
}

/// The heads of a move, as far as they are proven.
pub(super) struct Heads {
    pub seals: Vec<Link>,
    pub roots: Roots,
    /// Their certificate, which needs nothing beside it.
    pub certificate: Vec<u8>,
    /// The witnesses' signatures, with their times.
    pub signatures: Vec<StatementSignature>,
    pub power_levels: Option<EventId>,
    /// How many forward extremities they leave out, in the feeder's word.
    pub unmerged: usize,
}

impl Copies {
    pub fn new(mut events: Vec<Pdu>) -> Self {
        let mut places = HashMap::new();
        events.retain(|it| {
            let next = places.len();
            *places.entry(it.id()).or_insert(next) == next
        });
        Self { events, places, ..Self::default() }
    }

    pub fn get(&self, id: &EventId) -> Option<&Pdu> {
        self.places.get(id).map(|&place| &self.events[place])
    }
}

impl Member {
    /// Checks an update of the feed, and says how long that took once the keys were at hand.
    pub(super) async fn check_move(
        &self,
        feeder: &ServerName,
        update: Update,
    ) -> Result<(Marked, Heads, Duration), Miss> {
        self.obtain_keys(&update.answers).await;
        let (member, feeder) = (self.clone(), feeder.clone());
        let check = move || {
            let began = now().time;
            let marked = member.count_handed_over(&feeder, &update)?;
            let heads = member.heads_of(&feeder, &marked.agreement.count(), &update.shared)?;
            Ok((marked, heads, now().since(began)))
        };
        crate::blocking::spawn(check).await?
    }

    /// Has a resident list the events of a `subject`, and gets their marks at the `heads`. Also returns the size of that.
    pub(super) async fn ask_for_marks(
        &self,
        heads: Vec<EventId>,
        subject: Subject,
        Attempt { turn, is_appeal }: Attempt,
        is_enough: impl Fn(&Count) -> bool + Sync,
    ) -> Result<(Marked, usize), Miss> {
        let mut residents = self.before_witnesses(self.contacts.lock().feeder_first());
        let mut takers = residents.len();
        // All the other residents may be hostile, and a list that decides nothing could make the member give up.
        if is_appeal {
            residents.sort_by_key(|it| !self.policy.witnesses().contains(it));
            takers = self.policy.witnesses().len();
        }
        residents[..takers].rotate_left(turn % takers);
        let ask = async |resident: ServerName| {
            let (witnesses, threshold) = match is_appeal {
                true => (Vec::new(), 0),
                false => (self.witnesses_for(&resident), self.policy.threshold()),
            };
            let (heads, subject) = (heads.clone(), subject.clone());
            let request = MarkedRequest { heads, subject, witnesses, threshold };
            let sending = self.post(&resident, "marked", &request).max_response_bytes(MAX_BYTES);
            let bytes = sending.send().await?.bytes().await?;
            self.services.context.metrics.feed_bytes.inc_by(bytes.len() as u64);
            let update = Update::from_bytes(&bytes)?;
            match update.shared.question.heads == request.heads {
                true => Ok((update, bytes.len())),
                false => Err(Miss::from("it has answered about other heads")),
            }
        };
        let (resident, (update, bytes)) =
            self.ask_in_order(residents, TIMERS.feed.member_gap_hedge, ask).await?;
        let mut marked = if is_appeal {
            let (copies, question) = (self.copies_in(&update.shared)?, update.shared.question);
            let hedge = TIMERS.feed.member_gap_hedge;
            Marked { agreement: self.ask_marks(question, hedge, is_enough).await?, copies }
        } else {
            self.obtain_keys(&update.answers).await;
            let member = self.clone();
            crate::blocking::spawn(move || member.count_handed_over(&resident, &update)).await??
        };
        let facts = Vec::from_iter(marked.agreement.count().facts());
        let far = facts.iter().filter(|it| it.judgement == Some(Judgement::RedactsAny));
        self.fetch_cited_levels(far.map(|it| it.listed.id).collect(), &mut marked.copies).await;
        Ok((marked, bytes))
    }

    async fn obtain_keys(&self, answers: &[SignedAnswer]) {
        let signatures = answers.iter().map(|it| &it.signature);
        let ours = signatures.filter(|it| self.policy.witnesses().contains(it.server.as_str()));
        let fetches = ours
            .take(MAX_WITNESSES)
            .map(|it| self.policy.client.obtain_key(&it.server, &it.key_id));
        join_all(Vec::from_iter(fetches)).await;
    }
}

impl Inner {
    /// Counts the answers that a resident has handed over. Neither it nor its family counts.
    fn count_handed_over(&self, resident: &ServerName, update: &Update) -> Result<Marked, Invalid> {
        let (Update { answers, shared }, families) = (update, &self.policy.families);
        let (keys, copies) = (&self.policy.keys(), self.copies_in(shared)?);
        let is_excluded = &|name: &str| {
            !families.are_independent(name, resident)
                || self.services.convictions.is_convicted(name)
        };
        let voters = Voters { policy: &self.policy, keys, sources: &[], is_excluded };
        let Some(count) = Count::of(&shared.question, answers, &voters) else {
            let mut used = Vec::new();
            for answer in answers {
                match answer.check(&shared.question, keys, &[]).ok().filter(|it| !used.contains(it))
                {
                    Some(key) => used.push(key),
                    None => self.note_unusable(resident, &answer.signature.server),
                }
            }
            return Err(DecodeError("too few witnesses have answered alike").into());
        };
        let agreement = match self.chosen_by() {
            ChosenBy::Operator => count.into(),
            ChosenBy::Room => Agreement::from(count)
                .seconded(&shared.own.answer, |one, other| families.are_independent(one, other)),
        };
        Ok(Marked { agreement, copies })
    }

    fn copies_in(&self, shared: &Shared) -> Result<Copies, Invalid> {
        let question = &shared.question;
        if question.create != self.create.id()
            || question.heads.len() > MAX_HEADS
            || question.is_about_descent()
        {
            return Err(DecodeError("the question is not about a move in this room").into());
        }
        let state_hashes = question.events.iter().map(|it| (it.id, it.state_hash)).collect();
        Ok(Copies { state_hashes, ..Copies::new(shared.copies(&self.room)?) })
    }

    /// A certificate takes `threshold` equal statements, and a liar's may have the true state with other seals.
    fn heads_of(
        &self,
        feeder: &ServerName,
        count: &Count,
        shared: &Shared,
    ) -> Result<Heads, Invalid> {
        let signed = Vec::from_iter(count.answers().iter().filter_map(|it| match &it.word {
            Word::Statement(signed) => Some(signed),
            Word::Attestation(_) => None,
        }));
        let anchors = signed.iter().map(|one| {
            let alike = signed.iter().filter(|it| it.statement == one.statement);
            let signatures = alike.map(|it| it.signature.clone()).collect();
            Anchor { claim: one.statement.claim.clone(), signatures }
        });
        let anchor = anchors.max_by_key(|it| it.signatures.len());
        let anchor = anchor.filter(|it| it.signatures.len() >= self.policy.threshold());
        let Some(Anchor { claim: Claim::Resolution { parents, roots }, signatures }) =
            anchor.clone()
        else {
            let is_feeders = |claim: &Claim| matches!(&shared.own.answer.word, Word::Statement(it) if it.statement.claim == *claim);
            let others = signed.iter().filter(|it| !is_feeders(&it.statement.claim));
            others.for_each(|it| self.note_unusable(feeder, &it.signature.server));
            return Err(DecodeError("too few witnesses have signed the same seals").into());
        };
        let plan =
            Plan { anchors: Vec::from_iter(anchor), ancestor_path: Vec::new(), steps: Vec::new() };
        let (at, mut source) = (At::Heads(shared.question.heads.clone()), Transcript::default());
        source.events.insert(self.create.id(), self.create.clone());
        let (keys, key) = (Default::default(), self.services.client.signing_key());
        Ok(Heads {
            certificate: steps::prove(
                Kind::Witnesses,
                &self.room,
                &at,
                plan,
                &mut source,
                &keys,
                key,
            )?,
            power_levels: shared.power_levels(roots.state)?,
            unmerged: shared.unmerged,
            seals: parents,
            roots,
            signatures,
        })
    }

    /// A witness can show us another key than it shows the feeder, which would go on choosing it.
    fn note_unusable(&self, feeder: &ServerName, signer: &str) {
        if let Some(witness) = self.policy.witnesses().get(signer) {
            self.contacts.lock().note_unusable(feeder, witness.clone());
        }
    }
}
