//! The figures of a wide storm: what its servers were asked, and how long its messages took.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use serde::Serialize;
use serde_json::{Value, json};

use super::delivery::nearly_all;
use super::figure::{percentile, sorted};
use super::headline::wait;
use super::outcome::Outcome;
use super::records::Load;
use super::schedule::Wide;

/// The storm's own requests. Replicas also list each other's rooms, which cannot be told from that.
const OWN: [&str; 11] = [
    "/metrics",
    "/ready",
    "/_roomstate/v1/rooms",
    "/_roomstate/v1/events",
    "entry",
    "events/{event_id}",
    "join/state",
    "membership",
    "send",
    "state",
    "timeline",
];
/// The routes that only a join or a send uses.
const CAUSED: [&str; 6] = ["join", "signers", "deliver", "sent", "/_roomstate/v1/copies", "offer"];
/// Parts of further such routes. Only newcomers bring keys, and only joins and sends change the
/// records that replicas copy.
const CAUSED_PARTS: [&str; 3] = ["/make_join/", "/key/v2/", "/v1/records/"];
/// What feeders and members ask witnesses, in this and in earlier versions.
const QUESTIONS: [&str; 5] = ["marks", "statement", "ancestry", "shown", "kicks"];
/// A route with a lower rate at all servers together is not printed.
const NEGLIGIBLE: f64 = 0.5;

/// One stretch. Its rates are for a second.
#[derive(Serialize)]
struct Width {
    /// Honest servers that were read at both ends.
    servers: usize,
    /// Those among them that put questions to witnesses for members.
    askers: usize,
    asked: f64,
    questions_at_busiest_witness: f64,
    uncaused_at_busiest_server: f64,
    uncaused_at_median_resident: f64,
    cpu_of_busiest_witness: f64,
    cpu_of_median_resident: f64,
    cpu_of_all: f64,
    messages: usize,
    acknowledged_p99_ms: f64,
    delivery_p50_ms: f64,
    delivery_p99_ms: f64,
    routes: BTreeMap<String, Route>,
}

#[derive(Serialize)]
struct Route {
    at_busiest_server: f64,
    at_all: f64,
    is_caused: bool,
}

/// One server's readings at the two ends of a stretch.
struct Rates<'a>(&'a Load, &'a Load);

impl Rates<'_> {
    fn per_second(&self, counter: impl Fn(&Load) -> f64) -> f64 {
        1000.0 * (counter(self.1) - counter(self.0)) / (self.1.at_ms - self.0.at_ms)
    }

    fn answers(&self, counts: impl Fn(&str) -> bool) -> f64 {
        self.per_second(|load| {
            load.answered.iter().filter(|it| counts(it.0)).map(|it| *it.1).sum::<u64>() as f64
        })
    }

    fn uncaused(&self) -> f64 {
        self.answers(|route| !OWN.contains(&route) && !is_caused(route))
    }

    fn cpu(&self) -> f64 {
        self.per_second(|load| load.cpu_seconds)
    }
}

fn is_caused(route: &str) -> bool {
    CAUSED.contains(&route) || CAUSED_PARTS.iter().any(|part| route.contains(part))
}

fn most(values: impl Iterator<Item = f64>) -> f64 {
    values.fold(0.0, f64::max)
}

impl Outcome {
    /// The field `wide` of the last line.
    pub(super) fn wide_summary(&self) -> Value {
        let Some(wide) = &self.schedule.wide else { return Value::Null };
        let stretches = wide.stretches(&self.schedule).into_iter();
        stretches.map(|(name, span)| (name, json!(self.width(wide, span)))).collect()
    }

    pub(super) fn print_width(&self) {
        let Some(wide) = &self.schedule.wide else { return };
        let stretches = wide.stretches(&self.schedule);
        let widths = stretches.clone().map(|(_, span)| self.width(wide, span));
        let [a, b, c] = stretches.map(|it| it.0.replace('_', " "));
        println!("{:<64}{a:>12}{b:>12}{c:>12}", "The wide storm, with rates for a second");
        let row = |name: &str, figure: &dyn Fn(&Width) -> f64| {
            let [a, b, c] = widths.each_ref().map(figure);
            let [a, b, c] =
                [a, b, c].map(|it| if it.is_nan() { String::new() } else { format!("{it:.1}") });
            println!("{name:<64}{a:>12}{b:>12}{c:>12}");
        };
        row("questions at the busiest witness", &|it| it.questions_at_busiest_witness);
        row("questions that feeders and leads have asked", &|it| it.asked);
        row("  servers that have asked them", &|it| it.askers as f64);
        row("no join or send caused: at the busiest server", &|it| it.uncaused_at_busiest_server);
        row("  at the median resident", &|it| it.uncaused_at_median_resident);
        row("% of a core: the busiest witness", &|it| 100.0 * it.cpu_of_busiest_witness);
        row("  the median resident", &|it| 100.0 * it.cpu_of_median_resident);
        row("  all servers", &|it| 100.0 * it.cpu_of_all);
        row("a member's message is acknowledged: p99, ms", &|it| it.acknowledged_p99_ms);
        row("it reaches 99%: p50, ms", &|it| it.delivery_p50_ms);
        row("  p99, ms", &|it| it.delivery_p99_ms);
        let routes = widths.iter().flat_map(|it| &it.routes);
        let routes = routes.filter(|it| it.1.at_all >= NEGLIGIBLE).map(|it| it.0);
        println!("By route, at its busiest server / at all servers");
        for name in BTreeSet::from_iter(routes) {
            let [a, b, c] = widths.each_ref().map(|it| {
                let rates = |it: &Route| format!("{:.1}/{:.0}", it.at_busiest_server, it.at_all);
                it.routes.get(name).map(rates).unwrap_or_default()
            });
            let remark = if is_caused(name) { "  a join's or a send's" } else { "" };
            println!("  {name:<62}{a:>12}{b:>12}{c:>12}{remark}");
        }
        println!();
    }

