//! This server in the tree of one other lead: its parents, the order of the batches, and its reports.

use std::sync::Arc;

use rand::seq::SliceRandom;
use roomstate_event::{EventId, ServerName};

use super::places::Places;
use super::wire::{Batch, Reply, Report, Request};
use super::{Action, Outbox, StreamId};
use crate::feed::updates::{Base, MAX_ASKED, Wishes};
use crate::timers::rounds::RoundTimers;
use crate::{Backoff, Time};

/// Below the lead's own children, each feeder gets every batch from two parents. So one that stalls costs nothing.
const PARENTS: usize = 2;
/// How many relays of a referral are tried before the lead is asked again.
const TRIED_RELAYS: usize = 5;
/// How many referrals one search follows, and so how deep a tree gets.
const MAX_DEPTH: u8 = 8;

pub(super) struct Branch {
    lead: ServerName,
    pub places: Places,
    /// When the last new batch came.
    pub heard_at: Option<Time>,
    /// The number of the next one.
    next_number: u64,
    parents: Vec<Parent>,
    depth: u8,
    relays: Vec<ServerName>,
    referrals: u8,
    search_at: Time,
    search: Backoff,
    /// The witnesses that the lead has last asked.
    asked: Vec<ServerName>,
    /// What we and our children want.
    wishes: Wishes,
    /// Whether the parents should hear of that before the next regular report.
    is_urgent: bool,
    reported_witnesses: Vec<ServerName>,
    reported_at: Time,
    /// The bases that the parents still know of.
    reported_bases: Vec<Vec<EventId>>,
}

struct Parent {
    stream: StreamId,
    name: ServerName,
    is_granted: bool,
    /// The number of the last batch that has come from it.
    last: Option<u64>,
    /// When we first had the newest batch that it has sent. Before that, when it was asked or replied.
    level_at: Time,
}

/// Why a branch has ended.
pub(super) enum End {
    /// The lead does not answer, or refuses.
    Unreachable,
    /// It follows another lead itself.
    Elsewhere(ServerName),
}

impl Branch {
    pub fn new(lead: ServerName, timers: &RoundTimers) -> Self {
        let mut places = Places::default();
        places.has_changed = true;
        Self {
            lead,
            places,
            heard_at: None,
            next_number: 0,
            parents: Vec::new(),
            depth: 0,
            relays: Vec::new(),
            referrals: 0,
            search_at: Time::ZERO,
            search: Backoff::new(&timers.parent_search),
            asked: Vec::new(),
            wishes: Wishes::default(),
            is_urgent: false,
            reported_witnesses: Vec::new(),
            reported_at: Time::ZERO,
            reported_bases: Vec::new(),
        }
    }

    pub fn has_parent(&self, stream: StreamId) -> bool {
        self.parents.iter().any(|it| it.stream == stream)
    }

    /// The servers that send us the rounds.
    pub fn parents(&self) -> impl Iterator<Item = &ServerName> {
        self.parents.iter().filter(|it| it.is_granted).map(|it| &it.name)
    }

    /// How far we are from the lead, if we can take a child.
    pub fn depth(&self) -> Option<u8> {
        Some(self.depth).filter(|it| *it < MAX_DEPTH && self.parents().next().is_some())
    }

    pub fn close(&mut self, out: &mut Outbox) {
        self.parents.drain(..).for_each(|it| out.push(Action::Close(it.stream)));
        self.places.dismiss_all(out);
    }

    /// Takes a parent's reply. There is none if its stream has failed or ended.
    pub fn hear(
        &mut self,
        stream: StreamId,
        reply: Option<Reply>,
        own: &ServerName,
        out: &mut Outbox,
    ) -> Result<(), End> {
        let Some(index) = self.parents.iter().position(|it| it.stream == stream) else {
            return Ok(());
        };
        let parent = self.parents.remove(index);
        let is_only_hope = parent.name == self.lead && self.parents().next().is_none();
        let reply = reply.filter(|_| !parent.is_granted);
        if !matches!(reply, Some(Reply::Granted { .. })) {
            out.push(Action::Close(stream));
        }
        match reply {
            Some(Reply::Granted { depth }) => self.accept(index, parent, depth, out),
            Some(Reply::Referred(mut relays)) if !relays.is_empty() => {
                relays.retain(|name| name != own && self.parents.iter().all(|it| it.name != *name));
                relays.shuffle(&mut out.random);
                relays.truncate(TRIED_RELAYS);
                self.referrals = self.referrals.saturating_add(1);
                if self.referrals <= PARENTS as u8 * MAX_DEPTH {
                    self.relays.drain(..self.relays.len().saturating_sub(TRIED_RELAYS));
                    self.relays.extend(relays);
                }
            }
            Some(Reply::Elsewhere(other)) if is_only_hope => return Err(End::Elsewhere(other)),
            _ if is_only_hope && parent.last.is_none() => return Err(End::Unreachable),
            _ => {}
        }
        Ok(())
    }

    fn accept(&mut self, index: usize, parent: Parent, depth: u8, out: &mut Outbox) {
        let has_other = self.parents().next().is_some();
        if parent.name == self.lead {
            self.parents.drain(..).for_each(|it| out.push(Action::Close(it.stream)));
            self.depth = 1;
        } else if depth >= self.depth && has_other && !self.places.is_empty() {
            return out.push(Action::Close(parent.stream));
        } else if depth >= self.depth || !has_other {
            if depth >= self.depth {
                self.places.dismiss_all(out);
            }
            self.depth = depth.saturating_add(1);
        }
        let parent = Parent { is_granted: true, level_at: out.now, ..parent };
        self.parents.insert(index.min(self.parents.len()), parent);
        // What has changed since the request has not reached this parent.
        self.is_urgent |= !self.wishes.bases.is_empty();
    }

