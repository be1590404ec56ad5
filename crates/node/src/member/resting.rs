//! Which rooms have a feed. A quiet room *rests*: it closes its feed, and its witnesses confirm its heads
//! together with those of all other quiet rooms. Their word of a change opens the feed again.

use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use roomstate_event::{EventId, ServerName};
use roomstate_federation::now;
use roomstate_protocol::Time;
use roomstate_protocol::feed::Recency;
use roomstate_protocol::feed::quiet::Standing;
use tokio::sync::{Notify, Semaphore, SemaphorePermit, watch};
use tokio::time::{Instant, sleep, sleep_until, timeout, timeout_at};

use super::{Inner, Member, TIMERS, View};

/// So many rooms have a feed at once. That is half of the requests that a resident takes from one address.
const FEEDS_AT_ONCE: usize = 128;
/// So many of those may be rooms whose witnesses have fallen silent, since a feed will seldom help them.
const UNCONFIRMED_AT_ONCE: usize = 16;

/// The places for feeds, which all memberships share.
pub(super) struct Places {
    feeds: Semaphore,
    unconfirmed: Semaphore,
    /// Has a permit for each room that waits for another to give up its place.
    wanted: Semaphore,
}

/// One room's right to have a feed.
pub(super) struct Place<'a> {
    feed: Option<SemaphorePermit<'a>>,
    unconfirmed: Option<SemaphorePermit<'a>>,
}

/// A room's entry in the list of quiet rooms, for as long as this server is in the room.
pub(super) struct Rest<'a> {
    member: &'a Member,
    /// Rung when the room's [`Standing`] changes.
    news: Arc<Notify>,
}

impl Default for Places {
    fn default() -> Self {
        let [feeds, unconfirmed, wanted] =
            [FEEDS_AT_ONCE, UNCONFIRMED_AT_ONCE, 0].map(Semaphore::new);
        Self { feeds, unconfirmed, wanted }
    }
}

impl Places {
    /// Takes a free place, or asks for one to be given up.
    fn take_or_ask(&self) -> Option<SemaphorePermit<'_>> {
        let free = self.feeds.try_acquire().ok();
        match free {
            Some(_) => _ = self.wanted.forget_permits(usize::MAX),
            None => self.wanted.add_permits(1),
        }
        free
    }

    async fn take<'a>(&'a self, unconfirmed: Option<SemaphorePermit<'a>>) -> Place<'a> {
        let feed = match self.take_or_ask() {
            Some(free) => Some(free),
            None => Box::pin(self.wait_in_line()).await,
        };
        Place { feed, unconfirmed }
    }

    /// A room on another thread may take the place that was freed for this one before it is in line.
    /// So it asks again whenever no request is open.
    async fn wait_in_line(&self) -> Option<SemaphorePermit<'_>> {
        let mut in_line = pin!(self.feeds.acquire());
        loop {
            match timeout(TIMERS.feed.member_stale, &mut in_line).await {
                Ok(feed) => return feed.ok(),
                Err(_) if self.wanted.available_permits() == 0 => self.wanted.add_permits(1),
                Err(_) => {}
            }
        }
    }

    /// Waits until a room whose turn has ended must close its feed.
    async fn until_displaced<'a>(&'a self, place: &mut Place<'a>, turn_ended: Instant) {
        // A new join may have had no place, and closing its feed would free none for a room that has asked.
        place.feed = place.feed.take().or_else(|| self.feeds.try_acquire().ok());
        if place.feed.is_none() {
            return;
        }
        // A feed may never help this room, and only a feed can tell another of its removal.
        let trial_ends = async {
            sleep_until(turn_ended + TIMERS.feed.member_stale).await;
            while self.unconfirmed.available_permits() > 0 {
                sleep(TIMERS.feed.member_stale).await;
            }
        };
        tokio::select! {
            biased;
            request = self.wanted.acquire() => request.into_iter().for_each(SemaphorePermit::forget),
            () = trial_ends, if place.unconfirmed.is_some() => {}
        }
    }
}

