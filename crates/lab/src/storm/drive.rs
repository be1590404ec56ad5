//! Playing one host's part of the schedule. Nothing waits for anything but its own time.

use std::time::Duration;

use anyhow::{Result, bail, ensure};
use futures::StreamExt;
use futures::future::{FutureExt, LocalBoxFuture, join_all};
use futures::stream::FuturesUnordered;
use roomstate_event::EventId;
use roomstate_node::join::Stage;
use rustix::process::Signal;
use serde::Deserialize;
use serde_json::{Value, json};
use tokio::sync::watch;
use tokio::time::{Instant, sleep, sleep_until, timeout_at};

use super::api::Api;
use super::cast::Cast;
use super::clock::Clock;
use super::fleet::{Fleet, until_ready};
use super::load;
use super::moderator::Case;
use super::network::Network;
use super::readers::Readers;
use super::records::{Answer, Goals, Join, Load, Outage, Record, Recorder, User, Wait, place_of};
use super::schedule::{Blow, Fault, Wide};
use super::stock::Stock;
use super::wide::type_of_remark;

const RETRY: Duration = Duration::from_millis(250);
/// How long after the only notary has gone down its members send an event.
const AFTER_NOTARY_MS: u64 = 1_000;
/// The time that all servers get to show their metrics.
const READING_MS: u64 = 500;

pub struct Driver<'a> {
    pub cast: &'a Cast,
    pub stock: &'a Stock,
    pub fleet: &'a Fleet,
    pub recorder: &'a Recorder,
    pub clock: Clock,
    pub goals: Goals,
    pub network: Option<&'a Network>,
    pub readers: &'a Readers,
    /// What has not finished by then is unfinished.
    pub deadline: Instant,
}

/// A line of a join's answer.
#[derive(Deserialize)]
struct Status {
    stage: Stage,
    error: Option<String>,
}

#[derive(Deserialize)]
struct Sent {
    event_id: EventId,
}

