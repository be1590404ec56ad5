//! `roomstate demo`: a federation on this machine splits, heals and takes in a newcomer.
//!
//! The scenes are here. [`stage`] owns the processes and files, [`history`] is the generated room,
//! [`forger`] tampers with an answer, and [`screen`] is how it all looks.

mod forger;
mod history;
mod screen;
mod stage;

use std::process::ExitCode;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use roomstate_certificate::{At, Finding, Hash, Invalid, Policy, Signed, Trust, verify};
use roomstate_event::json::Raw;
use roomstate_event::{EventId, Keys, RoomVersion, base64};
use roomstate_federation::{Client, ClientSettings, escape};
use roomstate_node::join::client::ask_for_template;
use roomstate_node::join::{JoinStatus, Stage as JoinStage};
use roomstate_protocol::join::TemplateQuery;
use roomstate_sandbox::loopback::{Resident, eventually};
use roomstate_testkit::generate::{Recipe, Shape, parse_scale};
use serde::Deserialize;
use serde_json::json;

use self::history::History;
use self::screen::{Scene, count, span};
use self::stage::Stage;
use crate::output::tell;

/// How many of the newcomer's witnesses must agree. All residents are, but its contact never counts.
const THRESHOLD: usize = 2;
/// One check is too short to time alone, so the median of this many is shown.
const CHECKS: usize = 21;
const GREETING: &str = "Hello, harbor";
const REPLY: &str = "Welcome aboard";
/// How long a join may stand still before the demo fails instead of hanging.
const PATIENCE: Duration = Duration::from_secs(60);
const PATIENCE_PER_EVENT: Duration = Duration::from_millis(1);

const EXAMPLES: &str = "Everything runs on loopback and in a temporary folder, and is gone \
afterwards. The exit code is 1 if anything is off.

Examples:
  roomstate demo
  roomstate demo --keep
  roomstate demo --scale 0.2 --room-version 11";

#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct Args {
    /// The room's size. At 1 it has 600,000 members and 2.2 million events, and the demo takes
    /// minutes, and gigabytes of memory and disk.
    #[arg(long, default_value_t = 0.02, value_parser = parse_scale)]
    scale: f64,
    /// From 6 to 12.
    #[arg(long, default_value = "12")]
    room_version: RoomVersion,
    /// The same seed gives the same room.
    #[arg(long, default_value_t = 1)]
    seed: u64,
    /// Leave the servers running until Ctrl-C, and print the inspector's address and things to try.
    #[arg(long)]
    keep: bool,
}

struct Demo {
    stage: Stage,
    history: History,
    /// A and B are on one side of the split, and C and D on the other.
    residents: Vec<Resident>,
}

/// A server's current state.
#[derive(Clone, Debug, PartialEq, Deserialize)]
struct Current {
    heads: Vec<EventId>,
    state_hash: String,
    entries: u64,
}

pub fn run(args: Args) -> Result<ExitCode> {
    Ok(play(&args).map_or_else(
        |error| {
            tell(format_args!("something is off: {error:#}"));
            ExitCode::FAILURE
        },
        |()| ExitCode::SUCCESS,
    ))
}

fn play(args: &Args) -> Result<()> {
    let began = Instant::now();
    let mut demo = Demo::begin(args)?;
    let apart = demo.split()?;
    let healed = demo.heal(&apart)?;
    let newcomer = demo.stage.start_newcomer(&demo.residents)?;
    demo.await_templates_on(&healed.heads, &newcomer)?;
    demo.refuse_a_forgery(&newcomer)?;
    let joined = demo.join(&newcomer, &healed)?;
    demo.compare_costs(&newcomer, &joined, &healed)?;
    screen::conclude(began.elapsed());
    if !args.keep {
        screen::hint(
            "Next: --keep leaves it open to a browser and curl; --scale 0.2 makes it larger.",
        );
        return Ok(());
    }
    demo.offer_a_login()?;
    demo.suggest(&newcomer, &joined, healed.heads[0]);
    loop {
        std::thread::park();
    }
}

