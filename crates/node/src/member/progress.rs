//! What a member keeps across restarts, and where. It all lies in the server's own records.
//!
//! | Table | Key after the room's tag | Value |
//! |---|---|---|
//! | `member rooms` | | the create event |
//! | `member progress` | | a [`Progress`] |
//! | `member outbox` | an event ID | an event of ours that the witnesses may not have yet |
//! | `member left over` | an event ID | an acknowledged event of ours that the heads may not lead to |
//! | `member own copies` | an event ID | an event of ours that they lead to |
//! | `member own order` | a number | the ID of such an event |
//! | `member marks`, `member mark index` | | the [ledger](super::ledger) |
//! | `member second looks` | an event ID | why it was to be judged again. Only formats 6 and 7 wrote it |
//! | `member spare copies` | an event ID | that event, redacted and signed. Only format 6 wrote it |
//! | `member forgotten` | the ID of an event that has left the timeline | |
//! | `member forgotten order` | a slot | that event's time and ID |
//! | `member own joins` | one of our users | the ID of its last join that has left the outbox |
//! | `member transactions` | a hash of a transaction ID | when it was used, any refusal, and its event |
//! | `member timeline` | a position | an event with its verdict and its signatures |
//! | `member positions` | an event ID | its position |
//! | `member redacted` | a target, and the server that it must be from | the position of its redaction. Only earlier versions wrote it |
//! | `member anchors` | a position | the certificate of the move that ended there |
//! | `member scrollbacks` | the name in a token | when it was given, and the links below that place |

use std::collections::{BTreeSet, HashMap};
use std::io;
use std::ops::Range;
use std::sync::Arc;

use roomstate_certificate::steps::Draft;
use roomstate_certificate::{At, Checkpoint, Hash, Link, StatementSignature};
use roomstate_event::{EventId, Pdu, RoomVersion, ServerName, base64};
pub(super) use roomstate_protocol::feed::view::View as Moves;
use roomstate_store::Database;
pub(super) use roomstate_store::tables::member::*;
use roomstate_store::tables::{self, Scope, TAG_BYTES, Table};
use serde::{Deserialize, Serialize};

use super::discretion::Discretion;
use super::ending::{Ending, shared};
use super::extent::{Cursor, Extent};
use super::outgoing::{self, Outgoing};
use super::own_tips::OwnTips;
use super::{Beginning, MemberError};

/// A cursor stays good for this many restarts.
const MAX_EPOCHS: usize = 64;
/// After its tag, a key has at most so many bytes that can be anything.
const LONGEST_HASHES: usize = 64;

/// How far a member has followed its room.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Progress {
    /// The join by which this server became a member.
    pub join: EventId,
    /// The heads with their seals. At first they are the join's parents.
    pub heads: Checkpoint,
    /// The hash of the state after the heads, and how many entries it has.
    pub state_hash: String,
    pub entries: u64,
    /// The certificate of that state in base64, once a feed has brought one.
    pub certificate: Option<String>,
    /// The power levels in that state.
    pub power_levels: Option<EventId>,
    /// The greatest `depth` among the heads, as far as their events have come.
    pub depth: u64,
    /// How many forward extremities the heads leave out, in the feeder's word.
    #[serde(default)]
    pub unmerged: usize,
    /// Events that lead to every ban which the heads may have. There are none once the operator has given them up.
    #[serde(default)]
    pub ban_heads: Vec<EventId>,
    pub timeline: Extent,
    /// The timeline's earlier epochs, newest first, each with the position at which it ended.
    #[serde(default)]
    pub earlier_epochs: Vec<(u32, u64)>,
    /// The `origin_server_ts` of the join.
    pub joined_ms: i64,
    /// The earlier heads, the gaps and the pending events. After a removal its heads are beyond those above.
    #[serde(default, with = "shared")]
    pub moves: Arc<Moves>,
    /// Positions among which are events that came without their content, and that no second resident has been asked for.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub new_blanks: Option<Range<u64>>,
    pub residents: Vec<ServerName>,
    /// If the witnesses are the room's notaries, their appointments as of the join.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub notary_appointments: Option<Vec<String>>,
    pub ending: Option<Ending>,
    /// After a removal: the last events that this server may read, and the hash of the state after them.
    #[serde(default)]
    pub last_readable: Option<(Vec<EventId>, String)>,
    #[serde(default)]
    pub discretion: Discretion,
    /// Whether the room has a policy entry, once a resident has said so or one has passed. Without
    /// one, nothing about a policy server is looked up.
    #[serde(default)]
    pub has_policy: Option<bool>,
    /// How often a move has left events out, and how often one had when the state was last proven to lack such an entry.
    #[serde(default)]
    pub gaps_opened: u64,
    #[serde(default)]
    pub no_policy_after_gaps: Option<u64>,
    /// Whether it has obeyed or may have missed a redaction, whose target may lie in a damaged copy of the database.
    #[serde(default)]
    pub has_erased: bool,
    /// Whether it may have missed a redaction since the files of the whole state were begun.
    #[serde(default)]
    pub outdates_state_files: bool,
    #[serde(default)]
    pub own: OwnTips,
    /// The server's [newest loss](super::restored::newest_loss) that this membership knows of.
    #[serde(default)]
    pub last_loss: Option<u64>,
    /// Whether the witnesses have yet to confirm the heads since that loss.
    #[serde(default)]
    pub is_restored: bool,
    /// The event in the outbox from which on no witness has said that it has any.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub first_unsaved: Option<EventId>,
    #[serde(flatten)]
    pub earlier: Earlier,
}

