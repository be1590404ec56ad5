//! Whom one room compares heads with, and when. No I/O, and the time is an argument.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use rand::seq::IteratorRandom;

/// The same in a federation of any size, so connections and traffic are too.
pub(super) const MAX_CONTACTS: usize = 64;
/// Contacts that once answered and no longer do may be the far side of a partition. Nobody on our
/// side will name them again, so this many are kept for as long as it lasts.
const MAX_LOST: usize = 16;
pub(super) const MAX_VISITS: usize = 8;
/// Contacts that we compare with in turn, and open gossip links to.
const PARTNERS: usize = 4;
/// One answering stranger in so many replaces a partner, which keeps the mesh well mixed.
const ROTATION: u32 = 16;
/// Names come faster than they can be tried. Past this many they only replace each other, so that
/// most contacts are ones that have answered, and can be named to newcomers.
const MAX_UNASKED: usize = 16;
/// Among many contacts, each visit to a stranger takes a new connection. Once most of them have been
/// asked, only one round in so many has such a visit.
const STRANGER_ROUNDS: u32 = 3;
/// A partner that has no free gossip link after this many dials makes room for another.
const MAX_DIALS: u32 = 3;
const FAR: Duration = Duration::from_millis(60);
const FIRST_PAUSE: Duration = Duration::from_millis(250);
/// However long a partition lasts, its end is noticed within this time.
const LONGEST_PAUSE_UNREACHABLE: Duration = Duration::from_secs(4);
const LONGEST_PAUSE_AHEAD: Duration = Duration::from_secs(1);
const LONGEST_PAUSE: Duration = Duration::from_secs(30);
/// How long peers that are catching up themselves wait for a silent one before they go on.
pub(super) const GRACE: Duration = Duration::from_secs(10);
/// The same, if one peer is caught up but most are silent. It is enough for four tries.
const SHORT_GRACE: Duration = Duration::from_secs(3);

/// How a visit ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Outcome {
    /// We hold all that it had. It says whether it was caught up itself.
    Level { caught_up: bool },
    /// It has more, and a transfer is making progress.
    Ahead,
    /// It does not hold the room, or will not share it.
    Absent,
    /// It will not share the room, but is catching up and may change its mind.
    Undecided,
    /// It answers, but does not deliver what it claims to have.
    Unhelpful,
    /// It does not answer.
    Unreachable,
}

/// How far we have read a peer's log.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Cursor {
    pub epoch: u32,
    pub position: usize,
}

#[derive(Default)]
pub(super) struct Contacts(BTreeMap<String, Contact>);

#[derive(Default)]
struct Contact {
    cursor: Option<Cursor>,
    outcome: Option<Outcome>,
    pause: Duration,
    visited_at: Option<Instant>,
    visiting: bool,
    heard_at: Option<Instant>,
    /// When it stopped answering, if it ever did answer.
    lost_at: Option<Instant>,
    /// It seems to have something that we lack.
    urgent: bool,
    /// It has handed over events, or we have held all that it had. Anybody can claim to be ahead.
    proven: bool,
    partner_since: Option<Instant>,
    dials: u32,
    /// The least that it has taken to answer.
    round_trip: Option<Duration>,
}

impl Contacts {
    /// Adds a name. In a full list it replaces a contact at random, a failing one if there is any.
    pub fn add(&mut self, name: &str) {
        if self.0.contains_key(name) {
            return;
        }
        if !self.has_room() {
            let lost = self.0.iter().filter(|(_, it)| it.lost_at.is_some() && !it.visiting);
            let lost_longest = lost.clone().min_by_key(|(_, it)| it.lost_at);
            let spare = |it: &Contact| !it.is_partner() && !it.visiting && it.lost_at.is_none();
            let are_many_unasked = self.unasked() >= MAX_UNASKED;
            let unasked = || self.any(|it| spare(it) && are_many_unasked && it.outcome.is_none());
            let leaving = match lost_longest {
                Some((name, _)) if lost.count() > MAX_LOST => Some(name.clone()),
                _ => {
                    let failing = self.any(|it| spare(it) && it.is_failing());
                    failing.or_else(unasked).or_else(|| self.any(spare))
                }
            };
            leaving.map(|name| self.0.remove(&name));
        }
        self.0.insert(name.to_owned(), Contact::default());
    }

