//! `POST marked`, by which a member gets a gap's next page or its pending events, with its witnesses' answers.
//!
//! After a heal all members ask for the same pages. They share each question, and each witness's answer to it.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use axum::extract::{Path, State};
use futures::future::Shared;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use parking_lot::Mutex;
use roomstate_certificate::marks::{Level, PageKey, Question, SignedAnswer, Span};
use roomstate_event::{EventId, RoomId, ServerName};
use roomstate_federation::{MatrixError, Signed, now, sleep_until};
use roomstate_protocol::admission::Sender;
use roomstate_protocol::feed::feeder::choose_answers;
use roomstate_protocol::feed::updates::{Base, MarkedRequest, Subject, Update};
use roomstate_protocol::feed::wire::MAX_WITNESSES;
use roomstate_protocol::{Time, Timers};
use tokio::sync::{OnceCell, oneshot};

use super::requests::{require_at_most, until_resolved};
use super::subscribing::{others_in_room, require_bases, require_heads};
use super::updates::{self, Check, Checked};
use super::{Feeds, listing, marks};
use crate::rooms::Access;
use crate::{JobError, LiveRoom, Priority, RoomHandle};

/// How many questions are kept, in all rooms together. A heal of 30,000 events has about a hundred.
const MOST_KEPT: usize = 256;
/// The most pending events that one request names.
const MAX_PENDING: usize = 8192;
const TIMERS: Timers = Timers::DEFAULT;

/// The questions that members have lately asked for, the newest last.
#[derive(Default)]
pub(super) struct Pages(Mutex<VecDeque<Arc<Page>>>);

struct Page {
    heads: Vec<EventId>,
    subject: Subject,
    /// Events that witnesses have missed in the page without them.
    missed: Vec<EventId>,
    kept_until: Time,
    checked: OnceCell<Checked>,
    answers: Mutex<BTreeMap<ServerName, Shared<oneshot::Receiver<Arc<SignedAnswer>>>>>,
}

/// One member's request.
struct Inquiry {
    feeds: Feeds,
    room: RoomHandle,
    sender: Sender,
    witnesses: Vec<ServerName>,
    threshold: usize,
}

pub(super) async fn marked(
    State(feeds): State<Feeds>,
    Path(room_id): Path<RoomId>,
    request: Signed,
) -> Result<Vec<u8>, MatrixError> {
    let MarkedRequest { heads, subject, witnesses, threshold } = request.json()?;
    require_at_most(witnesses.len(), MAX_WITNESSES, "witnesses")?;
    require_heads(&heads)?;
    let bases = match &subject {
        Subject::Page { base, .. } => vec![Base { heads: base.clone(), events: Vec::new() }],
        Subject::Pending(bases) => bases.clone(),
    };
    require_bases(&bases)?;
    require_at_most(bases.iter().map(|it| it.events.len()).sum(), MAX_PENDING, "events")?;
    let (room, sender) = (feeds.room(&room_id)?, request.sender());
    until_resolved(&room, heads.clone()).await?;

    let bases = bases.into_iter().map(|it| it.heads).collect();
    let named = Question {
        create: room.create().id(),
        heads: heads.clone(),
        bases,
        span: Span::ALL,
        events: Vec::new(),
    };
    let reader = sender.clone();
    let admit = move |room: &mut LiveRoom| {
        marks::require_access(room, &reader, &named)?;
        let access = room.present().access(&reader.name)?;
        // Any server in the world could otherwise have this one ask the room's residents.
        if access == Access::WorldReadable && room.present().removal_of(&reader.name)?.is_empty() {
            room.present().require_gossip_access(&reader.name)?;
        }
        Ok((others_in_room(room, witnesses), access))
    };
    let (witnesses, access) = room.run_as(sender.clone(), Priority::Feed, admit).await?;
    let is_page = matches!(subject, Subject::Page { .. });
    let inquiry = Inquiry { feeds, room, sender, witnesses, threshold };
    let is_shared = !matches!(access, Access::UpTo(_));
    let page_with =
        |missed| inquiry.feeds.pages.find(Page::new(&heads, &subject, missed), is_shared);
    let (mut checked, mut answers) = inquiry.answer(&page_with(Vec::new())).await?;
    let mut missed = Vec::from_iter(answers.iter().flat_map(|it| &it.missing).copied());
    if is_page && !missed.is_empty() {
        missed.sort_unstable();
        missed.dedup();
        (checked, answers) = inquiry.answer(&page_with(missed)).await?;
    }

    let reader = inquiry.sender.clone();
    let pack = move |room: &mut LiveRoom| {
        marks::require_access(room, &reader, &checked.question)?;
        room.require_redactions()?;
        updates::pack(room, &checked, &reader.name, is_page.then_some(1))
    };
    let shared = inquiry.room.run_as(inquiry.sender, Priority::Backlog, pack).await?;
    Ok(Update::encode(updates::fitting(&answers, shared.len()).into_iter(), &shared))
}

