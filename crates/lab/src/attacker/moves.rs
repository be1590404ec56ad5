//! What the attacker does next.
//!
//! Each seed first draws a [`Style`], which leaves out about half of every list of choices. An
//! attack that needs one kind of move ten times, and another not at all, would otherwise be rare.

use std::time::Duration;

use rand::Rng;
use rand::seq::{IndexedRandom, SliceRandom};
use roomstate_event::EventId;

use super::deliver::Path;
use super::forge::{Clock, Content, Forge, Parents, Recipe, Shape};
use super::identity::{Identity, KeyPolicy, Presence};
use super::{Attacker, Channel, Random};

/// How many events the attacker makes in one spell at most, so that a run stays cheap.
const EVENTS_PER_SPELL: usize = 2000;
/// A batch of this size is a flood. Most floods are of valid messages, since junk is dropped.
const FLOOD: usize = 100;
/// The largest flood is longer than any branch that a server merges at once.
const LARGEST_FLOOD: usize = 1500;
const VISIT: Duration = Duration::from_secs(2);
const MOST_LARGE_MESSAGES: usize = 16;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Move {
    Join,
    Forge,
    Read,
    ChangeKeys,
    ChangePresence,
    ClaimToBeAhead,
    PoseAsSynapse,
    PoseAsNotary,
}

/// The choices of one seed. A choice that is listed twice is twice as likely.
#[derive(Debug)]
pub struct Style {
    moves: Vec<Move>,
    keys: Vec<KeyPolicy>,
    parents: Vec<Parents>,
    shapes: Vec<Shape>,
    contents: Vec<Content>,
    clocks: Vec<Clock>,
    paths: Vec<Path>,
    /// The size of the largest batch.
    flood: usize,
    /// Whether the first name that finds itself shut out answers with the largest flood.
    retaliates: bool,
}

impl Style {
    pub fn draw(random: &mut Random) -> Self {
        use {Content::*, KeyPolicy::*, Parents::*, Path::*};
        let moods = [Move::ChangeKeys, Move::ChangePresence, Move::ClaimToBeAhead];
        let steady = [Move::Join, Move::Forge, Move::Forge, Move::Forge, Move::Read, Move::Read];
        let odd_keys = [OnePerParty, OnePerRequest, OneIdPerParty, OnlyOnce, Withdrawn, Expired];
        let odd_parents =
            [Old, OwnJoin, OwnLast, NewestAndAncient, NewestAndForged, Scattered, Missing, Absent];
        let memberships = [Join, SecondUserJoin, Leave, Invite];
        let forbidden = [PowerGrab, Ban, Redaction, Unauthorised, Impersonation];
        Self {
            moves: some_of(&[&moods, &[Move::PoseAsSynapse, Move::PoseAsNotary]], &steady, random),
            keys: some_of(&[&odd_keys], &[Shared], random),
            parents: some_of(&[&odd_parents], &[Newest], random),
            shapes: some_of(&[&[Shape::Chain, Shape::Siblings, Shape::Tangle]], &[], random),
            contents: some_of(&[&memberships, &forbidden, &[LargeMessage]], &[Message; 4], random),
            clocks: some_of(
                &[&[Clock::Backdated, Clock::Epoch, Clock::Future]],
                &[Clock::Present],
                random,
            ),
            paths: some_of(
                &[&[Copies, Offer, Deliver, Gossip, Backfill, Pull, SendJoin, VerifiedJoin]],
                &[Send],
                random,
            ),
            flood: pick(&[1, 4, 4, 30, 30, 200, 1200, LARGEST_FLOOD], random),
            retaliates: random.random_bool(0.9),
        }
    }

    /// The largest flood of messages that are valid whatever has happened since their sender joined.
    fn retaliation(&self, random: &mut Random) -> Recipe {
        Recipe {
            parents: Parents::OwnJoin,
            shape: if random.random_bool(0.8) { Shape::Chain } else { pick(&self.shapes, random) },
            size: LARGEST_FLOOD,
            content: Content::Message,
            clock: pick(&self.clocks, random),
        }
    }

