//! Whom one room syncs with, and when.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use rand::Rng;
use roomstate_event::ServerName;

use super::contacts::{Contact, Contacts, MAX_CONTACTS, MAX_UNASKED, PARTNERS};
use super::transfer::Transfers;
use super::{Action, Input, Lost, Report, Request};
use crate::readiness::{self, Evidence, Need, Outcome, ResidentOutcomes};
use crate::residents::Residents;
use crate::{Now, Random, Time, Timers};

/// The number of remote servers that a room syncs with at once. Replicas never wait for those.
const SYNCS_AT_ONCE: usize = 8;
/// A room in the background needs one source. Thousands of them must not all ask the popular ones.
const BACKGROUND_SYNCS_AT_ONCE: usize = 2;
/// With more rooms than this, rounds get longer, so that a server's syncs a second are bounded.
const ROOMS_AT_FULL_PACE: usize = 64;
/// Among many contacts, each sync with one that is no partner takes a new connection. Once most of
/// them have been asked, only one round in so many has such a sync.
const EXPLORING_ROUNDS: u32 = 3;
/// One round in so many tries a contact that was lost, and one tries a server from the room's
/// state.
const SEARCHING_ROUNDS: u32 = 4;
/// Among many contacts, one round in so many asks one that our operator has chosen. All the others
/// may be hostile. Those that are chosen are popular, so it must not be often.
const CHOSEN_ROUNDS: u32 = 16;
/// The number of contacts that share the fetching with a pull's leader.
const HELPERS: usize = 3;
/// The wait for a room's servers leaves out the time for which a request has queued, up to so many
/// times its own length. A server that answers slowly in many rooms must not hold up a start for long.
const MOST_QUEUEING: u32 = 6;

/// The sync of one room with the other servers that hold it.
pub struct RoomSync {
    timers: &'static Timers,
    random: Random,
    own_name: ServerName,
    contacts: Contacts,
    transfers: Transfers,
    /// Why the room has to catch up, and since when.
    need: Option<(Need, Time)>,
    /// The longest that one of its first requests has waited to leave since then.
    queued: Duration,
    /// Servers from the room's state that are yet to be tried.
    guesses: Vec<ServerName>,
    has_more_servers: bool,
    lost: Option<Lost>,
    residents_of_others: BTreeMap<ServerName, Residents>,
    /// Those two lists together.
    residents: Residents,
    witness_threshold: usize,
    is_in_background: bool,
    rooms_held: usize,
    next_round: Time,
    now: Now,
    actions: VecDeque<Action>,
}

impl RoomSync {
    /// The sync of a room that knows no other servers yet but the `replicas`.
    pub fn new(
        now: Now,
        own_name: ServerName,
        replicas: &[ServerName],
        timers: &'static Timers,
        mut random: Random,
    ) -> Self {
        let mut contacts = Contacts::default();
        for name in replicas {
            contacts.add(name, timers, &mut random).is_replica = true;
        }
        Self {
            timers,
            random,
            own_name,
            contacts,
            transfers: Transfers::default(),
            need: None,
            queued: Duration::ZERO,
            guesses: Vec::new(),
            has_more_servers: true,
            lost: None,
            residents_of_others: BTreeMap::new(),
            residents: Residents::default(),
            witness_threshold: 0,
            is_in_background: false,
            rooms_held: 1,
            next_round: now.time,
            now,
            actions: VecDeque::new(),
        }
    }

    /// Takes in what has happened.
    pub fn handle(&mut self, now: Now, input: Input) {
        self.now = now;
        let may_decide =
            matches!(input, Input::Synced(_) | Input::JoinedServers { .. } | Input::Timeout);
        match input {
            Input::Introduced(name) => drop(self.add(&name)),
            Input::Chosen(name) => self.add(&name).into_iter().for_each(|it| it.is_chosen = true),
            Input::Witnesses { names, threshold } => self.add_witnesses(&names, threshold),
            Input::HeardFrom { name, has_news } => {
                self.add(&name);
                let contact = self.contacts.0.get_mut(&name);
                contact.into_iter().for_each(|it| it.heard(now, has_news, self.timers));
            }
            Input::Ask(name) => self.ask(&name),
            Input::Queueing { name, is_queued } => self.note_queueing(&name, is_queued),
            Input::HaveNews => self.tell_partners(),
            Input::JoinedServers { sample, is_complete } => self.take_guesses(sample, is_complete),
            Input::Synced(report) => self.record(&report),
            Input::CatchUp(need) => self.start_over(need),
            Input::Lost(lost) => self.note_lost(lost),
            Input::ResidentsOf(replica, residents) => {
                self.residents_of_others.insert(replica, residents);
                self.gather_residents();
            }
            Input::CaughtUp => self.need = None,
            Input::Load { is_in_background, rooms_held } => {
                (self.is_in_background, self.rooms_held) = (is_in_background, rooms_held);
            }
            Input::Timeout => {}
        }
        if self.lease_expires_at().is_some_and(|at| at <= now.time) {
            self.transfers.revoke(now);
            self.pass_lease_on();
        }
        self.start_urgent_syncs();
        if now.time >= self.next_round {
            self.start_round();
        }
        if may_decide && self.is_caught_up() {
            self.actions.push_back(Action::DeclareCaughtUp);
        }
    }

