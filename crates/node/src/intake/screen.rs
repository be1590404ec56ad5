//! Parsing events and checking their signatures, away from any room's thread.

use std::collections::BTreeMap;
use std::sync::Arc;

use roomstate_event::{EventError, Pdu, RoomVersion, json};
use roomstate_room::HistoryError;

use super::parked::{Awaits, ParkedEvent};
use super::{Incoming, Intake, Source, time_for_checks};
use crate::keys::{RoomKeys, Unverified, Verified};
use crate::{JobError, Priority, RoomHandle, Standing, errors};

/// Fewer events than this are not worth another thread.
const EVENTS_PER_THREAD: usize = 128;
/// A server that has changed its key may have signed with both.
const FREE_CHECKS: usize = 1;

pub(super) enum Screened {
    Ready(RoomHandle, Verified),
    Park(ParkedEvent),
    Refused(JobError),
}

/// An event, its room if that is held, and the keys that count for it.
type Unchecked = (Pdu, Option<RoomHandle>, RoomKeys);

impl Intake {
    /// Screens each event, after starting the rooms whose create events are among them. Also says
    /// whether it started any.
    pub(super) async fn screen(
        self: &Arc<Self>,
        source: &Source,
        priority: Priority,
        events: Vec<Incoming>,
    ) -> Result<(Vec<Screened>, bool), JobError> {
        let share = events.len().div_ceil(self.settings().thread_count()).max(EVENTS_PER_THREAD);
        let creates: Vec<_> = events.iter().filter(|it| may_be_create(it)).cloned().collect();
        let mut opened = false;
        if !creates.is_empty() && self.remote_server(source).is_none() {
            let (intake, source) = (self.clone(), source.clone());
            opened = errors::blocking_job(move || intake.start_rooms(&source, &creates)).await?;
        }
        // Handing one small event to another thread costs more than screening it.
        if let [event] = &events[..]
            && priority == Priority::Live
            && event.weight() == 1
            && let Ok(_turn) = self.screening.try_acquire()
        {
            return Ok((vec![self.screen_one(source, event, priority)?], opened));
        }
        let shares = events.chunks(share).map(|share| {
            let (intake, source, share) = (self.clone(), source.clone(), share.to_vec());
            async move {
                let _turn = match priority {
                    Priority::Join => None,
                    _ => Some(self.screening.acquire().await),
                };
                errors::blocking_job(move || intake.screen_all(&source, &share, priority)).await
            }
        });
        let shares: Vec<Vec<_>> = futures::future::try_join_all(shares).await?;
        Ok((shares.into_iter().flatten().collect(), opened))
    }

    fn start_rooms(&self, source: &Source, candidates: &[Incoming]) -> Result<bool, JobError> {
        let mut opened = false;
        for candidate in candidates {
            match self.screen_one(source, candidate, Priority::Bulk)? {
                Screened::Park(ParkedEvent { event, awaits: Awaits::Room(_) })
                    if crate::rooms::can_start_room(&event) =>
                {
                    // The room may be one that this server has lost.
                    let or_behind = |it| if (self.has_room_list)() { it } else { Standing::Behind };
                    if *source == Source::Operator {
                        self.rooms.add_posted(event, or_behind(Standing::Current))?;
                    } else {
                        self.rooms.add_for_replica(event, or_behind(Standing::Joining))?;
                    }
                    opened = true;
                }
                Screened::Ready(room, event)
                    if *source == Source::Operator && event.id() == room.create().id() =>
                {
                    self.rooms.note_posted(room.room_id())?;
                    self.rooms.keep(room.room_id())?;
                }
                _ => {}
            }
        }
        Ok(opened)
    }

    fn screen_one(
        &self,
        source: &Source,
        incoming: &Incoming,
        priority: Priority,
    ) -> Result<Screened, JobError> {
        Ok(self.screen_all(source, std::slice::from_ref(incoming), priority)?.remove(0))
    }

    /// Each room's signatures are checked in one batch.
    ///
    /// Fails only if an event's room has a full queue. That is found out before the signature is
    /// checked, which is most of the cost, so that overload wastes little.
    fn screen_all(
        &self,
        source: &Source,
        events: &[Incoming],
        priority: Priority,
    ) -> Result<Vec<Screened>, JobError> {
        let (mut screened, mut batches) = (Vec::new(), BTreeMap::new());
        for (index, incoming) in events.iter().enumerate() {
            match self.read(source, incoming, priority)? {
                Err(error) => screened.push((index, Screened::Refused(error))),
                Ok((event, room, keys)) => {
                    // The keys for a room that is not held may depend on the event.
                    let batch = room.as_ref().map(|it| it.create().id()).ok_or(index);
                    let (.., indices, events) =
                        batches.entry(batch).or_insert((room, keys, Vec::new(), Vec::new()));
                    indices.push(index);
                    events.push(event);
                }
            }
        }
        for (room, keys, indices, events) in batches.into_values() {
            let checked = keys.verify_all(&events).into_iter().zip(events);
            let sorted = checked
                .map(|(outcome, event)| self.sort(source, (event, room.clone(), &keys), outcome));
            screened.extend(indices.into_iter().zip(sorted));
        }
        screened.sort_by_key(|(index, _)| *index);
        Ok(screened.into_iter().map(|(_, screened)| screened).collect())
    }

