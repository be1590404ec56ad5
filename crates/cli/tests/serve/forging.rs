//! What a rogue can make of checked moves: marks that it changes and signs, and updates about lists of its own.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use roomstate_certificate::RoomRef;
use roomstate_certificate::marks::{
    Answer, Listed, PageKey, Question, SignedAnswer, Span, pack_copies, unpack_copies,
};
use roomstate_event::{EventId, Pdu};
use roomstate_federation::{Client, escape};
use roomstate_node::{JobError, LiveRoom, Priority, RoomHandle};
use roomstate_protocol::feed::updates::{Events, MarkedRequest, Message, Subject, Update};
use tokio::runtime::Handle;
use tokio::task::block_in_place;

use crate::harness::room_path;
use crate::rogue::{Asked, Rogue};

/// How many answers some tricks have changed. A test asserts that there were some.
#[derive(Clone, Default)]
pub struct Lies(Arc<AtomicUsize>);

/// The ways in which an update reaches a member.
#[derive(Clone, Copy, PartialEq)]
pub enum Way {
    Feed,
    Page,
    Pending,
}

pub const ALL_WAYS: &[Way] = &[Way::Feed, Way::Page, Way::Pending];

/// A rogue's key, its room, and its means of asking honest witnesses.
#[derive(Clone)]
pub struct Forger {
    client: Client,
    room: RoomHandle,
}

impl Lies {
    pub fn count(&self) -> usize {
        self.0.load(Ordering::SeqCst)
    }

    /// From now on, the witness changes its answers to `marks`, and signs them.
    pub fn in_marks(
        &self,
        witness: &Rogue,
        lie: impl Fn(&Question, &mut Answer) + Clone + Send + Sync + 'static,
    ) {
        let (lies, forger) = (self.clone(), Forger::of(witness));
        witness.on("marks", move |exchange| {
            let (lies, forger, lie) = (lies.clone(), forger.clone(), lie.clone());
            let question = Question::from_bytes(&exchange.asked.body).unwrap();
            exchange.changed(async move |bytes| {
                let mut signed = SignedAnswer::from_bytes(bytes).unwrap();
                lies.note(&mut signed, |it| forger.resign(&question, it, lie));
                *bytes = signed.to_bytes();
            })
        });
    }

    /// From now on, the resident changes the updates that go these ways. `forge` may block.
    pub fn in_updates(
        &self,
        resident: &Rogue,
        ways: &'static [Way],
        forge: impl Fn(&Forger, &mut Update) + Send + Sync + 'static,
    ) {
        let (lies, forger) = (self.clone(), Forger::of(resident));
        let change = Arc::new(move |update: &mut Update| {
            block_in_place(|| lies.note(update, |it| forge(&forger, it)));
        });
        if ways.contains(&Way::Feed) {
            let change = change.clone();
            resident.on_feeds(move |mut message| {
                if let Message::Update(update) = &mut message {
                    change(update);
                }
                message
            });
        }
        if ways != [Way::Feed] {
            resident.on("marked", move |exchange| {
                let (change, way) = (change.clone(), Way::of(&exchange.asked));
                exchange.changed(async move |bytes| {
                    let mut update = Update::from_bytes(bytes).unwrap();
                    if way.is_some_and(|it| ways.contains(&it)) {
                        change(&mut update);
                    }
                    *bytes = update.to_bytes();
                })
            });
        }
    }

    /// From now on, the resident replaces or drops the copies that it hands out, in updates and in `events`.
    pub fn in_copies(
        &self,
        resident: &Rogue,
        replace: impl Fn(Pdu) -> Option<Pdu> + Clone + Send + Sync + 'static,
    ) {
        let in_update = replace.clone();
        self.in_updates(resident, ALL_WAYS, move |forger, update| {
            let copies = forger.copies(update).into_iter().filter_map(&in_update);
            update.shared.copies = pack_copies(&Vec::from_iter(copies));
        });
        let (lies, room) = (self.clone(), Forger::of(resident).room_ref());
        resident.on("events", move |exchange| {
            let (lies, room, replace) = (lies.clone(), room.clone(), replace.clone());
            exchange.changed(async move |bytes| {
                let events = Events::from_bytes(bytes, &room).unwrap().0.into_iter();
                let events = events.filter_map(|(copy, hash)| Some((replace(copy)?, hash)));
                lies.note(bytes, |it| *it = Events(events.collect()).to_bytes());
            })
        });
    }