    /// Whether a name can be added without losing another.
    pub fn has_room(&self) -> bool {
        self.0.len() < MAX_CONTACTS
    }

    /// Whether there are too few to keep all visits busy.
    pub fn are_few(&self) -> bool {
        self.0.len() < MAX_VISITS
    }

    /// Whether they are so many, or so far apart, that an event takes a while to reach them all.
    pub fn are_widespread(&self) -> bool {
        let far = self.0.values().filter(|it| it.round_trip >= Some(FAR));
        self.0.len() > 4 * PARTNERS || (self.0.len() >= PARTNERS && far.count() > 1)
    }

    /// Has every partner visited soon, which tells it what is new here.
    pub fn tell_partners(&mut self) {
        self.0.values_mut().for_each(|contact| contact.urgent |= contact.is_partner());
    }

    /// Has a contact visited as soon as its pause is over, unless it has answered since.
    pub fn try_again(&mut self, name: &str) {
        if let Some(contact) = self.0.get_mut(name) {
            contact.urgent |= matches!(contact.outcome, None | Some(Outcome::Unreachable));
        }
    }

    /// Notes that a contact has shown itself alive, and perhaps ahead of us.
    pub fn heard_from(&mut self, name: &str, has_news: bool, now: Instant) {
        let Some(contact) = self.0.get_mut(name) else { return };
        contact.heard_at = Some(now);
        contact.urgent |= has_news;
        if matches!(
            contact.outcome,
            Some(Outcome::Unreachable | Outcome::Absent | Outcome::Undecided)
        ) {
            contact.pause = contact.pause.min(FIRST_PAUSE);
        }
    }

    /// Whom to visit now. Urgent contacts always; in a `regular` round also the partner whose
    /// turn it is, a stranger, and now and then a lost contact, in case a partition has healed.
    pub fn due(
        &mut self,
        now: Instant,
        at_once: usize,
        regular: bool,
        catching_up: bool,
    ) -> Vec<Visit> {
        let mut visits = Vec::new();
        let mut choose = |contacts: &mut Self, name: Option<String>| {
            let busy = contacts.0.values().filter(|it| it.visiting).count();
            let Some(name) = name.filter(|_| busy < at_once) else { return false };
            let contact = contacts.0.entry(name.clone()).or_default();
            (contact.visiting, contact.urgent) = (true, false);
            visits.push(Visit { name, cursor: contact.cursor, round_trip: None });
            true
        };
        while choose(self, self.any(|it| it.urgent && it.is_due(now))) {}
        if catching_up {
            while choose(self, self.any(|it| it.outcome.is_none() && it.is_due(now))) {}
            while choose(self, self.any(|it| !it.is_resident() && it.is_due(now))) {}
        }
        if regular {
            let partners = self.0.iter().filter(|(_, it)| it.is_partner() && it.is_due(now));
            let next = partners.min_by_key(|(_, it)| it.visited_at).map(|(name, _)| name.clone());
            choose(self, next);
            let knows_enough = self.0.len() - self.unasked() >= MAX_CONTACTS - MAX_UNASKED;
            let is_curious = !knows_enough || rand::random_ratio(1, STRANGER_ROUNDS);
            for _ in 0..PARTNERS.saturating_sub(self.partners().len()).max(is_curious.into()) {
                let unasked = self.any(|it| it.outcome.is_none() && it.is_due(now));
                let stranger = || self.any(|it| !it.is_partner() && it.is_due(now));
                let next = unasked.filter(|_| rand::random_ratio(3, 4)).or_else(stranger);
                choose(self, next);
            }
            if rand::random_ratio(1, 4) {
                choose(self, self.any(|it| it.lost_at.is_some() && it.is_due(now)));
            }
        }
        visits
    }

