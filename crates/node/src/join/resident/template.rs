//! The templates that this server offers, and the witnesses' statements that it keeps for them.

use futures::StreamExt;
use roomstate_certificate::{At, Signed};
use roomstate_event::json::{self, Raw};
use roomstate_event::{Pdu, ServerName, base64};
use roomstate_federation::now;
use roomstate_protocol::Timers;
use roomstate_protocol::admission::Sender;
use roomstate_protocol::join::{SignedParents, TemplateQuery, TemplateResponse};
use roomstate_protocol::witness::present;
use tokio::time::{Instant, sleep_until};

use super::membership::{Change, require_user_of};
use crate::directory::Directory;
use crate::restricted;
use crate::rooms::{
    Published, freshness_of, idle, kept_statements, note_template, run_unless_stuck,
};
use crate::witness::{Inquiry, WitnessClient};
use crate::{Draft, JobError, Joiner, LiveRoom, Priority, RoomHandle};

/// About this much of the appointments comes with a template. A hostile notary can make many more.
const APPOINTMENT_BYTES: usize = 8 << 10;

/// A request for a template.
pub struct TemplateRequest {
    /// The server that asks, and its address.
    pub sender: Sender,
    /// Whether that server verifies the state, which decides how new the parents may be.
    pub joiner: Joiner,
    /// What a roomstate server adds to `make_join`.
    pub query: TemplateQuery,
    /// The member that has passed the request on, if it would vouch for the join.
    pub voucher: Option<ServerName>,
}

/// Builds the answer to `make_join`. The caller adds the names of other residents.
pub async fn offer_template(
    directory: &Directory,
    witnesses: &WitnessClient,
    room: &RoomHandle,
    TemplateRequest { sender, joiner, query, voucher }: TemplateRequest,
    user: &str,
) -> Result<TemplateResponse, JobError> {
    require_user_of(&sender.name, user)?;
    let _turn = room.template_turn()?;
    room.keys().expect_event_of(&sender.name);
    let (origin, draft) = (sender.name.clone(), Change::Join.draft(user));
    let read = |published: &Published| {
        // A job that holds them may take long.
        let kept = || published.kept_statements()?.try_lock();
        let signed = kept()?.for_template(&query, witnesses.own_name(), now(), &Timers::DEFAULT);
        let template = signed.is_none().then(|| published.template(joiner, user))??;
        if kept()?.note_named(&query.witnesses, now()) {
            room.spawn(keep_statements(room.unheld(), witnesses.clone()));
        }
        Some(((template, Vec::new()), (published.events_in_use, published.entries()?)))
    };
    let published = room.read_published(Some(&sender), read)?;
    let (handle, client) = (room.clone(), witnesses.clone());
    let make = move |room: &mut LiveRoom| {
        let made = match on_signed_parents(room, &query, &draft) {
            Some(made) => made,
            None => (room.present().template(joiner, draft)?, Vec::new()),
        };
        note_template(room, joiner);
        if kept_statements(room).lock().note_named(&query.witnesses, now()) {
            handle.spawn(keep_statements(handle.unheld(), client));
        }
        let size = size_at(room, &made.0)?;
        Ok((made, size))
    };
    let made = match published {
        Some(made) => Ok(made),
        None => run_unless_stuck(room, (sender, Priority::Join), make).await,
    };
    let ((template, statements), (events, entries)) = match made {
        Ok(made) => made,
        Err(refused) => {
            let draft = authorised(directory, voucher, room, user, refused).await?;
            let make = move |room: &mut LiveRoom| {
                room.present().check_acl(&origin)?;
                let template = room.present().draft(draft)?;
                let size = size_at(room, &template)?;
                Ok(((template, Vec::new()), size))
            };
            room.run(Priority::Join, make).await?
        }
    };
    let (is_roomstate, keyring) = (joiner != Joiner::Trusting, witnesses.keyring());
    let documents =
        statements.iter().filter_map(|it| keyring.notarised(&it.signature.server).pop());
    let mut key_documents = room.keys().documents(Some(&[]), 0, APPOINTMENT_BYTES);
    key_documents.retain(|_| is_roomstate);
    key_documents.extend(documents.map(|document| document.json().into()));
    Ok(TemplateResponse {
        room_version: room.version(),
        event: unhashed(&template)?,
        events: is_roomstate.then_some(events),
        entries: is_roomstate.then_some(entries),
        residents: Vec::new(),
        create: is_roomstate.then(|| room.create().to_json()),
        statements: statements.iter().map(|signed| base64::encode(signed.to_bytes())).collect(),
        key_documents,
    })
}

