//! Following the timelines of a host's newcomers.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::task::JoinSet;
use tokio::time::sleep;

use super::api::Api;
use super::cast::Cast;
use super::clients::Clients;
use super::clock::Clock;
use super::inbox::{Authors, Inbox, Page};

const RETRY: Duration = Duration::from_millis(250);

/// The readers of this host's newcomers. Each has a task of its own, so that a long page at one
/// delays no measurement at another.
pub struct Readers {
    pub clients: Clients,
    authors: Arc<Authors>,
    inboxes: Mutex<Vec<Arc<Mutex<Inbox>>>>,
    tasks: Mutex<JoinSet<()>>,
}

struct Reader {
    api: Api,
    authors: Arc<Authors>,
    clock: Clock,
    inbox: Arc<Mutex<Inbox>>,
}

impl Readers {
    pub fn new(cast: &Cast, clients: Clients) -> Self {
        let authors = Authors::new(cast).into();
        Self { clients, authors, inboxes: Mutex::default(), tasks: Mutex::default() }
    }

    /// Begins to follow the timeline of a newcomer whose join is verified.
    pub fn start(&self, server: usize, api: &Api, clock: Clock) {
        let inbox = Arc::new(Mutex::new(Inbox::new(server, &self.authors)));
        self.inboxes.lock().push(inbox.clone());
        let reader = Reader { api: api.clone(), authors: self.authors.clone(), clock, inbox };
        self.tasks.lock().spawn(reader.run());
        self.clients.start(server, clock);
    }

    /// Whether each has been shown the messages of those that began to follow after it.
    pub fn have_all(&self, cast: &Cast) -> bool {
        let inboxes = self.inboxes();
        let synced =
            Vec::from_iter(self.clients.households().into_iter().flat_map(|it| it.inboxes));
        let is_heard = |remark| !inboxes.iter().any(|it| it.lacks_remark(remark, &cast.schedule));
        synced.iter().all(|it| it.since_ms.is_some())
            && (0..cast.schedule.talk().len()).all(is_heard)
            && inboxes.iter().all(|author| {
                let arrival = self.authors.arrivals[&cast.first_user(author.server)];
                let made_ms = author.since_ms.unwrap_or(f64::INFINITY);
                inboxes.iter().chain(&synced).all(|inbox| !inbox.lacks(arrival, made_ms))
            })
    }

    /// What they have been shown so far.
    pub fn inboxes(&self) -> Vec<Inbox> {
        self.inboxes.lock().iter().map(|inbox| inbox.lock().clone()).collect()
    }
}

impl Reader {
    /// Follows the timeline by long polling, until it is dropped.
    async fn run(self) {
        let mut from = String::new();
        loop {
            let (asked_ms, path) = (self.clock.now_ms(), format!("timeline?limit=500{from}"));
            let bytes = self.api.get_bytes(&path).await.unwrap_or_default();
            let Ok(page) = serde_json::from_slice::<Page>(&bytes) else {
                sleep(RETRY).await;
                continue;
            };
            let mut inbox = self.inbox.lock();
            inbox.since_ms.get_or_insert(asked_ms);
            inbox.note(&page, &self.authors, self.clock.now_ms());
            from = format!("&timeout=30000&from={}", page.next);
        }
    }
}
