//! Strangers who ask a witness more costly questions than it has time for.

use std::collections::BTreeSet;
use std::sync::atomic::{AtomicBool, Ordering};

use axum::Router;
use roomstate_certificate::marks::{self, Span};
use roomstate_event::EventId;
use roomstate_federation::{Client, Request, escape};
use roomstate_protocol::witness::{Question, WitnessReply};
use serde_json::json;

use crate::harness::eventually;
use crate::rogue::{Cast, room_of};
use crate::strangers::Stranger;

const EVENTS: usize = 30_000;

/// A witness at which no asker runs out of budget, as if each question came from another address.
fn witness(ancient_entries: usize) -> Cast {
    let mut cast = Cast::new(room_of(EVENTS), 1, &[]);
    let mut node = cast.honest.remove(0);
    node.kill();
    let node = node.with("--set", "limits.sender_cpu_percent=0");
    cast.honest
        .push(node.with("--set", &format!("limits.ancient_entries={ancient_entries}")).started());
    cast.honest[0].wait_until_ready();
    cast
}

fn post(cast: &Cast, client: &Client, endpoint: &str) -> Request {
    let path = format!("/_roomstate/v1/rooms/{}/{endpoint}", escape(&cast.room.manifest.room_id));
    client.post(&cast.honest[0].name, path)
}

fn ask(cast: &Cast, asker: &Stranger, question: &Question) -> Result<WitnessReply, String> {
    let request = post(cast, &asker.client, "statement").json(question);
    let reply = asker.fetch(request).map_err(|it| it.to_string())?;
    Ok(WitnessReply::from_bytes(&reply).unwrap())
}

/// Asks ever new questions, several at a time, until one is refused for this reason.
fn flood(asker: &Stranger, reason: &str, question: impl Fn() -> Request + Sync) {
    let is_refused = AtomicBool::new(false);
    let keep_asking = || {
        eventually(|| {
            let reply = asker.fetch(question()).map_err(|it| it.to_string());
            let refusal = reply.err().filter(|it| !it.contains("not resolved here"));
            assert!(refusal.iter().all(|it| it.contains(reason)), "{refusal:?}");
            is_refused.fetch_or(refusal.is_some(), Ordering::Relaxed)
        });
    };
    std::thread::scope(|scope| (0..16).for_each(|_| drop(scope.spawn(keep_asking))));
}

fn ids(cast: &Cast, positions: &[usize]) -> Vec<EventId> {
    positions.iter().map(|&it| cast.room.events[it].id()).collect()
}

#[test]
fn feeds_get_only_a_share_of_a_witness_s_time_and_newcomers_are_answered_beyond_it() {
    let cast = witness(32_768);
    cast.set_state("m.room.history_visibility", json!({"history_visibility": "world_readable"}));
    let last = cast.room.events.len() - 1;
    let back = |_| last - rand::random_range(100..2500);
    let (create, feeder) = (&cast.room.events[0], &Stranger::serving(Router::new()));
    flood(feeder, "merges for feeds are over their budget", || {
        let heads =
            BTreeSet::from_iter(ids(&cast, &Vec::from_iter((0..6).map(back).chain([last]))));
        let (heads, bases, events) = (Vec::from_iter(heads), Vec::new(), Vec::new());
        let question =
            marks::Question { create: create.id(), heads, bases, span: Span::ALL, events };
        post(&cast, &feeder.client, "marks").bytes(question.to_bytes())
    });
    let question = Question::Heads(ids(&cast, &[last - 900, last]));
    ask(&cast, &Stranger::serving(Router::new()), &question).unwrap();
}

#[test]
fn old_states_get_only_a_share_of_a_witness_s_time_and_are_answered_later() {
    let cast = witness(1000);
    let last = cast.room.events.len() - 1;
    let old = || Question::Heads(ids(&cast, &[rand::random_range(100..20_000)]));
    let asker = Stranger::serving(Router::new());
    let request = || post(&cast, &asker.client, "statement").json(&old());
    flood(&asker, "so far back are over their budget", request);
    ask(&cast, &asker, &Question::Heads(ids(&cast, &[last]))).unwrap();
    eventually(|| ask(&cast, &asker, &Question::Heads(ids(&cast, &[50, last]))).is_ok());
}
