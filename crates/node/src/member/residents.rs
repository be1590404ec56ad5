//! Asking residents, none of which is trusted or sure to answer.

use std::collections::{BTreeMap, HashMap, HashSet, VecDeque};
use std::fmt::Display;
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use roomstate_certificate::chunk::{self, Range};
use roomstate_certificate::{At, Hash, Invalid};
use roomstate_event::codec::Reader;
use roomstate_event::{EventId, Pdu, ServerName};
use roomstate_federation::{ClientError, Lane, Request, now};
use roomstate_protocol::Time;
use roomstate_protocol::feed::wire::ChunksRequest;
use serde::Serialize;
use tokio::sync::Notify;
use tokio::time::{sleep, timeout};

use super::{Inner, Member, MemberError, TIMERS};
use crate::{blocking, room_path};

/// The most residents that one request is put to.
const MOST_ASKED: usize = 8;
const MOST_BLANK_ENTRIES: usize = 1 << 16;
/// How many unusable signatures are remembered.
const MOST_UNUSABLE: usize = 128;

/// The residents that a member can turn to.
#[derive(Default)]
pub(super) struct Contacts {
    /// The most promising first.
    pub residents: Vec<ServerName>,
    pub feeder: Option<ServerName>,
    /// The feeder, if it has shown that it may read the room.
    pub proven_feeder: Option<ServerName>,
    /// The witnesses that last saved one of our events.
    pub recipients: Vec<ServerName>,
    /// The resident that answered last. Its connection is open.
    pub helper: Option<ServerName>,
    /// The witnesses that were the first to agree on the last question about ancestry.
    pub prompt_witnesses: Vec<ServerName>,
    /// When each of the room's notaries last showed that it has its key.
    pub proven_notaries: HashMap<ServerName, Time>,
    /// When each witness may next be offered the bans that it lacks.
    pub next_offers: HashMap<ServerName, Time>,
    /// When one of our users last asked to send an event, or to join again.
    pub user_asked_at: Option<Time>,
    /// Whether two notaries have answered a question differently, since this was last looked at.
    pub have_notaries_differed: bool,
    /// Whether a feeder has said, since the last update, that too few of our witnesses are in the room.
    pub lacks_witnesses: bool,
    /// Whether a feeder has asked for its feed to be closed when the room is quiet.
    pub is_asked_to_rest: bool,
    /// The residents and witnesses that do not know checked moves, each with when it last said so.
    outdated: BTreeMap<ServerName, Time>,
    /// Rung when no resident has answered a removed member.
    pub unanswered: Arc<Notify>,
    /// Feeders, each with a witness whose signature it has sent and we could not use, newest first.
    /// Either of the two may be to blame, so it counts for that feeder alone.
    unusable: VecDeque<(ServerName, ServerName)>,
}

/// Why a resident's answer is of no use.
pub(super) struct Miss(pub String);

/// A proven range of a state.
pub struct Chunk {
    /// The state events in the range.
    pub events: Vec<Pdu>,
    /// The proof that they are all of the range.
    pub proof: Vec<u8>,
}

impl<E: Display> From<E> for Miss {
    fn from(error: E) -> Self {
        Self(error.to_string())
    }
}

impl Contacts {
    pub fn new(residents: Vec<ServerName>) -> Self {
        Self { residents, ..Self::default() }
    }

    /// Notes that a feeder has sent a witness's signature that does not count here.
    pub fn note_unusable(&mut self, feeder: &ServerName, witness: ServerName) {
        self.unusable.truncate(MOST_UNUSABLE - 1);
        self.unusable.push_front((feeder.clone(), witness));
    }

    /// Those of the witnesses that a feeder should ask. If too few are left, all get another try.
    pub fn usable(
        &mut self,
        feeder: &ServerName,
        witnesses: Vec<ServerName>,
        threshold: usize,
    ) -> Vec<ServerName> {
        let mut usable = witnesses.clone();
        usable.retain(|it| !self.unusable.contains(&(feeder.clone(), it.clone())));
        if usable.iter().filter(|it| *it != feeder).count() >= threshold {
            return usable;
        }
        self.unusable.retain(|(it, _)| it != feeder);
        witnesses
    }

