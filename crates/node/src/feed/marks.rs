//! This server as the witness of a [checked move](roomstate_certificate::marks). It stores nothing for that.

use std::sync::Arc;

use axum::extract::{Path, RawQuery, State};
use roomstate_certificate::Hash;
use roomstate_certificate::marks::{
    Answer, BaseLevel, Judgement, Level, Mark, Question, SignedAnswer, Word,
};
use roomstate_event::{EventId, RoomId, ServerName};
use roomstate_federation::{ClientAddress, MatrixError, Signed};
use roomstate_protocol::Timers;
use roomstate_protocol::admission::Sender;
use roomstate_protocol::feed::wire::MAX_JUDGED;
use roomstate_protocol::witness::MAX_QUESTION_HEADS;
use roomstate_room::moves::{Descent, Walk};
use roomstate_room::{Position, StateId};
use tokio::time::timeout;

use super::differences::{self, sealed_positions};
use super::requests::{require_at_most, until_resolved};
use super::{Feeds, descent, judgements, turns};
use crate::{JobError, LiveRoom, Priority, RoomHandle};

/// The query by which a resident says that the heads can be pulled from it.
pub(super) const HAS_HEADS: &str = "has_heads=true";

/// All of an answer but its word. The first events are judged with the survey, and the others in jobs of their own,
/// so that joins get their turn in between.
pub(super) struct Survey {
    question: Arc<Question>,
    asker: Option<Sender>,
    levels: Vec<BaseLevel>,
    /// For each listed event, unless the room lacks it or has another state before it.
    descents: Vec<Option<Descent>>,
    /// For the first so many of those that have one.
    judgements: Vec<Judgement>,
    missing: Vec<EventId>,
    /// Whether the room has another state before a listed event.
    pub has_false_hash: bool,
}

/// Answers a question with signed marks and levels.
pub(super) async fn marks(
    State(feeds): State<Feeds>,
    Path(room_id): Path<RoomId>,
    RawQuery(query): RawQuery,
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
    let holder = Some(&asker.name).filter(|_| query.as_deref() == Some(HAS_HEADS));
    let word = word(&feeds, &room, &question, request.address);
    let word = pulling_if_slow(&feeds, &room, holder, word).await?;
    let (asked, payer) = (question.clone(), asker.clone());
    if question.is_about_descent() {
        until_resolved(&room, question.bases.concat()).await?;
        let job = move |room: &mut LiveRoom| descent_alone(room, &payer, &asked, word);
        let answer = room.run_as(asker, Priority::Feed, job).await?;
        return Ok(answer.sign(&question, Vec::new(), feeds.client.signing_key()).to_bytes());
    }
    let job = move |room: &mut LiveRoom| {
        require_access(room, &payer, &asked)?;
        Survey::of(room, Some(payer), asked)
    };
    let survey = turns::run(&room, asker, job).await?;
    Ok(survey.sign(&feeds, &room, word).await?.to_bytes())
}

/// The same for this server's own lead, whose followers' members may name it as a witness.
pub(super) async fn answer_own_lead(
    feeds: &Feeds,
    room: &RoomHandle,
    question: Arc<Question>,
) -> Result<SignedAnswer, JobError> {
    let word = word(feeds, room, &question, ClientAddress(None)).await?;
    let survey = room.run(Priority::Feed, move |room| Survey::of(room, None, question)).await?;
    survey.sign(feeds, room, word).await
}

/// This waits for the heads and for their merge, and refuses heads that rest on an assumption.
async fn word(
    feeds: &Feeds,
    room: &RoomHandle,
    question: &Question,
    asker: ClientAddress,
) -> Result<Word, JobError> {
    Ok(Word::Statement(feeds.witness.answer_for_feed(room, question.heads.clone(), asker).await?))
}

/// If the word is slow, the heads may be missing, and are pulled from their `holder`.
async fn pulling_if_slow(
    feeds: &Feeds,
    room: &RoomHandle,
    holder: Option<&ServerName>,
    word: impl Future<Output = Result<Word, JobError>>,
) -> Result<Word, JobError> {
    let mut word = std::pin::pin!(word);
    if let Ok(word) = timeout(Timers::DEFAULT.witness.witness_pull, &mut word).await {
        return word;
    }
    // Whoever is in the room can have us compare forward extremities with it anyway.
    if let Some(holder) = holder
        && room.require_full_access(holder).await.is_ok()
    {
        feeds.syncs.room(room).heard_from(holder, true);
    }
    word.await
}

