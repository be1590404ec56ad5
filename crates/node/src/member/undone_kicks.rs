//! Kicks and bans that a state reset may have undone. No state shows them, and no proof
//! shows that there is none. So a member keeps those that it has seen, and asks its witnesses for others.
//!
//! Nobody's word puts a redaction in doubt. That takes a proven kick of its sender, with no proof that
//! the sender has joined since, or that the redaction came first. But silence clears no redaction either.

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet, VecDeque};
use std::ops::Range;

use roomstate_certificate::frame::{Age, Frame, SealedEvent};
use roomstate_certificate::{At, Hash};
use roomstate_event::{EventId, Pdu, ServerName};
use roomstate_federation::ClientError;
use roomstate_protocol::feed::wire::MAX_JUDGED;
use tokio::time::timeout;

use super::entries::entry_of;
use super::paging::Wanted;
use super::progress::KICKS;
use super::residents::Miss;
use super::{Inner, Member, MemberError, TIMERS};
use crate::rooms::{Levels, membership_of, restricts};

const MEMBER: &str = "m.room.member";
/// How many of a user's memberships are proven in the search for a kick. Each takes two requests.
const MOST_MEMBERSHIPS: usize = 16;
/// How many events one search of the timeline reads.
const MOST_SEARCHED: usize = 4096;
/// How many such proofs and searches may hold up one frame. A kick that needs more stays open.
const MOST_STEPS: usize = 2 * MOST_MEMBERSHIPS;
const MAX_ANSWER_BYTES: usize = 64 * MAX_JUDGED;
const MOST_FAILED: usize = 1024;

/// The users whose kicks have stayed open, each with the `auth_events` of its last redaction. Proving the same
/// again would hold up every frame.
pub(super) type FailedProofs = HashMap<String, Vec<EventId>>;

impl Member {
    /// Stores a frame's kicks and bans, whatever their users' power: a reset can undo a demotion too. If we
    /// `had_levels` of this frame before it, a kick that those forbid is backdated.
    pub(super) async fn note_kicks(
        &self,
        frame: &Frame,
        had_levels: bool,
    ) -> Result<(), MemberError> {
        let known = self.known_entry("m.room.power_levels", "");
        let current = known.filter(|it| had_levels && Some(it.id()) == frame.power_levels);
        let levels = Levels { levels: current.as_ref(), create: &self.create };
        let row = |SealedEvent { pdu, is_shown, .. }: &SealedEvent| {
            let user = kicked_user(pdu).filter(|_| *is_shown)?;
            (current.is_none() || levels.outranks(pdu.sender(), user))
                .then(|| self.kick_key(user, pdu.id().as_bytes()))
        };
        let rows = Vec::from_iter(frame.events.iter().filter_map(row));
        if rows.is_empty() {
            return Ok(());
        }
        self.write(move |_, database, _| {
            rows.iter().try_for_each(|it| database.put(KICKS, it, &[]))
        })
        .await
    }

    /// Those of a frame's `redactions` that may evade a kick or ban of their senders.
    pub(super) async fn in_doubt(
        &self,
        state: (&At, Hash),
        (frame, age): (&Frame, Age),
        mut redactions: Vec<&SealedEvent>,
    ) -> Result<Vec<SealedEvent>, MemberError> {
        let (mut named, mut doubtful) = (Vec::new(), Vec::<SealedEvent>::new());
        let asked = match age == Age::New && self.continues_one_head(state.0, frame) {
            true => self.of_others_events(frame, &redactions).await?,
            false => redactions.clone(),
        };
        for asked in asked.chunks(MAX_JUDGED) {
            if doubtful.is_empty()
                && let Some(kicks) = self.named_kicks(frame, asked).await
            {
                named.extend(kicks);
            } else {
                doubtful.extend(asked.iter().copied().cloned());
            }
        }
        redactions.retain(|it| !doubtful.iter().any(|other| other.pdu.id() == it.pdu.id()));
        let (mut by_sender, mut steps) = (BTreeMap::<_, Vec<_>>::new(), 0..MOST_STEPS);
        redactions
            .into_iter()
            .for_each(|it| by_sender.entry(it.pdu.sender()).or_default().push(it));
        for (user, redactions) in by_sender {
            let named = named.iter().filter(|it| kicked_user(it) == Some(user)).map(Pdu::id);
            // Whoever has the right for its newest redaction could write the others again.
            let newest = redactions[redactions.len() - 1];
            let kicks = self.open_kicks(state, frame, newest, named.collect(), &mut steps).await?;
            let mut earlier = BTreeSet::from_iter(redactions.iter().map(|it| it.pdu.id()));
            earlier.retain(|_| kicks.len() <= steps.len());
            for (kick, _) in kicks.into_iter().zip(&mut steps) {
                earlier = self.known_ancestors(frame, kick, earlier).await?;
            }
            let others = redactions.into_iter().filter(|it| !earlier.contains(&it.pdu.id()));
            doubtful.extend(others.cloned());
        }
        Ok(doubtful)
    }

