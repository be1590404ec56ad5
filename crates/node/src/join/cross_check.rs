//! Keeping watch on a room's notaries, while they are a member's witnesses.
//!
//! The only remedy is stage 3. It begins in the background if the room has no notary to spare, once the
//! notaries have long been silent, and after any server's objection. So a liar costs no more than one recomputation.

use std::collections::BTreeSet;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use roomstate_event::{Pdu, ServerName};
use roomstate_federation::{ClientError, now, now_ms};
use roomstate_protocol::join::cross_check::{Believed, Opinion, Questioning, add_referred};
use roomstate_protocol::join::{ChosenBy, Failure, Referral, TemplateQuery};
use roomstate_protocol::{Backoff, Timers};
use tokio::time::{Instant, sleep, timeout};

use super::{Join, JoinStatus, Parts, SavedJoin, Stage, Withdrawal, client, membership, refusals};
use crate::errors::HAS_LEFT;
use crate::member::Member;
use crate::witness::Inquiry;

const TIMERS: &Timers = &Timers::DEFAULT;

/// The checks of one membership.
struct CrossCheck<'a> {
    parts: &'a Parts,
    join: &'a Join,
    member: &'a Member,
    event: Pdu,
    at_join: Believed,
}

/// If a join rests on the room's notaries, has it go on to stage 3 as soon as there is a reason.
pub(super) async fn run(parts: &Parts, join: &Join, member: Option<&Member>) {
    let is_open = |it: &SavedJoin| it.rests_on_notaries() && it.status.stage < Stage::Resident;
    let Some(saved) = join.saved().filter(is_open) else { return };
    let Some(member) = member.filter(|it| it.chosen_by() == ChosenBy::Room) else {
        return recompute(join, "the room's notaries no longer count as its witnesses").await;
    };
    let Some(beginning) = membership::saved_beginning(&saved) else { return };
    let at_join = Believed { heads: beginning.parents, state_hash: beginning.state_hash };
    let check = CrossCheck { parts, join, member, event: beginning.join, at_join };
    drop(saved);
    let read_only = async {
        member
            .until_notaries_are_gone(|| join.read(|it| it.contacts.clone()).unwrap_or_default())
            .await;
        recompute(join, "no notary has signed the room's state lately").await;
    };
    let differing = async {
        member.until_notaries_differ().await;
        recompute(join, "the room's notaries contradict each other").await;
    };
    let no_spare = async {
        until_no_notary_is_spare(member).await;
        recompute(join, "the room has no notary to spare").await;
    };
    let asking = join.with_contacts(|contacts| check.keep_asking(contacts));
    tokio::join!(no_spare, read_only, differing, asking, check.watch_for_loss());
}

/// A notary that has answered once gets a second chance, since it may be restarting. While the member is stale, the
/// silence may be its own line's.
async fn until_no_notary_is_spare(member: &Member) {
    let mut has_second_chance = false;
    loop {
        let has_spare = member.has_spare_notary().await;
        let is_excused = has_spare.is_none()
            && (member.status().stale || std::mem::take(&mut has_second_chance));
        if has_spare != Some(true) && !is_excused && member.ending().is_none() {
            return;
        }
        has_second_chance |= has_spare == Some(true);
        let pauses = &TIMERS.join.cross_check;
        sleep(if is_excused { *pauses.start() } else { *pauses.end() }).await;
        member.until_taking_part().await;
    }
}

/// Waits until the recomputed room has taken over. It does once it has the member's heads, which a notary
/// and a feeder may have made up. The member then stops answering, so that they cannot hold on to it. But a
/// partition looks the same, so the room still waits for the member's bans.
pub(super) async fn until_handed_over(join: &Join, member: &Member) {
    let is_late = timeout(*TIMERS.join.cross_check.start(), member.handed_over()).await.is_err();
    if is_late && member.chosen_by() == ChosenBy::Room {
        let reason = "nobody gives the events that a notary has signed".into();
        join.withdraw(Withdrawal::Lost, reason).await;
    }
    member.handed_over().await;
}

async fn recompute(join: &Join, reason: &str) {
    if join.saved().is_some_and(|saved| saved.goal.until() < Stage::Resident) {
        tracing::info!(room = %join.room_id, reason, "recomputing the room in the background");
        let _ = join.save(|saved| saved.goal.reside_unasked()).await;
    }
}

