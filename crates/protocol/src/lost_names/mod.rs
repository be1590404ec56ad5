//! What an account may use in a room, when its name may have been that of a lost account.
//!
//! Rooms know only names, and a date proves nothing, since the clock may have been behind when the account was made.
//! So such an account has a random *tag*, which its memberships carry. It may use what shows that tag, and what
//! was given in answer to it. A date from before the account can only take something away.

#[cfg(test)]
mod tests;

use roomstate_event::{EventId, Pdu, RoomId, json};
use serde::{Deserialize, Serialize};

/// The field of a membership's content that has its [`Tag`].
pub const FIELD: &str = "org.roomstate.account";
/// Anybody can invite, so a join names only this many invites.
const MAX_INVITES_NAMED: usize = 16;

/// Says that a membership was made by or for one account, and so after that account.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Tag {
    /// The account's random text.
    pub id: String,
    /// The open invites to the room that have reached this server since the account was made.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub invites: Vec<EventId>,
}

impl Tag {
    /// The tag in a membership's content.
    pub fn of(content: &str) -> Option<Self> {
        json::from_str(json::get(content, FIELD)?).ok()
    }

    /// A membership's content with this tag. Only a join names invites.
    pub fn put_into(mut self, content: &str) -> String {
        self.invites.truncate(if has_membership(content, "join") { MAX_INVITES_NAMED } else { 0 });
        let tag = serde_json::to_string(&self).unwrap_or_default();
        json::with_member(content, FIELD, &tag)
    }
}

