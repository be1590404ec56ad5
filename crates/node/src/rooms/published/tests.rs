//! The published present against the jobs that it stands in for. The clock stands still.

use std::sync::mpsc;

use roomstate_certificate::At;
use roomstate_event::{Pdu, SigningKey, Template};
use tokio::sync::oneshot;

use super::*;
use crate::rooms::test_room::{ADMIN, append, ban, draft, membership, open, opening};
use crate::rooms::{Draft, Joiner, Priority, RoomHandle, observe};

const JOINER: Joiner = Joiner::Verifying { is_wide: false };
const USER: &str = "@user:new.example";

fn message() -> Template {
    draft(ADMIN, "m.room.message", None, "{}")
}

/// Commits events while templates are in demand.
async fn commit(room: &RoomHandle, key: &SigningKey, events: Vec<Template>) {
    let key = key.clone();
    let job = move |room: &mut LiveRoom| {
        note_template(room, JOINER);
        Ok(Vec::from_iter(events.into_iter().map(|it| append(room, &key, it))))
    };
    room.run(Priority::Live, job).await.unwrap();
}

fn template(room: &RoomHandle) -> Option<Pdu> {
    room.read_published(None, |it| it.template(JOINER, USER)).unwrap()
}

#[tokio::test(start_paused = true)]
async fn a_stranger_gets_the_template_that_a_job_would_make() {
    // Another test may have started the process's clock after this runtime's was paused.
    roomstate_federation::sleep_until(Some(Time::ZERO)).await;
    let (_folder, room, key) = open(&[]);
    let levels = draft(ADMIN, "m.room.power_levels", Some(""), "{}");
    for events in [opening(), vec![message()], vec![levels, ban("@other:b.example")]] {
        commit(&room, &key, events).await;
        let published = template(&room).unwrap();
        let Template { sender, event_type, state_key, content, .. } = membership(USER, "join");
        let join = Draft {
            sender,
            event_type,
            state_key,
            content,
            condition: crate::Condition::RulesAlone,
        };
        let made = room.run(Priority::Join, |room| room.present().template(JOINER, join));
        let [published, made] = [published, made.await.unwrap()].map(|it| {
            roomstate_event::json::without_members(&it.to_json(), &["hashes", "origin_server_ts"])
        });
        assert_eq!(published, made);
    }
    tokio::time::advance(TIMERS.parents.idle_choice).await;
    assert!(template(&room).is_none());
}

#[tokio::test(start_paused = true)]
async fn templates_are_served_during_a_job_and_end_before_its_restriction_is_acknowledged() {
    let acl = r#"{"allow":["*"],"deny":["new.*"]}"#;
    let closing = draft(ADMIN, "m.room.join_rules", Some(""), r#"{"join_rule":"invite"}"#);
    for restriction in [ban(USER), draft(ADMIN, "m.room.server_acl", Some(""), acl), closing] {
        let (_folder, room, key) = open(&[]);
        commit(&room, &key, opening()).await;
        let ((began, has_begun), (go_on, gate)) = (oneshot::channel(), mpsc::channel());
        let job = move |room: &mut LiveRoom| {
            began.send(append(room, &key, restriction)).unwrap();
            Ok(gate.recv())
        };
        let meanwhile = async {
            let unsaved = has_begun.await.unwrap();
            assert!(!template(&room).unwrap().prev_events().contains(&unsaved));
            go_on.send(()).unwrap();
        };
        tokio::join!(room.run(Priority::Live, job), meanwhile).0.unwrap().unwrap();
        assert!(template(&room).is_none());
    }
}

#[tokio::test(start_paused = true)]
async fn a_repeated_question_gets_the_answer_that_a_job_would_give() {
    let (_folder, room, key) = open(&[]);
    commit(&room, &key, opening()).await;
    let at = At::Heads(room.run(Priority::Live, |room| Ok(room.heads())).await.unwrap());
    let in_job = async || {
        let at = at.clone();
        let job = move |room: &mut LiveRoom| {
            let positions = room.positions(at.events());
            observe(room, &at, &positions).inspect(|it| note_question(room, &at, it, false))
        };
        room.run(Priority::Join, job).await.unwrap()
    };
    in_job().await;
    for (events, behind) in [(vec![], 0), (vec![message(); 300], 300), (vec![ban(USER)], 301)] {
        commit(&room, &key, events).await;
        // The signed times follow the real clock.
        std::thread::sleep(TIMERS.witness.freshness_step);
        let before = in_job().await;
        let published = room.read_published(None, |it| it.observe(&at, false)).unwrap().unwrap();
        assert_eq!((&published.statement, published.behind), (&before.statement, behind));
        let times = [before, published, in_job().await].map(|it| it.freshness);
        assert!(times.is_sorted_by_key(|it| it.complete_until_ms), "{times:?}");
        assert!(times.is_sorted_by_key(|it| it.restrictions_until_ms), "{times:?}");
    }
    let fall_behind = |room: &mut LiveRoom| {
        room.fall_behind(true);
        Ok(())
    };
    room.run(Priority::Live, fall_behind).await.unwrap();
    assert!(room.read_published(None, |_| Some(())).unwrap().is_none());
}