impl Inner {
    /// How up to date the heads of a view are, by its feed or by the witnesses' word on quiet rooms.
    pub(super) fn recency(&self, view: &View) -> Recency {
        let mut times = Vec::from_iter(self.confirmations(view).map(|(_, at)| at));
        times.sort_unstable();
        let at = times.iter().nth_back(self.policy.threshold().saturating_sub(1));
        at.map_or(view.recency, |at| view.recency.confirmed(*at))
    }

    /// When each witness last confirmed the heads of a view without a feed.
    pub(super) fn confirmations(&self, view: &View) -> impl Iterator<Item = (ServerName, Time)> {
        let heads = view.progress.head_ids();
        let all = self.services.quiet.with(|it| it.confirmations(&self.room.room_id, &heads));
        all.into_iter().filter_map(|(index, at)| Some((self.witnesses().nth(index)?, at)))
    }

    /// Has the room fed for as long as the result is kept.
    pub(super) fn keep_fed(&self) -> watch::Receiver<()> {
        let user = self.feed_users.subscribe();
        self.has_feed_user.notify_one();
        user
    }

    fn has_many_rooms(&self) -> bool {
        let services = &self.services;
        services.memberships.load(Ordering::Relaxed)
            > services.context.settings.limits.rooms_kept_loaded
    }
}

impl View {
    /// Whether it waits for nothing that only a feed can bring.
    fn is_settled(&self) -> bool {
        self.outbox.is_empty() && self.progress.certificate.is_some() && self.progress.unmerged == 0
    }
}

impl<'a> Rest<'a> {
    pub fn new(member: &'a Member) -> Self {
        Self { member, news: Arc::default() }
    }

    /// Waits until the room needs its first feed. After a start, thousands must not all open theirs.
    pub async fn begin(&self) -> Place<'a> {
        let member = self.member;
        match member.view.borrow().recency.is_read_only(now().time, &TIMERS) {
            true if member.has_many_rooms() => {}
            // A new join does not queue.
            _ => {
                return Place {
                    feed: member.services.places.feeds.try_acquire().ok(),
                    unconfirmed: None,
                };
            }
        }
        self.until_feed_is_needed().await
    }

    /// Rests, until there is news or too few witnesses confirm the heads.
    pub async fn until_feed_is_needed(&self) -> Place<'a> {
        let (member, heads) = (self.member, self.list());
        let (quiet, places) = (&member.services.quiet, &member.services.places);
        quiet.with(|it| it.set_fed_since(member.room_id(), None));
        member.contacts.lock().feeder = None;
        let Standing { is_confirmed, alarms } = self.standing();
        if !is_confirmed {
            quiet.ask_soon();
        }
        let unconfirmed = async {
            loop {
                let standing = self.standing();
                if standing.alarms > alarms {
                    return None;
                }
                if standing.is_confirmed {
                    member.view.send_modify(|_| ());
                }
                let turn = async {
                    sleep(TIMERS.feed.feed_trial).await;
                    places.unconfirmed.acquire().await.ok()
                };
                tokio::select! {
                    biased;
                    () = self.news.notified() => {}
                    turn = turn, if !standing.is_confirmed => return turn,
                }
            }
        };
        let has_user = async {
            while member.feed_users.is_closed() {
                member.has_feed_user.notified().await;
            }
        };
        let has_moved =
            |view: &View| (!view.is_settled() || view.progress.head_ids() != heads).then_some(());
        let unconfirmed = tokio::select! {
            biased;
            () = member.until(has_moved) => None,
            () = has_user => None,
            turn = unconfirmed => turn,
        };
        let place = places.take(unconfirmed).await;
        quiet.with(|it| it.set_fed_since(member.room_id(), Some(now().time)));
        place
    }

    /// Waits until the room is quiet and confirmed, or has had its turn while others wait for a place.
    pub async fn until_feed_can_close(&self, mut place: Place<'a>) {
        let (member, turn_ends) = (self.member, Instant::now() + TIMERS.feed.member_stale);
        let updates = member.view.borrow().updates;
        let is_fed =
            |view: &View| view.updates > updates && !view.recency.is_stale(now().time, &TIMERS);
        let settled = || async {
            member.feed_users.closed().await;
            member.until(|view| (is_fed(view) && view.is_settled()).then_some(())).await;
        };
        loop {
            let heads = member.view.borrow().progress.head_ids();
            let quiet = async {
                let pause =
                    Duration::from_millis(member.services.context.settings.limits.idle_room_ms);
                sleep(pause).await;
                while !member.has_many_rooms() && !member.contacts.lock().is_asked_to_rest {
                    sleep(pause.max(TIMERS.feed.feed_round)).await;
                }
                loop {
                    settled().await;
                    self.list();
                    let confirmed = timeout(TIMERS.feed.feed_renewal, self.until_confirmed());
                    if confirmed.await.is_ok() && is_fed(&member.view.borrow()) {
                        return;
                    }
                }
            };
            let is_on_trial = place.unconfirmed.is_some();
            let displaced = async {
                let _ = timeout_at(turn_ends, settled()).await;
                member.services.places.until_displaced(&mut place, turn_ends).await;
            };
            let has_news = |view: &View| {
                (view.progress.head_ids() != heads || is_on_trial && is_fed(view)).then_some(())
            };
            tokio::select! {
                biased;
                () = member.until(has_news) => place.unconfirmed = None,
                () = quiet => return,
                () = displaced => return,
            }
        }
    }

    /// Lists the room with its present heads, and returns those.
    fn list(&self) -> Vec<EventId> {
        let (heads, quiet) =
            (self.member.view.borrow().progress.head_ids(), &self.member.services.quiet);
        let is_first = quiet.with(|it| {
            it.list(self.member.room_id(), heads.clone(), self.news.clone());
            it.count() == 1
        });
        if is_first {
            quiet.ask_soon();
        }
        heads
    }

    fn standing(&self) -> Standing {
        self.member.services.quiet.with(|it| it.standing(self.member.room_id()))
    }

    async fn until_confirmed(&self) {
        while !self.standing().is_confirmed {
            self.news.notified().await;
        }
    }
}

