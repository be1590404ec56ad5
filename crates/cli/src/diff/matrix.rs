//! Comparing with a server that speaks only Matrix, through `/state_ids`.
//!
//! It has no seals, so a difference does not pass to every descendant. The search starts where the
//! two differ, at a head, and goes back to an event that differs although its parents do not.

use std::collections::{HashMap, HashSet};
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use roomstate_certificate::At;
use roomstate_event::{EventId, Keys, json, server_of};
use roomstate_explain::SealPage;
use roomstate_federation::{Client, ClientError, ClientSettings, Lane, escape};
use roomstate_offline::Input;
use serde::Deserialize;
use serde_json::Value;
use tokio::runtime::Runtime;

use super::report::{Compared, DifferingEntry, Gap, Report, Side, Split};
use crate::files::read_signing_key;
use crate::source::{Holding, Source};

/// Each question makes the other server list a whole state.
const MAX_QUESTIONS: usize = 400;
const MAX_HEADS: usize = 20;
const MAX_USERS_TRIED: usize = 5;
const TIMEOUT: Duration = Duration::from_secs(300);
const MAX_REPLY_BYTES: usize = 1 << 30;

#[derive(clap::Args)]
#[group(id = "matrix")]
pub struct Args {
    /// The signing key of a server that is in the room, and whose key the other can fetch.
    #[arg(long, value_name = "FILE")]
    signing_key: Option<PathBuf>,
    /// That server's name [default: that of the other side, if it is a server].
    #[arg(long, value_name = "HOST:PORT")]
    name: Option<String>,
    /// Start from this event, and not from the forward extremities: a difference may have healed since.
    #[arg(long, value_name = "EVENT_ID")]
    at: Option<EventId>,
    /// Accept a self-signed certificate and a private address.
    // It reaches the servers of a trial. No gain was measured. It is off because anybody on the
    // path could then answer in the server's place. Use it only on one machine or a private
    // network. No journal entry weighs it; journal/diff.md has the command.
    #[arg(long)]
    trial: bool,
}

/// What the other server says of the state before an event.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Probe {
    Same,
    Differs,
    /// It lacks the event or its past, or has rejected it.
    Unknown,
}

struct Search {
    ours: Source,
    holding: Holding,
    theirs: String,
    client: Client,
    runtime: Runtime,
    probes: HashMap<EventId, Probe>,
}

/// Compares our side, which is `names[0]`, with the server `theirs`.
pub fn compare(args: &super::Args, names: [&str; 2], theirs: &str) -> Result<Report> {
    let mut search = Search::new(args, names[0], theirs)?;
    let mut sides = [Side::of(Input::label(names[0]), &search.holding), Side::unknown(names[1])];
    let mut starts = Vec::new();
    let heads = args.matrix.at.map_or_else(|| search.their_heads(), |at| Ok(vec![at]))?;
    for &head in &heads {
        match search.ours.answer(&head)? {
            Ok(_) => starts.push(head),
            Err(why) => sides[0].lacks = Some(Gap { events: None, first: head, why: Some(why) }),
        }
    }
    let shared = starts.iter().map(|id| search.position(id, search.holding.resolved));
    let floor = shared.collect::<Result<Vec<_>>>()?.into_iter().max().unwrap_or(0);
    if args.matrix.at.is_none() {
        starts.extend(search.ours.heads()?.into_iter().take(MAX_HEADS));
    }

    let mut lacked = search.first_of(&starts, Probe::Unknown, floor)?;
    starts.extend(lacked.map(|id| search.parents(&id)).transpose()?.into_iter().flatten());
    let split = search.first_of(&starts, Probe::Differs, 0)?;
    ensure!(
        sides[0].lacks.is_some() || search.probes.values().any(|probe| *probe != Probe::Unknown),
        "{theirs} has the state at none of the events that it was asked about"
    );
    // Where it has no state at a parent, it has taken another server's word and computed nothing.
    let gap = split.map(|id| search.parent_that_is(Probe::Unknown, &id)).transpose()?.flatten();
    lacked = gap.or(lacked);
    sides[1].lacks = lacked.map(|first| Gap { events: None, first, why: None });

    let mut report = Report::new(&search.holding.room_id, sides);
    if let Some(event_id) = split {
        report.set_entries(Compared::Before(event_id), search.differing(&event_id)?);
        if gap.is_none() {
            report.set_split(Split { event_id, answers: None, wrong: None });
        }
    } else if args.matrix.at.is_none()
        && let Some(event_id) = search.any_rejected(&heads)?
    {
        // No later state shows it yet, but a server builds only on what it has accepted.
        report.set_split(Split { event_id, answers: None, wrong: None });
    }
    if heads.is_empty() {
        report.set_heads_unknown();
    }
    report.set_missing_rows(0, super::missing_rows(&search.ours));
    report.set_stored_wrongly(0, super::stored_wrongly(&mut search.ours)?);
    report.states_compared =
        Some(search.probes.values().filter(|it| **it != Probe::Unknown).count());
    Ok(report.labelled((search.ours.assumes_anything(), search.ours.is_verified())))
}