/// What only format 7 and earlier ones have in their [`Progress`], for the [migration](super::migration).
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Earlier {
    /// They always have two places for gaps.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub gaps: Vec<Option<Gap>>,
    /// Whether each restriction in the timeline has been listed for a second look. Format 5 listed none.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub has_listed_restrictions: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Gap {
    /// The heads from before it.
    pub held: Vec<EventId>,
    /// It orders the gaps.
    #[serde(default)]
    pub opened_at: u64,
}

/// The keys of one room's rows.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Tables([u8; TAG_BYTES]);

impl Progress {
    pub fn new(beginning: &Beginning) -> Self {
        let Beginning { create, join, parents, power_levels, sender, residents, .. } = beginning;
        Self {
            join: join.id(),
            heads: Checkpoint { create: create.id(), seals: parents.clone() },
            state_hash: beginning.state_hash.to_string(),
            entries: beginning.entries,
            certificate: None,
            power_levels: power_levels.as_ref().map(Pdu::id),
            depth: join.depth(),
            unmerged: 0,
            ban_heads: ids_of(parents),
            timeline: Extent::new(),
            joined_ms: join.origin_server_ts(),
            moves: Arc::new(Moves::new(At::heads(ids_of(parents)).events().into())),
            new_blanks: None,
            residents: [sender].into_iter().chain(residents).cloned().collect(),
            notary_appointments: beginning.notary_appointments.clone(),
            ending: None,
            last_readable: None,
            earlier_epochs: Vec::new(),
            has_policy: beginning.has_policy,
            gaps_opened: 0,
            no_policy_after_gaps: None,
            has_erased: false,
            outdates_state_files: false,
            own: OwnTips::default(),
            last_loss: None,
            is_restored: false,
            first_unsaved: None,
            earlier: Earlier::default(),
            discretion: Discretion::new(beginning.join_rules.as_ref()),
        }
    }

    /// Begins a new epoch of the timeline, in which the cursors that were given so far stay good.
    pub fn begin_epoch(&mut self) {
        self.earlier_epochs.truncate(MAX_EPOCHS - 1);
        self.earlier_epochs.insert(0, (self.timeline.epoch, self.timeline.next));
        self.timeline.epoch = rand::random();
    }

    /// Whether a cursor was given for this timeline, and not for events that were lost with a disk.
    pub fn owns(&self, Cursor { epoch, position }: Cursor) -> bool {
        epoch == self.timeline.epoch
            || self.earlier_epochs.iter().any(|&(it, end)| it == epoch && position <= end)
    }

    pub fn head_ids(&self) -> Vec<EventId> {
        ids_of(&self.heads.seals)
    }

    pub fn at(&self) -> At {
        At::heads(self.head_ids())
    }

    pub fn parsed_state_hash(&self) -> Result<Hash, MemberError> {
        self.state_hash.parse().map_err(MemberError::unanswered)
    }

    /// The heads after which the newest state is that this server may read, and the hash of that state.
    pub fn last_state(&self) -> Option<(At, Hash)> {
        match &self.last_readable {
            Some((last, state_hash)) => Some((At::heads(last.clone()), state_hash.parse().ok()?)),
            None => Some((self.at(), self.parsed_state_hash().ok()?)),
        }
    }

    /// The witnesses' signatures in the certificate of the heads.
    pub fn signatures(&self) -> Vec<StatementSignature> {
        let bytes = self.certificate.as_deref().and_then(base64::decode).unwrap_or_default();
        let anchors = Draft::from_bytes(&bytes).map(|(draft, _)| draft.plan.anchors);
        anchors.into_iter().flatten().flat_map(|anchor| anchor.signatures).collect()
    }

