//! A room's present: what new events build on, who may act now, and who may read what.
//!
//! [`roomstate_protocol::parents`] chooses the parents. This module runs it on a real room, stores
//! its choice, and answers from the resulting state. `docs/protocol/present-state.md` and
//! `docs/protocol/access.md` have the rules.

mod access;
pub(super) mod acl;
mod condition;
mod draft;
mod dummy;
mod evasion;
mod forbidding;
mod graph;
mod late_removals;
mod leaves;
mod losses;
mod overruled;
mod removal;
mod revived_joins;
mod unhidden;
mod withdrawn;

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;

use rand::SeedableRng;
use roomstate_event::{EventId, Pdu, ServerName};
use roomstate_federation::now;
use roomstate_protocol::admission::Sender;
use roomstate_protocol::feed::wire::MAX_CITED_HEADS;
pub use roomstate_protocol::parents::Joiner;
use roomstate_protocol::parents::{Ancestors, NEAR, Parents, Position};
use roomstate_protocol::{Random, Time, Timers};
use roomstate_room::{Restrictions, Room, StateId};
use roomstate_store::Database;
use roomstate_store::tables::{PRESENT_STATE, Table};
use serde::Serialize;
use serde::de::DeserializeOwned;

pub use self::access::Access;
pub use self::acl::allows as acl_allows;
pub use self::condition::Condition;
pub(crate) use self::condition::{ACL, Unwanted, cite_renewed, loses_a_level, require_harmless};
pub use self::draft::Draft;
use self::graph::{LastReplay, RoomGraph};
pub use self::losses::{StateReset, UndoneEntry};
use super::{Context, Standing};
use crate::JobError;

const TIMERS: &Timers = &Timers::DEFAULT;
const PARENTS_KEY: &str = "parents";
const UNPAID_KEY: &str = "held back";
/// A feed's heads are costly for its witnesses if merging them compares more entries than this. It
/// then takes about a millisecond, and as much again to hash the result.
const COSTLY_FEED_MERGE: usize = 512;
/// How far back a feed looks for unmerged events.
const UNMERGED_WINDOW: usize = 1 << 16;

/// A room as it stands now. [`LiveRoom::present`](super::LiveRoom::present) gives it.
pub struct Present<'a> {
    pub(super) room: &'a mut Room<Database>,
    pub(super) memory: &'a mut PresentMemory,
    pub(super) context: &'a Context,
    pub(super) standing: Standing,
    /// Each with its referrer, unless our operator chose it.
    pub(super) join_contacts: &'a BTreeMap<ServerName, Option<ServerName>>,
}

/// What a room remembers of its present from one job to the next.
pub(super) struct PresentMemory {
    parents: Parents,
    last_replay: LastReplay,
    lacks_dummy_sender: bool,
    /// When a feed last had too few heads or an overdue branch, while that still matters.
    crowded_feed_at: Option<Time>,
    /// The last heads of a feed, if those were more than an event can cite.
    wide_heads: Vec<Position>,
    view: Option<View>,
    /// When the parents were last stored, and how many events the room had then.
    stored: Option<(Time, Position)>,
    stored_unpaid: Vec<Position>,
    /// How often a new view has differed from the last in more than joins.
    revisions: u64,
    /// [`Room::acls_made_whole`] when the view's ACLs were read.
    acls_made_whole: u64,
    /// For some servers, how far the log has been searched for a user of theirs, and with what result.
    past_users: HashMap<String, (Position, bool)>,
    /// The same for their accepted joins.
    past_joins: HashMap<String, (Position, bool)>,
    visibility: access::VisibilityHistory,
    late_removals: late_removals::LateRemovals,
    memberships: leaves::Memberships,
    readers: removal::Readers,
    revived_joins: revived_joins::RevivedJoins,
    hidden: unhidden::Hidden,
    withdrawn: withdrawn::Withdrawn,
}

/// The two states that permissions rest on: that of the chosen parents, and the replayed one.
struct View {
    /// When it was last found to be up to date, and [`Parents::changes`] at that time.
    checked: (Time, u64),
    parents: Vec<Position>,
    merged: Ancestors,
    state: StateId,
    restrictions: Arc<Restrictions>,
    /// The position and the content of each ACL that can refuse a server, once they are read.
    acls: Option<Arc<[(Position, String)]>>,
    /// The last server that asked, the room's length then, and what it may read.
    last_access: Option<(String, usize, Access)>,
    /// The room's length when this state was last compared with that of all forward extremities.
    compared_at: usize,
    /// Whether the room was still fetching its history, so that this state was never its present.
    is_past: bool,
}

