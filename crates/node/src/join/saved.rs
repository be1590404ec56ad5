//! What survives a restart: the joins that have passed stage 1, and the events of those that have not.

use std::collections::{BTreeSet, HashSet};
use std::io;

use ::base64::prelude::{BASE64_STANDARD, Engine};
use roomstate_certificate::steps::Draft;
use roomstate_certificate::{At, Basis, Finding, Link, RoomRef, Signed};
use roomstate_event::json::Raw;
use roomstate_event::{EventId, Pdu, RoomId, RoomVersion, ServerName};
use roomstate_protocol::join::ChosenBy;
use roomstate_room::is_kept_whole;
use roomstate_store::copied;
use roomstate_store::tables::{JOINS, SIGNED_JOINS};
use roomstate_store::{Database, Losses};
use serde::{Deserialize, Serialize};

use super::goal::Goal;
use super::verified::{Passed, SealedJoin, VerifiedJoin};
use super::{JoinStatus, MAX_CONTACTS, Stage};
use crate::witness::RoomWitnesses;
use crate::{JobError, Records};

/// How many contacts a join keeps, of all its requests.
const MAX_KEPT_CONTACTS: usize = 3 * MAX_CONTACTS;

/// A join that has passed stage 1.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SavedJoin {
    /// What the local API reports of the join.
    pub status: JoinStatus,
    #[serde(flatten)]
    pub(crate) goal: Goal,
    room_version: u8,
    /// The signed join and the signed create event, as JSON.
    join: String,
    create: String,
    /// The join's seal in hexadecimal, unless the join rests on `history`.
    #[serde(default)]
    seal: Option<String>,
    /// Servers that hold the room: those that were only named first, and our contacts last.
    pub residents: Vec<ServerName>,
    /// While it is unverified: all other servers that may have the room's history, the likeliest first.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub holders: Vec<ServerName>,
    /// While it is unverified: whether its user could join again after a leave, by the contact's word on the join rule.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_repeatable: bool,
    /// The contacts that our user has named.
    #[serde(default)]
    pub(super) contacts: Vec<ServerName>,
    /// If the witnesses are the room's notaries, their appointments.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    notary_appointments: Option<Vec<String>>,
    /// The heads that another server has objected to, and the hash that a notary gave their state.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub(super) contested: Option<(Vec<EventId>, String)>,
    /// Whether this join or an earlier one was refuted or lost, so that the next takes no notary's word.
    #[serde(default)]
    pub(super) distrusts_notaries: bool,
    /// While it is unverified: other users' unverified joins whose place it has taken, the oldest first.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub(super) replaced: Vec<SavedJoin>,
}

impl SavedJoin {
    /// A join that a server without certificates has taken.
    pub fn unverified(join: &Pdu, create: &Pdu, sender: &str, residents: Vec<ServerName>) -> Self {
        Self {
            status: JoinStatus::unverified(join, sender),
            goal: Goal::RESIDENT,
            room_version: join.version().number(),
            join: join.to_json(),
            create: create.to_json(),
            seal: None,
            residents,
            holders: Vec::new(),
            is_repeatable: false,
            contacts: Vec::new(),
            notary_appointments: None,
            contested: None,
            distrusts_notaries: false,
            replaced: Vec::new(),
        }
    }

    pub(super) fn after_stage_1(Passed { verified, joined, certificate_bytes }: Passed) -> Self {
        let mut saved = Self::verified(verified);
        let passed_over = joined.passed_over.iter().map(|(name, why)| format!("{name}: {why}"));
        saved.status.passed_over = passed_over.collect();
        (saved.status.behind, saved.status.stale) = (joined.behind, joined.is_stale);
        saved.status.certificate_bytes = certificate_bytes;
        saved
    }

    /// A join whose state hash is proven.
    pub fn verified(verified: VerifiedJoin) -> Self {
        let VerifiedJoin {
            create,
            join,
            finding,
            basis,
            notary_appointments,
            sealed,
            entries,
            sender,
            residents,
            ..
        } = verified;
        let unverified = Self::unverified(&join, &create, &sender, residents);
        let statements = sealed.iter().flat_map(|sealed| &sealed.statements);
        let (chosen_by, assumes) = match notary_appointments {
            Some(_) => (ChosenBy::Room, RoomWitnesses::NOTARIES_ASSUME.into()),
            None => (ChosenBy::Operator, basis.assumes()),
        };
        let status = JoinStatus {
            stage: Stage::Verified,
            status: "accepted".into(),
            state_hash: finding.state_hash.to_string(),
            entries: finding.entries,
            basis: basis.name().into(),
            assumes,
            chosen_by: sealed.as_ref().map(|_| chosen_by),
            witnesses: match basis {
                Basis::Witnesses { witnesses, .. } => witnesses,
                _ => Vec::new(),
            },
            certificate: sealed.as_ref().map(|it| BASE64_STANDARD.encode(&it.certificate)),
            statements: statements.map(|it| BASE64_STANDARD.encode(it.to_bytes())).collect(),
            events: entries.iter().map(Raw::from).collect(),
            ..unverified.status.clone()
        };
        let seal = sealed.map(|sealed| sealed.seal.seal.to_string());
        Self { status, seal, notary_appointments, ..unverified }
    }

