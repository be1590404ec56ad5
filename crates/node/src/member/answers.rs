//! The states that a member answers for, each with a certificate.
//!
//! A member signs these certificates as their sender, which vouches for nothing. What stands behind
//! them is its witnesses' signatures.

use std::io;
use std::time::Duration;

use futures::StreamExt;
use roomstate_certificate::steps::{self, Anchor, Draft, Plan, Transcript};
use roomstate_certificate::{
    At, Finding, Hash, JudgedEvent, Kind, MAX_WAY, Record, Statement, check_way,
};
use roomstate_event::{EventId, Pdu, ServerName, base64};
use roomstate_federation::{ClientError, now};
use roomstate_protocol::feed::Hold;
use roomstate_protocol::feed::updates::EventsRequest;
use roomstate_protocol::feed::wire::{MAX_CHUNKS, RecordsRequest};
use roomstate_protocol::join::ChosenBy;
use roomstate_store::Database;
use tokio::time::timeout;

use super::marks::not_alike;
use super::progress::{ANCHORS, ids_of};
use super::residents::Miss;
use super::{Ending, Inner, Member, MemberError, TIMERS, View, entries};
use crate::witness::Inquiry;

/// A record with the most links and the longest key takes 3 KiB.
const MAX_WAY_BYTES: usize = MAX_WAY * (3 << 10);

/// A state with its certificate.
pub struct Proven {
    /// The state, and where it is.
    pub finding: Finding,
    /// The event's seal, for the state at an event.
    pub seal: Option<Hash>,
    /// The certificate, encoded.
    pub certificate: Vec<u8>,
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
            return self.certify(at, (self.ask_witnesses(at).await?, Vec::new()));
        };
        self.certify(at, Box::pin(self.way_to(*id)).await?)
    }

    /// An event of the room, from the timeline or else from a resident.
    pub async fn event(&self, id: EventId) -> Result<JudgedEvent, MemberError> {
        let stored = self.read(move |member, database, _| entries::entry_of(member, database, &id));
        if let Some((_, entry)) = stored.await? {
            return Ok(entry.event);
        }
        self.require_readable(id).await?;
        let fetched = self.fetch_judged(&EventsRequest::Ids(vec![id])).await?.pop();
        fetched.filter(|it| !it.is_undecided).map(|it| it.event).ok_or_else(not_alike)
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

    /// A way to an event from the heads that brought it, or else from the witnesses' statement on the event itself.
    /// While those are out of reach, the present heads may be near enough.
    async fn way_to(&self, id: EventId) -> Result<Way, MemberError> {
        let stored = self.read(move |member, database, _| stored_anchor(member, database, &id));
        if let Some(anchor) = stored.await?
            && let Ok(Some(way)) = self.way_from(anchor, id).await
        {
            return Ok(way);
        }
        let failure = match self.ask_witnesses(&At::Event(id)).await {
            Ok(anchor) => {
                // Residents give the record of our join even if that has lost to our removal.
                if id != self.join() {
                    self.require_readable(id).await?;
                }
                return self.way_from(anchor, id).await?.ok_or(MemberError::UnknownEvent);
            }
            Err(_) if self.unconfirmed_event(&id).is_some() => {
                return Err(MemberError::unanswered(
                    "that event has not reached the witnesses yet",
                ));
            }
            Err(failure) => failure,
        };
        let certificate =
            self.view.borrow().progress.certificate.as_deref().and_then(base64::decode);
        match certificate.and_then(|it| anchor_of(&it)) {
            Some(anchor) => self.way_from(anchor, id).await.ok().flatten().ok_or(failure),
            None => Err(failure),
        }
    }

    /// The way from an anchor, unless a resident says that there is no short one.
    async fn way_from(&self, anchor: Anchor, to: EventId) -> Result<Option<Way>, MemberError> {
        let request = &RecordsRequest { from: ids_of(anchor.claim.links()), to };
        let ask = async |resident: ServerName| {
            let sending =
                self.post(&resident, "records", request).max_response_bytes(MAX_WAY_BYTES);
            let records =
                check_way(&sending.send().await?.bytes().await?, anchor.claim.links(), to)?;
            match records.is_empty() && request.from.contains(&to) {
                true => Err(Miss::from("it has not given that record")),
                false => Ok(records),
            }
        };
        let records = self.ask_residents(&[], ask).await?.1;
        Ok((!records.is_empty()).then_some((anchor, records)))
    }

    /// Residents give a removed server only the ancestors of its removal.
    async fn require_readable(&self, id: EventId) -> Result<(), MemberError> {
        let last_readable = self.view.borrow().progress.last_readable.clone();
        match last_readable {
            Some((last, _)) if self.ancestors_among(&[id], &last).await?.is_empty() => {
                Err(MemberError::Removed)
            }
            _ => Ok(()),
        }
    }

    fn certify(&self, at: &At, (anchor, records): Way) -> Result<Proven, MemberError> {
        let seal = records.last().map(Record::seal);
        let ancestor_path = records.iter().rev().skip(1).rev().map(|record| record.id).collect();
        let mut source = Transcript::default();
        source.events.insert(self.create.id(), self.create.clone());
        source.records.extend(records.into_iter().map(|record| (record.id, record)));
        let plan = Plan { anchors: vec![anchor], ancestor_path, steps: Vec::new() };
        let (keys, key) = (Default::default(), self.services.client.signing_key());
        let certificate =
            steps::prove(Kind::Witnesses, &self.room, at, plan, &mut source, &keys, key);
        Ok(Proven { seal, ..self.read_certificate(certificate.map_err(MemberError::unanswered)?)? })
    }

    /// What a certificate says that this member has checked or made.
    fn read_certificate(&self, certificate: Vec<u8>) -> Result<Proven, MemberError> {
        let (Draft { finding, plan, .. }, _) =
            Draft::from_bytes(&certificate).map_err(MemberError::unanswered)?;
        let signatures = plan.anchors.iter().flat_map(|anchor| &anchor.signatures);
        let age = self.services.witnesses.clocks().age(signatures, self.policy.threshold(), now());
        let (age, chosen_by) = (known(age.longest()), self.chosen_by());
        Ok(Proven { finding, seal: None, certificate, age, chosen_by })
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

/// What the witnesses have signed about the heads that brought an event.
fn stored_anchor(
    member: &Inner,
    database: &mut Database,
    id: &EventId,
) -> io::Result<Option<Anchor>> {
    let Some((_, entry)) = entries::entry_of(member, database, id)? else { return Ok(None) };
    let stored = database.get(ANCHORS, &member.tables.key(entry.anchor.to_be_bytes()))?;
    Ok(stored.and_then(|certificate| anchor_of(&certificate)))
}

fn anchor_of(certificate: &[u8]) -> Option<Anchor> {
    Draft::from_bytes(certificate).ok()?.0.plan.anchors.pop()
}
