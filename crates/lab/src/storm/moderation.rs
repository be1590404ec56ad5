//! The check that bans hold and that redacted words are gone.
//!
//! Each event of a [case](super::moderator::Case) says in its own text what part it plays, so a
//! host needs no word from the one that has sent it.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io::Read;
use std::path::Path;

use anyhow::Result;
use memchr::memmem;
use serde::{Deserialize, Serialize};

use super::api::Api;

/// Every event of a case has this somewhere, even when it is redacted.
pub const MARK: &str = "storm-spam";
const CHUNK_BYTES: u64 = 1 << 20;

/// What an event with words is for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Part {
    /// A message that the ban descends from, and that stays.
    Kept,
    /// A message that is redacted.
    Erased,
    Ban,
    Redaction,
    /// A message that is sent after the ban, on parents from before it.
    Evading,
}

impl Part {
    const ALL: [Self; 5] = [Self::Kept, Self::Erased, Self::Ban, Self::Redaction, Self::Evading];

    pub fn words(self, case: usize) -> String {
        format!("{}{case}", self.prefix())
    }

    fn prefix(self) -> String {
        format!("{MARK} {self:?} ")
    }

    fn parse(words: &str) -> Option<(usize, Self)> {
        let words = Some(words).filter(|it| it.starts_with(MARK))?;
        let case_of = |part: Self| words.strip_prefix(&part.prefix())?.parse().ok();
        Self::ALL.into_iter().find_map(|part| Some((case_of(part)?, part)))
    }
}

/// An event's content, as far as the storm reads it.
#[derive(Default, Deserialize)]
#[serde(default)]
pub struct Content {
    body: serde_json::Value,
    reason: serde_json::Value,
}

impl Content {
    pub fn text(&self) -> &str {
        self.body.as_str().unwrap_or_default()
    }
}

/// What one reader has been shown of the cases.
#[derive(Clone, Debug, Default)]
pub struct Sightings {
    shown: BTreeSet<(usize, Part)>,
    pub faults: BTreeSet<String>,
}

impl Sightings {
    /// A server may get spam before the answer to it, so only what it shows afterwards is a fault.
    pub fn note(&mut self, content: &Content) {
        let words = content.body.as_str().or(content.reason.as_str());
        let Some((case, part)) = words.and_then(Part::parse) else { return };
        let answer = match part {
            Part::Erased => Some(Part::Redaction),
            Part::Evading => Some(Part::Ban),
            _ => None,
        };
        if let Some(answer) = answer.filter(|it| self.shown.contains(&(case, *it))) {
            let [words, answer] = [part, answer].map(|it| it.words(case));
            self.faults.insert(format!("it has shown \"{words}\" after \"{answer}\""));
        }
        self.shown.insert((case, part));
    }

    /// What is wrong with a timeline that shows this once all is quiet, and must have the `due` cases.
    fn faults_at_the_end(&self, due: &[usize]) -> Vec<String> {
        let forbidden = self.shown.iter().filter(|it| matches!(it.1, Part::Erased | Part::Evading));
        let forbidden = forbidden.map(|(case, part)| format!("it shows \"{}\"", part.words(*case)));
        let wanted = [Part::Kept, Part::Ban, Part::Redaction];
        let wanted = due.iter().flat_map(|&case| wanted.map(|part| (case, part)));
        let missing = wanted.filter(|it| !self.shown.contains(it));
        let missing = missing.map(|(case, part)| format!("it lacks \"{}\"", part.words(case)));
        forbidden.chain(missing).collect()
    }
}

/// What one honest server has made of the cases.
#[derive(Debug, Serialize, Deserialize)]
pub struct Audit {
    pub server: usize,
    pub faults: BTreeSet<String>,
    /// Whether its data folder has words that were not redacted. If none has, the search is blind.
    pub has_kept_words: bool,
}

#[derive(Deserialize)]
struct Page {
    events: Vec<Item>,
    next: Option<String>,
    limited: bool,
}

#[derive(Deserialize)]
struct Item {
    event: Event,
}

#[derive(Deserialize)]
struct Event {
    #[serde(default)]
    content: Content,
}

