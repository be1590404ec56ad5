//! Streaming a certificate on the `history` basis, a piece at a time.

use roomstate_certificate::history::{
    Hints, HistoryWriter, MAX_SEGMENTS, Noted, Parent, SegmentPlan,
};
use roomstate_certificate::{At, OriginNote, Signature};
use roomstate_event::{EventId, Keys, SigningKey, server_of};
use roomstate_resolve::{Event, History};

use crate::{Log, Position, Room, RoomError};

/// About how many bytes each piece has.
const PIECE_BYTES: usize = 64 << 10;
/// A history is cut into a segment for each so many events. Fewer are not worth a thread.
const EVENTS_PER_SEGMENT: usize = 1 << 15;
/// How many segments a history is cut into at most. That keeps eight threads busy although the work
/// of a segment is only guessed.
const MOST_SEGMENTS: usize = MAX_SEGMENTS / 2;
const NO_ANCESTOR: u32 = u32::MAX;

/// A certificate that is being written. Its room is free for other work between pieces.
#[derive(Debug)]
pub struct HistoryProver {
    writer: HistoryWriter,
    /// By event, where it is in the certificate.
    positions: Vec<u32>,
    /// By event, whether a note covers it.
    noted: Vec<bool>,
    next: usize,
    plan: SegmentPlan,
    /// The last first.
    notes: Vec<PlacedNote>,
    sender: Option<SigningKey>,
}

/// An origin note, in four bytes for each event, since a slow reader keeps it in memory for long.
#[derive(Debug)]
struct PlacedNote {
    signature: Signature,
    /// By event of the note, where it is in the certificate, or [`NO_ANCESTOR`].
    positions: Vec<u32>,
    /// The IDs of those that are no ancestors.
    others: Vec<EventId>,
}

impl<L: Log> Room<L> {
    /// Begins a certificate for `at`. Of `notes`, it uses those that hold and that make it smaller.
    pub fn prove_history(
        &mut self,
        at: &At,
        notes: impl IntoIterator<Item = OriginNote>,
        keys: &Keys,
        sender: Option<SigningKey>,
    ) -> Result<HistoryProver, RoomError> {
        let segments = (self.len() / EVENTS_PER_SEGMENT).min(MOST_SEGMENTS);
        self.prove_history_in(segments, at, notes, keys, sender)
    }

    /// A certificate on the `history` basis that is cut into at most so many segments, which a
    /// verifier can resolve side by side.
    pub fn prove_history_in(
        &mut self,
        segments: usize,
        at: &At,
        notes: impl IntoIterator<Item = OriginNote>,
        keys: &Keys,
        sender: Option<SigningKey>,
    ) -> Result<HistoryProver, RoomError> {
        let (finding, targets) = (self.finding(at)?, self.events_at(at)?);
        let history = &self.dag.history;
        let (mut positions, mut events) = (Vec::new(), 0);
        for is_ancestor in ancestors(history, targets.iter().copied().chain([Event::from_index(0)]))
        {
            positions.push(if is_ancestor { events } else { NO_ANCESTOR });
            events += u32::from(is_ancestor);
        }
        let mut noted = vec![false; positions.len()];
        let notes = notes.into_iter().filter(|note| note.check(history.create_id(), keys).is_ok());
        let mut notes: Vec<_> =
            notes.filter_map(|note| place_note(history, note, &positions, &mut noted)).collect();
        notes.reverse();
        let asked = if let At::Event(_) = at { history.prev_of(targets[0]) } else { &targets[..] };
        let included = (0..positions.len()).filter(|&event| positions[event] != NO_ANCESTOR);
        let plan = SegmentPlan::new(history, included.map(Event::from_index), asked, segments);
        let writer = HistoryWriter::new(&finding, events as usize, notes.len(), sender.is_some());
        Ok(HistoryProver { writer, positions, noted, next: 0, plan, notes, sender })
    }
}

impl HistoryProver {
    /// The next piece, which may be empty, or `None` after the last. `room` must be the one that began it.
    pub fn next<L: Log>(
        &mut self,
        room: &mut Room<L>,
        keys: &Keys,
    ) -> Result<Option<Vec<u8>>, RoomError> {
        while self.writer.ready() < PIECE_BYTES {
            if let Some(&position) = self.positions.get(self.next) {
                if position != NO_ANCESTOR {
                    self.write_event(room, keys)?;
                }
                self.next += 1;
            } else if self.write_segment(&room.dag.history) {
                // That may have taken some milliseconds, which is enough for a turn.
                return Ok(Some(self.writer.take()));
            } else if let Some(PlacedNote { signature, positions, others }) = self.notes.pop() {
                let mut others = others.into_iter();
                let events = positions.into_iter().filter_map(|position| match position {
                    NO_ANCESTOR => others.next().map(Noted::Other),
                    _ => Some(Noted::At(position as usize)),
                });
                self.writer.note(&signature, &Vec::from_iter(events));
            } else {
                self.sender.take().inspect(|key| self.writer.sign(key));
                break;
            }
        }
        Ok(Some(self.writer.take()).filter(|piece| !piece.is_empty()))
    }

    fn write_event<L: Log>(&mut self, room: &mut Room<L>, keys: &Keys) -> Result<(), RoomError> {
        let next = Position::new(self.next);
        let pdu = room.event_at(next)?;
        let parent = |at: Position| Parent {
            position: self.positions[at.index()] as usize,
            key: room.key_at(at),
        };
        let hints = Hints {
            is_rejected: room.verdict_at(next).is_err(),
            may_end_segment: self.plan.may_end_with(Event::from_index(self.next)),
        };
        self.writer.event(
            &pdu,
            room.parents_at(next).map(parent),
            hints,
            keys,
            self.noted[self.next],
        );
        Ok(())
    }

    fn write_segment(&mut self, history: &History) -> bool {
        let position = |event: Event| self.positions[event.index()] as usize;
        self.plan.advance(history, position, &mut self.writer)
    }
}

/// By event up to the newest of `events`, whether it is one of them or an ancestor of one.
fn ancestors(history: &History, events: impl IntoIterator<Item = Event>) -> Vec<bool> {
    let mut marked = Vec::new();
    for event in events {
        marked.resize(marked.len().max(event.index() + 1), false);
        marked[event.index()] = true;
    }
    for index in (0..marked.len()).rev() {
        if marked[index] {
            history
                .parents(Event::from_index(index))
                .for_each(|parent| marked[parent.index()] = true);
        }
    }
    marked
}

/// Finds a note's events in the certificate, and marks those that it covers.
fn place_note(
    history: &History,
    note: OriginNote,
    positions: &[u32],
    noted: &mut [bool],
) -> Option<PlacedNote> {
    let (mut events, mut covered, mut others) =
        (Vec::with_capacity(note.events.len()), Vec::new(), Vec::new());
    for id in note.events {
        let position = |event: &Event| {
            positions.get(event.index()).filter(|&&position| position != NO_ANCESTOR)
        };
        let Some((event, &position)) =
            history.find(&id).and_then(|event| Some((event, position(&event)?)))
        else {
            events.push(NO_ANCESTOR);
            others.push(id);
            continue;
        };
        events.push(position);
        let (_, sender) = history.names().name(history.sender_at(event));
        if !noted[event.index()] && server_of(sender) == Some(&note.signature.server) {
            covered.push(event);
        }
    }
    // An ID that is spelt out takes half the room of the signature that a covered event saves.
    if 2 * covered.len() <= others.len() {
        return None;
    }
    covered.into_iter().for_each(|event| noted[event.index()] = true);
    Some(PlacedNote { signature: note.signature, positions: events, others })
}
