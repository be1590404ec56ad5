//! The verified join, through honest, dead, paused and refusing contacts.

use std::fs;
use std::process::Command;

use serde_json::{Value, json};

use crate::harness::{BINARY, Node, Reply, eventually, room_path};

/// Residents that mirror one room, which has a few members.
struct Federation {
    residents: Vec<Node>,
    room: String,
}

impl Federation {
    fn new(residents: usize, version: &str) -> Self {
        let mut residents: Vec<_> = (0..residents).map(|_| Node::new()).collect();
        let names: Vec<_> = residents.iter().map(|node| node.name.clone()).collect();
        for node in &mut residents {
            let peers = names.iter().filter(|name| **name != node.name);
            node.arguments.extend(peers.flat_map(|name| ["--replica".into(), name.clone()]));
            node.start();
        }
        eventually(|| residents.iter().all(|node| node.get("/ready").status == 200));
        let room = residents[0]
            .create_room(json!({"creator": residents[0].user("alice"), "room_version": version}));
        for number in 0..20 {
            let join =
                json!({"user_id": residents[0].user(&format!("u{number}")), "membership": "join"});
            assert_eq!(residents[0].in_room(&room, "membership", join).status, 200);
        }
        let federation = Self { residents, room };
        federation.settle();
        federation
    }

    fn settle(&self) {
        let heads = |node: &Node| {
            node.get(&room_path(&self.room, "state?inline=false")).json["heads"].clone()
        };
        eventually(|| self.residents.iter().all(|node| heads(node) == heads(&self.residents[0])));
    }

    /// A newcomer whose witnesses are all the residents.
    fn newcomer(&self, threshold: usize) -> Node {
        let node = self
            .residents
            .iter()
            .fold(Node::new(), |node, witness| node.with("--witness", &witness.name));
        node.with("--threshold", &threshold.to_string()).started()
    }

    fn join(&self, node: &Node, via: &[&str], until: &str) -> Reply {
        node.in_room(
            &self.room,
            "join",
            json!({"user": node.user("new"), "via": via, "until": until}),
        )
    }

    /// Checks a status against what a resident says of the same event.
    fn assert_right(&self, status: &Value) {
        let path =
            room_path(&self.room, &format!("state/{}", status["event_id"].as_str().unwrap()));
        eventually(|| self.residents[0].get(&path).status == 200);
        let answer = self.residents[0].get(&path).json;
        for field in ["status", "state_hash", "entries"] {
            assert_eq!(status[field], answer[field]);
        }
    }
}

fn lines(bytes: &[u8]) -> Vec<Value> {
    let text = String::from_utf8_lossy(bytes);
    text.lines()
        .map(|line| serde_json::from_str(line).unwrap_or_else(|_| panic!("{text}")))
        .collect()
}

pub fn last_status(reply: &Reply) -> Value {
    assert_eq!(reply.status, 200, "{}", reply.json);
    let status = lines(&reply.bytes).pop().unwrap();
    assert_eq!(status["error"], Value::Null);
    status
}

