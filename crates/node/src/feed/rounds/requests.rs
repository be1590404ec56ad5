//! `POST rounds`, by which other feeders follow this server's lead, or get another's rounds through it.

use std::convert::Infallible;

use axum::Json;
use axum::body::Body;
use axum::extract::{Path, State};
use axum::response::{IntoResponse, Response};
use futures::{StreamExt, stream};
use roomstate_certificate::marks::{MAX_BASES, MAX_LISTED};
use roomstate_event::{EventId, RoomId, ServerName};
use roomstate_federation::{MatrixError, Signed, now};
use roomstate_protocol::Time;
use roomstate_protocol::admission::Sender;
use roomstate_protocol::feed::tree::Input;
use roomstate_protocol::feed::tree::wire::{MAX_NAMES, Report, Request};

use super::children::Outlet;
use super::{TIMERS, Visit};
use crate::feed::Feeds;
use crate::feed::differences::sealed_positions;
use crate::feed::requests::{UNBUFFERED, require_at_most};
use crate::feed::subscribing::{others_in_room, require_heads};
use crate::rooms::require_not_stuck;
use crate::{JobError, LiveRoom, Priority};

/// How far back the search goes that tells a short move from a long one.
const SEARCHED_EVENTS: usize = 8 * MAX_LISTED;

/// A feeder's request for a stream.
pub(super) struct Application {
    pub lead: ServerName,
    pub avoided: Vec<ServerName>,
    pub report: Report,
    pub outlet: Outlet,
}

/// From when a room's lead takes the next wish for a long move.
#[derive(Default)]
struct NextLongMove(Time);

pub(in crate::feed) async fn rounds(
    State(feeds): State<Feeds>,
    Path(room_id): Path<RoomId>,
    request: Signed,
) -> Result<Response, MatrixError> {
    let (mut body, room, sender): (Request, _, _) =
        (request.json()?, feeds.room(&room_id)?, request.sender());
    require_limits(&body)?;
    let asker = sender.clone();
    let job = move |room: &mut LiveRoom| {
        room.present().require_gossip_access(&asker.name)?;
        if let Request::Follow { lead, report, .. } | Request::Report { lead, report } = &mut body
            && *lead == room.context.settings.name
        {
            room.require_serving()?;
            require_not_stuck(room)?;
            vet(room, &asker, report)?;
        }
        Ok(body)
    };
    let visit = |visit| {
        let sent = feeds.with_tree(&room, |it| it.visits.try_send(visit).is_ok());
        sent.then_some(())
            .ok_or_else(|| JobError::overloaded("too many requests for rounds are waiting"))
    };
    match room.run_as(sender.clone(), Priority::Live, job).await? {
        Request::Look => {
            Ok(Json(feeds.outlook(&room_id).and_then(|it| it.largest_lead)).into_response())
        }
        Request::Report { lead, report } => {
            visit(Visit::Input(Input::Reported { child: sender.name, lead, report }))?;
            Ok(Json(serde_json::json!({})).into_response())
        }
        Request::Follow { lead, avoided, report } => {
            let (outlet, mut frames) = Outlet::new(sender);
            visit(Visit::Application(Application { lead, avoided, report, outlet }))?;
            let frames = stream::poll_fn(move |context| frames.poll_recv(context));
            Ok((UNBUFFERED, Body::from_stream(frames.map(Ok::<_, Infallible>))).into_response())
        }
    }
}

fn require_limits(request: &Request) -> Result<(), JobError> {
    if let Request::Follow { avoided, .. } = request {
        require_at_most(avoided.len(), MAX_NAMES, "avoided leads")?;
    }
    let (Request::Follow { report, .. } | Request::Report { report, .. }) = request else {
        return Ok(());
    };
    require_at_most(report.witnesses.len(), MAX_NAMES, "witnesses")?;
    if report.witnesses.keys().any(|it| it.len() > 255) {
        return Err(JobError::invalid("a witness's name is too long"));
    }
    require_at_most(report.bases.len(), MAX_BASES, "bases")?;
    report.bases.iter().try_for_each(|it| {
        require_at_most(it.events.len(), 0, "events for one base")?;
        require_heads(&it.heads)
    })
}

/// Keeps the wishes that our lead can afford. Each witness works on every base of every round, so a costly one
/// would hold up all members. A child repeats a wish that is not met.
fn vet(room: &mut LiveRoom, child: &Sender, report: &mut Report) -> Result<(), JobError> {
    let in_room = others_in_room(room, report.witnesses.keys().cloned().collect());
    report
        .witnesses
        .retain(|name, _| in_room.contains(name) || *name == room.context.settings.name);
    if report.bases.is_empty() {
        return Ok(());
    }
    let present = room.present().parents()?;
    report.bases.retain(|base| {
        sealed_positions(room, &base.heads).is_some()
            && room.require_merged(&base.heads, child.clone()).is_ok()
            && (is_short(room, &base.heads, &present) || may_be_long(room))
    });
    Ok(())
}

fn is_short(room: &LiveRoom, base: &[EventId], heads: &[EventId]) -> bool {
    let is_few = |from, held| {
        room.events_between(from, held, MAX_LISTED, SEARCHED_EVENTS).len() < MAX_LISTED
    };
    is_few(heads, base) && is_few(base, heads)
}

/// After a heal, the members that change leads all make the same few long moves.
fn may_be_long(room: &mut LiveRoom) -> bool {
    let (now, NextLongMove(at)) = (now().time, room.slot().0);
    (*at <= now).then(|| *at = now + TIMERS.long_move).is_some()
}
