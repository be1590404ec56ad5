//! Events that their deliverer has redacted. Their IDs and their signatures still hold.

use std::time::Instant;

use roomstate_event::Pdu;
use serde_json::{Value, json};

use crate::abusing::{export, send};
use crate::attacker::Attacker;
use crate::federating::import;
use crate::harness::{Node, eventually};
use crate::scene::{Player, Scene};

/// An ACL that no resident has yet.
fn new_acl(scene: &Scene, admin: &Player, content: Value) -> Pdu {
    let mut sketch = scene.sketch(0);
    sketch.write(admin, &sketch.room.heads(), ("m.room.server_acl", Some("")), content);
    sketch.take_unsent().remove(0)
}

#[test]
fn an_acl_without_its_content_shuts_nobody_out_and_its_whole_copy_is_fetched() {
    let mut scene = Scene::new(3);
    let [admin, relay] = [(); 2].map(|()| scene.add_player());
    scene.set_power(0, json!({&admin.user: 100}));
    scene.converge();
    let acl = new_acl(&scene, &admin, json!({"allow": ["*"]}));
    send(&relay.server, &scene.residents[1], &[acl.redacted()]).unwrap();
    scene.assert_survives(|_| ());

    scene.residents[0].save(std::slice::from_ref(&acl));
    let is_whole = |it: &Pdu| it.id() == acl.id() && it.is_whole();
    eventually(|| scene.residents.iter().all(|it| export(it, &scene.room_id).iter().any(is_whole)));
}

#[test]
fn an_acl_without_its_content_lifts_no_earlier_one_and_counts_once_it_is_whole() {
    let mut scene = Scene::new(1);
    let [admin, relay] = [(); 2].map(|()| scene.add_player());
    scene.set_power(0, json!({&admin.user: 100}));
    let denial = new_acl(&scene, &admin, json!({"allow": ["elsewhere"]}));
    send(&relay.server, &scene.residents[0], &[denial.redacted()]).unwrap();
    assert!(scene.offers_join(0, &relay));
    send(&admin.server, &scene.residents[0], std::slice::from_ref(&denial)).unwrap();
    assert!(!scene.offers_join(0, &relay));

    let later = new_acl(&scene, &admin, json!({"allow": ["elsewhere", "too"]}));
    scene.residents[0].save(&[later.redacted()]);
    for restarts in [false, true] {
        if restarts {
            scene.restart_all();
        }
        assert!(scene.shows(0, &relay, denial.id()) && !scene.shows(0, &relay, later.id()));
        assert!(!scene.offers_join(0, &relay));
    }
}

#[test]
fn content_that_follows_a_redacted_copy_is_charged_to_its_deliverer() {
    let node = Node::new().with("--set", "limits.sender_kib_per_s=16").started();
    let member = Attacker::new(&node.create_room(json!({"creator": node.user("ada")})));
    let join = member.join(&node);
    let is_stored = |_: &u64| {
        let event = member.message(&[join.id()], &join, 60_000);
        [event.redacted(), event].map(|it| send(&member.server, &node, &[it]).is_ok()) == [true; 2]
    };
    let began = Instant::now();
    let stored_kib = (0..200).take_while(is_stored).count() as u64 * 60_000 / 1024;
    assert!(
        stored_kib <= 64 + 16 * (61 + began.elapsed().as_secs()),
        "{stored_kib} KiB were taken"
    );
}

#[test]
fn a_server_s_own_redacted_events_do_not_keep_honest_ones_blank() {
    let scene = Scene::new(2);
    let [hostile, honest] = [(); 2].map(|()| scene.add_player());
    scene.converge();
    let mut sketch = scene.sketch(0);
    let mut say = |player, parent| {
        sketch.write(player, &[parent], ("m.room.message", None), json!({"body": "Hi"}))
    };
    let last = (0..5000).fold(scene.sketch(0).head(), |last, _| say(&hostile, last));
    (0..10).fold(last, |last, _| say(&honest, last));
    let events = sketch.take_unsent();
    import(&scene.residents[1], &Vec::from_iter(events.iter().map(Pdu::redacted)));
    scene.converge();

    scene.residents[0].save(&events[5000..]);
    let is_honest_and_whole = |it: &&Pdu| it.is_whole() && it.content() == r#"{"body":"Hi"}"#;
    let whole =
        || export(&scene.residents[1], &scene.room_id).iter().filter(is_honest_and_whole).count();
    eventually(|| whole() == 10);
}
