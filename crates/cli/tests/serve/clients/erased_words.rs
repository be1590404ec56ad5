//! Searching every route of the federation listener and of the client API for words that a redaction has erased.

use std::collections::BTreeSet;

use axum::Router;
use roomstate_event::{EventId, Pdu, RoomVersion};
use roomstate_federation::escape;
use serde_json::json;

use super::site::Site;
use super::{Person, V3, definite, fill, in_room, ok, text};
use crate::harness::{Node, eventually, room_path};
use crate::redacting::{SECRET, disk_has_secret};
use crate::routes::answers_about;
use crate::scene::{MEMBER, Player, Scene};
use crate::strangers::Stranger;

/// The reason of an invite. Servers keep that event whole, since the rules read more of it than redaction leaves.
const KEPT: &str = "only clients are spared this";

/// A server and a client, both in a room.
pub struct Searcher {
    scene: Scene,
    version: RoomVersion,
    player: Player,
    person: Person,
}

impl Searcher {
    /// On a server that holds a public room without being in it.
    pub fn in_own_copy(node: Node, room_id: &str, version: RoomVersion) -> Self {
        let person = Person::register(&node, "reader");
        let join = json!({"user_id": person.user, "membership": "join", "via": [node.name]});
        ok(definite(|| node.in_room(room_id, "membership", join.clone())));
        Self::new(node, room_id, version, person)
    }

    fn new(node: Node, room_id: &str, version: RoomVersion, person: Person) -> Self {
        let server = Stranger::serving(Router::new());
        let user = format!("@player:{}", server.name);
        let path = format!(
            "/_matrix/federation/v1/make_join/{}/{}?ver={version}",
            escape(room_id),
            escape(&user)
        );
        let mut template = Err(String::new());
        eventually(|| {
            template = server.get(&node, &path);
            template.is_ok()
        });
        let join =
            Pdu::from_unhashed_json(template.unwrap()["event"].to_string().as_bytes(), version);
        server.send_join(&node, &join.unwrap().sign(server.client.signing_key()), false).unwrap();
        Self {
            scene: Scene::around(node, room_id),
            version,
            player: Player { server, user },
            person,
        }
    }

    /// The routes that give some words, when asked about the room's present or about one of some events.
    pub fn routes_with(&self, words: &str, events: &[EventId]) -> Vec<String> {
        let (node, room_id) = (&self.scene.residents[0], &self.scene.room_id);
        let export = definite(|| node.get(&room_path(room_id, "export"))).bytes;
        let lines = Vec::from_iter(str::from_utf8(&export).unwrap().lines());
        let [create, last] = [lines[0], lines[lines.len() - 1]]
            .map(|it| Pdu::parse(it.as_bytes(), self.version).unwrap());
        let answers = events.iter().flat_map(|&id| {
            let between_servers = answers_about(&self.scene, &self.player, id, [&create, &last]);
            between_servers.into_iter().chain(client_answers(&self.person, room_id, id))
        });
        with_words(answers, words)
    }
}

fn with_words(answers: impl Iterator<Item = (String, Vec<u8>)>, words: &str) -> Vec<String> {
    let found = answers.filter(|it| it.1.windows(words.len()).any(|it| it == words.as_bytes()));
    BTreeSet::from_iter(found.map(|it| it.0)).into_iter().collect()
}

/// What each reading route gives a client.
fn client_answers(person: &Person, room_id: &String, event: EventId) -> Vec<(String, Vec<u8>)> {
    let [event, topic, key] = &[event.to_string(), "m.room.topic".into(), String::new()];
    let values = [
        ("room_id", room_id),
        ("user_id", &person.user),
        ("event_id", event),
        ("event_type", topic),
        ("state_key", key),
    ];
    let long = json!({"room": {"include_leave": true, "timeline": {"limit": 100}}}).to_string();
    let answer = |(method, route): (_, String)| {
        let route = route.strip_prefix(V3).filter(|_| method == "GET")?;
        let query = match route {
            "/sync" => format!("filter={}", escape(&long)),
            _ => "dir=b&limit=100&format=event".into(),
        };
        let reply = definite(|| person.get(&format!("{}?{query}", fill(route, &values))));
        Some((route.into(), reply.bytes))
    };
    roomstate_client::endpoints().into_iter().filter_map(answer).collect()
}

