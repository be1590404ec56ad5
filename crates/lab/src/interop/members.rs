//! A member, which holds no history, in a room that it shares with Synapse.

use anyhow::{Context, Result, ensure};
use serde_json::{Value, json};

use super::Lab;
use super::compare::{agree, arrives, refused, same};
use super::flows::{has_membership, invite_shows};
use super::user::{User, get, text};
use crate::loopback::{Resident, eventually};

/// Two residents and a member, whose witness is the second resident.
struct Servers<'a> {
    lab: &'a Lab<'a>,
    host: Resident,
    witness: Resident,
    member: Resident,
}

pub fn beside_synapse(lab: &Lab) -> Result<()> {
    let (host, witness) = (lab.resident()?, lab.resident()?);
    let member =
        lab.resident_with(lab.key()?, &[format!("witnesses.servers={}", witness.name())])?;
    let servers = Servers { lab, host, witness, member };
    lab.step("a member and Synapse talk in Synapse's room", || servers.talking())?;
    lab.step("a member's events reach Synapse through any resident", || servers.any_resident())?;
    lab.step("Synapse answers a member's invites through that member", || servers.inviting())?;
    lab.step("a member's further users answer Synapse's invites", || servers.being_invited())?;
    lab.step("Synapse keeps a member's join that has a txn_id", || servers.marked_join(false))?;
    if lab.version.restricted_joins() {
        lab.step("and one that a resident has vouched for", || servers.marked_join(true))?;
        lab.step("joins of a restricted room, on a member and beside it", || servers.restricted())?;
        lab.step("a member vouches for Synapse's join of a restricted room", || {
            servers.vouching()
        })?;
    }
    lab.step("a member becomes a resident while Synapse talks", || servers.settling())
}