    /// The remarks that were not acknowledged.
    pub(super) fn unsaid(&self) -> usize {
        self.schedule.talk().len() - self.said.len()
    }

    /// For each member whose timeline lacks remarks without saying so, how many.
    pub(super) fn unheard(&self) -> impl Iterator<Item = (usize, usize)> {
        self.inboxes.values().filter_map(|inbox| {
            let lacking = self.said.keys().filter(|&&it| inbox.lacks_remark(it, &self.schedule));
            Some((inbox.server, lacking.count())).filter(|it| it.1 > 0)
        })
    }

    fn width(&self, wide: &Wide, span: Range<u64>) -> Width {
        let read_at = |ms| self.loads.iter().filter(move |it| it.due_ms == ms);
        let rates = Vec::from_iter(read_at(span.start).filter_map(|first| {
            Some(Rates(first, read_at(span.end).find(|it| it.server == first.server)?))
        }));
        let witnesses = || rates.iter().filter(|it| wide.witnesses.contains(&it.0.server));
        let median_resident = |figure: fn(&Rates) -> f64| {
            let residents = rates.iter().filter(|it| it.0.server < self.schedule.residents);
            percentile(&sorted(residents.map(|it| Some(figure(it)))), 50)
        };
        let routes = BTreeSet::from_iter(rates.iter().flat_map(|it| it.1.answered.keys()));
        let routes = routes.into_iter().filter(|it| !OWN.contains(&it.as_str())).map(|name| {
            let each = || rates.iter().map(|it| it.answers(|route| route == name));
            let (at_busiest_server, at_all) = (most(each()), each().sum());
            (name.clone(), Route { at_busiest_server, at_all, is_caused: is_caused(name) })
        });
        let remarks = || (0..wide.talk.len()).filter(|&it| span.contains(&wide.talk[it].at_ms));
        let acknowledged =
            |it: usize| wait(wide.talk[it].at_ms as f64, self.said.get(&it).copied());
        let deliveries = sorted(remarks().filter_map(|it| self.delivery_of_remark(wide, it)));
        Width {
            servers: rates.len(),
            askers: rates.iter().filter(|it| it.1.asked > it.0.asked).count(),
            asked: rates.iter().map(|it| it.per_second(|load| load.asked as f64)).sum(),
            questions_at_busiest_witness: most(
                witnesses().map(|it| it.answers(|route| QUESTIONS.contains(&route))),
            ),
            uncaused_at_busiest_server: most(rates.iter().map(Rates::uncaused)),
            uncaused_at_median_resident: median_resident(|it| it.uncaused()),
            cpu_of_busiest_witness: most(witnesses().map(Rates::cpu)),
            cpu_of_median_resident: median_resident(|it| it.cpu()),
            cpu_of_all: rates.iter().map(Rates::cpu).sum(),
            messages: deliveries.len(),
            acknowledged_p99_ms: percentile(&sorted(remarks().map(acknowledged)), 99),
            delivery_p50_ms: percentile(&deliveries, 50),
            delivery_p99_ms: percentile(&deliveries, 99),
            routes: routes.collect(),
        }
    }

    /// From its planned time, at the members that follow the room and the residents that stay up.
    fn delivery_of_remark(&self, wide: &Wide, number: usize) -> Option<Option<f64>> {
        let sent_ms = wide.talk[number].at_ms as f64;
        let residents = self.timelines.values();
        let residents = residents.filter(|it| !self.reach().was_down(it.server, sent_ms, f64::MAX));
        let members = self.inboxes.values().filter(|it| it.since_ms.is_some_and(|ms| ms < sent_ms));
        let times = residents.map(|it| &it.talk_ms).chain(members.map(|it| &it.talk_ms));
        nearly_all(times.map(|it| wait(sent_ms, it.get(number).copied().flatten().map(f64::from))))
    }
}
