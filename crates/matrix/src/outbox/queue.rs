//! A follower's queue in the room's file: its place in the log, and what it is owed from before that.

use std::collections::{BTreeSet, HashMap, HashSet};

use roomstate_event::json::Raw;
use roomstate_event::{EventId, Pdu, ServerName, server_of};
use roomstate_federation::now;
use roomstate_node::tables::{OWED_EVENTS, PASSED_BEFORE_A_WITHDRAWAL};
use roomstate_node::{JobError, LiveRoom};
use roomstate_protocol::Time;
use roomstate_protocol::delivery::{Change, Finding, Hold, Mention, Owed, Sent};
use roomstate_room::{Membership, Position};
use serde::{Deserialize, Serialize};

use crate::roster::{Follower, Share, roster, store_follower};

/// Its value for one that some follower had not shown by then.
const WAS_OWED: &[u8] = b"owed";
/// Positions that one job looks through. Only the events that are due are read.
const MAX_SCANNED: usize = 4096;

/// One room's lists. They are read from its file when they are first needed.
#[derive(Default)]
struct Lists {
    by_follower: HashMap<ServerName, Owed>,
    last_number: u64,
}

#[derive(Deserialize, Serialize)]
struct Row {
    /// Orders the rows.
    number: u64,
    is_given_up: bool,
}

/// What a follower has answered since the last look at its queue.
#[derive(Clone, Default)]
pub(super) struct News {
    pub sent: Vec<(EventId, Mention)>,
    pub findings: Vec<(EventId, Finding)>,
}

/// What there is to do for a follower.
pub(super) struct Work {
    pub to_send: Vec<(EventId, Raw)>,
    pub to_check: Vec<Sent>,
    pub is_check_urgent: bool,
    /// Whether those are only messages and joins, which have probably arrived.
    pub may_check_wait: bool,
    /// Whether one of our users is in the room. It is only looked up for a check.
    pub has_user: bool,
    pub hold: Option<Hold>,
    /// The oldest event that it keeps dropping, and how often that was sent.
    pub dropped: Option<(EventId, u32)>,
    pub repeat_at: Option<Time>,
    /// Whether another look would read more of the log.
    pub may_read_on: bool,
    /// Whether nothing is owed, and the whole log has been read.
    pub is_done: bool,
    pub share: Share,
}

/// The events that a follower has not shown.
pub struct Debt {
    /// The follower.
    pub server: ServerName,
    /// How many are still being sent.
    pub owed: usize,
    /// How many no longer are.
    pub given_up: usize,
    /// Whether they wait for this server to cross a gap.
    pub behind_gap: bool,
    /// Whether they wait for this server to have a user in the room.
    pub needs_user: bool,
}

