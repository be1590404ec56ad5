//! What travels in `POST …/rounds`. The body is a [`Request`] as JSON. Only [`Request::Follow`] gets a stream.
//!
//! ```text
//! stream   = frame(reply as JSON)  frame(bytes(batch)  signature)…
//! frame    = length[4, little-endian]  bytes
//! batch    = varint(number)  (0 | 1 standing)  list(news)
//! standing = varint(followers)  list(successor)  (0 | 1 rival)
//! news     = 0  varint(round)  is_for_all  list(witness)  bytes(question)
//!          | 1  varint(round)  bytes(start)  varint(length)  bytes(end)
//! ```
//!
//! Witnesses that agree sign the same statement. So an answer goes on after its start as the batch's previous one does, for `length` bytes.

use std::collections::BTreeMap;
use std::sync::{Arc, OnceLock};

use roomstate_certificate::marks::{Question, SignedAnswer};
use roomstate_certificate::{Hash, Invalid, Signature};
use roomstate_event::codec::{DecodeError, Reader, Write};
use roomstate_event::{EventId, Keys, ServerName, SigningKey};
use serde::{Deserialize, Serialize};

use crate::feed::updates::{Base, Emitted, MAX_ASKED, Round, RoundId};

/// The size of the largest frame.
pub const MAX_FRAME_BYTES: usize = 1 << 20;
/// The most names in any list.
pub const MAX_NAMES: usize = 2 * MAX_ASKED;
/// The most rounds and answers in a batch.
pub(super) const MAX_NEWS: usize = 64;
const LENGTH_BYTES: usize = 4;
/// An answer's statement begins within so many bytes, after its prefixes and a length.
const STATEMENT_START: usize = 32;

/// The body of a request.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Request {
    /// Asks for a lead's rounds, of that lead or of a relay.
    Follow {
        /// The lead.
        lead: ServerName,
        /// The leads that the asker knows of, and does not want to be sent to.
        avoided: Vec<ServerName>,
        /// Its first report.
        report: Report,
    },
    /// Replaces the asker's report on a stream that it has.
    Report {
        /// The lead.
        lead: ServerName,
        /// The report.
        report: Report,
    },
    /// Asks a server for the largest lead that it follows or is. The response is a [`Rival`], or null.
    Look,
}

/// What a feeder wants for itself and for all below it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Report {
    /// How many feeders those are. Only the first parent is told, so that the lead counts each once.
    pub followers: u32,
    /// The witnesses, each with how much it is wanted.
    pub witnesses: BTreeMap<ServerName, u32>,
    /// The bases. Each is wished for until one round has had it.
    pub bases: Vec<Base>,
}

/// The first frame of a stream. Only after `Granted` do others follow.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Reply {
    /// The asker has a place.
    Granted {
        /// How far the parent is from the lead. A parent is always nearer than its child, so streams form no cycle.
        depth: u8,
    },
    /// These have taken all the places, and relay the rounds. There are none if this server does not have them.
    Referred(Vec<ServerName>),
    /// The server need not begin to lead, since it follows this lead.
    Elsewhere(ServerName),
}

/// A lead, as others hear of it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Rival {
    /// Its name.
    pub lead: ServerName,
    /// How many feeders follow it.
    pub followers: u32,
}

/// What a lead says of itself. Nothing proves it.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Standing {
    /// How many feeders follow it.
    pub followers: u32,
    /// The most wanted other witnesses. If the lead stops, its followers all try them in this order.
    pub successors: Vec<ServerName>,
    /// A lead that has more followers.
    pub rival: Option<ServerName>,
}

/// A piece of a lead's stream. Relays pass it on unchanged.
#[derive(Debug, Default)]
pub struct Batch {
    /// One more than the last one's, so that a relay cannot leave one out unnoticed.
    pub number: u64,
    /// It comes once in every beat.
    pub standing: Option<Standing>,
    /// The rounds and answers, under the lead's own numbers.
    pub news: Vec<Emitted>,
    frame: OnceLock<Arc<[u8]>>,
}

