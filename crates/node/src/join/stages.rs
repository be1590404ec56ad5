//! Taking one join through its stages.

use std::collections::BTreeSet;
use std::sync::Arc;

use futures::FutureExt;
use futures::future::{BoxFuture, join_all};
use roomstate_event::{RoomId, ServerName};
use roomstate_federation::{MatrixError, now};
use roomstate_protocol::join::residency::HeadStart;
use roomstate_protocol::{Backoff, Timers};
use tokio::sync::OwnedSemaphorePermit;
use tokio::time::{sleep, timeout};

use super::goal::{Circumstances, Goal};
use super::newcomer::holders_of;
use super::next_step::{Facts, RoomCopy, Step};
use super::{
    Join, JoinError, JoinRequest, JoinStatus, Joins, SavedJoin, Stage, VerifiedJoin, Withdrawal,
};
use super::{cross_check, erasure, feeders};
use super::{membership, newcomer, refusals, residency, unwitnessed, upkeep, whole_state};
use crate::member::{Beginning, Member, Seed, Successor, seed_while_there};
use crate::{JobError, Standing};

const HISTORY_ADVICE: &str = "No witnesses vouched, so this server must recompute the room before \
    its user can talk. To talk at once, name witnesses that hold the room (--witness, or \
    [witnesses] in the settings), and join through a server that is not one of them.";
const FEEDER_ADVICE: &str = "The room's only roomstate servers are the witnesses that this server \
    needs, so none can feed it. It must recompute the room, and follows it from then on.";

/// A join to make through a server that speaks only Matrix.
#[derive(Clone, Copy)]
pub struct PlainJoin<'a> {
    /// The room.
    pub room_id: &'a RoomId,
    /// One of our users.
    pub user: &'a str,
    /// The join's content, as canonical JSON.
    pub content: &'a str,
    /// The servers that the user has named.
    pub contacts: &'a [ServerName],
    /// Whether it is to fail unless the witnesses prove it, because a verified join can be had instead.
    pub needs_proof: bool,
}

/// What joining needs of the support for servers that speak only Matrix.
pub trait PlainJoins: Send + Sync {
    /// Has the first of the contacts that speaks only Matrix, and will, take the user's join.
    fn begin<'a>(&'a self, join: PlainJoin<'a>) -> BoxFuture<'a, Result<SavedJoin, MatrixError>>;

    /// Fetches the history behind such a join and computes the state, however long that takes.
    fn finish<'a>(
        &'a self,
        join: &'a Join,
        saved: &'a SavedJoin,
    ) -> BoxFuture<'a, Result<(), MatrixError>>;

    /// Closes the user's invites to a room that the user has joined in either way.
    fn note_joined<'a>(
        &'a self,
        room_id: &'a RoomId,
        user: &'a str,
    ) -> BoxFuture<'a, Result<(), MatrixError>>;
}

/// A join whose stage 1 is to come.
pub(super) struct NewJoin {
    pub join: Arc<Join>,
    pub user: String,
    pub request: JoinRequest,
    /// The room's earlier join. It goes on until this one has passed stage 1.
    pub earlier: Option<Arc<Join>>,
    /// Its place among the joins in stage 1.
    pub place: OwnedSemaphorePermit,
}

impl NewJoin {
    pub async fn run(self, joins: Arc<Joins>, plain: Arc<dyn PlainJoins>) {
        let stage_1 = Box::pin(self.stage_1(&joins, &*plain));
        let outcome = self.join.ended.run_until_cancelled(stage_1).await;
        let outcome =
            outcome.unwrap_or_else(|| Err(JobError::not_found("the join is forgotten").into()));
        let Self { join, earlier, place, .. } = self;
        drop(place);
        let room = join.room_id.as_str();
        count_join(&joins, &outcome);
        match &outcome {
            Ok(SavedJoin { status, .. }) => tracing::info!(
                room,
                sender = status.sender.as_str(),
                basis = status.basis,
                stage = ?status.stage,
                status.stale,
                status.elapsed_ms,
                "joined"
            ),
            Err(error) => {
                tracing::warn!(room, %error, "cannot join");
                joins.give_up(&join, earlier);
            }
        }
        join.conclude_stage_1(outcome);
        // This task is much larger than what has to stay.
        joins.parts.stop.spawn(carry_on(joins.clone(), plain, join));
    }

