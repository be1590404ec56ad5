//! A replica that knows no better ends no wait after a loss.

use std::fs;

use roomstate_lab::loopback::copy_folder;
use roomstate_store::Store;
use serde_json::json;

use crate::catching_up::{
    accept_loss, lose_the_room_s_file, losses, paired, present, put_back, throughout_the_wait,
    wipe, with_key_outside,
};
use crate::harness::{Node, Reply, eventually};
use crate::proving::keys_of;
use crate::replicating::{create, has, join, say};
use crate::restoring::{has_recovered, outdated_export, start_until_ready};

fn with_notes() -> Node {
    with_key_outside(Node::new())
}

/// A pair with snapshots, and another resident of its room.
fn pair_with_snapshots(guests: &[&Node]) -> ([Node; 2], Node, String) {
    pair_with_users(true, guests)
}

fn pair_with_users(has_both: bool, guests: &[&Node]) -> ([Node; 2], Node, String) {
    let (mut pair, other) =
        (start_until_ready(paired(with_notes(), with_notes())), Node::new().started());
    let room_id = create(&pair[0], "public");
    // The guests share the room only with servers that have a user in it.
    let user = pair[1].user("ada");
    let own_join = json!({"sender": user, "user_id": user, "membership": "join"});
    eventually(|| {
        !has_both || pair[1].in_room(&room_id, "membership", own_join.clone()).status == 200
    });
    for guest in guests.iter().copied().chain([&other]) {
        join(guest, &room_id, &pair[0]);
    }
    let sent = say(&other, &room_id);
    eventually(|| pair.iter().all(|it| has(it, &room_id, &sent)));
    for node in &mut pair {
        node.kill();
        copy_folder(&node.path("data"), &node.path("snapshot")).unwrap();
    }
    (start_until_ready(pair), other, room_id)
}

fn put_back_rooms(node: &mut Node) {
    node.kill();
    fs::remove_dir_all(node.path("data/rooms")).unwrap();
    copy_folder(&node.path("snapshot/rooms"), &node.path("data/rooms")).unwrap();
}

/// Neither of the pair gives a present until `other` has brought the event.
fn assert_wait_for(other: &mut Node, pair: &[Node; 2], room_id: &str, event: &Reply) {
    let statuses = || pair.each_ref().map(|node| present(node, room_id).status);
    // The wait for the room's other servers begins only once the replicas have been heard.
    (0..2).for_each(|_| throughout_the_wait(|| assert_eq!(statuses(), [503; 2])));
    other.start();
    eventually(|| statuses() == [200; 2]);
    assert!(pair.iter().all(|node| has(node, room_id, event)));
}

fn lose_an_event_at_both(losses: [fn(&mut Node); 2]) {
    let (mut pair, mut other, room_id) = pair_with_snapshots(&[]);
    let sent = say(&pair[0], &room_id);
    eventually(|| has(&other, &room_id, &sent));
    other.kill();
    pair.iter_mut().for_each(Node::kill);
    pair.iter_mut().zip(losses).for_each(|(node, lose)| lose(node));
    pair.iter_mut().for_each(Node::start);
    assert_wait_for(&mut other, &pair, &room_id, &sent);
}

#[test]
fn a_replica_that_has_lost_a_room_s_file_does_not_vouch_for_an_old_folder() {
    lose_an_event_at_both([put_back, lose_the_room_s_file]);
}

#[test]
fn replicas_whose_rooms_were_put_back_do_not_vouch_for_each_other() {
    lose_an_event_at_both([put_back_rooms; 2]);
}

#[test]
fn a_replica_that_cannot_read_a_room_does_not_vouch_for_an_old_folder() {
    let (mut pair, mut other, room_id) = pair_with_snapshots(&[]);
    let sent = say(&pair[0], &room_id);
    eventually(|| has(&other, &room_id, &sent));
    other.kill();
    let (file, second) = (pair[1].room_file(), create(&pair[1], "public"));
    pair.iter_mut().for_each(Node::kill);
    put_back(&mut pair[0]);
    let store = Store::open(&pair[1].path("data"), None, |_| ()).unwrap();
    let second = store.folder.room_file(&second.as_str().into());
    drop(store);
    for extension in ["db", "db-wal", "count"] {
        fs::copy(second.with_extension(extension), file.with_extension(extension)).unwrap();
    }
    pair.iter_mut().for_each(Node::start);
    throughout_the_wait(|| assert_eq!(present(&pair[0], &room_id).status, 503));
    other.start();
    eventually(|| present(&pair[0], &room_id).status == 200);
    assert!(has(&pair[0], &room_id, &sent));
}