    /// Whom to ask, in order. Those that are `doubted` come last.
    pub fn in_order(&self, doubted: &[ServerName]) -> Vec<ServerName> {
        let mut names = Vec::new();
        for name in self.helper.iter().chain(&self.feeder).chain(&self.residents) {
            names.extend((!names.contains(name)).then(|| name.clone()));
        }
        names.sort_by_key(|name| doubted.contains(name));
        names.truncate(MOST_ASKED);
        names
    }

    /// Whom to ask for marks. The feeder has resolved the heads, and its other members want the same.
    pub fn feeder_first(&self) -> Vec<ServerName> {
        let mut names = self.in_order(self.helper.as_slice());
        names.sort_by_key(|name| Some(name) != self.proven_feeder.as_ref());
        names
    }

    /// Notes whether a server has answered as one does that does not know checked moves.
    pub fn note_version<T>(&mut self, server: &ServerName, answer: &Result<T, ClientError>) {
        self.outdated.retain(|_, at| now().since(*at) < 2 * TIMERS.feed.member_clocks);
        match answer {
            Err(ClientError::Refused(it)) if it.errcode == "M_UNRECOGNIZED" => {
                self.outdated.insert(server.clone(), now().time);
            }
            Ok(_) | Err(ClientError::Refused(_)) => _ = self.outdated.remove(server),
            Err(_) => {}
        }
    }

    /// The servers that have lately done so.
    pub fn outdated(&self) -> impl Iterator<Item = &ServerName> {
        let is_recent = |at: Time| now().since(at) < 2 * TIMERS.feed.member_clocks;
        self.outdated.iter().filter(move |it| is_recent(*it.1)).map(|it| it.0)
    }
}

impl Inner {
    /// A request to one of the endpoints for members.
    pub(super) fn post(
        &self,
        server: &ServerName,
        endpoint: &str,
        body: &impl Serialize,
    ) -> Request {
        let path = room_path(self.create.room_id(), endpoint);
        // The join has left connections open in its lane, and QUIC opens others a round trip sooner.
        self.services.client.post(server, path).json(body).lane(Lane::Join)
    }

    /// The witnesses of this membership.
    pub fn witnesses(&self) -> impl Iterator<Item = ServerName> {
        self.policy.witnesses().iter().cloned()
    }

    /// These residents, and then the witnesses. One hostile contact may have named all the others.
    pub(super) fn before_witnesses(&self, mut residents: Vec<ServerName>) -> Vec<ServerName> {
        for witness in self.witnesses() {
            residents.extend((!residents.contains(&witness)).then_some(witness));
        }
        residents
    }

    /// The first good answer, and who gave it. The next resident is asked when one has failed or
    /// is slow.
    pub(super) async fn ask_residents<T, F: Future<Output = Result<T, Miss>>>(
        &self,
        doubted: &[ServerName],
        ask: impl Fn(ServerName) -> F,
    ) -> Result<(ServerName, T), MemberError> {
        let residents = self.before_witnesses(self.contacts.lock().in_order(doubted));
        let (name, answer) = self.ask_in_order(residents, TIMERS.feed.member_hedge, ask).await?;
        self.contacts.lock().helper = Some(name.clone());
        Ok((name, answer))
    }

    /// The same among these residents, each of which is slow once it has taken `hedge`.
    pub(super) async fn ask_in_order<T, F: Future<Output = Result<T, Miss>>>(
        &self,
        mut untried: Vec<ServerName>,
        hedge: Duration,
        ask: impl Fn(ServerName) -> F,
    ) -> Result<(ServerName, T), MemberError> {
        untried.retain(|name| !self.services.convictions.is_convicted(name));
        let (mut untried, mut asked) = (untried.into_iter(), FuturesUnordered::new());
        let mut failure = "no resident has answered".to_owned();
        let asking = async {
            loop {
                if let Some(name) = untried.next() {
                    let answering = ask(name.clone());
                    asked.push(async move { (name, answering.await) });
                }
                tokio::select! {
                    answered = asked.next() => match answered? {
                        (name, Ok(answer)) => return Some((name, answer)),
                        (name, Err(Miss(reason))) => failure = format!("{name} has failed: {reason}"),
                    },
                    () = sleep(hedge), if untried.len() > 0 => {}
                }
            }
        };
        let answered = timeout(TIMERS.feed.member_patience, asking).await.ok().flatten();
        if answered.is_none() && self.view.borrow().progress.last_readable.is_some() {
            self.contacts.lock().unanswered.notify_one();
        }
        answered.ok_or(MemberError::Unanswered(failure))
    }
}

