use super::bench::Bench;
use super::*;

#[test]
fn a_thousand_members_cost_each_witness_one_question_a_round() {
    let mut bench = Bench::new(1000);
    for id in 0..1000 {
        bench.subscribe(id, 1, &[["c", "d", "e"][id as usize % 3], "a", "b"], 2);
    }
    bench.run(2);
    assert_eq!(bench.proposals, 1);
    bench.run(4);
    assert_eq!(["a", "b", "c", "d", "e"].map(|it| bench.questions_to(it)), [20; 5]);
    assert_eq!(bench.moves_of(999), ["ab"; 20]);
    assert!(bench.briefs.iter().all(|it| it.bases.len() == 1));
}

#[test]
fn a_newcomer_waits_for_one_answer_and_then_follows_the_rounds() {
    let mut bench = Bench::new(20);
    bench.subscribe(0, 1, &["a", "b"], 2);
    for id in 1..20 {
        bench.run_ms(1010);
        bench.subscribe(id, 1, &["a", ["b", "c"][id as usize % 2]], 2);
        bench.run_ms(bench.delay_ms + 5);
        assert!(!bench.moves_of(id).is_empty(), "member {id}");
        bench.run_ms(400);
        assert!(!bench.moves_of(id).is_empty() && bench.proposals == 0, "member {id}");
    }
}

#[test]
fn members_follow_rounds_that_overlap_without_a_wish() {
    let mut bench = Bench::new(10);
    bench.delay_ms = 350;
    bench.subscribe(1, 1, &["a", "b"], 2);
    bench.run(3);
    bench.run(10);
    assert_eq!(bench.moves_of(1).len(), 50);
    assert!(bench.briefs.iter().all(|it| it.bases.len() == 1));
}

#[test]
fn a_member_that_has_missed_a_round_is_wished_back() {
    let mut bench = Bench::new(10);
    bench.subscribe(1, 1, &["a", "b"], 2);
    bench.run(3);
    bench.is_cut_off = true;
    bench.run_ms(300);
    bench.is_cut_off = false;
    bench.run_ms(500);
    assert!(!bench.moves_of(1).is_empty() && bench.proposals == 0);
    assert!(bench.briefs.iter().any(|it| it.bases.len() == 2));
}

#[test]
fn without_rounds_a_feeder_asks_by_itself_unless_the_room_has_many() {
    for (residents, expected) in [(3, 45..=60), (5000, 0..=4)] {
        let mut bench = Bench::new(100);
        bench.feeder.note_residents(residents);
        (0..100).for_each(|id| bench.subscribe(id, 1, &["a", "b"], 2));
        bench.run(3);
        bench.is_cut_off = true;
        bench.run(1);
        bench.run(120);
        assert!(expected.contains(&bench.proposals), "{} among {residents}", bench.proposals);
        assert_eq!(bench.moves_of(99).len(), bench.proposals);
    }
}

#[test]
fn members_that_come_while_the_witnesses_are_late_are_rarely_asked_for_at_once() {
    for (delay_ms, expected) in [(50, 40..=40), (2000, 0..=20)] {
        let mut bench = Bench::new(100);
        bench.feeder.note_residents(64);
        bench.subscribe(0, 1, &["a", "b"], 2);
        bench.run(8);
        bench.delay_ms = delay_ms;
        bench.run(1);
        let mut proposals = 0;
        for member in 1..=40 {
            bench.subscribe(member, 1, &["a", "b"], 2);
            bench.run_ms(20);
            proposals += bench.proposals;
        }
        assert!(expected.contains(&proposals), "{proposals} at {delay_ms} ms");
    }
}

#[test]
fn a_silent_witness_delays_nobody_who_has_enough_others() {
    let mut bench = Bench::new(10);
    bench.down = vec!["a", "b", "c", "d", "e", "f"];
    bench.subscribe(1, 1, &["a", "b", "c", "d", "e", "f", "g", "h", "i"], 3);
    bench.run_ms(60);
    assert_eq!(bench.moves_of(1).first().unwrap(), "ghi");
    bench.run(5);
    bench.run(10);
    assert_eq!(bench.moves_of(1), ["ghi"; 50]);
    assert!(bench.questions_to("a") < 5, "{}", bench.questions_to("a"));
}

