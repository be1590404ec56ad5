//! A [`Pull`] against scripted leaders.

use std::collections::BTreeSet;

use super::super::wire;
use super::*;

fn id(number: usize) -> EventId {
    let bytes = (number as u32).wrapping_mul(0x9e37_79b9).to_le_bytes();
    EventId::from_bytes(std::array::from_fn(|index| bytes[index % 4]))
}

/// A leader whose log is the events `0..length`, and the events that we hold.
struct Scene {
    length: usize,
    heads: Vec<usize>,
    held: BTreeSet<EventId>,
    unusable: Option<usize>,
    listed: usize,
}

impl Scene {
    fn new(length: usize, held: impl IntoIterator<Item = usize>) -> Self {
        let held = held.into_iter().map(id).collect();
        Self { length, heads: vec![length - 1], held, unusable: None, listed: 0 }
    }

    /// Pulls to the end. Every step takes a second.
    fn pull(&mut self, is_replica: bool, is_after_loss: bool) -> Ending {
        let request =
            Request { name: "leader".into(), is_replica, is_after_loss, cursor: None, goal: None };
        let digest = wire::digest(0, (0..self.length.min(1 << 20)).map(id));
        let log = LogSummary { epoch: 1, length: self.length, digest };
        let theirs = Heads {
            log,
            shares_rejected: true,
            has_more_heads: self.heads.len() > wire::MAX_HEADS,
            ..Heads::default()
        };
        let mut now = Now::default();
        let mut pull = Pull::new(now, &request, &theirs, Duration::from_secs(20));
        loop {
            now += Duration::from_secs(1);
            match pull.poll_action().unwrap() {
                Step::End(ending) => return ending,
                step => pull.handle(now, self.answer(step)),
            }
        }
    }

    fn answer(&mut self, step: Step) -> Answer {
        let lacks = |id: &EventId| !self.held.contains(id);
        match step {
            Step::Compare { lists_all } => {
                let heads = self.heads.iter().rev().take(if lists_all {
                    usize::MAX
                } else {
                    wire::MAX_HEADS
                });
                let digest = wire::digest(0, self.held.iter().copied());
                let ours = LogSummary { epoch: 0, length: self.held.len(), digest };
                Answer::Compared { lacking: heads.copied().map(id).filter(lacks).collect(), ours }
            }
            Step::Sample { part, step } => {
                Answer::Sampled(part.step_by(step).take_while(|it| !lacks(&id(*it))).count())
            }
            Step::List(part) => {
                self.listed += part.len();
                let knows_first = !lacks(&id(part.start));
                Answer::Listed { lacking: part.map(id).filter(lacks).collect(), knows_first }
            }
            Step::Fetch(ids) => {
                let usable =
                    Vec::from_iter(ids.iter().filter(|it| self.unusable.map(id) != Some(**it)));
                let result =
                    if usable.len() == ids.len() { Fetched::All } else { Fetched::AllButUnusable };
                Answer::Fetched {
                    inserted: usable.into_iter().filter(|it| self.held.insert(**it)).count(),
                    result,
                }
            }
            Step::RequestTransfer | Step::End(_) => Answer::Granted(true),
        }
    }
}

#[test]
fn a_backlog_is_found_without_listing_the_log_before_it() {
    let mut scene = Scene::new(100_000, 0..90_000);
    assert_eq!(scene.pull(false, false), Ending::UpToDate);
    assert!(scene.held.len() == 100_000 && scene.listed < 11_000);
}

#[test]
fn a_remote_server_s_forward_extremities_are_all_that_we_need_of_it() {
    let mut scene = Scene::new(100, (0..90).chain(91..99));
    scene.unusable = Some(90);
    assert_eq!(scene.pull(false, false), Ending::UpToDate);
    assert!(matches!(scene.pull(true, false), Ending::Failed(_)));
}

#[test]
fn an_old_sibling_is_not_hidden_by_a_flood_of_newer_ones() {
    let mut scene = Scene::new(20_000, (0..20_000).filter(|it| *it != 5000));
    scene.heads = (4000..20_000).collect();
    assert_eq!(scene.pull(false, false), Ending::UpToDate);
    assert_eq!(scene.held.len(), 20_000);
}

