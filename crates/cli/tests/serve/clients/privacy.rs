//! Every route of the client API, as users who are not in a room use it.
//!
//! The routes come from the API's own table, so a new one fails here until it is listed.

use std::collections::BTreeSet;

use roomstate_federation::escape;
use serde_json::{Value, json};

use super::site::Site;
use super::{Person, V3, bodies, in_room, ok, server, text};
use crate::harness::{Node, room_path};

const SECRET: &str = "secret";

/// What an outsider gets.
#[derive(Clone, Copy, PartialEq)]
enum Outcome {
    /// Anything without a secret, even without a token.
    Public,
    /// Anything without a secret.
    Own,
    /// A former member may read. A stranger gets 403.
    Past,
    /// 403.
    Refusal,
}

/// The method, the path, the query and the body of each request. Logging out comes last.
fn requests(
    room_id: &str,
    victim: &str,
) -> Vec<(&'static str, String, &'static str, Value, Outcome)> {
    use Outcome::{Own, Past, Public, Refusal};
    let (none, target) = (Value::Null, json!({"user_id": victim}));
    let mut in_rooms = vec![
        ("GET", "messages", "?dir=b&limit=99", none.clone(), Past),
        (
            "GET",
            "messages",
            "?dir=f&limit=99&filter=%7B%22lazy_load_members%22:true%7D",
            none.clone(),
            Past,
        ),
        ("GET", "messages", "?dir=b&from={page}", none.clone(), Past),
        ("GET", "messages", "?dir=b&from={next_page}", none.clone(), Past),
        ("GET", "messages", "?dir=f&from={since}&limit=99", none.clone(), Past),
        ("GET", "messages", "?dir=f&to={page}&limit=99", none.clone(), Past),
        ("GET", "event/{event_id}", "", none.clone(), Past),
        ("GET", "state", "", none.clone(), Past),
        ("GET", "members", "?at={since}", none.clone(), Past),
        ("GET", "joined_members", "", none.clone(), Refusal),
        ("PUT", "send/{event_type}/{txn_id}", "", json!({}), Refusal),
        ("PUT", "redact/{event_id}/{txn_id}", "", json!({}), Past),
        ("POST", "join", "", json!({}), Refusal),
        ("POST", "leave", "", json!({}), Past),
    ];
    for path in ["state/{event_type}", "state/{event_type}/", "state/{event_type}/{state_key}"] {
        in_rooms
            .extend([("GET", path, "", none.clone(), Past), ("PUT", path, "", json!({}), Refusal)]);
    }
    in_rooms.extend(
        ["invite", "kick", "ban", "unban"].map(|path| ("POST", path, "", target.clone(), Refusal)),
    );
    let others = [
        ("GET", "/login", "", none.clone(), Public),
        ("POST", "/login", "", json!({}), Public),
        ("POST", "/register", "", json!({}), Public),
        ("GET", "/register/available", "?username=eve", none.clone(), Public),
        ("GET", "/profile/{user_id}", "", none.clone(), Public),
        ("GET", "/profile/{user_id}/displayname", "", none.clone(), Public),
        ("PUT", "/profile/{user_id}/displayname", "", json!({"displayname": "x"}), Refusal),
        ("GET", "/directory/room/{room_alias}", "", none.clone(), Public),
        ("PUT", "/directory/room/{room_alias}", "", json!({"room_id": room_id}), Refusal),
        ("DELETE", "/directory/room/{room_alias}", "", none.clone(), Refusal),
        ("POST", "/join/{room_id_or_alias}", "", json!({}), Refusal),
        ("POST", "/user/{user_id}/filter", "", json!({}), Refusal),
        ("GET", "/user/{user_id}/filter/{filter_id}", "", none.clone(), Refusal),
        (
            "GET",
            "/user/{user_id}/rooms/{room_id}/account_data/{event_type}",
            "",
            none.clone(),
            Refusal,
        ),
        (
            "GET",
            "/sync",
            "?filter=%7B%22room%22:%7B%22include_leave%22:true%7D%7D",
            none.clone(),
            Own,
        ),
        ("GET", "/sync", "?since={since}", none.clone(), Own),
        ("GET", "/sync", "?since={since}&full_state=true&use_state_after=true", none.clone(), Own),
        ("GET", "/sync", "?since=s1_0", none.clone(), Own),
        ("GET", "/joined_rooms", "", none.clone(), Own),
        ("GET", "/capabilities", "", none.clone(), Own),
        ("GET", "/pushrules/", "", none.clone(), Own),
        ("GET", "/account/whoami", "", none.clone(), Own),
        ("POST", "/createRoom", "", json!({}), Own),
        ("POST", "/logout", "", json!({}), Own),
        ("POST", "/logout/all", "", json!({}), Own),
    ];
    let in_rooms = in_rooms
        .into_iter()
        .map(|it| (it.0, format!("{V3}/rooms/{{room_id}}/{}", it.1), it.2, it.3, it.4));
    let others = others.into_iter().map(|it| (it.0, format!("{V3}{}", it.1), it.2, it.3, it.4));
    let versions = ("GET", "/_matrix/client/versions".into(), "", none, Public);
    [versions].into_iter().chain(in_rooms).chain(others).collect()
}

