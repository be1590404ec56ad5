//! Writes events down as drafts: everything but their hashes and signatures.

use std::collections::BTreeMap;

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use smallvec::SmallVec;

use super::population::{Servers, localpart};
use super::recipe::Recipe;
use super::timeline::{Line, MAX_LAG, Member, Membership, Power, Timeline, User, View};

/// How many parents a server gives an event at most, as Synapse does.
pub const MAX_PARENTS: usize = 10;

/// An event that refers to others by their lines.
pub struct Draft {
    pub sender: User,
    pub subject: Subject,
    pub content: String,
    pub prev_events: SmallVec<[Line; 2]>,
    pub auth_events: SmallVec<[Line; 4]>,
    pub origin_server_ts: i64,
    pub depth: u64,
}

/// An event's type and state key.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Subject {
    Message,
    /// State of this type with an empty state key.
    Room(&'static str),
    Member(User, Membership),
}

/// Something that a user does.
pub struct Act {
    pub sender: User,
    pub subject: Subject,
    pub content: String,
    /// The new staff, if this changes the power levels.
    pub staff: Option<BTreeMap<User, i64>>,
}

impl Act {
    pub fn new(sender: User, subject: Subject, content: String) -> Self {
        Self { sender, subject, content, staff: None }
    }
}

/// The drafts of a room, and the users who appear in them.
pub struct Script<'a> {
    pub recipe: &'a Recipe,
    pub servers: &'a Servers,
    pub random: ChaCha8Rng,
    pub drafts: Vec<Draft>,
    pub state_events: usize,
    /// Each user's server.
    pub homes: Vec<usize>,
    clocks: Vec<ServerClock>,
    join_rules: Option<Line>,
}

struct ServerClock {
    skew_ms: i64,
    last_ts: i64,
    last_line: Line,
}

impl<'a> Script<'a> {
    pub fn new(recipe: &'a Recipe, servers: &'a Servers) -> Self {
        let mut random = ChaCha8Rng::seed_from_u64(recipe.seed);
        let clocks = (0..recipe.servers)
            .map(|_| {
                let worst_ms = if random.random_ratio(1, 50) { 300_000 } else { 200 };
                let skew_ms = random.random_range(-worst_ms..worst_ms);
                ServerClock { skew_ms, last_ts: 0, last_line: 0 }
            })
            .collect();
        Self {
            recipe,
            servers,
            random,
            drafts: Vec::new(),
            state_events: 0,
            homes: Vec::new(),
            clocks,
            join_rules: None,
        }
    }

    /// Registers a new user at `server`.
    pub fn new_user(&mut self, server: usize) -> User {
        self.homes.push(server);
        self.homes.len() - 1
    }

    pub fn user_id(&self, user: User) -> String {
        format!("@{}:{}", localpart(user), self.servers.name(self.homes[user]))
    }

    /// Sends `act` from a server that may not yet have heard of the last few events.
    pub fn send(&mut self, timeline: &mut Timeline, act: Act) {
        let lag = match self.random.random_range(0..100) {
            0..70 => 0,
            70..88 => 1,
            88..98 => self.random.random_range(2..6),
            _ => self.random.random_range(6..MAX_LAG),
        };
        let view = timeline.view(lag, self.needs(timeline, &act)).clone();
        self.send_from(timeline, act, &view);
    }

    /// The last event that a server must have seen to send `act`.
    pub fn needs(&self, timeline: &Timeline, act: &Act) -> Line {
        let own = self.clocks[self.homes[act.sender]].last_line;
        let power = timeline.now().power.as_ref().map(|power| power.line);
        let (target, power) = match act.subject {
            Subject::Member(user, _) if user != act.sender => (timeline.member(user).line, power),
            Subject::Room(_) => (None, power),
            Subject::Member(..) | Subject::Message => (None, None),
        };
        timeline.member(act.sender).line.max(target).max(power).unwrap_or(0).max(own)
    }

    /// Sends `act` from a server that knows `view`, and returns what that server knows afterwards.
    pub fn send_from(&mut self, timeline: &mut Timeline, act: Act, view: &View) -> View {
        let line = self.drafts.len();
        let prev_events: SmallVec<[Line; 2]> =
            view.heads.iter().rev().take(MAX_PARENTS).copied().collect();
        let auth_events = self.auth_events(timeline, &act, view);
        let depth =
            prev_events.iter().map(|&parent| self.drafts[parent].depth).max().unwrap_or(0) + 1;
        let longest_pause_ms = if self.random.random_ratio(1, 20) { 30_000 } else { 400 };
        let elapsed_ms = self.random.random_range(1..longest_pause_ms);
        let clock = &mut self.clocks[self.homes[act.sender]];
        let origin_server_ts = (view.clock_ms + elapsed_ms + clock.skew_ms).max(clock.last_ts + 1);
        (clock.last_ts, clock.last_line) = (origin_server_ts, line);

        let Act { sender, subject, content, staff } = act;
        timeline.advance(line, &prev_events, elapsed_ms);
        if let Some(staff) = staff {
            timeline.set_power(Power { line, origin_server_ts, staff });
        }
        match subject {
            Subject::Member(user, membership) => self.record(timeline, user, membership, line),
            Subject::Room("m.room.join_rules") => self.join_rules = Some(line),
            Subject::Room(_) | Subject::Message => {}
        }
        self.state_events += usize::from(subject != Subject::Message);
        self.drafts.push(Draft {
            sender,
            subject,
            content,
            prev_events,
            auth_events,
            origin_server_ts,
            depth,
        });
        View {
            last: line,
            heads: [line][..].into(),
            power: view.power.clone(),
            clock_ms: view.clock_ms + elapsed_ms,
        }
    }

    /// Whether `user` has a server in this part of the federation.
    pub fn is_local(&self, timeline: &Timeline, user: User) -> bool {
        timeline.side.is_none_or(|side| side == Servers::side(self.homes[user]))
    }

    fn record(&self, timeline: &mut Timeline, user: User, membership: Membership, line: Line) {
        let is_local = self.is_local(timeline, user);
        if is_local && timeline.member(user).membership == Membership::Stranger {
            timeline.locals.push(user);
        }
        match membership {
            Membership::Left if is_local => timeline.departed.push(user),
            Membership::Invited if is_local => timeline.invited.push(user),
            Membership::Banned => timeline.banned.push(user),
            _ => {}
        }
        timeline.set_member(user, Member { membership, line: Some(line) });
    }

    /// The spec's selection of auth events.
    fn auth_events(&self, timeline: &Timeline, act: &Act, view: &View) -> SmallVec<[Line; 4]> {
        let mut auth_events = SmallVec::new();
        if !self.recipe.version.room_id_is_create_id() && !self.drafts.is_empty() {
            auth_events.push(0);
        }
        auth_events.extend(view.power.as_ref().map(|power| power.line));
        auth_events.extend(timeline.member(act.sender).line);
        if let Subject::Member(target, membership) = act.subject {
            if target != act.sender {
                auth_events.extend(timeline.member(target).line);
            }
            if matches!(membership, Membership::Joined | Membership::Invited) {
                auth_events.extend(self.join_rules);
            }
        }
        auth_events
    }
}