    async fn stage_1(&self, joins: &Joins, plain: &dyn PlainJoins) -> Result<SavedJoin, JoinError> {
        let Self { join, user, request, earlier, .. } = self;
        let parts = &joins.parts;
        let left = super::LeftBehind::by(user, &joins.rooms, &join.room_id).await?;
        let content = request.join_content()?;
        let subject = (&join.room_id, user.as_str(), content.as_str(), left);
        let settings = &joins.rooms.context().settings.witnesses;
        let distrusts_notaries =
            earlier.as_ref().and_then(|it| it.saved()).is_some_and(|it| it.distrusts_notaries);
        let notaries_from = (settings.use_room_notaries && !distrusts_notaries)
            .then_some(settings.notaries_from_entries);
        let allows_plain = joins.rooms.context().settings.federation.plain_joins;
        let (mut transactions, mut spares_witnesses) = (None, allows_plain);
        let clocks = || Some(parts.witnesses.clocks());
        let (mut saved, beginning) = loop {
            let list =
                |it: &_| transactions = Some(joins.members.list_transactions(&join.room_id, it));
            let (contacts, holders) =
                ((request.via.clone(), spares_witnesses), join.holders.clone());
            let failed =
                match newcomer::run(parts, subject.clone(), contacts, holders, notaries_from, list)
                    .await?
                {
                    Ok(passed) => {
                        let beginning = membership::beginning(&passed.verified, clocks());
                        break (
                            self.save_verified(joins, SavedJoin::after_stage_1(passed)).await?,
                            beginning,
                        );
                    }
                    Err(failed) if allows_plain && failed.has_plain_contact() => failed,
                    Err(failed) => {
                        return Err(JoinError::Unverifiable {
                            user: user.clone(),
                            outcome: failed.into(),
                        });
                    }
                };
            let (room_id, needs_proof) = (&join.room_id, failed.has_spared_witnesses);
            let wish =
                PlainJoin { room_id, user, content: &content, contacts: &request.via, needs_proof };
            match plain.begin(wish).await {
                Ok(saved) => {
                    let verified = saved.verified_join().ok();
                    let beginning =
                        verified.as_ref().and_then(|it| membership::beginning(it, clocks()));
                    break (self.with_goal_of_plain(joins, saved, verified).await, beginning);
                }
                Err(_) if needs_proof => spares_witnesses = false,
                Err(error) => return Err(JobError::from(error).into()),
            }
        };
        saved.distrusts_notaries = distrusts_notaries;
        earlier.iter().filter_map(|it| it.saved()).for_each(|it| saved.take_place_of(it));
        saved.status.elapsed_ms = join.elapsed_ms();
        let _no_deletion = joins.deleting.read().await;
        joins.undelete(&join.room_id).await?;
        plain.note_joined(&join.room_id, user).await.map_err(JobError::from)?;
        if let Some(earlier) = earlier {
            earlier.update(|it| it.status.error = Some("the join has been made anew".into()));
            earlier.ended.cancel();
            // They have missed the redactions since the earlier join ended.
            joins.remove_state_files(&join.room_id).await?;
        }
        match beginning {
            Some(beginning) => {
                let residents = saved.residents.clone();
                let beginning = Beginning { residents, ..beginning };
                let member = joins.members.begin(beginning).await.map_err(JobError::from)?;
                // These have just shown that they hold the join's parents.
                let holders = saved.status.witnesses.iter().chain(&saved.status.held_by);
                if let Some(member) = member {
                    member.prepare_to_send(transactions, holders.cloned().collect());
                }
            }
            None => {
                joins.clear(&join.room_id, Successor::JoinOf(user.clone())).await?;
            }
        }
        // The copy is the one to keep, since it has no spare capacity.
        let kept = saved.clone();
        join.store(saved).await?;
        Ok(kept)
    }

    /// A member needs a feeder beside its witnesses.
    async fn with_goal_of_plain(
        &self,
        joins: &Joins,
        mut saved: SavedJoin,
        verified: Option<VerifiedJoin>,
    ) -> SavedJoin {
        saved.goal = self.goal(joins, &saved.status);
        if let Some(verified) = verified.filter(|_| saved.goal.until() < Stage::Resident) {
            let feeders = feeders::find(&joins.parts.client, &verified).await;
            if feeders.is_empty() {
                saved.goal.reside_unasked();
                saved.status.advice = Some(FEEDER_ADVICE.into());
            }
            saved.residents.splice(..0, feeders);
        }
        saved
    }

