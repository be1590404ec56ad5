//! Two witnesses follow Synapse across every kind of gap, and attest another Synapse's join.
//!
//! That newcomer runs roomstate's module, and refuses unproven joins, if the module is installed.

use std::process::Command;

use anyhow::{Context, Result, anyhow, bail, ensure};
use roomstate_certificate::{At, SignedAttestation, is_state};
use roomstate_event::{Keys, RoomVersion, base64};
use roomstate_federation::escape;
use roomstate_testkit::line::Flaw;
use serde_json::{Value, json};

use super::Lab;
use super::assumed::{join_assumed, redact_invite, redact_power_levels};
use super::compare::{agree, arrives};
use super::founder::Founder;
use super::synapse::{Synapse, modules, trusting};
use super::user::{User, get};
use crate::loopback::{Resident, eventually};

/// Each takes a second Synapse. They differ in redaction, in room IDs and in state resolution.
const VERSIONS: [RoomVersion; 2] = [RoomVersion::V10, RoomVersion::V12];
/// A room without a flaw has a founder that is gone.
const FLAWS: [Option<Flaw>; 8] = [
    None,
    Some(Flaw::Purged),
    Some(Flaw::RedactedInvite),
    Some(Flaw::RedactedPowerLevels),
    Some(Flaw::LostKey),
    Some(Flaw::BadSignature),
    Some(Flaw::ForeignParent),
    Some(Flaw::Unparsable),
];

struct Room {
    id: String,
    flaw: Option<Flaw>,
    _founder: Option<Founder>,
}

struct Scene<'a> {
    lab: &'a Lab<'a>,
    sam: User<'a>,
    rooms: Vec<Room>,
    witnesses: [Resident; 2],
}

pub fn every_gap(lab: &Lab) -> Result<()> {
    if !VERSIONS.contains(&lab.version) {
        return Ok(());
    }
    let mut scene = Scene::new(lab)?;
    scene.step("two witnesses cross each kind of gap", |room| {
        scene.witnesses.iter().try_for_each(|it| join_assumed(lab, &User::of(it, "wit"), room))?;
        scene.talk_and_attest(room, &[])
    })?;

    let (newcomer, has_module) = scene.start_newcomer()?;
    let nia = User::OfSynapse(newcomer.register("nia")?);
    let what = if has_module { "the module's join is attested" } else { "a stock Synapse joins" };
    scene.step(what, |room| {
        nia.join(room, lab.synapse.name())?;
        eventually("the module says so", || {
            let log = std::fs::read_to_string(newcomer.folder.join("log"))?;
            ensure!(!has_module || log.contains(&format!("The join of {room} is attested")));
            Ok(())
        })?;
        agree(room, &[&scene.sam, &nia])?;
        scene.talk_and_attest(room, &[&nia])
    })?;

    let [restarted, emptied] = &mut scene.witnesses;
    restarted.restart()?;
    emptied.restart_empty()?;
    let accept = Command::new(lab.binary).args(["accept-loss", "--api", emptied.api()]).output()?;
    ensure!(accept.status.success(), "{}", String::from_utf8_lossy(&accept.stderr));
    scene.step("one witness restarts, and the other loses its disk", |room| {
        join_assumed(lab, &User::of(&scene.witnesses[1], "wit"), room)?;
        scene.talk_and_attest(room, &[&nia])
    })
}

impl<'a> Scene<'a> {
    fn new(lab: &'a Lab) -> Result<Self> {
        let sam = lab.synapse_user("sam")?;
        let User::OfSynapse(account) = &sam else { bail!("not a user of Synapse") };
        lab.synapse.make_administrator(account)?;
        let create = |flaw| {
            if !matches!(
                flaw,
                Some(Flaw::Purged | Flaw::RedactedInvite | Flaw::RedactedPowerLevels)
            ) {
                let founder = Founder::start(lab.version, flaw)?;
                sam.join(&founder.room, &founder.name).with_context(|| format!("{flaw:?}"))?;
                return Ok(Room {
                    id: founder.room.clone(),
                    flaw,
                    _founder: flaw.and(Some(founder)),
                });
            }
            let id = sam.create_room(lab.version, "public")?;
            sam.say(&id, "The first")?;
            match flaw {
                Some(Flaw::RedactedInvite) => redact_invite(lab, &sam, &id)?,
                Some(Flaw::RedactedPowerLevels) => redact_power_levels(&sam, &id, 10)?,
                _ => lab.synapse.purge_history(account, &id, &sam.say(&id, "This stays")?)?,
            }
            Ok(Room { id, flaw, _founder: None })
        };
        let rooms = FLAWS.into_iter().map(create).collect::<Result<_>>()?;
        let settings =
            [format!("assume.from={}", lab.synapse.name()), "assume.patience_s=1".into()];
        let witness = || lab.resident_with(lab.key()?, &settings);
        Ok(Self { witnesses: [witness()?, witness()?], lab, sam, rooms })
    }

