//! Pages of old events: for the gaps in the timeline, for scrolling back, and after a removal.

use std::collections::BTreeSet;
use std::io;

use roomstate_certificate::frame::{self, Age, Frame, SealedEvent};
use roomstate_certificate::{At, Hash, Link};
use roomstate_event::{EventId, Pdu, ServerName};
use roomstate_federation::{ClientError, now_ms};
use roomstate_protocol::feed::wire::{MAX_PAGE_STARTS, PageRequest};
use roomstate_store::Database;

use super::entries::position_of;
use super::progress::{Progress, SCROLLBACKS, ids_of};
use super::redactions::Reaches;
use super::residents::Miss;
use super::{Inner, Member, MemberError, TIMERS};

/// How much is kept for all clients that scroll back through a wide fork, at 64 bytes a branch.
const MOST_KEPT_BYTES: usize = 8 << 20;
const TIME_BYTES: usize = 8;
const MAX_ID_BYTES: usize = 1024;

/// Which old events are wanted, and under which state.
pub(super) struct Wanted<'a> {
    pub from: &'a [Link],
    pub held: &'a [EventId],
    pub limit: usize,
    pub at: &'a At,
    pub state_hash: Hash,
}

impl Progress {
    pub(super) fn parsed_state_hash(&self) -> Result<Hash, MemberError> {
        self.state_hash.parse().map_err(MemberError::unanswered)
    }
}

impl Member {
    /// Up to `limit` of the events `from` and their ancestors, the newest first, and where the next
    /// page begins. Without `from`, it begins at the heads, which a removed server has no longer.
    pub async fn scroll_back(
        &self,
        from: Option<Vec<Link>>,
        limit: usize,
    ) -> Result<(Vec<SealedEvent>, Vec<Link>), MemberError> {
        let Some(from) = from else { return self.page_back(None, limit).await };
        let (mut given, from): (BTreeSet<_>, BTreeSet<_>) = from.into_iter().partition(is_given);
        // A page begins at only so many links, and may pass ancestors of the others.
        let may_come_again = from.len() > MAX_PAGE_STARTS;
        let (mut events, mut next) =
            self.page_back(Some(from.into_iter().collect()), limit).await?;
        events.retain(|event| {
            let mark = Link { id: event.pdu.id(), seal: Hash::EMPTY };
            if may_come_again { given.insert(mark) } else { !given.remove(&mark) }
        });
        if !next.is_empty() {
            next.extend(given);
        }
        Ok((events, next))
    }

    async fn page_back(
        &self,
        from: Option<Vec<Link>>,
        limit: usize,
    ) -> Result<(Vec<SealedEvent>, Vec<Link>), MemberError> {
        let last_readable = self.view.borrow().progress.last_readable.clone();
        if let Some((from, (last, state_hash))) = from.clone().zip(last_readable) {
            let (at, state_hash) =
                (&At::heads(last.clone()), state_hash.parse().map_err(MemberError::unanswered)?);
            let mut page =
                self.page(Wanted { from: &from, held: &[], limit, at, state_hash }).await?;
            self.judge_last_page(&last, &mut page).await?;
            return Ok(going_back(from, page.events));
        }
        let progress = self.current_view().await?.progress;
        let from = from.unwrap_or_else(|| progress.heads.seals.clone());
        let (at, state_hash) = (&progress.at(), progress.parsed_state_hash()?);
        let wanted = Wanted { from: &from, held: &[], limit, at, state_hash };
        let mut page = self.page(wanted).await?;
        self.doubt_banned_senders(at, state_hash, &mut page).await?;
        self.hide_backdated(at, state_hash, &mut page).await?;
        // The history visibility may hide what it takes to judge one.
        let _ = Box::pin(self.obey_old_redactions(&progress, &page)).await;
        Ok(going_back(from, page.events))
    }

    /// Seeks the redaction from before the join that explains why an event has come without content. A
    /// witness only names it. It is then proven and judged, as in any page.
    pub async fn seek_redaction_of(&self, event: &Pdu) -> Result<(), MemberError> {
        if event.is_whole()
            || self.ending().is_some()
            || self.not_redacted(vec![event.clone()]).await?.is_empty()
        {
            return Ok(());
        }
        let ask = async |resident: ServerName| {
            let request = self.post(&resident, "redaction", &event.id());
            let named: Option<EventId> = match request.max_response_bytes(MAX_ID_BYTES).send().await
            {
                // It runs an earlier version.
                Err(ClientError::Refused(it)) if it.errcode == "M_UNRECOGNIZED" => None,
                response => response?.json().await?,
            };
            if let Some(id) = named {
                let anchor = self.ask_witnesses(&At::Event(id)).await?;
                Box::pin(self.page_back(Some(anchor.claim.links().into()), 1)).await?;
            }
            Ok(())
        };
        let witnesses = Vec::from_iter(self.witnesses());
        self.ask_in_order(witnesses, TIMERS.feed.member_hedge, ask).await.map(drop)
    }

