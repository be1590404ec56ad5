//! Everyday life in a big public room: who does what next.

use std::collections::BTreeMap;

use rand::Rng;
use rand::seq::IndexedRandom;

use super::content;
use super::population::Servers;
use super::script::{Act, Script, Subject};
use super::timeline::{MAX_LAG, Membership, Timeline, User};

pub const CREATOR: User = 0;
/// One administrator for each side of the partition.
pub const ADMINS: [User; 2] = [1, 2];
/// The user who makes the recipe's `busy_user_changes`.
pub const BUSY_USER: User = 3;
/// The users above. Nobody picks them at random, so they are always there when needed.
pub const FOUNDERS: usize = 4;

const MAX_STAFF: usize = 200;

/// A script, and how much of the recipe it still owes.
pub struct Life<'a> {
    pub script: Script<'a>,
    power_changes_left: usize,
    busy_user_changes_left: usize,
}

impl<'a> Life<'a> {
    pub fn new(script: Script<'a>) -> Self {
        Self {
            power_changes_left: script.recipe.power_changes,
            busy_user_changes_left: script.recipe.busy_user_changes,
            script,
        }
    }

    /// Lets life go on for `state_events` more state events.
    pub fn pass(&mut self, timeline: &mut Timeline, state_events: usize) {
        let end = self.script.state_events + state_events;
        while self.script.state_events < end {
            if self.script.random.random_ratio(1, 200) {
                self.delayed_branch(timeline);
            } else if let Some(act) = self.next_act(timeline) {
                self.script.send(timeline, act);
            }
        }
    }

    /// `None` if the dice chose something that cannot be done just now.
    fn next_act(&mut self, timeline: &mut Timeline) -> Option<Act> {
        let recipe = self.script.recipe;
        if self.script.random.random_ratio(1, 11) {
            return Some(self.message(timeline));
        }
        // Each quota is spread evenly over the state events that remain.
        let remaining = recipe.state_events.saturating_sub(self.script.state_events).max(1);
        let roll = self.script.random.random_range(0..remaining);
        let newcomers_left = (recipe.members * 21 / 20).saturating_sub(self.script.homes.len());
        if roll < self.power_changes_left {
            self.power_changes_left -= 1;
            Some(self.power_change(timeline))
        } else if roll < self.power_changes_left + self.busy_user_changes_left {
            self.busy_user_changes_left -= 1;
            let leaves = timeline.is_joined(BUSY_USER) && self.script.random.random();
            Some(if leaves { Self::leave(BUSY_USER) } else { self.join(BUSY_USER) })
        } else if roll < self.power_changes_left + self.busy_user_changes_left + newcomers_left {
            Some(self.arrival(timeline))
        } else if recipe.invite_chain {
            let user = self.active_user(timeline);
            timeline.is_joined(user).then(|| self.join(user))
        } else {
            self.change(timeline)
        }
    }

    /// A new user joins or is invited.
    fn arrival(&mut self, timeline: &mut Timeline) -> Act {
        let invite = |from, to| {
            Act::new(from, Subject::Member(to, Membership::Invited), content::membership("invite"))
        };
        let user = self.newcomer(timeline);
        if self.script.recipe.invite_chain {
            self.script.send(timeline, invite(user - 1, user));
        } else if self.script.random.random_ratio(1, 25) {
            return invite(self.joined_user(timeline), user);
        }
        self.join(user)
    }

    /// Something happens to a user who has been here before.
    fn change(&mut self, timeline: &mut Timeline) -> Option<Act> {
        let random = &mut self.script.random;
        // Moderators are busier while the room is in turmoil.
        let moderation = if timeline.side.is_some() { 50 } else { 15 };
        let too_many_left =
            timeline.departed.len() + timeline.banned.len() > timeline.locals.len() / 22;
        match random.random_range(0..1000) {
            0 => {
                let (event_type, content) = content::decoration(random);
                Some(Act::new(self.moderator(timeline), Subject::Room(event_type), content))
            }
            roll if roll <= moderation => self.moderation(timeline),
            100..130 => {
                let user = take(&mut timeline.invited, random)?;
                (timeline.member(user).membership == Membership::Invited).then(|| self.join(user))
            }
            500.. if too_many_left => {
                let user = take(&mut timeline.departed, random)?;
                (timeline.member(user).membership == Membership::Left).then(|| self.join(user))
            }
            roll => {
                let user = self.active_user(timeline);
                let leaves = roll % 3 == 0 && !timeline.staff().contains_key(&user);
                match timeline.member(user).membership {
                    Membership::Joined if leaves => Some(Self::leave(user)),
                    Membership::Joined => Some(self.join(user)),
                    Membership::Left => {
                        // The busiest users come straight back, so they are near the end.
                        let at = timeline.departed.iter().rposition(|&other| other == user)?;
                        timeline.departed.swap_remove(at);
                        Some(self.join(user))
                    }
                    _ => None,
                }
            }
        }
    }

