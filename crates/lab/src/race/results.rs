//! What a run has measured, and how it is printed.

use std::ops::Add;

use serde::Serialize;

use super::course::Course;

/// What it took to get somewhere, from the moment when the user asked to join.
#[derive(Clone, Copy, Serialize)]
pub struct Mark {
    pub seconds: f64,
    pub resident_cpu_s: f64,
    pub newcomer_cpu_s: f64,
}

/// One join, whose state was right.
#[derive(Clone, Copy, Serialize)]
pub struct Heat {
    /// Until the user is let in: verified by roomstate, and unverified by Synapse.
    pub join_s: f64,
    pub whole_state: Mark,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub stage_3: Option<Mark>,
    pub entries: usize,
    /// The machine's load average at the end.
    pub load: Option<f64>,
}

#[derive(Serialize)]
pub struct Run {
    members: usize,
    events: usize,
    seed: u64,
    cores: usize,
    roomstate_through_roomstate: Heat,
    /// Through residents that have kept what they packed for the first.
    next_roomstate_newcomer: Heat,
    synapse_through_roomstate: Option<Heat>,
    synapse_through_synapse: Option<Heat>,
    next_synapse_newcomer: Option<Heat>,
}

impl Run {
    pub fn new(course: &Course, [ours, next]: [Heat; 2], theirs: Option<[Heat; 3]>) -> Self {
        Self {
            members: course.members,
            events: course.manifest.events,
            seed: course.args.seed,
            cores: std::thread::available_parallelism().map_or(1, Into::into),
            roomstate_through_roomstate: ours,
            next_roomstate_newcomer: next,
            synapse_through_roomstate: theirs.map(|heats| heats[0]),
            synapse_through_synapse: theirs.map(|heats| heats[1]),
            next_synapse_newcomer: theirs.map(|heats| heats[2]),
        }
    }

    pub fn print(&self, json: bool) {
        if json {
            return println!("{}", serde_json::json!(self));
        }
        let (ours, Self { members, events, cores, .. }) = (self.roomstate_through_roomstate, self);
        println!("\n{members} members, {events} events, {cores} cores. Every state was right.");
        row("", ["join", "whole state", "resident's CPU", "load"].map(Into::into));
        let heats = [
            ("Synapse through Synapse", self.synapse_through_synapse),
            ("  the next newcomer", self.next_synapse_newcomer),
            ("Synapse through roomstate", self.synapse_through_roomstate),
            ("roomstate through roomstate", Some(ours)),
            ("  the next newcomer", Some(self.next_roomstate_newcomer)),
        ];
        for (name, heat) in heats.into_iter().filter_map(|(name, heat)| Some((name, heat?))) {
            let [join, whole_state, cpu] = heat.figures().map(time);
            row(name, [join, whole_state, cpu, format!("{:.0}", heat.load.unwrap_or(f64::NAN))]);
            if let Some(Mark { seconds, resident_cpu_s, .. }) = heat.stage_3 {
                let name = "  with stage 3: all recomputed";
                row(name, [String::new(), time(seconds), time(resident_cpu_s), String::new()]);
            }
        }
        if let Some((first, next)) = self.synapse_through_synapse.zip(self.next_synapse_newcomer) {
            row("roomstate's gain", ours.gain_over(&first));
            row("  for the next newcomer", self.next_roomstate_newcomer.gain_over(&next));
            row("  target at 100,000 members", ["20×", "100×", "100×", ""].map(Into::into));
        }
    }
}

impl Heat {
    fn gain_over(&self, other: &Self) -> [String; 4] {
        let ratio = |at: usize| format!("{:.0}×", other.figures()[at] / self.figures()[at]);
        [ratio(0), ratio(1), ratio(2), String::new()]
    }

    fn figures(&self) -> [f64; 3] {
        [self.join_s, self.whole_state.seconds, self.whole_state.resident_cpu_s]
    }
}

impl Add for Mark {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        Self {
            seconds: self.seconds + other.seconds,
            resident_cpu_s: self.resident_cpu_s + other.resident_cpu_s,
            newcomer_cpu_s: self.newcomer_cpu_s + other.newcomer_cpu_s,
        }
    }
}

fn row(name: &str, [join, whole_state, cpu, load]: [String; 4]) {
    let line = format!("  {name:<32}{join:>9}{whole_state:>13}{cpu:>16}{load:>6}");
    println!("{}", line.trim_end());
}

fn time(seconds: f64) -> String {
    if seconds < 1.0 { format!("{:.0} ms", seconds * 1e3) } else { format!("{seconds:.1} s") }
}
