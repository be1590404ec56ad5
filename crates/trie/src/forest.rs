//! Many versions of a large trie, in little memory.
//!
//! A large forest fits in no cache, and waiting for memory costs more than hashing. So work is
//! done in passes whose reads do not depend on each other, and the processor overlaps them.

use std::convert::Infallible;
use std::hint::black_box;

use crate::{Hash, Node, Nodes, Path};

/// How many changes are made together. All that they touch should fit in the cache.
const BATCH: usize = 256;

/// The branches of any number of tries, 44 bytes each, freed when their last user lets go.
///
/// Leaves take no room: each is a number below 2³¹, which [`Leaves`] turns into a path and a hash.
#[derive(Debug)]
pub struct Forest {
    /// Branch 0 stands in for whatever is not a branch, so that a pass need not tell them apart.
    branches: Vec<Branch>,
    /// By branch. Walking and freeing never read these.
    hashes: Vec<Hash>,
    free: Vec<Root>,
}

/// Gives the leaves of one trie their meaning.
pub trait Leaves {
    /// All that a leaf's hash covers. Many are read before any is hashed.
    type Contents;

    /// Where `leaf` belongs.
    fn path(&self, leaf: u32) -> Path;
    /// What it holds.
    fn contents(&self, leaf: u32) -> Self::Contents;
    /// Its hash, from [`Hash::leaf`].
    fn hash(&self, contents: &Self::Contents) -> Hash;
}

/// A subtree in a [`Forest`]: 0 if empty, a leaf with the top bit set, or else a branch from 1 up.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Root(u32);

/// A forest together with the meaning of one trie's leaves.
#[derive(Debug)]
pub struct View<'a, L> {
    forest: &'a mut Forest,
    leaves: L,
    /// While a batch of changes is made: its new branches, children first.
    unhashed: Option<Vec<Root>>,
}

/// A leaf, and whether it is set or removed. A list of changes names no path twice.
pub type Change = (u32, bool);

/// A change after the first bits of its path. Whole paths would take too much memory.
type Placed = (u32, Change);

#[derive(Clone, Copy, Debug, Default)]
struct Branch {
    children: [Root; 2],
    users: u32,
}

impl Default for Forest {
    fn default() -> Self {
        Self { branches: vec![Branch::default()], hashes: vec![Hash::EMPTY], free: Vec::new() }
    }
}

impl Forest {
    /// The forest as [`Nodes`]. A root made through those must be [`kept`](Self::keep).
    pub fn view<L: Leaves>(&mut self, leaves: L) -> View<'_, L> {
        View { forest: self, leaves, unhashed: None }
    }

    /// Keeps a trie until it is [`released`](Self::release).
    pub fn keep(&mut self, root: Root) {
        self.branches[root.branch()].users += u32::from(root.branch() != 0);
    }

    /// Lets go of tries, and frees the branches that no other trie shares.
    pub fn release(&mut self, roots: impl IntoIterator<Item = Root>) {
        let mut pending = Vec::from_iter(roots);
        while !pending.is_empty() {
            let start = pending.len().saturating_sub(BATCH);
            self.fetch(pending[start..].iter().copied());
            let first_freed = self.free.len();
            for root in pending.drain(start..).filter(|root| root.branch() != 0) {
                let users = &mut self.branches[root.branch()].users;
                *users -= 1;
                if *users == 0 {
                    self.free.push(root);
                }
            }
            pending.extend(self.free[first_freed..].iter().flat_map(|&freed| self.children(freed)));
        }
    }

    /// How many branches are in use.
    pub fn branches(&self) -> usize {
        self.branches.len() - 1 - self.free.len()
    }

    fn children(&self, root: Root) -> [Root; 2] {
        self.branches[root.branch()].children
    }

    /// Adds a branch, which has no hash yet.
    fn add(&mut self, children: [Root; 2]) -> Root {
        children.into_iter().for_each(|child| self.keep(child));
        let root = self.free.pop().unwrap_or_else(|| {
            self.branches.push(Branch::default());
            self.hashes.push(Hash::EMPTY);
            Root(self.branches.len() as u32 - 1)
        });
        self.branches[root.branch()] = Branch { children, users: 0 };
        root
    }

    /// Brings these branches into the cache.
    fn fetch(&self, roots: impl Iterator<Item = Root>) {
        black_box(roots.fold(0, |any, root| any | self.branches[root.branch()].users));
    }
}

impl Root {
    /// The trie without leaves.
    pub const EMPTY: Self = Self(0);

    const LEAF: u32 = 1 << 31;

    fn leaf(self) -> Option<u32> {
        self.0.checked_sub(Self::LEAF)
    }

    /// The number of the branch, or 0 if this is none.
    fn branch(self) -> usize {
        if self.0 < Self::LEAF { self.0 as usize } else { 0 }
    }
}

