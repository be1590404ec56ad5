//! The [policy server](crate::policy_server) of a member's room.
//!
//! Who that is, and that it has a joined user, is proven. A resident shows its signatures, and the member asks it
//! about the events that lack one. That an event needs none, or that it has no joined user, takes the witnesses' word.

use std::collections::HashMap;

use futures::TryFutureExt;
use futures::future::join_all;
use roomstate_certificate::JudgedEvent;
use roomstate_certificate::{At, Hash};
use roomstate_event::json::Raw;
use roomstate_event::{EventId, MAX_EVENT_BYTES, Pdu, ServerName, is_user_of};
use roomstate_federation::ClientError;
use roomstate_protocol::feed::wire::{JoinedUserRequest, MAX_JUDGED, UnapprovedRequest};
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::time::timeout;

use super::entries::Row;
use super::{Member, MemberError, TIMERS, View};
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
        mut events: Vec<&mut JudgedEvent>,
    ) -> Result<bool, MemberError> {
        events.retain(|it| it.is_shown);
        if events.is_empty() || !Box::pin(self.has_policy_entry()).await? {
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

    /// An entry from before the join, or within a gap, passes no timeline, and a resident can keep quiet about it.
    /// So its absence is proven once after each. The feeder's word does while no resident at all answers.
    async fn has_policy_entry(&self) -> Result<bool, MemberError> {
        let (at, hash, gaps) = {
            let progress = &self.view.borrow().progress;
            let has_policy = progress.has_policy == Some(true);
            let is_proven = progress.no_policy_after_gaps == Some(progress.gaps_opened);
            if has_policy || is_proven || progress.ending.is_some() {
                return Ok(has_policy);
            }
            (progress.at(), progress.parsed_state_hash()?, progress.gaps_opened)
        };
        let keys = POLICY_TYPES.map(|it| (it.into(), String::new()));
        let patience =
            if self.status().stale { TIMERS.retry_hint } else { TIMERS.feed.member_stale };
        let Ok(Ok(entries)) = timeout(patience, self.proven_entries(&at, hash, &keys)).await else {
            return Ok(false);
        };
        self.write(move |_, _, View { progress, .. }| {
            match entries.is_empty() {
                true => progress.no_policy_after_gaps = Some(gaps),
                false => progress.has_policy = Some(true),
            }
            Ok(progress.has_policy == Some(true))
        })
        .await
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
        let mut unlisted: HashMap<_, _> = events.iter().map(|it| (it.id(), *it)).collect();
        let mut questions = HashMap::new();
        for with_signed in [true, false] {
            let ids = events.iter().map(|it| it.id()).filter(|it| unlisted.contains_key(it));
            let request = UnapprovedRequest { events: ids.collect(), with_signed };
            let lists: Vec<Vec<Raw>> = match with_signed {
                _ if request.events.is_empty() => break,
                true => vec![self.resident_answer("unapproved", &request).await?],
                false => self.witness_answers("unapproved", &request).await?,
            };
            for json in lists.iter().flat_map(|it| it.iter().take(MAX_JUDGED)) {
                let signed = Pdu::parse(json.get().as_bytes(), self.create.version()).ok();
                let event =
                    signed.and_then(|it| Some(unlisted.remove(&it.id())?.with_signatures_of(&it)));
                if let Some(event) = event.filter(|it| !server.has_signed(it)) {
                    let question = self.services.context.policy_requests.ask(&server, &event);
                    questions.insert(event.id(), question);
                }
            }
        }
        Ok(questions)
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
            let prove = async |users: Vec<Option<String>>| {
                let keys =
                    Vec::from_iter(users.into_iter().flatten().map(|it| (MEMBER.into(), it)));
                if keys.is_empty() {
                    Ok(Vec::new())
                } else {
                    self.proven_entries(&at, hash, &keys).await
                }
            };
            known
                .events
                .extend(prove(vec![self.resident_answer("joined_user", &request).await?]).await?);
            if !known.has_joined_user(&view, it) {
                known
                    .events
                    .extend(prove(self.witness_answers("joined_user", &request).await?).await?);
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
        body: &(impl Serialize + Sync),
    ) -> Result<T, MemberError> {
        Ok(self.ask_residents(&[], |it| self.answer_of(it, endpoint, body).err_into()).await?.1)
    }

    async fn witness_answers<T: DeserializeOwned + Send>(
        &self,
        endpoint: &str,
        body: &(impl Serialize + Sync),
    ) -> Result<Vec<T>, MemberError> {
        self.answers_of_enough(usize::MAX, |it| self.answer_of(it, endpoint, body)).await
    }

    async fn answer_of<T: DeserializeOwned>(
        &self,
        resident: ServerName,
        endpoint: &str,
        body: &(impl Serialize + Sync),
    ) -> Result<T, ClientError> {
        let request = self.post(&resident, endpoint, body);
        request.max_response_bytes(MAX_JUDGED * (MAX_EVENT_BYTES + 2)).send().await?.json().await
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
