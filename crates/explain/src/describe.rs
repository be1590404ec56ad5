//! From the room's own numbers to an [`Explanation`].

use std::collections::{BTreeMap, BTreeSet};

use roomstate_event::EventId;
use roomstate_resolve::{self as resolve, Event, Rank, World, trace_verdict};
use roomstate_room::{Footing, RoomView};
use roomstate_rules::{Key, sender_power};

use crate::contest::{Fate, Selection, Shown};
use crate::excerpt::predecessor;
use crate::lineage::first_to_forbid;
use crate::question::Subject;
use crate::replay::Replay;
use crate::rollback::RolledBackKey;
use crate::sentences;
use crate::summary::{summarise, to_summarise};
use crate::{
    Against, Candidate, Check, Contest, Entry, EventSummary, ExplainError, Explanation, Loss,
    Merge, Phase, Read, Rollback, Source, Step,
};

/// How many candidates are listed for each key, unless only one key was asked about.
const FEW_CANDIDATES: usize = 6;

/// Writes one explanation, and keeps track of the events that it names.
pub struct ExplanationWriter<'a, R> {
    room: &'a mut R,
    subject: &'a Subject,
    named: BTreeSet<Event>,
}

impl<'a, R: RoomView> ExplanationWriter<'a, R> {
    pub fn new(room: &'a mut R, subject: &'a Subject) -> Self {
        Self { room, subject, named: subject.parents.iter().copied().collect() }
    }

    pub fn explanation(
        mut self,
        merge: Option<&(Replay, Selection)>,
        (entry, lost): (Option<Event>, Option<Loss>),
    ) -> Result<Explanation, ExplainError> {
        let Subject { question, event, .. } = self.subject;
        let before = event.map(|event| self.room.hash_before(event)).transpose()?;
        let is_accepted = event.map(|event| self.room.events().verdict(event).is_ok());
        let verdict = is_accepted.map(|it| if it { "accepted" } else { "rejected" }.to_owned());
        let mut places = event.iter().chain(&self.subject.parents);
        let is_assumed = places.any(|&it| self.room.footing(it) != Footing::Resolved);
        let checks = event.map(|event| self.checks(event)).unwrap_or_default();
        let shown = merge.map_or(&[][..], |(_, selection)| &selection.shown);
        let contradicts_store = event.is_some_and(|event| self.contradicts(event, &checks, shown));
        let of_loss = lost.iter().flat_map(|loss| [loss.event_id, loss.at]);
        self.named.extend(of_loss.filter_map(|id| self.room.states().find(&id)));
        Ok(Explanation {
            event_id: event.map(|event| self.name(event)),
            heads: event.is_none().then(|| question.at.events().into()),
            waiting: None,
            unmerged: None,
            status: if is_assumed { Some("assumed".into()) } else { verdict.clone() },
            verdict: verdict.filter(|_| is_assumed),
            after_gap: event.is_some_and(|event| self.room.footing(event) == Footing::AfterGap),
            state_hash: before.map(|(hash, _)| hash.to_string()),
            entries: before.map(|(_, entries)| entries),
            checks,
            merge: merge.map(|(replay, selection)| self.merge(replay, selection)).transpose()?,
            entry: question.key.clone().map(|(event_type, state_key)| Entry {
                event_type,
                state_key,
                event_id: entry.map(|it| self.name(it)),
                lost,
            }),
            contradicts_store,
            events: self.summaries()?,
        })
    }

