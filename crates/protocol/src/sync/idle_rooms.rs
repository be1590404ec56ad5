//! Comparing all idle rooms with a remote server in one exchange.
//!
//! An ordinary sync begins by asking for a room's [`Heads`]. Before a room is unloaded, it keeps the
//! [`Tag`] of each server's last answer. From then on the server is only asked whether it would still
//! give that answer. Both sides keep the [`List`] of rooms and tags, so a [`Question`] has only what
//! has changed in it, and an [`Answer`] only the rooms for which the answer is not yes.

use std::collections::BTreeMap;

use roomstate_event::{RoomId, ServerName, base64};
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};

use super::wire::{Heads, Heard};

/// The most changes of a list that one question has.
pub const MAX_CHANGES: usize = 4096;
/// A room with more servers than this stays loaded.
pub const MAX_SERVERS: usize = 128;

/// Rooms in which a server was heard within the same so many milliseconds are passed on together.
const AGE_STEP_MS: u64 = 2000;

/// A hash of 128 bits, since a room's members can choose what goes into it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Deserialize, Serialize)]
#[serde(try_from = "String", into = "String")]
pub struct Tag(u128);

/// What a room's sync needs while the room is unloaded.
#[derive(Clone, Debug, PartialEq, Deserialize, Serialize)]
pub struct IdleRoom {
    /// What we answer a remote server.
    pub heads: Tagged,
    /// What we answer a replica.
    #[serde(skip)]
    pub heads_for_replicas: Option<Box<Tagged>>,
    /// The servers that may hold the room, all of which may read it. Each has the tag of an answer
    /// in which it had nothing that we lack, unless it did not hold the room or was silent.
    pub servers: Vec<(ServerName, Option<Tag>)>,
    /// Other servers that may read it, and are not asked since they are not in it.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub onlookers: Vec<ServerName>,
}

/// An answer with its tag.
#[derive(Clone, Debug, PartialEq, Deserialize, Serialize)]
#[serde(from = "Heads", into = "Heads")]
pub struct Tagged {
    /// The answer.
    pub heads: Heads,
    /// Its tag.
    pub tag: Tag,
}

/// The rooms that one server asks another about. A room without a tag is expected not to be held there.
#[derive(Clone, Debug, Default)]
pub struct List {
    rooms: BTreeMap<RoomId, Option<Tag>>,
    /// The sum of the entries' hashes.
    digest: Tag,
}

/// Changes a list, and asks about all rooms that are in it then.
#[derive(Clone, Debug, Default, Deserialize, Serialize)]
pub struct Question {
    /// The digest of the list before the changes.
    pub list: Tag,
    /// The rooms that leave it.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub remove: Vec<RoomId>,
    /// The rooms that enter it, or get another tag.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub add: Vec<(RoomId, Option<Tag>)>,
}

/// The rooms of a list that are not as expected. It names no room that the asker has not named.
#[derive(Clone, Debug, Default, PartialEq, Deserialize, Serialize)]
pub struct Answer {
    /// The server has another list or none, as after a restart. This answer says nothing of any room.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_list_lost: bool,
    /// By room, why the answer is not yes.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub rooms: BTreeMap<RoomId, Difference>,
    /// For a replica, whom the server had heard before it compared the rooms.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub heard: Vec<HeardInRooms>,
}

/// A server that a replica has heard in some rooms of a list.
#[derive(Clone, Debug, PartialEq, Deserialize, Serialize)]
pub struct HeardInRooms {
    /// The server, with the oldest of its times.
    pub heard: Heard,
    /// Runs of rooms in the order of their IDs, each as its first place and its length.
    rooms: Vec<(usize, usize)>,
}

/// Why a server does not confirm a room.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Difference {
    /// An ordinary sync would get another answer, or a refusal. The room leaves the list.
    Changed,
    /// It has the same events, but does not serve the room yet.
    CatchingUp,
    /// It cannot tell just now.
    Busy,
}

impl Tag {
    /// Of all in an answer that could give the asker something to do.
    pub fn of(answer: &Heads) -> Self {
        let mut ids = answer.heads.clone();
        ids.sort_unstable();
        let mut hash = Sha256::new();
        hash.update((answer.log.length as u64).to_le_bytes());
        let flags = [answer.has_more_heads, answer.amid_backlog].map(u32::from);
        for number in [answer.log.digest, answer.waiting, answer.followers].into_iter().chain(flags)
        {
            hash.update(number.to_le_bytes());
        }
        // Without any, the tag is that of earlier versions.
        if answer.appointments != 0 {
            hash.update(answer.appointments.to_le_bytes());
        }
        ids.iter().for_each(|id| hash.update(id.as_bytes()));
        Self::from_hash(hash)
    }

