//! The encoding of questions and answers.
//!
//! ```text
//! question = prefix  create  list(head)  list(list(head))  bound  bound  list(event_id  state_hash)
//! bound    = 0 | 1  timestamp[8]  event_id
//! answer   = prefix  bytes(word)  list(level)  list(mark)  list(missing_id)  signature
//! level    = one byte: the level, plus 4 if it is far, plus 8 if it is crossed
//! mark     = 0 | one byte: 1 + the judgement, plus 8 if it is in; varint(new_for)
//! ```

use std::collections::BTreeSet;

use roomstate_event::EventId;
use roomstate_event::codec::{DecodeError, Write};

use super::{
    Answer, BaseLevel, Judgement, Level, Listed, MAX_BASES, MAX_LISTED, MAX_MISSING, Mark, PageKey,
    Question, SignedAnswer, Span, Word,
};
use crate::invalid::require;
use crate::wire::{Decoder, Encoder};
use crate::{Invalid, Kind, MAX_HEADS, Signature, Signed, SignedAttestation};

const LEVELS: [Level; 4] = [Level::Unknown, Level::None, Level::Safe, Level::Whole];
const FAR: u8 = 4;
const CROSSED: u8 = 8;
const IN: u8 = 8;

impl Question {
    /// Its encoding.
    pub fn to_bytes(&self) -> Vec<u8> {
        let mut out = Encoder::after(Kind::MarksQuestion.prefix());
        out.hash(self.create.as_bytes());
        out.ids(&self.heads);
        out.list(&self.bases, |out, base| out.ids(base));
        for bound in [self.span.from, self.span.until] {
            out.out.push(bound.is_some().into());
            if let Some(PageKey { timestamp, id }) = bound {
                out.out.extend(timestamp.to_be_bytes());
                out.hash(id.as_bytes());
            }
        }
        out.list(&self.events, |out, event| {
            out.hash(event.id.as_bytes());
            out.hash(&event.state_hash.0);
        });
        out.out
    }

    /// Decodes one.
    pub fn from_bytes(bytes: &[u8]) -> Result<Self, Invalid> {
        let input = &mut Decoder::of_kind(bytes, Kind::MarksQuestion)?;
        let (create, heads) = (input.id()?, read_heads(input)?);
        let bases = input.list(MAX_BASES, read_heads)?;
        let span = Span { from: read_bound(input)?, until: read_bound(input)? };
        let events: Vec<_> =
            input.list(MAX_LISTED, |it| Ok(Listed { id: it.id()?, state_hash: it.hash()? }))?;
        let ids = BTreeSet::from_iter(events.iter().map(|it| it.id));
        require(ids.len() == events.len(), "an event is listed twice")?;
        input.input.finish()?;
        Ok(Self { create, heads, bases, span, events })
    }
}

impl Answer {
    pub(super) fn to_bytes(&self) -> Vec<u8> {
        let mut out = Encoder::after(Kind::Marks.prefix());
        out.out.put_bytes(&match &self.word {
            Word::Statement(signed) => signed.to_bytes(),
            Word::Attestation(signed) => signed.to_bytes(),
        });
        out.list(&self.levels, |out, it| {
            out.out.push(
                it.level as u8 + FAR * u8::from(it.is_far) + CROSSED * u8::from(it.is_crossed),
            )
        });
        out.list(&self.marks, |out, mark| match mark {
            None => out.out.push(0),
            Some(mark) => {
                out.out.push(1 + mark.judgement as u8 + IN * u8::from(mark.is_in));
                out.out.put_varint(mark.new_for.into());
            }
        });
        out.out
    }
}

impl SignedAnswer {
    /// Its encoding.
    pub fn to_bytes(&self) -> Vec<u8> {
        let mut out = Encoder::after(self.answer.to_bytes());
        out.ids(&self.missing);
        self.signature.write(&mut out.out);
        out.out
    }

    /// Decodes one, without checking it.
    pub fn from_bytes(bytes: &[u8]) -> Result<Self, Invalid> {
        let input = &mut Decoder::of_kind(bytes, Kind::Marks)?;
        let word = input.input.bytes()?;
        let word = match Kind::of(word)? {
            Kind::Attestation => Word::Attestation(SignedAttestation::from_bytes(word)?),
            _ => Word::Statement(Signed::from_bytes(word)?),
        };
        let (levels, marks) =
            (input.list(MAX_BASES, read_level)?, input.list(MAX_LISTED, read_mark)?);
        let missing = input.list(MAX_MISSING, Decoder::id)?;
        let signature = Signature::read_last(&mut input.input)?;
        Ok(Self { answer: Answer { word, levels, marks }, missing, signature })
    }
}

fn read_heads(input: &mut Decoder) -> Result<Vec<EventId>, DecodeError> {
    let heads: Vec<_> = input.list(MAX_HEADS, Decoder::id)?;
    require(!heads.is_empty() && heads.is_sorted_by(|a, b| a < b), "the heads are not in order")?;
    Ok(heads)
}

fn read_bound(input: &mut Decoder) -> Result<Option<PageKey>, DecodeError> {
    if !input.flag()? {
        return Ok(None);
    }
    Ok(Some(PageKey { timestamp: i64::from_be_bytes(input.input.array()?), id: input.id()? }))
}

fn read_level(input: &mut Decoder) -> Result<BaseLevel, DecodeError> {
    let byte = input.input.byte()?;
    let level =
        LEVELS.get(usize::from(byte & !(FAR | CROSSED))).ok_or(DecodeError("unknown level"))?;
    Ok(BaseLevel { level: *level, is_far: byte & FAR != 0, is_crossed: byte & CROSSED != 0 })
}

fn read_mark(input: &mut Decoder) -> Result<Option<Mark>, DecodeError> {
    let byte = input.input.byte()?;
    if byte == 0 {
        return Ok(None);
    }
    let judgement = usize::from(byte & !IN).checked_sub(1).and_then(|it| Judgement::ALL.get(it));
    let judgement = *judgement.ok_or(DecodeError("unknown judgement"))?;
    Ok(Some(Mark { judgement, is_in: byte & IN != 0, new_for: input.number()? }))
}
