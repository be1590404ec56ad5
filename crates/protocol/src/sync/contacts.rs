//! The servers that one room syncs with: a bounded, changing sample of those that hold it.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use rand::Rng;
use rand::seq::IteratorRandom;
use roomstate_event::ServerName;

use super::wire::Heads;
use super::{Cursor, Report};
use crate::readiness::Outcome;
use crate::{Backoff, Now, Random, Time, Timers};

/// How many contacts a room has, beside its replicas. It is the same in a federation of any size,
/// so a server's connections and traffic are too.
pub(super) const MAX_CONTACTS: usize = 64;
/// Contacts that once answered and no longer do may be the far side of a partition. Nobody on our
/// side will name them again, so this many are kept for as long as it lasts.
const MAX_LOST: usize = 16;
/// Names come faster than they can be tried. Past this many they only replace each other, so that
/// most contacts are ones that have answered, and can be named to newcomers.
pub(super) const MAX_UNASKED: usize = 16;
/// How many partners a room has. Those are the contacts that we sync with in turn, and open gossip
/// links to.
pub(super) const PARTNERS: usize = 4;
/// One answering contact in so many replaces a partner, which keeps the mesh well mixed.
const ROTATION: u32 = 16;
/// A partner that has no free gossip link after this many dials makes room for another.
const MAX_DIALS: u32 = 3;

/// One room's contacts. They are boxed, since a map has room for eleven at once and most rooms have few.
#[derive(Default)]
pub struct Contacts(pub(super) BTreeMap<ServerName, Box<Contact>>);

pub(super) struct Contact {
    pub is_replica: bool,
    /// Our operator has chosen it. It is never replaced, so no number of hostile names can make up
    /// all of our contacts.
    pub is_chosen: bool,
    pub is_witness: bool,
    /// The room has to hear it after a loss, so it is not replaced either.
    pub is_known_resident: bool,
    /// We know it only from the room's state, which does not say whether it is a resident.
    pub is_guess: bool,
    pub cursor: Option<Cursor>,
    pub goal: Option<Arc<Heads>>,
    pub outcome: Option<Outcome>,
    /// The answer with which that sync began.
    answer: Option<Arc<Heads>>,
    /// The last outcome that left nothing to fetch, since the room began to catch up.
    settled: Option<Outcome>,
    backoff: Backoff,
    pub not_before: Time,
    pub synced_at: Option<Time>,
    pub is_syncing: bool,
    /// Since when the first request of a catching up has waited to leave.
    pub queued_at: Option<Time>,
    heard_at: Option<Time>,
    /// When it stopped answering, if it ever did answer.
    pub lost_at: Option<Time>,
    /// It seems to have something that we lack, or to lack something that we have.
    pub is_urgent: bool,
    /// It has handed over events, or we have held all that it had. Anybody can claim to be ahead.
    is_proven: bool,
    partner_since: Option<Time>,
    dials: u32,
    /// The least time that it has taken to answer.
    round_trip: Option<Duration>,
}

/// Where the syncing with a contact stands.
#[derive(Clone, Debug, PartialEq)]
pub enum Progress {
    /// We hold all that it had when it gave this answer.
    UpToDate(Arc<Heads>),
    /// It has not answered, or does not hold the room.
    Silent,
    /// It says that we are not in the room.
    Refused,
    /// There is more to do.
    Unfinished,
}

impl Contacts {
    /// Where the syncing with each contact stands.
    pub fn progress(&self) -> Vec<(ServerName, Progress)> {
        let progress = |it: &Contact| match (it.outcome, &it.answer) {
            _ if it.is_syncing => Progress::Unfinished,
            (Some(Outcome::UpToDate { .. }), Some(answer)) if !it.is_urgent => {
                Progress::UpToDate(answer.clone())
            }
            (None | Some(Outcome::Absent | Outcome::Unreachable), _) => Progress::Silent,
            (Some(Outcome::Refused), _) => Progress::Refused,
            _ => Progress::Unfinished,
        };
        self.0.iter().map(|(name, it)| (name.clone(), progress(it))).collect()
    }

    /// Some contacts that shared the room when they were last asked.
    pub(super) fn answering(&self, count: usize, random: &mut impl Rng) -> Vec<ServerName> {
        self.named(Contact::is_sharing).choose_multiple(random, count)
    }

