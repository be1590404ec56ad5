//! `/sync`: the users' stream in Matrix's form.

use std::collections::{BTreeMap, HashSet};
use std::time::Duration;

use roomstate_event::json::Raw;
use roomstate_event::{EventId, RoomId};
use roomstate_federation::MatrixError;
use roomstate_users::{EventFilter, Membership, RoomNews, ShownEvent, Span, SpanOptions, UserRoom};
use ruma::api::client::sync::sync_events::v3::{Filter, Request};
use serde::Serialize;
use serde_json::{Value, json};
use tokio::time::Instant;

use super::filters;
use crate::accounts::Session;
use crate::api::Api;
use crate::events::ClientEvent;
use crate::lost_names;
use crate::wire::{Answer, Call, reply_holding};

/// The type of the room account data that says how far a room can be relied on.
pub(super) const STATUS: &str = "org.roomstate.status";
pub(super) const MAX_LIMIT: usize = 1000;
const DEFAULT_LIMIT: usize = 10;
/// Proxies commonly give up after a minute.
const LONGEST_WAIT: Duration = Duration::from_secs(55);

#[derive(Serialize)]
struct Response<'a> {
    next_batch: String,
    rooms: Rooms<'a>,
}

#[derive(Default, Serialize)]
struct Rooms<'a> {
    join: BTreeMap<&'a RoomId, Room<'a>>,
    invite: BTreeMap<&'a RoomId, InvitedRoom>,
    leave: BTreeMap<&'a RoomId, Room<'a>>,
}

#[derive(Default, Serialize)]
struct Room<'a> {
    timeline: Timeline<'a>,
    #[serde(skip_serializing_if = "Option::is_none")]
    state: Option<Events<ClientEvent<'a>>>,
    #[serde(skip_serializing_if = "Option::is_none")]
    state_after: Option<Events<ClientEvent<'a>>>,
    #[serde(skip_serializing_if = "Option::is_none")]
    summary: Option<Value>,
    account_data: Events<Value>,
    #[serde(rename = "org.roomstate.partial_state", skip_serializing_if = "std::ops::Not::not")]
    is_partial_state: bool,
}

#[derive(Serialize)]
struct InvitedRoom {
    invite_state: Events<Raw>,
}

#[derive(Default, Serialize)]
struct Timeline<'a> {
    events: Vec<ClientEvent<'a>>,
    limited: bool,
    #[serde(skip_serializing_if = "Option::is_none")]
    prev_batch: Option<String>,
}

#[derive(Serialize)]
struct Events<T> {
    events: Vec<T>,
}

impl<T> Default for Events<T> {
    fn default() -> Self {
        Self { events: Vec::new() }
    }
}

/// How one request wants its rooms written.
struct Writer<'a> {
    api: &'a Api,
    session: &'a Session,
    state_filter: EventFilter,
    use_state_after: bool,
    next_batch: String,
}

pub(super) async fn sync(Call { api, .. }: Call, session: Session, request: Request) -> Answer {
    let filter = match request.filter {
        Some(Filter::FilterDefinition(filter)) => filter,
        Some(Filter::FilterId(id)) => filters::with_id(&id)
            .ok_or_else(|| MatrixError::invalid_param("there is no such filter"))?,
        _ => Default::default(),
    };
    let filter = filter.room;
    let options = SpanOptions {
        limit: filter
            .timeline
            .limit
            .map_or(DEFAULT_LIMIT, |it| u64::from(it).min(MAX_LIMIT as u64) as usize),
        filter: filters::of_events(&filter.timeline)?,
        lazy_members: !filter.state.lazy_load_options.is_disabled(),
        whole_state: request.full_state,
        keeps_old_state: true,
        max_bytes: Some(api.context.settings.client.sync_mib.saturating_mul(1 << 20)),
    };
    let since = request.since.as_deref().filter(|it| !it.is_empty()).map(str::parse).transpose()?;
    if since.is_none() || request.full_state {
        api.limits.reads.take(&session.user, 1)?;
    }
    let deadline = Instant::now() + request.timeout.unwrap_or_default().min(LONGEST_WAIT);
    let wanted = |room: &UserRoom| {
        let has_left = matches!(room.membership(), Membership::Leave | Membership::Ban);
        filters::allows_room(&filter.rooms, &filter.not_rooms, &room.room_id)
            && (!has_left || since.is_some() || filter.include_leave)
    };
    api.limits.fetched_states.check(&session.user)?;
    api.limits.renewed_syncs.check(&session.user)?;
    lost_names::renew_withheld(&api, &session.user).await;
    let mut news =
        api.users.news(&session.user, (since.clone(), deadline), &options, wanted).await?;
    let shown =
        || news.rooms.iter().filter(|it| it.span.is_some()).map(|it| it.room_id.clone()).collect();
    let undecided = lost_names::undecided_among(&api, &session.user, shown).await?;
    for room in news.rooms.iter_mut().filter(|it| undecided.contains(&it.room_id)) {
        room.span = Some(Span::missing().into());
    }
    for span in news.rooms.iter().flat_map(|it| &it.span).filter(|it| it.fetched_entries > 0) {
        api.limits.fetched_states.charge(&session.user, span.fetched_entries);
    }
    if since.is_some()
        && !request.full_state
        && news.rooms.iter().flat_map(|it| &it.span).any(|it| it.is_whole_state)
    {
        api.limits.renewed_syncs.charge(&session.user, 1);
    }
    api.accounts.require_lasts(&session)?;
    let state_filter = filters::of_events(&filter.state)?;
    let writer = Writer {
        api: &api,
        session: &session,
        state_filter,
        use_state_after: request.use_state_after,
        next_batch: news.next.to_string(),
    };
    let mut rooms = Rooms::default();
    for news @ RoomNews { room_id, .. } in &news.rooms {
        match news.membership {
            Membership::Join => drop(rooms.join.insert(room_id, writer.room(news))),
            // Clients are not told of knocks, but must learn that they are out.
            Membership::Knock if !news.has_left => {}
            Membership::Leave | Membership::Ban | Membership::Knock => {
                drop(rooms.leave.insert(room_id, writer.room(news)))
            }
            Membership::Invite => {
                let events = news.preview.iter().filter_map(|it| Raw::of(it).ok());
                let events = events.filter(|it| !crate::events::is_too_deep(it.get())).collect();
                rooms.invite.insert(room_id, InvitedRoom { invite_state: Events { events } });
            }
        }
    }
    let json = serde_json::to_vec(&Response { next_batch: news.next.to_string(), rooms });
    let json = json.map_err(MatrixError::internal)?;
    let share = api.limits.hold_unread(json.len())?;
    Ok(reply_holding(json, (news.turn, share)))
}

