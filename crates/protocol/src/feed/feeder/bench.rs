//! A lead, a feeder and their witnesses in a room whose events form one line. The members take each move that they can.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use rand::SeedableRng;
use roomstate_certificate::marks::{
    Answer, BaseLevel, Judgement, Level, Listed, Mark, Question, SignedAnswer, Span, Word,
};
use roomstate_certificate::{Attestation, Freshness, Hash, Signature};
use roomstate_event::{EventId, ServerName, SigningKey};

use super::{Action, Checked, FeedId, Feeder, Heard, Input, Sending, Subscriber};
use crate::feed::lead::{self, Brief, Lead, Listing, WisherId};
use crate::feed::updates::{Base, Emitted};
use crate::{Random, Time, Timers};

pub struct Bench {
    pub lead: Lead,
    pub feeder: Feeder<()>,
    pub now: Time,
    /// The number of the room's newest event.
    pub newest: u32,
    /// What comes every 10 ms.
    pub traffic: Option<lead::Input>,
    /// The time that a witness takes, and four times that for a far one. One that is down fails after 3 s.
    pub delay_ms: u64,
    /// If set, each witness works on one question at a time, for `delay_ms`, and these say until when.
    pub busy_until: Option<BTreeMap<ServerName, Time>>,
    pub far: Vec<&'static str>,
    pub down: Vec<&'static str>,
    /// These call all heads outdated.
    pub gloomy: Vec<&'static str>,
    /// These hide every event.
    pub liars: Vec<&'static str>,
    /// These vouch for no list.
    pub doubters: Vec<&'static str>,
    /// The feeder gets nothing from the lead, and the lead nothing from the feeder.
    pub is_cut_off: bool,
    /// What has happened in the last run.
    pub briefs: Vec<Brief>,
    pub questions: Vec<ServerName>,
    pub proposals: usize,
    pub moves: Vec<(u64, Vec<String>)>,
    pub shown: usize,
    pub dismissed: Vec<u64>,
    pub heads: BTreeMap<u64, u32>,
    queue: BTreeMap<(Time, usize), Due>,
    queued: usize,
    /// The questions to witnesses that are down, by the place of their failures in the queue.
    failing: BTreeMap<(Time, usize), (ServerName, Question)>,
    word: Word,
}

enum Due {
    Lead(lead::Input),
    Feeder(Input<()>),
    Traffic,
}

pub fn id(number: u32) -> EventId {
    let mut bytes = [0; 32];
    bytes[..4].copy_from_slice(&number.to_be_bytes());
    EventId::from_bytes(bytes)
}

fn number(id: &EventId) -> u32 {
    u32::from_be_bytes(*id.as_bytes().first_chunk().unwrap())
}

pub fn base(number: u32) -> Base {
    Base { heads: vec![id(number)], events: Vec::new() }
}

impl Bench {
    /// A busy room.
    pub fn new(places: usize) -> Self {
        let random = || Random::seed_from_u64(1);
        let (state_hash, sources) = (Hash([1; 32]), ["source".into()].into());
        let attestation = Attestation {
            create: id(0),
            heads: vec![id(1)],
            state_hash,
            members: state_hash,
            entries: 1,
            sources,
        };
        let key = SigningKey::from_seed("any", "ed25519:1", [1; 32]);
        let mut bench = Self {
            lead: Lead::new(Timers::DEFAULT, random()),
            feeder: Feeder::new(Timers::DEFAULT, random(), places),
            now: Time::ZERO,
            newest: 1,
            traffic: Some(lead::Input::NewEvents),
            delay_ms: 50,
            busy_until: None,
            far: Vec::new(),
            down: Vec::new(),
            gloomy: Vec::new(),
            liars: Vec::new(),
            doubters: Vec::new(),
            is_cut_off: false,
            briefs: Vec::new(),
            questions: Vec::new(),
            proposals: 0,
            moves: Vec::new(),
            shown: 0,
            dismissed: Vec::new(),
            heads: BTreeMap::new(),
            queue: BTreeMap::new(),
            queued: 0,
            failing: BTreeMap::new(),
            word: Word::Attestation(attestation.sign(Freshness::UNKNOWN, &key)),
        };
        bench.after(10, Due::Traffic);
        bench
    }

    /// A member whose heads are the room's newest event.
    pub fn subscribe(&mut self, member: u64, address: u8, witnesses: &[&str], threshold: usize) {
        let witnesses = witnesses.iter().map(|name| ServerName::from(*name)).collect();
        let (address, bases) = ([10, 0, 0, address].into(), vec![base(self.newest)]);
        self.heads.insert(member, self.newest);
        let subscriber = Subscriber { address, witnesses, threshold, bases };
        self.feeder.handle(self.now, Input::Subscribed(FeedId(member), subscriber));
    }

