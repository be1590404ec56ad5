//! Joining, knocking and leaving through another server: `make_…`, and then `send_…`.

pub(crate) mod declines;
mod receipt;

use std::collections::{BTreeSet, VecDeque};

use roomstate_event::json::{self, Raw};
use roomstate_event::{EventId, Pdu, RoomId, ServerName};
use roomstate_federation::{ClientError, MatrixError, escape, now_ms};
use roomstate_node::author::{Elsewhere, Planner, Taker};
use roomstate_node::invite::{Stripped, stripped};
use roomstate_node::join::{LeftBehind, require_join_holds};
use roomstate_node::rooms::{membership_in, remaining_without_us};
use roomstate_node::{
    Draft, JobError, LiveRoom, Memberships, Priority, RoomHandle, Source, errors,
};
use roomstate_protocol::join::TemplateQuery;

use self::declines::close_and_owe;
pub(crate) use self::receipt::Receipt;
use super::Change;
use super::Matrix;
use super::answers::{all_failed, countersigned, referred};
use super::backfill::{Backfill, add_holders};
use super::invites::standing::inviters_ahead;

const MAX_RESIDENTS: usize = 16;

/// One of our users' changes, and the server in the room that is to take it.
pub(crate) struct Handshake<'a> {
    pub matrix: &'a Matrix,
    pub resident: &'a ServerName,
    pub room_id: &'a RoomId,
    pub user: &'a str,
    pub change: Change,
}

/// The change, signed on the resident's template.
pub(crate) struct Proposal {
    pub event: Pdu,
    /// Whether the resident runs roomstate, and so has certificates.
    pub by_roomstate: bool,
}

/// Some residents, and those that they refer to, which are tried in turn.
struct Residents<'a> {
    own_name: &'a str,
    untried: VecDeque<ServerName>,
    pub failures: Vec<(ServerName, ClientError)>,
}

impl<'a> Residents<'a> {
    pub fn new(matrix: &'a Matrix, names: &[ServerName]) -> Self {
        Self { own_name: matrix.name(), untried: names.to_vec().into(), failures: Vec::new() }
    }

    pub fn next_untried(&mut self) -> Option<ServerName> {
        self.untried.pop_front().filter(|_| self.failures.len() < MAX_RESIDENTS)
    }

    pub fn note_failure(&mut self, resident: ServerName, error: ClientError) {
        self.untried.extend(referred(&error));
        self.failures.push((resident, error));
        self.untried
            .retain(|name| name != self.own_name && self.failures.iter().all(|it| it.0 != *name));
    }
}

/// Has the first of some residents that will take a user's change. After a knock, it also
/// returns what that server says about the room.
///
/// Under a transaction only one resident is handed an event, since it may keep that whatever it answers.
pub async fn change_through(
    matrix: &Matrix,
    residents: &[ServerName],
    room_id: &RoomId,
    user: &str,
    change: Change,
    content: &str,
    planner: Option<&Planner>,
) -> Result<(Pdu, Vec<Stripped>), MatrixError> {
    matrix.author.require_own_user(user)?;
    let is_held = matrix.rooms.get(room_id).is_some();
    if change == Change::Join && !is_held && matrix.members.taking_part(room_id).is_none() {
        return Err(MatrixError::not_found("this server does not hold that room: use `join`"));
    }
    if let ([only], Change::Join, Some(room)) = (residents, change, matrix.rooms.get(room_id))
        && only == matrix.name()
    {
        let draft = Draft { content: content.into(), ..change.draft(user) };
        let event = match matrix.author.save_in_own_copy(&room, draft.clone()).await {
            Ok(event) => event,
            Err(refused) => {
                let draft = matrix.authorised_join(&room, draft, refused).await?;
                matrix.author.save_in_own_copy(&room, draft).await?
            }
        };
        super::invites::close_invites(matrix, room_id, user).await?;
        return Ok((event, Vec::new()));
    }
    let mut residents = Residents::new(matrix, residents);
    while let Some(resident) = residents.next_untried() {
        let handshake = Handshake { matrix, resident: &resident, room_id, user, change };
        let attempt = match (handshake.propose(content).await, planner) {
            (Ok(Proposal { event, by_roomstate }), Some(planner)) => {
                let event = planner.transaction().mark(&event);
                let event = event.and_then(|it| it.try_sign(matrix.signing_key()));
                let proposal = Proposal {
                    event: approved(matrix, event.map_err(JobError::from)?).await?,
                    by_roomstate,
                };
                return Ok((handshake.send_planned(planner, proposal, true).await?, Vec::new()));
            }
            (Ok(Proposal { event, by_roomstate }), None) => handshake
                .send(approved(matrix, event).await?)
                .await
                .map(|sent| (sent, by_roomstate)),
            (Err(error), _) => Err(error),
        };
        match attempt {
            Ok(((event, receipt), by_roomstate)) => {
                handshake.conclude(&event, by_roomstate).await?;
                return Ok((event, stripped(&receipt.knock_room_state)));
            }
            Err(error) => residents.note_failure(resident, error),
        }
    }
    let failures = residents.failures;
    let error = all_failed(&format!("the {}", change.as_str()), &failures);
    if change == Change::Leave {
        let (matrix, room_id, user, content) =
            (matrix.clone(), room_id.clone(), user.to_owned(), content.to_owned());
        errors::detached(async move {
            close_and_owe(&matrix, (&room_id, &user), &content, &failures).await
        })
        .await?;
    }
    Err(error)
}

