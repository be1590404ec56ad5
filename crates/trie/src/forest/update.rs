//! Making one trie from another, a few changes at a time.

use std::borrow::Cow;
use std::iter::once;

use rayon::prelude::*;

use super::parallel::FEWEST_CHANGES;
use super::view::Placed;
use crate::{Change, Forest, Leaves, Root};

/// On a busy machine, waking threads takes as long as a step. So their steps are this many times as long.
const LONGER_STEPS: usize = 4;

/// A trie that is being made. The forest may be read and changed between two steps.
///
/// It keeps the tries that it is made from, until it is [ended](Self::end).
#[derive(Debug)]
pub struct Update {
    own: Source,
    donor: Option<Source>,
    /// For so many of the changes the subtrees have been unfolded, and so many have been made.
    unfolded: usize,
    made: usize,
}

/// A trie, and the changes that turn it into the wanted one.
#[derive(Debug)]
struct Source {
    root: Root,
    unplaced: Vec<Change>,
    /// In the order of their paths, once none is unplaced.
    placed: Vec<Placed>,
}

impl Update {
    /// Begins to make `changes` to the trie at `root`. A `donor` is another trie, with the changes
    /// that would turn it into the same result. Wherever it needs none, its subtree is shared. After
    /// a merge, that is nearly everywhere.
    pub fn new(
        forest: &mut Forest,
        (root, changes): (Root, Vec<Change>),
        donor: Option<(Root, Vec<Change>)>,
    ) -> Self {
        let mut source = |(root, unplaced)| {
            forest.keep(root);
            Source { root, unplaced, placed: Vec::new() }
        };
        Self { own: source((root, changes)), donor: donor.map(source), unfolded: 0, made: 0 }
    }

    /// How many changes it has to make in all.
    pub fn changes(&self) -> usize {
        self.own.unplaced.len() + self.own.placed.len()
    }

    /// Whether every change has been made.
    pub fn is_complete(&self) -> bool {
        self.own.unplaced.is_empty() && self.made == self.own.placed.len()
    }

    /// Does the next part of the work, for at most `most` changes, or a few times as many on each
    /// of the forest's [threads](Forest::hash_on). `old` and `new` are the leaves of the first trie and of the wanted one.
    pub fn step<L: Leaves>(&mut self, forest: &mut Forest, [old, new]: [L; 2], most: usize) {
        let threads = forest.threads;
        let most_on_all =
            most.saturating_mul(threads.map_or(1, |it| LONGER_STEPS * it.current_num_threads()));
        let threads_for = |changes: usize| threads.filter(|_| changes >= FEWEST_CHANGES);
        let is_unplaced = |source: &&mut Source| !source.unplaced.is_empty();
        if let Some(source) = once(&mut self.own).chain(&mut self.donor).find(is_unplaced) {
            let first = source.unplaced.len().saturating_sub(most_on_all);
            let (view, changes) = (forest.view(new), &source.unplaced[first..]);
            source.placed.reserve_exact(source.unplaced.len());
            match threads_for(changes.len()) {
                Some(threads) => threads.install(|| {
                    let placed = changes.par_iter().map(|&change| view.place(change));
                    source.placed.par_extend(placed.with_min_len(FEWEST_CHANGES / 4));
                }),
                None => source.placed.extend(changes.iter().map(|&change| view.place(change))),
            }
            source.unplaced.truncate(first);
            if first == 0 {
                source.unplaced = Vec::new();
                source.placed.sort_unstable_by_key(|&(prefix, _)| prefix);
            }
            return;
        }
        let Source { root, placed, .. } = &mut self.own;
        let next = |done: &mut usize, most: usize| {
            let first = *done;
            *done += most.min(placed.len() - first);
            &placed[first..*done]
        };
        // A folded subtree can be read only as it was, so all are unfolded before the first change.
        if forest.has_folded && self.made == 0 && self.unfolded < placed.len() {
            return forest.view(old).unfold_along(*root, next(&mut self.unfolded, most), 0);
        }
        let mut view = forest.view(new);
        let is_new = *root == Root::EMPTY;
        let changes = next(&mut self.made, if is_new { usize::MAX } else { most_on_all });
        let (start, changes) = match self.donor.as_ref().filter(|_| !is_new) {
            Some(donor) => {
                let (start, rest) = view.blend([*root, donor.root], [changes, &donor.placed]);
                (start, Cow::from(rest))
            }
            None => (*root, changes.into()),
        };
        let changed = match threads_for(changes.len()).filter(|_| !is_new) {
            Some(threads) => view.update_on(threads, start, &changes),
            None => view.update_placed(start, &changes),
        };
        forest.release([std::mem::replace(root, changed)]);
    }

    /// The new trie, already [kept](Forest::keep). Unless the update is
    /// [complete](Self::is_complete), that is good only for releasing.
    pub fn end(self, forest: &mut Forest) -> Root {
        forest.release(self.donor.map(|donor| donor.root));
        self.own.root
    }
}
