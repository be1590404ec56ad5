//! Every route of the federation listener, as servers that are not in a room use it.
//!
//! The routes come from the server's own router, so a new one fails here until it is listed.

use std::collections::BTreeSet;

use axum::Router;
use roomstate_certificate::marks::{Listed, Question, Span};
use roomstate_certificate::{Claim, Hash, Link, Statement};
use roomstate_event::{EventId, Pdu, SigningKey};
use roomstate_federation::{ClientError, Request, escape};
use roomstate_lab::loopback::Embedded;
use serde_json::{Value, json};

use crate::catching_up::take_snapshot;
use crate::harness::{Node, eventually};
use crate::prying::{marked, page, pending};
use crate::scene::{MEMBER, Player, Scene};
use crate::strangers::Stranger;

const ROOM: &str = "/_roomstate/v1/rooms/{room_id}";
const V1: &str = "/_matrix/federation/v1";
const V2: &str = "/_matrix/federation/v2";

/// Who gets an answer.
#[derive(Clone, Copy, PartialEq)]
enum Audience {
    /// Servers in the room. Another is refused.
    Room,
    /// Servers in the room. Another is refused, or gets no more than it may still read.
    Readers,
    /// Anybody or nobody, but the answer shows no event. A knock's template names its `prev_events`.
    Others,
}

#[derive(Clone)]
enum Method {
    Get(String),
    Post(Value),
    PostBytes(Vec<u8>),
    Put(Value),
}

/// What the requests are about. All of it is from after the outsiders have lost their places.
struct Subject {
    /// A state event, whose ID no request names.
    hidden: EventId,
    /// The message after it.
    message: EventId,
    /// A state event after that, which is the room's forward extremity.
    last: Pdu,
    create: EventId,
}

fn all_routes() -> BTreeSet<String> {
    let (home, mut listing) = (Node::new(), String::new());
    let list = |_: &_, routes: Router<_>| {
        listing = format!("{routes:?}");
        routes
    };
    drop(Embedded::start(&home.name, &home.path("data"), &[], list).unwrap());
    listing.split('"').filter(|it| it.starts_with("/_")).map(Into::into).collect()
}

