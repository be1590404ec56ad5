//! This server as the lead of others.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::sync::Arc;

use roomstate_event::ServerName;

use super::places::{Places, ranking};
use super::wire::{Batch, MAX_NEWS, Rival, Standing};
use super::{Action, Outbox};
use crate::Time;
use crate::feed::updates::{Emitted, Wishes};
use crate::timers::rounds::RoundTimers;

/// How many successors a lead names, and looks at.
const SUCCESSORS: usize = 6;
const FEW_FOLLOWERS: u32 = 16;

#[derive(Default)]
pub(super) struct Trunk {
    pub places: Places,
    /// What the local lead has been told to do.
    wishes: Wishes,
    has_own_wishes: bool,
    unsent: Vec<Emitted>,
    next_number: u64,
    sent_at: Time,
    beat_at: Time,
    look_at: Time,
    /// What each successor has answered to the last look.
    rivals: BTreeMap<ServerName, Option<Rival>>,
}

impl Trunk {
    pub fn new(first_number: u64) -> Self {
        Self { next_number: first_number, ..Self::default() }
    }

    /// Tells the local lead what is wanted, if that has changed.
    pub fn direct(&mut self, own: Option<&Wishes>, out: &mut Outbox) {
        let had_own_wishes = std::mem::replace(&mut self.has_own_wishes, own.is_some());
        if !self.places.has_changed && had_own_wishes == own.is_some() {
            return;
        }
        let gathered = self.places.gather(own);
        let wishes = own.filter(|_| self.places.is_empty()).map_or(gathered, Wishes::clone);
        if wishes != self.wishes {
            self.wishes = wishes.clone();
            out.push(Action::Lead(wishes));
        }
    }

    pub fn emit(&mut self, news: Emitted) {
        if !self.places.is_empty() {
            self.unsent.push(news);
        }
    }

    /// A lead with many followers goes only by what its successors say of themselves. Otherwise one feeder's
    /// members could choose the lead for all.
    pub fn note_rival(&mut self, teller: &ServerName, rival: Option<Rival>) {
        let is_small = self.places.followers() <= FEW_FOLLOWERS;
        if let Some(told) = self.rivals.get_mut(teller) {
            *told = rival.filter(|it| it.lead == *teller || is_small);
        }
    }

    /// The lead that has most followers, if those are more than ours, or as many and its name comes first.
    fn rival(&self, own: &ServerName) -> Option<ServerName> {
        let others = self.rivals.values().flatten().filter(|it| it.lead != *own);
        let best = others.map(|it| (it.followers, Reverse(&it.lead))).max();
        best.filter(|it| *it > (self.places.followers(), Reverse(own))).map(|it| it.1.0.clone())
    }

    pub fn poll_timeout(&self, timers: &RoundTimers) -> Option<Time> {
        let at = if self.unsent.is_empty() { self.beat_at } else { self.sent_at + timers.batch };
        (!self.places.is_empty()).then_some(at)
    }

    pub fn act(&mut self, own: &ServerName, timers: &RoundTimers, out: &mut Outbox) {
        let now = out.now;
        self.places.drop_silent(timers, out);
        if self.places.is_empty() {
            self.unsent.clear();
            return self.rivals.clear();
        }
        if self.look_at <= now {
            self.look_at = now + timers.look;
            self.rivals = self.successors(own).into_iter().map(|it| (it, None)).collect();
            self.rivals.keys().for_each(|it| out.push(Action::Look(it.clone())));
        }
        if self.unsent.len() >= MAX_NEWS || self.poll_timeout(timers).is_some_and(|at| at <= now) {
            let standing = (self.beat_at <= now).then(|| {
                self.beat_at = now + timers.beat;
                self.standing(own)
            });
            let batch = Batch::new(self.next_number, standing, std::mem::take(&mut self.unsent));
            (self.next_number, self.sent_at) = (self.next_number + 1, now);
            self.places.pass_on(&Arc::new(batch), timers, out);
        }
    }

    pub fn standing(&self, own: &ServerName) -> Standing {
        let (followers, successors) = (self.places.followers(), self.successors(own));
        Standing { followers, successors, rival: self.rival(own) }
    }

    fn successors(&self, own: &ServerName) -> Vec<ServerName> {
        let others = ranking(&self.wishes.witnesses).into_iter().filter(|it| *it != own);
        others.take(SUCCESSORS).cloned().collect()
    }
}
