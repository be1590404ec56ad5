//! Finding out which room a file is about, whatever the order of its lines.
//!
//! An event's ID depends on the room version, which only the create event tells, and that may be
//! on the last line. So the file is skimmed once before any event is taken in.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::hash::{BuildHasher, RandomState};

use roomstate_event::{EventError, EventId, Pdu, RoomVersion, json};
use roomstate_room::begins_room;

use super::{EventsFile, Import, ImportError, Observer, Stage, parse_exported};

/// The room that a file is about.
pub struct Subject {
    pub room_id: String,
    pub create: Create,
}

pub enum Create {
    /// The best copy in the file. It may still not be good enough.
    Found(Box<Pdu>),
    /// It is not in the file. It is one of these, which the room's events cite most.
    Among(Vec<EventId>),
}

/// Fingerprints of events, so that repeats count once.
///
/// It is a tree for the sake of small allocations. Once glibc has freed a large block, it puts all
/// blocks up to that size on its heap, where the room's growing columns then leave holes.
type Seen = BTreeSet<u64>;

/// What the first pass learns of one room ID.
#[derive(Default)]
struct RoomSurvey {
    events: u64,
    creates: BTreeMap<EventId, Candidate>,
    unsupported: Option<(u64, EventError)>,
}

struct Candidate {
    pdu: Pdu,
    admissible: bool,
}

/// What the first pass takes from one line.
struct LineSummary {
    room_id: String,
    /// The same for all copies of an event.
    fingerprint: u64,
    creates: Vec<Candidate>,
    unsupported: Option<EventError>,
}

impl Import<'_> {
    /// Chooses the room ID that most events have, and of its create events the one most cited.
    pub(super) fn survey(
        &self,
        file: &mut EventsFile,
        observer: &mut dyn Observer,
    ) -> Result<Subject, ImportError> {
        let mut surveys = self.survey_rooms(file, observer)?;
        if let Some(wanted) = self.room_id.filter(|_| !surveys.is_empty()) {
            let survey =
                surveys.remove_entry(wanted).ok_or(ImportError::NoSuchRoom(wanted.into()))?;
            surveys = HashMap::from([survey]);
        }
        let rank = |(room_id, survey): &(String, RoomSurvey)| {
            let asked_for = self.create.is_some_and(|create| {
                survey.creates.contains_key(&create) || *room_id == create.to_room_id()
            });
            let can_begin = survey.creates.values().any(|candidate| candidate.admissible);
            (asked_for, survey.events, can_begin, Reverse(room_id.clone()))
        };
        let (room_id, mut survey) = surveys
            .into_iter()
            .max_by_key(rank)
            .ok_or_else(|| ImportError::NoEvents(super::other_formats::advice(&file.start())))?;

        let named = self.create.or(EventId::from_room_id(&room_id));
        let create = match (named, survey.unsupported) {
            (_, Some((line, error))) if survey.creates.is_empty() => {
                return Err(ImportError::Unsupported { line, error });
            }
            (Some(id), _) => match survey.creates.remove(&id) {
                Some(candidate) => Create::Found(candidate.pdu.into()),
                None => Create::Among(vec![id]),
            },
            (None, _) => {
                // The usual file has one good create event, and needs no further pass.
                let admissible = survey.creates.values().map(|candidate| candidate.admissible);
                let citations = match admissible.eq([true]) {
                    true => HashMap::new(),
                    false => self.citations(file, &room_id, observer)?,
                };
                most_cited(survey.creates, citations)
            }
        };
        Ok(Subject { room_id, create })
    }

    fn survey_rooms(
        &self,
        file: &mut EventsFile,
        observer: &mut dyn Observer,
    ) -> Result<HashMap<String, RoomSurvey>, ImportError> {
        let (mut surveys, mut seen) = (HashMap::<String, RoomSurvey>::new(), Seen::new());
        let hasher = RandomState::new();
        let summary = |line: &[u8]| LineSummary::at(line, self, &hasher);
        file.for_each_line(self.threads, summary, |place, summary| {
            observer.progress(Stage::FindingRoom, place.bytes_read);
            let Some(summary) = summary else { return Ok(()) };
            let survey = surveys.entry(summary.room_id).or_default();
            survey.events += u64::from(seen.insert(summary.fingerprint));
            if let Some(error) = summary.unsupported {
                survey.unsupported.get_or_insert((place.number, error));
            }
            for candidate in summary.creates {
                if !survey.creates.get(&candidate.pdu.id()).is_some_and(|best| best.admissible) {
                    survey.creates.insert(candidate.pdu.id(), candidate);
                }
            }
            Ok::<_, ImportError>(())
        })?;
        Ok(surveys)
    }

    /// How many of the room's events have each event among their `auth_events`.
    fn citations(
        &self,
        file: &mut EventsFile,
        room_id: &str,
        observer: &mut dyn Observer,
    ) -> Result<HashMap<EventId, u32>, ImportError> {
        let (mut citations, mut seen) = (HashMap::<EventId, u32>::new(), Seen::new());
        let hasher = RandomState::new();
        // Version 6 has the loosest limits, and the IDs do not matter here beyond telling repeats.
        let parse = |line: &[u8]| parse_exported(line, RoomVersion::V6).ok();
        file.for_each_line(self.threads, parse, |place, pdu| {
            observer.progress(Stage::FindingRoom, place.bytes_read);
            if let Some(pdu) = pdu.filter(|pdu| pdu.room_id() == room_id)
                && seen.insert(hasher.hash_one(pdu.id()))
            {
                pdu.auth_events().iter().for_each(|&id| *citations.entry(id).or_default() += 1);
            }
            Ok::<_, ImportError>(())
        })?;
        Ok(citations)
    }
}

