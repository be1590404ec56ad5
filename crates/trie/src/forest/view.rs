//! Reading and changing the tries of a [`Forest`].
//!
//! A large forest fits in no cache, and waiting for memory costs more than hashing. So work is
//! done in passes whose reads do not depend on each other, and the processor overlaps them.

use std::borrow::Cow;
use std::convert::Infallible;
use std::hint::black_box;

use crate::{Forest, Hash, Node, Nodes, Path, Prefix, Root};

/// How many changes are made together. All that they touch should fit in the cache.
const BATCH: usize = 256;

/// Gives the leaves of one trie their meaning.
pub trait Leaves: Sync {
    /// All that a leaf's hash covers. Many are read before any is hashed.
    type Contents;

    /// Where `leaf` belongs.
    fn path(&self, leaf: u32) -> Path;
    /// What it holds.
    fn contents(&self, leaf: u32) -> Self::Contents;
    /// Its hash, from [`Hash::leaf`].
    fn hash(&self, contents: &Self::Contents) -> Hash;
    /// All the trie's leaves whose paths have this prefix, in any order. Only a trie that was
    /// [planted from its top](View::plant_top) is asked.
    fn within(&self, _prefix: Prefix) -> Vec<u32> {
        Vec::new()
    }
}

/// A forest together with the meaning of one trie's leaves.
#[derive(Debug)]
pub struct View<'a, L> {
    pub(super) forest: &'a mut Forest,
    leaves: L,
    /// While a batch of changes is made: its new branches that keep a hash, children first.
    unhashed: Option<Vec<Root>>,
}

/// A leaf, and whether it is set or removed. A list of changes names no path twice.
pub type Change = (u32, bool);

/// A change after the first bits of its path. Whole paths would take too much memory.
pub(super) type Placed = (u32, Change);

impl Forest {
    /// The forest as [`Nodes`]. A root made through those must be [`kept`](Self::keep).
    pub fn view<L: Leaves>(&mut self, leaves: L) -> View<'_, L> {
        View { forest: self, leaves, unhashed: None }
    }
}