/// The servers through which a user declines an invite or takes back a knock, unless this one can make
/// that leave itself.
pub async fn takers_of_leave(
    matrix: &Matrix,
    room_id: &RoomId,
    user: &str,
) -> Result<Vec<ServerName>, MatrixError> {
    let mut takers = matrix.inviters(room_id, user);
    let (is_invited, room) = (!takers.is_empty(), matrix.rooms.get(room_id));
    // Anybody can claim to invite. A member's leave must not be theirs to drop.
    if matrix.members.taking_part(room_id).is_some() {
        return Ok(Vec::new());
    } else if let Some(room) = room.as_ref().filter(|_| is_invited)
        && is_in(matrix, room_id).await?
    {
        return Ok(inviters_ahead(matrix, room, user).await?.takers);
    }
    match room {
        Some(room) => {
            let user = user.to_owned();
            let look = move |room: &mut LiveRoom| {
                let remaining = remaining_without_us(room)?;
                if remaining.is_empty() || is_invited {
                    return Ok(remaining);
                }
                let state = room.present().state()?;
                let membership = membership_in(room, state, &user)?;
                let is_pending = matches!(membership.as_deref(), Some("invite" | "knock"));
                Ok(if is_pending { remaining } else { Vec::new() })
            };
            takers.extend(room.run(Priority::Join, look).await?);
        }
        None => takers.extend(super::knocks::taker(matrix, room_id, user).await?),
    }
    // The inviter may have left since.
    takers.extend(matrix.creators_named_in_invites(room_id, user));
    let mut seen = BTreeSet::from([ServerName::from(matrix.name())]);
    takers.retain(|name| seen.insert(name.clone()));
    Ok(takers)
}

/// A server in the room knows its policy server, and must not have another take what that refuses.
async fn approved(matrix: &Matrix, event: Pdu) -> Result<Pdu, MatrixError> {
    let room_id = event.room_id().into();
    Ok(match (matrix.members.taking_part(&room_id), matrix.rooms.get(&room_id)) {
        (Some(member), _) => member.approved(event).await?,
        (None, Some(room)) if is_in(matrix, &room_id).await? => {
            roomstate_node::policy::with_signature(&room, event).await?
        }
        _ => event,
    })
}

/// Whether one of our users is joined to the room, which we hold or are a member of.
async fn is_in(matrix: &Matrix, room_id: &RoomId) -> Result<bool, MatrixError> {
    if matrix.members.taking_part(room_id).is_some() {
        return Ok(true);
    }
    let Some(room) = matrix.rooms.get(room_id) else { return Ok(false) };
    let own_name = matrix.name().to_owned();
    Ok(room.run(Priority::Live, move |room| room.present().is_in_room(&own_name)).await?)
}

/// Fetches what has happened in a room while we were not in it.
async fn come_back(matrix: Matrix, room: RoomHandle, resident: ServerName, join: EventId) {
    let mut backfill = Backfill::new(&matrix, &room, &resident);
    let _ = backfill.run(|| ()).await;
    if backfill.was_given_redacted && matches!(backfill.take_from_state(join).await, Ok(true)) {
        let _ = backfill.run(|| ()).await;
    }
    let _ = super::backfill::mend_state_before(&matrix, &room, &resident, join).await;
    matrix.sync.room(&room).ask_for_ancestors(&resident);
    let _ = super::followers::become_gateway(&matrix, &room, &resident, join).await;
    let _ = super::followers::add_all_servers(&matrix, &room).await;
}