    /// Whether the witnesses are the room's notaries.
    pub(super) fn rests_on_notaries(&self) -> bool {
        self.notary_appointments.is_some()
    }

    /// Takes up the contacts of a repeated request, until the room is held. They serve the later stages and
    /// check a notary's word like the first ones. Says whether any is new.
    pub(super) fn add_contacts(&mut self, via: &[ServerName]) -> bool {
        let new = BTreeSet::from_iter(via.iter().filter(|it| !self.contacts.contains(it)).cloned());
        if new.is_empty() || !matches!(self.status.stage, Stage::Verified | Stage::WholeState) {
            return false;
        }
        // The oldest give way, but none of the first request.
        let excess = (self.contacts.len() + new.len()).saturating_sub(MAX_KEPT_CONTACTS);
        let first = MAX_CONTACTS.min(self.contacts.len());
        let dropped = Vec::from_iter(self.contacts.drain(first..first + excess));
        self.residents.retain(|name| !new.contains(name) && !dropped.contains(name));
        self.residents.extend(new.iter().cloned());
        self.contacts.extend(new);
        true
    }

    /// Remembers the users that an `earlier` join has brought into the room, since nothing else shows them yet.
    pub(super) fn take_place_of(&mut self, mut earlier: Self) {
        if self.status.is_unverified() && earlier.status.is_unverified() {
            self.replaced = std::mem::take(&mut earlier.replaced);
            self.replaced.push(Self { holders: Vec::new(), ..earlier });
            self.replaced.retain(|it| it.status.user != self.status.user);
            self.replaced.drain(..self.replaced.len().saturating_sub(MAX_CONTACTS));
        }
    }

    /// Takes a finished join back to before its history came.
    pub(super) fn rewind(&mut self) {
        let is_verified = matches!(&*self.status.basis, "witnesses" | "history");
        self.status.stage = if is_verified { Stage::Verified } else { Stage::Unverified };
        (self.status.entries_fetched, self.status.events_fetched) = (0, 0);
        self.replaced.clear();
    }

    /// The join event and the create event.
    pub fn events(&self) -> Result<(Pdu, Pdu), JobError> {
        self.parse_event(&self.join).zip(self.parse_event(&self.create)).ok_or_else(unusable)
    }

    /// What stage 1 has established.
    pub fn verified_join(&self) -> Result<VerifiedJoin, JobError> {
        let ((join, create), status) = (self.events()?, &self.status);
        let finding = Finding {
            room: RoomRef::of(&create),
            at: At::Event(join.id()),
            accepted: true,
            state_hash: status.state_hash.parse().map_err(|_| unusable())?,
            entries: status.entries,
        };
        let basis = match status.witnesses.len() {
            0 => Basis::History,
            threshold => Basis::Witnesses { witnesses: status.witnesses.clone(), threshold },
        };
        Ok(VerifiedJoin {
            has_policy: None,
            notary_appointments: self.notary_appointments.clone(),
            sealed: self.sealed(),
            entries: status.events.iter().filter_map(|it| self.parse_event(it.get())).collect(),
            sender: status.sender.clone(),
            residents: self.residents.clone(),
            create,
            join,
            finding,
            basis,
        })
    }

    fn sealed(&self) -> Option<SealedJoin> {
        let decode = |text: &String| Signed::from_bytes(&BASE64_STANDARD.decode(text).ok()?).ok();
        Some(SealedJoin {
            seal: Link { id: self.status.event_id, seal: self.seal.as_ref()?.parse().ok()? },
            statements: self.status.statements.iter().map(decode).collect::<Option<_>>()?,
            certificate: self.certificate(),
        })
    }

    /// The events in this record from which a redaction would take something.
    pub(super) fn erasable_events(&self) -> Vec<Pdu> {
        let quoted = self.status.events.iter().map(Raw::get).chain([&*self.join]);
        let events =
            quoted.filter_map(|json| self.parse_event(json)).chain(self.certified_events());
        let has_words = |it: &Pdu| it.is_whole() && !is_kept_whole(it) && !it.redacted().is_whole();
        events.filter(has_words).collect()
    }

    /// Puts redacted copies in place of some events. A certificate that has the words of one goes
    /// as a whole, since only its sender could sign another.
    pub(super) fn erase(&mut self, redacted: &[EventId]) {
        let is_target = |event: &Pdu| event.is_whole() && redacted.contains(&event.id());
        if self.certified_events().iter().any(is_target) {
            self.status.certificate = None;
        }
        let erased = |json: &str| Some(self.parse_event(json).filter(is_target)?.redacted());
        let erase = |event: &Raw| erased(event.get()).map_or(event.clone(), |it| Raw::from(&it));
        let (join, events) = (erased(&self.join), self.status.events.iter().map(erase).collect());
        self.status.events = events;
        if let Some(join) = join {
            self.join = join.to_json();
        }
    }

    fn certificate(&self) -> Vec<u8> {
        let text = self.status.certificate.as_deref().unwrap_or_default();
        BASE64_STANDARD.decode(text).unwrap_or_default()
    }

