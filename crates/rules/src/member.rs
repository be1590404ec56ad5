//! Rule 5: changes of membership.

use crate::Membership::{Ban, Invite, Join, Knock, Leave};
use crate::auth_fields::{Detail, JoinRule, MemberChange, TargetServer};
use crate::power_levels::Level;
use crate::third_party::SignedToken;
use crate::view::RoomView;
use crate::{AuthFields, AuthState, Key, Rule};

pub(crate) fn check(
    event: &AuthFields,
    change: MemberChange,
    room: &mut RoomView<impl AuthState>,
) -> Result<(), Rule> {
    let (sender, via) = (event.sender(), event.facts().via);
    let target = event.key().ok_or(Rule::MemberMalformed)?;

    // Rule 5.3.1. It does not ask who the sender is.
    if change.membership == Join && change.follows_create && room.creator() == Some(target) {
        return Ok(());
    }
    // Synapse holds the target to rule 4 too. The sender has passed it, so is on the right server.
    Rule::MemberMalformed.unless(change.target_server != TargetServer::Missing)?;
    Rule::NotFederated.unless(room.federates() || change.target_server == TargetServer::Same)?;
    // Synapse reads these levels for every member event, and before version 10 that can fail.
    if !room.version.integer_power_levels() {
        let powers = room.powers();
        powers.of(sender).and(powers.of(target))?;
        powers.level(Level::Invite).and(powers.level(Level::Ban))?;
    }

    match change.membership {
        Join => join(sender, target, via, room),
        Invite => match (event.detail(), via) {
            (Some(Detail::SignedToken(signed)), Some(token)) => {
                third_party_invite(sender, target, token, signed, room)
            }
            _ => invite(sender, target, room),
        },
        // Rule 5.5.1.
        Leave if sender == target => Rule::LeaveNotPresent
            .unless(matches!(room.membership(sender), Some(Invite | Join | Knock))),
        Leave => kick(sender, target, room),
        Ban => ban(sender, target, room),
        Knock => knock(sender, target, room),
    }
}

/// Rule 5.3.
fn join(
    sender: Key,
    target: Key,
    authoriser: Option<Key>,
    room: &mut RoomView<impl AuthState>,
) -> Result<(), Rule> {
    Rule::JoinForOther.unless(sender == target)?;
    let current = room.membership(sender);
    Rule::JoinWhileBanned.unless(current != Some(Ban))?;

    let welcome = matches!(current, Some(Invite | Join));
    match room.join_rule() {
        JoinRule::Public => Ok(()),
        JoinRule::Invite | JoinRule::Knock => Rule::JoinNotInvited.unless(welcome),
        JoinRule::Restricted | JoinRule::KnockRestricted if welcome => Ok(()),
        JoinRule::Restricted | JoinRule::KnockRestricted => {
            // The sender is not in the room, so cannot be the member who vouches.
            let member = authoriser.filter(|&user| user != sender && room.is_joined(user));
            let member = member.ok_or(Rule::JoinNotAuthorised)?;
            let powers = room.powers();
            Rule::JoinNotAuthorised.unless(powers.of(member)? >= powers.level(Level::Invite)?)
        }
        JoinRule::Unknown => Err(Rule::JoinRuleForbids),
    }
}

/// Rule 5.4.1. Its parts 2 to 4 need no state, and were applied when the event was read.
fn third_party_invite(
    sender: Key,
    target: Key,
    token: Key,
    signed: &SignedToken,
    room: &mut RoomView<impl AuthState>,
) -> Result<(), Rule> {
    Rule::ThirdPartyTargetBanned.unless(room.membership(target) != Some(Ban))?;
    let offer = room.state.get(token).ok_or(Rule::ThirdPartyUnknownToken)?;
    Rule::ThirdPartyOtherSender.unless(offer.sender() == sender)?;
    let valid =
        matches!(offer.detail(), Some(Detail::InviteKeys(keys)) if signed.is_by_one_of(keys));
    Rule::ThirdPartyBadSignature.unless(valid)
}

/// Rules 5.4.2 to 5.4.5.
fn invite(sender: Key, target: Key, room: &mut RoomView<impl AuthState>) -> Result<(), Rule> {
    Rule::InviteSenderNotJoined.unless(room.is_joined(sender))?;
    let settled = sender == target || matches!(room.membership(target), Some(Join | Ban));
    Rule::InviteTargetJoinedOrBanned.unless(!settled)?;
    let powers = room.powers();
    Rule::InvitePower.unless(powers.of(sender)? >= powers.level(Level::Invite)?)
}

/// Rules 5.5.2 to 5.5.5.
fn kick(sender: Key, target: Key, room: &mut RoomView<impl AuthState>) -> Result<(), Rule> {
    Rule::KickSenderNotJoined.unless(room.is_joined(sender))?;
    let powers = room.powers();
    let power = powers.of(sender)?;
    let may_unban = power >= powers.level(Level::Ban)?;
    Rule::UnbanPower.unless(may_unban || room.membership(target) != Some(Ban))?;
    Rule::KickPower.unless(power >= powers.level(Level::Kick)? && power > powers.of(target)?)
}

/// Rule 5.6.
fn ban(sender: Key, target: Key, room: &mut RoomView<impl AuthState>) -> Result<(), Rule> {
    Rule::BanSenderNotJoined.unless(room.is_joined(sender))?;
    let powers = room.powers();
    let power = powers.of(sender)?;
    Rule::BanPower.unless(power >= powers.level(Level::Ban)? && power > powers.of(target)?)
}

/// Rule 5.7.
fn knock(sender: Key, target: Key, room: &mut RoomView<impl AuthState>) -> Result<(), Rule> {
    let rule = room.join_rule();
    Rule::KnockRuleForbids.unless(matches!(rule, JoinRule::Knock | JoinRule::KnockRestricted))?;
    Rule::KnockForOther.unless(sender == target)?;
    Rule::KnockWhilePresent.unless(!matches!(room.membership(sender), Some(Ban | Invite | Join)))
}