impl Handshake<'_> {
    /// Asks for a template, and signs the change with this further content, such as a `reason`,
    /// which is a JSON object.
    pub async fn propose(&self, content: &str) -> Result<Proposal, ClientError> {
        let Self { matrix, resident, room_id, user, change } = *self;
        let (subject, query) = ((change.as_str(), room_id, user), TemplateQuery::default());
        if let Some(room) = matrix.rooms.get(room_id) {
            super::until_sent(matrix, &room, resident).await;
        }
        let left = LeftBehind::by(user, &matrix.rooms, room_id).await?;
        let response = left.ask_for_template(&matrix.client, resident, subject, &query).await?;
        let held = matrix.rooms.get(room_id).map(|room| room.version());
        let known = held.or_else(|| Some(matrix.members.taking_part(room_id)?.create().version()));
        if known.is_some_and(|version| version != response.room_version) {
            return Err(ClientError::BadResponse("its template is of another room version".into()));
        }
        let content = json::canonical(content.as_bytes());
        let content = content.map_err(|error| ClientError::BadRequest(error.to_string()))?;
        let content = json::with_member(&content, "membership", &json::quoted(change.as_str()));
        let template = response.template_for(resident, (room_id, user), &content);
        let event = template.and_then(|template| template.sign(now_ms(), matrix.signing_key()));
        let event = event.map_err(|failure| ClientError::BadResponse(failure.to_string()))?;
        Ok(Proposal { event, by_roomstate: response.events.is_some() })
    }

    /// Hands over the one event of a transaction. Unless it `is_new`, an earlier request may have.
    pub async fn send_planned(
        &self,
        planner: &Planner,
        Proposal { event, by_roomstate }: Proposal,
        is_new: bool,
    ) -> Result<Pdu, MatrixError> {
        let Self { matrix, resident, change, .. } = *self;
        let taker = Taker { name: resident.clone(), runs_roomstate: by_roomstate };
        planner.save_for(Elsewhere::Resident(taker), &event, is_new).await?;
        let failure = match self.send(event.clone()).await {
            Ok((event, _)) => return self.conclude(&event, by_roomstate).await.map(|()| event),
            Err(failure) => failure,
        };
        if change == Change::Leave {
            super::invites::close_answered(matrix, &event).await?;
        }
        let mut error = all_failed(&format!("the {}", change.as_str()), &[(resident, failure)]);
        error.message += ". That server may have the event, so only a new txn_id tries another";
        Err(error)
    }

    /// Brings our own view of the room up to a change that the resident has taken.
    async fn conclude(&self, event: &Pdu, by_roomstate: bool) -> Result<(), MatrixError> {
        let Self { matrix, resident, .. } = *self;
        roomstate_node::own_users::note(&matrix.rooms.context().records, event.sender()).await?;
        super::invites::close_answered(matrix, event).await?;
        super::knocks::note(matrix, event, resident).await?;
        self.take_in(event, by_roomstate).await
    }

    /// The part of that which concerns the room's events.
    async fn take_in(&self, event: &Pdu, by_roomstate: bool) -> Result<(), MatrixError> {
        let Self { matrix, resident, room_id, change, .. } = *self;
        match (matrix.members.taking_part(room_id), matrix.rooms.get(room_id)) {
            (Some(member), _) if change == Change::Join => member.until_in_force(event).await?,
            // The resident passes the event on to every server but ours.
            (None, Some(room)) if change == Change::Join || is_in(matrix, room_id).await? => {
                let saving =
                    matrix.intake.submit(Source::Operator, Priority::Live, vec![event.clone()]);
                saving.await?.into_iter().try_for_each(|outcome| outcome.map(drop))?;
                if change == Change::Join && by_roomstate {
                    matrix.sync.room(&room).add_contact(resident, None).await?;
                } else if change == Change::Join {
                    add_holders(&room, resident, Vec::new()).await?;
                    matrix.spawn(come_back(
                        matrix.clone(),
                        room.clone(),
                        resident.into(),
                        event.id(),
                    ));
                }
                if change == Change::Join {
                    require_join_holds(&room, event.clone()).await?;
                }
            }
            _ => {}
        }
        Ok(())
    }

    /// Hands the signed change over, and returns it with all the signatures that it needs.
    pub async fn send(&self, event: Pdu) -> Result<(Pdu, Receipt), ClientError> {
        let receipt = self.hand_over(&event).await?;
        if event.required_signers().count() == 1 {
            return Ok((event, receipt));
        }
        let signed = countersigned(self.matrix, self.resident, &event, receipt.event.as_ref());
        Ok((signed.await?, receipt))
    }

    async fn hand_over(&self, event: &Pdu) -> Result<Receipt, ClientError> {
        let (endpoint, query) = match self.change {
            Change::Join => ("v2/send_join", "?omit_members=true"),
            Change::Knock => ("v1/send_knock", ""),
            Change::Leave => ("v2/send_leave", ""),
        };
        let (room_id, id) = (escape(self.room_id), escape(&event.id().to_string()).to_string());
        let path = format!("/_matrix/federation/{endpoint}/{room_id}/{id}{query}");
        let request = self.matrix.client.put(self.resident, path).json(&Raw::from(event));
        Receipt::of(request, event).await
    }
}
