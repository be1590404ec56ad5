//! The membership that a verified join begins, and that ends with it or when stage 3 has passed.

use roomstate_certificate::Claim;
use roomstate_event::{Pdu, server_of};
use roomstate_federation::now;
use roomstate_protocol::Timers;
use roomstate_protocol::witness::Clocks;
use tokio::time::timeout;

use super::{Join, JoinStatus, SavedJoin, Stage, VerifiedJoin, Withdrawal};
use crate::member::{Beginning, Ending, Member};
use crate::rooms::{Rooms, membership_of};

/// What a member starts from. A join that rests on `history` has no seals, and makes none.
/// With the witnesses' `clocks`, the join has just been verified and its user may send at once.
pub(super) fn beginning(verified: &VerifiedJoin, clocks: Option<Clocks>) -> Option<Beginning> {
    let statements = &verified.sealed.as_ref()?.statements;
    let Claim::Resolution { parents, roots } = &statements.first()?.statement.claim else {
        return None;
    };
    let signatures = statements.iter().map(|signed| &signed.signature);
    let roomstate_certificate::Basis::Witnesses { threshold, .. } = verified.basis else {
        return None;
    };
    let entry = |kind| verified.entries.iter().find(|it| it.event_type() == kind).cloned();
    Some(Beginning {
        create: verified.create.clone(),
        join: verified.join.clone(),
        parents: parents.clone(),
        state_hash: roots.state,
        entries: roots.entries,
        age: clocks.map(|clocks| clocks.age(signatures, threshold, now())),
        power_levels: entry("m.room.power_levels"),
        join_rules: entry("m.room.join_rules"),
        has_policy: verified.has_policy,
        sender: verified.sender.clone(),
        residents: verified.residents.clone(),
        notary_appointments: verified.notary_appointments.clone(),
    })
}

/// The same for a saved join, unless the room has taken over.
pub(super) fn saved_beginning(saved: &SavedJoin) -> Option<Beginning> {
    (saved.status.stage < Stage::Resident).then(|| beginning(&saved.verified_join().ok()?, None))?
}

/// Keeps a join and its member in step, until the room has taken over from the member.
pub(super) async fn look_after(member: &Member, join: &Join, rooms: &Rooms) {
    let report_removal = async {
        loop {
            match member.ending() {
                None => {
                    report_return(join).await;
                    member.ended().await;
                }
                Some(Ending::Removed(by)) => {
                    Box::pin(report_removal(join, by)).await;
                    member.until_taking_part().await;
                }
                Some(_) => return,
            }
        }
    };
    let obey_refutation = async {
        join.until(|saved| saved.status.withdrawn.is_some_and(Withdrawal::discredits_stage_1))
            .await;
        let is_refuted = |it: &SavedJoin| it.status.withdrawn == Some(Withdrawal::Refuted);
        if join.read(is_refuted) == Some(false) {
            Box::pin(member.give_up_as_lost()).await;
        }
        join.until(is_refuted).await;
        Box::pin(member.refute()).await;
    };
    let hand_over = async {
        loop {
            let room = rooms.once_held(&join.room_id).await.held();
            let is_same = room.create().id() == member.create().id();
            tokio::select! {
                () = Box::pin(member.hand_over_to(&room)), if is_same => return,
                () = room.closed() => {}
            }
        }
    };
    tokio::select! {
        // The room gets redacted words off its own file only, and the member's rows have just been deleted.
        () = hand_over => rooms.context().records.scrub_soon(),
        _ = async { tokio::join!(report_removal, obey_refutation, std::future::pending::<()>()) } => {}
    }
}

async fn report_removal(join: &Join, by: Option<String>) {
    let Some(status) = join.status().filter(|status| status.withdrawn.is_none()) else { return };
    let (withdrawal, reason) = match by {
        Some(by) if server_of(&by) == server_of(&status.user) => {
            (Withdrawal::Left, format!("{by} has left the room"))
        }
        Some(by) => (Withdrawal::Removed, format!("{by} has removed this server from the room")),
        None => (
            Withdrawal::ResolvedAway,
            "the witnesses say that this server is not in the room".into(),
        ),
    };
    join.withdraw(withdrawal, reason).await;
}

/// Has a status say that its user is out, while other users keep the membership going.
pub(super) async fn note_user_s_removal(member: &Member, join: &Pdu, status: &mut JoinStatus) {
    let entry = timeout(Timers::DEFAULT.join.membership_check, member.membership_of(&status.user));
    let Ok(Ok(Some(entry))) = entry.await else { return };
    if entry.depth() < join.depth() || membership_of(&entry).as_deref() == Some("join") {
        return;
    }
    let (by, user) = (entry.sender(), &status.user);
    (status.withdrawn, status.error) = match by == user {
        true => (Some(Withdrawal::Left), None),
        false => {
            (Some(Withdrawal::Removed), Some(format!("{by} has removed {user} from the room")))
        }
    };
}

async fn report_return(join: &Join) {
    if join.status().is_some_and(|status| status.may_be_reinstated()) {
        join.reinstate().await;
    }
}
