//! Bugs that the simulation found, each set up by hand: a seed changes its story with the code.

use std::fs;
use std::sync::mpsc;
use std::time::{Duration, Instant};

use roomstate_event::EventId;
use roomstate_federation::MatrixError;
use roomstate_lab::loopback::copy_folder;
use roomstate_node::{Draft, LiveRoom, Priority};
use roomstate_room::Log;
use serde_json::json;
use tokio::runtime::Runtime;
use tokio::sync::watch;

use crate::federating::assert_converge;
use crate::harness::{Node, block_on, eventually, room_path};
use crate::rebuilding::mirrors_with_nine_events;
use crate::rogue::{Cast, Rogue, room_of};
use crate::settling::{let_it_go_on, not_now};

/// Has one of the server's own users join, and waits for the acknowledgement.
async fn add_user(cast: &Cast, rogue: &Rogue) -> Result<EventId, MatrixError> {
    let (server, user) = (rogue.server(), format!("@own:{}", rogue.name));
    let draft = Draft {
        condition: roomstate_node::Condition::RulesAlone,
        sender: user.clone(),
        event_type: "m.room.member".into(),
        state_key: Some(user),
        content: r#"{"membership":"join"}"#.into(),
    };
    let room = server.room(&cast.room.manifest.room_id.as_str().into())?;
    Ok(server.send(&room, draft, None).await?.0.id())
}

#[test]
fn an_event_is_not_acknowledged_while_its_ancestors_are_on_one_disk() {
    let (mut room, runtime) = (room_of(20), Runtime::new().unwrap());
    let newest = room.events.split_off(room.events.len() - 5);
    let (cast, last) = (Cast::new(room, 0, &[None, None]), newest[4].id());
    let [ahead, behind] = &cast.rogues[..] else { panic!() };
    ahead.on("packed", async |_| not_now());
    let room = ahead.server().rooms().remove(0);
    let insert = move |room: &mut LiveRoom| {
        Ok(newest.iter().try_for_each(|it| room.insert(it).map(drop))?)
    };
    runtime.block_on(room.run(Priority::Live, insert)).unwrap();

    let refusal = runtime.block_on(add_user(&cast, ahead)).unwrap_err();
    assert!(refusal.retry_after().is_some() && !behind.script.asked("copies").is_empty());

    ahead.script.start_over();
    eventually(|| runtime.block_on(add_user(&cast, ahead)).is_ok());
    let room = behind.server().rooms().remove(0);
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

    peer.on("copies", async |_| not_now());
    assert!(runtime.block_on(mirror.server().replicas().save_copies(&copy)).is_err());
}

#[test]
fn a_join_goes_on_by_itself_once_its_disk_takes_writes_again() {
    let cast = Cast::new(room_of(20), 0, &[None, None]);
    let node = cast.newcomer(&[&cast.rogues[1].name], 1);
    cast.join(&node, &[&cast.rogues[0].name], "verified");
    fs::remove_dir(node.path("data/joins")).unwrap();
    fs::write(node.path("data/joins"), "in the way").unwrap();
    let_it_go_on(&cast, &node);
    eventually(|| fs::read_to_string(node.path("log")).unwrap().contains("File exists"));
    assert_eq!(node.get(&cast.path("join")).json["error"], json!(null));

    fs::remove_file(node.path("data/joins")).unwrap();
    eventually(|| node.get(&cast.path("join")).json["stage"] == "resident");
    assert_eq!(fs::read_dir(node.path("data/joins")).unwrap().count(), 0);
}

