//! Gathers what [`Candidates`] needs to know of a room, and finds out whether a source holds it.

use roomstate_event::{EventId, ServerName};
use roomstate_federation::{ClientError, now};
use roomstate_node::errors::MAY_HAVE_LOST;
use roomstate_node::rooms::{administrators, has_present};
use roomstate_node::{JobError, LiveRoom, Priority};
use roomstate_protocol::sources::{
    Absences, Administrator, Candidates, Contact, Leadership, Sources,
};
use roomstate_room::Position;

use crate::RemoteHistory;
use crate::outbox::send_transaction;
use crate::remote_state::is_passing;
use crate::roster::{Roster, roster};

/// Some forward extremities, and whether those are all.
pub(super) type Tips = (Vec<EventId>, bool);

/// The room's sources as things stand. The rest of the server learns them from this.
pub fn choose_sources(room: &mut LiveRoom) -> Result<Sources, JobError> {
    let (context, founder) = (room.context.clone(), room.event_at(Position::FIRST)?);
    let names_notaries = context.keys.room(&founder).names_notaries();
    let (settings, founder) = (&context.settings, founder.origin().into());
    let (mut ranked, mut leadership) = (Vec::new(), Leadership::Founder(&founder));
    if settings.assume.administrators && !names_notaries && has_present(room)? {
        for server in administrators(room)? {
            let Roster { followers, mistaken, .. } = roster(room)?;
            ranked.push(Administrator {
                speaks_only_matrix: followers.contains_key(&server) && !mistaken.contains(&server),
                is_absent: room.lasting_slot::<Absences>().is_absent(&server, now().time),
                server,
            });
        }
        leadership = Leadership::Administrators(&ranked);
    }
    let candidates = Candidates {
        own: &settings.name,
        replicas: &settings.replicas,
        named: &settings.assume.from,
        follows_administrators: settings.assume.administrators,
        names_notaries,
        leadership,
    };
    let sources = candidates.choose();
    context.hearings.note_sources(room.room_id(), sources.clone());
    Ok(sources)
}

/// A source's forward extremities. A Matrix server tells them only for joined `users` of ours.
pub(super) async fn extremities(
    source: RemoteHistory<'_>,
    users: &[String],
) -> Result<Tips, ClientError> {
    let RemoteHistory { matrix, room, holder } = source;
    if matrix.rooms.context().settings.is_replica(holder) || users.is_empty() {
        let (mut tips, are_all) = matrix.sync.extremities_of(room, holder).await?;
        let are_all = are_all && tips.len() <= RemoteHistory::MAX_ASKED;
        tips.truncate(RemoteHistory::MAX_ASKED);
        return Ok((tips, are_all));
    }
    source.forward_extremities(users).await
}

/// The same at the beginning of a round. It also notes whether an administrator's server is absent.
pub(super) async fn first_extremities(
    source: RemoteHistory<'_>,
    users: &[String],
) -> Result<Tips, ClientError> {
    let RemoteHistory { matrix, room, holder } = source;
    let settings = &matrix.rooms.context().settings;
    if !settings.assume.administrators || settings.is_replica(holder) {
        return extremities(source, users).await;
    }
    // A member makes templates too, but crosses no gap. It may have been taken for a Matrix server, and one of
    // those may answer an unknown path as a member does.
    let holding = extremities(source, &[]).await;
    let runs_roomstate = match &holding {
        Err(error) if denies_holding(error) => {
            send_transaction(matrix, holder, Vec::new()).await.is_ok_and(|it| it.roomstate)
        }
        other => other.is_ok(),
    };
    let answer = match users.is_empty() || runs_roomstate && holding.is_err() {
        true => holding,
        false => extremities(source, users).await,
    };
    let contact = match &answer {
        Ok((tips, _)) if tips.is_empty() => Contact::HasNoCopy,
        Err(error) if denies_holding(error) => Contact::HasNoCopy,
        Err(error) if is_passing(error) => Contact::Unreachable,
        _ => Contact::Answered,
    };
    let server = ServerName::clone(holder);
    let note = move |room: &mut LiveRoom| {
        room.lasting_slot::<Absences>().note(&server, contact, now().time);
        roster(room)?.mistaken.extend(runs_roomstate.then_some(server));
        Ok(())
    };
    room.run(Priority::Bulk, note).await?;
    match answer {
        Ok(_) if contact == Contact::HasNoCopy => {
            Err(ClientError::BadResponse("it has left the room".into()))
        }
        answer => answer,
    }
}

fn denies_holding(error: &ClientError) -> bool {
    matches!(error, ClientError::Refused(it) if it.errcode == "M_NOT_FOUND" && !it.has(MAY_HAVE_LOST))
}