    /// Records a visit, and reconsiders the partners. A contact that was `far_ahead` of us is in
    /// a part of the mesh that we are not, and so becomes a partner.
    pub fn visited(&mut self, visit: Visit, outcome: Outcome, far_ahead: bool, now: Instant) {
        let partners = self.partners().len();
        let Some(contact) = self.0.get_mut(&visit.name) else { return };
        let doubled = (contact.pause * 2).max(FIRST_PAUSE);
        contact.pause = match outcome {
            // Another's transfer is under way, and will bring the same.
            Outcome::Ahead if !far_ahead => doubled.min(LONGEST_PAUSE_AHEAD),
            Outcome::Level { .. } | Outcome::Ahead => FIRST_PAUSE,
            Outcome::Unreachable | Outcome::Undecided => doubled.min(LONGEST_PAUSE_UNREACHABLE),
            Outcome::Absent | Outcome::Unhelpful => doubled.min(LONGEST_PAUSE),
        };
        let answered_before = contact.outcome.is_some() && !contact.is_failing();
        contact.lost_at = match outcome {
            Outcome::Unreachable => contact.lost_at.or(answered_before.then_some(now)),
            _ => None,
        };
        contact.urgent |= outcome == Outcome::Ahead;
        contact.proven |= far_ahead || matches!(outcome, Outcome::Level { .. });
        (contact.cursor, contact.outcome) = (visit.cursor, Some(outcome));
        (contact.visiting, contact.visited_at) = (false, Some(now));
        contact.round_trip = contact.round_trip.into_iter().chain(visit.round_trip).min();

        let wanted = partners < PARTNERS || far_ahead || rand::random_ratio(1, ROTATION);
        if matches!(outcome, Outcome::Absent | Outcome::Undecided | Outcome::Unreachable)
            || contact.dials > MAX_DIALS
        {
            (contact.partner_since, contact.dials) = (None, 0);
        } else if !contact.is_partner() && !contact.is_failing() && wanted {
            contact.partner_since = Some(now);
            let all = self.0.values_mut().filter(|it| it.is_partner() && partners >= PARTNERS);
            if let Some(oldest) = all.min_by_key(|it| it.partner_since) {
                (oldest.partner_since, oldest.dials) = (None, 0);
            }
        }
    }

    /// Whether to dial a contact, given whether we have a gossip link with it.
    pub fn should_dial(&mut self, name: &str, linked: bool) -> bool {
        let Some(contact) = self.0.get_mut(name).filter(|it| it.is_partner()) else { return false };
        contact.dials = if linked { 0 } else { contact.dials + 1 };
        !linked
    }

    pub fn any_urgent(&self) -> bool {
        self.0.values().any(|contact| contact.urgent)
    }

    pub fn partners(&self) -> Vec<String> {
        self.0.iter().filter(|(_, it)| it.is_partner()).map(|(name, _)| name.clone()).collect()
    }

    /// Some contacts that answered when they were last asked.
    pub fn answering(&self, count: usize) -> Vec<String> {
        let answering = self.0.iter().filter(|(_, it)| it.outcome.is_some() && !it.is_failing());
        answering.map(|(name, _)| name.clone()).choose_multiple(&mut rand::rng(), count)
    }

    /// Some contacts to name to others. One that has only made claims is not among them: to a
    /// server that is catching up, each liar is one more silent voice to be outnumbered.
    pub fn recommended(&self, count: usize) -> Vec<String> {
        let proven = self.0.iter().filter(|(_, it)| it.proven && !it.is_failing());
        proven.map(|(name, _)| name.clone()).choose_multiple(&mut rand::rng(), count)
    }

