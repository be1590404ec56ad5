//! Disputes between servers, and the fraud proofs that come of them.

use std::sync::Arc;
use std::time::Duration;

use axum::extract::{Path, State};
use parking_lot::RwLock;
use roomstate_certificate::{Conviction, Hash, Signed as SignedStatement, Testimony, check_fraud};
use roomstate_event::{EventId, Keys};
use roomstate_federation::{ClientError, Lane, MatrixError, Signed};
use roomstate_room::{Dispute, Move};
use tokio::time::{Instant, sleep, timeout};

use crate::sync::room_path;
use crate::{LiveRoom, Priority, Records, RoomHandle, Server, errors};
use roomstate_protocol::witness::{read_testimonies, write_testimonies};

pub(super) const MAX_AT_ONCE: usize = 4;
pub(super) const LOCKS: usize = 32;
const LONGEST_WAIT: Duration = Duration::from_secs(20);
/// A witness is calm unless it has had this many questions in this time.
const UNREST: (usize, Duration) = (4, Duration::from_millis(400));
const LONGEST_UNREST: Duration = Duration::from_secs(15);
/// In a large room, a server that has not answered is not disputed with again for this long.
const SILENT_FOR: Duration = Duration::from_secs(120);
/// Fraud proofs, by the server that they convict. One for each is enough.
const SHELF: &str = "fraud";
/// Fake servers are free, and can have themselves convicted. Past these bounds a proof still
/// counts, but only for as long as the server runs.
const MAX_STORED_BYTES: usize = 64 << 20;
const MAX_CONVICTIONS: usize = 4096;
const MAX_PROOF_BYTES: usize = roomstate_certificate::steps::MAX_BYTES;
const ROUND_TIMEOUT: Duration = Duration::from_secs(3);
const DISPUTE_TIMEOUT: Duration = Duration::from_secs(60);

/// The servers that are proven to have lied.
#[derive(Default)]
pub struct Convictions(RwLock<Docket>);

#[derive(Default)]
struct Docket {
    convictions: Arc<Vec<Conviction>>,
    stored_bytes: usize,
}

impl Convictions {
    pub fn load(records: &Records, keys: &Keys) -> Result<Self, MatrixError> {
        let mut docket = Docket::default();
        records.transact(|records| {
            records.each(SHELF, |_, proof| {
                Arc::make_mut(&mut docket.convictions).extend(check_fraud(proof, keys));
                docket.stored_bytes += proof.len();
            })
        })?;
        Ok(Self(RwLock::new(docket)))
    }

    pub fn all(&self) -> Arc<Vec<Conviction>> {
        self.0.read().convictions.clone()
    }

    /// Whether this server is convicted.
    pub fn names(&self, server: &str) -> bool {
        self.0.read().convictions.iter().any(|conviction| conviction.server() == server)
    }

    /// Adds one. Returns whether its proof, of this size, should be stored.
    fn add(&self, conviction: Conviction, bytes: usize, witnesses: &[String]) -> bool {
        let mut docket = self.0.write();
        if docket.convictions.contains(&conviction) {
            return false;
        }
        let is_first = docket.convictions.iter().all(|known| known.server() != conviction.server());
        let convictions = Arc::make_mut(&mut docket.convictions);
        // Our own witnesses are few, and their convictions are the ones that must not be lost.
        let is_witness = |it: &Conviction| witnesses.iter().any(|name| name == it.server());
        if convictions.len() >= MAX_CONVICTIONS {
            convictions.remove(
                convictions.iter().position(|it| !is_witness(it)).unwrap_or(MAX_CONVICTIONS - 1),
            );
        }
        let matters = is_witness(&conviction);
        convictions.push(conviction);
        let store = is_first && (matters || docket.stored_bytes + bytes <= MAX_STORED_BYTES);
        docket.stored_bytes += if store { bytes } else { 0 };
        store
    }
}

impl Server {
    /// The stored proof that a server has lied.
    pub(crate) async fn fraud_proof(&self, server: &str) -> Result<Option<Vec<u8>>, MatrixError> {
        let server = server.to_owned();
        self.records().run(move |records| records.get(SHELF, server.as_bytes())).await
    }

    /// Disputes a statement in the background, in a room that we hold.
    pub(crate) fn pursue(self: &Arc<Self>, room_id: &str, statement: SignedStatement) {
        let (server, room_id) = (self.clone(), room_id.to_owned());
        self.spawn(async move { drop(server.dispute(&room_id, statement).await) });
    }

    /// Has one of some residents dispute a statement, since a newcomer cannot. They need not be
    /// trusted, because a fraud proof speaks for itself.
    pub(crate) async fn have_pursued(
        self: &Arc<Self>,
        room_id: &str,
        statement: &SignedStatement,
        residents: &[String],
    ) {
        let accused = &statement.signature.server;
        for resident in residents.iter().filter(|resident| *resident != accused) {
            if self.witnessing.convictions.names(accused) {
                return;
            }
            let request = self
                .client()
                .post(resident, room_path(room_id, "dispute"))
                .bytes(statement.to_bytes());
            let request = request
                .lane(Lane::Bulk)
                .timeout(DISPUTE_TIMEOUT)
                .max_response_bytes(MAX_PROOF_BYTES);
            if let Ok(proof) = async { request.send().await?.bytes().await }.await {
                let _ = self.convict(proof.into()).await;
            }
        }
    }