    /// The next thing to do.
    pub fn poll_action(&mut self) -> Option<Action> {
        self.actions.pop_front()
    }

    /// When to call [`handle`](Self::handle) if nothing happens.
    pub fn poll_timeout(&self) -> Option<Time> {
        let wanted = self.contacts.0.values().filter(|it| !it.is_syncing && self.is_wanted(it));
        let deadline = self
            .need
            .map(|(_, since)| since + self.timers.replicas.consult_residents + self.queued);
        // What was due and has not begun waits for the end of another sync, not for a time.
        let later = wanted.map(|it| it.not_before).chain(deadline).filter(|at| *at > self.now.time);
        later.chain(self.lease_expires_at()).chain([self.next_round]).min()
    }

    /// The room's contacts.
    pub fn contacts(&self) -> &Contacts {
        &self.contacts
    }

    /// Other servers that probably have the same events as a pull's leader.
    pub fn helpers(&mut self, leader: &ServerName) -> Vec<ServerName> {
        self.contacts.helpers(HELPERS, leader, &mut self.random)
    }

    /// Asks for the room's one large transfer, on behalf of the sync with `name`. If this is
    /// refused, that sync ends as [`Outcome::Ahead`], and is begun again when its turn has come.
    pub fn request_transfer(&mut self, now: Now, name: &ServerName) -> bool {
        let is_replica = |name| self.contacts.0.get(name).is_some_and(|it| it.is_replica);
        let is_mere_claim =
            self.transfers.holder().is_some_and(|it| !is_replica(it)) && !self.is_transferring();
        if is_mere_claim && is_replica(name) {
            self.transfers.revoke(now);
        }
        self.transfers.request(now, name)
    }

    /// Records a transfer's progress. False if it has lost the lease, and must end.
    pub fn transferred(&mut self, now: Now, name: &ServerName, events: usize) -> bool {
        self.transfers.delivered(now, name, events)
    }

    /// Whether a large transfer is bringing events.
    pub fn is_transferring(&self) -> bool {
        self.transfers.is_delivering()
    }

    /// The replicas that have yet to hand over the room.
    pub fn awaited(&self) -> impl Iterator<Item = ServerName> {
        self.contacts.named(|it| self.awaits(it))
    }

    /// Whether the room holds all that a server had at which it is whole. If our operator
    /// `has_posted` the room's create event, all that the replicas have will do as well.
    pub fn is_whole(&self, has_posted: bool) -> bool {
        self.shows(|it| {
            let has_all_there_is = !it.replicas.is_empty() && it.has_heard_all_replicas();
            it.has_whole_source(self.timers) || has_posted && has_all_there_is
        })
    }

    /// The known residents that have yet to hand over, if only those can make a loss good.
    pub fn awaited_residents(&self) -> Option<Vec<ServerName>> {
        let is_awaited =
            |it: &Contact| it.is_known_resident && !readiness::has_answered(it.evidence());
        self.shows(|it| it.needs_residents() || it.hears_residents_too())
            .then(|| self.contacts.named(is_awaited).collect())
    }

    /// Whether the room is catching up, and has heard enough.
    pub fn is_caught_up(&self) -> bool {
        self.shows(|evidence| readiness::is_caught_up(evidence, self.timers))
    }

    fn awaits(&self, contact: &Contact) -> bool {
        self.need.is_some_and(|(need, _)| need.awaits_replicas())
            && contact.is_replica
            && !readiness::has_handed_over(contact.evidence())
    }

    fn add_witnesses(&mut self, names: &[ServerName], threshold: usize) {
        self.witness_threshold = threshold;
        for name in names {
            self.add(name).into_iter().for_each(|it| (it.is_chosen, it.is_witness) = (true, true));
        }
    }

    fn add(&mut self, name: &ServerName) -> Option<&mut Contact> {
        (*name != self.own_name).then(|| self.contacts.add(name, self.timers, &mut self.random))
    }

