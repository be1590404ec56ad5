//! Keeping a member's quiet rooms fresh without a feed, by one question to each witness.
//!
//! The member lists those rooms with their heads, and each witness keeps that list. A [`Question`] has
//! only the changes of the list, and an [`Answer`] only the rooms whose [`Finding`] has changed. So every
//! answer confirms anew all the rooms that were last found current, and costs the member nothing for them.

use std::collections::{BTreeMap, VecDeque};

use roomstate_event::{EventId, Keys, RoomId, Signature, SigningKey, VerifyingKey, base64};
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};

use crate::Time;

/// The most changes of a list that one question has.
pub const MAX_CHANGES: usize = 512;

/// The body of `POST /_roomstate/v1/quiet_rooms`.
///
/// The response has one JSON value a line: a [`SignedAnswer`], and then the ID of each listed room that changes.
#[derive(Clone, Debug, Default, Deserialize, Serialize)]
pub struct Question {
    /// A random text, so that no earlier answer fits this question.
    pub id: String,
    /// The `id` of the last question, unless the list is empty.
    pub after: Option<String>,
    /// The rooms that leave the list.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub remove: Vec<RoomId>,
    /// The rooms that enter it, with the member's heads.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub add: Vec<(RoomId, Vec<EventId>)>,
}

/// What a witness says of a list. It names no room that the asker has not named.
#[derive(Clone, Debug, Default, Deserialize, Serialize)]
pub struct Answer {
    /// The findings that are new. A room that enters the list counts as [`Finding::Unknown`] until then.
    pub rooms: BTreeMap<RoomId, Finding>,
    /// How many rooms it keeps in the list: only those that it holds, and that the asker may read.
    pub listed: usize,
    /// What its clock showed.
    pub unix_ms: u64,
}

/// How a member's heads compare with a witness's room.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Finding {
    /// They include all its forward extremities, and it would sign a fresh time for them.
    Current,
    /// They do not, or the member has lost its place. The room leaves the list.
    Changed,
    /// It does not say.
    Unknown,
    /// It could not look at a new entry, which has to be added again.
    Busy,
}

/// An answer under its witness's key.
#[derive(Clone, Debug, Deserialize, Serialize)]
pub struct SignedAnswer {
    answer: Answer,
    key_id: String,
    signature: String,
}

/// What a member's witnesses have said of its quiet rooms. Witnesses are named by their index, and `T`
/// is how the driver reaches a room.
pub struct QuietRooms<T> {
    threshold: usize,
    witnesses: Vec<Witness>,
    rooms: BTreeMap<RoomId, Room<T>>,
    news: Vec<T>,
}

/// How a listed room stands.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Standing {
    /// Whether `threshold` witnesses go on confirming its heads.
    pub is_confirmed: bool,
    /// How many witnesses have ever called these heads changed. Each counts once, so a liar cannot keep
    /// a feed open.
    pub alarms: usize,
}

#[derive(Default)]
struct Witness {
    /// When the question left that it answered last, and the key of that answer. `None` after a failure.
    answered: Option<(Time, VerifyingKey)>,
    last_question: Option<String>,
    /// The rooms whose entries it has yet to be told.
    untold: VecDeque<RoomId>,
}

struct Room<T> {
    owner: T,
    heads: Vec<EventId>,
    /// When its feed was opened, unless it has none. Later confirmations do not count, since a feeder may
    /// know of events that those witnesses lack.
    fed_since: Option<Time>,
    entries: Vec<Entry>,
}

/// One room in one witness's list.
#[derive(Clone, Copy, Default)]
struct Entry {
    is_told: bool,
    is_current: bool,
    was_current_at: Option<Time>,
    has_alarmed: bool,
}

impl SignedAnswer {
    /// Signs the answer to the `question` of an `asker`.
    pub fn new(answer: Answer, asker: &str, question: &Question, key: &SigningKey) -> Self {
        let signature = base64::encode(key.sign(&signed_bytes(&answer, asker, question)));
        Self { answer, key_id: key.key_id().into(), signature }
    }

    /// The ID of the key that it claims.
    pub fn key_id(&self) -> &str {
        &self.key_id
    }

    /// The answer and its key, if this witness has given it to this very question.
    pub fn check(
        self,
        (asker, question): (&str, &Question),
        witness: &str,
        keys: &Keys,
    ) -> Option<(Answer, VerifyingKey)> {
        let bytes = base64::decode_array(&self.signature)?;
        let signature = Signature::new(witness, &self.key_id, &bytes);
        let key = keys.signer(signature, &signed_bytes(&self.answer, asker, question)).ok()?;
        Some((self.answer, *key))
    }
}

