//! Finding out which of some events a follower has in its timeline, with few questions.
//!
//! | Question | What Synapse's answer shows |
//! |---|---|
//! | `timestamp_to_event` | The nearest event of its timeline, and so also that it has none in between |
//! | `backfill` | Ancestors of an event, as far as they are in its timeline without a hole |
//! | `event` | That it holds one event, perhaps as an outlier, which no client sees |
//!
//! The events are gone through from the newest. So a batch that has arrived takes two questions, and each
//! hole two more. Only a follower that refuses the first two kinds is asked for every event.

#[cfg(test)]
mod tests;

use roomstate_event::EventId;

/// Synapse gives no more events in one answer to `backfill`.
const MAX_PAGE: usize = 100;
/// After so many pages that have shown nothing, no further ones are asked for.
const MAX_VAIN_PAGES: u32 = 2;

/// An event that a follower was sent.
#[derive(Clone, Copy, Debug)]
pub struct Sent {
    /// Its ID.
    pub id: EventId,
    /// What the answer to its transaction said.
    pub mention: Mention,
    /// Its timestamp.
    pub origin_server_ts: i64,
    /// Its place in our log.
    pub position: usize,
    /// Whether it has a state key.
    pub is_state: bool,
    /// Whether it is neither ours nor was handed to us, so that another server sends it too.
    pub is_relayed: bool,
}

/// What the answer to a transaction said of an event.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Mention {
    /// It is in the follower's inbox.
    Named,
    /// The answer names no event at all, as Synapse's does while it is joining.
    PassedOver,
    /// The answer leaves it out.
    Unnamed,
}

/// Whether a follower has an event.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Finding {
    /// It is in its timeline.
    InTimeline,
    /// It has it, and does not tell where.
    Held,
    /// It has it, and names another event for its timestamp. That hides whether it is an outlier.
    Tied,
    /// It is not in its timeline, or the follower does not answer.
    Lacking,
}

/// A request to the follower.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Question {
    /// `timestamp_to_event` with `dir=b`.
    LastUpTo(i64),
    /// `timestamp_to_event` with `dir=f`.
    FirstFrom(i64),
    /// `backfill` from an event, with this limit.
    Page(EventId, usize),
    /// `event`.
    Event(EventId),
}

/// What has come back.
#[derive(Clone, Debug, PartialEq)]
pub enum Answer {
    /// An event and its timestamp.
    Nearest(EventId, i64),
    /// These events.
    Events(Vec<EventId>),
    /// The follower knows the endpoint, and has no such event.
    NotFound,
    /// It will not say, or says nonsense.
    Refused,
    /// A passing failure. Nothing more is asked, unless it was a page, which may just be too large.
    Failed,
}

/// The questions about one batch of events.
pub struct Inquiry {
    events: Vec<Subject>,
    may_be_joining: bool,
    tells_timeline: bool,
    pages_left: u32,
    /// A time up to which its timeline has no event, unless it says 404 to every such question.
    empty_up_to: Option<i64>,
    has_failed: bool,
}

struct Subject {
    sent: Sent,
    step: Step,
    /// Whether a page from it could show nothing new.
    is_paged: bool,
}

#[derive(Clone, Copy, PartialEq)]
enum Step {
    Open,
    /// The timeline cannot tell. This is the finding if the follower holds it.
    IfHeld(Finding),
    Found(Finding),
}

impl Inquiry {
    /// About events in the order in which they were sent. A follower shows its timeline only to a server
    /// that `has_user` in the room. While it `may_be_joining`, it has not taken what it has passed over.
    pub fn new(sent: Vec<Sent>, has_user: bool, may_be_joining: bool) -> Self {
        let subject = |sent| Subject { sent, step: Step::Open, is_paged: false };
        Self {
            events: sent.into_iter().map(subject).collect(),
            may_be_joining,
            tells_timeline: has_user,
            pages_left: if has_user { MAX_VAIN_PAGES } else { 0 },
            empty_up_to: None,
            has_failed: false,
        }
    }

    /// The questions to ask now, side by side. There are none once all is found.
    pub fn questions(&self) -> Vec<Question> {
        let Some(newest) = self.newest_open().filter(|_| !self.has_failed) else {
            return Vec::new();
        };
        let Subject { sent, step, .. } = &self.events[newest];
        if let Some(page) = self.page_over(newest) {
            vec![page]
        } else if self.tells_timeline && *step == Step::Open {
            let last_up_to = Question::LastUpTo(sent.origin_server_ts);
            vec![self.empty_up_to.map_or(last_up_to, Question::FirstFrom)]
        } else if self.tells_timeline || self.pages_left > 0 || self.last().is_none() {
            vec![Question::Event(sent.id)]
        } else {
            let open = self.events.iter().filter(|it| it.finding().is_none());
            open.map(|it| Question::Event(it.sent.id)).collect()
        }
    }

    /// Whether a question must keep to [`Pace::of_relayed_questions`](super::Pace::of_relayed_questions).
    /// Every batch needs those about its last event, and a page serves many.
    pub fn is_paced(&self, question: Question) -> bool {
        let subject = match question {
            Question::Page(..) => None,
            Question::Event(id) => self.index_of(id),
            Question::LastUpTo(_) | Question::FirstFrom(_) => self.newest_open(),
        };
        subject.is_some_and(|it| it + 1 < self.events.len() && self.events[it].sent.is_relayed)
    }

