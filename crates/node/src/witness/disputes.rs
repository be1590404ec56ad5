//! Disputes between servers, which end in fraud proofs.

use std::sync::Arc;

use axum::Router;
use axum::extract::{FromRef, Path, State};
use axum::routing::post;
use roomstate_certificate::steps::{check_fraud_within, room_of_fraud};
use roomstate_certificate::{At, Hash, Signed, Testimony};
use roomstate_event::{EventId, Keys, RoomId, ServerName};
use roomstate_federation::{
    self as federation, Client, ClientError, Keyring, Lane, MatrixError, now,
};
use roomstate_protocol::Timers;
use roomstate_protocol::witness::{
    Declined, DisputeBudget, accusations, read_testimonies, write_testimonies,
};
use roomstate_room::{Dispute, Move};
use tokio::sync::Mutex;
use tokio::time::timeout;

use super::{Convictions, Witness};
use crate::room_path;
use crate::rooms::Rooms;
use crate::{JobError, LiveRoom, Priority, RoomHandle, errors};

const LOCKS: usize = 32;
/// The largest fraud proof that is taken from another server, and the memory for decoding it. Anybody
/// whom a join has named can send one. A resident's own proofs have no such limit.
const MAX_FOREIGN_PROOF_BYTES: usize = 32 << 20;
const FOREIGN_PROOF_MEMORY_BYTES: usize = 256 << 20;

/// Disputes other servers' statements, and has residents dispute them. Clones share everything.
#[derive(Clone)]
pub struct Disputes {
    client: Client,
    keyring: Keyring,
    rooms: Rooms,
    witness: Witness,
    budget: Arc<parking_lot::Mutex<DisputeBudget>>,
    /// Held while a server is disputed with, by the hash of its name.
    locks: Arc<[Mutex<()>; LOCKS]>,
    /// Held while another server's fraud proof is checked.
    foreign_proof: Arc<Mutex<()>>,
}

/// Counts a dispute as under way until this is dropped.
struct UnderWay<'a>(&'a Disputes);

/// Why a dispute has given no fraud proof.
#[derive(Debug, thiserror::Error)]
enum NoProof {
    #[error("that statement is right")]
    Right,
    #[error("the accused does not answer, and silence convicts nobody")]
    Silence,
    #[error(transparent)]
    Failed(#[from] JobError),
}

impl Disputes {
    /// Disputes about `rooms`, in which `witness` signs for this server.
    pub fn new(client: Client, rooms: Rooms, witness: Witness) -> Self {
        let keyring = rooms.context().keys.keyring().clone();
        let (budget, locks, foreign_proof) = Default::default();
        Self { client, keyring, rooms, witness, budget, locks, foreign_proof }
    }

    /// The endpoints by which other servers dispute with this one.
    pub fn routes<S>(&self) -> Router<S> {
        Router::new()
            .route("/_roomstate/v1/rooms/{room_id}/testimony", post(serve_testimony))
            .route("/_roomstate/v1/rooms/{room_id}/dispute", post(serve_dispute))
            .with_state(self.clone())
    }

    /// The servers that disputes have convicted.
    pub fn convictions(&self) -> &Convictions {
        self.witness.convictions()
    }

    /// Disputes a statement in the background, in a room that this server holds.
    pub fn pursue(&self, room: &RoomHandle, statement: Signed) {
        let (disputes, held) = (self.clone(), room.clone());
        room.spawn(async move { drop(disputes.dispute(&held, statement).await) });
    }

    /// Has residents dispute statements, for a server that does not hold the room. Wherever the
    /// servers that were asked about the same events have signed different things, each side gets
    /// the chance to convict the other. None of them need be trusted, because a fraud proof speaks
    /// for itself.
    pub async fn settle_disagreements(&self, room_id: &RoomId, statements: &[(At, Signed)]) {
        let by_witnesses = statements.iter().map(|(_, signed)| signed);
        let by_witnesses =
            by_witnesses.filter(|it| self.convictions().is_witness(&it.signature.server));
        // Anybody can invent a room, and in it a costly proof against a server of their own.
        let real_rooms = Vec::from_iter(by_witnesses.map(|signed| signed.statement.create));
        for (suspect, opponents) in accusations(statements) {
            let is_convicted = |name: &str| self.convictions().is_convicted(name);
            for opponent in opponents {
                if !is_convicted(&suspect.signature.server) && !is_convicted(opponent) {
                    self.have_disputed(room_id, suspect, opponent, &real_rooms).await;
                }
            }
        }
    }