/// What a user may say on another server's template, which cites `auth_events`. Only the join lets this server see
/// whose name it is there. So a tagged join has no words, unless it takes up the account's own invite, or cites
/// nothing but the `settings` that every join cites, which shows that the room is public and does not know the name.
pub(crate) fn content_on_template(
    content: &str,
    auth_events: &[EventId],
    settings: usize,
) -> String {
    let is_unproven = |tag: &Tag| {
        auth_events.len() > settings && !tag.invites.iter().any(|it| auth_events.contains(it))
    };
    match Tag::of(content).filter(|it| has_membership(content, "join") && is_unproven(it)) {
        Some(tag) => tag.put_into(r#"{"membership":"join"}"#),
        None => content.into(),
    }
}

/// Whether a display name may follow a join that lacks it. In a public room that would undo a concurrent kick.
/// In a restricted one it cannot, since it names no authoriser.
pub fn name_may_follow(join: &Pdu) -> bool {
    let content = join.content();
    Tag::of(content).is_none() || json::get(content, "displayname").is_some() || is_vouched(join)
}

/// An account whose name may have been a lost one's, as far as one room is concerned.
#[derive(Clone, Debug)]
pub struct Account {
    /// Its user ID.
    pub user: String,
    /// When it was made, by this server's clock.
    pub registered_ts: i64,
    /// An account that an earlier version has made has none, and goes by dates alone.
    pub tag: Option<Tag>,
}

/// The event since which a name has had a power without a break.
#[derive(Clone, Debug)]
pub struct Grant {
    /// Power levels, or the create event.
    pub event: Pdu,
    /// Whether no power levels came before it.
    pub is_first: bool,
}

/// What a room has of a name that is not its account's own.
#[derive(Debug, Default, PartialEq)]
pub struct NamesPast {
    /// The name has sent a membership that is dated before the account.
    pub has_acted: bool,
    /// Its entry is an invite that the account was not given.
    pub is_invited: bool,
    /// What has let it in for its latest stay, if it has had one.
    pub admission: Option<Admission>,
    /// It has a power that the account was not given there.
    pub power: Option<Power>,
}

/// What has let a name into a room.
#[derive(Debug, PartialEq)]
pub enum Admission {
    /// Its first join lacks the account's tag.
    OlderJoin,
    /// An invite that the account was not given.
    OlderInvite,
    /// Its membership of one of these rooms, which may be of any age.
    Restricted(Vec<RoomId>),
    /// Anything else.
    Other,
}

/// Where a power may come from.
#[derive(Debug, PartialEq)]
pub enum Power {
    /// From a lost account.
    Older,
    /// From this room, of which the room is an upgrade. It is the account's own if the name is so there.
    CopiedFrom(RoomId),
}

impl Account {
    /// Whether a membership shows that the name was in use before the account.
    pub fn is_preceded_by(&self, event: &Pdu) -> bool {
        event.sender() == self.user && self.is_older(event) && self.tag_in(event).is_none()
    }

    /// Whether an event is dated before the account.
    pub fn is_older(&self, event: &Pdu) -> bool {
        event.origin_server_ts() < self.registered_ts
    }

    /// Judges the name's entry and those that it replaces, newest first, in a room whose join rules allow the
    /// members of `spaces`.
    pub fn past_in(
        &self,
        create: &Pdu,
        line: &[Pdu],
        spaces: Vec<RoomId>,
        grant: Option<&Grant>,
    ) -> NamesPast {
        let is_join = |it: &&Pdu| has_membership(it.content(), "join");
        let is_older_invite = |at: usize| {
            line.get(at).is_some_and(|it| has_membership(it.content(), "invite"))
                && !self.was_given(line, at)
        };
        let stay_end = line.iter().take_while(|it| !is_join(it)).count();
        let before_stay = stay_end + line[stay_end..].iter().take_while(is_join).count();
        let admission = line.iter().rfind(is_join).map(|first_join| {
            if self.tag.is_some() && self.tag_in(first_join).is_none() {
                Admission::OlderJoin
            } else if is_older_invite(before_stay) {
                Admission::OlderInvite
            } else if is_vouched(&line[before_stay - 1]) {
                Admission::Restricted(spaces)
            } else {
                Admission::Other
            }
        });
        NamesPast {
            has_acted: line.iter().any(|it| self.is_preceded_by(it)),
            is_invited: is_older_invite(0),
            admission,
            power: grant.and_then(|it| self.power_by(it, create, line)),
        }
    }

    /// Whether the invite at a place in a line carries the tag, or was noted as new: by the join that takes it
    /// up, or by this server while it is open.
    fn was_given(&self, line: &[Pdu], at: usize) -> bool {
        let invite = &line[at];
        let names_it = |tag: &Tag| tag.invites.contains(&invite.id());
        let answer = at.checked_sub(1).and_then(|it| self.tag_in(&line[it]));
        self.tag_in(invite).is_some()
            || !self.is_older(invite)
                && (self.tag.as_ref().is_none_or(names_it) || answer.as_ref().is_some_and(names_it))
    }

    /// A power is the account's own if it was given after one of its tagged memberships, or by its own inviter,
    /// or by the account itself as the room's creator.
    fn power_by(&self, grant: &Grant, create: &Pdu, line: &[Pdu]) -> Option<Power> {
        let giver = grant.event.sender();
        let vouches = |(at, it): (usize, &Pdu)| match has_membership(it.content(), "invite") {
            true => it.sender() == giver && self.was_given(line, at),
            false => {
                self.tag_in(it).is_some()
                    && (it.depth() < grant.event.depth() || giver == self.user)
            }
        };
        if self.is_older(&grant.event) {
            return Some(Power::Older);
        } else if self.tag.is_none() || line.iter().enumerate().any(vouches) {
            return None;
        }
        let predecessor = json::get(create.content(), "predecessor").filter(|_| grant.is_first);
        let room_id = predecessor.and_then(|it| json::string(json::get(it, "room_id")?));
        Some(room_id.map_or(Power::Older, |it| Power::CopiedFrom(it.as_ref().into())))
    }

    fn tag_in(&self, event: &Pdu) -> Option<Tag> {
        Tag::of(event.content()).filter(|it| self.tag.as_ref().is_some_and(|own| own.id == it.id))
    }
}

fn has_membership(content: &str, membership: &str) -> bool {
    json::get(content, "membership").and_then(json::string).as_deref() == Some(membership)
}

fn is_vouched(join: &Pdu) -> bool {
    json::get(join.content(), "join_authorised_via_users_server").is_some()
}
