//! What a witness signs about a move of a member's heads.
//!
//! The asker proposes new heads and lists events. Each witness gives its own *mark* for every event, and says
//! for each *base*, a set of heads that some member has, how complete the list is. Witnesses need not agree on
//! all of it: a member believes each single fact that enough of them state alike.

mod copies;
mod wire;

use std::collections::BTreeSet;

use roomstate_event::{EventId, Keys, ServerName, SigningKey, VerifyingKey};
use roomstate_trie::Hash;

pub use self::copies::{pack_copies, unpack_copies};
use crate::invalid::require;
use crate::statement::Purpose;
use crate::{At, Claim, Freshness, Invalid, Signature, Signed, SignedAttestation};

/// The most bases that one question has. Each has a bit in a [`Mark`].
pub const MAX_BASES: usize = 32;
/// The most events that one question lists.
pub const MAX_LISTED: usize = 512;
/// The most events that an answer names as missing from the list.
pub const MAX_MISSING: usize = 64;

/// A proposed move.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Question {
    /// The room's create event.
    pub create: EventId,
    /// The new heads, in the order of their IDs.
    pub heads: Vec<EventId>,
    /// The heads that members move from, each set in the order of its IDs.
    pub bases: Vec<Vec<EventId>>,
    /// The part of the move that the list is meant to cover.
    pub span: Span,
    /// The events to mark. None is there twice.
    pub events: Vec<Listed>,
}

/// An event in a question.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Listed {
    /// Its ID.
    pub id: EventId,
    /// The hash of the state before it. A witness that has another gives no mark.
    pub state_hash: Hash,
}

/// An event's place in the order of pages, which is the same on every server.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct PageKey {
    /// The event's `origin_server_ts`.
    pub timestamp: i64,
    /// Its ID.
    pub id: EventId,
}

/// An interval of [`PageKey`]s. Only a page has an end.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Span {
    /// The first key in it.
    pub from: Option<PageKey>,
    /// The first key after it.
    pub until: Option<PageKey>,
}

/// A witness's answer to a [`Question`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Answer {
    /// The state after the heads, and how fresh they are.
    pub word: Word,
    /// One for each base.
    pub levels: Vec<BaseLevel>,
    /// One for each listed event. There is none if the witness lacks the event, or has another state before it.
    pub marks: Vec<Option<Mark>>,
}

/// An [`Answer`] with its witness's signature, which covers the question too.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct SignedAnswer {
    /// What is said.
    pub answer: Answer,
    /// Events that the list lacks. They are a hint for the next question, and are not signed.
    pub missing: Vec<EventId>,
    /// The signature.
    pub signature: Signature,
}

/// What a witness says of the state after the heads. Two words agree if their state hashes do.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Word {
    /// It has resolved the heads from the create event on.
    Statement(Signed),
    /// Its state rests on other servers' word at a gap.
    Attestation(SignedAttestation),
}

/// What a witness says of the move from one base.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct BaseLevel {
    /// How complete the list is.
    pub level: Level,
    /// More events lie between than the witness has searched.
    pub is_far: bool,
    /// The witness cannot tell what is new: it has crossed a gap in between, or the heads cite an event to which the
    /// base leads only across one. Its level holds only for the events that it has, and takes for new.
    pub is_crossed: bool,
}

/// How complete a list is for one base. Each level includes those before it.
///
/// A *restriction* is any accepted ban, kick, ACL, join rule or change of the power levels. An event is *dropped* if the
/// base leads to it and the heads do not. It is *overtaken* if a restriction hides it that the base lacks or did not
/// have in force, and *freed* if what hid it has lost a resolution.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Level {
    /// The witness lacks the base, or has no time for it. Its marks do not say what is new for that base.
    Unknown,
    /// It does not vouch for the list.
    None,
    /// The heads lead to every restriction that the base leads to. The list has the newest dropped and overtaken events.
    Safe,
    /// Within the span, the list has every event that is added, dropped, overtaken or freed.
    Whole,
}

/// What a witness says of one event.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Mark {
    /// What a timeline does with it at the heads.
    pub judgement: Judgement,
    /// The heads lead to it. Any other event is *loose*: unmerged, or dropped.
    pub is_in: bool,
    /// One bit for each base that does not lead to it, the first base's lowest.
    pub new_for: u32,
}

/// What a timeline does with an event.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Judgement {
    /// The rules have rejected it.
    Rejected,
    /// It evades a restriction.
    Hidden,
    /// Only a restriction that is not merged yet forbids it, or the question is [about descent](Question::is_about_descent).
    Wait,
    /// It is shown.
    Shown,
    /// It is a redaction that is shown, and reaches only the events of its sender's server.
    RedactsOwn,
    /// It is a redaction that is shown, and reaches anybody's events.
    RedactsAny,
}

