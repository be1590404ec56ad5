//! Members whose feeder is hostile. It may cost them time, and never a right answer.

use std::fs;
use std::sync::{Arc, OnceLock};

use axum::response::IntoResponse;
use parking_lot::Mutex;
use roomstate_certificate::marks::Word;
use roomstate_certificate::{Claim, Hash};
use roomstate_lab::misbehave::Conduct;
use roomstate_protocol::feed::updates::{Message, Shared, Update};
use serde_json::{Value, json};

use crate::forging::{ALL_WAYS, Forger, Lies};
use crate::harness::{Node, eventually};
use crate::members::assert_verifies;
use crate::rogue::{Cast, Rogue, room_of};
use crate::settling::not_now;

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
        eventually(|| !cast.rogues[0].script.asked("updates").is_empty());
        Self { cast, node }
    }

    /// The victim of a feeder that changes every update.
    fn of_forger(forge: fn(&Forger, &mut Update)) -> Self {
        let lies = Lies::default();
        let victim = Self::of(|rogue| lies.in_updates(rogue, ALL_WAYS, forge));
        eventually(|| lies.count() > 0);
        victim
    }

    fn state(&self) -> Value {
        self.node.get(&self.cast.path("state")).json
    }

    /// Has a new user join elsewhere, and checks every answer until the member has followed.
    fn assert_follows(&self, user: &str) {
        let (host, path) = (&self.cast.honest[0], self.cast.path("state"));
        let summary = |it: &Value| json!([it["heads"], it["state_hash"], it["entries"]]);
        let join = json!({"user_id": host.user(user), "membership": "join"}).to_string();
        assert_eq!(host.post(&self.cast.path("membership"), &join).status, 200);
        eventually(|| {
            let answer = self.state();
            let Some(heads) = answer["heads"].as_array() else { return false };
            let heads: Vec<_> = heads.iter().filter_map(Value::as_str).collect();
            let truth = host.get(&format!("{path}?heads={}", heads.join(","))).json;
            assert_eq!(summary(&answer), summary(&truth));
            answer["member"]["stale"] == false && summary(&answer) == summary(&host.get(&path).json)
        });
    }

    fn assert_finds_an_honest_feeder(&self) {
        self.assert_follows("late");
        self.assert_follows("later");
        let answer = self.state();
        assert_eq!(answer["basis"], "witnesses");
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

/// The feeder signs a false state, and puts it into its witnesses' mouths.
#[test]
fn a_member_leaves_a_feeder_that_forges_states() {
    let victim = Victim::of_forger(|forger, Update { answers, shared }| {
        for signed in answers.iter_mut().chain([&mut shared.own]) {
            if let Word::Statement(word) = &mut signed.answer.word
                && let Claim::Resolution { roots, .. } = &mut word.statement.claim
            {
                (roots.state, roots.entries) = (Hash([7; 32]), roots.entries + 1);
            }
        }
        sign_own_word(forger, shared);
        answers.push(shared.own.clone());
    });
    victim.assert_finds_an_honest_feeder();
}

#[test]
fn a_member_takes_no_number_of_entries_from_its_feeder() {
    let victim = Victim::of_forger(|forger, Update { shared, .. }| {
        if let Word::Statement(word) = &mut shared.own.answer.word
            && let Claim::Resolution { roots, .. } = &mut word.statement.claim
        {
            roots.entries += 1;
        }
        sign_own_word(forger, shared);
    });
    victim.assert_follows("late");
    assert_verifies(&victim.node, &witnesses(&victim.cast), &victim.state());
}

fn sign_own_word(forger: &Forger, shared: &mut Shared) {
    forger.resign(&shared.question, &mut shared.own, |_, own| {
        if let Word::Statement(word) = &mut own.word {
            *word = word.statement.clone().sign(forger.key());
        }
    });
}

#[test]
fn a_member_leaves_a_feeder_that_changes_events() {
    let victim = Victim::of_forger(|_, update| {
        update.shared.copies.iter_mut().step_by(61).for_each(|byte| *byte ^= 1);
    });
    victim.assert_finds_an_honest_feeder();
}

#[test]
fn a_member_leaves_a_feeder_that_withholds_everything_but_heartbeats() {
    let victim = Victim::of(|rogue| rogue.on("updates", |it| it.feed(|_| Message::Heartbeat)));
    victim.assert_finds_an_honest_feeder();
}

#[test]
fn a_member_leaves_a_feeder_that_repeats_one_true_update() {
    let victim = Victim::of(|rogue| {
        rogue.on("updates", |exchange| {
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
        rogue.on("updates", move |exchange| {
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
        rogue.on("updates", move |exchange| {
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
fn an_event_that_a_witness_acknowledges_and_drops_reaches_the_room_by_another_way() {
    let mut cast = Cast::new(room_of(20), 2, &[None, None]);
    // A member asks its witnesses in the order of their names.
    cast.rogues.sort_by_key(|rogue| rogue.name.clone());
    let node = cast.newcomer(&[&cast.rogues[0].name, &cast.rogues[1].name], 1);
    cast.rogues[0].on("deliver", async |_| axum::Json(json!({"saved": 64})).into_response());
    cast.join(&node, &[&cast.honest[1].name], "verified");
    let victim = Victim { cast, node };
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
    eventually(|| member.get(&cast.path("state")).status == 200);
    cast.honest[1].kill();
    eventually(|| member.get(&cast.path("state")).json["member"]["stale"] == true);
    // Without witnesses a server is never a member, and has no answer before it has the history.
    let answer = other.get(&cast.path("state"));
    let is_resident = || other.get(&cast.path("join")).json["stage"] == "resident";
    assert!(answer.status == 503 || answer.json["member"].is_null() && is_resident());
}

/// Every entry of the current state, if the server can give all pages.
fn entries(node: &Node, cast: &Cast) -> Option<Vec<Value>> {
    let (mut next, mut all) = (Some(cast.path("entries?events=true")), Vec::new());
    while let Some(page) = next.map(|path| node.get(&path).json) {
        all.extend(page["events"].as_array()?.iter().cloned());
        next = page["next"].as_str().map(Into::into);
    }
    Some(all)
}

#[test]
fn a_member_keeps_the_whole_state_current_through_lies_restarts_and_damage() {
    let cast = Cast::new(room_of(3000), 0, &[None; 3]);
    let [first, second, witness] = &cast.rogues[..] else { panic!() };
    // Whoever is asked first leaves out every change from then on.
    let liar = Arc::new(OnceLock::new());
    for rogue in &cast.rogues {
        let (liar, name) = (liar.clone(), rogue.name.clone());
        rogue.on("changes", move |exchange| {
            let lies = *liar.get_or_init(|| name.clone()) == name;
            let nothing = axum::Json(json!({"entries": []})).into_response();
            async move { if lies { nothing } else { exchange.answer().await } }
        });
    }
    let mut node = cast.newcomer(&[&witness.name], 1);
    cast.join(&node, &[&first.name, &second.name], "whole_state");
    // From here on, residents prove single entries alone. So all pages come from the copy.
    for rogue in &cast.rogues {
        rogue.on("chunks", async |exchange| {
            let request: Value = serde_json::from_slice(&exchange.asked.body).unwrap();
            let is_entry = request["ranges"][0].as_str().unwrap().len() == 256;
            if is_entry { exchange.answer().await } else { not_now() }
        });
    }
    let send = |node: &Node, event_type: &str, extra: Value| {
        let mut event = json!({"sender": node.user("new"), "type": event_type});
        event.as_object_mut().unwrap().extend(extra.as_object().unwrap().clone());
        let reply = node.post(&cast.path("send"), &event.to_string());
        assert_eq!(reply.status, 200, "{}", reply.json);
        reply.json["event_id"].clone()
    };
    let rename = |node: &Node, name: &str| {
        let content = json!({"membership": "join", "displayname": name});
        send(node, "m.room.member", json!({"state_key": node.user("new"), "content": content}))
    };
    let until_named = |node: &Node, name: Value| {
        eventually(|| {
            let Some(all) = entries(node, &cast) else { return false };
            let own = all.iter().find(|it| it["state_key"] == node.user("new"));
            all.len() as u64 == node.get(&cast.path("state")).json["entries"]
                && own.is_some_and(|it| it["content"]["displayname"] == name)
        })
    };
    rename(&node, "first");
    until_named(&node, json!("first"));
    assert!(liar.get().is_some());

    node.kill();
    node.start();
    let secret = rename(&node, "secret");
    until_named(&node, json!("secret"));
    send(&node, "m.room.redaction", json!({"content": {"redacts": secret}}));
    until_named(&node, Value::Null);

    node.kill();
    let files = fs::read_dir(node.path("data/states")).unwrap().map(|file| file.unwrap().path());
    let copies = Vec::from_iter(files);
    assert!(!copies.is_empty());
    copies.iter().for_each(|file| fs::write(file, [7; 9000]).unwrap());
    node.start();
    rename(&node, "last");
    until_named(&node, json!("last"));
}

#[test]
fn a_member_s_retry_after_a_refusal_makes_no_second_event() {
    let cast = Cast::new(room_of(20), 0, &[None; 2]);
    let node = cast.newcomer(&[&cast.rogues[1].name], 1);
    cast.join(&node, &[&cast.rogues[0].name], "verified");
    let message = json!({"sender": node.user("new"), "type": "m.room.message", "content": {}});
    let send = || node.post(&cast.path("send"), &message.to_string());
    cast.rogues.iter().for_each(|rogue| rogue.on("deliver", async |_| not_now()));
    let refused = send();
    assert_eq!(refused.status, 503);
    assert!(refused.json["event_id"].is_string());

    cast.rogues.iter().for_each(|rogue| rogue.script.start_over());
    eventually(|| {
        let retried = send();
        assert_eq!(retried.json["event_id"], refused.json["event_id"]);
        retried.status == 200
    });
    assert_ne!(send().json["event_id"], refused.json["event_id"]);
}
