//! Stage 1 with the room's notaries as witnesses.

use super::*;

/// A server of a large room whose only notary is `n`.
fn resident(round_trip_ms: u64) -> Script {
    Script { notaries: vec!["n"], events: 2_000_000, ..honest(round_trip_ms) }
}

fn liar(round_trip_ms: u64) -> Script {
    Script { lies: true, ..resident(round_trip_ms) }
}

fn naming(name: &'static str, script: Script) -> Script {
    Script { names: vec![name], ..script }
}

fn lacks_room() -> Failure {
    Failure::Refused(Refusal { status: 404, errcode: "M_NOT_FOUND".into(), message: "no".into() })
}

fn with_notary(script: Script) -> World {
    World::default().server("n", script)
}

#[test]
fn a_newcomer_without_witnesses_takes_the_notary_s_word_and_checks_no_history() {
    let run = with_notary(resident(50)).contact("liar", liar(5)).contact("c", resident(60)).run();
    assert!((run.sender(), run.histories, run.joins.len()) == ("c", 0, 1) && run.ms < 100);
}

#[test]
fn a_contact_that_is_the_only_notary_gets_another_sender_or_else_its_history_checked() {
    let world = || World::default().server("helper", resident(50));
    let helped = world().contact("n", naming("helper", resident(20))).run();
    assert!((helped.sender(), helped.histories) == ("helper", 0) && helped.ms < 200);
    let alone = world().contact("n", resident(20)).run();
    assert!((alone.sender(), alone.histories) == ("n", 1) && alone.ms < 1000, "{}", alone.ms);
    // Only its authoriser takes the join of a restricted room.
    let world = world().server("helper", failing(refusal(403), resident(50)));
    let run = world.contact("n", naming("helper", resident(20))).run();
    assert!((run.sender(), run.histories) == ("n", 1) && run.ms < 1000, "{}", run.ms);
}

#[test]
fn a_notary_that_is_absent_leads_to_the_history_at_once_and_a_silent_one_after_15_seconds() {
    let mut left = failing(Failure::TimedOut, resident(20));
    left.fails[0] = Some(Failure::HasLeft);
    for (notary, span_ms) in [
        (failing(refusal(404), resident(20)), 0..500),
        (left, 0..1000),
        (Script { is_out: true, ..resident(20) }, 0..500),
        (failing(Failure::Unreachable("refused".into()), resident(20)), 1000..1500),
        (failing(Failure::TimedOut, resident(20)), 15_000..16_000),
    ] {
        let run = with_notary(notary).contact("c", resident(50)).run();
        assert!(span_ms.contains(&run.ms), "{}", run.ms);
        assert_eq!((run.sender(), run.joins.len(), run.histories), ("c", 1, 1));
    }
}

#[test]
fn a_lying_notary_and_its_accomplice_cannot_take_a_join_from_an_honest_contact() {
    let mut random = Random::seed_from_u64(3);
    for round in 0..300 {
        let parent = [NEW, NEWER, 50][random.random_range(0..3)];
        let hostile = offering(parent, AUTH, liar(random.random_range(1..400)));
        let contact = naming("accomplice", resident(random.random_range(1..3000)));
        let world =
            with_notary(naming("accomplice", hostile.clone())).server("accomplice", hostile);
        let run = world.contact("c", contact).run();
        assert_eq!((run.sender(), run.histories, run.joins.len()), ("c", 1, 1), "{round}");
        assert!(run.ms < 7000 && run.sent.len() == 1, "{round}: {}", run.ms);
    }
}

#[test]
fn a_helper_and_a_second_notary_cannot_outvote_the_contact_that_has_named_that_helper() {
    let contact = Script { notaries: vec!["n", "c"], ..naming("helper", resident(100)) };
    let run = with_notary(liar(5)).server("helper", liar(5)).contact("c", contact).run();
    assert_eq!((run.sender(), run.histories), ("c", 1));
    assert!(run.sent.contains_key("helper"));
}