impl Demo {
    fn begin(args: &Args) -> Result<Self> {
        let stage = Stage::new()?;
        let scene = Scene::open("Four servers share a generated room");
        let recipe = Recipe::new(Shape::Harbor, args.room_version, args.scale, args.seed);
        let history = History::generate(&recipe, &stage)?;
        let (events, manifest) = (count(history.common_events()), &history.manifest);
        let (users, servers) = (count(manifest.users), count(manifest.servers));
        scene.say(format!("{events} signed events, from {users} users of {servers} homeservers"));
        let demo = Self { residents: stage.start_residents()?, stage, history };
        scene.state("A B C D", &demo.agreed(&demo.residents, demo.history.common_events())?);
        Ok(demo)
    }

    fn split(&self) -> Result<[Current; 2]> {
        let scene = Scene::open("The network splits, and the sides conflict");
        let (west, east) = self.residents.split_at(2);
        self.stage.network.split(west.iter().map(Resident::name));
        let new_events = self.history.sides.each_ref().map(|side| side.lines().count());
        let [a, b] = new_events.map(count);
        scene.say(format!("{a} events against {b}: joins, bans and changes of power"));
        let live_apart = |side: usize, servers: &[Resident], label| {
            servers[0].text("POST", "/_roomstate/v1/import", &self.history.sides[side])?;
            let current = self.agreed(servers, self.history.common_events() + new_events[side])?;
            scene.state(label, &current);
            anyhow::Ok(current)
        };
        let apart = [live_apart(0, west, "A B")?, live_apart(1, east, "    C D")?];
        ensure!(apart[0].state_hash != apart[1].state_hash, "the sides do not differ");
        Ok(apart)
    }

    fn heal(&mut self, apart: &[Current; 2]) -> Result<Current> {
        let scene = Scene::open("It heals, and each server resolves the conflict by itself");
        self.stage.network.split([]);
        let healed = self.agreed(&self.residents, self.history.all_events())?;
        let mut heads = apart.iter().flat_map(|side| &side.heads);
        ensure!(heads.all(|head| healed.heads.contains(head)), "a side's events are lost");
        for (resident, label) in self.residents.iter().zip(["A", "  B", "    C", "      D"]) {
            scene.state(label, &self.current(resident)?);
        }
        let merged = self.merge(&healed)?;
        ensure!(merged.state_hash == healed.state_hash, "a message has changed the state");
        ensure!(merged.heads.len() == 1, "the message has not merged the sides");
        scene.say("a message then merges the two sides");
        Ok(merged)
    }

    /// Leaves the room with one forward extremity. A template may leave some of several for later,
    /// and the state at the join would then not be the one that has just been shown.
    fn merge(&mut self, healed: &Current) -> Result<Current> {
        let (first, path) = (&self.residents[0], self.path("entry?inline=false"));
        self.history.merge_heads(&healed.heads, |event_type, state_key| {
            let path = format!("{path}&type={event_type}&state_key={}", escape(state_key));
            let entry: serde_json::Value = serde_json::from_str(&first.text("GET", &path, "")?)?;
            Ok(EventId::deserialize(&entry["entry"])?)
        })?;
        first.text("POST", "/_roomstate/v1/import", &self.history.merge)?;
        self.agreed(&self.residents, self.history.all_events())
    }

    /// For some seconds after a heal, templates stay on the pre-heal parents. The newcomer signs
    /// whichever resident's comes first, so this waits until all have moved on.
    fn await_templates_on(&self, heads: &[EventId], newcomer: &Resident) -> Result<()> {
        let (accept_self_signed, allow_private_addresses) = (true, true);
        let settings =
            ClientSettings { accept_self_signed, allow_private_addresses, ..Default::default() };
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        let client = runtime.block_on(async { Client::new(newcomer.key.clone(), &settings) })?;
        let (room_id, user) = (self.history.manifest.room_id.as_str().into(), newcomer.user("new"));
        let witnesses = self.residents.iter().map(|resident| resident.name().into()).collect();
        let query = TemplateQuery { witnesses, threshold: THRESHOLD, wants_signed: false };
        query.witnesses.iter().try_for_each(|resident| {
            eventually("templates cite the merge", || {
                let asking = ask_for_template(&client, resident, ("join", &room_id, &user), &query);
                let template = runtime.block_on(asking)?.event;
                let cited =
                    roomstate_event::json::get(template.get(), "prev_events").unwrap_or_default();
                ensure!(cited == Raw::of(&heads)?.get(), "{resident} cites {cited}");
                Ok(())
            })
        })
    }

