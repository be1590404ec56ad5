//! Feeders share one lead's rounds, and a lead or relay that fails costs only time.

use std::sync::Arc;

use axum::extract::Request;
use axum::http::StatusCode;
use axum::middleware::{Next, from_fn};
use axum::response::IntoResponse;
use parking_lot::Mutex;
use roomstate_lab::loopback::Embedded;
use roomstate_lab::mislead::{self, Trick};
use serde_json::{Value, json};

use crate::federating::{metric, through};
use crate::harness::{Node, eventually};
use crate::idle_rooms::{unloading, until_unloaded};
use crate::joining::last_status;
use crate::members::{Harbor, Reader};

const SETTINGS: [&str; 2] = ["limits.shared_rounds_from=3", "limits.round_streams=2"];
/// The first resident has made the room, and the next three are the witnesses. The others feed one member each.
const FIRST_FEEDER: usize = 4;

struct Stage {
    harbor: Harbor,
    members: Vec<(Node, Reader)>,
    rogues: Vec<Embedded>,
    /// Which of those plays a trick now.
    trick: Arc<Mutex<Option<(usize, Trick)>>>,
}

impl Stage {
    fn new(feeders: usize, set_up: impl Fn(Node) -> Node) -> Self {
        let count = std::cell::Cell::new(0);
        let set_up = |node: Node| {
            let places = usize::from(count.replace(count.get() + 1) >= FIRST_FEEDER);
            let node = SETTINGS.iter().fold(set_up(node), |node, it| node.with("--set", it));
            node.with("--set", &format!("limits.members={places}"))
        };
        let mut harbor = Harbor::of(FIRST_FEEDER + feeders, "12", set_up);
        // Among witnesses that are wanted alike, the first by name leads.
        harbor.residents[1..FIRST_FEEDER].sort_by(|a, b| a.name.cmp(&b.name));
        Self { harbor, members: Vec::new(), rogues: Vec::new(), trick: Arc::default() }
    }

    /// Restarts a resident as one that can play a trick on its streams, or that does not know of rounds.
    fn corrupt(&mut self, resident: usize, is_old: bool) {
        let (node, trick) = (&mut self.harbor.residents[resident], self.trick.clone());
        node.kill();
        let places = format!("limits.members={}", usize::from(resident >= FIRST_FEEDER));
        let api = format!("api_listen={}", node.api);
        let settings = Vec::from_iter(SETTINGS.map(String::from).into_iter().chain([places, api]));
        let room = self.harbor.room.clone();
        let rogue = Embedded::start(&node.name, &node.path("data"), &settings, |server, routes| {
            let server = server.clone();
            routes.route_layer(from_fn(move |request: Request, next: Next| {
                let (server, room, trick) = (server.clone(), room.clone(), trick.clone());
                async move {
                    match request.uri().path().ends_with("/rounds") {
                        true if is_old => StatusCode::NOT_FOUND.into_response(),
                        true => {
                            mislead::spoil(&server, &room, next.run(request).await, move || {
                                trick.lock().filter(|it| it.0 == resident).map(|it| it.1)
                            })
                        }
                        false => next.run(request).await,
                    }
                }
            }))
        });
        let rogue = rogue.unwrap();
        eventually(|| rogue.server().is_ready());
        self.rogues.push(rogue);
    }

    /// Gives each feeder a member, in turn. Two become the lead's children, and relay to the others.
    fn with_members(mut self) -> Self {
        for (index, feeder) in self.harbor.residents.iter().enumerate().skip(FIRST_FEEDER) {
            let witnesses = self.harbor.residents[1..FIRST_FEEDER].iter();
            let node = witnesses.fold(Node::new(), |node, it| node.with("--witness", &it.name));
            let node = through(&self.harbor.network, node).started();
            let join = json!({"user": node.user("new"), "via": [feeder.name], "until": "verified"});
            last_status(&node.in_room(&self.harbor.room, "join", join));
            self.members.push((node, self.harbor.reader()));
            let (member, reader) = self.members.last_mut().unwrap();
            reader.until(member, &self.harbor.alice_says(&format!("welcome {index}")));
        }
        self
    }

