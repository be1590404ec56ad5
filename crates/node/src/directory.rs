//! Finding the room that a request names, and beginning to hold a room.

use std::sync::Arc;

use roomstate_event::{Pdu, RoomId};
use roomstate_protocol::join::Referral;

use crate::member::Members;
use crate::replicas::Replicas;
use crate::rooms::{Act, Rooms, membership_of, require_current, until_current};
use crate::{Intake, JobError, LiveRoom, Priority, RoomHandle, Standing, blocking};

/// Looks rooms up for requests, and says why one is not here. Cheap to clone.
#[derive(Clone)]
pub struct Directory {
    rooms: Rooms,
    replicas: Replicas,
    members: Members,
    intake: Arc<Intake>,
}

impl Directory {
    /// A directory of `rooms`. The other parts know why a room may be absent.
    pub fn new(rooms: Rooms, replicas: Replicas, members: Members, intake: Arc<Intake>) -> Self {
        Self { rooms, replicas, members, intake }
    }

    /// The room, or `NotFound`. A server that may be back from a lost disk says `Unavailable`.
    pub fn room(&self, room_id: &RoomId) -> Result<RoomHandle, JobError> {
        if let Some(loss) = self.rooms.context().losses.unreadable(room_id) {
            return Err(JobError::unavailable(format!("a known loss: {}", loss.detail)));
        }
        self.rooms.get(room_id).ok_or_else(|| match self.knows_all_rooms() {
            true if self.rooms.context().room_files.is_deleted(room_id) => {
                JobError::not_found("this server's operator has deleted that room")
            }
            false if self.rooms.context().room_files.is_deleted(room_id) => JobError::unavailable(
                "that room was deleted here, but this server may have lost a later join: see `roomstate status`",
            ),
            _ if self.members.get(room_id).is_some() => JobError::not_found(
                "this server is a member of that room, and only a resident can do that",
            ),
            _ if self.members.is_suspended(room_id) => JobError::unavailable(
                "this server is a member of that room, and has no witnesses: name some, or join again to become a resident",
            ),
            true if self.rooms.context().losses_of_server().next().is_some() => JobError::not_found(
                "this server does not hold that room, and got back only its replicas' rooms after a known loss",
            ),
            true => JobError::not_found("this server does not hold that room"),
            false if self.replicas.has_room_list() => JobError::unavailable(
                "this server may have lost that room or its join: join it again, or run `roomstate accept-loss`",
            ),
            false => JobError::unavailable("this server is catching up with its replicas, or has a known loss: see `roomstate status`"),
        })
    }

    /// The same for our own operator and users, who may have made a room that no replica has ever known.
    pub fn own_room(&self, room_id: &RoomId) -> Result<RoomHandle, JobError> {
        let context = self.rooms.context();
        match self.room(room_id) {
            Err(JobError::NotFound(_))
                if self.may_have_had_other_rooms()
                    && !context.room_files.is_deleted(room_id)
                    && self.members.get(room_id).is_none() =>
            {
                Err(JobError::unavailable(
                    "no replica has that room, but this server has lost its disk and its notes. If it has \
                     made no room without them, run `roomstate accept-loss`",
                ))
            }
            outcome => outcome,
        }
    }

    /// Whether a lost disk may have had rooms that no replica has ever known.
    pub fn may_have_had_other_rooms(&self) -> bool {
        self.rooms.context().losses_of_server().any(|it| it.is_unnoted)
    }

    /// Whether no room can be missing here that this server has had.
    pub fn knows_all_rooms(&self) -> bool {
        self.replicas.has_room_list() && self.rooms.context().loss_of_rooms().is_none()
    }

    /// Whether a user is joined to a room, if this server is in that room and up to date with it.
    pub async fn is_joined(&self, room_id: &RoomId, user: &str) -> Option<bool> {
        if let Some(member) = self.members.taking_part(room_id) {
            let entry = member.fresh_entry("m.room.member", user).await.ok()?;
            return Some(entry.as_ref().and_then(membership_of).as_deref() == Some("join"));
        }
        let user = user.to_owned();
        let look = move |room: &mut LiveRoom| {
            room.require_serving()?;
            require_current(room, Act::VouchFor(&user))?;
            let own_name = room.context.settings.name.clone();
            // A server that has left is not told who else does.
            let is_informed = room.present().check_acl(&own_name).is_ok()
                && room.present().is_in_room(&own_name)?;
            is_informed.then(|| room.present().is_joined(&user)).transpose()
        };
        let room = self.rooms.get(room_id)?;
        until_current(&room).await;
        room.run(Priority::Join, look).await.ok()?
    }

    /// Whether this server is a resident or a member of a room.
    pub fn knows(&self, room_id: &RoomId) -> bool {
        self.rooms.get(room_id).is_some() || self.members.taking_part(room_id).is_some()
    }

    /// The residents that a newcomer should turn to, if this server is only a member of the
    /// room, and the room is public.
    pub fn referral(&self, room_id: &RoomId) -> Option<Referral> {
        self.members.taking_part(room_id).filter(|it| it.is_public()).map(|it| it.referral())
    }

    /// Starts to hold the room of a create event whose signature the caller has checked. If a room
    /// with that ID is held already it stays as it is, and must have the same create event.
    pub async fn hold(&self, create: Pdu, standing: Standing) -> Result<RoomHandle, JobError> {
        self.hold_by(create, move |rooms, create| rooms.add(create, standing)).await
    }

    /// Like [`hold`](Self::hold), for a room that is to be [fetched from a replica](Rooms::add_for_replica).
    pub async fn hold_for_replica(
        &self,
        create: Pdu,
        standing: Standing,
    ) -> Result<RoomHandle, JobError> {
        self.hold_by(create, move |rooms, create| rooms.add_for_replica(create, standing)).await
    }

    async fn hold_by(
        &self,
        create: Pdu,
        add: impl FnOnce(&Rooms, Pdu) -> Result<RoomHandle, JobError> + Send + 'static,
    ) -> Result<RoomHandle, JobError> {
        let (rooms, id) = (self.rooms.clone(), create.id());
        let adding = blocking::spawn(move || add(&rooms, create));
        let room = adding.await.map_err(JobError::internal)??;
        if room.create().id() != id {
            return Err(JobError::forbidden("the room held here has another create event"));
        }
        self.intake.parked.changed.notify_one();
        // A replica's room may have to wait until others have caught up, and left it a place.
        if room.is_open() {
            room.run_admitted(Priority::Live, |_| Ok(())).await?;
        }
        Ok(room)
    }
}
