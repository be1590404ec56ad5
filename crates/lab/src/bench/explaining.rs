//! `roomstate explain` and `roomstate diff` on real servers, each on one core.

use std::collections::HashSet;
use std::ops::Range;
use std::process::Command;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use roomstate_event::{EventId, Pdu};
use roomstate_explain::Explanation;
use roomstate_node::room_path;

use roomstate_testkit::generate::Partition;
use serde_json::{Value, json};

use super::harbor::Harbor;
use super::report::{Report, Target, quantile};
use super::server::Server;
use crate::tamper::miscompute;

/// How many events one of the servers lacks at first.
const LACKED: usize = 1000;

pub fn run(harbor: &Harbor, report: &mut Report) -> Result<()> {
    let events = harbor.events()?;
    let (most, last) = events.split_at(events.len() - LACKED.min(events.len() / 2));
    let is_join = |it: &&Pdu| it.state_key() == Some(it.sender()) && it.auth_events().len() <= 3;
    let wrong = events[events.len() / 2..].iter().find(is_join).context("no join")?.id();
    let start = |core, events: &[Pdu], wrong| {
        let folder = tempfile::tempdir()?;
        miscompute(
            &folder.path().join("data"),
            harbor.keys.clone(),
            events.iter().cloned(),
            wrong,
        )?;
        let listen = ["--listen", "127.0.0.1:0"];
        Server::launch("bench.invalid", folder, &harbor.keys, core, &listen)?.ready()
    };
    let none = EventId::from_bytes([0; 32]);
    let [honest, behind, buggy] = thread::scope(|scope| {
        let plans = [(0, &events[..], none), (1, most, none), (2, &events[..], wrong)];
        let starting =
            plans.map(|(core, events, wrong)| scope.spawn(move || start(core, events, wrong)));
        starting.map(|thread| thread.join().ok().context("a panic")?)
    });
    let (honest, behind, buggy) = (honest?, behind?, buggy?);
    report.figure("events", events.len() as f64, "");
    explain(harbor, &events, &honest, report)?;

    let found = diff("diff: one has computed wrongly", &honest, &buggy, report)?;
    let split = json!([found["split"]["event_id"], found["split"]["wrong"]]);
    report.check("the event and the server are named", split == json!([wrong, [false, true]]));
    let found = diff("diff: one lacks the newest events", &honest, &behind, report)?;
    report.check("they are counted", found["sides"][1]["lacks"]["events"] == last.len());
    let lines: String = last.iter().map(|event| event.to_json() + "\n").collect();
    behind.post("/_roomstate/v1/import", &lines)?;
    let found = diff("diff: the same", &honest, &behind, report)?;
    report.check("no difference is found", found["status"] == "same");
    Ok(())
}

fn explain(harbor: &Harbor, events: &[Pdu], server: &Server, report: &mut Report) -> Result<()> {
    let partition = harbor.manifest.partition.as_ref().context("the room has no partition")?;
    let ask = |query: &str| -> Result<Explanation> {
        let path = room_path(harbor.manifest.room_id.as_str(), &format!("explain?{query}"));
        Ok(serde_json::from_str(&server.get(&path)?)?)
    };
    let heal = first_heal(partition, events).context("the sides never meet")?;
    let small = events.iter().rfind(|it| it.prev_events().len() > 1).context("no merge")?.id();
    let (ancient, head) = (events[10].id(), harbor.manifest.heads[0]);
    let creator = events[0].sender();
    let questions = [
        ("a small merge", format!("at={small}")),
        ("the heal", format!("at={heal}")),
        ("the heal again", format!("at={heal}")),
        ("the creator's membership", format!("at={small}&type=m.room.member&state_key={creator}")),
        ("the join rules", format!("at={small}&type=m.room.join_rules")),
        ("a head with an ancient event", format!("heads={ancient},{head}")),
    ];
    // What a join would wait for: the room's thread, and the server's one core.
    let probe = room_path(harbor.manifest.room_id.as_str(), &format!("state/{head}?inline=false"));
    for (name, query) in questions {
        let (began, mut waits) = (Instant::now(), Vec::new());
        let (explanation, took) = thread::scope(|scope| {
            let asking = scope.spawn(|| (ask(&query), began.elapsed()));
            while !asking.is_finished() {
                let asked = Instant::now();
                waits.push(server.get(&probe).map(|_| asked.elapsed())?);
                thread::sleep(Duration::from_millis(2));
            }
            asking.join().ok().context("a panic")
        })?;
        let explanation = explanation?;
        report.time(&format!("explain {name}"), took);
        report.figure(
            "  events replayed",
            explanation.merge.map_or(0, |it| it.replayed) as f64,
            "",
        );
        report.time("  other requests meanwhile: p50", quantile(&waits, 0.5));
        report.time("  other requests meanwhile: the longest", quantile(&waits, 1.0));
        report.check("  it is what the server has stored", !explanation.contradicts_store);
    }
    Ok(())
}

/// The first event that descends from both sides.
fn first_heal(partition: &Partition, events: &[Pdu]) -> Option<EventId> {
    let ids =
        |lines: &Range<usize>| HashSet::<_>::from_iter(events[lines.clone()].iter().map(Pdu::id));
    let mut sides = partition.sides.each_ref().map(|side| ids(&side.lines));
    events[partition.heal.clone()].iter().find_map(|event| {
        let joins = |side: &mut HashSet<_>| {
            event.prev_events().iter().any(|it| side.contains(it)) && side.insert(event.id())
        };
        (sides.each_mut().map(joins) == [true; 2]).then(|| event.id())
    })
}

fn diff(name: &str, a: &Server, b: &Server, report: &mut Report) -> Result<Value> {
    let mut command = Command::new(std::env::current_exe()?.with_file_name("roomstate"));
    let began = Instant::now();
    let output = command.args(["diff", &a.url, &b.url, "--json"]).output()?;
    ensure!(!output.stdout.is_empty(), "{}", String::from_utf8_lossy(&output.stderr));
    report.aim(name, began.elapsed().as_secs_f64(), "s", Target::AtMost(10.0));
    Ok(serde_json::from_slice(&output.stdout)?)
}