#[test]
fn a_join_that_cannot_finish_does_not_keep_a_restarted_server_from_being_ready() {
    let cast = Cast::new(room_of(20), 0, &[None, None]);
    let mut node = cast.newcomer(&[&cast.rogues[1].name], 1);
    cast.join(&node, &[&cast.rogues[0].name], "verified");
    cast.rogues.iter().for_each(|rogue| rogue.on("packed", async |_| not_now()));
    let_it_go_on(&cast, &node);
    eventually(|| node.get("/_roomstate/v1/rooms").json["rooms"][0]["standing"] == "joining");
    node.kill();
    node.start();
    node.wait_until_ready();
    // The room, which is not whole, gives nothing. The membership answers in its place.
    assert_eq!(node.get(&cast.path("export")).status, 503);
    assert_eq!(node.get("/_roomstate/v1/rooms").json["rooms"][0]["standing"], "joining");
    assert!(node.get(&cast.path("state")).json["member"].is_object());
}

#[test]
fn a_copy_that_would_never_be_given_back_is_not_kept_either() {
    let (mut room, runtime) = (room_of(20), Runtime::new().unwrap());
    let copies = room.events.split_off(room.events.len() - 2);
    let cast = Cast::new(room, 0, &[None]);
    let (mirror, member) = (&cast.rogues[0], cast.newcomer(&[], 0));
    let is_refused = |number: usize| {
        let path = "/_roomstate/v1/copies";
        let request = mirror.server().client().post(&member.name, path);
        runtime.block_on(request.bytes(copies[number].to_json()).send()).is_err()
    };
    // The first comes before the room does, and could be parked.
    member.wait_until_ready();
    assert!(is_refused(0));
    cast.join(&member, &[&mirror.name], "resident");
    assert!(is_refused(1));
    copies.iter().for_each(|copy| member.state_at(copy).assert_error(404, "M_NOT_FOUND"));
}

#[test]
fn an_old_disk_does_not_take_one_stale_peer_s_word_for_a_silent_majority() {
    let (room, network, mut nodes) = mirrors_with_nine_events(4);

    // Node 1 hears nothing after the backup, and so cannot tell that it is old.
    let backup = Node::new();
    nodes[0].kill();
    copy_folder(&nodes[0].path("data"), &backup.path("data")).unwrap();
    network.split([nodes[1].name.as_str()]);
    nodes[0].start();
    eventually(|| nodes[0].try_save(&room.pdus[9..]).unwrap().status == 200);
    assert_converge(&nodes[2..], &room.pdus);
    nodes[0].kill();
    fs::remove_dir_all(nodes[0].path("data")).unwrap();
    copy_folder(&backup.path("data"), &nodes[0].path("data")).unwrap();

    network.split([nodes[2].name.as_str(), nodes[3].name.as_str()]);
    nodes[0].start();
    let (began, current) = (Instant::now(), room_path(room.pdus[0].room_id(), "state"));
    // Longer than any grace that silent contacts get.
    eventually(|| {
        nodes[0].get(&current).assert_error(503, "M_UNKNOWN");
        began.elapsed() > Duration::from_secs(12)
    });
    network.split([]);
    assert_converge(&nodes, &room.pdus);
}

#[test]
fn no_job_sees_a_room_whose_storage_has_just_failed() {
    let (cast, runtime) = (Cast::new(room_of(20), 0, &[None]), Runtime::new().unwrap());
    let room = cast.rogues[0].server().rooms().remove(0);
    let (open, gate) = mpsc::channel();
    // The first holds up the others, so that they would share a commit.
    let (_, failing, next, _) = runtime.block_on(async {
        futures::join!(
            room.run(Priority::Live, move |_| Ok(gate.recv())),
            room.run(Priority::Live, |room| Ok(room.log_mut().read(1 << 40, &mut Vec::new())?)),
            room.run(Priority::Live, |room| Ok(room.log_mut().has_failed())),
            async { open.send(()) },
        )
    });
    assert!(failing.is_err());
    assert!(!next.unwrap());
}

