//! Losing the place in a room, and getting it back when a merge undoes that.

use std::collections::BTreeSet;
use std::io;

use roomstate_certificate::chunk::Range;
use roomstate_certificate::marks::MAX_LISTED;
use roomstate_certificate::{At, Claim, Hash};
use roomstate_event::{EventId, Pdu, server_of};
use roomstate_protocol::Backoff;
use roomstate_protocol::feed::Attempt;
use roomstate_protocol::feed::updates::EventsRequest;
use roomstate_protocol::feed::wire::{Place, PlaceRequest};
use roomstate_protocol::witness::MAX_QUESTION_HEADS;
use roomstate_room::SERVER_ACL;
use roomstate_store::Database;
use tokio::time::sleep;

use super::ending::Ending;
use super::entries::entry_of;
use super::progress::ids_of;
use super::residents::Miss;
use super::timeline::Arrival;
use super::updates::Marked;
use super::{Inner, Member, MemberError, TIMERS, View, moves};
use crate::rooms::membership_of;

/// How often the page with the removal is asked for, before the membership ends without it.
const TRIES: usize = 3;
/// With their growing pauses, these questions cover about two minutes.
const ASKED_AFTER_LEAVE: u32 = 6;

/// The newest page of what a removed server may read.
struct LastPage {
    heads: Vec<EventId>,
    state_hash: Hash,
    /// Those and their ancestors that are new to the member, the newest first. They have no marks.
    events: Vec<Pdu>,
    /// Whether its heads lead to all that any witness has named.
    covers_all: bool,
}

impl Member {
    fn has_new_join(&self) -> bool {
        let view = self.view.borrow();
        let mut others = view.beyond_heads().filter(|it| it.id() != view.progress.join);
        others.any(|it| membership_of(it).as_deref() == Some("join"))
    }
}

/// Ends a membership, after fetching the event that removed this server. Each witness has said which
/// that is. The member makes a last move, to its own heads together with that event, and takes only the marks.
pub(super) async fn read_to_the_end(member: &Member, mut last_readable: Vec<Vec<EventId>>) {
    tracing::warn!(
        room = member.room_id().as_str(),
        "the witnesses say that this server is no longer in the room"
    );
    last_readable.retain(|last| (1..=MAX_QUESTION_HEADS).contains(&last.len()));
    last_readable.sort_unstable();
    last_readable.dedup();
    let page = best_last_page(member, &last_readable).await;
    // Once the witnesses are back in reach, the feed's silence has them asked again.
    if page.is_none() && !last_readable.is_empty() && member.has_place().await.is_err() {
        return;
    }
    let removed_by = match &page {
        Some(page) => remover(member, page).await,
        None => None,
    };
    let last_move = match &page {
        Some(page) => Some(Box::pin(last_move(member, &page.heads)).await),
        None => None,
    };
    // Another of our users may have joined since the witnesses answered.
    let _no_more_events = member.authoring.lock().await;
    if member.has_new_join() && member.has_place().await.unwrap_or(true) {
        return;
    }
    let end = move |member: &Inner, database: &mut Database, view: &mut View| {
        if view.progress.ending.is_some() {
            return Ok(());
        }
        // The removal may be where a witness has said, for which no page could be had.
        if removed_by.is_none() && page.as_ref().is_some_and(|it| !it.covers_all) {
            view.progress.timeline.skip();
        }
        view.progress.ending = Some(Ending::Removed(removed_by));
        view.progress.outdates_state_files = true;
        let Some((LastPage { heads, state_hash, .. }, (tips, marked))) = page.zip(last_move) else {
            moves::give_up_all(member, database, view)?;
            return match last_readable.is_empty() {
                true => Ok(()),
                false => moves::leave_unfilled(member, database, view),
            };
        };
        view.progress.last_readable = Some((heads, state_hash.to_string()));
        view.progress.gaps_opened += 1;
        moves::change(member, database, view, |moves, marks| moves.move_by_gap(marks, tips))?;
        marked.iter().try_for_each(|it| {
            moves::take_page(member, database, view, (it, Arrival::LastPage)).map(drop)
        })
    };
    let _ = member.write(end).await;
}

/// The sender of the newest event that may have removed this server. Where a merge has decided, that
/// need not be the page's last event. Nor does the page have the heads that the member holds already.
async fn remover(member: &Member, LastPage { heads, events, .. }: &LastPage) -> Option<String> {
    let (own_name, ids) = (member.services.client.signing_key().server(), heads.clone());
    let read_held = move |member: &Inner, database: &mut Database, _: &_| {
        ids.iter().map(|id| entry_of(member, database, id)).collect()
    };
    let held: Vec<_> = member.read(read_held).await.unwrap_or_default();
    let is_removal = |pdu: &&Pdu| match membership_of(pdu).as_deref() {
        Some("leave" | "ban") => pdu.state_key().and_then(server_of) == Some(own_name),
        _ => pdu.event_type() == SERVER_ACL && heads.contains(&pdu.id()),
    };
    let held = held.iter().flatten().map(|(_, entry)| &entry.event.pdu);
    events.iter().chain(held).find(is_removal).map(|pdu| pdu.sender().into())
}

