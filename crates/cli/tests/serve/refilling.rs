//! What is stored beside the events is copied to the replicas too, and comes back from them.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::time::Duration;

use roomstate_event::{EventId, Keys, SigningKey, Template};
use roomstate_federation::escape;
use roomstate_lab::loopback::Network;
use roomstate_store::tables::{self, Table};
use roomstate_store::{Database, Store, copied};
use serde_json::{Value, json};

use crate::abusing::export;
use crate::attacker::Attacker;
use crate::federating::{federation, start, through};
use crate::harness::{Node, eventually, room_path};
use crate::keeping::{API, pair, replace_disk, wipe, without_notaries};
use crate::replicating::{create, join, restart};

fn invites(node: &Node) -> Vec<Value> {
    serde_json::from_value(node.get(&format!("{API}/invites")).json["invites"].take()).unwrap()
}

fn invite(host: &Node, room_id: &str, user: &str) -> u16 {
    let change = json!({"sender": host.user("ada"), "user_id": user, "membership": "invite"});
    host.in_room(room_id, "membership", change).status
}

fn delete(node: &Node, room_id: &str) -> u16 {
    node.try_request("DELETE", &format!("{API}/rooms/{room_id}"), &[], "").unwrap().status
}

fn holds_room(node: &Node, room_id: &str) -> bool {
    node.get(&room_path(room_id, "export")).status == 200
}

fn text(node: &Node, path: &str) -> String {
    String::from_utf8(node.get(path).bytes).unwrap()
}

/// Flips a bit wherever one of a server's databases has this text, and starts the server again.
fn damage(node: &mut Node, file: &std::path::Path, text: &str) {
    damage_and_launch(node, file, text);
    node.wait_until_ready();
}

fn damage_and_launch(node: &mut Node, file: &std::path::Path, text: &str) {
    node.signal("TERM");
    node.exit_status();
    // Opening a database moves all that its write-ahead log has into the file.
    Database::open(file).unwrap().close().unwrap();
    let mut bytes = fs::read(file).unwrap();
    let places =
        Vec::from_iter((0..bytes.len()).filter(|&at| bytes[at..].starts_with(text.as_bytes())));
    assert!(!places.is_empty());
    places.into_iter().for_each(|at| bytes[at + 3] ^= 1);
    fs::write(file, bytes).unwrap();
    node.start();
}

fn public_key(of: &Attacker) -> String {
    of.server.client.signing_key().verifying_key().to_string()
}

#[test]
fn a_repaired_server_takes_back_the_key_of_a_server_that_has_gone() {
    let [mut node, mut replica] = Node::replicas();
    let room_id = without_notaries(&node);
    let gone = Attacker::new(&room_id);
    let (key, file) = (public_key(&gone), node.path("data/server.db"));
    gone.join(&node);
    drop(gone);
    damage(&mut node, &file, &key);
    assert!(text(&node, &format!("{API}/keys")).contains(&key));
    replace_disk(&mut replica);
    assert_eq!(export(&replica, &room_id), export(&node, &room_id));
}

#[test]
fn a_repaired_room_takes_back_a_key_document_whose_notary_has_gone() {
    let ([mut node, mut replica], notary) = (Node::replicas(), Node::new().started());
    let room_id = create(&notary, "public");
    let gone = Attacker::new(&room_id);
    let key = public_key(&gone);
    gone.join(&notary);
    drop(gone);
    join(&node, &room_id, &notary);
    eventually(|| holds_room(&replica, &room_id));
    drop(notary);
    let file = node.room_file();
    damage(&mut node, &file, &key);
    assert!(text(&node, &room_path(&room_id, "keys")).contains(&key));
    replace_disk(&mut replica);
    assert_eq!(export(&replica, &room_id).len(), export(&node, &room_id).len());
}

#[test]
fn the_copy_of_an_event_takes_its_key_along() {
    let [mut node, replica] = Node::replicas();
    let room_id = without_notaries(&node);
    let gone = Attacker::new(&room_id);
    let (join, key) = (gone.make_join(&node), public_key(&gone));
    drop(gone);
    node.save(&[join]);
    node.kill();
    assert!(text(&replica, &format!("{API}/keys")).contains(&key));
}