fn most_cited(creates: BTreeMap<EventId, Candidate>, citations: HashMap<EventId, u32>) -> Create {
    let rank = |(id, candidate): &(EventId, Candidate)| {
        (citations.get(id).copied(), candidate.admissible, Reverse(*id))
    };
    let is_credible = |(id, candidate): &(EventId, Candidate)| {
        candidate.admissible || citations.contains_key(id) || citations.is_empty()
    };
    if let Some((_, best)) = creates.into_iter().filter(is_credible).max_by_key(rank) {
        return Create::Found(best.pdu.into());
    }
    let most = citations.values().max();
    let tied = citations.iter().filter(|&(_, count)| Some(count) == most);
    Create::Among(tied.map(|(&id, _)| id).collect())
}

impl LineSummary {
    fn at(line: &[u8], import: &Import, hasher: &RandomState) -> Option<Self> {
        let event = json::canonical_with_any_numbers(line).ok()?;
        let (mut room_id, mut hashes, mut is_create) = (None, None, false);
        for (key, value) in json::members(&event) {
            match &*key {
                "room_id" => room_id = json::string(value),
                "hashes" => hashes = Some(value),
                "type" => is_create = value == r#""m.room.create""#,
                _ => {}
            }
        }
        let creates = if is_create { candidates(line, import) } else { Vec::new() };
        let unsupported = is_create.then(|| unsupported_version(line)).flatten();
        let derived = creates.first().map(|candidate| candidate.pdu.room_id().into());
        // The create event of an unknown version may have no room ID that we can work out.
        let room_id = room_id.or(derived).or(unsupported.as_ref().map(|_| "".into()))?.into_owned();
        Some(Self {
            fingerprint: hasher.hash_one((&room_id, hashes)),
            room_id,
            creates,
            unsupported,
        })
    }
}

/// The readings of a line as the event that begins a room.
fn candidates(line: &[u8], import: &Import) -> Vec<Candidate> {
    let declared = RoomVersion::of_create_event(line).ok();
    let readings =
        RoomVersion::ALL.into_iter().filter_map(|version| parse_exported(line, version).ok());
    // Before version 11, a redacted copy of a create event no longer declares its version.
    let fits = |pdu: &Pdu| declared == Some(pdu.version()) || pdu.is_too_redacted();
    let candidates = readings.filter(|pdu| begins_room(pdu) && fits(pdu));
    candidates.map(|pdu| Candidate { admissible: import.admits(&pdu), pdu }).collect()
}

/// The complaint about a line that is the create event of a room that we do not support.
pub fn unsupported_version(line: &[u8]) -> Option<EventError> {
    let event = json::canonical_with_any_numbers(line).ok()?;
    let begins_room = json::get(&event, "type")? == r#""m.room.create""#
        && json::get(&event, "prev_events").is_none_or(|prev_events| prev_events == "[]");
    let error = RoomVersion::of_create_event(line).err()?;
    (begins_room && matches!(error, EventError::UnsupportedVersion(_))).then_some(error)
}
