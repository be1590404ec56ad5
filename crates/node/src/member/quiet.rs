//! Asking each witness about all quiet rooms at once. [`roomstate_protocol::feed::quiet`] has the idea,
//! and `resting` decides which rooms are quiet.

use std::sync::Arc;

use parking_lot::Mutex;
use roomstate_event::{RoomId, ServerName, base64};
use roomstate_federation::{ClientError, Response, now};
use roomstate_protocol::Backoff;
use roomstate_protocol::feed::quiet::{Finding, Question, QuietRooms, SignedAnswer};
use serde::de::DeserializeOwned;
use tokio::sync::{Notify, watch};
use tokio::time::{sleep, timeout};

use super::residents::Miss;
use super::{Services, TIMERS};

const PATH: &str = "/_roomstate/v1/quiet_rooms";
/// A response names each room twice at most.
const RESPONSE_BYTES_PER_ROOM: usize = 1024;

/// The list of quiet rooms, which all memberships share.
pub(super) struct QuietList {
    rooms: Mutex<QuietRooms<Arc<Notify>>>,
    /// Changes when a room without a feed waits for the next questions.
    hurry: watch::Sender<()>,
}

/// A witness's response.
struct Lines {
    response: Response,
    buffer: Vec<u8>,
    /// So much of the buffer has been read.
    start: usize,
}

impl QuietList {
    pub fn new(witnesses: usize, threshold: usize) -> Self {
        Self {
            rooms: Mutex::new(QuietRooms::new(witnesses, threshold)),
            hurry: watch::Sender::default(),
        }
    }

    /// Reads or changes the list, and wakes the rooms whose standing has changed.
    pub fn with<T>(&self, work: impl FnOnce(&mut QuietRooms<Arc<Notify>>) -> T) -> T {
        let mut rooms = self.rooms.lock();
        let result = work(&mut rooms);
        std::iter::from_fn(|| rooms.poll_news()).for_each(|room| room.notify_one());
        result
    }

    pub fn ask_soon(&self) {
        self.hurry.send_replace(());
    }
}

/// Asks one witness, for as long as the server runs. It is the one with this `index` in the policy.
pub(super) async fn keep_asking(services: Arc<Services>, index: usize, witness: ServerName) {
    let (list, timers) = (&services.quiet, &TIMERS.feed);
    let (mut hurry, shortest) = (list.hurry.subscribe(), *TIMERS.retry.start());
    let mut backoff = Backoff::new(&(shortest..=timers.feed_idle_round));
    loop {
        while list.with(|it| it.is_done_with(index)) {
            let _ = hurry.changed().await;
        }
        hurry.mark_unchanged();
        let question =
            list.with(|it| it.question(index, base64::encode(rand::random::<[u8; 16]>())));
        let (next_round, next_chance) = (sleep(timers.feed_idle_round), sleep(shortest));
        let asking = timeout(timers.feed_trial, ask(&services, (index, &witness), &question));
        match asking.await.unwrap_or_else(|late| Err(late.into())) {
            Ok((_, true)) => {}
            Ok((mut lines, false)) => {
                let listen = async {
                    while let Ok(room_id) = lines.next::<RoomId>().await {
                        list.with(|it| it.hear_of_change(index, &room_id));
                    }
                    sleep(timers.feed_busy_round).await;
                };
                tokio::select! {
                    biased;
                    () = next_round => backoff.reset(),
                    _ = async { tokio::join!(hurry.changed(), next_chance) } => {}
                    () = listen => {}
                }
            }
            Err(Miss(reason)) => {
                tracing::debug!(%witness, reason, "a witness has not confirmed the quiet rooms");
                list.with(|it| it.fail(index));
                let pause = backoff.fail(&mut rand::rng());
                sleep(pause).await;
            }
        }
    }
}

/// Returns the rest of the response, and whether the next question should follow at once.
async fn ask(
    services: &Services,
    (index, witness): (usize, &ServerName),
    question: &Question,
) -> Result<(Lines, bool), Miss> {
    if services.convictions.is_convicted(witness) {
        return Err("it is convicted".into());
    }
    let (context, asked_at) = (&services.context, now().time);
    let most_bytes = (services.quiet.with(|it| it.count()) + 1024) * RESPONSE_BYTES_PER_ROOM;
    let send =
        || services.client.post(witness, PATH).json(question).max_response_bytes(most_bytes).send();
    let response = loop {
        match send().await {
            // Such a refusal leaves the list as it is.
            Err(ClientError::Refused(error)) if error.status == 429 => {
                sleep(*TIMERS.retry.start()).await
            }
            response => break response?,
        }
    };
    let mut lines = Lines { response, buffer: Vec::new(), start: 0 };
    let (signed, received) = (lines.next::<SignedAnswer>().await?, now());

    let keyring = context.keys.keyring();
    keyring.obtain_witness_key(witness, signed.key_id()).await;
    let (asker, keys) = (context.settings.name.as_str(), keyring.witness_keys([witness.as_str()]));
    let checked = signed.check((asker, question), witness, &keys);
    let (answer, key) = checked.ok_or("its signature does not hold")?;
    services.witnesses.learn_clock(witness, answer.unix_ms, asked_at, received);
    let has_more = services.quiet.with(|it| {
        it.hear(index, (question, asked_at), &answer, key);
        it.has_untold(index)
    });
    let is_busy = answer.rooms.values().any(|it| *it == Finding::Busy);
    Ok((lines, has_more && !is_busy && (question.is_full() || question.after.is_none())))
}

impl Lines {
    async fn next<T: DeserializeOwned>(&mut self) -> Result<T, Miss> {
        let mut searched = self.start;
        loop {
            if let Some(offset) = self.buffer[searched..].iter().position(|byte| *byte == b'\n') {
                let start = std::mem::replace(&mut self.start, searched + offset + 1);
                return Ok(serde_json::from_slice(&self.buffer[start..self.start])?);
            }
            self.buffer.drain(..std::mem::take(&mut self.start));
            searched = self.buffer.len();
            self.buffer.extend_from_slice(&self.response.chunk().await?.ok_or("it has ended")?);
        }
    }
}