    fn ask(&mut self, name: &ServerName) {
        let is_new = !self.contacts.0.contains_key(name);
        if let Some(contact) = self.add(name) {
            contact.is_guess |= is_new;
            contact.ask();
        }
    }

    fn note_queueing(&mut self, name: &ServerName, is_queued: bool) {
        let (now, queued) = (self.now.time, self.queueing());
        if let Some(contact) = self.contacts.0.get_mut(name) {
            contact.queued_at = (is_queued && contact.outcome.is_none()).then_some(now);
            self.queued = queued;
        }
    }

    /// The part of the wait that does not count, because some server had not been asked yet.
    fn queueing(&self) -> Duration {
        let queued = self.contacts.0.values().filter_map(|it| it.queued_at);
        let longest = queued.map(|at| self.now.since(at)).fold(self.queued, Duration::max);
        longest.min(self.timers.replicas.consult_residents * MOST_QUEUEING)
    }

    /// A room that has just been loaded may have none yet, and then tells some other contacts.
    fn tell_partners(&mut self) {
        let has_partner = self.contacts.0.values().any(|it| it.is_partner());
        let is_told = |it: &&mut Box<Contact>| match has_partner {
            true => it.is_partner(),
            false => it.is_sharing() || it.is_syncing && it.outcome.is_none() && !it.is_guess,
        };
        self.contacts
            .0
            .values_mut()
            .filter(is_told)
            .take(PARTNERS)
            .for_each(|it| it.is_urgent = true);
    }

    /// Whether only the room's other servers can tell that it has caught up.
    fn depends_on_remotes(&self) -> bool {
        let has_replicas = self.contacts.named(|it| it.is_replica).next().is_some();
        self.need.is_some() && (!has_replicas || self.are_replicas_unaware())
    }

    fn are_replicas_unaware(&self) -> bool {
        self.lost.as_ref().is_some_and(|it| it.are_replicas_unaware)
    }

    fn doubts(&self) -> readiness::Doubts {
        self.lost.as_ref().map(|it| it.doubts).unwrap_or_default()
    }

    fn note_lost(&mut self, lost: Option<Lost>) {
        let depended_on_remotes = self.depends_on_remotes();
        if lost.is_none() {
            self.residents_of_others.clear();
        }
        self.lost = lost;
        self.gather_residents();
        // The wait may have gone to the replicas so far, so the other servers get their time anew.
        if self.depends_on_remotes() && !depended_on_remotes {
            self.need = self.need.map(|(need, _)| (need, self.now.time));
            self.actions.push_back(Action::ListJoinedServers);
        }
    }

    fn gather_residents(&mut self) {
        let own = self.lost.as_ref().map(|it| it.residents.clone()).unwrap_or_default();
        let mut all = own.clone();
        self.residents_of_others.values().for_each(|it| all.merge(it, &own.gone));
        all.names.remove(&self.own_name);
        self.contacts.0.values_mut().for_each(|it| it.is_known_resident = false);
        for name in &all.names {
            self.add(name)
                .into_iter()
                .for_each(|it| (it.is_known_resident, it.is_guess) = (true, false));
        }
        self.residents = all;
    }

    fn take_guesses(&mut self, sample: Vec<ServerName>, is_complete: bool) {
        (self.guesses, self.has_more_servers) = (sample, !is_complete);
        while self.depends_on_remotes() && !self.guesses.is_empty() {
            self.add_guess();
        }
    }

    fn add_guess(&mut self) -> Option<ServerName> {
        let name = self.guesses.pop().filter(|name| !self.contacts.0.contains_key(name))?;
        self.add(&name)?.is_guess = true;
        Some(name)
    }

    fn start_over(&mut self, need: Need) {
        self.contacts.0.values_mut().for_each(|it| it.start_over());
        (self.need, self.has_more_servers) = (Some((need, self.now.time)), true);
        self.transfers = Transfers::default();
        self.queued = Duration::ZERO;
        self.actions.clear();
        if self.depends_on_remotes() {
            self.actions.push_back(Action::ListJoinedServers);
        }
    }