    /// All that comes before the check of an event's signatures. The inner error refuses the event.
    fn read(
        &self,
        source: &Source,
        incoming: &Incoming,
        priority: Priority,
    ) -> Result<Result<Unchecked, JobError>, JobError> {
        let parsed = match incoming {
            Incoming::Parsed(event) => Ok(event.clone()),
            Incoming::Json(json) => self.parse(json),
        };
        let event = match parsed {
            Ok(event) => event,
            Err(error) => return Ok(Err(error)),
        };
        if let Err(deleted) = self.rooms.require_not_deleted(&event.room_id().into()) {
            return Ok(Err(deleted));
        }
        // If the room came while we parsed under a guess, the event is parked and released at once.
        let room = self
            .rooms
            .get(&event.room_id().into())
            .filter(|room| room.version() == event.version());
        if let Some(room) = room.as_ref().filter(|_| priority != Priority::Bulk) {
            room.check_queue(priority, source.sender())?;
        }
        if event.is_too_redacted() {
            self.redacted.note_among(std::slice::from_ref(&event));
            return Ok(Err(JobError::invalid(HistoryError::NeedsWhole)));
        }
        let keys = match &room {
            Some(room) => room.keys().clone(),
            None => self.rooms.context().keys.for_unheld_room(&event),
        };
        if let Err(error) = self.charge_for_signatures(source, &keys, &event) {
            return Ok(Err(error));
        }
        Ok(Ok((event, room, keys)))
    }

    /// Where an event goes after the check of its signatures.
    fn sort(
        &self,
        source: &Source,
        (event, room, keys): (Pdu, Option<RoomHandle>, &RoomKeys),
        outcome: Result<Verified, Unverified>,
    ) -> Screened {
        let awaits = match (outcome, room) {
            // Like Synapse, we drop it. It is still fetched if another event or resident has built on it.
            (Ok(event), _)
                if self.is_pushed_by_remote(source) && keys.is_under_expired_key(&event) =>
            {
                let reason = "the event's signing key had expired before its origin_server_ts";
                return Screened::Refused(JobError::forbidden(reason));
            }
            (Ok(event), Some(room)) => return Screened::Ready(room, event),
            (Ok(_), None) => Awaits::Room(event.room_id().into()),
            (Err(Unverified::Lacking(key)), _) => Awaits::Key(key),
            // Somebody has built on an event that we asked for, so it may be under another key with
            // that ID.
            (Err(error), _) => match keys.key_wanted_by(&error) {
                Some(key) if matches!(source, Source::Fetched(_)) => Awaits::Key(key),
                _ => return Screened::Refused(error.into()),
            },
        };
        Screened::Park(ParkedEvent { event, awaits })
    }

    fn is_pushed_by_remote(&self, source: &Source) -> bool {
        matches!(source, Source::Pushed(_)) && self.remote_server(source).is_some()
    }

    /// Charges for an event that takes more checks than most, before any is made. It refuses with a
    /// retry hint if the deliverer is out of budget.
    pub(super) fn charge_for_signatures(
        &self,
        source: &Source,
        keys: &RoomKeys,
        event: &Pdu,
    ) -> Result<(), JobError> {
        let checks = keys.further_checks(std::slice::from_ref(event));
        if checks > FREE_CHECKS {
            self.rooms.context().charge_for_reading(source, time_for_checks(event, checks))?;
        }
        Ok(())
    }

    /// Without its room, an event may be of any version from 6 to 11. For most events all give the
    /// same ID. Where they do not, they differ in what is signed, so the signature tells the ID.
    fn parse(&self, json: &[u8]) -> Result<Pdu, JobError> {
        let versions = self.possible_versions(json).map_err(JobError::malformed)?;
        let mut readings: Vec<_> = versions.into_iter().map(|it| Pdu::parse(json, it)).collect();
        if readings.iter().any(Result::is_ok) {
            readings.retain(Result::is_ok);
        }
        let readings: Result<Vec<_>, _> = readings.into_iter().collect();
        let mut readings = readings.map_err(JobError::malformed)?;
        readings.dedup_by_key(|event| event.id());
        if readings.len() > 1 {
            readings.retain(|it| {
                it.verify_signer(it.origin(), &self.rooms.context().keys.keyring().event_keys())
                    .is_ok()
            });
        }
        readings.pop().ok_or_else(|| {
            JobError::invalid(
                "the event's ID depends on its room's version, and no signature under a known key \
                 tells which that is: send the create event first",
            )
        })
    }

    fn possible_versions(&self, event: &[u8]) -> Result<Vec<RoomVersion>, EventError> {
        let canonical = json::canonical_with_any_numbers(event)?;
        let text = |field| json::get(&canonical, field).and_then(json::string);
        let room_id = text("room_id");
        if let Some(room) = room_id.as_deref().and_then(|room_id| self.rooms.get(&room_id.into())) {
            return Ok(vec![room.version()]);
        }
        let is_empty = |field| json::get(&canonical, field) == Some("[]");
        let is_create = text("type").as_deref() == Some("m.room.create")
            && text("state_key").as_deref() == Some("");
        if is_create && (room_id.is_none() || is_empty("prev_events") && is_empty("auth_events")) {
            return Ok(vec![RoomVersion::of_create_event(event)?]);
        }
        // Only the IDs of older rooms name a server.
        let is_hash = !room_id.ok_or(EventError::Missing("room_id"))?.contains(':');
        Ok(RoomVersion::ALL.into_iter().filter(|it| it.room_id_is_create_id() == is_hash).collect())
    }
}

/// A quick look, which errs towards yes: JSON can also spell the type with escapes.
fn may_be_create(incoming: &Incoming) -> bool {
    match incoming {
        Incoming::Parsed(event) => event.is_create(),
        Incoming::Json(json) => str::from_utf8(json)
            .is_ok_and(|text| text.contains("m.room.create") || text.contains("\\u00")),
    }
}
