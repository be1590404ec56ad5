//! What a resident may claim about a room's present, from whom it has heard.
//!
//! A server is *heard* when it shows that it has nothing which we lack. Silence, a refusal and a gap
//! are all "not heard". The numbers here are those of the rules in `docs/protocol/caught-up.md`.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::time::Duration;

use roomstate_event::ServerName;
use serde::{Deserialize, Serialize};

use crate::{Time, Timers};

/// Of how many servers a room keeps the last answer, beside those that the operator has chosen.
const MAX_RECORDS: usize = 32;
/// How many servers a room asks at once.
pub const MAX_ASKED: usize = 16;

/// What one room knows of its other servers.
#[derive(Clone, Debug, Default)]
pub struct Hearing {
    /// What the room's own state said when it was last read.
    pub facts: Facts,
    /// Boxed, since a map has room for eleven at once and most rooms have few.
    records: BTreeMap<ServerName, Box<Record>>,
}

/// What a room's own state says.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Facts {
    /// Whether it gives a present at all, which it does not while a loss is open.
    pub is_serving: bool,
    /// How many events, saved or known of, cannot be resolved yet.
    pub waiting: usize,
    /// Whether events that we hold have removed this server and its replicas.
    pub is_removed: bool,
    /// Whether this server itself has a joined user. Without one it is refused as a matter of course.
    pub has_user: bool,
    /// The servers that the operator has chosen, those with a record, and some others.
    pub servers: BTreeMap<ServerName, Relation>,
    /// Whether all joined servers are among those.
    pub lists_all: bool,
}

/// What another server is to us in a room.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Relation {
    /// It is one of our replicas.
    pub is_replica: bool,
    /// It is one of our witnesses.
    pub is_witness: bool,
    /// The operator has chosen it as the contact of a join.
    pub is_contact: bool,
    /// It has a joined user.
    pub is_joined: bool,
    /// It is a contact of our join that holds the room without ever having had a user.
    pub is_mirror: bool,
    /// The ACL denies it.
    pub is_denied: bool,
    /// It could have shut us out: one of its joined users may set the ACL or, unless it is denied, ban.
    pub has_power: bool,
    /// It speaks only Matrix, so no round of syncing ever asks it.
    pub speaks_only_matrix: bool,
}

/// How another server has answered the question of what it has.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Reply {
    /// It has nothing which we lack.
    NothingNew,
    /// It says that we are not in the room.
    Refused,
    /// It runs roomstate and does not hold the room, as a member does not.
    NotHeld,
    /// It has more, or is catching up itself.
    Inconclusive,
    /// There was no answer.
    Silence,
}

#[derive(Clone, Copy, Debug, Default)]
struct Record {
    asked_at: Option<Time>,
    /// The last reply, and when its request left.
    reply: Option<(Reply, Time)>,
    heard_at: Option<Time>,
}

impl Relation {
    /// Whether the operator has named it.
    pub fn is_chosen(self) -> bool {
        self.is_replica || self.is_witness || self.is_contact
    }

    fn is_in_room(self) -> bool {
        (self.is_joined || self.is_mirror) && !self.is_denied
    }
}

impl Hearing {
    /// Records the reply to a request that left at `asked_at`.
    pub fn note(&mut self, server: &ServerName, reply: Reply, asked_at: Time) {
        let record = self.record_mut(server);
        record.asked_at = record.asked_at.max(Some(asked_at));
        record.heard_at = record.heard_at.max((reply == Reply::NothingNew).then_some(asked_at));
        // A witness that goes down does not come to hold the room by that.
        let is_news =
            |(last, at)| at <= asked_at && (last, reply) != (Reply::NotHeld, Reply::Silence);
        if record.reply.is_none_or(is_news) {
            record.reply = Some((reply, asked_at));
        }
    }

    /// Rule 6: records that a replica has heard a server, and that we have all that this replica had then.
    pub fn note_passed_on(&mut self, server: &ServerName, heard_at: Time) {
        let record = self.record_mut(server);
        record.heard_at = record.heard_at.max(Some(heard_at));
    }

    /// Whether the present may be called caught up.
    pub fn is_caught_up(&self, now: Time, timers: &Timers) -> bool {
        let Facts { is_serving, waiting, is_removed, .. } = self.facts;
        // Rules 1 and 2.
        is_serving && waiting == 0 && !is_removed
            // Rule 3.
            && !self.servers().any(|(_, relation, record)| self.is_barring(relation, record))
            && !self.servers().any(|(_, it, _)| it.is_denied && it.has_power && !it.is_replica)
            // Rule 4.
            && (self.has_evidence(now, timers) || self.is_alone(now, timers))
    }

    /// Whether a server that counts has been heard lately.
    pub fn has_evidence(&self, now: Time, timers: &Timers) -> bool {
        self.age_of_evidence(now, timers) < timers.sync.hearing
    }

    /// The servers that have been heard, and when: first those that count, and the latest first.
    pub fn heard(&self, now: Time, timers: &Timers) -> Vec<(ServerName, Time)> {
        let counts = self.counting(now, timers);
        let mut heard = Vec::from_iter(self.servers().filter_map(|(name, relation, record)| {
            Some((!counts(relation, record), Reverse(record.heard_at?), name))
        }));
        heard.sort_unstable();
        heard.into_iter().map(|(_, Reverse(at), name)| (name.clone(), at)).collect()
    }

    /// The servers that said, when last asked, that we are not in the room.
    pub fn refusing(&self) -> impl Iterator<Item = &ServerName> {
        self.records.iter().filter(|(_, it)| it.says(Reply::Refused)).map(|(name, _)| name)
    }

