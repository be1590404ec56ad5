//! Every kind of event, from each kind of server to the other.

use anyhow::{Result, ensure};
use roomstate_federation::escape;
use serde_json::json;

use super::Lab;
use super::compare::{agree, agree_at, arrives, events, refused};
use super::user::{User, text};
use crate::loopback::{Resident, eventually};

/// The same story twice: once the rooms live on Synapse, and once on roomstate.
pub fn both_ways(lab: &Lab) -> Result<()> {
    let resident = &lab.resident()?;
    let (sam, ada) = (&lab.synapse_user("sam")?, &User::of(resident, "ada"));
    for (host, guest, whose) in [(sam, ada, "Synapse's"), (ada, sam, "our")] {
        let room = &host.create_room(lab.version, lab.closed_join_rule())?;
        let story = Story { lab, resident, host, guest, room };
        lab.step(&format!("knocks and invites, from outside {whose} room"), || {
            story.at_the_door()
        })?;
        lab.step(&format!("messages, power levels and redactions in {whose} room"), || {
            story.inside()
        })?;
        lab.step(&format!("an event with a transaction ID in {whose} room"), || {
            marked_event(lab, resident, (ada, sam), room)
        })?;
        lab.step(&format!("leaving, coming back and a ban in {whose} room"), || story.out_again())?;
        if lab.version.restricted_joins() {
            lab.step(&format!("a join of {whose} restricted room"), || story.restricted())?;
        }
    }
    Ok(())
}

struct Story<'a> {
    lab: &'a Lab<'a>,
    resident: &'a Resident,
    host: &'a User<'a>,
    guest: &'a User<'a>,
    room: &'a str,
}

impl Story<'_> {
    /// The guest's server is not in the room, until the very end.
    fn at_the_door(&self) -> Result<String> {
        let Self { host, guest, room, .. } = *self;
        refused(guest.join(room, host.server()))?;
        if self.lab.version.knocking() {
            guest.knock(room, host.server())?;
            self.host_sees("knock")?;
        } else {
            refused(guest.knock(room, host.server()))?;
        }

        self.invite()?;
        guest.leave(room)?;
        self.host_sees("leave")?;
        self.guest_is_invited(false)?;

        self.invite()?;
        host.set_membership(room, guest.id(), "leave")?;
        self.guest_is_invited(false)?;

        self.invite()?;
        guest.join(room, host.server())?;
        self.guest_is_invited(false)?;
        agree(room, &[host, guest])
    }

    fn inside(&self) -> Result<String> {
        let Self { lab, resident, host, guest, room } = *self;
        let before = events(lab, resident, room)?.len();
        refused(guest.set_level(room, guest.id(), 50))?;
        host.set_level(room, guest.id(), 100)?;
        agree(room, &[host, guest])?;
        guest.set_level(room, "@somebody:else.example", 10)?;
        for (writer, reader) in [(host, guest), (guest, host)] {
            let message = writer.say(room, "A mistake")?;
            ensure!(arrives(reader, room, &message)?["content"]["body"] == "A mistake");
            arrives(reader, room, &writer.redact(room, &message)?)?;
            self.is_redacted(&message)?;
        }
        guest.set_level(room, guest.id(), 0)?;
        agree(room, &[host, guest])?;
        agree_at(lab, resident, &events(lab, resident, room)?[before..])
    }

    fn out_again(&self) -> Result<String> {
        let Self { host, guest, room, .. } = *self;
        guest.leave(room)?;
        self.host_sees("leave")?;
        host.set(room, "m.room.join_rules", json!({"join_rule": "public"}))?;
        guest.rejoin(room, host.server())?;
        arrives(host, room, &eventually("it is back", || guest.say(room, "Back again"))?)?;
        let found = agree(room, &[host, guest])?;

        host.set_membership(room, guest.id(), "ban")?;
        eventually("the guest hears of its ban", || refused(guest.say(room, "Am I banned?")))?;
        refused(guest.rejoin(room, host.server()))?;
        Ok(found)
    }

    fn restricted(&self) -> Result<String> {
        let Self { lab, host, guest, .. } = *self;
        let (lobby, room) = &restricted_room(lab, host)?;
        refused(guest.join(room, host.server()))?;
        guest.join(lobby, host.server())?;
        guest.join(room, host.server())?;
        let join = host.content(room, "m.room.member", guest.id())?;
        ensure!(join["join_authorised_via_users_server"] == host.id(), "{join}");
        agree(room, &[host, guest])
    }

    fn invite(&self) -> Result<()> {
        self.host.set_membership(self.room, self.guest.id(), "invite")?;
        self.guest_is_invited(true)
    }

    fn guest_is_invited(&self, wanted: bool) -> Result<()> {
        invite_shows(self.guest, self.room, wanted)
    }

    fn host_sees(&self, membership: &str) -> Result<()> {
        has_membership(self.host, self.room, self.guest.id(), membership)
    }

    /// Checks that neither server hands the message's content to the other any more.
    fn is_redacted(&self, id: &str) -> Result<()> {
        let (ours, theirs) = (&self.resident.key, &self.lab.synapse.key);
        for (asker, holder) in [(ours, theirs), (theirs, ours)] {
            eventually("the message is redacted", || {
                let event = self.lab.event(asker, holder.server(), id)?;
                ensure!(event["content"] == json!({}), "{} hands out {event}", holder.server());
                Ok(())
            })?;
        }
        Ok(())
    }
}

