//! Sending the bans again that a merge with one of our old events would lift, so that it can be delivered.
//!
//! Only bans that are in force here count, as after the crossing of a gap. Otherwise any follower could name
//! extremities with a ban that we never had, and have it signed by our user.

use roomstate_event::{EventId, Pdu};
use roomstate_room::Position;
use roomstate_room::assumed::Subject;

use super::BATCH;
use super::choice::{MEMBER, is_ban, renewal_of};
use super::view::LEVELS;
use crate::rooms::Levels;
use crate::{Author, Draft, JobError, LiveRoom, Priority, RoomHandle};

/// Renews the bans that merging an `event` would lift, if it would change nothing else and our users may send them all.
pub async fn renew_before_merge(
    author: &Author,
    room: &RoomHandle,
    event: EventId,
) -> Result<(), JobError> {
    match room.run(Priority::Bulk, move |room| renewals(room, event)).await? {
        Some(drafts) if !drafts.is_empty() => author.send_all(room, drafts).await.map(drop),
        _ => Ok(()),
    }
}

fn renewals(room: &mut LiveRoom, event: EventId) -> Result<Option<Vec<Draft>>, JobError> {
    let parents = room.present().parents()?;
    let (present, old) = (room.state_after(&parents)?, room.state_after(&[event])?);
    let merged = room.state_after(&[&parents[..], &[event]].concat())?;
    let Some(keys) = room.differing_keys([present, merged], BATCH) else { return Ok(None) };
    let levels = room.get(present, LEVELS, "").map(|id| room.held(&id)).transpose()?;
    let levels = Levels { levels: levels.as_ref(), create: &room.event_at(Position::FIRST)? };
    let senders = room.present().dummy_senders()?.into_iter();
    let sender = senders.reduce(|best, it| if levels.outranks(&it, &best) { it } else { best });
    let (Some(sender), mut drafts) = (sender, Vec::new()) else { return Ok(None) };
    for (event_type, user) in keys {
        let entry = room.get(present, &event_type, &user).and_then(|id| room.position(&id));
        let Some(entry) = entry else { return Ok(None) };
        let ban = room.event_at(entry)?;
        // The source of an assumed state must not get a ban from us that its sender could never have made.
        let is_true = !room.is_unverified_at(entry)?
            && room.check_against(old, &ban).is_ok()
            && fits_before_gaps(room, &ban, event)?;
        if !is_ban(&ban) || !is_true || ban.sender() == sender || !levels.lets_ban(&sender, &user) {
            return Ok(None);
        }
        drafts.extend(renewal_of(&ban, Some(&ban), &sender));
    }
    Ok(Some(drafts))
}

/// Whether each state that we had on coming to a gap, since an `event`, has a ban or would have allowed it as a new
/// one. Otherwise a source has brought back a ban that was lifted, or one that a demoted moderator has backdated.
fn fits_before_gaps(room: &mut LiveRoom, ban: &Pdu, event: EventId) -> Result<bool, JobError> {
    let (Some(made), Some(since)) = (room.position(&ban.id()), room.position(&event)) else {
        return Ok(false);
    };
    let crossings = room.assumptions().iter().filter(|it| matches!(it.0, Subject::State(_)));
    let crossings = Vec::from_iter(crossings.filter_map(|it| room.position(&it.0.event())));
    for crossing in crossings.into_iter().filter(|it| *it > since) {
        let heads = room.heads_among_first(crossing.index());
        let before = room.state_after(&heads)?;
        let stands =
            room.get(before, MEMBER, ban.state_key().unwrap_or_default()) == Some(ban.id());
        let is_new = made > crossing || made > since && room.is_outlier_at(made);
        if !(stands || is_new && room.check_against(before, ban).is_ok()) {
            return Ok(false);
        }
    }
    Ok(true)
}
