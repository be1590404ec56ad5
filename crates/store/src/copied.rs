//! The rows of `server.db` that cannot be had again, and that the replicas therefore keep too.
//!
//! Only a row's own server changes it, and gives it a higher version each time. So wherever two
//! copies meet the higher version wins, and a deleted row is remembered for a while.

use std::collections::BTreeMap;
use std::collections::BTreeSet;
use std::io;
use std::time::SystemTime;

use serde::{Deserialize, Serialize};

use crate::Database;
use crate::tables::{
    self, ACCOUNTS, ALIASES, ASSUMPTIONS, DELETED_ROOMS, Fate, INVITES, PLANS, ROW_COUNTERS,
    ROW_VERSIONS, ROWS_OF_REPLICAS, Table,
};

const LAST_VERSION: &[u8] = b"last version";
const DELETIONS: &[u8] = b"deletions";
/// Strangers can make and withdraw invites without end. So only this many deletions of one
/// server's table are remembered, and the older ones are forgotten at every 256th.
const MAX_REMEMBERED_DELETIONS: usize = 4096;
/// Every send deletes a plan, and one that comes back does no harm.
pub const MAX_REMEMBERED_PLAN_DELETIONS: usize = 256;
const DELETIONS_BETWEEN_PRUNINGS: u64 = 256;

/// One row, as replicas hand it to each other.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Row {
    /// The server whose row it is, unless that is this one.
    pub owner: Option<String>,
    /// The name of one of the [`tables()`].
    pub table: String,
    /// Its key there.
    #[serde(with = "as_base64")]
    pub key: Vec<u8>,
    /// Mostly the time of its last change, so that a server with an empty disk counts on.
    pub version: u64,
    /// Whether that change deleted it.
    pub is_deleted: bool,
    /// Its value.
    #[serde(with = "as_base64")]
    pub value: Vec<u8>,
}

/// The tables whose rows are copied.
pub fn tables() -> impl Iterator<Item = Table> {
    tables::all().filter(|it| it.fate() == Fate::Copied)
}

/// Stores one of our own rows.
pub fn put(records: &mut Database, table: Table, key: &[u8], value: &[u8]) -> io::Result<()> {
    if records.get(table, key)?.as_deref() == Some(value) {
        return Ok(());
    }
    renew(records, table, key, value.into()).map(drop)
}

/// Stores one of our own rows under a new version, even if its value is the same, and returns it.
pub fn renew(records: &mut Database, table: Table, key: &[u8], value: Vec<u8>) -> io::Result<Row> {
    let row = Row { version: next_version(records)?, value, ..Row::own(table, key) };
    row.store(records).map(|()| row)
}

/// The version in which a row is held, if it is.
pub fn held_version(records: &mut Database, row: &Row) -> io::Result<Option<u64>> {
    let held = records.get(row.stamp_table(), &row.name())?;
    Ok(held.as_deref().and_then(Stamp::read).map(|(stamp, _)| stamp.version))
}

/// Deletes one of our own rows, also from the replicas if only they have it.
pub fn delete(records: &mut Database, table: Table, key: &[u8]) -> io::Result<()> {
    delete_own(records, &Row::own(table, key))
}

/// The same for a row that a replica has handed back.
pub(crate) fn delete_own(records: &mut Database, row: &Row) -> io::Result<()> {
    let (version, value) = (next_version(records)?, Vec::new());
    Row { owner: None, version, is_deleted: true, value, ..row.clone() }.store(records)
}

/// Whether one of our own rows is remembered as deleted.
pub fn is_deleted(records: &mut Database, table: Table, key: &[u8]) -> io::Result<bool> {
    let stored = records.get(ROW_VERSIONS, &Row::own(table, key).name())?;
    Ok(stored.as_deref().and_then(Stamp::read).is_some_and(|(stamp, _)| stamp.is_deleted))
}

/// The keys of our own rows of a table that are remembered as deleted.
pub fn deleted_keys(records: &mut Database, table: Table) -> io::Result<Vec<Vec<u8>>> {
    let rows = stamped_rows(records, ROW_VERSIONS)?.into_iter();
    Ok(rows.filter(|it| it.is_deleted && it.is_in(table)).map(|it| it.key).collect())
}

/// Keeps our own value against a replica's copy of that row, and says whether we have one.
pub(crate) fn outrank(records: &mut Database, copy: &Row) -> io::Result<bool> {
    let Some(value) = records.get_named(&copy.table, &copy.key)? else { return Ok(false) };
    if held_version(records, copy)? < Some(copy.version) {
        count_on_from(records, copy.version)?;
        let version = next_version(records)?;
        Row { owner: None, version, is_deleted: false, value, ..copy.clone() }.store(records)?;
    }
    Ok(true)
}

