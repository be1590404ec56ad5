//! Keeping messages back while the policy server signs a restriction that may forbid them.
//!
//! Each that came first would make that signature useless, and a restriction waits for only so many.

use parking_lot::Mutex;
use roomstate_event::Pdu;
use tokio_util::sync::{CancellationToken, DropGuard};

use super::overtaken::may_silence;
use crate::rooms::restricts;

/// The restrictions that are being signed.
#[derive(Default)]
pub(super) struct Holds(Mutex<Vec<(Pdu, CancellationToken)>>);

impl Holds {
    /// If the event is a restriction, keeps its targets' messages back until the result is dropped.
    pub fn begin(&self, event: &Pdu) -> Option<DropGuard> {
        restricts(event).then(|| {
            let (mut holds, end) = (self.0.lock(), CancellationToken::new());
            holds.retain(|(_, end)| !end.is_cancelled());
            holds.push((event.clone(), end.clone()));
            end.drop_guard()
        })
    }

    /// If the event is a message, waits for the present holds on its sender. Later ones could starve it.
    pub async fn outwait(&self, event: &Pdu) {
        let applies = |restriction: &Pdu| {
            event.state_key().is_none()
                && restriction.room_id() == event.room_id()
                && may_silence(restriction, event.sender())
        };
        let ends =
            Vec::from_iter(self.0.lock().iter().filter(|it| applies(&it.0)).map(|it| it.1.clone()));
        for end in ends {
            end.cancelled().await;
        }
    }
}
