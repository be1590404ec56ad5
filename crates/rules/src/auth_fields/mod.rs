//! What the rules need to know of one event.

mod solo;
mod stored;

use std::sync::Arc;

use roomstate_event::{EventId, Pdu, RoomVersion, server_of};
use smallvec::SmallVec;

use crate::create::Create;
use crate::json::Json;
use crate::names::Symbol;
use crate::power_levels::PowerLevels;
use crate::third_party::{InviteKeys, SignedToken};
use crate::{Key, Names, Rule};

/// All that the rules need of one event, in 24 bytes. Cheap to clone.
///
/// A whole copy and a redacted copy have the same auth fields, unless [`Pdu::needs_whole`].
#[derive(Clone, Debug)]
pub struct AuthFields(Repr);

/// A user's standing in a room.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Membership {
    /// In the room.
    Join,
    /// Asked in.
    Invite,
    /// Asking to be let in.
    Knock,
    /// Gone, by choice or by a kick.
    Leave,
    /// Kept out.
    Ban,
}

impl AuthFields {
    /// Reads `pdu`, an event of the room that `create` began. Whatever is malformed in its content
    /// is noted, and rejects the event when it is checked.
    pub fn of(pdu: &Pdu, create: EventId, names: &mut Names) -> AuthFields {
        let sender = names.user(pdu.sender());
        AuthFields::with_sender(pdu, sender, create, names)
    }

    /// The same as [`AuthFields::of`], for a caller who knows the sender's key. That spares a
    /// search among all the room's users.
    pub fn with_sender(pdu: &Pdu, sender: Key, create: EventId, names: &mut Names) -> AuthFields {
        let event_type = names.symbol(pdu.event_type());
        let key = pdu.state_key().map(|state_key| {
            let own_membership = event_type == Symbol::MEMBER && state_key == pdu.sender();
            if own_membership { sender } else { names.key_of(event_type, state_key) }
        });
        let server = names.symbol(pdu.origin());
        let mut facts = Facts { key, sender, server, event_type, via: None, kind: Kind::Other };

        match facts.read_content(pdu, create, names) {
            Ok(None) => AuthFields(Repr::Plain(facts)),
            Ok(Some(detail)) => AuthFields(Repr::Detailed(Arc::new((facts, detail)))),
            Err(rule) => AuthFields(Repr::Plain(Facts { kind: Kind::Flawed(rule), ..facts })),
        }
    }

    /// The state entry that the event sets, if it is a state event.
    #[inline]
    pub fn key(&self) -> Option<Key> {
        self.facts().key
    }

