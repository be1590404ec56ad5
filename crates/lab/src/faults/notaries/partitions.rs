//! A member that believes a room's notaries meets partitions, bans and restarts. No server lies, but one that
//! vanishes with the join's parents looks like one that has invented them.

use std::time::Duration;

use anyhow::{Result, ensure};
use serde_json::{Value, json};
use tokio::time::sleep;

use super::{CAST, HONEST, PATIENCE, REFUTATION, ROOM, Story};
use crate::faults::promise::Promise;
use crate::faults::record::Got;
use crate::faults::waiting::within;

/// The room's creator, and the member's first contact.
const CONTACT: usize = 0;
const NOTARY: usize = 1;
const SECOND_NOTARY: usize = HONEST;
const MEMBER: usize = CAST.residents;
const SECOND_CONTACT: usize = MEMBER + 1;
/// A resident of which the member has never heard.
const LATECOMER: usize = MEMBER + 2;
/// A join needs two, so the contact is one of them.
pub const NOTARIES: &[usize] = &[CONTACT, NOTARY, SECOND_NOTARY];

/// Time for an event to spread, and for the member's first checks.
const SETTLING: Duration = Duration::from_secs(10);

impl Story {
    /// The seeds take turns at the plots.
    pub(super) async fn play_partition(&self, seed: u64) -> Result<()> {
        self.settle(&[NOTARY, SECOND_NOTARY, SECOND_CONTACT]).await?;
        sleep(SETTLING).await;
        match seed % 8 {
            0 => self.left_with_a_notary_that_lacks_the_join().await?,
            1 => self.all_notaries_vanish_with_the_parents().await?,
            2 => self.true_join_is_repeated().await?,
            3 => self.join_without_parents_is_repeated().await?,
            4 => self.notary_hears_of_its_ban_first().await?,
            5 => self.notary_is_banned_beyond_a_partition().await?,
            6 => self.member_is_down_across_a_ban().await?,
            _ => self.stalled_join_is_repeated().await?,
        }
        self.clients.record().converged = Some(Ok(self.clients.now()));
        Ok(())
    }

    async fn left_with_a_notary_that_lacks_the_join(&self) -> Result<()> {
        self.count("left with a notary that lacks the join");
        self.join_in_a_partition(&[CONTACT]).await?;
        self.cut_off(&[CONTACT, NOTARY]);
        self.require_status(REFUTATION, |it| self.lists(it, "contested_by", SECOND_NOTARY)).await;
        // Liars that have invented the parents and vanished look the same.
        self.require_status(REFUTATION, |it| it["withdrawn"] == "lost").await;
        self.cut_off(&[]);
        self.require_status(2 * PATIENCE, |it| it["withdrawn"].is_null()).await;
        self.talk(MEMBER, 2 * PATIENCE).await;
        self.require_never("withdrawn").await;
        Ok(())
    }

    async fn all_notaries_vanish_with_the_parents(&self) -> Result<()> {
        self.count("all notaries vanish");
        self.join_in_a_partition(&[CONTACT, SECOND_CONTACT]).await?;
        self.kill(&[CONTACT, NOTARY, SECOND_NOTARY])?;
        self.cut_off(&[]);
        self.require_status(REFUTATION, |it| it["withdrawn"] == "lost").await;
        Ok(())
    }

    async fn true_join_is_repeated(&self) -> Result<()> {
        self.count("true join repeated");
        self.join_on_a_notary(&[CONTACT]).await?;
        sleep(SETTLING).await;
        self.settle(&[LATECOMER]).await?;
        self.join_on_a_notary(&[LATECOMER]).await?;
        self.require_status(PATIENCE, |it| self.lists(it, "checked_by", LATECOMER)).await;
        Ok(())
    }

    async fn join_without_parents_is_repeated(&self) -> Result<()> {
        self.count("join without parents repeated");
        self.join_in_a_partition(&[CONTACT]).await?;
        self.kill(&[CONTACT, NOTARY])?;
        self.cut_off(&[]);
        sleep(PATIENCE).await;
        // Nobody can say yet whether the user is in the room, so this request may fail.
        let began = tokio::time::Instant::now();
        self.try_join(MEMBER, &[SECOND_CONTACT], "verified").await;
        self.check_false_join(MEMBER, &[SECOND_CONTACT], began, "lost").await;
        Ok(())
    }

    async fn stalled_join_is_repeated(&self) -> Result<()> {
        self.count("stalled join repeated");
        self.join_on_a_notary(&[CONTACT]).await?;
        self.cut_off(&[MEMBER]);
        self.settle(&[LATECOMER]).await?;
        sleep(PATIENCE).await;
        self.cut_off(&[MEMBER, LATECOMER]);
        self.try_join(MEMBER, &[LATECOMER], "verified").await;
        self.require_status(REFUTATION, |it| it["stage"] == "resident").await;
        Ok(())
    }

