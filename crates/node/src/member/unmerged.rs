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

use super::residents::Miss;
use super::{Inner, Member, View, timeline};

/// The most messages of unmerged events that wait for the member to take their heads.
const MOST_WAITING: usize = 4;

/// The heads of a feed's last update, and the unmerged events that are judged against them.
pub(super) struct LastUpdate {
    heads: Finding,
    /// A member may refuse heads until they come again with fresher signatures.
    is_taken: bool,
    waiting: Vec<(Vec<SealsSignature>, Unmerged)>,
}

impl LastUpdate {
    pub fn after(earlier: Option<Self>, heads: Finding, is_taken: bool) -> Self {
        let waiting = earlier.filter(|it| it.heads == heads).map(|it| it.waiting);
        Self { heads, is_taken, waiting: waiting.unwrap_or_default() }
    }

    pub fn add(&mut self, signatures: Vec<SealsSignature>, unmerged: Unmerged) {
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
                took += member.take_unmerged(feeder, &self.heads, signatures, unmerged).await?;
            }
        }
        Ok(took)
    }
}

impl Member {
    async fn take_unmerged(
        &self,
        feeder: &ServerName,
        heads: &Finding,
        signatures: Vec<SealsSignature>,
        unmerged: Unmerged,
    ) -> Result<Duration, Miss> {
        let (member, feeder, heads) = (self.clone(), feeder.clone(), heads.clone());
        let (at, state_hash) = (heads.at.clone(), heads.state_hash);
        let checking = crate::blocking::spawn(move || {
            let began = now().time;
            let frame = member.check_unmerged(&feeder, &heads, &signatures, &unmerged)?;
            Ok::<_, Invalid>((frame, now().since(began)))
        });
        let (mut frame, took) = checking.await??;
        // The others are judged when they are merged, in a state that has their own ancestors.
        frame.events.retain(|event| event.is_shown && event.pdu.is_whole());
        self.prepare_for_redactions(&at, state_hash, &frame).await?;
        let append = move |member: &Inner, database: &mut Database, view: &mut View| {
            // Another feed may have brought a ban since.
            if view.progress.at() != at || view.progress.ending.is_some() {
                return Ok(());
            }
            timeline::append_unmerged(member, database, view, frame.events)
        };
        Ok(self.write(append).await.map(|()| took)?)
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
        let keys = self.services.context.keys.keyring().keys();
        let is_excluded =
            |name: &str| *feeder == *name || self.services.convictions.is_convicted(name);
        let vouched = seals.vouched(signatures, (&self.policy, &keys), is_excluded);
        let (create, state_hash) = (&self.create, heads.state_hash);
        frame::verify(frame, frame::Context { create, state_hash, age: Age::Unmerged }, &vouched)
    }
}
