//! A write does what its answer says, and nothing else.

use std::collections::BTreeSet;
use std::thread;

use roomstate_event::{Pdu, RoomVersion};
use roomstate_federation::escape;
use serde_json::{Value, json};

use super::site::Site;
use super::{PASSWORD, Person, TOKEN, V3, definite, fill, in_room, ok, with_clients};
use crate::catching_up::{wipe, with_key_outside};
use crate::harness::{Node, Reply, eventually, room_path};
use crate::scene::MEMBER;

const ACL: &str = "m.room.server_acl";

fn membership(reader: &Person, room_id: &str, user: &str) -> Value {
    reader.get(&in_room(room_id, &format!("state/{MEMBER}/{}", escape(user)))).json["membership"]
        .take()
}

fn try_act(who: &Person, room_id: &str, action: &str, target: &Person) -> Reply {
    who.post(&in_room(room_id, action), json!({"user_id": target.user}))
}

fn redact(who: &Person, room_id: &str, id: &str) -> Reply {
    who.put(&in_room(room_id, &format!("redact/{}/1", escape(id))), json!({}))
}

/// Each with its method.
fn writing_routes() -> BTreeSet<String> {
    let routes = roomstate_client::endpoints().into_iter().filter_map(|(method, path)| {
        // A filter is not stored, and the short paths of state are the same route.
        let is_apart =
            ["/filter", "{event_type}", "{event_type}/"].iter().any(|it| path.ends_with(it));
        Some(format!("{method} {}", path.strip_prefix(V3)?))
            .filter(|_| method != "GET" && !is_apart)
    });
    routes.collect()
}

fn write(
    who: &Person,
    (method, route): (&str, &str),
    values: &[(&str, &String)],
    body: &Value,
) -> Reply {
    who.request(method, &format!("{V3}{}", fill(route, values)), &body.to_string()).unwrap()
}

#[test]
fn no_write_and_no_retry_gets_a_final_answer_from_one_disk() {
    let (node, replica) = (with_clients(with_key_outside(Node::new())), Node::new());
    let mut node = node.with("--replica", &replica.name).started();
    let mut replica = replica.with("--replica", &node.name).started();
    node.wait_until_ready();
    let names =
        ["ada", "joiner", "by-id", "leaver", "guest", "kicked", "banned", "pardoned", "gone"];
    let [ada, joiner, by_id, leaver, guest, kicked, banned, pardoned, gone] =
        names.map(|it| Person::register(&node, it));
    let (nobody, device) = (Person::at(&node), Person::log_in(&node, "ada"));
    let room_id = ada.create(json!({"preset": "public_chat", "room_alias_name": "old"}));
    [&leaver, &kicked].into_iter().for_each(|it| drop(it.join(&room_id)));
    ada.act(&room_id, "ban", &pardoned);
    let said = ada.say(&room_id, "regretted");
    let stage = |kind| json!({"type": kind, "token": TOKEN, "session": "one"});
    nobody.post("/register", json!({"auth": stage("m.login.registration_token")}));

    let about = |it: &Person| json!({"user_id": it.user});
    let login = json!({"type": "m.login.password", "user": "ada", "password": PASSWORD});
    let registration =
        json!({"username": "new", "password": PASSWORD, "auth": stage("m.login.dummy")});
    // Each with the status that it gets in the end.
    let writes = [
        (&nobody, "POST", "/register", registration, 200),
        (&nobody, "POST", "/login", login, 200),
        (&device, "POST", "/logout", json!({}), 401),
        (&gone, "POST", "/logout/all", json!({}), 401),
        (&ada, "PUT", "/profile/{user_id}/displayname", json!({"displayname": "Ada L."}), 200),
        (&ada, "PUT", "/directory/room/{room_alias}", json!({"room_id": room_id}), 200),
        (&ada, "DELETE", "/directory/room/{room_alias}", json!({}), 200),
        (&ada, "POST", "/createRoom", json!({}), 200),
        (&joiner, "POST", "/join/{room_id_or_alias}", json!({}), 200),
        (&by_id, "POST", "/rooms/{room_id}/join", json!({}), 200),
        (&leaver, "POST", "/rooms/{room_id}/leave", json!({}), 200),
        (&ada, "POST", "/rooms/{room_id}/invite", about(&guest), 200),
        (&ada, "POST", "/rooms/{room_id}/kick", about(&kicked), 200),
        (&ada, "POST", "/rooms/{room_id}/ban", about(&banned), 200),
        (&ada, "POST", "/rooms/{room_id}/unban", about(&pardoned), 200),
        (&ada, "PUT", "/rooms/{room_id}/send/{event_type}/{txn_id}", json!({}), 200),
        (&ada, "PUT", "/rooms/{room_id}/state/{event_type}/{state_key}", json!({}), 200),
        (&ada, "PUT", "/rooms/{room_id}/redact/{event_id}/{txn_id}", json!({}), 200),
    ];
    assert_eq!(writing_routes(), writes.iter().map(|it| format!("{} {}", it.1, it.2)).collect());
    let send = |(who, method, route, body, _): &(&Person, &str, &str, Value, u16)| {
        let alias = format!("#{}:{}", if *method == "PUT" { "new" } else { "old" }, node.name);
        let values = [
            ("room_id", &room_id),
            ("room_alias", &alias),
            ("user_id", &ada.user),
            ("event_id", &said),
        ];
        write(who, (method, route), &values, body)
    };
    let for_each_write = |check: &(dyn Fn(usize) + Sync)| {
        thread::scope(|scope| {
            (0..writes.len()).for_each(|it| drop(scope.spawn(move || check(it))))
        });
    };
    replica.kill();
    for_each_write(&|index| {
        for reply in [(); 2].map(|()| send(&writes[index])) {
            assert!(
                [429, 503].contains(&reply.status),
                "{}: {} {}",
                writes[index].2,
                reply.status,
                reply.json
            );
        }
    });
    replica.start();
    for_each_write(&|index| eventually(|| send(&writes[index]).status == writes[index].4));

    wipe(&mut node);
    node.start();
    node.wait_until_ready();
    let people = [&joiner, &by_id, &leaver, &guest, &kicked, &banned, &pardoned];
    let expected = ["join", "join", "leave", "invite", "leave", "ban", "leave"];
    eventually(|| people.map(|it| membership(&ada, &room_id, &it.user)) == expected);
    assert_eq!([&device, &gone].map(|it| it.get("/account/whoami").status), [401; 2]);
    let alias =
        |name| ada.get(&format!("/directory/room/{}", escape(&format!("#{name}:{}", node.name))));
    assert_eq!(["old", "new"].map(|it| alias(it).status), [404, 200]);
    Person::log_in(&node, "new");
}