/// Whether we have no trace of one of our own rows, and have forgotten deletions that are later than it.
pub(crate) fn may_be_forgotten(records: &mut Database, row: &Row) -> io::Result<bool> {
    let forgotten = counter(records, &forgotten_key(&row.table))?;
    Ok(row.version < forgotten && held_version(records, row)?.is_none())
}

/// Takes a row from a replica, and says whether it was newer than ours.
pub fn merge(records: &mut Database, row: &Row) -> io::Result<bool> {
    let held = held_version(records, row)?;
    let is_known_table = row.owner.is_some() || tables().any(|it| row.is_in(it));
    if held >= Some(row.version) || !is_known_table {
        return Ok(false);
    }
    if row.owner.is_none() {
        count_on_from(records, row.version)?;
        // The other replicas may lack it.
        records.has_rows_to_copy = true;
    }
    row.store(records).map(|()| true)
}

/// The highest version that one of our own rows has had.
pub fn last_version(records: &mut Database) -> io::Result<u64> {
    counter(records, LAST_VERSION)
}

/// The highest version among a replica's rows of a table whose keys begin with `prefix`.
pub(crate) fn highest_version(
    records: &mut Database,
    owner: &str,
    table: Table,
    prefix: &[u8],
) -> io::Result<Option<u64>> {
    let start = Row { owner: Some(owner.into()), ..Row::own(table, prefix) }.name();
    let rows = stamped_rows(records, ROWS_OF_REPLICAS)?.into_iter();
    Ok(rows.filter(|it| it.name().starts_with(&start)).map(|it| it.version).max())
}

/// The servers whose rows are kept here. One that is taken off the list of replicas stays among them.
pub fn owners(records: &mut Database) -> io::Result<BTreeSet<String>> {
    Ok(stamped_rows(records, ROWS_OF_REPLICAS)?.into_iter().filter_map(|it| it.owner).collect())
}

/// How many rows have been deleted here, ours and those of the replicas.
pub fn deletions(records: &mut Database) -> io::Result<u64> {
    counter(records, DELETIONS)
}

/// The rows whose names come after `after`, in that order, until they have `enough_bytes`. With
/// `own_since`, only those of our own that have changed since that version.
pub fn list(
    records: &mut Database,
    after: &[u8],
    own_since: Option<u64>,
    enough_bytes: usize,
) -> io::Result<Vec<Row>> {
    let mut stamped = stamped_rows(records, ROW_VERSIONS)?;
    if own_since.is_none() {
        stamped.extend(stamped_rows(records, ROWS_OF_REPLICAS)?);
    }
    stamped.retain(|row| Some(row.version) > own_since && *row.name() > *after);
    let (mut rows, mut bytes) = (Vec::new(), 0);
    for row in stamped {
        let value = match row.owner {
            None => records.get_named(&row.table, &row.key)?,
            Some(_) => {
                records.get(ROWS_OF_REPLICAS, &row.name())?.map(|it| it[Stamp::BYTES..].into())
            }
        };
        let row = Row { value: value.unwrap_or_default(), ..row };
        bytes += row.bytes();
        rows.push(row);
        if bytes >= enough_bytes {
            break;
        }
    }
    Ok(rows)
}

/// Stores any row of a damaged database. They must come from the oldest page to the newest, since
/// a row may be from an older page than its stamp.
pub(crate) fn salvage(
    rescued: &mut Database,
    table: &str,
    key: &[u8],
    value: &[u8],
) -> io::Result<()> {
    let stamp = Stamp::read(value).filter(|_| table == ROW_VERSIONS.name());
    match stamp.and_then(|(stamp, _)| Row::without_value(key, stamp)) {
        Some(row) if row.is_deleted => rescued.delete_named(&row.table, &row.key)?,
        // Its value may have been replaced since, so a replica's copy of this version has to win.
        Some(row)
            if [ACCOUNTS, ALIASES, ASSUMPTIONS, INVITES, PLANS].iter().any(|it| row.is_in(*it)) =>
        {
            let doubted = Stamp { version: row.version.saturating_sub(1), is_deleted: false };
            return rescued.put_named(table, key, &doubted.to_bytes());
        }
        _ => {}
    }
    rescued.put_named(table, key, value)
}