impl Survey {
    /// Surveys a question that the `asker` may put, or one of this server's own.
    pub fn of(
        room: &mut LiveRoom,
        asker: Option<Sender>,
        question: Arc<Question>,
    ) -> Result<Self, JobError> {
        let payer = payer(room, &asker);
        let (heads, state) = resolve(room, &payer, &question.heads)?;
        let difference = differences::find(room, &payer, (&heads, state), &question.bases)?;
        let (mut events, mut has_false_hash) = (Vec::new(), false);
        for listed in &question.events {
            let state_hash = state_hash_before(room, &listed.id)?;
            has_false_hash |= state_hash.is_some_and(|it| it != listed.state_hash);
            events
                .push(room.position(&listed.id).filter(|_| state_hash == Some(listed.state_hash)));
        }
        let held = Vec::from_iter(events.iter().flatten().copied());
        let (levels, lacking) = difference.levels(question.span, &held.iter().copied().collect());
        let mut missing = Vec::new();
        for id in Vec::from_iter(lacking.into_iter().map(|it| room.id_at(it))) {
            let may_read = match &asker {
                Some(asker) => room.present().may_read(&asker.name, &id)?,
                None => true,
            };
            missing.extend(may_read.then_some(id));
        }
        let descents = descents(room, difference.walk(), &question.heads, &events);
        let first = &held[..held.len().min(MAX_JUDGED)];
        let judgements = judgements::judge(room, (&question.heads, state), first)?;
        let levels = levels[..question.bases.len()].into();
        Ok(Self { question, asker, levels, descents, judgements, missing, has_false_hash })
    }

    /// Judges the other events, and signs the answer.
    pub async fn sign(
        self,
        feeds: &Feeds,
        room: &RoomHandle,
        word: Word,
    ) -> Result<SignedAnswer, JobError> {
        let Self { question, asker, levels, descents, mut judgements, missing, .. } = self;
        let held = question.events.iter().zip(&descents).filter(|it| it.1.is_some());
        for ids in Vec::from_iter(held.map(|it| it.0.id).skip(judgements.len())).chunks(MAX_JUDGED)
        {
            let (asked, by, ids) = (question.clone(), asker.clone(), ids.to_vec());
            let job = move |room: &mut LiveRoom| judge(room, &payer(room, &by), &asked.heads, &ids);
            judgements.extend(match asker.clone() {
                Some(asker) => turns::run(room, asker, job).await?,
                None => room.run(Priority::Feed, job).await?,
            });
        }
        let mut judgements = judgements.into_iter();
        let mark = |descent: Option<Descent>| {
            let Descent { is_in, new_for } = descent?;
            Some(Mark { judgement: judgements.next()?, is_in, new_for })
        };
        let answer = Answer { word, levels, marks: descents.into_iter().map(mark).collect() };
        Ok(answer.sign(&question, missing, feeds.client.signing_key()))
    }
}

/// In whose turn a far merge is worked out.
pub(super) fn payer(room: &LiveRoom, asker: &Option<Sender>) -> Sender {
    asker.clone().unwrap_or_else(|| room.context.settings.name.as_str().into())
}

/// `None` unless the room has resolved the event from its create event on.
pub(super) fn state_hash_before(
    room: &mut LiveRoom,
    id: &EventId,
) -> Result<Option<Hash>, JobError> {
    Ok(match room.position(id).map(|_| room.answer(id)).transpose()? {
        Some(roomstate_room::Answer::Resolved(it)) => Some(it.state_hash),
        _ => None,
    })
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
    let are_in = descent::are_ancestors(room, &ids, &question.heads);
    let mut marks = Vec::from_iter(are_in.into_iter().map(mark));
    for (index, base) in question.bases.iter().enumerate() {
        sealed_positions(room, base).ok_or_else(was_repaired)?;
        for (mark, is_old) in marks.iter_mut().zip(descent::are_ancestors(room, &ids, base)) {
            mark.new_for |= u32::from(!is_old) << index;
        }
    }
    // The room has all ancestors of the heads and the bases, so none leads to an event that it lacks.
    let level = BaseLevel { level: Level::None, is_far: false, is_crossed: false };
    let marks = marks.into_iter().map(Some).collect();
    Ok(Answer { word, levels: vec![level; question.bases.len()], marks })
}

pub(super) fn require_access(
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
pub(super) fn resolve(
    room: &mut LiveRoom,
    asker: &Sender,
    heads: &[EventId],
) -> Result<(Vec<Position>, StateId), JobError> {
    room.require_may_witness()?;
    let positions = sealed_positions(room, heads).ok_or_else(was_repaired)?;
    room.require_merged(heads, asker.clone())?;
    Ok((positions, room.state_after(heads)?))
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
        if below.is_empty() { Vec::new() } else { descent::are_ancestors(room, &below, heads) };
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
