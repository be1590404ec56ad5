//! What new events build on while some origin supplies far events.

use super::*;
use crate::admission::Sender;

const EVE: &str = "@eve:hostile.example";
const OLD: Position = Position::new(5);
const INTERVAL: Duration = TIMERS.parents.far_event_interval;
const CALM: Duration = TIMERS.parents.far_events_ended;

impl Server {
    /// Takes an event in as the door does, where it counts as `weight` far ones.
    fn deliver(&mut self, parents: &[Position], sender: &str, weight: u32) -> Position {
        let event = self.push(parents, sender, Effect::Message);
        let origin = Sender::from(server_of(sender).unwrap());
        self.parents.charge_merge_budget(self.now.time, &self.room, event, &[origin], weight);
        event
    }

    /// A line of merges with an old parent.
    fn merges(&mut self, mut last: Position, sender: &str, count: usize) -> Vec<Position> {
        let next = |_| {
            last = self.deliver(&[last, OLD], sender, 1);
            last
        };
        (0..count).map(next).collect()
    }

    /// Has the hostile origin use up its budget, and returns the last merge that is built on.
    fn overdraw(&mut self) -> Position {
        let paid = self.merges(TIP, EVE, 8)[7];
        assert_eq!(self.choose(), [paid]);
        paid
    }
}

#[test]
fn a_far_event_is_built_on_at_once_however_much_it_changes() {
    let mut server = Server::new(1);
    let merge = server.deliver(&[TIP, OLD], HONEST, 1000);
    assert_eq!(server.for_event(), [merge]);
}

#[test]
fn after_a_burst_one_far_event_of_an_origin_is_built_on_in_each_interval() {
    let mut server = Server::new(1);
    let mut last = server.overdraw();
    for _ in 0..100 {
        server.wait(INTERVAL);
        last = server.merges(last, EVE, 1)[0];
        assert_eq!(server.choose(), [last]);
    }
    server.merges(last, EVE, 1);
    assert_eq!(server.choose(), [last]);
}

#[test]
fn a_steady_supply_is_never_built_on_and_takes_nothing_from_another_origin() {
    let mut server = Server::new(1);
    let mut honest = server.overdraw();
    for _ in 0..200 {
        server.merges(honest, EVE, 2);
        assert_eq!(server.for_event(), [honest]);
        honest = server.merges(honest, HONEST, 1)[0];
        server.wait(INTERVAL);
    }
}

#[test]
fn the_joins_from_one_template_count_once() {
    let mut server = Server::new(1);
    let joins = Vec::from_iter((0..100).map(|_| server.deliver(&[TIP, OLD], HONEST, 1)));
    assert!(joins.iter().all(|&it| !server.parents.excludes(server.now.time, &server.room, it)));
}

#[test]
fn an_unpaid_merge_hides_no_event_and_brings_no_rejected_one() {
    let mut server = Server::new(1);
    let paid = server.overdraw();
    let honest = server.push(&[paid], HONEST, Effect::Message);
    let rejected = server.push(&[paid], HONEST, Effect::Rejected);
    server.deliver(&[honest, rejected, OLD], EVE, 1);
    server.wait(PROMISE);
    assert_eq!(server.all_parents(), [[honest]; 4]);
}

#[test]
fn no_second_name_and_no_restart_has_a_long_supply_built_on() {
    let mut server = Server::new(1);
    let paid = server.overdraw();
    let top = server.merges(paid, EVE, 40)[39];
    let honest = server.push(&[paid], HONEST, Effect::Message);
    for name in ["@eve:second.example", "@eve:third.example"] {
        let child = server.deliver(&[top, honest], name, 0);
        server.room.chain(&[child], 3);
        server.wait(PROMISE);
        assert_eq!(server.all_parents(), [[honest]; 4]);
        server.restart();
    }
}

