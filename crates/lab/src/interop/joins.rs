//! Each kind of server joins a room that lives on the other.

use anyhow::Result;
use serde_json::json;

use super::Lab;
use super::compare::{agree, agree_at, events};
use super::user::User;
use crate::loopback::Resident;

/// The room lives on `host` and `other`. A third server has members in it and then vanishes, so
/// that its key can only come from a notary.
pub fn synapse_joins_through_us(lab: &Lab) -> Result<()> {
    let [host, other, vanishing] = [lab.key()?, lab.key()?, lab.key()?];
    let of_host = [format!("peers={}", host.server())];
    let of_both = [format!("peers={},{}", other.server(), vanishing.server())];
    let host = lab.resident_with(host, &of_both)?;
    let other = lab.resident_with(other, &of_host)?;
    let vanishing = lab.resident_with(vanishing, &of_host)?;
    let (admin, guest) = (User::of(&host, "admin"), User::of(&other, "guest"));
    let room = &admin.create_room(lab.version, "public")?;
    populate(lab, room, &admin, [&other, &vanishing, &host])?;
    agree(room, &[&admin, &guest, &User::of(&vanishing, "guest")])?;
    let key_query = format!("/_matrix/key/v2/query/{}", vanishing.name());
    lab.ask(&host.key, lab.notary.name(), &key_query)?;
    drop(vanishing);

    let sam = lab.synapse_user("sam")?;
    lab.step("Synapse joins through us, with keys from our notary", || {
        sam.join(room, host.name())?;
        agree(room, &[&sam, &admin])
    })?;
    lab.step("both kinds change the state", || {
        let before = events(lab, &host, room)?.len();
        guest.set_membership(room, guest.id(), "join")?;
        agree(room, &[&sam, &guest])?;
        sam.say(room, "Hello")?;
        let renamed = json!({"membership": "join", "displayname": "Sam"});
        sam.send(room, "m.room.member", Some(sam.id()), renamed)?;
        admin.set(room, "m.room.name", json!({"name": "Both kinds"}))?;
        agree(room, &[&sam, &admin, &guest])?;
        agree_at(lab, &host, &events(lab, &host, room)?[before..])
    })?;
    lab.step("we resolve the room, with keys from Synapse as our notary", || {
        let notaries = [format!("federation.notaries={}", lab.synapse.name())];
        let trusting = lab.resident_with(lab.key()?, &notaries)?;
        trusting.text("POST", "/_roomstate/v1/import", &host.export(room)?)?;
        agree(room, &[&sam, &User::of(&trusting, "reader")])
    })
}

/// Users of these servers come and go.
fn populate(lab: &Lab, room: &str, admin: &User, servers: [&Resident; 3]) -> Result<()> {
    for number in 0..lab.args.changes {
        let server = servers[if number < servers.len() { number } else { lab.roll(servers.len()) }];
        let user = User::of(server, &format!("user{number}"));
        crate::loopback::eventually("a peer has the room", || {
            user.set_membership(room, user.id(), "join")
        })?;
        match lab.roll(10) {
            0 => user.set_membership(room, user.id(), "leave")?,
            1 => admin.set_membership(room, user.id(), "ban")?,
            2 => admin.set(room, "m.room.topic", json!({"topic": user.id()}))?,
            _ => continue,
        };
    }
    Ok(())
}
