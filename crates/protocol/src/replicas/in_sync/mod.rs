//! Which replicas are in sync, so that a restart need not wait for one that is out.
//!
//! A disk says that a replica is [`Stage::Out`] only while it has every event whose acknowledgement
//! counted on that replica, and no further one can. An old disk may say so falsely. So a restart
//! believes it only if all the other disks say so, and those are more than may be lost at once.
//! The numbers are those of the rules in `docs/protocol/replicas.md`.

#[cfg(test)]
mod model;

use std::collections::BTreeMap;
use std::time::Duration;

use roomstate_event::ServerName;
use serde::{Deserialize, Serialize};

use crate::Time;

/// One server's part in taking a silent replica out, and in letting it back in.
///
/// The driver makes [`to_store`](Self::to_store) durable before it acts on the result of any call.
#[derive(Clone, Debug)]
pub struct InSync {
    replicas: BTreeMap<ServerName, Contact>,
    /// Whether enough replicas would be left for an acknowledgement.
    has_spare: bool,
    copies: usize,
    silence: Duration,
    absence: Option<Absence>,
    /// Goes up whenever earlier answers no longer justify a step.
    epoch: u64,
    is_ready: bool,
    has_heard_all: bool,
    /// Until when this server is sure not to have been fenced off.
    in_touch_until: Option<Time>,
    /// When the newest request was made that a replica has answered, unless they were given up since.
    last_contact: Option<Time>,
    /// When an answer has last ended a silence in which this server may have been out, until it has caught up.
    returned_at: Option<Time>,
    /// The same for a silence of so many that they may have acknowledged events among themselves.
    reunited_at: Option<Time>,
}

/// What a server does about the one replica that is silent.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Absence {
    /// That replica.
    pub replica: ServerName,
    /// How far it has got.
    pub stage: Stage,
}

/// The steps by which a replica goes out and comes back.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Stage {
    /// It stays fenced off until no other server can take it for out.
    Returning,
    /// It has been silent for too long, but still counts.
    Missed,
    /// No copy to it or from it counts.
    Fenced,
    /// All others have fenced it off, and have handed over since.
    Out,
}

/// What a server tells a replica, in each request for its rooms and in each answer.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct View {
    /// Whom it misses.
    pub absence: Option<Absence>,
    /// Whether it has all that its disk has ever had.
    pub is_ready: bool,
}

/// A request that is under way.
#[derive(Clone, Debug)]
pub struct Asked {
    /// What it says.
    pub view: View,
    at: Time,
    epoch: u64,
}

/// The order to take all that some replicas have, and then to ask each once more.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct HandOver {
    /// Those replicas.
    pub from: Vec<ServerName>,
    epoch: u64,
}

/// How sure a server is of who is in sync. Each copy carries its sender's.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Deserialize)]
pub enum Certainty {
    /// It has yet to hear its replicas, so its disk may have forgotten a fence.
    Started,
    /// It knows whom it has fenced off, but has been alone for long enough to be out itself.
    CutOff,
    /// It knows both.
    #[default]
    InTouch,
}

#[derive(Clone, Debug)]
struct Contact {
    /// Its last request or answer, or else our start.
    seen_at: Time,
    answer: Option<Answer>,
    /// When the newest request was made that it has answered, unless it was given up since.
    answered_at: Option<Time>,
}

#[derive(Clone, Debug)]
struct Answer {
    asked: Asked,
    run: u32,
    view: View,
}

impl InSync {
    /// Of a server that has just started. A replica is missed after so much `silence`.
    pub fn new(
        now: Time,
        replicas: &[ServerName],
        copies: usize,
        silence: Duration,
        stored: Option<Absence>,
    ) -> Self {
        let contact = |name: &ServerName| {
            (name.clone(), Contact { seen_at: now, answer: None, answered_at: None })
        };
        let mut new = Self {
            replicas: replicas.iter().map(contact).collect(),
            has_spare: (1..replicas.len()).contains(&copies),
            copies,
            silence,
            absence: stored,
            epoch: 0,
            is_ready: false,
            has_heard_all: false,
            in_touch_until: None,
            last_contact: None,
            returned_at: None,
            reunited_at: None,
        };
        if !new.has_spare {
            new.step_back(Stage::Returning);
        }
        new
    }

    /// What the disk must say.
    pub fn to_store(&self) -> Option<Absence> {
        self.absence.clone().filter(|it| it.stage != Stage::Missed)
    }

    /// Notes that the server has caught up in every room.
    pub fn note_ready(&mut self) {
        self.is_ready = true;
    }

    /// Rule 5: notes that the server has a known loss.
    pub fn note_loss(&mut self) {
        self.is_ready = false;
        self.step_back(Stage::Returning);
    }

