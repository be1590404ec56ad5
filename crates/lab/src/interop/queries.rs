//! What Synapse asks about our users and rooms for its own users, and what it does with rooms.

use anyhow::{Context, Result, ensure};
use roomstate_federation::escape;
use serde_json::json;

use super::Lab;
use super::compare::{agree, arrives};
use super::flows::has_membership;
use super::synapse::ClientListener;
use super::user::{User, get, text};
use crate::loopback::{Resident, eventually};
use crate::policy_server::PolicyServer;

pub fn about_us(lab: &Lab) -> Result<()> {
    let listener = ClientListener::new()?;
    let host = &lab.resident_with(lab.key()?, &listener.settings())?;
    let (ada, bot, user) =
        (listener.register("ada")?, User::of(host, "bot"), lab.synapse_user("sam")?);
    let User::OfSynapse(sam) = &user else { unreachable!() };
    let public =
        json!({"preset": "public_chat", "room_version": lab.version, "room_alias_name": "tea"});
    let room = &text(&ada.call("POST", "/createRoom", Some(&public))?, "room_id")?;
    let space = &bot.create_room(lab.version, "public")?;

    lab.step("Synapse gets our users' profiles and their empty keys", || {
        let profile = |id: &str| sam.call("GET", &format!("/profile/{}", escape(id)), None);
        let name = json!({"displayname": "Ada"});
        ada.call("PUT", &format!("/profile/{}/displayname", escape(&ada.id)), Some(&name))?;
        ensure!(profile(&ada.id)? == name);
        ensure!(eventually("the bot is known", || profile(bot.id()))? == json!({}));
        ensure!(profile(&host.user("nobody")).is_err_and(|it| it.to_string().contains("404")));
        let keys = sam.call("POST", "/keys/query", Some(&json!({"device_keys": {&ada.id: []}})))?;
        ensure!(keys["failures"] == json!({}), "{keys}");
        Ok("no failure".into())
    })?;
    lab.step("Synapse previews our room, and joins another by its alias", || {
        bot.set(space, "m.room.name", json!({"name": "Hall"}))?;
        let child =
            json!({"type": "m.space.child", "state_key": space, "content": {"via": [host.name()]}});
        let own = json!({"creation_content": {"type": "m.space"}, "initial_state": [child]});
        let own = text(&sam.call("POST", "/createRoom", Some(&own))?, "room_id")?;
        let rooms = sam.get_v1(&format!("/rooms/{own}/hierarchy"))?["rooms"].take();
        ensure!(rooms[1]["name"] == "Hall", "{rooms}");
        let alias = format!("#tea:{}", host.name());
        sam.call("POST", &format!("/join/{}", escape(&alias)), Some(&json!({})))?;
        agree(room, &[&user, &bot])
    })?;
    lab.step("both kinds give a faster join the heroes of a room without a name", || {
        [(&user, &bot), (&bot, &user)].into_iter().try_for_each(|(a, b)| has_heroes(lab, a, b))?;
        Ok("two heroes".into())
    })?;
    if lab.version.knocking() {
        lab.step("a knock at Synapse is taken back without `via`", || {
            let room = &user.create_room(lab.version, "knock")?;
            bot.knock(room, lab.synapse.name())?;
            bot.leave(room)?;
            has_membership(&user, room, bot.id(), "leave").map(|()| "it has left".into())
        })?;
    }
    lab.step("a witness follows Synapse's upgrade of its room", || {
        let old = &user.create_room(lab.version, "public")?;
        let entry = format!("auto_join={old}?via={}", lab.synapse.name());
        let witness = &lab.resident_with(lab.key()?, &[entry])?;
        until_resident(witness, old)?;
        let upgrade = json!({"new_version": "12"});
        let upgraded = sam.call("POST", &format!("/rooms/{old}/upgrade"), Some(&upgrade))?;
        let new = &text(&upgraded, "replacement_room")?;
        until_resident(witness, new)?;
        let reader = &User::of(witness, "roomstate");
        arrives(reader, new, &user.say(new, "Moved")?)?;
        agree(new, &[&user, reader])
    })
}

fn has_heroes(lab: &Lab, host: &User, guest: &User) -> Result<()> {
    let room = &host.create_room(lab.version, "public")?;
    guest.join(room, host.server())?;
    agree(room, &[host, guest])?;
    // A template's parents may be a moment old.
    eventually("both users are heroes", || {
        let answer = PolicyServer::start(lab.version)?.join(room, host.server())?;
        let state = answer["state"].as_array().context("no state")?;
        let is_there = |user: &User| state.iter().any(|it| it["state_key"] == user.id());
        ensure!(is_there(host) && is_there(guest) && answer["members_omitted"] == true, "{answer}");
        Ok(())
    })
}

fn until_resident(server: &Resident, room: &str) -> Result<()> {
    eventually("the witness has joined", || {
        let status = get(server, &format!("/rooms/{room}/join"))?;
        ensure!(status["stage"] == "resident", "{status}");
        Ok(())
    })
}
