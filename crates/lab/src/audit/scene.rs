//! The story of one room, and what `roomstate` must say of it.

use std::path::Path;
use std::process::Command;

use anyhow::{Context, Result, ensure};
use roomstate_event::{EventId, RoomVersion};
use roomstate_federation::escape;
use roomstate_room::Answer;
use serde_json::{Value, json};

use super::Database;
use super::remote::{Remote, Story};
use crate::interop::synapse::{Account, Synapse};
use crate::loopback::eventually;

const TOPIC: (&str, &str) = ("m.room.topic", "");

/// Carol has made the room, Alice is a moderator, and Sam is Synapse's user.
pub struct Scene<'a> {
    synapse: &'a Synapse,
    database: &'a Database,
    program: &'a Path,
    /// The database, as `roomstate` is told of it.
    source: &'a str,
    remote: Remote,
    room_id: String,
    sam: Account,
}

/// What a run of `roomstate` has printed.
struct Output {
    code: i32,
    lines: Vec<Value>,
}

impl<'a> Scene<'a> {
    pub fn new(
        synapse: &'a Synapse,
        database: &'a Database,
        program: &'a Path,
        source: &'a str,
        version: RoomVersion,
    ) -> Result<Self> {
        let (remote, sam) =
            (Remote::start(version, "carol")?, synapse.register(&format!("sam{version}"))?);
        let room_id = remote.story().room.room_id().to_string();
        Ok(Self { synapse, database, program, source, remote, room_id, sam })
    }

    pub fn play(self) -> Result<()> {
        let ban = self.join_late()?;
        self.miss(|story| {
            story.set(
                "dave",
                ("m.room.member", &story.user("dave")),
                json!({"membership": "join", "displayname": "D"}),
            )
        })?;
        let old_topic = self.miss(|story| story.set("carol", TOPIC, json!({"topic": "Missed"})))?;
        self.send_a_rejected_event()?;
        self.let_sam_talk()?;
        let clean = self.audit(&[])?;
        ensure!(clean.code == 0 && clean.lines.len() == 1, "before any reset: {:#?}", clean.lines);

        let repair = self.provoke_reset(ban).context("the reset")?;
        self.check_answers().context("the answers")?;
        self.check_keys().context("the keys")?;
        self.repair(&repair).context("the repair")?;
        self.corrupt(old_topic).context("the corrupted state group")
    }

    /// Sam joins, and scrolls back as far as Carol's ban of Bob, which this returns. Synapse has
    /// that ban as an outlier at first, and then gives it a state.
    fn join_late(&self) -> Result<EventId> {
        let mut story = self.remote.story();
        set_level(&mut story, 50)?;
        story.set("carol", ("m.room.join_rules", ""), json!({"join_rule": "public"}))?;
        story.set("carol", ("m.room.name", ""), json!({"name": "Lounge"}))?;
        for user in ["alice", "bob", "dave"] {
            story.set_membership(user, user, "join")?;
            story.say(user)?;
        }
        story.set("carol", TOPIC, json!({"topic": "First"}))?;
        let ban = story.set_membership("carol", "bob", "ban")?;
        let last = story.say("alice")?;
        story.scrollback = vec![last, ban];
        let path = format!("/join/{}?via={}", escape(&self.room_id), story.name());
        drop(story);
        self.sam.call("POST", &path, Some(&json!({})))?;
        let partial =
            format!("SELECT room_id FROM partial_state_rooms WHERE room_id = '{}'", self.room_id);
        eventually("Synapse has the whole state", || {
            self.database.rows(&partial)?.is_empty().then_some(()).context("it has a part")
        })?;
        eventually("Synapse has fetched the scrollback", || {
            self.sam.call(
                "GET",
                &format!("/rooms/{}/messages?dir=b", escape(&self.room_id)),
                None,
            )?;
            self.is_stored(ban).and(self.is_stored(last))
        })?;
        self.deliver(|story| story.say("alice"))?;
        Ok(ban)
    }

    /// Makes a gap with a change of state in it, and returns that change.
    fn miss(&self, change: impl FnOnce(&mut Story) -> Result<EventId>) -> Result<EventId> {
        let mut story = self.remote.story();
        story.say("alice")?;
        let change = change(&mut story)?;
        let [_, after_gap, newest] = [story.say("alice")?, story.say("dave")?, story.say("alice")?];
        drop(story);
        self.remote.push(self.synapse.name(), newest, &[after_gap])?;
        self.wait_for(newest)?;
        Ok(change)
    }

    fn send_a_rejected_event(&self) -> Result<()> {
        let head = self.remote.story().head;
        let rejected = self.deliver(|story| story.set("dave", TOPIC, json!({"topic": "Mine"})))?;
        let rows = self
            .database
            .rows(&format!("SELECT reason FROM rejections WHERE event_id = '{rejected}'"))?;
        self.remote.story().head = head;
        ensure!(rows.len() == 1, "Synapse has not rejected {rejected}");
        Ok(())
    }

