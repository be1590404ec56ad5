//! What a state makes of accepted messages and redactions.

use std::collections::{BTreeMap, HashSet};

use roomstate_certificate::marks::Judgement;
use roomstate_event::{EventId, Pdu};
use roomstate_room::{Membership, Position, Reach, StateId};

use crate::rooms::{Levels, precede_first_loss, reaches_under};
use crate::{JobError, LiveRoom};

const POWER_LEVELS: &str = "m.room.power_levels";

/// What a state makes of each of some accepted messages.
pub(super) fn judge_under(
    room: &mut LiveRoom,
    state: StateId,
    messages: &[Pdu],
) -> Result<Vec<Judgement>, JobError> {
    let create = &room.event_at(Position::FIRST)?;
    let levels_id = room.get(state, POWER_LEVELS, "");
    let levels = levels_id.filter(|_| !messages.is_empty()).map(|id| room.held(&id)).transpose()?;
    let now = Levels { levels: levels.as_ref(), create };

    let removed = sent_after_removal(room, state, messages)?;
    // Earlier power levels are costly to read, and matter only to a message that the present ones limit.
    let is_limited = |it: &&Pdu| {
        !now.lets_send(it.sender(), it.event_type())
            || is_redaction(it) && now.reach(it.sender()) < Reach::Anybody
    };
    let limited = Vec::from_iter(messages.iter().filter(is_limited).map(Pdu::id));
    let before_levels =
        before_first_loss(room, &limited, levels_id.filter(|_| !limited.is_empty()))?;
    let redactions = messages.iter().filter(|it| is_redaction(it) && !removed.contains(&it.id()));
    let redactions = redactions.filter_map(|it| room.position(&it.id())).collect();
    let reaches = reaches_under(room, state, redactions)?;
    let judge = |message: &Pdu| {
        let (sender, event_type) = (message.sender(), message.event_type());
        let evades_levels = levels_id.is_some()
            && limited.contains(&message.id())
            && !before_levels.contains(&message.id());
        if removed.contains(&message.id()) || evades_levels && !now.lets_send(sender, event_type) {
            return Judgement::Hidden;
        }
        let limit = if evades_levels { now.reach(sender) } else { Reach::Anybody };
        match reaches.get(&message.id()).map_or(Reach::Nobody, |&it| it.min(limit)) {
            Reach::Nobody => Judgement::Shown,
            Reach::OwnServer => Judgement::RedactsOwn,
            Reach::Anybody => Judgement::RedactsAny,
        }
    };
    Ok(messages.iter().map(judge).collect())
}

/// The messages whose senders are not joined in the state, and that do not precede their removal, or
/// whose joins have lost to a join rule.
///
/// What a user has said stays when a state reset removes that user, but it erases nothing.
fn sent_after_removal(
    room: &mut LiveRoom,
    state: StateId,
    messages: &[Pdu],
) -> Result<HashSet<EventId>, JobError> {
    let mut by_entry = BTreeMap::<_, Vec<_>>::new();
    for message in messages {
        let entry = room.get(state, "m.room.member", message.sender());
        let is_out = match entry.and_then(|id| room.position(&id)) {
            Some(entry) => room.membership_at(entry) != Some(Membership::Join),
            None => true,
        };
        if is_out {
            by_entry.entry(entry).or_default().push(message.id());
        }
    }
    let without_entry = by_entry.remove(&None).unwrap_or_default();
    let without_entry = Vec::from_iter(without_entry.iter().filter_map(|id| room.position(id)));
    let rule = room.get(state, "m.room.join_rules", "").and_then(|id| room.position(&id));
    let closings = rule.map(|it| room.shutting_out(it, &without_entry)).unwrap_or_default();
    let mut found = HashSet::new();
    for (index, message) in without_entry.into_iter().enumerate() {
        if closings.get(index).is_some_and(Option::is_some)
            || is_redaction(&room.event_at(message)?)
        {
            found.insert(room.id_at(message));
        }
    }
    for (entry, ids) in by_entry {
        let earlier = before_first_loss(room, &ids, entry)?;
        found.extend(ids.into_iter().filter(|id| !earlier.contains(id)));
    }
    Ok(found)
}

fn before_first_loss(
    room: &mut LiveRoom,
    messages: &[EventId],
    entry: Option<EventId>,
) -> Result<HashSet<EventId>, JobError> {
    let answers = entry.map(|entry| precede_first_loss(room, messages, entry)).transpose()?;
    Ok(messages.iter().zip(answers.unwrap_or_default()).filter(|it| it.1).map(|it| *it.0).collect())
}

/// It goes by the type, since witnesses must answer alike, also if only some have the whole copy.
fn is_redaction(message: &Pdu) -> bool {
    message.event_type() == "m.room.redaction"
}