    async fn save_verified(
        &self,
        joins: &Joins,
        mut saved: SavedJoin,
    ) -> Result<SavedJoin, JobError> {
        let holders = holders_of(&self.join.holders, saved.status.event_id);
        let named =
            joins.rooms.context().settings.witnesses.servers.iter().chain(&self.request.via);
        saved.residents.extend(named.cloned());
        saved.residents.extend(holders.iter().cloned());
        saved.contacts = self.request.via.clone();
        let mut seen = BTreeSet::from([ServerName::from(joins.name())]);
        saved.residents.reverse();
        saved.residents.retain(|name| seen.insert(name.clone()));
        saved.residents.reverse();
        saved.status.held_by = holders.iter().cloned().collect();
        saved.status.advice = saved.status.witnesses.is_empty().then(|| HISTORY_ADVICE.into());
        saved.goal = self.goal(joins, &saved.status);
        // A contact may have overstated the room's size, and a room that is held already has to go on.
        let is_cheap = saved.status.entries
            < joins.rooms.context().settings.witnesses.notaries_from_entries
            || joins.rooms.get(&self.join.room_id).is_some();
        if saved.rests_on_notaries() && is_cheap {
            saved.goal.reside_unasked();
        }
        // No replica will hold a member's room, so its join would stay parked there. It is in the record.
        let replicas = &joins.residency.replicas;
        let copies = match saved.goal.until() {
            Stage::Resident => replicas.save_copies(&[saved.events()?.0.to_json().into()]).await,
            _ => replicas.save_records(None).await,
        };
        saved.status.copies = copies.unwrap_or(0);
        Ok(saved)
    }

    fn goal(&self, joins: &Joins, status: &JoinStatus) -> Goal {
        let settings = &joins.rooms.context().settings.witnesses;
        let earlier = self.earlier.as_ref().and_then(|it| it.read(|it| it.goal));
        let was_meant_as_member = earlier.is_some_and(Goal::is_meant_as_member);
        let circumstances = Circumstances {
            entries: status.entries,
            is_vouched: !status.witnesses.is_empty(),
            has_witnesses: joins.parts.policy.is_some(),
            may_use_notaries: settings.use_room_notaries
                && status.entries >= settings.notaries_from_entries,
            is_resident: joins.rooms.get(&status.room_id).is_some_and(|it| it.is_whole())
                && !was_meant_as_member,
            was_meant_as_member,
        };
        Goal::new(self.request.until, circumstances)
    }
}

fn count_join(joins: &Joins, outcome: &Result<SavedJoin, JoinError>) {
    let (metrics, status) = (&joins.rooms.context().metrics, outcome.as_ref().map(|it| &it.status));
    let label = status.map_or("failed", |status| &status.basis);
    metrics.joins.get_or_create(&[("outcome", label.into())]).inc();
    if let Ok(status) = status {
        metrics.join_seconds.observe(status.elapsed_ms as f64 / 1000.0);
    }
}

/// Does all that follows stage 1, until the join is forgotten or made anew.
pub(super) async fn carry_on(joins: Arc<Joins>, plain: Arc<dyn PlainJoins>, join: Arc<Join>) {
    if join.read(|it| it.status.stage) == Some(Stage::Resident) {
        tokio::select! {
            biased;
            () = Box::pin(until_room_is_found_lacking(&joins, &join)) => {}
            () = Box::pin(look_after(&joins, &plain, &join)) => return,
        }
        tracing::warn!(room = %join.room_id, "the room of a finished join is fetched again");
        let _ = join.save(SavedJoin::rewind).await;
    }
    Box::pin(look_after(&joins, &plain, &join)).await;
}

/// A join's record can reach a replica before its room does, and so outlast it. This returns if the room is
/// not whole here, and neither a replica nor the end of a loss will bring it.
async fn until_room_is_found_lacking(joins: &Joins, join: &Join) {
    let (rooms, room_id) = (&joins.rooms, &join.room_id);
    joins.residency.replicas.until_heard().await;
    while rooms.get(room_id).is_none_or(|it| !it.is_whole()) {
        let is_settled = joins.residency.replicas.has_room_list()
            && rooms.context().losses.unreadable(room_id).is_none()
            && rooms.get(room_id).is_none_or(|it| it.summary().standing == Standing::Joining);
        let copy = match rooms.require_not_deleted(room_id) {
            Err(_) => RoomCopy::Deleted,
            Ok(()) if is_settled => RoomCopy::Lacking,
            Ok(()) => RoomCopy::Unsettled,
        };
        if join.read(|it| Facts::of(it, copy).next_step()) == Some(Step::FetchAgain) {
            return;
        }
        sleep(Timers::DEFAULT.join.membership_check).await;
    }
    std::future::pending().await
}

