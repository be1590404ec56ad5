//! Bugs that the simulation found, each set up by hand: a seed changes its story with the code.

use std::fs;

use roomstate_event::EventId;
use roomstate_federation::{MatrixError, escape};
use roomstate_server::{Draft, Priority};
use serde_json::json;
use tokio::runtime::Runtime;

use crate::harness::eventually;
use crate::rogue::{Cast, Rogue, room_of};
use crate::settling::{let_it_go_on, not_now};

/// Has one of the server's own users join, and waits for the acknowledgement.
async fn add_user(cast: &Cast, rogue: &Rogue) -> Result<EventId, MatrixError> {
    let (server, user) = (rogue.server(), format!("@own:{}", rogue.name));
    let draft = Draft {
        sender: user.clone(),
        event_type: "m.room.member".into(),
        state_key: Some(user),
        content: r#"{"membership":"join"}"#.into(),
    };
    Ok(server.send(&server.room(&cast.room.manifest.room_id)?, draft).await?.id())
}

#[test]
fn an_event_is_not_acknowledged_while_its_ancestors_are_on_one_disk() {
    let (cast, runtime) = (Cast::new(room_of(20), 0, &[]), Runtime::new().unwrap());
    let all = cast.room.events.len();
    let (ahead, behind) = (cast.hermit(all, None), cast.hermit(all - 5, None));
    ahead.on("packed", async |_| not_now());
    runtime.block_on(behind.server().peers().met(&ahead.name)).unwrap();
    eventually(|| runtime.block_on(add_user(&cast, &behind)).is_ok());
    runtime.block_on(ahead.server().peers().met(&behind.name)).unwrap();

    let refusal = runtime.block_on(add_user(&cast, &ahead)).unwrap_err();
    assert!(refusal.retry_after().is_some() && !behind.script.asked("copies").is_empty());

    ahead.script.start_over();
    eventually(|| runtime.block_on(add_user(&cast, &ahead)).is_ok());
    let (room, last) = (behind.server().rooms().remove(0), cast.room.events[all - 1].id());
    let position = room.run(Priority::Live, move |room| Ok(room.position(&last)));
    assert!(runtime.block_on(position).unwrap().is_some());
}

#[test]
fn a_copy_does_not_count_on_a_server_that_would_never_give_it_back() {
    let (mut room, runtime) = (room_of(20), Runtime::new().unwrap());
    let copy = [room.events.pop().unwrap().to_json().into()];
    let cast = Cast::new(room, 0, &[None, None]);
    let [mirror, peer] = &cast.rogues[..] else { panic!() };
    let member = cast.newcomer(&[], 0);
    cast.join(&member, &[&mirror.name], "resident");
    runtime.block_on(mirror.server().peers().met(&member.name)).unwrap();

    peer.on("copies", async |_| not_now());
    assert!(runtime.block_on(mirror.server().save_copies(&copy)).is_err());
}

#[test]
fn a_newcomer_takes_no_heads_older_than_those_it_gave_before_a_restart() {
    let cast = Cast::new(room_of(20), 0, &[None, None]);
    let [contact, witness] = &cast.rogues[..] else { panic!() };
    let mut node = cast.newcomer(&[&witness.name], 1);
    cast.join(&node, &[&contact.name], "verified");
    eventually(|| node.get(&cast.path("state")).status == 200);
    let given = node.get(&cast.path("state")).ids("heads")[0];
    node.kill();
    node.start();
    contact.script.start_over();
    assert_eq!(node.get(&cast.path("state")).status, 200);
    let after = |id: EventId| format!("after={}", escape(&id.to_string()));
    assert!(contact.script.asked("heads").iter().any(|asked| asked.query == after(given)));

    let runtime = Runtime::new().unwrap();
    for (id, is_resolved) in [(given, true), (EventId::from_bytes([7; 32]), false)] {
        let path = cast.path(&format!("heads?{}", after(id)));
        let request = witness.server().client().get(&contact.name, path);
        assert_eq!(runtime.block_on(request.send()).is_ok(), is_resolved);
    }
}

#[test]
fn a_join_goes_on_by_itself_once_its_disk_takes_writes_again() {
    let cast = Cast::new(room_of(20), 0, &[None]);
    let node = cast.newcomer(&[], 0);
    cast.join(&node, &[&cast.rogues[0].name], "verified");
    fs::write(node.path("data/joins"), "in the way").unwrap();
    let_it_go_on(&cast, &node);
    eventually(|| fs::read_to_string(node.path("log")).unwrap().contains("File exists"));
    assert_eq!(node.get(&cast.path("join")).json["error"], json!(null));

    fs::remove_file(node.path("data/joins")).unwrap();
    eventually(|| node.get(&cast.path("join")).json["stage"] == "resident");
}

#[test]
fn a_join_that_cannot_finish_does_not_keep_a_restarted_server_from_being_ready() {
    let cast = Cast::new(room_of(20), 0, &[None]);
    let mut node = cast.newcomer(&[], 0);
    cast.join(&node, &[&cast.rogues[0].name], "verified");
    cast.rogues[0].on("packed", async |_| not_now());
    let_it_go_on(&cast, &node);
    eventually(|| node.get("/_roomstate/v1/rooms").json["rooms"][0]["standing"] == "joining");
    node.kill();
    node.start();
    node.wait_until_ready();
    assert_eq!(node.get(&cast.path("state")).status, 503);
}