/// The asker signs its requests, so its name and the question's `id` stand for the whole list.
fn signed_bytes(answer: &Answer, asker: &str, question: &Question) -> Vec<u8> {
    let json = serde_json::to_vec(&(asker, &question.id, answer)).unwrap_or_default();
    [b"roomstate quiet rooms\n", &Sha256::digest(json)[..]].concat()
}

impl<T: Clone> QuietRooms<T> {
    /// For a member that believes `threshold` of so many witnesses.
    pub fn new(witnesses: usize, threshold: usize) -> Self {
        let witnesses = std::iter::repeat_with(Witness::default).take(witnesses).collect();
        Self { threshold, witnesses, rooms: BTreeMap::new(), news: Vec::new() }
    }

    /// Lists a room. If it has these heads already, the witnesses that do not confirm them are asked anew.
    pub fn list(&mut self, room_id: &RoomId, heads: Vec<EventId>, owner: T) {
        let unconfirmed = Entry { is_told: true, ..Entry::default() };
        let (fed_since, mut entries) = match self.rooms.remove(room_id) {
            Some(room) if room.heads == heads => (room.fed_since, room.entries),
            _ => (Some(Time::ZERO), vec![unconfirmed; self.witnesses.len()]),
        };
        for (entry, witness) in entries.iter_mut().zip(&mut self.witnesses) {
            if !entry.is_current && std::mem::take(&mut entry.is_told) {
                witness.tell(room_id);
            }
        }
        self.rooms.insert(room_id.clone(), Room { owner, heads, fed_since, entries });
    }

    /// Takes a room off the list, unless another owner has listed it since.
    pub fn remove(&mut self, room_id: &RoomId, is_owner: impl Fn(&T) -> bool) {
        if self.rooms.get(room_id).is_some_and(|room| is_owner(&room.owner)) {
            self.rooms.remove(room_id);
            self.witnesses.iter_mut().for_each(|witness| witness.tell(room_id));
        }
    }

    /// Says since when a listed room has a feed, or that it has none.
    pub fn set_fed_since(&mut self, room_id: &RoomId, since: Option<Time>) {
        self.rooms.get_mut(room_id).into_iter().for_each(|room| room.fed_since = since);
    }

    /// How many rooms are listed.
    pub fn count(&self) -> usize {
        self.rooms.len()
    }

    /// Whether the next question to a witness would change its list.
    pub fn has_untold(&self, witness: usize) -> bool {
        !self.witnesses[witness].untold.is_empty()
    }

    /// Whether a witness need not be asked at all.
    pub fn is_done_with(&self, witness: usize) -> bool {
        self.rooms.is_empty() && self.witnesses[witness].last_question.is_none()
    }

    /// The next question to a witness. Its [answer](Self::hear) or its [failure](Self::fail) must follow.
    pub fn question(&mut self, index: usize, id: String) -> Question {
        let witness = &mut self.witnesses[index];
        let mut question =
            Question { id, after: witness.last_question.clone(), ..Question::default() };
        while !question.is_full()
            && let Some(room_id) = witness.untold.pop_front()
        {
            match self.rooms.get_mut(&room_id) {
                None => question.remove.push(room_id),
                Some(room) if room.entries[index].is_told => {}
                Some(room) => {
                    room.entries[index].is_told = true;
                    question.add.push((room_id, room.heads.clone()));
                }
            }
        }
        question
    }

    /// Takes the answer to a question that left at `asked_at`.
    pub fn hear(
        &mut self,
        index: usize,
        (question, asked_at): (&Question, Time),
        answer: &Answer,
        key: VerifyingKey,
    ) {
        // Names that share a key count as one witness.
        let has_key = |it: &Witness| it.answered.as_ref().is_some_and(|it| it.1 == key);
        if self.witnesses.iter().position(has_key).is_some_and(|other| other != index) {
            return self.fail(index);
        }
        answer.rooms.iter().for_each(|(room_id, finding)| self.note(index, room_id, *finding));
        let witness = &mut self.witnesses[index];
        witness.last_question = (answer.listed > 0).then(|| question.id.clone());
        if witness.answered.replace((asked_at, key)).is_none() {
            witness.untold = self.rooms.keys().cloned().collect();
        }
    }

