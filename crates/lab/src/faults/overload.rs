//! Ten times the load that one server can take.
//!
//! Requests arrive on a schedule whether or not earlier ones were answered, and their clients hang
//! up after a while and heed no retry hint. Only what is answered in time counts as useful.

use std::collections::VecDeque;
use std::io;
use std::ops::Range;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use roomstate_event::Pdu;
use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::TcpStream;
use tokio::time::{Instant, interval, timeout};

use super::answer::Answer;
use super::clients::{Clients, PATIENCE};
use super::figures::Figures;
use super::record::{Asked, Got, Proof};
use super::reply::{acknowledgement, parse, require_ok};
use super::rooms::MAIN;
use super::waiting::within;
use crate::api::{Reply, room_path};

const SERVER: usize = 0;
const HANG_UP_AFTER: Duration = Duration::from_secs(2);
const PHASE: Duration = Duration::from_secs(5);
const EVENTS_PER_POST: usize = 20;
/// Every third request is a post, and the others ask for a state with its certificate.
const POST_EVERY: usize = 3;
/// The most open connections, which is about as many as one address has ports for. Past this, fewer
/// requests are offered.
const MOST_OPEN: usize = 20_000;

struct Overload<'a> {
    clients: &'a Clients,
    events: &'a [Pdu],
    unposted: Mutex<VecDeque<Range<usize>>>,
    idle: Mutex<Vec<BufReader<TcpStream>>>,
}

/// Loads half of the main room, and offers the rest and queries faster and faster.
pub async fn run(clients: &Clients) -> Result<Figures> {
    let events = &clients.rooms[MAIN].events;
    let post_all = async |events: Vec<&Pdu>| {
        for batch in events.chunks(1000) {
            let is_saved = within(10 * PATIENCE, || clients.save(SERVER, MAIN, batch)).await;
            ensure!(is_saved, "the server takes no events");
        }
        Ok(())
    };
    let half = events.len() / 2;
    post_all(events[..half].iter().collect()).await?;
    let batches = (half..events.len()).step_by(EVENTS_PER_POST);
    let unposted = batches.map(|start| start..events.len().min(start + EVENTS_PER_POST)).collect();
    let overload =
        Overload { clients, events, unposted: Mutex::new(unposted), idle: Mutex::default() };
    let mut descriptors = rustix::process::getrlimit(rustix::process::Resource::Nofile);
    descriptors.current = descriptors.maximum;
    rustix::process::setrlimit(rustix::process::Resource::Nofile, descriptors)?;
    let figures = overload.measure().await;
    post_all(overload.unposted.into_inner().into_iter().flat_map(|it| &events[it]).collect())
        .await?;
    figures
}

