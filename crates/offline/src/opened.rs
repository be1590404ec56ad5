//! A room that has been read and worked out, across its gaps as far as anything is assumed.

use std::collections::HashSet;

use roomstate_event::{EventId, server_of};
use roomstate_resolve::{Event, History, World};
use roomstate_room::assumed::Standing;
use roomstate_room::reconstruction::{Discrepancy, InDoubt, Present, Reconstruction, WrongEntry};
use roomstate_room::{Answer, Footing, Membership, RoomError, RoomView};
use roomstate_store::FileLog;
use roomstate_store::import::{Imported, KeepRedacted, Lack, Stage};

use crate::{Assumptions, InputError, MissingRows, Options, Problems, RoomData};

/// All that could be made of one room's input.
pub struct OpenedRoom {
    /// The room, unless the input has no admissible copy of its create event.
    pub room: Option<Reconstruction<FileLog>>,
    /// Whether every event's signatures were checked.
    pub is_verified: bool,
    /// What a database lacks, so that it cannot all be compared with its events.
    pub missing_rows: MissingRows,
    /// The events that a database has accepted as they arrived, and that lead to its forward
    /// extremities only through a gap, if at all.
    pub behind_gaps: Vec<EventId>,
    /// The events of a database that must be forward extremities, unless missing ones build on them.
    pub childless: Vec<EventId>,
    /// What was left out. Its room has moved into the reconstruction.
    left_out: Imported<FileLog>,
    /// For a database: the events whose rows cannot be read, and those that are no outliers.
    unreadable_rows: Vec<EventId>,
    timeline: Option<Vec<EventId>>,
    /// For a database: each entry that its dropped forward extremities would change in the current
    /// state, without them and with them.
    disputed: HashSet<[Option<EventId>; 2]>,
}

/// Where a source's word differs from what the room's events give.
#[derive(Default)]
pub struct StoredFaults {
    /// The entries that are stored wrongly.
    pub states: Vec<Discrepancy>,
    /// The events whose stored verdict is wrong.
    pub verdicts: Vec<Event>,
    /// Stored entries that may well be right. The source has their events, which cannot be judged.
    pub unjudged: Vec<WrongEntry>,
    /// Where the source may be right by content that it has pruned since. No fault there is listed.
    pub after_pruning: InDoubt,
}

impl OpenedRoom {
    /// Works out all that can be, on the source's stored states and on `assumptions`.
    ///
    /// A database's server has checked its events before, and does not keep its own key there. So
    /// events under unknown keys are taken from it, and so are redacted copies.
    pub fn open(
        mut data: RoomData,
        options: &Options,
        assumptions: Assumptions,
        problems: &mut Problems,
        progress: &mut dyn FnMut(Stage, u64),
    ) -> Result<Self, InputError> {
        let is_database = data.own_keys.is_some();
        let copies = assumptions.store(&mut data.stored)?;
        let keep_redacted = match is_database || assumptions.all_copies {
            true => KeepRedacted::All,
            false => KeepRedacted::Only(copies.clone()),
        };
        let leniency = (options.unverified || is_database, keep_redacted);
        let mut left_out =
            data.import_with(options, leniency, FileLog::scratch()?, problems, progress)?;
        if !options.unverified {
            problems.note_unchecked(&left_out.unchecked);
        }
        let is_verified = !options.unverified && left_out.unchecked.is_empty();
        let (unreadable_rows, timeline) =
            (data.unreadable_rows(&left_out).collect(), data.timeline.take());
        let mut missing_rows = std::mem::take(&mut data.missing_rows);
        let behind_gaps = std::mem::take(&mut data.claims.behind_gaps);
        let childless = std::mem::take(&mut data.claims.childless);
        let Some(room) = left_out.room.take() else {
            return Ok(Self {
                room: None,
                is_verified,
                missing_rows,
                behind_gaps,
                childless,
                left_out,
                unreadable_rows,
                timeline,
                disputed: HashSet::new(),
            });
        };
        missing_rows
            .add("rooms", data.listed_version.is_some_and(|it| it != room.version()).into());
        let is_absent = |id: &&EventId| !room.has(id) && !left_out.redacted_copies.contains_key(id);
        if let Some(&id) = copies.iter().find(is_absent) {
            return Err(InputError::NoCopy(id));
        }
        progress(Stage::CrossingGaps, data.bytes());
        data.store_responses(&room, room.version());
        let copies = std::mem::take(&mut left_out.redacted_copies).into_values();
        let room = Reconstruction::new(room, data.stored, copies)?;
        for (at, standing) in room.unusable() {
            match standing {
                Standing::Unusable(flaw) => return Err(InputError::Unusable(*at, *flaw)),
                Standing::Incomplete(missing) => problems.note_incomplete_state(*at, missing),
                _ => {}
            }
        }
        let (room, disputed) = (Some(room), HashSet::new());
        let mut opened = Self {
            room,
            is_verified,
            missing_rows,
            behind_gaps,
            childless,
            left_out,
            unreadable_rows,
            timeline,
            disputed,
        };
        opened.check_what_was_dropped(&data.claims.dropped)?;
        data.claims.left_by.iter().try_for_each(|server| opened.check_that_it_has_left(server))?;
        Ok(opened)
    }

