//! A refilled server gets back what its replicas could not use themselves, and the newest of each record.

use std::fs;
use std::process::Command;
use std::time::Duration;

use roomstate_event::{Keys, Pdu, SigningKey};
use roomstate_lab::loopback::Network;
use serde_json::{Value, json};

use crate::abusing::export;
use crate::attacker::Attacker;
use crate::federating::{federation, start, through};
use crate::harness::{BINARY, Node, eventually, lines, room_path};
use crate::keeping::{API, replace_disk, wipe, without_notaries};
use crate::replicating::{create, join, restart};

/// A room without notaries, all of whose servers have gone.
struct Abandoned {
    /// The last is the join of the `signer`'s user.
    events: Vec<Pdu>,
    /// A message on that join, and one on that message. Only these are under the `late_key`.
    messages: [Pdu; 2],
    keys: Keys,
    late_key: Keys,
}

impl Abandoned {
    fn new() -> Self {
        let host = Node::new().started();
        let room_id = without_notaries(&host);
        let signer = Attacker::new(&room_id);
        let join = signer.join(&host);
        let key = SigningKey::from_seed(&signer.server.name, "late", rand::random());
        let say = |parent| {
            signer.draft(&[parent], &[join.id()], 9).build(join.version()).unwrap().sign(&key)
        };
        let (first, mut late_key) = (say(join.id()), Keys::default());
        late_key.insert(key.server(), key.key_id(), key.verifying_key());
        Self {
            events: export(&host, &room_id),
            messages: [first.clone(), say(first.id())],
            keys: Keys::from_json(&host.get(&format!("{API}/keys")).bytes).unwrap(),
            late_key,
        }
    }

    fn all_keys(&self) -> Keys {
        let mut keys = self.keys.clone();
        keys.extend(&self.late_key);
        keys
    }

    /// Two replicas that hold the room. Only the first has the late key, and the second does not borrow it.
    fn on_unequal_replicas(&self) -> [Node; 2] {
        let nodes = federation(2, &self.keys, |_, _| true);
        fs::write(nodes[0].path("keys.json"), self.all_keys().to_json()).unwrap();
        let nodes = nodes.into_iter().map(|it| it.with("--set", "federation.borrow_keys=false"));
        let nodes = start(nodes);
        self.post_to(&nodes);
        nodes.try_into().ok().unwrap()
    }

    fn post_to(&self, nodes: &[Node]) {
        eventually(|| nodes[0].try_save(&self.events).unwrap().status == 200);
        let current = room_path(self.events[0].room_id(), "state");
        eventually(|| nodes.iter().all(|it| it.get(&current).status == 200));
    }
}

fn restore(node: &mut Node, backup: &[u8]) {
    wipe(node);
    tar::Archive::new(backup).unpack(node.path("data")).unwrap();
    node.launch();
}

#[test]
fn a_waiting_event_comes_back_to_a_replica_that_lacks_its_key() {
    let room = Abandoned::new();
    let ([mut knowing, node], waiting) = (room.on_unequal_replicas(), &room.messages[1]);
    node.save(std::slice::from_ref(waiting));
    // What was acknowledged comes back whatever the limit.
    let mut node = node.with("--set", "limits.parked_mib=0");
    replace_disk(&mut node);
    assert_eq!(node.state_at(waiting).status, 409);
    replace_disk(&mut knowing);
    assert_eq!(knowing.state_at(waiting).status, 409);
}

#[test]
fn the_content_of_a_waiting_event_comes_back_from_the_replica_that_has_it() {
    let (room, network) = (Abandoned::new(), Network::new(|_, _| Duration::ZERO).unwrap());
    let nodes = federation(3, &room.all_keys(), |_, _| true);
    let mut nodes = start(nodes.into_iter().map(|node| through(&network, node)));
    let [parent, whole] = &room.messages;
    room.post_to(&nodes);
    nodes.iter().for_each(|node| node.save(&[whole.redacted()]));
    network.split([nodes[2].name.as_str()]);
    eventually(|| nodes[0].try_save([whole]).unwrap().status == 200);
    wipe(&mut nodes[0]);
    network.split([nodes[1].name.as_str()]);
    nodes[0].launch();
    let path = room_path(parent.room_id(), &format!("events/{}", whole.id()));
    eventually(|| nodes[0].get(&path).status == 200);
    network.split([]);
    nodes[0].wait_until_ready();
    assert!(String::from_utf8(nodes[0].get(&path).bytes).unwrap().contains("xxxxxxxxx"));
}

