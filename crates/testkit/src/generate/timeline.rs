//! The generator's own light model of one connected part of the federation.
//!
//! It resolves nothing. A server sees all events up to some recent one, which always includes
//! those that its new event depends on. So concurrent events touch different entries, and the
//! latest event for each entry is what resolution will nearly always choose.

use std::collections::{BTreeMap, VecDeque};
use std::rc::Rc;

use smallvec::SmallVec;

/// An event, by its line in the generated room.
pub type Line = usize;
/// A user, by the order of appearance.
pub type User = usize;

/// The furthest that a server falls behind in everyday life, in events.
pub const MAX_LAG: usize = 48;

#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub enum Membership {
    #[default]
    Stranger,
    Invited,
    Joined,
    Left,
    Banned,
    /// Both sides of a partition may have had a say. The model does not know the outcome, so
    /// the user is left alone from then on.
    Disputed,
}

#[derive(Clone, Copy, Default)]
pub struct Member {
    pub membership: Membership,
    /// The user's latest membership event.
    pub line: Option<Line>,
}

/// One power-levels event.
pub struct Power {
    pub line: Line,
    pub origin_server_ts: i64,
    pub staff: BTreeMap<User, i64>,
}

/// What a server knows that has received every event up to `last`.
#[derive(Clone, Default)]
pub struct View {
    pub last: Line,
    pub heads: SmallVec<[Line; 4]>,
    pub power: Option<Rc<Power>>,
    pub clock_ms: i64,
}

#[derive(Clone)]
pub struct Timeline {
    /// The side of the partition, or `None` for the whole federation.
    pub side: Option<usize>,
    /// Who can send events here, oldest first.
    pub locals: Vec<User>,
    /// Who has left and may come back.
    pub departed: Vec<User>,
    /// Who is banned and may be pardoned.
    pub banned: Vec<User>,
    /// Who is invited and may accept.
    pub invited: Vec<User>,
    members: Vec<Member>,
    /// The latest first.
    views: VecDeque<View>,
}

impl Timeline {
    pub fn new(clock_ms: i64) -> Self {
        Self {
            side: None,
            locals: Vec::new(),
            departed: Vec::new(),
            banned: Vec::new(),
            invited: Vec::new(),
            members: Vec::new(),
            views: VecDeque::from([View { clock_ms, ..View::default() }]),
        }
    }

    pub fn member(&self, user: User) -> Member {
        self.members.get(user).copied().unwrap_or_default()
    }

    pub fn is_joined(&self, user: User) -> bool {
        self.member(user).membership == Membership::Joined
    }

    pub fn set_member(&mut self, user: User, member: Member) {
        if self.members.len() <= user {
            self.members.resize(user + 1, Member::default());
        }
        self.members[user] = member;
    }

    pub fn now(&self) -> &View {
        &self.views[0]
    }

    /// The view of `lag` events ago, or the first one after that which includes `needed`.
    pub fn view(&self, lag: usize, needed: Line) -> &View {
        let recent = self.views.iter().take(lag + 1);
        recent.take_while(|view| view.last >= needed).last().unwrap_or(self.now())
    }

    /// Everyone above level 0.
    pub fn staff(&self) -> &BTreeMap<User, i64> {
        static NOBODY: BTreeMap<User, i64> = BTreeMap::new();
        self.now().power.as_ref().map_or(&NOBODY, |power| &power.staff)
    }

    /// Adds the event at `line`.
    pub fn advance(&mut self, line: Line, prev_events: &[Line], elapsed_ms: i64) {
        let mut view = self.now().clone();
        view.heads.retain(|head| !prev_events.contains(head));
        view.heads.push(line);
        view.last = line;
        view.clock_ms += elapsed_ms;
        self.views.truncate(MAX_LAG);
        self.views.push_front(view);
    }

    /// Notes that the event just added has changed the power levels.
    pub fn set_power(&mut self, power: Power) {
        self.views[0].power = Some(Rc::new(power));
    }

    /// Brings every server up to date: no later event branches off before now.
    pub fn settle(&mut self) {
        self.views.truncate(1);
    }

    /// The part of this timeline that is on `side`.
    pub fn split(&self, side: usize, side_of: impl Fn(User) -> usize) -> Self {
        let mut part = Self { side: Some(side), ..self.clone() };
        for users in [&mut part.locals, &mut part.departed, &mut part.invited] {
            users.retain(|&user| side_of(user) == side);
        }
        part
    }

    /// The two sides together again. `is_own` tells whether an event was sent by the user it is about.
    pub fn reunite(sides: [&Self; 2], is_own: impl Fn(Line) -> bool) -> Self {
        let mut whole = Self::new(0);
        whole.views[0] = View::union(sides[0].now(), sides[1].now());
        for user in 0..sides[0].members.len().max(sides[1].members.len()) {
            let [a, b] = sides.map(|side| side.member(user));
            let mut member = if a.line > b.line { a } else { b };
            if a.line != b.line && !(a.line.is_none_or(&is_own) && b.line.is_none_or(&is_own)) {
                member.membership = Membership::Disputed;
            }
            whole.set_member(user, member);
            whole.locals.push(user);
            if member.membership == Membership::Left {
                whole.departed.push(user);
            }
        }
        whole
    }
}

impl View {
    /// What a server knows that has received both views.
    ///
    /// Each side's power levels come from one administrator, and those two are equals. So the
    /// later event wins.
    pub fn union(a: &Self, b: &Self) -> Self {
        let powers = a.power.iter().chain(&b.power);
        Self {
            last: a.last.max(b.last),
            heads: a.heads.iter().chain(&b.heads).copied().collect(),
            power: powers.max_by_key(|power| power.origin_server_ts).cloned(),
            clock_ms: a.clock_ms.max(b.clock_ms),
        }
    }
}