    fn of_entry(room_id: &RoomId, tag: Option<Tag>) -> Self {
        let hash = Sha256::new_with_prefix(tag.unwrap_or_default().0.to_le_bytes());
        Self::from_hash(hash.chain_update(room_id.as_bytes()))
    }

    fn from_hash(hash: Sha256) -> Self {
        Self(u128::from_le_bytes(hash.finalize().as_chunks().0[0]))
    }
}

impl HeardInRooms {
    /// Gathers whom each room of a list has heard. One question confirms all idle rooms, so few entries result.
    pub fn gather(by_room: impl Iterator<Item = Vec<Heard>>) -> Vec<Self> {
        let mut groups = BTreeMap::new();
        for (place, all) in by_room.enumerate() {
            for heard in all {
                let (key, age_ms) =
                    ((heard.server.clone(), heard.age_ms / AGE_STEP_MS), heard.age_ms);
                let group = groups.entry(key).or_insert(Self { heard, rooms: Vec::new() });
                group.heard.age_ms = group.heard.age_ms.max(age_ms);
                match group.rooms.last_mut() {
                    Some((first, length)) if *first + *length == place => *length += 1,
                    _ => group.rooms.push((place, 1)),
                }
            }
        }
        groups.into_values().collect()
    }

    /// Its rooms, out of the whole list's.
    pub fn among<'a, T>(&'a self, list: &'a [T]) -> impl Iterator<Item = &'a T> {
        self.rooms.iter().flat_map(|&(first, length)| list.iter().skip(first).take(length))
    }
}

impl IdleRoom {
    /// Whether a server was found to be allowed to read the room.
    pub fn is_reader(&self, name: &ServerName) -> bool {
        self.servers.iter().any(|it| it.0 == *name) || self.onlookers.contains(name)
    }

    /// Whether a server was up to date with the room, or is never synced with.
    pub fn is_settled_with(&self, name: &ServerName) -> bool {
        self.servers.iter().any(|it| it.0 == *name && it.1.is_some())
            || self.onlookers.contains(name)
    }
}

impl List {
    /// The question that brings this list nearer to the `wanted` one, and whether it gets there.
    pub fn question<T>(
        &self,
        wanted: &BTreeMap<RoomId, T>,
        tag_of: impl Fn(&T) -> Option<Tag>,
    ) -> (Question, bool) {
        // Mostly nothing has changed, which shows without looking any room up.
        let listed = self.rooms.iter().map(|(id, tag)| (id, *tag));
        if listed.eq(wanted.iter().map(|(id, it)| (id, tag_of(it)))) {
            return (Question { list: self.digest, ..Question::default() }, true);
        }
        let gone = self.rooms.keys().filter(|id| !wanted.contains_key(*id));
        let remove = Vec::from_iter(gone.take(MAX_CHANGES).cloned());
        let new = wanted.iter().filter(|(id, it)| self.get(id) != Some(tag_of(it)));
        let new = new.take(MAX_CHANGES - remove.len());
        let add = Vec::from_iter(new.map(|(id, it)| (id.clone(), tag_of(it))));
        let is_all = remove.len() + add.len() < MAX_CHANGES;
        (Question { list: self.digest, remove, add }, is_all)
    }

    /// Makes a question's changes. If they are meant for another list, it empties this one instead and
    /// returns false.
    pub fn apply(&mut self, question: &Question) -> bool {
        if question.list != self.digest {
            *self = Self::default();
            if question.list != self.digest {
                return false;
            }
        }
        question.remove.iter().for_each(|room_id| self.remove(room_id));
        for (room_id, tag) in &question.add {
            self.remove(room_id);
            self.digest.0 = self.digest.0.wrapping_add(Tag::of_entry(room_id, *tag).0);
            self.rooms.insert(room_id.clone(), *tag);
        }
        true
    }

    /// Takes out what an answer ends. Both sides do this.
    pub fn follow(&mut self, answer: &Answer) {
        if answer.is_list_lost {
            *self = Self::default();
        }
        let changed = answer.rooms.iter().filter(|it| *it.1 == Difference::Changed);
        changed.for_each(|(room_id, _)| self.remove(room_id));
    }

    /// Whether a room is listed, and if so its tag.
    pub fn get(&self, room_id: &RoomId) -> Option<Option<Tag>> {
        self.rooms.get(room_id).copied()
    }

    /// The rooms with their tags.
    pub fn rooms(&self) -> &BTreeMap<RoomId, Option<Tag>> {
        &self.rooms
    }

    fn remove(&mut self, room_id: &RoomId) {
        if let Some(tag) = self.rooms.remove(room_id) {
            self.digest.0 = self.digest.0.wrapping_sub(Tag::of_entry(room_id, tag).0);
        }
    }
}

impl From<Heads> for Tagged {
    fn from(heads: Heads) -> Self {
        Self { tag: Tag::of(&heads), heads }
    }
}

