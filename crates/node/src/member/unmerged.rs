//! Events that a member shows before its heads lead to them.
//!
//! A burst of joins leaves more forward extremities than a feed has heads, and after a heal some
//! wait for many seconds to be merged. Their events come beside the updates, under the witnesses'
//! signatures on their seals. They change the timeline, and neither the heads nor the state.

use std::time::Duration;

use roomstate_certificate::frame::{self, Age, Frame};
use roomstate_certificate::{Finding, Invalid, SealsSignature};
use roomstate_event::ServerName;
use roomstate_event::codec::DecodeError;
use roomstate_federation::now;
use roomstate_protocol::feed::wire::Unmerged;
use roomstate_store::Database;

use super::entries::Row;
use super::residents::Miss;
use super::{Inner, Member, View, evasions, timeline};

/// The most messages of unmerged events that wait for the member to take their heads.
const MOST_WAITING: usize = 4;
/// So many unmerged removals hold their users' messages back. Further ones hide those once they are merged.
const MOST_BANS: usize = 256;

/// The heads of a feed's last update, and the unmerged events that are judged against them.
pub(super) struct LastUpdate {
    heads: Finding,
    /// A member may refuse heads until they come again with fresher signatures.
    is_taken: bool,
    waiting: Vec<(Vec<SealsSignature>, Unmerged)>,
    /// Whether the member has had to drop unmerged events, which this feed will not send again.
    has_dropped: bool,
}

impl LastUpdate {
    pub fn after(earlier: Option<Self>, heads: Finding, is_taken: bool) -> Self {
        let has_dropped = earlier
            .as_ref()
            .is_some_and(|it| it.has_dropped || it.heads != heads && !it.waiting.is_empty());
        let waiting = earlier.filter(|it| it.heads == heads).map(|it| it.waiting);
        Self { heads, is_taken, waiting: waiting.unwrap_or_default(), has_dropped }
    }

    /// Whether the member follows this feed again after dropping some of its unmerged events. They may
    /// not be merged for a long time, so it should ask for the feed anew.
    pub fn needs_new_start(&self) -> bool {
        self.is_taken && self.has_dropped
    }

    /// Whether the member has all that this feed has sent.
    pub fn is_in_step(&self) -> bool {
        self.is_taken && !self.has_dropped
    }

    pub fn add(&mut self, signatures: Vec<SealsSignature>, unmerged: Unmerged) {
        self.has_dropped |= self.waiting.len() >= MOST_WAITING;
        self.waiting.truncate(MOST_WAITING - 1);
        self.waiting.push((signatures, unmerged));
    }

    /// Shows the events that wait, if the member has the heads. Returns how long their check took.
    pub async fn show_unmerged(
        &mut self,
        member: &Member,
        feeder: &ServerName,
    ) -> Result<Duration, Miss> {
        let mut took = Duration::ZERO;
        if self.is_taken {
            for (signatures, unmerged) in std::mem::take(&mut self.waiting) {
                let taking = member.take_unmerged(feeder, &self.heads, signatures, unmerged);
                let (is_shown, check_took) = taking.await?;
                self.has_dropped |= !is_shown;
                took += check_took;
            }
        }
        Ok(took)
    }
}