    fn checks(&mut self, event: Event) -> Vec<Check> {
        let history = self.room.states();
        let (auth_fields, auth) = (history.auth_fields_at(event), history.auth_of(event).to_vec());
        let before = history.snapshot(history.before(event));
        let Ok(mut checks) = trace_verdict(history, &auth_fields, &auth, before);
        // The first check is given all that the event cites, and so looks nothing up.
        checks[0].reads.extend(auth.iter().filter_map(|&cited| {
            let key = history.key_at(cited)?;
            Some(resolve::Read { key, entry: Some(cited), in_auth_events: true })
        }));
        self.named.extend(auth);
        let checks = checks.iter().zip([Against::Citations, Against::AuthEvents, Against::State]);
        let describe = |(check, against): (&resolve::Check, _)| Check {
            against,
            failed: check.verdict.err().map(Into::into),
            read: check.reads.iter().map(|read| self.read(event, read)).collect(),
        };
        checks.map(describe).collect()
    }

    fn contradicts(&mut self, event: Event, checks: &[Check], shown: &[Shown]) -> bool {
        // A redacted copy that is assumed to do has the verdict that the whole event had.
        let is_own_verdict = self.room.footing(event) == Footing::Resolved;
        let (history, passes) = (self.room.states(), checks.iter().all(|it| it.failed.is_none()));
        let before = history.snapshot(history.before(event));
        (is_own_verdict && history.verdict(event).is_ok() != passes)
            || shown.iter().any(|it| history.get(before, it.key) != it.winner)
    }

    fn merge(&mut self, replay: &Replay, selection: &Selection) -> Result<Merge, ExplainError> {
        let Subject { question, parents, .. } = self.subject;
        let keys = selection.shown.iter().map(|shown| self.contest(replay, shown));
        let keys = keys.collect::<Result<Vec<_>, _>>()?;
        let order = match question.key {
            Some(_) => steps_behind(replay, &keys),
            None => (0..replay.turns.len().min(question.limit)).collect(),
        };
        Ok(Merge {
            algorithm: if self.room.events().version().state_resolution_v2_1() {
                "v2.1"
            } else {
                "v2"
            }
            .into(),
            parents: parents.iter().map(|&parent| self.name(parent)).collect(),
            contested: selection.contested,
            replayed: replay.turns.len(),
            power_phase: selection.power_phase,
            refused: selection.refused,
            resets: selection.resets,
            keys,
            order: order.into_iter().map(|place| self.step(replay, place)).collect(),
        })
    }

    fn contest(&mut self, replay: &Replay, shown: &Shown) -> Result<Contest, ExplainError> {
        let &Shown { key, winner, rollback } = shown;
        let Subject { question, parents, .. } = self.subject;
        let mut held = Vec::new();
        for &parent in parents {
            let parent = replay.excerpt.parent(self.room.states().after(parent))?;
            held.push(replay.excerpt.get(parent, key)?);
        }
        let agreed = winner.is_some() && held.iter().all(|&entry| entry == winner);

        let limit = if question.key.is_some() { question.limit } else { FEW_CANDIDATES };
        let mut places: BTreeSet<_> = replay.candidates(key).rev().take(limit).collect();
        places.extend(held.iter().chain([&winner]).filter_map(|&entry| replay.place(entry?)));
        let candidates =
            places.into_iter().map(|place| self.candidate(replay, place, winner, agreed));
        let candidates = candidates.collect::<Result<Vec<_>, _>>()?;

        let (event_type, state_key) = self.spell(key);
        Ok(Contest {
            event_type,
            state_key,
            winner: winner.map(|event| self.name(event)),
            rollback: rollback.map(|it| self.rollback(replay, it, winner)).transpose()?,
            held: held.into_iter().map(|entry| entry.map(|event| self.name(event))).collect(),
            more_candidates: replay.candidates(key).count() - candidates.len(),
            candidates,
        })
    }

    fn candidate(
        &mut self,
        replay: &Replay,
        place: usize,
        winner: Option<Event>,
        agreed: bool,
    ) -> Result<Candidate, ExplainError> {
        let (turn, fate) = (&replay.turns[place], Fate::of(replay, place, winner, agreed)?);
        let describe = |read: &resolve::Read| {
            let has_passed = |&at: &usize| at < place && replay.turns[at].check.verdict.is_ok();
            let described = self.read(turn.event, read);
            match read.entry.and_then(|entry| replay.place(entry)).filter(has_passed) {
                Some(at) => Read { from: Source::Replay, place: Some(at + 1), ..described },
                None => described,
            }
        };
        let read = turn.check.reads.iter().map(describe).collect();
        let Fate { outcome, tie_break, why } = fate;
        Ok(Candidate { step: self.step(replay, place), outcome, tie_break, why, read })
    }

