//! What a server tries after it has been thrown out of a private room.

use roomstate_event::{SigningKey, Template, base64};
use roomstate_protocol::join::Welcome;
use serde_json::json;

use crate::abusing::send;
use crate::admitting::holds;
use crate::attacker::Attacker;
use crate::harness::eventually;
use crate::scene::{MEMBER, Player, Scene};

#[test]
fn a_banned_user_s_third_party_invite_does_not_let_its_server_back_in() {
    let mut scene = Scene::new(1);
    let banned = scene.add_player();
    scene.set_join_rule("invite");
    let (key, mut sketch) = (SigningKey::from_seed("id.example", "0", [1; 32]), scene.sketch(0));
    let offer = json!({"public_key": key.verifying_key().to_string()});
    sketch.write(&banned, &[sketch.head()], ("m.room.third_party_invite", Some("token")), offer);
    scene.deliver(0, &mut sketch);
    let ban = scene.set_membership(0, &banned.user, "ban");

    let user = format!("@back:{}", banned.server.name);
    let mut signed = json!({"mxid": user, "token": "token"});
    let signature = base64::encode(key.sign(signed.to_string().as_bytes()));
    signed["signatures"] = json!({"id.example": {key.key_id(): signature}});
    let content = json!({"membership": "invite", "third_party_invite": {"signed": signed}});
    let mut sketch = scene.sketch(0);
    let invite = sketch.write(&banned, &[ban], (MEMBER, Some(&user)), content);
    let back = Player { user, ..banned };
    sketch.set_membership(&back, invite, &back.user, "join");
    let events = sketch.take_unsent();
    for restarts in [false, true] {
        if restarts {
            scene.restart_all();
        }
        send(&back.server, &scene.residents[0], &events).unwrap();
        assert!(!events.iter().any(|event| holds(&scene.residents[0], event)));
        assert!(!scene.offers_join(0, &back) && !scene.shows(0, &back, scene.say(0)));
    }
}

#[test]
fn an_old_join_that_another_server_replays_shows_no_residents() {
    let scene = Scene::new(2);
    let (node, honest) = (&scene.residents[0], Attacker::new(&scene.room_id));
    let template = honest.make_join(node);
    // Its `origin_server_ts` is 0.
    let join = honest.sign(Template {
        event_type: MEMBER.into(),
        state_key: Some(honest.user()),
        content: json!({"membership": "join"}).to_string(),
        ..honest.draft(template.prev_events(), template.auth_events(), 0)
    });
    let residents_told_to = |client: &roomstate_federation::Client| {
        let request = client.put(&node.name, honest.path("join")).bytes(join.to_json());
        Welcome::from_bytes(&honest.server.fetch(request).unwrap()).unwrap().residents
    };
    eventually(|| !residents_told_to(&honest.server.client).is_empty());
    let false_key = SigningKey::from_seed(&honest.server.name, "a", [2; 32]);
    assert!(residents_told_to(&honest.server.as_another(false_key)).is_empty());
}
