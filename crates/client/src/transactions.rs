//! Telling a device which of its requests an event answers.
//!
//! An event carries only a hash of its transaction, and that alone keeps a retry from sending twice. The IDs
//! are in memory: after a restart a client repeats its request, or has the event's ID already.

use std::collections::{HashMap, VecDeque};

use parking_lot::Mutex;
use roomstate_event::{Pdu, RoomId};
use roomstate_federation::MatrixError;
use roomstate_node::Draft;
use roomstate_node::author::Transaction;

use crate::accounts::{Session, hash};

const MAX_REMEMBERED: usize = 1 << 16;
const MAX_ID_BYTES: usize = 255;

#[derive(Default)]
pub(crate) struct Transactions(Mutex<Remembered>);

#[derive(Default)]
struct Remembered {
    /// The device, and its ID for the transaction.
    ids: HashMap<Transaction, (String, String)>,
    oldest_first: VecDeque<Transaction>,
}

impl Transactions {
    /// The ID under which the server sends. A client's own holds for one device and one `endpoint`.
    pub fn begin(
        &self,
        session: &Session,
        (room_id, draft): (&RoomId, &Draft),
        endpoint: &str,
        txn_id: &str,
    ) -> Result<String, MatrixError> {
        if txn_id.len() > MAX_ID_BYTES {
            return Err(MatrixError::invalid_param(format!(
                "a transaction ID has at most {MAX_ID_BYTES} bytes"
            )));
        }
        let scoped = hash(&serde_json::json!([session.device_id, endpoint, txn_id]).to_string());
        let transaction = Transaction::of_request(room_id, draft, &scoped)?;
        let Remembered { ids, oldest_first } = &mut *self.0.lock();
        if ids.insert(transaction, (session.device_id.clone(), txn_id.into())).is_none() {
            oldest_first.push_back(transaction);
        }
        for oldest in oldest_first.drain(..oldest_first.len().saturating_sub(MAX_REMEMBERED)) {
            ids.remove(&oldest);
        }
        Ok(scoped)
    }

    /// The ID under which this device has sent an event, if it has.
    pub fn id_of(&self, event: &Pdu, session: &Session) -> Option<String> {
        let transaction = (event.sender() == session.user).then(|| Transaction::of(event))??;
        let remembered = self.0.lock();
        remembered
            .ids
            .get(&transaction)
            .filter(|it| it.0 == session.device_id)
            .map(|it| it.1.clone())
    }
}