#[test]
fn after_a_loss_even_a_lone_rejected_event_comes_back_from_a_replica_that_is_behind() {
    let mut scene = Scene::new(50_000, (0..60_000).filter(|it| *it != 777));
    assert_eq!(scene.pull(true, true), Ending::UpToDate);
    assert_eq!(scene.held.len(), 60_000);
}

#[test]
fn a_leader_that_lists_what_it_cannot_deliver_or_lists_for_ever_fails() {
    let mut scene = Scene::new(100, 0..99);
    scene.unusable = Some(99);
    assert!(matches!(scene.pull(false, false), Ending::Failed(_)));

    let log = LogSummary { epoch: 1, length: usize::MAX, digest: 0 };
    let request = Request {
        name: "leader".into(),
        is_replica: false,
        is_after_loss: false,
        cursor: None,
        goal: None,
    };
    let mut now = Now::default();
    let mut pull =
        Pull::new(now, &request, &Heads { log, ..Heads::default() }, Duration::from_secs(20));
    let ending = loop {
        now += Duration::from_secs(1);
        let answer = match pull.poll_action().unwrap() {
            Step::Compare { .. } => Answer::Compared { lacking: vec![id(1)], ours: log },
            Step::RequestTransfer => Answer::Granted(true),
            Step::Sample { .. } => Answer::Sampled(1),
            Step::List(_) => Answer::Listed { lacking: Vec::new(), knows_first: true },
            Step::Fetch(_) => Answer::Fetched { inserted: 0, result: Fetched::All },
            Step::End(ending) => break ending,
        };
        pull.handle(now, answer);
    };
    assert!(matches!(ending, Ending::Failed(_)));
}

#[test]
fn an_endless_log_of_refused_events_is_left_even_if_no_time_passes() {
    let request = Request {
        name: "leader".into(),
        is_replica: false,
        is_after_loss: false,
        cursor: None,
        goal: None,
    };
    let theirs =
        Heads { log: LogSummary { epoch: 1, length: 1 << 40, digest: 0 }, ..Heads::default() };
    let mut pull = Pull::new(Now::default(), &request, &theirs, Duration::from_secs(20));
    for _ in 0..100 {
        let answer = match pull.poll_action().unwrap() {
            Step::End(ending) => return assert!(matches!(ending, Ending::Failed(_))),
            Step::Compare { .. } => {
                Answer::Compared { lacking: vec![id(1)], ours: LogSummary::default() }
            }
            Step::RequestTransfer => Answer::Granted(true),
            Step::Sample { .. } => Answer::Sampled(0),
            Step::List(_) => Answer::Listed { lacking: vec![id(1)], knows_first: false },
            Step::Fetch(_) => Answer::Fetched { inserted: 0, result: Fetched::All },
        };
        pull.handle(Now::default(), answer);
    }
    panic!("the pull goes on");
}

/// A pull whose steps are answered by hand. The leader's log has `LENGTH` events.
struct Script(Pull, Now);

const LENGTH: usize = 10_000;

impl Script {
    fn new(is_after_loss: bool, position: Option<usize>) -> Self {
        let cursor = position.map(|position| Cursor { epoch: 0, position });
        let request = Request {
            name: "leader".into(),
            is_replica: is_after_loss,
            is_after_loss,
            cursor,
            goal: None,
        };
        let log = LogSummary { length: LENGTH, ..LogSummary::default() };
        let theirs = Heads { log, shares_rejected: is_after_loss, ..Heads::default() };
        Self(Pull::new(Now::default(), &request, &theirs, Duration::from_secs(20)), Now::default())
    }

    /// A pull that has listed the last 100 events, and is fetching one of them.
    fn fetching() -> Self {
        let mut script = Self::new(false, Some(LENGTH - 100));
        assert_eq!(script.0.poll_action(), Some(Step::List(LENGTH - 100..LENGTH)));
        let listed = Answer::Listed { lacking: one_event(), knows_first: true };
        assert_eq!(script.answer(listed), Step::Fetch(one_event()));
        script
    }