fn each_write_is_judged_by_what_it_cites(site: Site) {
    let ada = Person::register(&site.home, "ada");
    let [boss, helper, troll] =
        ["boss", "helper", "troll"].map(|it| Person::register(site.guests(), it));
    let levels = json!({"users": {&boss.user: 100, &helper.user: 50}});
    let room_id =
        &ada.create(json!({"preset": "public_chat", "power_level_content_override": levels}));
    let acl = ada.set(room_id, ACL, json!({"allow": ["*"]}));
    site.bring_into(room_id, &ada);
    [&boss, &helper, &troll].into_iter().for_each(|it| drop(it.join(room_id)));

    let own_entry = in_room(room_id, &format!("state/{MEMBER}/{}", escape(&troll.user)));
    let name = format!("/profile/{}/displayname", escape(&troll.user));
    let rivals: [(&str, &(dyn Fn() -> Reply + Sync)); 3] = [
        ("ban", &|| try_act(&helper, room_id, "kick", &troll)),
        ("kick", &|| troll.put(&own_entry, json!({"membership": "join", "displayname": "one"}))),
        ("kick", &|| troll.put(&name, json!({"displayname": "two"}))),
    ];
    for (removal, rival) in rivals {
        thread::scope(|scope| {
            scope.spawn(|| boss.act(room_id, removal, &troll));
            scope.spawn(rival);
        });
        if removal == "ban" {
            boss.act(room_id, "unban", &troll);
        }
        assert_eq!(membership(&boss, room_id, &troll.user), "leave");
        // The two are the same event, and neither passes for a retry of the other.
        let other = if removal == "ban" { "kick" } else { "unban" };
        try_act(&boss, room_id, other, &troll).assert_error(403, "M_FORBIDDEN");
        troll.join(room_id);
    }

    let [early, late] = ["early", "late"].map(|it| troll.say(room_id, it));
    ok(redact(&troll, room_id, &troll.say(room_id, "own")));
    let first = ok(redact(&helper, room_id, &early));
    redact(&helper, room_id, &acl).assert_error(403, "M_FORBIDDEN");
    boss.set(
        room_id,
        "m.room.power_levels",
        json!({"users": {&boss.user: 100}, "events": {"m.room.tombstone": 150}}),
    );
    redact(&helper, room_id, &late).assert_error(403, "M_FORBIDDEN");
    assert_eq!(ok(redact(&helper, room_id, &early)), first);
    let slip =
        boss.put(&in_room(room_id, &format!("state/{ACL}")), json!({"deny": ["spam.example"]}));
    slip.assert_error(400, "M_INVALID_PARAM");
}

#[test]
fn each_write_is_judged_by_what_it_cites_on_a_resident() {
    each_write_is_judged_by_what_it_cites(Site::alone());
}

#[test]
fn each_write_is_judged_by_what_it_cites_on_a_member() {
    each_write_is_judged_by_what_it_cites(Site::with_member());
}