#[test]
fn a_newcomer_passes_all_stages_across_restarts_and_vouches_only_after_the_last() {
    for version in ["10", "11", "12"] {
        let federation = Federation::new(3, version);
        let (contact, mut node) = (&*federation.residents[0].name, federation.newcomer(2));
        let verified = last_status(&federation.join(&node, &[contact], "verified"));
        assert_eq!(
            (&verified["stage"], &verified["basis"]),
            (&json!("verified"), &json!("witnesses"))
        );
        assert!(!verified["witnesses"].as_array().unwrap().contains(&json!(contact)));
        assert_eq!(verified["events"].as_array().unwrap().len(), 3);
        federation.assert_right(&verified);

        node.kill();
        node.start();
        let whole = last_status(&federation.join(&node, &[contact], "whole_state"));
        assert_eq!(
            (&whole["event_id"], &whole["entries_fetched"]),
            (&verified["event_id"], &verified["entries"])
        );

        // The chunks that a disk has spoilt or lost are fetched again.
        node.kill();
        let file = fs::read_dir(node.path("data/joins")).unwrap().next().unwrap().unwrap().path();
        let mut bytes = fs::read(&file).unwrap();
        let (length, middle) = (bytes.len(), bytes.len() / 2);
        match version {
            "10" => bytes[middle] ^= 1,
            "11" => bytes.truncate(middle),
            _ => bytes.extend([0xff; 9]),
        }
        fs::write(&file, bytes).unwrap();
        node.start();
        eventually(|| node.get(&room_path(&federation.room, "join/state")).status == 200);
        assert_eq!(fs::read(&file).unwrap().len(), length);

        let (mut next, mut entries) = (json!(""), 0);
        while let Some(from) = next.as_str() {
            let page =
                node.get(&room_path(&federation.room, &format!("join/state?from={from}"))).json;
            entries += page["entries"].as_array().unwrap().len();
            next = page["next"].clone();
        }
        assert_eq!(verified["entries"], entries);
        let one = format!(
            "join/state?type=m.room.member&state_key={}",
            federation.residents[0].user("u7")
        );
        let one = node.get(&room_path(&federation.room, &one)).json;
        assert_eq!(one["entries"][0]["event"]["content"]["membership"], "join");

        let [early, second] = [(); 2].map(|()| Node::new().with("--witness", &node.name).started());
        // A member neither takes the join nor vouches for it. It refers the newcomer to a resident.
        let referred = last_status(&federation.join(&early, &[&node.name], "verified"));
        assert_eq!((&referred["basis"], &referred["witnesses"]), (&json!("history"), &json!([])));
        assert_ne!(referred["sender"], node.name);

        node.kill();
        node.start();
        assert_eq!(
            last_status(&federation.join(&node, &[contact], "resident"))["stage"],
            "resident"
        );
        // This one vanishes as soon as it has its answer, and takes its key along.
        let through_it =
            last_status(&federation.join(&federation.newcomer(2), &[&node.name], "verified"));
        federation.assert_right(&through_it);
        let vouched_by_it = last_status(&federation.join(&second, &[contact], "verified"));
        assert_eq!(vouched_by_it["witnesses"], json!([node.name]));
    }
}

#[test]
fn dead_and_paused_contacts_and_witnesses_cost_only_time() {
    let federation = Federation::new(4, "12");
    let (dead, paused) = (Node::new(), &federation.residents[3]);
    paused.signal("STOP");
    let node = federation.newcomer(2);
    let status = last_status(&federation.join(
        &node,
        &[&dead.name, &paused.name, &federation.residents[0].name],
        "resident",
    ));
    assert_eq!(status["sender"], federation.residents[0].name);
    federation.assert_right(&status);
}

#[test]
fn a_banned_user_and_a_closed_room_get_forbidden() {
    let federation = Federation::new(2, "12");
    let (host, room) = (&federation.residents[0], &federation.room);
    let (banned, outsider) = (federation.newcomer(1), federation.newcomer(1));
    let ban =
        json!({"sender": host.user("alice"), "user_id": banned.user("new"), "membership": "ban"});
    assert_eq!(host.in_room(room, "membership", ban).status, 200);
    federation.join(&banned, &[&host.name], "verified").assert_error(403, "M_FORBIDDEN");

    let close = json!({"sender": host.user("alice"), "type": "m.room.join_rules", "state_key": "", "content": {"join_rule": "invite"}});
    assert_eq!(host.in_room(room, "send", close).status, 200);
    federation.join(&outsider, &[&host.name], "verified").assert_error(403, "M_FORBIDDEN");
    outsider
        .in_room("!other", "join", json!({"via": [host.name]}))
        .assert_error(404, "M_NOT_FOUND");
}

#[test]
fn the_command_checks_the_whole_history_when_it_has_no_witnesses() {
    let (federation, folder) = (Federation::new(1, "11"), tempfile::tempdir().unwrap());
    let mut command = Command::new(BINARY);
    command.args([
        "join",
        &federation.room,
        "--trial",
        "--json",
        "--via",
        &federation.residents[0].name,
    ]);
    let output = command.arg("--data").arg(folder.path()).output().unwrap();
    let stderr = String::from_utf8_lossy(&output.stderr);
    assert!(output.status.success() && !stderr.contains("ERROR"), "{stderr}");
    let statuses = lines(&output.stdout);
    assert_eq!(
        (&statuses[0]["stage"], &statuses[0]["basis"]),
        (&json!("verified"), &json!("history"))
    );
    assert_eq!(statuses[statuses.len() - 1]["stage"], "resident");
    federation.assert_right(&statuses[0]);
}