    /// Notes that the operator has given up the replicas that do not answer.
    pub fn give_up(&mut self) {
        (self.has_heard_all, self.last_contact, self.returned_at) = (true, None, None);
        self.reunited_at = None;
        self.replicas.values_mut().for_each(|it| it.answered_at = None);
        self.absence.take_if(|it| it.stage == Stage::Returning);
    }

    /// Begins a request.
    pub fn ask(&self, now: Time) -> Asked {
        Asked { view: self.view(), at: now, epoch: self.epoch }
    }

    /// Takes a replica's request, and gives the answer.
    pub fn answer(&mut self, now: Time, name: &ServerName, theirs: &View) -> View {
        self.follow(now, name, theirs);
        self.view()
    }

    /// Takes the answer that a replica has given in that `run`.
    pub fn answered(&mut self, now: Time, name: &ServerName, asked: Asked, run: u32, view: View) {
        let Some(last) = self.replicas.get(name).map(|it| it.answer.clone()) else { return };
        // It may have come back with another disk.
        if last.as_ref().is_some_and(|it| it.run != run) && self.stage() == Some(Stage::Fenced) {
            self.epoch += 1;
        }
        if self.is_alone(now) {
            self.returned_at = Some(now);
        }
        if self.is_apart(now) && self.silent(now).any(|it| it == name) {
            self.reunited_at = Some(now);
        }
        self.last_contact = self.last_contact.max(Some(asked.at));
        let contact = self.replicas.entry(name.clone());
        contact.and_modify(|it| it.answered_at = it.answered_at.max(Some(asked.at)));
        self.follow(now, name, &view);
        let until = asked.at + self.silence;
        self.in_touch_until = self.in_touch_until.filter(|it| now < *it).map(|it| it.max(until));
        if last.is_none_or(|it| it.asked.at <= asked.at) {
            let answer = Some(Answer { asked, run, view });
            self.replicas.entry(name.clone()).and_modify(|it| it.answer = answer);
        }
        self.advance(now);
        let awaited = self.replicas.iter().filter(|it| Some(it.0) != self.excused());
        if let Some(at) = awaited.map(|it| Some(it.1.answer.as_ref()?.asked.at)).min().flatten() {
            self.has_heard_all = true;
            self.in_touch_until = self.in_touch_until.max(Some(at + self.silence));
        }
    }

    /// Rule 7: whether the others may have gone on without this server, which has not caught up since.
    pub fn may_be_out(&self, now: Time) -> bool {
        self.returned_at.is_some() || self.is_alone(now)
    }

    /// Rule 8: whether some replicas may have acknowledged events among themselves, which this server has not taken since.
    pub fn may_lack_events(&self, now: Time) -> bool {
        self.reunited_at.is_some() || self.is_apart(now)
    }

    /// The replicas that have stopped answering, and were not given up.
    pub fn silent(&self, now: Time) -> impl Iterator<Item = &ServerName> {
        let is_silent = move |at: Time| now >= at + self.silence;
        self.replicas
            .iter()
            .filter(move |it| it.1.answered_at.is_some_and(is_silent))
            .map(|it| it.0)
    }

    fn is_apart(&self, now: Time) -> bool {
        self.has_spare && self.silent(now).count() > self.copies
    }

    /// Whether it has to catch up for either, and has been answered again.
    pub fn has_returned(&self, now: Time) -> bool {
        self.returned_at.is_some() || self.reunited_at.is_some() && !self.is_apart(now)
    }

    /// Notes that it has all that was acknowledged before this time.
    pub fn note_caught_up(&mut self, as_of: Time) {
        self.returned_at.take_if(|it| *it <= as_of);
        self.reunited_at.take_if(|it| *it <= as_of);
    }

    /// How many replicas must hand over, for this server to have all that was acknowledged with `copies`.
    /// What it lacks is on more than that many others.
    pub fn needed_to_catch_up(&self, copies: usize) -> usize {
        if self.has_spare && self.last_contact.is_some() {
            self.replicas.len().saturating_sub(copies)
        } else {
            0
        }
    }

    /// That it calls another out proves nothing: the operator may have let that one back in elsewhere.
    fn is_alone(&self, now: Time) -> bool {
        self.has_spare && self.last_contact.is_some_and(|it| now >= it + self.silence)
    }

    /// Rule 2: what this server has to take before it may say that the fenced replica is out.
    pub fn hand_over(&self) -> Option<HandOver> {
        (self.stage() == Some(Stage::Fenced) && self.are_all_ready_at(Stage::Fenced)).then(|| {
            HandOver { from: self.others().map(|it| it.0.clone()).collect(), epoch: self.epoch }
        })
    }

    /// Notes that a hand-over is done.
    pub fn handed_over(&mut self, done: &HandOver) {
        if self.hand_over().as_ref() == Some(done) {
            self.set_stage(Stage::Out);
        }
    }