/// The words are also where an answer quotes another event: in an earlier entry, an invite's preview and a redaction's reason.
fn erased_words_are_in_no_answer_and_no_file(mut site: Site) {
    let (ada, guests) = (Person::register(&site.home, "ada"), site.guests());
    let [bob, invited, gone] = ["bob", "invited", "gone"].map(|it| Person::register(guests, it));
    let room_id = &ada.create(json!({"preset": "public_chat"}));
    site.bring_into(room_id, &ada);
    bob.join(room_id);
    gone.join(room_id);
    let own_entry = format!("{MEMBER}/{}", escape(&ada.user));
    let redact = |id: &String, body| {
        text(&ok(ada.put(&in_room(room_id, &format!("redact/{}/1", escape(id))), body))["event_id"])
    };
    let invite = json!({"membership": "invite", "reason": KEPT});
    let targets = [
        ada.set(room_id, "m.room.topic", json!({"topic": SECRET})),
        ada.set(room_id, "m.room.name", json!({"name": SECRET})),
        ada.set(room_id, &own_entry, json!({"membership": "join", "displayname": SECRET})),
        ada.set(room_id, &format!("{MEMBER}/{}", escape(&invited.user)), invite),
        redact(&ada.say(room_id, "regretted"), json!({"reason": SECRET})),
        ada.set(room_id, "org.example.note", json!({"body": SECRET})),
        text(
            &ok(ada.put(&in_room(room_id, "send/m.room.message/1"), json!({"body": SECRET})))["event_id"],
        ),
    ];
    ada.set(room_id, "m.room.topic", json!({"topic": "later"}));
    site.settle(room_id);
    gone.act(room_id, "leave", &gone);
    site.settle(room_id);

    let home = std::mem::replace(&mut site.home, Node::new());
    let searcher = Searcher::new(home, room_id, RoomVersion::V12, ada.clone());
    let ids = targets.each_ref().map(|it| it.parse().unwrap());
    let for_guest = |it: &Person| {
        let answers = Vec::from_iter(ids.iter().flat_map(|&id| client_answers(it, room_id, id)));
        [SECRET, KEPT].map(|words| with_words(answers.iter().cloned(), words)).concat()
    };
    let before = searcher.routes_with(SECRET, &ids);
    for end in
        ["/packed", "/chunks", "/backfill/{room_id}", "/state/{room_id}", "/sync", "/members"]
    {
        assert!(
            before.iter().any(|it| it.ends_with(end)),
            "the search passes {end} over: {before:?}"
        );
    }
    eventually(|| [&bob, &invited, &gone].iter().all(|it| !for_guest(it).is_empty()));

    targets.iter().for_each(|it| drop(redact(it, json!({}))));
    let last = escape(&ada.say(room_id, "over")).to_string();
    eventually(|| bob.get(&in_room(room_id, &format!("event/{last}"))).status == 200);
    assert_eq!(searcher.routes_with(SECRET, &ids), [""; 0]);
    for guest in [&ada, &bob, &invited, &gone] {
        // A member asks its witnesses about a redaction, and looks at an invite from time to time.
        eventually(|| {
            let routes = for_guest(guest);
            eprintln!("{} gets the words from {routes:?}", guest.user);
            routes.is_empty()
        });
    }
    for node in searcher.scene.residents.iter().chain(&site.others) {
        eventually(|| !disk_has_secret(node));
    }
}

#[test]
fn erased_words_are_in_no_answer_and_no_file_of_a_resident() {
    erased_words_are_in_no_answer_and_no_file(Site::alone());
}

#[test]
fn erased_words_are_in_no_answer_and_no_file_of_a_member() {
    erased_words_are_in_no_answer_and_no_file(Site::with_member());
}
