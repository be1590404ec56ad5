//! The room's part in an update: the feeder's own answer to a question, and the copies that a member lacks.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;
use roomstate_certificate::chunk::Range;
use roomstate_certificate::marks::{
    Judgement, MAX_LISTED, Question, SignedAnswer, Word, pack_copies,
};
use roomstate_certificate::{At, Freshness, Statement};
use roomstate_event::{EventId, Pdu};
use roomstate_protocol::admission::Sender;
use roomstate_protocol::feed::feeder;
use roomstate_protocol::feed::updates::{MAX_BYTES, Shared};
use roomstate_protocol::feed::wire::MAX_WITNESSES;

use super::Feeds;
use super::marks::Survey;
use crate::policy::RoomPolicy;
use crate::{JobError, LiveRoom, RoomHandle};

const POWER_LEVELS: &str = "m.room.power_levels";
/// An answer is at most this much longer than the feeder's own, unless its marks differ.
const NAMES_BYTES: usize = 600;

/// A question that this feeder has answered itself.
pub(super) type Checked = feeder::Checked<Arc<Contents>>;

/// What the updates for one question share.
pub(super) struct Contents {
    power_levels: Vec<u8>,
    /// How many forward extremities the heads leave out.
    left_out: usize,
    /// Whether the room has a policy entry.
    pub has_policy: bool,
    /// What has been packed for each set of bases. Members are served in several groups, as their witnesses answer.
    bodies: Mutex<BTreeMap<u32, Bytes>>,
}

/// The first job of [checking](Self::finish) a question.
pub(super) struct Check {
    question: Arc<Question>,
    pub survey: Survey,
    statement: Statement,
    contents: Contents,
}

impl Check {
    /// Resolves the heads, at the cost of the `payer` if the question is for one member alone.
    pub fn begin(
        room: &mut LiveRoom,
        payer: Option<Sender>,
        question: Arc<Question>,
    ) -> Result<Self, JobError> {
        let survey = Survey::of(room, payer, question.clone())?;
        let heads = &question.heads;
        let state = room.state_after(heads)?;
        let contents = Contents {
            power_levels: room.prove_id(state, Range::entry(POWER_LEVELS, "")),
            left_out: room.heads().iter().filter(|id| !heads.contains(id)).count(),
            has_policy: RoomPolicy::of_present(room)?.is_some(),
            bodies: Mutex::default(),
        };
        let statement = room.statement(&At::Heads(heads.clone()))?;
        Ok(Self { question, survey, statement, contents })
    }

    pub async fn finish(self, feeds: &Feeds, room: &RoomHandle) -> Result<Checked, JobError> {
        let word = Word::Statement(feeds.witness.sign(self.statement, Freshness::UNKNOWN));
        let own =
            SignedAnswer { missing: Vec::new(), ..self.survey.sign(feeds, room, word).await? };
        Ok(Checked { question: self.question, own: own.into(), contents: self.contents.into() })
    }
}

/// The shared part of an update, with the copies that are new for some `bases`. All readers that see all messages get the same.
pub(super) fn pack_shared(
    room: &mut LiveRoom,
    checked: &Checked,
    reader: &str,
    bases: u32,
) -> Result<Bytes, JobError> {
    let mut bodies = checked.contents.bodies.lock();
    let is_shared = room.present().sees_all_messages(reader)?;
    if let Some(body) = bodies.get(&bases).filter(|_| is_shared) {
        return Ok(body.clone());
    }
    let body = Bytes::from(pack(room, checked, reader, Some(bases))?);
    bodies.extend(is_shared.then(|| (bases, body.clone())));
    Ok(body)
}

/// The same for one reader. Without `bases` it gets every copy that it may read.
pub(super) fn pack(
    room: &mut LiveRoom,
    Checked { question, own, contents }: &Checked,
    reader: &str,
    bases: Option<u32>,
) -> Result<Vec<u8>, JobError> {
    let mut shared = Shared {
        question: Question::clone(question),
        own: SignedAnswer::clone(own),
        power_levels: contents.power_levels.clone(),
        unmerged: contents.left_out,
        copies: Vec::new(),
    };
    let answers_bytes = MAX_WITNESSES * (own.to_bytes().len() + NAMES_BYTES);
    let most_bytes =
        MAX_BYTES.saturating_sub(shared.to_bytes().len() + answers_bytes.min(MAX_BYTES / 4));
    let mut wanted = BTreeSet::new();
    for (listed, mark) in question.events.iter().zip(&own.answer.marks) {
        let (Some(mark), Some(event)) = (mark, room.position(&listed.id)) else { continue };
        if bases.is_none_or(|bases| mark.new_for & bases != 0) {
            let is_levels = |it: &_| room.key_at(*it) == Some((POWER_LEVELS, ""));
            let cited = room.auth_events_at(event).filter(is_levels);
            wanted.extend(cited.filter(|_| mark.judgement >= Judgement::RedactsOwn).chain([event]));
        }
    }
    let ids = Vec::from_iter(wanted.into_iter().rev().map(|it| room.id_at(it)));
    let mut copies = copies_for(room, reader, &ids, most_bytes)?;
    copies.reverse();
    // The sizes were those in memory.
    let mut copies = &copies[..];
    loop {
        shared.copies = pack_copies(copies);
        if shared.copies.len() <= most_bytes || copies.is_empty() {
            return Ok(shared.to_bytes());
        }
        copies = &copies[copies.len().div_ceil(8)..];
    }
}

/// The copies that `reader` gets of those events that it may read, until they would take more than so many bytes.
pub(super) fn copies_for(
    room: &mut LiveRoom,
    reader: &str,
    ids: &[EventId],
    mut bytes_left: usize,
) -> Result<Vec<Pdu>, JobError> {
    let mut copies = Vec::new();
    for id in ids {
        let Some(copy) = room.present().event_for(reader, id)? else { continue };
        let Some(left) = bytes_left.checked_sub(copy.size_bytes()) else { break };
        bytes_left = left;
        copies.push(copy);
        if copies.len() == MAX_LISTED {
            break;
        }
    }
    Ok(copies)
}

/// As many of some answers as fit in an update beside its shared part.
pub(super) fn fitting(answers: &[Arc<SignedAnswer>], shared_bytes: usize) -> Vec<&SignedAnswer> {
    let mut bytes = shared_bytes + 1;
    let fits = |answer: &&SignedAnswer| {
        bytes += answer.to_bytes().len() + 3;
        bytes <= MAX_BYTES
    };
    answers.iter().map(|it| &**it).take(MAX_WITNESSES).take_while(fits).collect()
}