    /// Some contacts to name to others. One that has only made claims is not among them.
    pub fn recommended(&self, count: usize, random: &mut impl Rng) -> Vec<ServerName> {
        self.named(Contact::is_recommended).choose_multiple(random, count)
    }

    /// Some of the nearest of those. They are the likeliest to have the same events as we do.
    pub fn near(&self, count: usize, random: &mut impl Rng) -> Vec<ServerName> {
        let mut names = Vec::from_iter(self.named(Contact::is_recommended));
        names.sort_by_key(|name| self.0[name].round_trip.unwrap_or(Duration::MAX));
        names.into_iter().take(2 * count).choose_multiple(random, count)
    }

    /// The contacts that have last spoken to us about the room, whatever our own syncs have found.
    pub fn last_heard(&self, count: usize) -> Vec<ServerName> {
        let mut names = Vec::from_iter(self.named(|it| it.heard_at.is_some() || it.is_resident()));
        names.sort_by_key(|name| std::cmp::Reverse(self.0[name].heard_at));
        names.truncate(count);
        names
    }

    /// The contacts that have handed events over, and shared the room when last asked.
    pub fn sharing(&self) -> Vec<ServerName> {
        self.named(|it| it.is_proven && it.is_sharing()).collect()
    }

    /// Whether they are so many, or so far apart, that an event takes a while to reach them all.
    pub fn are_widespread(&self, timers: &Timers) -> bool {
        let known = self.named(|it| !it.is_guess).count();
        let far = self.named(|it| it.round_trip >= Some(timers.sync.far_round_trip)).count();
        known > 4 * PARTNERS || (known >= PARTNERS && far > 1)
    }

    /// Contacts to share a pull with its leader. A room's first pull begins before any has
    /// answered, so those that were never asked make up the number.
    pub(super) fn helpers(
        &self,
        count: usize,
        leader: &ServerName,
        random: &mut Random,
    ) -> Vec<ServerName> {
        let unasked = self.named(|it| it.outcome.is_none() && !it.is_guess);
        let unasked = unasked.choose_multiple(random, count + 1);
        let names = self.answering(count + 1, random).into_iter().chain(unasked);
        names.filter(|name| name != leader).take(count).collect()
    }

    /// The contact of this name, which is added if need be. In a full list it replaces another.
    pub(super) fn add(
        &mut self,
        name: &ServerName,
        timers: &Timers,
        random: &mut Random,
    ) -> &mut Contact {
        if !self.0.contains_key(name) && self.named(|it| !it.is_replica).count() >= MAX_CONTACTS {
            self.least_useful(random).map(|name| self.0.remove(&name));
        }
        self.0.entry(name.clone()).or_insert_with(|| Box::new(Contact::new(timers)))
    }

    fn least_useful(&self, random: &mut Random) -> Option<ServerName> {
        let is_idle = |it: &Contact| {
            !it.is_replica
                && !it.is_chosen
                && !it.is_known_resident
                && !it.is_partner()
                && !it.is_syncing
        };
        let lost = Vec::from_iter(self.named(|it| is_idle(it) && it.lost_at.is_some()));
        if lost.len() > MAX_LOST {
            return lost.into_iter().min_by_key(|name| self.0[name].lost_at);
        }
        // The servers that a join has named are urgent, and hearsay must not push them out unasked.
        let is_spare = |it: &Contact| is_idle(it) && it.lost_at.is_none() && !it.is_urgent;
        let are_many_unasked = self.unasked() >= MAX_UNASKED;
        self.any(random, |it| is_spare(it) && it.outcome.is_some() && !it.is_sharing())
            .or_else(|| {
                self.any(random, |it| is_spare(it) && are_many_unasked && it.outcome.is_none())
            })
            .or_else(|| self.any(random, is_spare))
            .or_else(|| self.any(random, is_idle))
    }