/// Stores the news, and looks at what comes next.
pub(super) fn work_for(
    room: &mut LiveRoom,
    name: &ServerName,
    mut follower: Follower,
    news: &News,
) -> Result<Work, JobError> {
    with_lists(room, |lists, room| {
        lists.of(name).note_sent(&news.sent);
        lists.note_checked(room, name, &mut follower, &news.findings)?;
        if let Some(Hold::Gap(tips)) = lists.of(name).hold()
            && tips.iter().all(|id| room.has_state(id))
        {
            lists.of(name).note_hold(None);
        }
        let (mut to_send, mut withheld) = (Vec::new(), Vec::new());
        if lists.of(name).has_room_for_shelved() {
            let wanted = lists.of(name).wanted();
            lists.read_shelf(room, name, &mut follower, wanted)?;
        }
        let takes_shelved = follower.shelf.is_some() && lists.of(name).has_room_for_shelved();
        let wanted = if takes_shelved { 0 } else { lists.of(name).wanted() };
        let is_at_end = lists.read_log(room, name, &mut follower, wanted)?;
        let is_allowed = room.present().check_acl(name).is_ok();
        for id in lists.of(name).due(now().time) {
            match if is_allowed { room.present().event_for(name, &id)? } else { None } {
                Some(event) => to_send.push((id, Raw::from(&event))),
                None => withheld.push((id, Finding::Lacking)),
            }
        }
        // A merge or a new assumption may give the follower its right to read them back.
        let tried = Vec::from_iter(withheld.iter().map(|it| (it.0, Mention::Unnamed)));
        lists.of(name).note_sent(&tried);
        lists.note_checked(room, name, &mut follower, &withheld)?;
        let (owed, context) = (lists.of(name), room.context.clone());
        if !withheld.is_empty() {
            owed.note_hold(None);
        }
        let to_check = owed.unchecked().into_iter().map(|it| describe(room, it));
        let to_check = to_check.collect::<Result<Vec<_>, _>>()?;
        let is_usual = |it: &Sent| {
            !it.is_state
                || room.position(&it.id).and_then(|it| room.membership_at(it))
                    == Some(Membership::Join)
        };
        Ok(Work {
            to_send,
            may_check_wait: owed.is_all_well() && to_check.iter().all(is_usual),
            has_user: !to_check.is_empty() && room.present().is_in_room(&context.settings.name)?,
            to_check,
            is_check_urgent: owed.is_check_urgent(),
            hold: owed.hold().cloned(),
            dropped: owed.first_dropped().filter(|_| withheld.is_empty()),
            repeat_at: owed.next_repeat(),
            may_read_on: (takes_shelved || !is_at_end) && owed.wanted() > 0 || !withheld.is_empty(),
            is_done: is_at_end && follower.shelf.is_none() && owed.open().len() == 0,
            share: follower.share,
        })
    })
}

/// What an inquiry needs to know of an event. One that a withdrawal has left waiting has no position.
fn describe(room: &mut LiveRoom, (id, mention): (EventId, Mention)) -> Result<Sent, JobError> {
    let Some(position) = room.position(&id) else {
        let event = room.event(&id)?;
        return Ok(Sent {
            id,
            mention,
            origin_server_ts: event.as_ref().map_or(0, Pdu::origin_server_ts),
            position: room.end().index(),
            is_state: event.is_some_and(|it| it.state_key().is_some()),
            is_relayed: false,
        });
    };
    Ok(Sent {
        id,
        mention,
        origin_server_ts: room.timestamp_at(position),
        position: position.index(),
        is_state: room.key_at(position).is_some(),
        is_relayed: !is_own(room, position) && !roster(room)?.taken.contains_key(&position),
    })
}

fn is_own(room: &LiveRoom, position: Position) -> bool {
    server_of(room.sender_at(position)) == Some(&room.context.settings.name)
}

fn is_behind_gap(owed: &Owed) -> bool {
    matches!(owed.hold(), Some(Hold::Gap(_)))
}

/// Whether a follower is owed an event that another server has handed to us, and may not send itself.
pub(super) fn owes_taken(room: &mut LiveRoom, name: &ServerName) -> Result<bool, JobError> {
    with_lists(room, |lists, room| {
        let owed = Vec::from_iter(lists.of(name).open().filter_map(|id| room.position(&id)));
        let roster = roster(room)?;
        Ok(owed
            .iter()
            .any(|it| roster.taken.contains_key(it) || Some(*it) <= roster.last_forgotten))
    })
}

/// Notes something about a follower's list that is not stored.
pub(super) fn with_owed(
    room: &mut LiveRoom,
    name: &ServerName,
    note: impl FnOnce(&mut Owed),
) -> Result<(), JobError> {
    with_lists(room, |lists, _| {
        if let Some(owed) = lists.by_follower.get_mut(name) {
            note(owed);
        }
        Ok(())
    })
}

/// The event that one of these carries, if that is a carrier which a follower was sent lately.
pub(crate) fn carried_by(
    room: &mut LiveRoom,
    name: &ServerName,
    ids: &[EventId],
) -> Result<Option<EventId>, JobError> {
    with_lists(room, |lists, _| Ok(lists.by_follower.get(name).and_then(|it| it.carried_by(ids))))
}

