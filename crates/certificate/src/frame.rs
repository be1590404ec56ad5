//! Frames: new events with proven verdicts, for a server that holds no history.
//!
//! A frame has each event with the [`Record`] that its seal is the hash of. A record names the
//! seals of the event's `prev_events`, so one trusted seal proves the verdicts of all the events
//! below it. No step is taken, and no signature on an event is checked: the witnesses did both.
//! The events keep their signatures all the same, so that a member can pass on a branch whose
//! other holders have vanished.
//!
//! A frame also proves a few entries of the current state, which decide what a user is shown.
//! It is complete in itself, so a resident packs it once for all its members.
//!
//! ```text
//! frame = prefix  list(event record)  transcript        ancestors first
//! ```

use hashbrown::{HashMap, HashSet};
use roomstate_event::codec::DecodeError;
use roomstate_event::{EventId, Pdu};
use roomstate_resolve::state_path;
use roomstate_rules::{AuthFields, Key, Membership, Names, check};
use roomstate_trie::{Hash, get};

use crate::invalid::require;
use crate::steps::{Recorder, Source, Transcript, TrieLeaf, Tries};
use crate::wire::{Decoder, Encoder};
use crate::{Invalid, Kind, Link, Record, RoomRef};

/// The size of the largest frame. The largest event fits, with all that has to be proven for it.
pub const MAX_BYTES: usize = 256 << 10;
/// The most events that one frame holds.
pub const MAX_EVENTS: usize = 1024;

/// Roughly what an event takes besides its content, and what the proof of one entry takes.
const BYTES_PER_EVENT: usize = 380;
const BYTES_PER_ENTRY: usize = 800;

/// The room and the state that a frame is judged against.
#[derive(Clone, Copy, Debug)]
pub struct Context<'a> {
    /// The room's create event.
    pub create: &'a Pdu,
    /// The hash of the current state, which the reader has verified.
    pub state_hash: Hash,
    /// Which events the current state hides.
    pub age: Age,
}

/// Whether a frame's events have just happened. This decides which of them are hidden.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Age {
    /// A message must pass against the current state, and a state event's sender must not be
    /// banned. An ancestor of the entry that forbids it is shown anyway, as a goodbye is.
    New,
    /// Like `New`, for events that the heads do not lead to. A sender of whom the current state
    /// knows nothing may rest on a join that would pass against it.
    Unmerged,
    /// Only the messages of users who are banned now are hidden.
    Old,
}

/// An event with what its seal is the hash of.
#[derive(Clone, Debug)]
pub struct SealedEvent {
    /// The event, without unchecked signatures.
    pub pdu: Pdu,
    /// Its verdict, the state before it, and its parents' seals.
    pub record: Record,
    /// Whether a user should see it: it is accepted, and the current state does not hide it.
    pub is_shown: bool,
    /// The signatures that it came with.
    pub signatures: UncheckedSignatures,
}

/// An event's signatures, as a resident has given them. Nothing proves them, so they are kept apart
/// from the event, and serve only to [pass it on](SealedEvent::signed_copy).
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct UncheckedSignatures(Vec<(String, String, [u8; 64])>);

/// What a frame has proven.
#[derive(Clone, Debug)]
pub struct Frame {
    /// The events, ancestors first.
    pub events: Vec<SealedEvent>,
    /// The power levels of the current state, which a member's next message must cite.
    pub power_levels: Option<EventId>,
    /// Accepted messages whose senders are no longer joined, each with its sender's entry. Just those
    /// should be shown that precede their sender's removal, and the frame cannot tell which.
    pub of_former_members: Vec<(EventId, Option<EventId>)>,
    /// In a new frame, the accepted events that are hidden, each with the entry that forbids it. They may
    /// precede that all the same, if the frame leaves events out.
    pub forbidden: Vec<(EventId, EventId)>,
}

impl Age {
    /// Roughly how many bytes this event adds to a frame.
    pub fn cost(self, pdu: &Pdu) -> usize {
        let needs_entry = self != Self::Old || is_message(pdu);
        pdu.content().len() + BYTES_PER_EVENT + if needs_entry { BYTES_PER_ENTRY } else { 0 }
    }
}

impl UncheckedSignatures {
    /// Those of a copy.
    pub fn of(copy: &Pdu) -> Self {
        Self(copy.signatures().map(|it| (it.server.into(), it.key_id.into(), *it.bytes)).collect())
    }

