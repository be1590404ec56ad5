//! Keeping watch on a room's notaries, while they are a member's witnesses.
//!
//! The only remedy is stage 3. It begins in the background if the room has no notary to spare, once the
//! member is read-only, and after any server's objection. So a liar costs no more than one recomputation.

use std::collections::BTreeSet;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use roomstate_event::{Pdu, ServerName};
use roomstate_federation::now;
use roomstate_protocol::join::ChosenBy;
use roomstate_protocol::join::cross_check::{Believed, Opinion};
use roomstate_protocol::{Backoff, Timers};
use tokio::time::{Instant, sleep, sleep_until, timeout, timeout_at};

use super::{Join, Parts, SavedJoin, Stage, Withdrawal, client, membership, refusals};
use crate::member::Member;
use crate::witness::Inquiry;

const TIMERS: &Timers = &Timers::DEFAULT;
/// With fewer notaries than this, one failure would leave a member read-only.
const ENOUGH_NOTARIES: usize = 2;

/// The checks of one membership.
struct CrossCheck<'a> {
    parts: &'a Parts,
    join: &'a Join,
    member: &'a Member,
    event: Pdu,
    /// The contacts, the residents that have taken the join in their place, and the notaries.
    servers: BTreeSet<ServerName>,
}

/// If a join rests on the room's notaries, has it go on to stage 3 as soon as there is a reason.
pub(super) async fn run(parts: &Parts, join: &Join, member: Option<&Member>) {
    let is_open = |it: &SavedJoin| it.rests_on_notaries() && it.status.stage < Stage::Resident;
    let Some(saved) = join.saved().filter(is_open) else { return };
    let Some(member) = member.filter(|it| it.chosen_by() == ChosenBy::Room) else {
        return recompute(join, "the room's notaries no longer count as its witnesses").await;
    };
    let Some(beginning) = membership::saved_beginning(&saved) else { return };
    let first = match saved.status.checked_by.is_empty() {
        true => Some(Believed { heads: beginning.parents, state_hash: beginning.state_hash }),
        false => member.believed(),
    };
    let contacts = saved.contacts.iter().chain(&saved.status.held_by).cloned();
    let servers = contacts.chain(member.witnesses()).collect();
    let check = CrossCheck { parts, join, member, event: beginning.join, servers };
    drop(saved);
    let read_only = async {
        member.until_read_only().await;
        recompute(join, "no notary has signed the room's state lately").await;
    };
    check.require_spare_notary(&[]).await;
    tokio::join!(read_only, check.until_contested(first));
}

/// Waits until the recomputed room has taken over. It does once it has the member's heads, which a notary
/// and a feeder may have made up. The member is then given up, so that they cannot hold on to it.
pub(super) async fn until_handed_over(join: &Join, member: &Member) {
    let is_late = timeout(*TIMERS.join.cross_check.start(), member.handed_over()).await.is_err();
    if is_late && member.chosen_by() == ChosenBy::Room {
        let reason = "nobody gives the events that a notary has signed".into();
        join.withdraw(Withdrawal::Lost, reason).await;
    }
    member.handed_over().await;
}

async fn recompute(join: &Join, reason: &str) {
    if join.saved().is_some_and(|saved| saved.until < Stage::Resident) {
        tracing::info!(room = %join.room_id, reason, "recomputing the room in the background");
        let _ = join.save(|saved| saved.until = Stage::Resident).await;
    }
}

impl CrossCheck<'_> {
    async fn until_contested(&self, mut next: Option<Believed>) {
        while let Some(believed) = next
            && self.join.saved().is_some_and(|saved| saved.contested.is_none())
        {
            let taken_at = Instant::now();
            let next_round = taken_at + *TIMERS.join.cross_check.end();
            sleep(*TIMERS.join.cross_check.start()).await;
            let _ = timeout_at(next_round, Box::pin(self.round(&believed, taken_at))).await;
            sleep_until(next_round).await;
            self.join.until(|saved| saved.status.withdrawn != Some(Withdrawal::Left)).await;
            next = self.member.believed();
        }
    }

    /// Asks every server until it answers, or one objects.
    async fn round(&self, believed: &Believed, taken_at: Instant) {
        let mut opinions = FuturesUnordered::new();
        for name in &self.servers {
            opinions.push(async move { (name, self.opinion_of(name, believed, taken_at).await) });
        }
        let mut absent = Vec::new();
        while let Some((name, opinion)) = opinions.next().await {
            match opinion {
                Opinion::Objects => return self.note_objection(name, believed).await,
                Opinion::Agrees
                    if self.join.status().is_some_and(|it| it.checked_by.contains(name)) => {}
                Opinion::Agrees => {
                    let _ = self.join.save(|it| it.status.checked_by.push(name.clone())).await;
                }
                Opinion::Absent | Opinion::Unknown => {
                    absent.push(name.clone());
                    self.require_spare_notary(&absent).await;
                }
            }
        }
    }

    async fn opinion_of(
        &self,
        name: &ServerName,
        believed: &Believed,
        taken_at: Instant,
    ) -> Opinion {
        let mut pauses = Backoff::new(&TIMERS.feed.member_return);
        while !self.parts.disputes.convictions().is_convicted(name) {
            match self.ask(name, believed, taken_at.elapsed()).await {
                Opinion::Unknown => {}
                opinion => return opinion,
            }
            let pause = pauses.fail(&mut rand::rng());
            sleep(pause).await;
        }
        Opinion::Absent
    }

    async fn ask(&self, name: &ServerName, believed: &Believed, age: Duration) -> Opinion {
        // Our heads stand still then, and all that is left to check is a notary's word that we are out.
        if let Some(status) = self.join.status().filter(|it| it.withdrawn.is_some()) {
            let is_in = refusals::ask(&self.parts.client, name, &self.event);
            return match status.may_be_reinstated() && is_in.await.unwrap_or(false) {
                true => Opinion::Objects,
                false => std::future::pending().await,
            };
        }
        let (witnesses, at, timeout) =
            (&self.parts.witnesses, &believed.at(), TIMERS.join.join_request);
        let inquiry = Inquiry { room_id: &self.join.room_id, at, via: "", timeout };
        let answer = witnesses.ask(name, inquiry).await.map_err(client::failure).map(|reply| {
            let lacked = witnesses.clocks().age_of(&reply.signed.signature, now()).restrictions;
            (reply.signed.statement, lacked)
        });
        believed.opinion(answer, age, TIMERS)
    }

    async fn note_objection(&self, by: &ServerName, believed: &Believed) {
        tracing::warn!(room = %self.join.room_id, %by, "a notary's word is contested, so the room is recomputed");
        let record = |saved: &mut SavedJoin| {
            saved.status.checked_by.retain(|name| name != by);
            saved.status.contested_by.push(by.clone());
            saved.contested =
                Some((believed.at().events().into(), believed.state_hash.to_string()));
            saved.until = Stage::Resident;
        };
        let _ = self.join.save(record).await;
    }

    async fn require_spare_notary(&self, absent: &[ServerName]) {
        if self.member.witnesses().filter(|name| !absent.contains(name)).count() < ENOUGH_NOTARIES {
            recompute(self.join, "the room has no notary to spare").await;
        }
    }
}