fn requests(subject: &Subject, key: &SigningKey) -> Vec<(String, Method, Audience)> {
    use Audience::{Others, Readers, Room};
    use Method::{Get, Post, PostBytes, Put};
    let Subject { message, last: event, create, .. } = subject;
    let (last, event) = (event.id(), serde_json::from_str::<Value>(&event.to_json()).unwrap());
    let (heads, get) = (json!({"heads": [last]}), |query: &str| Get(query.into()));
    let lie = Statement {
        create: EventId::from_bytes([7; 32]),
        claim: Claim::Seal(Link { id: last, seal: Hash::EMPTY }),
    };
    let feed =
        json!({"join": create, "bases": [{"heads": [create]}], "witnesses": [], "threshold": 1});
    let (ids, at_last) =
        ([*message.as_bytes(), *last.as_bytes()].concat(), format!("?event_id={last}"));
    let (bases, events) = (vec![vec![*create]], Vec::new());
    let marks = Question { create: *create, heads: vec![last], bases, span: Span::ALL, events };
    let descent = Question { events: vec![Listed::bare(*message)], ..marks.clone() };
    let in_room = [
        ("heads", get(""), Room),
        ("heads", get("?as_removed=true"), Readers),
        ("extremities", get(""), Readers),
        ("log", get("?from=0&to=999&step=1"), Readers),
        ("log", get("?from=0&to=999&step=2"), Readers),
        ("waiting", get(""), Readers),
        ("packed", PostBytes(ids), Readers),
        ("redactions", Post(json!([message])), Others),
        ("offer", PostBytes(Vec::new()), Others),
        ("overlooked", PostBytes(Vec::new()), Others),
        ("gossip", get(""), Room),
        ("updates", Post(feed), Room),
        ("marked", Post(marked(&[last], page(&[*create]))), Room),
        ("marked", Post(marked(&[*create], pending(&[*create], &[*message]))), Readers),
        ("rounds", Post(json!("look")), Room),
        ("chunks", Post(json!({"at": heads, "ranges": [""]})), Room),
        ("banned", Post(json!({"at": heads})), Room),
        ("changes", Post(json!({"from": [create], "to": [last]})), Room),
        ("history", Post(heads.clone()), Room),
        ("place", Post(json!({"join": last})), Readers),
        ("marks", PostBytes(marks.to_bytes()), Readers),
        ("marks", PostBytes(descent.to_bytes()), Readers),
        ("events", Post(json!({"ids": [message]})), Readers),
        ("events", Post(json!({"ancestors": {"from": [last], "held": [], "limit": 9}})), Room),
        ("records", Post(json!({"from": [last], "to": message})), Room),
        ("redaction", Post(json!(message)), Room),
        ("redacted", Post(json!({"heads": [last]})), Room),
        ("unapproved", Post(json!({"events": [message]})), Readers),
        ("joined_user", Post(json!({"heads": [last], "server": "a.test"})), Room),
        ("joined", Post(json!({"join": last})), Others),
        ("sent", Post(json!({"count": 0})), Others),
        ("deliver", Post(json!({"events": []})), Others),
        ("testimony", Post(json!([message])), Room),
        ("dispute", PostBytes(lie.sign(key).to_bytes()), Room),
        ("join", Put(event.clone()), Others),
        ("statement", Post(heads.clone()), Others),
        ("join_proof", Post(heads), Others),
        ("signers", get(""), Room),
        ("state/{event_id}/history", get(""), Room),
        ("state/{event_id}/chunk", get("?range="), Room),
        ("keys", Post(json!({})), Room),
        ("followers", Post(json!({"followers": []})), Room),
        ("redacted_state", get(""), Room),
        ("newcomers", Post(json!([])), Room),
        ("ended_invites", Post(json!([])), Others),
    ];
    let missing = json!({"earliest_events": [], "latest_events": [last], "limit": 9});
    let matrix = [
        (V1, "version", get(""), Others),
        (V1, "query/directory", get("?room_alias=%23room:example.org"), Others),
        (V1, "query/profile", get("?user_id=@user:example.org"), Others),
        (V1, "make_join/{room_id}/{user_id}", get("?ver=12"), Room),
        (V1, "make_knock/{room_id}/{user_id}", get("?ver=12"), Others),
        (V1, "make_leave/{room_id}/{user_id}", get(""), Others),
        (V1, "send_knock/{room_id}/{event_id}", Put(event.clone()), Others),
        (V1, "send/{transaction_id}", Put(json!({"pdus": [event]})), Others),
        (V1, "event/{event_id}", get(""), Room),
        (V1, "backfill/{room_id}", Get(format!("?v={last}&limit=9")), Room),
        (V1, "get_missing_events/{room_id}", Post(missing), Room),
        (V1, "event_auth/{room_id}/{event_id}", get(""), Room),
        (V1, "state_ids/{room_id}", get(&at_last), Room),
        (V1, "state/{room_id}", get(&at_last), Room),
        (V1, "timestamp_to_event/{room_id}", get("?dir=f&ts=0"), Room),
        (V1, "hierarchy/{room_id}", get(""), Others),
        (V1, "publicRooms", get(""), Others),
        (V1, "user/devices/{user_id}", get(""), Others),
        (V1, "user/keys/query", Post(json!({"device_keys": {}})), Others),
        (V1, "user/keys/claim", Post(json!({"one_time_keys": {}})), Others),
        (V2, "send_join/{room_id}/{event_id}", Put(event.clone()), Others),
        (V2, "send_leave/{room_id}/{event_id}", Put(event.clone()), Others),
        (
            V2,
            "invite/{room_id}/{event_id}",
            Put(json!({"room_version": "12", "event": event})),
            Others,
        ),
        ("/_matrix/key/v2", "server", get(""), Others),
        ("/_matrix/key/v2", "query", Post(json!({"server_keys": {}})), Others),
        ("/_matrix/key/v2", "query/{server}", get(""), Others),
        ("/_roomstate/v1", "keys", Post(json!({"server_keys": {}})), Others),
        ("/_roomstate/v1", "note/{room_id}", get(""), Room),
        ("/_roomstate/v1", "records/rows", Post(json!({})), Others),
        ("/_roomstate/v1", "records/keys", Post(json!({})), Others),
        ("/_roomstate/v1", "records/pinned", Post(json!(null)), Others),
        ("/_roomstate/v1", "records/changed", Post(json!({})), Others),
        ("/_roomstate/v1", "rooms", get(""), Others),
        ("/_roomstate/v1", "idle_rooms", Post(json!({"list": "A".repeat(22)})), Others),
        ("/_roomstate/v1", "quiet_rooms", Post(json!({"id": "a"})), Others),
        ("/_roomstate/v1", "copies", get(""), Others),
        ("/_roomstate/v1", "copies", PostBytes(event.to_string().into()), Others),
    ];
    let in_room =
        in_room.into_iter().map(|(name, method, audience)| (ROOM, name, method, audience));
    let route = |(prefix, name, method, audience)| (format!("{prefix}/{name}"), method, audience);
    in_room.chain(matrix).map(route).collect()
}

