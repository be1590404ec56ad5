//! One server of the model, and what stands for its room. A set of heads is one ID, which says up to when it has all events.

use std::collections::HashMap;
use std::net::Ipv4Addr;
use std::sync::Arc;
use std::time::Duration;

use rand::{Rng, SeedableRng};
use roomstate_certificate::marks::{BaseLevel, Level, Question, SignedAnswer};
use roomstate_event::{EventId, ServerName};

use super::THRESHOLD;
use crate::feed::feeder::{self, Checked, FeedId, Feeder, Subscriber};
use crate::feed::lead::Lead;
use crate::feed::tree::tests::{answer, round};
use crate::feed::tree::{Input, Limits, StreamId, Tree};
use crate::feed::updates::Base;
use crate::{Random, Time, Timers};

/// It has one member, which stands for all that it would have.
pub(super) struct Server {
    pub tree: Tree,
    pub lead: Lead,
    pub feeder: Feeder<()>,
    witnesses: Vec<ServerName>,
    feed: FeedId,
    heads: EventId,
    /// When the member last moved or subscribed.
    pub fed_at: Time,
    /// When it has moved, and up to when it then had all events.
    pub moves: Vec<(Time, Time)>,
    pub timeout: Option<Time>,
    /// The other end of each stream, if it has one yet.
    pub streams: HashMap<StreamId, Option<(usize, StreamId)>>,
    /// The questions and the other requests that it has got.
    pub counts: [u64; 2],
}

pub(super) fn heads(chooser: usize, until: Time) -> EventId {
    let mut bytes = [0; 32];
    bytes[..8].copy_from_slice(&(until.since(Time::ZERO).as_millis() as u64).to_be_bytes());
    bytes[8..16].copy_from_slice(&(chooser as u64).to_be_bytes());
    EventId::from_bytes(bytes)
}

pub(super) fn complete_until(heads: &EventId) -> Time {
    Time::ZERO + Duration::from_millis(u64::from_be_bytes(*heads.as_bytes().first_chunk().unwrap()))
}

pub(super) fn question(heads: EventId, bases: &[Base]) -> Arc<Question> {
    round(heads, &Vec::from_iter(bases.iter().map(|it| it.heads[0]))).question
}

/// A witness vouches for every move that does not go back.
pub(super) fn answer_to(question: &Question, witness: &str) -> Arc<SignedAnswer> {
    let level = |base: &Vec<EventId>| {
        let goes_on = complete_until(&base[0]) <= complete_until(&question.heads[0]);
        let level = if goes_on { Level::Whole } else { Level::None };
        BaseLevel { level, is_far: false, is_crossed: false }
    };
    let mut signed = answer(witness);
    Arc::make_mut(&mut signed).answer.levels = question.bases.iter().map(level).collect();
    signed
}

pub(super) fn checked(question: Arc<Question>) -> Option<Checked<()>> {
    Some(Checked { own: answer_to(&question, ""), question, contents: () })
}

impl Server {
    pub fn new(name: &ServerName, mut witnesses: Vec<ServerName>, random: &mut Random) -> Self {
        let mut random = || Random::seed_from_u64(random.random());
        let limits = Limits { shared_from: 32, children: 32 };
        let mut tree = Tree::new(name.clone(), limits, Timers::DEFAULT.rounds, random(), 0);
        tree.handle(Time::ZERO, Input::Residents(65));
        witnesses.retain(|it| it != name);
        let (lead, feeder) =
            (Lead::new(Timers::DEFAULT, random()), Feeder::new(Timers::DEFAULT, random(), 1));
        let (feed, heads) = (FeedId(0), heads(0, Time::ZERO));
        let (fed_at, moves, timeout, streams, counts) = Default::default();
        Self { tree, lead, feeder, witnesses, feed, heads, fed_at, moves, timeout, streams, counts }
    }

    /// A member whose update is overdue tries another feeder. Each feeder loses and gains as many, so here it stays.
    pub fn subscribe(&mut self, now: Time) {
        self.feeder.handle(now, feeder::Input::Unsubscribed(self.feed));
        (self.feed.0, self.fed_at) = (self.feed.0 + 1, now);
        let subscriber = Subscriber {
            address: Ipv4Addr::LOCALHOST.into(),
            witnesses: self.witnesses.clone(),
            threshold: THRESHOLD,
            bases: vec![Base { heads: vec![self.heads], events: Vec::new() }],
        };
        self.feeder.handle(now, feeder::Input::Subscribed(self.feed, subscriber));
    }

    pub fn move_member(&mut self, now: Time, heads: EventId) {
        if std::mem::replace(&mut self.heads, heads) != heads {
            self.fed_at = now;
            self.moves.push((now, complete_until(&heads)));
        }
    }

    pub fn poll_timeout(&self) -> Option<Time> {
        [self.tree.poll_timeout(), self.lead.poll_timeout(), self.feeder.poll_timeout()]
            .into_iter()
            .flatten()
            .min()
    }
}
