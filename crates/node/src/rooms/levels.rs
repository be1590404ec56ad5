//! What a room's power levels let a user do.

use std::collections::{HashMap, HashSet};

use roomstate_event::{Pdu, RoomVersion, json};
use roomstate_room::{Position, Power, Reach, Room, RoomError};
use roomstate_store::Database;

const DEFAULT_BAN_LEVEL: i64 = 50;
const DEFAULT_REDACT_LEVEL: i64 = 50;
const DEFAULT_STATE_LEVEL: i64 = 50;

/// A room's power levels, if it has any.
pub(crate) struct Levels<'a, Content = Pdu> {
    pub levels: Option<&'a Content>,
    pub create: &'a Content,
}

/// The content of the power levels or of the create event.
pub(crate) trait Readable {
    fn version(&self) -> RoomVersion;
    /// The JSON of a field.
    fn named(&self, name: &str) -> Option<&str>;
    /// The JSON of an entry of `users` or `events`.
    fn listed(&self, list: &str, name: &str) -> Option<&str>;
    fn is_created_by(&self, user: &str) -> bool;
}

impl Readable for Pdu {
    fn version(&self) -> RoomVersion {
        self.version()
    }

    fn named(&self, name: &str) -> Option<&str> {
        json::get(self.content(), name)
    }

    fn listed(&self, list: &str, name: &str) -> Option<&str> {
        json::get(self.named(list)?, name)
    }

    fn is_created_by(&self, user: &str) -> bool {
        creators(self).iter().any(|creator| creator == user)
    }
}

/// Such a content, searched once for many questions.
pub(crate) struct Indexed {
    version: RoomVersion,
    /// By list and name. The other fields are in the list "".
    fields: HashMap<&'static str, HashMap<String, String>>,
    creators: HashSet<String>,
}

impl From<&Pdu> for Indexed {
    fn from(event: &Pdu) -> Self {
        let index = |list: &'static str| {
            let object = if list.is_empty() { Some(event.content()) } else { event.named(list) };
            let members =
                object.filter(|it| it.starts_with('{')).into_iter().flat_map(json::members);
            (list, members.map(|(name, value)| (name.into(), value.into())).collect())
        };
        let creators = event.is_create().then(|| creators(event)).into_iter().flatten().collect();
        Self {
            version: event.version(),
            fields: ["", "users", "events"].map(index).into(),
            creators,
        }
    }
}

impl Readable for Indexed {
    fn version(&self) -> RoomVersion {
        self.version
    }

    fn named(&self, name: &str) -> Option<&str> {
        self.listed("", name)
    }

    fn listed(&self, list: &str, name: &str) -> Option<&str> {
        self.fields.get(list)?.get(name).map(String::as_str)
    }

    fn is_created_by(&self, user: &str) -> bool {
        self.creators.contains(user)
    }
}