#[test]
fn a_server_met_in_one_room_gets_no_copies_of_any_other() {
    let federation = Federation::new(1, "12");
    let (resident, node) = (&federation.residents[0], Node::new().started());
    last_status(&federation.join(&node, &[&resident.name], "resident"));
    let create = |join_rule| {
        let request = json!({"creator": node.user("alice"), "join_rule": join_rule});
        node.post("/_roomstate/v1/rooms", &request.to_string())
    };
    let parked = |count| {
        let metrics = String::from_utf8(resident.get("/metrics").bytes).unwrap();
        metrics.contains(&format!("parked_events {count}\n"))
    };
    assert_eq!(["invite", "public"].map(|rule| create(rule).json["copies"].clone()), [0, 0]);
    assert!(parked(0));
}

#[test]
fn a_contact_that_is_a_needed_witness_refers_the_newcomer_to_another_resident() {
    let federation = Federation::new(3, "12");
    let [contact, witness, other] = [0, 1, 2].map(|index| &*federation.residents[index].name);
    let node = Node::new().with("--witness", contact).with("--witness", witness);
    let status = last_status(&federation.join(
        &node.with("--threshold", "2").started(),
        &[contact],
        "verified",
    ));
    assert_eq!((&status["basis"], &status["sender"]), (&json!("witnesses"), &json!(other)));
    assert!(status["witnesses"].as_array().unwrap().contains(&json!(contact)));
}

#[test]
fn a_template_does_not_go_on_naming_a_banned_server_for_want_of_other_residents() {
    let (host, guest) = (Node::new().started(), Node::new().started());
    let room = host.create_room(json!({"creator": host.user("alice")}));
    let join = json!({"user": guest.user("new"), "via": [host.name], "until": "resident"});
    last_status(&guest.in_room(&room, "join", join));
    let asker = crate::strangers::Stranger::serving(axum::Router::new());
    let path = format!("/_matrix/federation/v1/make_join/{room}/@u:{}?ver=11&ver=12", asker.name);
    let named = || asker.ask(asker.client.get(&host.name, &path)).map(|it| it["residents"].clone());
    eventually(|| named() == Ok(json!([guest.name])));
    let ban =
        json!({"sender": host.user("alice"), "user_id": guest.user("new"), "membership": "ban"});
    assert_eq!(host.in_room(&room, "membership", ban).status, 200);
    eventually(|| named() == Ok(Value::Null));
}

#[test]
fn metrics_tell_of_joins_and_witnesses_and_the_version() {
    let federation = Federation::new(2, "12");
    let (newcomer, contact) = (federation.newcomer(1), federation.residents[0].name.as_str());
    let alice = &federation.residents[0].user("alice");
    let ban = json!({"sender": alice, "user_id": newcomer.user("banned"), "membership": "ban"});
    assert_eq!(federation.residents[0].in_room(&federation.room, "membership", ban).status, 200);
    federation.settle();
    let banned = json!({"user": newcomer.user("banned"), "via": [contact]});
    assert_eq!(newcomer.in_room(&federation.room, "join", banned).status, 403);
    let request = json!({"user": newcomer.user("new"), "via": [contact], "until": "verified"});
    let status = newcomer.in_room(&federation.room, "join?stream=false", request).json;
    federation.assert_right(&status);

    let metrics = String::from_utf8(newcomer.get("/metrics").bytes).unwrap();
    for line in [
        r#"joins_total{outcome="failed"} 1"#,
        &format!("joins_total{{outcome={}}} 1", status["basis"]),
        "join_seconds_count 1",
        r#"witness_questions_total{outcome="answered"} "#,
        concat!(r#"build_info{version=""#, env!("CARGO_PKG_VERSION"), r#""} 1"#),
    ] {
        assert!(metrics.contains(&format!("\nroomstate_{line}")), "{line} is not in {metrics}");
    }
}
