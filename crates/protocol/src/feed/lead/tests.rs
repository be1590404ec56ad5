use super::*;
use crate::feed::feeder::bench::{Bench, base, id};

/// One member, whose feed has begun.
fn bench_with(witnesses: &[&str], traffic: Option<Input>) -> Bench {
    let mut bench = Bench::new(10);
    bench.traffic = traffic;
    bench.subscribe(1, 1, witnesses, 1);
    bench.run(3);
    bench
}

#[test]
fn a_message_in_a_quiet_room_starts_a_round_at_once() {
    let mut bench = bench_with(&["a"], None);
    bench.run_ms(1700);
    for pause_ms in [1, 1, 1, 1500, 1, 1, 300, 300] {
        bench.say();
        bench.run_ms(1);
        assert_eq!(bench.questions_to("a"), 1);
        bench.run_ms(pause_ms - 1);
    }
}

#[test]
fn a_busy_room_has_five_rounds_a_second_of_which_a_silent_witness_gets_one_at_most() {
    let mut bench = bench_with(&["a", "b"], Some(Input::NewEvents));
    bench.down = vec!["a"];
    bench.run(10);
    assert_eq!((bench.questions_to("b"), bench.moves_of(1).len()), (50, 50));
    assert!((1..=10).contains(&bench.questions_to("a")));
}

#[test]
fn many_leads_together_ask_a_witness_no_more_than_sixteen_do_down_to_a_round_a_second() {
    for (leads, questions) in [(3, 100), (16, 100), (32, 50), (64, 25), (1000, 20)] {
        let mut bench = bench_with(&["a"], Some(Input::NewEvents));
        bench.lead.note_leads(leads);
        bench.run(3);
        bench.run(20);
        assert_eq!(bench.questions_to("a"), questions, "among {leads}");
    }
}

#[test]
fn a_stream_of_joins_leaves_a_message_its_round_at_once() {
    let mut bench = bench_with(&["a"], Some(Input::NewJoins));
    bench.run(10);
    assert_eq!(bench.moves_of(1).len(), 25);
    for _ in 0..10 {
        bench.run_ms(530);
        bench.say();
        bench.run_ms(1);
        assert_eq!(bench.questions_to("a"), 1);
    }
}

#[test]
fn wishers_take_turns_for_the_bases() {
    let mut bench = bench_with(&["a"], Some(Input::NewEvents));
    let mut wish = |wisher: u32, count| {
        let bases = (0..count).map(|it| base(1_000_000 * wisher + it)).collect();
        let wishes = Wishes { witnesses: [("a".into(), 1)].into(), bases };
        bench.lead.handle(bench.now, Input::Wished(WisherId(wisher.into()), wishes));
    };
    wish(1, 100);
    (2..60).for_each(|wisher| wish(wisher, 1));
    bench.run_ms(400);
    assert!(bench.briefs.iter().all(|it| it.bases.len() == MAX_BASES));
    let is_taken =
        |wisher: u32| bench.briefs.iter().any(|it| it.bases.contains(&base(1_000_000 * wisher)));
    assert!((1..60).all(is_taken));
}

#[test]
fn witnesses_that_cannot_sign_keep_no_other_out() {
    let mut bench = bench_with(&["a"], Some(Input::NewEvents));
    let dead = Vec::from_iter((0..100).map(|it| &*it.to_string().leak()));
    let wishes =
        Wishes { witnesses: dead.iter().map(|it| ((*it).into(), 9)).collect(), bases: Vec::new() };
    bench.down = dead;
    bench.lead.handle(bench.now, Input::Wished(WisherId(1), wishes));
    bench.run(20);
    bench.run(10);
    assert_eq!(bench.moves_of(1).len(), 50);
    assert!(bench.questions.len() <= 50 + 4 * MAX_ASKED, "{}", bench.questions.len());
}

#[test]
fn an_event_is_listed_again_while_its_marks_differ_and_for_thirty_seconds_at_most() {
    for (differs_for, listed_for) in [(5, 5..=6), (100, 30..=32)] {
        let mut bench = bench_with(&["a", "b"], None);
        bench.liars = vec!["b"];
        bench.say();
        let seconds = (0..100).filter(|second| {
            bench.liars.retain(|_| *second < differs_for);
            bench.run(1);
            assert!(bench.briefs.len() <= 3);
            bench.briefs.iter().any(|it| it.again == [id(bench.newest)])
        });
        let seconds = seconds.count();
        assert!(listed_for.contains(&seconds), "{seconds} s");
    }
}
