//! Tries of which only the top is in memory.
//!
//! The *top* of a trie is the hash of each subtree at one depth. It is small enough to save often,
//! and a trie can be made from it without reading a leaf. Each of its subtrees is then *folded*: a
//! hash and no more. It is unfolded from [`Leaves::within`] when somebody first looks inside.

use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};

use super::prefix::Prefix;
use super::view::{Placed, split};
use crate::{Hash, Leaves, Root, View};

/// One subtree of a top: the bits of its prefix, and its hash. It has none if it has so few leaves
/// that they are simply read again.
pub type TopEntry = (u32, Option<Hash>);

/// A folded subtree has turned out to have other leaves than its hash covers.
///
/// No answer may be built on those, and any read of a trie can find it out. So the read does not
/// return: it unwinds with this value, which [`catch`](Self::catch) turns into an error.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("a saved trie does not fit the leaves that it stands for")]
pub struct FalseTop;

impl FalseTop {
    /// Runs work that reads tries. After an error, their forest must not be used again.
    pub fn catch<T>(work: impl FnOnce() -> T) -> Result<T, Self> {
        catch_unwind(AssertUnwindSafe(work))
            .map_err(|payload| *payload.downcast().unwrap_or_else(|other| resume_unwind(other)))
    }
}

impl<L: Leaves> View<'_, L> {
    /// What turns the top of `old` into that of `new`, in order. The view must be that of `new`.
    /// From [`Root::EMPTY`], it is the whole top.
    pub fn top_changes(&mut self, [old, new]: [Root; 2], depth: u32) -> Vec<TopEntry> {
        let (mut changes, mut pending) = (Vec::new(), vec![(Prefix::ALL, old, new)]);
        while let Some((prefix, old, new)) = pending.pop() {
            if old == new || !(old.keeps_hash() || new.keeps_hash()) {
                continue;
            }
            if prefix.depth() == depth {
                let hash = new.keeps_hash().then(|| *self.forest.kept_hash(new));
                changes.push((prefix.bits(), hash));
                continue;
            }
            self.unfold(new);
            // Nothing is known of what a folded subtree held, so all below it counts as changed.
            let old = self.forest.folded(old).map_or(self.forest.children(old), |_| [old; 2]);
            let (halves, new) = (prefix.halves(), self.forest.children(new));
            pending.extend([1, 0].map(|side| (halves[side], old[side], new[side])));
        }
        changes
    }

    /// The trie with this top, already [kept](crate::Forest::keep). `top` must be in order.
    pub fn plant_top(&mut self, top: &[(u32, Hash)], depth: u32) -> Root {
        let (root, _) = self.plant_top_within(Prefix::ALL, top, depth);
        self.forest.keep(root);
        root
    }

    /// Unwinds with [`FalseTop`] if the leaves are not the ones that the hash covers.
    pub(super) fn unfold(&mut self, node: Root) {
        let Some(prefix) = self.forest.folded(node) else { return };
        let (planted, hash) = self.plant_within(prefix);
        if hash != *self.forest.kept_hash(node) {
            resume_unwind(Box::new(FalseTop));
        }
        self.forest.unfold(node, planted);
    }

    /// Unfolds the subtrees that these changes fall into. The view must be that of `node`'s trie.
    pub(super) fn unfold_along(&mut self, node: Root, changes: &[Placed], depth: u32) {
        if changes.is_empty() || !node.keeps_hash() || depth > Prefix::MAX_DEPTH {
            return;
        }
        self.unfold(node);
        let ([left, right], (lefts, rights)) = (self.forest.children(node), split(changes, depth));
        self.unfold_along(left, lefts, depth + 1);
        self.unfold_along(right, rights, depth + 1);
    }

    fn plant_top_within(
        &mut self,
        prefix: Prefix,
        top: &[(u32, Hash)],
        depth: u32,
    ) -> (Root, Hash) {
        let Some(&(_, hash)) = top.first() else { return self.plant_within(prefix) };
        let Some(shift) = depth.checked_sub(prefix.depth() + 1) else {
            return (self.forest.add_folded(prefix, hash), hash);
        };
        let parts: [_; 2] = top.split_at(top.partition_point(|it| it.0 >> shift & 1 == 0)).into();
        let halves = prefix.halves();
        let children = [0, 1].map(|side| self.plant_top_within(halves[side], parts[side], depth));
        self.join(children)
    }

    fn plant_within(&mut self, prefix: Prefix) -> (Root, Hash) {
        let leaves = self.leaves().within(prefix);
        self.plant_unordered(leaves.into_iter(), prefix.depth())
    }
}
