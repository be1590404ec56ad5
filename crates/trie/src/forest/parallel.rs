//! Making many changes on several threads.
//!
//! Changes under different prefixes touch different subtrees. So each thread only reads the forest,
//! and makes and hashes a *draft* of a new subtree. Adding the drafts to the forest takes no hashing.

use std::convert::Infallible;

use rayon::ThreadPool;
use rayon::prelude::*;

use super::view::{Placed, split};
use crate::nodes::{join, update_below};
use crate::{Hash, Leaves, Node, Nodes, Path, Root, View};

/// A draft has at most this many changes, unless their paths are all but equal.
const CHANGES_IN_A_DRAFT: usize = 128;
/// Fewer changes than this are not worth waking other threads.
pub(super) const FEWEST_CHANGES: usize = 4 * CHANGES_IN_A_DRAFT;
/// The drafts of so many changes are in memory together.
const CHANGES_IN_A_ROUND: usize = 8192;

/// A subtree, and the changes that fall into it.
#[derive(Clone, Copy)]
struct Part<'a> {
    root: Root,
    depth: u32,
    changes: &'a [Placed],
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Drafted {
    InForest(Root),
    Branch(u32),
}

#[derive(Default)]
struct Draft {
    /// The new branches, children first.
    branches: Vec<[Drafted; 2]>,
    hashes: Vec<Hash>,
}

/// The forest together with a draft.
struct Drafting<'a, L> {
    view: &'a View<'a, L>,
    draft: Draft,
}

impl<L: Leaves> View<'_, L> {
    /// Like [`update_placed`](Self::update_placed). No change may fall into a folded subtree.
    pub(super) fn update_on(&mut self, pool: &ThreadPool, mut root: Root, all: &[Placed]) -> Root {
        self.forest.keep(root);
        for changes in all.chunks(CHANGES_IN_A_ROUND) {
            let (whole, mut parts) = (Part { root, depth: 0, changes }, Vec::new());
            self.list_parts(whole, &mut parts);
            let drafts: Vec<_> =
                pool.install(|| parts.par_iter().map(|&it| self.draft(it)).collect());
            let next = self.build(|view| view.assemble(whole, &mut drafts.into_iter()));
            self.forest.keep(next);
            self.forest.release([std::mem::replace(&mut root, next)]);
        }
        root
    }

    /// The two halves of a part that is too large for one draft.
    fn halves<'a>(&self, Part { root, depth, changes }: Part<'a>) -> Option<[Part<'a>; 2]> {
        (changes.len() > CHANGES_IN_A_DRAFT && root.keeps_hash() && depth < u32::BITS).then(|| {
            let (roots, changes) =
                (self.forest.children(root), <[_; 2]>::from(split(changes, depth)));
            [0, 1].map(|side| Part { root: roots[side], depth: depth + 1, changes: changes[side] })
        })
    }

    fn list_parts<'a>(&self, part: Part<'a>, parts: &mut Vec<Part<'a>>) {
        match self.halves(part) {
            Some(halves) => halves.into_iter().for_each(|half| self.list_parts(half, parts)),
            None => parts.push(part),
        }
    }

    fn draft(&self, Part { root, depth, changes }: Part) -> (Drafted, Draft) {
        let mut changes = self.with_paths(changes);
        changes.sort_unstable_by_key(|change| change.0);
        self.fetch_ways(root, depth as usize, &changes);
        let mut drafting = Drafting { view: self, draft: Draft::default() };
        let Ok(top) =
            update_below(&mut drafting, Drafted::InForest(root), depth as usize, &changes);

        let mut draft = drafting.draft;
        let mut hash_of = self.hasher(&Vec::from_iter(draft.in_forest()));
        for children in &draft.branches {
            let children = children.map(|child| match child {
                Drafted::InForest(root) => hash_of(self, root),
                Drafted::Branch(number) => draft.hashes[number as usize],
            });
            draft.hashes.push(Hash::branch(&children));
        }
        (top, draft)
    }

    /// Adds the drafts of a part, which come in the order of [`Self::list_parts`].
    fn assemble(
        &mut self,
        part: Part,
        drafts: &mut impl Iterator<Item = (Drafted, Draft)>,
    ) -> Root {
        if let Some(halves) = self.halves(part) {
            let children = halves.map(|half| self.assemble(half, drafts));
            let Ok(root) = join(self, children, part.depth as usize);
            return root;
        }
        let (top, draft) = drafts.next().expect("each part has a draft");
        self.forest.fetch(draft.in_forest());
        self.forest.fetch_free(draft.branches.len(), draft.branches.len() / 2);
        let mut added = Vec::with_capacity(draft.branches.len());
        for (children, hash) in draft.branches.into_iter().zip(draft.hashes) {
            added.push(self.forest.add_hashed(children.map(|child| child.root(&added)), hash));
        }
        top.root(&added)
    }
}

impl Drafted {
    fn root(self, added: &[Root]) -> Root {
        match self {
            Self::InForest(root) => root,
            Self::Branch(number) => added[number as usize],
        }
    }
}

impl Draft {
    /// The children of its branches that are not among those, in order.
    fn in_forest(&self) -> impl Iterator<Item = Root> {
        self.branches.as_flattened().iter().filter_map(|child| match child {
            Drafted::InForest(root) => Some(*root),
            Drafted::Branch(_) => None,
        })
    }
}

impl<L: Leaves> Nodes for Drafting<'_, L> {
    type Ref = Drafted;
    type Leaf = u32;
    type Error = Infallible;

    const EMPTY: Drafted = Drafted::InForest(Root::EMPTY);

    fn open(&mut self, node: Drafted, _depth: usize) -> Result<Node<Drafted, u32>, Infallible> {
        Ok(match node {
            Drafted::Branch(number) => Node::Branch(self.draft.branches[number as usize]),
            Drafted::InForest(root) if root.is_branch() => {
                Node::Branch(self.view.forest.children(root).map(Drafted::InForest))
            }
            Drafted::InForest(root) => root.leaf().map_or(Node::Empty, Node::Leaf),
        })
    }

    fn make(&mut self, node: Node<Drafted, u32>) -> Drafted {
        match node {
            Node::Empty => Self::EMPTY,
            Node::Leaf(leaf) => Drafted::InForest(Root::of_leaf(leaf)),
            Node::Branch(children) => {
                self.draft.branches.push(children);
                Drafted::Branch(self.draft.branches.len() as u32 - 1)
            }
        }
    }

    fn path(&self, leaf: u32) -> Path {
        self.view.path(leaf)
    }

    fn hash(&self, node: Drafted) -> Hash {
        match node {
            Drafted::InForest(root) => self.view.hash(root),
            Drafted::Branch(number) => {
                Hash::branch(&self.draft.branches[number as usize].map(|child| self.hash(child)))
            }
        }
    }
}