    /// Records a sync, and reconsiders the partners. Returns those that are partners no longer.
    pub(super) fn record(
        &mut self,
        now: Now,
        report: &Report,
        timers: &Timers,
        random: &mut Random,
    ) -> Option<ServerName> {
        let partners = self.named(Contact::is_partner).count();
        let contact = self.0.get_mut(&report.name)?;
        contact.record(now, report, timers, random);
        let is_gone = !contact.is_sharing() && report.outcome != Outcome::Unhelpful;
        if is_gone || contact.dials > MAX_DIALS {
            contact.dials = 0;
            return contact.partner_since.take().map(|_| report.name.clone());
        }
        // A contact that was far ahead of us is in a part of the mesh that we are not.
        let is_wanted =
            partners < PARTNERS || report.was_far_ahead || random.random_ratio(1, ROTATION);
        if contact.is_partner() || !contact.is_sharing() || !is_wanted {
            return None;
        }
        contact.partner_since = Some(now.time);
        let others =
            self.0.iter_mut().filter(|(name, it)| it.is_partner() && **name != report.name);
        let (name, oldest) =
            others.min_by_key(|(_, it)| it.partner_since).filter(|_| partners >= PARTNERS)?;
        (oldest.partner_since, oldest.dials) = (None, 0);
        Some(name.clone())
    }

    pub(super) fn unasked(&self) -> usize {
        self.0.values().filter(|it| it.outcome.is_none()).count()
    }

    pub(super) fn any(
        &self,
        random: &mut Random,
        wanted: impl Fn(&Contact) -> bool,
    ) -> Option<ServerName> {
        self.named(wanted).choose(random)
    }

    pub(super) fn named(
        &self,
        wanted: impl Fn(&Contact) -> bool,
    ) -> impl Iterator<Item = ServerName> {
        self.0.iter().filter(move |(_, it)| wanted(it)).map(|(name, _)| name.clone())
    }
}

impl Contact {
    fn new(timers: &Timers) -> Self {
        Self {
            is_replica: false,
            is_chosen: false,
            is_witness: false,
            is_known_resident: false,
            is_guess: false,
            cursor: None,
            goal: None,
            outcome: None,
            answer: None,
            settled: None,
            backoff: Backoff::new(&timers.retry),
            not_before: Time::ZERO,
            synced_at: None,
            is_syncing: false,
            queued_at: None,
            heard_at: None,
            lost_at: None,
            is_urgent: false,
            is_proven: false,
            partner_since: None,
            dials: 0,
            round_trip: None,
        }
    }

    fn record(&mut self, now: Now, report: &Report, timers: &Timers, random: &mut Random) {
        let pause = match report.outcome {
            Outcome::UpToDate { .. } | Outcome::Ahead => {
                self.backoff.reset();
                timers.sync.sync_pause
            }
            Outcome::Unreachable | Outcome::Undecided => {
                self.backoff.fail(random).min(*timers.sync.sync_unreachable.end())
            }
            Outcome::Absent | Outcome::Refused | Outcome::Unhelpful => self.backoff.fail(random),
        };
        self.lost_at = match report.outcome {
            Outcome::Unreachable => self.lost_at.or(self.is_sharing().then_some(now.time)),
            _ => None,
        };
        self.is_guess &= !report.outcome.is_sharing();
        self.is_proven |=
            report.was_far_ahead || matches!(report.outcome, Outcome::UpToDate { .. });
        // Its side's gossip was ignored during the transfer.
        self.is_urgent |= report.was_far_ahead && report.outcome.has_nothing_more();
        (self.cursor, self.outcome) = (report.cursor, Some(report.outcome));
        self.answer.clone_from(&report.answer);
        // After a cut the goal may be of any age, and says nothing of what was acknowledged meanwhile.
        let is_over = report.outcome.has_nothing_more() || report.outcome == Outcome::Unreachable;
        self.goal = report.goal.clone().filter(|_| !is_over);
        (self.is_syncing, self.synced_at, self.not_before) =
            (false, Some(now.time), now.time + pause);
        self.round_trip = self.round_trip.into_iter().chain(report.round_trip).min();
        if report.outcome.has_nothing_more() {
            self.settled = self.outcome;
        }
    }

    /// Records that it has shown itself alive, which ends the pause that its silence had earned.
    pub fn heard(&mut self, now: Now, has_news: bool, timers: &Timers) {
        (self.heard_at, self.is_guess) = (Some(now.time), false);
        self.is_urgent |= has_news || (self.is_replica && !self.is_sharing());
        if let Some(synced_at) = self.synced_at.filter(|_| self.outcome != Some(Outcome::Unhelpful))
        {
            self.not_before = self.not_before.min(synced_at + timers.sync.sync_pause);
        }
    }

