//! Users whom Synapse has let in by an invite that only redacted power levels allow. Their joins are rejected here, and
//! new levels do not undo them there. A kick is accepted by both, and so gives both the same entry.

use std::collections::{BTreeSet, HashMap};

use roomstate_event::{EventId, Pdu};
use roomstate_room::Position;

use super::{LEVELS, is_redacted, joined_users};
use crate::rooms::{Levels, membership_of};
use crate::{Condition, Draft, JobError, LiveRoom};

const MEMBER: &str = "m.room.member";
const KICK: &str =
    r#"{"membership":"leave","reason":"The invite lacked the power for it. Ask for another."}"#;
/// Any member can make such events. Beyond so many, none has a kick sent.
const MAX_DOUBTED: usize = 256;

/// Where the log has ended when no kick was due, and under which power levels.
#[derive(Default)]
struct Searched(Option<(Position, EventId)>);

/// A kick that is due. In a public room any merge would bring the join back, so there is none.
pub(super) fn next_kick(room: &mut LiveRoom) -> Result<Option<Pdu>, JobError> {
    if room.version().updated_redaction() {
        return Ok(None);
    }
    let Some(levels) = room.present().entry_in_force(LEVELS, "")? else { return Ok(None) };
    let (searched, end) = (room.slot::<Searched>().0.0, room.end());
    let searched = searched.filter(|it| it.1 == levels.id()).map(|it| it.0);
    let is_news = |it| room.verdict_at(it).is_err() && room.key_at(it).is_some();
    if searched.is_none_or(|it| it.until(end).any(is_news))
        && !is_redacted(room, &levels)
        && !room.present().is_public()?
        && let Some(kick) = first_kick(room, &levels)?
    {
        return Ok(Some(kick));
    }
    room.slot::<Searched>().0.0 = Some((end, levels.id()));
    Ok(None)
}

fn first_kick(room: &mut LiveRoom, levels: &Pdu) -> Result<Option<Pdu>, JobError> {
    let doubted = room.doubted_rejections(MAX_DOUBTED + 1);
    if doubted.is_empty() || doubted.len() > MAX_DOUBTED {
        return Ok(None);
    }
    let Some(sender) = joined_users(room)?.highest_of_ours(levels) else { return Ok(None) };
    let (mut joins, mut banned) = (HashMap::new(), BTreeSet::new());
    for id in doubted {
        let event = room.held(&id)?;
        let user = event.state_key().unwrap_or_default().to_owned();
        match membership_of(&event).as_deref() {
            Some("join") if event.sender() == user => drop(joins.insert(user, id)),
            // The kick would lift that ban on Synapse.
            Some("ban") => drop(banned.insert(user)),
            _ => {}
        }
    }
    let (create, mut due) = (room.event_at(Position::FIRST)?, BTreeSet::new());
    let levels = Levels { levels: Some(levels), create: &create };
    for (user, join) in joins {
        let entry = room.present().entry_in_force(MEMBER, &user)?;
        // The user is out here, and nothing has been decided about it since.
        let is_out = entry.as_ref().is_none_or(|it| {
            membership_of(it).as_deref() == Some("leave")
                && room.position(&it.id()) < room.position(&join)
        });
        let before = room.state_before(&join)?;
        // Nobody is removed for what happened before our user came.
        let was_there = room.get(before, MEMBER, &sender).is_some();
        if is_out && was_there && !banned.contains(&user) && levels.lets_kick(&sender, &user) {
            due.insert((user, entry.map(|it| it.id())));
        }
    }
    let Some((user, entry)) = due.pop_first() else { return Ok(None) };
    let kick = Draft {
        sender,
        event_type: MEMBER.into(),
        state_key: Some(user),
        content: KICK.into(),
        // Applied after a concurrent ban of equal power, it would be an unban.
        condition: Condition::Backdated { in_place_of: entry, ts: create.origin_server_ts() },
    };
    room.present().draft(kick).map(Some)
}
