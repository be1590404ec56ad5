//! Batches of hostile events. What they cite, what they say and how they hang together are drawn
//! one by one, so most combinations are attacks that nobody has thought of.

use rand::Rng;
use rand::seq::IndexedRandom;
use roomstate_event::{EventId, MAX_PREV_EVENTS, Pdu, SigningKey, Template};
use roomstate_federation::now_ms;
use serde_json::{Value, json};

use super::identity::false_key;
use super::memory::Memory;
use super::{Attacker, Random, Target};

const MEMBER: &str = "m.room.member";
const YEAR_MS: i64 = 365 * 24 * 60 * 60 * 1000;

/// How a batch is made.
#[derive(Clone, Copy, Debug)]
pub struct Recipe {
    pub parents: Parents,
    pub shape: Shape,
    pub size: usize,
    pub content: Content,
    pub clock: Clock,
}

/// What the first event of a batch builds on.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Parents {
    /// The room's forward extremities.
    Newest,
    /// Any honest event.
    Old,
    /// The sender's own join, where it is a member whatever has happened since.
    OwnJoin,
    /// The attacker's last event, which makes that fork heavier.
    OwnLast,
    /// The forward extremities and the oldest event that is known.
    NewestAndAncient,
    /// The forward extremities and one of the attacker's events, which may have been rejected.
    NewestAndForged,
    /// As many events as are allowed, from anywhere.
    Scattered,
    /// An event that does not exist.
    Missing,
    /// Nothing.
    Absent,
}

/// What the later events of a batch build on.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Shape {
    /// Each on the one before.
    Chain,
    /// All on the same parents.
    Siblings,
    /// Each on any two earlier ones.
    Tangle,
}

/// What the events say.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Content {
    Message,
    LargeMessage,
    Join,
    /// The join of another user of the same server.
    SecondUserJoin,
    Leave,
    /// An invite for another of the attacker's servers.
    Invite,
    /// Power levels that make the sender an administrator.
    PowerGrab,
    /// A ban of an honest user.
    Ban,
    /// A redaction of an honest event.
    Redaction,
    /// A message with no auth events.
    Unauthorised,
    /// A message in an honest user's name, under a key of the attacker's own.
    Impersonation,
}

/// Which time the events claim.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Clock {
    Present,
    /// Just after the parents.
    Backdated,
    Epoch,
    Future,
}

/// Makes events for one identity.
pub struct Forge<'a> {
    pub attacker: &'a Attacker,
    pub memory: &'a mut Memory,
    pub key: &'a SigningKey,
    pub random: &'a mut Random,
}

/// An event without its place in the room.
struct Draft {
    sender: String,
    event_type: &'static str,
    state_key: Option<String>,
    content: Value,
}

