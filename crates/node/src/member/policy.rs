//! The [policy server](crate::policy_server) of a member's room.
//!
//! Who that is, and that it has a joined user, is proven. One resident's word says which events lack its
//! signature, and the member asks it about those. So a lie can have spam shown, but can hide nothing
//! that the policy server signs.

use std::collections::HashMap;

use futures::future::join_all;
use roomstate_certificate::frame::SealedEvent;
use roomstate_certificate::{At, Hash};
use roomstate_event::json::Raw;
use roomstate_event::{EventId, MAX_EVENT_BYTES, Pdu, is_user_of};
use roomstate_protocol::feed::wire::{JoinedUserRequest, MAX_JUDGED, UnapprovedRequest};
use serde::Serialize;
use serde::de::DeserializeOwned;

use super::entries::Row;
use super::{Member, MemberError, View};
use crate::policy_server::{
    Approval, Need, POLICY_TYPES, PolicyServer, Question, is_judged, is_policy_entry,
};
use crate::rooms::membership_of;

const MEMBER: &str = "m.room.member";

/// The entries that were last proven: the policy entries, and a membership of the server in them.
#[derive(Clone, Default)]
pub(super) struct PolicyEntries {
    state_hash: Option<Hash>,
    events: Vec<Pdu>,
    /// The server of which a resident was asked for a joined user, in that state.
    searched: Option<PolicyServer>,
}

impl Member {
    /// Takes a feeder's word that the room has a policy entry. A lie only costs requests.
    pub(super) async fn note_policy_entry(&self) -> Result<(), MemberError> {
        self.write(|_, _, view| Ok(view.progress.has_policy.replace(true))).await.map(drop)
    }

    /// A user's event that another server is to take, with the policy server's signature if it needs that.
    pub async fn approved(&self, event: Pdu) -> Result<Pdu, MemberError> {
        Ok(self.with_policy_signature(&event, Need::Required).await?.unwrap_or(event))
    }

    /// A new event with the signature of the room's policy server, unless it needs none.
    pub(super) async fn with_policy_signature(
        &self,
        event: &Pdu,
        need: Need,
    ) -> Result<Option<Pdu>, MemberError> {
        if self.view.borrow().progress.has_policy == Some(false) || !is_judged(event) {
            return Ok(None);
        }
        let Some(server) = Box::pin(self.policy_server()).await? else { return Ok(None) };
        let signing = self.services.context.policy_requests.sign(&server, event.clone(), need);
        Box::pin(signing).await.map(Some).map_err(|it| MemberError::PolicyServer(it.into()))
    }

    /// Hides those of the events that the policy server has not approved. Returns whether it has
    /// left any unanswered, which may be shown another time.
    pub async fn hide_unapproved(
        &self,
        mut events: Vec<&mut SealedEvent>,
    ) -> Result<bool, MemberError> {
        events.retain(|it| it.is_shown);
        if self.view.borrow().progress.has_policy != Some(true) || events.is_empty() {
            return Ok(false);
        }
        let copies = Vec::from_iter(events.iter().map(|it| &it.pdu));
        let (mut approvals, questions) = Box::pin(self.begin_to_judge(copies)).await?;
        let answers = questions.into_iter().map(async |(id, it)| (id, it.settled().await));
        approvals.extend(self.store_approvals(join_all(answers).await).await?);
        for event in events {
            event.is_shown = approvals.get(&event.pdu.id()).is_none_or(|it| *it == Approval::Given);
        }
        Ok(approvals.values().any(|it| *it == Approval::Unknown))
    }

    /// The approvals that are known, and a question for each other event that needs one.
    async fn begin_to_judge(
        &self,
        mut events: Vec<&Pdu>,
    ) -> Result<(HashMap<EventId, Approval>, Vec<(EventId, Question)>), MemberError> {
        // All readers want the same new events, and only the first need ask a resident.
        let _turn = self.judging.lock().await;
        let mut approvals =
            self.stored_approvals(events.iter().map(|it| it.id()).collect()).await?;
        events.retain(|it| is_judged(it) && !approvals.contains_key(&it.id()));
        let mut questions = Vec::new();
        for events in events.chunks(MAX_JUDGED) {
            let (mut events, mut outcome) = (events.to_vec(), self.questions_about(events).await);
            // Our residents may never get the events of a branch that we have left.
            if outcome.is_err() && self.ending().is_none() {
                let ids = Vec::from_iter(events.iter().map(|it| it.id()));
                let present = self.ancestors_among(&ids, &self.heads()).await?;
                if present.len() < ids.len() {
                    let left = events.extract_if(.., |it| !present.contains(&it.id()));
                    approvals.extend(left.map(|it| (it.id(), Approval::Unknown)));
                    outcome = self.questions_about(&events).await;
                }
            }
            let ids = events.iter().map(|it| it.id());
            match outcome {
                Ok(asked) => {
                    let passed = ids.filter(|id| !asked.contains_key(id));
                    let passed = passed.map(|id| (id, Approval::Given)).collect();
                    approvals.extend(self.store_approvals(passed).await?);
                    questions.extend(asked);
                }
                // Residents may refuse a removed server for good.
                Err(_) if self.ending().is_some() => {
                    approvals.extend(ids.map(|id| (id, Approval::Unknown)))
                }
                Err(error) => return Err(error),
            }
        }
        Ok((approvals, questions))
    }