#[test]
fn no_route_shows_a_stranger_a_leaver_or_a_banned_user_anything_new_or_lets_them_act() {
    walk_all_routes(&Site::alone());
}

#[test]
fn nor_does_any_route_of_a_member() {
    walk_all_routes(&Site::with_member());
}

fn walk_all_routes(site: &Site) {
    let (node, ada) = (site.guests(), Person::register(&site.home, "ada"));
    let [mut stranger, mut leaver, mut banned, mut declined, late] =
        ["stranger", "leaver", "banned", "declined", "late"].map(|it| Person::register(node, it));
    let room_id = ada.create(json!({}));
    site.bring_into(&room_id, &ada);
    [&leaver, &banned, &declined].iter().for_each(|it| ada.act(&room_id, "invite", it));
    let old = ada.say(&room_id, "old");
    site.settle(&room_id);
    [&leaver, &banned].iter().for_each(|it| drop(it.join(&room_id)));
    [&mut stranger, &mut leaver, &mut banned, &mut declined]
        .into_iter()
        .for_each(|it| drop(it.sync(0)));
    [&leaver, &declined].iter().for_each(|it| it.act(&room_id, "leave", it));
    site.settle(&room_id);
    ada.act(&room_id, "ban", &banned);
    ok(late.put(
        &format!("/profile/{}/displayname", escape(&late.user)),
        json!({"displayname": SECRET}),
    ));
    ada.act(&room_id, "invite", &late);
    site.settle(&room_id);
    late.join(&room_id);
    let alias = format!("#home:{}", node.name);
    ok(late.put(&format!("/directory/room/{}", escape(&alias)), json!({"room_id": room_id})));
    ok(ada
        .put(&in_room(&room_id, &format!("redact/{}/1", escape(&old))), json!({"reason": SECRET})));
    let hidden =
        [ada.set(&room_id, "m.room.topic", json!({"topic": SECRET})), ada.say(&room_id, SECRET)];
    site.settle(&room_id);
    let page = ok(late.get(&in_room(&room_id, "messages?dir=b&limit=1")));
    assert_eq!(page["chunk"][0]["event_id"], hidden[1]);
    let [page, next_page] = ["start", "end"].map(|it| text(&page[it]));
    let export = || site.home.get(&room_path(&room_id, "export")).bytes;
    let before = export();

    let listed = requests(&room_id, &late.user);
    let routes = roomstate_client::endpoints()
        .into_iter()
        .map(|(method, path)| (method.to_string(), path.replace("/r0/", "/v3/")));
    assert_eq!(
        BTreeSet::from_iter(routes),
        listed.iter().map(|it| (it.0.into(), it.1.clone())).collect()
    );
    let nobody = Person::at(node);
    for (who, was_joined) in
        [(&stranger, false), (&declined, false), (&leaver, true), (&banned, true)]
    {
        for (method, route, query, body, outcome) in &listed {
            let values = [
                ("{room_id}", &*room_id),
                ("{room_id_or_alias}", &room_id),
                ("{room_alias}", &alias),
                ("{user_id}", &ada.user),
                ("{event_id}", &hidden[1]),
                ("{event_type}", "m.room.topic"),
                ("{state_key}", "key"),
                ("{txn_id}", "1"),
                ("{filter_id}", "e30"),
                ("{since}", who.since.as_deref().unwrap()),
                ("{page}", &page),
                ("{next_page}", &next_page),
            ];
            let path = values.iter().fold(format!("{route}{query}"), |path, (name, it)| {
                path.replace(name, &escape(it).to_string())
            });
            let body = if body.is_null() { String::new() } else { body.to_string() };
            let [anonymous, reply] =
                [&nobody, who].map(|it| it.request(method, &path, &body).unwrap());
            let (shown, context) = (
                String::from_utf8_lossy(&reply.bytes),
                format!("{} {method} {route}{query}", who.user),
            );
            let is_leak =
                [SECRET, &hidden[0], &hidden[1], &late.user].iter().any(|it| shown.contains(*it));
            assert!(!is_leak && reply.status < 500, "{context}: {shown}");
            assert!(*outcome == Outcome::Public || anonymous.status == 401, "{context}");
            let is_retried_leave = route.ends_with("/leave") && who.user == declined.user;
            if *outcome == Outcome::Refusal
                || *outcome == Outcome::Past && !was_joined && !is_retried_leave
            {
                assert_eq!(reply.status, 403, "{context}: {shown}");
            }
        }
    }
    assert!(export() == before);
}

