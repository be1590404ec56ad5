//! Which of a room's events a user may see: Matrix's history visibility.

use roomstate_event::{EventId, Pdu};
use roomstate_node::JobError;
use roomstate_node::rooms::membership_of;
use roomstate_room::Membership;

use crate::audience::{Audience, HISTORY_VISIBILITY};
use crate::extent::{Extent, MAX_FORMER_ENTRIES};
use crate::view::{Step, View, key_of, member_key};

/// The audiences of accepted events. A change of the visibility has the wider of the two.
pub(crate) async fn audiences(
    view: &mut dyn View,
    events: &[&Pdu],
) -> Result<Vec<Audience>, JobError> {
    let key = (HISTORY_VISIBILITY.to_owned(), String::new());
    let settings =
        view.entries_before(events.iter().map(|it| (it.id(), key.clone())).collect()).await?;
    let audience = |(event, setting): (&&Pdu, Option<Pdu>)| {
        // An outlier has no state to tell by.
        if view.is_outlier(&event.id()) {
            return Audience::Joined;
        }
        let before = setting.as_ref().map_or(Audience::Shared, Audience::set_by);
        if key_of(event).as_ref() == Some(&key) {
            before.min(Audience::set_by(event))
        } else {
            before
        }
    };
    Ok(events.iter().zip(settings).map(audience).collect())
}

/// Whether a user is among the audience of each of some events from before the end of that user's last stay.
pub(crate) async fn are_visible(
    view: &mut dyn View,
    events: &[(&Pdu, Audience)],
    user: &str,
) -> Result<Vec<bool>, JobError> {
    let own = member_key(user);
    let is_open = |(event, audience): &(&Pdu, _)| {
        *audience == Audience::Shared || key_of(event).as_ref() == Some(&own)
    };
    let others =
        Vec::from_iter(events.iter().filter(|it| !is_open(it)).map(|it| (it.0.id(), own.clone())));
    let mut entries = view.entries_before(others).await?.into_iter();
    let is_visible = |event: &(&Pdu, _)| {
        is_open(event)
            || match entries.next().flatten().as_ref().and_then(membership_of).as_deref() {
                Some("join") => true,
                Some("invite") => event.1 == Audience::Invited,
                _ => false,
            }
    };
    Ok(events.iter().map(is_visible).collect())
}

/// The [former entries](View::former_entries) that a user may have been given, in a timeline or at its join.
pub(crate) async fn former_entries(
    view: &mut dyn View,
    extent: &Extent,
    user: &str,
) -> Result<Option<Vec<Pdu>>, JobError> {
    let Some(mut events) = view.former_entries(extent).await? else { return Ok(None) };
    let within = view.within(extent, events.iter().map(Pdu::id).collect()).await?;
    events.retain(|it| within.contains(&it.id()));
    let audiences = audiences(view, &Vec::from_iter(&events)).await?;
    let mut known = are_visible(view, &Vec::from_iter(events.iter().zip(audiences)), user).await?;
    let line = view.memberships(extent, &[user.into()]).await?.pop().unwrap_or_default();
    if let Some(join) = line.last().filter(|_| known.contains(&false)) {
        let keys = events.iter().map(|it| (join.id, key_of(it).unwrap_or_default())).collect();
        let at_join = view.entries_before(keys).await?;
        known.iter_mut().zip(at_join).for_each(|(is_known, entry)| *is_known |= entry.is_some());
    }
    // Nothing says any more where these were, so they are not for former members.
    let mut all = if extent.ends_at_heads { Vec::new() } else { view.withdrawn_entries(extent)? };
    all.extend(events.into_iter().zip(known).filter(|it| it.1).map(|it| it.0));
    Ok((all.len() <= MAX_FORMER_ENTRIES).then_some(all))
}

/// What a user may read: all of an extent, or the part up to the end of that user's last stay.
pub(crate) async fn seen_by(
    view: &mut dyn View,
    extent: &Extent,
    user: &str,
) -> Result<Option<Extent>, JobError> {
    view.require_fit(extent)?;
    Ok(match Stay::of(&view.memberships(extent, &[user.into()]).await?.pop().unwrap_or_default()) {
        Stay::Lasts => Some(extent.clone()),
        Stay::EndedBy(event) => Some(view.up_to(extent, event).await?),
        Stay::Never => None,
    })
}

/// How a user stands to a room's history.
pub(crate) enum Stay {
    /// Joined now.
    Lasts,
    /// This leave, kick or ban has ended the last stay. Nothing after it may be seen.
    EndedBy(EventId),
    /// Never joined.
    Never,
}

impl Stay {
    /// The stay of a user with these memberships, the newest first.
    pub fn of(line: &[Step]) -> Self {
        match line.iter().position(|it| it.membership == Membership::Join) {
            Some(0) => Self::Lasts,
            Some(join) => Self::EndedBy(line[join - 1].id),
            None => Self::Never,
        }
    }
}