impl<L: Leaves> View<'_, L> {
    /// What the leaves mean.
    pub fn leaves(&self) -> &L {
        &self.leaves
    }

    /// What [`update`](crate::update) makes, but faster, and already [kept](Forest::keep).
    pub fn update(&mut self, root: Root, unplaced: Vec<Change>) -> Root {
        let mut changes = Vec::from_iter(unplaced.iter().map(|&change| self.place(change)));
        drop(unplaced);
        changes.sort_unstable_by_key(|&(prefix, _)| prefix);
        self.update_placed(root, &changes)
    }

    /// Makes those of the first trie's changes for which it can share the second's subtrees, given all
    /// the changes of the second. Returns the others too.
    pub(super) fn blend(
        &mut self,
        roots: [Root; 2],
        changes: [&[Placed]; 2],
    ) -> (Root, Vec<Placed>) {
        let mut left_over = Vec::new();
        let grafted = self.build(|view| view.graft(roots, changes, 0, &mut left_over));
        (grafted, left_over)
    }

    pub(super) fn place(&self, change: Change) -> Placed {
        let Path([a, b, c, d, ..]) = self.leaves.path(change.0);
        (u32::from_be_bytes([a, b, c, d]), change)
    }

    pub(super) fn update_placed(&mut self, mut root: Root, changes: &[Placed]) -> Root {
        if root == Root::EMPTY {
            let is_set = |&&(_, (_, set)): &&Placed| set;
            let leaves = match changes.iter().all(|change| is_set(&change)) {
                true => Cow::Borrowed(changes),
                false => changes.iter().filter(is_set).copied().collect(),
            };
            (root, _) = self.plant(&leaves, 0);
            self.forest.keep(root);
            return root;
        }
        self.forest.keep(root);
        for batch in changes.chunks(BATCH) {
            let mut batch = self.with_paths(batch);
            self.forest.fetch_free(16 + 8 * batch.len(), 2 * batch.len());
            self.fetch_ways(root, 0, &batch);
            let next = self.build(|view| {
                let Ok(next) = crate::update(view, root, &mut batch);
                next
            });
            self.forest.keep(next);
            self.forest.release([std::mem::replace(&mut root, next)]);
        }
        root
    }

    /// The changes as [`update`](crate::update) takes them.
    pub(super) fn with_paths(&self, changes: &[Placed]) -> Vec<(Path, Option<u32>)> {
        self.fetch_leaves(changes.iter().map(|&(_, (leaf, _))| leaf));
        changes
            .iter()
            .map(|&(_, (leaf, set))| (self.leaves.path(leaf), set.then_some(leaf)))
            .collect()
    }

    /// A subtree from nothing, and its hash. Each leaf is read once, and no branch is made in vain.
    fn plant(&mut self, leaves: &[Placed], depth: u32) -> (Root, Hash) {
        if leaves.len() > BATCH && depth < u32::BITS {
            let halves: [_; 2] = split(leaves, depth).into();
            let children = halves.map(|half| self.plant(half, depth + 1));
            return self.join(children);
        }
        self.plant_unordered(leaves.iter().map(|&(_, (leaf, _))| leaf), depth)
    }

    pub(super) fn plant_unordered(
        &mut self,
        leaves: impl Iterator<Item = u32> + Clone,
        depth: u32,
    ) -> (Root, Hash) {
        let contents: Vec<_> = leaves.clone().map(|leaf| self.leaves.contents(leaf)).collect();
        let paths: Vec<_> = leaves.clone().map(|leaf| self.leaves.path(leaf)).collect();
        let hashed =
            leaves.zip(&contents).map(|(leaf, it)| (Root::of_leaf(leaf), self.leaves.hash(it)));
        let mut hashed: Vec<_> = paths.into_iter().zip(hashed).collect();
        hashed.sort_unstable_by_key(|(path, _)| *path);
        self.plant_hashed(&hashed, depth as usize)
    }

    fn plant_hashed(&mut self, leaves: &[(Path, (Root, Hash))], depth: usize) -> (Root, Hash) {
        if leaves.len() < 2 || depth == Path::BITS {
            return leaves.last().map_or((Root::EMPTY, Hash::EMPTY), |(_, leaf)| *leaf);
        }
        let lefts = leaves.partition_point(|(path, _)| path.side(depth) == 0);
        let halves: [_; 2] = leaves.split_at(lefts).into();
        let children = halves.map(|half| self.plant_hashed(half, depth + 1));
        self.join(children)
    }

    pub(super) fn join(&mut self, [left, right]: [(Root, Hash); 2]) -> (Root, Hash) {
        let hash = Hash::branch(&[left.1, right.1]);
        (self.forest.add_hashed([left.0, right.0], hash), hash)
    }

    /// The first subtree, with the second's parts wherever only those need no change. The first's
    /// changes that are still to be made go to `left_over`.
    fn graft(
        &mut self,
        roots: [Root; 2],
        changes: [&[Placed]; 2],
        depth: u32,
        left_over: &mut Vec<Placed>,
    ) -> Root {
        if changes[0].is_empty()
            || roots.iter().any(|root| !root.is_branch())
            || !changes[1].is_empty() && self.forest.folded(roots[1]).is_some()
            || depth == u32::BITS
        {
            left_over.extend(changes[0]);
            return roots[0];
        }
        if changes[1].is_empty() {
            return roots[1];
        }
        let [own, other] = changes.map(|changes| split(changes, depth));
        let children = roots.map(|root| self.forest.children(root));
        self.forest.fetch(children.into_iter().flatten());
        let left = self.graft(children.map(|pair| pair[0]), [own.0, other.0], depth + 1, left_over);
        let right =
            self.graft(children.map(|pair| pair[1]), [own.1, other.1], depth + 1, left_over);
        self.make(Node::Branch([left, right]))
    }

    /// Lets `make_branches` work, and only then hashes what it made.
    pub(super) fn build(&mut self, make_branches: impl FnOnce(&mut Self) -> Root) -> Root {
        self.unhashed = Some(Vec::with_capacity(128));
        let root = make_branches(self);
        let unhashed = self.unhashed.take().unwrap_or_default();
        unhashed.chunks(8 * BATCH).for_each(|branches| self.hash_branches(branches));
        root
    }

    /// Walks down all the paths abreast, so that what lies along them is in the cache.
    pub(super) fn fetch_ways(&self, root: Root, depth: usize, changes: &[(Path, Option<u32>)]) {
        let mut walkers: Vec<_> = changes.iter().map(|(path, _)| (path, root)).collect();
        for depth in depth..Path::BITS {
            let mut any_branch = false;
            for (path, at) in &mut walkers {
                let children = self.forest.children(*at);
                any_branch |= at.is_branch();
                *at = if at.is_branch() { children[path.side(depth)] } else { *at };
                self.forest.fetch(children.into_iter());
            }
            if !any_branch {
                break;
            }
        }
        self.fetch_leaves(walkers.iter().filter_map(|(_, end)| end.leaf()));
    }

    fn fetch_leaves(&self, leaves: impl Iterator<Item = u32>) {
        leaves.for_each(|leaf| drop(black_box(self.leaves.contents(leaf))));
    }

    /// Hashes branches that are given children first.
    fn hash_branches(&mut self, branches: &[Root]) {
        let children: Vec<_> =
            branches.iter().map(|&branch| self.forest.children(branch)).collect();
        let mut hash_of = self.hasher(children.as_flattened());
        for (&branch, [left, right]) in branches.iter().zip(children) {
            let hashes = [hash_of(self, left), hash_of(self, right)];
            self.forest.set_hash(branch, Hash::branch(&hashes));
        }
    }

    /// Reads all that the hashes of these subtrees cover. The result gives them, in that order only.
    pub(super) fn hasher(&self, subtrees: &[Root]) -> impl FnMut(&View<L>, Root) -> Hash + use<L> {
        let kept = subtrees.iter().map(|&subtree| self.forest.kept_hash(subtree));
        black_box(kept.fold(0, |any, Hash(bytes)| any | bytes[0] | bytes[31]));
        let mut leaves = Vec::with_capacity(subtrees.len() / 2);
        subtrees.iter().for_each(|&subtree| self.bare_leaves(subtree, &mut leaves));
        let contents: Vec<_> = leaves.into_iter().map(|leaf| self.leaves.contents(leaf)).collect();
        let mut contents = contents.into_iter();
        move |view, subtree| {
            let mut next = |_| contents.next().map_or(Hash::EMPTY, |it| view.leaves.hash(&it));
            view.hash_with(subtree, &mut next)
        }
    }

    /// Lists the leaves that [`Self::hash_with`] will ask for, in the same order.
    fn bare_leaves(&self, node: Root, leaves: &mut Vec<u32>) {
        leaves.extend(node.leaf());
        if node.is_twig() {
            self.forest
                .children(node)
                .into_iter()
                .for_each(|child| self.bare_leaves(child, leaves));
        }
    }

    fn hash_with(&self, node: Root, hash_leaf: &mut impl FnMut(u32) -> Hash) -> Hash {
        match node.leaf() {
            Some(leaf) => hash_leaf(leaf),
            None if node.is_twig() => {
                let [left, right] = self.forest.children(node);
                Hash::branch(&[self.hash_with(left, hash_leaf), self.hash_with(right, hash_leaf)])
            }
            None => *self.forest.kept_hash(node),
        }
    }
}