impl<Content: Readable> Levels<'_, Content> {
    /// Whether a joined user may send a message of this type.
    pub fn lets_send(&self, user: &str, event_type: &str) -> bool {
        let needed = self.listed("events", event_type).or(self.named("events_default"));
        self.has(user, needed.unwrap_or(0.into()))
    }

    /// How far the redactions of a joined user reach.
    pub fn reach(&self, user: &str) -> Reach {
        if !self.lets_send(user, "m.room.redaction") {
            Reach::Nobody
        } else if !self.has(user, self.named("redact").unwrap_or(DEFAULT_REDACT_LEVEL.into())) {
            Reach::OwnServer
        } else {
            Reach::Anybody
        }
    }

    /// Whether a joined user may ban `target`.
    pub fn lets_ban(&self, user: &str, target: &str) -> bool {
        self.has(user, self.named("ban").unwrap_or(DEFAULT_BAN_LEVEL.into()))
            && self.outranks(user, target)
    }

    /// Whether a joined user may kick `target`.
    pub fn lets_kick(&self, user: &str, target: &str) -> bool {
        self.has(user, self.named("kick").unwrap_or(DEFAULT_BAN_LEVEL.into()))
            && self.outranks(user, target)
    }

    /// Whether a user has more power than `other`.
    pub fn outranks(&self, user: &str, other: &str) -> bool {
        !self.outranks_levels(other)
            && (self.outranks_levels(user) || !self.has(other, self.level_of(user)))
    }

    /// Whether a joined user may send a state event of this type.
    pub fn lets_set(&self, user: &str, event_type: &str) -> bool {
        let needed = self.listed("events", event_type).or(self.named("state_default"));
        self.levels.is_none() || self.has(user, needed.unwrap_or(DEFAULT_STATE_LEVEL.into()))
    }

    /// Whether a joined user may ban or kick, or set power levels, join rules or an ACL.
    pub fn lets_restrict(&self, user: &str) -> bool {
        let may_remove = |how| self.has(user, self.named(how).unwrap_or(DEFAULT_BAN_LEVEL.into()));
        let settings = ["m.room.power_levels", "m.room.join_rules", "m.room.server_acl"];
        ["ban", "kick"].into_iter().any(may_remove)
            || settings.iter().any(|it| self.lets_set(user, it))
    }

    /// Whether a joined user stands above moderators: it may set the power levels or the ACL, or has more than a ban takes.
    pub fn lets_demote(&self, user: &str) -> bool {
        self.level_of(user) > self.named("ban").unwrap_or(DEFAULT_BAN_LEVEL.into())
            || ["m.room.power_levels", "m.room.server_acl"].iter().any(|it| self.lets_set(user, it))
    }

    pub(super) fn has(&self, user: &str, level: Power) -> bool {
        self.level_of(user) >= level || self.outranks_levels(user)
    }

    pub(super) fn level_of(&self, user: &str) -> Power {
        self.listed("users", user).or(self.named("users_default")).unwrap_or(0.into())
    }

    /// Whether a user is above all power levels, so that nobody can remove it.
    pub fn outranks_levels(&self, user: &str) -> bool {
        (self.levels.is_none() || self.create.version().privileged_creators())
            && self.create.is_created_by(user)
    }

    pub(super) fn named(&self, name: &str) -> Option<Power> {
        Power::read(self.levels?.named(name)?, self.create.version())
    }

    fn listed(&self, list: &str, name: &str) -> Option<Power> {
        Power::read(self.levels?.listed(list, name)?, self.create.version())
    }
}

/// Whether a user has been given a power of its own. Without `levels`, that is whether it is a creator.
pub fn is_privileged(create: &Pdu, levels: Option<&Pdu>, user: &str) -> bool {
    let levels = Levels { levels, create };
    // An entry outlasts a raised default.
    let usual = levels.named("users_default").unwrap_or(0.into()).min(0.into());
    levels.outranks_levels(user) || levels.listed("users", user).is_some_and(|it| it > usual)
}

impl Levels<'_> {
    /// Whether a user may set what a redaction takes from these levels. Synapse judges that as a change.
    pub fn lets_restore(&self, user: &str) -> bool {
        let (content, version) = (self.levels.map_or("{}", Pdu::content), self.create.version());
        let notifications = json::get(content, "notifications").filter(|it| it.starts_with('{'));
        let lost = notifications.into_iter().flat_map(json::members).map(|it| it.1);
        let lost =
            lost.chain(json::get(content, "invite").filter(|_| !version.updated_redaction()));
        lost.filter_map(|it| Power::read(it, version)).all(|level| self.has(user, level))
    }
}

/// How far a user's redactions reach under the power levels that an event cites.
pub(super) fn cited_reach(
    room: &mut Room<Database>,
    event: Position,
    user: &str,
) -> Result<Reach, RoomError> {
    let levels = room.cited_at(event, ("m.room.power_levels", ""));
    let levels = levels.map(|it| room.event_at(it)).transpose()?;
    Ok(Levels { levels: levels.as_ref(), create: &room.event_at(Position::FIRST)? }.reach(user))
}

/// Who made the room, and in version 12 whoever shares that rank.
pub(crate) fn creators(create: &Pdu) -> Vec<String> {
    let more = json::get(create.content(), "additional_creators");
    let more = more.filter(|_| create.version().privileged_creators());
    let more = more.into_iter().flat_map(json::elements).filter_map(json::string);
    [create.sender().into()].into_iter().chain(more.map(Into::into)).collect()
}
