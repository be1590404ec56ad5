use rand::{Rng, SeedableRng};

use super::*;
use crate::Random;

/// Where the follower has an event.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Place {
    Timeline,
    Outlier,
    Nowhere,
}

/// A follower that answers as Synapse does, in a room whose events form one line.
struct Follower {
    events: Vec<(Sent, Place)>,
    /// Its answer to all but `event`, if it lacks those endpoints.
    stock_answer: Option<Answer>,
}

impl Follower {
    fn with(places: impl IntoIterator<Item = Place>) -> Self {
        let event = |(position, place): (usize, Place)| {
            let sent = Sent {
                id: EventId::from_bytes([position as u8; 32]),
                mention: Mention::Named,
                origin_server_ts: 10 * position as i64,
                position,
                is_state: false,
                is_relayed: true,
            };
            (sent, place)
        };
        Self { events: places.into_iter().enumerate().map(event).collect(), stock_answer: None }
    }

    fn answer(&self, question: Question) -> Answer {
        let timeline = self.events.iter().filter(|it| it.1 == Place::Timeline).map(|it| it.0);
        let dated = timeline.map(|it| (it.origin_server_ts, it.position, it.id));
        let nearest = |it: Option<(_, _, _)>| it.map(|(ts, _, id)| Answer::Nearest(id, ts));
        let held = |id| self.events.iter().position(|it| it.0.id == id && it.1 != Place::Nowhere);
        let answer = match question {
            Question::Event(id) => held(id).map(|_| Answer::Events(vec![id])),
            _ if self.stock_answer.is_some() => self.stock_answer.clone(),
            Question::LastUpTo(ts) => nearest(dated.filter(|it| it.0 <= ts).max()),
            Question::FirstFrom(ts) => nearest(dated.filter(|it| it.0 >= ts).min()),
            Question::Page(from, limit) => held(from).map(|start| {
                let line = self.events[..start].iter().rev();
                let line = line.take_while(|it| it.1 == Place::Timeline).map(|it| it.0.id);
                Answer::Events([from].into_iter().chain(line).take(limit).collect())
            }),
        };
        answer.unwrap_or(Answer::NotFound)
    }

    /// The findings about the events at these positions, how many questions they took, and how many of those were paced.
    fn asked_about(&self, positions: &[usize]) -> (Vec<Finding>, usize, usize) {
        let sent = positions.iter().map(|it| self.events[*it].0).collect();
        let (mut inquiry, mut count, mut paced) = (Inquiry::new(sent, true, false), 0, 0);
        while let questions @ [_, ..] = &inquiry.questions()[..] {
            count += questions.len();
            paced += questions.iter().filter(|it| inquiry.is_paced(**it)).count();
            questions.iter().for_each(|it| inquiry.note(*it, self.answer(*it)));
        }
        (inquiry.findings().into_iter().map(|it| it.1).collect(), count, paced)
    }
}

fn runs<T: Clone>(runs: &[(usize, T)]) -> Vec<T> {
    runs.iter().flat_map(|(length, it)| vec![it.clone(); *length]).collect()
}

#[test]
fn a_batch_takes_two_questions_and_each_hole_two_more_at_most() {
    use Place::{Nowhere, Outlier, Timeline};
    for (places, questions) in [
        (runs(&[(51, Timeline)]), 2),
        (runs(&[(1, Timeline), (50, Nowhere)]), 1),
        (runs(&[(11, Timeline), (28, Nowhere), (1, Outlier), (11, Timeline)]), 4),
        (runs(&[(40, Nowhere), (11, Outlier), (1, Timeline)]), 2),
    ] {
        let expected = places[1..=50].iter().map(|it| match it {
            Timeline => Finding::InTimeline,
            Outlier | Nowhere => Finding::Lacking,
        });
        let asked = Follower::with(places.clone()).asked_about(&Vec::from_iter(1..=50));
        assert_eq!((asked.0, asked.1), (expected.collect(), questions), "{places:?}");
    }
}

#[test]
fn every_dropped_event_is_found_whatever_the_holes_and_clocks() {
    for seed in 0..2000 {
        let random = &mut Random::seed_from_u64(seed);
        let (loss, share) = (random.random_range(0.0..0.6), random.random_range(0.02..1.0));
        let place = |_| match random.random_bool(loss) {
            true => [Place::Outlier, Place::Nowhere][random.random_range(0..2)],
            false => Place::Timeline,
        };
        let mut follower = Follower::with(Vec::from_iter((0..200).map(place)));
        let skew = [0, 30, 3000][seed as usize % 3];
        for (event, _) in &mut follower.events {
            event.origin_server_ts += 10 * random.random_range(0..=skew / 10);
        }
        let ours = Vec::from_iter((0..200).filter(|_| random.random_bool(share)).take(50));
        for (position, finding) in ours.iter().zip(follower.asked_about(&ours).0) {
            let possible: &[_] = match follower.events[*position].1 {
                Place::Timeline => &[Finding::InTimeline, Finding::Tied],
                Place::Outlier => &[Finding::Lacking, Finding::Tied],
                Place::Nowhere => &[Finding::Lacking],
            };
            assert!(possible.contains(&finding), "seed {seed}: {finding:?} at {position}");
        }
    }
}

#[test]
fn a_state_event_that_a_purge_has_left_as_an_outlier_was_delivered() {
    let mut follower = Follower::with([Place::Outlier, Place::Nowhere, Place::Timeline]);
    follower.events.iter_mut().for_each(|it| it.0.is_state = true);
    assert_eq!(follower.asked_about(&[0, 1]).0, [Finding::Held, Finding::Lacking]);
}

#[test]
fn a_follower_without_those_endpoints_is_asked_for_each_event_at_a_pace() {
    for stock_answer in [Answer::Refused, Answer::NotFound, Answer::Events(Vec::new())] {
        let places = runs(&[(20, Place::Timeline), (1, Place::Nowhere), (29, Place::Timeline)]);
        let follower = Follower { stock_answer: Some(stock_answer), ..Follower::with(places) };
        let (findings, count, paced) = follower.asked_about(&Vec::from_iter(0..50));
        let held = Finding::Held;
        assert_eq!(findings, runs(&[(20, held), (1, Finding::Lacking), (29, held)]));
        assert!(paced == 49 && count <= 54, "{paced} of {count}");
    }
}

#[test]
fn only_a_server_that_shows_no_events_is_believed_by_its_answer_to_the_transaction() {
    use Finding::{Held, Lacking};
    let sent =
        Sent { mention: Mention::PassedOver, ..Follower::with([Place::Nowhere]).events[0].0 };
    for (answer, expected) in [
        (Answer::NotFound, [Some(Lacking); 2]),
        (Answer::Refused, [Some(Held), Some(Lacking)]),
        (Answer::Failed, [None; 2]),
    ] {
        let find = |may_be_joining| {
            let mut inquiry = Inquiry::new(vec![sent], false, may_be_joining);
            assert_eq!(inquiry.questions(), [Question::Event(sent.id)]);
            inquiry.note(Question::Event(sent.id), answer.clone());
            assert_eq!(inquiry.questions(), []);
            inquiry.last()
        };
        assert_eq!([false, true].map(find), expected, "{answer:?}");
    }
}