fn request(
    scene: &Scene,
    player: &Player,
    subject: &Subject,
    route: &str,
    method: Method,
) -> Request {
    let (client, node) = (&player.server.client, &scene.residents[0].name);
    let path = route
        .replace("{room_id}", &escape(&scene.room_id).to_string())
        .replace("{event_id}", &subject.last.id().to_string())
        .replace("{user_id}", &escape(&player.user).to_string())
        .replace("{transaction_id}", "1")
        .replace("{server}", node);
    match method {
        Method::Get(query) => client.get(node, path + &query),
        Method::Post(body) => client.post(node, path).json(&body),
        Method::PostBytes(body) => client.post(node, path).bytes(body),
        Method::Put(body) => client.put(node, path).json(&body),
    }
}

/// What each route gives a player who asks about a `message`, and about the state at the room's `last` event.
pub fn answers_about(
    scene: &Scene,
    player: &Player,
    message: EventId,
    [create, last]: [&Pdu; 2],
) -> Vec<(String, Vec<u8>)> {
    let subject = Subject { hidden: message, message, last: last.clone(), create: create.id() };
    let event = format!("{V1}/event/{}", escape(&message.to_string()));
    let mut all = requests(&subject, player.server.client.signing_key());
    all.push((event, Method::Get(String::new()), Audience::Room));
    let answer = |(route, method, _): (String, Method, _)| {
        let ask = async || {
            let mut response =
                request(scene, player, &subject, &route, method.clone()).send().await?;
            // A feed has no end. Its first update has the room's events.
            match route.ends_with("/updates") {
                true => Ok(response.chunk().await?.unwrap_or_default()),
                false => response.bytes().await,
            }
        };
        let mut bytes = Vec::new();
        eventually(|| match player.server.runtime.block_on(ask()) {
            Err(ClientError::Refused(error)) if error.status == 429 => false,
            answer => {
                bytes = answer.map_or_else(|error| format!("{error:?}").into_bytes(), Into::into);
                true
            }
        });
        (route, bytes)
    };
    // The false statement of a dispute would convict the player.
    all.into_iter().filter(|it| !it.0.ends_with("/dispute")).map(answer).collect()
}

fn set_own_membership(scene: &Scene, player: &Player, membership: &str) {
    let mut sketch = scene.sketch(0);
    sketch.set_membership(player, sketch.head(), &player.user, membership);
    scene.deliver(0, &mut sketch);
}

fn shows(bytes: &[u8], secret: &[u8]) -> bool {
    bytes.windows(secret.len()).any(|it| it == secret)
}

