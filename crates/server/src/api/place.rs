//! Which state a request is about.

use axum::http::HeaderName;
use roomstate_certificate::{At, Hash};
use roomstate_event::{EventId, RoomId};
use roomstate_federation::MatrixError;
use roomstate_node::member::MemberStatus;
use roomstate_node::room_path;
use roomstate_node::rooms::{Claim, Heard, merge_beside};
use roomstate_node::{JobError, LiveRoom, Priority, RoomHandle, errors};
use roomstate_protocol::Timers;
use roomstate_room::Answer;
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use super::unresolvable;
use crate::Server;

/// A link spells out at most this many heads, which keeps it within the 8 KiB that proxies take.
pub(super) const MAX_HEADS_IN_LINK: usize = 64;

/// A stand-in's link has to spell all its heads out.
const MAX_HEADS_IN_STAND_IN: usize = 2 * MAX_HEADS_IN_LINK;

/// Has `waiting` in an answer that is no JSON object.
pub(super) const WAITING_HEADER: HeaderName = HeaderName::from_static("roomstate-waiting");

/// With no parameter, the current state.
#[derive(Clone, Default, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub(super) struct Place {
    /// The state before this event.
    pub at: Option<String>,
    /// The resolution of the states after these events, separated by commas.
    pub heads: Option<String>,
    /// The same for forward extremities that are too many to spell out. Links have this.
    pub extremities: Option<String>,
    /// `true` gives a state that rests on an assumption with 200, and not with 409.
    #[serde(default)]
    pub assumed: bool,
}

/// A place in a room that has resolved all the events that name it.
#[derive(Clone)]
pub(super) struct Located {
    pub room: RoomHandle,
    pub at: At,
    /// What the answer must admit, if the question was about the present.
    pub present: Option<Present>,
    /// Whether the asker takes a state that rests on an assumption.
    pub takes_assumed: bool,
    /// If `at` are all the forward extremities of some moment, how many events the room had then.
    moment: Option<usize>,
    /// Whether the state there has yet to be worked out beside the room.
    awaits_merge: bool,
}

/// What an answer about the present leaves out. Other answers have none of these fields.
#[derive(Clone, Default, Serialize, ToSchema)]
pub(super) struct Present {
    /// How many events, saved here or known of, wait for an ancestor or a key. Unless it
    /// is 0, the room's real state may be quite different from this one.
    #[schema(required = false)]
    pub waiting: usize,
    /// Whether there is evidence that this is the room's present: nothing waits, and a server that counts
    /// has shown in the last 30 seconds that it has nothing which this one lacks, or the room has no other.
    #[schema(required = false)]
    pub caught_up: bool,
    /// Up to eight servers that have shown that, and when. Those that count come first.
    #[schema(required = false)]
    pub heard: Vec<Heard>,
    /// How many forward extremities `heads` leave out. It is 0, unless resolving them all takes
    /// long. Meanwhile `heads` are the parents that a new event would get, the restrictions in force, and
    /// what earlier answers have shown.
    #[schema(required = false)]
    pub unmerged: usize,
    /// In that case, the path of the state of all forward extremities. It waits for the answer.
    #[serde(skip_serializing_if = "Option::is_none")]
    whole: Option<String>,
}

impl Present {
    fn of_resident(room: &mut LiveRoom, parked: usize) -> Result<Self, JobError> {
        let Claim { waiting, caught_up, heard } = Claim::of(room, parked)?;
        Ok(Self { waiting, caught_up, heard, ..Self::default() })
    }

    /// A member saves no event that it cannot resolve, and has caught up unless it is stale or removed.
    pub fn of_member(status: &MemberStatus) -> Self {
        let (caught_up, heard) = (!status.stale && !status.removed, status.heard.clone());
        Self { caught_up, heard, unmerged: status.unmerged, ..Self::default() }
    }
}

impl Place {
    /// Whether the question is about the current state.
    pub fn is_present(&self) -> bool {
        self.at.is_none() && self.heads.is_none() && self.extremities.is_none()
    }

    /// The events that the question names, unless it is about the present.
    pub fn spelt_out(&self) -> Result<Option<At>, MatrixError> {
        Ok(match (&self.at, &self.heads, &self.extremities) {
            (Some(id), None, None) => Some(At::Event(parse_event_id(id)?)),
            (None, Some(heads), None) => Some(At::heads(parse_event_ids(heads)?)),
            (None, None, None) => None,
            (None, None, Some(_)) => {
                return Err(MatrixError::not_found("that link is a resident's"));
            }
            _ => {
                return Err(MatrixError::invalid_param(
                    "give only one of `at`, `heads` and `extremities`",
                ));
            }
        })
    }

