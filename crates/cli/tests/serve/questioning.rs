//! Strangers who ask a witness more costly questions than it has time for.

use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};

use axum::Router;
use roomstate_event::EventId;
use roomstate_federation::escape;
use roomstate_protocol::witness::{Question, WitnessReply};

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

fn ask(cast: &Cast, asker: &Stranger, question: &Question) -> Result<WitnessReply, String> {
    let path = format!("/_roomstate/v1/rooms/{}/statement", escape(&cast.room.manifest.room_id));
    let request = asker.client.post(&cast.honest[0].name, path).json(question);
    let reply = asker.fetch(request).map_err(|it| it.to_string())?;
    Ok(WitnessReply::from_bytes(&reply).unwrap())
}

/// Asks ever new questions, several at a time, until one is refused for this reason.
fn flood(cast: &Cast, reason: &str, question: impl Fn(usize) -> Question + Sync) {
    let (next, is_refused) = (AtomicUsize::new(0), AtomicBool::new(false));
    let keep_asking = || {
        let asker = Stranger::serving(Router::new());
        eventually(|| {
            let reply = ask(cast, &asker, &question(next.fetch_add(1, Ordering::Relaxed)));
            is_refused.fetch_or(reply.is_err_and(|it| it.contains(reason)), Ordering::Relaxed)
        });
    };
    std::thread::scope(|scope| (0..4).for_each(|_| drop(scope.spawn(keep_asking))));
}

fn ids(cast: &Cast, positions: &[usize]) -> Vec<EventId> {
    positions.iter().map(|&it| cast.room.events[it].id()).collect()
}

#[test]
fn feeds_get_only_a_share_of_a_witness_s_time_and_newcomers_are_answered_beyond_it() {
    let cast = witness(32_768);
    let last = cast.room.events.len() - 1;
    let heads = |number: usize| ids(&cast, &[last - 1000 - number * 997 % 2000, last]);
    flood(&cast, "merges for feeds are over their budget", |number| Question::Feed {
        heads: heads(number),
        unmerged: Vec::new(),
    });
    let question = Question::Heads(ids(&cast, &[last - 900, last]));
    ask(&cast, &Stranger::serving(Router::new()), &question).unwrap();
}

#[test]
fn old_states_get_only_a_share_of_a_witness_s_time_and_are_answered_later() {
    let cast = witness(1000);
    let last = cast.room.events.len() - 1;
    let old = |number: usize| Question::Heads(ids(&cast, &[100 + number * 7919 % 20_000, last]));
    flood(&cast, "so far back are over their budget", old);
    let asker = Stranger::serving(Router::new());
    ask(&cast, &asker, &Question::Heads(ids(&cast, &[last]))).unwrap();
    eventually(|| ask(&cast, &asker, &Question::Heads(ids(&cast, &[50, last]))).is_ok());
}
