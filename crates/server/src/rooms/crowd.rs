//! Parents for joins that come faster than they finish.
//!
//! Joins that are under way together cannot cite each other, so each leaves a head. They share one
//! choice of parents, and with it one resolution. A choice has room for twenty heads. Those that
//! it leaves over are dealt out among the templates, or they would pile up for good.

use std::cmp::Reverse;
use std::collections::{HashMap, VecDeque};
use std::time::{Duration, Instant};

use roomstate_event::{EventId, MAX_PREV_EVENTS};

use super::LiveRoom;
use super::strands::{self, Strand};
use crate::JobError;

/// A choice of this many parents shows that joins overlap.
const OVERLAP: usize = 4;
/// How long one choice then serves all joins, at least and at most.
const SHARING: [Duration; 2] = [Duration::from_millis(8), Duration::from_millis(100)];
/// Within those bounds, it serves this many times as long as it took. The further a resident is
/// behind, the further apart its heads are, and the less it can afford to keep choosing.
const THRIFT: u32 = 24;
/// A throng is this many joins within this time, or 320 a second.
const THRONG: (usize, Duration) = (32, Duration::from_millis(100));
/// How long a head is left to the join that was told to cite it.
const DEALT: Duration = Duration::from_millis(500);

#[derive(Default)]
pub(super) struct Crowd {
    shared: Option<Shared>,
    /// When the last few joins were let in.
    let_in: VecDeque<Instant>,
    /// The heads that a template has cited, and when.
    dealt: HashMap<EventId, Instant>,
    /// The last choice that was made for a template. Others only serve to check a join.
    offered: Vec<EventId>,
    /// The heads to deal, from the end: first those that never were, the newest first.
    left_over: Vec<EventId>,
}

struct Shared {
    parents: Vec<EventId>,
    until: Instant,
    /// How many events the room has, for as long as nothing but joins were let in here.
    events: usize,
}

impl LiveRoom {
    /// The parents for another server's join. In a crowd they may lack the joins of the last few
    /// milliseconds, but nothing else.
    pub(super) fn parents_for_join(&mut self) -> Result<Vec<EventId>, JobError> {
        self.require_caught_up()?;
        if let Some(Shared { parents, until, events }) = &self.crowd.shared
            && *events == self.len()
            && Instant::now() < *until
        {
            return Ok(parents.clone());
        }
        let (began, parents) = (Instant::now(), self.choose_parents()?);
        let until = Instant::now() + (THRIFT * began.elapsed()).clamp(SHARING[0], SHARING[1]);
        let shared = Shared { parents: parents.clone(), until, events: self.len() };
        self.crowd.shared = (parents.len() >= OVERLAP).then_some(shared);
        Ok(parents)
    }

    /// In place of `chosen`, for one template: the newest of those, and heads that they left over.
    pub(super) fn deal_left_over(
        &mut self,
        chosen: &[EventId],
    ) -> Result<Option<Vec<EventId>>, JobError> {
        if self.crowd.offered != chosen {
            self.crowd.offered = chosen.into();
            self.find_left_over(chosen);
        }
        let left_over = &mut self.crowd.left_over;
        let heads = left_over.split_off(left_over.len().saturating_sub(MAX_PREV_EVENTS - 1));
        if heads.is_empty() {
            return Ok(None);
        }
        self.crowd.dealt.extend(heads.iter().map(|head| (*head, Instant::now())));
        let strands = strands::classify(&self.positions(&heads), &self.positions(chosen), |it| {
            self.prev_events_at(it)
        });
        let mut parents = Vec::from_iter(chosen.iter().copied().max_by_key(|it| self.position(it)));
        let present = self.state_after(chosen)?;
        for (head, strand) in heads.into_iter().zip(strands) {
            if strand == Strand::Main && self.still_passes(present, &head)? {
                parents.push(head);
            }
        }
        Ok((parents.len() > 1).then_some(parents))
    }

    /// Says that another server's join has just been resolved.
    pub(super) fn note_join(&mut self) {
        let Crowd { shared, let_in, .. } = &mut self.crowd;
        shared.iter_mut().for_each(|shared| shared.events += 1);
        let_in.push_front(Instant::now());
        let_in.truncate(THRONG.0);
    }

    /// Whether hundreds of joins a second are being let in here.
    pub(super) fn is_thronged(&self) -> bool {
        self.crowd.let_in.get(THRONG.0 - 1).is_some_and(|at| at.elapsed() < THRONG.1)
    }

    fn find_left_over(&mut self, chosen: &[EventId]) {
        let mut heads = if chosen.len() == MAX_PREV_EVENTS { self.heads() } else { Vec::new() };
        let dealt = &mut self.crowd.dealt;
        dealt.retain(|head, _| heads.binary_search(head).is_ok());
        dealt.extend(chosen.iter().map(|head| (*head, Instant::now())));
        let dealt_at = |head: &EventId| self.crowd.dealt.get(head).copied();
        heads.retain(|it| {
            dealt_at(it).is_none_or(|at| at.elapsed() > DEALT) && !self.is_left_out(it)
        });
        heads.sort_by_cached_key(|head| (Reverse(dealt_at(head)), self.position(head)));
        self.crowd.left_over = heads;
    }
}