    /// A ban, kick or pardon.
    pub fn moderation(&mut self, timeline: &mut Timeline) -> Option<Act> {
        let moderator = self.moderator(timeline);
        let Script { random, homes, drafts, recipe, .. } = &mut self.script;
        if random.random_ratio(15, 100) {
            let pardoned = Subject::Member(take(&mut timeline.banned, random)?, Membership::Left);
            return Some(Act::new(moderator, pardoned, content::membership("leave")));
        }
        let target = match random.random_range(0..3) {
            // A spammer who has just arrived.
            0 => homes.len() - 1 - random.random_range(0..homes.len().min(30)),
            // Someone who has spoken lately, perhaps on the other side.
            1 if timeline.side.is_some() => {
                drafts[drafts.len().saturating_sub(recipe.conflicts)..].choose(random)?.sender
            }
            _ => random.random_range(0..homes.len()),
        };
        if target < FOUNDERS
            || !timeline.is_joined(target)
            || timeline.staff().contains_key(&target)
        {
            return None;
        }
        let (membership, name) =
            if random.random() { (Membership::Banned, "ban") } else { (Membership::Left, "leave") };
        Some(Act::new(
            moderator,
            Subject::Member(target, membership),
            content::sanction(random, name),
        ))
    }

    /// An administrator promotes or demotes someone.
    pub fn power_change(&mut self, timeline: &Timeline) -> Act {
        let mut staff = timeline.staff().clone();
        let candidate = self.joined_user(timeline);
        let random = &mut self.script.random;
        let room_for = (timeline.locals.len() / 20).clamp(8, MAX_STAFF);
        let appointed: Vec<User> = staff.range(FOUNDERS..).map(|(&user, _)| user).collect();
        if staff.len() >= room_for || random.random_ratio(1, 4) {
            appointed.choose(random).and_then(|user| staff.remove(user));
        } else if candidate >= FOUNDERS {
            staff.insert(candidate, if random.random_ratio(2, 3) { 50 } else { 10 });
        }
        let admin = ADMINS[timeline.side.unwrap_or_else(|| random.random_range(0..2))];
        self.power_levels(admin, staff)
    }

    pub fn power_levels(&mut self, sender: User, staff: BTreeMap<User, i64>) -> Act {
        // From room version 12 on, creators outrank everyone and must not be listed.
        let listed =
            |user: User| user != CREATOR || !self.script.recipe.version.privileged_creators();
        let users = staff.iter().filter(|&(&user, _)| listed(user));
        let users = users.map(|(&user, &level)| (self.script.user_id(user), level)).collect();
        let redact = if self.script.random.random_ratio(1, 10) { 10 } else { 50 };
        let content = content::power_levels(&users, redact);
        Act {
            staff: Some(staff),
            ..Act::new(sender, Subject::Room("m.room.power_levels"), content)
        }
    }

    /// One server is cut off for a moment, and its few events reach the others late.
    fn delayed_branch(&mut self, timeline: &mut Timeline) {
        let user = self.joined_user(timeline);
        if user < FOUNDERS {
            return;
        }
        let mut act = self.join(user);
        let lag = self.script.random.random_range(1..MAX_LAG);
        let mut view = timeline.view(lag, self.script.needs(timeline, &act)).clone();
        for _ in 0..self.script.random.random_range(2..7) {
            view = self.script.send_from(timeline, act, &view);
            act = if self.script.recipe.invite_chain || self.script.random.random() {
                Act::new(user, Subject::Message, content::message(&mut self.script.random))
            } else {
                let neighbour = self.script.new_user(self.script.homes[user]);
                self.join(neighbour)
            };
        }
    }

    pub fn message(&mut self, timeline: &Timeline) -> Act {
        let sender = self.joined_user(timeline);
        Act::new(sender, Subject::Message, content::message(&mut self.script.random))
    }

    /// A join, or a change of profile.
    pub fn join(&mut self, user: User) -> Act {
        let Script { random, servers, homes, .. } = &mut self.script;
        let content = content::join(random, servers.name(homes[user]));
        Act::new(user, Subject::Member(user, Membership::Joined), content)
    }

    fn leave(user: User) -> Act {
        Act::new(user, Subject::Member(user, Membership::Left), content::membership("leave"))
    }

    pub fn newcomer(&mut self, timeline: &Timeline) -> User {
        loop {
            let server = self.script.servers.pick(&mut self.script.random);
            if timeline.side.is_none_or(|side| side == Servers::side(server)) {
                return self.script.new_user(server);
            }
        }
    }

    /// A local user, joined or not. The busiest hundredth are picked a sixth of the time.
    fn active_user(&mut self, timeline: &Timeline) -> User {
        // Unlike `powf`, these operations give the same bits on every machine.
        let uniform: f64 = self.script.random.random();
        let rank = uniform * uniform * uniform.sqrt() * timeline.locals.len() as f64;
        let mut others = timeline.locals[rank as usize..].iter().copied();
        others.find(|&user| user >= FOUNDERS).unwrap_or(ADMINS[timeline.side.unwrap_or(0)])
    }

    pub fn joined_user(&mut self, timeline: &Timeline) -> User {
        let mut candidates = (0..8).map(|_| self.active_user(timeline));
        candidates
            .find(|&user| timeline.is_joined(user))
            .unwrap_or(ADMINS[timeline.side.unwrap_or(0)])
    }

    fn moderator(&mut self, timeline: &Timeline) -> User {
        let on_duty = |&(&user, &level): &(&User, &i64)| {
            level >= 50 && timeline.is_joined(user) && self.script.is_local(timeline, user)
        };
        let moderators: Vec<User> =
            timeline.staff().iter().filter(on_duty).map(|(&user, _)| user).collect();
        *moderators.choose(&mut self.script.random).expect("each side has an administrator")
    }
}

/// Removes a random user from `users`.
fn take(users: &mut Vec<User>, random: &mut impl Rng) -> Option<User> {
    (!users.is_empty()).then(|| users.swap_remove(random.random_range(0..users.len())))
}
