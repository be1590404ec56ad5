//! What was wrong with an input, summed up by kind. A wrong file can spoil every line.

use std::collections::{BTreeMap, BTreeSet};

use roomstate_event::{EventError, EventId, SignatureError};
use roomstate_room::HistoryError;
use roomstate_store::import::{Lack, LineError};

/// So many examples are kept of each kind.
const EXAMPLES: usize = 3;

/// The problems of one input, or of all the rooms of a database.
#[derive(Debug, Default)]
pub struct Problems {
    kinds: BTreeMap<Kind, Tally>,
    /// The servers and key IDs that are unknown. Each is an example only once.
    unknown_keys: BTreeSet<(String, String)>,
}

#[derive(Debug, Default)]
struct Tally {
    count: u64,
    examples: Vec<String>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Kind {
    NotJson,
    ClientFormat,
    NotPdu,
    TooLarge,
    UnsupportedVersion,
    OtherRoom,
    UnknownKey,
    Unchecked,
    Unsigned,
    BadSignature,
    Redacted,
    IncompleteState,
}

impl Problems {
    /// For each kind: how many and what they are, a few examples, and what to do.
    pub fn lines(&self) -> Vec<String> {
        let mut lines = Vec::new();
        for (kind, Tally { count, examples }) in &self.kinds {
            let (heading, advice) = kind.words();
            lines.push(format!("{heading}: {count}"));
            lines.extend(examples.iter().map(|example| format!("    {example}")));
            let is_about_keys = matches!(kind, Kind::UnknownKey | Kind::Unchecked);
            match self.unknown_keys.len() {
                keys if is_about_keys && keys > EXAMPLES => {
                    lines.push(format!("    … {keys} keys in all"));
                }
                _ if !is_about_keys && *count > EXAMPLES as u64 => lines.push("    …".into()),
                _ => {}
            }
            lines.push(format!("  {advice}"));
        }
        lines
    }

    pub(crate) fn note(&mut self, error: &LineError, location: impl FnOnce() -> String) {
        let is_news = match error {
            LineError::Lacking(_, Lack::Signature(error)) => self.is_news(error),
            _ => true,
        };
        self.count(Kind::of(error), 1, is_news.then_some(|| format!("{}: {error}", location())));
    }

    /// Notes the events of a database that were taken without a check.
    pub(crate) fn note_unchecked(&mut self, unchecked: &BTreeMap<SignatureError, u64>) {
        for (error, &count) in unchecked {
            let example = self.is_news(error).then_some(|| error.to_string());
            self.count(Kind::Unchecked, count, example);
        }
    }

    pub(crate) fn note_incomplete_state(&mut self, at: EventId, missing: &[EventId]) {
        let missing = Vec::from_iter(missing.iter().take(EXAMPLES).map(EventId::to_string));
        let example =
            || format!("the state before {at} is not assumed, for want of {}", missing.join(" "));
        self.count(Kind::IncompleteState, 1, Some(example));
    }

    fn is_news(&mut self, error: &SignatureError) -> bool {
        let SignatureError::UnknownKey { server, key_id } = error else { return true };
        self.unknown_keys.insert((server.clone(), key_id.clone()))
    }

    fn count(&mut self, kind: Kind, count: u64, example: Option<impl FnOnce() -> String>) {
        let tally = self.kinds.entry(kind).or_default();
        tally.count += count;
        let example = example.filter(|_| tally.examples.len() < EXAMPLES);
        tally.examples.extend(example.map(|example| example()));
    }
}

impl Kind {
    fn of(error: &LineError) -> Self {
        match error {
            LineError::Invalid(EventError::Json(_)) => Self::NotJson,
            LineError::Invalid(EventError::Missing("prev_events")) => Self::ClientFormat,
            LineError::Invalid(EventError::TooLarge(_) | EventError::TooLong) => Self::TooLarge,
            LineError::Invalid(EventError::UnsupportedVersion(_)) => Self::UnsupportedVersion,
            LineError::Refused(HistoryError::OtherRoom(_) | HistoryError::OtherCreate(_)) => {
                Self::OtherRoom
            }
            LineError::Lacking(_, Lack::Signature(error)) => match error {
                SignatureError::UnknownKey { .. } => Self::UnknownKey,
                SignatureError::Missing { .. } => Self::Unsigned,
                SignatureError::Bad { .. } => Self::BadSignature,
            },
            LineError::Lacking(_, Lack::WholeCopy) => Self::Redacted,
            _ => Self::NotPdu,
        }
    }

    /// The heading, and what to do.
    fn words(self) -> (&'static str, &'static str) {
        match self {
            Self::NotJson => (
                "Lines left out because they are not canonical JSON",
                "Check that this is a file of events, and that it was written to its end. \
                 PostgreSQL's COPY doubles each backslash, so export with `psql -At`.",
            ),
            Self::ClientFormat => (
                "Events left out because they are in the clients' format",
                "Only the federation's format has an event's ancestors. `roomstate diff` can \
                 compare two such lists of state.",
            ),
            Self::NotPdu => (
                "Lines left out because they are not PDUs",
                "Export the events in the federation's format, as Synapse's `event_json` has them.",
            ),
            Self::TooLarge => (
                "Lines left out because they are too large",
                "No server accepts such an event. If a line holds many, give it a file of its own.",
            ),
            Self::UnsupportedVersion => (
                "Create events left out because of their room version",
                "Nothing can be said of those rooms.",
            ),
            Self::OtherRoom => (
                "Events left out because they are of another room",
                "To read that room instead, name it with --room or --create.",
            ),
            Self::UnknownKey => (
                "Events left out because their keys are unknown",
                "Get the keys with `roomstate keys fetch`, or do without them: --unverified.",
            ),
            Self::Unchecked => (
                "Events taken unverified because the database lacks their keys",
                "Synapse does not store its own key. Get it with `roomstate keys fetch`, and give \
                 --keys.",
            ),
            Self::Unsigned => (
                "Events left out because their servers have not signed them",
                "If the export has dropped the signatures, or the room is made up, use --unverified.",
            ),
            Self::BadSignature => (
                "Events left out because their signatures are wrong",
                "They are forged or damaged, or the keys are not those that signed them.",
            ),
            Self::Redacted => (
                "Events left out because they count only whole, and these copies are redacted",
                "Find a server that has them whole, or take them as they are: --assume-copies.",
            ),
            Self::IncompleteState => (
                "Assumed or stored states that need events which are not here",
                "Add those events and their auth chains, such as from an answer to /state.",
            ),
        }
    }
}
