//! Tries of which only the upper levels are in memory.
//!
//! Four branches in five lie in the lowest few levels. Whoever can list the leaves with a given
//! prefix needs none of those: a small subtree is *folded*, which leaves its hash and no more. A
//! change hashes it again from its leaves, and a read unfolds it.
//!
//! The *top* of a trie is the hash of each subtree at one depth. It is small enough to save often,
//! and a trie can be made from it without reading a leaf, by leaving all those subtrees folded.

use super::prefix::{FOLDED_LEAVES, Prefix};
use crate::{Hash, Leaves, Root, View};

/// One subtree of a top: the bits of its prefix, and its hash. It has none if it has so few leaves
/// that they are simply read again.
pub type TopEntry = (u32, Option<Hash>);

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

    /// # Panics
    /// If the leaves are not the ones that the hash covers. No answer may be built on those.
    pub(super) fn unfold(&mut self, node: Root) {
        let Some(prefix) = self.forest.folded(node) else { return };
        let (planted, hash) = self.plant_within(prefix, prefix.depth() + 1);
        assert_eq!(hash, *self.forest.kept_hash(node), "a folded subtree has other leaves");
        self.forest.unfold(node, planted);
    }

    /// Whether a subtree has the right number of leaves to be folded.
    pub(super) fn may_fold(&self, node: Root) -> bool {
        let (mut pending, mut leaves) = (vec![node], 0);
        while let Some(node) = pending.pop().filter(|_| leaves <= *FOLDED_LEAVES.end()) {
            match node.keeps_hash() {
                true => pending.extend(self.forest.children(node)),
                false => leaves += node.few_leaves() as usize,
            }
        }
        FOLDED_LEAVES.contains(&leaves)
    }

    fn plant_top_within(
        &mut self,
        prefix: Prefix,
        top: &[(u32, Hash)],
        depth: u32,
    ) -> (Root, Hash) {
        let Some(&(_, hash)) = top.first() else { return self.plant_within(prefix, 0) };
        let Some(shift) = depth.checked_sub(prefix.depth() + 1) else {
            return (self.forest.add_folded(prefix, hash), hash);
        };
        let parts: [_; 2] = top.split_at(top.partition_point(|it| it.0 >> shift & 1 == 0)).into();
        let halves = prefix.halves();
        let children = [0, 1].map(|side| self.plant_top_within(halves[side], parts[side], depth));
        self.join(children)
    }

    /// Nothing above the depth `fold_from` is folded.
    pub(super) fn plant_within(&mut self, prefix: Prefix, fold_from: u32) -> (Root, Hash) {
        let leaves = self.leaves().within(prefix);
        self.plant_unordered(leaves.into_iter(), prefix.depth(), fold_from)
    }
}