/// That may be for good, so each part has an allocation of its own, which is freed when it ends.
async fn look_after(joins: &Joins, plain: &Arc<dyn PlainJoins>, join: &Join) {
    let Some((stage, id)) = join.read(|it| (it.status.stage, it.status.event_id)) else { return };
    let (parts, unfinished) = (&joins.parts, || (stage < Stage::Resident).then(|| join.saved())?);
    let stages = async {
        Box::pin(later_stages(joins, &**plain, join)).await;
        let is_sound = |it: &SavedJoin| {
            it.status.stage == Stage::Resident && it.status.withdrawn != Some(Withdrawal::Refuted)
        };
        if join.read(is_sound) == Some(true) {
            if stage < Stage::Resident {
                joins.members.hand_own_events_to(Vec::from_iter(joins.rooms.get(&join.room_id)));
            }
            Box::pin(watch_as_resident(joins, join)).await;
        }
    };
    let upkeep = async {
        let verified = unfinished().and_then(|it| it.verified_join().ok());
        if let Some(mut verified) = verified {
            // A member keeps this for good, and none of these tasks reads the evidence.
            verified.entries = Vec::new();
            verified.sealed.iter_mut().for_each(|it| it.certificate = Vec::new());
            let fraud = upkeep::watch_for_fraud(parts.disputes.convictions(), join, &verified);
            let fate = async {
                if verified.sealed.is_none() {
                    let loss = unwitnessed::watch_for_loss(parts, join, &verified);
                    tokio::join!(
                        loss,
                        unwitnessed::watch_for_denials(
                            &parts.client,
                            &joins.rooms,
                            join,
                            &verified
                        )
                    );
                }
            };
            let denial = refusals::watch_as_member(parts, &joins.members, join, &verified.join);
            let spread = upkeep::spread(parts, join, &verified);
            join_all([spread.boxed(), fraud.boxed(), fate.boxed(), denial.boxed()]).await;
        }
    };
    let membership = async {
        let members = &joins.members;
        let mut member =
            members.get(&join.room_id).filter(|it| it.join() == id && stage < Stage::Resident);
        if member.is_none() {
            let beginning = unfinished().and_then(|it| membership::saved_beginning(&it));
            if let Some(begin) = beginning.map(|it| members.begin(it).boxed()) {
                member = begin.await.ok().flatten();
            }
        }
        let check = Box::pin(cross_check::run(parts, join, member.as_ref()));
        if let Some(member) = &member {
            let erase_and_check = async {
                let turn = &joins.erasures_turn;
                tokio::join!(erasure::follow_member(join, member, &parts.records, turn), check);
                std::future::pending().await
            };
            tokio::select! {
                () = erase_and_check => {}
                () = membership::look_after(member, join, &joins.rooms) => {}
                () = reside_if_never_fed(member, join) => {}
            }
            members.hand_own_events_to(Vec::from_iter(joins.rooms.get(&join.room_id)));
            Box::pin(watch_after_early_handover(joins, join, member)).await;
        } else {
            check.await;
        }
    };
    let erase = erasure::follow_room(join, &joins.rooms);
    let parts = [stages.boxed(), upkeep.boxed(), membership.boxed(), erase.boxed()];
    join.ended.run_until_cancelled(join_all(parts)).await;
}

/// A room that a replica has handed back does not know which contacts the operator chose for its join.
pub(super) async fn restore_contacts(joins: Arc<Joins>, join: Arc<Join>) {
    let Some(saved) = join.saved().filter(|it| it.status.stage == Stage::Resident) else { return };
    let restore = async {
        let room = joins.rooms.once_held(&join.room_id).await;
        drop(room.watch().wait_for(|it| it.standing.is_serving()).await);
        // Anybody can get a name into a list of contacts, so each must have taken the join.
        let has_taken =
            |name: &&_| **name == saved.status.sender || saved.status.held_by.contains(name);
        for name in saved.contacts.iter().filter(has_taken) {
            let _ = joins.residency.sync.room(&room).add_contact(name, None).await;
        }
    };
    join.ended.run_until_cancelled(restore).await;
}

