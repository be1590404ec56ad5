//! The rejected events that only replicas hear of.
//!
//! A rejected event changes no state, so a remote server needs it only as the ancestor of an
//! accepted one. Relaying the others would let one bad event stop every server that cannot check it.

use std::collections::BTreeSet;

use roomstate_room::Position;

/// The positions of the rejected events in a log that no accepted event descends from.
#[derive(Default)]
pub struct Withheld(BTreeSet<Position>);

impl Withheld {
    /// Takes in the log's next event. `parents_of` gives an event's `prev_events` and `auth_events`.
    pub fn push<P>(
        &mut self,
        position: Position,
        is_accepted: bool,
        parents_of: impl Fn(Position) -> P,
    ) where
        P: IntoIterator<Item = Position>,
    {
        if !is_accepted {
            self.0.insert(position);
        } else if !self.0.is_empty() {
            let mut cited = Vec::from_iter(parents_of(position));
            while let Some(ancestor) = cited.pop() {
                if self.0.remove(&ancestor) {
                    cited.extend(parents_of(ancestor));
                }
            }
        }
    }

    /// Whether the event at a position is withheld.
    pub fn contains(&self, position: Position) -> bool {
        self.0.contains(&position)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_rejected_event_is_withheld_until_an_accepted_one_descends_from_it() {
        let log: [(bool, &[usize]); 6] = [
            (true, &[]),
            (false, &[0]),
            (false, &[1]),
            (false, &[1]),
            (true, &[0]),
            (true, &[2, 4]),
        ];
        let parents_of = |it: Position| log[it.index()].1.iter().copied().map(Position::new);
        let mut withheld = Withheld::default();
        let mut after_each = Vec::new();
        for (position, (is_accepted, _)) in log.iter().enumerate() {
            withheld.push(Position::new(position), *is_accepted, parents_of);
            after_each.push(Vec::from_iter(
                (0..log.len()).filter(|it| withheld.contains(Position::new(*it))),
            ));
        }
        assert_eq!(after_each[4..], [vec![1, 2, 3], vec![3]]);
    }
}