impl Search {
    fn new(args: &super::Args, ours: &str, theirs: &str) -> Result<Self> {
        let Args { signing_key, name, trial, .. } = &args.matrix;
        let key_file =
            signing_key.as_ref().context("to ask over federation, give --signing-key")?;
        let mut ours = args.access.open(&[ours.into()], 0, None)?;
        let name = match (name, &ours) {
            (Some(name), _) => name.clone(),
            (None, Source::Server(api, room)) => api.overview(Some(room))?.name.into(),
            (None, Source::File(_)) => bail!("give the --name of the server whose key that is"),
        };
        let key = read_signing_key(key_file, Some(&name), &Keys::default())?;
        let (accept_self_signed, allow_private_addresses) = (*trial, *trial);
        let settings =
            ClientSettings { accept_self_signed, allow_private_addresses, ..Default::default() };
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        let client = runtime.block_on(async { Client::new(key, &settings) })?;
        let (holding, theirs) = (ours.holding()?, theirs.trim_end_matches('/').into());
        Ok(Self { ours, holding, theirs, client, runtime, probes: HashMap::new() })
    }

    /// If one of `starts` is `wanted`: an event that is too, while none of its parents is. The
    /// event at the position `floor` is likely not to be.
    fn first_of(
        &mut self,
        starts: &[EventId],
        wanted: Probe,
        floor: usize,
    ) -> Result<Option<EventId>> {
        let (mut found, mut high) = (None, self.holding.resolved);
        let mut next = self.any_that_is(wanted, starts.to_vec())?;
        while let Some(id) = next {
            // Any order with ancestors first will do for a guess, since the parents have the last word.
            high = self.position(&id, high)?;
            let (mut low, mut stride) = (if floor < high { floor } else { 0 }, 1);
            while low + 1 < high {
                let guess = high.saturating_sub(stride).max(low.midpoint(high));
                let id = self.ours.page(guess..guess + 1, false)?[0].0;
                match self.is(wanted, &id)? {
                    true => (high, stride) = (guess, 2 * stride),
                    false => low = guess,
                }
            }
            let id = self.ours.page(high..high + 1, false)?[0].0;
            (found, next) = (Some(id), self.parent_that_is(wanted, &id)?);
        }
        Ok(found)
    }

    fn parent_that_is(&mut self, wanted: Probe, id: &EventId) -> Result<Option<EventId>> {
        let parents = self.parents(id)?;
        self.any_that_is(wanted, parents)
    }

    /// Synapse has no state to tell at a rejected event, so that one's parents stand in for it.
    fn any_that_is(&mut self, wanted: Probe, mut ids: Vec<EventId>) -> Result<Option<EventId>> {
        let mut seen = HashSet::new();
        while let Some(id) = ids.pop() {
            if self.is(wanted, &id)? {
                return Ok(Some(id));
            }
            if self.probe(&id)? == Probe::Unknown && self.is_rejected(&id)? && seen.insert(id) {
                ids.extend(self.parents(&id)?);
            }
        }
        Ok(None)
    }

    fn is(&mut self, wanted: Probe, id: &EventId) -> Result<bool> {
        Ok(self.probe(id)? == wanted && !(wanted == Probe::Unknown && self.is_rejected(id)?))
    }

    fn any_rejected(&mut self, ids: &[EventId]) -> Result<Option<EventId>> {
        for id in ids {
            if self.is_rejected(id)? {
                return Ok(Some(*id));
            }
        }
        Ok(None)
    }

    fn is_rejected(&mut self, id: &EventId) -> Result<bool> {
        Ok(self.ours.answer(id)?.is_ok_and(|answer| answer.status == "rejected"))
    }

    fn probe(&mut self, id: &EventId) -> Result<Probe> {
        if let Some(&known) = self.probes.get(id) {
            return Ok(known);
        }
        ensure!(
            self.probes.len() < MAX_QUESTIONS,
            "no answer after {MAX_QUESTIONS} questions: try an earlier --at"
        );
        let probe = match self.their_state(id)? {
            None => Probe::Unknown,
            Some(theirs) if theirs == self.ours.state(Some(&At::Event(*id)))? => Probe::Same,
            Some(_) => Probe::Differs,
        };
        self.probes.insert(*id, probe);
        Ok(probe)
    }