#[test]
fn invites_appointments_and_approvals_outlast_one_disk_after_another() {
    let ([mut node, mut replica], host) = (Node::replicas(), Node::new().started());
    let (room_id, [open, declined]) =
        (create(&node, "public"), [(); 2].map(|()| create(&host, "invite")));
    let user = node.user("bo");
    assert_eq!([&open, &declined].map(|room_id| invite(&host, room_id, &user)), [200; 2]);
    let leave = json!({"user_id": user, "membership": "leave"});
    assert_eq!(node.in_room(&declined, "membership", leave).status, 200);
    let [appointed, approved] = ["appoint", "approve"].map(|action| {
        let key = SigningKey::from_seed("gone.invalid", action, rand::random());
        let public = key.verifying_key().to_string();
        let choice = json!({"server": key.server(), "key_id": key.key_id(), "key": public});
        assert_eq!(node.post(&format!("{API}/keys/{action}"), &choice.to_string()).status, 200);
        public
    });
    replace_disk(&mut node);
    replace_disk(&mut replica);
    replace_disk(&mut node);
    assert_eq!(Vec::from_iter(invites(&node).iter().map(|it| &it["room_id"])), [&open]);
    assert!(invites(&replica).is_empty());
    assert!(text(&node, &format!("{API}/keys")).contains(&approved));
    assert!(text(&node, &room_path(&room_id, "keys")).contains(&appointed));
}

#[test]
fn an_invite_is_not_signed_until_it_is_copied() {
    let (network, node, replica) = pair();
    let host = through(&network, Node::new()).started();
    let room_id = create(&host, "invite");
    network.split([replica.name.as_str()]);
    assert_ne!(invite(&host, &room_id, &node.user("bo")), 200);
    network.split([]);
    eventually(|| invite(&host, &room_id, &node.user("bo")) == 200);
}

#[test]
fn a_flood_of_invites_is_refused_and_pushes_out_none() {
    let (host, node) = (Node::new().started(), Node::new());
    let node = node.with("--set", "limits.sender_cpu_percent=100000");
    // A trial otherwise takes the loopback address for a proxy's.
    let node = node.with("--set", "limits.proxies=192.0.2.1").started();
    let room_id = create(&host, "invite");
    assert_eq!(invite(&host, &room_id, &node.user("bo")), 200);
    let made_up = format!("!{}", "A".repeat(43));
    let flood = |_| {
        let eve = Attacker::new(&made_up);
        let is_taken = |number: &usize| {
            let event = eve.sign(Template {
                event_type: "m.room.member".into(),
                state_key: Some(node.user(&number.to_string())),
                content: json!({"membership": "invite"}).to_string(),
                ..eve.draft(&[EventId::from_bytes([1; 32])], &[], 0)
            });
            let path = format!("/_matrix/federation/v2/invite/{}/{}", escape(&made_up), event.id());
            let event: Value = serde_json::from_str(&event.to_json()).unwrap();
            let body = json!({"room_version": "12", "event": event, "invite_room_state": [{"type": "m.room.create"}]});
            eve.server.is_answered(eve.server.client.put(&node.name, path).json(&body))
        };
        (0..256).take_while(is_taken).count()
    };
    let taken: usize = (0..17).map(flood).sum();
    let open = invites(&node);
    assert!(open.iter().any(|it| it["room_id"] == room_id));
    assert_eq!((open.len(), open.len() <= 512), (taken + 1, true));
}

#[test]
fn a_deletion_and_its_undoing_outlast_a_disk() {
    let [mut node, mut replica] = Node::replicas();
    let [gone, back] = [(); 2].map(|()| create(&node, "public"));
    let backup = node.get(&format!("{API}/backup")).bytes;
    assert_eq!([&gone, &back].map(|room_id| delete(&node, room_id)), [200; 2]);
    assert_eq!(node.post(&room_path(&back, "undelete"), "").status, 200);
    eventually(|| holds_room(&node, &back));
    replace_disk(&mut replica);

    wipe(&mut node);
    tar::Archive::new(&backup[..]).unpack(node.path("data")).unwrap();
    node.start();
    node.wait_until_ready();
    assert_eq!([&gone, &back].map(|room_id| holds_room(&node, room_id)), [false, true]);
}

#[test]
fn a_refused_join_does_not_bring_a_deleted_room_back() {
    let [mut node, _replica] = Node::replicas();
    let room_id = create(&node, "public");
    assert_eq!(delete(&node, &room_id), 200);
    assert_eq!(node.post(&room_path(&room_id, "join"), "nonsense").status, 400);
    assert_eq!(node.in_room(&room_id, "join", json!({"via": [Node::new().name]})).status, 502);
    restart(&mut node);
    node.wait_until_ready();
    assert!(!holds_room(&node, &room_id));
}

