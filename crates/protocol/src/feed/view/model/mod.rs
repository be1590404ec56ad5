//! The member's rules in random rooms that fork across partitions.
//!
//! A hostile lead and feeder choose the heads, the bases, the list, the answers and the copies of events, and
//! `threshold - 1` witnesses lie with them. The promises are checked after every step. Then all heals, the liars
//! fall silent, and an honest feeder must bring the member up to date.

mod room;
mod stories;

use std::collections::BTreeMap;

use rand::seq::{IndexedRandom, IteratorRandom};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use roomstate_certificate::Hash;
use roomstate_certificate::marks::{Answer, BaseLevel, Mark, Question};

use self::room::{
    Kind, Resident, Room, Set, has, hash_of, ids, index, members, question, set_of, set_of_ids,
    word,
};
use super::*;

/// The member's disk.
#[derive(Default)]
struct Disk {
    entries: BTreeMap<usize, Entry>,
    restrictions: Set,
    /// The events whose copies have come with the message at hand.
    at_hand: Set,
}

struct Run {
    random: ChaCha8Rng,
    has_gaps: bool,
    threshold: usize,
    room: Room,
    honest: Vec<Resident>,
    sides: Vec<bool>,
    /// It holds everything.
    lead: Resident,
    is_healed: bool,
    view: View,
    disk: Disk,
    state_hash: Hash,
    /// The restrictions that any heads of the member's have led to.
    restrictions_seen: Set,
    /// What the heads led to when the timeline began, and what all heads since have led to.
    before_timeline: Set,
    always_old: Set,
    /// The redactions that were in force at some heads of the member's.
    obeyable: Set,
    totals: Totals,
}

#[derive(Debug, Default)]
struct Totals {
    moves: usize,
    rewinds: usize,
    far_moves: usize,
    pages: usize,
    exact_checks: usize,
    obeyed: usize,
    up_to_date: usize,
    settled: usize,
}

impl Ledger for Disk {
    fn entry(&mut self, id: &EventId) -> Entry {
        self.entries.get(&index(id)).copied().unwrap_or_default()
    }

    fn set_entry(&mut self, id: &EventId, entry: Entry) {
        self.entries.insert(index(id), entry);
    }

    fn select(&mut self, selection: Selection) -> Vec<EventId> {
        ids(self.all_that(|it| selection.matches(it)))
    }

    fn clear(&mut self) {
        self.entries.clear();
    }

    fn may_come_loose(&mut self, id: &EventId) -> bool {
        !index(id).is_multiple_of(5)
    }

    fn is_restriction(&mut self, id: &EventId) -> Option<bool> {
        (self.entry(id).is_stored || has(self.at_hand, index(id)))
            .then_some(has(self.restrictions, index(id)))
    }
}

impl Disk {
    fn all_that(&self, is_so: impl Fn(&Entry) -> bool) -> Set {
        set_of(self.entries.iter().filter(|(_, entry)| is_so(entry)).map(|(event, _)| *event))
    }
}

impl Run {
    fn new(seed: u64, has_gaps: bool, totals: Totals) -> Self {
        let (mut random, mut room) = (ChaCha8Rng::seed_from_u64(seed), Room::default());
        let threshold = [1, 2, 2, 3][random.random_range(0..4)];
        let honest = vec![Resident::new(); threshold + random.random_range(0..3)];
        room.add(Kind::Message(usize::MAX), 0, 0);
        Self {
            sides: vec![false; honest.len()],
            lead: Resident::new(),
            is_healed: false,
            view: View::new(Vec::new()),
            disk: Disk::default(),
            state_hash: Hash::EMPTY,
            restrictions_seen: 0,
            before_timeline: 0,
            always_old: 0,
            obeyable: 0,
            random,
            has_gaps,
            threshold,
            room,
            honest,
            totals,
        }
    }

