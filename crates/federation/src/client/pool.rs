//! Connections kept for reuse. Their number follows recent use, not the federation's size.

use std::net::IpAddr;
use std::num::NonZeroUsize;
use std::sync::{Arc, Weak};
use std::time::Duration;

use futures::FutureExt;
use futures::future::{self, BoxFuture, Shared};
use lru::LruCache;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, sleep_until};
use tokio_util::task::AbortOnDropHandle;

use super::connection::{Connection, Connector};
use super::discovery::Route;
use super::{ClientError, Lane};

const MAX_SLOTS: NonZeroUsize = NonZeroUsize::new(128).unwrap();
/// In [`Lane::Delivery`]. A slot has several connections, so a low limit on open files allows fewer.
const MAX_DELIVERY_SLOTS: usize = 4096;
const MAX_ROUTES: NonZeroUsize = NonZeroUsize::new(8192).unwrap();
const MAX_MET: NonZeroUsize = NonZeroUsize::new(16_384).unwrap();
/// HTTP/1.1 carries one request at a time, so such a remote server gets several connections.
const MAX_KEPT_PER_SLOT: usize = 4;
/// When further attempts begin beside one that hangs. It may have begun while the remote server was
/// cut off, and everybody who needs that remote server waits for it.
const HEDGES_MS: [u64; 4] = [1000, 2500, 4500, 7000];
/// How long an unused connection is kept. It is shorter than the listener's timeout, so that we
/// seldom send on a connection as the remote server closes it.
const IDLE_TIMEOUT: Duration = Duration::from_secs(20);

pub(super) struct Pool {
    connector: Connector,
    /// Those of all other lanes, and those of [`Lane::Delivery`].
    slots: [Mutex<Slots>; 2],
    routes: Mutex<LruCache<String, Route>>,
    pub met: Mutex<LruCache<String, Met>>,
}

/// Where a server was last met.
#[derive(Clone, Copy)]
pub(super) enum Met {
    /// Its signed request has come from there, if that is known.
    Asking(Option<IpAddr>),
    /// It has asked us nothing, and its name leads there.
    Called(IpAddr),
}

type Slots = LruCache<(String, Lane), SharedSlot>;
type SharedSlot = Arc<Mutex<Slot>>;

/// The connections to one server in one lane.
struct Slot {
    kept: Vec<Connection>,
    /// The attempt under way, which all who need a connection wait for.
    connecting: Option<Shared<BoxFuture<'static, Result<(), ClientError>>>>,
    used_at: Instant,
}

impl Pool {
    pub fn start(connector: Connector) -> Arc<Self> {
        let for_delivery =
            MAX_DELIVERY_SLOTS.min(crate::descriptors::limit() / (4 * MAX_KEPT_PER_SLOT));
        let for_delivery =
            NonZeroUsize::new(for_delivery).map_or(MAX_SLOTS, |it| it.max(MAX_SLOTS));
        let pool = Arc::new(Self {
            connector,
            slots: [MAX_SLOTS, for_delivery].map(|it| Mutex::new(LruCache::new(it))),
            routes: Mutex::new(LruCache::new(MAX_ROUTES)),
            met: Mutex::new(LruCache::new(MAX_MET)),
        });
        tokio::spawn(close_idle(Arc::downgrade(&pool)));
        pool
    }

    /// A connection that can take a request, and whether it was open before this call.
    pub async fn take(
        self: &Arc<Self>,
        server: &str,
        lane: Lane,
    ) -> Result<(Connection, bool), ClientError> {
        let slot = self.slot(server, lane);
        let attempt = {
            let mut locked = slot.lock();
            if let Some(connection) = locked.take() {
                return Ok((connection, true));
            }
            locked.connecting.get_or_insert_with(|| self.fill(&slot, server, lane)).clone()
        };
        attempt.await?;
        let taken = slot.lock().take();
        match taken {
            Some(connection) => Ok((connection, false)),
            // It speaks HTTP/1.1, and another request was quicker.
            None => Ok((self.open(server, Some(lane)).await?, false)),
        }
    }

    /// Takes back a connection whose response has begun.
    pub fn give_back(&self, server: &str, lane: Lane, connection: Connection) {
        if connection.share().is_none() {
            let slot = self.slot(server, lane);
            let kept = &mut slot.lock().kept;
            if kept.len() < MAX_KEPT_PER_SLOT {
                kept.push(connection);
            }
        }
    }