impl Drop for Rest<'_> {
    fn drop(&mut self) {
        let is_owner = |owner: &Arc<Notify>| Arc::ptr_eq(owner, &self.news);
        self.member.services.quiet.with(|it| it.remove(self.member.room_id(), is_owner));
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;
    use futures::future::{join, join_all};

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_new_join_without_a_place_does_not_swallow_a_waiting_room_s_request() {
        let places = Places::default();
        let mut busy = join_all((0..FEEDS_AT_ONCE).map(|_| places.take(None))).await;
        let mut waiting = Box::pin(places.take(None));
        assert!(timeout(TIMERS.feed.member_stale, &mut waiting).await.is_err());
        for mut place in [Place { feed: None, unconfirmed: None }, busy.remove(0)] {
            assert!(places.until_displaced(&mut place, Instant::now()).now_or_never().is_some());
        }
        assert!(waiting.now_or_never().is_some_and(|it| it.feed.is_some()));
    }

    #[tokio::test(start_paused = true)]
    async fn a_room_whose_request_has_freed_a_place_for_another_asks_again() {
        let places = Places::default();
        let mut busy = join_all((0..FEEDS_AT_ONCE).map(|_| places.take(None))).await;
        let mut waiting = Box::pin(places.take(None));
        assert!((&mut waiting).now_or_never().is_none());
        // That is what remains if a room gives up its place, and takes it back before the other is in line.
        assert_eq!(places.wanted.forget_permits(usize::MAX), 1);
        let mut place = busy.remove(0);
        let giving_up = async {
            places.until_displaced(&mut place, Instant::now()).await;
            drop(place);
        };
        let both = timeout(TIMERS.feed.member_read_only, join(waiting, giving_up));
        assert!(both.await.is_ok_and(|(place, ())| place.feed.is_some()));
    }

    #[tokio::test(start_paused = true)]
    async fn rooms_with_silent_witnesses_take_turns_only_if_their_places_are_all_taken() {
        let places = Places::default();
        let mut place = places.take(places.unconfirmed.try_acquire().ok()).await;
        let mut is_displaced = async || {
            let displaced = places.until_displaced(&mut place, Instant::now());
            timeout(TIMERS.feed.member_read_only, displaced).await.is_ok()
        };
        assert!(!is_displaced().await);
        places.unconfirmed.forget_permits(usize::MAX);
        assert!(is_displaced().await);
    }
}