impl PresentMemory {
    pub(super) fn wants_dummy_event(&self) -> bool {
        self.parents.wants_dummy_event()
    }

    pub(super) fn changes(&self) -> u64 {
        self.parents.changes()
    }

    pub(super) fn has_crowded_feed(&self) -> bool {
        self.crowded_feed_at.is_some()
    }

    pub(super) fn wants_current_state(&self) -> bool {
        self.last_replay.wants_current_state
    }

    /// Goes on from the parents that the room has stored. Parents that cannot be read count as
    /// none: the database reports its own failures.
    pub(super) fn load(room: &mut Room<Database>, own_name: &ServerName) -> Self {
        let [stored, unpaid] = [PARENTS_KEY, UNPAID_KEY].map(|key| {
            let ids: Vec<EventId> = read(room, PRESENT_STATE, key).unwrap_or_default();
            Vec::from_iter(ids.iter().filter_map(|id| room.position(id)))
        });
        let (now, mut last_replay) = (now().time, LastReplay::default());
        let mut graph = RoomGraph { room, last_replay: &mut last_replay, is_catching_up: true };
        let random = Random::from_rng(&mut rand::rng());
        let mut parents = Parents::new(now, &graph, stored, own_name, TIMERS, random);
        parents.restore_unpaid(now, &graph, &unpaid);
        let view = (!parents.chosen().is_empty()).then(|| View::of(now, &parents, &mut graph).ok());
        Self {
            memberships: leaves::Memberships::load(room, parents.merged()),
            parents,
            last_replay,
            view: view.flatten(),
            lacks_dummy_sender: false,
            crowded_feed_at: None,
            wide_heads: Vec::new(),
            stored: None,
            stored_unpaid: unpaid,
            revisions: 0,
            acls_made_whole: 0,
            past_users: HashMap::new(),
            past_joins: HashMap::new(),
            visibility: access::VisibilityHistory::default(),
            late_removals: late_removals::LateRemovals::default(),
            readers: removal::Readers::default(),
            revived_joins: revived_joins::RevivedJoins::default(),
            hidden: unhidden::Hidden::default(),
            withdrawn: withdrawn::Withdrawn::load(room),
        }
    }
}

impl View {
    fn of(now: Time, parents: &Parents, graph: &mut RoomGraph) -> Result<Self, JobError> {
        let state = graph.state_after(parents.chosen())?;
        graph.room.set_present(state);
        Ok(Self {
            checked: (now, parents.changes()),
            parents: parents.chosen().to_vec(),
            merged: parents.merged().clone(),
            state,
            restrictions: graph.restrictions_of(parents)?,
            acls: None,
            last_access: None,
            compared_at: 0,
            is_past: false,
        })
    }
}