    /// Whether there are none, as for an event that an earlier version has stored.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// The event with them, unless they make it too large to be read, as those of a padded redacted copy could.
    pub(crate) fn added_to(&self, pdu: &Pdu) -> Pdu {
        let sign = |copy: Pdu, (server, key_id, bytes): &(String, String, _)| {
            copy.with_signature(server, key_id, *bytes)
        };
        let copy = self.0.iter().fold(pdu.clone(), sign);
        if copy.check_size().is_ok() { copy } else { pdu.clone() }
    }
}

impl SealedEvent {
    /// An event that is not shown, from any copy of it.
    pub fn new(copy: Pdu, record: Record) -> Self {
        let signatures = UncheckedSignatures::of(&copy);
        Self { pdu: copy.retain_signatures(|_, _| false), record, is_shown: false, signatures }
    }

    /// The event with its signatures, for a server that checks them.
    pub fn signed_copy(&self) -> Pdu {
        self.signatures.added_to(&self.pdu)
    }

    /// The form in which a member stores it.
    pub fn to_bytes(&self) -> Vec<u8> {
        let mut out = Encoder::after(vec![self.is_shown.into()]);
        out.event(&self.signed_copy());
        out.record(&self.record);
        out.out
    }

    /// Decodes what [`to_bytes`](Self::to_bytes) has made. It proves nothing.
    pub fn from_bytes(bytes: &[u8], room: &RoomRef) -> Result<Self, Invalid> {
        let mut input = Decoder::new(bytes);
        let (is_shown, pdu, record) = (input.flag()?, input.event(room)?, input.record()?);
        input.input.finish()?;
        Ok(Self { is_shown, ..Self::new(pdu, record) })
    }
}

/// Whether an event is judged as a message. A redaction erases whether or not it has a state key.
pub fn is_message(pdu: &Pdu) -> bool {
    pdu.state_key().is_none() || pdu.redacts().is_some()
}

/// Packs `events`, which are in order with ancestors first. The `source` has their records and the
/// current state. The result may be larger than [`MAX_BYTES`], and must then not be sent.
pub fn pack(context: Context, events: &[Pdu], source: &mut dyn Source) -> Result<Vec<u8>, Invalid> {
    let sealed = with_records(events, source)?;
    let mut recorder = Recorder { source, transcript: Transcript::default() };
    let frame = judge(context, sealed, &mut recorder, true)?;
    let mut out = Encoder::after(Kind::Frame.prefix());
    out.list(&frame.events, |out, event| {
        out.event(&event.signed_copy());
        out.record(&event.record);
    });
    recorder.transcript.write(&mut out);
    Ok(out.out)
}

/// What a member would make of a frame of these events, for a server that holds the whole room.
/// It has checked their signatures, so they keep those.
pub fn judge_locally(
    context: Context,
    events: &[Pdu],
    source: &mut dyn Source,
) -> Result<Frame, Invalid> {
    let mut frame = judge(context, with_records(events, source)?, source, false)?;
    frame.events.iter_mut().zip(events).for_each(|(event, checked)| event.pdu = checked.clone());
    Ok(frame)
}

/// Checks a frame, each of whose events must be in `trusted` or an ancestor of one that is.
pub fn verify(bytes: &[u8], context: Context, trusted: &[Link]) -> Result<Frame, Invalid> {
    require(bytes.len() <= MAX_BYTES, "the frame is too large")?;
    let (input, room) = (&mut Decoder::of_kind(bytes, Kind::Frame)?, RoomRef::of(context.create));
    let events: Vec<SealedEvent> = input.list(MAX_EVENTS, |input| {
        let (pdu, record) = (input.event(&room)?, input.record()?);
        require(record.id == pdu.id(), "a record belongs to another event")?;
        Ok(SealedEvent::new(pdu, record))
    })?;
    let mut transcript = Transcript::read(input, &room)?;
    input.input.finish()?;

    let (mut vouched, mut seen) = (HashSet::<Link>::from_iter(trusted.to_vec()), HashSet::new());
    for SealedEvent { pdu, record, .. } in events.iter().rev() {
        room.check_copy(pdu)?;
        if !vouched.contains(&record.link()) {
            return Err(Invalid::Unanchored(record.id));
        }
        let is_in_order = !record.prev.iter().any(|parent| seen.contains(&parent.id));
        require(seen.insert(record.id) && is_in_order, "the events are not in order")?;
        vouched.extend(record.prev.iter().copied());
    }
    let frame = judge(context, events, &mut transcript, true)?;
    transcript.check_all_read().map(|()| frame)
}

fn with_records(events: &[Pdu], source: &mut dyn Source) -> Result<Vec<SealedEvent>, Invalid> {
    let seal = |pdu: &Pdu| match source.record(&pdu.id()) {
        Some(record) => Ok(SealedEvent::new(pdu.clone(), record)),
        None => Err(Invalid::Incomplete(format!("the record of {}", pdu.id()))),
    };
    events.iter().map(seal).collect()
}