    pub fn say(&mut self) {
        self.newest += 1;
        self.lead.handle(self.now, lead::Input::NewEvents);
    }

    pub fn run(&mut self, seconds: u64) {
        self.run_ms(1000 * seconds);
    }

    pub fn run_ms(&mut self, span_ms: u64) {
        (self.briefs, self.questions, self.moves, self.dismissed) = Default::default();
        (self.proposals, self.shown) = (0, 0);
        let end = self.now + Duration::from_millis(span_ms);
        loop {
            self.act();
            let timeouts = [self.lead.poll_timeout(), self.feeder.poll_timeout()];
            let next =
                timeouts.into_iter().flatten().chain(self.queue.keys().next().map(|it| it.0)).min();
            self.now = self.now.max(next.unwrap_or(end).min(end));
            if self.now == end {
                return;
            }
            match self.queue.first_entry().filter(|it| it.key().0 <= self.now).map(|it| it.remove())
            {
                Some(Due::Lead(input)) => self.lead.handle(self.now, input),
                Some(Due::Feeder(input)) => self.feeder.handle(self.now, input),
                Some(Due::Traffic) => {
                    self.newest += u32::from(self.traffic.is_some());
                    self.traffic.clone().into_iter().for_each(|it| self.lead.handle(self.now, it));
                    self.after(10, Due::Traffic);
                }
                None => {
                    self.lead.handle(self.now, lead::Input::Timeout);
                    self.feeder.handle(self.now, Input::Timeout);
                }
            }
        }
    }

    /// The witnesses that are down come back, and answer the questions that wait for them.
    pub fn revive(&mut self) {
        self.down.clear();
        for (key, (name, question)) in std::mem::take(&mut self.failing) {
            let signed = self.answer(&name, &question);
            match self.queue.remove(&key) {
                Some(Due::Lead(lead::Input::Answer(round, ..))) => {
                    self.after(0, Due::Lead(lead::Input::Answer(round, name, Some(signed))));
                }
                Some(Due::Feeder(Input::Answered(kept, ..))) => {
                    self.after(
                        0,
                        Due::Feeder(Input::Answered(kept, name, Some(self.heard(signed)))),
                    );
                }
                _ => {}
            }
        }
    }

    pub fn questions_to(&self, witness: &str) -> usize {
        self.questions.iter().filter(|it| *it == witness).count()
    }

    /// For each of a member's moves, the names of its signers in a row.
    pub fn moves_of(&self, member: u64) -> Vec<String> {
        self.moves.iter().filter(|it| it.0 == member).map(|it| it.1.concat()).collect()
    }

    fn after(&mut self, delay_ms: u64, due: Due) {
        self.queued += 1;
        self.queue.insert((self.now + Duration::from_millis(delay_ms), self.queued), due);
    }

    fn act(&mut self) {
        loop {
            if let Some(action) = self.lead.poll_action() {
                self.act_for_lead(action);
            } else if let Some(action) = self.feeder.poll_action() {
                self.act_for_feeder(action);
            } else {
                return;
            }
        }
    }

    fn act_for_lead(&mut self, action: lead::Action) {
        match action {
            lead::Action::List(brief) => {
                let question = self.question(self.newest, &brief.bases, &brief.again);
                let listing = Listing {
                    question,
                    listed_loose: BTreeSet::new(),
                    is_whole: true,
                    lags: false,
                };
                self.briefs.push(brief);
                self.lead.handle(self.now, lead::Input::Listed(Some(listing)));
            }
            lead::Action::Ask(round, name, question) => {
                let (delay_ms, answer) = self.ask(&name, &question);
                self.after(delay_ms, Due::Lead(lead::Input::Answer(round, name, answer)));
            }
            lead::Action::Emit(_) if self.is_cut_off => {}
            lead::Action::Emit(Emitted::Round(id, round)) => {
                self.feeder.handle(self.now, Input::Round(id, round))
            }
            lead::Action::Emit(Emitted::Answer(id, signed)) => {
                self.feeder.handle(self.now, Input::Relayed(id, self.heard(signed)));
            }
        }
    }

