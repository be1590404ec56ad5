//! Synapse carries on where we cannot: after purging its history, and after a redaction.
//!
//! An `archive` has joined early and holds everything. It is cut off while a newcomer joins, gets
//! stuck and is given an assumption. After the heal and a withdrawal, the newcomer has to find the rest
//! by itself.

use std::collections::BTreeSet;
use std::process::Command;
use std::thread;

use anyhow::{Context, Result, anyhow, bail, ensure};
use roomstate_federation::{ClientError, escape};
use serde_json::{Value, json};

use super::Lab;
use super::compare::{agree, agree_at, arrives, events, same};
use super::joins::join_unverified;
use super::user::{User, get, text};
use crate::loopback::{Resident, eventually};

/// A room on Synapse, and the roomstate servers that join it.
struct Scene<'a> {
    lab: &'a Lab<'a>,
    room: String,
    sam: User<'a>,
    archive: Resident,
    newcomer: Resident,
}

/// Synapse's administrator purges old messages. The state events between them stay.
pub fn gap(lab: &Lab) -> Result<()> {
    let scene = Scene::new(lab)?;
    let Scene { room, sam, .. } = &scene;
    scene.change_state()?;
    let purged = sam.say(room, "Soon purged")?;
    let kept = sam.say(room, "The first that stays")?;
    scene.cut_archive_off()?;
    let User::OfSynapse(account) = sam else { bail!("not a user of Synapse") };
    lab.synapse.purge_history(account, room, &kept)?;

    scene.play("state", &purged, |join| {
        let gap = scene.command(&["gaps", room, join])?;
        ensure!(gap["assume_at"] == kept, "{gap}");
        Ok(kept.clone())
    })
}

/// A moderator redacts power levels, which Synapse then hands out only in that form.
pub fn redacted_copy(lab: &Lab) -> Result<()> {
    let scene = Scene::new(lab)?;
    let Scene { room, sam, .. } = &scene;
    let mut levels = sam.content(room, "m.room.power_levels", "")?;
    levels["notifications"] = json!({"room": 20});
    let levels = sam.set(room, "m.room.power_levels", levels)?;
    scene.change_state()?;
    scene.cut_archive_off()?;
    let User::OfSynapse(account) = sam else { bail!("not a user of Synapse") };
    account.call(
        "PUT",
        &format!("/rooms/{room}/redact/{}/1", escape(&levels)),
        Some(&json!({})),
    )?;

    scene.play("copy", &levels, |join| {
        let answer = scene.answer(join)?;
        ensure!(answer["only_redacted"] == json!([levels]), "{answer}");
        Ok(levels.clone())
    })
}

/// A newcomer names Synapse in `assume.from`, and joins after a purge and redactions.
pub fn unattended(lab: &Lab) -> Result<()> {
    let sam = lab.synapse_user("sam")?;
    let User::OfSynapse(account) = &sam else { bail!("not a user of Synapse") };
    lab.synapse.make_administrator(account)?;
    let room = &sam.create_room(lab.version, "public")?;
    let spoil = |level| {
        redact_power_levels(&sam, room, level).and_then(|()| redact_invite(lab, &sam, room))
    };
    spoil(10)?;
    sam.say(room, "Soon purged")?;
    lab.synapse.purge_history(account, room, &sam.say(room, "The first that stays")?)?;
    spoil(20)?;

    let settings = [format!("assume.from={}", lab.synapse.name()), "assume.patience_s=1".into()];
    let newcomer = lab.resident_with(lab.key()?, &settings)?;
    let ada = User::of(&newcomer, "ada");
    let talk = || {
        let theirs = sam.say(room, "Still here?")?;
        eventually("we have Synapse's state", || {
            let current = newcomer.conflict(&format!("/rooms/{room}/assumed?with_state=true"))?;
            let label = json!([current["heads"], current["sources"], current["waiting"]]);
            ensure!(label == json!([[theirs], [lab.synapse.name()], 0]), "{current}");
            same(&entries(&current)?, &sam.state(room)?)
        })?;
        arrives(&sam, room, &ada.say(room, "Still here")?).map(drop)
    };
    lab.step("we join after a purge, on Synapse's word, and talk", || {
        join_assumed(lab, &ada, room).and_then(|()| talk())?;
        Ok("the same state".into())
    })
}