    fn refuse_a_forgery(&self, newcomer: &Resident) -> Result<()> {
        let scene = Scene::open("A newcomer asks a forger to let it in");
        let claimed = Hash::of(&[b"a state in which nobody was banned"]);
        let forger = forger::start(&self.stage, &self.history.since_the_split(), claimed)?;
        scene.hash("forger", &claimed.to_string(), "put into a real certificate, and signed");
        let answer = self.ask_to_join(newcomer, forger.server().name(), JoinStage::Verified);
        let error = answer.err().context("the newcomer has accepted a forgery")?;
        let reason = Invalid::WrongAnswer.to_string();
        ensure!(
            error.to_string().contains(&reason),
            error.context("the join has failed otherwise")
        );
        scene.refusal(&reason);
        // The forger has saved the join, so asking again would carry on with its old template.
        newcomer.text("DELETE", &self.path("join"), "").map(drop)
    }

    fn join(&self, newcomer: &Resident, healed: &Current) -> Result<JoinStatus> {
        let scene = Scene::open("It asks A instead, and takes nothing on A's word");
        let reach = |stage| {
            let began = Instant::now();
            let status = self.ask_to_join(newcomer, self.residents[0].name(), stage)?;
            anyhow::Ok((status, span(began.elapsed())))
        };
        let (verified, time) = reach(JoinStage::Verified)?;
        let (bytes, witnesses) = (count(verified.certificate_bytes), verified.witnesses.len());
        let how = format!("{time:>7}  {bytes} bytes of proof, {witnesses} witnesses");
        scene.hash("verified", &verified.state_hash, how);
        ensure!(verified.state_hash == healed.state_hash, "that is not the residents' state");
        self.talk(&scene, newcomer)?;
        drop(scene);

        let scene = Scene::open("It could stay a member, but goes on to become a resident");
        let (whole, time) = reach(JoinStage::WholeState)?;
        ensure!(whole.entries_fetched == verified.entries, "the newcomer lacks entries");
        let how = format!("{time:>7}  {} entries, each proven", count(whole.entries));
        scene.hash("whole state", &whole.state_hash, how);
        let (resident, time) = reach(JoinStage::Resident)?;
        let how = format!("{time:>7}  {} events, all recomputed", count(resident.events_fetched));
        scene.hash("resident", &resident.state_hash, how);
        let at_join = self.path(&format!("state/{}?inline=false", verified.event_id));
        for resident in &self.residents {
            let answer = eventually("the join has spread", || resident.text("GET", &at_join, ""))?;
            ensure!(answer.contains(&verified.state_hash), "a resident disagrees: {answer}");
        }
        Ok(verified)
    }

