//! What a room's owner may sign about an assumed state.

use roomstate_certificate::{At, Attestation};
use roomstate_event::EventId;

use crate::assumed::Source;
use crate::{Log, Room, RoomError};

impl<L: Log> Room<L> {
    /// The state after `heads` with its sources, or `None` if it is resolved, and so has a
    /// [statement](Self::statement). It refuses a state that rests on the operator's word at all.
    pub fn attestation(&mut self, heads: &[EventId]) -> Result<Option<Attestation>, RoomError> {
        let at = At::heads(heads.iter().copied());
        let Some(assumed) = self.assumed(&at, false)? else { return Ok(None) };
        let name = |source| match source {
            Source::Named(server) => Ok(server),
            Source::Operator(_) => Err(RoomError::Assumed(assumed.rests_on[0].event())),
        };
        Ok(Some(Attestation {
            sources: self.sources_of(heads).into_iter().map(name).collect::<Result<_, _>>()?,
            create: self.create_id(),
            heads: at.events().into(),
            state_hash: assumed.state_hash,
            members: self.members_hash(&at)?,
            entries: assumed.entries,
        }))
    }
}