    /// Rule 3: the replica that a restart need not hear.
    pub fn excused(&self) -> Option<&ServerName> {
        let absence = self.absence.as_ref().filter(|it| it.stage == Stage::Out)?;
        let agrees = |it: &Answer| it.view.absence == self.absence;
        self.others().all(|(_, it)| it.is_some_and(agrees)).then_some(&absence.replica)
    }

    /// Rule 4: the replicas that have yet to let a returning one back in.
    pub fn awaited(&self) -> impl Iterator<Item = &ServerName> {
        let is_returning = self.stage() == Some(Stage::Returning);
        let is_old = |it: &Answer| it.asked.epoch != self.epoch;
        self.others().filter(move |(_, it)| is_returning && it.is_none_or(is_old)).map(|it| it.0)
    }

    /// Whether no copy to or from this replica counts.
    fn has_fenced_off(&self, name: &ServerName) -> bool {
        self.to_store().is_some_and(|it| it.replica == *name)
    }

    /// What a copy for this replica has to say, unless it would not count.
    pub fn certainty_for(&self, now: Time, name: &ServerName) -> Option<Certainty> {
        match self.in_touch_until {
            _ if self.has_fenced_off(name) => None,
            _ if !self.has_spare => Some(Certainty::InTouch),
            Some(until) if now < until => Some(Certainty::InTouch),
            _ if self.has_heard_all => Some(Certainty::CutOff),
            _ => Some(Certainty::Started),
        }
    }

    /// Rule 6: whether a replica's copy counts. It is asked once that copy is durable here.
    pub fn counts_copy(&self, now: Time, sender: &ServerName, theirs: Certainty) -> bool {
        self.certainty_for(now, sender).is_some_and(|ours| {
            [ours, theirs].contains(&Certainty::InTouch) || [ours, theirs] == [Certainty::CutOff; 2]
        })
    }

    fn view(&self) -> View {
        View { absence: self.absence.clone(), is_ready: self.is_ready }
    }

    fn stage(&self) -> Option<Stage> {
        self.absence.as_ref().map(|it| it.stage)
    }

    fn set_stage(&mut self, stage: Stage) {
        self.absence.iter_mut().for_each(|it| it.stage = stage);
    }

    /// How far another server has got with the replica that we miss.
    fn stage_in(&self, view: &View) -> Option<Stage> {
        let (ours, theirs) = self.absence.as_ref().zip(view.absence.as_ref())?;
        (ours.replica == theirs.replica).then_some(theirs.stage)
    }

    /// The replicas that are not missed, with their last answers.
    fn others(&self) -> impl Iterator<Item = (&ServerName, Option<&Answer>)> {
        let missed = self.absence.as_ref().map(|it| &it.replica);
        let others = self.replicas.iter().filter(move |it| Some(it.0) != missed);
        others.map(|(name, it)| (name, it.answer.as_ref()))
    }

    fn are_all_ready_at(&self, stage: Stage) -> bool {
        let is_there = |it: &Answer| {
            it.asked.epoch == self.epoch
                && it.view.is_ready
                && self.stage_in(&it.view) >= Some(stage)
        };
        self.is_ready && self.others().all(|(_, it)| it.is_some_and(is_there))
    }

    /// Rule 4. A replica never misses itself, so its own word lets it back in.
    fn follow(&mut self, now: Time, name: &ServerName, theirs: &View) {
        self.replicas.entry(name.clone()).and_modify(|it| it.seen_at = now);
        match self.stage_in(theirs) {
            _ if self.stage() == Some(Stage::Missed) => self.look_for_silence(now),
            None | Some(Stage::Returning) => self.step_back(Stage::Returning),
            Some(Stage::Missed) => self.step_back(Stage::Fenced),
            Some(Stage::Fenced | Stage::Out) => {}
        }
    }

    fn step_back(&mut self, stage: Stage) {
        if self.stage() >= Some(Stage::Fenced) {
            self.set_stage(stage);
            self.epoch += 1;
        }
    }

    /// Rule 1.
    fn advance(&mut self, now: Time) {
        if self.stage() < Some(Stage::Fenced) && self.awaited().next().is_none() {
            self.look_for_silence(now);
            if self.are_all_ready_at(Stage::Missed) {
                self.set_stage(Stage::Fenced);
            }
        }
    }

    /// Two silent replicas could be acknowledging events between them, so then neither is missed.
    fn look_for_silence(&mut self, now: Time) {
        let mut silent = self.replicas.iter().filter(|it| now.since(it.1.seen_at) >= self.silence);
        let only =
            silent.next().filter(|_| silent.next().is_none() && self.has_spare && self.is_ready);
        self.absence = only.map(|it| Absence { replica: it.0.clone(), stage: Stage::Missed });
    }
}