    /// Returns whether the batch is new. A parent that leaves one out is dropped, if there is another.
    pub fn take(
        &mut self,
        stream: StreamId,
        batch: &Arc<Batch>,
        timers: &RoundTimers,
        out: &mut Outbox,
    ) -> bool {
        let has_other = self.parents.iter().any(|it| it.stream != stream && it.last.is_some());
        let Some(parent) = self.parents.iter_mut().find(|it| it.stream == stream) else {
            return false;
        };
        let last = parent.last.replace(batch.number);
        if has_other && last.is_some_and(|it| batch.number.saturating_sub(it) > 1) {
            self.drop_parents(|it| it.stream == stream, out);
            return false;
        } else if batch.number < self.next_number {
            let arrival = self.places.arrival_of(batch.number);
            parent.level_at = parent.level_at.max(arrival.unwrap_or_default());
            return false;
        }
        self.places.has_changed |= self.heard_at.is_none();
        (parent.level_at, self.heard_at) = (out.now, Some(out.now));
        self.next_number = batch.number.saturating_add(1);
        self.places.pass_on(batch, timers, out);
        for round in batch.rounds() {
            self.reported_bases.retain(|it| !round.question.bases.contains(it));
            if self.asked != round.witnesses {
                self.asked = round.witnesses.clone();
            }
        }
        true
    }

    /// Drops parents that are behind, looks for new ones, and reports to them.
    pub fn act(
        &mut self,
        (own, served): (&Wishes, Option<&Base>),
        avoided: impl Fn() -> Vec<ServerName>,
        timers: &RoundTimers,
        out: &mut Outbox,
    ) {
        let (now, heard_at) = (out.now, self.heard_at.unwrap_or_default());
        self.drop_parents(|it| it.is_granted && heard_at.since(it.level_at) > timers.silence, out);
        self.places.drop_silent(timers, out);
        if self.places.has_changed {
            self.wishes = self.places.gather(Some(own));
            let bases = &mut self.wishes.bases;
            if self.heard_at.is_none() && bases.is_empty() {
                bases.extend(served.cloned());
            }
            let is_new =
                |name| !self.asked.contains(name) && !self.reported_witnesses.contains(name);
            self.is_urgent |=
                self.asked.len() < MAX_ASKED && self.wishes.witnesses.keys().any(is_new);
        }
        self.seek_parents(avoided, timers, out);
        let has_new_base =
            self.wishes.bases.iter().any(|it| !self.reported_bases.contains(&it.heads));
        let pause = match self.wishes.bases[..] {
            _ if self.is_urgent || has_new_base => timers.urgent_report,
            [] => timers.report,
            _ => timers.repeated_report,
        };
        if now.since(self.reported_at) >= pause && self.parents().next().is_some() {
            for (index, parent) in self.parents().enumerate() {
                let request =
                    Request::Report { lead: self.lead.clone(), report: self.report_to(index) };
                out.push(Action::Report(parent.clone(), request));
            }
            self.note_report(now);
        }
    }

    fn note_report(&mut self, now: Time) {
        self.reported_bases = self.wishes.bases.iter().map(|it| it.heads.clone()).collect();
        self.reported_witnesses = self.wishes.witnesses.keys().cloned().collect();
        (self.is_urgent, self.reported_at) = (false, now);
    }

    fn drop_parents(&mut self, is_bad: impl Fn(&Parent) -> bool, out: &mut Outbox) {
        for parent in self.parents.extract_if(.., |it| is_bad(it)) {
            self.relays.retain(|it| *it != parent.name);
            out.push(Action::Close(parent.stream));
        }
    }

    fn seek_parents(
        &mut self,
        avoided: impl Fn() -> Vec<ServerName>,
        timers: &RoundTimers,
        out: &mut Outbox,
    ) {
        while self.parents.len() < PARENTS && self.parents.iter().all(|it| it.name != self.lead) {
            let name = match self.relays.pop() {
                Some(relay) if self.parents.iter().any(|it| it.name == relay) => continue,
                Some(relay) => relay,
                None if out.now < self.search_at => return,
                None => {
                    if out.now.since(self.search_at) > self.search.longest_pause_after(u32::MAX) {
                        self.search.reset();
                    }
                    (self.search_at, self.referrals) =
                        (out.now + self.search.fail(&mut out.random), 0);
                    self.lead.clone()
                }
            };
            let (stream, report) = (out.new_stream(), self.report_to(self.parents.len()));
            let request = Request::Follow { lead: self.lead.clone(), avoided: avoided(), report };
            let patience = match name == self.lead {
                true => timers.lease,
                false => timers.lease.min(timers.opening * self.search.failures().max(1)),
            };
            out.push(Action::Follow(stream, name.clone(), request, patience));
            if self.parents.is_empty() {
                self.note_report(out.now);
            }
            let (is_granted, last, level_at) = (false, None, out.now);
            self.parents.push(Parent { stream, name, is_granted, last, level_at });
        }
    }

    fn report_to(&self, parent: usize) -> Report {
        let followers = if parent == 0 { self.places.followers().saturating_add(1) } else { 0 };
        let Wishes { witnesses, bases } = self.wishes.clone();
        Report { followers, witnesses, bases }
    }
}