impl Question {
    /// Whether it asks only who leads to some events. No base then has a level above [`Level::None`].
    pub fn is_about_descent(&self) -> bool {
        !self.events.is_empty() && self.events.iter().all(Listed::is_bare)
    }
}

impl Listed {
    const ANY_STATE: Hash = Hash([u8::MAX; 32]);

    /// An event of which the asker knows only the ID. It gets a mark only in a question [about descent](Question::is_about_descent).
    pub fn bare(id: EventId) -> Self {
        Self { id, state_hash: Self::ANY_STATE }
    }

    /// Whether it is [bare](Self::bare).
    pub fn is_bare(&self) -> bool {
        self.state_hash == Self::ANY_STATE
    }
}

impl Judgement {
    /// Each of them, at the index that is its number on the wire and on disk.
    pub const ALL: [Self; 6] =
        [Self::Rejected, Self::Hidden, Self::Wait, Self::Shown, Self::RedactsOwn, Self::RedactsAny];
}

impl Span {
    /// Every event.
    pub const ALL: Self = Self { from: None, until: None };

    /// Whether an event is in it.
    pub fn contains(&self, key: PageKey) -> bool {
        self.from.is_none_or(|from| from <= key) && self.until.is_none_or(|until| key < until)
    }
}

impl Mark {
    /// Whether the base with this index does not lead to the event.
    pub fn is_new_for(&self, base: usize) -> bool {
        base < MAX_BASES && self.new_for >> base & 1 == 1
    }
}

impl Word {
    /// The hash of the state after the heads.
    pub fn state_hash(&self) -> Option<Hash> {
        match self {
            Self::Statement(signed) => match &signed.statement.claim {
                Claim::Resolution { roots, .. } => Some(roots.state),
                Claim::Seal(_) => None,
            },
            Self::Attestation(signed) => Some(signed.attestation.state_hash),
        }
    }

    /// The witness.
    pub fn signer(&self) -> &str {
        match self {
            Self::Statement(signed) => &signed.signature.server,
            Self::Attestation(signed) => &signed.signature.server,
        }
    }

    /// How fresh the witness found the heads.
    pub fn freshness(&self) -> Freshness {
        match self {
            Self::Statement(signed) => signed.signature.freshness,
            Self::Attestation(signed) => signed.signature.freshness,
        }
    }

    /// The servers whose word it rests on. A statement has none.
    pub fn sources(&self) -> Option<&BTreeSet<ServerName>> {
        match self {
            Self::Statement(_) => None,
            Self::Attestation(signed) => Some(&signed.attestation.sources),
        }
    }

    fn check(
        &self,
        question: &Question,
        witness: &str,
        keys: &Keys,
        sources: &[ServerName],
    ) -> Result<(), Invalid> {
        let heads = At::Heads(question.heads.clone());
        let create = match self {
            Self::Statement(signed) => {
                require(signed.signature.server == witness, "another server has signed it")?;
                signed.check(keys)?;
                if signed.statement.claim.at() != heads {
                    return Err(Invalid::OtherEvent);
                }
                signed.statement.create
            }
            Self::Attestation(signed) => signed.check(&heads, witness, keys, sources)?.create,
        };
        Ok(require(create == question.create, "it is about another room")?)
    }
}

impl Answer {
    /// Signs it as the answer to a question.
    pub fn sign(
        self,
        question: &Question,
        missing: Vec<EventId>,
        key: &SigningKey,
    ) -> SignedAnswer {
        let signature = Signature::new(key, Purpose::Marks, self.digest(question));
        SignedAnswer { answer: self, missing, signature }
    }

    fn digest(&self, question: &Question) -> Hash {
        Hash::of(&[&Hash::of(&[&question.to_bytes()]).0, &self.to_bytes()])
    }
}

impl SignedAnswer {
    /// Checks that it answers this question, and that one server has signed all of it. An attestation must rest
    /// only on the verifier's own `sources`. Returns the signer's key: names that share one are one witness.
    pub fn check(
        &self,
        question: &Question,
        keys: &Keys,
        sources: &[ServerName],
    ) -> Result<VerifyingKey, Invalid> {
        let Self { answer, signature, .. } = self;
        require(answer.levels.len() == question.bases.len(), "it has not one level for each base")?;
        require(answer.marks.len() == question.events.len(), "it has not one mark for each event")?;
        answer.word.check(question, &signature.server, keys, sources)?;
        Ok(signature.signer(keys, Purpose::Marks, answer.digest(question))?)
    }
}

#[cfg(test)]
mod tests;
