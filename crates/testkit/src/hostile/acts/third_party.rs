//! Third-party invites, whose signatures are checked inside the authorisation rules.

use roomstate_event::{SigningKey, base64};
use serde_json::{Value, json};

use super::{Act, Scene, THIRD_PARTY_INVITE, odd_value};
use crate::hostile::dice::Dice;
use crate::hostile::{USERS, signing_key};

/// The first is the one that is mostly used.
const IDENTITY_SERVERS: [&str; 2] = ["id.test", "another-id.test"];

/// Announces a token, or redeems one.
pub fn act(scene: &mut Scene) -> Act {
    let token = scene.dice.pick(&["token", "token", "token", "other"]);
    match (scene.entry)(THIRD_PARTY_INVITE, token) {
        Some((inviter, _)) if scene.dice.percent(80) => redeem(scene, inviter, token),
        None if scene.dice.percent(10) => redeem(scene, USERS[0], token),
        _ => Act::state(scene.moderator(), THIRD_PARTY_INVITE, token, public_keys(scene.dice)),
    }
}

fn public_keys(dice: &mut Dice) -> Value {
    let [usual, other] = IDENTITY_SERVERS.map(|server| {
        let key = signing_key(server).verifying_key().to_string();
        dice.pick(&[format!("{key}="), key.replace('+', "-").replace('/', "_"), key])
    });
    let odd = odd_value(dice);
    match dice.below(16) {
        0..7 => json!({ "public_key": usual }),
        7..9 => json!({"public_keys": [{"public_key": other}, {"public_key": usual}]}),
        9..11 => json!({"public_key": other, "public_keys": [{"public_key": usual}]}),
        11 => json!({ "public_key": other }),
        12 => json!({"public_key": odd, "public_keys": [{"public_key": usual}]}),
        13 => json!({"public_key": usual, "public_keys": odd}),
        14 => json!({"public_keys": [odd, {"public_key": usual}]}),
        _ => json!({"public_keys": [{"public_key": usual}, odd]}),
    }
}

fn redeem(scene: &mut Scene, inviter: &'static str, token: &str) -> Act {
    let target = scene.user_with(&["", "leave", "ban", "join"]);
    let dice = &mut *scene.dice;
    let sender = if dice.percent(90) { inviter } else { dice.pick(&USERS) };
    let mxid = if dice.percent(90) { target } else { dice.pick(&USERS) };
    let mut signed = json!({"mxid": mxid, "token": token});
    let message = signed.to_string();
    let [usual, other] = IDENTITY_SERVERS.map(signing_key);
    let signers: &[&SigningKey] = match dice.below(10) {
        0 => &[&other],
        1 => &[&other, &usual],
        _ => &[&usual],
    };
    for key in signers {
        let signature = base64::encode(key.sign(message.as_bytes()));
        signed["signatures"][key.server()][key.key_id()] = json!(signature);
    }
    let field = dice.pick(&["mxid", "token", "signatures", "unsigned"]);
    match dice.below(25) {
        0 => drop(signed.as_object_mut().map(|signed| signed.remove(field))),
        1 | 2 => signed[field] = odd_value(dice),
        3 => signed["signatures"][dice.pick(&["a.test", "z.test"])] = odd_value(dice),
        4 => {
            signed["signatures"][usual.server()][dice.pick(&["a:1", "ed25519:0"])] = odd_value(dice)
        }
        5 => signed = odd_value(dice),
        _ => {}
    }
    let mut act = Act::member(sender, target, "invite");
    act.content["third_party_invite"] = json!({"display_name": "b...", "signed": signed});
    act
}
