//! Writes honest inputs to `corpus/`, for the fuzzer to start from.

use std::error::Error;
use std::fs;

use roomstate_certificate::marks::{Answer, Listed, Question, Span, Word, pack_copies};
use roomstate_certificate::{Hash, Signed};
use roomstate_event::codec::Write;
use roomstate_event::{Pdu, base64};
use roomstate_federation::KeyDocument;
use roomstate_fuzz::servers::{Federation, ROOM, assumptions, room_path, runtime};
use roomstate_fuzz::{ROOMS, TARGETS};
use roomstate_room::{Log, MemoryLog, Room};
use roomstate_protocol::feed::updates::{Events, Message, Shared, Update};
use roomstate_protocol::join::Welcome;
use roomstate_node::sync::chunk::Packer;
use roomstate_protocol::witness::WitnessReply;
use roomstate_testkit::hostile;

type Result<T = ()> = std::result::Result<T, Box<dyn Error>>;

fn main() -> Result {
    let key = hostile::signing_key("a.test");
    let document = KeyDocument::publishing(&key, &[], 1).ok_or("no key document")?;
    let signature = base64::encode([7; 64]);
    let header = format!(r#"X-Matrix origin="a.test:8448",key="ed25519:1",sig="{signature}""#);
    write("names", &[], [header, "[::1]:80".into(), ROOMS[0][0].id().to_string()])?;
    write(
        "keys",
        &[],
        [document.json(), &key.to_file_text(), &hostile::room_of(0).keys.to_json()],
    )?;
    write("settings", &[], [include_str!("../../dist/roomstate.toml"), "limits.rooms=10"])?;
    write("json", &[], ROOMS[0].iter().map(Pdu::to_json))?;
    let logs = ROOMS.iter().flat_map(|events| [4, 12, 30].map(|length| log_of(&events[..length])));
    write("log", &[], logs.collect::<Result<Vec<_>>>()?)?;

    let federation = Federation::new();
    runtime().block_on(federation.play());
    let mut heard = std::mem::take(&mut *federation.wires.heard.lock().unwrap());
    heard.extend(matrix_requests().map(String::into_bytes));
    heard.sort();
    heard.dedup();
    (1..4).try_for_each(|sender| write("requests", &[sender], &heard))?;
    write("requests", &[0], local_requests())?;

    for (room, (target, events)) in (0..).zip(TARGETS.iter().zip(ROOMS.iter())) {
        write("proofs", &[room], &target.specimens)?;
        write("messages", &[room], messages(events, &target.specimens, &document))?;
        let forms = events.iter().flat_map(|event| {
            let mut packed = Vec::new();
            event.pack(&mut packed);
            [packed, event.to_json().into_bytes()]
        });
        write("events", &[room], forms)?;
        let contents = (0..).zip(events).map(|(at, it)| [&[at], it.content().as_bytes()].concat());
        write("contents", &[room], contents)?;
    }
    Ok(())
}

fn matrix_requests() -> impl Iterator<Item = String> {
    let (room, event) = (&ROOM.manifest.room_id, &ROOM.events[ROOM.events.len() - 2]);
    let (id, json, old) = (event.id(), event.to_json(), ROOM.events[9].id());
    let v1 = "/_matrix/federation/v1";
    let ends = format!(r#"{{"earliest_events":["{old}"],"latest_events":["{id}"],"limit":5}}"#);
    let page = serde_json::json!({"ancestors": {"from": [old], "held": [], "limit": 5}});
    let subject = serde_json::json!({"page": {"base": [ROOM.events[0].id()]}});
    let marked = serde_json::json!({"heads": [old], "subject": subject, "witnesses": [], "threshold": 0});
    let chunks = serde_json::json!({"at": {"heads": [old]}, "ranges": ["01"]});
    [
        format!("PUT {v1}/send/1\n{{\"pdus\":[{json}],\"edus\":[]}}"),
        format!("PUT /_matrix/federation/v2/send_join/{room}/{id}?omit_members=true\n{json}"),
        format!("POST {v1}/get_missing_events/{room}\n{ends}"),
        format!("GET {v1}/event/{old}\n"),
        format!("GET {v1}/event_auth/{room}/{old}\n"),
        format!("GET {v1}/backfill/{room}?v={old}&limit=5\n"),
        format!("GET {v1}/state/{room}?event_id={old}\n"),
        format!("GET {v1}/state_ids/{room}?event_id={old}\n"),
        format!("GET /_roomstate/v1/note/{room}\n"),
        format!("GET {}\n", room_path(&format!("waiting?after={old}"))),
        format!("POST {}\n[\"{old}\"]", room_path("testimony")),
        format!("POST {}\n", room_path("dispute")),
        format!("POST {}\n{{\"join\":\"{old}\"}}", room_path("place")),
        format!("POST {}\n{{\"events\":[{json}]}}", room_path("deliver")),
        format!("POST {}\n{page}", room_path("events")),
        format!("POST {}\n{marked}", room_path("marked")),
        format!("POST {}\n{chunks}", room_path("chunks")),
    ]
    .into_iter()
}

fn local_requests() -> Vec<String> {
    let (old, older, event) = (ROOM.events[9].id(), ROOM.events[7].id(), ROOM.events[9].to_json());
    let queries = [
        format!("state?heads={old},{older}&since={older}&inline=true"),
        format!("state/{old}"),
        format!("events/{old}"),
        format!("history?at={old}"),
        format!("history?extremities=9.{}", "0".repeat(64)),
        format!("explain?at={old}&type=m.room.member&state_key="),
        "entry?type=m.room.create&state_key=".into(),
        "entries?from=0&events=true&proof=true".into(),
        "export?from=3".into(),
        "graph?position=9&newer=true".into(),
        "search?text=a&skip=1&limit=5".into(),
        "peers".into(),
        "assumptions".into(),
        "seals?from=1&to=9&tips=true".into(),
        format!("assumed?at={}&with_state=true", ROOM.events[ROOM.events.len() - 1].id()),
    ];
    let mut requests = queries.map(|query| format!("GET {}\n", room_path(&query))).to_vec();
    let ids = format!(r#"["{old}","{older}"]"#);
    let posts = [
        (room_path("membership"), r#"{"user_id":"@u:a.test","membership":"join"}"#),
        (room_path("send"), r#"{"sender":"@u:a.test","type":"t","state_key":"","content":{}}"#),
        ("/_roomstate/v1/rooms/!r/join".into(), r#"{"via":["b.test"],"until":"verified"}"#),
        ("/_roomstate/v1/rooms".into(), r#"{"creator":"@u:a.test","room_version":"10"}"#),
        (room_path("seals"), &ids),
        ("/_roomstate/v1/events".into(), &event),
        ("/_roomstate/v1/import".into(), &event),
    ];
    requests.extend(posts.map(|(path, body)| format!("POST {path}\n{body}")));
    requests.push("GET /_roomstate/v1/status\n".into());
    requests.extend(assumptions().map(|(path, body)| format!("PUT {path}\n{body}")));
    requests
}

/// The records of a room in which the last but one of these events is missing.
fn log_of(events: &[Pdu]) -> Result<Vec<u8>> {
    let mut room = Room::create(events[0].clone(), MemoryLog::default())?;
    for event in events[..events.len() - 2].iter().chain(events.last()) {
        room.insert(event)?;
    }
    let mut records = Vec::new();
    room.into_log().scan(&mut |_, record| {
        records.put_bytes(record);
        Ok(())
    })?;
    Ok(records)
}

fn messages(events: &[Pdu], specimens: &[Vec<u8>], document: &KeyDocument) -> Vec<Vec<u8>> {
    let mut messages = vec![format!(r#"{{"heads":["{}"]}}"#, events[0].id()).into_bytes()];
    for events in events.chunks(3) {
        let (mut packer, mut gossip) = (Packer::default(), vec![1]);
        events.iter().for_each(|event| packer.push(event));
        let chunk = packer.finish();
        gossip.put_str(document.json());
        messages.push(Events(events.iter().map(|it| (it.clone(), Hash::EMPTY)).collect()).to_bytes());
        messages.extend([[&gossip[..], &chunk].concat(), chunk]);
    }
    for specimen in specimens {
        // In a list of one, a testimony is an answer to `POST …/testimony`.
        let mut listed = Vec::new();
        listed.put_bytes(specimen);
        messages.push(listed);
        let Ok(signed) = Signed::from_bytes(specimen) else { continue };
        let welcome = Welcome {
            certificate: vec![1],
            statement: signed.clone(),
            entries: Default::default(),
            create: "{}".into(),
            residents: vec!["a.test".into()],
        };
        messages.push(welcome.to_bytes());
        let heads = Vec::from_iter(signed.statement.claim.links().iter().map(|it| it.id));
        let listed = events[..3].iter().map(|it| Listed::bare(it.id())).collect();
        let create = signed.statement.create;
        let question = Question { create, heads, bases: Vec::new(), span: Span::ALL, events: listed };
        let answer = Answer { word: Word::Statement(signed.clone()), levels: Vec::new(), marks: vec![None; 3] };
        let own = answer.sign(&question, Vec::new(), &hostile::signing_key("a.test"));
        let (answers, copies) = (vec![own.clone()], pack_copies(&events[..3]));
        let shared = Shared { question, own, power_levels: specimen.clone(), unmerged: 0, copies };
        let update = Update { answers, shared };
        messages.push(update.to_bytes());
        messages.push([Message::Heartbeat, Message::Update(update.into())].map(|it| it.to_bytes()).concat());
        messages.push(WitnessReply { signed, behind: 1, unix_ms: 1 }.to_bytes());
    }
    messages
}

fn write(target: &str, room: &[u8], inputs: impl IntoIterator<Item: AsRef<[u8]>>) -> Result {
    let folder = format!("{}/corpus/{target}", env!("CARGO_MANIFEST_DIR"));
    fs::create_dir_all(&folder)?;
    for (index, input) in inputs.into_iter().enumerate() {
        let name = format!("{folder}/honest-{}-{index}", room.first().unwrap_or(&0));
        fs::write(name, [room, input.as_ref()].concat())?;
    }
    Ok(())
}
