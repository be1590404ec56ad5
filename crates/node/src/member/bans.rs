//! Keeping the bans that a member has when it moves to another branch.
//!
//! The member remembers the last heads that may have brought a ban, and finds out which of its
//! witnesses hold those. Only their signatures can move it to heads that may lack one.

use std::collections::{BTreeSet, HashSet};
use std::io;

use roomstate_certificate::frame::SealedEvent;
use roomstate_certificate::{Link, Policy};
use roomstate_event::{EventId, Pdu, ServerName};
use roomstate_federation::now;
use roomstate_protocol::Time;
use roomstate_protocol::feed::BanHolders;
use roomstate_protocol::feed::wire::AncestryRequest;
use roomstate_protocol::witness::Age;
use roomstate_store::Database;

use super::progress::Progress;
use super::{Inner, Member, TIMERS, View, timeline};
use crate::rooms::membership_of;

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

    /// Notes who has signed for the heads that we have just moved to.
    pub(super) fn note_signers(&mut self, signers: BTreeSet<ServerName>, may_have_new_ban: bool) {
        if may_have_new_ban || self.progress.ban_heads.is_empty() {
            self.progress.ban_heads = self.progress.head_ids();
            self.ban_holders = BanHolders::default();
        }
        signers.into_iter().for_each(|signer| self.ban_holders.add(signer, now().time));
    }
}

impl Member {
    /// Asks those signers of a refused update that are no known holders whether they have our bans.
    pub(super) fn look_for_ban_holders(&self, mut signers: BTreeSet<ServerName>) {
        let View { progress, recency, ban_holders, .. } = &*self.view.borrow();
        signers.retain(|signer| !ban_holders.contains(signer));
        if signers.is_empty() || progress.ban_heads.is_empty() {
            return;
        }
        self.contacts.lock().needs_ban_holders = recency.is_read_only(now().time, &TIMERS);
        for witness in signers {
            self.spawn(self.clone().ask_whether_it_holds(witness, progress.ban_heads.clone()));
        }
    }

    /// A witness answers about the ancestry of events once it has resolved them. Unlike a statement,
    /// that costs it no merge.
    async fn ask_whether_it_holds(self, witness: ServerName, heads: Vec<EventId>) {
        let question =
            AncestryRequest { events: Vec::new(), of: heads.clone(), of_first_loss: false };
        let request = self.post(&witness, "ancestry", &question).timeout(TIMERS.feed_trial);
        if request.send().await.is_ok() {
            let add = move |_: &Inner, _: &mut Database, view: &mut View| {
                if view.progress.ban_heads == heads {
                    view.ban_holders.add(witness, now().time);
                }
                Ok(())
            };
            let _ = self.write(add).await;
        }
    }
}

/// Whether an event is a ban, a kick, an unban, an ACL, a join rule or power levels.
pub(super) fn restricts(event: &Pdu) -> bool {
    match event.event_type() {
        "m.room.member" => {
            event.state_key() != Some(event.sender())
                && matches!(membership_of(event).as_deref(), Some("ban" | "leave"))
        }
        "m.room.power_levels" | "m.room.join_rules" | "m.room.server_acl" => {
            event.state_key().is_some()
        }
        _ => false,
    }
}

/// Whether there may be such an event between the heads `held` and the heads `seals`: among the
/// `events` of their frame, or among those that it leaves out.
pub(super) fn may_bring_restriction(
    member: &Inner,
    database: &mut Database,
    held: &[EventId],
    events: &[SealedEvent],
    seals: &[Link],
) -> io::Result<bool> {
    if events.iter().any(|event| restricts(&event.pdu)) {
        return Ok(true);
    }
    let at_hand = events.iter().map(|event| event.pdu.id()).chain(held.iter().copied());
    let at_hand = HashSet::<EventId>::from_iter(at_hand);
    let cited = events.iter().flat_map(|event| &event.record.prev).chain(seals);
    let others = BTreeSet::from_iter(cited.filter(|link| !at_hand.contains(&link.id)).copied());
    Ok(!timeline::unknown_among(member, database, others)?.is_empty())
}