#[test]
fn a_member_that_is_short_of_witnesses_gets_nothing_until_they_are_back_and_holds_up_no_other() {
    for silent_ms in (11_000..40_000).step_by(1700) {
        let mut bench = Bench::new(10);
        bench.subscribe(1, 1, &["a", "b"], 2);
        bench.subscribe(2, 2, &["b"], 1);
        bench.run(2);
        bench.down = vec!["a"];
        bench.run_ms(silent_ms);
        bench.run(10);
        assert_eq!([1, 2].map(|id| bench.moves_of(id).len()), [0, 50]);
        assert_eq!((bench.proposals, bench.questions_to("b")), (0, 50));
        assert!(
            bench.briefs.iter().all(|it| it.bases.len() <= 2),
            "its old heads are not wished for"
        );

        bench.down.clear();
        bench.run(7);
        bench.run(1);
        assert_eq!(bench.moves_of(1).len(), 5, "after {silent_ms} ms");
    }
}

#[test]
fn a_witness_that_has_got_its_backlog_answers_for_the_newest_heads_without_a_rest() {
    for silent_ms in (4000..20_000).step_by(700) {
        let mut bench = Bench::new(10);
        bench.down = vec!["a"];
        bench.subscribe(1, 1, &["a", "b"], 2);
        bench.run_ms(silent_ms);
        bench.revive();
        bench.run(2);
        bench.run(1);
        assert_eq!(bench.moves_of(1).len(), 5, "after {silent_ms} ms");
    }
}

#[test]
fn witnesses_that_have_become_slow_at_different_times_answer_the_same_rounds() {
    for delay_ms in [700, 1500] {
        let mut bench = Bench::new(10);
        bench.delay_ms = delay_ms;
        bench.subscribe(1, 1, &["a"], 1);
        bench.run_ms(2500);
        bench.subscribe(2, 2, &["b"], 1);
        bench.run_ms(2300);
        bench.subscribe(3, 3, &["a", "b", "c"], 3);
        bench.run(5);
        bench.run(10);
        assert_eq!((bench.moves_of(3).len(), bench.questions_to("a")), (10, 10), "{delay_ms} ms");
    }
}

#[test]
fn witnesses_that_the_lead_leaves_out_are_asked_once_a_second() {
    let mut bench = Bench::new(100);
    let names = Vec::from_iter((0..32).map(|it| it.to_string()));
    for (id, names) in names.chunks(8).chain(names.chunks(8)).enumerate() {
        bench.subscribe(id as u64, 1, &Vec::from_iter(names.iter().map(String::as_str)), 2);
    }
    bench.subscribe(98, 1, &["0", "1", "spare"], 2);
    bench.subscribe(99, 1, &["0", "rare"], 2);
    bench.run(3);
    bench.run(10);
    assert_eq!(["0", "31", "rare", "spare"].map(|it| bench.questions_to(it)), [50, 50, 10, 0]);
    assert_eq!([0, 98, 99].map(|id| bench.moves_of(id).len()), [50, 50, 10]);
}

#[test]
fn an_answer_that_is_outdated_or_differs_goes_only_to_members_that_need_it() {
    for is_gloomy in [true, false] {
        let mut bench = Bench::new(10);
        *(if is_gloomy { &mut bench.gloomy } else { &mut bench.liars }) = vec!["a"];
        bench.far = vec!["c"];
        bench.subscribe(1, 1, &["a", "b", "c"], 2);
        bench.subscribe(2, 2, &["a", "b"], 2);
        bench.run(3);
        bench.run(10);
        assert_eq!([1, 2].map(|id| bench.moves_of(id)), [["bc"; 50], ["ab"; 50]]);

        bench.down = vec!["c"];
        bench.run(3);
        bench.run(10);
        assert_eq!(bench.moves_of(1), ["ab"; 50]);
    }
}

#[test]
fn members_are_fed_at_full_pace_when_all_witnesses_call_the_heads_outdated() {
    let mut bench = Bench::new(10);
    bench.gloomy = vec!["a", "b", "c"];
    bench.subscribe(1, 1, &["a", "b", "c"], 2);
    bench.run(3);
    bench.run(10);
    assert_eq!(bench.moves_of(1), ["abc"; 50]);
}