#[test]
fn a_contact_that_hides_a_notary_or_the_room_s_size_costs_no_wait_for_the_history() {
    for hidden in [vec![], vec!["dead"]] {
        for (dead, others) in [
            (lacks_room(), vec!["n"]),
            (Failure::Unreachable("refused".into()), vec!["n", "second"]),
            (Failure::TimedOut, vec!["n", "second"]),
        ] {
            let world = with_notary(resident(50)).server("second", resident(50));
            let notaries = [vec!["dead"], others].concat();
            let run = (world.server("dead", failing(dead, honest(0))))
                .contact("liar", Script { notaries: hidden.clone(), ..liar(5) })
                .contact("c", Script { notaries, ..resident(60) })
                .run();
            assert!(run.sender() == "c" && run.ms < 150, "{}", run.ms);
        }
    }
}

#[test]
fn the_notaries_stand_in_only_for_witnesses_that_say_that_they_lack_the_room() {
    let run = |witness| {
        let world = World { threshold: 1, ..with_notary(resident(5)) };
        let run = world.witness("w", witness).contact("c", resident(50)).run();
        (run.histories, run.ms / 1000)
    };
    assert_eq!(run(failing(lacks_room(), resident(20))), (0, 0));
    assert_eq!(run(resident(3000)), (0, 3));
    for failure in [Failure::TimedOut, refusal(403), refusal(404), Failure::Invalid("bad".into())] {
        assert_eq!(run(failing(failure, resident(20))), (1, 15));
    }
}

#[test]
fn a_sender_s_appointee_and_its_appointer_are_no_witnesses_for_it() {
    for [sender, other] in [["n", "appointee"], ["appointee", "n"]] {
        let script = Script { notaries: vec![sender, other], ..resident(20) };
        let world = || World::default().server(other, script.clone()).server("h", script.clone());
        let alone = world().contact(sender, script.clone()).run();
        assert!(
            (alone.sender(), alone.histories) == (sender, 1) && alone.ms < 1500,
            "{}",
            alone.ms
        );
        let helped = world().contact(sender, naming("h", script.clone())).run();
        assert_eq!((helped.sender(), helped.histories), ("h", 0));
    }
}

#[test]
fn a_slow_second_notary_stops_a_lie_of_the_first_its_appointee_and_a_contact() {
    let knowing = |script| Script { notaries: vec!["n", "appointee", "second"], ..script };
    let checks = Some([(1, Ok(())), (200, Err(Failure::Invalid("another state".into())))]);
    let run = (with_notary(knowing(liar(5))).server("appointee", knowing(liar(5))))
        .server("second", knowing(resident(2500)))
        .contact("c", Script { checks, ..knowing(liar(5)) })
        .run();
    assert!(run.outcome.is_err() && run.histories == 1);
}

#[test]
fn a_second_notary_is_waited_for_only_while_it_may_sign() {
    for (second, span_ms, histories) in [
        (resident(400), 400..500, 0),
        (resident(5000), 5000..5100, 0),
        (failing(lacks_room(), resident(20)), 0..100, 0),
        (failing(refusal(404), resident(20)), 1000..1300, 1),
        (Script { is_out: true, ..resident(20) }, 1000..1300, 1),
        (failing(refusal(403), resident(20)), 1000..1300, 1),
        (failing(Failure::Unreachable("refused".into()), resident(20)), 1000..1300, 1),
        (failing(Failure::TimedOut, resident(20)), 15_000..15_300, 1),
    ] {
        let script = Script { notaries: vec!["n", "second"], ..resident(20) };
        let run = with_notary(script.clone()).server("second", second).contact("c", script).run();
        assert!(span_ms.contains(&run.ms), "{}", run.ms);
        assert_eq!((run.sender(), run.joins.len(), run.histories), ("c", 1, histories));
    }
}

#[test]
fn a_notary_and_a_contact_verify_no_lie_while_a_second_notary_fails() {
    let knowing = |script| Script { notaries: vec!["n", "second"], ..script };
    let checks = Some([(1, Ok(())), (200, Err(Failure::Invalid("another state".into())))]);
    for failure in [
        Failure::TimedOut,
        Failure::Unreachable("refused".into()),
        Failure::Busy("overloaded".into(), Duration::from_secs(1)),
        Failure::LacksParents("not here".into()),
        Failure::Invalid("a proxy's page".into()),
        refusal(400),
        refusal(403),
    ] {
        let run = with_notary(knowing(liar(5)))
            .server("second", failing(failure.clone(), resident(20)))
            .contact("c", Script { checks: checks.clone(), ..knowing(liar(5)) })
            .run();
        assert!(run.outcome.is_err() && run.histories == 1, "{failure}");
    }
}