#[test]
fn a_join_beside_a_deletion_can_be_finished() {
    let [host, node] =
        [(); 2].map(|()| Node::new().with("--set", "limits.sender_cpu_percent=100000").started());
    let room_id = create(&host, "public");
    let request = json!({"user": node.user("ada"), "via": [host.name], "until": "resident"});
    for round in 0..20 {
        join(&node, &room_id, &host);
        std::thread::scope(|scope| {
            scope.spawn(|| delete(&node, &room_id));
            std::thread::sleep(std::time::Duration::from_micros(200 * round));
            node.in_room(&room_id, "join", request.clone());
        });
    }
    join(&node, &room_id, &host);
}

#[test]
fn an_assumption_and_its_withdrawal_outlast_a_disk() {
    let [mut node, _replica] = Node::replicas();
    let room_id = create(&node, "public");
    let state = Vec::from_iter(export(&node, &room_id).iter().map(|it| it.id()));
    let [kept, withdrawn] = [1, 2].map(|it| EventId::from_bytes([it; 32]).to_string());
    let change = |method, at: &str, body: String| {
        let path = room_path(&room_id, &format!("assumptions/state/{at}"));
        let reply = node.try_request(method, &path, &[], &body).unwrap();
        assert_eq!(reply.status, 200, "{}", reply.json);
    };
    [&kept, &withdrawn]
        .into_iter()
        .for_each(|at| change("PUT", at, json!({"state": state}).to_string()));
    change("DELETE", &withdrawn, String::new());
    replace_disk(&mut node);
    let listed = text(&node, &room_path(&room_id, "assumptions"));
    assert!(listed.contains(&kept) && !listed.contains(&withdrawn), "{listed}");
}

#[test]
fn an_assumption_stays_withdrawn_although_the_room_s_file_has_it_again() {
    let mut node = Node::new().started();
    let room_id = create(&node, "public");
    let state = Vec::from_iter(export(&node, &room_id).iter().map(|it| it.id()));
    let at = EventId::from_bytes([1; 32]);
    let path = room_path(&room_id, &format!("assumptions/state/{at}"));
    let body = json!({"state": state}).to_string();
    assert_eq!(node.try_request("PUT", &path, &[], &body).unwrap().status, 200);
    node.kill();
    let open = |node: &Node| Database::open(&node.room_file()).unwrap();
    let name = format!("state {at}").into_bytes();
    let row = open(&node).get(tables::ASSUMPTIONS, &name).unwrap().unwrap();
    node.start();
    node.wait_until_ready();
    assert_eq!(node.try_request("DELETE", &path, &[], "").unwrap().status, 200);
    node.kill();
    // A repair does this if the page of the withdrawal is lost.
    let mut file = open(&node);
    file.put(tables::ASSUMPTIONS, &name, &row).and_then(|()| file.close()).unwrap();
    node.start();
    node.wait_until_ready();
    assert_eq!(node.get(&room_path(&room_id, "assumptions")).json["assumptions"], json!([]));
}

#[test]
fn an_assumption_stays_replaced_or_withdrawn_although_the_server_s_file_has_it_again() {
    for method in ["PUT", "DELETE"] {
        let mut node = Node::new().started();
        let room_id = create(&node, "public");
        let state = Vec::from_iter(export(&node, &room_id).iter().map(|it| it.id()));
        let at = EventId::from_bytes([1; 32]);
        let change = |node: &Node, method, state: &[EventId]| {
            let path = room_path(&room_id, &format!("assumptions/state/{at}"));
            let body = json!({"state": state}).to_string();
            assert_eq!(node.try_request(method, &path, &[], &body).unwrap().status, 200);
        };
        let listed = |node: &Node| text(node, &room_path(&room_id, "assumptions"));
        let open = |node: &Node| Database::open(&node.path("data/server.db"));
        change(&node, "PUT", &state);
        node.kill();
        let key = format!("{room_id}\0state {at}").into_bytes();
        let row = open(&node).unwrap().get(tables::ASSUMPTIONS, &key).unwrap().unwrap();
        node.start();
        node.wait_until_ready();
        change(&node, method, &state[..1]);
        let expected = listed(&node);
        node.kill();
        // A repair does this if the page of the change is lost.
        let mut file = open(&node).unwrap();
        file.put(tables::ASSUMPTIONS, &key, &row).and_then(|()| file.close()).unwrap();
        node.start();
        node.wait_until_ready();
        assert_eq!(listed(&node), expected);
    }
}

