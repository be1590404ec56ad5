//! Asking about the events on which the witnesses have yet to agree, or whose copies have not come.

use std::collections::BTreeMap;
use std::time::Duration;

use rand::seq::SliceRandom;
use roomstate_certificate::marks::{Judgement, MAX_BASES, MAX_LISTED};
use roomstate_event::EventId;
use roomstate_federation::{now, sleep_until};
use roomstate_protocol::feed::updates::{Base, Subject};
use roomstate_protocol::feed::view::{Count, Facts, Pending};
use roomstate_protocol::feed::{Attempt, Fruit, Pursuit};
use tokio::time::timeout;

use super::residents::Miss;
use super::{Member, TIMERS, moves};

/// The rest after a question that has settled some events and left others.
const REST: Duration = Duration::from_millis(250);

impl Member {
    /// What it means that no answer has come. While the witnesses sign the feed, the events must have vanished. And
    /// residents may refuse a removed server for good.
    pub(super) fn fruit_of_silence(&self) -> Fruit {
        let is_stale = self.recency(&self.view.borrow()).is_stale(now().time, &TIMERS);
        if is_stale && self.ending().is_none() { Fruit::Silence } else { Fruit::Discord }
    }
}

/// Asks about the pending events of all bases together, whenever those of one are due.
pub(super) async fn keep_settling(member: &Member) {
    let mut pursuits = BTreeMap::<Vec<EventId>, Pursuit>::new();
    loop {
        let seen = member.view.borrow().progress.moves.clone();
        pursuits.retain(|base, _| seen.pending().iter().any(|it| it.base == *base));
        for Pending { base, .. } in seen.pending() {
            let pause = *TIMERS.feed.member_pursuit.start();
            let begin = || Pursuit::new(now().time, pause, TIMERS, &mut rand::rng());
            pursuits.entry(base.clone()).or_insert_with(begin);
        }
        let mut asked = seen.pending().to_vec();
        asked.sort_by_key(|it| pursuits[&it.base].due());
        tokio::select! {
            biased;
            () = member.until_other_than(&seen) => continue,
            () = sleep_until(asked.first().map(|it| pursuits[&it.base].due())) => {}
        }
        let attempt = pursuits[&asked[0].base].attempt(now().time);
        let asked = as_many_as_fit(asked);
        let fruit = standing_still(member, Box::pin(ask(member, &asked, attempt))).await;
        let left = member.view.borrow().progress.moves.clone();
        for Base { heads: base, events } in asked {
            let is_left =
                |id| left.pending().iter().any(|it| it.base == base && it.events.contains(id));
            let fruit = if events.iter().all(is_left) { fruit } else { Fruit::Progress(REST) };
            let note = |it: &mut Pursuit| it.note(now().time, attempt, fruit, &mut rand::rng());
            if pursuits.get_mut(&base).is_some_and(note) {
                let give_up = move |member: &_, database: &mut _, view: &mut _| {
                    moves::change(member, database, view, |moves, _| moves.give_up_pending(&base))
                };
                let _ = member.write(give_up).await;
            }
        }
    }
}

/// Marks count only at the present heads, and in a busy room those would move during every question. So the feed
/// waits for the `work` a little.
async fn standing_still<T>(member: &Member, mut work: impl Future<Output = T> + Unpin) -> T {
    let turn = member.moving.lock().await;
    if let Ok(done) = timeout(TIMERS.feed.member_gap_hedge, &mut work).await {
        return done;
    }
    drop(turn);
    work.await
}

/// As many as one question lists. Of too many for one base it takes a random part, so that none starves the others.
fn as_many_as_fit(pending: Vec<Pending>) -> Vec<Base> {
    let (mut bases, mut room) = (Vec::new(), MAX_LISTED);
    for Pending { base, events } in pending.into_iter().take(MAX_BASES) {
        let mut events = Vec::from_iter(events);
        events.shuffle(&mut rand::rng());
        events.truncate(room);
        room -= events.len();
        bases.extend((!events.is_empty()).then_some(Base { heads: base, events }));
    }
    bases
}

/// Returns what the attempt has brought for the events that are still pending.
async fn ask(member: &Member, bases: &[Base], attempt: Attempt) -> Fruit {
    let is_decided =
        |it: Facts| it.is_in.is_some() && it.judgement.is_some_and(|it| it != Judgement::Wait);
    let is_enough = |count: &Count| count.facts().all(is_decided);
    let heads = member.view.borrow().progress.moves.heads().to_vec();
    let subject = Subject::Pending(bases.into());
    let marked = match member.ask_for_marks(heads, subject, attempt, is_enough).await {
        Ok((marked, _)) => marked,
        Err(Miss(reason)) => {
            tracing::debug!(
                room = member.room_id().as_str(),
                reason,
                "pending events stay unmarked"
            );
            return member.fruit_of_silence();
        }
    };
    let settle = move |member: &_, database: &mut _, view: &mut _| {
        moves::settle(member, database, view, &marked)
    };
    match member.write(settle).await {
        Ok(Ok(())) => Fruit::Discord,
        Ok(Err(_)) | Err(_) => Fruit::Silence,
    }
}