    fn name(&self, resident: usize) -> &str {
        &self.harbor.residents[resident].name
    }

    /// The feeders that run, each with its part in the rounds.
    fn parts(&self) -> Vec<(&Node, Value)> {
        let part = |node: &Node| node.try_request("GET", "/_roomstate/v1/status", &[], "");
        let feeders = self.harbor.residents[FIRST_FEEDER..].iter();
        feeders.filter_map(|it| Some((it, part(it)?.json["rooms"][0]["rounds"].take()))).collect()
    }

    /// Waits until all those follow one lead, which is a witness that `is_wanted`.
    #[track_caller]
    fn until_led(&self, is_wanted: impl Fn(&str) -> bool) {
        eventually(|| {
            let leads = Vec::from_iter(self.parts().into_iter().map(|mut it| it.1["lead"].take()));
            let mut witnesses =
                (1..FIRST_FEEDER).map(|it| self.name(it)).filter(|it| is_wanted(it));
            witnesses.any(|name| leads.iter().all(|it| it == name))
        });
    }

    fn sum(&self, name: &str) -> u64 {
        self.parts().iter().map(|it| metric(it.0, name)).sum()
    }

    #[track_caller]
    fn deliver(&mut self, body: &str) {
        let id = self.harbor.alice_says(body);
        self.members.iter_mut().for_each(|(member, reader)| reader.until(member, &id));
    }

    /// Every member gets three messages, while no feeder asks a witness anything.
    #[track_caller]
    fn until_shared(&mut self) {
        eventually(|| {
            let before = (self.sum("feed_questions"), self.sum("shared_rounds"));
            (0..3).for_each(|_| self.deliver("shared"));
            self.sum("feed_questions") == before.0 && self.sum("shared_rounds") > before.1
        });
    }

    /// No member has missed, repeated or reordered a message since the last one joined.
    #[track_caller]
    fn assert_timelines_are_right(&self) {
        let mut at_home = self.harbor.reader();
        let last = self.members[0].1.events.last().unwrap()["event_id"].as_str().unwrap();
        at_home.until(&self.harbor.residents[0], last);
        let since_last_join = |reader: &Reader| {
            let bodies = reader.bodies().into_iter().skip_while(|it| it.starts_with("welcome"));
            Vec::from_iter(bodies.map(String::from))
        };
        self.members
            .iter()
            .for_each(|it| assert_eq!(since_last_join(&it.1), since_last_join(&at_home)));
    }

    /// A relay, and a feeder that gets its rounds from it.
    fn relay_and_child(&self) -> (usize, usize) {
        let index_of =
            |name: &str| self.harbor.residents.iter().position(|it| it.name == name).unwrap();
        let mut found = None;
        eventually(|| {
            let below = self.parts().into_iter().find(|it| it.1["parents"][1].is_string());
            found = below.map(|(node, part)| {
                (index_of(part["parents"][0].as_str().unwrap()), index_of(&node.name))
            });
            found.is_some()
        });
        found.unwrap()
    }

    fn has_child(&self, relay: usize) -> bool {
        let name = json!(self.name(relay));
        self.parts()
            .iter()
            .any(|it| it.1["parents"].as_array().is_some_and(|it| it.contains(&name)))
    }
}

#[test]
fn four_feeders_share_one_leads_questions_and_get_another_lead_when_it_dies() {
    let mut stage = Stage::new(4, |it| it).with_members();
    stage.until_led(|it| it == stage.name(1));
    stage.until_shared();
    let (relay, child) = stage.relay_and_child();
    let line = format!("follows the rounds of {}, through ", stage.name(1));
    assert!(status(&stage.harbor.residents[child]).contains(&line));
    assert!(metric(&stage.harbor.residents[relay], "relayed_bytes") > 0);
    eventually(|| {
        status(&stage.harbor.residents[1])
            .contains("leads the rounds of 4 other feeders, and sends them to 2")
    });

    stage.harbor.residents[1].kill();
    stage.deliver("the lead is dead");
    stage.until_led(|it| it != stage.name(1));
    stage.until_shared();
    stage.assert_timelines_are_right();
}