    /// Has it synced with at once, unless it has earned its pause by failing to deliver.
    pub fn ask(&mut self) {
        self.is_urgent |= !self.is_syncing;
        if self.outcome != Some(Outcome::Unhelpful) {
            self.not_before = Time::ZERO;
        }
    }

    /// Whether to dial it, given whether we have a gossip link with it.
    pub fn should_dial(&mut self, is_linked: bool) -> bool {
        let should_dial = self.is_partner() && !is_linked;
        self.dials = if should_dial { self.dials + 1 } else { 0 };
        should_dial
    }

    /// Forgets what syncs have shown, because the room may have lost events.
    pub fn start_over(&mut self) {
        (self.cursor, self.outcome, self.is_syncing, self.queued_at) = (None, None, false, None);
        (self.goal, self.settled, self.not_before) = (None, None, Time::ZERO);
    }

    /// What it has shown since the room began to catch up. Having had all that it had stays true,
    /// however much it gets afterwards.
    pub fn evidence(&self) -> Option<Outcome> {
        self.settled.or(self.outcome.filter(|it| !it.has_nothing_more()))
    }

    /// A replica holds all our rooms, or soon will, even if it lacked this one when last asked.
    fn is_recommended(&self) -> bool {
        let is_getting_it = self.is_replica && matches!(self.outcome, None | Some(Outcome::Absent));
        (self.is_proven && self.is_sharing()) || is_getting_it
    }

    pub fn is_partner(&self) -> bool {
        self.partner_since.is_some()
    }

    pub fn is_resident(&self) -> bool {
        self.outcome == Some(Outcome::UpToDate { is_whole: true })
    }

    pub fn is_sharing(&self) -> bool {
        self.outcome.is_some_and(|it| it.is_sharing())
    }

    pub fn is_due(&self, now: Now) -> bool {
        !self.is_syncing && self.not_before <= now.time
    }
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;

    use super::*;

    const TIMERS: &Timers = &Timers::DEFAULT;
    const RESIDENT: Outcome = Outcome::UpToDate { is_whole: true };

    struct Sample(Contacts, Random);

    impl Sample {
        fn new() -> Self {
            Self(Contacts::default(), Random::seed_from_u64(1))
        }

        /// Adds a contact, and records a sync with it that took so many milliseconds.
        fn sync(&mut self, name: &str, outcome: Outcome, millis: u64) {
            let Self(contacts, random) = self;
            let (name, round_trip) = (ServerName::from(name), Some(Duration::from_millis(millis)));
            contacts.add(&name, TIMERS, random);
            let report = Report {
                answer: None,
                name,
                outcome,
                cursor: None,
                goal: None,
                round_trip,
                was_far_ahead: false,
                is_linked: true,
            };
            contacts.record(Now::default(), &report, TIMERS, random);
        }

        fn of_residents(round_trips_ms: &[u64]) -> Self {
            let mut sample = Self::new();
            for (number, millis) in round_trips_ms.iter().enumerate() {
                sample.sync(&format!("resident{number}"), RESIDENT, *millis);
            }
            sample
        }
    }

    fn sorted(mut names: Vec<ServerName>) -> String {
        names.sort();
        Vec::from_iter(names.iter().map(ServerName::as_str)).join(" ")
    }

    #[test]
    fn a_room_is_widespread_if_it_has_many_residents_or_several_far_ones() {
        let is_widespread =
            |round_trips_ms: &[u64]| Sample::of_residents(round_trips_ms).0.are_widespread(TIMERS);
        assert!(!is_widespread(&[1; 4 * PARTNERS]) && is_widespread(&[1; 4 * PARTNERS + 1]));
        assert!(is_widespread(&[1, 1, 200, 200]) && is_widespread(&[1, 200, 200, 200]));
        assert!(!is_widespread(&[1, 1, 1, 200]) && !is_widespread(&[200, 200, 200]));
    }

