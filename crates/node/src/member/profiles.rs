//! A member's changes of its users' profiles.

use super::sending::Made;
use super::{Member, MemberError};
use crate::Draft;
use crate::rooms::membership_of;

impl Member {
    /// Sends a join that changes a user's profile, unless that user is no longer joined. In a public room
    /// the rules would let it undo a kick.
    pub async fn send_profile(&self, join: Draft) -> Result<(), MemberError> {
        let turn = (self.planning.lock().await, self.authoring.lock().await);
        let before = self.entry(&join.event_type, &join.sender).await?;
        let before = before.filter(|it| membership_of(it).as_deref() == Some("join"));
        let Made::New(event) = self.make(join, None, true).await? else { return Ok(()) };
        if !before.is_some_and(|it| event.auth_events().contains(&it.id())) {
            return Err(MemberError::Forbidden("that user is not in the room".into()));
        }
        self.require_room_in_outbox()?;
        let event = self.enqueue(event, None).await?;
        drop(turn);
        self.deliver(&event.id()).await
    }
}