impl Member {
    /// What [`chunks`](Self::chunks) gives, always from a resident.
    pub(super) async fn fetch_chunks(
        &self,
        at: &At,
        state_hash: Hash,
        ranges: &[Range],
    ) -> Result<Vec<Option<Chunk>>, MemberError> {
        let ask = |resident| self.chunks_from(resident, (at, state_hash), ranges);
        let chunks = self.ask_residents(&[], ask).await?.1;
        let mut chunks = self.with_content((at, state_hash), ranges, chunks).await?;
        // The resident may lack a redaction that we have, or ignore it.
        for Chunk { events, proof } in chunks.iter_mut().flatten() {
            let redacted = self.redactions_of(events.clone()).await?;
            let has_words = |it: &Pdu| it.is_whole() && redacted.contains_key(&it.id());
            if events.iter().any(has_words) {
                events.iter_mut().filter(|it| has_words(it)).for_each(|it| *it = it.redacted());
                *proof = chunk::repack(proof, events.clone()).map_err(MemberError::unanswered)?;
            }
        }
        Ok(chunks)
    }

    /// Whether the witnesses agree that a range is too large. They are asked if the size of the state does not
    /// explain that, since each such answer doubles the requests.
    async fn is_too_large(&self, at: &At, range: Range) -> Result<bool, MemberError> {
        let entries = self.view.borrow().progress.entries;
        if range.depth() >= MOST_HALVED || entries >> range.depth() >= FEWEST_TOO_LARGE {
            return Ok(range.depth() < MOST_HALVED);
        }
        let request = &ChunksRequest { at: at.clone().into(), ranges: vec![range.to_string()] };
        let ask = async |witness: ServerName| {
            let request = self.post(&witness, "chunks", request);
            let response = request.max_response_bytes(chunk::MAX_BYTES + 64).send().await?;
            match Reader::new(&response.bytes().await?).bytes()?.is_empty() {
                true => Ok(()),
                false => Err("it has that range in one piece".into()),
            }
        };
        let mut witnesses = Vec::from_iter(self.witnesses());
        for _ in 0..self.policy.threshold() {
            let asking = self.ask_in_order(witnesses.clone(), TIMERS.feed.member_hedge, ask);
            let (witness, ()) = asking.await?;
            witnesses.retain(|name| *name != witness);
        }
        Ok(true)
    }

    /// One resident's chunks, checked.
    async fn chunks_from(
        &self,
        resident: ServerName,
        (at, state_hash): (&At, Hash),
        ranges: &[Range],
    ) -> Result<Vec<Option<Chunk>>, Miss> {
        let ranges_as_text = ranges.iter().map(Range::to_string).collect();
        let request = ChunksRequest { at: at.clone().into(), ranges: ranges_as_text };
        let request = self.post(&resident, "chunks", &request);
        let bytes = request.max_response_bytes(chunk::MAX_BYTES + 64).send().await?.bytes().await?;
        let (mut input, mut chunks) = (Reader::new(&bytes), Vec::new());
        for range in ranges {
            let proof = input.bytes()?.to_vec();
            let is_halved = proof.is_empty() && Box::pin(self.is_too_large(at, *range)).await?;
            chunks.push(match is_halved {
                true => None,
                false => {
                    let events = chunk::check(&proof, &self.room, state_hash, *range)?;
                    Some(Chunk { events, proof })
                }
            });
        }
        Ok(chunks)
    }