impl Forge<'_> {
    /// Signed events, ancestors first.
    pub fn batch(&mut self, recipe: Recipe) -> Vec<Pdu> {
        let (first_parents, mut events) = (self.parents(recipe.parents), Vec::<Pdu>::new());
        for _ in 0..recipe.size {
            let parents = match (recipe.shape, events.last()) {
                (Shape::Siblings, _) | (_, None) => first_parents.clone(),
                (Shape::Chain, Some(last)) => vec![last.id()],
                (Shape::Tangle, _) => events.choose_multiple(self.random, 2).map(Pdu::id).collect(),
            };
            events.extend(self.event(parents, recipe.content, recipe.clock));
        }
        events
    }

    /// One signed event, which the attacker remembers.
    pub fn event(&mut self, parents: Vec<EventId>, content: Content, clock: Clock) -> Option<Pdu> {
        let draft = self.draft(content);
        let event = self.place(draft, parents, content != Content::Unauthorised, clock)?;
        let event = match content {
            Content::Impersonation => event.sign(&false_key(event.origin(), self.key.key_id())),
            _ => event.sign(self.key),
        };
        self.memory.keep_forged(&event);
        Some(event)
    }

    /// The unsigned join of somebody else's user.
    pub fn join_template(&mut self, user: &str, parents: Parents) -> Option<Pdu> {
        let (state_key, content) = (Some(user.into()), json!({"membership": "join"}));
        let draft = Draft { sender: user.into(), event_type: MEMBER, state_key, content };
        let parents = self.parents(parents);
        self.place(draft, parents, true, Clock::Present)
    }

    fn parents(&mut self, kind: Parents) -> Vec<EventId> {
        let (memory, random) = (&*self.memory, &mut *self.random);
        let newest = memory.extremities.iter().copied().take(MAX_PREV_EVENTS - 1);
        let depth = |id: &&EventId| memory.get(id).map(Pdu::depth);
        let mut parents: Vec<EventId> = match kind {
            Parents::Newest => newest.collect(),
            Parents::Old => memory.learnt.choose(random).into_iter().copied().collect(),
            Parents::OwnJoin => Vec::from_iter(memory.own_join(self.key.server())),
            Parents::OwnLast => Vec::from_iter(memory.forged.last().copied()),
            Parents::NewestAndAncient => {
                newest.chain(memory.learnt.iter().min_by_key(depth).copied()).collect()
            }
            Parents::NewestAndForged => {
                newest.chain(memory.forged.choose(random).copied()).collect()
            }
            Parents::Scattered => [&memory.learnt, &memory.forged]
                .into_iter()
                .flat_map(|ids| ids.choose_multiple(random, MAX_PREV_EVENTS / 2))
                .copied()
                .collect(),
            Parents::Missing => vec![EventId::from_bytes(random.random())],
            Parents::Absent => return Vec::new(),
        };
        parents.sort_unstable();
        parents.dedup();
        if parents.is_empty() {
            // Even a stranger knows the create event of a version 12 room, whose ID names it.
            parents.extend(self.attacker.target.room_id.replacen('!', "$", 1).parse::<EventId>());
        }
        parents
    }

    fn draft(&mut self, content: Content) -> Draft {
        let (user, nonce) = (Attacker::user_of(self.key.server()), self.random.random::<u32>());
        let honest = self.memory.learnt.choose(self.random).and_then(|id| self.memory.get(id));
        let honest_user = honest.map_or("@nobody:example.org", Pdu::sender);
        let event = |sender: &str, event_type, state_key: Option<&str>, content| Draft {
            sender: sender.into(),
            event_type,
            state_key: state_key.map(Into::into),
            content,
        };
        let message = |sender: &str, body: String| {
            event(sender, "m.room.message", None, json!({"body": body}))
        };
        let member = |sender: &str, target: &str, membership: &str| {
            event(sender, MEMBER, Some(target), json!({"membership": membership, "nonce": nonce}))
        };
        match content {
            Content::Message | Content::Unauthorised => message(&user, nonce.to_string()),
            Content::LargeMessage => message(&user, format!("{nonce:010}").repeat(2000)),
            Content::Impersonation => message(honest_user, nonce.to_string()),
            Content::Join => member(&user, &user, "join"),
            Content::SecondUserJoin => {
                let second = format!("@sybil{}:{}", nonce % 8, self.key.server());
                member(&second, &second, "join")
            }
            Content::Leave => member(&user, &user, "leave"),
            Content::Invite => {
                let identities = &self.attacker.identities;
                let friend = &identities[nonce as usize % identities.len()].name;
                member(&user, &Attacker::user_of(friend), "invite")
            }
            Content::Ban => member(&user, honest_user, "ban"),
            Content::PowerGrab => {
                let levels = json!({"users": {&user: 100}, "nonce": nonce});
                event(&user, "m.room.power_levels", Some(""), levels)
            }
            Content::Redaction => {
                let content = json!({"redacts": honest.map(Pdu::id), "nonce": nonce});
                event(&user, "m.room.redaction", None, content)
            }
        }
    }

    fn place(
        &mut self,
        draft: Draft,
        prev_events: Vec<EventId>,
        cites_auth_events: bool,
        clock: Clock,
    ) -> Option<Pdu> {
        let Target { room_id, version, .. } = &self.attacker.target;
        let depth = self.memory.depth_after(&prev_events);
        let parents = prev_events.iter().filter_map(|id| self.memory.get(id));
        let origin_server_ts = match clock {
            Clock::Present => now_ms(),
            Clock::Backdated => parents.map(Pdu::origin_server_ts).max().unwrap_or(0) + 1,
            Clock::Epoch => 0,
            Clock::Future => now_ms() + YEAR_MS,
        };
        let template = Template {
            room_id: room_id.clone(),
            auth_events: if cites_auth_events { self.auth_events(&draft, depth) } else { vec![] },
            sender: draft.sender,
            event_type: draft.event_type.into(),
            state_key: draft.state_key,
            content: draft.content.to_string(),
            prev_events,
            depth,
            origin_server_ts,
        };
        template.build(*version).ok()
    }

    /// The auth events that the spec asks for, as far as the attacker knows them.
    fn auth_events(&self, draft: &Draft, depth: u64) -> Vec<EventId> {
        let mut wanted = vec![("m.room.power_levels", ""), (MEMBER, &*draft.sender)];
        if !self.attacker.target.version.room_id_is_create_id() {
            wanted.push(("m.room.create", ""));
        }
        if let Some(target) = draft.state_key.as_deref().filter(|_| draft.event_type == MEMBER) {
            wanted.extend((target != draft.sender).then_some((MEMBER, target)));
            if matches!(draft.content["membership"].as_str(), Some("join" | "invite")) {
                wanted.push(("m.room.join_rules", ""));
            }
        }
        wanted.iter().filter_map(|(kind, key)| self.memory.entry(kind, key, depth)).collect()
    }
}