impl CrossCheck<'_> {
    /// Asks each server again and again, until it objects.
    async fn keep_asking(&self, contacts: Vec<ServerName>) {
        let Some(JoinStatus { held_by, contested_by, .. }) = self.join.status() else { return };
        let others = held_by.into_iter().chain(self.member.witnesses());
        let mut servers = BTreeSet::from_iter(contacts.iter().cloned().chain(others));
        let ask = async |name: ServerName, pause| {
            sleep(pause).await;
            (self.opinion_of(&name).await, name)
        };
        let (mut opinions, soon) = (FuturesUnordered::new(), TIMERS.witness.dispute_delay);
        let open = servers.iter().filter(|name| !contested_by.contains(name));
        open.for_each(|name| opinions.push(ask(name.clone(), soon)));
        while let Some(((opinion, believed), name)) = opinions.next().await {
            if opinion == Opinion::Objects {
                self.note_objection(&name, &believed).await;
                continue;
            } else if opinion == Opinion::Agrees && !self.has_checked_join(&name) {
                let _ = self.join.save(|it| it.status.checked_by.push(name.clone())).await;
            } else if opinion == Opinion::Absent
                && contacts.contains(&name)
                && let Some(referral) = self.referral_of(&name).await
            {
                let residents = add_referred(&mut servers, referral);
                residents.into_iter().for_each(|resident| opinions.push(ask(resident, soon)));
            }
            opinions.push(ask(name, *TIMERS.join.cross_check.end()));
        }
    }

    /// Withdraws a join whose history does not come, while a server that has objected will not take the join.
    /// One that does take it can give the history itself, and a slow history alone may be honest overload.
    async fn watch_for_loss(&self) {
        self.join.until(|saved| saved.contested.is_some()).await;
        let (began, mut last_progress) = (Instant::now(), (0, Instant::now()));
        loop {
            sleep(TIMERS.feed.member_stale).await;
            let Some(status) = self.join.status().filter(|it| it.withdrawn.is_none()) else {
                continue;
            };
            if status.events_fetched != last_progress.0
                && began.elapsed() < TIMERS.join.history_check
            {
                last_progress = (status.events_fetched, Instant::now());
            }
            if last_progress.1.elapsed() < *TIMERS.join.cross_check.start() {
                continue;
            }
            last_progress.1 = Instant::now();
            for name in status.contested_by {
                if self.rules_out_join(&name).await {
                    let reason = format!("{name} contests the join, and its history does not come");
                    return self.join.withdraw(Withdrawal::Lost, reason).await;
                }
            }
        }
    }

    /// Whether a server does not take the join, and refuses it, lacks its parents, or signs another state before it.
    /// A partition can cause that lack too, but so can liars that have invented the parents and vanished.
    async fn rules_out_join(&self, name: &ServerName) -> bool {
        let Err(failure) = client::send_join(&self.parts.client, name, &self.event).await else {
            return false;
        };
        // Unlike the join, this question needs no key of ours, and so no notary.
        let (at, timeout) = (&self.at_join.at(), TIMERS.join.join_request);
        let inquiry = Inquiry { room_id: &self.join.room_id, at, via: "", timeout };
        match self.parts.witnesses.ask(name, inquiry).await.map_err(client::failure) {
            Ok(reply) if self.at_join.is_contradicted_by(&reply.signed.statement) => true,
            Err(Failure::LacksParents(_)) => true,
            _ => failure.turns_down(),
        }
    }

    fn is_fed(&self) -> bool {
        !self.member.status().read_only
    }

    fn has_checked_join(&self, name: &ServerName) -> bool {
        self.join.status().is_some_and(|status| status.checked_by.contains(name))
    }

    /// The residents that a contact refers to, if it is only a member.
    async fn referral_of(&self, contact: &ServerName) -> Option<Referral> {
        let (subject, query) =
            (("join", &self.join.room_id, &*self.join.user), TemplateQuery::default());
        let answer = client::ask_for_template(&self.parts.client, contact, subject, &query);
        match timeout(TIMERS.join.join_request, answer).await.map(|it| it.map_err(client::failure))
        {
            Ok(Err(Failure::Referred(it))) => Some(it),
            _ => None,
        }
    }

    /// Asks a server until it answers: about the join until it has agreed to that, and then about our heads.
    async fn opinion_of(&self, name: &ServerName) -> (Opinion, Believed) {
        self.join.until(|it| it.status.withdrawn.is_none() || it.status.may_be_reinstated()).await;
        let (mut questioning, mut pauses) = (None, Backoff::new(&TIMERS.feed.member_return));
        while !self.parts.disputes.convictions().is_convicted(name) {
            let believed = self.member.believed().filter(|_| self.has_checked_join(name));
            let believed = believed.unwrap_or_else(|| self.at_join.clone());
            if self.join.status().is_some_and(|it| it.may_be_reinstated()) {
                // Our heads stand still, and all that is left to check is a notary's word that we are out.
                if refusals::ask(&self.parts.client, name, &self.event).await.unwrap_or(false) {
                    return (Opinion::Objects, believed);
                }
            } else if let Some(mut it) = questioning.take().or_else(|| self.questioning(believed)) {
                match self.ask(name, &mut it).await {
                    Opinion::Unknown => {}
                    Opinion::Lacks => pauses.reset(),
                    opinion => return (opinion, it.believed),
                }
                questioning = Some(it);
            }
            let pause = pauses.fail(&mut rand::rng());
            sleep(pause + TIMERS.feed.member_stale).await;
        }
        (Opinion::Unknown, self.at_join.clone())
    }

    /// There is nothing to ask about heads that no notary has called recent, as after a restart.
    fn questioning(&self, believed: Believed) -> Option<Questioning> {
        let age = match believed == self.at_join {
            true => Duration::from_millis(now_ms().abs_diff(self.event.origin_server_ts())),
            false => self.is_fed().then_some(Duration::ZERO)?,
        };
        Some(Questioning::new(believed, age, now().time))
    }

    async fn ask(&self, name: &ServerName, questioning: &mut Questioning) -> Opinion {
        let (witnesses, at) = (&self.parts.witnesses, &questioning.believed.at());
        let timeout = TIMERS.join.join_request;
        let inquiry = Inquiry { room_id: &self.join.room_id, at, via: "", timeout };
        let answer = witnesses.ask(name, inquiry).await.map_err(client::failure).map(|reply| {
            let lacked = witnesses.clocks().age_of(&reply.signed.signature, now()).restrictions;
            (reply.signed.statement, lacked)
        });
        let has_no_time = matches!(answer, Ok((_, Duration::MAX)));
        match questioning.hear(answer, now().time, TIMERS) {
            Opinion::Agrees if has_no_time => Box::pin(self.compare_parents(name)).await,
            opinion => opinion,
        }
    }

    /// A server that has restarted no longer knows how long our heads have lacked what it has. It objects if a
    /// fresh feed does not bring the events that it builds on.
    async fn compare_parents(&self, name: &ServerName) -> Opinion {
        let cited = client::cited_by_leave(&self.parts.client, name, &self.event).await;
        let parents = match cited {
            Ok(cited) => cited.prev_events,
            // It has our own ban, or the notaries have yet to tell us of a removal.
            Err(ClientError::Refused(it)) if it.status == 403 && !it.has(HAS_LEFT) => Vec::new(),
            // It is out of the room or stuck, and has still signed the same state.
            Err(_) => return Opinion::Agrees,
        };
        let began = Instant::now();
        while began.elapsed() < TIMERS.feed.member_read_only {
            let reached = self.member.ancestors_among(&parents, &self.member.heads()).await;
            let is_in = self.member.has_join_of(self.event.sender()).await;
            match (reached, is_in) {
                (_, Ok(false)) => return Opinion::Agrees,
                (Ok(reached), _) if !parents.is_empty() && reached.len() == parents.len() => {
                    return Opinion::Agrees;
                }
                (Ok(_), Ok(true)) if !self.member.status().stale => {
                    sleep(TIMERS.feed.member_gap).await
                }
                _ => return Opinion::Unknown,
            }
        }
        Opinion::Objects
    }

    async fn note_objection(&self, by: &ServerName, believed: &Believed) {
        tracing::warn!(room = %self.join.room_id, %by, "a notary's word is contested, so the room is recomputed");
        let record = |saved: &mut SavedJoin| {
            saved.status.checked_by.retain(|name| name != by);
            saved.status.contested_by.retain(|name| name != by);
            saved.status.contested_by.push(by.clone());
            saved.contested =
                Some((believed.at().events().into(), believed.state_hash.to_string()));
            saved.goal.reside_unasked();
        };
        let _ = self.join.save(record).await;
    }
}