impl Writer<'_> {
    fn room<'a>(&'a self, news: &'a RoomNews) -> Room<'a> {
        let status = news.status.iter().map(|status| json!({"type": STATUS, "content": status}));
        let (mut room, mut state) =
            (Room { account_data: Events { events: status.collect() }, ..Room::default() }, vec![]);
        if let Some(span) = &news.span {
            let first = if self.use_state_after { 0 } else { first_after_losers(&span.timeline) };
            let timeline = &span.timeline[first..];
            let show = |it: &'a ShownEvent| {
                ClientEvent::new(it)
                    .with_transaction_id(self.api.transactions.id_of(&it.pdu, self.session))
            };
            room.timeline = Timeline {
                events: timeline.iter().map(show).collect(),
                limited: span.is_limited || first > 0,
                prev_batch: Some(span.token_before(first).to_string()),
            };
            (state, room.is_partial_state) = (self.state(span, timeline), span.is_partial_state);
            room.summary = (news.membership == Membership::Join).then(|| self.summary(span));
        }
        // Clients take their own membership from events.
        let is_own = |it: &ShownEvent| it.pdu.state_key() == Some(&self.session.user);
        if news.membership == Membership::Leave
            && news.span.as_ref().is_none_or(|it| !it.state.iter().chain(&it.timeline).any(is_own))
        {
            let leave =
                || ClientEvent::leaving(&news.room_id, &self.session.user, &self.next_batch);
            room.timeline.events.push(leave());
            state.extend(self.use_state_after.then(leave));
        }
        let place = if self.use_state_after { &mut room.state_after } else { &mut room.state };
        *place = Some(Events { events: state });
        room
    }

    /// Unless it has asked for the state after the timeline, a client takes the rest from that timeline.
    fn state<'a>(&self, span: &'a Span, timeline: &'a [ShownEvent]) -> Vec<ClientEvent<'a>> {
        let told = timeline.iter().filter(|it| it.is_in_force && !self.use_state_after);
        let told = HashSet::<EventId>::from_iter(told.map(|it| it.pdu.id()));
        let new = span
            .state
            .iter()
            .filter(|it| self.state_filter.allows(&it.pdu) && !told.contains(&it.pdu.id()));
        let removed = span.removed.iter().filter(|it| self.state_filter.allows(it));
        // The state before a timeline has the entries that this timeline replaces.
        let (mut keys, is_cut) = (HashSet::new(), span.is_whole_state || span.is_limited);
        let replaced = timeline
            .iter()
            .filter(|it| {
                is_cut
                    && !self.use_state_after
                    && keys.insert((it.pdu.event_type(), it.pdu.state_key()))
            })
            .filter_map(|it| it.replaced.as_ref().filter(|it| self.state_filter.allows(it)));
        let changed = new.map(ClientEvent::new).chain(removed.map(ClientEvent::removing));
        replaced.map(ClientEvent::bare).chain(changed).collect()
    }

    fn summary(&self, span: &Span) -> Value {
        let mut summary = match span.member_counts() {
            Some((joined, invited)) => {
                json!({"m.joined_member_count": joined, "m.invited_member_count": invited})
            }
            None => json!({}),
        };
        if let Some(heroes) = &span.heroes {
            summary["m.heroes"] =
                heroes.iter().filter(|it| **it != self.session.user).take(5).cloned().collect();
        }
        summary
    }
}

/// A client applies each state event of a timeline, and nothing can come after that. So the timeline
/// has to begin after the last event that would leave the client with an entry that a merge has overruled.
fn first_after_losers(timeline: &[ShownEvent]) -> usize {
    let mut later = HashSet::new();
    let is_loser = |ShownEvent { pdu, is_in_force, .. }: &ShownEvent| {
        let key = pdu.state_key().map(|key| (pdu.event_type().to_owned(), key.to_owned()));
        key.is_some_and(|key| later.insert(key)) && !is_in_force
    };
    timeline.iter().rposition(is_loser).map_or(0, |loser| loser + 1)
}