    fn record(&mut self, report: &Report) {
        let former = self.contacts.record(self.now, report, self.timers, &mut self.random);
        self.actions.extend(former.map(Action::HangUp));
        if report.outcome == (Outcome::UpToDate { is_whole: true })
            && self.contacts.0.get(&report.name).is_some_and(|it| it.is_replica)
            && self.residents_of_others.remove(&report.name).is_some()
        {
            self.gather_residents();
        }
        if self.contacts.0.get(&report.name).is_some_and(|it| self.awaits(it)) {
            let soon = self.now.time + self.timers.replicas.insisting;
            let hurry = |it: &mut Box<Contact>| it.not_before = it.not_before.min(soon);
            let contact = self.contacts.0.get_mut(&report.name);
            contact.filter(|_| report.outcome != Outcome::Unhelpful).map(hurry);
        }
        let contact = self.contacts.0.get_mut(&report.name);
        if contact.is_some_and(|it| !self.is_in_background && it.should_dial(report.is_linked)) {
            self.actions.push_back(Action::Dial(report.name.clone()));
        }
        if report.outcome == Outcome::Unreachable && report.is_linked {
            self.actions.push_back(Action::Disconnect(report.name.clone()));
        }
        if report.was_far_ahead {
            self.tell_partners();
        }
        if self.transfers.finished(self.now, &report.name, report.outcome == Outcome::Ahead) {
            self.pass_lease_on();
        }
    }

    fn pass_lease_on(&mut self) {
        // A server that has handed over may stay ahead for ever, and be the fastest.
        let is_awaited_next = self.awaited().any(|name| self.transfers.is_waiting(&name));
        let stands_back =
            |it: &Contact| is_awaited_next && readiness::has_handed_over(it.evidence());
        let contacts = &mut self.contacts.0;
        self.transfers.retain(|name| contacts.get(name).is_some_and(|it| !stands_back(it)));
        let trust = |name: &ServerName| (contacts[name].is_replica, contacts[name].is_chosen);
        for name in self.transfers.pass_on(self.now, self.timers, trust) {
            contacts.entry(name).and_modify(|it| it.is_urgent = true);
        }
    }

    fn lease_expires_at(&self) -> Option<Time> {
        self.transfers.expires_at(match self.is_in_background {
            true => self.timers.sync.background_transfer_stall,
            false => self.timers.sync.transfer_stall,
        })
    }

    /// Whether a contact is synced with as soon as its pause is over, and not only in a round.
    fn is_wanted(&self, contact: &Contact) -> bool {
        let is_settled = contact.is_resident() || contact.outcome == Some(Outcome::Ahead);
        let may_tell = contact.is_replica
            || self.depends_on_remotes()
            || contact.is_known_resident && self.doubts() != Default::default()
            || matches!(self.need, Some((Need::History, _)));
        contact.is_urgent
            || self.awaits(contact)
            || (self.need.is_some() && may_tell && !is_settled)
    }

    fn start_urgent_syncs(&mut self) {
        let now = self.now;
        let holder = self.transfers.holder().cloned();
        self.start_sync(
            holder.filter(|name| self.contacts.0.get(name).is_some_and(|it| it.is_due(now))),
        );
        let mut wanted =
            Vec::from_iter(self.contacts.named(|it| it.is_due(now) && self.is_wanted(it)));
        wanted.sort_by_cached_key(|name| {
            let contact = &self.contacts.0[name];
            let rank = (
                !contact.is_replica,
                !contact.is_urgent,
                contact.is_guess,
                contact.outcome.is_some(),
            );
            (rank, self.random.random::<u32>())
        });
        wanted.into_iter().for_each(|name| self.start_sync(Some(name)));
    }

    /// Syncs with the partner whose turn it is and with another contact. Now and then it also
    /// tries those that may be the far side of a partition.
    fn start_round(&mut self) {
        let (now, slowdown) = (self.now, self.rooms_held.div_ceil(ROOMS_AT_FULL_PACE).max(1));
        let length: Duration = self.timers.sync.sync_round * slowdown as u32;
        self.next_round = now.time + length.mul_f64(self.random.random_range(0.75..1.25));
        self.actions.push_back(Action::CheckNeighbours);
        if !self.depends_on_remotes() {
            let is_wrong = |it: &Contact| {
                it.is_guess && !it.is_syncing && it.outcome == Some(Outcome::Unreachable)
            };
            self.contacts.0.retain(|_, contact| !is_wrong(contact));
        }

        let partners = Vec::from_iter(self.contacts.named(Contact::is_partner));
        let due = partners.iter().filter(|name| self.contacts.0[*name].is_due(now));
        self.start_sync(due.min_by_key(|name| self.contacts.0[*name].synced_at).cloned());
        let asked = self.contacts.0.len() - self.contacts.unasked();
        let explores =
            asked < MAX_CONTACTS - MAX_UNASKED || self.random.random_ratio(1, EXPLORING_ROUNDS);
        for _ in 0..PARTNERS.saturating_sub(partners.len()).max(explores.into()) {
            let prefers_unasked = self.random.random_ratio(3, 4);
            let unasked = self.any_due(|it| prefers_unasked && it.outcome.is_none());
            let other = unasked.or_else(|| self.any_due(|it| !it.is_partner()));
            self.start_sync(other);
        }
        let replica = self.any_due(|it| it.is_replica && !it.is_sharing());
        self.start_sync(replica);
        if self.contacts.0.len() >= MAX_CONTACTS && self.random.random_ratio(1, CHOSEN_ROUNDS) {
            let chosen = self.any_due(|it| it.is_chosen);
            self.start_sync(chosen);
        }
        if partners.is_empty() || self.random.random_ratio(1, SEARCHING_ROUNDS) {
            self.search();
        }
    }

