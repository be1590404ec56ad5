//! The rarer things that befall a member: a lost disk, days offline, redactions and its removal.

use std::sync::Arc;

use anyhow::Result;
use rand::Rng;
use rand_chacha::ChaCha8Rng as Random;
use serde_json::{Value, json};

use super::check::Life;
use super::{CAST, FAULTS, FEEDER, HOME, NAMES, PATIENCE, ROOM, Story};
use crate::faults::promise::Promise;
use crate::faults::record::Micros;
use crate::faults::waiting::{rest, within};
use crate::testbed::disk;

const DAY_SECONDS: i64 = 24 * 60 * 60;
/// Messages of this size fill several frames, so a member that has missed them has a gap.
const MISSED: (usize, usize) = (12, 50_000);

impl Story {
    /// About every second story has each of the two.
    pub(super) async fn perhaps_a_mishap(&self, random: &mut Random) -> Result<()> {
        let member = random.random_range(CAST.newcomer_numbers());
        match random.random_range(0..3 * FAULTS / 2) {
            0 => self.lose_disk(member, if random.random() { FEEDER } else { HOME }).await,
            1 => self.stay_offline(member, random.random_range(1..10)).await,
            _ => Ok(()),
        }
    }

    /// The member's user joins again, and its client carries on with the old token.
    ///
    /// An event that only the liar has taken would go with the disk, so the member delivers first.
    async fn lose_disk(&self, member: usize, contact: usize) -> Result<()> {
        let _alone = self.turns[member].write().await;
        self.end_life(member).await;
        let (turn, machine) =
            (self.supervisor.take_turn(member).await?, &self.supervisor.machines[member]);
        self.testbed.note(&format!("s{member} loses its disk"));
        machine.kill()?;
        machine.with_disk(&mut disk::wipe)?;
        machine.start()?;
        drop(turn);
        within(PATIENCE, || self.clients.says_yes(member, "/ready")).await;
        self.join(member, contact, "verified").await?;

        let (mut minutes, span) = (self.minutes.lock(), self.clients.now()..Micros::MAX);
        let token = minutes.life(member).token.clone();
        let must_be_limited = token.is_some();
        minutes.lives.push(Life { member, span, token, must_be_limited, ..Life::default() });
        Ok(())
    }

    /// Days pass by all clocks, and the room moves on by more than a frame.
    async fn stay_offline(&self, member: usize, days: i64) -> Result<()> {
        let _turn = self.supervisor.take_turn(member).await?;
        self.testbed.note(&format!("s{member} is offline for {days} days"));
        self.supervisor.machines[member].kill()?;
        for machine in &self.supervisor.machines[..NAMES] {
            machine.change_defects(&|defects| defects.skew_seconds += days * DAY_SECONDS)?;
        }
        for number in 0..MISSED.0 {
            let content = json!({"body": number.to_string(), "padding": "x".repeat(MISSED.1)});
            self.clients.send(HOME, ROOM, &self.by_admin("m.room.message", content)).await;
        }
        self.supervisor.machines[member].start()
    }

    /// Waits until a member has shown all that was sent so far, and has delivered its own events.
    async fn end_life(&self, member: usize) {
        self.minutes.lock().life(member).span.end = self.clients.now();
        // A request that is under way may yet be acknowledged.
        for (_, turn) in self.turns.iter().enumerate().filter(|(server, _)| *server != member) {
            drop(turn.write().await);
        }
        let is_done = || async {
            self.read_on(member).await;
            let has_delivered = self.look_at(member).await.is_some_and(|it| it.has_delivered());
            let mut minutes = self.minutes.lock();
            let redacted = minutes.redacted.clone();
            let whole = minutes.life(member).whole(&redacted);
            has_delivered
                && minutes.life(member).due(&self.clients.record()).all(|it| whole.contains(it))
        };
        within(PATIENCE, is_done).await;
    }

    /// The administrator redacts the newest message, which some members will have and others not.
    pub(super) async fn redact_something(self: Arc<Self>, mut random: Random) {
        rest(0..6000, &mut random).await;
        let made = self.clients.made().clone();
        let newest = made.iter().rev().find(|(_, it)| it.event_type() == "m.room.message");
        let Some(target) = newest.map(|(_, event)| event.id()) else { return };
        self.minutes.lock().redacted.push(target);
        let redaction = self.by_admin("m.room.redaction", json!({"redacts": target}));
        let _turn = self.turns[HOME].read().await;
        self.clients.send(HOME, ROOM, &redaction).await;
    }

    /// Once all have settled, no member may give the content of a message that was redacted.
    pub(super) async fn check_erased(&self) {
        let made = self.clients.made().clone();
        for target in made.iter().filter_map(|(_, event)| event.redacts()) {
            for member in CAST.newcomer_numbers() {
                let copy: Option<Value> = self.get(member, &format!("events/{target}")).await;
                if copy.is_some_and(|copy| copy["content"] != json!({})) {
                    self.blame(Promise::Erased, format!("server {member} still gives {target}"));
                }
            }
        }
    }

    /// A member that is banned must learn of that, and of nothing after it.
    pub(super) async fn remove(&self, member: usize) {
        self.minutes.lock().lives.iter_mut().for_each(|life| {
            life.span.end = life.span.end.min(self.clients.now());
        });
        let (admin, user) = (self.clients.user("admin", HOME), self.clients.user("new", member));
        let ban = json!({"sender": admin, "user_id": user, "membership": "ban"});
        let ban = self.clients.change_membership(HOME, ROOM, &ban).await;
        let secret = self.by_admin("m.room.message", json!({"body": "secret"}));
        let secret = self.clients.send(HOME, ROOM, &secret).await;
        let is_removed = || async {
            let page: Option<Value> = self.get(member, "timeline?limit=1").await;
            page.is_some_and(|page| page["member"]["removed"] == true)
        };
        let knows = within(PATIENCE, is_removed).await;
        let last = self.read_on(member).await.unwrap_or_default();
        if !knows || !ban.saved().iter().all(|id| last.contains(id)) {
            self.blame(Promise::BansHold, format!("server {member} has not learnt of its ban"));
        }
        if secret.saved().iter().any(|id| last.contains(id)) {
            self.blame(Promise::BansHold, format!("server {member} has read on after its ban"));
        }
    }

    fn by_admin(&self, event_type: &str, content: Value) -> Value {
        json!({"sender": self.clients.user("admin", HOME), "type": event_type, "content": content})
    }

    fn blame(&self, promise: Promise, what: String) {
        self.clients.record().breaches.push((promise, what));
    }
}