/// Each resident has been given another burst, and has built on its own.
#[test]
fn an_honest_event_is_built_on_although_it_has_built_on_merges_that_are_unpaid_here() {
    let mut server = Server::new(1);
    let ours = server.overdraw();
    let theirs = server.merges(TIP + 1, EVE, 40);
    let honest = server.deliver(&[theirs[7]], HONEST, 0);
    assert_eq!(server.for_event(), [ours, honest]);
    assert!(server.parents.excludes(server.now.time, &server.room, theirs[8]));
}

#[test]
fn a_second_name_that_pays_piece_by_piece_gets_no_more_than_its_budget() {
    let mut server = Server::new(1);
    let (paid, mut built_on) = (server.overdraw(), 0);
    for merge in server.merges(paid, EVE, 200) {
        let child = server.deliver(&[merge], "@eve:second.example", 0);
        built_on += usize::from(!server.parents.excludes(server.now.time, &server.room, child));
    }
    assert_eq!(built_on, 32);
}

#[test]
fn a_second_name_cannot_keep_paying_for_a_slow_supply() {
    let mut server = Server::new(1);
    let (mut last, mut built_on) = (server.overdraw(), 0);
    for _ in 0..300 {
        last = server.merges(last, EVE, 1)[0];
        let child = server.deliver(&[last], "@eve:second.example", 0);
        built_on += usize::from(!server.parents.excludes(server.now.time, &server.room, child));
        server.wait(INTERVAL / 3);
    }
    assert!(built_on <= 32 + 100, "{built_on}");
}

#[test]
fn all_is_built_on_a_minute_after_the_supply_has_ended() {
    let mut server = Server::new(1);
    let paid = server.overdraw();
    let top = server.merges(paid, EVE, 1000)[999];
    server.wait(CALM - INTERVAL);
    assert_eq!(server.for_event(), [paid]);
    server.wait(INTERVAL);
    assert_eq!(server.for_event(), [top]);
    let next = server.merges(top, EVE, 1);
    assert_eq!(server.for_event(), next);
}

#[test]
fn a_ban_on_top_of_an_unpaid_merge_is_merged_in_time_and_frees_what_follows() {
    let mut server = Server::new(1);
    let paid = server.overdraw();
    let merge = server.merges(paid, EVE, 1)[0];
    let ban = server.push(&[merge], HONEST, Effect::Restricts);
    let after = server.push(&[ban], HONEST, Effect::Message);
    server.assert_all_descend_from(ban);
    let parents = server.for_event();
    server.push(&parents, OWN, Effect::Message);
    server.choose();
    server.push(&[TIP], HONEST, Effect::Message);
    server.assert_all_descend_from(after);
}

#[test]
fn our_dummy_events_stay_within_the_budget_that_others_give_us_unless_a_ban_waits() {
    let [mut ours, mut other] = [1, 2].map(Server::new);
    let mut last = TIP;
    for round in 0..600 {
        if ours.parents.may_send_dummy_event(ours.now.time, &mut ours.room, false) {
            ours.deliver(&[last, OLD], OWN, 1 + round % 7);
            last = other.deliver(&[last, OLD], HONEST, 1 + round % 7);
            assert_eq!(other.choose(), [last]);
        }
        [&mut ours, &mut other].into_iter().for_each(|it| it.wait(Duration::from_millis(200)));
    }
    assert!(last - TIP > 6, "they go on");

    let main = ours.room.chain(&[last], 5000);
    ours.merges(main, OWN, 8);
    assert!(!ours.parents.may_send_dummy_event(ours.now.time, &mut ours.room, false));
    ours.push(&[TIP], HONEST, Effect::Restricts);
    assert!(ours.parents.may_send_dummy_event(ours.now.time, &mut ours.room, false));
}

#[test]
fn our_dummy_events_wait_for_the_far_events_of_others_but_not_for_a_supply() {
    let mut server = Server::new(1);
    let may_send =
        |it: &mut Server| it.parents.may_send_dummy_event(it.now.time, &mut it.room, true);
    let paid = server.overdraw();
    assert!(!may_send(&mut server));
    server.merges(paid, EVE, 1);
    assert!(may_send(&mut server));
}
