//! Creating a room.

use std::collections::BTreeMap;

use bytes::Bytes;
use roomstate_event::json::Raw;
use roomstate_event::{EventId, Pdu, RoomVersion, SigningKey, Template, json};
use roomstate_federation::now;
use roomstate_room::{Position, check_with};
use serde_json::{Value, json};

use super::retries::{self, Transaction};
use super::{Author, AuthorError, sign_and_admit};
use crate::rooms::{can_start_room, require_harmless};
use crate::{Draft, JobError, LiveRoom, Priority, RoomHandle, Standing, blocking, identity};

/// The field of a create event's content that tells the room from any other. It holds the hash of
/// the transaction, if there was one.
const NONCE: &str = "nonce";

/// A room to be created.
#[derive(Clone, Debug, serde::Serialize)]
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
    pub creation_content: BTreeMap<String, Raw>,
}

impl NewRoom {
    /// The usual events after its create event.
    pub fn first_drafts(&self) -> Vec<Draft> {
        let Self { creator, version, join_rule, name, .. } = self;
        let users = if version.privileged_creators() { json!({}) } else { json!({ creator: 100 }) };
        let mut state = vec![
            ("m.room.member", creator.as_str(), json!({"membership": "join"})),
            ("m.room.power_levels", "", json!({"users": users})),
            ("m.room.join_rules", "", json!({"join_rule": join_rule})),
        ];
        state.extend(name.iter().map(|name| ("m.room.name", "", json!({"name": name}))));
        state.push(("m.room.history_visibility", "", json!({"history_visibility": "shared"})));
        let draft = |(event_type, state_key, content): (&str, &str, Value)| Draft {
            sender: creator.clone(),
            event_type: event_type.into(),
            state_key: Some(state_key.into()),
            content: content.to_string(),
            condition: crate::Condition::RulesAlone,
        };
        state.into_iter().map(draft).collect()
    }
}

impl Author {
    /// Creates a room, and returns its first events' IDs once they are acknowledged, with the
    /// number of their copies.
    ///
    /// A retry goes on with the room of the earlier request.
    pub async fn create_room(
        &self,
        new: NewRoom,
        txn_id: Option<&str>,
    ) -> Result<(RoomHandle, Vec<EventId>, usize), AuthorError> {
        self.create_room_from(new.first_drafts(), new, txn_id, None).await
    }

    /// Like [`create_room`](Self::create_room), with these events after the create event.
    ///
    /// A request that does more with its room, such as inviting, has a `fingerprint`. Only an equal one goes on with
    /// that room, and only while nothing else has happened in it.
    pub async fn create_room_from(
        &self,
        drafts: Vec<Draft>,
        new: NewRoom,
        txn_id: Option<&str>,
        fingerprint: Option<&str>,
    ) -> Result<(RoomHandle, Vec<EventId>, usize), AuthorError> {
        self.require_own_user(&new.creator)?;
        rehearse(&self.create_event(&new, None)?, &drafts)?;
        let transaction = txn_id.map(|id| Transaction::named(&[&new.creator], id)).transpose()?;
        // The default notaries are those that answered, which may be others at a retry.
        let mut asked = new.clone();
        asked.creation_content.remove(roomstate_protocol::keys::NOTARIES_FIELD);
        let request = txn_id.is_none().then(|| {
            let events = drafts.iter().map(|it| (&it.event_type, &it.state_key, &it.content));
            retries::digest(&(&asked, Vec::from_iter(events), fingerprint))
        });
        let attempt = self.rooms.context().refusals.take(request);
        let left = attempt.left.and_then(|id| self.find_room(|create| create.id() == id));
        let is_unused = |room: &RoomHandle| room.summary().resolved <= 1 + drafts.len();
        let room = match left.filter(|it| fingerprint.is_none() || is_unused(it)) {
            Some(room) => room,
            None => self.add_room_once(&new, transaction).await?,
        };
        let key = self.key.clone();
        let finish = async {
            let job = move |room: &mut LiveRoom| first_events(room, drafts, &key);
            let events = room.run(Priority::Live, job).await?;
            let lines = Vec::from_iter(events.iter().map(|it| Bytes::from(it.to_json())));
            let copies = self.replicas.save_copies(&lines).await?;
            Ok((events.iter().map(Pdu::id).collect(), copies))
        };
        match finish.await {
            Ok((events, copies)) => {
                attempt.end();
                Ok((room, events, copies))
            }
            Err(cause) => {
                attempt.leave(room.create().id());
                Err(AuthorError::RoomLeft { cause, room_id: room.room_id().into() })
            }
        }
    }

