//! Parsing events and checking their signatures, away from any room's thread.

use std::collections::BTreeMap;
use std::sync::Arc;

use roomstate_event::{EventError, EventId, Keys, Pdu, RoomId, RoomVersion, json};
use roomstate_room::{HistoryError, begins_room};

use super::parked::{Awaits, ParkedEvent};
use super::{Arrival, Incoming, Intake, Provenance, Source, time_for_checks};
use crate::keys::{RoomKeys, Unverified, Verified};
use crate::rooms::check_create;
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

/// An event, and the IDs that it has instead if its room is of another version.
type Reading = (Pdu, Vec<EventId>);

/// An event, its room if that is held, and the keys that count for it.
type Unchecked = (Reading, Option<RoomHandle>, RoomKeys);

impl Intake {
    /// Screens each event, after starting the rooms whose create events are among them. Also returns
    /// those rooms.
    pub(super) async fn screen(
        self: &Arc<Self>,
        arrival: &Arrival,
        priority: Priority,
        events: Vec<Incoming>,
    ) -> Result<(Vec<Screened>, Vec<RoomId>), JobError> {
        let share = events.len().div_ceil(self.settings().thread_count()).max(EVENTS_PER_THREAD);
        let creates: Vec<_> = events.iter().filter(|it| may_be_create(it)).cloned().collect();
        let mut opened = Vec::new();
        if !creates.is_empty() && arrival.provenance != Provenance::Remote {
            let (intake, arrival) = (self.clone(), arrival.clone());
            opened = errors::blocking_job(move || intake.start_rooms(&arrival, &creates)).await?;
        }
        // Handing one small event to another thread costs more than screening it.
        if let [event] = &events[..]
            && priority == Priority::Live
            && event.weight() == 1
            && let Ok(_turn) = self.screening.try_acquire()
        {
            return Ok((vec![self.screen_one(arrival, event, priority)?], opened));
        }
        let shares = events.chunks(share).map(|share| {
            let (intake, arrival, share) = (self.clone(), arrival.clone(), share.to_vec());
            async move {
                let _turn = match priority {
                    Priority::Join => None,
                    _ => Some(self.screening.acquire().await),
                };
                errors::blocking_job(move || intake.screen_all(&arrival, &share, priority)).await
            }
        });
        let shares: Vec<Vec<_>> = futures::future::try_join_all(shares).await?;
        Ok((shares.into_iter().flatten().collect(), opened))
    }

    fn start_rooms(
        &self,
        arrival: &Arrival,
        candidates: &[Incoming],
    ) -> Result<Vec<RoomId>, JobError> {
        let mut opened = Vec::new();
        let is_posted = arrival.provenance == Provenance::Operator;
        for candidate in candidates {
            match self.screen_one(arrival, candidate, Priority::Bulk)? {
                Screened::Park(ParkedEvent { event, awaits: Awaits::Room(room_id), .. })
                    if is_first(&event) =>
                {
                    // The room may be one that this server has lost.
                    let or_behind = |it| if (self.has_room_list)() { it } else { Standing::Behind };
                    if arrival.source == Source::Operator {
                        self.rooms.add_posted(event, or_behind(Standing::Current))?;
                    } else {
                        self.rooms.add_for_replica(event, or_behind(Standing::Joining))?;
                        if is_posted {
                            self.rooms.note_posted(&room_id)?;
                        }
                    }
                    opened.push(room_id);
                }
                Screened::Ready(room, event) if is_posted && event.id() == room.create().id() => {
                    self.rooms.note_posted(room.room_id())?;
                    if arrival.source == Source::Operator {
                        self.rooms.keep(room.room_id())?;
                    }
                }
                _ => {}
            }
        }
        Ok(opened)
    }

    fn screen_one(
        &self,
        arrival: &Arrival,
        incoming: &Incoming,
        priority: Priority,
    ) -> Result<Screened, JobError> {
        Ok(self.screen_all(arrival, std::slice::from_ref(incoming), priority)?.remove(0))
    }