#[test]
fn a_member_is_still_one_after_a_lost_disk_and_sends_nothing_twice() {
    let (host, witness) = (Node::new().started(), Node::new().started());
    let room_id = create(&host, "public");
    join(&witness, &room_id, &host);
    let (node, replica) = (Node::new().with("--witness", &witness.name), Node::new());
    let mut node = node.with("--replica", &replica.name).started();
    let mut replica = replica.with("--replica", &node.name).started();
    [&node, &replica].into_iter().for_each(Node::wait_until_ready);
    let request = json!({"user": node.user("ada"), "via": [host.name], "until": "verified"});
    let joined = node.in_room(&room_id, "join?stream=false", request).json;
    let message =
        json!({"txn_id": "1", "sender": node.user("ada"), "type": "m.room.message", "content": {}});
    let send = |node: &Node| {
        let mut id = Value::Null;
        eventually(|| {
            let reply = node.in_room(&room_id, "send", message.clone());
            id = reply.json["event_id"].clone();
            reply.status == 200
        });
        id
    };
    let sent = send(&node);
    // A replica that starts takes all that there is, so the join need not be waited for.
    restart(&mut replica);
    replica.wait_until_ready();
    replace_disk(&mut node);
    assert_eq!(node.get(&room_path(&room_id, "join")).json["event_id"], joined["event_id"]);
    assert_eq!(send(&node), sent);
}

#[test]
fn our_earlier_key_comes_back_long_after_it_was_replaced() {
    let [mut node, _replica] = Node::replicas();
    let room_id = without_notaries(&node);
    let events = export(&node, &room_id);
    node.kill();
    fs::remove_file(node.path("data/signing.key")).unwrap();
    node.start();
    node.wait_until_ready();
    wipe(&mut node);
    let key = fs::File::open(node.path("data/signing.key")).unwrap();
    key.set_modified(std::time::SystemTime::UNIX_EPOCH).unwrap();
    node.start();
    node.wait_until_ready();
    assert_eq!(export(&node, &room_id), events);
}

#[test]
fn a_repaired_server_without_replicas_seeks_the_keys_that_it_has_lost() {
    for has_notaries in [false, true] {
        let mut node = Node::new().started();
        let room_id = if has_notaries { create(&node, "public") } else { without_notaries(&node) };
        let signer = Attacker::new(&room_id);
        let (join, key) = (signer.join(&node), public_key(&signer));
        // Nothing else makes the server ask one that has left for its key.
        let kick =
            json!({"sender": node.user("ada"), "user_id": join.sender(), "membership": "leave"});
        assert_eq!(node.in_room(&room_id, "membership", kick).status, 200);
        let (file, path) = match has_notaries {
            true => (node.room_file(), room_path(&room_id, "keys")),
            false => (node.path("data/server.db"), format!("{API}/keys")),
        };
        damage_and_launch(&mut node, &file, &key);
        eventually(|| text(&node, &path).contains(&key));
    }
}

#[test]
fn a_join_that_claims_a_copy_and_a_declined_invite_are_on_the_replica_before_the_answer() {
    // The replica hears nothing in the background within this time.
    let network = Network::new(|_, _| Duration::from_millis(100)).unwrap();
    let nodes = federation(2, &Keys::default(), |_, _| true);
    let mut nodes = start(nodes.into_iter().map(|node| through(&network, node)));
    let (node, host) = (&mut nodes[0], Node::new().started());
    let [declined, joined] = ["invite", "public"].map(|rule| create(&host, rule));
    eventually(|| invite(&host, &declined, &node.user("bo")) == 200);
    let leave = json!({"user_id": node.user("bo"), "membership": "leave"});
    assert_eq!(node.in_room(&declined, "membership", leave).status, 200);
    replace_disk(node);
    let has_invite = !invites(node).is_empty();

    let request = json!({"via": [host.name], "until": "verified"});
    let copies = node.in_room(&joined, "join?stream=false", request).json["copies"].take();
    replace_disk(node);
    let is_kept = copies == 0 || node.get(&room_path(&joined, "join")).status == 200;
    assert_eq!((has_invite, is_kept), (false, true));
}

#[test]
fn an_invite_to_a_room_that_has_gone_is_closed_on_the_replica_before_the_answer() {
    let network = Network::new(|_, _| Duration::from_millis(100)).unwrap();
    let nodes = federation(2, &Keys::default(), |_, _| true);
    let mut nodes = start(nodes.into_iter().map(|node| through(&network, node)));
    let (node, host) = (&mut nodes[0], Node::new().started());
    let room_id = create(&host, "invite");
    eventually(|| invite(&host, &room_id, &node.user("bo")) == 200);
    // With no leave to copy, nothing else makes the answer wait for the replica.
    assert_eq!(delete(&host, &room_id), 200);
    let leave = json!({"user_id": node.user("bo"), "membership": "leave"});
    assert_ne!(node.in_room(&room_id, "membership", leave).status, 200);
    assert_eq!(invites(node).len(), 0);
    replace_disk(node);
    assert_eq!(invites(node).len(), 0);
}