/// Decides which events are shown. The prover runs this too, to find out what it must prove.
fn judge(
    context: Context,
    mut events: Vec<SealedEvent>,
    source: &mut dyn Source,
    checks_copies: bool,
) -> Result<Frame, Invalid> {
    let mut state = CurrentState { checks_copies, ..CurrentState::new(context, &events, source) };
    let power_levels = state.entry(Key::POWER_LEVELS)?;
    let shown: Result<Vec<_>, _> = events.iter().map(|event| state.shows(event)).collect();
    let of_former_members = std::mem::take(&mut state.of_former_members);
    let forbidden = std::mem::take(&mut state.forbidden);
    drop(state);
    events.iter_mut().zip(shown?).for_each(|(event, is_shown)| event.is_shown = is_shown);
    Ok(Frame { events, power_levels, of_former_members, forbidden })
}

/// The part of the current state that a frame proves.
struct CurrentState<'a> {
    context: Context<'a>,
    /// A server reads its own room's copies as they are, which may be redacted under an assumption.
    checks_copies: bool,
    names: Names,
    tries: Tries<'a>,
    in_frame: HashMap<EventId, &'a Pdu>,
    all_auth_fields: HashMap<EventId, AuthFields>,
    /// For each entry that has forbidden an event, its ancestors within the frame.
    ancestors: HashMap<EventId, HashSet<EventId>>,
    of_former_members: Vec<(EventId, Option<EventId>)>,
    forbidden: Vec<(EventId, EventId)>,
}

impl<'a> CurrentState<'a> {
    fn new(context: Context<'a>, events: &'a [SealedEvent], source: &'a mut dyn Source) -> Self {
        let known = events.iter().map(|event| &event.pdu).chain([context.create]);
        Self {
            context,
            checks_copies: true,
            names: Names::default(),
            tries: Tries::new(source),
            in_frame: known.map(|pdu| (pdu.id(), pdu)).collect(),
            all_auth_fields: HashMap::new(),
            ancestors: HashMap::new(),
            of_former_members: Vec::new(),
            forbidden: Vec::new(),
        }
    }

    fn shows(&mut self, SealedEvent { pdu, record, .. }: &SealedEvent) -> Result<bool, Invalid> {
        if !record.accepted {
            return Ok(false);
        }
        let forbidding = match (self.context.age, is_message(pdu)) {
            (Age::Old, false) => None,
            (Age::Old, true) | (_, false) => self.ban_of_sender(pdu)?,
            (_, true) => match self.check_message(pdu)? {
                Ok(()) => None,
                Err(None) => return Ok(false),
                Err(entry) => entry,
            },
        };
        let Some(entry) = forbidding else { return Ok(true) };
        let is_shown = self.ancestors_of(entry).contains(&pdu.id());
        let is_removal =
            self.in_frame.get(&entry).is_some_and(|it| it.event_type() == "m.room.member");
        // The path from an old message to its sender's ban may lie in later pages.
        if is_message(pdu) && (self.context.age == Age::Old || is_shown && is_removal) {
            self.note_former_member(pdu, Some(entry));
        }
        if !is_shown && self.context.age == Age::New {
            self.forbidden.push((pdu.id(), entry));
        }
        Ok(is_shown)
    }

    /// Notes a message of a former member, unless the frame shows that it precedes the removal. That an
    /// entry descends from it is not enough, for a ban may follow a kick that it has evaded, and the
    /// sender's own leave may have won over one.
    fn note_former_member(&mut self, pdu: &Pdu, entry: Option<EventId>) {
        let ends_cited_join = |it: &&Pdu| {
            it.sender() != pdu.sender()
                && pdu.auth_events().iter().all(|id| it.auth_events().contains(id))
        };
        let precedes = entry.is_some_and(|entry| {
            self.in_frame.get(&entry).is_some_and(ends_cited_join)
                && self.ancestors_of(entry).contains(&pdu.id())
        });
        self.of_former_members.extend((!precedes).then(|| (pdu.id(), entry)));
    }

    /// The event that bans the sender now, if there is one.
    fn ban_of_sender(&mut self, pdu: &Pdu) -> Result<Option<EventId>, Invalid> {
        let sender = self.names.key("m.room.member", pdu.sender());
        // An accepted event is no ban of its own sender, and cites none, so those stay unopened.
        let is_other = |id: &EventId| *id != pdu.id() && !pdu.auth_events().contains(id);
        let entry = self.entry(sender)?;
        let membership = match entry {
            Some(entry) if is_other(&entry) => self.auth_fields(entry)?.membership(),
            Some(_) => return Ok(None),
            None => None,
        };
        if self.context.age == Age::Old
            && !matches!(membership, Some(Membership::Join | Membership::Ban))
        {
            self.note_former_member(pdu, entry);
        }
        Ok(entry.filter(|_| membership == Some(Membership::Ban)))
    }

