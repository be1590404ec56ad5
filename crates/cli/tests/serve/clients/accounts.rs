//! Registering, logging in and out, and what becomes of accounts when a disk is lost.

use std::fs;

use roomstate_federation::escape;
use serde_json::json;

use super::{PASSWORD, Person, TOKEN, ok, server, with_clients};
use crate::catching_up::{accept_loss, wipe, with_key_outside};
use crate::harness::{Node, eventually};

#[test]
fn an_account_needs_the_token_and_a_session_ends_with_its_logout() {
    let mut node = server();
    let nobody = Person::at(&node);
    assert_eq!(nobody.try_register("ada", "a guess").status, 401);
    nobody.try_log_in("ada", PASSWORD).assert_error(403, "M_FORBIDDEN");
    nobody.try_register("a da", TOKEN).assert_error(400, "M_INVALID_USERNAME");
    let [first, second, third] =
        [Person::register, Person::log_in, Person::log_in].map(|it| it(&node, "ada"));
    nobody.try_register("Ada", TOKEN).assert_error(400, "M_USER_IN_USE");
    nobody.try_log_in("ada", "another").assert_error(403, "M_FORBIDDEN");
    nobody.get("/account/whoami").assert_error(401, "M_MISSING_TOKEN");

    ok(first.post("/logout", json!({})));
    node.kill();
    for file in ["data/server.db", "data/server.db-wal", "log"] {
        let stored =
            String::from_utf8_lossy(&fs::read(node.path(file)).unwrap_or_default()).into_owned();
        assert!(
            !stored.contains(PASSWORD) && !stored.contains(second.token.split_once('.').unwrap().1)
        );
    }
    node.start();
    first.get("/account/whoami").assert_error(401, "M_UNKNOWN_TOKEN");
    assert_eq!(ok(second.get("/account/whoami"))["user_id"], node.user("ada"));
    ok(second.post("/logout/all", json!({})));
    third.get("/sync").assert_error(401, "M_UNKNOWN_TOKEN");
}

#[test]
fn showing_the_token_once_makes_one_account() {
    let node = server();
    let stage = |name, auth| {
        Person::at(&node)
            .post("/register", json!({"username": name, "password": PASSWORD, "auth": auth}))
    };
    stage("ada", json!({"type": "m.login.registration_token", "token": TOKEN, "session": "one"}));
    let statuses = ["ada", "bob"]
        .map(|name| stage(name, json!({"type": "m.login.dummy", "session": "one"})).status);
    assert_eq!(statuses, [200, 401]);
}

#[test]
fn without_a_token_nobody_registers() {
    let mut node = with_clients(Node::new());
    node.arguments.truncate(node.arguments.len() - 2);
    node.start();
    Person::at(&node).try_register("ada", "").assert_error(403, "M_FORBIDDEN");
}

#[test]
fn guesses_logins_and_sends_are_limited() {
    let node = with_clients(Node::new()).with("--set", "client.sends_per_second=1").started();
    let [ada, bob] = ["ada", "bob"].map(|name| Person::register(&node, name));
    let room_id = ada.create(json!({}));
    let refusal =
        (0..10_000).map(|it| ada.try_say(&room_id, &it.to_string())).find(|it| it.status != 200);
    refusal.unwrap().assert_error(429, "M_LIMIT_EXCEEDED");
    bob.create(json!({}));

    let refusal = (0..100).map(|_| bob.try_log_in("ada", "a guess")).find(|it| it.status != 403);
    assert_eq!(refusal.unwrap().json["error"], "too many wrong guesses");
    let refusal = (0..100).map(|_| bob.try_register("eve", "a guess")).find(|it| it.status != 401);
    assert_eq!(refusal.unwrap().json["error"], "too many wrong guesses");
    let refusal = (0..10_000)
        .map(|_| bob.get("/register/available?username=eve"))
        .find(|it| it.status != 200);
    assert_eq!(refusal.unwrap().json["error"], "too many logins from your address");
}

#[test]
fn a_name_that_has_been_in_a_room_is_given_to_nobody() {
    let node = server();
    let room_id = node.create_room(json!({"creator": node.user("bot"), "join_rule": "invite"}));
    let invite =
        json!({"sender": node.user("bot"), "user_id": node.user("ada"), "membership": "invite"});
    ok(node.in_room(&room_id, "membership", invite));
    for name in ["bot", "roomstate"] {
        Person::at(&node).try_register(name, TOKEN).assert_error(400, "M_USER_IN_USE");
    }
    Person::register(&node, "ada").join(&room_id);
    ok(node.try_request("DELETE", &format!("/_roomstate/v1/rooms/{room_id}"), &[], "").unwrap());
    Person::at(&node).try_register("bot", TOKEN).assert_error(400, "M_USER_IN_USE");
}