    /// The place. Its state may still be costly to work out.
    pub async fn locate(self, server: &Server, room_id: &RoomId) -> Result<Located, MatrixError> {
        let named = self.spelt_out().ok().flatten();
        let named = named.as_ref().map_or(&[][..], At::events);
        let look_up = || self.clone().locate_in_room(server, room_id);
        unresolvable::minding_parked(server, room_id, named, look_up).await
    }

    async fn locate_in_room(
        self,
        server: &Server,
        room_id: &RoomId,
    ) -> Result<Located, MatrixError> {
        if self.is_present() {
            if let Ok(room) = server.room(room_id) {
                room.wait_briefly_until_serving().await;
            }
            server.joins.require_not_resolved_away(room_id).await?;
            server.joins.require_not_returning(room_id).await?;
        }
        // Parked events first: one leaves there only after it has entered its room.
        let parked = self.is_present().then(|| parked_in(server, room_id));
        let handle = server.room(room_id).map_err(|error| match parked {
            Some(waiting @ 1..) => error.with("waiting", waiting),
            _ => error,
        })?;
        let takes_assumed = self.assumed;
        let job = move |room: &mut LiveRoom| {
            let (at, moment) = self.find(room)?;
            let awaits_merge = match &at {
                At::Event(_) => false,
                At::Heads(heads) => room.is_slow_to_merge(heads)?,
            };
            if let Some(moment) = moment.filter(|_| parked.is_some() && !awaits_merge) {
                room.note_shown(at.events(), moment);
            }
            let present = parked.map(|parked| Present::of_resident(room, parked)).transpose()?;
            Ok((at, moment, awaits_merge, present))
        };
        let (at, moment, awaits_merge, present) = handle.run(Priority::Live, job).await?;
        Ok(Located { room: handle, at, present, takes_assumed, moment, awaits_merge })
    }

    /// A place whose state is at hand. For the present, that may be the chosen parents.
    pub async fn resolve(self, server: &Server, room_id: &RoomId) -> Result<Located, MatrixError> {
        let located = self.locate(server, room_id).await?;
        if located.present.is_none() {
            return located.work_out().await.map(|()| located);
        }
        let patience = Timers::DEFAULT.answers.whole_state_patience;
        match tokio::time::timeout(patience, located.work_out()).await {
            Ok(outcome) => {
                outcome?;
                located.look_for_state_reset().await.map(|()| located)
            }
            Err(_) => located.on_stand_in().await,
        }
    }

    fn find(&self, room: &mut LiveRoom) -> Result<(At, Option<usize>), JobError> {
        if let (None, None, Some(name)) = (&self.at, &self.heads, &self.extremities) {
            return find_extremities(room, name);
        }
        let Some(at) = self.spelt_out()? else {
            room.require_serving()?;
            return Ok((At::Heads(room.heads()), Some(room.len())));
        };
        let Some(id) = at.events().iter().find(|id| !room.has_state(id)) else {
            return Ok((at, None));
        };
        Err(match room.answer(id)? {
            Answer::Waiting { missing } => {
                unresolvable::not_yet_resolvable(id, &missing, &[]).into()
            }
            _ => room.unknown_event(),
        })
    }
}

impl Located {
    /// A place that takes no work, and that its events name.
    pub fn of(room: RoomHandle, at: At) -> Self {
        Self { room, at, present: None, takes_assumed: false, moment: None, awaits_merge: false }
    }

    /// Returns once the room can give the state there without being held up.
    pub async fn work_out(&self) -> Result<(), MatrixError> {
        if self.present.is_none() {
            self.room.recall(&self.at).await?;
        }
        if self.awaits_merge {
            merge_beside(&self.room, self.at.events().into()).await?;
            self.note_shown().await?;
        }
        Ok(())
    }

    async fn note_shown(&self) -> Result<(), JobError> {
        let Some(moment) = self.moment.filter(|_| self.present.is_some()) else { return Ok(()) };
        let at = self.at.clone();
        let note = move |room: &mut LiveRoom| {
            room.note_shown(at.events(), moment);
            Ok(())
        };
        self.room.run(Priority::Live, note).await
    }

    /// Has the room report a state reset that this current state shows, unless it has moved on.
    async fn look_for_state_reset(&self) -> Result<(), MatrixError> {
        let moment = self.moment;
        let look = move |room: &mut LiveRoom| match moment == Some(room.len()) {
            true => room.present().note_current_state(),
            false => Ok(()),
        };
        if self.at.events().len() > 1 {
            self.room.run(Priority::Live, look).await?;
        }
        Ok(())
    }

    /// The parents that a new event would get and the restrictions in force, in place of all forward
    /// extremities.
    pub async fn on_chosen_parents(self) -> Result<Self, MatrixError> {
        let choose = |room: &mut LiveRoom| {
            Ok([room.present().parents()?, room.present().restrictions()?].concat())
        };
        let heads = self.room.run(Priority::Live, choose).await?;
        Ok(self.on_only(heads))
    }

