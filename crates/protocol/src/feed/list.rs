//! Which events a question lists, if not all fit.

use std::collections::HashSet;

use roomstate_certificate::marks::{MAX_BASES, MAX_LISTED, MAX_MISSING, PageKey, Span};
use roomstate_room::Position;
use roomstate_room::moves::Wanted;

/// The copies of a list's events take at most this much of an update.
const COPIES_BYTES: usize = 160 << 10;
/// So many of the newest events of the moves that do not fit go ahead of the loose ones.
const NEWEST_OF_LONG_MOVES: usize = 128;

/// All that a round could list.
#[derive(Default)]
pub struct Candidates<'a> {
    /// The [difference](roomstate_room::moves::Difference::wanted) between the bases and the heads.
    pub wanted: &'a [Wanted],
    /// The heads that are new for some base, and the events that a base needs by name.
    pub required: &'a [Position],
    /// Loose events, and those that witnesses have differed on or missed, the most pressing first.
    pub others: &'a [Position],
}

/// The events of one question, in no order.
#[derive(Debug, Default)]
pub struct List {
    /// The events.
    pub events: HashSet<Position>,
    bytes: usize,
}

impl List {
    /// Lists what makes the first base safe, then the shortest moves, then what makes the other bases safe, and then
    /// the loose events. `size_of` gives the bytes of an event's copy, or 0 if no member needs one.
    pub fn of_round(candidates: &Candidates, mut size_of: impl FnMut(Position) -> usize) -> Self {
        let Candidates { wanted, required, others } = *candidates;
        let (mut list, size_of) = (Self::default(), &mut size_of);
        let of = |base: usize, is_urgent: bool| {
            let bits = move |it: &Wanted| if is_urgent { it.urgent_for } else { it.whole_for };
            wanted.iter().filter(move |it| bits(it) >> base & 1 == 1).map(|it| it.event)
        };
        let all_bases = wanted.iter().fold(0, |all, it| all | it.whole_for);
        let mut bases = Vec::from_iter((0..MAX_BASES).filter(|base| all_bases >> base & 1 == 1));
        bases.sort_by_cached_key(|&base| of(base, false).take(MAX_LISTED + 1).count());

        // A move is not made at all without these, so they are listed even if their copies do not fit.
        list.add_all(of(0, true), size_of);
        required.iter().for_each(|&it| _ = list.add_all([it].into_iter(), size_of));
        for &base in &bases {
            if list.has_room_for(of(base, false)) {
                list.add_while_fitting(of(base, false), size_of);
            }
        }
        bases.iter().for_each(|&base| _ = list.add_all(of(base, true), size_of));
        let all = || wanted.iter().map(|it| it.event);
        list.add_while_fitting(all().take(NEWEST_OF_LONG_MOVES), size_of);
        list.add_while_fitting(others.iter().copied(), size_of);
        list.add_while_fitting(all(), size_of);
        list
    }

    /// The newest events of a move from one base that lie before `until`, and the span that they cover. It leaves
    /// room for those that witnesses miss.
    pub fn of_page(
        wanted: &[Wanted],
        until: Option<PageKey>,
        mut size_of: impl FnMut(Position) -> usize,
    ) -> (Self, Span) {
        let (mut list, mut from) = (Self::default(), None);
        let start = wanted.partition_point(|it| until.is_some_and(|until| it.key >= until));
        for event in &wanted[start..] {
            if list.events.len() == MAX_LISTED - MAX_MISSING || !list.add(event.event, &mut size_of)
            {
                return (list, Span { from, until });
            }
            from = Some(event.key);
        }
        (list, Span { from: None, until })
    }

    /// Adds events until one does not fit.
    pub fn add_while_fitting(
        &mut self,
        mut events: impl Iterator<Item = Position>,
        size_of: &mut impl FnMut(Position) -> usize,
    ) {
        events.all(|event| self.add(event, size_of));
    }

    fn add(&mut self, event: Position, size_of: &mut impl FnMut(Position) -> usize) -> bool {
        if self.events.contains(&event) {
            return true;
        } else if self.events.len() == MAX_LISTED {
            return false;
        }
        let size = size_of(event);
        let fits = size == 0 || self.bytes + size <= COPIES_BYTES;
        if fits {
            self.events.insert(event);
            self.bytes += size;
        }
        fits
    }