    fn note<T: Clone + PartialEq>(&self, value: &mut T, change: impl FnOnce(&mut T)) {
        let truth = value.clone();
        change(value);
        self.0.fetch_add(usize::from(*value != truth), Ordering::SeqCst);
    }
}

impl Way {
    /// Of a request for `marked`, unless that only probes whether the endpoint exists.
    pub fn of(asked: &Asked) -> Option<Self> {
        match serde_json::from_slice::<MarkedRequest>(&asked.body).ok()?.subject {
            Subject::Page { .. } => Some(Self::Page),
            Subject::Pending(_) => Some(Self::Pending),
        }
    }
}

impl Forger {
    fn of(rogue: &Rogue) -> Self {
        Self { client: rogue.server().client().clone(), room: rogue.server().rooms().remove(0) }
    }

    pub fn key(&self) -> &roomstate_event::SigningKey {
        self.client.signing_key()
    }

    /// Changes one of the rogue's own answers.
    pub fn resign(
        &self,
        question: &Question,
        signed: &mut SignedAnswer,
        lie: impl Fn(&Question, &mut Answer),
    ) {
        let mut answer = signed.answer.clone();
        lie(question, &mut answer);
        *signed = answer.sign(question, signed.missing.clone(), self.key());
    }

    pub fn copies(&self, update: &Update) -> Vec<Pdu> {
        unpack_copies(&update.shared.copies, &self.room_ref()).unwrap()
    }

    /// The events that an update's heads add to its first base before the end of its span, the newest first.
    pub fn added(&self, update: &Update) -> Vec<PageKey> {
        let Question { heads, bases, span, .. } = update.shared.question.clone();
        let mut keys = self.in_room(move |room| {
            let added = room.events_between(&heads, &bases[0], usize::MAX, usize::MAX).into_iter();
            let key = |it| PageKey { timestamp: room.timestamp_at(it), id: room.id_at(it) };
            Ok(Vec::from_iter(added.map(key)))
        });
        keys.retain(|&it| Span { from: None, ..span }.contains(it));
        keys.sort_unstable_by(|a, b| b.cmp(a));
        keys
    }

    /// Gives the update another list, with its copies and the witnesses' true answers.
    pub fn relist(&self, update: &mut Update, ids: impl IntoIterator<Item = EventId>) {
        let ids = Vec::from_iter(ids);
        let (listed, copies) = self.in_room(move |room| {
            let mut positions = Vec::from_iter(ids.iter().filter_map(|id| room.position(id)));
            positions.sort_unstable();
            positions.dedup();
            let mut events = (Vec::new(), Vec::new());
            for position in positions {
                let id = room.id_at(position);
                if let roomstate_room::Answer::Resolved(it) = room.answer(&id)? {
                    events.0.push(Listed { id, state_hash: it.state_hash });
                    events.1.push(room.event_at(position)?);
                }
            }
            Ok(events)
        });
        (update.shared.question.events, update.shared.copies) = (listed, pack_copies(&copies));
        self.ask_again(update);
    }

    /// Has the same witnesses answer the question as it is now.
    pub fn ask_again(&self, Update { answers, shared }: &mut Update) {
        let question = &shared.question;
        *answers =
            answers.iter().filter_map(|it| self.ask(&it.signature.server, question)).collect();
        self.resign(question, &mut shared.own, |_, own| match answers.first() {
            Some(it) => {
                (own.levels, own.marks) = (it.answer.levels.clone(), it.answer.marks.clone())
            }
            None => own.marks = vec![None; question.events.len()],
        });
    }

    pub fn ask(&self, witness: &str, question: &Question) -> Option<SignedAnswer> {
        let path = room_path(&escape(self.room.create().room_id()).to_string(), "marks");
        let request = self.client.post(witness, path).bytes(question.to_bytes());
        let bytes = Handle::current().block_on(async { request.send().await?.bytes().await });
        Some(SignedAnswer::from_bytes(&bytes.ok()?).unwrap())
    }

    fn room_ref(&self) -> RoomRef {
        RoomRef::of(self.room.create())
    }

    /// A rogue that is shutting down finds nothing.
    fn in_room<T: Default + Send + 'static>(
        &self,
        job: impl FnOnce(&mut LiveRoom) -> Result<T, JobError> + Send + 'static,
    ) -> T {
        Handle::current().block_on(self.room.run(Priority::Live, job)).unwrap_or_default()
    }
}