    /// The servers that have a record.
    pub fn recorded(&self) -> impl Iterator<Item = &ServerName> {
        self.records.keys()
    }

    /// How often to call [`whom_to_ask`](Self::whom_to_ask).
    pub fn pace(timers: &Timers) -> Duration {
        timers.sync.hearing / 6
    }

    /// The servers to ask now, so that a healthy room never runs out of evidence. When that is half
    /// as old as it may be, one server is asked. If that is of no use, all that could help are.
    pub fn whom_to_ask(&self, now: Time, timers: &Timers) -> Vec<ServerName> {
        let (age, renewal) = (self.age_of_evidence(now, timers), timers.sync.hearing / 2);
        let counts = self.counting(now, timers);
        let is_due = |record: Record| record.asked_at.is_none_or(|at| now.since(at) >= renewal);
        let (mut always, mut for_evidence) = (Vec::new(), Vec::new());
        for (name, relation, record) in self.servers() {
            let is_likely = record.heard_at.is_some() && !record.says(Reply::NotHeld);
            let may_hold = relation.is_witness && relation.is_in_room();
            if self.is_barring(relation, record)
                || is_due(record)
                    && relation.is_chosen()
                    && relation.speaks_only_matrix
                    && relation.is_in_room()
                || relation.is_replica && age >= renewal && !self.is_alone(now, timers)
            {
                always.push(name);
            } else if counts(relation, record) && (is_likely || may_hold)
                || is_due(record) && (may_hold || counts(relation, record))
            {
                for_evidence.push((Reverse(record.heard_at), record.asked_at, name));
            }
        }
        for_evidence.sort_unstable();
        for_evidence.truncate(match age.checked_sub(renewal) {
            None => 0,
            Some(late) if late < Self::pace(timers) => 1,
            Some(_) => MAX_ASKED,
        });
        always.into_iter().chain(for_evidence.into_iter().map(|it| it.2)).cloned().collect()
    }

    /// Rule 3: whether a server's refusal outweighs whoever else is heard.
    fn is_barring(&self, relation: Relation, record: Record) -> bool {
        record.says(Reply::Refused)
            && self.facts.has_user
            && relation.is_in_room()
            && (relation.is_chosen() || relation.has_power)
    }

    fn age_of_evidence(&self, now: Time, timers: &Timers) -> Duration {
        let counts = self.counting(now, timers);
        let counting = self.servers().filter(|(_, relation, record)| counts(*relation, *record));
        counting.filter_map(|it| it.2.heard_at).max().map_or(Duration::MAX, |at| now.since(at))
    }

    /// Rules 5 and 6: the test of whether a server counts.
    fn counting(&self, now: Time, timers: &Timers) -> impl Fn(Relation, Record) -> bool + use<> {
        let is_holding_witness = |relation: Relation, record: Record| {
            relation.is_witness
                && !relation.is_replica
                && relation.is_in_room()
                && !record.says(Reply::NotHeld)
        };
        let has_witness = self.servers().any(|(_, relation, it)| is_holding_witness(relation, it));
        let has_only_replicas = self.has_only(|it| it.is_replica, now, timers);
        move |relation, record| match has_witness {
            true => is_holding_witness(relation, record),
            false => {
                relation.is_joined
                    && !relation.is_denied
                    && (!relation.is_replica || has_only_replicas)
            }
        }
    }

    fn is_alone(&self, now: Time, timers: &Timers) -> bool {
        self.has_only(|_| false, now, timers)
    }

    /// Rule 7: whether all the room's other servers are `such`.
    fn has_only(&self, such: fn(Relation) -> bool, now: Time, timers: &Timers) -> bool {
        let is_other = |relation: Relation, record: Record| {
            let has_no_copy = record.reply.is_some_and(|(reply, at)| {
                reply == Reply::NotHeld && now.since(at) < timers.sync.hearing
            });
            (relation.is_joined || relation.is_witness && relation.is_mirror)
                && (!relation.is_denied || relation.has_power)
                && !has_no_copy
        };
        self.facts.lists_all
            && self
                .servers()
                .all(|(_, relation, record)| such(relation) || !is_other(relation, record))
    }

    fn servers(&self) -> impl Iterator<Item = (&ServerName, Relation, Record)> {
        let record_of = |name| self.records.get(name).map(|it| **it).unwrap_or_default();
        self.facts.servers.iter().map(move |(name, relation)| (name, *relation, record_of(name)))
    }

    /// In a full table it replaces the oldest, but never that of a server whom the operator has chosen.
    fn record_mut(&mut self, server: &ServerName) -> &mut Record {
        if !self.records.contains_key(server) {
            let is_chosen =
                |name| self.facts.servers.get(name).is_some_and(|it: &Relation| it.is_chosen());
            let others = Vec::from_iter(self.records.iter().filter(|(name, _)| !is_chosen(*name)));
            let oldest = others.iter().min_by_key(|(_, it)| {
                (
                    it.heard_at.max(it.reply.filter(|it| it.0 != Reply::Silence).map(|it| it.1)),
                    it.asked_at,
                )
            });
            if let Some(name) =
                oldest.filter(|_| others.len() >= MAX_RECORDS).map(|it| it.0.clone())
            {
                self.records.remove(&name);
            }
        }
        self.records.entry(server.clone()).or_default()
    }
}

impl Record {
    fn says(self, reply: Reply) -> bool {
        self.reply.is_some_and(|(last, _)| last == reply)
    }
}

#[cfg(test)]
mod tests;