impl Servers<'_> {
    fn talking(&self) -> Result<String> {
        let (sam, mia) = (&self.lab.synapse_user("sam")?, &User::of(&self.member, "mia"));
        let room = &self.synapse_room(sam)?;
        ensure!(arrives(sam, room, &mia.say(room, "Hello")?)?["content"]["body"] == "Hello");
        let mistake = sam.say(room, "A mistake")?;
        ensure!(self.shown(room, &mistake)?["content"]["body"] == "A mistake");
        self.shown(room, &sam.redact(room, &mistake)?)?;
        ensure!(self.shown(room, &mistake)?["content"] == json!({}), "it is not redacted");
        self.shown(room, &sam.set_level(room, mia.id(), 50)?)?;
        arrives(sam, room, &mia.set(room, "m.room.name", json!({"name": "A member's"}))?)?;
        let found = self.agree(room, sam)?;

        sam.set_membership(room, mia.id(), "ban")?;
        eventually("the member hears of its ban", || {
            let timeline = get(&self.member, &format!("/rooms/{room}/timeline"))?;
            ensure!(timeline["member"]["removed"] == true, "{}", timeline["member"]);
            Ok(())
        })?;
        self.require_no_back_off().map(|()| found)
    }

    /// Synapse joins through a resident that then goes down, so none sends it everything.
    fn any_resident(&self) -> Result<String> {
        let (sam, mia) = (&self.lab.synapse_user("sam")?, &User::of(&self.member, "mia"));
        let (room, gateway) = (&self.our_room("public")?, self.lab.resident()?);
        User::of(&gateway, "gus").join(room, self.host.name())?;
        sam.join(room, gateway.name())?;
        self.agree(room, sam)?;
        drop(gateway);
        arrives(sam, room, &mia.say(room, "Still here")?)?;
        self.shown(room, &sam.say(room, "So am I")?)?;
        mia.leave(room)?;
        has_membership(sam, room, mia.id(), "leave").map(|()| "a message and a leave".into())
    }

    /// Synapse is not in the room, and knows no server in it but the member.
    fn inviting(&self) -> Result<String> {
        let (sam, mia) = (&self.lab.synapse_user("sam")?, &User::of(&self.member, "mia"));
        let (admin, room) =
            (&User::of(&self.host, "admin"), &self.our_room(self.lab.closed_join_rule())?);
        self.shown(room, &admin.set_level(room, mia.id(), 50)?)?;
        let invite = |user: &User| {
            self.shown(room, &mia.set_membership(room, user.id(), "invite")?)?;
            invite_shows(user, room, true)
        };
        let is_now = |user: &User, membership| has_membership(mia, room, user.id(), membership);
        let stranger = self.lab.resident()?;
        for guest in [&User::of(&stranger, "eve"), sam] {
            refused(guest.join(room, self.member.name()))?;
            if self.lab.version.knocking() {
                guest.knock(room, self.member.name())?;
                is_now(guest, "knock")?;
            }

            invite(guest)?;
            guest.leave(room)?;
            is_now(guest, "leave")?;

            invite(guest)?;
            mia.set_membership(room, guest.id(), "leave")?;
            invite_shows(guest, room, false)?;

            invite(guest)?;
            guest.join(room, self.member.name())?;
            is_now(guest, "join")?;
        }
        arrives(sam, room, &mia.say(room, "Welcome")?)?;
        self.shown(room, &sam.say(room, "Thank you")?)?;
        let found = self.agree(room, sam)?;
        self.require_no_back_off().map(|()| found)
    }

    fn being_invited(&self) -> Result<String> {
        let sam = &self.lab.synapse_user("sam")?;
        let room = &self.synapse_room(sam)?;
        self.shown(room, &sam.set(room, "m.room.join_rules", json!({"join_rule": "invite"}))?)?;
        let [keen, coy] = ["keen", "coy"].map(|name| User::of(&self.member, name));
        refused(keen.join(room, sam.server()))?;
        for user in [&keen, &coy] {
            arrives(
                &User::of(&self.host, "admin"),
                room,
                &sam.set_membership(room, user.id(), "invite")?,
            )?;
            invite_shows(user, room, true)?;
        }
        coy.leave(room)?;
        self.join_further_user(&keen, room, sam)?;
        for (user, membership) in [(&keen, "join"), (&coy, "leave")] {
            invite_shows(user, room, false)?;
            has_membership(sam, room, user.id(), membership)?;
        }
        self.agree(room, sam)
    }

    fn restricted(&self) -> Result<String> {
        let (sam, max) = (&self.lab.synapse_user("sam")?, &User::of(&self.member, "max"));
        let admin = &User::of(&self.host, "admin");
        let (lobby, room) = (&self.our_room("public")?, &self.our_room("public")?);
        let mut levels = admin.content(room, "m.room.power_levels", "")?;
        levels["invite"] = 50.into();
        admin.set(room, "m.room.power_levels", levels)?;
        let allow = json!([{"type": "m.room_membership", "room_id": lobby}]);
        let rules = json!({"join_rule": "restricted", "allow": allow});
        self.shown(room, &admin.set(room, "m.room.join_rules", rules)?)?;

        refused(sam.join(room, self.member.name()))?;
        sam.join(lobby, self.member.name())?;
        // Synapse takes an authoriser only from the server that it has asked, and then asks the next.
        sam.join(room, &format!("{}&via={}", self.member.name(), self.host.name()))?;
        refused(max.join(room, self.host.name()))?;
        self.join_further_user(max, lobby, sam)?;
        self.join_further_user(max, room, sam)?;
        for user in [sam, max] {
            let join = sam.content(room, "m.room.member", user.id())?;
            ensure!(join["join_authorised_via_users_server"] == admin.id(), "{join}");
        }
        self.agree(room, sam)
    }

    /// The ID leaves a field that Matrix does not know, which the event's hash and the signature of
    /// a resident that vouches for it both cover.
    fn marked_join(&self, is_restricted: bool) -> Result<String> {
        let (sam, tom) = (&self.lab.synapse_user("sam")?, &User::of(&self.member, "tom"));
        let (admin, room) = (&User::of(&self.host, "admin"), &self.synapse_room(sam)?);
        if is_restricted {
            let lobby = &self.synapse_room(sam)?;
            self.join_further_user(tom, lobby, sam)?;
            let mut levels = sam.content(room, "m.room.power_levels", "")?;
            (levels["invite"], levels["users"][admin.id()]) = (50.into(), 50.into());
            sam.set(room, "m.room.power_levels", levels)?;
            let allow = json!([{"type": "m.room_membership", "room_id": lobby}]);
            let rules = json!({"join_rule": "restricted", "allow": allow});
            let id = &sam.set(room, "m.room.join_rules", rules)?;
            arrives(admin, room, id).and(self.shown(room, id))?;
        }
        let request = json!({"user_id": tom.id(), "membership": "join", "txn_id": "1"});
        let join = || {
            let sent = self.member.post(&format!("/{room}/membership"), request.clone())?;
            text(&sent, "event_id")
        };
        let id = &join()?;
        arrives(sam, room, id)?;
        let copy = self.lab.event(&self.host.key, self.lab.synapse.name(), id)?;
        ensure!(copy["hashes"]["roomstate_txn"].is_string(), "Synapse hands out {copy}");
        ensure!(copy["content"] == self.shown(room, id)?["content"], "Synapse has redacted it");
        let voucher = &copy["content"]["join_authorised_via_users_server"];
        ensure!(voucher.is_string() == is_restricted, "{copy}");
        ensure!(join()? == *id, "a retry has made another event");
        arrives(sam, room, &tom.say(room, "Once")?)?;
        self.agree(room, sam)
    }

    /// The member's user may invite, and Synapse knows no other server in the room.
    fn vouching(&self) -> Result<String> {
        let (sam, mia) = (&self.lab.synapse_user("sam")?, &User::of(&self.member, "mia"));
        let (lobby, room) = (&self.our_room("public")?, &self.our_room("public")?);
        let allow = json!([{"type": "m.room_membership", "room_id": lobby}]);
        let rules = json!({"join_rule": "restricted", "allow": allow});
        self.shown(room, &User::of(&self.host, "admin").set(room, "m.room.join_rules", rules)?)?;

        refused(sam.join(room, self.member.name()))?;
        sam.join(lobby, self.member.name())?;
        has_membership(mia, lobby, sam.id(), "join")?;
        sam.join(room, self.member.name())?;
        let join = sam.content(room, "m.room.member", sam.id())?;
        ensure!(join["join_authorised_via_users_server"] == mia.id(), "{join}");
        self.shown(room, &sam.say(room, "Thank you")?)?;
        self.agree(room, sam)
    }

    fn settling(&self) -> Result<String> {
        let (sam, mia) = (&self.lab.synapse_user("sam")?, &User::of(&self.member, "mia"));
        let room = &self.synapse_room(sam)?;
        let mut said = Vec::new();
        std::thread::scope(|scope| {
            let request = json!({"user": mia.id(), "via": [self.host.name()], "until": "resident"});
            let path = format!("/_roomstate/v1/rooms/{room}/join");
            let member = &self.member;
            let settling = scope.spawn(move || member.text("POST", &path, &request.to_string()));
            while said.is_empty() || !settling.is_finished() {
                said.extend([sam.say(room, "Ping")?, mia.say(room, "Pong")?]);
            }
            settling.join().ok().context("a panic")?
        })?;
        said.extend([sam.say(room, "Last ping")?, mia.say(room, "Last pong")?]);
        for id in &said {
            arrives(sam, room, id).and(arrives(mia, room, id))?;
        }
        self.require_no_back_off()?;
        agree(room, &[sam, mia])
    }

    /// A room that both residents have joined through Synapse, and the member through the host.
    fn synapse_room(&self, creator: &User) -> Result<String> {
        let room = creator.create_room(self.lab.version, "public")?;
        User::of(&self.host, "admin").join(&room, creator.server())?;
        self.move_in(&room)?;
        has_membership(creator, &room, &self.member.user("mia"), "join").map(|()| room)
    }

    /// A room of the host's, which gets this join rule once the others are in it.
    fn our_room(&self, join_rule: &str) -> Result<String> {
        let admin = User::of(&self.host, "admin");
        let room = admin.create_room(self.lab.version, "public")?;
        self.move_in(&room)?;
        has_membership(&admin, &room, &self.member.user("mia"), "join")?;
        admin.set(&room, "m.room.join_rules", json!({"join_rule": join_rule}))?;
        Ok(room)
    }

    fn move_in(&self, room: &str) -> Result<()> {
        User::of(&self.witness, "bot").join(room, self.host.name())?;
        let (user, via) = (self.member.user("mia"), [self.host.name()]);
        let request = json!({"user": user, "via": via, "until": "verified"});
        let status = self.member.post(&format!("/{room}/join"), request)?;
        ensure!(status["stage"] == "verified" && status["basis"] == "witnesses", "{status}");
        Ok(())
    }

    /// The join is verified, and its user can talk at once.
    fn join_further_user(&self, user: &User, room: &str, listener: &User) -> Result<()> {
        let statuses = user.join(room, self.host.name())?;
        let status = statuses.last().context("no status")?;
        let claims = json!([status["user"], status["stage"], status["basis"]]);
        ensure!(claims == json!([user.id(), "verified", "witnesses"]), "{status}");
        arrives(listener, room, &user.say(room, "Me too")?)?;
        let join = text(status, "event_id")?;
        // The member may have handed the join to its witness, and not to the host.
        let path = format!("/rooms/{room}/state/{join}?inline=false");
        let state = eventually("the host has the join", || get(&self.host, &path))?;
        ensure!(state["state_hash"] == status["state_hash"], "{status} differs from {state}");
        Ok(())
    }

    /// Waits until the member's timeline shows an event, and returns it.
    fn shown(&self, room: &str, id: &str) -> Result<Value> {
        eventually(&format!("the member shows {id}"), || {
            let timeline = get(&self.member, &format!("/rooms/{room}/timeline?limit=500"))?;
            ensure!(timeline["member"].is_object(), "it is no member");
            let mut events = timeline["events"].as_array().into_iter().flatten();
            Ok(events.find(|it| it["event_id"] == id).context("it does not")?["event"].clone())
        })
    }

    /// Waits until the member, which still holds no history, reports the hash of Synapse's state.
    fn agree(&self, room: &str, sam: &User) -> Result<String> {
        ensure!(self.member.export(room).is_err(), "the member holds the history");
        eventually("the member agrees with Synapse", || {
            let state = sam.state(room)?;
            same(&state, &self.host.state(room)?)?;
            let (ours, hosts) = (self.member.current(room)?, self.host.current(room)?);
            ensure!(ours["state_hash"] == hosts["state_hash"], "{ours} differs from {hosts}");
            Ok(format!("the same {} entries", state.len()))
        })
    }

    /// Synapse retries a transaction that gets a 429 or a 5xx, and then leaves that server alone.
    fn require_no_back_off(&self) -> Result<()> {
        let metrics = self.member.text("GET", "/metrics", "")?;
        let is_matrix = |line: &&str| line.contains("status=") && line.contains("/federation/v");
        let counts = Vec::from_iter(metrics.lines().filter(is_matrix));
        ensure!(counts.iter().any(|it| it.contains("/send/")), "Synapse has sent no transaction");
        let is_failure = |line: &&&str| {
            [r#"status="401""#, r#"status="429""#, r#"status="5"#]
                .iter()
                .any(|it| line.contains(it))
        };
        let failures = Vec::from_iter(counts.iter().filter(is_failure));
        ensure!(failures.is_empty(), "the member has answered {failures:?}");
        Ok(())
    }
}