    /// Each room's signatures are checked in one batch.
    ///
    /// Fails only if an event's room has a full queue. That is found out before the signature is
    /// checked, which is most of the cost, so that overload wastes little.
    fn screen_all(
        &self,
        arrival: &Arrival,
        events: &[Incoming],
        priority: Priority,
    ) -> Result<Vec<Screened>, JobError> {
        let (mut screened, mut batches) = (Vec::new(), BTreeMap::new());
        for (index, incoming) in events.iter().enumerate() {
            match self.read(arrival, incoming, priority)? {
                Err(error) => screened.push((index, Screened::Refused(error))),
                Ok(((event, other_ids), room, keys)) => {
                    // The keys for a room that is not held may depend on the event.
                    let batch = room.as_ref().map(|it| it.create().id()).ok_or(index);
                    let (.., indices, events) =
                        batches.entry(batch).or_insert((room, keys, Vec::new(), Vec::new()));
                    indices.push((index, other_ids));
                    events.push(event);
                }
            }
        }
        for (room, keys, indices, events) in batches.into_values() {
            // Without its room, an event awaits a key from our own sources.
            let own = || self.rooms.context().keys.own_sources().of_signers(&events);
            let (own, tried) = (room.is_none().then(own), keys.of_signers(&events));
            let checked = keys.verify_all_under(&events, &tried).into_iter().zip(events);
            let known = own.unwrap_or(tried);
            for ((index, other_ids), (outcome, event)) in indices.into_iter().zip(checked) {
                let unchecked = ((event, other_ids), room.clone(), &keys);
                screened.push((index, self.sort(arrival, unchecked, &known, outcome)));
            }
        }
        screened.sort_by_key(|(index, _)| *index);
        Ok(screened.into_iter().map(|(_, screened)| screened).collect())
    }

    /// All that comes before the check of an event's signatures. The inner error refuses the event.
    fn read(
        &self,
        arrival: &Arrival,
        incoming: &Incoming,
        priority: Priority,
    ) -> Result<Result<Unchecked, JobError>, JobError> {
        let parsed = match incoming {
            Incoming::Parsed(event) => Ok((event.clone(), Vec::new())),
            Incoming::Json(json) => self.parse(json),
        };
        let (event, other_ids) = match parsed {
            Ok(reading) => reading,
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
            room.check_queue(priority, arrival.source.sender())?;
        }
        if event.is_too_redacted() {
            self.redacted.note_among(std::slice::from_ref(&event));
            return Ok(Err(JobError::invalid(HistoryError::NeedsWhole)));
        }
        if room.is_none()
            && is_first(&event)
            && let Err(error) = check_create(&event)
        {
            return Ok(Err(error));
        }
        let keys = match &room {
            Some(room) => room.keys().clone(),
            None => self.rooms.context().keys.for_unheld_room(&event),
        };
        if let Err(error) = self.charge_for_signatures(&arrival.source, &keys, &event) {
            return Ok(Err(error));
        }
        Ok(Ok(((event, other_ids), room, keys)))
    }

    /// Where an event goes after the check of its signatures. It awaits a key beyond those that were
    /// `known` before that check, so that none is missed which has come since.
    fn sort(
        &self,
        arrival: &Arrival,
        ((event, other_ids), room, keys): (Reading, Option<RoomHandle>, &RoomKeys),
        known: &Keys,
        outcome: Result<Verified, Unverified>,
    ) -> Screened {
        let (source, its_room) = (&arrival.source, || Awaits::Room(event.room_id().into()));
        let mut or_awaits = Vec::from_iter(room.is_none().then(its_room));
        // Which keys count for an event is for its room to say, unless it is the create event.
        let is_too_early =
            room.is_none() && arrival.provenance != Provenance::Remote && !is_first(&event);
        let awaits = match (outcome, room) {
            // Like Synapse, we drop it. It is still fetched if another event or resident has built on it.
            (Ok(event), _)
                if arrival.is_pushed_by_remote() && keys.is_under_expired_key(&event) =>
            {
                let reason = "the event's signing key had expired before its origin_server_ts";
                return Screened::Refused(JobError::forbidden(reason));
            }
            (Ok(event), Some(room)) => return Screened::Ready(room, event),
            (Ok(_), None) => its_room(),
            (Err(error), _) => {
                let Some(key) = error.key_wanted_beside(known) else {
                    return Screened::Refused(error.into());
                };
                or_awaits.push(Awaits::AnyKey(key.server.clone(), known.count_of(&key.server)));
                // A bad signature may be by another key with that ID. That is likely if we asked for the
                // event because somebody has built on it.
                if matches!(error, Unverified::Lacking(_)) {
                    Awaits::Key(key)
                } else if is_too_early {
                    its_room()
                } else if matches!(source, Source::Fetched(_))
                    || keys.has_notaries() && self.holds_under_own_keys(source, &event)
                {
                    Awaits::Key(key)
                } else if arrival.is_acknowledged {
                    or_awaits.push(Awaits::Key(key));
                    Awaits::OtherCopy(error.to_string())
                } else {
                    return Screened::Refused(error.into());
                }
            }
        };
        or_awaits.retain(|it| *it != awaits);
        Screened::Park(ParkedEvent { event, other_ids, awaits, or_awaits })
    }

