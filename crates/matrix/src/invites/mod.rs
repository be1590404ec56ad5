//! Invites between servers. The invited user's server signs the event too, and keeps a note of it,
//! since it may know nothing else of the room.
//!
//! | An invite is | when | until |
//! |---|---|---|
//! | shown | it has been signed | one of the rows below |
//! | hidden | our view of its room has something after it, or else its sender disowns it, or our witnesses have seen it end | that changes, as a resolution can undo a kick |
//! | forgotten | its user answers, its sender's server sends a removal that cites it, or its room is deleted | it is delivered again, unless that is a retry which nobody has asked for |

pub(super) mod notices;
pub(super) mod sending;
pub(super) mod standing;
pub(super) mod watching;

use std::collections::BTreeMap;

use axum::Json;
use axum::extract::{Path, State};
use axum::http::StatusCode;
use parking_lot::Mutex;
use roomstate_event::json::Raw;
use roomstate_event::{EventId, Pdu, RoomId, RoomVersion, ServerName, is_user_of, json, server_of};
use roomstate_federation::{HostPort, MatrixError, Signed, now_ms};
use roomstate_node::invite::{Invite, Key, Stripped, preview_for, preview_on_member, stripped};
use roomstate_node::rooms::{Context, acl_allows};
use roomstate_node::tables::{self, INVITES};
use roomstate_node::{Priority, copied, errors};
use roomstate_protocol::Timers;
use serde::{Deserialize, Serialize};
use tokio::time::timeout;

use self::standing::Standing;
use super::{Matrix, membership_of};

/// An invite that we have signed is never forgotten, so beyond these limits the next is refused.
const MAX_INVITES: usize = 8192;
const MAX_FROM_ONE_SERVER: usize = 256;
const MAX_FROM_ONE_ADDRESS: usize = 512;
/// Once this many are open, a server or an address may have only a few. So it takes a thousand
/// addresses to leave no room for anybody else.
const CROWDED: usize = 4096;
const MAX_FROM_ONE_WHEN_CROWDED: usize = 4;
pub(crate) const MAX_CONTENT_BYTES: usize = 4 << 10;

/// The body of `PUT /invite`.
#[derive(Serialize, Deserialize)]
struct InviteRequest {
    room_version: String,
    event: Raw,
    invite_room_state: Option<Vec<Raw>>,
    /// The sender's server repeats this request by itself, so a repeat is no new question to the user.
    #[serde(rename = "org.roomstate.retried", default, skip_serializing_if = "std::ops::Not::not")]
    is_retried: bool,
}

#[derive(Deserialize)]
struct Typed {
    r#type: String,
}

/// Its answer.
#[derive(Serialize, Deserialize)]
pub(super) struct Countersigned {
    event: Raw,
}

/// The open invites, and the notice of a change to them.
pub(crate) struct Invites(Mutex<BTreeMap<Key, Invite>>, pub tokio::sync::watch::Sender<()>);

impl Invites {
    pub fn load(context: &Context) -> Result<Self, MatrixError> {
        let stored: Vec<Invite> =
            context.losses.readable_rows(INVITES).map_err(errors::unavailable)?;
        Ok(Self(
            Mutex::new(stored.into_iter().map(|it| (it.key(), it)).collect()),
            Default::default(),
        ))
    }

    pub fn all(&self) -> Vec<Invite> {
        self.0.lock().values().cloned().collect()
    }

    /// The first so many that pass a test.
    pub fn wanted(&self, count: usize, test: impl Fn(&Invite) -> bool) -> Vec<Invite> {
        self.0.lock().values().filter(|it| test(it)).take(count).cloned().collect()
    }

    /// The servers that a user's invites to a room name as its creators. Nothing vouches for that.
    pub fn creators(&self, room_id: &RoomId, user: &str) -> Vec<ServerName> {
        self.of(room_id, user).iter().filter_map(Invite::creator).collect()
    }

    /// Takes up an invite, or the end of one, that a replica has handed back.
    pub fn restore(&self, row: &copied::Row) {
        let mut invites = self.0.lock();
        match json::from_slice::<Invite>(&row.value) {
            Ok(invite) => drop(invites.insert(invite.key(), invite)),
            Err(_) => invites.retain(|key, _| key.join("\n").as_bytes() != row.key),
        }
        self.1.send_replace(());
    }