#[test]
fn a_member_whose_move_nobody_vouches_for_is_shown_the_heads_and_starts_few_rounds() {
    let mut bench = Bench::new(10);
    bench.subscribe(1, 1, &["a", "b"], 2);
    bench.run(3);
    (bench.traffic, bench.doubters) = (None, vec!["a"]);
    bench.run(1);
    bench.run(30);
    assert!(bench.moves.is_empty() && (10..=30).contains(&bench.shown), "{}", bench.shown);
    assert!(bench.questions_to("a") <= 40, "{}", bench.questions_to("a"));
    bench.doubters.clear();
    bench.run(3);
    assert_eq!(bench.heads[&1], bench.newest);
}

#[test]
fn a_member_of_a_quiet_room_gets_fresh_words_from_the_rounds_alone() {
    let mut bench = Bench::new(10);
    bench.traffic = None;
    bench.subscribe(1, 1, &["a", "b"], 2);
    bench.run(5);
    bench.run(50);
    assert_eq!((bench.moves_of(1).len(), bench.questions_to("a"), bench.proposals), (20, 20, 0));

    // One that subscribes anew does not wait for the next of those.
    for id in 2..10 {
        bench.run_ms(700);
        bench.subscribe(id, 1, &["a", "b"], 2);
        bench.run_ms(bench.delay_ms + 5);
        assert!(!bench.moves_of(id).is_empty(), "member {id}");
    }
}

#[test]
fn members_that_keep_coming_add_few_questions_at_a_witness_that_is_overloaded() {
    let mut bench = Bench::new(200);
    bench.delay_ms = 2500;
    let mut questions = 0;
    for id in 0..200 {
        bench.subscribe(id, 1, &["a", "b"], 2);
        bench.run_ms(100);
        questions += bench.questions_to("a");
    }
    assert!(questions < 200 / 2, "{questions}");
    bench.run(15);
    assert!((0..200).all(|id| !bench.moves_of(id).is_empty()));
}

#[test]
fn a_feeder_without_rounds_leaves_a_slow_witness_most_of_its_time() {
    let mut bench = Bench::new(200);
    (bench.delay_ms, bench.is_cut_off) = (1000, true);
    let mut questions = 0;
    for id in 0..200 {
        bench.subscribe(id, 1, &["a", "b"], 2);
        bench.run_ms(500);
        questions += bench.questions_to("a");
    }
    assert!((10..=22).contains(&questions), "{questions} in 100 s");
}

#[test]
fn answers_that_take_many_seconds_still_move_members() {
    for (delay_ms, do_queue) in [(4000, false), (8000, false), (1500, true), (2500, true)] {
        let mut bench = Bench::new(10);
        bench.subscribe(1, 1, &["a", "b", "c"], 3);
        bench.run(3);
        (bench.delay_ms, bench.busy_until) = (delay_ms, do_queue.then(BTreeMap::new));
        bench.run(40);
        for _ in 0..5 {
            bench.run(25);
            assert!(!bench.moves_of(1).is_empty(), "with {delay_ms} ms");
            assert!(
                bench.questions_to("a") <= 25,
                "{} with {delay_ms} ms",
                bench.questions_to("a")
            );
        }
        (bench.delay_ms, bench.busy_until) = (50, None);
        bench.run(10);
        bench.run(1);
        assert_eq!(bench.moves_of(1).len(), 5, "after {delay_ms} ms");
    }
}

#[test]
fn one_address_cannot_keep_all_the_places() {
    let mut bench = Bench::new(4);
    (1..=5).for_each(|id| bench.subscribe(id, 66, &["a"], 1));
    (6..=8).for_each(|id| bench.subscribe(id, 7, &["a"], 1));
    bench.run(1);
    assert_eq!(bench.dismissed, [5, 4, 3, 8]);
}

#[test]
fn without_members_nothing_is_done() {
    let mut bench = Bench::new(4);
    bench.subscribe(1, 1, &["a"], 1);
    bench.run(2);
    bench.feeder.handle(bench.now, Input::Unsubscribed(FeedId(1)));
    bench.run(1);
    bench.run(10);
    assert_eq!([bench.feeder.poll_timeout(), bench.lead.poll_timeout()], [None; 2]);
    assert!(bench.briefs.is_empty() && bench.questions.is_empty());
}