impl Overload<'_> {
    async fn measure(&self) -> Result<Figures> {
        let mut peak = 0.0_f64;
        for at_once in [8, 32, 128] {
            peak = peak.max(self.offer(f64::INFINITY, at_once, PHASE).await.1);
        }
        ensure!(peak > 0.0, "the server answers nothing");
        let mib_before = self.peak_mib().await?;
        let (offered, useful) = self.offer(10.0 * peak, MOST_OPEN, 4 * PHASE).await;
        self.idle.lock().clear();
        self.offer(peak / 4.0, MOST_OPEN, PHASE).await;
        let (light, answered) = self.offer(peak / 4.0, MOST_OPEN, PHASE).await;
        let afterwards = answered / light;
        Ok(Figures {
            peak,
            offered,
            useful,
            afterwards,
            mib_before,
            mib_after: self.peak_mib().await?,
        })
    }

    /// Gives the rates at which requests were offered, and answered in time.
    async fn offer(&self, rate: f64, at_once: usize, length: Duration) -> (f64, f64) {
        let (began, mut ticks) = (Instant::now(), interval(Duration::from_millis(2)));
        let (mut open, mut offered, mut useful) = (FuturesUnordered::new(), 0, 0);
        while began.elapsed() < length {
            while open.len() < at_once && (offered as f64) < rate * began.elapsed().as_secs_f64() {
                open.push(self.request(offered));
                offered += 1;
            }
            tokio::select! {
                Some(answered) = open.next() => useful += u32::from(answered),
                _ = ticks.tick() => {}
            }
        }
        // The last answers belong to no phase, but to the record.
        while open.next().await.is_some() {}
        (offered as f64 / length.as_secs_f64(), f64::from(useful) / length.as_secs_f64())
    }

    async fn request(&self, number: usize) -> bool {
        let began = self.clients.now();
        let batch =
            number.is_multiple_of(POST_EVERY).then(|| self.unposted.lock().pop_front()).flatten();
        let (asked, request) = self.compose(number, batch.clone());
        let reply = timeout(HANG_UP_AFTER, self.exchange(request)).await;
        let json = async {
            let reply = reply.ok().and_then(Result::ok).ok_or(Got::Silence)?;
            parse(&require_ok(reply).await?.bytes().await?)
        }
        .await;
        let (Ok(got) | Err(got)) = json.and_then(|json| match asked {
            Asked::Save(_) => acknowledgement(&json),
            _ => Ok(Got::State(Box::new(Answer::read(&json)?.state(Proof::Unseen)))),
        });
        let answered = matches!(got, Got::Saved { .. } | Got::State(_));
        if let Some(batch) = batch.filter(|_| !answered) {
            self.unposted.lock().push_front(batch);
        }
        self.clients.note(SERVER, MAIN, began, asked, got);
        answered
    }

    /// When no new events are left to post, old ones are posted again, so that the mix stays.
    fn compose(&self, number: usize, batch: Option<Range<usize>>) -> (Asked, String) {
        let half = self.events.len() / 2;
        let old = half - (half as f64).powf(rand::random()) as usize;
        if !number.is_multiple_of(POST_EVERY) {
            let event = self.events[old].id();
            let path = room_path(&self.clients.rooms[MAIN].id, &format!("state/{event}"));
            return (
                Asked::StateAt(event),
                format!("GET {path} HTTP/1.1\r\nHost: localhost\r\n\r\n"),
            );
        }
        let events = &self.events[batch.unwrap_or(old.saturating_sub(EVENTS_PER_POST)..old + 1)];
        let body: String = events.iter().map(|event| event.to_json() + "\n").collect();
        let head = "POST /_roomstate/v1/events HTTP/1.1\r\nHost: localhost\r\nContent-Length";
        let asked = Asked::Save(events.iter().map(Pdu::id).collect());
        (asked, format!("{head}: {}\r\n\r\n{body}", body.len()))
    }

    async fn exchange(&self, request: String) -> io::Result<Reply> {
        let address =
            self.clients.servers[SERVER].address.as_ref().ok_or(io::ErrorKind::NotFound)?;
        let idle = self.idle.lock().pop();
        let mut stream = match idle {
            Some(stream) => stream,
            None => BufReader::with_capacity(1024, TcpStream::connect(address).await?),
        };
        // A reset frees the port at once.
        stream.get_ref().set_zero_linger()?;
        stream.write_all(request.as_bytes()).await?;
        let mut head = String::new();
        while !head.ends_with("\r\n\r\n") {
            if stream.read_line(&mut head).await? == 0 {
                return Err(io::ErrorKind::UnexpectedEof.into());
            }
        }
        let number_after =
            |text: &str| head.split_once(text)?.1.split_whitespace().next()?.parse().ok();
        let numbers: Option<(usize, usize)> =
            number_after("HTTP/1.1").zip(number_after("content-length:"));
        let (status, length) = numbers.ok_or(io::ErrorKind::InvalidData)?;
        let mut body = vec![0; length];
        stream.read_exact(&mut body).await?;
        if !head.contains("connection: close") {
            self.idle.lock().push(stream);
        }
        let retry_hint = head.contains("retry-after:");
        Ok(Reply::new(status as u16, retry_hint, body.into()))
    }

    async fn peak_mib(&self) -> Result<f64> {
        let metrics = self.clients.fetch(SERVER, "/metrics", None).await;
        let text = String::from_utf8(metrics.ok().context("no metrics")?)?;
        let bytes =
            text.lines().find_map(|line| line.strip_prefix("roomstate_peak_resident_bytes "));
        Ok(bytes.context("no metric of memory")?.parse::<f64>()? / f64::from(1 << 20))
    }
}