impl Audit {
    /// Reads a server's timeline again from a token, and searches its data folder.
    pub async fn of(server: usize, api: &Api, data: &Path, from: &str, due: &[usize]) -> Self {
        let faults = reread(api, from, due).await;
        let faults = faults.unwrap_or_else(|error| vec![format!("it has no timeline: {error:#}")]);
        let (mut faults, data) = (BTreeSet::from_iter(faults), data.to_owned());
        let search = move || [Part::Erased, Part::Kept].map(|it| holds(&data, &it.prefix()));
        let found = tokio::task::spawn_blocking(search).await.expect("the search does not panic");
        faults.extend(found[0].then(|| "its data folder has redacted words".into()));
        Self { server, faults, has_kept_words: found[1] }
    }
}

/// The token after which a timeline has all that is still to come.
pub async fn present_token(api: &Api) -> Result<String> {
    Ok(api.get::<Page>("timeline?limit=1").await?.next.unwrap_or_default())
}

/// The page of older events reaches back before a member's join.
async fn reread(api: &Api, from: &str, mut due: &[usize]) -> Result<Vec<String>> {
    let (mut sightings, mut from) = (Sightings::default(), from.to_owned());
    loop {
        let page: Page = api.get(&format!("timeline?limit=1000&from={from}")).await?;
        page.events.iter().for_each(|it| sightings.note(&it.event.content));
        if page.limited {
            due = &[];
        }
        match page.next {
            Some(next) if next != from => from = next,
            _ => break,
        }
    }
    let older: Page = api.get("messages?limit=200").await?;
    let mut of_older = Sightings::default();
    older.events.iter().for_each(|it| of_older.note(&it.event.content));
    Ok([sightings.faults_at_the_end(due), of_older.faults_at_the_end(&[])].concat())
}

/// Whether any file at or below this path has these words.
fn holds(path: &Path, words: &str) -> bool {
    if let Ok(entries) = fs::read_dir(path) {
        return entries.flatten().any(|entry| holds(&entry.path(), words));
    }
    let Some(Ok(file)) = path.is_file().then(|| File::open(path)) else { return false };
    let mut window = Vec::new();
    while (&file).take(CHUNK_BYTES).read_to_end(&mut window).is_ok_and(|read| read > 0) {
        if memmem::find(&window, words.as_bytes()).is_some() {
            return true;
        }
        window.drain(..window.len().saturating_sub(words.len()));
    }
    false
}

#[cfg(test)]
mod tests {
    use super::Part::*;
    use super::*;

    fn shown(parts: &[(usize, Part)]) -> Sightings {
        let mut sightings = Sightings::default();
        for (case, part) in parts {
            sightings.note(&Content { body: part.words(*case).into(), ..Content::default() });
        }
        sightings
    }

    #[test]
    fn spam_may_come_before_its_answer_and_not_after() {
        let faults = |parts: &[_]| shown(parts).faults.len();
        assert_eq!(faults(&[(1, Erased), (1, Evading), (1, Ban), (1, Redaction), (1, Kept)]), 0);
        assert_eq!(faults(&[(1, Ban), (1, Redaction), (10, Erased), (10, Evading)]), 0);
        assert_eq!(faults(&[(1, Ban), (1, Evading)]), 1);
        assert_eq!(faults(&[(1, Redaction), (1, Erased)]), 1);
    }

    #[test]
    fn in_the_end_a_timeline_has_the_answers_and_no_spam() {
        let faults = |parts: &[_], due: &[_]| shown(parts).faults_at_the_end(due).len();
        assert_eq!(faults(&[(1, Kept), (1, Ban), (1, Redaction)], &[1]), 0);
        assert_eq!(faults(&[(1, Ban), (1, Redaction)], &[1]), 1);
        assert_eq!(faults(&[(1, Erased), (2, Evading)], &[]), 2);
    }

    #[test]
    fn words_are_found_in_any_file_and_across_chunks() {
        let folder = tempfile::tempdir().unwrap();
        fs::create_dir(folder.path().join("rooms")).unwrap();
        let bytes = [vec![0; CHUNK_BYTES as usize - 3], Erased.words(0).into_bytes()].concat();
        fs::write(folder.path().join("rooms/log"), bytes).unwrap();
        assert_eq!([Erased, Kept].map(|it| holds(folder.path(), &it.prefix())), [true, false]);
    }
}