    fn play(mut self) -> Totals {
        (0..8).for_each(|_| self.grow());
        let heads = self.honest[0].tips();
        members(heads).for_each(|head| self.spread(head));
        (self.view, self.state_hash) = (View::new(ids(heads)), hash_of(self.room.state(heads)));
        (self.before_timeline, self.always_old) = (self.room.past(heads), self.room.past(heads));
        let hostility = [0.2, 0.5, 0.9][self.random.random_range(0..3)];
        let away = Some(self.random.random_range(0..20)).filter(|_| self.chance(0.1));
        for turn in 0..60 {
            if self.chance(0.08) {
                self.sides = Vec::from_iter((0..self.sides.len()).map(|_| self.chance(0.3)));
            }
            self.grow();
            let is_away = away.is_some_and(|from| (from..from + 35).contains(&turn));
            for _ in 0..if is_away { 0 } else { self.random.random_range(0..4) } {
                let is_hostile = self.chance(hostility);
                match self.random.random_range(0..4) {
                    0 | 1 => self.offer_move(None, is_hostile),
                    _ => self.catch_up(is_hostile),
                }
            }
        }
        self.heal();
        self.totals
    }

    fn heal(&mut self) {
        self.is_healed = true;
        let last = self.room.add(Kind::Message(usize::MAX), self.lead.tips(), 300);
        self.lead.receive(&self.room, last);
        self.spread(last);
        for _ in 0..300 {
            match self.heads() == 1 << last {
                false => self.offer_move(Some(1 << last), false),
                true => self.catch_up(false),
            }
        }
        self.totals.up_to_date += usize::from(self.heads() == 1 << last);
        self.totals.settled += usize::from(self.heads() == 1 << last && self.is_settled());
    }

    fn chance(&mut self, probability: f64) -> bool {
        self.random.random_bool(probability)
    }

    fn some_of(&mut self, events: Set, least: usize, most: usize) -> Set {
        let count = self.random.random_range(least..=most);
        set_of(members(events).choose_multiple(&mut self.random, count))
    }

    fn heads(&self) -> Set {
        set_of_ids(self.view.heads())
    }

    fn is_settled(&self) -> bool {
        self.view.gaps().is_empty() && self.view.pending().is_empty()
    }

    fn spread(&mut self, event: usize) {
        for resident in &mut self.honest {
            resident.receive(&self.room, event);
            resident.cross(&self.room, event);
        }
    }

    fn grow(&mut self) {
        let (author, user) =
            (self.random.random_range(0..self.honest.len()), self.random.random_range(0..6));
        let among =
            if self.chance(0.8) { self.honest[author].tips() } else { self.honest[author].held };
        let parents = self.some_of(among, 1, 3);
        let mut any = |is_target: fn(Kind) -> bool| {
            let targets =
                (0..self.room.events.len()).filter(|&it| is_target(self.room.events[it].kind));
            targets.choose(&mut self.random)
        };
        let (ban, veto) =
            (any(|it| matches!(it, Kind::Ban(_))), any(|it| matches!(it, Kind::Veto(_))));
        let kind = match self.random.random_range(0..27) {
            0 | 1 => Kind::Ban(user),
            2 => ban.map_or(Kind::Ban(user), Kind::Veto),
            3 => veto.map_or(Kind::Ban(user), Kind::Counter),
            4..8 => Kind::Redaction(user),
            _ => Kind::Message(user),
        };
        let timestamp = if self.chance(0.9) {
            self.room.events.len() as i64
        } else {
            self.random.random_range(0..200)
        };
        let new = self.room.add(kind, parents, timestamp);
        self.disk.restrictions = self.room.restrictions;
        self.honest[author].resolve(&self.room, new);
        self.lead.receive(&self.room, new);
        for at in 0..self.honest.len() {
            if self.sides[at] == self.sides[author] && self.chance(0.8) {
                if !self.has_gaps || self.chance(0.9) || self.honest[at].holds(parents) {
                    self.honest[at].receive(&self.room, new);
                }
                if self.has_gaps && self.chance(0.5) {
                    self.honest[at].cross(&self.room, new);
                }
            }
        }
    }

    /// An honest asker adds what the witnesses say that it has left out.
    fn listing(&self, base: Set, heads: Set, part: fn(room::Difference) -> Set) -> Set {
        let able = [&self.lead].into_iter().chain(&self.honest).filter(|it| it.holds(base | heads));
        able.fold(0, |all, it| all | part(it.difference(&self.room, base, heads)))
    }

    fn spoil(&mut self, events: Set, is_hostile: bool) -> Set {
        if !is_hostile || self.chance(0.4) {
            return events;
        }
        set_of(Vec::from_iter(members(events).filter(|_| self.chance(0.7))))
            | self.some_of(self.lead.held, 2, 2)
    }