#[test]
fn a_room_that_is_catching_up_keeps_its_names_and_is_left_out_of_no_list() {
    let (mut node, other) = (server(), Node::new().started());
    let room_id = other.create_room(json!({"creator": other.user("ada")}));
    let join = json!({"user": node.user("bot"), "via": [other.name], "until": "resident"});
    ok(node.in_room(&room_id, "join?stream=false", join));
    other.signal("STOP");
    node.kill();
    node.launch();
    let list = node.get(&format!("/_roomstate/v1/users/{}/rooms", escape(&node.user("bot"))));
    assert!(list.status == 503 || list.json["rooms"][0]["room_id"] == room_id, "{}", list.json);
    Person::at(&node).try_register("bot", TOKEN).assert_error(400, "M_USER_IN_USE");
}

#[test]
fn accounts_aliases_and_logouts_come_back_from_a_replica() {
    let (node, replica) = (with_clients(with_key_outside(Node::new())), Node::new());
    let mut node = node.with("--replica", &replica.name).started();
    let mut replica = replica.with("--replica", &node.name).started();
    node.wait_until_ready();
    let (mut ada, gone) = (Person::register(&node, "ada"), Person::log_in(&node, "ada"));
    let room_id = ada.create(json!({"room_alias_name": "home"}));
    let sent = ada.say(&room_id, "before");
    ada.hear(&room_id, "before");
    ok(gone.post("/logout", json!({})));

    replica.kill();
    wipe(&mut node);
    node.launch();
    Person::at(&node).try_register("ada", TOKEN).assert_error(503, "M_UNKNOWN");
    ada.get("/sync").assert_error(503, "M_UNKNOWN");
    replica.start();
    node.wait_until_ready();
    Person::at(&node).try_register("ada", TOKEN).assert_error(400, "M_USER_IN_USE");
    gone.get("/sync").assert_error(401, "M_UNKNOWN_TOKEN");
    let alias = format!("/directory/room/{}", escape(&format!("#home:{}", node.name)));
    assert_eq!(ok(Person::log_in(&node, "ada").get(&alias))["room_id"], room_id);
    assert_eq!(ada.say(&room_id, "before"), sent);
    ada.say(&room_id, "after");
    assert!(ada.hear(&room_id, "after").was_limited);
}

#[test]
fn a_backup_has_the_accounts_revives_no_token_and_frees_no_name() {
    let mut node = with_clients(with_key_outside(Node::new())).started();
    let ada = Person::register(&node, "ada");
    let room_id = ada.create(json!({"room_alias_name": "home"}));
    let backup = node.get("/_roomstate/v1/backup").bytes;
    ok(ada.post("/logout", json!({})));
    Person::register(&node, "bob");

    wipe(&mut node);
    tar::Archive::new(&backup[..]).unpack(node.path("data")).unwrap();
    node.start();
    ada.get("/account/whoami").assert_error(503, "M_UNKNOWN");
    Person::at(&node).try_register("bob", TOKEN).assert_error(503, "M_UNKNOWN");
    accept_loss(&node);
    eventually(|| ada.get("/account/whoami").status != 503);
    ada.get("/account/whoami").assert_error(401, "M_UNKNOWN_TOKEN");
    Person::at(&node).try_register("bob", TOKEN).assert_error(403, "M_FORBIDDEN");
    node.kill();
    let node = node.with("--set", "client.registration_token=a new one").started();
    node.wait_until_ready();
    ok(Person::at(&node).try_register("bob", "a new one"));
    assert_eq!(
        Person::log_in(&node, "ada").join(&format!("#home:{}", node.name))["room_id"],
        room_id
    );
}

#[test]
fn a_lost_name_gets_its_rooms_only_with_the_token_that_gives_it_back() {
    let (mut node, other) = (with_clients(with_key_outside(Node::new())).started(), server());
    let backup = node.get("/_roomstate/v1/backup").bytes;
    let (ada, bob) = (Person::register(&node, "ada"), Person::register(&other, "bob"));
    let room_id = bob.create(json!({"invite": [ada.user]}));
    ada.join(&room_id);
    bob.say(&room_id, "private");

    wipe(&mut node);
    tar::Archive::new(&backup[..]).unpack(node.path("data")).unwrap();
    node.start();
    accept_loss(&node);
    node.kill();
    let node = node
        .with("--set", "client.registration_token=common")
        .with("--set", "client.returned_names=ada:hers");
    let node = node.started();
    node.wait_until_ready();
    let register = |name, token| Person::at(&node).try_register(name, token);
    let join = |who: &Person, room_id| {
        let path = format!("/join/{}?via={}", escape(room_id), escape(&other.name));
        who.post(&path, json!({})).status
    };
    let (thief, open) = (
        Person::at(&node).logged_in(register("ada", "common")),
        bob.create(json!({"preset": "public_chat"})),
    );
    assert_eq!(join(&thief, &open), 200);
    eventually(|| join(&thief, &room_id) == 403);
    thief.get("/sync").assert_error(403, "M_FORBIDDEN");
    thief.try_say(&room_id, "forged").assert_error(403, "M_FORBIDDEN");

    register("eve", "hers").assert_error(403, "M_FORBIDDEN");
    let mut ada = Person::at(&node).logged_in(register("ada", "hers"));
    ada.hear(&room_id, "private");
    thief.get("/sync").assert_error(401, "M_UNKNOWN_TOKEN");
    register("ada", "hers").assert_error(400, "M_USER_IN_USE");
}