    /// The fraud proof that comes of disputing a statement.
    async fn dispute(
        self: &Arc<Self>,
        room_id: &str,
        statement: SignedStatement,
    ) -> Result<Vec<u8>, MatrixError> {
        let (room, accused) = (self.room(room_id)?, statement.signature.server.clone());
        // Many newcomers meet the same liar at once, and one proof serves them all.
        let lock = usize::from(Hash::of(&[accused.as_bytes()]).0[0]) % LOCKS;
        let mut silent = timeout(LONGEST_WAIT, self.witnessing.accusations[lock].lock()).await;
        if let Some(proof) = self.fraud_proof(&accused).await? {
            return Ok(proof);
        }
        let silence =
            || MatrixError::not_found("the accused does not answer, and silence convicts nobody");
        let last_silent = silent.as_deref().ok().and_then(Option::as_ref);
        if last_silent.is_some_and(|(name, at)| *name == accused && at.elapsed() < SILENT_FOR) {
            return Err(silence());
        }
        let _turn = self
            .witnessing
            .disputes
            .try_acquire()
            .map_err(|_| errors::overloaded("too many disputes are under way"))?;
        self.keyring().obtain_one(&accused, &statement.signature.key_id).await;
        let keys = self.keys_snapshot();
        statement.check(&keys).map_err(MatrixError::forbidden)?;
        // This rations questions that reach far back, and waits for events that are on their way.
        if statement.statement.create == room.create().id()
            && self.witnessing.observe(&room, statement.statement.claim.at()).await?.statement
                == statement.statement
        {
            return Err(MatrixError::not_found("that statement is right"));
        }
        let open = {
            let keys = keys.clone();
            move |room: &mut LiveRoom| {
                Ok(Dispute::open(room, statement, &keys).map_err(MatrixError::invalid_param)?)
            }
        };
        let (mut dispute, mut testimonies) = (room.run(Priority::Bulk, open).await?, Vec::new());
        loop {
            let keys = keys.clone();
            let round = move |room: &mut LiveRoom| {
                testimonies.into_iter().for_each(|testimony| dispute.hear(room, testimony, &keys));
                Ok((dispute.next(room)?, dispute))
            };
            self.until_calm(&room).await;
            let next;
            (next, dispute) = room.run(Priority::Bulk, round).await?;
            testimonies = match next {
                Move::Ask(events) => {
                    self.ask_for_testimony(&accused, room_id, &events).await.unwrap_or_default()
                }
                Move::Convict(proof) => return self.convict(proof).await,
                Move::Agree | Move::GiveUp => Vec::new(),
            };
            if testimonies.is_empty() {
                if let Ok(silent) = silent.as_deref_mut()
                    && room.summary().is_large()
                {
                    *silent = Some((accused, Instant::now()));
                }
                return Err(silence());
            }
        }
    }

    /// A round about an old lie, and the proof of any, hold up a large room's joins for a tenth of
    /// a second or more. Nobody waits for a dispute, so it keeps out of bursts and heals.
    async fn until_calm(self: &Arc<Self>, room: &RoomHandle) {
        let calming = async {
            while room.summary().is_large() {
                sleep(UNREST.1).await;
                if !self.witnessing.has_had(UNREST) && !self.sync.room(room).is_transferring() {
                    break;
                }
            }
        };
        let _ = timeout(LONGEST_UNREST, calming).await;
    }

    async fn ask_for_testimony(
        &self,
        accused: &str,
        room_id: &str,
        events: &[EventId],
    ) -> Result<Vec<Testimony>, ClientError> {
        let request = self.client().post(accused, room_path(room_id, "testimony")).json(&events);
        Ok(read_testimonies(&request.timeout(ROUND_TIMEOUT).send().await?.bytes().await?))
    }

    /// Checks a fraud proof, and keeps it.
    async fn convict(self: &Arc<Self>, proof: Vec<u8>) -> Result<Vec<u8>, MatrixError> {
        let server = self.clone();
        let (conviction, proof) = errors::blocking(move || {
            let conviction = check_fraud(&proof, &server.keys_snapshot()).map_err(MatrixError::invalid_param)?;
            let liar = conviction.server();
            if server.witnessing.convictions.add(conviction.clone(), proof.len(), &server.settings().witnesses.servers) {
                server.records().transact(|records| records.put(SHELF, liar.as_bytes(), &proof))?;
                tracing::warn!(server = liar, event = %conviction.event(), "convicted of fraud; the proof is kept");
            }
            Ok((conviction, proof))
        })
        .await?;
        self.reconsider_joins(&conviction).await;
        Ok(proof)
    }
}

pub(super) async fn serve_dispute(
    State(server): State<Arc<Server>>,
    Path(room_id): Path<String>,
    request: Signed,
) -> Result<Vec<u8>, MatrixError> {
    let statement =
        SignedStatement::from_bytes(&request.body).map_err(MatrixError::invalid_param)?;
    // A fraud proof shows events.
    server.room(&room_id)?.run_for(&request.origin, Priority::Live, |_| Ok(())).await?;
    errors::detached(async move { server.dispute(&room_id, statement).await }).await
}

pub(super) async fn serve_testimony(
    State(server): State<Arc<Server>>,
    Path(room_id): Path<String>,
    request: Signed,
) -> Result<Vec<u8>, MatrixError> {
    let events: Vec<EventId> = request.json()?;
    if events.len() > Dispute::MAX_QUESTIONS {
        return Err(MatrixError::invalid_param("too many events"));
    }
    let room = server.room(&room_id)?;
    let read = move |room: &mut LiveRoom| {
        room.require_may_witness()?;
        let resolved: Vec<_> = events.iter().filter(|id| room.position(id).is_some()).collect();
        Ok(resolved.into_iter().map(|id| room.record(id)).collect::<Result<Vec<_>, _>>()?)
    };
    let (records, create) =
        (room.run_for(&request.origin, Priority::Bulk, read).await?, room.create().id());
    let sign = move || {
        Ok(write_testimonies(
            records.into_iter().map(|record| Testimony::new(create, record, server.signing_key())),
        ))
    };
    errors::blocking(sign).await
}
