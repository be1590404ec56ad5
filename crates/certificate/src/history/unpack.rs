//! From frames to events. Each ID is a hash of earlier ones, so one thread must do all of this, and
//! that thread does nothing else.

use std::hint::black_box;

use roomstate_event::codec::{DecodeError, Reader};
use roomstate_event::{EventId, Pdu};
use roomstate_resolve::{Edges, Event};
use smallvec::SmallVec;

use super::context::{Context, Hints, Sender, Shape, distance_of, member};
use crate::RoomRef;
use crate::invalid::require;

/// How many events ahead the memory that they will read is prefetched.
const LOOK_AHEAD: usize = 64;
const WRONG_SENDER: DecodeError = DecodeError("a sender is not named in its one proper way");

/// Event frames that have not been read yet, back to back.
#[derive(Default)]
pub struct Frames {
    bytes: Vec<u8>,
    ends: Vec<usize>,
}

/// An event, with what else its frame says.
pub struct Unpacked {
    pub pdu: Pdu,
    /// As written.
    pub edges: Edges,
    /// The auth event that is its sender's membership.
    pub membership: Option<Event>,
    pub hints: Hints,
}

#[derive(Default)]
pub struct Unpacker {
    context: Context,
    ids: Vec<EventId>,
    /// By event, for a membership, where its state key is in `user_ids`.
    members: Vec<Span>,
    user_ids: String,
}

/// One more than the start, above 16 bits for the length. The default is no span.
#[derive(Clone, Copy, Default)]
struct Span(u64);

/// The IDs of all events, both ways round.
pub struct Ids {
    by_position: Vec<EventId>,
    /// The first bytes of each ID, above its position. In order of the IDs' bytes.
    sorted: Vec<u64>,
}

impl Frames {
    pub fn is_full(&self, most: usize) -> bool {
        self.ends.len() >= most || self.bytes.len() >= 1 << 20
    }

    pub fn push(&mut self, frame: &[u8]) {
        self.bytes.extend_from_slice(frame);
        self.ends.push(self.bytes.len());
    }

    fn iter(&self) -> impl Iterator<Item = &[u8]> {
        let starts = [0].into_iter().chain(self.ends.iter().copied());
        starts.zip(&self.ends).map(|(start, &end)| &self.bytes[start..end])
    }
}

impl Unpacker {
    /// Empties `frames` into `events`, as far as the first frame that is malformed.
    pub fn unpack(
        &mut self,
        room: &RoomRef,
        frames: &mut Frames,
        events: &mut Vec<Unpacked>,
    ) -> Result<(), DecodeError> {
        for frames in Vec::from_iter(frames.iter()).chunks(LOOK_AHEAD) {
            self.look_ahead(frames);
            for frame in frames {
                events.push(self.event(room, frame)?);
            }
        }
        frames.bytes.clear();
        frames.ends.clear();
        Ok(())
    }

    /// Refuses an event that has come twice.
    pub fn finish(self) -> Result<Ids, DecodeError> {
        let Self { ids, .. } = self;
        let mut sorted: Vec<_> = ids.iter().zip(0..).map(|(id, at)| prefix(id) | at).collect();
        sorted.sort_unstable();
        let id = |entry: &u64| ids[*entry as u32 as usize].as_bytes();
        for alike in sorted.chunk_by_mut(|a, b| a >> 32 == b >> 32).filter(|it| it.len() > 1) {
            alike.sort_unstable_by_key(id);
            require(alike.is_sorted_by(|a, b| id(a) < id(b)), "an event is repeated")?;
        }
        Ok(Ids { by_position: ids, sorted })
    }