    /// Makes the next request start afresh. Requests under way are not disturbed.
    pub fn forget(&self, server: &str, lane: Lane) {
        self.slot(server, lane).lock().kept.clear();
    }

    /// Opens a connection that the pool does not keep.
    pub async fn open(&self, server: &str, lane: Option<Lane>) -> Result<Connection, ClientError> {
        let mut route = self.routes.lock().get_mut(server).map(Route::take).unwrap_or_default();
        let connect = |endpoint| async move { self.connector.connect(&endpoint, lane).await };
        let connection = route.connect(&self.connector, server, connect).await?;
        // Only a route that works is remembered.
        self.routes.lock().put(server.to_owned(), route);
        let mut met = self.met.lock();
        if !matches!(met.get(server), Some(Met::Asking(_))) {
            met.put(server.to_owned(), Met::Called(connection.address));
        }
        Ok(connection)
    }

    /// Opens a connection, and begins further attempts while the first hangs. A join makes no
    /// further ones: it has other servers to turn to, and must not add to a busy one's handshakes.
    async fn open_hedged(&self, server: &str, lane: Lane) -> Result<Connection, ClientError> {
        let hedge = async |after_ms| {
            sleep(Duration::from_millis(after_ms)).await;
            self.open(server, Some(lane)).await
        };
        let hedges = future::select_ok(HEDGES_MS.map(|after_ms| hedge(after_ms).boxed()));
        tokio::select! {
            opened = self.open(server, Some(lane)) => opened,
            Ok((connection, _)) = hedges, if lane != Lane::Join => Ok(connection),
        }
    }

    pub fn connections(&self) -> usize {
        let open = |slot: &Slot| slot.kept.iter().filter(|kept| !kept.is_closed()).count();
        let all = |slots: &Slots| slots.iter().map(|(_, slot)| open(&slot.lock())).sum::<usize>();
        self.slots.iter().map(|it| all(&it.lock())).sum()
    }

    fn slot(&self, server: &str, lane: Lane) -> SharedSlot {
        let empty = || Slot { kept: Vec::new(), connecting: None, used_at: Instant::now() };
        let mut slots = self.slots[usize::from(lane == Lane::Delivery)].lock();
        slots.get_or_insert((server.to_owned(), lane), || Arc::new(Mutex::new(empty()))).clone()
    }

    /// Connects in a task of its own, which outlives a caller who loses patience. It ends once no
    /// caller waits and the pool has forgotten the slot, or anybody could have such tasks pile up.
    fn fill(
        self: &Arc<Self>,
        slot: &SharedSlot,
        server: &str,
        lane: Lane,
    ) -> Shared<BoxFuture<'static, Result<(), ClientError>>> {
        let (pool, slot, server) = (self.clone(), Arc::downgrade(slot), server.to_owned());
        let task = tokio::spawn(async move {
            let opened = pool.open_hedged(&server, lane).await;
            let slot = slot.upgrade().ok_or(ClientError::TimedOut)?;
            let mut slot = slot.lock();
            slot.connecting = None;
            opened.map(|connection| slot.kept.push(connection))
        });
        let task = AbortOnDropHandle::new(task);
        task.map(|ended| ended.unwrap_or(Err(ClientError::TimedOut))).boxed().shared()
    }
}

impl Slot {
    fn take(&mut self) -> Option<Connection> {
        self.used_at = Instant::now();
        self.kept.retain(|connection| !connection.is_closed());
        let free = self.kept.iter().position(Connection::is_free)?;
        Some(self.kept[free].share().unwrap_or_else(|| self.kept.swap_remove(free)))
    }
}

async fn close_idle(pool: Weak<Pool>) {
    let mut idle_at = Instant::now() + IDLE_TIMEOUT;
    loop {
        sleep_until(idle_at).await;
        let Some(pool) = pool.upgrade() else { return };
        idle_at = Instant::now() + IDLE_TIMEOUT;
        for mut slots in pool.slots.iter().map(Mutex::lock) {
            while let Some(used_at) = slots.peek_lru().map(|(_, slot)| slot.lock().used_at) {
                if used_at.elapsed() < IDLE_TIMEOUT {
                    idle_at = idle_at.min(used_at + IDLE_TIMEOUT);
                    break;
                }
                slots.pop_lru();
            }
        }
    }
}