    fn answer(&mut self, answer: Answer) -> Step {
        self.0.handle(self.1, answer);
        self.0.poll_action().unwrap()
    }

    fn fetched(&mut self, inserted: usize, result: Fetched) -> Step {
        self.answer(Answer::Fetched { inserted, result })
    }

    fn compared(&mut self, lacking: Vec<EventId>) -> Step {
        self.answer(Answer::Compared { lacking, ours: LogSummary::default() })
    }

    fn position(&self) -> Option<usize> {
        self.0.cursor().map(|cursor| cursor.position)
    }
}

fn one_event() -> Vec<EventId> {
    vec![EventId::from_bytes([1; 32])]
}

#[test]
fn the_cursor_passes_only_what_has_been_taken_in() {
    let mut whole = Script::fetching();
    assert_eq!(whole.fetched(1, Fetched::All), Step::Compare { lists_all: false });
    assert_eq!(whole.compared(Vec::new()), Step::End(Ending::UpToDate));
    assert_eq!((whole.position(), whole.0.inserted()), (Some(LENGTH), 1));

    let mut interrupted = Script::fetching();
    assert_eq!(interrupted.fetched(0, Fetched::Interrupted), Step::End(Ending::Later));
    assert_eq!((interrupted.position(), interrupted.0.inserted()), (Some(LENGTH - 100), 0));

    let mut unusable = Script::fetching();
    unusable.fetched(0, Fetched::AllButUnusable);
    assert!(matches!(unusable.compared(one_event()), Step::End(Ending::Failed(_))));
    assert_eq!(unusable.position(), Some(LENGTH - 100));

    let mut orphaned = Script::fetching();
    assert_eq!(orphaned.fetched(0, Fetched::AncestorsMissing), Step::RequestTransfer);
    assert_eq!(orphaned.position(), None);
}

#[test]
fn what_a_leader_has_got_amid_its_own_backlog_takes_one_list_and_no_transfer() {
    let listing = || {
        let mut script = Script::new(false, Some(1000));
        assert_eq!(script.compared(one_event()), Step::List(1000..LENGTH));
        script
    };
    let listed =
        |count| Answer::Listed { lacking: (0..count).map(id).collect(), knows_first: true };
    let mut few = listing();
    assert!(matches!(few.answer(listed(50)), Step::Fetch(ids) if ids.len() == 50));
    few.fetched(50, Fetched::All);
    assert_eq!(few.compared(Vec::new()), Step::End(Ending::UpToDate));

    let mut many = listing();
    assert_eq!((many.answer(listed(NEARBY + 1)), many.position()), (Step::RequestTransfer, None));
    assert_eq!(Script::new(false, Some(1000)).compared(Vec::new()), Step::End(Ending::UpToDate));
}

#[test]
fn an_extremity_that_the_log_did_not_bring_is_asked_for_by_id_once() {
    let mut script = Script::fetching();
    script.fetched(1, Fetched::All);
    assert_eq!(script.compared(one_event()), Step::Fetch(one_event()));
    script.fetched(0, Fetched::All);
    assert_eq!(script.compared(one_event()), Step::RequestTransfer);
}

#[test]
fn at_the_end_of_its_turn_a_leader_has_failed_only_if_it_has_brought_nothing() {
    for inserted in [0, 1] {
        let mut script = Script::fetching();
        script.1.time = script.0.turn_ends();
        let ending = script.fetched(inserted, Fetched::AncestorsMissing);
        assert_eq!(ending == Step::End(Ending::Later), inserted > 0);
        assert!(matches!(ending, Step::End(_)));
    }
}

#[test]
fn after_a_loss_a_replicas_whole_log_is_read_in_the_one_transfer() {
    let mut script = Script::new(true, None);
    assert_eq!(script.compared(Vec::new()), Step::RequestTransfer);
    assert!(!script.0.has_transfer());
    assert_eq!(script.answer(Answer::Granted(true)), Step::List(0..LENGTH));
    assert!(script.0.has_transfer());
}
