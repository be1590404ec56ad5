//! Users on both sides write without a pause, through outages, purges and withdrawals.

use std::sync::atomic::{AtomicBool, Ordering};
use std::thread::{self, sleep};
use std::time::Duration;

use anyhow::{Context, Result, anyhow, bail, ensure};
use parking_lot::Mutex;
use roomstate_federation::escape;
use serde_json::json;

use super::Lab;
use super::assumed::entries;
use super::compare::{agree, same};
use super::synapse::Synapse;
use super::user::{User, get, text};
use crate::loopback::{Resident, eventually};

const BETWEEN_EVENTS: Duration = Duration::from_millis(250);
const BETWEEN_FAULTS: Duration = Duration::from_secs(3);

struct Scene<'a> {
    lab: &'a Lab<'a>,
    synapse: Mutex<Synapse>,
    resident: &'a Resident,
    room: &'a str,
    sam: User<'a>,
    ada: User<'a>,
}

/// Synapse must end with our state, and with every acknowledged event that lies after its last purge.
pub fn outages_purges_and_withdrawals(lab: &Lab) -> Result<()> {
    let has_rate_limits = lab.version.number().is_multiple_of(2);
    let synapse = lab.further_synapse(has_rate_limits)?;
    let account = synapse.register("purger")?;
    synapse.make_administrator(&account)?;
    let sam = User::OfSynapse(account);
    let room = &sam.create_room(lab.version, "public")?;
    let settings = [format!("assume.from={}", synapse.name()), "assume.patience_s=2".into()];
    let resident = &lab.resident_with(lab.key()?, &settings)?;
    let ada = User::of(resident, "ada");
    sam.set_level(room, ada.id(), 90)?;
    ada.join(room, synapse.name())?;
    agree(room, &[&sam, &ada])?;
    let scene = Scene { lab, synapse: synapse.into(), resident, room, sam, ada };
    let limits = if has_rate_limits { "default" } else { "no" };
    lab.step(
        &format!("we write through outages, purges and withdrawals, with {limits} rate limits"),
        || {
            let is_over = AtomicBool::new(false);
            let (acknowledged, purged_below) = thread::scope(|scope| {
                let writing = scope.spawn(|| scene.keep_writing(&is_over));
                let purged_below = scene.strike();
                is_over.store(true, Ordering::Relaxed);
                lab.cut(&[]);
                (writing.join().unwrap_or(Err(anyhow!("a panic"))), purged_below)
            });
            scene.check(purged_below?, &acknowledged?)
        },
    )
}

impl Scene<'_> {
    /// Returns the events of ours that were acknowledged.
    fn keep_writing(&self, is_over: &AtomicBool) -> Result<Vec<String>> {
        let (Self { room, sam, ada, .. }, mut acknowledged) = (self, Vec::new());
        for number in (0_u32..).take_while(|_| !is_over.load(Ordering::Relaxed)) {
            let key = number.to_string();
            match number % 4 {
                0 => drop(sam.say(room, &key)),
                1 => {
                    acknowledged.push(ada.send(room, "org.example.entry", Some(&key), json!({}))?)
                }
                _ => acknowledged.push(ada.say(room, &key)?),
            }
            sleep(BETWEEN_EVENTS);
        }
        Ok(acknowledged)
    }

    /// Returns the depth below which Synapse has purged.
    fn strike(&self) -> Result<u64> {
        let mut purged_below = 0;
        for _ in 0..2 {
            sleep(BETWEEN_FAULTS);
            self.synapse.lock().restart()?;
            sleep(BETWEEN_FAULTS);
            let kept = self.purge_in_a_partition()?;
            self.until_followed()?;
            let kept = self.lab.event(&self.resident.key, self.sam.server(), &kept)?;
            purged_below = kept["depth"].as_u64().context("no depth")?;
            sleep(BETWEEN_FAULTS);
            self.withdraw_newest()?;
            self.until_followed()?;
        }
        sleep(BETWEEN_FAULTS);
        Ok(purged_below)
    }

    /// Returns the first event that stays.
    fn purge_in_a_partition(&self) -> Result<String> {
        let Self { synapse, room, sam, .. } = self;
        let User::OfSynapse(account) = sam else { bail!("not a user of Synapse") };
        self.lab.cut(&[self.resident.name()]);
        sam.say(room, "Soon purged")?;
        sleep(BETWEEN_FAULTS);
        let kept = sam.say(room, "The first that stays")?;
        synapse.lock().purge_history(account, room, &kept)?;
        synapse.lock().restart()?;
        self.lab.cut(&[]);
        Ok(kept)
    }

    fn withdraw_newest(&self) -> Result<()> {
        let path = format!("/rooms/{}/assumptions", self.room);
        let list = get(self.resident, &path)?;
        let all = list["assumptions"].as_array().into_iter().flatten();
        let newest =
            all.max_by_key(|it| it["made_at_ms"].as_i64()).context("nothing is assumed")?;
        let path = format!("/_roomstate/v1{path}/state/{}", escape(&text(newest, "event_id")?));
        eventually("it is withdrawn", || self.resident.text("DELETE", &path, "")).map(drop)
    }

    fn until_followed(&self) -> Result<()> {
        let newest = self.sam.say(self.room, "Are you there?")?;
        let path =
            format!("/rooms/{}/state/{}?inline=false&assumed=true", self.room, escape(&newest));
        eventually("we follow Synapse", || get(self.resident, &path)).map(drop)
    }

    fn check(&self, purged_below: u64, acknowledged: &[String]) -> Result<String> {
        let (Self { resident, room, sam, .. }, mut kept, mut set) = (self, 0, Vec::new());
        for id in acknowledged {
            let event = get(resident, &format!("/rooms/{room}/events/{}", escape(id)))?;
            set.extend(event["state_key"].is_string().then_some(id));
            if event["depth"].as_u64() >= Some(purged_below) {
                eventually(&format!("Synapse has {id}"), || sam.event(room, id))?;
                kept += 1;
            }
        }
        eventually("both have the same state, with all our entries", || {
            let ours =
                entries(&resident.conflict(&format!("/rooms/{room}/assumed?with_state=true"))?)?;
            let lost = Vec::from_iter(set.iter().filter(|id| !ours.contains(**id)));
            ensure!(lost.is_empty(), "our state lacks {lost:?}");
            same(&ours, &sam.state(room)?)
        })?;
        let count = acknowledged.len();
        Ok(format!(
            "of {count} events, Synapse has all {} entries, and the {kept} since its purge",
            set.len()
        ))
    }
}