    /// The room of a transaction, or else a new room that has only its create event.
    async fn add_room_once(
        &self,
        new: &NewRoom,
        transaction: Option<Transaction>,
    ) -> Result<RoomHandle, JobError> {
        self.replicas.require_heard().await?;
        let nonce = transaction.map(Transaction::text);
        let create = self.create_event(new, nonce.clone())?;
        // The new room shares these keys only if they are still held when it is added.
        let keys = self.rooms.context().keys.room(&create);
        keys.certify_own_key().await.map_err(super::uncertified)?;
        let creating = self.creating.clone().lock_owned().await;
        if let Some(nonce) = nonce {
            let has_nonce = |create: &Pdu| {
                json::get(create.content(), NONCE)
                    .and_then(json::string)
                    .is_some_and(|it| it == nonce)
            };
            if let Some(room) = self.find_room(|it| it.sender() == new.creator && has_nonce(it)) {
                let (rooms, room_id) = (self.rooms.clone(), room.room_id().clone());
                crate::errors::blocking_job(move || rooms.note_posted(&room_id)).await?;
                return Ok(room);
            }
            if !self.replicas.has_room_list() || self.rooms.context().loss_of_rooms().is_some() {
                return Err(JobError::unavailable(
                    "this server may have lost that transaction's room: see `roomstate status`",
                ));
            }
        }
        // The lock goes with the work, which runs on even if the client hangs up.
        let rooms = self.rooms.clone();
        let add = move || (rooms.add(create, Standing::Current), creating).0;
        blocking::spawn(add).await.map_err(JobError::unavailable)?
    }

    fn find_room(&self, is_wanted: impl Fn(&Pdu) -> bool) -> Option<RoomHandle> {
        self.rooms.matching(|room| is_wanted(room.create())).into_iter().next()
    }

    fn create_event(&self, new: &NewRoom, nonce: Option<String>) -> Result<Pdu, JobError> {
        let mut own = vec![("room_version", new.version.to_string())];
        if !new.version.creator_is_sender() {
            own.push(("creator", new.creator.clone()));
        }
        let unique = identity::random_name(18);
        // Without a nonce, two version 12 rooms that are created in one millisecond would be one.
        let nonce = nonce.or_else(|| new.version.room_id_is_create_id().then(|| unique.clone()));
        own.extend(nonce.map(|nonce| (NONCE, nonce)));
        let mut content = new.creation_content.clone();
        for (key, text) in own {
            content.insert(key.into(), Raw::of(&text).map_err(JobError::internal)?);
        }
        let template = Template {
            room_id: format!("!{unique}:{}", self.key.server()),
            sender: new.creator.clone(),
            event_type: "m.room.create".into(),
            state_key: Some(String::new()),
            content: serde_json::to_string(&content).map_err(JobError::internal)?,
            depth: 1,
            origin_server_ts: now().unix_ms,
            ..Template::default()
        };
        Ok(template.build_for_sending(new.version)?.try_sign(&self.key)?)
    }
}

/// Refuses drafts that would be refused halfway, and so would leave half a room behind.
fn rehearse(create: &Pdu, drafts: &[Draft]) -> Result<(), JobError> {
    if !can_start_room(create) {
        // Adding the room says so.
        return Ok(());
    }
    let mut newest_first = Vec::<Pdu>::new();
    for draft in drafts {
        let parent = newest_first.first().unwrap_or(create);
        let template = draft.clone().on(create.room_id(), vec![parent.id()], Some(parent.depth()));
        let event = template.build_for_sending(create.version())?;
        check_with(&event, create, &newest_first).map_err(JobError::forbidden)?;
        require_harmless(&event, None)?;
        newest_first.insert(0, event);
    }
    Ok(())
}

/// The create event, and an event for each draft. Those that an earlier request made are kept, even
/// if they have been replaced since. If it made the last, a retry with other drafts adds nothing.
fn first_events(
    room: &mut LiveRoom,
    drafts: Vec<Draft>,
    key: &SigningKey,
) -> Result<Vec<Pdu>, JobError> {
    let made = |draft: &Draft| {
        let state_key = draft.state_key.as_deref().unwrap_or("");
        let all = room.positions_of(&draft.event_type, state_key, Position::FIRST..room.end());
        all.into_iter()
            .find(|&at| room.sender_at(at) == draft.sender && room.verdict_at(at).is_ok())
    };
    let made = Vec::from_iter(drafts.iter().map(made));
    let is_finished = made.last().is_some_and(Option::is_some);
    let mut events = vec![room.event_at(Position::FIRST)?];
    for (draft, made) in drafts.into_iter().zip(made) {
        match made {
            Some(position) => events.push(room.event_at(position)?),
            None if is_finished => {}
            None => {
                let unsigned = room.present().draft(draft)?;
                events.push(sign_and_admit(room, unsigned, key)?);
            }
        }
    }
    Ok(events)
}