    /// Takes a step in all rooms at once.
    fn step(&self, what: &str, step: impl Fn(&str) -> Result<()> + Sync) -> Result<()> {
        let in_room = |room: &Room| step(&room.id).with_context(|| format!("{:?}", room.flaw));
        self.lab.step(what, || {
            std::thread::scope(|scope| {
                let runs = Vec::from_iter(self.rooms.iter().map(|it| scope.spawn(|| in_room(it))));
                runs.into_iter().try_for_each(|run| run.join().map_err(|_| anyhow!("a panic"))?)
            })?;
            Ok(format!("both attest Synapse's state in {} rooms, and all talk", self.rooms.len()))
        })
    }

    /// Also says whether it has the module.
    fn start_newcomer(&self) -> Result<(Synapse, bool)> {
        let Lab { synapse, notary, folder, .. } = self.lab;
        let mut settings = trusting(&notary.key);
        let has_module = synapse.has_package("roomstate_synapse")?;
        if has_module {
            let config = json!({
                "mode": "on", "unverifiable": "refuse", "assume_from": [synapse.name()],
                "witnesses": self.witnesses.each_ref().map(Resident::name),
            });
            settings["modules"] = modules(config);
        }
        let folder = folder.join("attested");
        Ok((Synapse::start(synapse.python(), &folder, self.lab.key()?, settings)?, has_module))
    }

    /// Everybody's message reaches everybody, and then both witnesses attest Synapse's state.
    fn talk_and_attest(&self, room: &str, others: &[&User]) -> Result<()> {
        let ours = self.witnesses.each_ref().map(|it| User::of(it, "wit"));
        let theirs = [others, &[&self.sam]].concat();
        self.witnesses.iter().try_for_each(|it| self.await_attestation(it, room))?;
        for speaker in ours.iter().chain(theirs.iter().copied()) {
            let id = speaker.say(room, "Hello")?;
            theirs.iter().try_for_each(|reader| arrives(reader, room, &id).map(drop))?;
            for witness in &self.witnesses {
                eventually(&format!("{} shows {id}", witness.name()), || {
                    let events = get(witness, &format!("/rooms/{room}/timeline"))?["events"].take();
                    let mut events = events.as_array().into_iter().flatten();
                    ensure!(events.any(|it| it["event_id"] == id && it["assumed"] == true));
                    Ok(())
                })?;
            }
        }
        self.witnesses.iter().try_for_each(|it| self.await_attestation(it, room))
    }

    fn await_attestation(&self, witness: &Resident, room: &str) -> Result<()> {
        let (Self { lab, sam, .. }, mut keys) = (self, Keys::default());
        let User::OfSynapse(account) = sam else { bail!("not a user of Synapse") };
        keys.insert(witness.name(), witness.key.key_id(), witness.key.verifying_key());
        eventually(&format!("{} attests Synapse's state", witness.name()), || {
            let heads = witness.conflict(&format!("/rooms/{room}/assumed"))?["heads"].take();
            let path = format!("/_roomstate/v1/rooms/{}/join_proof?assumed=true", escape(room));
            let question = json!({"heads": heads});
            let answer = lab.ask_with(&lab.notary.key, witness.name(), &path, Some(&question))?;
            let bytes = answer["attestation"].as_str().and_then(base64::decode);
            let signed = SignedAttestation::from_bytes(&bytes.context("no attestation")?)?;
            let heads = At::heads(serde_json::from_value::<Vec<_>>(heads)?);
            let said = signed.check(&heads, witness.name(), &keys, &[lab.synapse.name().into()])?;
            let state = account.call("GET", &format!("/rooms/{room}/state"), None)?;
            let entries = state.as_array().into_iter().flatten().filter_map(entry);
            ensure!(is_state(entries, said.state_hash, None), "it attests another state");
            Ok(())
        })
    }
}

fn entry(event: &Value) -> Option<(&str, &str, roomstate_event::EventId)> {
    let [event_type, state_key, id] =
        ["type", "state_key", "event_id"].map(|it| event[it].as_str());
    Some((event_type?, state_key?, id?.parse().ok()?))
}
