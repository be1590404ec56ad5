//! The judgement in a witness's marks: what a timeline does with an event at some heads.

use std::collections::{BTreeSet, HashMap};

use roomstate_certificate::marks::Judgement;
use roomstate_event::{EventId, Pdu};
use roomstate_room::{Position, Reach, Restrictions, StateId};

use super::{descent, shown};
use crate::rooms::Levels;
use crate::{JobError, LiveRoom};

/// Judges resolved events under the `state` after the `heads`.
pub(super) fn judge(
    room: &mut LiveRoom,
    (heads, state): (&[EventId], StateId),
    events: &[Position],
) -> Result<Vec<Judgement>, JobError> {
    let (mut messages, mut pdus, mut state_events) = (Vec::new(), Vec::new(), Vec::new());
    for &event in events {
        if room.verdict_at(event).is_err() {
            continue;
        } else if room.key_at(event).is_none_or(|(it, _)| it == "m.room.redaction") {
            messages.push(event);
            pdus.push(room.event_at(event)?);
        } else {
            state_events.push(event);
        }
    }
    let of_messages = shown::judge_under(room, state, &pdus)?;
    let mut judged = HashMap::<_, _>::from_iter(messages.iter().copied().zip(of_messages));
    judged.extend(state_events.iter().map(|&it| (it, Judgement::Shown)));
    judged.extend(
        evading_bans(room, state, &state_events)?.into_iter().map(|it| (it, Judgement::Hidden)),
    );

    let mut threats = lessened_reaches(room, messages.iter().zip(&pdus), &judged)?;
    let shown = events.iter().copied().filter(|it| judged.get(it) >= Some(&Judgement::Shown));
    threats.extend(room.present().forbidding(&Vec::from_iter(shown))?);
    let threats = not_preceding(room, &threats);
    let entries = Vec::from_iter(threats.iter().map(|&[_, entry]| room.id_at(entry)));
    if !entries.is_empty() {
        let are_merged = descent::are_ancestors(room, &entries, heads);
        let unmerged = threats.iter().zip(are_merged).filter(|it| !it.1);
        judged.extend(unmerged.map(|(&[event, _], _)| (event, Judgement::Wait)));
    }
    Ok(events.iter().map(|it| judged.get(it).copied().unwrap_or(Judgement::Rejected)).collect())
}

/// Those of some state events that evade their senders' bans, or a removal that those have passed over.
fn evading_bans(
    room: &mut LiveRoom,
    state: StateId,
    events: &[Position],
) -> Result<BTreeSet<Position>, JobError> {
    let (mut pairs, mut removals) = (Vec::new(), HashMap::new());
    for (&event, bans) in
        events.iter().zip(room.forbidding(state, &Restrictions::default(), events))
    {
        for ban in bans {
            if let std::collections::hash_map::Entry::Vacant(unknown) = removals.entry(ban) {
                let mut present = room.present();
                unknown.insert(
                    [vec![ban], present.kicks_passed_over(ban)?, present.bans_passed_over(ban)?]
                        .concat(),
                );
            }
            pairs.extend(removals[&ban].iter().map(|&it| [event, it]));
        }
    }
    Ok(not_preceding(room, &pairs).into_iter().map(|[event, _]| event).collect())
}

/// Pairs each redaction with the power levels of the present under which it would reach less far. An erasure cannot be undone.
fn lessened_reaches<'a>(
    room: &mut LiveRoom,
    messages: impl Iterator<Item = (&'a Position, &'a Pdu)>,
    judged: &HashMap<Position, Judgement>,
) -> Result<Vec<[Position; 2]>, JobError> {
    let redactions = Vec::from_iter(messages.filter(|it| judged[it.0] == Judgement::RedactsAny));
    if redactions.is_empty() {
        return Ok(Vec::new());
    }
    let (create, mut pairs) = (&room.event_at(Position::FIRST)?, Vec::new());
    for levels in room.present().settings("m.room.power_levels")? {
        let Some(entry) = room.position(&levels.id()) else { continue };
        let levels = Levels { levels: Some(&levels), create };
        let lessened = redactions.iter().filter(|it| levels.reach(it.1.sender()) < Reach::Anybody);
        pairs.extend(lessened.map(|it| [*it.0, entry]));
    }
    Ok(pairs)
}

fn not_preceding(room: &LiveRoom, pairs: &[[Position; 2]]) -> Vec<[Position; 2]> {
    let beside =
        pairs.iter().zip(room.precede(pairs)).filter(|(it, precedes)| !precedes && it[0] != it[1]);
    beside.map(|it| *it.0).collect()
}