    /// Whether a frame has all that lies between our only head and the heads `at`. Every kick that we have not
    /// seen then precedes all parents of its events. Whoever is joined there may take back its own words.
    fn continues_one_head(&self, at: &At, frame: &Frame) -> bool {
        let [head] = self.view.borrow().progress.head_ids()[..] else { return false };
        let known = HashSet::<_>::from_iter(frame.events.iter().map(|it| it.pdu.id()));
        let parents = frame.events.iter().flat_map(|it| it.pdu.prev_events());
        parents.chain(at.events()).all(|id| *id == head || known.contains(id))
    }

    /// Leaves out the redactions by which users are seen to take back their own words. Those are most, and
    /// all members would ask about each.
    async fn of_others_events<'a>(
        &self,
        frame: &Frame,
        redactions: &[&'a SealedEvent],
    ) -> Result<Vec<&'a SealedEvent>, MemberError> {
        let mut others = Vec::new();
        for &redaction in redactions {
            let Some(id) = redaction.pdu.redacts() else { continue };
            let target = match frame.events.iter().find(|it| it.pdu.id() == id) {
                None => self.stored_event(id).await?.map(|it| it.event),
                target => target.cloned().map(Into::into),
            };
            others.extend(
                target
                    .is_none_or(|it| it.pdu.sender() != redaction.pdu.sender())
                    .then_some(redaction),
            );
        }
        Ok(others)
    }

    /// All that any of `threshold` witnesses holds against some redactions, since one of those is honest.
    /// It gives nothing if too few answer in time.
    async fn named_kicks(&self, frame: &Frame, redactions: &[&SealedEvent]) -> Option<Vec<Pdu>> {
        let ask = |resident| self.kicks_named_by(resident, frame, redactions);
        let (mut named, mut witnesses) = (Vec::new(), Vec::from_iter(self.witnesses()));
        let signers = self.view.borrow().progress.signers();
        witnesses.sort_by_key(|it| !signers.contains(it));
        let asking = async {
            for _ in 0..self.policy.threshold() {
                let asking = self.ask_in_order(witnesses.clone(), TIMERS.join.join_doubt, ask);
                let (witness, kicks) = asking.await.ok()?;
                witnesses.retain(|it| self.policy.families.are_independent(it, &witness));
                named.extend(kicks);
            }
            Some(())
        };
        timeout(TIMERS.feed.member_gap_hedge, asking).await.ok()??;
        if self.chosen_by() == roomstate_protocol::join::ChosenBy::Room {
            let second = self.ask_in_order(witnesses, TIMERS.join.join_doubt, ask);
            if let Ok(Ok((_, kicks))) = timeout(TIMERS.feed.member_hedge, second).await {
                named.extend(kicks);
            }
        }
        Some(named)
    }

    /// The kicks and bans that one witness holds against some redactions, proven.
    async fn kicks_named_by(
        &self,
        resident: ServerName,
        frame: &Frame,
        redactions: &[&SealedEvent],
    ) -> Result<Vec<Pdu>, Miss> {
        let ids = Vec::from_iter(redactions.iter().map(|it| it.pdu.id()));
        let request = self.post(&resident, "kicks", &ids).max_response_bytes(MAX_ANSWER_BYTES);
        let named: BTreeSet<EventId> = match request.send().await {
            // It runs an earlier version.
            Err(ClientError::Refused(it)) if it.errcode == "M_UNRECOGNIZED" => BTreeSet::new(),
            response => response?.json().await?,
        };
        let mut kicks = Vec::new();
        for id in named {
            let kick = match frame.events.iter().find(|it| it.pdu.id() == id) {
                Some(kick) => kick.clone().into(),
                None => self.event(id).await?,
            };
            let user = kicked_user(&kick.pdu).filter(|_| kick.is_accepted);
            if !redactions.iter().any(|it| Some(it.pdu.sender()) == user) {
                return Err("it has named an event that removes none of these senders".into());
            }
            kicks.push(kick.pdu);
        }
        Ok(kicks)
    }

    /// The stored and the named `kicks` of a redaction's sender, but for those that its join is proven
    /// to follow. Those are forgotten.
    async fn open_kicks(
        &self,
        state: (&At, Hash),
        frame: &Frame,
        redaction: &SealedEvent,
        mut kicks: BTreeSet<EventId>,
        steps: &mut Range<usize>,
    ) -> Result<BTreeSet<EventId>, MemberError> {
        let user = redaction.pdu.sender();
        let (first, end) = (self.kick_key(user, &[]), self.kick_key(user, &[u8::MAX; 33]));
        let reading = self.read(move |_, database, _| {
            database.each_in(KICKS, &first[..]..&end[..], |key, _| {
                kicks.extend(key.last_chunk().copied().map(EventId::from_bytes));
            })?;
            Ok(kicks)
        });
        let kicks = reading.await?;
        let (mut open, mut event) = (kicks.clone(), redaction.clone());
        let cited = redaction.pdu.auth_events();
        let most = match self.failed_proofs.lock().get(user) {
            None => MOST_MEMBERSHIPS,
            Some(then) if then == cited => 0,
            // That is enough for a new join, and the membership that it replaces.
            Some(_) => 2,
        };
        for _ in 0..most {
            if open.is_empty() || steps.next().is_none() {
                break;
            }
            // The history visibility may hide an old state from us.
            let Ok(Some(earlier)) = self.membership_before(state, &event, user).await else {
                break;
            };
            open.remove(&earlier.pdu.id());
            let is_join = |it: &SealedEvent| membership_of(&it.pdu).as_deref() == Some("join");
            if is_join(&event) && !is_join(&earlier) {
                open = &open - &self.known_ancestors(frame, event.pdu.id(), open.clone()).await?;
            }
            event = earlier;
        }
        match (open.is_empty(), &mut *self.failed_proofs.lock()) {
            (true, failed) => _ = failed.remove(user),
            (false, failed) if failed.len() >= MOST_FAILED => failed.clear(),
            (false, failed) => _ = failed.insert(user.into(), cited.into()),
        }
        for kick in &kicks - &open {
            let key = self.kick_key(user, kick.as_bytes());
            self.write(move |_, database, _| database.delete(KICKS, &key)).await?;
        }
        Ok(open)
    }

    /// A user's entry in the state before an event, if the event cites it.
    async fn membership_before(
        &self,
        (at, state_hash): (&At, Hash),
        SealedEvent { record, .. }: &SealedEvent,
        user: &str,
    ) -> Result<Option<SealedEvent>, MemberError> {
        let (before, key) = (At::Event(record.id), [(MEMBER.into(), user.into())]);
        let entry = self.proven_entries(&before, record.before.state, &key).await?.pop();
        let link = entry.and_then(|entry| record.auth.iter().find(|it| it.id == entry.id()));
        let Some(&link) = link else { return Ok(None) };
        let wanted = Wanted { from: &[link], held: &[], limit: 1, at, state_hash };
        Ok(self.page(wanted).await?.events.pop())
    }

    /// Those of the `events` that the frame and the timeline show to be ancestors of `newer`.
    async fn known_ancestors(
        &self,
        frame: &Frame,
        newer: EventId,
        events: BTreeSet<EventId>,
    ) -> Result<BTreeSet<EventId>, MemberError> {
        let in_frame = frame.events.iter().map(|it| (it.pdu.id(), it.pdu.clone()));
        let mut in_frame = HashMap::<_, _>::from_iter(in_frame);
        self.read(move |member, database, _| {
            let (mut unvisited, mut seen) = (VecDeque::from([newer]), HashSet::new());
            let mut found = BTreeSet::new();
            while found.len() < events.len()
                && seen.len() < MOST_SEARCHED
                && let Some(id) = unvisited.pop_front()
            {
                let event = match in_frame.remove(&id) {
                    None => entry_of(member, database, &id)?.map(|(_, it)| it.event.pdu),
                    event => event,
                };
                for &parent in event.iter().flat_map(Pdu::prev_events) {
                    unvisited.extend(seen.insert(parent).then_some(parent));
                    found.extend(events.get(&parent));
                }
            }
            Ok(found)
        })
        .await
    }
}

impl Inner {
    fn kick_key(&self, user: &str, kick: &[u8]) -> Vec<u8> {
        self.tables.key([&Hash::of(&[user.as_bytes()]).0[..], kick].concat())
    }
}

/// The user whom an event kicks, bans or unbans.
pub(super) fn kicked_user(event: &Pdu) -> Option<&str> {
    event.state_key().filter(|_| event.event_type() == MEMBER && restricts(event))
}
