//! This server as the witness of a [checked move](roomstate_certificate::marks). It stores nothing for that.

use std::collections::HashSet;
use std::sync::Arc;

use axum::extract::{Path, State};
use roomstate_certificate::marks::{Answer, BaseLevel, Judgement, Level, Mark, Question, Word};
use roomstate_event::{EventId, RoomId};
use roomstate_federation::{MatrixError, Signed};
use roomstate_protocol::admission::Sender;
use roomstate_protocol::feed::wire::MAX_JUDGED;
use roomstate_protocol::witness::{self, COSTLY_FEED_MERGE, MAX_QUESTION_HEADS};
use roomstate_room::moves::{Descent, Move, MoveLimits, Walk};
use roomstate_room::{Position, StateId};

use super::requests::{require_at_most, until_resolved};
use super::{Feeds, judgements, packing};
use crate::{JobError, LiveRoom, Priority};

/// How many costly merges one question gets for its bases. Any further such base is unknown.
const MAX_COSTLY_BASES: usize = 4;

/// All of an answer that the graph and the states give.
struct Survey {
    levels: Vec<BaseLevel>,
    /// For each listed event, unless the room lacks it or has another state before it.
    descents: Vec<Option<Descent>>,
    missing: Vec<EventId>,
}

/// Answers a question with signed marks and levels.
pub(super) async fn marks(
    State(feeds): State<Feeds>,
    Path(room_id): Path<RoomId>,
    request: Signed,
) -> Result<Vec<u8>, MatrixError> {
    let question = Question::from_bytes(&request.body).map_err(MatrixError::invalid_param)?;
    for heads in question.bases.iter().chain([&question.heads]) {
        require_at_most(heads.len(), MAX_QUESTION_HEADS, "heads in one set")?;
    }
    let (room, question, asker) = (feeds.room(&room_id)?, Arc::new(question), request.sender());
    if question.create != room.create().id() {
        return Err(MatrixError::invalid_param("the question is about another room"));
    }
    // This waits for the heads and for their merge, and refuses heads that rest on an assumption.
    let heads = witness::Question::Feed { heads: question.heads.clone(), unmerged: Vec::new() };
    let word = Word::Statement(feeds.witness.answer(&room, heads, request.address).await?.signed);
    if question.is_about_descent() {
        until_resolved(&room, question.bases.concat()).await?;
        let (asked, payer) = (question.clone(), asker.clone());
        let job = move |room: &mut LiveRoom| descent_alone(room, &payer, &asked, word);
        let answer = room.run_as(asker, Priority::Feed, job).await?;
        return Ok(answer.sign(&question, Vec::new(), feeds.client.signing_key()).to_bytes());
    }

    let (asked, payer) = (question.clone(), asker.clone());
    let job = move |room: &mut LiveRoom| survey(room, &payer, &asked);
    let Survey { levels, descents, missing } =
        room.run_as(asker.clone(), Priority::Feed, job).await?;

    // Each part is a job of its own, so that joins get their turn in between.
    let held = question.events.iter().zip(&descents).filter(|it| it.1.is_some());
    let mut judgements = Vec::new();
    for ids in Vec::from_iter(held.map(|it| it.0.id)).chunks(MAX_JUDGED) {
        let (asked, payer, ids) = (question.clone(), asker.clone(), ids.to_vec());
        let job = move |room: &mut LiveRoom| judge(room, &payer, &asked.heads, &ids);
        judgements.extend(room.run_as(asker.clone(), Priority::Feed, job).await?);
    }
    let mut judgements = judgements.into_iter();
    let mark = |descent: Option<Descent>| {
        let Descent { is_in, new_for } = descent?;
        Some(Mark { judgement: judgements.next()?, is_in, new_for })
    };
    let answer = Answer { word, levels, marks: descents.into_iter().map(mark).collect() };
    Ok(answer.sign(&question, missing, feeds.client.signing_key()).to_bytes())
}

fn survey(room: &mut LiveRoom, asker: &Sender, question: &Question) -> Result<Survey, JobError> {
    require_access(room, asker, question)?;
    let (heads, state) = resolve(room, asker, &question.heads)?;
    let bases = question.bases.iter().map(|it| sealed_positions(room, it).unwrap_or_default());
    let moved = room.begin_move(&heads, &Vec::from_iter(bases), MoveLimits::DEFAULT);
    let base_states = base_states(room, asker, &question.bases, &moved)?;
    let difference = room.difference(moved, state, &base_states);

    let mut events = Vec::new();
    for listed in &question.events {
        let is_held = room.position(&listed.id).is_some()
            && matches!(room.answer(&listed.id)?,
                roomstate_room::Answer::Resolved(it) if it.state_hash == listed.state_hash);
        events.push(room.position(&listed.id).filter(|_| is_held));
    }
    let listed = HashSet::from_iter(events.iter().flatten().copied());
    let (levels, lacking) = difference.levels(question.span, &listed);
    let mut missing = Vec::new();
    for id in Vec::from_iter(lacking.into_iter().map(|it| room.id_at(it))) {
        missing.extend(room.present().may_read(&asker.name, &id)?.then_some(id));
    }
    let descents = descents(room, difference.walk(), &question.heads, &events);
    Ok(Survey { levels: levels[..question.bases.len()].into(), descents, missing })
}