#[test]
fn an_invite_can_be_declined_although_its_server_has_gone() {
    let (host, node) = (Node::new().started(), Node::new().started());
    let room_id = create(&host, "invite");
    assert_eq!(invite(&host, &room_id, &node.user("bo")), 200);
    drop(host);
    let leave = json!({"user_id": node.user("bo"), "membership": "leave"});
    assert_eq!(node.in_room(&room_id, "membership", leave).status, 502);
    assert_eq!(invites(&node).len(), 0);
}

/// Each of a stopped server's own copied rows, by its table.
fn copied_rows(node: &Node) -> BTreeMap<Table, BTreeSet<Vec<u8>>> {
    let mut records = Database::open(&node.path("data/server.db")).unwrap();
    let rows_of = |table| {
        let mut rows = BTreeSet::new();
        // A join's record changes with its status.
        let add = |key: &[u8], value: &[u8]| {
            rows.insert([key, if table == tables::JOINS { b"" } else { value }].concat());
        };
        records.each(table, add).unwrap();
        (table, rows)
    };
    copied::tables().map(rows_of).collect()
}

/// Has a server store a row of a table. Returns false if no request makes one.
fn make_row(node: &Node, table: Table, host: &Node) -> bool {
    let key = SigningKey::from_seed("gone.invalid", "a", rand::random());
    let choice =
        json!({"server": key.server(), "key_id": key.key_id(), "key": key.verifying_key()});
    let decide = |action| node.post(&format!("{API}/keys/{action}"), &choice.to_string()).status;
    match table {
        tables::APPOINTMENTS => eventually(|| decide("appoint") == 200),
        tables::APPROVALS => eventually(|| decide("approve") == 200),
        tables::ASSUMPTIONS => {
            let room_id = create(node, "public");
            let state =
                json!({"state": Vec::from_iter(export(node, &room_id).iter().map(|it| it.id()))});
            let path =
                room_path(&room_id, &format!("assumptions/state/{}", EventId::from_bytes([1; 32])));
            eventually(|| {
                node.try_request("PUT", &path, &[], &state.to_string()).unwrap().status == 200
            });
        }
        tables::ENDED_MARKS | tables::ROOM_MARKS => {
            let room_id = create(node, "public");
            eventually(|| delete(node, &room_id) == 200);
        }
        tables::INVITES => {
            let room_id = create(host, "invite");
            eventually(|| invite(host, &room_id, &node.user("bo")) == 200);
        }
        tables::JOINS | tables::OWN_USERS => join(node, &create(host, "public"), host),
        tables::OWN_KEYS => {}
        tables::ACCOUNTS
        | tables::ALIASES
        | tables::CLIENT_JOIN_ATTEMPTS
        | tables::RETIRED_TOKENS
        | tables::CONVICTIONS
        | tables::FRAUD_PROOFS
        | tables::DELETED_ROOMS
        | tables::OWED_DECLINES
        | tables::OWED_INVITES
        | tables::REMOVAL_NOTICES
        | tables::REJOINS
        | tables::RENEWALS
        | tables::PLANS => return false,
        unknown => panic!("say here how a row of the copied table {unknown:?} is made"),
    }
    true
}

#[test]
fn every_copied_table_outlasts_the_disks_of_three_replicas_in_turn() {
    let (mut nodes, host) =
        (start(federation(3, &Keys::default(), |_, _| true)), Node::new().started());
    let mut before = Vec::new();
    for node in &mut nodes {
        let by_hand = Vec::from_iter(copied::tables().filter(|it| !make_row(node, *it, &host)));
        node.kill();
        let store = Store::open(&node.path("data"), None, |_| ()).unwrap();
        for table in by_hand {
            store
                .records
                .transact(|it| copied::put(it, table, node.name.as_bytes(), b"{}"))
                .unwrap();
        }
        drop(store);
        before.push(copied_rows(node));
        node.start();
        node.wait_until_ready();
    }
    nodes.iter_mut().for_each(replace_disk);
    nodes.iter_mut().for_each(Node::kill);
    for (node, before) in nodes.iter().zip(before) {
        let after = copied_rows(node);
        for (table, rows) in before {
            assert!(!rows.is_empty() && rows.is_subset(&after[&table]), "{table} of {}", node.name);
        }
    }
}