    /// The witnesses whose those are.
    pub fn signers(&self) -> BTreeSet<ServerName> {
        self.signatures().into_iter().map(|it| it.server.into()).collect()
    }

    /// A quiet room brings a fresher certificate for the same heads, which is not worth an fsync.
    pub fn differs_on_disk_from(&self, other: &Self) -> bool {
        (&self.heads, self.timeline, &self.ending, self.certificate.is_some())
            != (&other.heads, other.timeline, &other.ending, other.certificate.is_some())
            || !Arc::ptr_eq(&self.moves, &other.moves)
            || self.own != other.own
            || self.first_unsaved != other.first_unsaved
            || (self.last_loss, self.is_restored) != (other.last_loss, other.is_restored)
            || self.outdates_state_files != other.outdates_state_files
    }
}

impl Tables {
    pub fn of(create: &Pdu) -> Self {
        Self(std::array::from_fn(|index| create.id().as_bytes()[index]))
    }

    pub fn key(self, rest: impl AsRef<[u8]>) -> Vec<u8> {
        [&self.0[..], rest.as_ref()].concat()
    }

    pub fn first_rows(
        self,
        create: &Pdu,
        progress: &Progress,
        outbox: &[Outgoing],
    ) -> Vec<(Table, Vec<u8>, Vec<u8>)> {
        let mut rows = vec![
            (ROOMS, self.key([]), create.to_json().into()),
            (PROGRESS, self.key([]), serde_json::to_vec(progress).unwrap_or_default()),
        ];
        let row =
            |it: &Outgoing| (OUTBOX, self.key(it.pdu.id().as_bytes()), it.pdu.to_json().into());
        rows.extend(outbox.iter().map(row));
        rows
    }

    pub fn store_progress(self, database: &mut Database, progress: &Progress) -> io::Result<()> {
        database.put(PROGRESS, &self.key([]), &serde_json::to_vec(progress)?)
    }

    /// Visits this room's rows in a table, in the order of their keys.
    pub fn each(
        self,
        database: &mut Database,
        table: Table,
        visit: impl FnMut(&[u8], &[u8]),
    ) -> io::Result<()> {
        database.each_in(table, &self.0[..]..&self.key([u8::MAX; LONGEST_HASHES + 1]), visit)
    }

    pub fn count(self, database: &mut Database, table: Table) -> io::Result<usize> {
        let mut count = 0;
        self.each(database, table, |_, _| count += 1)?;
        Ok(count)
    }

    /// Deletes this room's rows in a table, except those that `keep` wants.
    pub fn retain(
        self,
        database: &mut Database,
        table: Table,
        mut keep: impl FnMut(&[u8], &[u8]) -> bool,
    ) -> io::Result<()> {
        let mut unwanted = Vec::new();
        self.each(database, table, |key, value| {
            unwanted.extend((!keep(key, value)).then(|| key.to_vec()));
        })?;
        unwanted.iter().try_for_each(|key| database.delete(table, key))
    }

    pub fn clear(self, database: &mut Database, table: Table) -> io::Result<()> {
        self.retain(database, table, |_, _| false)
    }

    /// Makes all our events in a table owed ones, which are deleted once the room is known to have them.
    pub fn owe_all(self, database: &mut Database, table: Table) -> io::Result<()> {
        let mut rows = Vec::new();
        self.each(database, table, |key, json| rows.push((key.to_vec(), json.to_vec())))?;
        rows.iter().try_for_each(|(key, json)| database.put(OWED, key, json))?;
        self.clear(database, table)
    }

    /// Deletes the timeline, and all that is known of its earlier events. The outbox goes too, since no redaction
    /// would reach it any more: what is owed must have been kept before.
    pub fn erase_timeline(self, database: &mut Database) -> io::Result<()> {
        tables::of_scope(Scope::Timeline).try_for_each(|table| self.clear(database, table))
    }

    /// Deletes the rows of one membership, but for its transactions. Its own events stay as owed ones.
    pub fn erase(self, database: &mut Database) -> io::Result<()> {
        self.erase_timeline(database)?;
        self.owe_all(database, OWN_COPIES)?;
        tables::of_scope(Scope::Membership).try_for_each(|table| self.clear(database, table))
    }