    /// Checks an accepted message against the current state. The error is the entry that forbids
    /// it, or `None` if the sender has no membership at all.
    fn check_message(&mut self, pdu: &Pdu) -> Result<Result<(), Option<EventId>>, Invalid> {
        let create = self.context.create.id();
        let message = AuthFields::of(pdu, create, &mut self.names);
        let Some(member) = self.entry(message.sender())? else {
            let passes =
                self.context.age == Age::Unmerged && self.passes_with_join(pdu, &message)?;
            return Ok(if passes { Ok(()) } else { Err(None) });
        };
        let power_levels = self.entry(Key::POWER_LEVELS)?;

        // It has passed against its `auth_events`, so if those are the entries, no event is needed.
        let entries = || [member].into_iter().chain(power_levels);
        let cited = || pdu.auth_events().iter().filter(|id| **id != create);
        if entries().all(|id| pdu.auth_events().contains(&id))
            && cited().count() == entries().count()
        {
            return Ok(Ok(()));
        }
        let membership = self.auth_fields(member)?;
        if membership.membership() != Some(Membership::Join) {
            return Ok(Err(Some(member)));
        }
        Ok(if self.passes(&message, Some(&membership))? { Ok(()) } else { Err(power_levels) })
    }

    /// Whether the join that a message cites passes against the current state, and then the message.
    fn passes_with_join(&mut self, pdu: &Pdu, message: &AuthFields) -> Result<bool, Invalid> {
        let others = [Some(self.context.create.id()), self.entry(Key::POWER_LEVELS)?];
        for id in pdu.auth_events().iter().filter(|id| !others.contains(&Some(**id))) {
            let join = self.auth_fields(*id)?;
            if join.key() == Some(message.sender()) {
                return Ok(self.passes(&join, None)? && self.passes(message, Some(&join))?);
            }
        }
        Ok(false)
    }

    /// Whether an event passes against the current state, with this membership for its sender.
    fn passes(&mut self, event: &AuthFields, member: Option<&AuthFields>) -> Result<bool, Invalid> {
        let (create, mut state) = (self.context.create, HashMap::new());
        for key in event.auth_keys().into_iter().filter(|key| *key != event.sender()) {
            let entry = if key == Key::CREATE { Some(create.id()) } else { self.entry(key)? };
            state.extend(entry.map(|id| self.auth_fields(id)).transpose()?.map(|it| (key, it)));
        }
        state.extend(member.map(|it| (event.sender(), it.clone())));
        Ok(check(create.version(), event, &mut |key| state.get(&key).cloned()).is_ok())
    }

    fn entry(&mut self, key: Key) -> Result<Option<EventId>, Invalid> {
        let (event_type, state_key) = self.names.name(key);
        let path = state_path(event_type, state_key);
        match get(self.tries.begin(), self.context.state_hash, &path)? {
            Some(TrieLeaf::State(_, id)) => Ok(Some(id)),
            Some(TrieLeaf::Closure(..)) => Err(DecodeError("the state has a wrong leaf").into()),
            None => Ok(None),
        }
    }

    fn auth_fields(&mut self, id: EventId) -> Result<AuthFields, Invalid> {
        if let Some(auth_fields) = self.all_auth_fields.get(&id) {
            return Ok(auth_fields.clone());
        }
        let pdu = self.in_frame.get(&id).copied().cloned().or_else(|| self.tries.source.event(&id));
        let pdu = pdu.ok_or_else(|| Invalid::Incomplete(format!("the event {id}")))?;
        if self.checks_copies {
            RoomRef::of(self.context.create).check_copy(&pdu)?;
        }
        let auth_fields = AuthFields::of(&pdu, self.context.create.id(), &mut self.names);
        Ok(self.all_auth_fields.entry(id).or_insert(auth_fields).clone())
    }

    fn ancestors_of(&mut self, entry: EventId) -> &HashSet<EventId> {
        let in_frame = &self.in_frame;
        self.ancestors.entry(entry).or_insert_with(|| {
            let (mut found, mut unvisited) = (HashSet::new(), vec![entry]);
            while let Some(id) = unvisited.pop() {
                let parents = in_frame.get(&id).map_or(&[][..], |pdu| pdu.prev_events());
                unvisited.extend(parents.iter().filter(|parent| found.insert(**parent)));
            }
            found
        })
    }
}