#[test]
fn a_third_replica_that_never_had_the_room_does_not_vouch_for_two_old_folders() {
    let [first, second] = paired(with_notes(), with_notes());
    let third = with_notes().with("--replica", &first.name).with("--replica", &second.name);
    let pair = [first, second].map(|it| it.with("--replica", &third.name));
    let (mut third, mut other) = (third.started(), Node::new().started());
    let mut pair = start_until_ready(pair);
    third.wait_until_ready();
    third.kill();
    let room_id = create(&pair[0], "public");
    join(&other, &room_id, &pair[0]);
    let sent = say(&other, &room_id);
    eventually(|| pair.iter().all(|it| has(it, &room_id, &sent)));
    for node in &pair {
        node.signal("STOP");
        copy_folder(&node.path("data"), &node.path("snapshot")).unwrap();
        node.signal("CONT");
    }
    let sent = say(&pair[0], &room_id);
    eventually(|| has(&other, &room_id, &sent));
    other.kill();
    pair.iter_mut().for_each(put_back);
    third.start();
    pair.iter_mut().for_each(Node::start);
    assert_wait_for(&mut other, &pair, &room_id, &sent);
}

fn lose_a_ban_at_both(is_seen_by_both: bool, lose: fn(&mut Node)) {
    let (pair, [mut other, _banned], room_id, ban) = without_a_ban(is_seen_by_both, lose);
    assert_wait_for(&mut other, &pair, &room_id, &ban);
}

/// The first of a pair has lost a ban, of which the banned server has never heard. Only that is running.
fn without_a_ban(
    is_seen_by_both: bool,
    lose: fn(&mut Node),
) -> ([Node; 2], [Node; 2], String, Reply) {
    let mut banned = Node::new().started();
    let (mut pair, mut other, room_id) = pair_with_snapshots(&[&banned]);
    banned.kill();
    let ban =
        json!({"sender": pair[0].user("ada"), "user_id": banned.user("ada"), "membership": "ban"});
    let ban = pair[0].in_room(&room_id, "membership", ban);
    eventually(|| [&other, &pair[1]].iter().all(|it| has(it, &room_id, &ban)));
    other.kill();
    pair.iter_mut().for_each(Node::kill);
    if !is_seen_by_both {
        forget_residents(&pair[1]);
    }
    put_back(&mut pair[0]);
    lose(&mut pair[1]);
    banned.start();
    pair.iter_mut().for_each(Node::start);
    (pair, [other, banned], room_id, ban)
}

#[test]
fn a_replica_that_is_given_up_while_it_awaits_a_ban_holds_up_nobody_who_has_that() {
    let ([mut dead, node], [mut other, _banned], room_id, ban) = without_a_ban(true, wipe);
    throughout_the_wait(|| assert_eq!(present(&node, &room_id).status, 503));
    dead.kill();
    other.start();
    eventually(|| has(&node, &room_id, &ban));
    eventually(|| accept_loss(&node).is_object() && present(&node, &room_id).status == 200);
}

fn forget_residents(node: &Node) {
    let folders = fs::read_dir(node.path("")).unwrap().flatten();
    let files = folders.flat_map(|it| fs::read_dir(it.path())).flatten().flatten();
    let notes = files.map(|it| it.path()).filter(|it| it.extension() == Some("residents".as_ref()));
    assert_ne!(notes.map(|it| fs::remove_file(it).unwrap()).count(), 0);
}

#[test]
fn an_emptied_replica_does_not_take_a_room_on_the_word_of_a_banned_server() {
    lose_a_ban_at_both(true, wipe);
}

#[test]
fn a_replica_without_a_note_of_a_lost_ban_waits_with_the_one_that_has_it() {
    lose_a_ban_at_both(false, put_back);
}

#[test]
fn replicas_give_up_together_a_ban_that_no_remaining_server_has() {
    lose_a_ban_everywhere(true);
}

#[test]
fn so_they_do_if_one_has_no_user_in_the_room() {
    lose_a_ban_everywhere(false);
}

fn lose_a_ban_everywhere(has_both_users: bool) {
    let mut banned = Node::new().started();
    let (mut pair, mut other, room_id) = pair_with_users(has_both_users, &[&banned]);
    [&mut banned, &mut other].into_iter().for_each(Node::kill);
    let ban =
        json!({"sender": pair[0].user("ada"), "user_id": banned.user("ada"), "membership": "ban"});
    let ban = pair[0].in_room(&room_id, "membership", ban);
    eventually(|| has(&pair[1], &room_id, &ban));
    pair.iter_mut().for_each(put_back);
    other.start();
    assert!(start_until_ready(pair).iter().all(|node| !has(node, &room_id, &ban)));
}