/// Drops the list of a server that is no follower any more.
pub(super) fn forget(room: &mut LiveRoom, name: &ServerName) -> Result<(), JobError> {
    with_lists(room, |lists, room| {
        let owed = lists.by_follower.remove(name).unwrap_or_default();
        let mut ids = owed.open().chain(owed.given_up());
        Ok(ids.try_for_each(|id| room.log_mut().delete(OWED_EVENTS, &key_of(name, id)))?)
    })
}

/// The followers that have not shown some events.
pub fn undelivered(room: &mut LiveRoom) -> Result<Vec<Debt>, JobError> {
    with_lists(room, |lists, _| {
        let all = lists.by_follower.iter().map(|(name, it)| Debt {
            server: name.clone(),
            owed: it.open().len(),
            given_up: it.given_up().len(),
            behind_gap: is_behind_gap(it),
            needs_user: it.hold() == Some(&Hold::NoUser),
        });
        let mut all = Vec::from_iter(all.filter(|it| it.owed + it.given_up > 0));
        all.sort_unstable_by(|one, other| one.server.cmp(&other.server));
        Ok(all)
    })
}

/// The events that some follower has yet to be sent, or to show, but for those that were given up.
pub(crate) fn still_being_sent(room: &mut LiveRoom) -> Result<BTreeSet<EventId>, JobError> {
    let mut ids = BTreeSet::new();
    for (name, follower) in roster(room)?.followers.clone() {
        ids.extend(with_lists(room, |lists, _| Ok(Vec::from_iter(lists.of(&name).open())))?);
        ids.extend(unread(room, &name, follower)?.into_iter().map(|it| room.id_at(it)));
    }
    Ok(ids)
}

/// The same with those that were given up.
pub fn owed_to_followers(room: &mut LiveRoom) -> Result<BTreeSet<EventId>, JobError> {
    let mut ids = BTreeSet::new();
    for name in Vec::from_iter(roster(room)?.followers.keys().cloned()) {
        ids.extend(unshown(room, &name)?.into_iter().map(|it| room.id_at(it)));
    }
    Ok(ids)
}

/// For each follower whose events wait behind a gap, one of our users that has made such an event. That follower
/// takes the user for joined, even if it has left since.
pub(crate) fn senders_behind_gaps(room: &mut LiveRoom) -> Result<Vec<String>, JobError> {
    with_lists(room, |lists, room| {
        let own_sender = |owed: &Owed| {
            let own = owed.open().filter_map(|id| room.position(&id)).find(|it| is_own(room, *it));
            own.map(|it| room.sender_at(it).to_owned())
        };
        let waiting = lists.by_follower.values().filter(|it| is_behind_gap(it));
        Ok(Vec::from_iter(BTreeSet::from_iter(waiting.filter_map(own_sender))))
    })
}

/// The events that are on their first way to a follower, in order.
pub(super) fn on_their_way(
    room: &mut LiveRoom,
    name: &ServerName,
) -> Result<Vec<EventId>, JobError> {
    let Some(follower) = roster(room)?.followers.get(name).copied() else { return Ok(Vec::new()) };
    let mut ids = with_lists(room, |lists, _| Ok(Vec::from_iter(lists.of(name).undropped())))?;
    let unread = unread(room, name, Follower { shelf: None, ..follower })?;
    ids.extend(unread.into_iter().map(|it| room.id_at(it)));
    Ok(ids)
}

/// The events that are due to a follower, and that it has not shown.
pub(crate) fn unshown(
    room: &mut LiveRoom,
    name: &ServerName,
) -> Result<HashSet<Position>, JobError> {
    let Some(follower) = roster(room)?.followers.get(name).copied() else {
        return Ok(HashSet::new());
    };
    let mut positions = with_lists(room, |lists, room| {
        let owed = lists.of(name);
        let ids = owed.open().chain(owed.given_up());
        Ok(HashSet::<_>::from_iter(ids.filter_map(|id| room.position(&id))))
    })?;
    positions.extend(unread(room, name, follower)?);
    Ok(positions)
}