    /// Whatever has taken these forward extremities from the table, they are missing there if the
    /// current state would be another with them. A branch that brings nothing of its own is no loss.
    fn check_what_was_dropped(&mut self, dropped: &[EventId]) -> Result<(), RoomError> {
        let (Some(room), false) = (&mut self.room, dropped.is_empty()) else { return Ok(()) };
        // An event without a state makes the room incomplete as it is.
        let dropped = Vec::from_iter(dropped.iter().filter_map(|id| room.with_state(id).ok()));
        let (changes, new) = merge_into_present(room, &dropped)?;
        let ids = |change: [Option<Event>; 2]| change.map(|it| it.map(|event| room.id_of(event)));
        self.disputed.extend(changes.into_iter().map(ids));
        let is_missed = !self.disputed.is_empty()
            && (!new.is_empty() || room.discrepancies()?.iter().any(|it| it.events.is_empty()));
        self.missing_rows.at_least("event_forward_extremities", is_missed.into());
        Ok(())
    }

    /// The state events that the current state lacks only if their branches have led into a gap.
    /// Had those branches been dropped instead, these events should have won.
    pub fn overtaken_in_gaps(&mut self) -> Result<Vec<Event>, RoomError> {
        let Some(room) = &mut self.room else { return Ok(Vec::new()) };
        let events = self.behind_gaps.iter().filter_map(|id| room.with_state(id).ok());
        let events = HashSet::<_>::from_iter(events);
        let parents = HashSet::<_>::from_iter(events.iter().flat_map(|&it| room.known_prev(it)));
        let tips = Vec::from_iter(events.iter().copied().filter(|it| !parents.contains(it)));
        if tips.is_empty() {
            return Ok(tips);
        }
        let (_, mut new) = merge_into_present(room, &tips)?;
        new.retain(|it| events.contains(it));
        new.sort_unstable();
        Ok(new)
    }

    /// The tables say that this server has left the room. By the events, it must have been in the
    /// room, and be in it no longer.
    fn check_that_it_has_left(&mut self, server: &str) -> Result<(), RoomError> {
        let has_all_events = self.unexamined() + self.unreadable() == 0;
        let Some(room) = &mut self.room else { return Ok(()) };
        let state = room.present()?.state;
        let (entries, history) = (room.list(state), room.events());
        let mut current = entries.iter().filter_map(|it| history.find(&it.2));
        let is_joined = current.any(|it| is_join_from(server, history, it));
        let mut all = (0..history.len()).map(Event::from_index);
        let was_joined = all.any(|it| is_join_from(server, history, it));
        self.missing_rows.add("users", (has_all_events && !was_joined).into());
        if is_joined && !self.stored_faults()?.after_pruning.has_present() {
            self.missing_rows.add("current_state_events", 1);
        }
        Ok(())
    }

    /// The answer at an event without any assumption. It is never [`Answer::Unknown`].
    pub fn answer(&mut self, id: &EventId) -> Result<Answer, RoomError> {
        match self.room.as_mut().map(|room| room.room_mut().answer(id)).transpose()? {
            None | Some(Answer::Unknown) => self.left_out.answer(id),
            Some(answer) => Ok(answer),
        }
    }

    /// Why an event that is in the input is not in the room.
    pub fn lack(&self, id: &EventId) -> Option<&Lack> {
        self.left_out.lack(id)
    }

    /// If there is no room, the event that it lacks. Rarely, several of which it is one.
    pub fn missing_create(&self) -> &[EventId] {
        &self.left_out.missing_create
    }

    /// The events of the input that only assumptions could resolve, in the order of their IDs.
    pub fn unresolved(&self) -> Vec<EventId> {
        let mut ids = self.left_out.unresolved();
        ids.extend(self.room.iter().flat_map(|room| room.room().waiting()));
        ids.sort_unstable();
        ids
    }

    /// Whether it comes from a homeserver's database.
    pub fn is_database(&self) -> bool {
        self.timeline.is_some()
    }

    /// How many events of the input cannot even be read.
    pub fn unreadable(&self) -> usize {
        self.left_out.unreadable
    }

