//! What a server may not do while it knows that its present is old. These are rules 12 to 15 of
//! `docs/protocol/caught-up.md`.
//!
//! An event on old parents makes every other server merge, which can lift a ban that has come since.

use std::collections::BTreeSet;
use std::time::Duration;

use roomstate_event::{EventId, ServerName, server_of};
use roomstate_federation::now;
use roomstate_protocol::{Time, Timers};
use roomstate_room::assumed::Source;
use roomstate_room::{Position, SERVER_ACL};

use super::LiveRoom;
use super::claim::has_power;
use super::demotions::{self, demoting_servers};
use super::hearings::Lead;
use super::levels::Levels;
use super::live::door::{is_in_room, is_removed_behind_gap};
use super::live::untaken::MAX_NAMED;
use super::membership::membership_of;
use super::own_place::other_servers;
use super::stuck::{is_asking, is_stuck, is_unresolved};
use crate::{Draft, JobError};

const TIMERS: Timers = Timers::DEFAULT;
/// Of how many servers that the operator has not chosen a lead is kept.
const MAX_LEADS: usize = 64;
/// Beyond so many waiting events, any of them may be the one that matters.
const MAX_READ: usize = 4096;
/// For so long after a crossing, the next gap of the same source holds no send up. Any member can have a
/// Synapse build on one gap after another, and parents of that age are no older than a slow server's.
const JUST_CROSSED: Duration = Duration::from_secs(60);

/// Something that rests on the room's present.
#[derive(Clone, Copy, Debug)]
pub enum Act<'a> {
    /// Making an event for one of our users, or saying that none is needed.
    Send(&'a Draft),
    /// Saving any event that this server has signed, be it a dummy event or one that the operator forces.
    SaveOwn(&'a Draft),
    /// Acknowledging a member's new event, which no other server has until then.
    TakeFromMember(&'a Draft),
    /// Giving the parents for another server's event.
    OfferParents,
    /// Saying whether a user is joined, for a join of a restricted room.
    VouchFor(&'a str),
}

/// What another server has just shown of its present.
pub enum Sign {
    /// It builds on these events, and on no others.
    Extremities(Vec<EventId>),
    /// It has sent these.
    Pushed(Vec<EventId>),
    /// The room was stuck for these when this server last ran.
    StoredGap(Vec<EventId>),
    /// It takes none of our users to be in the room.
    Refusal {
        /// The newest of their joins when it was asked.
        last_join: EventId,
        /// Whether it has that join, and denies it to us. So it neither lags nor is still joining.
        has_join: bool,
    },
}

/// A reason to think that the present is old.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Doubt {
    RemovalWaits,
    ChosenIsAhead,
    /// The administrator's server that we follow has just built on a gap.
    CrossingIsDue,
    /// A server is ahead, and a demotion waits that its signer has the power for.
    DemotionWaits,
    /// All our users are refused by a server that is chosen, or that could have shut us out.
    Refused,
    Stuck,
    Withdrawn,
    /// A server that could have ended the user's membership has events that have not resolved.
    UserMayBeOut,
}

impl<'a> Act<'a> {
    fn draft(self) -> Option<&'a Draft> {
        match self {
            Self::Send(it) | Self::SaveOwn(it) | Self::TakeFromMember(it) => Some(it),
            Self::OfferParents | Self::VouchFor(_) => None,
        }
    }

    /// A server that nobody chose must be unable to silence us, so its word stops no send. Only a power does that
    /// the present state gives.
    fn stopped_by(self) -> &'static [Doubt] {
        use Doubt::*;
        match self {
            Self::OfferParents => &[DemotionWaits],
            Self::SaveOwn(_) | Self::TakeFromMember(_) => {
                &[ChosenIsAhead, DemotionWaits, CrossingIsDue]
            }
            Self::Send(_) => &[RemovalWaits, ChosenIsAhead, DemotionWaits, Refused, CrossingIsDue],
            Self::VouchFor(_) => &[
                RemovalWaits,
                ChosenIsAhead,
                DemotionWaits,
                Refused,
                Stuck,
                Withdrawn,
                UserMayBeOut,
            ],
        }
    }
}

/// Refuses an act, with a retry hint, while the room is known to have gone on in a way that bears on it.
pub fn require_current(room: &mut LiveRoom, act: Act) -> Result<(), JobError> {
    for &doubt in act.stopped_by() {
        if let Some(reason) = reason_for(room, doubt, act)? {
            return Err(JobError::unavailable(reason));
        }
    }
    Ok(())
}