    fn lie(&mut self, question: &Question) -> Answer {
        let mut answer = self.lead.answer(&self.room, question).unwrap();
        let style = self.random.random_range(0..5);
        if style == 0 {
            answer.word = word(1);
        }
        for level in answer.levels.iter_mut().filter(|_| style != 1) {
            *level = BaseLevel { level: Level::Whole, is_far: self.chance(0.1), is_crossed: false };
        }
        for mark in answer.marks.iter_mut().filter(|_| style == 1 || style == 2) {
            let judgements =
                [Judgement::Hidden, Judgement::Wait, Judgement::Shown, Judgement::RedactsAny];
            let judgement = *judgements.choose(&mut self.random).unwrap();
            let other = Mark { judgement, is_in: self.chance(0.5), new_for: self.random.random() };
            *mark = if self.chance(0.3) { Some(other) } else { *mark };
        }
        answer
    }

    /// Hands the member some answers to a question, and some of its events.
    fn deliver(
        &mut self,
        question: &Question,
        is_hostile: bool,
        take: impl FnOnce(&mut View, &mut Disk, &Count) -> Result<(), Refusal>,
    ) -> Option<Hash> {
        let mut answers =
            Vec::from_iter(self.honest.iter().filter_map(|it| it.answer(&self.room, question)));
        answers.retain(|_| !is_hostile || self.chance(0.7));
        if !self.is_healed {
            answers.extend(vec![self.lie(question); self.threshold - 1]);
        }
        let withholds_copies = is_hostile && self.chance(0.3);
        self.disk.at_hand =
            self.spoil(set_of_ids(question.events.iter().map(|it| &it.id)), withholds_copies);
        let count = Count::of_checked(question, answers.iter().collect(), self.threshold)?;
        take(&mut self.view, &mut self.disk, &count).ok().map(|()| count.state_hash())
    }

    fn offer_move(&mut self, heads: Option<Set>, is_hostile: bool) {
        let chooser = self.honest.choose(&mut self.random).unwrap().clone();
        let among = if self.chance(0.85) { chooser.tips() } else { chooser.held };
        let count = if among.count_ones() < 12 { among.count_ones() as usize } else { 3 };
        let heads =
            heads.unwrap_or_else(|| self.some_of(among, count.saturating_sub(2).max(1), count));
        let stops = Vec::from_iter(
            self.view.bases().map(|(it, needed)| (set_of_ids(&it.heads), set_of_ids(&needed))),
        );
        let (base, needed) =
            if self.chance(0.8) { stops[0] } else { *stops.choose(&mut self.random).unwrap() };
        // Another member's base shares the question.
        let (other, unmerged) =
            (self.some_of(chooser.held, 1, 2), self.some_of(chooser.tips(), 0, 2));
        let mut listed = self.listing(base, heads, |it| it.whole) | needed | unmerged;
        if self.chance(0.2) {
            listed |= self.listing(other, heads, |it| it.whole);
        }
        let bases = if self.chance(0.5) { [base, other] } else { [other, base] };
        let question = question(heads, &bases, Span::ALL, self.spoil(listed, is_hostile));
        let (is_as_fresh, old_heads, mut is_far) =
            (self.is_healed || self.chance(0.8), self.heads(), false);
        let take = |view: &mut View, disk: &mut Disk, count: &Count| {
            is_far = count.question.heads != view.heads()
                && view.start_of(count).is_ok_and(|(_, base)| count.level(base).is_far);
            view.take_move(disk, count, is_as_fresh).map(drop)
        };
        if let Some(state_hash) = self.deliver(&question, is_hostile, take) {
            self.state_hash = state_hash;
            self.totals.moves += 1;
            self.totals.rewinds += usize::from(!bases.contains(&old_heads));
            self.totals.far_moves += usize::from(is_far);
            if is_far {
                self.before_timeline = self.room.past(heads);
            }
        }
        self.check();
    }