/// An event that was sent with a `txn_id` has a field that Matrix does not know. Its content hash
/// covers that field, so Synapse would redact the event if it dropped the field.
fn marked_event(
    lab: &Lab,
    resident: &Resident,
    (ada, sam): (&User, &User),
    room: &str,
) -> Result<String> {
    let content = json!({"body": "Once"});
    let message =
        json!({"sender": ada.id(), "type": "m.room.message", "content": content, "txn_id": "1"});
    let sent = resident.post(&format!("/{room}/send"), message)?;
    let (id, mark) = (&text(&sent, "event_id")?, &sent["event"]["hashes"]["roomstate_txn"]);
    ensure!(mark.is_string(), "{sent} has no mark");
    ensure!(arrives(sam, room, id)?["content"] == content, "Synapse has redacted it");
    let copy = lab.event(&resident.key, lab.synapse.name(), id)?;
    ensure!(copy["hashes"]["roomstate_txn"] == *mark, "Synapse hands out {copy}");
    Ok("Synapse keeps it whole".into())
}

/// Waits until a user's client would show an invite to the room, or no longer would.
pub fn invite_shows(user: &User, room: &str, wanted: bool) -> Result<()> {
    eventually("the guest's invites are up to date", || {
        ensure!(user.is_invited(room)? == wanted, "being invited is not {wanted}");
        Ok(())
    })
}

/// Waits until the server of `observer` has this membership for a user.
pub fn has_membership(observer: &User, room: &str, user: &str, membership: &str) -> Result<()> {
    eventually(&format!("{} sees the membership of {user}", observer.server()), || {
        let content = observer.content(room, "m.room.member", user)?;
        ensure!(content["membership"] == membership, "{content} is no {membership}");
        Ok(())
    })
}

/// A public room, and one that only its members may join. Before version 8, both are public.
fn restricted_room(lab: &Lab, host: &User) -> Result<(String, String)> {
    let lobby = host.create_room(lab.version, "public")?;
    let room = host.create_room(lab.version, "invite")?;
    let allow = json!([{"type": "m.room_membership", "room_id": lobby}]);
    let rule = if lab.version.restricted_joins() { "restricted" } else { "public" };
    host.set(&room, "m.room.join_rules", json!({"join_rule": rule, "allow": allow}))?;
    Ok((lobby, room))
}

