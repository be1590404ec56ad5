//! The stream of a feed. A length is little-endian, and a heartbeat is empty.
//!
//! ```text
//! message = length[4]  (0 update | 1 | 2 | 3)?
//! update  = list(bytes(answer))  shared
//! shared  = bytes(question)  bytes(answer)  bytes(power_levels)  varint(unmerged)  bytes(copies)
//! ```

use roomstate_certificate::chunk::{self, Range};
use roomstate_certificate::marks::{Question, SignedAnswer, unpack_copies};
use roomstate_certificate::{Hash, Invalid, RoomRef};
use roomstate_event::codec::{DecodeError, Reader, Write};
use roomstate_event::{EventId, Pdu};

use super::MAX_BYTES;
use crate::feed::wire::MAX_WITNESSES;

const LENGTH_BYTES: usize = 4;
const UPDATE: u8 = 0;
const TOO_FEW_WITNESSES: u8 = 1;
const REST_WHEN_QUIET: u8 = 2;
const HAS_POLICY: u8 = 3;

/// One piece of a feed.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Message {
    /// The resident is still there.
    Heartbeat,
    /// A move. It may end at the heads that it starts from, for fresher words or for unmerged events.
    Update(Box<Update>),
    /// No update will come, because too few of the member's witnesses have a user in the room.
    TooFewWitnesses,
    /// The resident unloads idle rooms, so the member should close this feed when the room is [quiet](crate::feed::quiet).
    RestWhenQuiet,
    /// The room has an entry that names a policy server, or once did. Nothing proves it.
    HasPolicy,
}

/// A question with all that one member needs to act on it. Nothing in it is checked yet.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Update {
    /// The answers of the member's witnesses.
    pub answers: Vec<SignedAnswer>,
    /// The rest.
    pub shared: Shared,
}

/// The part of an [`Update`] that is the same for all members on one base.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Shared {
    /// The question.
    pub question: Question,
    /// The feeder's own answer. It never counts as a witness's, and its word does not say how fresh the heads are.
    pub own: SignedAnswer,
    /// The [proof](chunk::write_id) of the power levels in the state after the heads.
    pub power_levels: Vec<u8>,
    /// How many of the feeder's forward extremities the heads leave out. Nothing proves it.
    pub unmerged: usize,
    /// The [packed](roomstate_certificate::marks::pack_copies) PDUs of the listed events that are new for the
    /// member's base, ancestors first. They may include some that it has had as loose events, and lack some that
    /// did not fit. The power levels that a listed redaction cites come too.
    pub copies: Vec<u8>,
}

/// Cuts a feed's bytes into messages.
#[derive(Default)]
pub struct Messages {
    buffer: Vec<u8>,
}

impl Message {
    /// What precedes an encoded [`Shared`] part of this length in one member's feed.
    pub fn header<'a>(
        answers: impl ExactSizeIterator<Item = &'a SignedAnswer>,
        shared_bytes: usize,
    ) -> Vec<u8> {
        let answers = encode_answers(answers);
        let length = (1 + answers.len() + shared_bytes) as u32;
        [&length.to_le_bytes()[..], &[UPDATE], &answers].concat()
    }

    /// Its encoding. A feeder sends an update's header and the rest apart, as members share the rest.
    pub fn to_bytes(&self) -> Vec<u8> {
        let body = match self {
            Self::Heartbeat => Vec::new(),
            Self::Update(update) => [vec![UPDATE], update.to_bytes()].concat(),
            Self::TooFewWitnesses => vec![TOO_FEW_WITNESSES],
            Self::RestWhenQuiet => vec![REST_WHEN_QUIET],
            Self::HasPolicy => vec![HAS_POLICY],
        };
        [&(body.len() as u32).to_le_bytes()[..], &body].concat()
    }

    fn from_bytes(bytes: &[u8]) -> Result<Self, Invalid> {
        match bytes {
            [] => Ok(Self::Heartbeat),
            [UPDATE, update @ ..] => Ok(Self::Update(Box::new(Update::from_bytes(update)?))),
            [TOO_FEW_WITNESSES] => Ok(Self::TooFewWitnesses),
            [REST_WHEN_QUIET] => Ok(Self::RestWhenQuiet),
            [HAS_POLICY] => Ok(Self::HasPolicy),
            _ => Err(DecodeError("a message of the feed is of no known kind").into()),
        }
    }
}

impl Update {
    /// Its encoding.
    pub fn to_bytes(&self) -> Vec<u8> {
        Self::encode(self.answers.iter(), &self.shared.to_bytes())
    }

