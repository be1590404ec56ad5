//! A join or a knock by a user who has just left.
//!
//! A contact that lacks the leave takes the user for joined. Its template then lies beside the leave, and has
//! no authoriser or invite, so the event loses when the two are merged.

use roomstate_event::{EventId, RoomId, ServerName, json};
use roomstate_federation::{Client, ClientError, now};
use roomstate_protocol::Timers;
use roomstate_protocol::join::{TemplateQuery, TemplateResponse};

use super::client::ask_for_template;
use crate::rooms::{Rooms, membership_of};
use crate::{JobError, LiveRoom, Priority};

const MEMBER: &str = "m.room.member";

/// The membership that a user's own leave has replaced, if our copy of the room ends with that leave.
#[derive(Clone, Copy, Default)]
pub struct LeftBehind(Option<EventId>);

impl LeftBehind {
    /// It is nothing in a public room, where the later join wins anyway.
    pub async fn by(user: &str, rooms: &Rooms, room_id: &RoomId) -> Result<Self, JobError> {
        let Some(room) = rooms.get(room_id) else { return Ok(Self(None)) };
        let user = user.to_owned();
        let look = move |room: &mut LiveRoom| {
            let state = room.present().state_with_own()?;
            let Some(id) = room.get(state, MEMBER, &user) else { return Ok(None) };
            let entry = room.held(&id)?;
            let has_left =
                entry.sender() == user && membership_of(&entry).as_deref() == Some("leave");
            if !has_left || room.present().is_public()? {
                return Ok(None);
            }
            Ok(room.position(&id).and_then(|it| room.replaced_at(it)).map(|it| room.id_at(it)))
        };
        room.run(Priority::Join, look).await.map(Self)
    }

    /// Asks for a template until the leave has reached the resident. It may have lost there, so this ends in any case.
    pub async fn ask_for_template(
        self,
        client: &Client,
        resident: &ServerName,
        subject: (&str, &RoomId, &str),
        query: &TemplateQuery,
    ) -> Result<TemplateResponse, ClientError> {
        let (began, timers) = (now().time, &Timers::DEFAULT.join);
        loop {
            let response = ask_for_template(client, resident, subject, query).await?;
            if !self.is_cited_by(&response) || now().since(began) > timers.leave_arrives {
                return Ok(response);
            }
            tokio::time::sleep(
                now().since(began).clamp(*timers.join_retry.start(), *timers.join_retry.end()),
            )
            .await;
        }
    }

    fn is_cited_by(self, response: &TemplateResponse) -> bool {
        #[derive(serde::Deserialize)]
        struct Citing {
            auth_events: Vec<EventId>,
        }

        self.0.is_some_and(|id| {
            json::from_str(response.event.get())
                .is_ok_and(|it: Citing| it.auth_events.contains(&id))
        })
    }
}