    #[test]
    fn newcomers_are_sent_to_the_nearest_residents() {
        let Sample(contacts, mut random) = Sample::of_residents(&[90, 10, 80, 20, 70]);
        let named = (0..50).flat_map(|_| contacts.near(1, &mut random));
        let named = Vec::from_iter(std::collections::BTreeSet::from_iter(named));
        assert_eq!(sorted(named), "resident1 resident3");
    }

    #[test]
    fn a_pull_is_shared_with_residents_and_unasked_contacts_but_not_its_leader() {
        let mut sample = Sample::of_residents(&[1, 1]);
        sample.sync("absent", Outcome::Absent, 1);
        sample.sync("refusing", Outcome::Refused, 1);
        let Sample(mut contacts, mut random) = sample;
        contacts.add(&"unasked".into(), TIMERS, &mut random);
        contacts.add(&"guess".into(), TIMERS, &mut random).is_guess = true;
        let mut helpers = |count| sorted(contacts.helpers(count, &"resident0".into(), &mut random));
        assert_eq!(helpers(9), "resident1 unasked");
        assert!((0..20).all(|_| helpers(1) == "resident1"));
        assert_eq!(sorted(contacts.last_heard(9)), "resident0 resident1");
    }

    #[test]
    fn new_names_do_not_push_out_the_far_side_of_a_partition_unless_it_fills_the_list() {
        for lost in [MAX_LOST, MAX_CONTACTS] {
            let mut sample = Sample::of_residents(&vec![1; lost]);
            for number in 0..lost {
                sample.sync(&format!("resident{number}"), Outcome::Unreachable, 1);
            }
            for number in 0..1000 {
                sample.sync(&format!("near{number}"), RESIDENT, 1);
            }
            assert_eq!(sample.0.named(|it| it.lost_at.is_some()).count(), MAX_LOST);
            assert_eq!(sample.0.0.len(), MAX_CONTACTS);
        }
    }

    #[test]
    fn a_room_keeps_its_partners_full_and_replaces_those_that_stop_sharing() {
        let mut sample = Sample::of_residents(&[1; PARTNERS]);
        let partners = |sample: &Sample| sorted(sample.0.named(Contact::is_partner).collect());
        assert_eq!(partners(&sample), "resident0 resident1 resident2 resident3");
        sample.sync("resident0", Outcome::Unhelpful, 1);
        sample.sync("resident1", Outcome::Refused, 1);
        sample.sync("absent", Outcome::Absent, 1);
        assert_eq!(partners(&sample), "resident0 resident2 resident3");
        sample.sync("new", RESIDENT, 1);
        assert_eq!(partners(&sample), "new resident0 resident2 resident3");
        let mut rotations = 0;
        for number in 0..20 * ROTATION {
            let name = format!("other{number}");
            sample.sync(&name, RESIDENT, 1);
            rotations += u32::from(sample.0.0[name.as_str()].is_partner());
            assert_eq!(sample.0.named(Contact::is_partner).count(), PARTNERS);
        }
        assert!((10..40).contains(&rotations), "{rotations}");
    }

    #[test]
    fn a_partner_that_never_takes_a_gossip_link_is_given_up() {
        let mut sample = Sample::of_residents(&[1]);
        let dials = |sample: &mut Sample, is_linked| {
            sample.0.0.get_mut("resident0").unwrap().should_dial(is_linked)
        };
        assert!(dials(&mut sample, false) && !dials(&mut sample, true));
        for _ in 0..=MAX_DIALS {
            assert!(dials(&mut sample, false));
            sample.sync("resident0", RESIDENT, 1);
        }
        assert!(!dials(&mut sample, false));
    }

    #[test]
    fn hearing_from_a_server_ends_the_pause_after_its_silence_but_not_that_after_its_lies() {
        for (outcome, is_due) in [(Outcome::Unreachable, true), (Outcome::Unhelpful, false)] {
            let mut sample = Sample::new();
            (0..10).for_each(|_| sample.sync("other", outcome, 1));
            let (contact, soon) =
                (sample.0.0.get_mut("other").unwrap(), Now::default() + TIMERS.sync.sync_pause);
            contact.heard(Now::default(), false, TIMERS);
            assert!(!contact.is_urgent && !contact.is_due(Now::default()));
            contact.heard(Now::default(), true, TIMERS);
            assert_eq!((contact.is_urgent, contact.is_due(soon)), (true, is_due));
        }
    }
}