    /// A witness has not answered. Its list begins anew once it does.
    pub fn fail(&mut self, index: usize) {
        let Some((answered_at, _)) = std::mem::take(&mut self.witnesses[index]).answered else {
            return;
        };
        for room in self.rooms.values_mut() {
            let before = room.standing(self.threshold);
            room.entries[index].end(answered_at);
            room.entries[index].is_told = false;
            self.news.extend((room.standing(self.threshold) != before).then(|| room.owner.clone()));
        }
    }

    /// Takes a witness's word, between two answers, that a room has changed. That needs no signature.
    pub fn hear_of_change(&mut self, index: usize, room_id: &RoomId) {
        self.note(index, room_id, Finding::Changed);
    }

    /// The owner of a room whose [`Standing`] has changed.
    pub fn poll_news(&mut self) -> Option<T> {
        self.news.pop()
    }

    /// How a room stands.
    pub fn standing(&self, room_id: &RoomId) -> Standing {
        self.rooms.get(room_id).map(|room| room.standing(self.threshold)).unwrap_or_default()
    }

    /// The witnesses that have found these heads current while the room had no feed, and when they last did.
    pub fn confirmations(&self, room_id: &RoomId, heads: &[EventId]) -> Vec<(usize, Time)> {
        let room = self.rooms.get(room_id);
        let room = room.filter(|it| it.heads == heads && it.fed_since != Some(Time::ZERO));
        let Some(room) = room else { return Vec::new() };
        let confirmation = |(index, entry): (usize, &Entry)| {
            let answered = self.witnesses[index].answered.as_ref().filter(|_| entry.is_current);
            let at = answered.map(|it| it.0).or(entry.was_current_at)?;
            Some((index, room.fed_since.map_or(at, |since| since.min(at))))
        };
        room.entries.iter().enumerate().filter_map(confirmation).collect()
    }

    fn note(&mut self, index: usize, room_id: &RoomId, finding: Finding) {
        let (witness, room) = (&mut self.witnesses[index], self.rooms.get_mut(room_id));
        // Otherwise the finding is about earlier heads.
        let Some(room) = room.filter(|room| room.entries[index].is_told) else { return };
        let (before, entry) = (room.standing(self.threshold), &mut room.entries[index]);
        witness.answered.iter().for_each(|(answered_at, _)| entry.end(*answered_at));
        match finding {
            Finding::Current => entry.is_current = true,
            Finding::Changed => entry.has_alarmed = true,
            Finding::Unknown => {}
            Finding::Busy => {
                entry.is_told = false;
                witness.tell(room_id);
            }
        }
        self.news.extend((room.standing(self.threshold) != before).then(|| room.owner.clone()));
    }
}

impl Question {
    /// Whether it has as many changes as it may.
    pub fn is_full(&self) -> bool {
        self.add.len() + self.remove.len() >= MAX_CHANGES
    }
}

impl Witness {
    fn tell(&mut self, room_id: &RoomId) {
        self.untold.extend(self.answered.is_some().then(|| room_id.clone()));
    }
}

impl<T> Room<T> {
    fn standing(&self, threshold: usize) -> Standing {
        Standing {
            is_confirmed: self.entries.iter().filter(|it| it.is_current).count() >= threshold,
            alarms: self.entries.iter().filter(|it| it.has_alarmed).count(),
        }
    }
}