/// Says who leads to the events. That takes no base's state, so a base may be any set of events.
fn descent_alone(
    room: &mut LiveRoom,
    asker: &Sender,
    question: &Question,
    word: Word,
) -> Result<Answer, JobError> {
    require_access(room, asker, question)?;
    let ids = Vec::from_iter(question.events.iter().map(|it| it.id));
    let mark = |is_in| Mark { judgement: Judgement::Wait, is_in, new_for: 0 };
    let are_in = packing::are_ancestors(room, &ids, &question.heads);
    let mut marks = Vec::from_iter(are_in.into_iter().map(mark));
    for (index, base) in question.bases.iter().enumerate() {
        sealed_positions(room, base).ok_or_else(was_repaired)?;
        for (mark, is_old) in marks.iter_mut().zip(packing::are_ancestors(room, &ids, base)) {
            mark.new_for |= u32::from(!is_old) << index;
        }
    }
    // The room has all ancestors of the heads and the bases, so none leads to an event that it lacks.
    let level = BaseLevel { level: Level::None, is_far: false, is_crossed: false };
    let marks = marks.into_iter().map(Some).collect();
    Ok(Answer { word, levels: vec![level; question.bases.len()], marks })
}

fn require_access(
    room: &mut LiveRoom,
    asker: &Sender,
    question: &Question,
) -> Result<(), JobError> {
    room.require_may_witness()?;
    room.present().require_some_access(&asker.name)?;
    let listed = question.events.iter().map(|it| &it.id);
    let named = question.bases.iter().flatten().chain(&question.heads).chain(listed);
    let mut named = Vec::from_iter(named.filter_map(|id| room.position(id)));
    named.sort_unstable_by(|a, b| b.cmp(a));
    named.dedup();
    // The newest come first, so that a removed server is refused after one pass through the graph.
    for events in named.chunks(MAX_QUESTION_HEADS) {
        let ids = Vec::from_iter(events.iter().map(|&it| room.id_at(it)));
        room.present().require_none_after_removal(&asker.name, &ids)?;
    }
    Ok(())
}

/// The positions of the heads, and the state after them. The room may have been read again since the last job.
fn resolve(
    room: &mut LiveRoom,
    asker: &Sender,
    heads: &[EventId],
) -> Result<(Vec<Position>, StateId), JobError> {
    room.require_may_witness()?;
    let positions = sealed_positions(room, heads).ok_or_else(was_repaired)?;
    room.require_merged(heads, asker.clone())?;
    Ok((positions, room.state_after(heads)?))
}

/// `None` unless the room has resolved all of the events from its create event on.
fn sealed_positions(room: &LiveRoom, ids: &[EventId]) -> Option<Vec<Position>> {
    room.require_sealed(ids).ok()?;
    ids.iter().map(|id| room.position(id)).collect()
}

/// The states that the move needs, as far as they are cheap. A far merge is queued for a later question.
fn base_states(
    room: &mut LiveRoom,
    asker: &Sender,
    bases: &[Vec<EventId>],
    moved: &Move,
) -> Result<Vec<Option<StateId>>, JobError> {
    let (mut states, mut costly) = (vec![None; bases.len()], 0);
    for (index, base) in bases.iter().enumerate().filter(|it| moved.needs_state_of(it.0)) {
        room.forget_lost_turn(base)?;
        match room.require_merged(base, asker.clone()) {
            Err(JobError::Overloaded { .. }) => continue,
            outcome => outcome?,
        }
        let is_costly = room.is_merge_above(base, COSTLY_FEED_MERGE)?;
        costly += usize::from(is_costly);
        if !is_costly || costly <= MAX_COSTLY_BASES {
            states[index] = Some(room.state_after(base)?);
        }
    }
    Ok(states)
}

fn descents(
    room: &mut LiveRoom,
    walk: &Walk,
    heads: &[EventId],
    events: &[Option<Position>],
) -> Vec<Option<Descent>> {
    let below = events.iter().flatten().filter(|&&it| walk.descent(it).is_none());
    let below = Vec::from_iter(below.map(|&it| room.id_at(it)));
    let are_in =
        if below.is_empty() { Vec::new() } else { packing::are_ancestors(room, &below, heads) };
    let mut below = are_in.into_iter().map(|is_in| walk.descent_below(is_in));
    events.iter().map(|&event| walk.descent(event?).or_else(|| below.next())).collect()
}

fn judge(
    room: &mut LiveRoom,
    asker: &Sender,
    heads: &[EventId],
    ids: &[EventId],
) -> Result<Vec<Judgement>, JobError> {
    let (_, state) = resolve(room, asker, heads)?;
    let events = sealed_positions(room, ids).ok_or_else(was_repaired)?;
    judgements::judge(room, (heads, state), &events)
}

fn was_repaired() -> JobError {
    JobError::unavailable("the room was repaired meanwhile")
}
