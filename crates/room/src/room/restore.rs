//! Getting a room back from its log, without checking a signature or resolving a merge.

use std::io;

use hashbrown::HashMap;
use roomstate_event::EventId;
use roomstate_event::codec::DecodeError;
use roomstate_resolve::Event;

use super::Dag;
use crate::entry;
use crate::{Log, Room, RoomError};

impl<L: Log> Room<L> {
    /// The room that wrote `log`.
    pub fn restore(mut log: L) -> Result<Self, RoomError> {
        let (mut dag, mut waiting) = (None::<Dag>, Vec::new());
        let mut redacted = HashMap::new();
        log.scan(&mut |place, record| {
            let restored = match &mut dag {
                None => entry::read_header(record).map(|create| dag = Some(Dag::new(&create))),
                Some(_) if record.first() == Some(&entry::WAITING) => {
                    waiting.push(place);
                    Ok(())
                }
                Some(dag) if record.first() == Some(&entry::JUDGEMENT) => {
                    let judgement = entry::read_judgement(record, &dag.history);
                    judgement.map(|it| dag.note_judgement(it)).map_err(Into::into)
                }
                Some(dag) => dag.restore_resolved(place, record, &mut redacted),
            };
            restored.map_err(|error| io::Error::new(io::ErrorKind::InvalidData, error))
        })?;
        let dag = dag.filter(|dag| !dag.history.is_empty());
        let mut room =
            Self { log, dag: dag.ok_or(DecodeError("the log holds no room"))?, buffer: Vec::new() };
        room.dag.history.finish_restoring();
        for place in waiting {
            let pdu = room.read_waiting(place)?;
            if room.position(&pdu.id()).is_some() {
                return Err(DecodeError("an event waits though it is resolved").into());
            }
            match room.dag.history.find_edges(&pdu) {
                Ok(_) => room.dag.postpone(pdu.id(), place),
                Err(missing) => room.dag.waiting.hold(pdu.id(), place, missing),
            }
        }
        Ok(room)
    }
}

impl Dag {
    /// `redacted` holds the events that a second record, with a whole copy, may follow.
    fn restore_resolved(
        &mut self,
        place: u64,
        record: &[u8],
        redacted: &mut HashMap<EventId, Event>,
    ) -> Result<(), RoomError> {
        let (entry, body) = entry::read_resolved(record, &self.history)?;
        if let Some(event) = redacted.remove(&entry.link.id) {
            let pdu = entry.unpack_for_rules(body, &self.history)?;
            self.note_copy(event, place, &pdu);
            return Ok(());
        }
        let pdu = entry.unpack_for_rules(body, &self.history)?;
        let event = self.history.restore(&pdu, &entry.edges, entry.saved)?;
        self.ancient.largest = self.ancient.largest.max(entry.roots.entries);
        self.note(event, entry.link.seal, place, &pdu);
        redacted.extend((!pdu.is_whole()).then(|| (pdu.id(), event)));
        Ok(())
    }
}