    /// The rooms of which an event of ours is kept outside the outbox.
    pub fn with_own_copies(database: &mut Database) -> io::Result<BTreeSet<Self>> {
        let mut all = BTreeSet::new();
        for table in [OWN_COPIES, OWED] {
            database.each(table, |key, _| all.extend(key.first_chunk().copied().map(Self)))?;
        }
        Ok(all)
    }
}

pub(super) fn ids_of(links: &[Link]) -> Vec<EventId> {
    links.iter().map(|link| link.id).collect()
}

/// Makes the tables safe after any of their rows may have been lost, also those of a membership that
/// will begin again from its join.
pub(super) fn recover_from_damage(database: &mut Database) -> io::Result<()> {
    let mut whole = Vec::new();
    for (create, mut progress, _) in load_all(database)? {
        progress.timeline.first = progress.timeline.next;
        Tables::of(&create).store_progress(database, &progress)?;
        whole.push(Tables::of(&create).0);
    }
    // A redaction could not find an event whose position is gone, and would leave its content there.
    for table in [TIMELINE, POSITIONS, REDACTED, ANCHORS, MARKS, MARK_INDEX] {
        delete_where(database, table, |_, _| true)?;
    }
    // The witnesses are to list all transactions again.
    delete_where(database, TRANSACTIONS, |key, _| key.len() == TAG_BYTES)?;
    let mut left_over = Vec::new();
    delete_where(database, OUTBOX, |key, json| {
        let is_left_over = !whole.iter().any(|tag| key.starts_with(tag));
        left_over.extend(is_left_over.then(|| (key.to_vec(), json.to_vec())));
        is_left_over
    })?;
    left_over.iter().try_for_each(|(key, json)| database.put(OWED, key, json))
}

fn delete_where(
    database: &mut Database,
    table: Table,
    mut is_unwanted: impl FnMut(&[u8], &[u8]) -> bool,
) -> io::Result<()> {
    let mut unwanted = Vec::new();
    database.each(table, |key, value| {
        unwanted.extend(is_unwanted(key, value).then(|| key.to_vec()));
    })?;
    unwanted.iter().try_for_each(|key| database.delete(table, key))
}

/// Every membership whose rows are whole. One that has lost some begins again from its join.
pub(super) fn load_all(database: &mut Database) -> io::Result<Vec<(Pdu, Progress, Vec<Outgoing>)>> {
    let mut rooms = HashMap::new();
    database.each(ROOMS, |tag, json| {
        let create = RoomVersion::of_create_event(json).and_then(|it| Pdu::parse(json, it));
        rooms.extend(create.ok().map(|create| (tag.to_vec(), (create, Vec::new()))));
    })?;
    database.each(OUTBOX, |key, json| {
        if let Some((create, outbox)) = key.get(..TAG_BYTES).and_then(|tag| rooms.get_mut(tag)) {
            outbox.extend(Pdu::parse(json, create.version()));
        }
    })?;
    let mut all = Vec::new();
    database.each(PROGRESS, |tag, json| {
        if let (Some((create, outbox)), Ok(progress)) =
            (rooms.remove(tag), serde_json::from_slice::<Progress>(json))
        {
            let outbox = outgoing::reopen(outbox, progress.first_unsaved);
            all.push((create, progress, outbox));
        }
    })?;
    Ok(all)
}

#[cfg(test)]
mod tests {
    use super::*;

    impl Progress {
        /// A member that stands at one head, and has had five events.
        pub fn at_head(id: EventId) -> Self {
            let seals = vec![Link { id, seal: Hash([0; 32]) }];
            let stored = serde_json::json!({
                "join": id, "heads": Checkpoint { create: id, seals },
                "state_hash": "", "entries": 0, "depth": 0, "timeline": {"epoch": 0, "first": 0, "next": 5},
                "joined_ms": 0, "residents": [],
            });
            serde_json::from_value(stored).unwrap()
        }
    }

    #[test]
    fn a_membership_that_damage_has_taken_leaves_its_unconfirmed_events_over() {
        let folder = tempfile::tempdir().unwrap();
        let mut database = Database::open(&folder.path().join("server.db")).unwrap();
        let (tag, key) = (Tables([1; TAG_BYTES]).key([]), Tables([1; TAG_BYTES]).key([2]));
        let rows = [(OUTBOX, &key), (TRANSACTIONS, &tag), (TRANSACTIONS, &key), (OWED, &key)];
        rows[..3].iter().for_each(|(table, key)| database.put(*table, key, b"row").unwrap());
        recover_from_damage(&mut database).unwrap();
        let is_there = rows.map(|(table, key)| database.get(table, key).unwrap().is_some());
        assert_eq!(is_there, [false, false, true, true]);
    }
}
