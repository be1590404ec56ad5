//! Passes along `auth_events`. Numbers put ancestors first, so one pass is always complete.

use super::bits::Bits;
use super::columns::Columns;

/// How many closures one pass works out: one for each bit of a byte.
pub const LANES: usize = 8;

/// The lowest bit of each byte.
const LOW_BITS: u64 = 0x0101_0101_0101_0101;

impl Columns {
    /// Each of up to [`LANES`] sets, with its auth chain.
    pub fn closures(&self, sets: &[&Bits]) -> Vec<Bits> {
        let words = sets.iter().map(|set| set.words().len()).max().unwrap_or(0);
        let mut marks = vec![0; 64 * words];
        for (lane, set) in sets.iter().enumerate() {
            let bytes = set.words().iter().flat_map(|word| word.to_le_bytes());
            for (eight, byte) in marks.as_chunks_mut().0.iter_mut().zip(bytes) {
                *eight = (u64::from_le_bytes(*eight) | to_bytes(byte) << lane).to_le_bytes();
            }
        }
        self.hand_down(&mut marks);
        let closure = |(lane, set): (usize, &&Bits)| {
            let mut closure = Bits::new(self.len());
            let blocks = marks[..64 * set.words().len()].as_chunks::<64>().0;
            for (word, block) in closure.words_mut().iter_mut().zip(blocks) {
                let eight = |place: usize| u64::from_le_bytes(block.as_chunks().0[place]);
                *word = u64::from_le_bytes(std::array::from_fn(|at| to_bits(eight(at) >> lane)));
            }
            closure
        };
        sets.iter().enumerate().map(closure).collect()
    }

    /// Gives each event's marks to all that it cites, from the newest event to the oldest.
    #[inline(never)]
    fn hand_down(&self, marks: &mut [u8]) {
        let mut of_context = vec![0; self.contexts.len()];
        let citations = &self.citations[..marks.len().min(self.len())];
        for (number, citations) in citations.iter().enumerate().rev() {
            let (mark, context) = (marks[number], citations.context());
            marks[citations.own as usize] |= mark;
            if citations.is_first_in_context() {
                let mark = mark | of_context[context];
                self.contexts[context].cited.iter().for_each(|&it| marks[it as usize] |= mark);
            } else if mark & !of_context[context] != 0 {
                of_context[context] |= mark;
            }
        }
    }

    /// By event, its count in the closure of a state with these entries.
    pub fn counts(&self, entries: &Bits) -> Vec<u32> {
        self.counts_with(entries, |users| users).0
    }

    /// The same, and how many of the closure's events have each context. `weight` says for how many
    /// citers a context with so many events counts.
    pub fn counts_with(&self, entries: &Bits, weight: impl Fn(u32) -> u32) -> (Vec<u32>, Vec<u32>) {
        let (mut counts, mut users) = (vec![0; self.len()], vec![0; self.contexts.len()]);
        entries.for_each(|entry| counts[entry as usize] = 1);
        let citations = &self.citations[..self.len().min(64 * entries.words().len())];
        for (number, citations) in citations.iter().enumerate().rev() {
            let (is_member, context) = (counts[number] > 0, citations.context());
            let own = citations.own as usize;
            counts[own] += u32::from(is_member && own != number);
            users[context] += u32::from(is_member);
            if citations.is_first_in_context() {
                let citers = weight(users[context]);
                self.contexts[context].cited.iter().for_each(|&it| counts[it as usize] += citers);
            }
        }
        (counts, users)
    }

    /// `found`, with those `candidates` that descend from it. The candidates must include their own
    /// auth chain.
    pub fn with_descendants(&self, mut found: Bits, candidates: &Bits) -> Bits {
        let mut of_context = vec![None; self.contexts.len()];
        candidates.for_each(|number| {
            let citations = self.citations[number as usize];
            let cited = || self.contexts[citations.context()].cited.iter();
            let by_context = *of_context[citations.context()]
                .get_or_insert_with(|| cited().any(|&it| found.has(it)));
            found.insert_if(number, by_context | found.has(citations.own));
        });
        found
    }

    /// The power events of the full conflicted set, and what they lead to without leaving it.
    pub fn power_set(&self, full: &Bits) -> Bits {
        let mut set = full.clone() & &self.power_events;
        let mut is_followed = vec![false; self.contexts.len()];
        // Level by level, so that the reads of one level overlap.
        let (mut level, mut all_citations) = (set.to_vec(), Vec::new());
        while !level.is_empty() {
            all_citations.extend(level.drain(..).map(|it| self.citations[it as usize]));
            for citations in all_citations.drain(..) {
                let mut follow = |cited: u32| {
                    if full.has(cited) && !set.has(cited) {
                        set.insert(cited);
                        level.push(cited);
                    }
                };
                follow(citations.own);
                if !std::mem::replace(&mut is_followed[citations.context()], true) {
                    self.contexts[citations.context()].cited.iter().copied().for_each(follow);
                }
            }
        }
        set
    }
}

/// Moves each bit to the lowest of a byte of its own.
#[inline(always)]
fn to_bytes(bits: u8) -> u64 {
    let picked = u64::from(bits).wrapping_mul(LOW_BITS) & 0x8040_2010_0804_0201;
    (picked + 0x7f7f_7f7f_7f7f_7f7f) >> 7 & LOW_BITS
}

/// The inverse, which ignores the other bits of each byte.
#[inline(always)]
fn to_bits(bytes: u64) -> u8 {
    ((bytes & LOW_BITS).wrapping_mul(0x0102_0408_1020_4080) >> 56) as u8
}