    /// The same, from an encoded [`Shared`] part.
    pub fn encode<'a>(
        answers: impl ExactSizeIterator<Item = &'a SignedAnswer>,
        shared: &[u8],
    ) -> Vec<u8> {
        [&encode_answers(answers)[..], shared].concat()
    }

    /// Decodes one.
    pub fn from_bytes(bytes: &[u8]) -> Result<Self, Invalid> {
        let input = &mut Reader::new(bytes);
        let answers = (0..input.count(MAX_WITNESSES)?)
            .map(|_| SignedAnswer::from_bytes(input.bytes()?))
            .collect::<Result<_, _>>()?;
        let shared = Shared {
            question: Question::from_bytes(input.bytes()?)?,
            own: SignedAnswer::from_bytes(input.bytes()?)?,
            power_levels: input.bytes()?.into(),
            unmerged: input.varint()? as usize,
            copies: input.bytes()?.into(),
        };
        input.finish()?;
        Ok(Self { answers, shared })
    }
}

impl Shared {
    /// Its encoding, which follows a [header](Message::header).
    pub fn to_bytes(&self) -> Vec<u8> {
        let mut out = Vec::new();
        out.put_bytes(&self.question.to_bytes());
        out.put_bytes(&self.own.to_bytes());
        out.put_bytes(&self.power_levels);
        out.put_varint(self.unmerged as u64);
        out.put_bytes(&self.copies);
        out
    }

    /// The power levels in the state after the heads, whose hash the witnesses have given.
    pub fn power_levels(&self, state_hash: Hash) -> Result<Option<EventId>, Invalid> {
        chunk::check_id(&self.power_levels, state_hash, Range::entry("m.room.power_levels", ""))
    }

    /// The PDUs. Each is an event of the room, and nothing proves its signatures.
    pub fn copies(&self, room: &RoomRef) -> Result<Vec<Pdu>, Invalid> {
        unpack_copies(&self.copies, room)
    }
}

fn encode_answers<'a>(answers: impl ExactSizeIterator<Item = &'a SignedAnswer>) -> Vec<u8> {
    let mut out = Vec::new();
    out.put_varint(answers.len() as u64);
    answers.for_each(|answer| out.put_bytes(&answer.to_bytes()));
    out
}

impl Messages {
    /// Takes the next bytes of the feed.
    pub fn push(&mut self, bytes: &[u8]) {
        self.buffer.extend_from_slice(bytes);
    }

    /// The next message, or `None` if not all of it has come.
    pub fn pop(&mut self) -> Result<Option<Message>, Invalid> {
        let Some((length, rest)) = self.buffer.split_first_chunk() else { return Ok(None) };
        let length = u32::from_le_bytes(*length) as usize;
        if length > 1 + MAX_BYTES {
            return Err(DecodeError("a message of the feed is too large").into());
        }
        let Some(bytes) = rest.get(..length) else { return Ok(None) };
        let message = Message::from_bytes(bytes)?;
        self.buffer.drain(..LENGTH_BYTES + length);
        Ok(Some(message))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::feed::feeder::bench::{Bench, base};

    fn update() -> Message {
        let bench = Bench::new(1);
        let question = bench.question(7, &[base(3), base(4)], &[]);
        let answer = |name| SignedAnswer::clone(&bench.answer(name, &question));
        let (answers, own) = (vec![answer("a"), answer("b")], answer("feeder"));
        let (power_levels, copies) = (vec![5; 300], vec![6; 9]);
        let shared = Shared {
            question: Question::clone(&question),
            own,
            power_levels,
            unmerged: 700,
            copies,
        };
        Message::Update(Box::new(Update { answers, shared }))
    }

    #[test]
    fn every_kind_of_message_comes_out_whole_however_the_stream_is_cut() {
        let sent = [
            update(),
            Message::Heartbeat,
            Message::TooFewWitnesses,
            Message::RestWhenQuiet,
            Message::HasPolicy,
        ];
        let stream = Vec::from_iter(sent.iter().flat_map(Message::to_bytes));
        for size in [1, 3, 100, 10_000] {
            let (mut messages, mut read) = (Messages::default(), Vec::new());
            for piece in stream.chunks(size) {
                messages.push(piece);
                read.extend(std::iter::from_fn(|| messages.pop().unwrap()));
            }
            assert_eq!(read, sent);
        }
    }

    #[test]
    fn a_header_and_the_shared_part_make_an_update() {
        let Message::Update(it) = update() else { unreachable!() };
        let shared = it.shared.to_bytes();
        assert_eq!(
            [Message::header(it.answers.iter(), shared.len()), shared].concat(),
            update().to_bytes()
        );
    }

    #[test]
    fn a_message_that_is_too_large_is_refused_before_it_has_come() {
        let mut messages = Messages::default();
        messages.push(&Message::header([].iter(), MAX_BYTES));
        assert!(messages.pop().is_err());
    }
}