impl Member {
    /// Returns whether the member still had the heads, and how long the check took.
    async fn take_unmerged(
        &self,
        feeder: &ServerName,
        heads: &Finding,
        signatures: Vec<SealsSignature>,
        unmerged: Unmerged,
    ) -> Result<(bool, Duration), Miss> {
        let (member, feeder, heads) = (self.clone(), feeder.clone(), heads.clone());
        let (at, state_hash) = (heads.at.clone(), heads.state_hash);
        let checking = crate::blocking::spawn(move || {
            let began = now().time;
            let frame = member.check_unmerged(&feeder, &heads, &signatures, &unmerged)?;
            Ok::<_, Invalid>((frame, now().since(began)))
        });
        let (mut frame, took) = checking.await??;
        tracing::debug!(events = frame.events.len(), "unmerged events have been checked");
        // The others are judged when they are merged, in a state that has their own ancestors.
        frame.events.retain(|event| event.is_shown && event.pdu.is_whole());
        // Witnesses sign the seal of any event, also of one from before our join.
        let joined_ms = self.view.borrow().progress.joined_ms;
        frame.events.retain(|event| event.pdu.origin_server_ts() >= joined_ms);
        let reaches = self.reaches_in(&at, state_hash, &frame, Age::Unmerged).await?;
        let removals = self.removals_that_pass(&at, state_hash, &frame).await?;
        let append = move |member: &Inner, database: &mut Database, view: &mut View| {
            // Another feed may have brought a ban since.
            if view.progress.at() != at || view.progress.ending.is_some() {
                return Ok(false);
            }
            let removals = evasions::not_yet_merged(member, database, removals)?;
            timeline::append_unmerged(member, database, view, frame.events, &reaches)?;
            for removal in &removals {
                if view.progress.unmerged_bans.len() < MOST_BANS
                    && Row::of(member, database, &removal.id())?.is_some()
                {
                    let user = removal.state_key().unwrap_or_default().into();
                    view.progress.unmerged_bans.insert(user, removal.id());
                    view.unmerged_ban_at = now().time;
                }
            }
            evasions::hide_newest(member, database, view, removals)?;
            Ok(true)
        };
        Ok((self.write(append).await?, took))
    }

    fn check_unmerged(
        &self,
        feeder: &ServerName,
        heads: &Finding,
        signatures: &[SealsSignature],
        Unmerged { seals, frame }: &Unmerged,
    ) -> Result<Frame, Invalid> {
        if seals.create != self.create.id() {
            return Err(DecodeError("the seals are of another room").into());
        }
        let keys = self.policy.keys();
        let is_excluded = |name: &str| {
            !self.policy.families.are_independent(feeder, name)
                || self.services.convictions.is_convicted(name)
        };
        for signed in signatures.iter().filter(|it| seals.check(it, &keys).is_err()) {
            self.note_unusable(feeder, &signed.signature.server);
        }
        let vouched = seals.vouched(signatures, (&*self.policy, &keys), is_excluded);
        let (create, state_hash) = (&self.create, heads.state_hash);
        frame::verify(frame, frame::Context { create, state_hash, age: Age::Unmerged }, &vouched)
    }
}

#[cfg(test)]
mod tests {
    use roomstate_certificate::{At, Hash, RoomRef, Seals};
    use roomstate_event::{EventId, RoomVersion};

    use super::*;

    /// What a member makes of updates to numbered heads, which it takes or refuses. Unmerged events
    /// follow each that it refuses.
    fn after(updates: &[(u8, bool)]) -> LastUpdate {
        let next = |last, &(number, is_taken): &(u8, bool)| {
            let id = EventId::from_bytes([number; 32]);
            let room = RoomRef { create: id, room_id: "!room".into(), version: RoomVersion::V12 };
            let (at, state_hash) = (At::heads([id]), Hash([0; 32]));
            let heads = Finding { room, at, accepted: true, state_hash, entries: 0 };
            let mut last = LastUpdate::after(last, heads, is_taken);
            if !is_taken {
                last.add(
                    Vec::new(),
                    Unmerged { seals: Seals { create: id, links: Vec::new() }, frame: Vec::new() },
                );
            }
            Some(last)
        };
        updates.iter().fold(None, next).unwrap()
    }

    #[test]
    fn a_feed_is_started_anew_once_it_is_followed_again_after_unmerged_events_were_dropped() {
        assert!(after(&[(1, false), (2, true)]).needs_new_start());
        assert!(!after(&[(1, false), (2, false)]).needs_new_start());
        assert!(after(&[(1, false), (1, true)]).is_in_step());
        assert!(after(&[(1, true), (2, true)]).is_in_step());
    }
}
