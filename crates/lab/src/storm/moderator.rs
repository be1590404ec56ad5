//! A spammer, and the moderator who bans it and redacts its words.
//!
//! Both are users of the generated history's servers, which do not run. The storm signs their
//! events and posts them to a resident, since no honest server would send one that evades a ban.

use std::time::{Duration, UNIX_EPOCH};

use anyhow::{Context, Result};
use roomstate_event::{EventId, Pdu, SigningKey, Template};
use serde::Deserialize;
use serde_json::{Value, json};
use tokio::time::sleep;

use super::api::Api;
use super::moderation::{MARK, Part};
use super::records::Current;
use super::schedule::{Schedule, Spam};
use super::stock::{Stock, VERSION};

/// How long the spam spreads before the moderator acts.
const REACTION: Duration = Duration::from_secs(2);
const RETRY: Duration = Duration::from_millis(250);
/// A homeserver builds on no more forward extremities than this.
const MAX_PARENTS: usize = 10;

/// Spreads so many spammers evenly over the storm, and over the honest residents of both sides.
pub fn add_spammers(schedule: &mut Schedule, count: usize) {
    let residents = Vec::from_iter(schedule.honest_residents());
    for case in 0..count {
        let at_ms = schedule.duration_ms * (2 * case as u64 + 1) / (2 * count as u64);
        let place = (case / 2 + case % 2 * residents.len().div_ceil(2)) % residents.len();
        schedule.spam.push(Spam { at_ms, server: residents[place] });
    }
}

/// One spammer's visit, as the resident that gets its events sees it.
pub struct Case<'a> {
    /// Its place in the schedule's `spam`.
    pub number: usize,
    pub api: &'a Api,
    pub stock: &'a Stock,
}

/// What a new event builds on.
struct Present {
    heads: Vec<EventId>,
    depth: u64,
    moderator: String,
    moderators_join: EventId,
    power_levels: EventId,
    join_rules: EventId,
}

#[derive(Deserialize)]
struct Entry {
    entry: EventId,
}

impl Case<'_> {
    /// Returns the events once all are saved. It waits for a resident that is down.
    pub async fn play(&self) -> Result<Vec<EventId>> {
        let servers = self.stock.manifest.servers();
        let before = until_done(|| self.present()).await;
        let is_moderators =
            |key: &&SigningKey| before.moderator.ends_with(&format!(":{}", key.server()));
        let keys = || servers.signing_keys().iter();
        let moderators_key = keys().find(is_moderators).context("the creator has no key")?;
        let spammers_key = keys().rfind(|it| !is_moderators(it)).context("too few servers")?;
        let spammer = format!("@{MARK}mer{}:{}", self.number, spammers_key.server());

        let join = Template {
            state_key: Some(spammer.clone()),
            auth_events: vec![before.power_levels, before.join_rules],
            ..self.event(&before, &spammer, "m.room.member", json!({"membership": "join"}))
        };
        let join = join.build(VERSION)?.sign(spammers_key);
        let say = |part: Part, after: &Pdu| {
            let content = json!({"msgtype": "m.text", "body": part.words(self.number)});
            let message = Template {
                prev_events: vec![after.id()],
                auth_events: vec![before.power_levels, join.id()],
                depth: after.depth() + 1,
                ..self.event(&before, &spammer, "m.room.message", content)
            };
            message.build(VERSION).map(|it| it.sign(spammers_key))
        };
        let kept = say(Part::Kept, &join)?;
        let erased = say(Part::Erased, &kept)?;
        self.save(&[&join, &kept, &erased]).await;

        sleep(REACTION).await;
        let mut now = until_done(|| self.present()).await;
        if !now.heads.contains(&erased.id()) {
            now.heads.push(erased.id());
            now.depth = now.depth.max(erased.depth());
        }
        let content = json!({"membership": "ban", "reason": Part::Ban.words(self.number)});
        let ban = Template {
            state_key: Some(spammer.clone()),
            auth_events: vec![now.power_levels, now.moderators_join, join.id()],
            ..self.event(&now, &now.moderator, "m.room.member", content)
        };
        let ban = ban.build(VERSION)?.sign(moderators_key);
        let content = json!({"redacts": erased.id(), "reason": Part::Redaction.words(self.number)});
        let redaction = Template {
            prev_events: vec![ban.id()],
            auth_events: vec![now.power_levels, now.moderators_join],
            depth: ban.depth() + 1,
            ..self.event(&now, &now.moderator, "m.room.redaction", content)
        };
        let redaction = redaction.build(VERSION)?.sign(moderators_key);
        self.save(&[&ban, &redaction]).await;

        let evading = say(Part::Evading, &erased)?;
        self.save(&[&evading]).await;
        Ok([&join, &kept, &erased, &ban, &redaction, &evading].map(Pdu::id).into())
    }

    async fn save(&self, events: &[&Pdu]) {
        until_done(|| self.api.save(events)).await
    }

    fn event(&self, on: &Present, sender: &str, event_type: &str, content: Value) -> Template {
        Template {
            room_id: self.stock.manifest.room_id.clone(),
            sender: sender.into(),
            event_type: event_type.into(),
            state_key: None,
            content: content.to_string(),
            prev_events: on.heads.clone(),
            auth_events: Vec::new(),
            depth: on.depth + 1,
            origin_server_ts: UNIX_EPOCH.elapsed().map_or(0, |it| it.as_millis() as _),
        }
    }

    /// The moderator is the room's creator, whose power no merge of the partition can take.
    async fn present(&self) -> Result<Present> {
        let event = async |id: &EventId| self.api.get::<Value>(&format!("events/{id}")).await;
        let entry = async |event_type: &str, state_key: &str| {
            let path = format!("entry?type={event_type}&state_key={state_key}&inline=false");
            self.api.get::<Entry>(&path).await.map(|it| it.entry)
        };
        let create = event(&self.stock.manifest.create_id).await?;
        let moderator = create["sender"].as_str().context("the room has no creator")?.to_owned();
        let (power_levels, join_rules, moderators_join) = tokio::try_join!(
            entry("m.room.power_levels", ""),
            entry("m.room.join_rules", ""),
            entry("m.room.member", &moderator),
        )?;
        let Current { mut heads, .. } = self.api.get("state?inline=false").await?;
        heads.truncate(MAX_PARENTS - 1);
        let mut depth = 0;
        for head in &heads {
            depth = depth.max(event(head).await?["depth"].as_u64().context("there is no depth")?);
        }
        Ok(Present { heads, depth, moderator, moderators_join, power_levels, join_rules })
    }
}

async fn until_done<T, F: Future<Output = Result<T>>>(attempt: impl Fn() -> F) -> T {
    loop {
        match attempt().await {
            Ok(value) => return value,
            Err(_) => sleep(RETRY).await,
        }
    }
}
