//! The requests that a server answers, read from its metrics, and the limit on its processor time.

use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

use rustix::process::Signal;

use super::clock::Clock;
use super::fleet::Fleet;
use super::process::Process;
use super::records::Load;

const ROOM_ROUTES: &str = "/_roomstate/v1/rooms/{room_id}/";
/// A server can overdraw its processor time for this long before it is stopped.
const HOLDING_INTERVAL: Duration = Duration::from_millis(10);
/// It can save up what it gets in this time, as it could under Linux's own quotas.
const SAVING: Duration = Duration::from_millis(100);

/// There is none of a server that is down.
pub async fn read(server: usize, process: &Process, clock: Clock, due_ms: u64) -> Option<Load> {
    let counters = parse(&process.api.metrics().await.ok()?);
    let (at_ms, cpu_seconds) = (clock.now_ms(), process.cpu_seconds()?);
    Some(Load { server, due_ms, at_ms, cpu_seconds, ..counters })
}

fn parse(metrics: &str) -> Load {
    let mut load = Load::default();
    for (series, value) in metrics.lines().filter_map(|line| line.rsplit_once(' ')) {
        let Ok(count) = value.parse::<u64>() else { continue };
        let labels = series.strip_prefix("roomstate_requests_total{route=\"");
        if let Some((route, _)) = labels.and_then(|it| it.split_once('"')) {
            let route = route.strip_prefix(ROOM_ROUTES).unwrap_or(route);
            *load.answered.entry(route.into()).or_default() += count;
        } else if series == "roomstate_feed_questions_total" {
            load.asked = count;
        }
    }
    load
}

/// Stops each of these servers whenever it has used more than its part of a core, until the
/// result is dropped.
pub fn hold(fleet: &Arc<Fleet>, servers: &[usize], cpu_percent: u16) -> mpsc::Sender<()> {
    let ((holding, is_over), fleet) = (mpsc::channel(), Arc::downgrade(fleet));
    let mut allowances =
        Vec::from_iter(servers.iter().map(|&it| (it, Allowance::new(cpu_percent))));
    std::thread::spawn(move || {
        let (mut last, mut goes_on) = (Instant::now(), true);
        while goes_on {
            goes_on =
                is_over.recv_timeout(HOLDING_INTERVAL) == Err(mpsc::RecvTimeoutError::Timeout);
            let Some(fleet) = fleet.upgrade() else { return };
            let passed = std::mem::replace(&mut last, Instant::now()).elapsed();
            for (server, allowance) in &mut allowances {
                let Some(process) = fleet.get(server) else { continue };
                let Some(used) = process.cpu_seconds() else { continue };
                let may_run = allowance.may_run(passed, used) || !goes_on;
                process.signal(if may_run { Signal::CONT } else { Signal::STOP });
            }
        }
    });
    holding
}

/// The processor time that a server has left, in seconds.
struct Allowance {
    share: f64,
    left: f64,
    used: Option<f64>,
}

impl Allowance {
    fn new(cpu_percent: u16) -> Self {
        Self { share: f64::from(cpu_percent) / 100.0, left: 0.0, used: None }
    }

    /// `used` is all that the server has used since its last start.
    fn may_run(&mut self, passed: Duration, used: f64) -> bool {
        let spent = (used - self.used.replace(used).unwrap_or(used)).max(0.0);
        let left = self.left + self.share * passed.as_secs_f64() - spent;
        self.left = left.min(self.share * SAVING.as_secs_f64());
        self.left >= 0.0
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn answers_are_summed_over_their_statuses() {
        let load = parse(concat!(
            "# HELP roomstate_requests Requests, by route and status 1\n",
            "roomstate_requests_total{route=\"/_roomstate/v1/rooms/{room_id}/marks\",status=\"200\"} 5\n",
            "roomstate_requests_total{route=\"/_roomstate/v1/rooms/{room_id}/marks\",status=\"429\"} 2\n",
            "roomstate_requests_total{route=\"/ready\",status=\"200\"} 1\n",
            "roomstate_feed_questions_total 9\n",
        ));
        let answered = [("marks".into(), 7), ("/ready".into(), 1)].into();
        assert_eq!(load, Load { asked: 9, answered, ..Load::default() });
    }

    #[test]
    fn a_busy_server_gets_its_share_however_long_it_has_rested() {
        let (mut allowance, mut used) = (Allowance::new(20), 50.0);
        assert!(allowance.may_run(Duration::from_secs(60), used));
        for _ in 0..1000 {
            if allowance.may_run(HOLDING_INTERVAL, used) {
                used += 2.0 * HOLDING_INTERVAL.as_secs_f64();
            }
        }
        assert!((52.0..52.05).contains(&used), "{used}");
    }
}