    /// How many events are [unresolved](Self::unresolved) or [unreadable](Self::unreadable).
    pub fn unresolved_len(&self) -> usize {
        self.unresolved().len() + self.unreadable()
    }

    /// How many events have no state, apart from those that a database holds as outliers.
    pub fn unexamined(&self) -> usize {
        match (&self.room, &self.timeline) {
            (None, _) => self.unresolved_len(),
            (Some(room), None) => room.without_state(self.unresolved_len()),
            (Some(room), Some(ids)) => ids.iter().filter(|id| room.with_state(id).is_err()).count(),
        }
    }

    /// Whether a database has another state or verdict at one of these events than the rules give.
    /// Without any, whether it has another current state.
    pub fn is_stored_wrongly(&mut self, ids: &[EventId]) -> Result<bool, RoomError> {
        if !self.is_database() {
            return Ok(false);
        }
        let StoredFaults { states, verdicts, .. } = self.stored_faults()?;
        let Some(room) = &self.room else { return Ok(false) };
        let mut wrong = states.iter().flat_map(|it| &it.events).chain(&verdicts);
        Ok(match ids {
            [] => states.iter().any(|it| it.events.is_empty()),
            _ => wrong.any(|&event| ids.contains(&room.id_of(event))),
        })
    }

    /// Compares the stored states and verdicts with those that the events give.
    pub fn stored_faults(&mut self) -> Result<StoredFaults, RoomError> {
        let mut unjudged = HashSet::<_>::from_iter(self.unresolved());
        unjudged.extend(&self.unreadable_rows);
        let mut faults = StoredFaults::default();
        let Some(room) = &mut self.room else { return Ok(faults) };
        unjudged.retain(|id| room.events().find(id).is_none());
        // A verdict cannot be checked against a state of which a part is unknown.
        let mut in_doubt = HashSet::<Event>::new();
        for Discrepancy { events, mut entries } in room.discrepancies()? {
            // The admin API drops forward extremities and leaves the current state as it was.
            if events.is_empty() {
                entries.retain(|it| !self.disputed.contains(&[it.right, it.stored]));
            }
            let is_unjudged = |it: &WrongEntry| it.stored.is_some_and(|id| unjudged.contains(&id));
            let (doubtful, entries): (Vec<_>, Vec<_>) = entries.into_iter().partition(is_unjudged);
            in_doubt.extend(events.iter().filter(|_| !doubtful.is_empty()));
            faults.unjudged.extend(doubtful);
            faults.states.extend((!entries.is_empty()).then_some(Discrepancy { events, entries }));
        }
        faults.verdicts = room.disputed_verdicts();
        faults.after_pruning = room.excuse_by_pruning(&mut faults.verdicts, &mut faults.states)?;
        faults.verdicts.retain(|event| !in_doubt.contains(event));
        Ok(faults)
    }
}

/// An entry of the current state, and what would take its place.
type Change = [Option<Event>; 2];

/// What further forward extremities would change, and the entries that they would add of their own.
fn merge_into_present(
    room: &mut Reconstruction<FileLog>,
    further: &[Event],
) -> Result<(Vec<Change>, Vec<Event>), RoomError> {
    let Present { heads, state, .. } = room.present()?;
    let history = room.states();
    history.tidy();
    let Ok(whole) = history.state_after(&[&heads, further].concat());
    let (states, mut changes) = ([history.snapshot(state), whole], Vec::new());
    history.visit_differing_entries(states, |_, change| changes.push(change));
    let gained = changes.iter().filter_map(|it| it[1]).collect();
    Ok((changes, outside_the_past(room, gained, heads)))
}

/// Those of these state events that are neither among `heads` and their ancestors, nor in the state
/// that one of those was given after a gap. A merge with any old state can bring the others back.
fn outside_the_past(
    room: &mut Reconstruction<FileLog>,
    mut events: Vec<Event>,
    mut heads: Vec<Event>,
) -> Vec<Event> {
    let (mut past, mut gaps) = (HashSet::new(), Vec::new());
    while let Some(event) = heads.pop() {
        if past.insert(event) {
            heads.extend(room.known_prev(event));
            gaps.extend((room.footing(event) == Footing::AfterGap).then_some(event));
        }
    }
    events.retain(|event| !past.contains(event));
    let history = room.states();
    events.retain(|&event| {
        !gaps.iter().any(|&gap| {
            history.tidy();
            let state = history.snapshot(history.before(gap));
            history.key_at(event).and_then(|key| history.get(state, key)) == Some(event)
        })
    });
    events
}

fn is_join_from(server: &str, history: &History, event: Event) -> bool {
    let user = history.key_at(event).map(|key| history.names().name(key).1);
    history.auth_fields_at(event).membership() == Some(Membership::Join)
        && user.and_then(server_of) == Some(server)
}