/// The servers that have shut this one out behind a gap, by rule 13 or by a removal that waits. Our copy of the
/// room then takes no event, so its users' own joins and leaves go through them.
pub fn servers_that_removed_us(room: &mut LiveRoom) -> Result<Vec<ServerName>, JobError> {
    if room.require_serving().is_err() {
        return Ok(Vec::new());
    }
    match server_with(room, is_refusing)? {
        Some(server) => Ok(vec![server]),
        None if is_removed_behind_gap(room)? => other_servers(room),
        None => Ok(Vec::new()),
    }
}

/// Whether what a server has shown, or is about to, may yet resolve or stop a send.
pub(super) fn may_change(room: &mut LiveRoom) -> Result<bool, JobError> {
    let new = server_with(room, |room, it, lead| {
        Ok(is_new(lead) && (is_waited_for(room, it) || is_crossing_due(room, it, lead)))
    })?;
    Ok(is_asking(room) || new.is_some() || may_show_demotion(room)?)
}

/// Whether the next few seconds may bring a waiting demotion to light, or resolve one.
fn may_show_demotion(room: &mut LiveRoom) -> Result<bool, JobError> {
    if room.require_serving().is_err() {
        return Ok(false);
    }
    let demoting = demoting_servers(room)?;
    let may_show = |room: &mut LiveRoom, server: &ServerName, lead: &Lead| {
        let may_hide_one = demoting.contains(server) && !has_just_followed(room, server);
        Ok(is_new(lead) && (may_hide_one || !demotions::signers(room)?.is_empty()))
    };
    Ok(!demoting.is_empty()
        && (!room.context.hearings.has_asked_followers(room.room_id())
            || server_with(room, may_show)?.is_some()))
}

/// The newest waiting event that a server has shown, if the state before it is worth a search for demotions.
pub fn may_hide_demotion(
    room: &mut LiveRoom,
    server: &ServerName,
) -> Result<Option<EventId>, JobError> {
    let ids = leads(room).into_iter().filter(|it| it.0 == *server).flat_map(|it| it.1.ids);
    let newest = ids.rev().find(|id| room.is_waiting(id));
    let is_worth_it = newest.is_some()
        && room.require_serving().is_ok()
        && !is_chosen(room, server)
        && demotions::may_be_uncited(room)?
        && demoting_servers(room)?.contains(server);
    Ok(newest.filter(|_| is_worth_it))
}

/// Records what a server has shown.
pub fn note_sign(room: &mut LiveRoom, server: &ServerName, sign: Sign) -> Result<(), JobError> {
    let (time, all) = (now().time, leads(room));
    let earlier = all.iter().find(|it| it.0 == *server).map(|it| &it.1);
    let has_place = earlier.is_some()
        || room.choice_of(server).is_chosen()
        || is_chosen(room, server)
        || is_in_room(room, server)?
            && (all.len() < MAX_LEADS || demoting_servers(room)?.contains(server));
    let new = Lead {
        ids: Vec::new(),
        refused_join: None,
        has_refused_join: false,
        since: time,
        last_shown_at: time,
        is_dismissed: false,
        is_restored: false,
    };
    let mut lead = Lead { last_shown_at: time, ..earlier.cloned().unwrap_or(new) };
    let unresolved = |mut ids: Vec<EventId>| {
        ids.retain(|id| is_unresolved(room, id));
        ids
    };
    // The oldest are kept, since they tell whether the room gets any further.
    lead.ids.truncate(MAX_NAMED);
    match sign {
        Sign::Extremities(ids) => {
            let ids = unresolved(ids);
            lead.ids.retain(|id| !ids.is_empty() && !ids.contains(id));
            lead.ids.extend(ids);
            lead.refused_join = None;
        }
        Sign::Pushed(ids) => lead.ids.extend(unresolved(ids)),
        Sign::StoredGap(ids) => {
            lead.ids.extend(unresolved(ids));
            lead.is_restored = true;
        }
        Sign::Refusal { last_join, has_join } => {
            lead.has_refused_join = has_join;
            lead.is_dismissed &= lead.refused_join == Some(last_join);
            (lead.ids, lead.refused_join) = (Vec::new(), Some(last_join));
        }
    }
    // The gaps of chosen servers are stored when the room looks whether it is stuck.
    if is_gap(&lead)
        && !room.choice_of(server).is_chosen()
        && !is_chosen(room, server)
        && demoting_servers(room)?.contains(server)
    {
        let waiting = lead.ids.iter().copied().filter(|id| room.is_waiting(id));
        room.note_gap(server, waiting.take(MAX_NAMED).collect())?;
    }
    if has_place {
        room.context.hearings.with_leads(room.room_id(), |it| it.insert(server.clone(), lead));
    }
    leads(room);
    Ok(())
}

