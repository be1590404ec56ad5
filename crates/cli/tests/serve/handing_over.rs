//! How much of a growing room a restarted server takes from its replica before it is ready.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use axum::response::{IntoResponse, Response};
use roomstate_event::Pdu;
use roomstate_federation::MatrixError;
use roomstate_node::{LiveRoom, Priority, RoomHandle};

use crate::harness::eventually;
use crate::rogue::{Asked, Cast, room_of};

/// A server that is down, its replica's room, and the last two events of a chain, which neither has.
fn before_a_restart() -> (Cast, RoomHandle, [Pdu; 2]) {
    let mut room = room_of(20);
    let cites_last = |it: &[Pdu]| it[1].prev_events().contains(&it[0].id());
    let start = room.events.windows(2).rposition(cites_last).unwrap();
    let late = room.events.split_off(start);
    let mut cast = Cast::new(room, 1, &[None]);
    cast.honest[0].kill();
    let room = cast.rogues[0].server().rooms().remove(0);
    (cast, room, [late[0].clone(), late[1].clone()])
}

async fn insert(room: RoomHandle, event: Pdu) {
    let insert = move |room: &mut LiveRoom| Ok(room.insert(&event)?);
    room.run(Priority::Live, insert).await.unwrap();
}

fn wants(asked: &Asked, event: &Pdu) -> bool {
    asked.body.as_chunks().0.contains(event.id().as_bytes())
}

/// It ends a pull at once, as the end of a turn does.
fn failure() -> Response {
    MatrixError::not_found("not this time").into_response()
}

#[test]
fn a_restarted_server_does_not_wait_for_what_its_replica_has_got_since_it_asked() {
    let (mut cast, room, [earlier, later]) = before_a_restart();
    crate::harness::block_on(insert(room.clone(), earlier.clone()));
    // Learning the replica's run starts the wait over, so the first few pulls do not count.
    let (script, grows) = (cast.rogues[0].script.clone(), later.clone());
    cast.rogues[0].on("packed", move |exchange| {
        let (room, later, pulls) = (room.clone(), grows.clone(), script.asked("packed").len());
        async move {
            if pulls == 3 {
                insert(room, later.clone()).await;
            }
            match pulls <= 3 || wants(&exchange.asked, &later) {
                true => failure(),
                false => exchange.answer().await,
            }
        }
    });
    cast.honest[0].start();
    cast.honest[0].wait_until_ready();
    assert_eq!([earlier, later].map(|it| cast.honest[0].state_at(&it).status), [200, 404]);
}

#[test]
fn it_does_not_call_its_present_complete_without_what_its_replica_has_named_since() {
    let (mut cast, room, [earlier, later]) = before_a_restart();
    crate::harness::block_on(insert(room.clone(), earlier));
    let (script, grows) = (cast.rogues[0].script.clone(), later.clone());
    let (give, is_given) = tokio::sync::watch::channel(false);
    cast.rogues[0].on("packed", move |exchange| {
        let (room, later, pulls) = (room.clone(), grows.clone(), script.asked("packed").len());
        let mut is_given = is_given.clone();
        async move {
            if pulls == 3 {
                insert(room, later.clone()).await;
            }
            if pulls <= 3 {
                return failure();
            }
            // A failure would be a cause for doubt by itself.
            if wants(&exchange.asked, &later) {
                let _ = is_given.wait_for(|it| *it).await;
            }
            exchange.answer().await
        }
    });
    cast.honest[0].start();
    cast.honest[0].wait_until_ready();
    let present = || cast.honest[0].get(&cast.path("state")).json;
    assert!(present()["caught_up"] == false && present()["waiting"] == 1);
    assert!(crate::converging::is_stuck(&cast.honest[0]));
    give.send_replace(true);
    eventually(|| present()["waiting"] == 0 && !crate::converging::is_stuck(&cast.honest[0]));
    assert_eq!(cast.honest[0].state_at(&later).status, 200);
}

#[test]
fn it_does_wait_for_an_event_that_has_resolved_there_since() {
    let (mut cast, room, [parent, waiting]) = before_a_restart();
    crate::harness::block_on(insert(room.clone(), waiting.clone()));
    // Once the server knows the replica's run, the event is neither in the log that was named to it,
    // nor among the waiting ones.
    let script = cast.rogues[0].script.clone();
    cast.rogues[0].on("waiting", move |exchange| {
        let (room, parent, is_early) =
            (room.clone(), parent.clone(), script.asked("waiting").len() < 3);
        async move {
            if is_early {
                return failure();
            }
            insert(room, parent).await;
            exchange.answer().await
        }
    });
    let is_given = Arc::new(AtomicBool::new(false));
    let gives = is_given.clone();
    cast.rogues[0].on("packed", move |exchange| {
        let gives = gives.load(Ordering::Relaxed);
        async move { if gives { exchange.answer().await } else { failure() } }
    });
    cast.honest[0].start();
    eventually(|| cast.rogues[0].script.asked("packed").len() >= 2);
    assert_eq!(cast.honest[0].get("/ready").status, 503);
    is_given.store(true, Ordering::Relaxed);
    cast.honest[0].wait_until_ready();
    assert_eq!(cast.honest[0].state_at(&waiting).status, 200);
}