    fn act_for_feeder(&mut self, action: Action<()>) {
        match action {
            Action::Check(kept, _, question) => {
                self.after(1, Due::Feeder(Input::Checked(kept, Some(self.checked(question)))));
            }
            Action::Propose(kept, _, bases, newest) => {
                let newest =
                    newest.map(|it| number(&it[0])).filter(|it| *it >= number(&bases[0].heads[0]));
                let question = self.question(newest.unwrap_or(self.newest), &bases[..1], &[]);
                self.proposals += 1;
                self.after(1, Due::Feeder(Input::Checked(kept, Some(self.checked(question)))));
            }
            Action::Ask(kept, name, question) => {
                let (delay_ms, answer) = self.ask(&name, &question);
                self.after(
                    delay_ms,
                    Due::Feeder(Input::Answered(kept, name, answer.map(|it| self.heard(it)))),
                );
            }
            Action::Send(Sending { checked, base, members, .. }) => {
                for (FeedId(member), answers) in members {
                    self.after(1, Due::Feeder(Input::Sent(FeedId(member), true)));
                    let Some(base) = base else {
                        self.shown += 1;
                        continue;
                    };
                    let (from, to) = (
                        number(&checked.question.bases[base][0]),
                        number(&checked.question.heads[0]),
                    );
                    assert_eq!(self.heads.insert(member, to), Some(from), "it is on no base");
                    assert!(from <= to, "it has been moved back");
                    self.moves.push((
                        member,
                        answers.iter().map(|it| it.signature.server.clone()).collect(),
                    ));
                }
            }
            Action::Wish(_) if self.is_cut_off => {}
            Action::Wish(wishes) => {
                self.lead.handle(self.now, lead::Input::Wished(WisherId(0), wishes))
            }
            Action::Heartbeat => {}
            Action::Dismiss(FeedId(member)) => self.dismissed.push(member),
        }
    }

    /// It lists the heads if they are new, and the events that come `again`.
    pub fn question(&self, heads: u32, bases: &[Base], again: &[EventId]) -> Arc<Question> {
        let (heads, bases) =
            (vec![id(heads)], Vec::from_iter(bases.iter().map(|it| it.heads.clone())));
        let new = heads.iter().filter(|_| bases.iter().any(|it| *it != heads));
        let ids = BTreeSet::from_iter(new.chain(again));
        let events = ids.into_iter().map(|&id| Listed { id, state_hash: Hash([1; 32]) }).collect();
        Arc::new(Question { create: id(0), heads, bases, span: Span::ALL, events })
    }

    fn checked(&self, question: Arc<Question>) -> Checked<()> {
        Checked { own: self.answer("feeder", &question), question, contents: () }
    }

    fn ask(&mut self, name: &ServerName, question: &Question) -> (u64, Option<Arc<SignedAnswer>>) {
        self.questions.push(name.clone());
        if let Some(busy_until) = &mut self.busy_until {
            let until = busy_until.entry(name.clone()).or_insert(self.now);
            *until = self.now.max(*until) + Duration::from_millis(self.delay_ms);
            let took = until.since(self.now).min(Timers::DEFAULT.feed.feed_late);
            let answer =
                (took < Timers::DEFAULT.feed.feed_late).then(|| self.answer(name, question));
            return (took.as_millis() as u64, answer);
        }
        match () {
            () if self.down.contains(&name.as_str()) => {
                let key = (self.now + Duration::from_millis(3000), self.queued + 1);
                self.failing.insert(key, (name.clone(), question.clone()));
                (3000, None)
            }
            () if self.far.contains(&name.as_str()) => {
                (4 * self.delay_ms, Some(self.answer(name, question)))
            }
            () => (self.delay_ms, Some(self.answer(name, question))),
        }
    }

    pub fn answer(&self, name: &str, question: &Question) -> Arc<SignedAnswer> {
        let level = if self.doubters.contains(&name) { Level::None } else { Level::Whole };
        let levels =
            vec![BaseLevel { level, is_far: false, is_crossed: false }; question.bases.len()];
        let judgement =
            if self.liars.contains(&name) { Judgement::Hidden } else { Judgement::Shown };
        let marks = vec![Some(Mark { judgement, is_in: true, new_for: 1 }); question.events.len()];
        let signature =
            Signature { server: name.into(), key_id: "ed25519:1".into(), bytes: [0; 64] };
        let answer = Answer { word: self.word.clone(), levels, marks };
        Arc::new(SignedAnswer { answer, missing: Vec::new(), signature })
    }

    fn heard(&self, signed: Arc<SignedAnswer>) -> Heard {
        Heard { is_outdated: self.gloomy.contains(&signed.signature.server.as_str()), signed }
    }
}