/// Takes up a gap that a server had shown before the start, since that may be down now.
pub(crate) fn restore_lead(room: &mut LiveRoom, server: &ServerName) -> Result<(), JobError> {
    if room.context.hearings.has_asked_followers(room.room_id()) {
        return Ok(());
    }
    let gap = room.untaken.gaps(&room.room).find(|it| it.0 == *server);
    match gap {
        Some((_, ids)) => note_sign(room, server, Sign::StoredGap(ids)),
        None if room.choice_of(server).is_chosen() || is_chosen(room, server) => Ok(()),
        // What was no lasting gap counts only for a while, as if it had just been sent.
        None => {
            let is_theirs = |id: &_| room.is_waiting_from(id, server) && is_unresolved(room, id);
            let ids = room.waiting().filter(is_theirs).take(MAX_NAMED).collect();
            note_sign(room, server, Sign::Pushed(ids))
        }
    }
}

/// The newest join of any of our joined users.
pub(crate) fn last_own_join(room: &mut LiveRoom) -> Result<Option<EventId>, JobError> {
    let (context, state) = (room.context.clone(), room.present().state()?);
    let joins = room.joins_of(state, &context.settings.name);
    Ok(joins.into_iter().max_by_key(|id| room.position(id)))
}

/// What gets the room beyond the gap on which a server has built.
fn cure_for_gap(room: &LiveRoom, server: &ServerName) -> String {
    match room.context.hearings.obstacle(room.room_id()) {
        Some(obstacle) => format!("The gap is not crossed, since {obstacle}"),
        None if room.follows(server) => {
            "It is followed across gaps, and the log says why if that fails".into()
        }
        None => "If that lasts, name a server to follow in `assume.from`".into(),
    }
}

fn reason_for(room: &mut LiveRoom, doubt: Doubt, act: Act) -> Result<Option<String>, JobError> {
    let lacks_events = || "this server cannot take the room's newest events".to_owned();
    Ok(match doubt {
        Doubt::RemovalWaits => is_removed_behind_gap(room)?.then(|| {
            "an event that removes this server from that room waits for its ancestors: \
             join again with `via`"
                .into()
        }),
        Doubt::ChosenIsAhead => {
            let counts = if matches!(act, Act::VouchFor(_)) { is_chosen } else { is_waited_for };
            let ahead = server_with(room, |room, it, lead| Ok(is_ahead(lead, now().time) && counts(room, it)))?;
            ahead.map(|server| {
                let cure = cure_for_gap(room, &server);
                format!(
                    "{server} has events in that room that cannot be resolved here, and a new event \
                     could undo them. {cure}. Run `roomstate accept-loss` if {server} is gone. \
                     A leave can go `via` it"
                )
            })
        }
        // No administrator can keep its own removal from being sent.
        Doubt::CrossingIsDue if act.draft().is_none_or(Draft::restricts) => None,
        Doubt::CrossingIsDue => {
            server_with(room, |room, it, lead| Ok(is_crossing_due(room, it, lead)))?
                .map(|server| format!("this server is about to follow {server} across a gap in that room"))
        }
        Doubt::DemotionWaits => waiting_demotion(room, act)?.map(|(server, signer)| {
            let cure = cure_for_gap(room, &server);
            format!(
                "{server} has events in that room that cannot be resolved here, in which {signer} takes \
                 a right away, so a new event could undo bans. {cure}. You can also remove or demote \
                 that user, or run `roomstate accept-loss`. A leave can go `via` {server}"
            )
        }),
        Doubt::Refused => server_with(room, is_refusing)?.map(|server| {
            format!(
                "{server} says that this server is not in that room: \
                 join again with `via`, or run `roomstate accept-loss`"
            )
        }),
        Doubt::Stuck => is_stuck(room)?.then(lacks_events),
        Doubt::Withdrawn => {
            let heads = room.present().withdrawn_heads();
            heads.iter().any(|id| !room.untaken.is_event_dismissed(id)).then(lacks_events)
        }
        Doubt::UserMayBeOut => match act {
            Act::VouchFor(user) => may_be_out(room, user)?.then(lacks_events),
            Act::Send(_) | Act::SaveOwn(_) | Act::TakeFromMember(_) | Act::OfferParents => None,
        },
    })
}