/// Parents and restrictions.
impl Present<'_> {
    /// The chosen parents. In a busy room they may lack the joins and messages of the last few
    /// milliseconds.
    pub fn parents(&mut self) -> Result<Vec<EventId>, JobError> {
        let (parents, mut graph) = self.parts();
        let chosen = parents.choose_shared(now().time, &mut graph).to_vec();
        Ok(self.ids(&chosen))
    }

    /// The state after the chosen parents.
    pub fn state(&mut self) -> Result<StateId, JobError> {
        self.renew_view()?;
        Ok(self.view()?.0.state)
    }

    /// The state after the chosen parents and those of our own events that they lack.
    pub(crate) fn state_with_own(&mut self) -> Result<StateId, JobError> {
        let chosen = self.parents()?;
        let own = self.ids(&Vec::from_iter(self.memory.parents.unmerged_own()));
        if own.is_empty() {
            return self.state();
        }
        Ok(self.room.state_after(&[chosen, own].concat())?)
    }

    /// The `prev_events` for a new event of one of our users.
    pub fn parents_for_event(&mut self) -> Result<Vec<EventId>, JobError> {
        self.derive(|parents, graph| parents.for_event(now().time, graph))
    }

    /// The `prev_events` for a dummy event that is wanted, if it is still needed.
    pub fn parents_for_dummy_event(&mut self) -> Result<Option<Vec<EventId>>, JobError> {
        let parents =
            self.derive(|it, graph| it.for_dummy_event(now().time, graph).unwrap_or_default())?;
        Ok((!parents.is_empty()).then_some(parents))
    }

    /// Whether a dummy event may be sent now, if the room `is_busy` with others' far events or not.
    pub(super) fn may_send_dummy_event(&mut self, is_busy: bool) -> bool {
        let (parents, mut graph) = self.parts();
        parents.may_send_dummy_event(now().time, &mut graph, is_busy)
    }

    /// Says that a member depends on a feed of this room.
    pub fn note_feed(&mut self) {
        self.memory.crowded_feed_at = Some(now().time);
        self.crowd();
    }

    /// The number of forward extremities, if a member depends on a feed that has too few heads for
    /// them, or that could leave an overdue one out.
    pub fn crowd(&mut self) -> Option<usize> {
        let (parents, mut graph) = self.parts();
        let extremities = parents.unmerged(&graph, &[]).len();
        let is_crowded =
            extremities > MAX_CITED_HEADS || parents.has_overdue_branch(now().time, &mut graph);
        let fed_at = &mut self.memory.crowded_feed_at;
        fed_at.take_if(|at| !is_crowded || now().since(*at) > TIMERS.parents.feed_abandoned);
        fed_at.map(|_| extremities)
    }

    /// The `prev_events` for a dummy event that makes the forward extremities fewer.
    pub fn parents_for_crowd(&mut self) -> Result<Vec<EventId>, JobError> {
        // A heal has its own time for merging.
        let is_healing = self.is_amid_backlog() || self.has_other_side();
        self.derive(|parents, graph| match is_healing {
            true => parents.for_event(now().time, graph),
            false => parents.for_merge(now().time, graph),
        })
    }

    /// Says whether one of our users can send dummy events. If not, feeds and templates merge.
    pub fn note_dummy_sender(&mut self, has_sender: bool) {
        self.memory.lacks_dummy_sender = !has_sender;
    }

    /// The heads of a member's feed, and whether they leave events out only to spare the witnesses a
    /// costly merge.
    pub fn parents_for_feed(&mut self) -> Result<(Vec<EventId>, bool), JobError> {
        let newest = self.derive(|parents, graph| parents.for_feed(now().time, graph))?;
        let are_costly = self.room.is_new_merge_above(&newest, COSTLY_FEED_MERGE)?;
        let heads = Vec::from_iter(newest.iter().filter_map(|id| self.room.position(id)));
        let heads =
            self.derive(|it, graph| it.spare_witnesses(now().time, graph, heads, are_costly))?;
        let lags = heads != newest;
        Ok((self.widen_feed(heads)?, lags))
    }

    /// The forward extremities that members get beside the `heads` of a feed, oldest first.
    pub fn unmerged_for_feed(&mut self, heads: &[EventId]) -> Result<Vec<EventId>, JobError> {
        let heads = Vec::from_iter(heads.iter().filter_map(|id| self.room.position(id)));
        self.derive(|parents, graph| parents.unmerged(graph, &heads))
    }

    /// Up to `limit` of those extremities and their ancestors, the newest first, for a member that
    /// holds the events `held`. Old events that the chosen parents lead to are left to its heads. After a
    /// heal a whole backlog may lie between those and a lagging extremity.
    pub fn unmerged_events(
        &self,
        from: &[EventId],
        held: &[EventId],
        limit: usize,
    ) -> Vec<Position> {
        let (merged, end) = (self.memory.parents.merged(), self.room.end());
        let is_held = |event| event + NEAR < end && merged.contains(event);
        self.room.events_between_unless(from, held, (limit, UNMERGED_WINDOW), is_held)
    }

    /// The `prev_events` for a join template.
    pub fn parents_for_template(&mut self, joiner: Joiner) -> Result<Vec<EventId>, JobError> {
        self.derive(|parents, graph| parents.for_template(now(), graph, joiner))
    }

    /// The bans, kicks, ACLs, join rules and power levels that are in force although they are no
    /// ancestors of the chosen parents.
    pub fn restrictions(&mut self) -> Result<Vec<EventId>, JobError> {
        self.restriction_positions().map(|events| self.ids(&events))
    }

    /// The same, by position.
    pub(super) fn restriction_positions(&mut self) -> Result<Vec<Position>, JobError> {
        let (parents, mut graph) = self.parts();
        parents.choose_shared(now().time, &mut graph);
        Ok(graph.restrictions_of(parents)?.events().to_vec())
    }

    /// Whether an event is one of the chosen parents, or an ancestor of one.
    pub fn has_merged(&mut self, id: &EventId) -> Result<bool, JobError> {
        let (parents, mut graph) = self.parts();
        parents.choose(now().time, &mut graph);
        Ok(graph.room.position(id).is_some_and(|event| parents.merged().contains(event)))
    }

    /// Whether the last choice left a far branch for later.
    pub fn has_deferred(&self) -> bool {
        self.memory.parents.has_deferred()
    }

    /// Whether the other side of a partition is still to be merged.
    pub fn has_other_side(&mut self) -> bool {
        let (parents, mut graph) = self.parts();
        parents.choose(now().time, &mut graph);
        parents.has_other_side()
    }

    /// Parents whose state is close to that of any server's merge with that side, if there is one.
    pub(crate) fn parents_with_other_side(&mut self) -> Result<Vec<EventId>, JobError> {
        self.derive(|parents, graph| {
            parents.choose(now().time, graph);
            parents.with_other_side().unwrap_or_default()
        })
    }

    /// Says that a remote server's join has just been let in here.
    pub fn note_join(&mut self) {
        self.memory.parents.note_join(now().time);
    }

    /// Charges `origin` for its event that has just resolved, and that counts as `weight` far ones.
    pub(super) fn charge_merge_budget(&mut self, event: Position, origin: &[Sender], weight: u32) {
        let (parents, graph) = self.parts();
        parents.charge_merge_budget(now().time, &graph, event, origin, weight);
    }

    /// Whether new events keep off an event, because of the merge budget.
    pub(super) fn is_excluded(&mut self, event: Position) -> bool {
        let (parents, graph) = self.parts();
        parents.excludes(now().time, &graph, event)
    }

    /// Says that many events are about to come at once.
    pub fn expect_backlog(&mut self) {
        match (self.standing.is_serving(), self.parts()) {
            (true, (parents, mut graph)) => parents.expect_backlog(now(), &mut graph),
            (false, (parents, _)) => parents.note_backlog(now().time, true),
        }
    }

    /// Says that part of a backlog has come, and whether more will.
    pub fn note_backlog(&mut self, more: bool) {
        self.memory.parents.note_backlog(now().time, more);
    }

    /// Moves to the heaviest branch, for a room that has just caught up. A backlog would keep the
    /// parents where they were before it, which may be at the create event.
    pub(super) fn leave_the_past(&mut self) {
        let (parents, mut graph) = self.parts();
        parents.note_backlog(now().time, false);
        parents.choose(now().time, &mut graph);
    }

    /// Whether more of a backlog is expected.
    pub fn is_amid_backlog(&self) -> bool {
        self.memory.parents.is_amid_backlog(now().time)
    }

    /// Whether one verifying server's template may serve others too.
    pub(crate) fn may_share_template(&mut self) -> bool {
        let (parents, graph) = self.parts();
        parents.may_share_template(now().time, &graph)
    }

    /// About how many events templates are built on.
    pub fn events_in_use(&mut self) -> usize {
        let (parents, graph) = self.parts();
        parents.events_in_use(now().time, &graph)
    }

    /// Brings the present up to date before a commit, so that the parents are stored with the
    /// events and a state reset is noticed although nobody asks. Where that is costly, it is done
    /// once in a while.
    pub(super) fn prepare_commit(&mut self) -> Result<(), JobError> {
        let (now, is_serving, stored) =
            (now().time, self.standing.is_serving(), self.memory.stored);
        self.store_unpaid()?;
        let (parents, graph) = self.parts();
        parents.observe(now, &graph);
        let is_amid_backlog = parents.is_amid_backlog(now);
        let is_urgent =
            parents.last_restricting() >= stored.map(|(_, end)| end) && !is_amid_backlog;
        let is_cheap = !(parents.is_busy() || parents.has_deferred() || is_amid_backlog);
        let is_due = stored.is_none_or(|(at, _)| now.since(at) >= TIMERS.parents.idle_choice);
        if is_serving && (is_urgent || is_cheap || is_due) {
            self.renew_view()?;
        }
        if is_serving && (is_urgent || is_due) {
            self.store_parents()?;
        }
        Ok(())
    }

    /// Stores the unpaid far events with the events, so that no restart has us build on them.
    fn store_unpaid(&mut self) -> Result<(), JobError> {
        let unpaid = self.memory.parents.unpaid();
        if unpaid != self.memory.stored_unpaid {
            let ids = self.ids(&unpaid);
            write(self.room, PRESENT_STATE, UNPAID_KEY, &ids)?;
            self.memory.stored_unpaid = unpaid;
        }
        Ok(())
    }

    fn store_parents(&mut self) -> Result<(), JobError> {
        self.memory.stored = Some((now().time, self.room.end()));
        let parents = self.ids(self.memory.parents.chosen());
        write(self.room, PRESENT_STATE, PARENTS_KEY, &parents)
    }

    /// Parents to build on, which only a room that is caught up can give.
    fn derive(
        &mut self,
        derive: impl FnOnce(&mut Parents, &mut RoomGraph) -> Vec<Position>,
    ) -> Result<Vec<EventId>, JobError> {
        if !self.standing.is_serving() {
            return Err(catching_up());
        }
        // In a smaller room no merge is large enough to be worth an event.
        let is_large = self.room.len() as u64 > self.context.settings.limits.ancient_entries;
        self.memory.parents.use_dummy_events(is_large && !self.memory.lacks_dummy_sender);
        let (parents, mut graph) = self.parts();
        let derived = derive(parents, &mut graph);
        Ok(self.ids(&derived))
    }

    fn parts(&mut self) -> (&mut Parents, RoomGraph<'_>) {
        let PresentMemory { parents, last_replay, .. } = &mut *self.memory;
        if !self.standing.is_serving() {
            parents.note_catching_up(now().time);
        }
        let is_catching_up = !self.standing.is_serving() || parents.is_amid_backlog(now().time);
        (parents, RoomGraph { room: self.room, last_replay, is_catching_up })
    }

    /// The view that permissions rest on. It has every restriction that the room holds. In a busy
    /// room it may lack the newest joins, which then count like any that are not merged.
    fn view(&mut self) -> Result<(&mut View, &mut Room<Database>), JobError> {
        let (now, (parents, graph)) = (now().time, self.parts());
        parents.observe(now, &graph);
        let (is_busy, changes) = (parents.is_busy(), parents.changes());
        let still_serves = |view: &View| {
            view.checked.1 == changes && now.since(view.checked.0) < TIMERS.parents.shared_state
        };
        if !(is_busy && self.memory.view.as_ref().is_some_and(still_serves)) {
            self.renew_view()?;
        }
        let view = self.memory.view.as_mut().ok_or_else(catching_up)?;
        let made_whole = self.room.acls_made_whole();
        if std::mem::replace(&mut self.memory.acls_made_whole, made_whole) != made_whole {
            (view.acls, view.last_access) = (None, None);
            self.memory.revisions += 1;
        }
        Ok((view, self.room))
    }

    fn renew_view(&mut self) -> Result<(), JobError> {
        let (now, old, is_past) =
            (now().time, self.memory.view.take(), self.standing == Standing::Joining);
        let (parents, mut graph) = self.parts();
        parents.choose(now, &mut graph);
        match old {
            Some(mut old)
                if old.parents == parents.chosen() && old.checked.1 == parents.changes() =>
            {
                let restrictions = graph.restrictions_of(parents)?;
                if restrictions.events() != old.restrictions.events() {
                    old = View { restrictions, acls: None, last_access: None, ..old };
                    self.memory.revisions += 1;
                }
                self.memory.view = Some(View { checked: (now, old.checked.1), is_past, ..old });
            }
            old => {
                let new = View { is_past, ..View::of(now, parents, &mut graph)? };
                if let Some(old) = old.filter(|old| !old.is_past && old.state != new.state) {
                    self.note_losses(&old, &new)?;
                }
                self.memory.view = Some(new);
            }
        }
        Ok(())
    }

    fn ids(&self, events: &[Position]) -> Vec<EventId> {
        events.iter().map(|&event| self.room.id_at(event)).collect()
    }
}

pub(super) fn catching_up() -> JobError {
    JobError::unavailable("this server is catching up with the room")
}

fn read<T: DeserializeOwned + Default>(
    room: &mut Room<Database>,
    table: Table,
    key: &str,
) -> Result<T, JobError> {
    let json = room.log_mut().get(table, key.as_bytes())?;
    Ok(json.and_then(|json| serde_json::from_slice(&json).ok()).unwrap_or_default())
}

fn write(
    room: &mut Room<Database>,
    table: Table,
    key: &str,
    value: &impl Serialize,
) -> Result<(), JobError> {
    let json = serde_json::to_vec(value).map_err(JobError::invalid)?;
    Ok(room.log_mut().put(table, key.as_bytes(), &json)?)
}

/// An event that a resolved event or a state refers to, and that the room must therefore hold.
pub(super) fn held(room: &mut Room<Database>, id: &EventId) -> Result<Pdu, JobError> {
    room.event(id)?.ok_or_else(|| JobError::internal(format!("{id} is not held")))
}
