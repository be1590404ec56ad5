//! Having every replica stop refusing a deleted room that we have joined again, or none could save a
//! copy of its events.

use roomstate_event::{RoomId, ServerName};
use roomstate_protocol::{Backoff, Timers};

use super::{Replicas, records};

/// Each replica that has yet to be told, with the room, as a key without a value.
const TABLE: &str = "untold rejoins";

impl Replicas {
    /// A replica that is silent is told later. That debt is saved with the join.
    pub(crate) fn note_rejoined(&self, room_id: &RoomId) {
        self.reread_room_lists();
        for replica in self.all() {
            self.0.context.records.put_soon(TABLE, &key_of(&replica.name, room_id), b"");
            self.0.context.stop.spawn(self.clone().insist_on_rejoin(replica.name, room_id.clone()));
        }
    }

    /// Goes on with the debts of earlier runs.
    pub(super) fn resume_rejoins(&self) {
        let resume = |key: &[u8], _: &[u8]| {
            if let Some((replica, room_id)) = String::from_utf8_lossy(key).split_once(' ') {
                self.0
                    .context
                    .stop
                    .spawn(self.clone().resume_rejoin(replica.into(), room_id.into()));
            }
        };
        // A failure stops the server.
        let _ = self.0.context.records.transact(|it| it.each(TABLE, resume));
    }

    /// An old disk's debt may have been paid, and must not undo a later deletion on that replica.
    async fn resume_rejoin(self, replica: ServerName, room_id: RoomId) {
        let may_be_old = || self.0.context.losses_of_server().next().is_some();
        if !may_be_old() {
            self.until_heard().await;
        }
        match may_be_old() {
            true => self.forget_rejoin(&replica, &room_id).await,
            false => self.insist_on_rejoin(replica, room_id).await,
        }
    }

    /// It also ends if the room is deleted anew, or the replica is off the list.
    async fn insist_on_rejoin(self, replica: ServerName, room_id: RoomId) {
        let mut backoff = Backoff::new(&Timers::DEFAULT.retry);
        while self.0.context.is_replica(&replica)
            && self.0.rooms.require_not_deleted(&room_id).is_ok()
            && records::tell_rejoined(&self, &replica, &room_id).await.is_err()
        {
            let pause = backoff.fail(&mut rand::rng());
            tokio::time::sleep(pause).await;
        }
        self.forget_rejoin(&replica, &room_id).await;
    }

    async fn forget_rejoin(&self, replica: &ServerName, room_id: &RoomId) {
        let key = key_of(replica, room_id);
        let _ = self.0.context.records.run(move |it| it.delete(TABLE, &key)).await;
    }
}

fn key_of(replica: &ServerName, room_id: &RoomId) -> Vec<u8> {
    format!("{replica} {room_id}").into()
}