    /// Those that have last spoken to us about the room, whatever our own visits have found.
    pub fn last_heard(&self, count: usize) -> Vec<String> {
        let mut names: Vec<_> =
            self.0.iter().filter(|(_, it)| it.heard_at.is_some() || it.is_resident()).collect();
        names.sort_by_key(|(_, it)| std::cmp::Reverse(it.heard_at));
        names.into_iter().take(count).map(|(name, _)| name.clone()).collect()
    }

    /// Some of the nearest of those that answered. They are the likeliest to have the same events as we do.
    pub fn near(&self, count: usize) -> Vec<String> {
        let mut names = self.answering(MAX_CONTACTS);
        names.sort_by_key(|name| self.0[name].round_trip.unwrap_or(Duration::MAX));
        names.into_iter().take(2 * count).choose_multiple(&mut rand::rng(), count)
    }

    /// Contacts to share a pull with its leader. A room's first pull begins before any has answered,
    /// so those that were never asked make up the number.
    pub fn helpers(&self, count: usize, leader: &str) -> Vec<String> {
        let unasked = self.0.iter().filter(|(_, it)| it.outcome.is_none());
        let unasked =
            unasked.map(|(name, _)| name.clone()).choose_multiple(&mut rand::rng(), count + 1);
        let names = self.answering(count + 1).into_iter().chain(unasked);
        names.filter(|name| name != leader).take(count).collect()
    }

    /// Whether the visits so far show that we have caught up.
    ///
    /// A member that does not let mirrors read stays undecided until one of them has caught up. So
    /// once all configured peers are level with us, that is taken for a no.
    pub fn caught_up(&self, waited: Duration, is_peer: impl Fn(&str) -> bool) -> bool {
        let peers = || self.0.iter().filter(|(name, _)| is_peer(name)).map(|(_, it)| it.outcome);
        let peers_are_level =
            peers().count() > 0 && peers().all(|it| matches!(it, Some(Outcome::Level { .. })));
        let outcomes = self.0.values().map(|contact| contact.outcome);
        let counts = |it: &_| !peers_are_level || *it != Some(Outcome::Undecided);
        caught_up(outcomes.filter(counts).collect(), waited)
    }

    /// Whether we hold all that some contact had which is caught up itself.
    pub fn level_with_a_resident(&self) -> bool {
        self.0.values().any(Contact::is_resident)
    }

    /// Whether one of these peers is silent, and none of them excuses it by being caught up.
    pub fn lacks_word_from(&self, is_peer: impl Fn(&str) -> bool) -> bool {
        let peers = || self.0.iter().filter(|(name, _)| is_peer(name)).map(|(_, it)| it);
        peers().any(|it| it.outcome == Some(Outcome::Unreachable))
            && !peers().any(Contact::is_resident)
    }

    /// Whether enough of these peers have answered: see [`is_quorum`].
    pub fn has_quorum_of(&self, waited: Duration, is_peer: impl Fn(&str) -> bool) -> bool {
        let peers = self.0.iter().filter(|(name, _)| is_peer(name));
        is_quorum(peers.map(|(_, it)| it.outcome).collect(), waited)
    }

    /// Forgets what visits have shown, because the room has lost events.
    pub fn start_over(&mut self) {
        for contact in self.0.values_mut() {
            (contact.cursor, contact.outcome, contact.visiting) = (None, None, false);
        }
    }

    fn unasked(&self) -> usize {
        self.0.values().filter(|it| it.outcome.is_none()).count()
    }

    fn any(&self, wanted: impl Fn(&Contact) -> bool) -> Option<String> {
        self.0
            .iter()
            .filter(|(_, it)| wanted(it))
            .map(|(name, _)| name)
            .choose(&mut rand::rng())
            .cloned()
    }
}

/// A visit that is under way.
pub(super) struct Visit {
    pub name: String,
    pub cursor: Option<Cursor>,
    /// How long the first answer took.
    pub round_trip: Option<Duration>,
}

impl Contact {
    fn is_partner(&self) -> bool {
        self.partner_since.is_some()
    }

