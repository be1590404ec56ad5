//! One view of a room, whether this server holds it or is a member of it.
//!
//! A [`View`] only finds facts. The rules about who may see what are outside this module, and written once.

mod facts;
mod member;
mod past;
mod proofs;
mod resident;

use std::collections::VecDeque;
use std::sync::Arc;

use futures::future::BoxFuture;
use futures::stream::{BoxStream, FuturesOrdered};
use futures::{FutureExt, StreamExt, stream};
use roomstate_event::RoomId;
use roomstate_node::member::Member;
use roomstate_node::policy::{Awaited, read_with_answers};
use roomstate_node::{JobError, LiveRoom, Priority, RoomHandle};

pub(crate) use self::facts::{
    Found, Goal, Hole, Key, Part, Resumed, Slice, Step, View, key_of, member_key, unanswered,
};
use self::member::MemberView;
use self::proofs::Proofs;
use self::resident::ResidentView;
use crate::extent::Extent;
use crate::host::Host;

/// How many parts of a state a member fetches and checks side by side.
const SLICES_FETCHED_AT_ONCE: usize = 4;

type Outcome<'a, T> = BoxFuture<'a, Result<T, JobError>>;

/// Reads a slice, and also returns what is left of it.
type ReadSlice<T> = for<'a> fn(&'a mut dyn View, Extent, Slice) -> Outcome<'a, (T, Vec<Slice>)>;

/// Finds each room's source. Cheap to clone.
#[derive(Clone)]
pub(crate) struct Sources {
    host: Arc<dyn Host>,
    proofs: Arc<Proofs>,
}

/// Where a room's events and states come from.
#[derive(Clone)]
pub(crate) enum Source {
    /// With the membership that came before, if there was one.
    Resident(RoomHandle, Option<Member>),
    Member(Member, Arc<Proofs>),
}

impl Sources {
    pub fn new(host: Arc<dyn Host>) -> Self {
        Self { host, proofs: Arc::default() }
    }

    pub fn of(&self, room_id: &RoomId) -> Result<Source, JobError> {
        match self.host.member(room_id) {
            Some(member) if member.is_in_charge() => {
                Ok(Source::Member(member, self.proofs.clone()))
            }
            former => Ok(Source::Resident(self.host.room(room_id)?, former)),
        }
    }
}

impl Source {
    pub fn room_id(&self) -> &RoomId {
        match self {
            Self::Resident(room, _) => room.room_id(),
            Self::Member(member, _) => member.room_id(),
        }
    }

    /// The membership that this server had before it became a resident.
    pub fn former(&self) -> Option<Member> {
        if let Self::Resident(_, former) = self { former.clone() } else { None }
    }

    /// Refuses soon if this is a member whose residents are silent.
    pub async fn require_in_reach(&self) -> Result<(), JobError> {
        match self {
            Self::Member(member, proofs) => {
                MemberView::new(member, proofs).require_in_reach().await
            }
            Self::Resident(..) => Ok(()),
        }
    }

    /// Does some work with the room's view. A resident's view never waits, so there it is one job.
    pub async fn run<T, F>(&self, work: F) -> Result<T, JobError>
    where
        T: Send + 'static,
        F: for<'a> FnOnce(&'a mut dyn View) -> Outcome<'a, T> + Send + 'static,
    {
        Ok(self.run_at(Priority::Live, work).await?.0)
    }

    /// The same for work that reads the timeline. It is done again if the room's policy server had to be asked.
    pub async fn read_timeline<T, F>(&self, work: F) -> Result<T, JobError>
    where
        T: Send + 'static,
        F: for<'a> FnOnce(&'a mut dyn View) -> Outcome<'a, T> + Clone + Send + 'static,
    {
        read_with_answers(move || self.run_at(Priority::Live, work.clone())).await
    }

    async fn run_at<T, F>(&self, priority: Priority, work: F) -> Result<(T, Awaited), JobError>
    where
        T: Send + 'static,
        F: for<'a> FnOnce(&'a mut dyn View) -> Outcome<'a, T> + Send + 'static,
    {
        match self {
            Self::Member(member, proofs) => {
                Ok((work(&mut MemberView::new(member, proofs)).await?, Awaited::default()))
            }
            Self::Resident(room, _) => {
                let job = |room: &mut LiveRoom| {
                    room.require_redactions()?;
                    let outcome = work(&mut ResidentView::new(room)).now_or_never();
                    let waited = || JobError::internal("a room's job has tried to wait");
                    Ok((outcome.ok_or_else(waited)??, Awaited::take(room)))
                };
                room.run_admitted(priority, job).await
            }
        }
    }

    /// What `read` makes of each slice of a state. Slices are read
    /// only as they are asked for, so a large state takes little memory.
    pub fn read_slices<T: Send + 'static>(
        &self,
        extent: &Extent,
        slices: Vec<Slice>,
        read: ReadSlice<T>,
    ) -> BoxStream<'static, Result<T, JobError>> {
        let priority = if slices.len() > 1 { Priority::Bulk } else { Priority::Live };
        let at_once = if matches!(self, Self::Member(..)) { SLICES_FETCHED_AT_ONCE } else { 1 };
        let (source, extent) = (self.clone(), extent.clone());
        let begin = move |slice| {
            let (source, extent) = (source.clone(), extent.clone());
            tokio::spawn(
                async move { source.run_at(priority, move |it| read(it, extent, slice)).await },
            )
        };
        let start = (VecDeque::from(slices), FuturesOrdered::new(), begin);
        let slices =
            stream::try_unfold(start, move |(mut unread, mut reading, begin)| async move {
                reading
                    .extend(unread.drain(..unread.len().min(at_once - reading.len())).map(&begin));
                let Some(outcome) = reading.next().await else { return Ok(None) };
                let ((item, rest), _) = outcome.map_err(JobError::unavailable)??;
                rest.into_iter().rev().for_each(|it| unread.push_front(it));
                Ok(Some((item, (unread, reading, begin))))
            });
        slices.boxed()
    }
}
