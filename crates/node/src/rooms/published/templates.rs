//! Join templates from the published present.
//!
//! The rules cannot tell apart two users of whom the room has never heard. So one template, made and
//! checked for a made-up stranger, serves all of them that the ACLs allow.

use std::collections::HashSet;
use std::hash::{BuildHasher, RandomState};
use std::sync::Arc;

use parking_lot::Mutex;
use roomstate_event::{Pdu, RoomVersion, Template, server_of};
use roomstate_federation::{now, now_ms};
use roomstate_protocol::Time;
use roomstate_protocol::join::KeptStatements;
use roomstate_room::Position;

use super::{Demand, Published};
use crate::rooms::present::acl;
use crate::rooms::{Draft, Joiner, LiveRoom};

#[derive(Default)]
pub(super) struct Requests {
    pub last: Option<(Joiner, Time)>,
    known: KnownServers,
}

/// The hashes of all servers whose users the room has heard of, or more. It only grows.
#[derive(Default)]
struct KnownServers {
    hasher: RandomState,
    hashes: HashSet<u64>,
    end: Option<Position>,
}

pub(super) struct Templates {
    requests: Arc<Mutex<Requests>>,
    kept: Arc<Mutex<KeptStatements>>,
    joiner: Joiner,
    version: RoomVersion,
    acls: Arc<[(Position, String)]>,
    shared: Template,
    /// The size of the state before it.
    entries: u64,
}

/// Says that a job has made a template, so that the next may need none.
pub(crate) fn note_template(room: &mut LiveRoom, joiner: Joiner) {
    if joiner != Joiner::Trusting {
        room.slot::<Demand>().0.requests.lock().last = Some((joiner, now().time));
    }
}

/// The witnesses' statements that the room keeps for its templates.
pub(crate) fn kept_statements(room: &mut LiveRoom) -> Arc<Mutex<KeptStatements>> {
    Arc::clone(room.slot().0)
}

impl Templates {
    /// There are none if a stranger may not join, if a template takes a large merge, or if each
    /// needs parents of its own.
    pub fn of(room: &mut LiveRoom, joiner: Joiner, requests: Arc<Mutex<Requests>>) -> Option<Self> {
        let stranger = Draft {
            condition: crate::Condition::RulesAlone,
            sender: format!("@_:{:032x}.invalid", rand::random::<u128>()),
            event_type: "m.room.member".into(),
            state_key: None,
            content: r#"{"membership":"join"}"#.into(),
        };
        let stranger = Draft { state_key: Some(stranger.sender.clone()), ..stranger };
        room.present().may_share_template().then_some(())?;
        let parents = room.present().parents_for_template(joiner).ok()?;
        room.is_large_merge(&parents).ok().filter(|is_large| !is_large)?;
        let entries = room.state_after(&parents).map(|state| room.entries(state)).ok()?;
        let join = room.present().draft_on(parents, stranger.clone()).ok()?;
        let shared = Template {
            room_id: join.room_id().into(),
            event_type: stranger.event_type,
            content: stranger.content,
            prev_events: join.prev_events().into(),
            auth_events: join.auth_events().into(),
            depth: join.depth(),
            ..Template::default()
        };
        requests.lock().known.catch_up(room);
        let (acls, kept) = (room.present().acls().ok()?, kept_statements(room));
        Some(Self { requests, kept, joiner, version: room.version(), acls, shared, entries })
    }
}

impl KnownServers {
    fn catch_up(&mut self, room: &mut LiveRoom) {
        let hash = |server: &str| self.hasher.hash_one(server);
        match self.end.replace(room.end()) {
            None => self.hashes.extend(room.servers_heard_of().map(hash)),
            Some(start) => {
                let keys = start.until(room.end()).filter_map(|it| room.key_at(it));
                self.hashes.extend(keys.filter_map(|(_, user)| server_of(user)).map(hash));
            }
        }
    }

    fn may_have(&self, server: &str) -> bool {
        self.hashes.contains(&self.hasher.hash_one(server))
    }
}

impl Published {
    /// How many entries the state before a template has.
    pub fn entries(&self) -> Option<u64> {
        Some(self.templates.as_ref()?.entries)
    }

    /// The unsigned join of a user, if its server is new to the room and may join.
    pub fn template(&self, joiner: Joiner, user: &str) -> Option<Pdu> {
        let templates = self.templates.as_ref().filter(|it| it.joiner == joiner)?;
        let server = server_of(user)?;
        templates.acls.iter().all(|(_, content)| acl::allows(content, server)).then_some(())?;
        {
            let mut requests = templates.requests.lock();
            (!requests.known.may_have(server)).then_some(())?;
            requests.last = Some((joiner, now().time));
        }
        let template = Template {
            sender: user.into(),
            state_key: Some(user.into()),
            origin_server_ts: now_ms(),
            ..templates.shared.clone()
        };
        template.build_for_sending(templates.version).ok()
    }

    /// The room's [kept statements](kept_statements), if it has published templates.
    pub fn kept_statements(&self) -> Option<&Mutex<KeptStatements>> {
        Some(&self.templates.as_ref()?.kept)
    }
}