    /// Sam's message merges the forward extremities that the gaps have left.
    fn let_sam_talk(&self) -> Result<()> {
        let path = format!("/rooms/{}/send/m.room.message/1", escape(&self.room_id));
        self.sam.call("PUT", &path, Some(&json!({"msgtype": "m.text", "body": "Hi"}))).map(drop)
    }

    /// Alice unbans Bob while Carol demotes her. Returns the repair that the audit names.
    fn provoke_reset(&self, ban: EventId) -> Result<Value> {
        let fork = self.remote.story().head;
        let unban = self.deliver(|story| story.set_membership("alice", "bob", "leave"))?;
        ensure!(self.bob_s_membership()? == "leave", "Synapse has not unbanned Bob");
        self.remote.story().head = fork;
        let demotion = self.deliver(|story| set_level(story, 0))?;
        let merge = self.deliver(|story| story.say_after("carol", &[unban, demotion]))?;
        self.deliver(|story| story.say("dave"))?;
        ensure!(self.bob_s_membership()? == "ban", "Synapse has suffered no reset");

        let Output { code, lines } = self.audit(&[])?;
        let ([reset, totals], 1) = (&lines[..], code) else { anyhow::bail!("{code}: {lines:#?}") };
        let [alice, bob, carol] = ["alice", "bob", "carol"].map(|it| self.remote.story().user(it));
        let why = format!(
            "{alice}'s unban of {bob} was undone, because {carol} demoted {alice} on another \
             branch. In its place is {carol}'s ban of {bob}."
        );
        let repair = json!({"sender": carol, "type": "m.room.member", "state_key": bob, "content": {"membership": "leave"}});
        require(
            reset,
            json!({
                "finding": "state_reset", "room_name": "Lounge", "kind": "overruled", "at": merge,
                "lost": unban, "winner": ban, "because_of": demotion, "why": why,
                "assumed": true, "in_effect": true, "repairs": [repair],
            }),
        )?;
        require(totals, json!({"rooms": 1, "gaps": 3, "resets": 1, "resets_in_effect": 1}))?;
        // The whole database has the other rooms too, each with its own findings.
        let all = self.roomstate(&["audit", self.source])?.lines;
        let own = Vec::from_iter(all.iter().filter(|it| it["room_id"] == self.room_id));
        ensure!(own == [reset], "in the audit of all rooms: {all:#?}");
        Ok(repair)
    }

    /// Across the gaps, every answer is the one that the whole room gives.
    fn check_answers(&self) -> Result<()> {
        let resolve = ["resolve", self.source, "--room", &self.room_id, "--all"];
        let (answers, mut story, mut assumed) =
            (self.roomstate(&resolve)?.lines, self.remote.story(), 0);
        for answer in answers.iter().filter(|it| it["status"] == "assumed") {
            let id = answer["event_id"].as_str().context("no event ID")?.parse()?;
            // The remote server has not taken in Sam's message.
            let Answer::Resolved(real) = story.room.answer(&id)? else { continue };
            let verdict = if real.verdict.is_ok() { "accepted" } else { "rejected" };
            require(
                answer,
                json!({"verdict": verdict, "state_hash": real.state_hash.to_string(), "seal": null}),
            )?;
            assumed += 1;
        }
        // Two of the scrollback, the join, a message, two after each gap, the rejected event, and
        // four of the reset.
        ensure!(assumed == 13, "{assumed} answers are assumed: {answers:#?}");
        Ok(())
    }

    /// The database lacks Synapse's own key, and Synapse as a notary has all of them.
    fn check_keys(&self) -> Result<()> {
        let is_verified = |audit: Output| audit.lines.iter().all(|line| line["verified"] != false);
        ensure!(!is_verified(self.audit(&[])?), "Sam's events pass for verified without a key");
        let file = self.synapse.folder.join("keys.json").display().to_string();
        self.fetch_keys(self.source, &file)?;
        ensure!(is_verified(self.audit(&["--keys", &file])?), "the fetched keys do not suffice");

        // An export of the same events has no keys at all.
        let export = self.synapse.folder.join("export.jsonl");
        let query = format!("SELECT json FROM event_json WHERE room_id = '{}'", self.room_id);
        std::fs::write(&export, self.database.rows(&query)?.join("\n"))?;
        std::fs::remove_file(&file)?;
        let told = self.fetch_keys(&export.display().to_string(), &file)?;
        ensure!(told.contains("has 2 of the 2 keys"), "{told}");
        Ok(())
    }

    /// Returns what the command has said.
    fn fetch_keys(&self, source: &str, out: &str) -> Result<String> {
        let fetch =
            ["keys", "fetch", source, "--trial", "--notary", self.synapse.name(), "--out", out];
        let fetched = Command::new(self.program).args(fetch).output()?;
        let told = String::from_utf8(fetched.stderr)?;
        ensure!(fetched.status.success(), "{told}");
        Ok(told)
    }

