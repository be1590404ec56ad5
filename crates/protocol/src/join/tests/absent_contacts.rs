//! Joins whose contacts are all down, paused or lying, while the witnesses answer.

use super::*;

fn naming(script: Script) -> Script {
    Script { names: vec!["helper"], ..script }
}

fn absences() -> [Script; 2] {
    [Failure::TimedOut, Failure::Unreachable("refused".into())].map(|it| failing(it, honest(10)))
}

#[test]
fn a_resident_that_a_witness_names_takes_the_join() {
    let earlier = honest(0).template("x", (NEW, AUTH)).sign(1, &key("newcomer")).unwrap();
    for absent in absences() {
        for earlier_joins in [Vec::new(), vec![earlier.clone()]] {
            let world = (World { threshold: 2, earlier_joins, ..World::default() })
                .witness("w1", naming(honest(30)))
                .witness("w2", honest(40))
                .server("helper", honest(50))
                .contact("absent", absent.clone());
            let alone = world.run();
            let beside_liar = world.contact("liar", Script { lies: true, ..honest(60) }).run();
            for run in [alone, beside_liar] {
                assert_eq!((run.sender(), run.joins.len(), run.histories), ("helper", 1, 0));
                assert!(run.ms < 700, "{}", run.ms);
            }
        }
    }
}

#[test]
fn kept_statements_stand_in_for_a_contact_that_is_also_a_needed_witness() {
    for absent in absences() {
        let keeping =
            Script { keeps: (vec!["v", "w", "c"], 5), ..offering(NEWER, AUTH, honest(20)) };
        let run = (World { threshold: 3, ..World::default() })
            .witness("v", honest(40))
            .witness("w", naming(keeping))
            .witness("c", honest(0))
            .server("helper", honest(50))
            .contact("c", absent)
            .run();
        assert_eq!((run.sender(), run.parent(), run.histories), ("helper", NEW, 0));
        assert!(run.ms < 700, "{}", run.ms);
    }
}

#[test]
fn a_refusal_by_all_contacts_is_not_taken_to_other_residents() {
    let run = (World { threshold: 1, ..World::default() })
        .witness("w", naming(honest(20)))
        .server("helper", honest(50))
        .contact("c", failing(refusal(403), honest(100)))
        .run();
    assert!(!run.sent.contains_key("helper"));
    assert_eq!(run.outcome.unwrap_err().refusal.map(|it| it.status), Some(403));
}

#[test]
fn one_lying_witness_cannot_have_its_fellow_take_the_join() {
    for absent in absences() {
        let run = (World { threshold: 2, ..World::default() })
            .witness("liar", naming(offering(50, AUTH, honest(5))))
            .witness("w", absent.clone())
            .server("helper", offering(50, AUTH, honest(5)))
            .contact("c", absent)
            .run();
        assert!(run.outcome.is_err() && !run.sent.contains_key("helper"));
    }
}
