//! The timeline that a homeserver or a bot follows, on members and residents alike.
//!
//! A client holds a token, and need not know which of the two its server is. A member's token
//! stays good when the member becomes a resident.

use std::collections::HashSet;
use std::fmt;
use std::str::FromStr;

use roomstate_certificate::{Hash, JudgedEvent};
use roomstate_event::{EventId, Pdu, base64};
use roomstate_protocol::sync::wire;
use roomstate_room::assumed::Source;
use roomstate_room::{Age, Position, Reach};

use crate::member::{Cursor, Ending, Frontier, Member};
use crate::policy::{Awaited, hide_unapproved, read_with_answers};
use crate::policy_server::Approval;
use crate::{JobError, LiveRoom, Priority, RoomHandle};

/// A resident judges an event as new if no more than this many have come since.
const RECENT: usize = 512;
/// A log's fingerprint covers its length and this many of its last events.
const FINGERPRINTED: usize = 256;
/// So far back a resident looks for events that the member before it may have given. A long partition fits.
const SEARCHED_FOR_BRANCHES: usize = 40_000;
/// A token for scrolling back names at most this many events, so that it fits in the 8 KiB that proxies take.
const MAX_NAMED: usize = 64;

/// Where a client is in a room.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Token {
    /// A position in a member's timeline.
    Member(Cursor),
    /// A place in a resident's log.
    After(LogCursor),
    /// Some events and their ancestors, going backwards.
    Below(Frontier),
    /// The same for more events than a token can name. The member keeps them under this hash.
    Kept(Hash),
    /// This event and all before it in a resident's log, with the log's fingerprint there.
    UpTo(EventId, u32),
}

/// How far a client has followed a resident's log.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct LogCursor {
    /// The last event that it has passed.
    last: EventId,
    /// The log's fingerprint there. A log that was refilled in another order has another.
    print: u32,
    /// How many of the events that got their content late it has been given.
    given: usize,
    /// The room's epoch at that time. The tokens of earlier versions have 0.
    epoch: u32,
}

/// Some events, and where to go on from.
pub struct Batch {
    /// The events.
    pub events: Vec<JudgedEvent>,
    /// Where the next batch begins, if there is one.
    pub next: Option<Token>,
    /// Whether events between the token that was given and these are missing.
    pub is_limited: bool,
    /// Whether a member was still fetching events for its timeline when these were read.
    pub has_gap: bool,
}

/// Where a room's events come from.
pub enum Timeline {
    /// A room in which this server is a member.
    Member(Member),
    /// A room that is held, with the membership that came before if there was one.
    Resident(RoomHandle, Option<Member>),
}

impl Timeline {
    /// Up to `limit` events after a token, oldest first. Without a token, the newest.
    pub async fn forward(&self, from: Option<Token>, limit: usize) -> Result<Batch, JobError> {
        match (self, from) {
            (_, Some(Token::Below(_) | Token::Kept(_) | Token::UpTo(..))) => Err(wrong_direction()),
            (Self::Member(member), from) => {
                let unknown = Cursor { epoch: 0, position: u64::MAX };
                let from =
                    from.map(|it| if let Token::Member(cursor) = it { cursor } else { unknown });
                let mut page = member.timeline(from, limit as u64).await?;
                let mut events = page.events;
                page.is_limited |= member.hide_unapproved(events.iter_mut().collect()).await?;
                let next = Some(Token::Member(page.next));
                Ok(Batch { events, next, is_limited: page.is_limited, has_gap: page.has_gap })
            }
            (Self::Resident(room, member), Some(Token::Member(cursor))) => {
                let member = member.as_ref().filter(|member| member.owns(cursor));
                let ending = member.and_then(Member::ending);
                read(room, move |room| handed_over(room, ending, cursor, limit)).await
            }
            (Self::Resident(room, _), from) => {
                let after = match from {
                    Some(Token::After(cursor)) => Some(cursor),
                    _ => None,
                };
                read(room, move |room| after_event(room, after, limit)).await
            }
        }
    }

