//! What merges cost a simulated server. All its other work takes no time.

use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use roomstate_node::Priority;
use roomstate_server::Server;

use super::trace;

const BETWEEN_LOOKS: Duration = Duration::from_millis(50);

/// One machine's only core. It pays for a merge just afterwards, by doing nothing else for a while.
#[derive(Clone)]
pub struct Processor {
    cost_of_a_conflict: Duration,
    busy_until: Arc<Mutex<Option<Instant>>>,
}

impl Processor {
    pub fn new(cost_of_a_conflict: Duration) -> Self {
        Self { cost_of_a_conflict, busy_until: Arc::default() }
    }

    pub fn is_busy(&self) -> bool {
        self.busy_until.lock().is_some_and(|until| Instant::now() < until)
    }

    /// Starts a task of the server's that follows how many conflicts its rooms have met.
    pub fn charge_for_merges(self, server: &Arc<Server>) {
        if !self.cost_of_a_conflict.is_zero() {
            tokio::spawn(self.follow(server.clone()));
        }
    }

    async fn follow(self, server: Arc<Server>) {
        let mut paid = 0;
        loop {
            tokio::time::sleep(BETWEEN_LOOKS).await;
            let mut met = 0;
            for room in server.rooms() {
                met += room.run(Priority::Join, |it| Ok(it.conflicts_met())).await.unwrap_or(paid);
            }
            let cost = self.cost_of_a_conflict.mul_f64(met.saturating_sub(paid) as f64);
            if cost > BETWEEN_LOOKS {
                trace::note(format_args!("merges have taken {cost:.0?}"));
            }
            *self.busy_until.lock() = Some(Instant::now() + cost);
            paid = met;
        }
    }
}