#[test]
fn imported_keys_come_back_and_count_for_events_alone() {
    let (room, [first, second]) = (Abandoned::new(), [Node::new(), Node::new()]);
    let events = [&room.events[..], &room.messages].concat();
    let names = [first.name.clone(), second.name.clone()];
    let mut nodes = [first.with("--replica", &names[1]), second.with("--replica", &names[0])];
    for node in &mut nodes {
        fs::write(node.path("events"), lines(&events)).unwrap();
        fs::write(node.path("keys"), room.all_keys().to_json()).unwrap();
        let mut import = Command::new(BINARY);
        import.args(["import", "events", "--keys", "keys", "--data", "data"]);
        assert!(import.current_dir(node.path("")).output().unwrap().status.success());
        node.launch();
    }
    nodes.iter().for_each(Node::wait_until_ready);
    let (server, key_id, _) = room.late_key.iter().next().unwrap();
    let is_vouched_for_by = |node: &Node| {
        let asker = Attacker::new(events[0].room_id()).server;
        let query =
            json!({"server_keys": {server: {key_id: {}}}, "org.roomstate.with_pinned": true});
        let request = asker.client.post(&node.name, "/_matrix/key/v2/query").json(&query);
        asker.ask(request).unwrap()["server_keys"] != json!([])
    };
    assert!(is_vouched_for_by(&nodes[0]));
    for node in &mut nodes {
        replace_disk(node);
        node.assert_resolves(&events);
        assert!(!is_vouched_for_by(node));
    }
}

#[test]
fn a_replica_s_older_deletion_does_not_outlast_its_undoing() {
    let network = Network::new(|_, _| Duration::ZERO).unwrap();
    let nodes = federation(3, &Keys::default(), |_, _| true);
    let nodes = start(nodes.into_iter().map(|node| through(&network, node)));
    let [mut node, mut stale, current] = nodes.try_into().ok().unwrap();
    // Many deletions take a while to carry out, and the other replica is heard meanwhile.
    let mut rooms = [(); 24].map(|()| create(&node, "public"));
    rooms.sort();
    for room_id in &rooms {
        let path = format!("{API}/rooms/{room_id}");
        eventually(|| node.try_request("DELETE", &path, &[], "").unwrap().status == 200);
    }
    restart(&mut stale);
    stale.wait_until_ready();
    network.split([stale.name.as_str()]);
    for room_id in &rooms {
        eventually(|| matches!(node.post(&room_path(room_id, "undelete"), "").status, 200 | 404));
    }
    wipe(&mut node);
    current.signal("STOP");
    network.split([]);
    node.launch();
    let is_deleted = |room_id| {
        let reply = node.get(&room_path(room_id, "state")).bytes;
        String::from_utf8(reply).unwrap().contains("deleted")
    };
    eventually(|| is_deleted(&rooms[0]));
    current.signal("CONT");
    node.wait_until_ready();
    assert_eq!(rooms.iter().filter(|it| is_deleted(it)).count(), 0);
}

/// A member with a replica, and the member's backup. The room's creator and the witness come first.
fn member_with_a_backup() -> ([Node; 4], String, Vec<u8>) {
    let (host, witness) = (Node::new().started(), Node::new().started());
    let room_id = create(&host, "public");
    join(&witness, &room_id, &host);
    let nodes = federation(2, &Keys::default(), |_, _| true);
    let nodes = start(nodes.into_iter().map(|it| it.with("--witness", &witness.name)));
    let [node, replica] = nodes.try_into().ok().unwrap();
    join_as(&node, "bo", &room_id, &host, "verified");
    let backup = node.get(&format!("{API}/backup")).bytes;
    ([host, witness, node, replica], room_id, backup)
}

fn join_as(node: &Node, user: &str, room_id: &str, via: &Node, until: &str) {
    let request = json!({"user": node.user(user), "via": [via.name], "until": until});
    eventually(|| {
        node.in_room(room_id, "join?stream=false", request.clone()).json["stage"] == until
    });
}

fn join_status(node: &Node, room_id: &str) -> Value {
    let status = node.get(&room_path(room_id, "join")).json;
    json!([status["event_id"], status["stage"], status["withdrawn"]])
}

#[test]
fn a_promotion_outlasts_the_restore_of_a_member_s_backup() {
    let ([host, _witness, mut node, mut replica], room_id, backup) = member_with_a_backup();
    join_as(&node, "bo", &room_id, &host, "resident");
    let before = join_status(&node, &room_id);
    restart(&mut replica);
    replica.wait_until_ready();
    restore(&mut node, &backup);
    node.wait_until_ready();
    assert_eq!(join_status(&node, &room_id), before);
    eventually(|| node.get(&room_path(&room_id, "export")).status == 200);
}

#[test]
fn a_later_join_outlasts_a_restore_although_the_earlier_one_learns_of_its_ban_first() {
    let ([host, _witness, mut node, mut replica], room_id, backup) = member_with_a_backup();
    let ban = json!({"sender": host.user("ada"), "user_id": node.user("bo"), "membership": "ban"});
    assert_eq!(host.in_room(&room_id, "membership", ban).status, 200);
    eventually(|| join_status(&node, &room_id)[2] == "removed");
    join_as(&node, "cy", &room_id, &host, "verified");
    let before = join_status(&node, &room_id);
    restart(&mut replica);
    replica.wait_until_ready();
    replica.signal("STOP");
    restore(&mut node, &backup);
    // The refusal takes some seconds, in which the residents tell of the ban.
    let status = node.get(&room_path(&room_id, "join")).status;
    replica.signal("CONT");
    node.wait_until_ready();
    assert_eq!((status, join_status(&node, &room_id)), (503, before));
    let message = json!({"sender": node.user("cy"), "type": "m.room.message", "content": {}});
    eventually(|| node.in_room(&room_id, "send", message.clone()).status == 200);
}