    fn recipe(&self, events_left: usize, random: &mut Random) -> Recipe {
        let size = match random.random_range(0..6) {
            0 | 1 => self.flood,
            2 => (self.flood as f64).powf(random.random()) as usize,
            _ => 1,
        };
        let is_plain = size >= FLOOD && random.random_bool(0.7);
        let content = if is_plain { Content::Message } else { pick(&self.contents, random) };
        let most = if content == Content::LargeMessage { MOST_LARGE_MESSAGES } else { usize::MAX };
        Recipe {
            parents: if is_plain {
                pick(&[Parents::Newest, Parents::OwnJoin], random)
            } else {
                pick(&self.parents, random)
            },
            shape: pick(&self.shapes, random),
            size: size.min(most).min(events_left).max(1),
            content,
            clock: pick(&self.clocks, random),
        }
    }
}

impl Attacker {
    /// Has one of the attacker's names join the room, under whatever keys its style likes.
    pub async fn enter(&self, identity: usize, announce: impl Fn(String)) {
        let random = &mut self.fork_random();
        let victim = &self.target.victims[random.random_range(0..self.target.victims.len())];
        let channel = Channel { attacker: self, identity: &self.identities[identity], victim };
        if self.style.moves.contains(&Move::ChangeKeys) && random.random() {
            channel.play(Move::ChangeKeys, random, &announce).await;
        }
        channel.play(Move::Join, random, &announce).await;
    }

    /// Makes one move, and says beforehand what it is. Several can be under way at once.
    pub async fn make_a_move(&self, announce: impl Fn(String)) {
        let random = &mut self.fork_random();
        self.any_channel(random).play(pick(&self.style.moves, random), random, &announce).await;
    }

    /// Lets the attacker flood again, however many events it has made so far.
    pub fn begin_a_spell(&self) {
        let mut memory = self.memory.lock();
        (memory.spell_began, memory.has_retaliated) = (memory.forged.len(), false);
    }

    /// Makes a move that only reads, so that it can go on while the honest servers settle.
    pub async fn eavesdrop(&self) {
        let random = &mut self.fork_random();
        self.any_channel(random).play(Move::Read, random, &drop).await;
    }

    /// Does no harm: it joins as a roomstate server, stays a moment, perhaps leaves, and vanishes.
    pub async fn visit(&self, leaves: bool) {
        let random = &mut self.fork_random();
        let channel = self.any_channel(random);
        channel.identity.conduct.lock().presence = Presence::Answers;
        if channel.join(channel.victim, Path::VerifiedJoin).await.is_some() {
            let newest = self.memory.lock().extremities[0];
            channel.announce(newest).await;
            tokio::time::sleep(VISIT.mul_f64(random.random())).await;
            let (key, parents) = (&channel.identity.key_for(channel.victim), vec![newest]);
            let leave = Forge { attacker: self, memory: &mut self.memory.lock(), key, random }
                .event(parents, Content::Leave, Clock::Present);
            channel.deliver(leave.filter(|_| leaves).as_slice(), Path::Send, random).await;
        }
        channel.identity.conduct.lock().presence =
            pick(&[Presence::Silent, Presence::Gone], random);
    }

    /// All of the attacker's names stop answering, for good.
    pub fn vanish(&self) {
        self.identities.iter().for_each(|it| it.conduct.lock().presence = Presence::Gone);
    }

    fn any_channel(&self, random: &mut Random) -> Channel<'_> {
        let identity = &self.identities[random.random_range(0..self.identities.len())];
        let victim = &self.target.victims[random.random_range(0..self.target.victims.len())];
        Channel { attacker: self, identity, victim }
    }
}

