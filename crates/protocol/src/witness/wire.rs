//! What is said to and by a witness. `docs/protocol/joining.md` lists the endpoints.

use roomstate_certificate::{At, Invalid, Signed, Testimony};
use roomstate_event::EventId;
use roomstate_event::codec::{Reader, Write};
use roomstate_room::Dispute;
use serde::{Deserialize, Serialize};

/// The size of the largest [`Question`].
pub const MAX_QUESTION_BYTES: usize = 32 << 10;
/// The most heads that a witness resolves for somebody else. An event has 20 parents at most, and
/// anybody may ask.
pub const MAX_QUESTION_HEADS: usize = 64;
/// The size of the largest [`WitnessReply`].
pub const MAX_REPLY_BYTES: usize = 16 << 10;

/// The body of `POST …/statement`: `{"event": "$…"}` or `{"heads": ["$…"]}`.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Question {
    /// What is this event's seal?
    Event(EventId),
    /// What do the states after these events resolve to?
    Heads(Vec<EventId>),
}

/// A witness's answer.
#[derive(Clone, Debug)]
pub struct WitnessReply {
    /// Its statement.
    pub signed: Signed,
    /// How many of its newest 1,024 events are not among the events asked about or their ancestors.
    /// This is not signed, and is only shown to people. The signature has the times that count.
    pub behind: usize,
    /// What its clock showed as it replied.
    pub unix_ms: u64,
}

impl From<Question> for At {
    fn from(question: Question) -> Self {
        match question {
            Question::Event(id) => Self::Event(id),
            Question::Heads(heads) => Self::heads(heads),
        }
    }
}

impl From<At> for Question {
    fn from(at: At) -> Self {
        match at {
            At::Event(id) => Self::Event(id),
            At::Heads(heads) => Self::Heads(heads),
        }
    }
}

impl WitnessReply {
    /// `behind` and `unix_ms` as varints, a zero, and the signed statement.
    pub fn to_bytes(&self) -> Vec<u8> {
        let mut out = Vec::new();
        out.put_varint(self.behind as u64);
        out.put_varint(self.unix_ms);
        out.put_varint(0);
        out.extend(self.signed.to_bytes());
        out
    }

    /// Decodes one, without checking its signature.
    pub fn from_bytes(bytes: &[u8]) -> Result<Self, Invalid> {
        let mut input = Reader::new(bytes);
        let (behind, unix_ms) = (input.varint()? as usize, input.varint()?);
        input.count(0)?;
        Ok(Self { behind, unix_ms, signed: Signed::from_bytes(input.rest())? })
    }
}

/// The answer to `POST …/join_proof`. It is JSON, since a homeserver's client may read nothing else.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct JoinProofResponse {
    /// A [`JoinProof`](roomstate_certificate::JoinProof), in unpadded base64.
    pub proof: String,
    /// Rejected events that Synapse may have accepted, since it judges by redacted power levels.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub doubted: Vec<EventId>,
}

/// The answer to `POST …/join_proof?assumed=true`, if the state rests on other servers' word.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct AttestationResponse {
    /// A [`SignedAttestation`](roomstate_certificate::SignedAttestation), in unpadded base64.
    pub attestation: String,
}

/// The answer to `POST …/testimony`, whose body is a JSON array of event IDs.
pub fn write_testimonies(testimonies: impl IntoIterator<Item = Testimony>) -> Vec<u8> {
    let mut out = Vec::new();
    testimonies.into_iter().for_each(|testimony| out.put_bytes(&testimony.to_bytes()));
    out
}

/// As many testimonies as can be read.
pub fn read_testimonies(bytes: &[u8]) -> Vec<Testimony> {
    let mut input = Reader::new(bytes);
    std::iter::from_fn(|| Testimony::from_bytes(input.bytes().ok()?).ok())
        .take(Dispute::MAX_QUESTIONS)
        .collect()
}