    /// Notes a page's redactions from before the join, which explain why their targets come without content.
    async fn obey_old_redactions(
        &self,
        progress: &Progress,
        page: &Frame,
    ) -> Result<(), MemberError> {
        let mut old = page.clone();
        old.events.retain(|it| {
            it.pdu.redacts().is_some() && it.pdu.origin_server_ts() < progress.joined_ms
        });
        if old.events.is_empty() {
            return Ok(());
        }
        let reaches =
            self.reaches_in(&progress.at(), progress.parsed_state_hash()?, &old, Age::Old).await?;
        self.write(move |member, database, _| {
            for SealedEvent { pdu, .. } in &old.events {
                // Those that touch the timeline have had their judgement.
                let mut is_old = true;
                for id in pdu.redacts().into_iter().chain([pdu.id()]) {
                    is_old &= position_of(member, database, &id)?.is_none();
                }
                if let Some(&Some(reach)) = reaches.get(&pdu.id()).filter(|_| is_old) {
                    super::redactions::obey(member, database, pdu, reach)?;
                }
            }
            Ok(())
        })
        .await
    }

    /// Keeps the place at which a client goes on scrolling back, if that is too much for a token, and
    /// returns its name. Places that were given long ago make room for it.
    pub(crate) async fn keep_scrollback(&self, links: Vec<Link>) -> Result<Hash, MemberError> {
        let name = Hash::of(&Vec::from_iter(links.iter().map(|link| &link.seal.0[..])));
        let mut row = now_ms().to_be_bytes().to_vec();
        row.extend(links.iter().flat_map(|link| [*link.id.as_bytes(), link.seal.0]).flatten());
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
    ) -> Result<Option<Vec<Link>>, MemberError> {
        let key = self.tables.key(name.0);
        let row = self.read(move |_, database, _| database.get(SCROLLBACKS, &key)).await?;
        let link = |&[id, seal]: &[_; 2]| Link { id: EventId::from_bytes(id), seal: Hash(seal) };
        let links = row.as_deref().and_then(|row| row.get(TIME_BYTES..));
        Ok(links.map(|it| it.as_chunks::<32>().0.as_chunks().0.iter().map(link).collect()))
    }

    /// Decides what a page may do to the timeline, beyond what its frame has proven.
    pub(super) async fn judge_page(
        &self,
        &Wanted { at, state_hash, .. }: &Wanted<'_>,
        page: &mut Frame,
    ) -> Result<Reaches, MemberError> {
        let last_readable = self.view.borrow().progress.last_readable.clone();
        if let Some((last, _)) = last_readable {
            return self.judge_last_page(&last, page).await;
        }
        self.doubt_banned_senders(at, state_hash, page).await?;
        self.hide_backdated(at, state_hash, page).await?;
        self.reaches_in(at, state_hash, page, Age::Old).await
    }

    /// A checked page for which somebody is waiting.
    pub(super) async fn page(&self, wanted: Wanted<'_>) -> Result<Frame, MemberError> {
        let (_, (mut page, _)) = self.ask_residents(&[], |it| self.page_from(it, &wanted)).await?;
        // The resident may lack a redaction that we have, or ignore it.
        self.read(move |_, database, _| {
            for event in &mut page.events {
                super::redactions::erase_if_covered(database, event)?;
            }
            Ok(page)
        })
        .await
    }

    /// One resident's page, checked, and its size.
    pub(super) async fn page_from(
        &self,
        resident: ServerName,
        &Wanted { from, held, limit, at, state_hash }: &Wanted<'_>,
    ) -> Result<(Frame, usize), Miss> {
        let from = &from[..from.len().min(MAX_PAGE_STARTS)];
        let request =
            PageRequest { from: ids_of(from), held: held.into(), heads: at.events().into(), limit };
        let request = self.post(&resident, "page", &request).max_response_bytes(frame::MAX_BYTES);
        let bytes = request.send().await?.bytes().await?;
        self.services.context.metrics.feed_bytes.inc_by(bytes.len() as u64);
        let context = frame::Context { create: &self.create, state_hash, age: Age::Old };
        let page = frame::verify(&bytes, context, from)?;
        if page.events.is_empty() && held.is_empty() && !from.is_empty() {
            return Err("it has left out events that the heads lead to".into());
        }
        Ok((page, bytes.len()))
    }
}

/// Whether a link in a place for scrolling back only marks an event that the client has been given.
pub(crate) fn is_given(link: &Link) -> bool {
    link.seal == Hash::EMPTY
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

/// The events of a page that began at `from`, newest first, and where the next page begins.
fn going_back(from: Vec<Link>, mut events: Vec<SealedEvent>) -> (Vec<SealedEvent>, Vec<Link>) {
    let mut next = BTreeSet::from_iter(from);
    events.reverse();
    for event in &events {
        next.remove(&event.record.link());
        next.extend(event.record.prev.iter().copied());
    }
    (events, next.into_iter().collect())
}