    async fn have_disputed(&self, room_id: &RoomId, signed: &Signed, by: &str, rooms: &[EventId]) {
        let request = self.client.post(by, room_path(room_id, "dispute")).bytes(signed.to_bytes());
        let request = request.lane(Lane::Bulk).timeout(Timers::DEFAULT.witness.dispute);
        let request = request.max_response_bytes(MAX_FOREIGN_PROOF_BYTES);
        if let Ok(proof) = async { request.send().await?.bytes().await }.await
            && room_of_fraud(&proof).is_ok_and(|room| rooms.contains(&room.create))
        {
            let (accused, _turn) = (&signed.signature.server, self.foreign_proof.lock().await);
            let _ = self.convict(accused, proof.into(), FOREIGN_PROOF_MEMORY_BYTES).await;
        }
    }

    /// The fraud proof that comes of disputing a statement.
    async fn dispute(&self, room: &RoomHandle, signed: Signed) -> Result<Vec<u8>, NoProof> {
        let accused = ServerName::from(&signed.signature.server);
        // Many newcomers meet the same liar at once, and one proof serves them all.
        let lock = usize::from(Hash::of(&[accused.as_bytes()]).0[0]) % LOCKS;
        let _turn = timeout(Timers::DEFAULT.witness.dispute_turn, self.locks[lock].lock()).await;
        // A proof shows events, so one from another room is not for those who may read this one.
        if let Some(proof) = self.convictions().proof_against(&accused).await?
            && room_of_fraud(&proof).is_ok_and(|it| it.create == room.create().id())
        {
            return Ok(proof);
        }
        self.budget.lock().begin(now().time, &accused).map_err(|declined| match declined {
            Declined::Silent => NoProof::Silence,
            Declined::Busy => JobError::overloaded("too many disputes are under way").into(),
        })?;
        let _under_way = UnderWay(self);
        let outcome = self.take_rounds(room, signed).await;
        if matches!(outcome, Err(NoProof::Silence)) && room.summary().is_large() {
            self.budget.lock().note_silence(now().time, accused.clone(), &Timers::DEFAULT);
        }
        Ok(self.convict(&accused, outcome?, usize::MAX).await?)
    }

    async fn take_rounds(&self, room: &RoomHandle, signed: Signed) -> Result<Vec<u8>, NoProof> {
        let accused = signed.signature.server.clone();
        self.keyring.obtain_one(&accused, &signed.signature.key_id).await;
        let keys = Arc::new(self.keys_of(&accused));
        signed.check(&keys).map_err(JobError::forbidden)?;
        // This limits questions that reach far back, and waits for events that are on their way.
        if signed.statement.create == room.create().id()
            && self.witness.observe(room, signed.statement.claim.at()).await?.statement
                == signed.statement
        {
            return Err(NoProof::Right);
        }
        let open = {
            let keys = keys.clone();
            move |room: &mut LiveRoom| Dispute::open(room, signed, &keys).map_err(JobError::invalid)
        };
        let (mut dispute, mut testimonies) = (room.run(Priority::Bulk, open).await?, Vec::new());
        loop {
            let keys = keys.clone();
            let round = move |room: &mut LiveRoom| {
                testimonies.into_iter().for_each(|testimony| dispute.hear(room, testimony, &keys));
                Ok((dispute.next(room)?, dispute))
            };
            let next;
            (next, dispute) = room.run(Priority::Bulk, round).await?;
            testimonies = match next {
                Move::Ask(events) => self
                    .ask_for_testimony(&accused, room.room_id(), &events)
                    .await
                    .unwrap_or_default(),
                Move::Convict(proof) => return Ok(proof),
                Move::Agree | Move::GiveUp => Vec::new(),
            };
            if testimonies.is_empty() {
                return Err(NoProof::Silence);
            }
        }
    }