    /// Adds an invite, unless its server or its address has had its share.
    fn add(&self, invite: Invite) -> Result<(), MatrixError> {
        let (mut invites, key) = (self.0.lock(), invite.key());
        let (most_by_name, most_by_address) = match invites.len() {
            ..CROWDED => (MAX_FROM_ONE_SERVER, MAX_FROM_ONE_ADDRESS),
            CROWDED..MAX_INVITES => (MAX_FROM_ONE_WHEN_CROWDED, MAX_FROM_ONE_WHEN_CROWDED),
            _ => (0, 0),
        };
        let by_name = invites.keys().filter(|other| other[2] == key[2]).count();
        let by_address =
            invites.values().filter(|it| it.address.is_some() && it.address == invite.address);
        if !invites.contains_key(&key)
            && (by_name >= most_by_name || by_address.count() >= most_by_address)
        {
            return Err(errors::overloaded("too many invites are unanswered"));
        }
        invites.insert(key, invite);
        Ok(())
    }

    /// The open invites of a user to a room.
    pub(crate) fn of(&self, room_id: &RoomId, user: &str) -> Vec<Invite> {
        let (invites, first) = (self.0.lock(), [room_id, user, ""].map(String::from));
        let invites = invites.range(first..).map(|(_, invite)| invite);
        invites.take_while(|it| it.room_id == *room_id && it.user_id == user).cloned().collect()
    }

    /// Removes an invite, unless a newer one has taken its place. Returns whether it did.
    fn remove(&self, invite: &Invite) -> bool {
        let (mut invites, key) = (self.0.lock(), invite.key());
        invites.get(&key).is_some_and(|it| it.event_id == invite.event_id)
            && invites.remove(&key).is_some()
    }

    /// The servers that have invited a user to a room.
    pub fn inviters(&self, room_id: &RoomId, user: &str) -> Vec<ServerName> {
        self.of(room_id, user).iter().map(|it| it.key()[2].as_str().into()).collect()
    }
}

