//! The states that a member answers for, each with a certificate.
//!
//! A member signs these certificates as their sender, which vouches for nothing. What stands behind
//! them is its witnesses' signatures.

use std::collections::{HashMap, VecDeque};
use std::io;
use std::time::Duration;

use futures::StreamExt;
use roomstate_certificate::frame::SealedEvent;
use roomstate_certificate::steps::{self, Anchor, Draft, Plan, Transcript};
use roomstate_certificate::{At, Checkpoint, Claim, Finding, Hash, Kind, Record, Statement};
use roomstate_event::{EventId, Pdu, ServerName, base64};
use roomstate_federation::{ClientError, now};
use roomstate_protocol::feed::Hold;
use roomstate_protocol::feed::wire::MAX_CHUNKS;
use roomstate_protocol::join::ChosenBy;
use roomstate_protocol::witness::{MAX_REPLY_BYTES, read_testimonies};
use roomstate_store::Database;
use tokio::time::timeout;

use super::paging::Wanted;
use super::progress::{ANCHORS, ids_of};
use super::residents::Miss;
use super::{Ending, Inner, Member, MemberError, TIMERS, View, entries};
use crate::witness::Inquiry;

/// A state with its certificate.
pub struct Proven {
    /// The state, and where it is.
    pub finding: Finding,
    /// The event's seal, for the state at an event.
    pub seal: Option<Hash>,
    /// The certificate, encoded.
    pub certificate: Vec<u8>,
    /// The seals that the certificate starts from, if no witness has signed any.
    pub checkpoint: Option<Checkpoint>,
    /// How long ago the witnesses last found that the anchor lacked nothing, if that is known.
    pub age: Option<Duration>,
    /// Who has chosen those witnesses.
    pub chosen_by: ChosenBy,
}

/// An anchor, and the records on the way from it down to an event, that event's own last.
type Way = (Anchor, Vec<Record>);

impl Member {
    /// The current state, which is the state after the heads of the feed.
    pub async fn current(&self) -> Result<Proven, MemberError> {
        let view = self.current_view().await?;
        let certificate = view.progress.certificate.as_deref().and_then(base64::decode);
        let age = self.recency(&view).age(now().time).longest();
        Ok(Proven { age: known(age), ..self.read_certificate(certificate.unwrap_or_default())? })
    }

    /// The state before an event, or after some heads.
    pub async fn state_at(&self, at: &At) -> Result<Proven, MemberError> {
        if let Some(ending @ (Ending::Refuted | Ending::Lost)) = &self.ending() {
            return Err(ending.into());
        }
        let At::Event(id) = at else {
            let is_current =
                |view: &View| view.progress.at() == *at && view.progress.certificate.is_some();
            if is_current(&self.view.borrow())
                && let Some(current) = self.current().await.ok().filter(|it| it.finding.at == *at)
            {
                return Ok(current);
            }
            return self.certify(Kind::Witnesses, at, (self.ask_witnesses(at).await?, Vec::new()));
        };
        let (id, is_outgoing) = (*id, self.view.borrow().outgoing(id).is_some());
        let (record, way) =
            self.read(move |member, database, _| way_to(member, database, &id)).await?;
        if let Some(way) = way {
            return self.certify(Kind::Witnesses, at, way);
        }
        match (self.ask_witnesses(at).await, record) {
            (Ok(anchor), Some(record)) => self.certify(Kind::Witnesses, at, (anchor, vec![record])),
            (Ok(anchor), None) => {
                let record = match id == self.join() {
                    true => self.record_of_own(&anchor, id).await?,
                    false => self.fetch_event(&anchor).await?.record,
                };
                self.certify(Kind::Witnesses, at, (anchor, vec![record]))
            }
            // It came in a page, so its seal is proven, but only to this server.
            (Err(_), Some(record)) => {
                let anchor = Anchor { claim: Claim::Seal(record.link()), signatures: Vec::new() };
                self.certify(Kind::Checkpoint, at, (anchor, vec![record]))
            }
            (Err(_), None) if is_outgoing => {
                Err(MemberError::unanswered("that event has not reached the witnesses yet"))
            }
            (Err(error), None) => Err(error),
        }
    }