    /// Up to `limit` events before a token, newest first. Without a token, from the present.
    pub async fn backward(&self, from: Option<Token>, limit: usize) -> Result<Batch, JobError> {
        let from = match (self, from) {
            (Self::Member(member) | Self::Resident(_, Some(member)), Some(Token::Kept(name))) => {
                Some(Token::Below(Self::frontier_of(member, Token::Kept(name)).await?))
            }
            (_, Some(Token::Member(_) | Token::After(..))) => return Err(wrong_direction()),
            (_, from) => from,
        };
        let (member, from) = match (self, from) {
            (Self::Resident(room, _), from) => {
                return read(room, move |room| scroll_back(room, from, limit)).await;
            }
            (Self::Member(member), Some(Token::Below(frontier))) => (member, Some(frontier)),
            (Self::Member(member), None) => (member, None),
            (Self::Member(_), Some(_)) => return Err(expired()),
        };
        let mut page = member.scroll_back(from, limit).await?;
        let is_limited =
            member.hide_unapproved(page.events.iter_mut().collect()).await? || page.is_limited;
        let next = match page.next.size() {
            0 => None,
            1..=MAX_NAMED => Some(Token::Below(page.next)),
            _ => Some(Token::Kept(member.keep_scrollback(&page.next).await?)),
        };
        Ok(Batch { events: page.events, next, is_limited, has_gap: false })
    }

    /// The events from which a member's token for scrolling back goes on.
    pub async fn frontier_of(member: &Member, token: Token) -> Result<Frontier, JobError> {
        match token {
            Token::Below(frontier) => Ok(frontier),
            Token::Kept(name) => member.kept_scrollback(name).await?.ok_or_else(expired),
            _ => Err(expired()),
        }
    }

    /// Those of the events that are redacted copies, although no obeyed redaction covers them.
    pub async fn lacking_content(&self, batch: &Batch) -> Result<HashSet<EventId>, JobError> {
        let blanks = batch.events.iter().map(|event| &event.pdu).filter(|pdu| !pdu.is_whole());
        let blanks = Vec::from_iter(blanks.cloned());
        match self {
            _ if blanks.is_empty() => Ok(HashSet::new()),
            Self::Member(member) => Ok(member.not_redacted(blanks).await?),
            Self::Resident(room, _) => {
                let sort = move |room: &mut LiveRoom| {
                    Ok(blanks.iter().filter(|it| !room.is_erased(it)).map(Pdu::id).collect())
                };
                room.run_admitted(Priority::Live, sort).await
            }
        }
    }

    /// Whose word each of the events rests on. It is empty for those that are not assumed.
    pub async fn sources(&self, events: Vec<EventId>) -> Result<Vec<Vec<Source>>, JobError> {
        match self {
            Self::Resident(room, _) if room.summary().has_assumptions => {
                let look = move |room: &mut LiveRoom| {
                    Ok(events.iter().map(|id| room.sources_of(&[*id])).collect())
                };
                room.run_admitted(Priority::Live, look).await
            }
            _ => Ok(vec![Vec::new(); events.len()]),
        }
    }

    /// Begins to watch for new events. Call it before reading a batch.
    pub fn watch(&self) -> Watch {
        match self {
            Self::Member(member) => Watch::Member(member.clone()),
            Self::Resident(room, _) => Watch::Resident(room.watch()),
        }
    }
}

/// A way to wait for news. It is made before a batch is read, so that nothing slips in between.
pub enum Watch {
    /// A member's feed.
    Member(Member),
    /// A held room's summary.
    Resident(tokio::sync::watch::Receiver<crate::Summary>),
}

impl Watch {
    /// Waits until there may be events after `token`.
    pub async fn until_beyond(self, token: &Token) {
        match (self, token) {
            (Self::Member(member), Token::Member(cursor)) => member.until_beyond(*cursor).await,
            (Self::Resident(mut summaries), Token::After(..)) => drop(summaries.changed().await),
            _ => {}
        }
    }
}