impl From<Tagged> for Heads {
    fn from(tagged: Tagged) -> Self {
        tagged.heads
    }
}

impl From<Tag> for String {
    fn from(tag: Tag) -> Self {
        base64::encode(tag.0.to_le_bytes())
    }
}

impl TryFrom<String> for Tag {
    type Error = &'static str;

    fn try_from(text: String) -> Result<Self, Self::Error> {
        base64::decode_array(&text)
            .map(u128::from_le_bytes)
            .map(Self)
            .ok_or("not 16 bytes in base64")
    }
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng};
    use roomstate_event::EventId;

    use super::*;
    use crate::Random;

    fn rooms(count: usize) -> BTreeMap<RoomId, Option<Tag>> {
        (0..count).map(|it| (format!("!{it}").as_str().into(), Some(Tag(it as u128 + 1)))).collect()
    }

    #[test]
    fn a_server_is_passed_on_for_just_the_rooms_that_heard_it_and_never_as_fresher() {
        let list = [("a", 10), ("a", 30), ("b", 10), ("a", 20), ("a", 25_000)];
        let heard = list.iter().map(|&(name, age_ms)| vec![Heard { server: name.into(), age_ms }]);
        let groups = HeardInRooms::gather(heard);
        let found = groups.iter().map(|it| {
            (
                &*it.heard.server,
                it.heard.age_ms,
                Vec::from_iter(it.among(&[0, 1, 2, 3, 4]).copied()),
            )
        });
        let expected = [("a", 30, vec![0, 1, 3]), ("a", 25_000, vec![4]), ("b", 10, vec![2])];
        assert_eq!(Vec::from_iter(found), expected);
    }

    #[test]
    fn a_question_has_only_what_has_changed() {
        let (mut wanted, mut list) = (rooms(MAX_CHANGES + 10), List::default());
        let mut ask = |wanted: &_| {
            let (question, is_all) = list.question(wanted, |it| *it);
            assert!(list.apply(&question));
            (question.remove.len(), question.add.len(), is_all)
        };
        assert_eq!(ask(&wanted), (0, MAX_CHANGES, false));
        assert_eq!(ask(&wanted), (0, 10, true));
        assert_eq!(ask(&wanted), (0, 0, true));
        wanted.remove(&RoomId::from("!1"));
        wanted.insert("!2".into(), None);
        assert_eq!(ask(&wanted), (1, 1, true));
    }

    #[test]
    fn an_answer_is_always_about_the_askers_own_list() {
        let (mut random, mut answered) = (Random::seed_from_u64(1), 0);
        let (mut ours, mut theirs, mut late) = (List::default(), List::default(), Vec::new());
        for _ in 0..2000 {
            let mut wanted = rooms(6);
            wanted.retain(|_, _| random.random_ratio(3, 4));
            let (question, _) = ours.question(&wanted, |it| *it);
            match random.random_range(0..8) {
                0 => theirs = List::default(),
                1 => late.pop().iter().for_each(|it| _ = theirs.apply(it)),
                2 => {
                    late.push(question);
                    continue;
                }
                _ => {}
            }
            let is_list_lost = !theirs.apply(&question);
            let asked_about = theirs.rooms.clone();
            let changed = asked_about.keys().filter(|_| random.random_ratio(1, 8));
            let rooms = changed.map(|it| (it.clone(), Difference::Changed)).collect();
            let answer = Answer { is_list_lost, rooms, ..Answer::default() };
            theirs.follow(&answer);
            if random.random_ratio(7, 8) {
                ours.apply(&question);
                assert!(is_list_lost || asked_about == wanted);
                answered += usize::from(!is_list_lost);
                ours.follow(&answer);
            }
        }
        assert!(answered > 500);
    }

    #[test]
    fn a_tag_follows_the_events_and_not_the_run() {
        let [one, other] = [1, 2].map(|it| EventId::from_bytes([it; 32]));
        let answer = Heads { heads: vec![one, other], ..Heads::default() };
        let tag_after = |change: fn(&mut Heads)| {
            let mut answer = answer.clone();
            change(&mut answer);
            Tag::of(&answer)
        };
        let same: [fn(&mut Heads); 3] =
            [|it| it.heads.reverse(), |it| it.log.epoch = 1, |it| it.run = Some(1)];
        assert!(same.into_iter().all(|it| tag_after(it) == Tag::of(&answer)));
        let other: [fn(&mut Heads); 5] = [
            |it| it.heads.truncate(1),
            |it| it.log.length = 1,
            |it| it.waiting = 1,
            |it| it.followers = 1,
            |it| it.appointments = 1,
        ];
        assert!(other.into_iter().all(|it| tag_after(it) != Tag::of(&answer)));
    }
}