    fn is_resident(&self) -> bool {
        self.outcome == Some(Outcome::Level { caught_up: true })
    }

    fn is_failing(&self) -> bool {
        self.outcome.is_some_and(|it| !matches!(it, Outcome::Level { .. } | Outcome::Ahead))
    }

    fn is_due(&self, now: Instant) -> bool {
        !self.visiting && self.visited_at.is_none_or(|at| now >= at + self.pause)
    }
}

/// Whether a server may believe that it lacks nothing, given each peer's last outcome.
///
/// Every peer gets its chance, since any one may be stale or lying. Silent ones are excused only
/// by a peer that is caught up itself or, when all have just restarted, by a patient majority.
/// Where most are silent, one broken connection each is not chance enough.
pub(super) fn caught_up(outcomes: Vec<Option<Outcome>>, waited: Duration) -> bool {
    let count = |wanted: Outcome| outcomes.iter().filter(|it| **it == Some(wanted)).count();
    if outcomes.contains(&None) || count(Outcome::Ahead) > 0 {
        return false;
    }
    let silent = count(Outcome::Unreachable) + count(Outcome::Unhelpful);
    let with_us = 1 + count(Outcome::Level { caught_up: false });
    let residents = count(Outcome::Level { caught_up: true });
    // Two servers that have been put out of a room would wait for each other to decide for ever.
    silent + count(Outcome::Undecided) == 0
        || (residents > 0 && (with_us + residents > silent || waited >= SHORT_GRACE))
        || (waited >= GRACE && with_us > silent)
}

/// Whether all but one of the configured peers have answered, or with us a majority.
///
/// Only they can tell that our disk is old, so neither time nor other servers make up for them.
/// One is always excused, or a single dead machine would keep its peers from restarting.
/// Nor may liars do that, so in the end an answer counts even if nothing follows from it.
pub(super) fn is_quorum(outcomes: Vec<Option<Outcome>>, waited: Duration) -> bool {
    let has_answered = |outcome: &_| match outcome {
        Some(Outcome::Level { .. } | Outcome::Absent) => true,
        Some(Outcome::Unhelpful | Outcome::Undecided) => waited >= GRACE,
        Some(Outcome::Ahead | Outcome::Unreachable) | None => false,
    };
    let (heard, silent): (Vec<_>, Vec<_>) = outcomes.into_iter().partition(has_answered);
    silent.len() <= heard.len().max(1)
}

#[cfg(test)]
mod tests {
    use super::Outcome::*;
    use super::*;

    const READY: Outcome = Level { caught_up: true };
    const STARTING: Outcome = Level { caught_up: false };

    #[test]
    fn catching_up_takes_more_than_one_peer_s_word_and_more_than_silence() {
        let verdict = |outcomes: &[Outcome], waited| {
            caught_up(outcomes.iter().copied().map(Some).collect(), waited)
        };
        assert!(verdict(&[READY, Unreachable], Duration::ZERO));
        assert!(!verdict(&[READY, Unreachable, Unhelpful], Duration::ZERO));
        assert!(verdict(&[READY, Unreachable, Unhelpful], SHORT_GRACE));
        assert!(verdict(&[STARTING, Absent], Duration::ZERO));
        assert!(!verdict(&[STARTING, Unreachable], Duration::ZERO));
        assert!(verdict(&[STARTING, Unreachable], GRACE));
        assert!(!verdict(&[READY, Ahead], GRACE));
        assert!(!verdict(&[Unreachable], GRACE));
        assert!(!verdict(&[Absent, Unhelpful], GRACE));
        assert!(!verdict(&[Absent, Undecided], Duration::ZERO));
        assert!(verdict(&[Absent, Undecided], GRACE));
        assert!(!caught_up(vec![Some(READY), None], GRACE));
    }

