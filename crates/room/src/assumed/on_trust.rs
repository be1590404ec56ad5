//! What the log keeps of an event that was taken on trust, before the usual record.
//!
//! ```text
//! on trust = trusted is_verified source server made_at_ms list(prev ID) list(auth ID)
//! ```

use roomstate_event::codec::{DecodeError, Reader, Write};
use roomstate_event::{EventId, ServerName};
use roomstate_resolve::Trusted;

use super::{Origin, Source};

const TRUSTED: [Trusted; 3] = [Trusted::Outlier, Trusted::State, Trusted::Copy];

#[derive(Debug)]
pub struct OnTrust {
    pub trusted: Trusted,
    pub origin: Origin,
    /// Whether the room would have taken this copy by itself. Only then does it outlast a withdrawal.
    pub is_verified: bool,
    /// Its `prev_events` and `auth_events`, which its edges may not match.
    pub cited: [Vec<EventId>; 2],
}

impl OnTrust {
    pub fn write(&self, out: &mut Vec<u8>) {
        let Origin { source, made_at_ms } = &self.origin;
        let trusted = TRUSTED.iter().take_while(|it| **it != self.trusted).count() as u8;
        out.extend([trusted, self.is_verified.into(), matches!(source, Source::Named(_)).into()]);
        out.put_str(source.server().map_or("", |it| it.as_str()));
        out.put_varint(*made_at_ms as u64);
        for ids in &self.cited {
            out.put_varint(ids.len() as u64);
            out.extend(ids.iter().flat_map(EventId::as_bytes));
        }
    }

    pub fn read(input: &mut Reader) -> Result<Self, DecodeError> {
        let [trusted, is_verified, is_named] = input.array()?;
        let trusted =
            *TRUSTED.get(usize::from(trusted)).ok_or(DecodeError("unknown assumption"))?;
        let source = match (is_named, input.str()?) {
            (0, server) => Source::Operator((!server.is_empty()).then(|| server.into())),
            (_, server) => Source::Named(ServerName::from(server)),
        };
        let origin = Origin { source, made_at_ms: input.varint()? as i64 };
        let mut cited = [Vec::new(), Vec::new()];
        for ids in &mut cited {
            for _ in 0..input.count(u8::MAX.into())? {
                ids.push(EventId::from_bytes(input.array()?));
            }
        }
        Ok(Self { trusted, origin, is_verified: is_verified != 0, cited })
    }
}
