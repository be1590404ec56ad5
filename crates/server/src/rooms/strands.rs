//! Which heads to build on while a room has strands that are far apart.
//!
//! Every server must replay every merge. If each new event merged all heads, then for some seconds
//! after a heal each would be a large merge of a new shape, and they would come faster than a core
//! can resolve them. So one merge joins two strands, all move on from that, and the stragglers that
//! slower servers go on adding to the old strands are taken in together, a little later.

use std::collections::HashMap;

/// Heads that differ in fewer ancestors than this are cheap to merge.
pub(super) const NEAR: usize = 1024;
/// Ancestors further back than this are not counted.
const WINDOW: usize = 1 << 18;
/// One bit of a `u64` each, and one more for the line that was followed so far.
pub(super) const MAX_HEADS: usize = 63;

/// How a head stands to the main strand.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Strand {
    /// It is on it.
    Main,
    /// It has about as much that the main strand lacks as the other way round.
    Rival,
    /// It lacks much, and adds little.
    Straggler,
}

/// The strand of each of up to [`MAX_HEADS`] heads. The main strand is that of `followed`, or if
/// that is empty, that of the head with the most ancestors. Events are named by their positions.
pub(super) fn classify<I: Iterator<Item = usize>>(
    heads: &[usize],
    followed: &[usize],
    prev_events: impl Fn(usize) -> I,
) -> Vec<Strand> {
    let tips = heads.iter().zip(0..).chain(followed.iter().map(|it| (it, MAX_HEADS)));
    let counts =
        count_ancestors(tips.map(|(&position, bit)| (position, 1 << bit)).collect(), prev_events);
    let count = |with: usize, without: Option<usize>| -> usize {
        let has = |tips: u64, bit: usize| tips >> bit & 1 == 1;
        let wanted = counts
            .iter()
            .filter(|(tips, _)| has(**tips, with) && !without.is_some_and(|bit| has(**tips, bit)));
        wanted.map(|(_, count)| count).sum()
    };
    let heaviest = || (0..heads.len()).max_by_key(|&head| count(head, None)).unwrap_or(0);
    let main = if followed.is_empty() { heaviest() } else { MAX_HEADS };
    let strand = |head| match (count(head, Some(main)), count(main, Some(head))) {
        (adds, lacks) if adds + lacks < NEAR => Strand::Main,
        (adds, lacks) if 4 * adds < lacks => Strand::Straggler,
        _ => Strand::Rival,
    };
    (0..heads.len()).map(strand).collect()
}

/// For each set of tips but that of all, how many events are below exactly those.
fn count_ancestors<I: Iterator<Item = usize>>(
    tips: Vec<(usize, u64)>,
    prev_events: impl Fn(usize) -> I,
) -> HashMap<u64, usize> {
    let (newest, all) =
        tips.iter().fold((0, 0), |(newest, all), tip| (tip.0.max(newest), all | tip.1));
    // By distance from the newest. The walk ends when all that is left is below every tip.
    let (mut below, mut undecided, mut counts) = (Vec::<u64>::new(), 0, HashMap::new());
    let mark = |below: &mut Vec<u64>, undecided: &mut usize, position: usize, tips: u64| {
        let distance = (newest - position).min(WINDOW);
        below.resize(below.len().max(distance + 1), 0);
        let is_undecided =
            |tips: u64| usize::from(tips != 0 && (tips != all || distance == WINDOW));
        *undecided =
            *undecided + is_undecided(below[distance] | tips) - is_undecided(below[distance]);
        below[distance] |= tips;
    };
    tips.into_iter().for_each(|(position, bit)| mark(&mut below, &mut undecided, position, bit));
    // Neighbours are mostly below the same tips, and are counted together.
    let (mut distance, mut run) = (0, (0, 0));
    while undecided > 0 && distance < WINDOW {
        let tips = below[distance];
        if tips != 0 {
            prev_events(newest - distance)
                .for_each(|it| mark(&mut below, &mut undecided, it, tips));
        }
        if tips != 0 && tips != all {
            if tips != run.0 {
                *counts.entry(run.0).or_default() += run.1;
                run = (tips, 0);
            }
            run.1 += 1;
            undecided -= 1;
        }
        distance += 1;
    }
    *counts.entry(run.0).or_default() += run.1;
    counts
}

#[cfg(test)]
mod tests {
    use super::Strand::*;
    use super::*;

    #[derive(Default)]
    struct Dag(Vec<Vec<usize>>);

    impl Dag {
        fn chain(&mut self, parents: &[usize], length: usize) -> usize {
            self.0.push(parents.to_vec());
            (1..length).for_each(|_| self.0.push(vec![self.0.len() - 1]));
            self.0.len() - 1
        }

        fn classify(&self, heads: &[usize], followed: &[usize]) -> Vec<Strand> {
            classify(heads, followed, |position| self.0[position].iter().copied())
        }
    }

    #[test]
    fn two_sides_are_rivals_until_one_merge_makes_both_stragglers() {
        let mut dag = Dag::default();
        let fork = dag.chain(&[], 100);
        let [a, b] = [5000, 6000].map(|length| dag.chain(&[fork], length));
        let [a1, a2] = [3, 200].map(|length| dag.chain(&[a], length));
        assert_eq!(dag.classify(&[a1, a2], &[]), [Main, Main]);
        assert_eq!(dag.classify(&[a1, a2, b], &[]), [Rival, Rival, Main]);
        assert_eq!(dag.classify(&[a1, a2, b], &[a1]), [Main, Main, Rival]);

        let [m1, m2] = [a, a1].map(|a| dag.chain(&[a, b], 1));
        let late = dag.chain(&[b], 50);
        assert_eq!(dag.classify(&[a2, m1, m2, late], &[]), [Straggler, Main, Main, Straggler]);
    }

    #[test]
    fn a_head_on_an_ancient_parent_is_a_straggler() {
        let mut dag = Dag::default();
        let newest = dag.chain(&[], WINDOW + 5000);
        let [old, new] = [dag.chain(&[7], 1), dag.chain(&[newest], 1)];
        assert_eq!(dag.classify(&[7, old, new], &[]), [Straggler, Straggler, Main]);
    }
}