#[test]
fn a_room_goes_on_after_the_runtime_of_a_job_has_ended() {
    let mut room = room_of(20);
    let event = room.events.pop().unwrap();
    let (cast, runtime) = (Cast::new(room, 0, &[None]), Runtime::new().unwrap());
    let (room, id) = (cast.rogues[0].server().rooms().remove(0), event.id());
    let ((begins, has_begun), (open, gate)) = (mpsc::channel(), mpsc::channel());
    let insert = move |room: &mut LiveRoom| {
        begins.send(()).unwrap();
        gate.recv().unwrap();
        Ok(room.insert(&event).map(drop)?)
    };
    let same = room.clone();
    runtime.spawn(async move { same.run(Priority::Live, insert).await });
    has_begun.recv().unwrap();
    runtime.shutdown_background();
    open.send(()).unwrap();
    let position = room.run(Priority::Live, move |room| Ok(room.position(&id)));
    assert!(block_on(position).unwrap().is_some());
}

#[test]
fn a_mirror_gets_what_it_has_lost_back_from_a_server_that_joined_through_it() {
    let mut room = room_of(20);
    let event = room.events.pop().unwrap();
    let mut cast = Cast::new(room, 2, &[]);
    let (member, backup) = (cast.newcomer(&[], 0), Node::new());
    cast.join(&member, &[&cast.honest[0].name], "resident");
    let current = cast.path("state");
    let [mirror, peer] = &mut cast.honest[..] else { panic!() };

    mirror.kill();
    copy_folder(&mirror.path("data"), &backup.path("data")).unwrap();
    mirror.start();
    eventually(|| mirror.get(&current).status == 200);
    peer.kill();
    eventually(|| {
        assert_ne!(mirror.try_save([&event]).unwrap().status, 200);
        member.state_at(&event).status == 200
    });
    mirror.kill();
    fs::remove_dir_all(mirror.path("data")).unwrap();
    copy_folder(&backup.path("data"), &mirror.path("data")).unwrap();
    mirror.start();
    peer.start();

    eventually(|| [&mirror, &peer].iter().all(|node| node.state_at(&event).status == 200));
}

#[test]
fn a_refill_misses_no_event_that_its_replica_resolves_between_two_lists() {
    let (mut room, runtime) = (room_of(20), Runtime::new().unwrap());
    let [parent, child] = <[_; 2]>::try_from(room.events.split_off(room.events.len() - 2)).unwrap();
    assert!(child.prev_events().contains(&parent.id()));
    let mut cast = Cast::new(room, 1, &[None]);
    let (node, replica) = (&mut cast.honest[0], &cast.rogues[0]);
    eventually(|| node.try_save([&child]).unwrap().status == 200);
    node.kill();
    fs::remove_dir_all(node.path("data")).unwrap();

    // The parent comes just before the waiting events are listed, and nothing else tells of it.
    let room = replica.server().rooms().remove(0);
    replica.script.start_over();
    replica.on("waiting", move |exchange| {
        let (room, parent) = (room.clone(), parent.clone());
        async move {
            let insert = move |room: &mut LiveRoom| Ok(room.insert(&parent).map(drop)?);
            room.run(Priority::Live, insert).await.unwrap();
            exchange.answer().await
        }
    });
    let (script, is_open) = (replica.script.clone(), watch::Sender::new(false));
    let gate = is_open.clone();
    replica.on("packed", move |exchange| {
        let (is_late, mut gate) = (!script.asked("waiting").is_empty(), gate.subscribe());
        async move {
            let _ = gate.wait_for(|is_open| *is_open || !is_late).await;
            exchange.answer().await
        }
    });
    *node = std::mem::replace(node, Node::new()).with_keys(&cast.room.servers.keys()).started();
    runtime.block_on(replica.script.until_asked("waiting"));
    let before = replica.script.asked("packed").len();
    eventually(|| {
        replica.script.asked("packed").len() > before || node.get("/ready").status == 200
    });
    node.state_at(&child).assert_error(503, "M_UNKNOWN");
    is_open.send_replace(true);
    eventually(|| node.state_at(&child).status == 200);
}