fn status(node: &Node) -> String {
    let mut command = std::process::Command::new(crate::harness::BINARY);
    command.args(["status", "--api", &node.api]);
    String::from_utf8(command.output().unwrap().stdout).unwrap()
}

#[test]
fn a_relay_that_stalls_skips_or_forges_is_dropped_and_its_child_keeps_its_lead() {
    let mut stage = Stage::new(3, |it| it);
    (FIRST_FEEDER..FIRST_FEEDER + 3).for_each(|it| stage.corrupt(it, false));
    let mut stage = stage.with_members();
    for trick in [Trick::Stall, Trick::Skip, Trick::Withhold] {
        *stage.trick.lock() = None;
        let (relay, _) = stage.relay_and_child();
        *stage.trick.lock() = Some((relay, trick));
        eventually(|| !stage.has_child(relay));
        stage.until_led(|it| it == stage.name(1));
        stage.until_shared();
    }
    stage.assert_timelines_are_right();
}

#[test]
fn a_relay_that_is_banned_gets_no_more_rounds() {
    let mut stage = Stage::new(3, |it| it).with_members();
    let (relay, _) = stage.relay_and_child();
    let (host, banned) = (&stage.harbor.residents[0], &stage.harbor.residents[relay]);
    // Its member's feed keeps it asking.
    stage.harbor.change(host, "alice", &banned.user("bot"), "ban");
    eventually(|| !stage.has_child(relay));
    let ban_is_known = |node: &Node| {
        let entry =
            format!("entry?type=m.room.member&state_key={}&inline=false", banned.user("bot"));
        stage.harbor.get(node, &entry).to_string().contains(r#""ban""#)
    };
    eventually(|| {
        stage.harbor.residents.iter().filter(|it| it.name != banned.name).all(ban_is_known)
    });

    stage
        .members
        .retain(|it| stage.harbor.standing(&it.0)["feeder"] != stage.harbor.residents[relay].name);
    stage.deliver("rounds that were on their way have come");
    let got = metric(&stage.harbor.residents[relay], "shared_rounds");
    (0..5).for_each(|_| stage.deliver("after the ban"));
    assert_eq!(metric(&stage.harbor.residents[relay], "shared_rounds"), got);
}

fn is_left_for(trick: Trick, reason: &str) {
    let mut stage = Stage::new(2, |it| it);
    stage.corrupt(1, false);
    let mut stage = stage.with_members();
    stage.until_led(|it| it == stage.name(1));
    stage.until_shared();
    // A censor goes on serving members only if it repeats a round that begins where it ends.
    let rounds = stage.sum("shared_rounds");
    eventually(|| trick != Trick::Censor || stage.sum("shared_rounds") >= rounds + 8);

    *stage.trick.lock() = Some((1, trick));
    stage.deliver("this gets through");
    eventually(|| stage.sum(&format!(r#"leads_left_total{{reason="{reason}"}}"#)) > 0);
    stage.until_led(|it| it != stage.name(1));
    stage.until_shared();
    stage.assert_timelines_are_right();
}

#[test]
fn a_lead_that_lists_false_hashes_is_left() {
    is_left_for(Trick::Lie, "false_hash");
}

#[test]
fn a_lead_that_censors_is_left() {
    is_left_for(Trick::Censor, "omits_event");
}

#[test]
fn a_lead_that_withholds_answers_is_left() {
    is_left_for(Trick::Withhold, "unusable");
}

#[test]
fn a_witness_that_does_not_know_of_rounds_is_passed_over() {
    let mut stage = Stage::new(2, |it| it);
    stage.corrupt(1, true);
    let mut stage = stage.with_members();
    stage.until_led(|it| it != stage.name(1));
    stage.until_shared();
}

#[test]
fn a_room_with_shared_rounds_is_unloaded_when_it_is_idle_and_wakes_again() {
    let mut stage = Stage::new(3, unloading).with_members();
    eventually(|| {
        stage.deliver("awake");
        stage.sum("shared_rounds") > 0
    });
    until_unloaded(&stage.harbor.residents);
    stage.deliver("awake again");
}
