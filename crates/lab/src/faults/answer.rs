//! Reads a resolved answer, and checks its certificate as a client would.

use base64::prelude::{BASE64_STANDARD, Engine};
use roomstate_certificate::{At, Checkpoint, Finding, Policy, Signed, Trust, verify};
use roomstate_event::{EventId, Keys};
use serde::Deserialize;
use serde_json::Value;

use super::record::{Got, Place, Proof, State};
use super::reply::nonsense;

/// The fields that an answer and a join's status have in common, or that only one has.
#[derive(Deserialize)]
pub struct Answer {
    event_id: Option<EventId>,
    heads: Option<Vec<EventId>>,
    status: Option<String>,
    state_hash: String,
    entries: u64,
    seal: Option<String>,
    waiting: Option<usize>,
    caught_up: Option<bool>,
    certificate: Option<String>,
    checkpoint: Option<Checkpoint>,
    #[serde(default)]
    statements: Vec<String>,
    /// The path of the certificate on the `history` basis.
    pub history: Option<String>,
}

/// What a client brings to a certificate.
#[derive(Clone, Copy)]
pub struct Verifier<'a> {
    pub keys: &'a Keys,
    pub policy: &'a Policy,
    /// Before room version 12, a history that does not reach the create event needs it named.
    pub create: Option<EventId>,
}

impl Answer {
    pub fn read(json: &Value) -> Result<Self, Got> {
        let answer =
            Self::deserialize(json).map_err(|error| nonsense(format!("{error}: {json}")))?;
        match (answer.event_id, answer.status.as_deref(), &answer.heads) {
            (Some(_), Some("accepted" | "rejected"), _) | (None, None, Some(_)) => Ok(answer),
            _ => Err(nonsense(json)),
        }
    }

    /// The state that it claims. The seals that it starts from are the server's word, so they go
    /// into the record too, to be held against an offline resolution.
    pub fn state(&self, proof: Proof) -> State {
        let trusted = self.checkpoint.iter().flat_map(|checkpoint| &checkpoint.seals);
        let trusted = trusted.map(|link| (link.id, link.seal.to_string()));
        State {
            at: self.place(),
            accepted: self.accepted(),
            state_hash: self.state_hash.clone(),
            entries: self.entries,
            seals: trusted.chain(self.event_id.zip(self.seal.clone())).collect(),
            waiting: self.waiting,
            caught_up: self.caught_up,
            proof,
        }
    }

    /// Checks the inline certificate, if there is one.
    pub fn check_inline(&self, verifier: Verifier) -> Option<Proof> {
        Some(match BASE64_STANDARD.decode(self.certificate.as_ref()?) {
            Ok(certificate) => self.check(certificate, verifier),
            Err(error) => Proof::Failed(error.to_string()),
        })
    }

    /// Checks a certificate for this answer, and then a copy with one bit flipped.
    pub fn check(&self, mut certificate: Vec<u8>, verifier: Verifier) -> Proof {
        let at = match self.place() {
            Place::Before(event) => At::Event(event),
            Place::After(heads) => At::heads(heads),
        };
        let statement =
            |text: &String| Signed::from_bytes(&BASE64_STANDARD.decode(text).ok()?).ok();
        let statements: Vec<Signed> = self.statements.iter().filter_map(statement).collect();
        let trust = Trust {
            create: verifier.create,
            policy: Some(verifier.policy),
            checkpoint: self.checkpoint.as_ref(),
            statements: &statements,
            ..Trust::new(&at, verifier.keys)
        };
        match verify(&certificate, trust) {
            Ok(verified) if self.says(&verified.finding) => {}
            Ok(_) => return Proof::Failed("it proves another answer".into()),
            Err(invalid) => return Proof::Failed(invalid.to_string()),
        }
        let bit = rand::random_range(0..8 * certificate.len());
        certificate[bit / 8] ^= 1 << (bit % 8);
        match verify(&certificate, trust) {
            Ok(verified) if !self.says(&verified.finding) => {
                Proof::Failed(format!("with bit {bit} flipped it proves another answer"))
            }
            _ => Proof::Verified,
        }
    }

    fn says(&self, finding: &Finding) -> bool {
        (finding.accepted, finding.entries) == (self.accepted(), self.entries)
            && finding.state_hash.to_string() == self.state_hash
    }

    fn accepted(&self) -> bool {
        self.status.as_deref() != Some("rejected")
    }

    fn place(&self) -> Place {
        let mut heads = self.heads.clone().unwrap_or_default();
        heads.sort_unstable();
        self.event_id.map_or(Place::After(heads), Place::Before)
    }
}