    /// The newcomer's user and one of D's exchange messages, while the newcomer holds no history.
    fn talk(&self, scene: &Scene, newcomer: &Resident) -> Result<()> {
        let say = |server: &Resident, user: &str, body: &str| {
            let content = json!({"msgtype": "m.text", "body": body});
            let event =
                json!({"sender": server.user(user), "type": "m.room.message", "content": content});
            server.text("POST", &self.path("send"), &event.to_string()).map(drop)
        };
        let until_shown = |server: &Resident, body: &str| {
            eventually("a message has arrived", || {
                let timeline = server.text("GET", &self.path("timeline"), "")?;
                ensure!(timeline.contains(body), "{} has not shown it", server.name());
                Ok(())
            })
        };
        let (far, began) = (&self.residents[3], Instant::now());
        say(newcomer, "new", GREETING)?;
        scene.message("its user", GREETING, began.elapsed(), "saved by A");
        until_shown(far, GREETING)?;

        let join = json!({"user_id": far.user("old"), "membership": "join"});
        far.text("POST", &self.path("membership"), &join.to_string())?;
        let began = Instant::now();
        say(far, "old", REPLY)?;
        until_shown(newcomer, REPLY)?;
        scene.message("a user of D", REPLY, began.elapsed(), "received, and its verdict proven");
        let rooms = newcomer.text("GET", "/_roomstate/v1/rooms", "")?;
        ensure!(rooms.contains(r#""rooms":[]"#), "the newcomer has fetched the room");
        Ok(())
    }

    /// Times the check and the recomputation. Both are done again here, in one process, and must
    /// give what the servers have said.
    fn compare_costs(
        &mut self,
        newcomer: &Resident,
        joined: &JoinStatus,
        healed: &Current,
    ) -> Result<()> {
        let scene = Scene::open("What it costs to know the state at that join");
        let keys = newcomer.text("GET", "/_roomstate/v1/keys", "")?;
        let keys = Keys::from_json(keys.as_bytes())?;
        let path = self.path(&format!("export?partial=true&from={}", self.history.all_events()));
        let join = self.residents[0].text("GET", &path, "")?;
        let mut recomputed = self.history.recompute(&join, &keys)?;
        let finding = recomputed.room.finding(&At::Event(joined.event_id))?;
        let (time, cores) = (recomputed.time, recomputed.threads);
        let how = format!("{:>7}  on {cores} cores, trusting nobody", span(time));
        scene.hash("recomputing", &finding.state_hash.to_string(), how);

        let (checked, check_time) = self.check(joined, &keys)?;
        let ratio = count(time.div_duration_f64(check_time) as u64);
        let how =
            format!("{:>7}  {ratio}× faster, trusting {THRESHOLD} witnesses", span(check_time));
        scene.hash("checking", &checked.state_hash.to_string(), how);

        ensure!(checked == finding, "the certificate proves another state");
        ensure!(joined.state_hash == finding.state_hash.to_string(), "the newcomer is wrong");
        let merged = recomputed.room.finding(&At::heads(healed.heads.iter().copied()))?;
        ensure!(healed.state_hash == merged.state_hash.to_string(), "the residents are wrong");
        Ok(())
    }

    /// What the newcomer's certificate proves, and how long it takes to find that out.
    fn check(&self, joined: &JoinStatus, keys: &Keys) -> Result<(Finding, Duration)> {
        let decode = |text: &String| base64::decode(text).context("the evidence is not base64");
        let certificate = decode(joined.certificate.as_ref().context("no witness has vouched")?)?;
        let statements = joined.statements.iter().map(|it| Ok(Signed::from_bytes(&decode(it)?)?));
        let witnesses = self.residents.iter().map(|resident| resident.name().into());
        let at = At::Event(joined.event_id);
        let trust = Trust {
            policy: Some(&Policy::new(witnesses, THRESHOLD).map_err(anyhow::Error::msg)?),
            statements: &statements.collect::<Result<Vec<_>>>()?,
            ..Trust::new(&at, keys)
        };
        let mut runs = Vec::new();
        for _ in 0..CHECKS {
            let began = Instant::now();
            runs.push((verify(&certificate, trust)?.finding, began.elapsed()));
        }
        runs.sort_by_key(|(_, time)| *time);
        Ok(runs.swap_remove(CHECKS / 2))
    }

    /// Makes an account on A, for a Matrix client.
    fn offer_a_login(&self) -> Result<()> {
        let ((address, token), password) =
            (&self.stage.for_clients, format!("{:x}", rand::random::<u64>()));
        let api = roomstate_api::Api::new(address, None);
        for (stage, status) in [("m.login.registration_token", 401), ("m.login.dummy", 200)] {
            let auth = json!({"type": stage, "token": token, "session": password});
            let request = json!({"username": "visitor", "password": password, "auth": auth});
            api.expect(status, "POST", "/_matrix/client/v3/register", &request.to_string())?;
        }
        let (url, user, room) =
            (api.url(), self.residents[0].user("visitor"), &self.history.manifest.room_id);
        screen::suggest(
            "in a Matrix client, such as nheko or Quaternion: log in on A, and join the room",
            format!("server {url}\nuser {user}\npassword {password}\nroom {room}"),
        );
        Ok(())
    }

    fn suggest(&self, newcomer: &Resident, joined: &JoinStatus, merge: EventId) {
        let (first, last) = (&self.residents[0], &self.residents[3]);
        let url = |server: &Resident, rest: &str| format!("'{}{}'", server.api(), self.path(rest));
        let (id, program) = (joined.event_id, self.stage.program.display());
        let join = json!({"user_id": first.user("you"), "membership": "join"});
        screen::suggest("D's current state", format!("curl {}", url(last, "state?inline=false")));
        screen::suggest(
            "join as a user of A, and then ask D again",
            format!("curl {} -d '{join}'", url(first, "membership")),
        );
        screen::suggest(
            "one entry with its proof, from the newcomer",
            format!("curl {}", url(newcomer, "entry?type=m.room.name&inline=false")),
        );
        let keys = self.stage.path("newcomer-keys.json").display().to_string();
        screen::suggest(
            "check the whole history yourself, with no witnesses",
            format!(
                "curl -so '{keys}' {}/_roomstate/v1/keys && curl -s {} | '{program}' verify - --keys '{keys}' --at '{id}'",
                newcomer.api(),
                url(last, &format!("history?at={id}")),
            ),
        );
        let room = &self.history.manifest.room_id;
        let inspector = format!("{}/#room={room}&at={merge}", first.api());
        screen::suggest(
            "in a browser: A's inspector, at the merge that healed the split",
            inspector,
        );
        screen::suggest("and the newcomer's, with its join", format!("{}/", newcomer.api()));
        screen::hint("Ctrl-C ends it all.");
    }

    /// Waits until the servers hold that many events. They must then have one state.
    fn agreed(&self, servers: &[Resident], events: usize) -> Result<Current> {
        let mut states = Vec::new();
        for server in servers {
            states.push(eventually("a server has all events", || {
                let rooms = server.text("GET", "/_roomstate/v1/rooms", "")?;
                let held =
                    &serde_json::from_str::<serde_json::Value>(&rooms)?["rooms"][0]["resolved"];
                ensure!(*held == events, "{} has {held} of {events}", server.name());
                self.current(server)
            })?);
        }
        states.dedup();
        ensure!(states.len() == 1, "servers with the same events disagree: {states:?}");
        Ok(states.remove(0))
    }

    fn current(&self, server: &Resident) -> Result<Current> {
        Ok(serde_json::from_value(server.current(&self.history.manifest.room_id)?)?)
    }

    fn ask_to_join(&self, newcomer: &Resident, via: &str, until: JoinStage) -> Result<JoinStatus> {
        let request = json!({"user": newcomer.user("new"), "via": [via], "until": until});
        let patience = PATIENCE + PATIENCE_PER_EVENT * self.history.common_events() as u32;
        let (path, mut fetched) = (self.path("join"), 0);
        let lines = loop {
            let began = Instant::now();
            match newcomer.text_within(patience, "POST", &path, &request.to_string()) {
                Err(_) if began.elapsed() >= patience => {}
                answer => break answer?,
            }
            // Stage 3 of a large room takes only idle time, of which a busy machine has little.
            let status = newcomer.text("GET", &path, "").ok();
            let status =
                status.and_then(|it| roomstate_event::json::from_str::<JoinStatus>(&it).ok());
            let before = std::mem::replace(&mut fetched, status.map_or(0, |it| it.events_fetched));
            ensure!(
                fetched > before,
                "the join through {via} has not moved for {}",
                span(patience)
            );
        };
        let status: JoinStatus =
            roomstate_event::json::from_str(lines.lines().last().unwrap_or_default())?;
        ensure!(status.stage == until && status.error.is_none(), "the join stops: {status:?}");
        Ok(status)
    }

    fn path(&self, rest: &str) -> String {
        format!("/_roomstate/v1/rooms/{}/{rest}", self.history.manifest.room_id)
    }
}