/// The state events among those, but for such as lie behind an event that it is known to have.
pub(crate) fn unconfirmed_entries(
    room: &mut LiveRoom,
    name: &ServerName,
) -> Result<Vec<Position>, JobError> {
    let Some(follower) = roster(room)?.followers.get(name).copied() else { return Ok(Vec::new()) };
    let unconfirmed = unshown(room, name)?;
    let Some(oldest) = unconfirmed.iter().copied().min() else { return Ok(Vec::new()) };
    let (mut pending, mut seen) = (Vec::from_iter(room.head_positions()), HashSet::new());
    while let Some(position) = pending.pop() {
        let is_there = !unconfirmed.contains(&position)
            && (server_of(room.sender_at(position)) == Some(name)
                || is_due(room, name, follower, position)?);
        if position >= oldest && !is_there && seen.insert(position) {
            pending.extend(room.prev_events_at(position));
        }
    }
    Ok(seen.intersection(&unconfirmed).copied().filter(|&it| room.key_at(it).is_some()).collect())
}

/// A follower with its place moved up to just before `limit`, but past no event that is due to it.
pub(crate) fn moved_towards(
    room: &mut LiveRoom,
    name: &ServerName,
    mut follower: Follower,
    limit: Position,
) -> Result<Follower, JobError> {
    let start = first_unread(room, follower);
    for position in start.until(limit.max(start)) {
        if is_to_be_sent(room, name, follower, position)? {
            break;
        }
        follower.after = room.id_at(position);
    }
    Ok(follower)
}

/// Makes each queue independent of the order of the events that a withdrawal is about to move.
pub fn prepare_for_withdrawal(room: &mut LiveRoom) -> Result<(), JobError> {
    let (Some(first), followers) = (room.first_assumed(), roster(room)?.followers.clone()) else {
        return Ok(());
    };
    with_lists(room, |lists, room| {
        let mut oldest_unread = room.end();
        for (name, mut follower) in followers.clone() {
            while shelved(room, follower).next_back() >= Some(first) {
                lists.read_shelf(room, &name, &mut follower, usize::MAX)?;
            }
            if follower.is_rewound || first_unread(room, follower) > first {
                while !lists.read_log(room, &name, &mut follower, usize::MAX)? {}
                let after = room.id_at(first.back(1));
                store_follower(room, &name, Follower { after, is_rewound: true, ..follower })?;
            } else {
                oldest_unread = first;
            }
        }
        let owed = lists.by_follower.values().flat_map(|it| it.open().chain(it.given_up()));
        let owed = HashSet::<_>::from_iter(owed);
        for position in first.until(room.end()).filter(|_| !followers.is_empty()) {
            let id = room.id_at(position);
            let is_owed = owed.contains(&id) || position >= oldest_unread;
            if !room.is_outlier_at(position) && room.verdict_at(position).is_ok() {
                let value = if is_owed { WAS_OWED } else { b"" };
                room.log_mut().put(PASSED_BEFORE_A_WITHDRAWAL, id.as_bytes(), value)?;
            }
        }
        Ok(())
    })
}

/// Whether some follower had not shown an event when a withdrawal took its state.
pub(crate) fn was_owed_at_withdrawal(room: &mut LiveRoom, id: &EventId) -> Result<bool, JobError> {
    Ok(room.log_mut().get(PASSED_BEFORE_A_WITHDRAWAL, id.as_bytes())?.as_deref() == Some(WAS_OWED))
}

fn with_lists<T>(
    room: &mut LiveRoom,
    work: impl FnOnce(&mut Lists, &mut LiveRoom) -> Result<T, JobError>,
) -> Result<T, JobError> {
    room.with_slot(|slot: &mut Option<Lists>, room| {
        let lists = slot.take().map_or_else(|| Lists::read(room), Ok)?;
        work(slot.insert(lists), room)
    })
}

