//! Telling a device which of its requests an event answers.
//!
//! An event carries only a hash of its transaction, and that alone keeps a retry from sending twice. The IDs
//! of the newest are kept in a ring, which becomes durable with the mark that shows the event.

use std::collections::{HashMap, VecDeque};

use parking_lot::Mutex;
use roomstate_event::{Pdu, RoomId};
use roomstate_federation::MatrixError;
use roomstate_node::author::Transaction;
use roomstate_node::rooms::Context;
use roomstate_node::tables::CLIENT_TRANSACTIONS;
use roomstate_node::{Draft, JobError, Records};
use serde::{Deserialize, Serialize};

use crate::accounts::{Session, hash};

const MAX_REMEMBERED: usize = 1 << 16;
const MAX_ID_BYTES: usize = 255;

pub(crate) struct Transactions(Mutex<Remembered>, Records);

#[derive(Default)]
struct Remembered {
    rows: HashMap<Transaction, Row>,
    oldest_first: VecDeque<Transaction>,
    next_number: u64,
}

#[derive(Serialize, Deserialize)]
struct Row {
    number: u64,
    transaction: Transaction,
    device_id: String,
    txn_id: String,
}

impl Remembered {
    fn add(&mut self, row: Row) {
        self.next_number = row.number + 1;
        self.oldest_first.push_back(row.transaction);
        self.rows.insert(row.transaction, row);
        for oldest in
            self.oldest_first.drain(..self.oldest_first.len().saturating_sub(MAX_REMEMBERED))
        {
            self.rows.remove(&oldest);
        }
    }
}

impl Transactions {
    pub fn load(context: &Context) -> Result<Self, JobError> {
        let (mut rows, mut remembered): (Vec<Row>, _) = (Vec::new(), Remembered::default());
        let read = context.records.transact(|it| {
            it.each(CLIENT_TRANSACTIONS, |_, row| rows.extend(serde_json::from_slice::<Row>(row)))
        });
        read.map_err(JobError::unavailable)?;
        rows.sort_unstable_by_key(|it| it.number);
        rows.into_iter().for_each(|it| remembered.add(it));
        Ok(Self(remembered.into(), context.records.clone()))
    }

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
        let mut remembered = self.0.lock();
        if !remembered.rows.contains_key(&transaction) {
            let (number, device_id) = (remembered.next_number, session.device_id.clone());
            let row = Row { number, transaction, device_id, txn_id: txn_id.into() };
            let json = serde_json::to_vec(&row).map_err(MatrixError::internal)?;
            self.1.put_soon(
                CLIENT_TRANSACTIONS,
                &(number % MAX_REMEMBERED as u64).to_be_bytes(),
                &json,
            );
            remembered.add(row);
        }
        Ok(scoped)
    }

    /// The ID under which this device has sent an event, if it has.
    pub fn id_of(&self, event: &Pdu, session: &Session) -> Option<String> {
        let transaction = (event.sender() == session.user).then(|| Transaction::of(event))??;
        let remembered = self.0.lock();
        remembered
            .rows
            .get(&transaction)
            .filter(|it| it.device_id == session.device_id)
            .map(|it| it.txn_id.clone())
    }
}
