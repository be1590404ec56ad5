//! Users of the newcomers who have Matrix clients, and follow the room with `/sync`.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use futures::channel::mpsc;
use futures::future::join_all;
use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use percent_encoding::{NON_ALPHANUMERIC, utf8_percent_encode};
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep};

use super::api::Api;
use super::cast::Cast;
use super::clock::Clock;
use super::inbox::{Authors, Inbox, fingerprint};
use super::moderation::Content;

const V3: &str = "/_matrix/client/v3";
const RETRY: Duration = Duration::from_millis(250);
/// The time between the joins of two users of one server.
const JOIN_INTERVAL: Duration = Duration::from_millis(200);
/// Each registration hashes a password.
const SERVERS_REGISTERING: usize = 16;
const SYNC_FILTER: &str =
    r#"{"room":{"state":{"lazy_load_members":true},"timeline":{"limit":50}}}"#;
const GAP_FILTER: &str = r#"{"types":["m.room.message"]}"#;

/// What the clients of one newcomer have seen.
#[derive(Debug, Serialize, Deserialize)]
pub struct Household {
    pub server: usize,
    /// How long the join of each user but the first took.
    pub joins_ms: Vec<Option<f64>>,
    /// Those of the first and the last user. All of them would be gigabytes at full size.
    pub inboxes: Vec<Inbox>,
    /// Spam that any of its clients was shown too late.
    pub faults: BTreeSet<String>,
    /// How many of its clients' syncs were `limited`, after their first with the room.
    pub limited_syncs: usize,
    /// The last refusal that one of them got.
    pub error: Option<String>,
}

/// The clients of this host's honest newcomers.
pub struct Clients {
    /// Empty for a storm without clients.
    by_server: BTreeMap<usize, Vec<Arc<Client>>>,
    /// The servers whose join is verified.
    started: Mutex<BTreeSet<usize>>,
    tasks: Mutex<JoinSet<()>>,
}

struct Client {
    api: Api,
    room_id: String,
    authors: Arc<Authors>,
    /// Whether it scrolls back through what a `limited` answer leaves out, and is recorded.
    reads_everything: bool,
    seen: Mutex<Seen>,
}

struct Seen {
    inbox: Inbox,
    limited_syncs: usize,
    join_ms: Option<f64>,
    error: Option<String>,
}

/// What a `limited` answer has left out lies between these tokens.
struct Gap {
    from: String,
    to: String,
}

#[derive(Deserialize)]
struct Sync {
    next_batch: String,
    #[serde(default)]
    rooms: Rooms,
}

#[derive(Default, Deserialize)]
struct Rooms {
    #[serde(default)]
    join: BTreeMap<String, Room>,
}

#[derive(Deserialize)]
struct Room {
    #[serde(default)]
    timeline: Timeline,
}

#[derive(Default, Deserialize)]
#[serde(default)]
struct Timeline {
    events: Vec<Event>,
    limited: bool,
    prev_batch: Option<String>,
}

#[derive(Deserialize)]
struct Page {
    chunk: Vec<Event>,
    end: Option<String>,
}

#[derive(Deserialize)]
struct Event {
    event_id: String,
    sender: String,
    #[serde(rename = "type")]
    event_type: String,
    #[serde(default)]
    content: Content,
}

