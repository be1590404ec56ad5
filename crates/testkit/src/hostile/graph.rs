//! The shape of a hostile room: which events are an event's parents, and what its clock says.

use roomstate_event::EventId;

use super::dice::Dice;

const EPOCH_MS: i64 = 1_700_000_000_000;

/// A few branches that keep forking and merging.
pub struct Graph {
    events: Vec<EventId>,
    /// The ends of the live branches; the last was extended most recently.
    tips: Vec<EventId>,
    max_tips: usize,
    /// How far a timestamp may stray. With 0 all are equal, and event IDs break every tie.
    skew_ms: usize,
    tick_ms: usize,
}

impl Graph {
    pub fn new(dice: &mut Dice) -> Self {
        let (tick_ms, skew_ms) =
            dice.pick(&[(0, 0), (0, 3), (0, 1000), (1, 8), (10, 0), (10, 200)]);
        Self { events: Vec::new(), tips: Vec::new(), max_tips: 2 + dice.below(5), skew_ms, tick_ms }
    }

    /// All that may be built on.
    pub fn events(&self) -> &[EventId] {
        &self.events
    }

    pub fn tips(&self) -> Vec<EventId> {
        self.tips.clone()
    }

    /// Chooses the next event's `prev_events`, none of them twice.
    pub fn parents(&self, dice: &mut Dice) -> Vec<EventId> {
        let recent = &self.events[self.events.len().saturating_sub(8)..];
        let mut parents = match dice.below(100) {
            0..32 => self.tips[self.tips.len() - 1..].to_vec(),
            32..60 => vec![dice.pick(&self.tips)],
            60..74 => vec![dice.pick(recent)],
            74..84 => vec![dice.pick(&self.tips), dice.pick(&self.tips)],
            84..90 => self.tips(),
            90..94 => vec![dice.pick(&self.tips), dice.pick(&self.events)],
            94..97 => vec![dice.pick(&self.events)],
            97..99 => (0..3 + dice.below(18)).map(|_| dice.pick(&self.events)).collect(),
            _ => Vec::new(),
        };
        parents.sort();
        parents.dedup();
        dice.shuffle(&mut parents);
        parents
    }

    pub fn timestamp(&self, dice: &mut Dice) -> i64 {
        if dice.percent(2) {
            return dice.pick(&[0, EPOCH_MS - 1, 2 * EPOCH_MS]);
        }
        EPOCH_MS + (self.events.len() * self.tick_ms + dice.below(self.skew_ms + 1)) as i64
    }

    pub fn add(&mut self, id: EventId, parents: &[EventId], dice: &mut Dice) {
        // Branches often outlive their merge, so that several merges compete.
        if parents.len() == 1 || dice.percent(50) {
            self.tips.retain(|tip| !parents.contains(tip));
        }
        if self.tips.len() == self.max_tips {
            self.tips.remove(dice.below(self.max_tips));
        }
        self.tips.push(id);
        self.events.push(id);
    }
}
