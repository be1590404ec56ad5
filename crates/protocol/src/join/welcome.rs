//! What a resident answers to a signed join. `docs/protocol/joining.md` lists the endpoints.

use roomstate_certificate::{Invalid, Signed};
use roomstate_event::ServerName;
use roomstate_event::codec::{Reader, Write};

/// How many other residents a welcome names at most.
pub const MAX_RESIDENTS: usize = 16;
/// The size of the largest [`Welcome`].
pub const MAX_WELCOME_BYTES: usize = 2 << 20;

/// The answer to `PUT …/join`: all that stage 1 needs from the resident, in one round trip.
#[derive(Clone, Debug)]
pub struct Welcome {
    /// For the join event, on the `witnesses` basis. Its one anchor is `statement`.
    pub certificate: Vec<u8>,
    /// The resident's own statement on what the join's parents resolve to. If that is a lie, this
    /// is what convicts it.
    pub statement: Signed,
    /// The proofs of the [`first_entries`].
    pub entries: [Vec<u8>; 4],
    /// The create event with its signatures, as JSON.
    pub create: String,
    /// Other servers that hold the room, so that later stages do not all go to the popular ones.
    pub residents: Vec<ServerName>,
}

/// The entries that stage 1 proves: what it takes to let a user in.
pub fn first_entries(user: &str) -> [(&'static str, &str); 4] {
    [
        ("m.room.create", ""),
        ("m.room.power_levels", ""),
        ("m.room.join_rules", ""),
        ("m.room.member", user),
    ]
}

impl Welcome {
    /// The fields in order, each with its length before it.
    pub fn to_bytes(&self) -> Vec<u8> {
        let mut out = Vec::new();
        out.put_bytes(&self.certificate);
        out.put_bytes(&self.statement.to_bytes());
        self.entries.iter().for_each(|proof| out.put_bytes(proof));
        out.put_str(&self.create);
        out.put_varint(self.residents.len() as u64);
        self.residents.iter().for_each(|name| out.put_str(name));
        out
    }

    /// Decodes one, and checks nothing.
    pub fn from_bytes(bytes: &[u8]) -> Result<Self, Invalid> {
        let mut input = Reader::new(bytes);
        let welcome = Self {
            certificate: input.bytes()?.into(),
            statement: Signed::from_bytes(input.bytes()?)?,
            entries: [input.bytes()?, input.bytes()?, input.bytes()?, input.bytes()?]
                .map(Vec::from),
            create: input.str()?.into(),
            residents: (0..input.count(MAX_RESIDENTS)?)
                .map(|_| input.str().map(ServerName::from))
                .collect::<Result<_, _>>()?,
        };
        input.finish()?;
        Ok(welcome)
    }
}