    async fn notary_hears_of_its_ban_first(&self) -> Result<()> {
        self.count("notary banned");
        self.cut_off(&[SECOND_NOTARY]);
        self.join_on_a_notary(&[CONTACT]).await?;
        self.cut_off(&[MEMBER]);
        self.ban(NOTARY).await?;
        sleep(SETTLING / 5).await;
        self.testbed.conditions().cut_links.retain(|&(from, to)| from != NOTARY && to != NOTARY);
        let got = self.clients.send(MEMBER, ROOM, &self.message_on(MEMBER)).await;
        let what = json!(format!("with only a banned notary in reach, a message has got {got:?}"));
        self.require(!matches!(got, Got::Saved { .. }), Promise::NothingLost, MEMBER, &what);
        self.cut_off(&[]);
        self.talk(MEMBER, PATIENCE).await;
        Ok(())
    }

    async fn notary_is_banned_beyond_a_partition(&self) -> Result<()> {
        self.count("notary banned beyond a partition");
        self.join_on_a_notary(&[CONTACT, SECOND_CONTACT]).await?;
        sleep(SETTLING).await;
        self.cut_off(&[MEMBER, NOTARY, SECOND_CONTACT]);
        self.ban(NOTARY).await?;
        self.ban(SECOND_CONTACT).await?;
        let heal = async {
            sleep(SETTLING).await;
            self.cut_off(&[]);
        };
        tokio::join!(self.talk(MEMBER, SETTLING), heal);
        Ok(())
    }

    async fn member_is_down_across_a_ban(&self) -> Result<()> {
        self.count("down across a ban");
        self.join_on_a_notary(&[CONTACT]).await?;
        self.require_status(PATIENCE, |it| self.lists(it, "checked_by", CONTACT)).await;
        self.cut_off(&[MEMBER]);
        self.ban(SECOND_CONTACT).await?;
        let turn = self.supervisor.take_turn(MEMBER).await?;
        self.kill(&[MEMBER])?;
        sleep(REFUTATION).await;
        self.supervisor.machines[MEMBER].start()?;
        drop(turn);
        sleep(SETTLING).await;
        self.cut_off(&[]);
        self.require_never("contested_by").await;
        self.talk(MEMBER, PATIENCE).await;
        Ok(())
    }

    /// The member joins on an event that only the first contact and the first notary have.
    async fn join_in_a_partition(&self, link: &[usize]) -> Result<()> {
        self.cut_off(&[CONTACT, NOTARY, MEMBER]);
        self.make_new_parents(CONTACT, "admin").await;
        self.join_on_a_notary(link).await
    }

    async fn join_on_a_notary(&self, link: &[usize]) -> Result<()> {
        let status = self.join(MEMBER, link, "verified").await;
        ensure!(status["chosen_by"] == "room", "the join rests on no notary: {status}");
        Ok(())
    }

    async fn ban(&self, server: usize) -> Result<()> {
        let (sender, user) =
            (self.clients.user("admin", CONTACT), self.clients.user("new", server));
        let ban = json!({"sender": sender, "type": "m.room.member", "state_key": user, "content": {"membership": "ban"}});
        let got = self.clients.send(CONTACT, ROOM, &ban).await;
        ensure!(matches!(got, Got::Saved { .. }), "the ban has got {got:?}");
        Ok(())
    }

    /// Cuts these servers off from the others, in place of any earlier partition.
    fn cut_off(&self, side: &[usize]) {
        let pairs = (0..super::NAMES).flat_map(|from| (0..super::NAMES).map(move |to| (from, to)));
        self.testbed.conditions().cut_links =
            pairs.filter(|(from, to)| side.contains(from) != side.contains(to)).collect();
    }

    async fn require_status(&self, patience: Duration, holds: impl Fn(&Value) -> bool) {
        let has_held = within(patience, async || holds(&self.get(MEMBER, "join").await)).await;
        self.require(has_held, Promise::RightState, MEMBER, &self.get(MEMBER, "join").await);
    }

    /// The join's status must go without this field for longer than any check takes.
    async fn require_never(&self, field: &str) {
        let has_it = async || !self.get(MEMBER, "join").await[field].is_null();
        let has_had_it = within(3 * REFUTATION, has_it).await;
        self.require(!has_had_it, Promise::RightState, MEMBER, &self.get(MEMBER, "join").await);
    }
}