/// A server that is ahead, and the signer of a waiting demotion. None can keep its own removal from being sent.
fn waiting_demotion(
    room: &mut LiveRoom,
    act: Act,
) -> Result<Option<(ServerName, String)>, JobError> {
    let Some(server) = server_with(room, |_, _, lead| Ok(is_ahead(lead, now().time)))? else {
        return Ok(None);
    };
    let mut signers = demotions::signers(room)?;
    if let Some(draft) = act.draft() {
        for signer in &signers {
            if demotions::is_aimed_at(room, draft, signer)? {
                return Ok(None);
            }
        }
    }
    Ok(signers.pop_first().map(|signer| (server, signer)))
}

fn is_gap(lead: &Lead) -> bool {
    lead.is_restored || lead.last_shown_at.since(lead.since) >= TIMERS.sync.posted_patience
}

fn is_new(lead: &Lead) -> bool {
    now().since(lead.since) < TIMERS.sync.posted_patience
}

/// A server that went down before it could hand over some ancestors counts only for a while. One that
/// has gone on showing what does not resolve has a gap, which is still there when it comes back.
fn is_ahead(lead: &Lead, now: Time) -> bool {
    !lead.ids.is_empty()
        && (now.since(lead.last_shown_at) < TIMERS.sync.hearing
            || is_gap(lead) && !lead.is_dismissed)
}

fn is_refusing(room: &mut LiveRoom, server: &ServerName, lead: &Lead) -> Result<bool, JobError> {
    if lead.is_dismissed || lead.refused_join.is_none() || lead.refused_join != last_own_join(room)?
    {
        return Ok(false);
    }
    let users = staying_users(room, server)?;
    if users.is_empty() || !is_chosen(room, server) && !could_shut_us_out(room, &users)? {
        return Ok(false);
    }
    let (hearings, time) = (&room.context.hearings, now().time);
    let refusing = hearings.refusing(room.room_id());
    let heard = hearings.with(room.room_id(), |it| it.heard(time, &TIMERS));
    let takes_our_events = |(server, at): &(ServerName, Time)| {
        time.since(*at) < TIMERS.sync.hearing
            && !refusing.contains(server)
            && !room.context.is_replica(server)
    };
    Ok(lead.has_refused_join || !heard.iter().any(takes_our_events))
}

/// A server's joined users, but for those whose own leave waits. A server that has left refuses everybody.
fn staying_users(room: &mut LiveRoom, server: &ServerName) -> Result<Vec<String>, JobError> {
    let mut users = joined_users(room, server)?;
    let waiting = room.waiting().filter(|id| room.is_waiting_from(id, server));
    for id in Vec::from_iter(waiting.take(MAX_READ)) {
        let event = room.held(&id)?;
        if membership_of(&event).as_deref() == Some("leave")
            && event.state_key() == Some(event.sender())
        {
            users.retain(|it| it != event.sender());
        }
    }
    Ok(users)
}

fn joined_users(room: &mut LiveRoom, server: &ServerName) -> Result<Vec<String>, JobError> {
    let state = room.present().state()?;
    let joins = room.joins_of(state, server);
    Ok(joins.iter().filter_map(|id| Some(room.key_at(room.position(id)?)?.1.into())).collect())
}

/// Whether one of some users may set the ACL, or remove all of ours.
fn could_shut_us_out(room: &mut LiveRoom, theirs: &[String]) -> Result<bool, JobError> {
    let (create, context) = (room.event_at(Position::FIRST)?, room.context.clone());
    let levels = room.present().settings("m.room.power_levels")?;
    let levels = Levels { levels: levels.last(), create: &create };
    let ours = joined_users(room, &context.settings.name)?;
    Ok(theirs.iter().any(|user| {
        levels.lets_set(user, SERVER_ACL)
            || ours.iter().all(|it| levels.lets_kick(user, it) || levels.lets_ban(user, it))
    }))
}

/// A server in the room that is `such`, with its lead.
fn server_with(
    room: &mut LiveRoom,
    such: impl Fn(&mut LiveRoom, &ServerName, &Lead) -> Result<bool, JobError>,
) -> Result<Option<ServerName>, JobError> {
    for (server, lead) in leads(room) {
        if such(room, &server, &lead)?
            && (room.context.is_replica(&server) || is_in_room(room, &server)?)
        {
            return Ok(Some(server));
        }
    }
    Ok(None)
}

