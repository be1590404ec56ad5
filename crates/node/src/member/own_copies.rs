//! The signed copies that a member keeps of its own events. Nothing proves the signatures in a feed, and a
//! policy server's or an invited server's could not be made again.

use std::collections::BTreeSet;
use std::io;

use roomstate_event::{EventId, Pdu, RoomId};
use roomstate_protocol::feed::wire::MAX_DELIVERED;
use roomstate_store::{Database, Table};
use tokio::time::sleep;

use super::outgoing::Outgoing;
use super::progress::{OWED, OWN_COPIES, OWN_ORDER, Tables};
use super::{Ending, Inner, Members, Services, TIMERS, View};
use crate::author::Transaction;
use crate::keys::Verified;
use crate::rooms::member_erasures;
use crate::{Delivery, JobError, LiveRoom, Priority, RoomHandle, Source};

/// So many of its newest events can a member offer again.
const MOST_COPIES: u64 = 50_000;

/// Which of our events a room has not taken, because it lacks their parents.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Left {
    Nothing,
    Messages,
    StateEvents,
}

impl Left {
    fn of(event: &Pdu) -> Self {
        if event.state_key().is_some() { Self::StateEvents } else { Self::Messages }
    }
}

/// Keeps an event that the heads lead to.
pub(super) fn keep(
    member: &Inner,
    database: &mut Database,
    view: &mut View,
    event: &Pdu,
) -> io::Result<()> {
    if matches!(view.progress.ending, Some(Ending::Resident(_))) {
        return Ok(());
    }
    let (tables, number) = (member.tables, view.progress.own.add(event.id()));
    let is_redacted = member_erasures::cover(database, event)?;
    let json = if is_redacted { event.redacted().to_json() } else { event.to_json() };
    database.put(OWN_COPIES, &tables.key(event.id().as_bytes()), json.as_bytes())?;
    database.put(OWN_ORDER, &tables.key(number.to_be_bytes()), event.id().as_bytes())?;
    if let Some(oldest) = number.checked_sub(MOST_COPIES).map(|it| tables.key(it.to_be_bytes()))
        && let Some(id) = database.get(OWN_ORDER, &oldest)?
    {
        database.delete(OWN_COPIES, &tables.key(id))?;
        database.delete(OWN_ORDER, &oldest)?;
    }
    Ok(())
}

/// The copy of an event, owed or not.
pub(super) fn get(
    member: &Inner,
    database: &mut Database,
    id: &EventId,
) -> io::Result<Option<Pdu>> {
    Ok(find(member, database, id)?.map(|(_, event)| event))
}

/// Drops the content of an event's copy, if an obeyed redaction covers it.
pub(super) fn erase_if_covered(
    member: &Inner,
    database: &mut Database,
    id: &EventId,
) -> io::Result<()> {
    match find(member, database, id)? {
        Some((table, event)) if member_erasures::cover(database, &event)? => {
            let json = event.redacted().to_json();
            database.put(table, &member.tables.key(id.as_bytes()), json.as_bytes())
        }
        _ => Ok(()),
    }
}

fn find(member: &Inner, database: &mut Database, id: &EventId) -> io::Result<Option<(Table, Pdu)>> {
    for table in [OWN_COPIES, OWED] {
        if let Some(json) = database.get(table, &member.tables.key(id.as_bytes()))? {
            return Ok(Pdu::parse(&json, member.create.version()).ok().map(|it| (table, it)));
        }
    }
    Ok(None)
}

/// The events that have been kept, in that order.
pub(super) fn ids(member: &Inner, database: &mut Database) -> io::Result<Vec<EventId>> {
    let mut ids = Vec::new();
    let take = |_: &[u8], id: &[u8]| ids.extend(id.try_into().map(EventId::from_bytes));
    member.tables.each(database, OWN_ORDER, take)?;
    Ok(ids)
}

/// Makes a kept event an owed one, and says whether there was such.
pub(super) fn owe(tables: Tables, database: &mut Database, id: &EventId) -> io::Result<bool> {
    let key = tables.key(id.as_bytes());
    let Some(json) = database.get(OWN_COPIES, &key)? else { return Ok(false) };
    database.delete(OWN_COPIES, &key)?;
    database.put(OWED, &key, &json).map(|()| true)
}

/// A room's events in one of the two tables, ancestors first.
pub(super) fn read_all(
    create: &Pdu,
    database: &mut Database,
    table: Table,
) -> io::Result<Vec<Pdu>> {
    let mut events = Vec::new();
    let take = |_: &[u8], json: &[u8]| events.extend(Pdu::parse(json, create.version()));
    Tables::of(create).each(database, table, take)?;
    events.sort_by_key(|it| (it.depth(), it.origin_server_ts()));
    let ordered = events.chunks(MAX_DELIVERED).flat_map(|it| Outgoing::restored(it.into()));
    Ok(ordered.map(|it| it.pdu).collect())
}