impl Page {
    fn new(heads: &[EventId], subject: &Subject, missed: Vec<EventId>) -> Self {
        // The marks of pending events are asked for again because they change.
        let lasts = match subject {
            Subject::Page { .. } => TIMERS.feed.feed_page,
            Subject::Pending(_) => TIMERS.feed.feed_busy_round,
        };
        let (checked, answers) = Default::default();
        Self {
            heads: heads.into(),
            subject: subject.clone(),
            missed,
            kept_until: now().time + lasts,
            checked,
            answers,
        }
    }
}

impl Pages {
    /// The kept page that is like this one, or else this one. Heads belong to one room.
    fn find(&self, page: Page, is_shared: bool) -> Arc<Page> {
        let (mut kept, now) = (self.0.lock(), now().time);
        kept.retain(|it| now < it.kept_until);
        let is_same = |it: &&Arc<Page>| {
            (&it.heads, &it.subject, &it.missed) == (&page.heads, &page.subject, &page.missed)
        };
        if let Some(found) = kept.iter().find(is_same).filter(|_| is_shared) {
            return found.clone();
        }
        let page = Arc::new(page);
        if is_shared {
            if kept.len() == MOST_KEPT {
                kept.pop_front();
            }
            kept.push_back(page.clone());
        }
        page
    }

    fn forget(&self, page: &Arc<Page>) {
        self.0.lock().retain(|it| !Arc::ptr_eq(it, page));
    }
}

impl Inquiry {
    /// The page's question, with `threshold` answers that agree with this server's own, or else all that come.
    async fn answer(
        &self,
        page: &Arc<Page>,
    ) -> Result<(Checked, Vec<Arc<SignedAnswer>>), JobError> {
        let checked = page.checked.get_or_try_init(|| self.check(page)).await?.clone();
        let mut unasked = self.witnesses.clone();
        unasked.sort_by_cached_key(|it| {
            (self.feeds.failed_witnesses.contains(it), !page.answers.lock().contains_key(it))
        });
        let (mut unasked, mut answers) = (unasked.into_iter(), Vec::new());
        let ask = |name| self.ask(page, &checked.question, name);
        let mut asking =
            FuturesUnordered::from_iter(unasked.by_ref().take(self.threshold).map(ask));
        let mut hedge_at = Some(now().time + TIMERS.feed.feed_hedge);
        // Answers that come later are there when the member asks again.
        let ends_at = now().time + TIMERS.feed.feed_hedge + TIMERS.feed.feed_trial;
        loop {
            if let Some(agreeing) = choose_answers(&checked.own, answers.iter(), self.threshold) {
                let strip = |it: Arc<SignedAnswer>| {
                    Arc::new(SignedAnswer { missing: Vec::new(), ..SignedAnswer::clone(&it) })
                };
                return Ok((checked, agreeing.into_iter().map(strip).collect()));
            }
            if asking.is_empty() {
                asking.extend(unasked.by_ref().map(ask));
            }
            tokio::select! {
                answer = asking.next() => match answer {
                    Some(answer) => answers.extend(answer),
                    None => break,
                },
                () = sleep_until(Some(ends_at)) => break,
                () = sleep_until(hedge_at) => {
                    hedge_at = None;
                    asking.extend(unasked.by_ref().map(ask));
                }
            }
        }
        // The witnesses may agree when they are asked anew. A member that names dead ones spoils nothing.
        if answers.len() >= self.threshold {
            self.feeds.pages.forget(page);
        }
        Ok((checked.clone(), answers))
    }

    async fn check(&self, page: &Page) -> Result<Checked, JobError> {
        let (reader, heads, subject, missed) =
            (self.sender.clone(), page.heads.clone(), page.subject.clone(), page.missed.clone());
        let job = move |room: &mut LiveRoom| {
            let question = match subject {
                Subject::Page { base, until } => {
                    let until = until.map(|(timestamp, id)| PageKey { timestamp, id });
                    listing::page(room, &reader, (base, heads), until, &missed)?
                }
                Subject::Pending(bases) => listing::pending(room, heads, bases)?,
            };
            marks::require_access(room, &reader, &question)?;
            Check::begin(room, Some(reader), question)
        };
        let check = self.room.run_as(self.sender.clone(), Priority::Backlog, job).await?;
        let checked = check.finish(&self.feeds, &self.room).await?;
        // A base whose state waits for its merge is known in a moment, so no such page is kept.
        match (&page.subject, &checked.own.answer.levels[..]) {
            (Subject::Page { .. }, [it]) if it.level == Level::Unknown => {
                Err(JobError::unavailable("this resident has not resolved that base"))
            }
            _ => Ok(checked),
        }
    }

    /// A question goes on when the member that has caused it gives up, since others may wait for it.
    fn ask(
        &self,
        page: &Page,
        question: &Arc<Question>,
        name: ServerName,
    ) -> impl Future<Output = Option<Arc<SignedAnswer>>> + use<> {
        let mut answers = page.answers.lock();
        answers.retain(|_, it| it.clone().now_or_never().is_none_or(|it| it.is_ok()));
        let answer = answers.entry(name.clone()).or_insert_with(|| {
            let asking =
                self.feeds.ask(&self.room, name, question.clone(), vec![self.sender.clone()]);
            let (sender, receiver) = oneshot::channel();
            self.room.spawn(async move { _ = asking.await.map(|it| sender.send(it)) });
            receiver.shared()
        });
        answer.clone().map(Result::ok)
    }
}