    async fn ask_for_testimony(
        &self,
        accused: &str,
        room_id: &RoomId,
        events: &[EventId],
    ) -> Result<Vec<Testimony>, ClientError> {
        let request = self.client.post(accused, room_path(room_id, "testimony")).json(&events);
        Ok(read_testimonies(
            &request.timeout(Timers::DEFAULT.witness.dispute_round).send().await?.bytes().await?,
        ))
    }

    /// Checks a fraud proof and keeps it. A proof against anybody but the accused fails for want of
    /// a key, before any of its steps is taken.
    async fn convict(
        &self,
        accused: &str,
        proof: Vec<u8>,
        memory_bytes: usize,
    ) -> Result<Vec<u8>, JobError> {
        let (keys, convictions) = (self.keys_of(accused), self.convictions().clone());
        let check = move || {
            let conviction =
                check_fraud_within(&proof, &keys, memory_bytes).map_err(JobError::invalid)?;
            convictions.add(conviction, &proof).map(|()| proof)
        };
        errors::blocking_job(check).await
    }

    fn keys_of(&self, server: &str) -> Keys {
        self.keyring.keys().only_of([server])
    }

    fn room(&self, room_id: &RoomId) -> Result<RoomHandle, JobError> {
        let room = self.rooms.get(room_id);
        room.ok_or_else(|| JobError::not_found("this server does not hold that room"))
    }
}

impl Drop for UnderWay<'_> {
    fn drop(&mut self) {
        self.0.budget.lock().end();
    }
}

impl FromRef<Disputes> for Keyring {
    fn from_ref(disputes: &Disputes) -> Self {
        disputes.keyring.clone()
    }
}

impl From<NoProof> for MatrixError {
    fn from(error: NoProof) -> Self {
        match error {
            NoProof::Failed(error) => error.into(),
            other => Self::not_found(other),
        }
    }
}

async fn serve_dispute(
    State(disputes): State<Disputes>,
    Path(room_id): Path<RoomId>,
    request: federation::Signed,
) -> Result<Vec<u8>, MatrixError> {
    let signed = Signed::from_bytes(&request.body).map_err(MatrixError::invalid_param)?;
    let room = disputes.room(&room_id)?;
    // A fraud proof shows events.
    room.require_full_access(&request.origin).await?;
    errors::detached(async move { Ok(disputes.dispute(&room, signed).await?) }).await
}

async fn serve_testimony(
    State(disputes): State<Disputes>,
    Path(room_id): Path<RoomId>,
    request: federation::Signed,
) -> Result<Vec<u8>, MatrixError> {
    let events: Vec<EventId> = request.json()?;
    if events.len() > Dispute::MAX_QUESTIONS {
        return Err(MatrixError::invalid_param("too many events"));
    }
    let room = disputes.room(&room_id)?;
    let asker = request.origin.clone();
    let read = move |room: &mut LiveRoom| {
        // A server whose join has lost has certified the state at that join, and may ask for its record.
        if !matches!(events[..], [id] if room.event(&id)?.is_some_and(|it| it.origin() == &*asker))
        {
            room.present().require_full_access(&asker)?;
        }
        room.require_may_witness()?;
        let resolved: Vec<_> = events.iter().filter(|id| room.position(id).is_some()).collect();
        Ok(resolved.into_iter().map(|id| room.record(id)).collect::<Result<Vec<_>, _>>()?)
    };
    let records = room.run_as(request.sender(), Priority::Bulk, read).await?;
    let sign = move || {
        let (create, key) = (room.create().id(), disputes.client.signing_key());
        Ok(write_testimonies(records.into_iter().map(|record| Testimony::new(create, record, key))))
    };
    errors::blocking(sign).await
}