impl Channel<'_> {
    async fn play(&self, kind: Move, random: &mut Random, announce: &impl Fn(String)) {
        let Self { attacker, identity, victim } = *self;
        let say = |what: String| announce(format!("{} at {victim}: {what}", identity.name));
        attacker.diary().count(kind);
        match kind {
            Move::Join => {
                let path = pick(&[Path::SendJoin, Path::VerifiedJoin], random);
                let party = self.party_to_sign_for(random);
                say(format!("joins by {path:?}, with the key for {party}"));
                self.join(party, path).await;
            }
            Move::Forge => self.forge(random, &say).await,
            Move::Read => match random.random_range(0..9) {
                0 | 1 => drop(self.catch_up().await),
                2 | 3 => drop(self.pull().await),
                4 if identity.can_gossip => self.gossip(&[]).await,
                5 => drop(self.follow(random).await),
                _ => self.probe(random).await,
            },
            Move::ChangeKeys => {
                let policy = pick(&attacker.style.keys, random);
                say(format!("its keys are {policy:?}"));
                identity.change_keys(policy);
            }
            Move::ChangePresence => {
                use Presence::*;
                let presence = pick(&[Answers, Answers, Answers, Silent, Gone], random);
                say(format!("is {presence:?}"));
                identity.conduct.lock().presence = presence;
            }
            Move::ClaimToBeAhead => {
                say("claims to be ahead".into());
                identity.conduct.lock().claims_to_be_ahead = true;
                self.announce(EventId::from_bytes(random.random())).await;
            }
            Move::PoseAsSynapse => {
                let poses = random.random();
                say(format!("poses as Synapse: {poses}"));
                identity.conduct.lock().poses_as_synapse = poses;
            }
            Move::PoseAsNotary => {
                let poses = random.random();
                say(format!("poses as a notary: {poses}"));
                identity.conduct.lock().poses_as_notary = poses;
            }
        }
    }

    /// Makes a batch, and delivers it: now and then under another name, or to every victim.
    async fn forge(&self, random: &mut Random, say: &impl Fn(String)) {
        let (attacker, style) = (self.attacker, &self.attacker.style);
        let party = self.party_to_sign_for(random);
        let is_shut_out = self.catch_up().await.is_none();
        let other = self.find_accomplice(is_shut_out, random).await;
        let (recipe, events) = {
            let (memory, key) = (&mut *attacker.memory.lock(), &self.identity.key_for(party));
            let retaliates = style.retaliates
                && is_shut_out
                && other.is_some()
                && memory.own_join(&self.identity.name).is_some()
                && !std::mem::replace(&mut memory.has_retaliated, true);
            let made = memory.forged.len() - memory.spell_began;
            let recipe = match retaliates {
                true => style.retaliation(random),
                false => style.recipe(EVENTS_PER_SPELL.saturating_sub(made), random),
            };
            (recipe, Forge { attacker, memory, key, random }.batch(recipe))
        };
        let courier = other.unwrap_or(self.identity);
        let path = match pick(&style.paths, random) {
            _ if is_shut_out && random.random() => Path::Send,
            Path::Gossip if !courier.can_gossip => Path::Pull,
            path => path,
        };
        let to_all = random.random_bool(0.2);
        let last = events.last().map(|event| event.id().to_string()).unwrap_or_default();
        say(format!(
            "{recipe:?} up to {last}, with the key for {party}; {} delivers by {path:?}{}",
            courier.name,
            if to_all { " to all" } else { "" }
        ));
        attacker.diary().count(path);
        let victims = attacker.target.victims.iter().filter(|it| to_all || *it == self.victim);
        for victim in victims {
            Channel { attacker, identity: courier, victim }.deliver(&events, path, random).await;
        }
        // A name that was shut out looks whether that has changed.
        if is_shut_out {
            self.pull().await;
            self.join(party, Path::SendJoin).await;
        }
    }

    /// Another of the attacker's names that is to deliver. A name that is shut out mostly looks for one
    /// that is not.
    async fn find_accomplice(&self, is_shut_out: bool, random: &mut Random) -> Option<&Identity> {
        let others = self.attacker.identities.iter().filter(|it| it.name != self.identity.name);
        let mut others = Vec::from_iter(others);
        others.shuffle(random);
        if !is_shut_out || random.random_bool(0.3) {
            return others
                .pop()
                .filter(|_| random.random_bool(if is_shut_out { 0.5 } else { 0.15 }));
        }
        for identity in others {
            if (Channel { identity, ..*self }).catch_up().await.is_some() {
                return Some(identity);
            }
        }
        None
    }

    /// Mostly the victim. Otherwise it is any honest server, which may be the room's notary.
    fn party_to_sign_for(&self, random: &mut Random) -> &str {
        let other = self.attacker.any_channel(random).victim;
        if random.random_bool(0.6) { self.victim } else { other }
    }
}

/// All of `always`, and about half of `optional`. The list is never empty.
fn some_of<T: Copy>(optional: &[&[T]], always: &[T], random: &mut Random) -> Vec<T> {
    let optional = optional.concat();
    let mut chosen: Vec<T> = optional.iter().copied().filter(|_| random.random()).collect();
    chosen.extend(always);
    if chosen.is_empty() { optional } else { chosen }
}

pub fn pick<T: Copy>(choices: &[T], random: &mut Random) -> T {
    *choices.choose(random).expect("no list of choices is empty")
}