impl Members {
    /// Refuses a resident's retry of an event that it has made as a member, and that its room cannot take yet.
    pub fn require_not_owed(
        &self,
        room_id: &RoomId,
        transaction: Transaction,
    ) -> Result<(), JobError> {
        match self
            .services
            .owed_to_rooms
            .lock()
            .get(room_id)
            .is_some_and(|it| it.contains(&transaction))
        {
            true => Err(JobError::unavailable("that txn_id's event waits for one of its parents")),
            false => Ok(()),
        }
    }

    /// Erases the events that an earlier membership of a room has left.
    pub(crate) async fn erase_own_events(&self, create: &Pdu) -> Result<(), JobError> {
        let tables = Tables::of(create);
        self.services.owed_to_rooms.lock().remove(&RoomId::from(create.room_id()));
        self.services.context.records.run(move |database| tables.clear(database, OWED)).await
    }

    /// Has a room take what it can now of the events that an earlier membership has left.
    pub(crate) async fn hand_own_events_now(&self, room: &RoomHandle) -> Result<(), JobError> {
        self.services.hand_own_events_to(room).await.map(drop)
    }

    /// Has those of the rooms that no membership runs in take the events which an earlier one has left.
    pub(crate) fn hand_own_events_to(&self, mut rooms: Vec<RoomHandle>) {
        rooms.retain(|it| {
            self.in_charge(it.room_id()).is_none() && !self.is_suspended(it.room_id())
        });
        let (services, context) = (self.services.clone(), self.services.context.clone());
        self.services.context.stop.spawn(async move {
            let tags = context.records.run(Tables::with_own_copies).await.unwrap_or_default();
            for room in rooms.into_iter().filter(|it| tags.contains(&Tables::of(it.create()))) {
                let services = services.clone();
                context.stop.spawn(async move {
                    // The rest waits for its parents, which a partition may keep away.
                    while !room.is_closed()
                        && services.hand_own_events_to(&room).await.ok() != Some(Left::Nothing)
                    {
                        sleep(TIMERS.feed.member_gap).await;
                    }
                });
            }
        });
    }
}

impl Services {
    /// Gives a room the copies whose parents it has, and deletes those: no redaction would reach them any
    /// more.
    pub(super) async fn hand_own_events_to(&self, room: &RoomHandle) -> Result<Left, JobError> {
        let records = &self.context.records;
        let (create, tables) = (room.create().clone(), Tables::of(room.create()));
        let read = move |database: &mut Database| {
            let rows = tables.count(database, OWN_COPIES)? + tables.count(database, OWED)?;
            let kept = read_all(&create, database, OWN_COPIES)?;
            Ok((rows, [kept, read_all(&create, database, OWED)?].concat()))
        };
        let (rows, mut events) = records.run(read).await?;
        if rows == 0 {
            self.owed_to_rooms.lock().remove(room.room_id());
            return Ok(Left::Nothing);
        }
        events.sort_by_key(Pdu::depth);
        let admit = move |room: &mut LiveRoom| {
            room.require_serving()?;
            let (mut taken, mut waiting) = (BTreeSet::new(), Vec::new());
            for event in events {
                if event.prev_events().iter().all(|id| room.position(id).is_some()) {
                    let key = tables.key(event.id().as_bytes());
                    let is_held = room.position(&event.id()).is_some();
                    let refusal = match is_held {
                        true => None,
                        false => {
                            Delivery::new(Source::Operator).admit(room, Verified::own(event))?.err()
                        }
                    };
                    taken
                        .extend(refusal.is_none_or(|it| it.retry_after().is_none()).then_some(key));
                } else {
                    waiting.extend(Transaction::of(&event));
                }
            }
            Ok((taken, waiting))
        };
        let ((taken, waiting), version) = (room.run(Priority::Live, admit).await?, room.version());
        self.owed_to_rooms.lock().insert(room.room_id().clone(), waiting);
        let delete = move |database: &mut Database| {
            let (mut left, mut kind) = (0, Left::Nothing);
            for table in [OWN_COPIES, OWED] {
                let stays = |key: &[u8], json: &[u8]| {
                    let event =
                        (!taken.contains(key)).then(|| Pdu::parse(json, version).ok()).flatten();
                    kind = kind.max(event.as_ref().map_or(Left::Nothing, Left::of));
                    event.is_some()
                };
                tables.retain(database, table, stays)?;
                left += tables.count(database, table)?;
            }
            if left == 0 {
                tables.clear(database, OWN_ORDER)?;
            }
            Ok((left, kind))
        };
        let (left, kind) = records.run(delete).await?;
        if left < rows {
            records.scrub_soon();
        }
        Ok(kind)
    }
}
