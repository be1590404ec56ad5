//! Sending power levels again that another server's user has redacted, as a resident does.

use roomstate_event::EventId;
use roomstate_protocol::Backoff;
use tokio::time::sleep;

use super::{Member, MemberError, TIMERS, View};
use crate::author::redacted_levels::JoinedUsers;
use crate::rooms::{creators, member_erasures, membership_of};
use crate::{JobError, MEMBER};

const LEVELS: &str = "m.room.power_levels";

/// Looks at the power levels whenever the timeline of a room with redactions has moved.
pub(super) async fn keep_restoring(member: &Member) {
    let (mut seen, mut decided, mut backoff) = (None, None, Backoff::new(&TIMERS.retry));
    loop {
        let has_moved = |View { progress, .. }: &View| {
            let levels = progress.power_levels.filter(|it| Some(*it) != decided);
            let is_due = progress.has_erased && progress.ending.is_none();
            Some((levels?, progress.timeline)).filter(|it| is_due && Some(*it) != seen)
        };
        let now @ (levels, _) = member.until(has_moved).await;
        match restore_if_redacted(member, levels).await.map_err(JobError::from) {
            Err(error) if error.retry_after().is_some() => {
                let pause = backoff.fail(&mut rand::rng());
                sleep(pause).await;
            }
            outcome => {
                (seen, decided) = (Some(now), outcome.unwrap_or(true).then_some(levels));
                backoff.reset();
            }
        }
    }
}

/// Says whether they are redacted. Unless they are, it asks nobody.
async fn restore_if_redacted(member: &Member, id: EventId) -> Result<bool, MemberError> {
    let room_id = member.room_id().clone();
    let look =
        move |_: &_, database: &mut _, _: &_| member_erasures::is_targeted(database, &room_id, &id);
    if !member.read(look).await? {
        return Ok(false);
    }
    let Some(original) = member.entry(LEVELS, "").await?.filter(|it| it.id() == id) else {
        return Ok(false);
    };
    let levels = [original.clone()];
    let look =
        move |_: &_, database: &mut _, _: &_| member_erasures::redactions_of(database, &levels);
    if member.read(look).await?.is_empty() {
        return Ok(false);
    }
    let create = member.create().clone();
    let ours = joined_among(member, member.users_with_joins().await?).await?;
    let creators = joined_among(member, creators(&create)).await?;
    if let Some(draft) = (JoinedUsers { create, creators, ours }).restoration_of(&original) {
        member.send(draft, None).await?;
    }
    Ok(true)
}

async fn joined_among(member: &Member, users: Vec<String>) -> Result<Vec<String>, MemberError> {
    let keys = Vec::from_iter(users.iter().map(|it| (MEMBER, it.as_str())));
    let mut entries = member.entries_with_own(&keys).await?;
    entries.retain(|it| membership_of(it).as_deref() == Some("join"));
    Ok(entries.iter().map(|it| it.sender().into()).collect())
}
