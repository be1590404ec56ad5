//! Which entries a removal puts at risk, and what is sent in their place.

use std::collections::BTreeSet;

use roomstate_certificate::At;
use roomstate_event::{Pdu, json};
use roomstate_room::SERVER_ACL;

use super::view::{Key, LEVELS, RoomView, State};
use crate::author::draft_of;
use crate::rooms::{Levels, membership_of};
use crate::{Condition, Draft, JobError};

pub(super) const MEMBER: &str = "m.room.member";
/// The entries other than bans that keep somebody out.
pub(super) const SETTINGS: [&str; 2] = [SERVER_ACL, "m.room.join_rules"];
/// A longer reason is left out, so that a moderator cannot make its bans costly to renew.
const MAX_REASON_BYTES: usize = 1024;
/// How many of a user's memberships are searched for an unban.
const MAX_MEMBERSHIPS: usize = 16;

/// A ban, a kick or new power levels.
pub(super) struct Removal {
    pub event: Pdu,
    create: Pdu,
    before: State,
    levels_before: Option<Pdu>,
}

impl Removal {
    /// Gives nothing for an event that takes nobody's power, such as an unban.
    pub async fn of(view: &RoomView, event: Pdu) -> Result<Option<Self>, JobError> {
        if !draft_of(&event).restricts() {
            return Ok(None);
        }
        let before = view.state_at(At::Event(event.id())).await?;
        let entries =
            view.entries(&before, vec![(LEVELS.into(), String::new()), key_of(&event)]).await?;
        if entries.iter().any(is_ban) {
            return Ok(None);
        }
        let levels_before = entries.into_iter().find(|it| it.event_type() == LEVELS);
        let removal = Self { event, create: view.create().clone(), before, levels_before };
        let levels = Levels { levels: removal.levels_before.as_ref(), create: &removal.create };
        Ok(removal.removed_user().is_none_or(|user| levels.lets_restrict(user)).then_some(removal))
    }

    /// The user who is banned or kicked.
    pub fn removed_user(&self) -> Option<&str> {
        self.event.state_key().filter(|_| self.event.event_type() == MEMBER)
    }

    /// Those of the `entries` that it puts at risk. A user who was banned before has no power to lose.
    pub async fn endangered(
        &self,
        view: &RoomView,
        mut entries: Vec<Pdu>,
    ) -> Result<Vec<Pdu>, JobError> {
        entries.retain(|it| self.endangers(it));
        let senders =
            BTreeSet::from_iter(entries.iter().map(|it| (MEMBER.into(), it.sender().into())));
        let memberships = view.entries(&self.before, senders.into_iter().collect()).await?;
        let banned = Vec::from_iter(memberships.iter().filter(|it| is_ban(it)).map(Pdu::state_key));
        entries.retain(|it| !banned.contains(&Some(it.sender())));
        Ok(entries)
    }

    /// Whether an entry is another user's ban or setting, which that user can no longer send.
    pub fn endangers(&self, entry: &Pdu) -> bool {
        let (sender, target) = (entry.sender(), entry.state_key().unwrap_or_default());
        let is_setting = SETTINGS.contains(&entry.event_type()) && target.is_empty();
        if !is_ban(entry) && !is_setting || sender == self.event.sender() {
            return false;
        }
        let is_allowed = |levels| {
            let levels = Levels { levels, create: &self.create };
            match is_setting {
                true => levels.lets_set(sender, entry.event_type()),
                false => levels.lets_ban(sender, target),
            }
        };
        match self.removed_user() {
            Some(user) => sender == user,
            None => is_allowed(self.levels_before.as_ref()) && !is_allowed(Some(&self.event)),
        }
    }
}

/// Whether the resolution has dropped an `entry` in favour of the `present` one under its key, as opposed
/// to somebody having replaced it on purpose.
pub(super) async fn was_dropped(
    view: &RoomView,
    entry: &Pdu,
    present: &Pdu,
) -> Result<bool, JobError> {
    if is_ban(present) {
        return Ok(false);
    } else if !is_ban(entry) {
        return Ok(present.depth() < entry.depth());
    }
    // Each membership cites the one before it, so an unban shows as a ban among those.
    let mut last = present.clone();
    for _ in 0..MAX_MEMBERSHIPS {
        let cited = view.events(last.auth_events().into()).await?;
        match cited.into_iter().find(|it| key_of(it) == key_of(entry)) {
            Some(ban) if is_ban(&ban) => return Ok(ban.depth() < entry.depth()),
            Some(earlier) => last = earlier,
            None => break,
        }
    }
    Ok(true)
}

/// The entry as `sender` sends it again, in place of the `present` one. A setting that has come without its content cannot be.
pub(super) fn renewal_of(entry: &Pdu, present: Option<&Pdu>, sender: &str) -> Option<Draft> {
    // Nobody can lift a ban that has been dropped, and its user must not put the new one off by changing its name.
    let (stands, is_ban) = (present.is_some_and(|it| it.id() == entry.id()), is_ban(entry));
    let condition = match is_ban {
        true => Condition::Renews { ban: entry.id(), stands },
        false => Condition::InPlaceOf(present.map(Pdu::id)),
    };
    let draft = Draft { sender: sender.into(), condition, ..draft_of(entry) };
    if !is_ban {
        return entry.is_whole().then_some(draft);
    }
    let reason = json::get(entry.content(), "reason").and_then(json::string);
    let mut content = serde_json::json!({"membership": "ban"});
    if let Some(reason) = reason.filter(|it| it.len() <= MAX_REASON_BYTES) {
        content["reason"] = (*reason).into();
    }
    Some(Draft { content: content.to_string(), ..draft })
}

pub(super) fn key_of(event: &Pdu) -> Key {
    (event.event_type().into(), event.state_key().unwrap_or_default().into())
}

pub(super) fn is_ban(event: &Pdu) -> bool {
    event.event_type() == MEMBER && membership_of(event).as_deref() == Some("ban")
}
