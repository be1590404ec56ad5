//! Holding a lead's rounds against the room, to see whether they leave out an event.

use std::collections::VecDeque;
use std::sync::Arc;

use parking_lot::Mutex;
use roomstate_certificate::marks::{MAX_LISTED, Question};
use roomstate_event::{EventId, ServerName};
use roomstate_federation::now;
use roomstate_protocol::Time;

use super::TIMERS;
use crate::feed::requests::until_resolved;
use crate::{LiveRoom, Priority, RoomHandle};

/// How far back an omitted event is sought.
const SEARCHED_EVENTS: usize = 8 * MAX_LISTED;
/// How many samples of our parents are kept, and how many lists.
const MAX_KEPT: usize = 128;

/// The parents that a new event would have got here at some recent times, the newest first.
type Samples = VecDeque<(Time, Vec<EventId>)>;

#[derive(Default)]
pub(super) struct Omissions {
    samples: Arc<Mutex<Samples>>,
    /// The recent questions that our feeder has been given, the newest first.
    listed: VecDeque<Arc<Question>>,
}

impl Omissions {
    /// A lead lists a loose event once, so that counts for later rounds.
    pub fn note(&mut self, question: Arc<Question>) {
        self.listed.truncate(MAX_KEPT / 4);
        self.listed.push_front(question);
    }

    /// Whether a round that has just come omits an event, or `None` if the room lacks its heads.
    ///
    /// An event may be loose for a while, if the lead lists it. In the end the heads must lead to it.
    pub fn examine(
        &self,
        room: RoomHandle,
        lead: &ServerName,
        question: Arc<Question>,
    ) -> impl Future<Output = Option<bool>> + use<> {
        let (came, samples, lead) = (now().time, self.samples.clone(), lead.as_str().into());
        let listed = Vec::from_iter(self.listed.iter().chain([&question]).cloned());
        let heads = question.heads.clone();
        let job = move |room: &mut LiveRoom| {
            let (parents, mut samples) = (room.present().parents()?, samples.lock());
            samples.truncate(MAX_KEPT - 1);
            samples.push_front((now().time, parents));
            let lacking = |age| {
                let held =
                    samples.iter().find(|it| came.since(it.0) >= age).map_or(&[][..], |it| &it.1);
                room.events_between(held, &question.heads, MAX_LISTED, SEARCHED_EVENTS)
            };
            let is_listed = |id| listed.iter().any(|it| it.events.iter().any(|it| it.id == id));
            let is_omitted =
                lacking(TIMERS.omitted).into_iter().any(|it| !is_listed(room.id_at(it)));
            Ok(is_omitted || !lacking(TIMERS.unmerged).is_empty())
        };
        async move {
            until_resolved(&room, heads).await.ok()?;
            room.run_as(lead, Priority::Feed, job).await.ok()
        }
    }
}