impl Driver<'_> {
    /// Returns when all that is scheduled here has finished, or at the deadline.
    pub async fn play(&self) {
        let schedule = &self.cast.schedule;
        let is_here = |server| self.fleet.contains_key(&server);
        let arrivals =
            (0..schedule.arrivals.len()).filter(|&it| is_here(schedule.arrivals[it].server));
        let users = (0..schedule.users.len()).filter(|&it| is_here(schedule.users[it].server));
        let faults = schedule.faults.iter().filter(|it| is_here(it.server));
        let spam = (0..schedule.spam.len()).filter(|&it| is_here(schedule.spam[it].server));
        let acts: FuturesUnordered<LocalBoxFuture<Record>> = arrivals
            .map(|number| self.arrive(number).boxed_local())
            .chain(users.map(|number| self.add_user(number).boxed_local()))
            .chain(spam.map(|number| self.moderate(number).boxed_local()))
            .chain(faults.map(|fault| self.strike(fault).boxed_local()))
            .chain((0..schedule.talk().len()).map(|number| self.remark(number).boxed_local()))
            .chain(schedule.wide.iter().map(|wide| self.load_and_kill(wide).boxed_local()))
            .collect();
        acts.for_each(async |record| self.recorder.write(&record)).await;
    }

    async fn arrive(&self, number: usize) -> Record {
        let (schedule, arrival) = (&self.cast.schedule, &self.cast.schedule.arrivals[number]);
        let api = &self.fleet[&arrival.server].api;
        let is_honest = schedule.is_honest(arrival.server);
        let request = json!({
            "user": self.cast.first_user(arrival.server),
            "via": self.cast.names(&arrival.contacts),
            "until": if is_honest { self.goals.of(number) } else { Stage::Verified },
        });
        // In a wide storm everybody must get in, since anybody may have to talk.
        let is_hopeless = schedule.wide.is_none()
            && schedule.honest_in_reach(arrival, &arrival.contacts).is_empty();
        let mut join = Join { arrival: number, ..Join::default() };
        sleep_until(self.clock.at(arrival.at_ms)).await;
        let (verified, mut is_verified) = watch::channel(false);
        let joining = async {
            let verified = verified;
            while let Err(error) = self.follow(api, &request, &mut join, &verified).await {
                join.error = Some(shorten(&error));
                if (is_hopeless || !is_honest) && join.answers.is_empty() {
                    break;
                }
                sleep(RETRY).await;
            }
        };
        let mut talk = Join::default();
        let talking = async {
            if is_honest && is_verified.wait_for(|it| *it).await.is_ok() {
                self.readers.start(arrival.server, api, self.clock);
                self.greet(arrival.server, &mut talk).await;
                tokio::join!(
                    self.talk_without_notary(arrival.server, &mut talk),
                    self.readers.clients.let_others_join(arrival.server, self.clock),
                );
            }
        };
        let _ = timeout_at(self.deadline, async { tokio::join!(joining, talking) }).await;
        let Join { message, message_error, downloaded_bytes, without_notary, .. } = talk;
        Record::Join(
            Join { message, message_error, downloaded_bytes, without_notary, ..join }.into(),
        )
    }

    /// Sends a newcomer's first message.
    async fn greet(&self, server: usize, join: &mut Join) {
        join.message = Some(self.send(server, "m.room.message", "first", join).await);
        self.fleet[&server].meter.lock().wanted_ms.end = self.clock.now_ms();
        if let Some(network) = self.network {
            join.downloaded_bytes = network.traffic(server).await.ok().map(|it| it.received);
        }
    }

    async fn talk_without_notary(&self, server: usize, join: &mut Join) {
        let schedule = &self.cast.schedule;
        let Some(outage) = schedule.outage_of_lone_notary() else { return };
        if schedule.servers[server].default_settings && Instant::now() < self.clock.at(outage.at_ms)
        {
            sleep_until(self.clock.at(outage.at_ms + AFTER_NOTARY_MS)).await;
            let wait = *join.without_notary.insert(Wait::since(self.clock.now_ms()));
            // Inboxes expect one event of the type `m.room.message` from each newcomer.
            let (ms, id) = self.send(server, "org.example.storm", "second", join).await;
            join.without_notary = Some(Wait { until_ms: Some(ms), event_id: Some(id), ..wait });
        }
    }

    /// Returns when and as what an event was acknowledged. Its transaction ID makes asking again safe.
    async fn send(
        &self,
        server: usize,
        event_type: &str,
        txn_id: &str,
        join: &mut Join,
    ) -> (f64, EventId) {
        let request = json!({
            "sender": self.cast.first_user(server),
            "type": event_type,
            "content": {"msgtype": "m.text", "body": self.cast.greeting(server)},
            "txn_id": txn_id,
        });
        loop {
            match self.fleet[&server].api.post("send", &request).await {
                Ok(Sent { event_id }) => return (self.clock.now_ms(), event_id),
                Err(error) => join.message_error = Some(shorten(&error)),
            }
            sleep(RETRY).await;
        }
    }

    /// Only such an answer may be false: both its sender and the notary who vouched lie.
    fn rests_on_liars(&self, join: &Join, answer: &Answer) -> bool {
        let schedule = &self.cast.schedule;
        let sender = (0..schedule.residents).find(|&it| self.cast.name(it) == answer.sender);
        answer.basis == "witnesses"
            && schedule.trusts_a_liar(schedule.arrivals[join.arrival].server)
            && sender.is_some_and(|it| !schedule.is_honest(it))
    }

    /// Waits until the join is withdrawn, or has been recomputed. Liars can also have told the truth.
    async fn is_withdrawn_later(&self, api: &Api, join: &mut Join) -> bool {
        let wait = *join.misled.insert(Wait::since(self.clock.now_ms()));
        loop {
            let status = api.get::<Value>("join").await.unwrap_or_default();
            let is_withdrawn = status["withdrawn"].is_string();
            if is_withdrawn || status["stage"] == json!(Stage::Resident) {
                let until_ms = Some(self.clock.now_ms());
                join.misled = is_withdrawn.then_some(Wait { until_ms, ..wait });
                return is_withdrawn;
            }
            sleep(RETRY).await;
        }
    }

    /// One request for a join. Asking again takes up the join that is there.
    async fn follow(
        &self,
        api: &Api,
        request: &Value,
        join: &mut Join,
        verified: &watch::Sender<bool>,
    ) -> Result<()> {
        join.requests += 1;
        let mut lines = api.join(request).await?;
        while let Some(line) = lines.next().await? {
            let now_ms = self.clock.now_ms();
            let Status { stage, error } = serde_json::from_slice(&line)?;
            ensure!(stage >= Stage::Verified, "the join is not verified");
            let answer: Answer = serde_json::from_slice(&line)?;
            // A second false answer is recorded, and so counts as wrong.
            if join.misled.is_none()
                && self.rests_on_liars(join, &answer)
                && self.is_withdrawn_later(api, join).await
            {
                bail!("the join was false, and has been withdrawn");
            }
            if !join.answers.contains(&answer) {
                join.answers.push(answer);
            }
            let is_new = join.reached_ms[place_of(stage)].is_none();
            for reached in &mut join.reached_ms[..=place_of(stage)] {
                reached.get_or_insert(now_ms);
            }
            verified.send_replace(true);
            if let Some(error) = error {
                bail!("{error}");
            }
            if is_new && stage == Stage::WholeState {
                let page = api.get::<Value>("join/state?type=m.room.power_levels").await;
                join.power_levels = page.ok().and_then(|page| {
                    page["entries"][0]["event_id"].as_str().and_then(|id| id.parse().ok())
                });
            }
            if json!(stage) == request["until"] {
                return Ok(());
            }
        }
        bail!("the answer ends early")
    }

    async fn add_user(&self, number: usize) -> Record {
        let user = self.cast.schedule.users[number];
        let request = json!({"user_id": self.cast.user(number), "membership": "join"});
        sleep_until(self.clock.at(user.at_ms)).await;
        let trying = async {
            loop {
                match self.fleet[&user.server].api.post("membership", &request).await {
                    Ok(Sent { event_id }) => return (self.clock.now_ms(), event_id),
                    Err(_) => sleep(RETRY).await,
                }
            }
        };
        Record::User(User {
            user: number,
            acknowledged: timeout_at(self.deadline, trying).await.ok(),
        })
    }

    async fn moderate(&self, number: usize) -> Record {
        let spam = self.cast.schedule.spam[number];
        sleep_until(self.clock.at(spam.at_ms)).await;
        let case = Case { number, api: &self.fleet[&spam.server].api, stock: self.stock };
        match timeout_at(self.deadline, case.play()).await {
            Ok(Ok(events)) => Record::Spam(events),
            Ok(Err(error)) => Record::Trouble(format!("spammer {number} cannot act: {error:#}")),
            Err(_) => Record::Trouble(format!("the events of spammer {number} are not saved")),
        }
    }

    async fn remark(&self, number: usize) -> Record {
        let (remark, event_type) = (self.cast.schedule.talk()[number], type_of_remark(number));
        sleep_until(self.clock.at(remark.at_ms)).await;
        let mut refusals = Join::default();
        let sending = self.send(remark.server, &event_type, &event_type, &mut refusals);
        Record::Said(number, timeout_at(self.deadline, sending).await.ok())
    }

    /// Reads the load at the ends of each stretch, and kills the witness that has asked most
    /// questions in the calm one. Where rounds are shared, that is their lead.
    async fn load_and_kill(&self, wide: &Wide) -> Record {
        let (schedule, at_ms) = (&self.cast.schedule, wide.death_ms);
        let all = Vec::from_iter(self.fleet.keys().copied().filter(|&it| schedule.is_honest(it)));
        let ends = wide.stretches(schedule).map(|it| it.1.start).into_iter();
        let recording = join_all(ends.chain([schedule.duration_ms]).map(async |due_ms| {
            let loads = self.loads(&all, due_ms).await;
            loads.into_iter().for_each(|load| self.recorder.write(&Record::Load(load)));
        }));
        let killing = async {
            let before = self.loads(&wide.witnesses, wide.calm_ms).await;
            let asked = |now: &&Load| {
                let before = before.iter().find(|it| it.server == now.server);
                now.asked.saturating_sub(before.map_or(0, |it| it.asked))
            };
            let loads = self.loads(&wide.witnesses, at_ms).await;
            let server =
                loads.iter().rev().max_by_key(asked).map_or(wide.witnesses[0], |it| it.server);
            eprintln!("server {server} dies, of the witnesses {:?}", wide.witnesses);
            let for_ms = schedule.duration_ms - at_ms;
            self.strike(&Fault { at_ms, server, blow: Blow::Kill, for_ms }).await
        };
        tokio::join!(recording, killing).1
    }

    /// Reads them just before `due_ms`, since a fault may begin or end at that time.
    async fn loads(&self, servers: &[usize], due_ms: u64) -> Vec<Load> {
        sleep_until(self.clock.at(due_ms.saturating_sub(READING_MS))).await;
        let read = |&it: &usize| load::read(it, &self.fleet[&it], self.clock, due_ms);
        join_all(servers.iter().map(read)).await.into_iter().flatten().collect()
    }

    async fn strike(&self, &Fault { at_ms, server, blow, for_ms }: &Fault) -> Record {
        let process = &self.fleet[&server];
        sleep_until(self.clock.at(at_ms)).await;
        let from_ms = self.clock.now_ms();
        if let Some(crash) = process.crash() {
            return Record::Trouble(format!("server {server} has crashed: {crash}"));
        }
        match blow {
            Blow::Kill => process.signal(Signal::KILL),
            Blow::Pause => process.signal(Signal::STOP),
        }
        sleep_until(self.clock.at(at_ms + for_ms)).await;
        match blow {
            Blow::Kill => {
                process.kill();
                if let Err(error) = process.start() {
                    return Record::Trouble(format!("server {server} cannot restart: {error:#}"));
                }
            }
            Blow::Pause => process.signal(Signal::CONT),
        }
        let is_back = matches!(timeout_at(self.deadline, until_ready(process)).await, Ok(Ok(())));
        Record::Outage(Outage { server, from_ms, until_ms: is_back.then(|| self.clock.now_ms()) })
    }
}

fn shorten(error: &anyhow::Error) -> String {
    format!("{error:#}").chars().take(400).collect()
}