    fn repair(&self, repair: &Value) -> Result<()> {
        let key = repair["type"].as_str().zip(repair["state_key"].as_str()).context("no key")?;
        self.deliver(|story| story.set("carol", key, repair["content"].clone()))?;
        ensure!(self.bob_s_membership()? == "leave", "the repair has not unbanned Bob");
        let lines = self.audit(&[])?.lines;
        ensure!(lines.len() == 2, "{lines:#?}");
        require(&lines[0], json!({"in_effect": false, "repairs": []}))
    }

    /// Puts an old topic into the state group of a new one.
    fn corrupt(&self, old_topic: EventId) -> Result<()> {
        let topic = self.deliver(|story| story.set("carol", TOPIC, json!({"topic": "Latest"})))?;
        let heirs = [
            self.deliver(|it| it.say("dave"))?,
            self.deliver(|it| it.set_membership("erin", "erin", "join"))?,
        ];
        // A later topic covers the damage up.
        self.deliver(|story| story.set("carol", TOPIC, json!({"topic": "Mended"})))?;
        let query = format!(
            "SELECT CAST(state_group AS TEXT) FROM event_to_state_groups WHERE event_id = '{topic}'"
        );
        let group: i64 = self.database.rows(&query)?.first().context("no state group")?.parse()?;
        self.database.rows(&format!(
            "UPDATE state_groups_state SET event_id = '{old_topic}' WHERE state_group = {group} AND type = 'm.room.topic'"
        ))?;

        let Output { code, lines } = self.audit(&[])?;
        let ([reset, wrong, _], 1) = (&lines[..], code) else {
            anyhow::bail!("{code}: {lines:#?}")
        };
        require(reset, json!({"finding": "state_reset"}))?;
        let events = [topic, heirs[0], heirs[1]];
        require(
            wrong,
            json!({"finding": "wrong_state", "event_id": topic, "state_group": group, "events": events}),
        )?;
        ensure!(wrong["entries"].as_array().is_some_and(|it| it.len() == 1), "{wrong}");
        require(
            &wrong["entries"][0],
            json!({"type": "m.room.topic", "stored": old_topic, "right": topic}),
        )
    }

    /// Writes an event, sends it, and waits until Synapse has stored it.
    fn deliver(&self, write: impl FnOnce(&mut Story) -> Result<EventId>) -> Result<EventId> {
        let id = write(&mut self.remote.story())?;
        self.remote.push(self.synapse.name(), id, &[])?;
        self.wait_for(id).map(|()| id)
    }

    fn wait_for(&self, id: EventId) -> Result<()> {
        eventually("Synapse has stored an event", || self.is_stored(id))
    }

    /// Synapse stores an event, its state and the room's current state in one transaction.
    fn is_stored(&self, id: EventId) -> Result<()> {
        let query = format!("SELECT event_id FROM event_to_state_groups WHERE event_id = '{id}'");
        self.database.rows(&query)?.pop().map(drop).with_context(|| format!("{id} has no state"))
    }

    fn bob_s_membership(&self) -> Result<String> {
        let (room_id, bob) = (&self.room_id, self.remote.story().user("bob"));
        let query = format!(
            "SELECT membership FROM current_state_events WHERE room_id = '{room_id}' AND state_key = '{bob}'"
        );
        self.database.rows(&query)?.pop().context("Bob is not in Synapse's current state")
    }

    fn audit(&self, options: &[&str]) -> Result<Output> {
        self.roomstate(&[&["audit", self.source, "--room", &self.room_id], options].concat())
    }

    fn roomstate(&self, arguments: &[&str]) -> Result<Output> {
        let output = Command::new(self.program).args(arguments).arg("--json").output()?;
        let code = output.status.code().filter(|code| [0, 1, 3].contains(code));
        let code = code.with_context(|| {
            format!("{arguments:?}: {}", String::from_utf8_lossy(&output.stderr))
        })?;
        let lines = serde_json::Deserializer::from_slice(&output.stdout).into_iter();
        Ok(Output { code, lines: lines.collect::<Result<_, _>>()? })
    }
}

fn set_level(story: &mut Story, of_alice: i64) -> Result<EventId> {
    let mut users = json!({story.user("alice"): of_alice});
    if !story.room.version().privileged_creators() {
        users[story.user("carol")] = 100.into();
    }
    story.set("carol", ("m.room.power_levels", ""), json!({"users": users}))
}

/// Fails unless `found` has all the fields of `expected`.
fn require(found: &Value, expected: Value) -> Result<()> {
    for (field, value) in expected.as_object().into_iter().flatten() {
        ensure!(found[field] == *value, "`{field}` should be {value} in {found:#}");
    }
    Ok(())
}