pub(super) async fn receive(
    State(matrix): State<Matrix>,
    Path((room_id, id)): Path<(String, String)>,
    request: Signed,
) -> Result<Json<Countersigned>, MatrixError> {
    let id: EventId = id.parse().map_err(MatrixError::invalid_param)?;
    let InviteRequest { event, room_version, invite_room_state, is_retried } = request.json()?;
    let version = RoomVersion::ALL.into_iter().find(|it| it.as_str() == room_version.as_str());
    let version = version.ok_or_else(|| {
        let message = "this server has only room versions 6 to 12";
        MatrixError::new(StatusCode::BAD_REQUEST, "M_INCOMPATIBLE_ROOM_VERSION", message)
            .with("room_version", room_version.as_str())
    })?;
    let event = Pdu::parse(event.get().as_bytes(), version).map_err(MatrixError::bad_json)?;
    let user = event.state_key().filter(|it| is_user_of(matrix.name(), it));
    let is_invite = membership_of(&event).as_deref() == Some("invite") && event.is_whole();
    let Some(user) = user.filter(|_| is_invite && (event.room_id(), event.id()) == (&room_id, id))
    else {
        return Err(MatrixError::invalid_param("that is not this invite of one of our users"));
    };
    if event.origin() != request.origin || event.origin() == matrix.name() {
        return Err(MatrixError::forbidden("that is not a user of your server"));
    }
    if !is_well_formed(&event) {
        return Err(MatrixError::invalid_param(
            "an ID in that invite has not the form that its room version demands",
        ));
    }
    matrix.rooms.require_not_deleted(&room_id.as_str().into())?;
    let invite_room_state = invite_room_state.unwrap_or_default();
    // The spec wants whole events there, but Synapse still strips them.
    let is_create =
        |it: &Raw| json::from_str::<Typed>(it.get()).is_ok_and(|it| it.r#type == "m.room.create");
    if version.privileged_creators() && !invite_room_state.iter().any(is_create) {
        return Err(MatrixError::invalid_param("`invite_room_state` lacks the create event"));
    }
    if let Ok(room) = matrix.room(&room_id.as_str().into()) {
        let origin = request.origin.clone();
        room.run(Priority::Live, move |room| room.present().check_acl(&origin)).await?;
    }
    matrix.rooms.context().keys.own_sources().verify_seeking(&event, None).await?;
    if let Some(member) = matrix.members.taking_part(&room_id.as_str().into())
        && let Ok(Ok(Some(acl))) =
            timeout(Timers::DEFAULT.matrix.invite_check, member.entry("m.room.server_acl", ""))
                .await
        && !acl_allows(acl.content(), &request.origin)
    {
        return Err(MatrixError::forbidden("the room's ACL denies your server"));
    }
    let room_id = RoomId::from(room_id);
    if is_retried && has_declined(&matrix, (&room_id, user), &request.origin).await? {
        return Err(MatrixError::forbidden("that user has declined this invite"));
    }
    let earlier =
        matrix.invites.of(&room_id, user).into_iter().find(|it| is_retried && it.event_id == id);
    let signed = event.try_sign(matrix.signing_key()).map_err(MatrixError::bad_json)?;
    let invite = Invite {
        room_id,
        room_version: version,
        user_id: user.into(),
        sender: event.sender().into(),
        event_id: id,
        received_ts: earlier.map_or_else(now_ms, |it| it.received_ts),
        confirmed_ts: None,
        room_state: stripped(&invite_room_state),
        content: Some(event.content())
            .filter(|it| it.len() <= MAX_CONTENT_BYTES)
            .and_then(|it| it.parse().ok()),
        address: request.sender().address,
        is_disowned: false,
        is_in_room: false,
        is_retried,
    };
    keep_invite(&matrix, invite).await?;
    Ok(Json(Countersigned { event: Raw::from(&signed) }))
}

/// Whether a client can name an invite's room and users. Otherwise it could never decline it.
fn is_well_formed(invite: &Pdu) -> bool {
    let (room_id, users) =
        (invite.room_id(), [invite.sender(), invite.state_key().unwrap_or_default()]);
    let has_form = match invite.version().room_id_is_create_id() {
        true => room_id.replacen('!', "$", 1).parse::<EventId>().is_ok(),
        false => server_of(room_id).and_then(HostPort::parse).is_some(),
    };
    has_form
        && ruma::RoomId::parse(room_id).is_ok()
        && users.iter().all(|it| ruma::UserId::parse(it).is_ok())
        && !users.iter().chain([&room_id]).any(|it| it.contains(char::is_control))
}

/// How long ago a time of our own clock was.
pub(crate) fn age_of(ts: i64) -> std::time::Duration {
    std::time::Duration::from_millis(now_ms().abs_diff(ts))
}

/// Saves an invite here and on the replicas.
async fn keep_invite(matrix: &Matrix, invite: Invite) -> Result<(), MatrixError> {
    let key = invite.key();
    if matrix.invites.add(invite.clone()).is_err() {
        forget_ended(matrix, &invite).await?;
        matrix.invites.add(invite)?;
    }
    store(matrix, vec![key]).await?;
    Ok(matrix.replicas.save_records(None).await.map(drop)?)
}

/// Changes what is known of an invite, unless that has gone meanwhile.
async fn amend(
    matrix: &Matrix,
    invite: &Invite,
    change: impl FnOnce(&mut Invite),
) -> Result<(), MatrixError> {
    let has_changed = match matrix.invites.0.lock().get_mut(&invite.key()) {
        Some(kept) if kept.event_id == invite.event_id => {
            let before = kept.clone();
            change(kept);
            !kept.is_like(&before)
        }
        _ => false,
    };
    if has_changed { store(matrix, vec![invite.key()]).await } else { Ok(()) }
}

/// Brings some rows up to what is in memory. That is read within the transaction, so the last change is written last.
async fn store(matrix: &Matrix, keys: Vec<Key>) -> Result<(), MatrixError> {
    let invites = matrix.invites.clone();
    let write = matrix.rooms.context().records.run(move |records| {
        for key in keys {
            let json = invites.0.lock().get(&key).map(serde_json::to_vec).transpose()?;
            match json {
                Some(json) => copied::put(records, INVITES, key.join("\n").as_bytes(), &json)?,
                None => copied::delete(records, INVITES, key.join("\n").as_bytes())?,
            }
        }
        records.commit().map(|()| invites.1.send_replace(()))
    });
    write.await?;
    // The row before may have quoted words that are redacted now, or will be.
    matrix.replicas.scrub_records_soon();
    Ok(())
}

/// Forgets the invites to a room, and the notices of their ends.
pub(super) async fn forget_room(matrix: &Matrix, room_id: &RoomId) -> Result<(), MatrixError> {
    let gone = Vec::from_iter(
        matrix.invites.0.lock().extract_if(.., |_, it| it.room_id == *room_id).map(|it| it.0),
    );
    if !gone.is_empty() {
        store(matrix, gone).await?;
    }
    Ok(notices::forget_room(matrix, room_id).await?)
}

/// Says that a user has answered all invites to a room.
pub(crate) async fn close_invites(
    matrix: &Matrix,
    room_id: &RoomId,
    user: &str,
) -> Result<(), MatrixError> {
    forget(matrix, matrix.invites.of(room_id, user)).await
}

/// The same for certain [deliveries](Invite::delivery).
pub(crate) async fn close_deliveries(
    matrix: &Matrix,
    (room_id, user): (&RoomId, &str),
    deliveries: &[(EventId, i64)],
) -> Result<(), MatrixError> {
    let mut invites = matrix.invites.of(room_id, user);
    invites.retain(|it| deliveries.contains(&it.delivery()));
    forget(matrix, invites).await
}

/// Forgets the invites that a user's own membership answers. A retry brings an old event, which
/// answers none that has come since. Both times are from our own clock.
pub(crate) async fn close_answered(matrix: &Matrix, answer: &Pdu) -> Result<(), MatrixError> {
    let mut invites = matrix.invites.of(&answer.room_id().into(), answer.sender());
    invites.retain(|it| it.is_before(answer));
    if membership_of(answer).as_deref() == Some("join") {
        drop_owed_declines(matrix, answer).await?;
    }
    forget(matrix, invites).await
}

/// Whether a user has declined the invite that a server goes on retrying.
async fn has_declined(
    matrix: &Matrix,
    (room_id, user): (&RoomId, &str),
    inviter: &ServerName,
) -> Result<bool, MatrixError> {
    #[derive(Deserialize)]
    struct Declined {
        room_id: RoomId,
        user_id: String,
        #[serde(default)]
        retrying: Vec<ServerName>,
    }
    let declines = notices::rows::<Declined>(matrix, tables::OWED_DECLINES).await?;
    Ok(declines
        .iter()
        .any(|it| it.room_id == *room_id && it.user_id == user && it.retrying.contains(inviter)))
}

/// A request to join may be answered by the very join that an owed decline is about to end.
async fn drop_owed_declines(matrix: &Matrix, join: &Pdu) -> Result<(), roomstate_node::JobError> {
    let subject = (join.room_id().to_owned(), join.sender().to_owned());
    let dropping = matrix.rooms.context().records.run(move |records| {
        let mut keys = Vec::new();
        records.each(tables::OWED_DECLINES, |key, _| {
            if serde_json::from_slice(key)
                .is_ok_and(|(room_id, user, _): (_, _, i64)| subject == (room_id, user))
            {
                keys.push(key.to_vec());
            }
        })?;
        keys.iter().try_for_each(|key| copied::delete(records, tables::OWED_DECLINES, key))
    });
    dropping.await
}

/// The invites that have not ended. The others are kept, since a resolution may undo a kick or a ban.
pub(super) async fn still_open(matrix: &Matrix) -> Vec<Invite> {
    let mut invites = standing::of_each(matrix, matrix.invites.all()).await;
    // Junk that its senders disown could otherwise fill the table unseen.
    let may_ask = invites.len() < CROWDED;
    invites.retain(|(_, standing)| *standing != Standing::Ended);
    let unsure = invites.iter().filter(|(_, standing)| may_ask && *standing != Standing::InForce);
    let unsure = unsure.map(|(invite, _)| invite.clone()).collect();
    let asked_ts = now_ms();
    let answers = standing::ask_others(matrix, unsure).await;
    let have_ended =
        BTreeMap::from_iter(answers.iter().map(|(it, has_ended)| (it.key(), *has_ended)));
    // Silence brings back none that was said to have ended.
    invites.retain(|(invite, standing)| {
        let was_disowned = invite.is_disowned && may_ask && *standing != Standing::InForce;
        !have_ended.get(&invite.key()).unwrap_or(&was_disowned)
    });
    let date = async |(invite, standing): (Invite, Standing)| {
        let stands = have_ended.contains_key(&invite.key())
            || standing == Standing::InForce && standing::is_current(matrix, &invite.room_id).await;
        let confirmed_ts = Some(if stands { asked_ts } else { invite.received_ts });
        let room_state = preview_from_room(matrix, &invite).await.unwrap_or(invite.room_state);
        Invite { confirmed_ts, room_state, is_disowned: false, is_in_room: false, ..invite }
    };
    futures::future::join_all(invites.into_iter().map(date)).await
}

/// What our own view of its room says in place of an invite's `room_state`, if that was left to it.
async fn preview_from_room(matrix: &Matrix, invite: &Invite) -> Option<Vec<Stripped>> {
    let id = invite.is_in_room.then_some(invite.event_id)?;
    let read = async {
        match matrix.members.taking_part(&invite.room_id) {
            Some(member) => preview_on_member(&member, id).await,
            None => {
                matrix
                    .room(&invite.room_id)?
                    .run(Priority::Live, move |it| preview_for(it, &id))
                    .await
            }
        }
    };
    let mut preview = timeout(Timers::DEFAULT.matrix.invite_check, read).await.ok()?.ok()?;
    preview.pop().map(|_| preview)
}

/// The invites of which neither our own view of their rooms nor their senders' last word says that they have ended.
pub(super) async fn not_seen_to_end(matrix: &Matrix) -> Vec<Invite> {
    let invites = standing::of_each(matrix, matrix.invites.all()).await.into_iter();
    let is_open = |(invite, standing): &(Invite, Standing)| match standing {
        Standing::InForce => true,
        Standing::Ended => false,
        Standing::Absent | Standing::Unknown => !invite.is_disowned,
    };
    invites.filter(is_open).map(|(invite, _)| invite).collect()
}

/// Forgets the ended invites of the server and the address of a `new` one, which must not use up a share for good.
async fn forget_ended(matrix: &Matrix, new: &Invite) -> Result<(), MatrixError> {
    let is_of_server = |it: &Invite| server_of(&it.sender) == server_of(&new.sender);
    let mut share = matrix.invites.all();
    share.retain(|it| is_of_server(it) || (it.address.is_some() && it.address == new.address));
    // A younger one may still be on its way into the room.
    let settled_ts = now_ms() - 2 * Timers::DEFAULT.matrix.matrix_invite.as_millis() as i64;
    let (mut ended, mut unsure) = (Vec::new(), Vec::new());
    for (invite, standing) in standing::of_each(matrix, share).await {
        match standing {
            Standing::Ended => ended.push(invite),
            Standing::InForce => {}
            _ if is_of_server(&invite) && invite.received_ts < settled_ts => unsure.push(invite),
            _ => {}
        }
    }
    ended.extend(standing::disowned(matrix, unsure).await);
    forget(matrix, ended).await
}

/// Forgets the invites from `origin` that the events of its transaction take back.
pub(super) async fn note_withdrawals(
    matrix: &Matrix,
    origin: &ServerName,
    pdus: &[Raw],
) -> Result<(), MatrixError> {
    let withdrawn = pdus.iter().filter_map(|pdu| {
        let event = json::canonical(pdu.get().as_bytes()).ok()?;
        let text = |object, field| json::get(object, field).and_then(json::string);
        let membership = text(json::get(&event, "content")?, "membership")?;
        let key =
            [text(&event, "room_id")?.into(), text(&event, "state_key")?.into(), origin.into()];
        // An old leave, which comes late, does not cite the invite.
        let invite = matrix.invites.0.lock().get(&key)?.clone();
        let cites = json::get(&event, "auth_events")?.contains(&invite.event_id.to_string());
        (cites && matches!(&*membership, "leave" | "ban")).then_some(invite)
    });
    if matrix.invites.0.lock().is_empty() {
        return Ok(());
    }
    forget(matrix, withdrawn.collect()).await
}

async fn forget(matrix: &Matrix, invites: Vec<Invite>) -> Result<(), MatrixError> {
    if invites.is_empty() {
        return Ok(());
    }
    store(matrix, invites.iter().filter(|it| matrix.invites.remove(it)).map(Invite::key).collect())
        .await?;
    // The answer to an invite cannot be taken back for want of a copy. The replicas are told until
    // they have heard, and at worst a lost disk makes the invite show again.
    let _ = matrix.replicas.save_records(None).await;
    Ok(())
}

pub(super) fn is_removal(event: &Pdu) -> bool {
    matches!(membership_of(event).as_deref(), Some("leave" | "ban"))
}
