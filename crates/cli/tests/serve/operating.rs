//! Starting, stopping, and who may use the local API.

use std::fs;
use std::sync::Barrier;

use roomstate_event::RoomVersion;
use roomstate_testkit::hostile;
use serde_json::json;

use crate::harness::{Node, eventually, room_path};

#[test]
fn a_token_that_no_header_can_carry_is_refused_at_the_start() {
    let check = |token: &str| {
        let (name, api_token) = ("a.example".into(), Some(token.into()));
        roomstate_node::Settings { name, api_token, ..Default::default() }.check()
    };
    for token in ["grüße", "a\nb", "a ", " a", "a\u{7f}"] {
        assert!(check(token).is_err_and(|it| it.to_string().contains("api_token")), "{token:?}");
    }
    check("a long random string+/=").unwrap();
}

#[cfg(target_os = "linux")]
#[test]
fn the_metrics_say_how_full_the_disk_is() {
    let text = String::from_utf8(Node::new().started().get("/metrics").bytes).unwrap();
    let [free, size] = ["roomstate_disk_free_bytes ", "roomstate_disk_size_bytes "].map(|name| {
        text.lines().find_map(|it| it.strip_prefix(name)?.parse::<u64>().ok()).unwrap()
    });
    assert!(0 < free && free < size, "{free} of {size}");
}

#[test]
fn the_api_needs_a_token_off_loopback_and_checks_it_anywhere() {
    let mut open = Node::new();
    open.api = open.api.replace("127.0.0.1", "0.0.0.0");
    let output = open.command().output().unwrap();
    assert_eq!(output.status.code(), Some(2));
    assert!(String::from_utf8_lossy(&output.stderr).contains("api_token"));

    let mut node = Node::new();
    node.prelude = "export ROOMSTATE_API_TOKEN=12345";
    node.start();
    let ask = |token| node.try_request("GET", "/metrics", &[("authorization", token)], "").unwrap();
    assert_eq!(ask("Bearer 12345").status, 200);
    ask("Bearer 1234").assert_error(401, "M_UNKNOWN_TOKEN");
    node.post("/_roomstate/v1/events", "").assert_error(401, "M_MISSING_TOKEN");
    node.get("/_roomstate/v1/backup").assert_error(401, "M_MISSING_TOKEN");
    assert!(!String::from_utf8_lossy(&node.get("/").bytes).contains(&node.name));
    assert_eq!(node.get("/ready").status, 200);
}

#[test]
fn bad_requests_get_matrix_errors() {
    let node = Node::new().started();
    node.get("/nothing").assert_error(404, "M_UNRECOGNIZED");
    node.get("/_roomstate/v1/events").assert_error(405, "M_UNRECOGNIZED");
    node.get(&room_path("%ff", "state")).assert_error(400, "M_INVALID_PARAM");
    node.get(&room_path("!no", "state/nonsense")).assert_error(404, "M_NOT_FOUND");
    let by_alias = node.post(&room_path("%23a:b", "join"), r#"{"user_id": null, "via": ["b"]}"#);
    by_alias.assert_error(400, "M_INVALID_PARAM");
    node.post("/_roomstate/v1/rooms", "{").assert_error(400, "M_BAD_JSON");
    assert!(node.get("/openapi.json").json["paths"]["/_roomstate/v1/events"]["post"].is_object());
}

#[test]
fn without_a_token_no_other_web_page_can_use_the_api() {
    let node = Node::new().started();
    let ask = |headers: &[_]| node.try_request("GET", "/_roomstate/v1/rooms", headers, "").unwrap();
    let own = format!("http://{}", node.api);
    assert_eq!(ask(&[("origin", &own), ("sec-fetch-site", "same-origin")]).status, 200);
    assert_eq!(ask(&[("host", "localhost:1"), ("sec-fetch-site", "none")]).status, 200);
    for header in [
        ("origin", "https://elsewhere.example"),
        ("origin", "http://127.0.0.1:1"),
        ("origin", "null"),
        ("sec-fetch-site", "cross-site"),
        ("host", "rebound.example:8008"),
        ("host", "127.0.0.1.rebound.example"),
    ] {
        ask(&[header]).assert_error(403, "M_FORBIDDEN");
    }
}

#[test]
fn a_folder_has_one_server_and_a_new_key_has_a_new_id() {
    let mut node = Node::new().started();
    let intruder = Node::new();
    std::os::unix::fs::symlink(node.path("data"), intruder.path("data")).unwrap();
    let output = intruder.command().output().unwrap();
    assert!(String::from_utf8_lossy(&output.stderr).contains("another process"));

    let key_id = |node: &Node| {
        let text = fs::read_to_string(node.path("data/signing.key")).unwrap();
        text.split(' ').nth(1).unwrap().to_owned()
    };
    let first = key_id(&node);
    node.signal("TERM");
    assert!(node.exit_status().success());
    node.start();
    assert_eq!(key_id(&node), first);
    node.kill();
    fs::remove_dir_all(node.path("data")).unwrap();
    node.start();
    assert_ne!(key_id(&node), first);
}

#[test]
fn overload_refuses_with_a_hint_and_loses_nothing() {
    let rooms: Vec<_> = (0..16).map(|seed| hostile::room(seed, RoomVersion::V12)).collect();
    let node =
        Node::new().with_keys(&rooms[0].keys).with("--set", "limits.intake_events=1").started();
    let start = Barrier::new(rooms.len());
    let send = |room: &hostile::HostileRoom| {
        start.wait();
        let mut refusals = 0;
        for batch in room.pdus.chunks(20) {
            while let Some(reply) =
                Some(node.try_save(batch).unwrap()).filter(|it| it.status != 200)
            {
                reply.assert_error(429, "M_LIMIT_EXCEEDED");
                refusals += 1;
            }
        }
        refusals
    };
    let refusals: u32 = std::thread::scope(|scope| {
        let senders: Vec<_> = rooms.iter().map(|room| scope.spawn(|| send(room))).collect();
        senders.into_iter().map(|sender| sender.join().unwrap()).sum()
    });
    assert!(refusals > 0);
    rooms.iter().for_each(|room| node.assert_resolves(&room.pdus));
    assert_eq!(node.get("/_roomstate/v1/rooms").json["rooms"][15]["waiting"], json!(0));
}

#[test]
fn a_server_that_lost_its_key_with_its_data_waits_for_a_notary() {
    let (node, peer) = (Node::new(), Node::new());
    let node = node.with("--set", "federation.borrow_keys=false");
    let mut node = node.with("--replica", &peer.name).started();
    let peer = peer.with("--replica", &node.name).started();
    eventually(|| node.get("/ready").status == 200);
    let current = room_path(
        &node.create_room(json!({"creator": node.user("alice"), "notaries": []})),
        "state",
    );
    let before = node.get(&current).json["state_hash"].clone();

    node.kill();
    fs::remove_dir_all(node.path("data")).unwrap();
    // At the second start, the replica's copy of the old key is on this disk already.
    for _ in 0..2 {
        fs::remove_file(node.path("log")).unwrap();
        node.start();
        eventually(|| {
            fs::read_to_string(node.path("log")).unwrap().contains("a key that we cannot get")
        });
        node.get(&current).assert_error(503, "M_UNKNOWN");
        node.kill();
    }

    let node = node.with("--notary", &peer.name).started();
    eventually(|| node.get("/ready").status == 200);
    assert_eq!(node.get(&current).json["state_hash"], before);
}