async fn read(
    room: &RoomHandle,
    job: impl FnOnce(&mut LiveRoom) -> Result<Batch, JobError> + Clone + Send + 'static,
) -> Result<Batch, JobError> {
    let job = |room: &mut LiveRoom| Ok((job(room)?, Awaited::take(room)));
    read_with_answers(move || room.run(Priority::Live, job.clone())).await
}

fn after_event(
    room: &mut LiveRoom,
    after: Option<LogCursor>,
    limit: usize,
) -> Result<Batch, JobError> {
    room.require_serving()?;
    let wanted = after.and_then(|it| room.position(&it.last)).map(|position| position + 1);
    let is_limited = after.is_some_and(|it| wanted.is_none_or(|end| !is_same_log(room, it, end)));
    if let Some(after) = after.filter(|_| !is_limited)
        && let Some(batch) = with_late_content(room, after, limit)?
    {
        return Ok(batch);
    }
    let start = wanted.unwrap_or(room.end().back(limit));
    let start = start.until(room.end()).find(|&it| !room.is_outlier_at(it)).unwrap_or(start);
    let end = room.end().min(start + limit);
    // A batch ends before a gap, so that the next one can say that events are missing.
    let gap =
        start.until(end).skip(1).find(|&it| room.is_outlier_at(it) || room.is_after_gap_at(it));
    let end = gap.filter(|_| after.is_some()).unwrap_or(end);
    let is_limited = is_limited || after.is_some() && start < end && room.is_after_gap_at(start);
    let mut events = judge_range(room, start, end)?;
    let mut approvals = hide_unapproved(room, &mut events)?;
    // A batch also ends before an event whose approval is awaited, so that those before it need not wait.
    let awaited = approvals.iter().position(|it| *it == Approval::Awaited);
    let end = match awaited.filter(|&index| index > 0 && after.is_some()) {
        Some(index) => {
            Awaited::take(room);
            approvals.truncate(index);
            room.position(&events.split_off(index)[0].pdu.id()).unwrap_or(end)
        }
        None => end,
    };
    let is_limited = is_limited || after.is_some() && room.present().has_unhidden(start, end)?;
    let (is_limited, last) = (is_limited || lack_answers(&approvals), room.id_at(end.back(1)));
    Ok(Batch { events, next: Some(token_after(room, last, end)?), is_limited, has_gap: false })
}

/// Judges stretches of a room's log, within one job.
#[derive(Default)]
pub struct Judge {
    /// The recent events from a position on. All of them are judged for the sake of any.
    recent: Option<(Position, Vec<JudgedEvent>)>,
}

impl Judge {
    /// The events from `start` up to `end`, each with whether a user is shown it. Outliers are left out.
    /// Also returns whether some are hidden only because the policy server has not answered.
    pub fn between(
        &mut self,
        room: &mut LiveRoom,
        start: Position,
        end: Position,
    ) -> Result<(Vec<JudgedEvent>, bool), JobError> {
        if room.end() - start > RECENT {
            return judge_old(room, start.until(end));
        }
        let (first, recent) = match self.recent.take() {
            Some((first, recent)) if first <= start => (first, recent),
            earlier => {
                // A reader that goes on backwards gets twice as much each time.
                let count = (room.end() - start) * if earlier.is_some() { 2 } else { 1 };
                let first = room.end().back(count.min(RECENT));
                (first, judge_range(room, first, room.end())?)
            }
        };
        let count =
            |from: Position, to| from.until(to).filter(|&it| !room.is_outlier_at(it)).count();
        let events =
            recent.iter().skip(count(first, start)).take(count(start, end)).cloned().collect();
        self.recent = Some((first, recent));
        with_policy(room, events)
    }
}

