//! Parsing events and checking their signatures, away from any room's thread.

use std::sync::Arc;

use roomstate_event::{EventError, Pdu, RoomVersion, SignatureError, json};
use roomstate_federation::MatrixError;
use roomstate_room::HistoryError;

use super::parked::{Awaits, Wanting};
use super::{Incoming, Source};
use crate::{Priority, RoomHandle, Server, Standing, errors};

/// Fewer events than this are not worth another thread.
const EVENTS_PER_THREAD: usize = 128;

pub(super) enum Screened {
    Ready(RoomHandle, Pdu),
    Wanting(Wanting),
    Refused(MatrixError),
}

/// An event, with the key that it awaits if its signatures cannot be checked yet.
type Checked = Result<(Pdu, Option<Awaits>), MatrixError>;

impl Server {
    /// Screens each event, after starting the rooms whose create events are among them. Also says
    /// whether it started any.
    pub(super) async fn screen(
        self: &Arc<Self>,
        source: &Source,
        priority: Priority,
        events: Vec<Incoming>,
    ) -> Result<(Vec<Screened>, bool), MatrixError> {
        let share = events.len().div_ceil(self.settings().thread_count()).max(EVENTS_PER_THREAD);
        let creates: Vec<_> = events.iter().filter(|it| may_be_create(it)).cloned().collect();
        let mut opened = false;
        if !creates.is_empty() && self.may_start_rooms(source) {
            let (server, source) = (self.clone(), source.clone());
            opened = errors::blocking(move || server.start_rooms(&source, &creates)).await?;
        }
        let shares = events.chunks(share).map(|share| {
            let (server, share) = (self.clone(), share.to_vec());
            async move {
                let _turn = match priority {
                    Priority::Join => None,
                    _ => Some(self.intake.screening.acquire().await),
                };
                errors::blocking(move || Ok(share.iter().map(|it| server.screen_one(it)).collect()))
                    .await
            }
        });
        let shares: Vec<Vec<_>> = futures::future::try_join_all(shares).await?;
        Ok((shares.into_iter().flatten().collect(), opened))
    }

    pub(super) fn may_start_rooms(&self, source: &Source) -> bool {
        !matches!(source, Source::Pushed(name) if !self.peers().is_configured(name))
    }

    fn start_rooms(&self, source: &Source, candidates: &[Incoming]) -> Result<bool, MatrixError> {
        let mut opened = false;
        for candidate in candidates {
            if let Screened::Wanting(Wanting { event, awaits: Awaits::Room(_) }) =
                self.screen_one(candidate)
                && crate::rooms::can_start_room(&event)
            {
                let standing = match source {
                    Source::Operator if self.has_surveyed() => Standing::Current,
                    Source::Operator => Standing::Behind,
                    _ => Standing::Joining,
                };
                self.rooms.add(event, standing)?;
                opened = true;
            }
        }
        Ok(opened)
    }

    fn screen_one(&self, incoming: &Incoming) -> Screened {
        let checked = match incoming {
            Incoming::Parsed(event) => self.check(event.clone()),
            Incoming::Json(json) => self.parse_and_check(json),
        };
        let (event, awaits) = match checked {
            Err(error) => return Screened::Refused(error),
            Ok((event, Some(awaits))) => (event, awaits),
            Ok((event, None)) => match self.rooms.get(event.room_id()) {
                Some(room) if room.version() == event.version() => {
                    return Screened::Ready(room, event);
                }
                // Also if the room came while we parsed under a guess. It is then released at once.
                _ => {
                    let room_id = event.room_id().into();
                    (event, Awaits::Room(room_id))
                }
            },
        };
        Screened::Wanting(Wanting { event, awaits })
    }

    /// The event under the version that its signatures fit, or the key that is needed to tell.
    fn parse_and_check(&self, json: &[u8]) -> Checked {
        let mut outcome = Err(MatrixError::bad_json("no room version fits"));
        for version in self.possible_versions(json).map_err(MatrixError::bad_json)? {
            let parsed = Pdu::parse(json, version).map_err(MatrixError::bad_json);
            outcome = match (parsed.and_then(|event| self.check(event)), outcome) {
                (Ok((event, None)), _) => return Ok((event, None)),
                (Ok((event, _)), Ok((other, _))) if event.id() != Pdu::id(&other) => {
                    return Err(MatrixError::invalid_param(
                        "the event's ID depends on its room's version: send the create event first",
                    ));
                }
                (Err(_), Ok(earlier)) => Ok(earlier),
                (latest, _) => latest,
            };
        }
        outcome
    }

    fn check(&self, event: Pdu) -> Checked {
        if event.needs_whole() && !event.is_whole() {
            return Err(MatrixError::invalid_param(HistoryError::NeedsWhole));
        }
        let verdict = event.verify(&self.keyring().keys());
        match verdict {
            Ok(()) => Ok((event, None)),
            Err(SignatureError::UnknownKey { server, key_id }) => {
                Ok((event, Some(Awaits::Key(server, key_id))))
            }
            Err(error) => Err(MatrixError::forbidden(error)),
        }
    }

    fn possible_versions(&self, event: &[u8]) -> Result<Vec<RoomVersion>, EventError> {
        let canonical = json::canonical_with_any_numbers(event)?;
        let text = |field| json::get(&canonical, field).and_then(json::string);
        let room_id = text("room_id");
        if let Some(room) = room_id.as_deref().and_then(|room_id| self.rooms.get(room_id)) {
            return Ok(vec![room.version()]);
        }
        let is_empty = |field| json::get(&canonical, field) == Some("[]");
        let is_create = text("type").as_deref() == Some("m.room.create")
            && text("state_key").as_deref() == Some("");
        if is_create && (room_id.is_none() || is_empty("prev_events") && is_empty("auth_events")) {
            return Ok(vec![RoomVersion::of_create_event(event)?]);
        }
        // Only the IDs of older rooms name a server. Versions 10 and 11 differ in what is signed.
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
