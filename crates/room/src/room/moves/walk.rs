//! One pass down the graph, which tells for all bases at once what lies between each and the heads.

use roomstate_certificate::marks::MAX_BASES;

use crate::Position;

/// One bit for each base of a move, the first base's lowest.
pub type Bases = u32;

const HEADS: u64 = 1 << MAX_BASES;

/// Who leads to an event by `prev_events`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Descent {
    /// The heads do.
    pub is_in: bool,
    /// The bases that do not.
    pub new_for: Bases,
}

/// The events down to the point below which the heads and all bases have the same ancestors.
#[derive(Debug)]
pub struct Walk {
    /// The position after the newest of the heads and bases.
    end: Position,
    /// For each event, the newest first, a bit for each base that leads to it, and [`HEADS`].
    led_to: Vec<u64>,
    bases: Bases,
}

impl Descent {
    /// The bases for which a move adds the event.
    pub(super) fn added(self) -> Bases {
        if self.is_in { self.new_for } else { 0 }
    }
}

impl Walk {
    /// Walks from the `heads`, and from up to [`MAX_BASES`] bases. An empty base is left out.
    pub(super) fn new<Parents: Iterator<Item = Position>>(
        heads: &[Position],
        bases: &[Vec<Position>],
        prev_events: impl Fn(Position) -> Parents,
    ) -> Self {
        let bases = (0..MAX_BASES).zip(bases).map(|(index, base)| (1 << index, &base[..]));
        let tips = Vec::from_iter(bases.chain([(HEADS, heads)]).filter(|it| !it.1.is_empty()));
        let all = tips.iter().fold(0, |all, (bit, _)| all | bit);
        let end = tips.iter().flat_map(|it| it.1).max().map_or(Position::FIRST, |&it| it + 1);

        // An event is open while some lead to it and others do not, and its parents are not yet marked.
        let is_open = |bits: u64| usize::from(bits != 0 && bits != all);
        let mark = |led_to: &mut Vec<u64>, open: &mut usize, event: Position, bits: u64| {
            led_to.resize(led_to.len().max(end - event), 0);
            let marked = &mut led_to[end - event - 1];
            *open = *open + is_open(*marked | bits) - is_open(*marked);
            *marked |= bits;
        };
        let (mut led_to, mut open, mut passed) = (Vec::new(), 0, 0);
        for (bit, tips) in tips {
            tips.iter().for_each(|&tip| mark(&mut led_to, &mut open, tip, bit));
        }
        while open > 0 {
            let bits = led_to[passed];
            (open, passed) = (open - is_open(bits), passed + 1);
            if bits != 0 {
                prev_events(end.back(passed)).for_each(|it| mark(&mut led_to, &mut open, it, bits));
            }
        }
        led_to.truncate(passed);
        Self { end, led_to, bases: all as Bases }
    }

    /// The bases that took part.
    pub(super) fn bases(&self) -> Bases {
        self.bases
    }

    /// Who leads to an event. `None` if it lies below the walk, where either all do or none does.
    pub fn descent(&self, event: Position) -> Option<Descent> {
        let bits = match self.end.since(event + 1) {
            Some(index) => *self.led_to.get(index)?,
            None => 0,
        };
        Some(self.read(bits))
    }

    /// Who leads to an event below the walk, given whether the heads do.
    pub fn descent_below(&self, is_in: bool) -> Descent {
        Descent { is_in, new_for: if is_in { 0 } else { self.bases } }
    }

    /// The events that the move adds or drops for any base, the newest first, each with the bases for which it
    /// is added and those for which it is dropped.
    pub(super) fn between(&self) -> impl Iterator<Item = (Position, [Bases; 2])> {
        let changes = self.led_to.iter().enumerate().map(|(index, &bits)| {
            let descent = self.read(bits);
            let dropped = if descent.is_in { 0 } else { bits as Bases };
            (self.end.back(index + 1), [descent.added(), dropped])
        });
        changes.filter(|(_, bases)| *bases != [0, 0])
    }

    fn read(&self, bits: u64) -> Descent {
        Descent { is_in: bits & HEADS != 0, new_for: self.bases & !(bits as Bases) }
    }
}

/// The indices of the bits that are set.
pub(super) fn indices(bits: impl Into<u64>) -> impl Iterator<Item = usize> {
    let mut bits = bits.into();
    std::iter::from_fn(move || {
        let first = (bits != 0).then(|| bits.trailing_zeros() as usize)?;
        bits &= bits - 1;
        Some(first)
    })
}
