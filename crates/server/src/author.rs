//! Events that this server makes for its own users.

use std::sync::Arc;

use bytes::Bytes;
use roomstate_event::{EventId, Pdu, RoomVersion, Template, json, server_of};
use roomstate_federation::{MatrixError, now_ms};
use serde_json::{Map, Value, json};

use crate::{Draft, JobError, LiveRoom, Priority, RoomHandle, Server, Standing};
use crate::{errors, identity, matrix};

/// A request that repeats one of this recently is taken for a retry.
const RETRY_MS: u64 = 60_000;

/// A room to be created.
#[derive(Clone, Debug)]
pub struct NewRoom {
    /// One of this server's users, who joins at once and has the highest power.
    pub creator: String,
    /// The room version.
    pub version: RoomVersion,
    /// `public`, `invite` or `knock`.
    pub join_rule: String,
    /// The room's name.
    pub name: Option<String>,
    /// More content for the create event.
    pub creation_content: Map<String, Value>,
}

impl Server {
    /// Creates a room, and returns its first events' IDs once they are acknowledged.
    pub async fn create_room(
        self: &Arc<Self>,
        new: NewRoom,
    ) -> Result<(RoomHandle, Vec<EventId>), MatrixError> {
        self.require_own_user(&new.creator)?;
        let create = self.create_event(&new)?;
        let room = self.hold_room(create.clone(), Standing::Current).await?;
        let mut events = vec![create];
        events.extend(self.make_events(&room, Priority::Live, first_drafts(&new)).await?);
        // The room exists now even so, and a retry would make another.
        self.copy(&events).await.map_err(|error| error.with("room_id", room.room_id()))?;
        Ok((room, events.iter().map(Pdu::id).collect()))
    }

    /// Sends an event as one of this server's users, and returns it once it is acknowledged.
    ///
    /// If the current state already has the same content from the same sender, that event is
    /// acknowledged instead, which makes it safe to retry.
    pub async fn send(
        self: &Arc<Self>,
        room: &RoomHandle,
        draft: Draft,
    ) -> Result<Pdu, MatrixError> {
        self.require_own_user(&draft.sender)?;
        let is_join =
            draft.event_type == "m.room.member" && draft.state_key.as_ref() == Some(&draft.sender);
        let priority = if is_join { Priority::Join } else { Priority::Live };
        let make = async |draft| {
            let mut events = self.make_events(room, priority, vec![draft]).await?;
            events.pop().ok_or_else(|| MatrixError::internal("no event was made"))
        };
        let event = match matrix::invited_server(&draft, self.name()) {
            Some(invited) => self.invite(room, draft.clone(), invited).await?,
            None => match make(draft.clone()).await {
                Err(refused) => make(self.authorise(room, draft, refused).await?).await?,
                Ok(event) => event,
            },
        };
        self.tell_of_withdrawal(room, &event);
        if is_join {
            self.close_invites(room.room_id(), event.sender()).await?;
        }
        self.replicas().save_copies_with_past(&event).await?;
        Ok(event)
    }

    async fn make_events(
        self: &Arc<Self>,
        room: &RoomHandle,
        priority: Priority,
        drafts: Vec<Draft>,
    ) -> Result<Vec<Pdu>, MatrixError> {
        let (server, handle) = (self.clone(), room.clone());
        errors::detached(async move {
            let key = server.signing_key().clone();
            let job = handle.run(priority, move |room| {
                let mut events = Vec::new();
                for draft in drafts {
                    events.push(match already_sent(room, &draft)? {
                        Some(event) => event,
                        None => room.author(draft, &key)?,
                    });
                }
                Ok(events)
            });
            Ok(job.await?)
        })
        .await
    }

    async fn copy(&self, events: &[Pdu]) -> Result<(), MatrixError> {
        self.replicas()
            .save_copies(&Vec::from_iter(events.iter().map(|it| Bytes::from(it.to_json()))))
            .await?;
        Ok(())
    }

    pub(crate) fn require_own_user(&self, user: &str) -> Result<(), MatrixError> {
        if user.starts_with('@') && server_of(user) == Some(self.name()) {
            return Ok(());
        }
        let message =
            format!("{user} is not a user of this server, such as @alice:{}", self.name());
        Err(MatrixError::forbidden(message))
    }

    fn create_event(&self, new: &NewRoom) -> Result<Pdu, MatrixError> {
        let mut content = new.creation_content.clone();
        content.insert("room_version".into(), new.version.as_str().into());
        if !new.version.creator_is_sender() {
            content.insert("creator".into(), new.creator.clone().into());
        }
        let unique = identity::random_name(18);
        if new.version.room_id_is_create_id() {
            // Without it, two rooms created in the same millisecond would be one.
            content.insert("nonce".into(), unique.clone().into());
        }
        let template = Template {
            room_id: format!("!{unique}:{}", self.name()),
            sender: new.creator.clone(),
            event_type: "m.room.create".into(),
            state_key: Some(String::new()),
            content: Value::Object(content).to_string(),
            depth: 1,
            origin_server_ts: now_ms(),
            ..Template::default()
        };
        Ok(template.build(new.version).map_err(MatrixError::bad_json)?.sign(self.signing_key()))
    }
}

fn first_drafts(NewRoom { creator, version, join_rule, name, .. }: &NewRoom) -> Vec<Draft> {
    let users = if version.privileged_creators() { json!({}) } else { json!({ creator: 100 }) };
    let mut state = vec![
        ("m.room.member", creator.as_str(), json!({"membership": "join"})),
        ("m.room.power_levels", "", json!({"users": users})),
        ("m.room.join_rules", "", json!({"join_rule": join_rule})),
        ("m.room.history_visibility", "", json!({"history_visibility": "shared"})),
    ];
    state.extend(name.iter().map(|name| ("m.room.name", "", json!({"name": name}))));
    let draft = |(event_type, state_key, content): (&str, &str, Value)| Draft {
        sender: creator.clone(),
        event_type: event_type.into(),
        state_key: Some(state_key.into()),
        content: content.to_string(),
    };
    state.into_iter().map(draft).collect()
}

/// The event of an earlier request for the same change, if that is still in force.
pub(crate) fn already_sent(room: &mut LiveRoom, draft: &Draft) -> Result<Option<Pdu>, JobError> {
    let Some(state_key) = &draft.state_key else { return Ok(None) };
    room.require_caught_up()?;
    let state = room.present().state()?;
    let Some(id) = room.get(state, &draft.event_type, state_key) else { return Ok(None) };
    let content = json::canonical(draft.content.as_bytes()).map_err(MatrixError::bad_json)?;
    let event = room.held(&id)?;
    // A strand that is yet to be merged may have replaced it, unless this is a retry.
    let stands =
        !room.present().has_deferred() || now_ms().abs_diff(event.origin_server_ts()) < RETRY_MS;
    Ok((stands && event.sender() == draft.sender && event.content() == content).then_some(event))
}