    /// The event's type. The `names` are those with which it was read.
    pub fn event_type<'a>(&self, names: &'a Names) -> &'a str {
        names.text(self.facts().event_type)
    }

    /// Who sent the event.
    #[inline]
    pub fn sender(&self) -> Key {
        self.facts().sender
    }

    /// The membership that a well-formed `m.room.member` event gives its target.
    #[inline]
    pub fn membership(&self) -> Option<Membership> {
        match self.facts().kind {
            Kind::Member(change) => Some(change.membership),
            _ => None,
        }
    }

    /// Whether state resolution takes the event in its first phase. Unlike the specification,
    /// Synapse counts the create event, and requires an empty state key.
    #[inline]
    pub fn is_power_event(&self) -> bool {
        match self.key() {
            Some(Key::CREATE | Key::POWER_LEVELS | Key::JOIN_RULES) => true,
            target => {
                matches!(self.membership(), Some(Membership::Leave | Membership::Ban))
                    && target != Some(self.sender())
            }
        }
    }

    /// The same event as if it had other `prev_events` than the create event alone. Rule 5.3.1 then
    /// does not take it for the creator's first join.
    pub fn as_later_event(&self) -> AuthFields {
        let Repr::Plain(facts @ Facts { kind: Kind::Member(change), .. }) = self.0 else {
            return self.clone();
        };
        let kind = Kind::Member(MemberChange { follows_create: false, ..change });
        AuthFields(Repr::Plain(Facts { kind, ..facts }))
    }

    /// The auth events selection: every key that the event may cite and that [`check`] may read,
    /// each once, the create event included.
    ///
    /// [`check`]: crate::check
    pub fn auth_keys(&self) -> SmallVec<[Key; 8]> {
        let facts = self.facts();
        let mut keys = SmallVec::new();
        if facts.event_type == Symbol::CREATE {
            return keys;
        }
        keys.extend_from_slice(&[Key::CREATE, Key::POWER_LEVELS, facts.sender]);
        if let Some(membership) = self.membership() {
            let enters = !matches!(membership, Membership::Leave | Membership::Ban);
            let more = [facts.key, enters.then_some(Key::JOIN_RULES), facts.via];
            for key in more.into_iter().flatten() {
                if !keys.contains(&key) {
                    keys.push(key);
                }
            }
        }
        keys
    }

    /// All that plain auth fields hold beside the key and the sender.
    pub(crate) fn pattern(&self) -> Option<(Symbol, Symbol, Option<Key>, Kind)> {
        let Repr::Plain(facts) = &self.0 else { return None };
        let Facts { key: _, sender: _, server, event_type, via, kind } = *facts;
        Some((server, event_type, via, kind))
    }

    /// Auth fields of the same [pattern](Self::pattern). Those that have none stay as they are.
    #[inline]
    pub(crate) fn with_names(&self, key: Option<Key>, sender: Key) -> AuthFields {
        match &self.0 {
            Repr::Plain(facts) => AuthFields(Repr::Plain(Facts { key, sender, ..*facts })),
            Repr::Detailed(_) => self.clone(),
        }
    }

    #[inline]
    pub(crate) fn facts(&self) -> &Facts {
        match &self.0 {
            Repr::Plain(facts) => facts,
            Repr::Detailed(both) => &both.0,
        }
    }

    #[inline]
    pub(crate) fn detail(&self) -> Option<&Detail> {
        match &self.0 {
            Repr::Plain(_) => None,
            Repr::Detailed(both) => Some(&both.1),
        }
    }

    /// For an `m.room.third_party_invite` event, how many keys it offers. The first check of an
    /// invite that redeems it verifies a signature under each.
    pub fn invite_keys_offered(&self) -> usize {
        if let Some(Detail::InviteKeys(keys)) = self.detail() { keys.count() } else { 0 }
    }

    /// Roughly how much memory a rare event's details take, with their allocations. Names are apart.
    pub fn detail_bytes(&self) -> usize {
        const DETAIL_BYTES: usize = 512;
        self.detail().map_or(0, |detail| {
            DETAIL_BYTES
                + match detail {
                    Detail::Create(create) => create.bytes(),
                    Detail::PowerLevels(levels) => levels.bytes(),
                    Detail::InviteKeys(keys) => keys.count() * size_of::<[u8; 32]>(),
                    Detail::SignedToken(token) => token.bytes(),
                }
        })
    }

    /// Whether this is a third-party invite, whose check may take a thousand signature checks.
    pub fn redeems_invite(&self) -> bool {
        matches!(self.detail(), Some(Detail::SignedToken(_)))
    }

    /// For a third-party invite, the key that a check has found to have signed its token.
    pub fn invite_signer(&self) -> Option<[u8; 32]> {
        let Detail::SignedToken(token) = self.detail()? else { return None };
        token.signer.get().copied()
    }

    /// Whether this key has signed a third-party invite's token. If so, no check tries another.
    pub fn try_invite_signer(&self, key: [u8; 32]) -> bool {
        let Some(Detail::SignedToken(token)) = self.detail() else { return false };
        token.is_by_one_of(&InviteKeys::only(key))
    }

    /// Gives a third-party invite that was read again its [signer](Self::invite_signer) back.
    pub fn restore_invite_signer(&self, signer: [u8; 32]) {
        if let Some(Detail::SignedToken(token)) = self.detail() {
            token.signer.get_or_init(|| signer);
        }
    }

    /// Whether these are power levels with a value that is no level, as is allowed before version 10.
    pub fn has_unreadable_levels(&self) -> bool {
        self.facts().kind == Kind::Flawed(Rule::UserLevelsMalformed)
            || self.power_levels().is_some_and(|levels| !levels.is_well_formed)
    }

    /// The users to whom power levels or a create event give a power of their own. All other users
    /// have the same power.
    pub fn users_with_power(&self) -> impl Iterator<Item = Key> {
        let listed = self.power_levels().into_iter().flat_map(PowerLevels::users);
        let creators = self.create().into_iter().flat_map(Create::creators);
        listed.chain(creators)
    }

    pub(crate) fn create(&self) -> Option<&Create> {
        match self.detail()? {
            Detail::Create(create) => Some(create),
            _ => None,
        }
    }

    pub(crate) fn unshare_create(&mut self) {
        if let Some(create) = self.create() {
            self.0 = Repr::Detailed(Arc::new((*self.facts(), Detail::Create(create.clone()))));
        }
    }

    pub(crate) fn power_levels(&self) -> Option<&PowerLevels> {
        match self.detail()? {
            Detail::PowerLevels(levels) => Some(levels),
            _ => None,
        }
    }
}

/// Nearly every event is plain, and then takes no allocation.
#[derive(Clone, Debug)]
enum Repr {
    Plain(Facts),
    Detailed(Arc<(Facts, Detail)>),
}

/// What every event has.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Facts {
    pub key: Option<Key>,
    pub sender: Key,
    /// The sender's server.
    pub server: Symbol,
    pub event_type: Symbol,
    /// The entry that vouches for a member event: the authoriser of a join, or the
    /// `m.room.third_party_invite` behind an invite.
    pub via: Option<Key>,
    pub kind: Kind,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) enum Kind {
    /// Rejected in any state.
    Flawed(Rule),
    Create {
        federates: bool,
    },
    Member(MemberChange),
    JoinRules(JoinRule),
    Redaction,
    Other,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) struct MemberChange {
    pub membership: Membership,
    pub target_server: TargetServer,
    /// The create event is the only previous event.
    pub follows_create: bool,
}

