//! State events that a source has forged in another server's name. [`Offered::belief`] has the rule.

use std::collections::BTreeSet;

use futures::{StreamExt, TryStreamExt, stream};
use roomstate_event::{EventId, Keys, Pdu};
use roomstate_federation::ClientError;
use roomstate_node::keys::Unverified;
use roomstate_node::rooms::restricts;
use roomstate_node::{JobError, LiveRoom, MEMBER, Priority};
use roomstate_protocol::sources::{Belief, Offered, Signature};
use roomstate_room::assumed::Unchecked;

use crate::RemoteHistory;
use crate::remote_state::fetch_state;

const THIRD_PARTY_INVITE: &str = "m.room.third_party_invite";
/// A server that has vanished takes a time-out, so several are asked at once.
const MAX_CHECKED_AT_ONCE: usize = 16;

/// Like [`fetch_state`], but our present entry takes the place of a forged one.
pub(super) async fn fetch_unforged_state(
    source: RemoteHistory<'_>,
    at: EventId,
    copies: &mut Unchecked,
) -> Result<Vec<EventId>, ClientError> {
    let mut state = fetch_state(source, at, copies).await?;
    let forged = forged_among(source, copies.values()).await?;
    let forged = Unchecked::from_iter(forged.iter().filter_map(|id| copies.remove_entry(id)));
    let from = source.holder.clone();
    let mend = move |room: &mut LiveRoom| {
        for id in Vec::from_iter(state.extract_if(.., |id| forged.contains_key(id))) {
            let (entry, present) = (&forged[&id], room.present().state()?);
            tracing::warn!(room = room.room_id().as_str(), %from, "leaving out {id}, which {} has not signed", entry.origin());
            state.extend(room.get(
                present,
                entry.event_type(),
                entry.state_key().unwrap_or_default(),
            ));
        }
        Ok(state)
    };
    Ok(source.room.run(Priority::Bulk, mend).await?)
}

/// The forgeries among events that the room lacks. It fails while one of them cannot be told from a true event.
pub(super) async fn forged_among(
    source: RemoteHistory<'_>,
    events: impl IntoIterator<Item = &Pdu>,
) -> Result<BTreeSet<EventId>, ClientError> {
    let has_present = |room: &mut LiveRoom| Ok(room.own_state()?.is_some());
    if !source.room.run(Priority::Bulk, has_present).await? {
        return Ok(BTreeSet::new());
    }
    let (name, settings) = (source.matrix.name(), &source.matrix.rooms.context().settings);
    let is_named = settings.assume.from.contains(source.holder);
    let offered = events.into_iter().map(|it| (kind_of(it, name), it));
    let doubted =
        offered.filter(|it| it.0.needs_signature() || !is_named && it.0 == Offered::Admission);
    let mut doubted = Vec::from_iter(doubted.map(|(kind, event)| (kind, event.clone())));
    let narrow = move |room: &mut LiveRoom| {
        let Some(own) = room.own_state()? else { return Ok(Vec::new()) };
        for (kind, event) in &mut doubted {
            if *kind == Offered::Admission && room.get(own, MEMBER, event.sender()).is_some() {
                *kind = Offered::MemberAdmission;
            }
        }
        doubted.retain(|it| it.0.needs_signature());
        Ok(doubted)
    };
    let doubted = source.room.run(Priority::Bulk, narrow).await?;
    let judge = |(kind, event): (Offered, Pdu)| async move {
        match kind.belief(signature_of(source, &event).await?) {
            Belief::Believed => Ok(None),
            Belief::Forged => Ok(Some(event.id())),
            Belief::Undecided => {
                let reason = format!(
                    "the state of {} is not taken until {} confirms its key for {}. If that server \
                     is gone for good, name one that has the key in `federation.notaries`, or \
                     supply the state with `roomstate assume state`",
                    source.holder,
                    event.origin(),
                    event.id()
                );
                let hearings = &source.matrix.rooms.context().hearings;
                hearings.note_obstacle(source.room.room_id(), reason.clone());
                Err(ClientError::Unreachable(reason))
            }
        }
    };
    let beliefs = stream::iter(doubted).map(judge).buffer_unordered(MAX_CHECKED_AT_ONCE);
    Ok(beliefs.try_collect::<Vec<_>>().await?.into_iter().flatten().collect())
}

fn kind_of(event: &Pdu, own_name: &str) -> Offered {
    match event.state_key() {
        None => Offered::Message,
        Some(_) if event.origin() == own_name => Offered::OurEntry,
        Some(_) if restricts(event) => Offered::Restriction,
        Some(_) if [MEMBER, THIRD_PARTY_INVITE].contains(&event.event_type()) => Offered::Admission,
        Some(_) => Offered::Entry,
    }
}

async fn signature_of(source: RemoteHistory<'_>, event: &Pdu) -> Result<Signature, JobError> {
    let (keys, server) = (source.room.keys(), event.origin());
    if event.signatures().all(|it| it.server != server) {
        return Ok(Signature::Absent);
    } else if keys.verify_seeking(event, None).await.is_ok() {
        return Ok(Signature::Good);
    }
    let sender = event.sender().to_owned();
    let look = move |room: &mut LiveRoom| {
        let state = room.present().state()?;
        room.get(state, MEMBER, &sender).map(|id| room.held(&id)).transpose()
    };
    let earlier = source.room.run(Priority::Bulk, look).await?.filter(|it| it.origin() == server);
    if earlier.is_none_or(|it| keys.verify(&it).is_err()) {
        return Ok(Signature::Untraceable);
    }
    // A search for a key does not say whether its server has denied it, or has not been reached.
    let keyring = source.matrix.rooms.context().keys.keyring();
    let Some(document) = keyring.published_by(server).await else {
        let is_bad = matches!(keys.verify(event), Err(Unverified::Bad(_)));
        return Ok(if is_bad { Signature::Bad } else { Signature::Unanswered });
    };
    let mut published = Keys::default();
    document.keys_for(event).for_each(|it| _ = published.insert(server, &it.id, it.key));
    Ok(event.verify_signer(server, &published).map_or(Signature::Bad, |()| Signature::Good))
}