/// The body of a route that makes events in a room, and whether it takes a moderator's power.
fn room_write(route: &str, [member, banned, outsider]: [&str; 3]) -> Option<(Value, bool)> {
    Some(match route.split_once(' ')?.1.trim_start_matches("/rooms/{room_id}") {
        "/register"
        | "/login"
        | "/logout"
        | "/logout/all"
        | "/createRoom"
        | "/directory/room/{room_alias}" => return None,
        "/profile/{user_id}/displayname" => (json!({"displayname": outsider}), false),
        "/join/{room_id_or_alias}" | "/join" | "/leave" | "/send/{event_type}/{txn_id}" => {
            (json!({}), false)
        }
        "/invite" => (json!({"user_id": outsider}), true),
        "/kick" | "/ban" => (json!({"user_id": member}), true),
        "/unban" => (json!({"user_id": banned}), true),
        "/state/{event_type}/{state_key}" | "/redact/{event_id}/{txn_id}" => (json!({}), true),
        _ => panic!("this test does not know {route}"),
    })
}

/// A user's events, each with whether it descends from one that `is_removal`.
fn events_of(
    site: &Site,
    room_id: &str,
    user: &str,
    is_removal: impl Fn(&Pdu) -> bool,
) -> Vec<bool> {
    site.settle(room_id);
    let export = site.home.get(&room_path(room_id, "export")).bytes;
    let (mut later, mut found) = (BTreeSet::new(), Vec::new());
    for line in str::from_utf8(&export).unwrap().lines() {
        let event = Pdu::parse(line.as_bytes(), RoomVersion::V12).unwrap();
        let is_later = event.prev_events().iter().any(|it| later.contains(it));
        later.extend((is_later || is_removal(&event)).then(|| event.id()));
        found.extend((event.sender() == user).then_some(is_later));
    }
    found
}

fn each_write_races_a_removal(site: Site, is_ban: bool) {
    let (ada, guests) = (Person::register(&site.home, "ada"), site.guests());
    let [boss, helper] = ["boss", "helper"].map(|it| Person::register(guests, it));
    let levels = |level| json!({"users": {&boss.user: 100, &helper.user: level}, "invite": 50, "events": {}});
    for (number, route) in writing_routes().into_iter().enumerate() {
        let others =
            ["member", "banned", "outsider"].map(|it| guests.user(&format!("{it}{number}")));
        let Some((body, needs_power)) = room_write(&route, others.each_ref().map(|it| &**it))
        else {
            continue;
        };
        let wishes = json!({"preset": "public_chat", "power_level_content_override": levels(50)});
        let room_id =
            &super::text(&ok(definite(|| ada.post("/createRoom", wishes.clone())))["room_id"]);
        let said = &ada.say(room_id, "hello");
        ok(ada.post(&in_room(room_id, "ban"), json!({"user_id": others[1]})));
        site.bring_into(room_id, &ada);
        ok(guests.in_room(
            room_id,
            "membership",
            json!({"user_id": others[0], "membership": "join"}),
        ));
        for person in [&boss].into_iter().chain((!route.contains("/join")).then_some(&helper)) {
            ok(definite(|| person.try_join(room_id)));
        }
        let events = || {
            events_of(&site, room_id, &helper.user, |it| {
                it.sender() == boss.user && it.state_key().is_some_and(|key| key != boss.user)
            })
        };
        let before = events().len();
        let attempt = |txn_id: &str| {
            let txn_id = &format!("{txn_id}{number}");
            let values = [
                ("room_id", room_id),
                ("user_id", &helper.user),
                ("event_id", said),
                ("txn_id", txn_id),
                ("state_key", txn_id),
            ];
            definite(|| write(&helper, route.split_once(' ').unwrap(), &values, &body))
        };
        let remove = || match is_ban {
            true => try_act(&boss, room_id, "ban", &helper),
            false => boss.put(&in_room(room_id, "state/m.room.power_levels"), levels(0)),
        };
        let raced = thread::scope(|scope| {
            scope.spawn(|| ok(definite(remove)));
            attempt("raced")
        });
        let made = events().len() - before;
        let may_make_none = route.ends_with("/leave") && is_ban || route.ends_with("/displayname");
        match raced.status {
            200 => {
                assert!(made == 1 || made == 0 && may_make_none, "{route} has made {made} events")
            }
            403 => {
                assert!(made == 0 || raced.json["event_id"].is_string(), "{route}: {}", raced.json)
            }
            _ => panic!("{route}: {}", raced.json),
        }
        let late = attempt("late");
        match is_ban || needs_power {
            true => {
                assert!(!events().contains(&true), "{route} has made an event after the removal")
            }
            false => assert_eq!([raced.status, late.status], [200; 2], "{route}: {}", late.json),
        }
        assert_eq!(membership(&ada, room_id, &helper.user) == "ban", is_ban, "{route}");
    }
}

#[test]
fn each_write_races_a_ban_and_a_demotion_on_a_resident() {
    [true, false].into_iter().for_each(|is_ban| each_write_races_a_removal(Site::alone(), is_ban));
}

#[test]
fn each_write_races_a_ban_and_a_demotion_on_a_member() {
    [true, false]
        .into_iter()
        .for_each(|is_ban| each_write_races_a_removal(Site::with_member(), is_ban));
}