    /// An event of the room, from the timeline or else from a resident.
    pub async fn event(&self, id: EventId) -> Result<SealedEvent, MemberError> {
        match self.read(move |member, database, _| entries::entry_of(member, database, &id)).await?
        {
            Some((_, entry)) => Ok(entry.event),
            None => self.fetch_event(&self.ask_witnesses(&At::Event(id)).await?).await,
        }
    }

    /// The events of some entries of the current state, as far as it has them.
    pub async fn entries(&self, keys: &[(&str, &str)]) -> Result<Vec<Pdu>, MemberError> {
        let progress = self.view.borrow().progress.clone();
        let keys = Vec::from_iter(keys.iter().map(|&(kind, key)| (kind.into(), key.into())));
        let (at, state_hash, mut entries) =
            (progress.at(), progress.parsed_state_hash()?, Vec::new());
        for keys in keys.chunks(MAX_CHUNKS) {
            entries.extend(self.fetch_entries(&at, state_hash, keys).await?);
        }
        Ok(entries)
    }

    /// The same, with the events of the outbox in place of those that they replace.
    pub async fn entries_with_own(&self, keys: &[(&str, &str)]) -> Result<Vec<Pdu>, MemberError> {
        let outbox = self.view.borrow().outbox.clone();
        let (mut entries, mut others) = (Vec::new(), Vec::new());
        for &(event_type, key) in keys {
            let is_entry = |it: &&Pdu| it.event_type() == event_type && it.state_key() == Some(key);
            match outbox.iter().map(|it| &it.pdu).rfind(is_entry) {
                Some(own) => entries.push(own.clone()),
                None => others.push((event_type, key)),
            }
        }
        if !others.is_empty() {
            entries.extend(self.entries(&others).await?);
        }
        Ok(entries)
    }

    /// The event of one entry of the current state, for a decision that a stale view must not make.
    pub async fn fresh_entry(
        &self,
        event_type: &str,
        key: &str,
    ) -> Result<Option<Pdu>, MemberError> {
        if self.recency(&self.view.borrow()).is_stale(now().time, &TIMERS) {
            return Err(Hold::Stale.into());
        }
        Ok(self.entries(&[(event_type, key)]).await?.pop())
    }

    /// The event of one entry, as this server's next event would find it.
    pub async fn entry(&self, event_type: &str, key: &str) -> Result<Option<Pdu>, MemberError> {
        Ok(self.entries_with_own(&[(event_type, key)]).await?.pop())
    }

    /// The membership of one of our users. A join that is at hand needs no request: the feed shows its end.
    pub(crate) async fn membership_of(&self, user: &str) -> Result<Option<Pdu>, MemberError> {
        match self.known_entry("m.room.member", user) {
            Some(known) => Ok(Some(known)),
            None => self.entry("m.room.member", user).await,
        }
    }

    /// The view once the feed has brought the join, or an error if that takes too long.
    pub(super) async fn current_view(&self) -> Result<View, MemberError> {
        let followed = self.until(|view @ View { progress, .. }| {
            let has_join = view.beyond_heads().all(|event| event.id() != progress.join);
            match &progress.ending {
                Some(ending) => Some(Err(ending.into())),
                None => (has_join && progress.certificate.is_some()).then(|| Ok(view.clone())),
            }
        });
        let late = || MemberError::unanswered("no resident has begun to feed this server yet");
        timeout(TIMERS.feed.member_stale, followed).await.map_err(|_| late())?
    }