    /// Whether our own sources have an event's key, which its room's notaries may then have yet to sign.
    fn holds_under_own_keys(&self, source: &Source, event: &Pdu) -> bool {
        let keys = self.rooms.context().keys.own_sources();
        self.charge_for_signatures(source, &keys, event).is_ok() && keys.verify(event).is_ok()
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
    /// same ID. Where they do not, they differ in what is signed, so the signature tells the ID, if its
    /// key is known.
    fn parse(&self, json: &[u8]) -> Result<Reading, JobError> {
        let versions = self.possible_versions(json).map_err(JobError::malformed)?;
        let mut readings: Vec<_> = versions.into_iter().map(|it| Pdu::parse(json, it)).collect();
        if readings.iter().any(Result::is_ok) {
            readings.retain(Result::is_ok);
        }
        let readings: Result<Vec<_>, _> = readings.into_iter().collect();
        let mut readings = readings.map_err(JobError::malformed)?;
        readings.dedup_by_key(|event| event.id());
        let is_signed = |it: &&Pdu| {
            it.verify_signer(it.origin(), &self.rooms.context().keys.keyring().event_keys()).is_ok()
        };
        if readings.len() > 1
            && let Some(signed) = readings.iter().rfind(is_signed)
        {
            return Ok((signed.clone(), Vec::new()));
        }
        let event = readings.pop().ok_or_else(|| JobError::invalid("it is of no room version"))?;
        let other_ids = readings.iter().map(Pdu::id).filter(|id| *id != event.id()).collect();
        Ok((event, other_ids))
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

/// Whether an event can only be in a room that it starts itself.
fn is_first(event: &Pdu) -> bool {
    begins_room(event) || EventId::from_room_id(event.room_id()) == Some(event.id())
}

/// A quick look, which errs towards yes: JSON can also spell the type with escapes.
fn may_be_create(incoming: &Incoming) -> bool {
    match incoming {
        Incoming::Parsed(event) => event.is_create(),
        Incoming::Json(json) => str::from_utf8(json)
            .is_ok_and(|text| text.contains("m.room.create") || text.contains("\\u00")),
    }
}

#[cfg(test)]
mod tests {
    use roomstate_event::{SigningKey, Template};

    use super::*;
    use crate::Settings;
    use crate::rooms::{Context, Entitlement, Rooms};

    #[tokio::test]
    async fn a_key_that_comes_between_the_check_and_the_parking_wakes_the_event() {
        for has_namesake in [false, true] {
            let folder = tempfile::tempdir().unwrap();
            let (name, data) = ("a.example".into(), folder.path().into());
            let (context, _) =
                Context::open(Settings { name, data, ..Settings::default() }, None).unwrap();
            let intake =
                Intake::open(Rooms::find(context.clone(), |_| false).unwrap(), || true).unwrap();
            let [key, namesake] =
                [1, 2].map(|it| SigningKey::from_seed("b.invalid", "k", [it; 32]));
            let approve = |it: &SigningKey| {
                context.keys.keyring().approve(it.server(), it.key_id(), it.verifying_key());
            };
            let template = Template {
                room_id: format!("!{}", "A".repeat(43)),
                sender: "@bo:b.invalid".into(),
                event_type: "m.room.message".into(),
                content: "{}".into(),
                ..Template::default()
            };
            let event = template.build(RoomVersion::V12).unwrap().sign(&key);
            let (room_id, json) = (RoomId::from(event.room_id()), event.to_json());
            let event = Pdu::parse(json.as_bytes(), RoomVersion::V12).unwrap();
            has_namesake.then(|| approve(&namesake));

            let keys = context.keys.own_sources();
            let (known, outcome) =
                (keys.of_signers(std::slice::from_ref(&event)), keys.verify(&event));
            assert_eq!(matches!(outcome, Err(Unverified::Bad(_))), has_namesake);
            approve(&key);
            let arrival = Arrival {
                source: Source::Pushed("c.invalid".into()),
                provenance: Provenance::Remote,
                is_acknowledged: true,
            };
            let sorted = intake.sort(&arrival, ((event, Vec::new()), None, &keys), &known, outcome);
            let Screened::Park(parked) = sorted else { panic!("the event is dropped") };
            intake
                .parked
                .park(&arrival, None, vec![(parked, json.into(), Entitlement::Saved, 0)])
                .unwrap();
            assert!(intake.has_parked_due(&room_id), "{has_namesake}");
        }
    }
}