    #[test]
    fn one_silent_peer_is_excused_and_more_only_by_a_majority() {
        let verdict = |outcomes: &[Outcome], waited| {
            is_quorum(outcomes.iter().copied().map(Some).collect(), waited)
        };
        assert!(verdict(&[Unreachable], Duration::ZERO));
        assert!(verdict(&[READY, Unreachable], Duration::ZERO));
        assert!(verdict(&[STARTING, Absent, Unreachable, Unreachable], Duration::ZERO));
        assert!(!verdict(&[Unreachable, Unreachable], GRACE));
        assert!(!verdict(&[READY, Unreachable, Unreachable], GRACE));
        assert!(!verdict(&[READY, Unreachable, Unhelpful], SHORT_GRACE));
        assert!(verdict(&[READY, Unhelpful, Unhelpful], GRACE));
    }

    #[test]
    fn mirrors_that_restart_together_do_not_wait_for_a_member_that_waits_for_them() {
        let mut contacts = Contacts::default();
        let mut is_caught_up_after = |name: &str, outcome| {
            contacts.add(name);
            let visit = Visit { name: name.into(), cursor: None, round_trip: None };
            contacts.visited(visit, outcome, false, Instant::now());
            contacts.caught_up(Duration::ZERO, |name| name == "mirror")
        };
        assert!(!is_caught_up_after("member", Undecided));
        assert!(!is_caught_up_after("mirror", Undecided));
        assert!(is_caught_up_after("mirror", STARTING));
        assert!(!is_caught_up_after("member", Unreachable));
    }

    #[test]
    fn a_contact_that_only_claims_to_be_ahead_is_not_named_to_others() {
        let mut contacts = Contacts::default();
        contacts.add("peer");
        let mut is_named_after = |outcome, far_ahead| {
            let visit = Visit { name: "peer".into(), cursor: None, round_trip: None };
            contacts.visited(visit, outcome, far_ahead, Instant::now());
            !contacts.recommended(1).is_empty()
        };
        assert!(!is_named_after(Ahead, false));
        assert!(is_named_after(Ahead, true));
        assert!(is_named_after(Ahead, false));
        assert!(!is_named_after(Unhelpful, false));
    }

    #[test]
    fn hearsay_does_not_crowd_out_the_contacts_that_have_answered() {
        let (mut contacts, mut now) = (Contacts::default(), Instant::now());
        for round in 0..200 {
            now += Duration::from_secs(1);
            (0..5).for_each(|number| contacts.add(&format!("{round}.{number}")));
            for visit in contacts.due(now, MAX_VISITS, true, false) {
                contacts.visited(visit, READY, false, now);
            }
        }
        assert!(contacts.answering(MAX_CONTACTS).len() >= MAX_CONTACTS - MAX_UNASKED);
    }

    #[test]
    fn work_is_bounded_in_a_large_federation_and_the_far_side_of_a_partition_is_remembered() {
        let (mut contacts, mut now) = (Contacts::default(), Instant::now());
        (0..4000).for_each(|number| contacts.add(&number.to_string()));
        assert_eq!(contacts.0.len(), MAX_CONTACTS);
        let near = |name: &str| name.ends_with(['0', '2', '4', '6', '8']);
        let mut round = |second: u64, healed: bool| {
            now += Duration::from_secs(1);
            // Hearsay goes on, and only ever names servers on our side.
            (0..4 * second.min(1))
                .for_each(|_| contacts.add(&(2 * rand::random::<u16>() as u32).to_string()));
            let visits = contacts.due(now, MAX_VISITS, true, false);
            assert!(visits.len() <= 2 + PARTNERS);
            for visit in visits {
                let far = !near(&visit.name);
                let outcome = if far && !healed { Unreachable } else { READY };
                contacts.visited(visit, outcome, far && healed, now);
            }
            contacts.partners()
        };
        for _ in 0..100 {
            round(0, true);
        }
        for second in 1..1800 {
            assert!(round(second, false).len() <= PARTNERS);
        }
        assert!(round(1800, false).iter().all(|name| near(name)));
        assert!((1801..1920).any(|second| round(second, true).iter().any(|name| !near(name))));
    }
}