/// Keeps a finished join's status true. After a loss, the join can be back before its room is.
async fn watch_as_resident(joins: &Joins, join: &Join) {
    let room = joins.rooms.once_held(&join.room_id).await;
    let watch = || async {
        if let Some(Ok((event, _))) = join.read(SavedJoin::events) {
            upkeep::watch_membership(&room, join, &event).await;
        }
    };
    tokio::select! {
        biased;
        () = room.closed() => {}
        () = room.whenever_loaded(watch) => {}
    }
}

/// A room that was held before the join takes over from the member, even if stage 3 never comes.
async fn watch_after_early_handover(joins: &Joins, join: &Join, member: &Member) {
    let is_over = |SavedJoin { status, .. }: &SavedJoin| {
        status.stage == Stage::Resident || status.withdrawn == Some(Withdrawal::Refuted)
    };
    tokio::select! {
        biased;
        () = join.until(is_over) => {}
        () = watch_as_resident(joins, join), if !member.is_in_charge() => {}
    }
}

/// Has the join go on to stage 3 if no feed can keep this server up to date. Its operator can name other
/// witnesses, so their absence does not overrule a wish to stay a member.
async fn reside_if_never_fed(member: &Member, join: &Join) {
    if let Some(goal) = join.read(|it| it.goal).filter(|it| it.until() < Stage::Resident) {
        let reason = tokio::select! {
            biased;
            () = member.until_witnesses_are_absent(), if goal.is_open() => "too few witnesses are in the room",
            () = member.until_feeds_are_too_narrow() => "nobody merges the room's forward extremities",
        };
        tracing::warn!(room = %join.room_id, "{reason}, so this server fetches its history");
        let _ = join.save(|saved| saved.goal.reside_unasked()).await;
    }
    std::future::pending().await
}

async fn later_stages(joins: &Joins, plain: &dyn PlainJoins, join: &Join) {
    let mut pauses = Backoff::new(&Timers::DEFAULT.retry);
    let is_lost = |it: &SavedJoin| it.status.withdrawn == Some(Withdrawal::Lost);
    let next_step = |it: &SavedJoin| Facts::of(it, RoomCopy::Unsettled).next_step();
    loop {
        join.until(|it| next_step(it) != Step::Wait).await;
        let Some(saved) = join.read(|it| Box::new(it.clone())) else { return };
        let outcome = match next_step(&saved) {
            Step::Wait => continue,
            Step::None | Step::FetchAgain => return,
            Step::Verify => plain.finish(join, &saved).await.map_err(JobError::from),
            Step::Fetch => {
                Box::pin(async { stages_2_and_3(joins, join, &saved.verified_join()?).await }).await
            }
        };
        let Err(error) = outcome else { return };
        // The error may pass, as a full disk does. What has been fetched is not lost.
        if error.retry_after().is_some() {
            tracing::warn!(room = %join.room_id, %error, "the join is held up");
            *join.state_file.lock() = None;
            let pause = pauses.fail(&mut rand::rng());
            sleep(pause).await;
            continue;
        }
        // Stopping cancels work, and `roomstate join` stops as soon as it has seen the last stage.
        if !joins.parts.stop.is_requested() {
            tracing::error!(room = %join.room_id, %error, "the join cannot go on until a restart");
        }
        join.update(|saved| saved.status.error = Some(MatrixError::from(error).message));
        join.until(|it| !is_lost(it)).await;
    }
}

async fn stages_2_and_3(
    joins: &Joins,
    join: &Join,
    verified: &VerifiedJoin,
) -> Result<(), JobError> {
    join.until(|saved| saved.goal.until() >= Stage::WholeState).await;
    let stage_2 = async {
        loop {
            keep_whole_state(joins, join, verified).await?;
        }
    };
    let stage_3 = async {
        tokio::select! {
            biased;
            () = join.until(|saved| saved.contested.is_some()) => {}
            () = give_stage_2_its_head_start(join) => {}
        }
        join.until(|saved| saved.goal.until() >= Stage::Resident).await;
        let verified = &with_present_residents(joins, join, verified);
        residency::run(&joins.residency, &joins.parts, join, verified).await
    };
    let is_right = tokio::select! { failed = stage_2 => failed, settled = stage_3 => settled }?;
    // The files are removed first, since nothing would remove them after the last stage is saved.
    // Readers that have them open can go on.
    joins.remove_state_files(&join.room_id).await?;
    if is_right {
        if let Some(member) = joins.members.get(&join.room_id) {
            cross_check::until_handed_over(join, &member).await;
        } else if let Some(room) = joins.rooms.get(&join.room_id) {
            // A membership is suspended while the settings give it no witnesses.
            joins.clear(&join.room_id, Successor::Other).await?;
            joins.members.hand_own_events_now(&room).await?;
        }
        // Whoever waits for this stage hears nothing after it, and the user may be out by now.
        if let Some(room) = joins.rooms.get(&join.room_id)
            && join.status().is_some_and(|it| it.withdrawn != Some(Withdrawal::Refuted))
        {
            let _ = upkeep::check_membership(&room, join, &verified.join).await;
        }
        reach(join, Stage::Resident).await?;
    }
    *join.state_file.lock() = None;
    Ok(())
}

