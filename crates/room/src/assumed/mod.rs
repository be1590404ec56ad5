//! Answers that rest on an operator's assumptions, where the room itself has none.
//!
//! Nothing here changes the [`Room`]. The work is done in a *shadow*: a copy of the room's history
//! that has no seals and no log, and that is thrown away whenever what it rests on changes.

pub(crate) mod hashing;
mod shadow;

use std::collections::BTreeMap;
use std::fmt;

use hashbrown::HashSet;
use roomstate_event::{EventId, Pdu};
use roomstate_resolve::Verdict;
use roomstate_trie::Hash;

use self::shadow::Shadow;
use crate::{Log, Room, RoomError};

/// What an operator takes on trust.
#[derive(Clone, Debug)]
pub enum Assumption {
    /// The state before an event whose ancestors are not all here.
    State {
        /// That event.
        at: EventId,
        /// The state's events, as `/state_ids` lists them.
        state: Vec<EventId>,
    },
    /// That this redacted copy will do, of an event that counts only as a whole copy. The caller
    /// has checked its signatures, and that it is of this room.
    Copy(Box<Pdu>),
}

/// Names an assumption. There is at most one of each kind for an event.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Subject {
    /// The state before this event.
    State(EventId),
    /// The copy of this event.
    Copy(EventId),
}

/// What has become of an assumption.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Standing {
    /// Answers may rest on it.
    InForce,
    /// Not yet: these events of the state or its auth chain have not come. At most 64.
    Incomplete(Vec<EventId>),
    /// No room can have that state.
    Unusable(Flaw),
    /// What was missing has come, and the real answer counts.
    Superseded {
        /// For a state, whether it was the real one.
        was_right: Option<bool>,
    },
}

/// What is wrong with an assumed state.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Flaw {
    /// It names an event that has no state key.
    #[error("{0} is not a state event")]
    NotState(EventId),
    /// It names an event that the rules reject.
    #[error("{0} is rejected, and so in no state")]
    Rejected(EventId),
    /// It names two events for one entry.
    #[error("{0} and {1} have the same type and state key")]
    Clash(EventId, EventId),
    /// It needs the very event that it is said to come before.
    #[error("the state depends on the event that it comes before")]
    Circular,
}

/// An answer that is right only if the assumptions are. It has no seal, and no certificate.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Assumed {
    /// What it is about.
    pub place: Place,
    /// The hash of the state.
    pub state_hash: Hash,
    /// How many entries the state has.
    pub entries: u64,
    /// If it was asked for, the whole state, in the order of type and state key.
    pub state: Option<Vec<(String, String, EventId)>>,
    /// The assumptions that it rests on: at least one.
    pub rests_on: Vec<Subject>,
}

/// Where in the room an assumed state is.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Place {
    /// Before an event, which has this verdict.
    Before(EventId, Verdict),
    /// After the heads, in the order of their IDs.
    After(Vec<EventId>),
}

/// The assumptions about one room. Every call must be given that room.
#[derive(Debug, Default)]
pub struct Assumptions {
    made: Made,
    shadow: Option<Box<Shadow>>,
}

type Made = BTreeMap<Subject, Assumption>;

impl Assumptions {
    /// Makes an assumption, in place of any other about the same.
    pub fn make(&mut self, assumption: Assumption) {
        self.made.insert(assumption.subject(), assumption);
        self.shadow = None;
    }

    /// Takes an assumption back, and says whether it was made.
    pub fn withdraw(&mut self, subject: Subject) -> bool {
        self.made.remove(&subject).inspect(|_| self.shadow = None).is_some()
    }

    /// What the assumptions are about, in order.
    pub fn subjects(&self) -> Vec<Subject> {
        self.made.keys().copied().collect()
    }

    /// What has become of an assumption, if it was made.
    pub fn standing<L: Log>(
        &mut self,
        room: &mut Room<L>,
        subject: Subject,
    ) -> Result<Option<Standing>, RoomError> {
        Ok(match self.made.get(&subject) {
            None => None,
            Some(assumption) if subject.is_superseded(room) => {
                Some(Standing::Superseded { was_right: assumption.was_right(room)? })
            }
            Some(_) => self.shadow(room)?.map(|(shadow, _)| shadow.standing(subject)),
        })
    }

    /// The answer at an event that the room has not resolved, if the assumptions give one.
    pub fn answer<L: Log>(
        &mut self,
        room: &mut Room<L>,
        id: &EventId,
        with_state: bool,
    ) -> Result<Option<Assumed>, RoomError> {
        if room.position(id).is_some() {
            return Ok(None);
        }
        let Some((shadow, made)) = self.shadow(room)? else { return Ok(None) };
        shadow.work_out(room, made, [*id])?;
        Ok(shadow.answer(id, with_state))
    }

    /// Those of the events for which there is such an answer. It hashes no state.
    pub fn answerable<L: Log>(
        &mut self,
        room: &mut Room<L>,
        mut ids: Vec<EventId>,
    ) -> Result<Vec<EventId>, RoomError> {
        let Some((shadow, made)) = self.shadow(room)? else { return Ok(Vec::new()) };
        shadow.work_out(room, made, ids.iter().copied())?;
        ids.retain(|id| shadow.answerable(id).is_some());
        Ok(ids)
    }