    /// The same with what those parents lack of earlier answers, so that nothing
    /// drops out because some member has made the whole state slow. It refuses if that state is slow too.
    async fn on_stand_in(self) -> Result<Self, MatrixError> {
        let choose = |room: &mut LiveRoom| {
            let heads = At::heads(room.stand_in_heads()?).events().to_vec();
            let has_more = heads.len() > room.present().parents()?.len();
            let is_slow = has_more && room.is_slow_to_merge(&heads)?;
            Ok((heads, is_slow))
        };
        let (heads, awaits_merge) = self.room.run(Priority::Live, choose).await?;
        let whole = self.link("state");
        let located = Self { awaits_merge, ..self.on_only(heads) };
        let patience = Timers::DEFAULT.answers.whole_state_patience;
        let refusal =
            errors::unavailable("the current state is being worked out").with("whole", whole);
        if located.at.events().len() > MAX_HEADS_IN_STAND_IN {
            return Err(refusal);
        }
        tokio::time::timeout(patience, located.work_out()).await.map_err(|_| refusal)??;
        Ok(located)
    }

    fn on_only(self, heads: Vec<EventId>) -> Self {
        let unmerged = self.at.events().iter().filter(|head| !heads.contains(head)).count();
        let whole = (unmerged > 0).then(|| self.link("state"));
        let present = Some(Present { unmerged, whole, ..self.present.unwrap_or_default() });
        Self { present, takes_assumed: self.takes_assumed, ..Self::of(self.room, At::heads(heads)) }
    }

    /// The link to something about this place.
    pub fn link(&self, endpoint: &str) -> String {
        let (room_id, events) = (self.room.room_id(), self.at.events());
        let link = match self.moment.filter(|_| events.len() > MAX_HEADS_IN_LINK) {
            None => link(room_id, endpoint, &self.at),
            Some(moment) => {
                format!("{}?extremities={moment}.{}", room_path(room_id, endpoint), digest(events))
            }
        };
        if self.takes_assumed { link + "&assumed=true" } else { link }
    }

    /// `waiting` for an answer that is no JSON object.
    pub fn waiting_header(&self) -> Option<[(HeaderName, usize); 1]> {
        Some([(WAITING_HEADER, self.present.as_ref()?.waiting)])
    }
}

/// How many events of a room are saved outside it, for want of a key or of its create event.
pub(super) fn parked_in(server: &Server, room_id: &RoomId) -> usize {
    server.intake().parked.overview(|id| id == room_id, 1, 0).iter().map(|it| it.events).sum()
}

/// How many saved events of a room cannot be resolved yet.
pub(super) fn waiting_in(server: &Server, room: &RoomHandle) -> usize {
    parked_in(server, room.room_id()) + room.summary().waiting
}

/// The forward extremities that a link names, as the room's length at the time and their digest.
/// Positions survive a restart. On a replica they differ, and its present extremities may still fit.
fn find_extremities(room: &LiveRoom, name: &str) -> Result<(At, Option<usize>), JobError> {
    let (moment, wanted): (usize, Hash) = name
        .split_once('.')
        .and_then(|(moment, digest)| moment.parse().ok().zip(digest.parse().ok()))
        .ok_or_else(|| JobError::invalid("`extremities` must be as a link has it"))?;
    for moment in [moment, room.len()] {
        let heads = room.heads_among_first(moment);
        if !heads.is_empty() && digest(&heads) == wanted {
            return Ok((At::Heads(heads), Some(moment)));
        }
    }
    room.require_serving()?;
    Err(JobError::not_found(
        "this link is from another server, or from before a repair: POST the answer's `heads` to `history`",
    ))
}

fn digest(heads: &[EventId]) -> Hash {
    Hash::of(&Vec::from_iter(heads.iter().map(|id| &id.as_bytes()[..])))
}

/// A link that spells out the place. Event IDs need no escaping in a query.
pub(super) fn link(room_id: &RoomId, endpoint: &str, at: &At) -> String {
    let name = if matches!(at, At::Event(_)) { "at" } else { "heads" };
    let ids = Vec::from_iter(at.events().iter().map(EventId::to_string)).join(",");
    format!("{}?{name}={ids}", room_path(room_id, endpoint))
}

/// No event of a supported room version has an ID of any other shape.
pub(super) fn parse_event_id(text: &str) -> Result<EventId, MatrixError> {
    text.parse().map_err(|_| MatrixError::not_found("that is not the ID of any event"))
}

pub(super) fn parse_event_ids(text: &str) -> Result<Vec<EventId>, MatrixError> {
    text.split(',').map(parse_event_id).collect()
}
