//! Rooms that live on a server which speaks only Matrix, played by the test. `roomstate-lab
//! interop` has the real one, which cannot be made to withhold or to lie.

use std::collections::HashSet;
use std::sync::{Arc, Mutex};

use axum::extract::{Query, State};
use axum::routing::{get, put};
use axum::{Json, Router};
use roomstate_event::{EventId, Pdu, RoomVersion, SigningKey, Template};
use roomstate_federation::{MatrixError, Signed};
use serde_json::{Value, json};

use crate::harness::{Node, eventually, free_address, room_path};
use crate::joining::last_status;
use crate::strangers::Stranger;

/// A room whose history is one line.
#[derive(Default)]
struct Line {
    events: Vec<Pdu>,
    withheld: HashSet<EventId>,
    /// The events that its history visibility hides, which come whole only in a state.
    hidden: HashSet<EventId>,
    refuses_states: bool,
    tells_the_true_state: bool,
    /// The events that it was sent in transactions.
    received: Vec<Value>,
    refuses_transactions: bool,
    /// A further field of its answer to `send_join`, as text. A handler that is busy for long answers no pings.
    receipt: Option<String>,
    /// Whether a page begins below the event that is named, which then comes by its ID, as with Conduit.
    omits_seeds: bool,
    /// If there is one, a request for a larger page is never answered.
    largest_page: Option<usize>,
    pages_given: usize,
}

type Shared = Arc<Mutex<Line>>;

struct Homeserver {
    stranger: Stranger,
    line: Shared,
    room_id: String,
}

fn value(event: &Pdu) -> Value {
    serde_json::from_str(&event.to_json()).unwrap()
}

impl Line {
    /// The next event. Its auth events are the creator's join, and for a join the join rules.
    fn template(
        &self,
        sender: &str,
        event_type: &str,
        key: Option<&str>,
        content: Value,
    ) -> Template {
        let cited = self.events.get(if event_type == "m.room.member" { 2 } else { 1 });
        Template {
            room_id: self.events.first().map(Pdu::room_id).unwrap_or_default().into(),
            sender: sender.into(),
            event_type: event_type.into(),
            state_key: key.map(Into::into),
            content: content.to_string(),
            prev_events: Vec::from_iter(self.events.last().map(Pdu::id)),
            auth_events: Vec::from_iter(cited.map(Pdu::id)),
            depth: self.events.len() as u64 + 1,
            origin_server_ts: 1,
        }
    }
}

async fn make_join(
    State(line): State<Shared>,
    path: axum::extract::Path<(String, String)>,
) -> Json<Value> {
    let (user, join) = (&path.1, json!({"membership": "join"}));
    let template = line.lock().unwrap().template(user, "m.room.member", Some(user), join);
    Json(json!({"room_version": "12", "event": value(&template.build(RoomVersion::V12).unwrap())}))
}