/// A source counts too, unless the operator has withdrawn its word. No single witness of several is
/// trusted, so witnesses count only if most of them are ahead.
fn is_chosen(room: &mut LiveRoom, server: &ServerName) -> bool {
    let (choice, witnesses) = (room.choice_of(server), &room.context.settings.witnesses.servers);
    let ahead = leads(room).iter().filter(|it| witnesses.contains(&it.0)).count();
    choice.is_replica
        || choice.is_contact
        || choice.is_witness && 2 * ahead > witnesses.len()
        || room.context.settings.assume.from.contains(server)
            && room.present().withdrawn_heads().is_empty()
}

fn is_waited_for(room: &mut LiveRoom, server: &ServerName) -> bool {
    is_chosen(room, server) && !has_just_followed(room, server)
}

/// The operator has not named that server, so it holds sends up only briefly, and not at all once dismissed.
fn is_crossing_due(room: &LiveRoom, server: &ServerName, lead: &Lead) -> bool {
    !lead.ids.is_empty()
        && now().since(lead.since) < TIMERS.matrix.crossing_wait
        && room.context.hearings.sources(room.room_id()).leader.as_ref() == Some(server)
        && !has_just_followed(room, server)
        && !lead.is_dismissed
        && !room.untaken.dismissed_senders.iter().any(|it| server_of(it) == Some(server))
}

/// A crossing from before this server's start does not count, since it has missed some of what came then.
fn has_just_followed(room: &LiveRoom, server: &ServerName) -> bool {
    let (now, Some((_, origin))) = (now(), room.assumptions().last()) else { return false };
    let age = Duration::from_millis(now.unix_ms.abs_diff(origin.made_at_ms));
    matches!(&origin.source, Source::Named(name) if name == server)
        && age < JUST_CROSSED.min(now.time.since(Time::ZERO))
}

fn may_be_out(room: &mut LiveRoom, user: &str) -> Result<bool, JobError> {
    let waiting = room.waiting().filter(|id| !room.untaken.is_event_dismissed(id));
    let waiting = Vec::from_iter(waiting.take(MAX_READ + 1));
    if waiting.len() > MAX_READ {
        return Ok(true);
    }
    let last_join = last_own_join(room)?;
    let counts =
        |it: &Lead| !it.is_dismissed && (!it.ids.is_empty() || it.refused_join == last_join);
    let ahead = leads(room).into_iter().filter(|it| counts(&it.1));
    let mut servers = BTreeSet::from_iter(ahead.map(|it| it.0));
    for id in waiting {
        let event = room.held(&id)?;
        let origin = ServerName::from(event.origin());
        // Its sender may have been promoted within the gap.
        if event.state_key() == Some(user) && is_in_room(room, &origin)? {
            return Ok(true);
        }
        servers.insert(origin);
    }
    for server in servers {
        if is_in_room(room, &server)?
            && (server_of(user) == Some(&server) || has_power(room, &server, false)?)
        {
            return Ok(true);
        }
    }
    Ok(false)
}

/// The leads that the room has not made up, which are the only ones kept.
fn leads(room: &LiveRoom) -> Vec<(ServerName, Lead)> {
    room.context.hearings.with_leads(room.room_id(), |leads| {
        leads.retain(|_, lead| {
            let before = lead.ids.len();
            lead.ids.retain(|id| is_unresolved(room, id));
            if lead.ids.len() < before {
                lead.since = lead.last_shown_at;
            }
            !lead.ids.is_empty() || lead.refused_join.is_some()
        });
        Vec::from_iter(leads.clone())
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_server_that_falls_silent_stays_ahead_only_with_a_gap_whose_loss_is_not_accepted() {
        let at = |seconds| Time::ZERO + Duration::from_secs(seconds);
        for (last_shown, now, is_dismissed, expected) in [
            (0, 1, false, true),
            (0, 31, false, false),
            (15, 1000, false, true),
            (15, 16, true, true),
            (15, 46, true, false),
        ] {
            let (ids, last_shown_at) = (vec![EventId::from_bytes([0; 32])], at(last_shown));
            let lead = Lead {
                ids,
                refused_join: None,
                has_refused_join: false,
                since: at(0),
                last_shown_at,
                is_dismissed,
                is_restored: false,
            };
            assert_eq!(is_ahead(&lead, at(now)), expected, "{last_shown} {now} {is_dismissed}");
        }
    }
}