/// Fetches the state at the join, and keeps it and a copy of the current state. It returns when a gap
/// may have hidden redactions of their events, and the next call then begins anew.
async fn keep_whole_state(
    joins: &Joins,
    join: &Join,
    verified: &VerifiedJoin,
) -> Result<(), JobError> {
    if let Some(member) = joins.members.get(&join.room_id).filter(Member::has_outdated_state_files)
    {
        *join.state_file.lock() = None;
        joins.remove_state_files(&join.room_id).await?;
        member.note_state_files_removed().await?;
    }
    let path = joins.rooms.context().folder.state_file(&join.room_id);
    let copy = joins.rooms.context().folder.current_state_file(&join.room_id);
    // Residents refuse the chunks to a server that is out of the room.
    let state = loop {
        join.until(|saved| saved.status.withdrawn.is_none()).await;
        if let Some(member) = joins.members.in_charge(&join.room_id) {
            member.until_taking_part().await;
        }
        let contacts = join.read(|it| it.contacts.clone()).unwrap_or_default();
        let verified = &with_present_residents(joins, join, verified);
        tokio::select! {
            state = whole_state::fetch(&joins.parts, path.clone(), join, verified) => break state?,
            () = join.until(|it| it.status.withdrawn.is_some() || it.contacts != contacts) => {}
        }
    };
    *join.state_file.lock() = Some(state.clone());
    reach(join, Stage::WholeState).await?;
    let Some(member) = joins.members.get(&join.room_id) else {
        return std::future::pending().await;
    };
    let erasing = whole_state::keep_erasing(state.clone(), &member);
    let seed: Seed = Arc::new(move |take: &mut dyn FnMut(_) -> _| state.each(take));
    let seed = seed_while_there(path.clone(), seed);
    let copying = async {
        tokio::select! {
            biased;
            _ = join.until(|saved| saved.goal.until() > Stage::WholeState) => {}
            () = member.keep_whole_state(copy, verified.join.prev_events().into(), seed) => {}
        }
        std::future::pending().await
    };
    tokio::select! {
        failed = erasing => failed,
        never = copying => never,
        () = member.until_state_files_are_outdated() => Ok(()),
    }
}

/// The residents of the day of the join may be long gone.
fn with_present_residents(
    joins: &Joins,
    join: &Join,
    verified: &VerifiedJoin,
) -> Box<VerifiedJoin> {
    let named = join.read(|it| it.residents.clone()).unwrap_or_default();
    let mut others = BTreeSet::from_iter(joins.rooms.context().settings.witnesses.servers.clone());
    others.extend(joins.members.get(&join.room_id).iter().flat_map(|it| it.residents()));
    others.retain(|name| !named.contains(name) && joins.is_contact(name));
    Box::new(VerifiedJoin {
        residents: others.into_iter().chain(named).collect(),
        ..verified.clone()
    })
}

async fn give_stage_2_its_head_start(join: &Join) {
    let mut head_start = HeadStart::new(now().time, &Timers::DEFAULT);
    while let Some(old) = join.status().filter(|status| status.stage < Stage::WholeState) {
        head_start.note_entries(now().time, old.entries_fetched);
        let has_moved = |SavedJoin { status, .. }: &SavedJoin| {
            status.entries_fetched > old.entries_fetched || status.stage > old.stage
        };
        if timeout(head_start.ends_at().since(now().time), join.until(has_moved)).await.is_err() {
            return;
        }
    }
}

async fn reach(join: &Join, stage: Stage) -> Result<(), JobError> {
    tracing::info!(room = %join.room_id, ?stage, "the join has reached its next stage");
    join.save(|saved| saved.status.stage = saved.status.stage.max(stage)).await
}