    /// What enough of the witnesses sign about a place in the room.
    pub(super) async fn ask_witnesses(&self, at: &At) -> Result<Anchor, MemberError> {
        let via = self.contacts.lock().in_order(&[]).into_iter().next();
        let (via, timeout) = (via.as_deref().unwrap_or_default(), TIMERS.feed.member_stale);
        let inquiry = Inquiry { room_id: self.room_id(), at, via, timeout };
        let witnesses =
            self.policy.witnesses().iter().filter(|it| !self.services.convictions.is_convicted(it));
        let witnesses = Vec::from_iter(witnesses.cloned());
        let mut replies = self.policy.client.ask_all(witnesses, inquiry);
        let (mut signed, mut refusals) = (Vec::new(), 0);
        while let Some((_, reply)) = replies.next().await {
            // A witness that asks for another try may only be catching up.
            let is_final =
                matches!(&reply, Err(ClientError::Refused(it)) if it.retry_after().is_none());
            refusals += usize::from(is_final);
            let Ok(reply) = reply else { continue };
            let Statement { create, claim } = reply.signed.statement;
            signed.extend(
                (create == self.create.id()).then_some((claim.clone(), reply.signed.signature)),
            );
            let agreeing = signed.iter().filter(|(other, _)| *other == claim);
            let signatures = Vec::from_iter(agreeing.map(|(_, signature)| signature.clone()));
            if self.policy.is_met_by(signatures.iter().map(|it| &it.server)) {
                return Ok(Anchor { claim, signatures });
            }
        }
        Err(match signed.is_empty() && refusals == self.policy.witnesses().len() {
            true => MemberError::UnknownEvent,
            false => MemberError::unanswered("too few of this server's witnesses have signed that"),
        })
    }

    /// The record of one of our events, whose seal the witnesses have signed. Residents give that even if the
    /// event has lost to our removal, and so is not among those that we may read.
    async fn record_of_own(&self, anchor: &Anchor, id: EventId) -> Result<Record, MemberError> {
        let ask = async |resident: ServerName| {
            let request = self.post(&resident, "testimony", &[id]);
            let bytes = request.max_response_bytes(MAX_REPLY_BYTES).send().await?.bytes().await?;
            let record = read_testimonies(&bytes).pop().map(|it| it.record);
            let record = record.filter(|it| anchor.claim == Claim::Seal(it.link()));
            record.ok_or_else(|| Miss::from("it has not given that record"))
        };
        Ok(self.ask_residents(&[], ask).await?.1)
    }

    async fn fetch_event(&self, anchor: &Anchor) -> Result<SealedEvent, MemberError> {
        let progress = self.view.borrow().progress.clone();
        // Residents give a removed server only the ancestors of its removal.
        if let Some((last, _)) = &progress.last_readable
            && self.ancestors_among(&ids_of(anchor.claim.links()), last).await?.is_empty()
        {
            return Err(MemberError::Removed);
        }
        let (ref at, state_hash) = progress.last_state().ok_or(MemberError::Stopping)?;
        let wanted = Wanted { from: anchor.claim.links(), held: &[], limit: 1, at, state_hash };
        self.page(wanted).await?.events.pop().ok_or(MemberError::UnknownEvent)
    }

    fn certify(&self, kind: Kind, at: &At, (anchor, records): Way) -> Result<Proven, MemberError> {
        let seal = records.last().map(Record::seal);
        let ancestor_path = records.iter().rev().skip(1).rev().map(|record| record.id).collect();
        let mut source = Transcript::default();
        source.events.insert(self.create.id(), self.create.clone());
        source.records.extend(records.into_iter().map(|record| (record.id, record)));
        let plan = Plan { anchors: vec![anchor], ancestor_path, steps: Vec::new() };
        let (keys, key) = (Default::default(), self.services.client.signing_key());
        let certificate = steps::prove(kind, &self.room, at, plan, &mut source, &keys, key);
        Ok(Proven { seal, ..self.read_certificate(certificate.map_err(MemberError::unanswered)?)? })
    }

    /// What a certificate says that this member has checked or made.
    fn read_certificate(&self, certificate: Vec<u8>) -> Result<Proven, MemberError> {
        let (Draft { kind, finding, plan, .. }, _) =
            Draft::from_bytes(&certificate).map_err(MemberError::unanswered)?;
        let seals = plan.anchors.iter().flat_map(|anchor| anchor.claim.links()).copied().collect();
        let checkpoint =
            (kind == Kind::Checkpoint).then_some(Checkpoint { create: self.create.id(), seals });
        let signatures = plan.anchors.iter().flat_map(|anchor| &anchor.signatures);
        let age = self.services.witnesses.clocks().age(signatures, self.policy.threshold(), now());
        let (age, chosen_by) = (known(age.longest()), self.chosen_by());
        Ok(Proven { finding, seal: None, certificate, checkpoint, age, chosen_by })
    }
}