    fn catch_up(&mut self, is_hostile: bool) {
        let gap = self.view.gaps().choose(&mut self.random).cloned();
        let pending = self.view.pending().choose(&mut self.random).cloned();
        if let Some(gap) = gap.filter(|_| pending.is_none() || self.chance(0.5)) {
            let (base, heads, until) =
                (set_of_ids(&gap.base), set_of_ids(&gap.to.heads), gap.until());
            let keys = members(self.listing(base, heads, |it| it.whole))
                .map(|it| self.room.events[it].key);
            let mut keys =
                Vec::from_iter(keys.filter(|it| Span { from: None, until }.contains(*it)));
            keys.sort_unstable();
            let span = Span { from: (keys.len() > 5).then(|| keys[keys.len() - 5]), until };
            let mut listed =
                set_of_ids(keys.iter().filter(|it| span.contains(**it)).map(|it| &it.id));
            listed |= if span == Span::ALL { self.listing(base, heads, |it| it.urgent) } else { 0 };
            let question = question(heads, &[base], span, self.spoil(listed, is_hostile));
            let taken = self.deliver(&question, is_hostile, View::take_page);
            self.totals.pages += usize::from(taken.is_some());
        } else if let Some(Pending { base, events }) = pending {
            let question =
                question(self.heads(), &[set_of_ids(&base)], Span::ALL, set_of_ids(&events));
            self.deliver(&question, is_hostile, View::settle);
        }
        self.check();
    }

    fn check(&mut self) {
        let (room, heads) = (&self.room, self.heads());
        let (past, state) = (room.past(heads), room.state(heads));
        let hidden =
            set_of(members(self.lead.held).filter(|&it| self.lead.hiders(room, it, state) != 0));
        self.restrictions_seen |= past & room.restrictions;
        self.always_old &= past;
        self.obeyable |= past & !hidden;
        assert_eq!(self.state_hash, hash_of(state), "a false state");
        assert_eq!(self.restrictions_seen & !past, 0, "a forgotten restriction");

        let (stored, wanted) =
            (self.disk.all_that(|it| it.is_stored), past & !self.before_timeline);
        if self.has_gaps {
            let is_exact = self.is_settled() && self.view.limitations() == 0;
            assert!(!is_exact || wanted & !stored == 0, "a missing event, and no `limited`");
            self.totals.exact_checks += usize::from(is_exact);
            return;
        }
        let (shown, merged) =
            (self.disk.all_that(Entry::is_shown), self.disk.all_that(Entry::is_merged));
        let obeyed = self.disk.all_that(|it| it.reach(Judgement::RedactsAny).is_some());
        assert_eq!(shown & hidden, 0, "a message beside the ban that it evades");
        assert_eq!(stored & self.always_old, 0, "old history in the timeline");
        assert_eq!(obeyed & !self.obeyable, 0, "a redaction is obeyed that never was in force");
        assert!(
            members(obeyed).all(|it| matches!(room.events[it].kind, Kind::Redaction(_))),
            "no redaction"
        );
        if self.is_settled() {
            assert_eq!(wanted & !(stored & merged), 0, "a missing event");
            assert_eq!(wanted & !hidden & !shown, 0, "a message is wrongly hidden");
            assert_eq!(
                merged & !past,
                0,
                "a dropped event passes for merged, so its sender would not offer it again"
            );
            self.totals.exact_checks += 1;
            self.totals.obeyed += obeyed.count_ones() as usize;
        }
    }
}

/// Build with `ROOMSTATE_MODEL_RUNS` set for more runs.
fn play(has_gaps: bool) -> (usize, Totals) {
    let runs = option_env!("ROOMSTATE_MODEL_RUNS").map_or(4000, |it| it.parse().unwrap());
    let totals = (0..runs as u64).fold(Totals::default(), |totals, seed| {
        let played = std::panic::catch_unwind(|| Run::new(seed, has_gaps, totals).play());
        played.unwrap_or_else(|_| panic!("seed {seed}"))
    });
    println!("{totals:?}");
    assert!(
        totals.moves > 10 * runs && totals.pages > runs && totals.exact_checks > runs,
        "{totals:?}"
    );
    assert!(totals.rewinds > runs / 10 && totals.far_moves > runs / 100, "{totals:?}");
    (runs, totals)
}

#[test]
fn liars_cannot_spoil_a_member_s_view_and_it_catches_up_once_they_are_silent() {
    let (runs, totals) = play(false);
    assert!(totals.settled == runs && totals.obeyed > runs, "{totals:?}");
}

#[test]
fn beyond_gaps_a_member_forgets_no_restriction_and_says_limited_where_it_may_lack_an_event() {
    let (runs, totals) = play(true);
    assert!(totals.up_to_date > runs * 99 / 100, "{totals:?}");
}
