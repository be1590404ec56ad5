//! Stages 2 and 3 of the join.

use std::collections::HashSet;
use std::sync::Arc;

use axum::response::{IntoResponse, Response};
use roomstate_certificate::chunk::Range;
use roomstate_event::EventId;
use roomstate_federation::MatrixError;
use serde_json::{Value, json};

use crate::harness::{Node, eventually};
use crate::rogue::{Asked, Cast, Rogue, room_of};

/// Enough for several chunks of state and of events.
const MEMBERS: usize = 9000;

pub fn not_now() -> Response {
    MatrixError::overloaded("not now", std::time::Duration::from_millis(200)).into_response()
}

fn ids(asked: &Asked) -> impl Iterator<Item = EventId> {
    asked.body.chunks(32).map(|id| EventId::from_bytes(id.try_into().unwrap()))
}

fn is_bulk(asked: &Asked) -> bool {
    ids(asked).count() > 1
}

fn asked_of_all(cast: &Cast, endpoint: &str) -> Vec<Asked> {
    cast.rogues.iter().flat_map(|rogue| rogue.script.asked(endpoint)).collect()
}

fn sources(cast: &Cast, endpoint: &str) -> usize {
    cast.rogues.iter().filter(|rogue| !rogue.script.asked(endpoint).is_empty()).count()
}

/// Asks for the rest of a join, and hangs up.
pub fn let_it_go_on(cast: &Cast, node: &Node) {
    let request = json!({"user": node.user("new"), "via": [cast.rogues[0].name]}).to_string();
    let agent = ureq::Agent::config_builder().proxy(None).build().new_agent();
    agent.post(format!("http://{}{}", node.api, cast.path("join"))).send(request).unwrap();
}

#[test]
fn bad_chunks_of_state_and_of_history_cost_only_their_source() {
    let cast = Cast::new(room_of(MEMBERS), 0, &[None; 4]);
    let spoilers: [fn(&mut Vec<u8>); 3] = [
        |bytes| bytes.iter_mut().step_by(97).for_each(|byte| *byte ^= 1),
        |bytes| bytes.truncate(bytes.len() / 2),
        Vec::clear,
    ];
    let (good, bad) = cast.rogues.split_last().unwrap();
    let node = cast.newcomer(&[&good.name], 1);
    let via = [&bad[0].name];
    let verified = cast.join(&node, &via, "verified");
    let join: EventId = serde_json::from_value(verified["event_id"].clone()).unwrap();
    for (rogue, spoil) in bad.iter().zip(spoilers) {
        rogue.on("chunk", move |it| it.changed(async move |bytes| spoil(bytes)));
        // The residents must still be able to give each other the join.
        rogue.on("packed", move |exchange| {
            let is_bulk = ids(&exchange.asked).any(|id| id != join);
            exchange.changed(async move |bytes| {
                if is_bulk {
                    spoil(bytes)
                }
            })
        });
    }
    // The good one holds back until some bad one has had its chance.
    for endpoint in ["chunk", "packed"] {
        let scripts: Arc<[_]> = bad.iter().map(|rogue| rogue.script.clone()).collect();
        good.on(endpoint, move |exchange| {
            let is_first = scripts.iter().all(|script| script.asked(endpoint).is_empty());
            async move { if is_first { not_now() } else { exchange.answer().await } }
        });
    }
    let whole = cast.join(&node, &via, "whole_state");
    assert_eq!(
        (&whole["stage"], &whole["entries_fetched"]),
        (&json!("whole_state"), &whole["entries"])
    );
    let resident = cast.join(&node, &via, "resident");
    assert_eq!((&resident["stage"], &resident["error"]), (&json!("resident"), &Value::Null));
    assert_settled(&node, &cast, &verified);
}

#[test]
fn a_restart_in_the_middle_of_stage_2_or_3_fetches_only_the_rest() {
    let cast = Cast::new(room_of(MEMBERS), 0, &[None; 3]);
    let mut node = cast.newcomer(&[&cast.rogues[1].name], 1);
    let verified = cast.join(&node, &[&cast.rogues[0].name], "verified");
    let status = |node: &Node| node.get(&cast.path("join")).json;
    let is_early = |asked: &Asked| asked.query.starts_with("range=10");
    for rogue in &cast.rogues {
        rogue.on("chunk", move |it| async move {
            if is_early(&it.asked) { it.answer().await } else { not_now() }
        });
    }
    let_it_go_on(&cast, &node);
    let early: Range = "10".parse().unwrap();
    let keys = cast.room.events.iter().filter_map(|it| Some((it.event_type(), it.state_key()?)));
    let (mut keys, own): (HashSet<_>, _) = (keys.collect(), node.user("new"));
    // A slow join signs a second event, which may follow the first.
    if verified["entries"] != keys.len() {
        keys.insert(("m.room.member", &own));
    }
    assert_eq!(verified["entries"], keys.len());
    keys.retain(|(event_type, key)| early.contains(Range::entry(event_type, key).path()));
    // An entry is counted once it is in the file.
    eventually(|| status(&node)["entries_fetched"] == keys.len());
    assert_eq!(status(&node)["stage"], "verified");
    assert!(sources(&cast, "chunk") > 1);
    node.kill();

    let half: Arc<HashSet<_>> =
        Arc::new(cast.room.events[..MEMBERS * 2 / 3].iter().map(|it| it.id()).collect());
    for rogue in &cast.rogues {
        rogue.script.start_over();
        let half = half.clone();
        rogue.on("packed", move |exchange| {
            // The residents must still be able to give each other the join.
            let passes =
                !is_bulk(&exchange.asked) || ids(&exchange.asked).all(|id| half.contains(&id));
            async move { if passes { exchange.answer().await } else { not_now() } }
        });
    }
    node.start();
    eventually(|| status(&node)["events_fetched"].as_u64() > Some(MEMBERS as u64 / 3));
    let stuck = status(&node);
    assert_eq!(
        (&stuck["stage"], &stuck["entries_fetched"]),
        (&json!("whole_state"), &stuck["entries"])
    );
    let chunks = asked_of_all(&cast, "chunk");
    let is_read = |rogue: &&Rogue| rogue.script.asked("packed").iter().any(is_bulk);
    assert!(cast.rogues.iter().filter(is_read).count() > 1);
    let ranges = Vec::from_iter(chunks.iter().map(|it| &it.query));
    assert!(!chunks.is_empty() && !chunks.iter().any(is_early), "{ranges:?}");
    eventually(|| node.get(&cast.path("state")).json["member"]["stale"] == false);
    node.kill();

    cast.rogues.iter().for_each(|rogue| rogue.script.start_over());
    node.start();
    eventually(|| status(&node)["stage"] == "resident");
    let held: HashSet<_> = cast.room.events[..MEMBERS / 3].iter().map(|it| it.id()).collect();
    assert!(asked_of_all(&cast, "packed").iter().flat_map(ids).all(|id| !held.contains(&id)));
    assert!(asked_of_all(&cast, "chunk").is_empty());
    assert_settled(&node, &cast, &verified);
}

/// The newcomer holds every event, whole and unchanged, and has the state of stage 1.
fn assert_settled(node: &Node, cast: &Cast, verified: &Value) {
    let path = cast.path(&format!("state/{}", verified["event_id"].as_str().unwrap()));
    assert_eq!(node.get(&path).json["state_hash"], verified["state_hash"]);
    let export = String::from_utf8(node.get(&cast.path("export")).bytes).unwrap();
    let held: HashSet<_> = export.lines().collect();
    assert!(cast.room.events.iter().all(|event| held.contains(&*event.to_json())));
}