    /// The entries in which the Matrix server's state at an event differs from ours. It sends only
    /// IDs, so an event that we lack has no key.
    fn differing(&mut self, id: &EventId) -> Result<Vec<DifferingEntry>> {
        let theirs = self.their_state(id)?.context("it no longer has the state")?;
        let states = [self.ours.state(Some(&At::Event(*id)))?, theirs];
        super::differing(&states, |_, ids| self.ours.keys(ids))
    }

    fn parents(&mut self, id: &EventId) -> Result<Vec<EventId>> {
        let event = self.ours.event(id, self.holding.version)?;
        let mut parents = event.context("an event has gone")?.prev_events().to_vec();
        // After a gap, our side has no state to compare at some of them.
        if self.ours.assumes_anything() {
            let mut have_states = self.ours.have_states(&parents)?.into_iter();
            parents.retain(|_| have_states.next() == Some(true));
        }
        Ok(parents)
    }

    /// Where our side has a resolved event, which is likely to be just below `end`.
    fn position(&mut self, id: &EventId, mut end: usize) -> Result<usize> {
        while end > 0 {
            let start = end.saturating_sub(SealPage::EVENTS);
            if let Some(at) = self.ours.page(start..end, false)?.iter().position(|it| it.0 == *id) {
                return Ok(start + at);
            }
            end = start;
        }
        bail!("the room has grown meanwhile: try again, or name an event with --at")
    }

    fn their_state(&self, id: &EventId) -> Result<Option<HashSet<EventId>>> {
        #[derive(Deserialize)]
        struct StateIds {
            pdu_ids: HashSet<EventId>,
        }
        let (room, id) = (escape(&self.holding.room_id), id.to_string());
        match self.ask::<StateIds>(format!("state_ids/{room}?event_id={}", escape(&id))) {
            Ok(state) => Ok(Some(state.pdu_ids)),
            Err(ClientError::Refused(error)) if error.status == 404 => Ok(None),
            Err(error) => Err(error).with_context(|| format!("cannot ask {}", self.theirs)),
        }
    }

    /// Matrix has no request for heads, but the template of a join has them as its parents. It
    /// changes nothing. A room that is not public gives one only for a user who is in it.
    fn their_heads(&mut self) -> Result<Vec<EventId>> {
        let heads = self.parents_for(&format!("@roomstate:{}", self.client.signing_key().server()));
        if !heads.is_empty() {
            return Ok(heads);
        }
        let mut heads = self.our_members()?.into_iter().map(|user| self.parents_for(&user));
        Ok(heads.find(|heads| !heads.is_empty()).unwrap_or_default())
    }

    /// Some joined users of the server in whose name we ask.
    fn our_members(&mut self) -> Result<Vec<String>> {
        let (state, mut members) = (Vec::from_iter(self.ours.state(None)?), Vec::new());
        for (id, key) in state.iter().zip(self.ours.keys(&state)?) {
            let Some((_, user)) = key.filter(|key| key.0 == "m.room.member") else { continue };
            if members.len() < MAX_USERS_TRIED
                && server_of(&user) == Some(self.client.signing_key().server())
                && let Some(event) = self.ours.event(id, self.holding.version)?
                && json::get(event.content(), "membership") == Some(r#""join""#)
            {
                members.push(user);
            }
        }
        Ok(members)
    }

    /// The parents that this user's join would get, or none if it is refused.
    fn parents_for(&self, user: &str) -> Vec<EventId> {
        let (room, version) = (escape(&self.holding.room_id), self.holding.version);
        let reply = self.ask::<Value>(format!("make_join/{room}/{}?ver={version}", escape(user)));
        let heads = reply.unwrap_or_default().pointer("/event/prev_events").cloned();
        let heads: Vec<_> =
            heads.and_then(|it| serde_json::from_value(it).ok()).unwrap_or_default();
        heads.into_iter().take(MAX_HEADS).collect()
    }

    fn ask<T: serde::de::DeserializeOwned>(&self, path: String) -> Result<T, ClientError> {
        let request = self.client.get(&self.theirs, format!("/_matrix/federation/v1/{path}"));
        let request = request.lane(Lane::Bulk).timeout(TIMEOUT).max_response_bytes(MAX_REPLY_BYTES);
        self.runtime.block_on(async { request.send().await?.json().await })
    }
}