    fn search(&mut self) {
        let lost = self.any_due(|it| it.lost_at.is_some());
        self.start_sync(lost);
        if self.guesses.is_empty() && self.contacts.unasked() < MAX_UNASKED {
            self.actions.push_back(Action::ListJoinedServers);
        }
        let guess = self.add_guess();
        self.start_sync(guess);
    }

    fn any_due(&mut self, wanted: impl Fn(&Contact) -> bool) -> Option<ServerName> {
        let now = self.now;
        self.contacts.any(&mut self.random, |it| it.is_due(now) && wanted(it))
    }

    fn start_sync(&mut self, name: Option<ServerName>) {
        let Some(name) = name.filter(|name| self.has_place_for(name)) else { return };
        let Some(contact) = self.contacts.0.get_mut(&name) else { return };
        (contact.is_syncing, contact.is_urgent) = (true, false);
        let may_have_lost = |(need, _): (Need, _)| {
            need == Need::Loss
                || need == Need::Restart && contact.is_replica
                || need == Need::History && contact.is_known_resident
        };
        self.actions.push_back(Action::SyncWith(Request {
            is_replica: contact.is_replica,
            is_after_loss: self.need.is_some_and(may_have_lost),
            cursor: contact.cursor,
            goal: contact.goal.clone(),
            name,
        }));
    }

    fn has_place_for(&self, name: &ServerName) -> bool {
        let Some(contact) = self.contacts.0.get(name).filter(|it| !it.is_syncing) else {
            return false;
        };
        let busy = self.contacts.named(|it| it.is_syncing && !it.is_replica).count();
        contact.is_replica
            || self.transfers.holder() == Some(name)
            || match self.is_in_background {
                true => busy < BACKGROUND_SYNCS_AT_ONCE && !self.transfers.is_delivering(),
                // A wait for the room's servers must not end with some of them unasked.
                false
                    if self.depends_on_remotes()
                        && contact.outcome.is_none()
                        && self.need.is_some_and(|it| it.0 != Need::History) =>
                {
                    true
                }
                false => busy < SYNCS_AT_ONCE || contact.is_chosen || contact.is_known_resident,
            }
    }

    /// Asks a question of the evidence, if the room is catching up.
    fn shows(&self, question: impl FnOnce(&Evidence) -> bool) -> bool {
        let Some((need, since)) = self.need else { return false };
        let outcomes = |wanted: fn(&Contact) -> bool| {
            Vec::from_iter(self.contacts.0.values().filter(|it| wanted(it)).map(|it| it.evidence()))
        };
        let later = self.lost.as_ref().map_or(&[][..], |it| &it.later_replicas);
        let outcomes_but = |wanted: fn(&Contact) -> bool, names: &[ServerName]| {
            let chosen =
                self.contacts.0.iter().filter(|(name, it)| wanted(it) && !names.contains(name));
            Vec::from_iter(chosen.map(|(_, it)| it.evidence()))
        };
        let residents = ResidentOutcomes {
            all: &outcomes(|it| it.is_known_resident),
            believed: &outcomes_but(|it| it.is_known_resident, &self.residents.gone),
            is_cut: self.residents.is_cut,
        };
        question(&Evidence {
            need,
            replicas: &outcomes(|it| it.is_replica),
            earlier_replicas: &outcomes_but(|it| it.is_replica, later),
            are_replicas_unaware: self.are_replicas_unaware(),
            doubts: self.doubts(),
            residents: self.residents.is_known().then_some(residents),
            remotes: &outcomes(|it| !it.is_replica),
            witnesses: (&outcomes(|it| it.is_witness), self.witness_threshold),
            has_more_remotes: self.has_more_servers,
            waited: self.now.since(since).saturating_sub(self.queueing()),
        })
    }
}