#[test]
fn no_route_shows_a_stranger_a_knocker_a_leaver_or_a_banned_server_anything_new() {
    let scene = Scene::new(1);
    let [member, leaver, banned] = [(); 3].map(|()| scene.add_player());
    let [stranger, knocker] = [(); 2].map(|()| {
        let server = Stranger::serving(Router::new());
        Player { user: format!("@player:{}", server.name), server }
    });
    scene.set_join_rule("knock");
    set_own_membership(&scene, &knocker, "knock");
    set_own_membership(&scene, &leaver, "leave");
    scene.send(0, MEMBER, Some(&banned.user), json!({"membership": "ban"}));
    let hidden = scene.send(0, "org.example.secret", Some(""), json!({"a": "secret"}));
    let (message, last) =
        (scene.say(0), scene.send(0, "org.example.last", Some(""), json!({"a": "secret"})));
    let mut room = scene.sketch(0).room;
    let last = room.event(&last).unwrap().unwrap();
    let subject = Subject { hidden, message, last, create: room.create_id() };

    let of = |player: &Player| requests(&subject, player.server.client.signing_key());
    assert_eq!(all_routes(), of(&member).into_iter().map(|(route, ..)| route).collect());
    let secrets = [
        b"secret".into(),
        subject.hidden.as_bytes().into(),
        subject.hidden.to_string().into_bytes(),
    ];
    let head: [Vec<u8>; 2] =
        [subject.last.id().as_bytes().into(), subject.last.id().to_string().into()];
    for player in [&stranger, &knocker, &leaver, &banned] {
        for (route, method, audience) in of(player) {
            let answer = player.server.fetch(request(&scene, player, &subject, &route, method));
            assert!(audience != Audience::Room || answer.is_err(), "{route} answers");
            let bytes = answer.map_or_else(|error| format!("{error:?}").into_bytes(), Into::into);
            let secrets =
                secrets.iter().chain(head.iter().filter(|_| audience == Audience::Readers));
            assert!(!secrets.into_iter().any(|it: &Vec<u8>| shows(&bytes, it)), "{route} shows it");
        }
    }
    // The same requests are good ones, for a server in the room.
    for (route, method, audience) in of(&member) {
        let answer = member
            .server
            .runtime
            .block_on(request(&scene, &member, &subject, &route, method).send());
        if let (Audience::Room | Audience::Readers, Err(ClientError::Refused(error))) =
            (audience, answer)
        {
            assert!(route.ends_with("/gossip") && error.status != 403, "{route}: {error}");
        }
    }
}

/// The asker is in the restored room, and may have been banned since.
#[test]
fn no_route_gives_content_or_denies_anything_while_a_loss_is_open() {
    let mut scene = Scene::new(1);
    let member = scene.add_player();
    let hidden = scene.send(0, "org.example.first", Some(""), json!({"a": "secret"}));
    let (message, last) =
        (scene.say(0), scene.send(0, "org.example.last", Some(""), json!({"a": "secret"})));
    let mut room = scene.sketch(0).room;
    let (last, create) = (room.event(&last).unwrap().unwrap(), room.create_id());
    take_snapshot(&mut scene.residents[0]);
    let lost = scene.say(0);
    let lost = scene.sketch(0).room.event(&lost).unwrap().unwrap();
    crate::catching_up::put_back(&mut scene.residents[0]);
    std::fs::write(scene.residents[0].path("data/rebuilding"), "").unwrap();
    scene.residents[0].start();

    let mut refusals = 0;
    for last in [last, lost] {
        let subject = Subject { hidden, message, last, create };
        for (route, method, _) in requests(&subject, member.server.client.signing_key()) {
            match member.server.fetch(request(&scene, &member, &subject, &route, method)) {
                // Chunks are compressed.
                Ok(bytes) => {
                    assert!(!route.ends_with("/marks"), "a witness that is behind has signed");
                    assert!(!shows(&bytes, b"secret") && !route.ends_with("/packed"), "{route}")
                }
                Err(ClientError::Refused(error)) => {
                    assert!(error.status != 404 || route.ends_with("/gossip"), "{route}: {error}");
                    refusals += usize::from(error.status == 503);
                }
                Err(error) => panic!("{route}: {error}"),
            }
        }
    }
    assert!(refusals > 50, "{refusals}");
}
