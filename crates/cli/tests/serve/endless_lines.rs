//! A member that always has one more ancestor to give.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use axum::extract::OriginalUri;
use axum::routing::get;
use axum::{Json, Router};
use parking_lot::Mutex;
use roomstate_event::Pdu;
use serde_json::{Value, json};

use crate::abusing::send;
use crate::harness::eventually;
use crate::scene::{Player, Scene};

/// The events that a server has yet to hand out, the newest last.
type Line = Arc<Mutex<Vec<Pdu>>>;

/// Adds a member that pushes the last of a line of messages, and answers each request for the next
/// one slowly, with that one alone.
fn push_end_of_line(scene: &Scene, length: usize) -> (Player, Pdu, Line) {
    push_and_answer_after(scene, length, || tokio::time::sleep(Duration::from_millis(200)))
}

fn push_and_answer_after<F: Future<Output = ()> + Send>(
    scene: &Scene,
    length: usize,
    delay: impl Fn() -> F + Clone + Send + Sync + 'static,
) -> (Player, Pdu, Line) {
    let line = Line::default();
    let left = line.clone();
    let next = async move |OriginalUri(uri): OriginalUri| {
        delay().await;
        let is_asked = |event: &mut Pdu| uri.to_string().contains(&event.id().to_string()[1..]);
        let event = left.lock().pop_if(is_asked);
        let event = event.map(|it| serde_json::from_str::<Value>(&it.to_json()).unwrap());
        Json(json!({"pdus": Vec::from_iter(event)}))
    };
    let routes = Router::new()
        .route("/_matrix/federation/v1/backfill/{room}", get(next.clone()))
        .route("/_matrix/federation/v1/event/{id}", get(next));
    let (player, mut sketch) = (scene.add_synapse(routes), scene.sketch(0));
    sketch.messages(&player, sketch.head(), length);
    let mut events = sketch.take_unsent();
    let end = events.pop().unwrap();
    *line.lock() = events;
    _ = send(&player.server, &scene.residents[0], std::slice::from_ref(&end));
    (player, end, line)
}

#[test]
fn a_member_with_an_endless_line_keeps_no_other_from_being_asked() {
    let scene = Scene::new(1);
    let (_hostile, _, endless) = push_end_of_line(&scene, 1000);
    eventually(|| endless.lock().len() < 997);
    let (_honest, message, _) = push_end_of_line(&scene, 4);
    eventually(|| scene.residents[0].state_at(&message).status == 200);
    assert!(!endless.lock().is_empty());
}

#[test]
fn a_member_that_answers_every_other_request_has_few_waiting_for_it() {
    let (scene, open, stalls) = (Scene::new(1), Arc::new(()), Arc::new(AtomicBool::new(false)));
    let counted = Arc::downgrade(&open);
    let stall_in_turn = move || {
        let request = counted.upgrade().filter(|_| stalls.fetch_not(Ordering::Relaxed));
        async move {
            if let Some(_open) = request {
                std::future::pending::<()>().await;
            }
        }
    };
    let _hostile = push_and_answer_after(&scene, 1000, stall_in_turn);
    let stalled = || Arc::strong_count(&open) - 1;
    eventually(|| stalled() >= 2);
    std::thread::sleep(Duration::from_secs(5));
    // One of the loop, one of the holder's task, and one that has just been given up.
    assert!(stalled() <= 3, "{} requests are open", stalled());
}

#[test]
fn a_member_that_is_slow_and_keeps_naming_itself_keeps_no_other_from_being_asked() {
    let (scene, is_asked) = (Scene::new(1), Arc::new(AtomicBool::new(false)));
    let noted = is_asked.clone();
    let stall = move || {
        noted.store(true, Ordering::Relaxed);
        std::future::pending::<()>()
    };
    let nothing = async || Json(json!({"pdus": []}));
    let routes = Router::new()
        .route("/_matrix/federation/v1/backfill/{room}", get(nothing))
        .route("/_matrix/federation/v1/event/{id}", get(stall));
    let (hostile, mut sketch) = (scene.add_synapse(routes), scene.sketch(0));
    let head = sketch.head();
    let mut leave_waiting = |count| {
        let mut waiting = Vec::new();
        for _ in 0..count {
            sketch.messages(&hostile, head, 2);
            waiting.extend(sketch.take_unsent().pop());
        }
        _ = send(&hostile.server, &scene.residents[0], &waiting);
    };
    leave_waiting(10);
    eventually(|| is_asked.load(Ordering::Relaxed));
    let (_honest, message, _) = push_end_of_line(&scene, 2);
    eventually(|| {
        leave_waiting(1);
        std::thread::sleep(Duration::from_millis(500));
        scene.residents[0].state_at(&message).status == 200
    });
}

#[test]
fn members_that_fill_the_list_of_holders_keep_no_other_from_being_asked() {
    let scene = Scene::new(1);
    let (_honest, message, line) = push_end_of_line(&scene, 2);
    let withheld = std::mem::take(&mut *line.lock());
    let _hostile = Vec::from_iter((0..8).map(|_| {
        let (player, _, line) = push_end_of_line(&scene, 2);
        line.lock().clear();
        player
    }));
    *line.lock() = withheld;
    eventually(|| scene.residents[0].state_at(&message).status == 200);
}