/// A batch whose signature has yet to be checked.
pub struct UncheckedBatch {
    batch: Batch,
    signature: Signature,
    body: Hash,
}

/// Cuts a stream's bytes into frames.
#[derive(Default)]
pub struct Frames {
    buffer: Vec<u8>,
}

impl Reply {
    /// Its frame.
    pub fn to_frame(&self) -> Vec<u8> {
        frame(&serde_json::to_vec(self).unwrap_or_default())
    }

    /// Decodes one.
    pub fn from_frame(frame: &[u8]) -> Option<Self> {
        serde_json::from_slice(frame.get(LENGTH_BYTES..)?).ok()
    }
}

impl Batch {
    /// A batch that nobody has signed yet.
    pub fn new(number: u64, standing: Option<Standing>, news: Vec<Emitted>) -> Self {
        Self { number, standing, news, frame: OnceLock::new() }
    }

    /// The frame in which it has come. A lead's own batch is signed with `key`, for the room that `create` began.
    pub fn frame(&self, create: EventId, key: &SigningKey) -> &Arc<[u8]> {
        self.frame.get_or_init(|| {
            let (body, mut out) = (self.to_bytes(), Vec::new());
            out.put_bytes(&body);
            Signature::of_batch(create, Hash::of(&[&body]), key).write(&mut out);
            frame(&out).into()
        })
    }

    /// The rounds that begin in it.
    pub fn rounds(&self) -> impl Iterator<Item = &Round> {
        self.news.iter().filter_map(|it| match it {
            Emitted::Round(_, round) => Some(round),
            Emitted::Answer(..) => None,
        })
    }

    fn to_bytes(&self) -> Vec<u8> {
        let (mut out, mut previous) = (Vec::new(), Vec::new());
        out.put_varint(self.number);
        out.push(self.standing.is_some().into());
        if let Some(Standing { followers, successors, rival }) = &self.standing {
            out.put_varint((*followers).into());
            write_names(&mut out, successors);
            out.push(rival.is_some().into());
            rival.iter().for_each(|it| out.put_str(it));
        }
        out.put_varint(self.news.len() as u64);
        for news in &self.news {
            match news {
                Emitted::Round(id, round) => {
                    out.push(0);
                    out.put_varint(id.0);
                    out.push(round.is_for_all.into());
                    write_names(&mut out, &round.witnesses);
                    out.put_bytes(&round.question.to_bytes());
                }
                Emitted::Answer(id, answer) => {
                    out.push(1);
                    out.put_varint(id.0);
                    let bytes = answer.to_bytes();
                    write_against(&mut out, &bytes, &previous);
                    previous = bytes;
                }
            }
        }
        out
    }

    fn from_bytes(bytes: &[u8]) -> Result<Self, Invalid> {
        let (input, mut previous) = (&mut Reader::new(bytes), Vec::new());
        let number = input.varint()?;
        let standing = read_flag(input)?.then(|| read_standing(input)).transpose()?;
        let mut news = Vec::new();
        for _ in 0..input.count(MAX_NEWS)? {
            let (is_answer, id) = (read_flag(input)?, RoundId(input.varint()?));
            news.push(if is_answer {
                previous = read_against(input, &previous)?;
                Emitted::Answer(id, Arc::new(SignedAnswer::from_bytes(&previous)?))
            } else {
                let (is_for_all, witnesses) = (read_flag(input)?, read_names(input)?);
                let question = Arc::new(Question::from_bytes(input.bytes()?)?);
                Emitted::Round(id, Round { question, witnesses, is_for_all })
            });
        }
        input.finish()?;
        Ok(Self::new(number, standing, news))
    }
}