    fn event(&mut self, room: &RoomRef, frame: &[u8]) -> Result<Unpacked, DecodeError> {
        let input = &mut Reader::new(frame);
        let (shape, mut edges) = (Shape::decode(input.varint()?)?, Edges::default());
        for _ in 0..shape.prev_events {
            edges.prev.push(Event::from_index(self.context.back(input.varint()?)?));
        }
        for _ in 0..shape.auth_events {
            edges.auth.push(Event::from_index(self.context.auth_event(input.varint()?)?));
        }
        let (sender, spelt) = (Sender::decode(input.varint()?), &mut SmallVec::<[u8; 64]>::new());
        let membership =
            if let Sender::Member(at) = sender { edges.auth.get(at).copied() } else { None };
        let packing = self.context.packing(match sender {
            Sender::Member(_) => {
                Some(membership.and_then(|it| self.member(it)).ok_or(WRONG_SENDER)?)
            }
            Sender::OfServer(number) => {
                let server = self.context.server(number).ok_or(WRONG_SENDER)?;
                [input.bytes()?, b":", server.as_bytes()]
                    .iter()
                    .for_each(|it| spelt.extend_from_slice(it));
                Some(str::from_utf8(spelt).map_err(|_| WRONG_SENDER)?)
            }
            Sender::SpeltOut => None,
        });
        let ids: SmallVec<[_; 8]> = edges.iter().map(|event| self.ids[event.index()]).collect();
        let (prev, auth) = ids.split_at(edges.prev.len());
        let pdu = Pdu::unpack_body_in(input, packing, room.version, &room.room_id, [prev, auth])?;
        input.finish()?;
        let members = edges.auth.iter().map(|&event| self.member(event));
        require(sender == self.context.sender(&pdu, members), WRONG_SENDER.0)?;
        self.remember(&pdu, membership);
        self.context.advance(&pdu, sender);
        Ok(Unpacked { pdu, edges, membership, hints: shape.hints })
    }

    fn remember(&mut self, pdu: &Pdu, membership: Option<Event>) {
        let span = match (member(pdu.state_key().map(|key| (pdu.event_type(), key))), membership) {
            (None, _) => Span::default(),
            (Some(user), Some(cited)) if user == pdu.sender() => self.members[cited.index()],
            (Some(user), _) => {
                let start = self.user_ids.len() as u64;
                self.user_ids.push_str(user);
                Span((start + 1) << 16 | user.len() as u64)
            }
        };
        self.members.push(span);
        self.ids.push(pdu.id());
    }

    fn member(&self, event: Event) -> Option<&str> {
        let (start, length) = self.members[event.index()].bounds()?;
        Some(&self.user_ids[start..start + length])
    }

    /// Fetches what is known of the frames' auth events, so that the waits for memory overlap.
    /// Whatever is wrong with a frame is refused when its turn comes.
    fn look_ahead(&self, frames: &[&[u8]]) {
        let mut cited = Vec::with_capacity(4 * LOOK_AHEAD);
        for (frame, position) in frames.iter().zip(self.ids.len() as u64..) {
            let input = &mut Reader::new(frame);
            let Ok(shape) = input.varint().and_then(Shape::decode) else { break };
            let codes = std::iter::from_fn(|| input.varint().ok());
            let codes = codes.skip(shape.prev_events).take(shape.auth_events);
            let positions = codes.filter_map(|code| position.checked_sub(distance_of(code)));
            cited.extend(positions.map(|at| at as usize).filter(|&at| at < self.ids.len()));
        }
        let ends = |id: &EventId| id.as_bytes()[0] ^ id.as_bytes()[31];
        black_box(cited.iter().fold(0, |all, &at| all ^ ends(&self.ids[at])));
        let spans: Vec<_> = cited.iter().map(|&at| self.members[at]).collect();
        let text = self.user_ids.as_bytes();
        let places =
            spans.into_iter().filter_map(Span::bounds).flat_map(|(at, len)| [at, at + len]);
        black_box(places.fold(0, |all, at| all ^ text.get(at).unwrap_or(&0)));
    }
}

impl Span {
    fn bounds(self) -> Option<(usize, usize)> {
        Some(((self.0 >> 16).checked_sub(1)? as usize, usize::from(self.0 as u16)))
    }
}

impl Ids {
    pub fn len(&self) -> usize {
        self.by_position.len()
    }

    pub fn at(&self, position: usize) -> EventId {
        self.by_position[position]
    }

    pub fn find(&self, id: &EventId) -> Option<Event> {
        let position = |entry: u64| entry as u32 as usize;
        let found = self.sorted.binary_search_by(|&entry| {
            let by_rest = || self.by_position[position(entry)].as_bytes().cmp(id.as_bytes());
            (entry >> 32).cmp(&(prefix(id) >> 32)).then_with(by_rest)
        });
        found.ok().map(|at| Event::from_index(position(self.sorted[at])))
    }
}

/// The first four bytes, in the upper half.
fn prefix(id: &EventId) -> u64 {
    let [a, b, c, d, ..] = *id.as_bytes();
    u64::from_be_bytes([a, b, c, d, 0, 0, 0, 0])
}