impl Lists {
    fn read(room: &mut LiveRoom) -> Result<Self, JobError> {
        let (mut lists, mut rows) = (Self::default(), Vec::new());
        room.log_mut().each(OWED_EVENTS, |key, json| {
            if let (Some((name, id)), Ok(row)) =
                (key.split_last_chunk(), serde_json::from_slice::<Row>(json))
            {
                let name = ServerName::from(&*String::from_utf8_lossy(name));
                rows.push((row, name, EventId::from_bytes(*id)));
            }
        })?;
        rows.sort_unstable_by_key(|it| it.0.number);
        for (row, name, id) in rows {
            lists.of(&name).add(id, row.is_given_up);
            lists.last_number = row.number;
        }
        Ok(lists)
    }

    fn of(&mut self, name: &ServerName) -> &mut Owed {
        self.by_follower.entry(name.clone()).or_default()
    }

    fn store(
        &mut self,
        room: &mut LiveRoom,
        key: &[u8],
        is_given_up: bool,
    ) -> Result<(), JobError> {
        self.last_number += 1;
        let row = serde_json::to_vec(&Row { number: self.last_number, is_given_up });
        Ok(room.log_mut().put(OWED_EVENTS, key, &row.map_err(JobError::internal)?)?)
    }

    fn note_checked(
        &mut self,
        room: &mut LiveRoom,
        name: &ServerName,
        follower: &mut Follower,
        findings: &[(EventId, Finding)],
    ) -> Result<(), JobError> {
        if findings.is_empty() {
            return Ok(());
        }
        let is_own = |id| room.position(&id).is_none_or(|it| is_own(room, it));
        for change in self.of(name).note_checked(findings, is_own, now().time) {
            match change {
                Change::Removed(id) => room.log_mut().delete(OWED_EVENTS, &key_of(name, id))?,
                Change::Shelved(id) => {
                    let mut shelf = shelved(room, *follower);
                    let mut ends = [room.position(&id), shelf.next(), shelf.next_back()];
                    ends.sort_unstable();
                    let first = ends.into_iter().flatten().next();
                    follower.shelf =
                        first.zip(ends[2]).map(|it| [it.0, it.1].map(|it| room.id_at(it)));
                    store_follower(room, name, *follower)?;
                    room.log_mut().delete(OWED_EVENTS, &key_of(name, id))?;
                }
                Change::GivenUp(id) => {
                    tracing::warn!(
                        room = room.room_id().as_str(),
                        server = name.as_str(),
                        "giving up sending {id}, which that server does not store"
                    );
                    self.store(room, &key_of(name, id), true)?;
                }
            }
        }
        Ok(())
    }

    /// Moves a follower's place on, past so many events that are due to it at most. Says whether that is
    /// the log's end.
    fn read_log(
        &mut self,
        room: &mut LiveRoom,
        name: &ServerName,
        follower: &mut Follower,
        wanted: usize,
    ) -> Result<bool, JobError> {
        let start = first_unread(room, *follower);
        if start == room.end() || wanted == 0 {
            return Ok(start == room.end());
        }
        let mut added = 0;
        for position in start.until(room.end()).take(MAX_SCANNED) {
            follower.after = room.id_at(position);
            if is_to_be_sent(room, name, *follower, position)? {
                added += usize::from(self.add(room, name, position)?);
            }
            if added == wanted {
                break;
            }
        }
        match added {
            // It is not worth a write: a restart only looks through these events again.
            0 => drop(roster(room)?.followers.insert(name.clone(), *follower)),
            _ => store_follower(room, name, *follower)?,
        }
        Ok(first_unread(room, *follower) == room.end())
    }

    /// Puts so many events at most from a follower's shelf back onto its list.
    fn read_shelf(
        &mut self,
        room: &mut LiveRoom,
        name: &ServerName,
        follower: &mut Follower,
        mut wanted: usize,
    ) -> Result<(), JobError> {
        let Some([_, last]) = follower.shelf.filter(|_| wanted > 0) else { return Ok(()) };
        let mut shelf = shelved(room, *follower);
        for position in shelf.by_ref().take(MAX_SCANNED) {
            if may_be_shelved(room, name, *follower, position)? {
                wanted -= usize::from(self.add(room, name, position)?);
            }
            if wanted == 0 {
                break;
            }
        }
        follower.shelf = shelf.next().map(|it| [room.id_at(it), last]);
        store_follower(room, name, *follower)
    }