#[test]
fn each_history_visibility_holds_in_the_sync_in_pages_and_for_single_events() {
    try_each_visibility(&Site::alone(), &["f", "b"]);
}

#[test]
fn each_history_visibility_holds_on_a_member() {
    try_each_visibility(&Site::with_member(), &["b"]);
}

fn try_each_visibility(site: &Site, directions: &[&str]) {
    let ada = Person::register(&site.home, "ada");
    let mut bob = Person::register(site.guests(), "bob");
    let all = ["before", "invited", "joined", "away", "back", "gone"];
    for (visibility, visible) in [
        ("shared", &all[..5]),
        ("invited", &["invited", "joined", "back"]),
        ("joined", &["joined", "back"]),
    ] {
        let setting = json!({"type": "m.room.history_visibility", "content": {"history_visibility": visibility}});
        let room_id = ada.create(json!({"preset": "public_chat", "initial_state": [setting]}));
        site.bring_into(&room_id, &ada);
        let steps = [
            (&ada, "invite"),
            (&bob, "join"),
            (&bob, "leave"),
            (&bob, "join"),
            (&ada, "ban"),
            (&ada, "unban"),
        ];
        let sent = Vec::from_iter(all.iter().zip(steps).map(|(body, (who, action))| {
            let id = ada.say(&room_id, body);
            site.settle(&room_id);
            who.act(&room_id, action, &bob);
            site.settle(&room_id);
            id
        }));
        ada.set(
            &room_id,
            "m.room.history_visibility",
            json!({"history_visibility": "world_readable"}),
        );
        site.settle(&room_id);
        for &direction in directions {
            let mut paged = bodies(&bob.page_through(&room_id, direction, ""));
            if direction == "b" {
                paged.reverse();
            }
            assert_eq!(paged, visible, "{visibility}");
        }
        let single = sent
            .iter()
            .map(|id| bob.get(&in_room(&room_id, &format!("event/{}", escape(id)))).json);
        assert_eq!(bodies(&Vec::from_iter(single)), visible, "{visibility}");
        (bob.since, bob.filter) =
            (None, Some(json!({"room": {"include_leave": true, "timeline": {"limit": 99}}})));
        bob.sync(0);
        assert_eq!(bodies(&bob.rooms[&room_id].timeline), visible, "{visibility}");
    }
}