    fn certified_events(&self) -> Vec<Pdu> {
        let Ok((draft, _)) = Draft::from_bytes(&self.certificate()) else { return Vec::new() };
        draft.transcript.events.into_values().chain(draft.plan.steps).collect()
    }

    fn parse_event(&self, json: &str) -> Option<Pdu> {
        Pdu::parse_stored(json.as_bytes(), RoomVersion::from_number(self.room_version)?).ok()
    }

    /// Stores the join, in place of the room's earlier one and of any unverified join events.
    /// When a room's join was signed, if it is withdrawn. No join from until then is still under way.
    pub async fn withdrawn_ts(
        records: &Records,
        room_id: &RoomId,
    ) -> Result<Option<i64>, JobError> {
        let key = room_id.clone();
        let json = records.run(move |records| records.get(JOINS, key.as_bytes())).await?;
        let saved = json.and_then(|json| roomstate_event::json::from_slice::<Self>(&json).ok());
        let events = saved.filter(|it| it.status.withdrawn.is_some()).map(|it| it.events());
        Ok(events.transpose()?.map(|(join, _)| join.origin_server_ts()))
    }

    pub(super) fn store(&self, records: &mut Database) -> io::Result<()> {
        let key = self.status.room_id.as_bytes();
        records.delete(SIGNED_JOINS, key)?;
        crate::own_users::note_in(records, &self.status.user)?;
        copied::put(records, JOINS, key, &serde_json::to_vec(self)?)
    }
}

fn unusable() -> JobError {
    JobError::internal("the saved join is unusable")
}

/// Every join that has passed stage 1.
pub(super) fn all(losses: &Losses) -> Result<Vec<SavedJoin>, JobError> {
    losses.readable_rows(JOINS).map_err(JobError::unavailable)
}

/// The rooms whose history a join is still fetching. They have yet to catch up, whether or not this
/// server has replicas, and since that may never end, they do not keep it from being ready.
pub fn unfinished_rooms(records: &crate::Records) -> Result<HashSet<RoomId>, JobError> {
    // Reading all of each record a second time would add a sixth to the start.
    #[derive(Deserialize)]
    struct Stages {
        until: Stage,
        status: Reached,
    }
    #[derive(Deserialize)]
    struct Reached {
        room_id: RoomId,
        stage: Stage,
    }
    let mut joins = Vec::<Stages>::new();
    records
        .transact(|it| it.each(JOINS, |_, json| joins.extend(serde_json::from_slice(json).ok())))?;
    joins.retain(|it| it.until == Stage::Resident && it.status.stage < Stage::Resident);
    Ok(joins.into_iter().map(|it| it.status.room_id).collect())
}

pub(super) fn is_stored(records: &mut Database, room_id: &RoomId) -> io::Result<bool> {
    let key = room_id.as_bytes();
    Ok(records.get(JOINS, key)?.is_some() || records.get(SIGNED_JOINS, key)?.is_some())
}

/// Deletes all that is stored of a room's joins. Says whether there was anything.
pub(super) fn delete(records: &mut Database, room_id: &RoomId) -> io::Result<bool> {
    let (key, was_there) = (room_id.as_bytes(), is_stored(records, room_id)?);
    if records.get(JOINS, key)?.is_some() {
        copied::delete(records, JOINS, key)?;
    }
    records.delete(SIGNED_JOINS, key)?;
    Ok(was_there)
}

/// The user's join events that earlier requests have signed.
pub(super) async fn signed_joins(
    records: &Records,
    room_id: &RoomId,
    user: &str,
) -> Result<Vec<Pdu>, JobError> {
    let room_id = room_id.to_owned();
    let mut joins = records.run(move |records| read_signed_joins(records, &room_id)).await?;
    joins.retain(|join| join.sender() == user);
    Ok(joins)
}

/// Durably replaces the user's join events that are signed and not verified.
pub(super) async fn set_signed_joins(
    records: &Records,
    room_id: &RoomId,
    user: &str,
    joins: Vec<Pdu>,
) -> Result<(), JobError> {
    let (room_id, user) = (room_id.to_owned(), user.to_owned());
    let replace = move |records: &mut Database| {
        let others = read_signed_joins(records, &room_id)?.into_iter();
        let all = others.filter(|join| join.sender() != user).chain(joins);
        let all = Vec::from_iter(all.map(|join| (join.version(), join.to_json())));
        match all.is_empty() {
            true => records.delete(SIGNED_JOINS, room_id.as_bytes()),
            false => records.put(SIGNED_JOINS, room_id.as_bytes(), &serde_json::to_vec(&all)?),
        }
    };
    records.run(replace).await
}

fn read_signed_joins(records: &mut Database, room_id: &RoomId) -> io::Result<Vec<Pdu>> {
    let stored = records.get(SIGNED_JOINS, room_id.as_bytes())?.unwrap_or_default();
    let stored: Vec<(RoomVersion, String)> = serde_json::from_slice(&stored).unwrap_or_default();
    Ok(stored.iter().filter_map(|(version, it)| Pdu::parse(it.as_bytes(), *version).ok()).collect())
}
