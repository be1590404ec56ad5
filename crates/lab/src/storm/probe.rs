//! What the network between real hosts does beyond the plan, measured with bare TCP handshakes.
//!
//! Tunnels can delay the first packet to a peer, and a heal takes time to reach every firewall.
//! Neither is taken off any figure. They are reported beside them.

use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use rand::seq::IteratorRandom;
use tokio::net::TcpStream;
use tokio::time::{sleep, sleep_until, timeout};

use super::cast::Cast;
use super::clock::Clock;
use super::records::{Record, Recorder};

const PATIENCE: Duration = Duration::from_secs(60);
/// Between handshakes across the partition. TCP's own retries would be seconds apart.
const RETRY: Duration = Duration::from_millis(500);

pub struct Prober<'a> {
    pub cast: &'a Cast,
    pub host: usize,
    pub clock: Clock,
    pub recorder: &'a Recorder,
}

impl Prober<'_> {
    pub async fn run(&self) {
        let schedule = &self.cast.schedule;
        let arrivals = schedule.arrivals.iter();
        let own = arrivals.filter(|it| schedule.servers[it.server].machine == self.host);
        let probes = own.map(|it| self.first_packet(it.server, it.at_ms));
        tokio::join!(FuturesUnordered::from_iter(probes).count(), self.heal());
    }

    /// As a newcomer arrives, its host also calls a resident on its side that it has no reason to know.
    async fn first_packet(&self, newcomer: usize, at_ms: u64) {
        let schedule = &self.cast.schedule;
        let Some(stranger) = self.any_resident(schedule.side(newcomer)) else { return };
        sleep_until(self.clock.at(at_ms)).await;
        let from_ms = self.clock.now_ms();
        let _ = timeout(PATIENCE, self.handshake(stranger)).await;
        let planned_ms = schedule.round_trip_ms(newcomer, stranger) as f64;
        self.recorder.write(&Record::FirstPacket(self.clock.now_ms() - from_ms - planned_ms));
    }

    async fn heal(&self) {
        let schedule = &self.cast.schedule;
        let own = schedule.servers.iter().position(|it| it.machine == self.host);
        let far = own.and_then(|own| self.any_resident(1 - schedule.side(own)));
        let Some((far, heal_ms)) = far.zip(schedule.heal_ms) else { return };
        sleep_until(self.clock.at(heal_ms)).await;
        let attempt = async |number| {
            sleep(RETRY * number).await;
            let sent_ms = self.clock.now_ms();
            self.handshake(far).await;
            sent_ms
        };
        let count = PATIENCE.div_duration_f32(RETRY) as u32;
        let mut attempts: FuturesUnordered<_> = (0..count).map(attempt).collect();
        let sent_ms = timeout(PATIENCE, attempts.next()).await.ok().flatten();
        self.recorder.write(&Record::Healed(sent_ms.map(|ms| ms - heal_ms as f64)));
    }

    fn any_resident(&self, side: usize) -> Option<usize> {
        let schedule = &self.cast.schedule;
        let is_far = |&it: &usize| schedule.servers[it].machine != self.host;
        let residents = (0..schedule.residents).filter(is_far);
        residents.filter(|&it| schedule.side(it) == side).choose(&mut rand::rng())
    }

    /// A refusal shows that packets get through just as well. Other errors do not.
    async fn handshake(&self, server: usize) {
        match TcpStream::connect(self.cast.name(server)).await {
            Err(error) if error.kind() != std::io::ErrorKind::ConnectionRefused => {
                std::future::pending().await
            }
            _ => {}
        }
    }
}