/// The server of the user in the state key, as seen from the sender's.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) enum TargetServer {
    Same,
    Other,
    Missing,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) enum JoinRule {
    Public,
    Invite,
    Knock,
    Restricted,
    KnockRestricted,
    Unknown,
}

/// What only rare events have.
#[derive(Debug)]
pub(crate) enum Detail {
    Create(Create),
    PowerLevels(PowerLevels),
    /// Of an `m.room.third_party_invite`.
    InviteKeys(InviteKeys),
    /// Of an invite that redeems one.
    SignedToken(SignedToken),
}

impl Facts {
    /// Fills in what depends on the type. Fails with any rule that no state could satisfy.
    fn read_content(
        &mut self,
        pdu: &Pdu,
        create: EventId,
        names: &mut Names,
    ) -> Result<Option<Detail>, Rule> {
        Rule::FieldTooLong.unless(!pdu.has_overlong_identifier())?;

        let content = Json::content_of(pdu);
        match self.event_type {
            Symbol::MEMBER => return self.read_member(pdu, create, names),
            Symbol::CREATE => {
                // Rule 4. The specification closes the room on `false`, Synapse on all but `true`.
                let federates = content.get("m.federate").is_none_or(Json::is_true);
                self.kind = Kind::Create { federates };
                return Ok(Some(Detail::Create(Create::read(pdu, names)?)));
            }
            Symbol::THIRD_PARTY_INVITE => {
                return Ok(Some(Detail::InviteKeys(InviteKeys::read(pdu))));
            }
            _ => {}
        }

        // Rule 9.
        let owner = pdu.state_key().filter(|state_key| state_key.starts_with('@'));
        Rule::StateKeyOfOtherUser.unless(owner.is_none_or(|owner| owner == pdu.sender()))?;

        if self.event_type == Symbol::POWER_LEVELS {
            Rule::LevelsWithoutStateKey.unless(self.key.is_some())?;
            return Ok(Some(Detail::PowerLevels(PowerLevels::read(
                content,
                pdu.version(),
                names,
            )?)));
        }
        if self.key == Some(Key::JOIN_RULES) {
            self.kind = Kind::JoinRules(JoinRule::read(content, pdu.version()));
        } else if pdu.event_type() == "m.room.redaction" {
            self.kind = Kind::Redaction;
        }
        Ok(None)
    }

    fn read_member(
        &mut self,
        pdu: &Pdu,
        create: EventId,
        names: &mut Names,
    ) -> Result<Option<Detail>, Rule> {
        // Rules 5.1 and 5.8.
        let content = Json::content_of(pdu);
        let [authoriser, membership, third_party_invite] =
            content.pick(["join_authorised_via_users_server", "membership", "third_party_invite"]);
        let (target, membership) = pdu.state_key().zip(membership).ok_or(Rule::MemberMalformed)?;
        let membership = Membership::read(membership).ok_or(Rule::UnknownMembership)?;
        Rule::UnknownMembership
            .unless(membership != Membership::Knock || pdu.version().knocking())?;

        let target_server = match server_of(target) {
            Some(server) if server == pdu.origin() => TargetServer::Same,
            Some(_) => TargetServer::Other,
            None => TargetServer::Missing,
        };
        let follows_create = pdu.prev_events() == [create];
        self.kind = Kind::Member(MemberChange { membership, target_server, follows_create });

        match (membership, authoriser, third_party_invite) {
            // Rule 5.2, which Synapse applies to joins only. The signature belongs to a copy and
            // not to the event, so it is checked along with the sender's.
            (Membership::Join, Some(authoriser), _) if pdu.version().restricted_joins() => {
                self.via = authoriser.as_str().map(|user| names.user(&user));
                Ok(None)
            }
            (Membership::Invite, _, Some(invite)) => {
                let (token, signed) = SignedToken::read(invite, target)?;
                self.via = Some(names.key_of(Symbol::THIRD_PARTY_INVITE, &token));
                Ok(Some(Detail::SignedToken(signed)))
            }
            _ => Ok(None),
        }
    }
}

impl Membership {
    fn read(value: Json) -> Option<Membership> {
        match &*value.as_str()? {
            "join" => Some(Membership::Join),
            "invite" => Some(Membership::Invite),
            "knock" => Some(Membership::Knock),
            "leave" => Some(Membership::Leave),
            "ban" => Some(Membership::Ban),
            _ => None,
        }
    }
}

impl JoinRule {
    /// The specification is silent on a missing join rule; Synapse takes it for `invite`.
    pub(crate) const DEFAULT: JoinRule = JoinRule::Invite;

    fn read(content: Json, version: RoomVersion) -> JoinRule {
        let Some(rule) = content.get("join_rule") else { return JoinRule::DEFAULT };
        match rule.as_str().as_deref().filter(|rule| version.has_join_rule(rule)) {
            Some("public") => JoinRule::Public,
            Some("invite") => JoinRule::Invite,
            Some("knock") => JoinRule::Knock,
            Some("restricted") => JoinRule::Restricted,
            Some("knock_restricted") => JoinRule::KnockRestricted,
            _ => JoinRule::Unknown,
        }
    }
}