/// The same for old events at any positions.
pub fn judge_old(
    room: &mut LiveRoom,
    positions: impl IntoIterator<Item = Position>,
) -> Result<(Vec<JudgedEvent>, bool), JobError> {
    judge(room, positions, Age::Old).and_then(|events| with_policy(room, events))
}

fn with_policy(
    room: &mut LiveRoom,
    mut events: Vec<JudgedEvent>,
) -> Result<(Vec<JudgedEvent>, bool), JobError> {
    hide_unapproved(room, &mut events).map(|approvals| (events, lack_answers(&approvals)))
}

fn lack_answers(approvals: &[Approval]) -> bool {
    approvals.iter().any(|it| matches!(it, Approval::Awaited | Approval::Unknown))
}

fn judge_range(
    room: &mut LiveRoom,
    start: Position,
    end: Position,
) -> Result<Vec<JudgedEvent>, JobError> {
    // A user's last message is shown only because of the leave that follows it, so all events up to
    // the present are judged.
    let (age, judged_to) =
        if room.end() - start <= RECENT { (Age::New, room.end()) } else { (Age::Old, end) };
    let mut events = judge(room, start.until(judged_to), age)?;
    events.truncate(start.until(end).filter(|&it| !room.is_outlier_at(it)).count());
    Ok(events)
}

/// Whether the log is the one that a client has followed up to `end`.
fn is_same_log(room: &LiveRoom, cursor: LogCursor, end: Position) -> bool {
    cursor.print == fingerprint(room, end)
        && cursor.given <= room.made_whole(0).len()
        && (cursor.epoch == 0 || room.has_kept(cursor.epoch, end, cursor.given))
}

/// The token of a client that has all events before `end`, as they are now.
fn token_after(room: &mut LiveRoom, last: EventId, end: Position) -> Result<Token, JobError> {
    let (print, given) = (fingerprint(room, end), room.made_whole(0).len());
    Ok(Token::After(LogCursor { last, print, given, epoch: room.timeline_epoch()? }))
}

/// The events that a client has passed, and that have got their content since, if there are any.
fn with_late_content(
    room: &mut LiveRoom,
    LogCursor { last, print, given, .. }: LogCursor,
    limit: usize,
) -> Result<Option<Batch>, JobError> {
    let passed = room.position(&last);
    let late = room.made_whole(given).zip(given + 1..);
    let late = late.filter(|(event, _)| Some(*event) <= passed && !room.is_redacted_at(*event));
    let (positions, counts): (Vec<_>, Vec<_>) = late.take(limit).unzip();
    let Some(&given) = counts.last() else { return Ok(None) };
    let (events, is_limited) = judge_old(room, positions)?;
    let next = Token::After(LogCursor { last, print, given, epoch: room.timeline_epoch()? });
    Ok(Some(Batch { events, next: Some(next), is_limited, has_gap: false }))
}

/// The fingerprint of the log up to `end`.
pub fn fingerprint(room: &LiveRoom, end: Position) -> u32 {
    let last = end.back(FINGERPRINTED).until(end);
    wire::digest(end.index() as u32, last.map(|position| room.id_at(position)))
}

/// The events that a client of the former member has yet to get.
fn handed_over(
    room: &mut LiveRoom,
    ending: Option<Ending>,
    from: Cursor,
    limit: usize,
) -> Result<Batch, JobError> {
    let Some(Ending::Resident(handover)) = ending else {
        return Ok(Batch { is_limited: true, ..after_event(room, None, limit)? });
    };
    let start =
        from.position.saturating_sub(handover.first).min(handover.events.len() as u64) as usize;
    let position = |(index, id)| {
        let is_repeat = handover.repeats.binary_search(&index).is_ok();
        room.position(id).filter(|&it| !(is_repeat && room.is_redacted_at(it)))
    };
    let ids = handover.events.iter().enumerate().skip(start).take(limit);
    let ids = ids.filter(|(index, _)| handover.postponed.binary_search(index).is_err());
    let (holes, positions): (Vec<_>, Vec<_>) =
        ids.filter_map(position).partition(|it| *it == Position::FIRST);
    let is_last = start + limit >= handover.events.len();
    let next = match is_last {
        false => {
            Token::Member(Cursor { position: handover.first + (start + limit) as u64, ..from })
        }
        true => {
            let length = room.position(&handover.newest).map_or(0, |position| position.index() + 1);
            token_after(room, handover.newest, Position::new(length))?
        }
    };
    let (events, lacks_some) = judge_old(room, positions)?;
    let is_limited = lacks_some
        || !holes.is_empty()
        || from.position < handover.first
        || handover.is_limited && is_last;
    Ok(Batch { events, next: Some(next), is_limited, has_gap: false })
}

