//! What the present has against some events, for a judge that works under another state.

use roomstate_protocol::parents::Position;

use super::Present;
use crate::JobError;

impl Present<'_> {
    /// Pairs each of some accepted events with the entries since which its sender may no longer send it. Unlike
    /// [`forbidden`](Self::forbidden), it notes nothing.
    pub(crate) fn forbidding(
        &mut self,
        events: &[Position],
    ) -> Result<Vec<[Position; 2]>, JobError> {
        let (view, room) = self.view()?;
        let found = events.iter().zip(room.forbidding(view.state, &view.restrictions, events));
        Ok(found.flat_map(|(&event, all)| all.into_iter().map(move |it| [event, it])).collect())
    }
}