impl Inner {
    /// The event of an entry that was proven lately. It may have been replaced since.
    pub(super) fn known_entry(&self, event_type: &str, state_key: &str) -> Option<Pdu> {
        self.known_entries.lock().get(&(event_type.into(), state_key.into())).cloned()
    }

    /// Keeps an entry's event, if it is one that messages cite.
    pub(super) fn remember_entry(&self, event: Pdu) {
        let (event_type, state_key) = (event.event_type(), event.state_key().unwrap_or_default());
        let own_name = self.services.client.signing_key().server();
        if event_type == "m.room.power_levels"
            || roomstate_event::server_of(state_key) == Some(own_name)
        {
            self.known_entries.lock().insert((event_type.into(), state_key.into()), event.clone());
        }
    }
}

impl Member {
    /// Like [`proven_entries`](Self::proven_entries) for the current state, whose entries are remembered.
    pub(super) async fn fetch_entries(
        &self,
        at: &At,
        state_hash: Hash,
        keys: &[(String, String)],
    ) -> Result<Vec<Pdu>, MemberError> {
        let events = self.proven_entries(at, state_hash, keys).await?;
        self.known_entries.lock().retain(|key, _| !keys.contains(key));
        events.iter().for_each(|event| self.remember_entry(event.clone()));
        Ok(events)
    }

    /// The events of some entries of a state, as far as it has them.
    pub async fn proven_entries(
        &self,
        at: &At,
        state_hash: Hash,
        keys: &[(String, String)],
    ) -> Result<Vec<Pdu>, MemberError> {
        let range = |(event_type, state_key): &(String, String)| {
            roomstate_certificate::chunk::Range::entry(event_type, state_key)
        };
        let chunks = self.chunks(at, state_hash, &Vec::from_iter(keys.iter().map(range))).await?;
        Ok(chunks.into_iter().flatten().flat_map(|chunk| chunk.events).collect())
    }
}

fn known(age: Duration) -> Option<Duration> {
    (age < Duration::MAX).then_some(age)
}

/// An event's record, and the way to it from the heads that its witnesses signed when it came.
fn way_to(
    member: &Inner,
    database: &mut Database,
    id: &EventId,
) -> io::Result<(Option<Record>, Option<Way>)> {
    let Some((position, entry)) = entries::entry_of(member, database, id)? else {
        return Ok((None, None));
    };
    let stored = database.get(ANCHORS, &member.tables.key(entry.anchor.to_be_bytes()))?;
    let draft = stored.and_then(|certificate| Some(Draft::from_bytes(&certificate).ok()?.0));
    let Some(anchor) = draft.and_then(|mut draft| draft.plan.anchors.pop()) else {
        return Ok((Some(entry.event.record), None));
    };
    // Its descendants in that frame came after it, so the search stays within the frame.
    let mut unvisited =
        VecDeque::from_iter(anchor.claim.links().iter().map(|link| (link.id, None)));
    let mut visited = HashMap::<EventId, (Record, Option<EventId>)>::new();
    while !visited.contains_key(id)
        && let Some((next, child)) = unvisited.pop_front()
    {
        if !visited.contains_key(&next)
            && let Some((at, found)) = entries::entry_of(member, database, &next)?
            && at >= position
        {
            unvisited.extend(found.event.record.prev.iter().map(|link| (link.id, Some(next))));
            visited.insert(next, (found.event.record, child));
        }
    }
    let (mut records, mut next) = (Vec::new(), Some(*id));
    while let Some((record, child)) = next.and_then(|id| visited.remove(&id)) {
        records.insert(0, record);
        next = child;
    }
    Ok((Some(entry.event.record), (!records.is_empty()).then_some((anchor, records))))
}
