//! Members whose feeder is hostile. It may cost them time, and never a right answer.

use std::sync::Arc;

use axum::response::IntoResponse;
use parking_lot::Mutex;
use roomstate_certificate::steps::Draft;
use roomstate_event::SigningKey;
use roomstate_lab::misbehave::Conduct;
use roomstate_protocol::feed::wire::{Message, Update};
use serde_json::{Value, json};

use crate::harness::{Node, eventually};
use crate::members::assert_verifies;
use crate::rogue::{Cast, Rogue, room_of};

/// A member that has joined through a rogue, and is fed by it first. Of its three witnesses, two
/// are honest and one lies.
struct Victim {
    cast: Cast,
    node: Node,
}

impl Victim {
    fn of(prepare: impl FnOnce(&Rogue)) -> Self {
        let cast = Cast::new(room_of(20), 2, &[None, Some(Conduct::Lie)]);
        prepare(&cast.rogues[0]);
        let node = cast.newcomer(&witnesses(&cast), 2);
        cast.join(&node, &[&cast.rogues[0].name], "verified");
        eventually(|| !cast.rogues[0].script.asked("feed").is_empty());
        Self { cast, node }
    }

    /// The victim of a feeder that changes every update.
    fn of_forger(forge: fn(&SigningKey, &mut Update)) -> Self {
        Self::of(|rogue| {
            let key = rogue.server().signing_key().clone();
            rogue.on("feed", move |exchange| {
                let key = key.clone();
                exchange.feed(move |mut message| {
                    if let Message::Update(_, update) = &mut message {
                        forge(&key, update);
                    }
                    message
                })
            });
        })
    }

    fn state(&self) -> Value {
        self.node.get(&self.cast.path("state")).json
    }

    /// Has a new user join elsewhere, and checks every answer until the member has followed.
    fn assert_follows(&self, user: &str) {
        let (host, path) = (&self.cast.honest[0], self.cast.path("state"));
        let gist = |it: &Value| json!([it["heads"], it["state_hash"], it["entries"]]);
        let join = json!({"user_id": host.user(user), "membership": "join"}).to_string();
        assert_eq!(host.post(&self.cast.path("membership"), &join).status, 200);
        eventually(|| {
            let answer = self.state();
            let Some(heads) = answer["heads"].as_array() else { return false };
            let heads: Vec<_> = heads.iter().filter_map(Value::as_str).collect();
            let truth = host.get(&format!("{path}?heads={}", heads.join(","))).json;
            assert_eq!(gist(&answer), gist(&truth));
            answer["member"]["stale"] == false && gist(&answer) == gist(&host.get(&path).json)
        });
    }

    fn assert_finds_an_honest_feeder(&self) {
        self.assert_follows("late");
        self.assert_follows("later");
        // Steps may bring the heads before the witnesses have signed them.
        eventually(|| self.state()["basis"] == "witnesses");
        let answer = self.state();
        assert_verifies(&self.node, &witnesses(&self.cast), &answer);
        eventually(|| {
            let feeder = &self.state()["member"]["feeder"];
            feeder.as_str().is_some_and(|name| name != self.cast.rogues[0].name)
        });
        assert!(self.node.get(&self.cast.path("join")).json["stage"] == "verified");
    }
}

fn witnesses(cast: &Cast) -> [&String; 3] {
    [&cast.honest[0].name, &cast.honest[1].name, &cast.rogues[1].name]
}

#[test]
fn a_member_leaves_a_feeder_that_forges_states() {
    let victim = Victim::of_forger(|key, update| {
        let mut draft = Draft::from_bytes(&update.certificate).unwrap().0;
        draft.finding.entries += 1;
        update.certificate = draft.sign(key);
    });
    victim.assert_finds_an_honest_feeder();
}