/// Gives the rows of an older version of this program their first version. A row that damage has
/// taken loses its version, so that a replica's copy is taken again.
pub(crate) fn reconcile(records: &mut Database) -> io::Result<()> {
    // A look-up reads each large row that it passes, so one pass over the tables is much quicker.
    let mut names = BTreeSet::new();
    for table in tables() {
        records.each(table, |key, _| _ = names.insert(Row::own(table, key).name()))?;
    }
    for row in stamped_rows(records, ROW_VERSIONS)? {
        match names.contains(&row.name()) || records.get_named(&row.table, &row.key)?.is_some() {
            // A repair has brought back a deletion that was undone, and it must not be carried out.
            true if row.is_deleted && row.is_in(DELETED_ROOMS) => {
                records.delete_named(&row.table, &row.key)?
            }
            is_there if is_there == row.is_deleted => records.delete(ROW_VERSIONS, &row.name())?,
            _ => {}
        }
    }
    records.each(ROW_VERSIONS, |name, _| _ = names.remove(name))?;
    names.iter().try_for_each(|name| records.put(ROW_VERSIONS, name, &Stamp::default().to_bytes()))
}

impl Row {
    /// The owner, the table and the key, with a zero byte between them. Our own rows come first.
    pub fn name(&self) -> Vec<u8> {
        [self.owner.as_deref().unwrap_or_default().as_bytes(), self.table.as_bytes(), &self.key]
            .join(&0)
    }

    /// Its table, unless that is of another version.
    pub fn table(&self) -> Option<Table> {
        tables::all().find(|it| self.is_in(*it))
    }

    /// Whether it is a row of this table.
    pub fn is_in(&self, table: Table) -> bool {
        self.table == table.name()
    }

    /// How much it counts towards a full [list].
    pub fn bytes(&self) -> usize {
        self.name().len() + self.value.len()
    }

    pub(crate) fn own(table: Table, key: &[u8]) -> Self {
        let (table, key) = (table.name().into(), key.into());
        Self { owner: None, table, key, version: 0, is_deleted: false, value: Vec::new() }
    }

    fn without_value(name: &[u8], Stamp { version, is_deleted }: Stamp) -> Option<Self> {
        let mut parts = name.splitn(3, |byte| *byte == 0);
        let (owner, table) = (str::from_utf8(parts.next()?).ok()?, parts.next()?);
        let owner = (!owner.is_empty()).then(|| owner.into());
        let (table, key) = (str::from_utf8(table).ok()?.into(), parts.next()?.into());
        Some(Self { owner, table, key, version, is_deleted, value: Vec::new() })
    }

    fn stamp_table(&self) -> Table {
        if self.owner.is_none() { ROW_VERSIONS } else { ROWS_OF_REPLICAS }
    }

    fn store(&self, records: &mut Database) -> io::Result<()> {
        let mut stamp = Stamp { version: self.version, is_deleted: self.is_deleted }.to_bytes();
        match self.owner {
            Some(_) => stamp.extend(&self.value),
            None if self.is_deleted => records.delete_named(&self.table, &self.key)?,
            None => records.put_named(&self.table, &self.key, &self.value)?,
        }
        records.put(self.stamp_table(), &self.name(), &stamp)?;
        if self.is_deleted { count_deletion(records) } else { Ok(()) }
    }
}

/// `version[8] is_deleted[1]`, little-endian.
#[derive(Clone, Copy, Default)]
struct Stamp {
    version: u64,
    is_deleted: bool,
}

impl Stamp {
    const BYTES: usize = 9;

    fn read(bytes: &[u8]) -> Option<(Self, &[u8])> {
        let (version, rest) = bytes.split_first_chunk()?;
        let (is_deleted, rest) = rest.split_first()?;
        Some((Self { version: u64::from_le_bytes(*version), is_deleted: *is_deleted == 1 }, rest))
    }

    fn to_bytes(self) -> Vec<u8> {
        [&self.version.to_le_bytes()[..], &[self.is_deleted.into()]].concat()
    }
}

fn stamped_rows(records: &mut Database, table: Table) -> io::Result<Vec<Row>> {
    let mut rows = Vec::new();
    records.each(table, |name, stored| {
        rows.extend(Stamp::read(stored).and_then(|(stamp, _)| Row::without_value(name, stamp)));
    })?;
    Ok(rows)
}

pub(crate) fn next_version(records: &mut Database) -> io::Result<u64> {
    let now_ms = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64;
    let last = records.get_to_replace(ROW_COUNTERS.name(), LAST_VERSION)?;
    let version = now_ms.max(counter_in(last) + 1);
    records.has_rows_to_copy = true;
    set_counter(records, LAST_VERSION, version).map(|()| version)
}