    /// Adds all of some events whatever their size, or none if they are too many.
    fn add_all(
        &mut self,
        events: impl Iterator<Item = Position> + Clone,
        size_of: &mut impl FnMut(Position) -> usize,
    ) -> bool {
        let has_room = self.has_room_for(events.clone());
        for event in events.take_while(|_| has_room) {
            if self.events.insert(event) {
                self.bytes += size_of(event);
            }
        }
        has_room
    }

    fn has_room_for(&self, events: impl Iterator<Item = Position>) -> bool {
        let room = MAX_LISTED - self.events.len();
        events.filter(|it| !self.events.contains(it)).nth(room).is_none()
    }
}

#[cfg(test)]
mod tests {
    use std::ops::Range;

    use roomstate_event::EventId;

    use super::*;

    /// The events that a base's move adds, and those that it overtakes. Later ones are newer.
    type Move = (Range<usize>, Range<usize>);

    fn wanted(bases: &[Move]) -> Vec<Wanted> {
        let wanted = (0..20_000).rev().map(|event| {
            let bits = |has: &dyn Fn(&Move) -> bool| {
                bases
                    .iter()
                    .enumerate()
                    .fold(0, |all, (index, it)| all | u32::from(has(it)) << index)
            };
            let urgent_for = bits(&|it| it.1.contains(&event));
            let key = PageKey { timestamp: event as i64, id: EventId::from_bytes([0; 32]) };
            let whole_for = urgent_for | bits(&|it| it.0.contains(&event));
            Wanted { event: Position::new(event), key, whole_for, urgent_for }
        });
        wanted.filter(|it| it.whole_for != 0).collect()
    }

    fn has(list: &List, events: Range<usize>) -> bool {
        events.map(Position::new).all(|it| list.events.contains(&it))
    }

    #[test]
    fn a_long_move_is_made_safe_and_crowds_out_neither_a_short_one_nor_a_loose_event() {
        let wanted =
            wanted(&[(9990..10_000, 0..0), (2000..10_000, 0..200), (9900..10_000, 300..310)]);
        let others = [Position::new(15_000)];
        let list =
            List::of_round(&Candidates { wanted: &wanted, required: &[], others: &others }, |_| {
                100
            });
        assert_eq!(list.events.len(), MAX_LISTED);
        assert!(
            [9900..10_000, 0..200, 300..310, 15_000..15_001].into_iter().all(|it| has(&list, it))
        );
    }

    #[test]
    fn wished_bases_cannot_keep_the_first_from_being_safe() {
        let wanted = wanted(&[(2000..10_000, 0..256), (300..800, 0..0)]);
        assert!(has(
            &List::of_round(&Candidates { wanted: &wanted, ..Candidates::default() }, |_| 1),
            0..256
        ));
    }

    #[test]
    fn large_events_shorten_a_list_but_for_those_that_make_it_safe() {
        let wanted = wanted(&[(100..200, 0..20)]);
        let candidates = Candidates { wanted: &wanted, ..Candidates::default() };
        let list =
            List::of_round(&candidates, |it| if it < Position::new(20) { 0 } else { 60_000 });
        assert!(has(&list, 0..20) && has(&list, 198..200) && list.events.len() == 22);
        assert!(has(&List::of_round(&candidates, |_| 60_000), 0..20));
    }

    #[test]
    fn pages_cover_a_move_exactly_once() {
        for size in [1, 700, 65_000] {
            let (wanted, mut until, mut seen) = (wanted(&[(1000..2500, 5..9)]), None, Vec::new());
            loop {
                let (list, span) = List::of_page(&wanted, until, |_| size);
                let in_span = wanted.iter().filter(|it| span.contains(it.key)).map(|it| it.event);
                assert_eq!((span.until, &list.events), (until, &in_span.collect()));
                seen.extend(list.events);
                until = span.from;
                if until.is_none() {
                    break;
                }
            }
            assert_eq!(seen.len(), wanted.len());
        }
    }
}