#[test]
fn a_room_that_is_catching_up_is_refused_to_a_stranger_like_one_that_does_not_exist() {
    let (mut node, other) = (server(), Node::new().started());
    let [ada, stranger] = ["ada", "stranger"].map(|name| Person::register(&node, name));
    let room_id = other.create_room(json!({"creator": other.user("zoe")}));
    ok(ada.post(&format!("/join/{}?via={}", escape(&room_id), other.name), json!({})));
    other.signal("STOP");
    node.kill();
    std::fs::write(node.room_file().with_extension("db-wal"), "").unwrap();
    node.launch();
    let state = |who: &Person, room_id: &str| who.get(&in_room(room_id, "state"));
    assert_eq!(state(&ada, &room_id).status, 503);
    assert_eq!(state(&Person::at(&node), &room_id).status, 401);
    assert_eq!(state(&stranger, &room_id).json, state(&stranger, "!none:example.org").json);
}

#[test]
fn no_filter_tells_who_has_sent_a_hidden_message() {
    let node = server();
    let [ada, mut bob, eve] = ["ada", "bob", "eve"].map(|name| Person::register(&node, name));
    let setting =
        json!({"type": "m.room.history_visibility", "content": {"history_visibility": "joined"}});
    let room_id =
        ada.create(json!({"preset": "public_chat", "name": "home", "initial_state": [setting]}));
    eve.join(&room_id);
    eve.say(&room_id, SECRET);
    bob.join(&room_id);
    for (section, limit) in [("join", 0), ("join", 9), ("leave", 0), ("leave", 9)] {
        if section == "leave" {
            bob.act(&room_id, "leave", &bob);
        }
        let timeline = json!({"types": ["m.room.message"], "senders": [eve.user], "limit": limit});
        let filter = json!({"include_leave": true, "timeline": timeline, "state": {"lazy_load_members": true}});
        (bob.since, bob.filter) = (None, Some(json!({"room": filter})));
        let room = &bob.sync(0)["rooms"][section][&room_id];
        assert_eq!(room["timeline"]["limited"], false, "{section} {limit}");
        assert!(!room.to_string().contains(&eve.user), "{room}");
    }
}

#[test]
fn a_new_display_name_never_undoes_a_kick() {
    let node = server();
    let [ada, bob] = ["ada", "bob"].map(|name| Person::register(&node, name));
    let room_id = ada.create(json!({"preset": "public_chat"}));
    let profile = format!("/profile/{}/displayname", escape(&bob.user));
    let entry = in_room(&room_id, &format!("state/m.room.member/{}", escape(&bob.user)));
    for round in 0..20 {
        bob.join(&room_id);
        std::thread::scope(|scope| {
            scope.spawn(|| ok(bob.put(&profile, json!({"displayname": round.to_string()}))));
            ada.act(&room_id, "kick", &bob);
        });
        assert_eq!(ok(ada.get(&entry))["membership"], "leave", "round {round}");
    }
}

#[test]
fn a_redacted_event_does_not_carry_the_reason_of_a_hidden_redaction() {
    let node = server();
    let [ada, bob] = ["ada", "bob"].map(|name| Person::register(&node, name));
    let room_id = ada.create(json!({"preset": "public_chat"}));
    ada.set(&room_id, "m.room.history_visibility", json!({"history_visibility": "joined"}));
    let topic = ada.set(&room_id, "m.room.topic", json!({"topic": "old"}));
    let redaction = in_room(&room_id, &format!("redact/{}/1", escape(&topic)));
    ok(ada.put(&redaction, json!({"reason": SECRET})));
    bob.join(&room_id);
    let state = ok(bob.get(&in_room(&room_id, "state"))).to_string();
    assert!(state.contains("redacted_because") && !state.contains(SECRET), "{state}");
}