    /// Notes the answer to one of the [`questions`](Self::questions).
    pub fn note(&mut self, question: Question, answer: Answer) {
        match (question, answer) {
            (Question::Page(..), Answer::Failed) => self.pages_left = 0,
            (_, Answer::Failed) => self.has_failed = true,
            (Question::Event(id), answer) => self.note_event(id, &answer),
            (Question::Page(from, limit), answer) => self.note_page(from, limit, &answer),
            (Question::LastUpTo(ts), Answer::Nearest(id, found)) if found <= ts => {
                self.note_nearest(id, found);
                let lies_between =
                    |it: &Sent| found < it.origin_server_ts && it.origin_server_ts <= ts;
                self.settle(|it| lies_between(it).then_some(Step::Found(Finding::Lacking)));
            }
            (Question::LastUpTo(ts), Answer::NotFound) => self.empty_up_to = Some(ts),
            (Question::FirstFrom(ts), Answer::Nearest(id, found)) if found >= ts => {
                self.empty_up_to = None;
                self.note_nearest(id, found);
                // A purge leaves state events as outliers, and so does a join with those before it.
                let below_timeline = |it: &Sent| match it.is_state {
                    true => Step::IfHeld(Finding::Held),
                    false => Step::Found(Finding::Lacking),
                };
                self.settle(|it| (it.origin_server_ts < found).then(|| below_timeline(it)));
            }
            (Question::LastUpTo(_) | Question::FirstFrom(_), _) => self.tells_timeline = false,
        }
    }

    /// Whether the last event may yet come out of the inbox. That is worked through in order, so no other is waited for.
    pub fn may_be_in_inbox(&self) -> bool {
        let is_named = self.events.last().is_some_and(|it| it.sent.mention == Mention::Named);
        is_named && self.last().is_none_or(|it| it == Finding::Lacking)
    }

    /// What is found of the last event.
    pub fn last(&self) -> Option<Finding> {
        self.events.last()?.finding()
    }

    /// Forgets which events were lacking, so that they are asked about again.
    pub fn reopen(&mut self) {
        for subject in &mut self.events {
            if subject.finding().is_none_or(|it| it == Finding::Lacking) {
                subject.step = Step::Open;
            }
        }
    }

    /// What is found so far. The rest counts as lacking.
    pub fn findings(&self) -> Vec<(EventId, Finding)> {
        let finding = |it: &Subject| (it.sent.id, it.finding().unwrap_or(Finding::Lacking));
        self.events.iter().map(finding).collect()
    }

    fn newest_open(&self) -> Option<usize> {
        self.events.iter().rposition(|it| it.finding().is_none())
    }

    fn index_of(&self, id: EventId) -> Option<usize> {
        self.events.iter().position(|it| it.sent.id == id)
    }

    /// A page from the next event that the follower has, if that may spare a question.
    fn page_over(&self, newest: usize) -> Option<Question> {
        let (earlier, later) = self.events.split_at(newest + 1);
        let start = later.iter().find(|it| it.finding() != Some(Finding::Lacking))?;
        let open = earlier.iter().filter(|it| it.finding().is_none());
        let distances = open.filter_map(|it| start.sent.position.checked_sub(it.sent.position));
        let distances = Vec::from_iter(distances.filter(|it| *it < MAX_PAGE));
        // The follower goes by depth, so a concurrent branch may take some of the places.
        let limit = MAX_PAGE.min(distances.iter().max()? * 3 / 2 + 1);
        (self.pages_left > 0 && !start.is_paged && distances.len() > 1)
            .then_some(Question::Page(start.sent.id, limit))
    }

    fn note_page(&mut self, from: EventId, limit: usize, answer: &Answer) {
        let Answer::Events(ids) = answer else { return self.pages_left = 0 };
        let mut is_vain = true;
        for subject in &mut self.events {
            if subject.sent.id == from {
                // Synapse gives the event that was named even if it is an outlier.
                subject.is_paged = true;
            } else if ids.contains(&subject.sent.id) {
                is_vain &= subject.finding().is_some();
                subject.step = Step::Found(Finding::InTimeline);
                subject.is_paged |= ids.len() < limit;
            }
        }
        self.pages_left = self.pages_left.saturating_sub(is_vain.into());
    }

    fn note_nearest(&mut self, id: EventId, ts: i64) {
        self.settle(|it| match it.id == id {
            true => Some(Step::Found(Finding::InTimeline)),
            false => (it.origin_server_ts == ts).then_some(Step::IfHeld(Finding::Tied)),
        });
    }

    fn note_event(&mut self, id: EventId, answer: &Answer) {
        let Some(subject) = self.index_of(id).map(|it| &mut self.events[it]) else { return };
        let held = if let Step::IfHeld(finding) = subject.step { finding } else { Finding::Held };
        subject.step = Step::Found(match answer {
            Answer::Events(ids) if ids.contains(&id) => held,
            Answer::NotFound => Finding::Lacking,
            // For a server that does not show events, its answer to the transaction decides.
            _ if self.may_be_joining && subject.sent.mention == Mention::PassedOver => {
                Finding::Lacking
            }
            _ => held,
        });
    }

    /// Moves on those open events of which an answer tells.
    fn settle(&mut self, step_of: impl Fn(&Sent) -> Option<Step>) {
        for subject in self.events.iter_mut().filter(|it| it.step == Step::Open) {
            subject.step = step_of(&subject.sent).unwrap_or(Step::Open);
        }
    }
}

impl Subject {
    fn finding(&self) -> Option<Finding> {
        if let Step::Found(finding) = self.step { Some(finding) } else { None }
    }
}