impl Entry {
    /// Says that no answer after this time confirms it.
    fn end(&mut self, answered_at: Time) {
        if std::mem::take(&mut self.is_current) {
            self.was_current_at = Some(answered_at);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    const OLD: [EventId; 1] = [EventId::from_bytes([1; 32])];
    const NEW: [EventId; 1] = [EventId::from_bytes([2; 32])];

    fn at(seconds: u64) -> Time {
        Time::ZERO + Duration::from_secs(seconds)
    }

    fn key(number: usize) -> SigningKey {
        SigningKey::from_seed("witness", "ed25519:a", [number as u8; 32])
    }

    fn saying(finding: Option<Finding>) -> Answer {
        let rooms = finding.into_iter().map(|it| ("!room".into(), it)).collect();
        Answer { rooms, listed: 1, unix_ms: 0 }
    }

    fn ask(
        rooms: &mut QuietRooms<()>,
        witness: usize,
        seconds: u64,
        finding: Option<Finding>,
    ) -> Question {
        let question = rooms.question(witness, seconds.to_string());
        rooms.hear(
            witness,
            (&question, at(seconds)),
            &saying(finding),
            key(witness).verifying_key(),
        );
        question
    }

    /// A room without a feed, which both witnesses have found current at second 2.
    fn confirmed() -> (QuietRooms<()>, RoomId) {
        let (mut rooms, room_id) = (QuietRooms::new(2, 2), RoomId::from("!room"));
        rooms.list(&room_id, OLD.into(), ());
        rooms.set_fed_since(&room_id, None);
        for witness in 0..2 {
            assert!(ask(&mut rooms, witness, 1, None).add.is_empty());
            assert_eq!(ask(&mut rooms, witness, 2, Some(Finding::Current)).add.len(), 1);
        }
        assert!(rooms.standing(&room_id).is_confirmed && rooms.poll_news().is_some());
        (rooms, room_id)
    }

    #[test]
    fn an_empty_answer_confirms_a_room_until_any_other_finding() {
        for finding in [Finding::Changed, Finding::Unknown, Finding::Busy] {
            let (mut rooms, room_id) = confirmed();
            assert!(ask(&mut rooms, 0, 3, None).add.is_empty());
            ask(&mut rooms, 0, 4, Some(finding));
            ask(&mut rooms, 0, 5, None);
            assert_eq!(rooms.confirmations(&room_id, &OLD), [(0, at(3)), (1, at(2))]);
            assert!(!rooms.standing(&room_id).is_confirmed && rooms.poll_news().is_some());
        }
    }

    #[test]
    fn after_a_lost_answer_nothing_is_confirmed_until_the_room_is_named_again() {
        let (mut rooms, room_id) = confirmed();
        rooms.fail(0);
        assert_eq!(ask(&mut rooms, 0, 3, None).after, None);
        assert_eq!(ask(&mut rooms, 0, 4, None).add.len(), 1);
        assert_eq!(rooms.confirmations(&room_id, &OLD)[0], (0, at(2)));
    }

    #[test]
    fn an_answer_about_earlier_heads_confirms_no_others() {
        let (mut rooms, room_id) = confirmed();
        assert_eq!(rooms.confirmations(&room_id, &NEW), []);
        let question = rooms.question(0, "3".into());
        rooms.list(&room_id, NEW.into(), ());
        rooms.set_fed_since(&room_id, None);
        rooms.hear(0, (&question, at(3)), &saying(Some(Finding::Current)), key(0).verifying_key());
        assert_eq!(rooms.confirmations(&room_id, &NEW), []);
    }

    #[test]
    fn a_room_with_a_feed_is_no_fresher_than_that_feed() {
        let (mut rooms, room_id) = confirmed();
        rooms.set_fed_since(&room_id, Some(at(3)));
        ask(&mut rooms, 0, 9, None);
        assert_eq!(rooms.confirmations(&room_id, &OLD)[0], (0, at(3)));
    }

    #[test]
    fn a_liar_raises_one_alarm_for_the_same_heads() {
        let (mut rooms, room_id) = confirmed();
        for second in 3..9 {
            rooms.hear_of_change(0, &room_id);
            rooms.list(&room_id, OLD.into(), ());
            ask(&mut rooms, 0, second, Some(Finding::Current));
        }
        assert_eq!(rooms.standing(&room_id), Standing { is_confirmed: true, alarms: 1 });
    }

    #[test]
    fn two_names_with_one_key_are_one_witness() {
        let (mut rooms, room_id) = confirmed();
        let question = rooms.question(1, "3".into());
        rooms.hear(1, (&question, at(3)), &saying(None), key(0).verifying_key());
        assert_eq!(rooms.confirmations(&room_id, &OLD), [(0, at(2)), (1, at(2))]);
        assert!(!rooms.standing(&room_id).is_confirmed);
    }

    #[test]
    fn a_signed_answer_fits_only_its_asker_and_its_question() {
        let (mut keys, question) =
            (Keys::default(), |id: &str| Question { id: id.into(), ..Question::default() });
        keys.insert("witness", "ed25519:a", key(0).verifying_key());
        let signed =
            SignedAnswer::new(saying(Some(Finding::Changed)), "member", &question("1"), &key(0));
        let holds = |signed: &SignedAnswer, asker, id| {
            signed.clone().check((asker, &question(id)), "witness", &keys).is_some()
        };
        assert!(holds(&signed, "member", "1"));
        assert!(!holds(&signed, "member", "2") && !holds(&signed, "other", "1"));
        assert!(!holds(&SignedAnswer { answer: saying(None), ..signed }, "member", "1"));
    }
}
