//! What a fraud proof has shown.

use roomstate_event::EventId;
use roomstate_event::codec::Write;

use crate::wire::{Decoder, Encoder};
use crate::{Claim, Invalid, Kind, Statement};

/// What a fraud proof shows. Only [`check_fraud`](crate::check_fraud) makes one.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Conviction {
    pub(crate) server: String,
    pub(crate) event: EventId,
    pub(crate) statements: Vec<Statement>,
}

impl Conviction {
    /// A record for the verifier's own disk, which spares it checking the proof again.
    pub fn to_own_record(&self) -> Vec<u8> {
        let mut out = Encoder::after(Kind::Fraud.prefix());
        out.out.put_str(&self.server);
        out.hash(self.event.as_bytes());
        out.list(&self.statements, |out, statement| statement.write(out));
        out.out
    }

    /// Reads such a record. It proves nothing, so it must never come from anybody else.
    pub fn from_own_record(record: &[u8]) -> Result<Self, Invalid> {
        let input = &mut Decoder::of_kind(record, Kind::Fraud)?;
        let (server, event) = (input.input.str()?.into(), input.id()?);
        let statement =
            |input: &mut Decoder| Ok(Statement { create: input.id()?, claim: Claim::read(input)? });
        Ok(Self { server, event, statements: input.list(2, statement)? })
    }

    /// The server that lied.
    pub fn server(&self) -> &str {
        &self.server
    }

    /// The event at which the lie shows.
    pub fn event(&self) -> EventId {
        self.event
    }

    /// What it signed. These are not all true, whoever else signs them.
    pub fn statements(&self) -> &[Statement] {
        &self.statements
    }
}