    /// The chunks, with the content that our witnesses have of their redacted copies. The state
    /// hash cannot tell the two apart, so an entry stays blank only if as many witnesses as the
    /// threshold have it so, or no more of them answer.
    pub(super) async fn with_content(
        &self,
        state: (&At, Hash),
        ranges: &[Range],
        mut chunks: Vec<Option<Chunk>>,
    ) -> Result<Vec<Option<Chunk>>, MemberError> {
        for (range, chunk) in ranges.iter().zip(&mut chunks) {
            let Some(chunk) = chunk else { continue };
            let (mut blanks, mut witnesses) =
                (self.unexplained_blanks(&chunk.events).await?, Vec::from_iter(self.witnesses()));
            for _ in 0..self.policy.threshold() {
                let ask = |it| self.chunks_from(it, state, std::slice::from_ref(range));
                if !blanks.is_empty()
                    && let Ok((witness, mut theirs)) =
                        self.ask_in_order(witnesses.clone(), TIMERS.feed.member_hedge, ask).await
                {
                    witnesses.retain(|name| *name != witness);
                    let theirs = theirs.pop().flatten().map(|it| it.events).unwrap_or_default();
                    chunk.take_content(&mut blanks, theirs).map_err(MemberError::unanswered)?;
                } else {
                    break;
                }
            }
            self.blank_entries.lock().extend(blanks);
        }
        Ok(chunks)
    }

    /// The redacted copies that no redaction explains, and that witnesses were not lately asked for.
    async fn unexplained_blanks(&self, events: &[Pdu]) -> Result<HashSet<EventId>, MemberError> {
        let mut blanks = Vec::from_iter(events.iter().filter(|it| !it.is_whole()).cloned());
        blanks.retain(|event| !self.blank_entries.lock().contains(&event.id()));
        self.not_redacted(blanks).await
    }

    /// Those of the events that no obeyed redaction covers.
    pub(crate) async fn not_redacted(
        &self,
        blanks: Vec<Pdu>,
    ) -> Result<HashSet<EventId>, MemberError> {
        if blanks.is_empty() {
            return Ok(HashSet::new());
        }
        let member = self.clone();
        let sort = move || {
            let mut unexplained = HashSet::new();
            for event in blanks {
                unexplained.extend((!member.has_redacted(&event)?).then(|| event.id()));
            }
            std::io::Result::Ok(unexplained)
        };
        let sorted = blocking::spawn(sort).await.map_err(MemberError::unanswered)?;
        sorted.map_err(MemberError::unanswered)
    }
}

impl Chunk {
    /// Takes those of the `blanks` that are whole among another copy's `events`.
    fn take_content(
        &mut self,
        blanks: &mut HashSet<EventId>,
        events: Vec<Pdu>,
    ) -> Result<(), Invalid> {
        let before = blanks.len();
        for (own, other) in self.events.iter_mut().zip(events) {
            if other.is_whole() && other.id() == own.id() && blanks.remove(&own.id()) {
                *own = other;
            }
        }
        if blanks.len() < before {
            self.proof = chunk::repack(&self.proof, self.events.clone())?;
        }
        Ok(())
    }
}

/// The entries whose content the witnesses have lately not given.
#[derive(Default)]
pub(super) struct BlankEntries {
    ids: HashSet<EventId>,
    until: Time,
}

impl BlankEntries {
    fn contains(&self, id: &EventId) -> bool {
        now().time < self.until && self.ids.contains(id)
    }

    fn extend(&mut self, ids: HashSet<EventId>) {
        if now().time >= self.until || self.ids.len() > MOST_BLANK_ENTRIES {
            *self =
                Self { ids: HashSet::new(), until: now().time + *TIMERS.sync.whole_copies.end() };
        }
        self.ids.extend(ids);
    }
}

/// A resident that calls a range this narrow too large is lying.
const MOST_HALVED: usize = 32;
/// A range that should have fewer entries than this is too large only if they have over 16 KiB each.
const FEWEST_TOO_LARGE: u64 = chunk::MAX_BYTES as u64 >> 14;

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_feeder_is_not_told_of_a_witness_whose_signature_was_unusable_while_others_are_left() {
        let (mut contacts, all) = (Contacts::default(), ["a", "b", "c"].map(ServerName::from));
        let (feeder, other) = ("feeder".into(), "other".into());
        contacts.note_unusable(&feeder, all[0].clone());
        assert_eq!(contacts.usable(&feeder, all.to_vec(), 2), all[1..]);
        assert_eq!(contacts.usable(&other, all.to_vec(), 2), all);
        contacts.note_unusable(&feeder, all[1].clone());
        assert_eq!(contacts.usable(&feeder, all.to_vec(), 2), all);
    }
}