#[test]
fn a_member_leaves_a_feeder_that_changes_events() {
    let victim = Victim::of_forger(|_, update| {
        update.frame.iter_mut().step_by(61).for_each(|byte| *byte ^= 1);
    });
    victim.assert_finds_an_honest_feeder();
}

#[test]
fn a_member_leaves_a_feeder_that_withholds_everything_but_heartbeats() {
    let victim = Victim::of(|rogue| rogue.on("feed", |it| it.feed(|_| Message::Heartbeat)));
    victim.assert_finds_an_honest_feeder();
}

#[test]
fn a_member_leaves_a_feeder_that_repeats_one_true_update() {
    let victim = Victim::of(|rogue| {
        rogue.on("feed", |exchange| {
            let mut first = None;
            exchange.feed(move |message| match message {
                Message::Heartbeat => message,
                update => first.get_or_insert(update).clone(),
            })
        })
    });
    victim.assert_finds_an_honest_feeder();
}

#[test]
fn a_member_takes_no_heads_older_than_those_it_gave_before_a_restart() {
    let recorded = Arc::<Mutex<Vec<Message>>>::default();
    let record = recorded.clone();
    let mut victim = Victim::of(|rogue| {
        rogue.on("feed", move |exchange| {
            let record = record.clone();
            exchange.feed(move |message| {
                record
                    .lock()
                    .extend(matches!(message, Message::Update(..)).then(|| message.clone()));
                message
            })
        })
    });
    eventually(|| !recorded.lock().is_empty());
    let old = recorded.lock()[0].clone();
    victim.assert_follows("late");
    let given = victim.state()["heads"].clone();

    victim.node.kill();
    victim.cast.honest.iter_mut().for_each(Node::kill);
    let replayed = Arc::new(Mutex::new(0));
    for rogue in &victim.cast.rogues {
        let (old, replayed) = (old.clone(), replayed.clone());
        rogue.on("feed", move |exchange| {
            let (old, replayed) = (old.clone(), replayed.clone());
            exchange.feed(move |_| {
                *replayed.lock() += 1;
                old.clone()
            })
        });
    }
    victim.node.start();
    eventually(|| {
        assert_eq!(victim.state()["heads"], given);
        *replayed.lock() >= 3
    });
}

#[test]
fn an_event_that_the_feeder_acknowledges_and_drops_reaches_the_room_by_another_way() {
    let victim = Victim::of(|rogue| {
        rogue.on("deliver", async |exchange| {
            let delivery: Value = serde_json::from_slice(&exchange.asked.body).unwrap();
            let saved = delivery["events"].as_array().unwrap().len();
            axum::Json(json!({"saved": saved, "refusal": null})).into_response()
        })
    });
    victim.assert_follows("late");
    let message =
        json!({"sender": victim.node.user("new"), "type": "m.room.message", "content": {}});
    let sent = victim.node.post(&victim.cast.path("send"), &message.to_string());
    let state = victim.cast.path(&format!("state/{}", sent.json["event_id"].as_str().unwrap()));
    eventually(|| victim.cast.honest.iter().all(|resident| resident.get(&state).status == 200));
    assert!(!victim.cast.rogues[0].script.asked("deliver").is_empty());
}

#[test]
fn a_newcomer_whose_witnesses_are_silent_or_absent_calls_no_state_current() {
    let mut cast = Cast::new(room_of(20), 2, &[]);
    let [member, other] = [cast.newcomer(&[&cast.honest[1].name], 1), cast.newcomer(&[], 0)];
    for node in [&member, &other] {
        cast.join(node, &[&cast.honest[0].name], "verified");
    }
    cast.honest[1].kill();
    eventually(|| member.get(&cast.path("state")).json["member"]["stale"] == true);
    // Without witnesses a server is never a member, and has no answer before it has the history.
    let answer = other.get(&cast.path("state"));
    let is_resident = || other.get(&cast.path("join")).json["stage"] == "resident";
    assert!(answer.status == 503 || answer.json["member"].is_null() && is_resident());
}
