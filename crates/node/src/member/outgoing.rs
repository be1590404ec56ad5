//! The events of our own that are in the outbox.

use roomstate_event::{EventId, Pdu, ServerName};

/// One of our events that lies under no statement of the witnesses yet.
#[derive(Clone)]
pub(super) struct Outgoing {
    pub pdu: Pdu,
    /// The servers that have said in this run that they have saved it.
    pub saved_by: Vec<ServerName>,
    /// Whether it is from an earlier run, which may have acknowledged it.
    is_restored: bool,
    /// Whether it is from an earlier run at all, which may have sent it without getting a receipt.
    is_from_earlier_run: bool,
}

impl Outgoing {
    pub fn new(pdu: Pdu) -> Self {
        Self { pdu, saved_by: Vec::new(), is_restored: false, is_from_earlier_run: false }
    }

    pub fn saved(pdu: Pdu, by: ServerName) -> Self {
        Self { saved_by: vec![by], ..Self::new(pdu) }
    }

    /// Whether a witness has said that it has the event, or may have said so in an earlier run.
    pub fn may_be_saved(&self) -> bool {
        self.is_restored || !self.saved_by.is_empty()
    }

    /// Events from the disk, ancestors first. Depths can be equal, since they have a maximum.
    pub fn restored(mut events: Vec<Pdu>) -> Vec<Self> {
        let is_first = |event: &Pdu, among: &[Pdu]| {
            among.iter().all(|other| !event.prev_events().contains(&other.id()))
        };
        events.sort_by_key(Pdu::origin_server_ts);
        let mut outbox = Vec::new();
        while let Some(first) = events.iter().position(|event| is_first(event, &events)) {
            outbox.push(Self {
                is_restored: true,
                is_from_earlier_run: true,
                ..Self::new(events.remove(first))
            });
        }
        outbox
    }
}

/// How many of some events, from the first on, are [`acknowledged`] and [`committed`].
#[derive(Clone, Copy)]
pub(super) struct Commitment {
    pub acknowledged: usize,
    pub committed: usize,
}

impl Commitment {
    pub fn of(outbox: &[Outgoing]) -> Self {
        Self { acknowledged: acknowledged(outbox), committed: committed(outbox) }
    }

    /// The same without so many of the first events.
    pub fn after(self, skipped: usize) -> Self {
        let [acknowledged, committed] =
            [self.acknowledged, self.committed].map(|it| it.saturating_sub(skipped));
        Self { acknowledged, committed }
    }
}

/// The event from which on none has been acknowledged.
pub(super) fn first_unsaved(outbox: &[Outgoing]) -> Option<EventId> {
    outbox.get(acknowledged(outbox)).map(|it| it.pdu.id())
}

/// The outbox of an earlier run, which has stored its [`first_unsaved`] event.
pub(super) fn reopen(events: Vec<Pdu>, first_unsaved: Option<EventId>) -> Vec<Outgoing> {
    let mut outbox = Outgoing::restored(events);
    let unsaved = outbox.iter_mut().skip_while(|it| Some(it.pdu.id()) != first_unsaved);
    unsaved.for_each(|it| it.is_restored = false);
    outbox
}

/// How many events, from the first on, must not be called refused: a witness may have them.
pub(super) fn perhaps_in_room(outbox: &[Outgoing]) -> usize {
    let last = outbox.iter().rposition(|it| it.may_be_saved() || it.is_from_earlier_run);
    last.map_or(0, |last| last + 1)
}

/// How many events, from the first on, may have been acknowledged.
pub(super) fn acknowledged(outbox: &[Outgoing]) -> usize {
    let last = outbox.iter().rposition(Outgoing::may_be_saved);
    last.map_or(0, |last| last + 1)
}

/// How many events, from the first on, are stored even if they soft-fail: they may have been
/// acknowledged, or a later one cites them.
pub(super) fn committed(outbox: &[Outgoing]) -> usize {
    acknowledged(outbox).max(outbox.len().saturating_sub(1))
}

/// Whether a room has, or can take, every state event that may have been acknowledged.
pub(super) fn fits_on(outbox: &[Outgoing], has: impl Fn(&EventId) -> bool) -> bool {
    let events = &outbox[..acknowledged(outbox)];
    let mut taken = Vec::new();
    events.iter().all(|Outgoing { pdu, .. }| {
        let fits =
            has(&pdu.id()) || pdu.prev_events().iter().all(|id| has(id) || taken.contains(id));
        taken.extend(fits.then(|| pdu.id()));
        fits || pdu.state_key().is_none()
    })
}

#[cfg(test)]
mod tests {
    use roomstate_event::{RoomVersion, Template};

    use super::*;

    #[test]
    fn events_of_one_depth_and_millisecond_are_restored_ancestors_first() {
        let mut chain = Vec::<Pdu>::new();
        for _ in 0..60 {
            let template = Template {
                room_id: "!room:a".into(),
                sender: "@me:a".into(),
                event_type: "m.room.message".into(),
                content: "{}".into(),
                prev_events: Vec::from_iter(chain.last().map(Pdu::id)),
                depth: (1 << 53) - 1,
                ..Template::default()
            };
            chain.push(template.build(RoomVersion::V11).unwrap());
        }
        let mut on_disk = chain.clone();
        on_disk.sort_by_key(Pdu::id);
        let restored = Outgoing::restored(on_disk);
        assert!(restored.iter().map(|event| event.pdu.id()).eq(chain.iter().map(Pdu::id)));
    }
}