    /// Puts an event onto a follower's list, unless it is there.
    fn add(
        &mut self,
        room: &mut LiveRoom,
        name: &ServerName,
        position: Position,
    ) -> Result<bool, JobError> {
        let id = room.id_at(position);
        let is_new = room.log_mut().get(OWED_EVENTS, &key_of(name, id))?.is_none();
        if is_new {
            self.store(room, &key_of(name, id), false)?;
            self.of(name).add(id, false);
        }
        Ok(is_new)
    }
}

fn key_of(name: &ServerName, id: EventId) -> Vec<u8> {
    [name.as_bytes(), id.as_bytes()].concat()
}

/// Only damage takes the event at a follower's place. It then gets the newest events again.
fn first_unread(room: &LiveRoom, follower: Follower) -> Position {
    room.position(&follower.after).map_or(room.end().back(MAX_SCANNED), |at| at + 1)
}

/// The positions of a follower's shelf. If damage has taken one of its ends, it reaches to that end of the log.
fn shelved(
    room: &LiveRoom,
    follower: Follower,
) -> impl DoubleEndedIterator<Item = Position> + use<> {
    let [first, last] = follower.shelf.map_or([None; 2], |it| it.map(|id| room.position(&id)));
    let start = if follower.shelf.is_some() { Position::FIRST } else { room.end() };
    first.unwrap_or(start).until(last.map_or(room.end(), |it| it + 1))
}

/// Whether an event within a follower's shelf may be owed. Some that have arrived are sent again.
fn may_be_shelved(
    room: &mut LiveRoom,
    name: &ServerName,
    follower: Follower,
    position: Position,
) -> Result<bool, JobError> {
    let follower = Follower { is_rewound: false, ..follower };
    Ok(!is_own(room, position) && is_to_be_sent(room, name, follower, position)?)
}

/// Whether it is up to us to send this event to a follower that may read it.
fn is_due(
    room: &mut LiveRoom,
    name: &ServerName,
    follower: Follower,
    position: Position,
) -> Result<bool, JobError> {
    let origin = server_of(room.sender_at(position)).unwrap_or_default().to_owned();
    let (is_ours, roster) = (origin == room.context.settings.name, roster(room)?);
    let is_shared = is_ours
        || roster.taken.contains_key(&position) && origin != *name
        || follower.share == Share::Everything && !roster.followers.contains_key(origin.as_str());
    Ok(is_shared
        && room.verdict_at(position).is_ok()
        && !room.is_outlier_at(position)
        && !room.is_unverified_at(position)?)
}

/// Whether an event after a follower's place is to go onto its list.
fn is_to_be_sent(
    room: &mut LiveRoom,
    name: &ServerName,
    follower: Follower,
    position: Position,
) -> Result<bool, JobError> {
    let id = room.id_at(position);
    let may_be_taken = Some(position) <= roster(room)?.last_forgotten;
    let share = if may_be_taken { Share::Everything } else { follower.share };
    if !is_due(room, name, Follower { share, ..follower }, position)?
        || follower.is_rewound
            && room.log_mut().get(PASSED_BEFORE_A_WITHDRAWAL, id.as_bytes())?.is_some()
        || room.present().check_acl(name).is_err()
    {
        return Ok(false);
    }
    let states = [room.present().state()?, room.state_before(&id)?];
    Ok(states.into_iter().any(|state| room.has_joined_member(state, name))
        && room.present().may_read(name, &id)?)
}

/// All such events, and those on its shelf.
fn unread(
    room: &mut LiveRoom,
    name: &ServerName,
    follower: Follower,
) -> Result<Vec<Position>, JobError> {
    let mut positions = Vec::new();
    for position in shelved(room, follower) {
        positions.extend(may_be_shelved(room, name, follower, position)?.then_some(position));
    }
    for position in first_unread(room, follower).until(room.end()) {
        positions.extend(is_to_be_sent(room, name, follower, position)?.then_some(position));
    }
    Ok(positions)
}