/// Waits until the witnesses find this server in the room again, and then takes part again. A removal
/// by others is no more final than any state. After a leave of its own it asks a few times, since
/// another of its users may have joined just then. Later it asks only when no resident answers it.
pub(super) async fn come_back(member: &Member) {
    let own_name = member.services.client.signing_key().server();
    let [mut pauses, mut rests] = [(); 2].map(|()| Backoff::new(&TIMERS.feed.member_return));
    loop {
        let is_due = match member.ending() {
            None => return,
            Some(Ending::Removed(by)) => {
                by.as_deref().and_then(server_of) != Some(own_name)
                    || pauses.failures() < ASKED_AFTER_LEAVE
            }
            Some(_) => std::future::pending().await,
        };
        let pause = if is_due { &mut pauses } else { &mut rests }.fail(&mut rand::rng());
        sleep(pause).await;
        if !is_due {
            let unanswered = member.contacts.lock().unanswered.clone();
            unanswered.notified().await;
        }
        if member.has_place().await.unwrap_or(false) {
            tracing::info!(room = member.room_id().as_str(), "this server is in the room again");
            let resume = |_: &Inner, _: &mut Database, View { progress, .. }: &mut View| {
                progress.ending.take_if(|ending| matches!(ending, Ending::Removed(_)));
                progress.last_readable = None;
                Ok(())
            };
            let _ = member.write(resume).await;
        } else if has_lost_last_state(member).await.unwrap_or(false) {
            let _ = member.write(give_up_last_state).await;
        }
    }
}

/// Whether a merge has put another removal in the place of the one that ended the membership. Nobody
/// answers for the state of the first any more.
async fn has_lost_last_state(member: &Member) -> Result<bool, MemberError> {
    let Some((ours, state_hash)) = member.view.borrow().progress.last_readable.clone() else {
        return Ok(false);
    };
    let read = |place| match place {
        Place::Removed(last) => Some(BTreeSet::from_iter(last)),
        Place::Residents(_) => None,
    };
    let named = member.agreed_answer("place", &PlaceRequest { join: member.join() }, read).await?;
    let Some(named) = named.filter(|named| !ours.iter().all(|it| named.contains(it))) else {
        return Ok(false);
    };
    let readable = member.ancestors_among(&ours, &Vec::from_iter(named)).await?;
    let Some(state_hash) = state_hash.parse().ok().filter(|_| readable.len() < ours.len()) else {
        return Ok(false);
    };
    // A room that anybody may read still answers.
    let create = [Range::entry("m.room.create", "")];
    Ok(member.fetch_chunks(&At::heads(ours), state_hash, &create).await.is_err())
}

fn give_up_last_state(member: &Inner, database: &mut Database, view: &mut View) -> io::Result<()> {
    match view.progress.last_readable.take() {
        Some(_) => moves::give_up_all(member, database, view),
        None => Ok(()),
    }
}

/// The page that ends at the newest of all that the witnesses have named. One of them is honest, and the others
/// may name earlier events, later ones or none that exist.
async fn best_last_page(member: &Member, last_readable: &[Vec<EventId>]) -> Option<LastPage> {
    let (mut pages, mut untried) = (Vec::new(), last_readable.to_vec());
    for tried in 1..=TRIES {
        for last in std::mem::take(&mut untried) {
            match last_page(member, last.iter().copied().collect()).await {
                Some(page) => pages.push(page),
                None => untried.push(last),
            }
        }
        if untried.is_empty() || tried == TRIES {
            break;
        }
        sleep(TIMERS.feed.member_gap).await;
    }
    let heads = pages.iter().flat_map(|it| it.heads.clone()).collect();
    let all = if pages.len() > 1 { last_page(member, heads).await } else { pages.pop() };
    match all {
        Some(page) => Some(LastPage { covers_all: untried.is_empty(), ..page }),
        None => pages.into_iter().max_by_key(|it| it.events.len()),
    }
}

async fn last_page(member: &Member, mut named: BTreeSet<EventId>) -> Option<LastPage> {
    // Resolving an earlier leave with its descendant could give a state that the room has never had.
    for id in named.clone() {
        let others = Vec::from_iter(named.iter().copied().filter(|it| *it != id));
        if named.contains(&id) {
            named = &named - &member.ancestors_among(&others, &[id]).await.ok()?;
        }
    }
    let at = &At::heads(named);
    let anchor = member.ask_witnesses(at).await.ok()?;
    let Claim::Resolution { parents, roots } = anchor.claim else { return None };
    let (heads, held) = (ids_of(&parents), member.heads());
    // A resident gives a removed server no later event.
    let is_readable = member.fetch_copies(&heads).await.is_ok();
    let request = &EventsRequest::Ancestors { from: heads.clone(), held, limit: MAX_LISTED };
    let ask = async |resident| Ok::<_, Miss>(member.events_from(resident, request).await?.0);
    let events = member.ask_residents(&[], ask).await.ok().filter(|_| is_readable)?.1;
    let events = events.into_iter().map(|it| it.0).collect();
    Some(LastPage { heads, state_hash: roots.state, events, covers_all: false })
}

/// The member's heads together with the `last` events, and the first page of the way there. The removal may be on a
/// branch that lacks a ban which the member has seen. In a partition its witnesses may lack that, and all is left to the gap.
async fn last_move(member: &Member, last: &[EventId]) -> (Vec<EventId>, Option<Marked>) {
    let base = member.view.borrow().progress.moves.heads().to_vec();
    let Ok(tips) = member.tips_of(&base, last).await else {
        return (BTreeSet::from_iter([&base, last].concat()).into_iter().collect(), None);
    };
    let page = member.page((&base, &tips), None, Attempt { turn: 0, is_appeal: true }).await;
    (tips, page.ok().map(|it| it.0))
}