impl Clients {
    /// Makes `count` accounts at each of these newcomers. The first is the user who brings it in.
    pub async fn register(
        cast: &Cast,
        room_id: &str,
        newcomers: &[usize],
        count: usize,
    ) -> Result<Self> {
        let authors = Arc::new(Authors::new(cast));
        let household = async |&server: &usize| {
            let mut clients = Vec::new();
            for number in 0..count {
                let name = if number == 0 { "first".into() } else { format!("client{number}") };
                let api = log_in(cast, server, &name, room_id).await;
                let api = api.with_context(|| format!("server {server} makes no account"))?;
                let inbox = Inbox::new(server, &authors);
                clients.push(Arc::new(Client {
                    api,
                    room_id: room_id.into(),
                    authors: authors.clone(),
                    reads_everything: number == 0 || number == count - 1,
                    seen: Mutex::new(Seen { inbox, limited_syncs: 0, join_ms: None, error: None }),
                }));
            }
            anyhow::Ok((server, clients))
        };
        let newcomers = stream::iter(if count == 0 { &[] } else { newcomers });
        let by_server =
            newcomers.map(household).buffer_unordered(SERVERS_REGISTERING).try_collect().await?;
        Ok(Self { by_server, started: Mutex::default(), tasks: Mutex::default() })
    }

    /// The first user's client begins to sync, since the server's join is verified.
    pub fn start(&self, server: usize, clock: Clock) {
        if let Some(clients) = self.by_server.get(&server) {
            self.started.lock().insert(server);
            self.tasks.lock().spawn(clients[0].clone().follow(clock));
        }
    }

    /// The other users join, each at its own time, and then sync.
    pub async fn let_others_join(&self, server: usize, clock: Clock) {
        let others = self.by_server.get(&server).into_iter().flatten().skip(1);
        let joins = others.zip(0..).map(async |(client, number)| {
            sleep(JOIN_INTERVAL * number).await;
            client.join().await;
            self.tasks.lock().spawn(client.clone().follow(clock));
        });
        join_all(joins).await;
    }

    /// What the clients have seen so far, at the servers whose join is verified.
    pub fn households(&self) -> Vec<Household> {
        let household = |&server: &usize| {
            let clients = &self.by_server[&server];
            let recorded = clients.iter().filter(|it| it.reads_everything);
            let faults =
                clients.iter().flat_map(|it| it.seen.lock().inbox.sightings.faults.clone());
            Household {
                server,
                joins_ms: clients[1..].iter().map(|it| it.seen.lock().join_ms).collect(),
                inboxes: recorded.map(|it| it.seen.lock().inbox.clone()).collect(),
                faults: faults.collect(),
                limited_syncs: clients.iter().map(|it| it.seen.lock().limited_syncs).sum(),
                error: clients.iter().find_map(|it| it.seen.lock().error.clone()),
            }
        };
        self.started.lock().iter().map(household).collect()
    }
}

/// What a newcomer needs in its settings to take clients.
pub fn settings(cast: &Cast, server: usize) -> [String; 3] {
    [
        format!("client.listen={}", cast.client_address(server)),
        format!("client.registration_token={}", registration_token(cast, server)),
        // All its clients come from one address.
        "client.logins_per_second=1000".into(),
    ]
}

/// It need not be secret, since the client API listens on loopback.
fn registration_token(cast: &Cast, server: usize) -> String {
    format!("the storm's token for {}", cast.name(server))
}

async fn log_in(cast: &Cast, server: usize, name: &str, room_id: &str) -> Result<Api> {
    let (address, path) = (cast.client_address(server), format!("{V3}/register"));
    let (api, session) = (Api::new(&address, room_id)?, format!("a session for {name}"));
    let token = registration_token(cast, server);
    let auth = json!({"type": "m.login.registration_token", "token": token, "session": session});
    // The first stage is answered with 401. If it has failed, so does the second.
    let _ = api.json::<Value>(&path, Some(json!({"auth": auth}).to_string())).await;
    let auth = json!({"type": "m.login.dummy", "session": session});
    let request = json!({"auth": auth, "username": name, "password": token});
    let account: Value = api.json(&path, Some(request.to_string())).await?;
    let token = account["access_token"].as_str().context("there is no access token")?;
    Api::with_token(&address, room_id, Some(token.into()))
}

impl Client {
    async fn join(&self) {
        let (began, path) = (Instant::now(), format!("{V3}/join/{}", escape(&self.room_id)));
        self.until_answered::<Value>(&path, Some("{}")).await;
        self.seen.lock().join_ms = Some(began.elapsed().as_millis() as f64);
    }