/// A resident goes back through its log, which has every branch, however many there are.
fn scroll_back(room: &mut LiveRoom, from: Option<Token>, limit: usize) -> Result<Batch, JobError> {
    room.require_serving()?;
    let after = |id: &EventId| room.position(id).map(|position| position + 1);
    let mut may_repeat = false;
    let wanted = match from {
        None => Some(room.end()),
        Some(Token::UpTo(id, print)) => after(&id).filter(|end| fingerprint(room, *end) == print),
        Some(Token::Below(frontier)) => {
            let ids = frontier.tips();
            let end = ids.iter().filter_map(after).max();
            may_repeat = end.is_some_and(|end| has_other_branch(room, &ids, end));
            end
        }
        Some(_) => return Err(expired()),
    };
    // A log that was refilled has another order, so the client begins again.
    let end = wanted.unwrap_or(room.end());
    let end =
        Position::FIRST.until(end).rfind(|&it| !room.is_outlier_at(it)).map_or(end, |it| it + 1);
    let start = end.back(limit);
    let (mut events, lacks_some) = judge_old(room, start.until(end))?;
    events.reverse();
    let next = (start > Position::FIRST)
        .then(|| Token::UpTo(room.id_at(start.back(1)), fingerprint(room, start)));
    Ok(Batch {
        events,
        next,
        is_limited: wanted.is_none() || may_repeat || lacks_some,
        has_gap: false,
    })
}

/// Whether the log's last events before `end` include some that do not precede the `tips`. A member, whose pages
/// have another order, may have given those already.
fn has_other_branch(room: &LiveRoom, tips: &[EventId], end: Position) -> bool {
    let start = end.back(SEARCHED_FOR_BRANCHES);
    let ancestors = room.events_between(tips, &[], SEARCHED_FOR_BRANCHES, SEARCHED_FOR_BRANCHES);
    let ancestors = HashSet::<_>::from_iter(ancestors);
    // The walk may end one short of the window.
    start.until(end).skip(1).any(|it| !ancestors.contains(&it) && !room.is_outlier_at(it))
}

fn judge(
    room: &mut LiveRoom,
    positions: impl IntoIterator<Item = Position>,
    age: Age,
) -> Result<Vec<JudgedEvent>, JobError> {
    let positions = Vec::from_iter(positions.into_iter().filter(|&it| !room.is_outlier_at(it)));
    let parents = room.present().parents()?;
    let (mut events, mut unmerged) =
        (room.judge_stretch(&parents, &positions, age)?, HashSet::new());
    for JudgedEvent { pdu, .. } in
        events.iter().filter(|it| age == Age::New && it.pdu.state_key().is_none())
    {
        unmerged.extend((!room.present().has_merged(&pdu.id())?).then(|| pdu.id()));
    }
    // The state of the parents may lack the sender's join, and it may lack a ban. The present has both.
    for event in events.iter_mut().filter(|it| unmerged.contains(&it.pdu.id())) {
        event.is_shown = event.is_accepted
            && match room.present().check(&event.pdu) {
                Err(JobError::Forbidden(_)) => room.present().precedes_closing(&event.pdu)?,
                outcome => outcome.map(|()| true)?,
            };
    }
    // A stretch shows neither the restrictions nor the ancestors of what is not in it.
    let accepted = events.iter().filter(|it| it.is_accepted).map(|it| &it.pdu);
    let forbidden = room.present().forbidden(accepted)?;
    for event in &mut events {
        event.is_shown = forbidden.get(&event.pdu.id()).copied().unwrap_or(event.is_shown);
    }
    show_ahead_of_the_merge(room, &mut events)?;
    for (event, position) in events.iter_mut().zip(positions) {
        event.is_shown &= !room.is_unverified_at(position)?;
    }
    Ok(events)
}