/// The changes that go left at `depth`, and those that go right.
pub(super) fn split(changes: &[Placed], depth: u32) -> (&[Placed], &[Placed]) {
    changes.split_at(changes.partition_point(|(prefix, _)| prefix << depth >> 31 == 0))
}

impl<L: Leaves> Nodes for View<'_, L> {
    type Ref = Root;
    type Leaf = u32;
    type Error = Infallible;

    const EMPTY: Root = Root::EMPTY;

    fn open(&mut self, node: Root, _depth: usize) -> Result<Node<Root, u32>, Infallible> {
        self.unfold(node);
        Ok(match node.leaf() {
            None if node.is_branch() => Node::Branch(self.forest.children(node)),
            leaf => leaf.map_or(Node::Empty, Node::Leaf),
        })
    }

    #[inline]
    fn make(&mut self, node: Node<Root, u32>) -> Root {
        match node {
            Node::Empty => Root::EMPTY,
            Node::Leaf(leaf) => Root::of_leaf(leaf),
            Node::Branch(children) => {
                let branch = self.forest.add(children);
                match &mut self.unhashed {
                    _ if branch.is_twig() => {}
                    Some(unhashed) => unhashed.push(branch),
                    None => self.hash_branches(&[branch]),
                }
                branch
            }
        }
    }

    fn path(&self, leaf: u32) -> Path {
        self.leaves.path(leaf)
    }

    fn hash(&self, node: Root) -> Hash {
        self.hash_with(node, &mut |leaf| self.leaves.hash(&self.leaves.contents(leaf)))
    }
}
