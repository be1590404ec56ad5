//! A join without witnesses, until its history has come. This server is then neither a member nor a
//! resident, and has only the residents' word for what has become of the join.

use futures::StreamExt;
use futures::future::join_all;
use futures::stream::FuturesUnordered;
use roomstate_event::{EventId, Pdu, ServerName};
use roomstate_federation::{Client, now};
use roomstate_protocol::Timers;
use roomstate_protocol::join::Failure;
use roomstate_protocol::join::residency::time_for_history;
use tokio::time::sleep;

use super::parts::Parts;
use super::refusals::{ask, ask_or_offer};
use super::{Join, JoinStatus, SavedJoin, Stage, VerifiedJoin, Withdrawal, client};
use crate::rooms::Rooms;
use crate::{JobError, LiveRoom, Priority};

/// Whether the user of a join is in the room, for a request that names the contacts `via`. One
/// resident's no is enough, since that only leads to a new join, which is verified like the first.
pub(super) async fn is_joined(
    client: &Client,
    saved: &SavedJoin,
    via: &[ServerName],
) -> Result<bool, JobError> {
    let (join, _) = saved.events()?;
    let named = via.iter().filter(|name| !saved.residents.contains(name));
    let questions = saved.residents.iter().chain(named).map(|name| ask(client, name, &join));
    let (mut answers, mut has_heard) = (FuturesUnordered::from_iter(questions), false);
    while let Some(answer) = answers.next().await {
        match answer {
            Ok(false) => return Ok(false),
            Ok(true) => has_heard = true,
            Err(_) => {}
        }
    }
    match has_heard {
        true => Ok(true),
        false => Err(JobError::unavailable(
            "this server is fetching the room, and no resident says whether the user is still in it",
        )),
    }
}

/// Has the status name the residents that say that the join's user is out, while none says otherwise.
/// If they have also handed over what forbids the join, it is withdrawn until one does.
pub(super) async fn watch_for_denials(
    client: &Client,
    rooms: &Rooms,
    join: &Join,
    verified: &VerifiedJoin,
) {
    let is_fetching = |it: &JoinStatus| it.stage < Stage::Resident;
    while join.status().is_some_and(|it| is_fetching(&it)) {
        sleep(Timers::DEFAULT.join.join_stall).await;
        let (mut deniers, mut is_in) = (Vec::new(), false);
        // The contacts come last, and nearly always the first of them settles it.
        for resident in verified.residents.iter().rev() {
            match ask_or_offer(client, resident, &verified.join).await {
                Some(true) => is_in = true,
                Some(false) => deniers.push(resident.clone()),
                None => {}
            }
            if is_in {
                break;
            }
        }
        deniers.retain(|_| !is_in);
        join.update(|it| it.status.note_denials(&deniers));
        if is_in && join.status().is_some_and(|it| is_fetching(&it) && it.may_be_reinstated()) {
            join.reinstate().await;
        } else if !deniers.is_empty()
            && let Some(rule) = rule_against(rooms, &verified.join).await
            && join.status().is_some_and(|it| is_fetching(&it) && it.withdrawn.is_none())
        {
            let user = verified.join.sender();
            let reason = format!("a concurrent event has won over the join of {user}: {rule}");
            join.withdraw(Withdrawal::Removed, reason).await;
        }
    }
}

/// Why our copy of the room forbids a join that it cannot resolve. It must have all that the join cites,
/// or a liar could bring up a ban that has been lifted since.
async fn rule_against(rooms: &Rooms, join: &Pdu) -> Option<String> {
    let (room, join) = (rooms.get(&join.room_id().into())?, join.clone());
    let look = move |room: &mut LiveRoom| {
        let has = |id: &EventId| room.position(id).is_some();
        if has(&join.id()) || !join.auth_events().iter().all(has) {
            return Ok(None);
        }
        match room.present().check(&join) {
            Err(JobError::Forbidden(rule)) => Ok(Some(rule)),
            outcome => outcome.map(|()| None),
        }
    };
    room.run(Priority::Join, look).await.ok()?
}

/// Withdraws a join whose parents other residents lack, if those that took it do not give them in
/// time. They may be lost or hostile, or have made an event that no resident takes. Or they say themselves that
/// they no longer have those, or that the user is out and so gets none.
pub(super) async fn watch_for_loss(parts: &Parts, join: &Join, verified: &VerifiedJoin) {
    let is_open = |it: &JoinStatus| it.stage < Stage::Resident && it.withdrawn.is_none();
    let fetched = |it: &JoinStatus| (it.entries_fetched, it.events_fetched);
    let (began, mut was_late) = (now().time, false);
    while let Some(before) = join.status().filter(|it| it.stage < Stage::Resident) {
        sleep(Timers::DEFAULT.join.join_stall).await;
        let Some(SavedJoin { status, contacts, .. }) = join.saved() else { return };
        // Progress alone shows nothing, since a hostile holder can keep a trickle up for ever.
        let is_late = fetched(&status) == fetched(&before)
            || !status.missing_keys.is_empty()
            || now().time.since(began) > time_for_history(status.certificate_bytes);
        let is_denied = is_denied(&status);
        let is_late = is_late
            && is_open(&status)
            && (is_denied
                || do_others_lack_its_parents(parts, verified, &status.held_by, &contacts).await
                || have_holders_lost_it(parts, verified, &status.held_by).await);
        if is_late && was_late && join.status().is_some_and(|it| is_open(&it)) {
            let holders = status.held_by.join(", ");
            let reason = match is_denied {
                true => "the residents deny the join, and do not give its history".into(),
                false => format!("only {holders} took the join, and its history does not come"),
            };
            return join.withdraw(Withdrawal::Lost, reason).await;
        }
        was_late = is_late;
    }
}

/// Whether some of the residents that do not hold the join lack its parents, and none takes it. A
/// hostile holder can name residents that take anything, so none outweighs one of the `contacts`.
async fn do_others_lack_its_parents(
    parts: &Parts,
    verified: &VerifiedJoin,
    holders: &[ServerName],
    contacts: &[ServerName],
) -> bool {
    let others = Vec::from_iter(verified.residents.iter().filter(|name| !holders.contains(name)));
    let offers = others.iter().map(|name| client::send_join(&parts.client, name, &verified.join));
    let answers = join_all(offers).await;
    let is_taken = answers.iter().any(Result::is_ok);
    others.iter().zip(&answers).any(|(name, answer)| {
        matches!(answer, Err(Failure::LacksParents(_))) && (!is_taken || contacts.contains(name))
    })
}

/// Whether all that have taken the join say that its user is out, or another resident does, and none says
/// otherwise. They may show nothing of what has won. The same servers could say that they lack the join's parents.
fn is_denied(status: &JoinStatus) -> bool {
    let deniers = Vec::from_iter(status.deniers());
    let is_holder = |name: &&str| status.held_by.iter().any(|it| it == name);
    !deniers.iter().all(is_holder)
        || !deniers.is_empty() && status.held_by.iter().all(|it| deniers.contains(&it.as_str()))
}

/// Whether all that have taken the join now lack its parents or its room, as after a lost disk.
async fn have_holders_lost_it(
    parts: &Parts,
    verified: &VerifiedJoin,
    holders: &[ServerName],
) -> bool {
    let offers = holders.iter().map(|name| client::send_join(&parts.client, name, &verified.join));
    let has_lost_it = |answer: &Result<_, Failure>| match answer {
        Err(Failure::LacksParents(_)) => true,
        Err(Failure::Refused(refusal)) => refusal.status == 404,
        _ => false,
    };
    !holders.is_empty() && join_all(offers).await.iter().all(has_lost_it)
}