pub fn redact_power_levels(admin: &User, room: &str, notification_level: u32) -> Result<()> {
    let mut levels = admin.content(room, "m.room.power_levels", "")?;
    levels["notifications"] = json!({"room": notification_level});
    admin.redact(room, &admin.set(room, "m.room.power_levels", levels)?).map(drop)
}

pub fn redact_invite(lab: &Lab, admin: &User, room: &str) -> Result<()> {
    let guest = lab.synapse_user("guest")?;
    admin.redact(room, &admin.set_membership(room, guest.id(), "invite")?)?;
    admin.set_membership(room, guest.id(), "leave").map(drop)
}

pub fn join_assumed(lab: &Lab, user: &User, room: &str) -> Result<()> {
    let last = user.join(room, lab.synapse.name())?.pop().context("no status")?;
    ensure!(last["stage"] == "resident" && last["basis"] == "assumed", "{last}");
    Ok(())
}

impl<'a> Scene<'a> {
    fn new(lab: &'a Lab) -> Result<Self> {
        let sam = lab.synapse_user("sam")?;
        let User::OfSynapse(account) = &sam else { bail!("not a user of Synapse") };
        lab.synapse.make_administrator(account)?;
        let room = sam.create_room(lab.version, "public")?;
        let (archive, newcomer) = (lab.resident()?, lab.resident()?);
        join_unverified(lab, &User::of(&archive, "archivist"), &room)?;
        Ok(Self { lab, room, sam, archive, newcomer })
    }

    /// Returns the events.
    fn change_state(&self) -> Result<Vec<String>> {
        let Self { lab, room, sam, .. } = self;
        let guest = lab.synapse_user("guest")?;
        guest.join(room, lab.synapse.name())?;
        Ok(vec![
            guest.say(room, "Hello")?,
            sam.set(room, "m.room.topic", json!({"topic": guest.id()}))?,
            sam.set_level(room, guest.id(), 10)?,
            sam.set_membership(room, guest.id(), "ban")?,
            sam.say(room, "Goodbye")?,
        ])
    }

    fn cut_archive_off(&self) -> Result<()> {
        let last = self.sam.say(&self.room, "All is archived")?;
        let path = format!("/rooms/{}/state/{}", self.room, escape(&last));
        eventually("the archive has everything", || get(&self.archive, &path))?;
        self.lab.cut(&[self.archive.name()]);
        Ok(())
    }

    /// Once the join is stuck for want of `missing`, `choose` says what the assumption is about.
    fn play(
        &self,
        kind: &str,
        missing: &str,
        choose: impl Fn(&str) -> Result<String>,
    ) -> Result<()> {
        let Self { lab, room, newcomer, .. } = self;
        let ada = User::of(newcomer, "ada");
        let assumed = thread::scope(|scope| {
            let joining = scope.spawn(|| join_assumed(lab, &ada, room));
            let assumed = self.assume_when_stuck(kind, missing, choose);
            let joined = assumed.is_ok().then(|| joining.join().map_err(|_| anyhow!("a panic"))?);
            lab.cut(&[]);
            joined.transpose().context("the join").and(assumed)
        })?;
        lab.step(&format!("the assumed {kind} is withdrawn, and was right"), || {
            let subject = text(&self.command(&["list", room])?, "event_id")?;
            let path =
                format!("/_roomstate/v1/rooms/{room}/assumptions/{kind}/{}", escape(&subject));
            newcomer.text("DELETE", &path, "")?;
            agree(room, &[&self.sam, &ada, &User::of(&self.archive, "archivist")])?;
            for (id, hash) in &assumed {
                let real = get(newcomer, &format!("/rooms/{room}/state/{}", escape(id)))?;
                ensure!(real["state_hash"] == *hash && real["certificate"].is_string(), "{real}");
            }
            let mut held = events(lab, newcomer, room)?;
            held.retain(|event| assumed.iter().any(|(id, _)| *id == event.id().to_string()));
            agree_at(lab, newcomer, &held)
        })
    }