    fn rollback(
        &mut self,
        replay: &Replay,
        rollback: RolledBackKey,
        winner: Option<Event>,
    ) -> Result<Rollback, ExplainError> {
        let undone = rollback.undone(replay, winner);
        let by = rollback.overruled_by.map(|it| first_to_forbid(self.room, it, undone.lost));
        Ok(Rollback {
            kind: rollback.kind(),
            lost: self.name(undone.lost),
            by: by.map(|it| self.name(it)),
            why: sentences::why_undone(self.room, undone)?,
        })
    }

    fn step(&mut self, replay: &Replay, place: usize) -> Step {
        let turn = &replay.turns[place];
        let (phase, rank) = match &turn.rank {
            Rank::Power { sender, .. } => (Phase::Power, sender.clamped()),
            Rank::Mainline(position) => (Phase::Mainline, (*position).into()),
        };
        let failed = turn.check.verdict.err().map(Into::into);
        Step { place: place + 1, event_id: self.name(turn.event), phase, rank, failed }
    }

    /// What the rules read when they checked `event`.
    fn read(&mut self, event: Event, read: &resolve::Read) -> Read {
        let history = &*self.room.states();
        // The create event is the room's first.
        let mut state = |key| match key {
            Key::CREATE => Some(history.auth_fields_at(Event::from_index(0))),
            _ => read.entry.map(|levels| history.auth_fields_at(levels)),
        };
        let sender_power = (read.key == Key::POWER_LEVELS).then(|| {
            sender_power(history.version(), &history.auth_fields_at(event), &mut state).clamped()
        });
        let (event_type, state_key) = self.spell(read.key);
        let from = if read.in_auth_events { Source::AuthEvents } else { Source::State };
        let event_id = read.entry.map(|entry| self.name(entry));
        Read { event_type, state_key, event_id, from, place: None, sender_power }
    }

    fn spell(&mut self, key: Key) -> (String, String) {
        let (event_type, state_key) = self.room.states().names().name(key);
        (event_type.into(), state_key.into())
    }

    fn name(&mut self, event: Event) -> EventId {
        self.named.insert(event);
        self.room.states().id(event)
    }

    fn summaries(self) -> Result<BTreeMap<EventId, EventSummary>, ExplainError> {
        let (room, mut summaries) = (self.room, BTreeMap::new());
        for event in self.named {
            let pdu = to_summarise(room, event)?;
            let is_levels = room.events().key_at(event) == Some(Key::POWER_LEVELS);
            let levels = predecessor(room.events(), event).filter(|_| is_levels);
            let levels = levels.map(|it| room.pdu(it)).transpose()?;
            let summary = EventSummary {
                event_type: pdu.event_type().into(),
                state_key: pdu.state_key().map(Into::into),
                sender: pdu.sender().into(),
                origin_server_ts: pdu.origin_server_ts(),
                accepted: room.events().verdict(event).is_ok(),
                summary: summarise(&pdu, levels.as_ref()),
            };
            summaries.insert(pdu.id(), summary);
        }
        Ok(summaries)
    }
}

/// The places of some keys' candidates, and of the replayed events that those read.
fn steps_behind(replay: &Replay, keys: &[Contest]) -> BTreeSet<usize> {
    let own = keys.iter().flat_map(|contest| &contest.candidates).map(|it| it.step.place - 1);
    let read = own.clone().flat_map(|place| &replay.turns[place].check.reads);
    own.chain(read.filter_map(|read| replay.place(read.entry?))).collect()
}