    async fn questions_about(
        &self,
        events: &[&Pdu],
    ) -> Result<HashMap<EventId, Question>, MemberError> {
        let Some(server) = self.policy_server().await? else { return Ok(HashMap::new()) };
        let request = UnapprovedRequest { events: events.iter().map(|it| it.id()).collect() };
        let unapproved: Vec<Raw> = self.resident_answer("unapproved", &request).await?;
        let ask = |json: &Raw| {
            let signed = Pdu::parse(json.get().as_bytes(), self.create.version()).ok()?;
            let event =
                events.iter().find(|it| it.id() == signed.id())?.with_signatures_of(&signed);
            Some((event.id(), self.services.context.policy_requests.ask(&server, &event)))
        };
        Ok(unapproved.iter().take(MAX_JUDGED).filter_map(ask).collect())
    }

    async fn stored_approvals(
        &self,
        ids: Vec<EventId>,
    ) -> Result<HashMap<EventId, Approval>, MemberError> {
        self.read(move |member, database, _| {
            let mut found = HashMap::new();
            for id in ids {
                let row = Row::of(member, database, &id)?;
                found.extend(row.and_then(|row| Some((id, row.approval()?))));
            }
            Ok(found)
        })
        .await
    }

    /// Keeps the answers about events in the timeline, and returns the list.
    async fn store_approvals(
        &self,
        approvals: Vec<(EventId, Approval)>,
    ) -> Result<Vec<(EventId, Approval)>, MemberError> {
        if approvals.is_empty() {
            return Ok(approvals);
        }
        self.write(move |member, database, _| {
            for (id, approval) in &approvals {
                if let Some(row) = Row::of(member, database, id)? {
                    row.note_approval(member, database, *approval)?;
                }
            }
            Ok(approvals)
        })
        .await
    }

    /// The server that is in force in the newest state that we may read, with our own events after it.
    async fn policy_server(&self) -> Result<Option<PolicyServer>, MemberError> {
        let view = self.view.borrow().clone();
        let present = || (view.progress.head_ids(), view.progress.state_hash.clone());
        let (heads, hash) = view.progress.last_readable.clone().unwrap_or_else(present);
        let (at, hash) = (At::heads(heads.clone()), hash.parse().map_err(MemberError::unanswered)?);

        let mut known = self.policy_entries.lock().clone();
        if known.state_hash != Some(hash) {
            let user = known.events.iter().rfind(|it| it.event_type() == MEMBER);
            let keys = POLICY_TYPES.map(|it| (it, "")).into_iter();
            let keys = keys.chain(user.and_then(Pdu::state_key).map(|it| (MEMBER, it)));
            let keys = Vec::from_iter(keys.map(|(kind, key)| (kind.into(), key.into())));
            let events = self.proven_entries(&at, hash, &keys).await?;
            known = PolicyEntries { state_hash: Some(hash), events, searched: None };
        }
        let mut server = known.server(&view, self.own_name());
        if let Some(it) = &server
            && !known.has_joined_user(&view, it)
            && known.searched.replace(it.clone()).as_ref() != Some(it)
        {
            let request = JoinedUserRequest { heads, server: it.name.clone() };
            if let Some(user) = self.resident_answer("joined_user", &request).await? {
                known
                    .events
                    .extend(self.proven_entries(&at, hash, &[(MEMBER.into(), user)]).await?);
            }
        }
        server.take_if(|it| !known.has_joined_user(&view, it));
        // A redaction empties an entry, and leaves the state's hash as it is.
        let entries = Vec::from_iter(known.policy_entry(&view).cloned());
        *self.policy_entries.lock() = known;
        let is_redacted = server.is_some() && !self.redactions_of(entries).await?.is_empty();
        Ok(server.filter(|_| !is_redacted))
    }

    async fn resident_answer<T: DeserializeOwned>(
        &self,
        endpoint: &str,
        body: &impl Serialize,
    ) -> Result<T, MemberError> {
        let ask = |resident| {
            let request = self.post(&resident, endpoint, body);
            let sending = request.max_response_bytes(MAX_JUDGED * (MAX_EVENT_BYTES + 2)).send();
            async { Ok(sending.await?.json().await?) }
        };
        Ok(self.ask_residents(&[], ask).await?.1)
    }
}

impl PolicyEntries {
    fn entry<'a>(&'a self, view: &'a View, key: (&str, Option<&str>)) -> Option<&'a Pdu> {
        let mut newest_first = view.beyond_heads().rev().chain(&self.events);
        newest_first.find(|it| (it.event_type(), it.state_key()) == key)
    }

    fn policy_entry<'a>(&'a self, view: &'a View) -> Option<&'a Pdu> {
        POLICY_TYPES.into_iter().find_map(|it| self.entry(view, (it, Some(""))))
    }

    fn server(&self, view: &View, own_name: &str) -> Option<PolicyServer> {
        PolicyServer::named_by(self.policy_entry(view)?, own_name)
    }

    fn has_joined_user(&self, view: &View, server: &PolicyServer) -> bool {
        let users = self.events.iter().filter(|it| !is_policy_entry(it)).filter_map(Pdu::state_key);
        let users = users.filter(|it| is_user_of(&server.name, it));
        let mut entries = users.filter_map(|user| self.entry(view, (MEMBER, Some(user))));
        entries.any(|it| membership_of(it).as_deref() == Some("join"))
    }
}