impl UncheckedBatch {
    /// Decodes one.
    pub fn from_frame(frame: Arc<[u8]>) -> Result<Self, Invalid> {
        let input = &mut Reader::new(&frame);
        input.take(LENGTH_BYTES)?;
        let body = input.bytes()?;
        let (signature, batch) = (Signature::read_last(input)?, Batch::from_bytes(body)?);
        let body = Hash::of(&[body]);
        Ok(Self { batch: Batch { frame: frame.into(), ..batch }, signature, body })
    }

    /// What it says.
    pub fn contents(&self) -> &Batch {
        &self.batch
    }

    /// The server that it says has signed it.
    pub fn signer(&self) -> &str {
        &self.signature.server
    }

    /// The ID of the key that is needed to check it.
    pub fn key_id(&self) -> &str {
        &self.signature.key_id
    }

    /// The batch, if that server has signed it for the room that `create` began.
    pub fn check(self, create: EventId, keys: &Keys) -> Option<Batch> {
        self.signature.covers_batch(create, self.body, keys).then_some(self.batch)
    }
}

impl Frames {
    /// Takes the next bytes of the stream.
    pub fn push(&mut self, bytes: &[u8]) {
        self.buffer.extend_from_slice(bytes);
    }

    /// The next frame with its length, or `None` if not all of it has come.
    pub fn pop(&mut self) -> Result<Option<Arc<[u8]>>, DecodeError> {
        let Some(length) = self.buffer.first_chunk() else { return Ok(None) };
        let length = u32::from_le_bytes(*length) as usize;
        if length > MAX_FRAME_BYTES {
            return Err(DecodeError("a frame of the rounds is too large"));
        }
        let end = LENGTH_BYTES + length;
        Ok((end <= self.buffer.len()).then(|| self.buffer.drain(..end).as_slice().into()))
    }
}

fn frame(bytes: &[u8]) -> Vec<u8> {
    [&(bytes.len() as u32).to_le_bytes()[..], bytes].concat()
}

fn write_against(out: &mut Vec<u8>, bytes: &[u8], previous: &[u8]) {
    let start = STATEMENT_START.min(bytes.len());
    let from = start.min(previous.len());
    let length = bytes[start..].iter().zip(&previous[from..]).take_while(|(a, b)| a == b).count();
    out.put_bytes(&bytes[..start]);
    out.put_varint(length as u64);
    out.put_bytes(&bytes[start + length..]);
}

fn read_against(input: &mut Reader, previous: &[u8]) -> Result<Vec<u8>, DecodeError> {
    let (start, length) = (input.bytes()?, usize::try_from(input.varint()?).unwrap_or(usize::MAX));
    let middle = previous.get(start.len()..).unwrap_or_default().get(..length);
    let middle = middle.ok_or(DecodeError("an answer repeats more than the previous one has"))?;
    Ok([start, middle, input.bytes()?].concat())
}

fn write_names(out: &mut Vec<u8>, names: &[ServerName]) {
    let names = &names[..names.len().min(MAX_NAMES)];
    out.put_varint(names.len() as u64);
    names.iter().for_each(|name| out.put_str(name));
}

fn read_names(input: &mut Reader) -> Result<Vec<ServerName>, DecodeError> {
    (0..input.count(MAX_NAMES)?).map(|_| read_name(input)).collect()
}

fn read_name(input: &mut Reader) -> Result<ServerName, DecodeError> {
    let name = Some(input.str()?).filter(|it| it.len() <= 255);
    Ok(name.ok_or(DecodeError("a server's name is too long"))?.into())
}

fn read_standing(input: &mut Reader) -> Result<Standing, DecodeError> {
    let (followers, successors) =
        (u32::try_from(input.varint()?).unwrap_or(u32::MAX), read_names(input)?);
    let rival = read_flag(input)?.then(|| read_name(input)).transpose()?;
    Ok(Standing { followers, successors, rival })
}

fn read_flag(input: &mut Reader) -> Result<bool, DecodeError> {
    match input.byte()? {
        byte @ (0 | 1) => Ok(byte == 1),
        _ => Err(DecodeError("a flag is neither 0 nor 1")),
    }
}
