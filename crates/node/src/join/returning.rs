//! A join or a knock by a user who has just left.
//!
//! A contact that lacks the leave takes the user for joined, or for still invited. Its template then lies beside
//! the leave, so the event can lose when the two are merged.

use roomstate_event::{EventId, RoomId, ServerName, json};
use roomstate_federation::{Client, ClientError, now};
use roomstate_protocol::Timers;
use roomstate_protocol::join::{TemplateQuery, TemplateResponse};
use roomstate_room::Membership;

use super::client::ask_for_template;
use crate::rooms::Rooms;
use crate::{JobError, LiveRoom, Priority};

const MEMBER: &str = "m.room.member";
/// How many of a user's memberships are looked at. A contact that lags further is not told from one that is ahead.
const MAX_MEMBERSHIPS: usize = 16;

/// The memberships before a user's own leave, if that user has not joined since in our copy of the room.
#[derive(Clone, Default)]
pub struct LeftBehind(Vec<EventId>);

impl LeftBehind {
    /// It is nothing in a public room, where the later join wins anyway.
    pub async fn by(user: &str, rooms: &Rooms, room_id: &RoomId) -> Result<Self, JobError> {
        let Some(room) = rooms.get(room_id) else { return Ok(Self::default()) };
        let user = user.to_owned();
        room.run(Priority::Join, move |room| Self::in_room(room, &user)).await
    }

    fn in_room(room: &mut LiveRoom, user: &str) -> Result<Self, JobError> {
        let state = room.present().state_with_own()?;
        let entry = room.get(state, MEMBER, user).and_then(|id| room.position(&id));
        let line = std::iter::successors(entry, |it| room.replaced_at(*it)).take(MAX_MEMBERSHIPS);
        let mut line = line.skip_while(|it| room.sender_at(*it) != user);
        let has_left = line.next().and_then(|it| room.membership_at(it)) == Some(Membership::Leave);
        let earlier = line.map(|it| room.id_at(it)).collect();
        Ok(Self(if has_left && !room.present().is_public()? { earlier } else { Vec::new() }))
    }

    /// Asks for a template until the leave has reached the resident. It may have lost there, so this ends in any case.
    pub async fn ask_for_template(
        &self,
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

    fn is_cited_by(&self, response: &TemplateResponse) -> bool {
        #[derive(serde::Deserialize)]
        struct Citing {
            auth_events: Vec<EventId>,
        }

        !self.0.is_empty()
            && json::from_str(response.event.get())
                .is_ok_and(|it: Citing| it.auth_events.iter().any(|id| self.0.contains(id)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::rooms::test_room::{ADMIN, append, draft, membership, open};

    const USER: &str = "@user:a.example";

    #[tokio::test]
    async fn every_membership_before_a_leave_is_left_behind_until_the_next_join() {
        let (_folder, room, key) = open(&[]);
        let story = move |room: &mut LiveRoom| {
            append(room, &key, membership(ADMIN, "join"));
            append(
                room,
                &key,
                draft(ADMIN, "m.room.join_rules", Some(""), r#"{"join_rule":"invite"}"#),
            );
            let mut ids = Vec::new();
            for (change, left_behind) in
                [("invite", 0), ("join", 0), ("leave", 2), ("invite", 2), ("join", 0)]
            {
                let mut event = membership(USER, change);
                event.sender = if change == "invite" { ADMIN } else { USER }.into();
                ids.push(append(room, &key, event));
                let expected = Vec::from_iter(ids[..left_behind].iter().rev().copied());
                assert_eq!(LeftBehind::in_room(room, USER)?.0, expected, "{change}");
            }
            Ok(())
        };
        room.run(Priority::Join, story).await.unwrap();
    }
}