/// Synapse joins through `host`, which then goes down. `other` has never heard from Synapse.
pub fn without_the_gateway(lab: &Lab) -> Result<()> {
    let (host, other, late) = (lab.resident()?, lab.resident()?, lab.resident()?);
    let (sam, eve, lee) =
        (lab.synapse_user("sam")?, User::of(&other, "eve"), User::of(&late, "lee"));
    let admin = User::of(&host, "admin");
    let (lobby, room) = &restricted_room(lab, &admin)?;
    for room in [lobby, room] {
        eve.join(room, host.name())?;
        sam.join(room, host.name())?;
        agree(room, &[&sam, &admin, &eve])?;
    }
    drop(host);
    lab.step("our events reach Synapse, though the server it joined through is down", || {
        arrives(&sam, room, &eve.say(room, "Still here")?)?;
        Ok("a message".into())
    })?;
    lab.step("so does a verified join of a restricted room, and what follows it", || {
        for room in [lobby, room] {
            let statuses = lee.join(room, other.name())?;
            ensure!(statuses[0]["stage"] == "verified", "{statuses:?}");
            agree(room, &[&sam, &eve, &lee])?;
        }
        arrives(&sam, room, &lee.say(room, "Me too")?)?;
        agree(room, &[&sam, &lee])
    })
}

/// An ACL names hosts without their ports, so this server of ours has another loopback address.
pub fn what_is_withheld(lab: &Lab) -> Result<()> {
    let resident = &lab.resident_with(lab.key_at("127.0.0.2")?, &[])?;
    let (sam, ada) = (&lab.synapse_user("sam")?, &User::of(resident, "ada"));
    let (room, other) =
        (&ada.create_room(lab.version, "public")?, &ada.create_room(lab.version, "public")?);
    let served = |id: &str| lab.event(&lab.synapse.key, resident.name(), id);
    // An event that the asker may not read must look like one that does not exist.
    let is_withheld = |id: &str| {
        let answer = served(id).map_err(|error| error.to_string());
        ensure!(answer == Err("404 M_NOT_FOUND: no such event".into()), "{answer:?}");
        let path = format!("/_matrix/federation/v1/backfill/{room}?limit=9&v={}", escape(id));
        refused(lab.ask(&lab.synapse.key, resident.name(), &path))
    };
    lab.step("Synapse gets only the history that it may see", || {
        let shared = ada.say(room, "For all who come")?;
        ada.set(room, "m.room.history_visibility", json!({"history_visibility": "joined"}))?;
        let secret = ada.say(room, "Between us")?;
        is_withheld(&shared)?;
        sam.join(room, resident.name())?;
        let later = ada.say(room, "Welcome")?;
        for (id, is_visible) in [(shared, true), (secret, false), (later, true)] {
            ensure!(served(&id)?["content"]["body"].is_string() == is_visible, "{id}");
        }
        agree(room, &[sam, ada])
    })?;
    lab.step("an ACL shuts Synapse out, until it is lifted", || {
        sam.join(other, resident.name())?;
        let acl = |deny: &[&str]| {
            ada.set(room, "m.room.server_acl", json!({"allow": ["*"], "deny": deny}))
        };
        acl(&["127.0.0.1"])?;
        let (ours, theirs) = (ada.say(room, "Without them")?, sam.say(room, "Let me in")?);
        // Synapse sends its events in order, whatever their rooms.
        arrives(ada, other, &sam.say(other, "Later")?)?;
        arrives(sam, other, &ada.say(other, "Later still")?)?;
        ensure!(ada.event(room, &theirs).is_err(), "we have taken an event from a denied server");
        ensure!(sam.event(room, &ours).is_err(), "we have sent an event to a denied server");
        is_withheld(&ours)?;
        arrives(sam, room, &acl(&[])?)?;
        arrives(ada, room, &sam.say(room, "Thank you")?)?;
        agree(room, &[sam, ada])
    })
}