/// A timeline passes each event once, so it cannot wait until an unban is merged.
fn show_ahead_of_the_merge(
    room: &mut LiveRoom,
    events: &mut [JudgedEvent],
) -> Result<(), JobError> {
    let mut refused = Vec::new();
    for JudgedEvent { pdu, .. } in events.iter().filter(|it| it.is_accepted && !it.is_shown) {
        // A homeserver obeys each redaction that it is shown.
        let redaction = pdu.redacts().and(room.position(&pdu.id()));
        let is_ignored = redaction
            .map(|it| room.reach_at(it))
            .transpose()?
            .is_some_and(|it| it <= Some(Reach::Nobody));
        let (is_message, mut present) = (pdu.state_key().is_none() && !is_ignored, room.present());
        if is_message && !present.has_merged(&pdu.id())? && present.check(pdu).is_err() {
            refused.push(pdu);
        }
    }
    let allowed = room.present().allowed_once_merged(refused.into_iter())?;
    events.iter_mut().for_each(|event| event.is_shown |= allowed.contains(&event.pdu.id()));
    Ok(())
}

fn expired() -> JobError {
    JobError::invalid("that token has expired: begin again without one")
}

fn wrong_direction() -> JobError {
    JobError::invalid("`timeline` and `messages` each take only their own tokens")
}

impl fmt::Display for Token {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Member(Cursor { epoch, position }) => write!(f, "m{epoch}.{position}"),
            Self::After(LogCursor { last, print, given, epoch }) => {
                write!(f, "r{}.{print:x}.{given}.{epoch}", &last.to_string()[1..])
            }
            Self::UpTo(id, print) => write!(f, "u{}.{print:x}", &id.to_string()[1..]),
            Self::Kept(name) => write!(f, "k{name}"),
            Self::Below(frontier) => {
                let text = base64::encode(frontier.to_bytes());
                write!(f, "b{}", text.replace('+', "-").replace('/', "_"))
            }
        }
    }
}

impl FromStr for Token {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let parse = || match text.split_at_checked(1)? {
            ("m", rest) => {
                let (epoch, position) = rest.split_once('.')?;
                Some(Self::Member(Cursor {
                    epoch: epoch.parse().ok()?,
                    position: position.parse().ok()?,
                }))
            }
            ("r", rest) => {
                let (id, print) = rest.split_once('.')?;
                let (print, given) = print.split_once('.').unwrap_or((print, "0"));
                let (given, epoch) = given.split_once('.').unwrap_or((given, "0"));
                Some(Self::After(LogCursor {
                    last: format!("${id}").parse().ok()?,
                    print: u32::from_str_radix(print, 16).ok()?,
                    given: given.parse().ok()?,
                    epoch: epoch.parse().ok()?,
                }))
            }
            ("u", rest) => {
                let (id, print) = rest.split_once('.')?;
                Some(Self::UpTo(
                    format!("${id}").parse().ok()?,
                    u32::from_str_radix(print, 16).ok()?,
                ))
            }
            ("k", name) => name.parse().ok().map(Self::Kept),
            ("b", rest) => {
                let bytes = base64::decode(&rest.replace('-', "+").replace('_', "/"))?;
                Frontier::from_bytes(&bytes).map(Self::Below)
            }
            _ => None,
        };
        parse().ok_or("that is no token of this server's")
    }
}