impl<L: Leaves> View<'_, L> {
    /// What [`update`](crate::update) makes, but faster, and already [kept](Forest::keep).
    pub fn update(&mut self, root: Root, changes: Vec<Change>) -> Root {
        let changes = self.place(changes);
        self.update_placed(root, &changes)
    }

    /// The same, given two tries and the changes that turn each into the wanted one. Wherever
    /// either needs no change, its subtree is shared. After a merge, that is nearly everywhere.
    pub fn blend(&mut self, roots: [Root; 2], changes: [Vec<Change>; 2]) -> Root {
        let (changes, mut left_over) = (changes.map(|changes| self.place(changes)), Vec::new());
        let grafted =
            self.build(|view| view.graft(roots, [&changes[0], &changes[1]], 0, &mut left_over));
        self.update_placed(grafted, &left_over)
    }

    fn place(&self, changes: Vec<Change>) -> Vec<Placed> {
        let prefix = |Path([a, b, c, d, ..])| u32::from_be_bytes([a, b, c, d]);
        let placed = |change: Change| (prefix(self.leaves.path(change.0)), change);
        let mut changes: Vec<_> = changes.into_iter().map(placed).collect();
        changes.sort_unstable_by_key(|&(prefix, _)| prefix);
        changes
    }

    fn update_placed(&mut self, mut root: Root, changes: &[Placed]) -> Root {
        self.forest.keep(root);
        for batch in changes.chunks(BATCH) {
            let batch =
                batch.iter().map(|&(_, (leaf, set))| (self.leaves.path(leaf), set.then_some(leaf)));
            let mut batch: Vec<_> = batch.collect();
            self.fetch_ways(root, &batch);
            let next = self.build(|view| {
                let Ok(next) = crate::update(view, root, &mut batch);
                next
            });
            self.forest.keep(next);
            self.forest.release([std::mem::replace(&mut root, next)]);
        }
        root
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
            || roots.iter().any(|root| root.branch() == 0)
            || depth == u32::BITS
        {
            left_over.extend(changes[0]);
            return roots[0];
        }
        if changes[1].is_empty() {
            return roots[1];
        }
        let goes_left = |(prefix, _): &Placed| prefix << depth >> 31 == 0;
        let [own, other] =
            changes.map(|changes| changes.split_at(changes.partition_point(goes_left)));
        let children = roots.map(|root| self.forest.children(root));
        self.forest.fetch(children.into_iter().flatten());
        let left = self.graft(children.map(|pair| pair[0]), [own.0, other.0], depth + 1, left_over);
        let right =
            self.graft(children.map(|pair| pair[1]), [own.1, other.1], depth + 1, left_over);
        self.make(Node::Branch([left, right]))
    }

    /// Lets `make_branches` work, and only then hashes what it made.
    fn build(&mut self, make_branches: impl FnOnce(&mut Self) -> Root) -> Root {
        self.unhashed = Some(Vec::with_capacity(128));
        let root = make_branches(self);
        let unhashed = self.unhashed.take().unwrap_or_default();
        unhashed.chunks(8 * BATCH).for_each(|branches| self.hash_branches(branches));
        root
    }

    /// Walks down all the paths abreast, so that what lies along them is in the cache.
    fn fetch_ways(&self, root: Root, changes: &[(Path, Option<u32>)]) {
        let mut walkers: Vec<_> = changes.iter().map(|(path, _)| (path, root)).collect();
        for depth in 0..Path::BITS {
            let mut any_branch = 0;
            for (path, at) in &mut walkers {
                let children = self.forest.children(*at);
                any_branch |= at.branch();
                *at = if at.branch() == 0 { *at } else { children[path.side(depth)] };
                self.forest.fetch(children.into_iter());
            }
            if any_branch == 0 {
                break;
            }
        }
        let leaves = walkers.iter().filter_map(|(_, end)| end.leaf());
        black_box(leaves.fold(0, |any, leaf| any | self.leaves.path(leaf).0[0]));
    }

    /// Hashes branches that are given children first.
    fn hash_branches(&mut self, branches: &[Root]) {
        let Self { forest, leaves, .. } = self;
        let children: Vec<_> = branches.iter().map(|&branch| forest.children(branch)).collect();
        let touch = |any, child: &Root| {
            any | forest.hashes[child.branch()].0[0] | forest.hashes[child.branch()].0[31]
        };
        black_box(children.as_flattened().iter().fold(0, touch));
        let below = children.as_flattened().iter().filter_map(|child| child.leaf());
        let contents: Vec<_> = below.map(|leaf| leaves.contents(leaf)).collect();
        let mut leaf_hashes = contents.iter().map(|contents| leaves.hash(contents));
        for (branch, children) in branches.iter().zip(children) {
            let mut hash_of = |child: Root| match child.leaf() {
                Some(_) => leaf_hashes.next().unwrap_or_default(),
                None => forest.hashes[child.branch()],
            };
            let hashes = [hash_of(children[0]), hash_of(children[1])];
            forest.hashes[branch.branch()] = Hash::branch(&hashes);
        }
    }
}

impl<L> View<'_, L> {
    /// What the leaves mean.
    pub fn leaves(&self) -> &L {
        &self.leaves
    }
}

impl<L: Leaves> Nodes for View<'_, L> {
    type Ref = Root;
    type Leaf = u32;
    type Error = Infallible;

    const EMPTY: Root = Root::EMPTY;

    fn open(&mut self, node: Root, _depth: usize) -> Result<Node<Root, u32>, Infallible> {
        Ok(match node.branch() {
            0 => node.leaf().map_or(Node::Empty, Node::Leaf),
            _ => Node::Branch(self.forest.children(node)),
        })
    }

    fn make(&mut self, node: Node<Root, u32>) -> Root {
        match node {
            Node::Empty => Root::EMPTY,
            Node::Leaf(leaf) => Root(leaf | Root::LEAF),
            Node::Branch(children) => {
                let branch = self.forest.add(children);
                match &mut self.unhashed {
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
        match node.leaf() {
            Some(leaf) => self.leaves.hash(&self.leaves.contents(leaf)),
            None => self.forest.hashes[node.branch()],
        }
    }
}