    /// The current state, if the assumptions make a difference to the heads.
    pub fn current<L: Log>(
        &mut self,
        room: &mut Room<L>,
        with_state: bool,
    ) -> Result<Option<Assumed>, RoomError> {
        let Some((shadow, made)) = self.shadow(room)? else { return Ok(None) };
        shadow.work_out_all(room, made)?;
        Ok(shadow.current(with_state))
    }

    /// Whether a server has a joined user in that state. Without assumptions none has.
    pub fn has_joined_user<L: Log>(
        &mut self,
        room: &mut Room<L>,
        server: &str,
    ) -> Result<bool, RoomError> {
        let Some((shadow, made)) = self.shadow(room)? else { return Ok(false) };
        shadow.has_joined_user(room, made, server)
    }

    /// Where states have to be assumed for `id` to get an answer: the events right after the gaps
    /// in its past, in order. Where history forks, one gap may take several.
    pub fn gaps<L: Log>(
        &mut self,
        room: &mut Room<L>,
        id: EventId,
    ) -> Result<Vec<EventId>, RoomError> {
        let (mut seen, mut found) = (HashSet::new(), Vec::new());
        let mut unanswered = |room: &mut Room<L>, ids: &[EventId]| {
            let mut ids =
                Vec::from_iter(ids.iter().copied().filter(|id| room.position(id).is_none()));
            let answered = self.answerable(room, ids.clone())?;
            ids.retain(|id| !answered.contains(id));
            let copies = ids.iter().map(|id| copy_of(room, &self.made, id));
            copies.collect::<Result<Vec<_>, _>>()
        };
        let mut pending: Vec<_> = unanswered(room, &[id])?.into_iter().flatten().collect();
        while let Some(event) = pending.pop() {
            let parents = unanswered(room, event.prev_events())?;
            // If all its parents have a state, the gap lies behind one of its `auth_events`.
            if parents.is_empty() || parents.contains(&None) {
                found.push(event.id());
            } else {
                pending.extend(parents.into_iter().flatten().filter(|it| seen.insert(it.id())));
            }
        }
        found.sort_unstable();
        Ok(found)
    }

    /// Frees the shadow if it is out of date, which the next question would find out anyway.
    pub fn tidy<L: Log>(&mut self, room: &Room<L>) {
        self.shadow.take_if(|shadow| shadow.is_overtaken(room));
    }

    /// A shadow that is up to date, unless all assumptions are superseded.
    fn shadow<L: Log>(
        &mut self,
        room: &mut Room<L>,
    ) -> Result<Option<(&mut Shadow, &Made)>, RoomError> {
        let mut shadow = self.shadow.take();
        if self.made.keys().all(|subject| subject.is_superseded(room)) {
            return Ok(None);
        }
        if let Some(old) = &mut shadow
            && !old.follow(room)?
        {
            shadow = None;
        }
        let shadow = match shadow {
            Some(shadow) => shadow,
            None => Shadow::new(room, &self.made)?.into(),
        };
        Ok(Some((self.shadow.insert(shadow), &self.made)))
    }
}

impl Assumption {
    /// What it is about.
    pub fn subject(&self) -> Subject {
        match self {
            Self::State { at, .. } => Subject::State(*at),
            Self::Copy(event) => Subject::Copy(event.id()),
        }
    }

    fn was_right<L: Log>(&self, room: &mut Room<L>) -> Result<Option<bool>, RoomError> {
        let Self::State { at, state } = self else { return Ok(None) };
        let [mut real, mut assumed] = [room.state_ids(room.state_before(at)?), state.clone()];
        real.sort_unstable();
        assumed.sort_unstable();
        assumed.dedup();
        Ok(Some(real == assumed))
    }
}

impl Subject {
    /// The event that it is about.
    pub fn event(self) -> EventId {
        let (Self::State(id) | Self::Copy(id)) = self;
        id
    }

    /// "state" or "copy".
    pub fn kind(self) -> &'static str {
        if matches!(self, Self::State(_)) { "state" } else { "copy" }
    }

    /// Whether the room has what this would stand in for.
    pub fn is_superseded<L: Log>(self, room: &Room<L>) -> bool {
        match self {
            Self::State(at) => room.position(&at).is_some(),
            Self::Copy(id) => room.holds(&id),
        }
    }
}

impl fmt::Display for Subject {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::State(at) => write!(f, "the state before {at}"),
            Self::Copy(id) => write!(f, "the redacted copy of {id}"),
        }
    }
}

/// The room's copy of an event, or else the one that is assumed to do.
fn copy_of<L: Log>(
    room: &mut Room<L>,
    made: &Made,
    id: &EventId,
) -> Result<Option<Pdu>, RoomError> {
    Ok(room.event(id)?.or_else(|| match made.get(&Subject::Copy(*id))? {
        Assumption::Copy(pdu) => Some(Pdu::clone(pdu)),
        Assumption::State { .. } => None,
    }))
}