/// It takes any join, and by default claims a state of just the create event.
async fn send_join(State(line): State<Shared>, body: axum::body::Bytes) -> String {
    let Line { events, tells_the_true_state, receipt, .. } = &mut *line.lock().unwrap();
    let entries = if *tells_the_true_state { events.len() } else { 1 };
    let state = Vec::from_iter(events[..entries].iter().map(value));
    events.push(Pdu::parse(&body, RoomVersion::V12).unwrap());
    let rest = receipt.as_deref().unwrap_or(r#""auth_chain":[]"#);
    format!(r#"{{"state":{},{rest}}}"#, json!(state))
}

async fn backfill(State(line): State<Shared>, query: Query<Vec<(String, String)>>) -> Json<Value> {
    let limit: usize = query.iter().find(|it| it.0 == "limit").unwrap().1.parse().unwrap();
    if line.lock().unwrap().largest_page.is_some_and(|it| it < limit) {
        std::future::pending::<()>().await;
    }
    let mut line = line.lock().unwrap();
    line.pages_given += 1;
    let is_asked = |event: &&Pdu| query.iter().any(|(_, id)| *id == event.id().to_string());
    let page = line.events.iter().rev().skip_while(|event| !is_asked(event));
    let page = page.skip(line.omits_seeds.into()).take(limit);
    let page = page.filter(|event| !line.withheld.contains(&event.id()));
    let copy =
        |it: &Pdu| if line.hidden.contains(&it.id()) { value(&it.redacted()) } else { value(it) };
    Json(json!({"pdus": Vec::from_iter(page.map(copy))}))
}

async fn event(
    State(line): State<Shared>,
    id: axum::extract::Path<EventId>,
) -> Result<Json<Value>, MatrixError> {
    let line = line.lock().unwrap();
    let event = line.events.iter().find(|it| line.omits_seeds && it.id() == *id);
    event.map(|it| Json(json!({"pdus": [value(it)]}))).ok_or_else(MatrixError::unrecognized)
}

async fn state(
    State(line): State<Shared>,
    query: Query<Vec<(String, String)>>,
) -> Result<Json<Value>, MatrixError> {
    let line = line.lock().unwrap();
    // At the newest event it gives all, so that a test need not add a child.
    let newest = line.events.last().map(Pdu::id);
    let is_cut = |it: &Pdu| query[0].1 == it.id().to_string() && newest != Some(it.id());
    let before = line.events.iter().take_while(|it| !is_cut(it));
    let answer = json!({"pdus": Vec::from_iter(before.map(value)), "auth_chain": []});
    if line.refuses_states { Err(MatrixError::unrecognized()) } else { Ok(Json(answer)) }
}

impl Homeserver {
    fn new(join_rule: &str) -> Self {
        let mut this = Self::without_room();
        let create = this.add("m.room.create", Some(""), json!({"room_version": "12"}));
        this.add("m.room.member", Some(&this.creator()), json!({"membership": "join"}));
        this.add("m.room.join_rules", Some(""), json!({"join_rule": join_rule}));
        this.room_id = create.room_id().into();
        this
    }

    fn without_room() -> Self {
        let line = Shared::default();
        let inbox = line.clone();
        let receive = async move |request: Signed| {
            let pdus = request.json::<Value>().unwrap()["pdus"].take();
            let mut inbox = inbox.lock().unwrap();
            if inbox.refuses_transactions {
                return Err(MatrixError::internal("not now"));
            }
            inbox.received.extend(pdus.as_array().unwrap().iter().cloned());
            Ok(Json(json!({"pdus": {"$taken": {}}})))
        };
        let routes = Router::new()
            .route("/_matrix/federation/v1/make_join/{room}/{user}", get(make_join))
            .route("/_matrix/federation/v2/send_join/{room}/{id}", put(send_join))
            .route("/_matrix/federation/v1/backfill/{room}", get(backfill))
            .route("/_matrix/federation/v1/event/{id}", get(event))
            .route("/_matrix/federation/v1/state/{room}", get(state))
            .with_state(line.clone())
            .route("/_matrix/federation/v1/send/{id}", put(receive))
            .fallback(async || MatrixError::unrecognized());
        Self { stranger: Stranger::serving(routes), line, room_id: String::new() }
    }

    fn creator(&self) -> String {
        format!("@sam:{}", self.stranger.name)
    }

    fn key(&self) -> &SigningKey {
        self.stranger.client.signing_key()
    }

    fn add(&self, event_type: &str, state_key: Option<&str>, content: Value) -> Pdu {
        let mut line = self.line.lock().unwrap();
        let template = line.template(&self.creator(), event_type, state_key, content);
        let event = template.build(RoomVersion::V12).unwrap().sign(self.key());
        line.events.push(event.clone());
        event
    }

    fn add_topics(&self, count: usize, bytes: usize) -> Vec<Pdu> {
        let topic = json!({"topic": "x".repeat(bytes)});
        (0..count).map(|_| self.add("m.room.topic", Some(""), topic.clone())).collect()
    }

    fn events(&self) -> Vec<Pdu> {
        self.line.lock().unwrap().events.clone()
    }

    fn join(&self, node: &Node, until: &str) -> crate::harness::Reply {
        node.in_room(&self.room_id, "join", json!({"via": [self.stranger.name], "until": until}))
    }
}

#[test]
fn a_join_is_unverified_until_all_its_history_has_come_also_across_a_restart() {
    let (home, mut node) = (Homeserver::new("public"), Node::new().started());
    let withheld = home.add_topics(250, 1)[120].id();
    home.line.lock().unwrap().withheld.insert(withheld);
    assert_eq!(last_status(&home.join(&node, "unverified"))["stage"], "unverified");
    let status = |node: &Node| node.get(&room_path(&home.room_id, "join")).json;
    // The auth events lie behind the gap too, and this server gives no event by its ID.
    let mut missing = [withheld, home.events()[1].id(), home.events()[2].id()];
    missing.sort_unstable();
    for _ in 0..2 {
        eventually(|| status(&node)["missing"] == json!(missing));
        let status = status(&node);
        let claims = json!([status["stage"], status["basis"], status["state_hash"]]);
        assert_eq!(claims, json!(["unverified", "none", null]));
        assert_eq!(node.state_at(home.events().last().unwrap()).status, 409);
        node.get(&room_path(&home.room_id, "state")).assert_error(503, "M_UNKNOWN");
        node.kill();
        node.start();
    }
    home.line.lock().unwrap().withheld.clear();
    let done = last_status(&home.join(&node, "verified"));
    assert_eq!(
        json!([done["stage"], done["basis"], done["entries"]]),
        json!(["resident", "recomputed", 4])
    );
    assert_eq!(done["state_hash"], node.state_at(home.events().last().unwrap()).json["state_hash"]);
    node.assert_resolves(&home.events());
}

#[test]
fn a_join_that_the_contact_has_left_waiting_in_the_history_is_judged_again() {
    for (is_removed, is_posted) in [(true, false), (false, false), (true, true)] {
        let (home, mut node) = (Homeserver::new("public"), Node::new().started());
        let (user, joined) =
            (format!("@second:{}", home.stranger.name), json!({"membership": "join"}));
        let parent = home.add("m.room.message", None, json!({}));
        let hidden = {
            let line = &mut home.line.lock().unwrap();
            let template = line.template(&user, "m.room.member", Some(&user), joined);
            let hidden = template.build(RoomVersion::V12).unwrap().sign(home.key());
            line.events.push(hidden.clone());
            hidden
        };
        let child = home.add("m.room.message", None, json!({}));
        home.line.lock().unwrap().events.truncate(3);
        let withheld = home.add_topics(2, 1)[0].id();
        home.line.lock().unwrap().withheld.insert(withheld);
        home.line.lock().unwrap().events.insert(3, hidden.clone());
        assert_eq!(last_status(&home.join(&node, "unverified"))["stage"], "unverified");
        node.save(&[child]);
        eventually(|| node.state_at(&hidden).status == 409);
        is_posted.then(|| node.save(std::slice::from_ref(&hidden)));
        node.kill();
        node.start();
        home.line.lock().unwrap().withheld.clear();
        assert_eq!(last_status(&home.join(&node, "resident"))["stage"], "resident");

        let set_later = |event_type, key: &str, content| {
            let mut line = home.line.lock().unwrap();
            let template = line.template(&home.creator(), event_type, Some(key), content);
            let template = Template {
                auth_events: vec![line.events[1].id()],
                origin_server_ts: 2,
                ..template
            };
            line.events.push(template.build(RoomVersion::V12).unwrap().sign(home.key()));
        };
        set_later("m.room.join_rules", "", json!({"join_rule": "invite"}));
        is_removed
            .then(|| set_later("m.room.member", &home.creator(), json!({"membership": "leave"})));
        node.save(&home.events()[7..]);
        node.kill();
        node.start();
        node.wait_until_ready();
        node.save(&[parent]);
        eventually(|| node.state_at(&hidden).status != 409);
        assert_eq!(node.state_at(&hidden).status == 200, is_posted || !is_removed);
    }
}

#[test]
fn events_that_a_matrix_server_has_not_taken_are_sent_in_order_after_a_restart() {
    let (home, mut node) = (Homeserver::new("public"), Node::new().started());
    let user = last_status(&home.join(&node, "resident"))["user"].take();
    home.line.lock().unwrap().refuses_transactions = true;
    let message = json!({"sender": user, "type": "m.room.message", "content": {}});
    let send = |_| node.in_room(&home.room_id, "send", message.clone()).json["event"].take();
    let sent: Vec<_> = (0..60).map(send).collect();
    node.kill();
    home.line.lock().unwrap().refuses_transactions = false;
    node.start();
    eventually(|| home.line.lock().unwrap().received.len() >= sent.len());
    assert_eq!(home.line.lock().unwrap().received, sent);
}

#[test]
fn a_join_that_the_rules_reject_fails_although_the_server_took_it() {
    let (home, node) = (Homeserver::new("invite"), Node::new().started());
    home.join(&node, "resident");
    let status = node.get(&room_path(&home.room_id, "join")).json;
    assert_eq!(json!([status["stage"], status["status"]]), json!(["unverified", "rejected"]));
    assert!(status["error"].is_string());
}

#[test]
fn a_witness_joins_by_itself_and_then_shows_up_the_false_state_of_a_matrix_server() {
    let home = Homeserver::new("public");
    let auto_join = format!("auto_join={}?via={}", home.room_id, home.stranger.name);
    let witness = Node::new().with("--set", &auto_join).started();
    eventually(|| witness.get(&room_path(&home.room_id, "join")).json["stage"] == "resident");
    let node = Node::new().with("--set", &format!("witnesses.servers={}", witness.name)).started();
    let refusal = home.join(&node, "unverified").json;
    let error = refusal["error"].as_str().unwrap_or_default();
    assert!(error.contains("not the one that is proven"), "{refusal}");
}

#[test]
fn a_proven_join_makes_a_resident_if_nobody_could_feed_it_and_otherwise_a_member() {
    let (home, witness) = (Homeserver::new("public"), Node::new().started());
    home.line.lock().unwrap().tells_the_true_state = true;
    last_status(&home.join(&witness, "resident"));
    let mut running = Vec::new();
    for can_be_fed in [false, true] {
        let node = Node::new().with("--witness", &witness.name).started();
        let before = home.events().len();
        let status = std::thread::scope(|scope| {
            scope.spawn(|| {
                eventually(|| home.events().len() > before);
                witness.save(&home.events()[before..]);
            });
            last_status(&home.join(&node, "verified"))
        });
        assert_eq!(status["basis"], "witnesses");
        assert_eq!(status["advice"].is_null(), can_be_fed);
        let news = home.add_topics(1, 1);
        witness.save(&news);
        let present = || node.get(&room_path(&home.room_id, "state")).json;
        eventually(|| present()["heads"] == json!([news[0].id()]));
        eventually(|| present()["member"].is_object() == can_be_fed);
        if !can_be_fed {
            let place = json!({"join": home.events()[1].id()});
            let path = roomstate_node::room_path(&home.room_id, "place");
            let ask =
                || home.stranger.ask(home.stranger.client.post(&witness.name, &path).json(&place));
            eventually(|| ask().is_ok_and(|it| it.to_string().contains(&node.name)));
        }
        running.push(node);
    }
}

#[test]
fn a_needed_witness_takes_the_join_if_it_cannot_prove_one_through_the_first_contact() {
    let (home, witness) = (Homeserver::new("public"), Node::new().started());
    last_status(&home.join(&witness, "resident"));
    let secret = home.add_topics(1, 1)[0].id();
    home.line.lock().unwrap().withheld.insert(secret);
    let (node, before) = (Node::new().with("--witness", &witness.name).started(), home.events());
    let request = json!({"via": [home.stranger.name, witness.name], "until": "verified"});
    let status = last_status(&node.in_room(&home.room_id, "join", request));
    assert_eq!(json!([status["sender"], status["basis"]]), json!([witness.name, "history"]));
    assert_eq!(home.events().len(), before.len());
}

#[test]
fn plain_joins_can_be_turned_off() {
    let home = Homeserver::new("public");
    let node = Node::new().with("--set", "federation.plain_joins=false").started();
    let before = home.events().len();
    assert_eq!(home.join(&node, "unverified").json["errcode"], "M_UNRECOGNIZED");
    assert_eq!(home.events().len(), before);
}

#[test]
fn a_gap_is_filled_that_is_longer_than_what_may_wait() {
    fill_a_long_gap(&Homeserver::new("public"));
}

#[test]
fn pages_that_begin_below_the_named_events_fill_a_long_gap_and_are_fetched_once_for_a_join() {
    let home = Homeserver::new("public");
    home.line.lock().unwrap().omits_seeds = true;
    fill_a_long_gap(&home);
    let (home, node) = (Homeserver::new("public"), Node::new().started());
    home.add_topics(2000, 1);
    home.line.lock().unwrap().omits_seeds = true;
    assert_eq!(last_status(&home.join(&node, "resident"))["stage"], "resident");
    let pages = home.line.lock().unwrap().pages_given;
    assert!(pages < 30, "{pages} pages for 20 pages of history");
}

#[test]
fn a_page_that_never_comes_is_asked_for_in_smaller_ones() {
    let (home, node) = (Homeserver::new("public"), Node::new().started());
    home.add_topics(20, 1);
    home.line.lock().unwrap().largest_page = Some(60);
    assert_eq!(last_status(&home.join(&node, "unverified"))["stage"], "unverified");
    std::thread::sleep(roomstate_protocol::Timers::DEFAULT.matrix.slowest_answer);
    eventually(|| node.get(&room_path(&home.room_id, "join")).json["stage"] == "resident");
}

#[test]
fn the_history_comes_from_the_one_of_300_servers_that_has_it_also_after_a_restart() {
    let gone = Vec::from_iter((1..300).map(|_| free_address()));
    let (home, archive) = (Homeserver::new("public"), Homeserver::without_room());
    let mut node = Node::new().with("--set", "limits.stranger_waiting_mib=1").started();
    home.add_topics(300, 8 << 10);
    let servers = Vec::from_iter(gone.into_iter().chain([archive.stranger.name.clone()]));
    let old = home.events();
    home.line.lock().unwrap().withheld.extend(old.iter().map(Pdu::id));
    home.line.lock().unwrap().receipt = Some(format!(r#""servers_in_room":{}"#, json!(servers)));
    assert_eq!(last_status(&home.join(&node, "unverified"))["stage"], "unverified");
    let status = |node: &Node| node.get(&room_path(&home.room_id, "join")).json;
    eventually(|| status(&node)["advice"].as_str().is_some_and(|it| it.contains("assume.from")));
    node.kill();
    archive.line.lock().unwrap().events = old;
    node.start();
    eventually(|| status(&node)["stage"] == "resident");
    assert!(status(&node)["advice"].is_null());
}

#[test]
fn an_answer_to_send_join_is_read_however_much_else_it_has() {
    let (home, node) = (Homeserver::new("public"), Node::new().started());
    let chain = vec![json!({"content": "x".repeat(62_000)}).to_string(); 1100].join(",");
    home.line.lock().unwrap().receipt = Some(format!(r#""auth_chain":[{chain}]"#));
    assert_eq!(last_status(&home.join(&node, "resident"))["stage"], "resident");
}

fn fill_a_long_gap(home: &Homeserver) {
    let node = Node::new().with("--set", "limits.stranger_waiting_mib=1").started();
    last_status(&home.join(&node, "resident"));
    let newest = home.add_topics(450, 8 << 10).pop().unwrap();
    let transaction = home.stranger.client.put(&node.name, "/_matrix/federation/v1/send/1");
    home.stranger.ask(transaction.json(&json!({"pdus": [value(&newest)]}))).unwrap();
    eventually(|| node.state_at(&newest).status == 200);
}

#[test]
fn signatures_that_anybody_can_add_do_not_hide_the_good_one_and_are_not_kept() {
    let (home, node) = (Homeserver::new("public"), Node::new().started());
    for event in &mut home.line.lock().unwrap().events {
        for key_id in ["1", "2", "3", "4", "5"] {
            *event = event.sign(&SigningKey::from_seed(&home.stranger.name, key_id, [0; 32]));
        }
    }
    assert_eq!(last_status(&home.join(&node, "resident"))["stage"], "resident");
    let path = format!("/_matrix/federation/v1/event/{}", home.events()[2].id());
    let copies = home.stranger.ask(home.stranger.client.get(&node.name, path)).unwrap();
    assert_eq!(copies["pdus"][0]["signatures"][&home.stranger.name].as_object().unwrap().len(), 1);
}

#[test]
fn a_join_that_its_contact_keeps_unverified_can_be_made_again_through_another() {
    let (home, resident, mut node) =
        (Homeserver::new("public"), Node::new().started(), Node::new().started());
    last_status(&home.join(&resident, "resident"));
    let withheld = home.add_topics(1, 1)[0].id();
    home.line.lock().unwrap().withheld.insert(withheld);
    let stuck = last_status(&home.join(&node, "unverified"));
    let status = |node: &Node| node.get(&room_path(&home.room_id, "join")).json;
    eventually(|| status(&node)["missing"] == json!([withheld]));

    let through = |node: &Node, contact: &Node| {
        node.in_room(&home.room_id, "join", json!({"via": [contact.name], "until": "unverified"}))
    };
    through(&node, &Node::new().started()).assert_error(404, "M_NOT_FOUND");
    assert_eq!(status(&node)["event_id"], stuck["event_id"]);
    let again = last_status(&through(&node, &resident));
    assert_eq!(json!([again["stage"], again["sender"]]), json!(["verified", resident.name]));
    node.kill();
    node.start();
    let request = json!({"via": [resident.name], "until": "resident"});
    let done = last_status(&node.in_room(&home.room_id, "join", request));
    assert_eq!(json!([done["stage"], done["event_id"]]), json!(["resident", again["event_id"]]));
}

fn name_of(node: &Node, home: &Homeserver) -> Value {
    node.get(&room_path(&home.room_id, "entry?type=m.room.name")).json["event"]["content"].take()
}

#[test]
fn a_join_is_unverified_until_the_state_that_a_backfill_redacts_has_its_content() {
    let (home, node) = (Homeserver::new("public"), Node::new().started());
    let name = home.add("m.room.name", Some(""), json!({"name": "Lounge"}));
    home.line.lock().unwrap().hidden.insert(name.id());
    home.line.lock().unwrap().refuses_states = true;
    assert_eq!(last_status(&home.join(&node, "unverified"))["stage"], "unverified");
    eventually(|| node.state_at(home.events().last().unwrap()).status == 200);
    assert_eq!(node.get(&room_path(&home.room_id, "join")).json["stage"], "unverified");
    home.line.lock().unwrap().refuses_states = false;
    assert_eq!(last_status(&home.join(&node, "resident"))["stage"], "resident");
    assert_eq!(name_of(&node, &home), json!({"name": "Lounge"}));
}

#[test]
fn a_room_that_has_blank_state_from_an_earlier_run_gets_its_content() {
    let (home, mut node) = (Homeserver::new("public"), Node::new().started());
    last_status(&home.join(&node, "resident"));
    let name = home.add("m.room.name", Some(""), json!({"name": "Lounge"}));
    home.line.lock().unwrap().hidden.insert(name.id());
    node.save(&[name.redacted()]);
    node.kill();
    node.start();
    eventually(|| name_of(&node, &home) == json!({"name": "Lounge"}));
}

/// Invites that count only whole, and that the homeserver gives so only in a state.
fn add_hidden_invites(home: &Homeserver) {
    for guest in ["gil", "hal", "ida"] {
        let (guest, mut line) =
            (format!("@{guest}:{}", home.stranger.name), home.line.lock().unwrap());
        let content = json!({"membership": "invite", "reason": "Come"});
        let template = line.template(&home.creator(), "m.room.member", Some(&guest), content);
        let template = Template { auth_events: vec![line.events[1].id()], ..template };
        let invite = template.build(RoomVersion::V12).unwrap().sign(home.key());
        line.hidden.insert(invite.id());
        line.events.push(invite);
    }
}

#[test]
fn an_invite_that_a_backfill_redacts_does_not_stop_a_resident() {
    let (home, node) = (Homeserver::new("public"), Node::new().started());
    last_status(&home.join(&node, "resident"));
    add_hidden_invites(&home);
    let newest = home.add_topics(2, 1).pop().unwrap();
    let transaction = home.stranger.client.put(&node.name, "/_matrix/federation/v1/send/1");
    home.stranger.ask(transaction.json(&json!({"pdus": [value(&newest)]}))).unwrap();
    eventually(|| node.state_at(&newest).status == 200);
}

#[test]
fn an_invite_that_a_backfill_redacts_does_not_stop_a_return() {
    let (home, node) = (Homeserver::new("public"), Node::new().started());
    let user = last_status(&home.join(&node, "resident"))["user"].take();
    let leave = json!({"user_id": user, "membership": "leave"});
    assert_eq!(node.in_room(&home.room_id, "membership", leave).status, 200);
    add_hidden_invites(&home);
    let before = home.events().len();
    let join = json!({"user_id": user, "membership": "join", "via": [home.stranger.name]});
    assert_eq!(node.in_room(&home.room_id, "membership", join).status, 200);
    eventually(|| node.state_at(&home.events()[before]).status == 200);
}
