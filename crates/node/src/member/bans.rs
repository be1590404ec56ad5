//! Keeping the bans that a member has when it moves to another branch.
//!
//! The member remembers a few events that lead to all its bans, and finds out which of its
//! witnesses hold those. Only their signatures can move it to heads that may lack one.

use std::collections::{BTreeSet, HashSet};
use std::io;

use roomstate_certificate::frame::SealedEvent;
use roomstate_certificate::{Finding, Link, Policy};
use roomstate_event::{EventId, ServerName};
use roomstate_federation::now;
use roomstate_protocol::Time;
use roomstate_protocol::feed::BanHolders;
use roomstate_protocol::feed::wire::MAX_HEADS;
use roomstate_protocol::witness::Age;
use roomstate_store::Database;

use super::progress::Progress;
use super::{Inner, Member, TIMERS, View, timeline};
use crate::rooms::restricts;

/// The restrictions between a member's heads and new ones.
#[derive(PartialEq)]
pub(super) enum Restrictions {
    None,
    /// These lead to all of them, and to the member's heads.
    Newest(Vec<EventId>),
    /// These lead to all of them.
    Beside(Vec<EventId>),
    /// The frame leaves events out.
    Unknown,
}

impl Progress {
    /// The holders after a restart. Those that have signed the stored heads held every ban in them.
    pub(super) fn restore_ban_holders(&mut self, policy: &Policy) -> BanHolders {
        let signatures = self.signatures();
        let has_signed = |name: &&ServerName| signatures.iter().any(|it| **name == *it.server);
        let signers = BTreeSet::from_iter(policy.witnesses().iter().filter(has_signed).cloned());
        // The operator gives up witnesses that are gone for good by no longer naming them.
        if signers.is_empty() && !signatures.is_empty() {
            self.ban_heads.clear();
        } else if self.ban_heads.is_empty() {
            self.ban_heads = self.head_ids();
        }
        BanHolders::of(signers, now().time)
    }
}

impl View {
    /// Whether heads on another branch, which these witnesses have signed for, have our bans.
    pub(super) fn keeps_bans(&self, signers: &BTreeSet<ServerName>, age: Age, now: Time) -> bool {
        self.progress.ban_heads.is_empty() || self.ban_holders.vouch_for(signers, age, now)
    }

    /// Notes who has signed for the heads that we have just moved to, and what those have brought.
    pub(super) fn note_signers(&mut self, signers: BTreeSet<ServerName>, brought: Restrictions) {
        let before = &self.progress.ban_heads;
        let ban_heads = match brought {
            _ if before.is_empty() => self.progress.head_ids(),
            Restrictions::None => before.clone(),
            Restrictions::Newest(new) => new,
            Restrictions::Beside(new) if before.len() + new.len() <= MAX_HEADS => {
                BTreeSet::from_iter(before.iter().copied().chain(new)).into_iter().collect()
            }
            Restrictions::Beside(_) | Restrictions::Unknown => self.progress.head_ids(),
        };
        if ban_heads != *before {
            (self.progress.ban_heads, self.ban_holders) = (ban_heads, BanHolders::default());
        }
        signers.into_iter().for_each(|signer| self.ban_holders.add(signer, now().time));
    }
}

impl Member {
    /// Asks those signers of a refused update that are no known holders whether they have our bans.
    pub(super) fn look_for_ban_holders(&self, mut signers: BTreeSet<ServerName>, update: &Finding) {
        let view @ View { progress, ban_holders, .. } = &*self.view.borrow();
        signers.retain(|signer| !ban_holders.contains(signer));
        if signers.is_empty() || progress.ban_heads.is_empty() {
            return;
        }
        self.contacts.lock().needs_ban_holders =
            self.recency(view).is_read_only(now().time, &TIMERS);
        for witness in signers {
            let heads = progress.ban_heads.clone();
            self.spawn(self.clone().ask_whether_it_holds(witness, heads, update.clone()));
        }
    }

    async fn ask_whether_it_holds(self, witness: ServerName, heads: Vec<EventId>, update: Finding) {
        if self.is_held_by(&witness, &heads).await {
            let add = move |_: &Inner, _: &mut Database, view: &mut View| {
                if view.progress.ban_heads == heads {
                    view.ban_holders.add(witness, now().time);
                }
                Ok(())
            };
            let _ = self.write(add).await;
        } else if self.status().read_only {
            Box::pin(self.offer_bans(&witness, &update)).await;
        }
    }
}

impl Restrictions {
    /// Those between the heads `held` and the heads `seals`, whose frame has these `events`.
    pub(super) fn between(
        member: &Inner,
        database: &mut Database,
        held: &[EventId],
        events: &[SealedEvent],
        seals: &[Link],
    ) -> io::Result<Self> {
        let at_hand = events.iter().map(|event| event.pdu.id()).chain(held.iter().copied());
        let at_hand = HashSet::<EventId>::from_iter(at_hand);
        let cited = events.iter().flat_map(|event| &event.record.prev).chain(seals);
        let others = BTreeSet::from_iter(cited.filter(|link| !at_hand.contains(&link.id)).copied());
        Ok(match timeline::unknown_among(member, database, others)?.is_empty() {
            true => Self::among(events, held),
            false => Self::Unknown,
        })
    }

    /// The `events` come ancestors first.
    fn among(events: &[SealedEvent], held: &[EventId]) -> Self {
        let (mut newest, mut below) = (Vec::new(), HashSet::<EventId>::new());
        for event in events.iter().rev().map(|event| &event.pdu) {
            let is_below = below.contains(&event.id());
            if is_below || restricts(event) {
                below.extend(event.prev_events());
                newest.extend((!is_below).then(|| event.id()));
            }
        }
        match newest.len() {
            0 => Self::None,
            1..=MAX_HEADS if held.iter().all(|id| below.contains(id)) => Self::Newest(newest),
            _ => Self::Beside(newest),
        }
    }
}