/// An emptied server gets a new replica, and an old export is posted to one of them.
fn post_after_adding_a_replica(runs_alone: bool, at: usize) {
    let [mut node, mut other] = [(); 2].map(|()| with_notes().started());
    let (room_id, export, sent) = outdated_export(&node, &mut other);
    wipe(&mut node);
    if runs_alone {
        node.start();
        eventually(|| has_recovered(&node));
        node.kill();
    }
    let pair = start_until_ready(paired(node, with_notes()));
    // It is saved, but cannot be acknowledged before the room is whole at both.
    pair[at].post("/_roomstate/v1/import", &export);
    assert_wait_for(&mut other, &pair, &room_id, &sent);
    for node in &pair {
        assert_eq!(present(node, "!other:x.invalid").status, 503);
        accept_loss(node);
        assert_eq!(present(node, "!other:x.invalid").status, 404);
    }
    assert_eq!(pair.each_ref().map(losses), [json!([]), json!([])]);
}

#[test]
fn a_later_replica_does_not_vouch_for_an_old_export() {
    post_after_adding_a_replica(true, 0);
}

#[test]
fn a_later_replica_takes_no_old_export_for_the_present() {
    post_after_adding_a_replica(true, 1);
}

#[test]
fn nor_does_one_that_comes_with_the_first_start_after_the_loss() {
    post_after_adding_a_replica(false, 1);
}

#[test]
fn nor_does_one_that_is_posted_the_export_before_they_meet() {
    let [mut node, mut other] = [(); 2].map(|()| with_notes().started());
    let (room_id, export, sent) = outdated_export(&node, &mut other);
    let keys = keys_of(&node);
    wipe(&mut node);
    let mut pair = paired(node, with_notes().with_keys(&keys));
    pair[1].start();
    pair[1].post("/_roomstate/v1/import", &export);
    pair[1].kill();
    pair.iter_mut().for_each(Node::start);
    assert_wait_for(&mut other, &pair, &room_id, &sent);
}

#[test]
fn nor_does_a_former_replica_that_is_named_again() {
    let [mut node, mut former] = start_until_ready(paired(with_notes(), with_notes()));
    [&mut node, &mut former].into_iter().for_each(Node::kill);
    let (mut node, mut other) = (node.without("--replica").started(), with_notes().started());
    node.wait_until_ready();
    let (room_id, export, sent) = outdated_export(&node, &mut other);
    let keys = keys_of(&node);
    wipe(&mut node);
    let pair = start_until_ready([node.with("--replica", &former.name), former.with_keys(&keys)]);
    pair[1].post("/_roomstate/v1/import", &export);
    assert_wait_for(&mut other, &pair, &room_id, &sent);
}

#[test]
fn nor_does_one_that_has_run_alone_with_the_export() {
    let [mut node, mut other] = [(); 2].map(|()| with_notes().started());
    let (room_id, export, sent) = outdated_export(&node, &mut other);
    let mut new = with_notes().with_keys(&keys_of(&node)).started();
    wipe(&mut node);
    new.post("/_roomstate/v1/import", &export);
    eventually(|| present(&new, &room_id).status == 200);
    new.kill();
    let mut pair = paired(node, new);
    pair.iter_mut().for_each(Node::start);
    pair.iter().for_each(|node| eventually(|| losses(node) != json!([])));
    assert_wait_for(&mut other, &pair, &room_id, &sent);
}

#[test]
fn an_intact_server_goes_on_serving_beside_a_new_replica_that_was_once_emptied() {
    let [mut node, mut new] = [(); 2].map(|()| with_notes().started());
    let room_id = create(&node, "public");
    node.kill();
    wipe(&mut new);
    let pair = start_until_ready(paired(node, new));
    eventually(|| pair.iter().all(|node| present(node, &room_id).status == 200));
}

#[test]
fn a_loss_that_a_third_replica_has_taken_over_does_not_reach_the_intact_one() {
    let [mut emptied, mut intact] = start_until_ready(paired(with_notes(), with_notes()));
    let room_id = create(&emptied, "public");
    intact.kill();
    wipe(&mut emptied);
    let third = with_notes().with("--replica", &emptied.name).with("--replica", &intact.name);
    let [emptied, intact] = [emptied, intact].map(|it| it.with("--replica", &third.name));
    let (emptied, third) = (emptied.started(), third.started());
    eventually(|| losses(&third) != json!([]));
    let group = [emptied, intact.started(), third];
    eventually(|| group.iter().all(|node| present(node, &room_id).status == 200));
    assert_eq!(losses(&group[1]), json!([]));
}
