//! Scrolling back through the events before a member's heads.

use std::collections::BTreeSet;
use std::io;

use roomstate_certificate::{Hash, JudgedEvent};
use roomstate_event::{EventId, Pdu, ServerName};
use roomstate_federation::now_ms;
use roomstate_protocol::feed::updates::EventsRequest;
use roomstate_store::Database;

use super::entries::position_of;
use super::fetching::Fetched;
use super::progress::SCROLLBACKS;
use super::{Frontier, Inner, Member, MemberError, TIMERS, redactions};

/// How much is kept for all clients that scroll back through a wide fork, at 64 bytes a branch.
const MOST_KEPT_BYTES: usize = 8 << 20;
const TIME_BYTES: usize = 8;
const MAX_ID_BYTES: usize = 1024;

/// Some old events.
pub(crate) struct OldPage {
    /// The newest first.
    pub events: Vec<JudgedEvent>,
    pub next: Frontier,
    /// Whether one is hidden only because the witnesses differ about it.
    pub is_limited: bool,
}

impl Member {
    /// Up to `limit` events at a frontier. Without one, it begins at the heads, which a removed server has no longer.
    pub(crate) async fn scroll_back(
        &self,
        from: Option<Frontier>,
        limit: usize,
    ) -> Result<OldPage, MemberError> {
        let is_removed = self.view.borrow().progress.last_readable.is_some();
        let mut next = match from {
            Some(from) if is_removed => from,
            from => {
                let heads = self.current_view().await?.progress.head_ids();
                from.unwrap_or_else(|| heads.into_iter().collect())
            }
        };
        let mut page = Vec::new();
        if next.size() > 0 {
            let request = EventsRequest::Ancestors { from: next.starts(), held: Vec::new(), limit };
            page = self.fetch_judged(&request).await?;
        }
        if !is_removed {
            // The history visibility may hide what it takes to judge one.
            let _ = Box::pin(self.obey_old_redactions(&page)).await;
        }
        next.pass(&mut page, |it| &it.event.pdu);
        let is_limited = page.iter().any(|it| it.is_undecided);
        Ok(OldPage { events: page.into_iter().map(|it| it.event).collect(), next, is_limited })
    }

    /// Seeks the redaction from before the join that explains why an event has come without content. A
    /// witness only names it. It is then judged, as in any page.
    pub async fn seek_redaction_of(&self, event: &Pdu) -> Result<(), MemberError> {
        if event.is_whole()
            || self.ending().is_some()
            || self.not_redacted(vec![event.clone()]).await?.is_empty()
        {
            return Ok(());
        }
        let ask = async |resident: ServerName| {
            let request = self.post(&resident, "redaction", &event.id());
            let named: Option<EventId> =
                request.max_response_bytes(MAX_ID_BYTES).send().await?.json().await?;
            if let Some(id) = named {
                Box::pin(self.scroll_back(Some(Frontier::from_iter([id])), 1)).await?;
            }
            Ok(())
        };
        let witnesses = Vec::from_iter(self.witnesses());
        self.ask_in_order(witnesses, TIMERS.feed.member_hedge, ask).await.map(drop)
    }

    /// Notes a page's redactions from before the join, which explain why their targets come without content.
    async fn obey_old_redactions(&self, page: &[Fetched]) -> Result<(), MemberError> {
        let (joined_ms, mut old) = (self.view.borrow().progress.joined_ms, Vec::new());
        for Fetched { event: JudgedEvent { pdu, .. }, reach, .. } in page {
            if let Some(reach) = reach.filter(|_| pdu.origin_server_ts() < joined_ms) {
                old.push((pdu.clone(), reach.min(self.cited_reach(pdu).await?)));
            }
        }
        if old.is_empty() {
            return Ok(());
        }
        self.write(move |member, database, _| {
            for (pdu, reach) in &old {
                // Those that touch the timeline have had their judgement.
                let mut is_old = true;
                for id in pdu.redacts().into_iter().chain([pdu.id()]) {
                    is_old &= position_of(member, database, &id)?.is_none();
                }
                if is_old {
                    redactions::obey(member, database, pdu, *reach)?;
                }
            }
            Ok(())
        })
        .await
    }

    /// Keeps the place at which a client goes on scrolling back, if that is too much for a token, and
    /// returns its name. Places that were given long ago make room for it.
    pub(crate) async fn keep_scrollback(&self, frontier: &Frontier) -> Result<Hash, MemberError> {
        let bytes = frontier.to_bytes();
        let (name, row) = (Hash::of(&[&bytes]), [&now_ms().to_be_bytes()[..], &bytes].concat());
        self.write(move |member, database, _| {
            make_room_for_scrollback(member, database)?;
            database.put(SCROLLBACKS, &member.tables.key(name.0), &row).map(|()| name)
        })
        .await
    }

    /// The place with that name, unless it has been forgotten.
    pub(crate) async fn kept_scrollback(
        &self,
        name: Hash,
    ) -> Result<Option<Frontier>, MemberError> {
        let key = self.tables.key(name.0);
        let row = self.read(move |_, database, _| database.get(SCROLLBACKS, &key)).await?;
        Ok(row.and_then(|row| Frontier::from_bytes(row.get(TIME_BYTES..)?)))
    }
}

fn make_room_for_scrollback(member: &Inner, database: &mut Database) -> io::Result<()> {
    let (tag, mut kept, mut bytes) = (member.tables.key([]), BTreeSet::new(), 0);
    database.each(SCROLLBACKS, |key, row| {
        if key.starts_with(&tag) {
            kept.insert((row.first_chunk::<TIME_BYTES>().copied(), key.to_vec(), row.len()));
        }
    })?;
    for (_, key, size) in kept.into_iter().rev() {
        bytes += size;
        if bytes > MOST_KEPT_BYTES {
            database.delete(SCROLLBACKS, &key)?;
        }
    }
    Ok(())
}