    /// Runs until it is dropped. As in a real client, scrolling back does not hold up the syncs.
    async fn follow(self: Arc<Self>, clock: Clock) {
        let (found, mut gaps) = mpsc::unbounded();
        let scrolling = async {
            while let Some(gap) = gaps.next().await {
                self.scroll_back(gap, clock).await;
            }
        };
        tokio::join!(self.keep_syncing(found, clock), scrolling);
    }

    /// Messages are due from the first answer that has the room.
    async fn keep_syncing(&self, gaps: mpsc::UnboundedSender<Gap>, clock: Clock) {
        let first = format!("{V3}/sync?use_state_after=true&filter={}", escape(SYNC_FILTER));
        let (mut path, mut since) = (first.clone(), None);
        loop {
            let Sync { next_batch, mut rooms } = self.until_answered(&path, None).await;
            if let Some(Room { timeline }) = rooms.join.remove(&self.room_id) {
                let mut seen = self.seen.lock();
                if timeline.limited && seen.inbox.since_ms.is_some() {
                    seen.limited_syncs += 1;
                    let gap = timeline.prev_batch.zip(since).filter(|_| self.reads_everything);
                    gap.into_iter()
                        .for_each(|(from, to)| _ = gaps.unbounded_send(Gap { from, to }));
                }
                seen.inbox.since_ms.get_or_insert(clock.now_ms());
                timeline.events.iter().for_each(|it| seen.inbox.sightings.note(&it.content));
                seen.note_messages(&timeline.events, &self.authors, clock);
            }
            path = format!("{first}&timeout=30000&since={}", escape(&next_batch));
            since = Some(next_batch);
        }
    }

    /// A page may have been read before a ban that a sync has shown since, so it is not checked for spam.
    async fn scroll_back(&self, Gap { mut from, to }: Gap, clock: Clock) {
        let (room, to, filter) = (escape(&self.room_id), escape(&to), escape(GAP_FILTER));
        loop {
            let query = format!("dir=b&limit=500&filter={filter}&from={}&to={to}", escape(&from));
            match self.api.json(&format!("{V3}/rooms/{room}/messages?{query}"), None).await {
                Ok(Page { chunk, end }) => {
                    self.seen.lock().note_messages(&chunk, &self.authors, clock);
                    let Some(end) = end.filter(|end| *end != from) else { return };
                    from = end;
                }
                // A member's tokens can expire when it becomes a resident.
                Err(error) if error.to_string().starts_with("400: that token has expired") => {
                    self.seen.lock().inbox.limited = true;
                    return;
                }
                Err(error) => self.rest_after(&error).await,
            }
        }
    }

    async fn rest_after(&self, error: &anyhow::Error) {
        self.seen.lock().error = Some(format!("{error:#}"));
        sleep(RETRY).await;
    }

    async fn until_answered<T>(&self, path: &str, body: Option<&str>) -> T
    where
        T: serde::de::DeserializeOwned,
    {
        loop {
            match self.api.json(path, body.map(String::from)).await {
                Ok(answer) => return answer,
                Err(error) => self.rest_after(&error).await,
            }
        }
    }
}

impl Seen {
    /// After a `limited` answer, a message may come again.
    fn note_messages(&mut self, events: &[Event], authors: &Authors, clock: Clock) {
        for Event { event_id, sender, event_type, content } in events {
            if let Some(arrival) = authors.arrival(event_type, sender)
                && (self.limited_syncs == 0 || self.inbox.times_shown(arrival) == 0)
            {
                let shown = fingerprint(event_id, content.text(), "");
                self.inbox.note_message(arrival, shown, authors, clock.now_ms());
            }
        }
    }
}

fn escape(text: &str) -> String {
    utf8_percent_encode(text, NON_ALPHANUMERIC).to_string()
}