/// Whether any server could have a template.
pub async fn lets_strangers_join(room: &RoomHandle) -> bool {
    matches!(room.read_published(None, Published::entries), Ok(Some(_)))
        || room.run(Priority::Join, |room| room.present().is_public()).await.unwrap_or(false)
}

/// About how many events the room has, and how many entries the state before a template.
fn size_at(room: &mut LiveRoom, template: &Pdu) -> Result<(usize, u64), JobError> {
    let state = room.state_after(template.prev_events())?;
    Ok((room.present().events_in_use(), room.entries(state)))
}

/// A join that was `refused`, with an authoriser. Synapse takes one only from the server that it has
/// asked, so the users of a member that has passed its request on come first.
async fn authorised(
    directory: &Directory,
    voucher: Option<ServerName>,
    room: &RoomHandle,
    user: &str,
    refused: JobError,
) -> Result<Draft, JobError> {
    if let Some(member) = voucher.filter(|_| refused.is_forbidden()) {
        let (join, refused) = (Change::Join.draft(user), refused.clone());
        let choose =
            move |room: &mut LiveRoom| restricted::with_authoriser_of(room, &member, join, refused);
        if let Ok(draft) = room.run(Priority::Join, choose).await {
            return Ok(draft);
        }
    }
    restricted::authorise(directory, room, Change::Join.draft(user), refused).await
}

/// An event as a template has it.
pub fn unhashed(template: &Pdu) -> Result<Raw, JobError> {
    let event = json::without_members(&template.to_json(), &["hashes", "signatures"]);
    event.parse().map_err(JobError::internal)
}

/// A template on kept statements, if the newcomer needs one and they lack no restriction.
fn on_signed_parents(
    room: &mut LiveRoom,
    query: &TemplateQuery,
    draft: &Draft,
) -> Option<(Pdu, Vec<Signed>)> {
    let (context, now, timers) = (room.context.clone(), now(), &Timers::DEFAULT);
    let SignedParents { parents, statements } =
        kept_statements(room).lock().for_template(query, &context.settings.name, now, timers)?;
    let positions: Vec<_> = parents.iter().map(|id| room.position(id)).collect::<Option<_>>()?;
    let present_ms = present(context.witness_clock.at(now.time), timers);
    if freshness_of(room, &positions).ok()?.restrictions_until_ms < present_ms {
        return None;
    }
    room.present().check_acl(roomstate_event::server_of(&draft.sender)?).ok()?;
    Some((room.present().draft_on(parents, draft.clone()).ok()?, statements))
}

/// Asks the witnesses that newcomers name about our parents, for as long as any are named.
async fn keep_statements(room: RoomHandle, client: WitnessClient) {
    loop {
        let next_round = Instant::now() + Timers::DEFAULT.join.kept_statements_round;
        match ask_named_witnesses(&room, &client).await {
            Ok(false) => return,
            Ok(true) => {}
            Err(error) => {
                tracing::debug!(room = room.room_id().as_str(), %error, "no statements are kept")
            }
        }
        // One join must not keep a small room loaded here and at all its witnesses.
        idle(sleep_until(next_round)).await;
    }
}

/// Asks each named witness once. Returns whether any witness is still named.
async fn ask_named_witnesses(room: &RoomHandle, client: &WitnessClient) -> Result<bool, JobError> {
    let begin = |room: &mut LiveRoom| {
        room.require_serving()?;
        // Meanwhile our parents may be on the far side of a partition, which witnesses lack.
        if room.present().is_amid_backlog() {
            return Err(JobError::unavailable("a backlog is coming in"));
        }
        let ours = At::heads(room.present().parents()?);
        let ours = room.statement(&ours)?;
        let kept = kept_statements(room);
        let is_resident = |name: &str| {
            name != room.context.settings.name && room.present().require_full_access(name).is_ok()
        };
        let asked = kept.lock().begin_round(is_resident, now(), &Timers::DEFAULT);
        Ok((asked, ours))
    };
    let (asked, ours) = room.run_admitted(Priority::Live, begin).await?;
    if asked.is_empty() {
        return Ok(false);
    }
    let (at, timeout) = (ours.claim.at(), Timers::DEFAULT.join.kept_statements_timeout);
    let inquiry = Inquiry { room_id: room.room_id(), at: &at, via: client.own_name(), timeout };
    let replies: Vec<_> = client.ask_all(asked.clone(), inquiry).collect().await;
    let statements = replies.into_iter().filter_map(|(_, reply)| Some(reply.ok()?.signed));
    let statements = statements.filter(|signed| signed.statement == ours).collect();
    let round = SignedParents { parents: at.events().into(), statements };
    let end = move |room: &mut LiveRoom| {
        kept_statements(room).lock().end_round(asked, round, &Timers::DEFAULT);
        Ok(true)
    };
    room.run_admitted(Priority::Live, end).await
}