    /// Returns the events that were asked about, with their assumed state hashes.
    fn assume_when_stuck(
        &self,
        kind: &str,
        missing: &str,
        choose: impl Fn(&str) -> Result<String>,
    ) -> Result<Vec<(String, Value)>> {
        let Self { lab, room, newcomer, .. } = self;
        let (join, subject) = eventually("the join says what it lacks", || {
            let status = get(newcomer, &format!("/rooms/{room}/join"))?;
            let join = text(&status, "event_id")?;
            let answer = self.answer(&join)?;
            ensure!(answer["status"] == "not_yet_resolvable", "{answer}");
            for report in [&answer, &status] {
                let named = report["missing"].as_array();
                ensure!(named.is_some_and(|it| it.contains(&json!(missing))), "{report}");
            }
            Ok((join.clone(), choose(&join)?))
        })?;
        let mut assumed = Vec::new();
        lab.step(&format!("we are stuck, and assume Synapse's {kind}"), || {
            let made = self.command(&[kind, room, &subject, "--from", lab.synapse.name()])?;
            ensure!(made["standing"] == "in_force", "{made}");
            let rests_on = json!([{"kind": kind, "event_id": subject}]);
            for id in [join].into_iter().chain(self.change_state()?) {
                let hash = eventually("we follow Synapse", || self.compare(&id, &rests_on))?;
                assumed.push((id, hash));
            }
            let current = newcomer.conflict(&format!("/rooms/{room}/assumed?with_state=true"))?;
            same(&entries(&current)?, &self.sam.state(room)?)?;
            self.assert_nothing_is_signed(&assumed[0].0)?;
            Ok(format!("Synapse's /state_ids at {} events, all labelled assumed", assumed.len()))
        })?;
        Ok(assumed)
    }

    /// Holds an assumed answer against Synapse's, and returns its hash.
    fn compare(&self, id: &str, rests_on: &Value) -> Result<Value> {
        let Self { lab, room, newcomer, .. } = self;
        let answer = self.answer(id)?;
        let label = json!([answer["status"], answer["verdict"], answer["assumptions"]]);
        ensure!(label == json!(["assumed", "accepted", rests_on]), "{answer}");
        ensure!(answer["certificate"].is_null() && answer["seal"].is_null(), "{answer}");
        let id = escape(id);
        let ours = newcomer.conflict(&format!("/rooms/{room}/assumed?with_state=true&at={id}"))?;
        let path = format!("/_matrix/federation/v1/state_ids/{}?event_id={id}", escape(room));
        let theirs = lab.ask(&newcomer.key, lab.synapse.name(), &path)?;
        same(&entries(&ours)?, &serde_json::from_value(theirs["pdu_ids"].clone())?)?;
        let served = lab.ask(&lab.synapse.key, newcomer.name(), &path)?["pdu_ids"].take();
        same(&entries(&ours)?, &serde_json::from_value(served)?)?;
        Ok(answer["state_hash"].clone())
    }

    /// Another server gets no certificate.
    fn assert_nothing_is_signed(&self, id: &str) -> Result<()> {
        let path =
            format!("/_roomstate/v1/rooms/{}/state/{}/history", escape(&self.room), escape(id));
        let answer = self.lab.ask(&self.lab.synapse.key, self.newcomer.name(), &path);
        let refusal = answer.err().with_context(|| format!("{path} is answered"))?;
        ensure!(
            matches!(refusal.downcast_ref(), Some(ClientError::Refused(_))),
            "{path}: {refusal}"
        );
        Ok(())
    }

    fn answer(&self, id: &str) -> Result<Value> {
        self.newcomer.conflict(&format!("/rooms/{}/state/{}", self.room, escape(id)))
    }

    /// Runs `roomstate assume` against the newcomer.
    fn command(&self, arguments: &[&str]) -> Result<Value> {
        let mut command = Command::new(self.lab.binary);
        command.arg("assume").args(arguments).args(["--json", "--api", self.newcomer.api()]);
        let output = command.output()?;
        serde_json::from_slice(&output.stdout).context(String::from_utf8(output.stderr)?)
    }
}

pub fn entries(answer: &Value) -> Result<BTreeSet<String>> {
    let state: Vec<[String; 3]> = serde_json::from_value(answer["state"].clone())?;
    Ok(state.into_iter().map(|[.., id]| id).collect())
}