fn count_deletion(records: &mut Database) -> io::Result<()> {
    let deletions = counter(records, DELETIONS)? + 1;
    set_counter(records, DELETIONS, deletions)?;
    if !deletions.is_multiple_of(DELETIONS_BETWEEN_PRUNINGS) {
        return Ok(());
    }
    let mut deleted = stamped_rows(records, ROW_VERSIONS)?;
    deleted.extend(stamped_rows(records, ROWS_OF_REPLICAS)?);
    deleted.retain(|row| row.is_deleted);
    deleted.sort_by_key(|row| std::cmp::Reverse(row.version));
    let mut counts = BTreeMap::<_, usize>::new();
    for row in &deleted {
        let newer = counts.entry((&row.owner, &row.table)).or_default();
        *newer += 1;
        let most =
            if row.is_in(PLANS) { MAX_REMEMBERED_PLAN_DELETIONS } else { MAX_REMEMBERED_DELETIONS };
        if *newer > most {
            records.delete(row.stamp_table(), &row.name())?;
        }
        if *newer == most + 1 && row.owner.is_none() {
            raise_counter(records, &forgotten_key(&row.table), row.version)?;
        }
    }
    Ok(())
}

/// Of the counter that has the version of the newest deletion which is forgotten in one of our own tables.
fn forgotten_key(table: &str) -> Vec<u8> {
    format!("forgotten in {table}").into()
}

fn count_on_from(records: &mut Database, version: u64) -> io::Result<()> {
    raise_counter(records, LAST_VERSION, version)
}

fn raise_counter(records: &mut Database, key: &[u8], value: u64) -> io::Result<()> {
    if value > counter(records, key)? { set_counter(records, key, value) } else { Ok(()) }
}

fn counter(records: &mut Database, key: &[u8]) -> io::Result<u64> {
    records.get(ROW_COUNTERS, key).map(counter_in)
}

fn counter_in(stored: Option<Vec<u8>>) -> u64 {
    stored.and_then(|it| it.try_into().ok()).map_or(0, u64::from_le_bytes)
}

fn set_counter(records: &mut Database, key: &[u8], value: u64) -> io::Result<()> {
    records.put(ROW_COUNTERS, key, &value.to_le_bytes())
}

mod as_base64 {
    use roomstate_event::base64;
    use serde::de::Error;
    use serde::{Deserialize, Deserializer, Serializer};

    pub fn serialize<S: Serializer>(bytes: &[u8], serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_str(&base64::encode(bytes))
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Vec<u8>, D::Error> {
        base64::decode(&String::deserialize(deserializer)?)
            .ok_or_else(|| Error::custom("not base64"))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn databases() -> (tempfile::TempDir, [Database; 2]) {
        let folder = tempfile::tempdir().unwrap();
        let open = |name| Database::open(&folder.path().join(name)).unwrap();
        let both = ["a", "b"].map(open);
        (folder, both)
    }

    fn all(records: &mut Database) -> Vec<Row> {
        list(records, b"", None, usize::MAX).unwrap()
    }

    #[test]
    fn the_last_change_wins_in_whichever_order_the_copies_come_back() {
        let (_folder, [mut own, mut empty]) = databases();
        put(&mut own, INVITES, b"key", b"value").unwrap();
        let earlier = all(&mut own);
        delete(&mut own, INVITES, b"key").unwrap();
        assert!(merge(&mut empty, &all(&mut own)[0]).unwrap());
        assert!(!merge(&mut empty, &earlier[0]).unwrap());
        assert_eq!(empty.get(INVITES, b"key").unwrap(), None);
        put(&mut empty, INVITES, b"key", b"again").unwrap();
        assert!(merge(&mut own, &all(&mut empty)[0]).unwrap());
        assert_eq!(own.get(INVITES, b"key").unwrap().unwrap(), b"again");
    }

    #[test]
    fn a_row_without_a_version_is_copied_and_a_lost_row_is_no_deletion() {
        let (_folder, [mut own, _]) = databases();
        own.put(INVITES, b"old", b"value").unwrap();
        reconcile(&mut own).unwrap();
        let [copy] = &all(&mut own)[..] else { panic!() };
        own.delete(INVITES, b"old").unwrap();
        reconcile(&mut own).unwrap();
        assert_eq!(all(&mut own), []);
        assert!(merge(&mut own, copy).unwrap());
        assert_eq!(own.get(INVITES, b"old").unwrap().unwrap(), b"value");
    }

    #[test]
    fn only_so_many_deletions_are_remembered() {
        let (_folder, [mut own, _]) = databases();
        (0..5120_u32).for_each(|it| delete(&mut own, INVITES, &it.to_be_bytes()).unwrap());
        assert_eq!(all(&mut own).len(), MAX_REMEMBERED_DELETIONS);
    }
}
