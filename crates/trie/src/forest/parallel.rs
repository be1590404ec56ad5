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

#[cfg(test)]
mod tests {
    use std::sync::LazyLock;

    use rayon::ThreadPoolBuilder;

    use crate::{Forest, Hash, Leaves, Nodes, Path, Prefix, Root, Update, leaves, subtree_hash};

    const SLOTS: u32 = 12_000;

    /// One slot in eight is under a common prefix of 40 bits, as somebody could arrange.
    static PATHS: LazyLock<Vec<Path>> = LazyLock::new(|| {
        let path = |slot: u32| {
            let Hash(mut path) = Hash::of(&[&slot.to_be_bytes()]);
            path[..if slot.is_multiple_of(8) { 5 } else { 0 }].fill(7);
            Path(path)
        };
        (0..SLOTS).map(path).collect()
    });

    /// The value of each slot that has one.
    #[derive(Clone, Copy)]
    struct Values(fn(u32) -> Option<u8>);

    const VERSIONS: [Values; 6] = [
        Values(|_| None),
        Values(|slot| (slot == 5).then_some(0)),
        Values(|_| Some(0)),
        Values(|slot| Some(u8::from(slot % 5 == 0))),
        Values(|slot| (slot % 3 > 0).then_some(u8::from(slot % 7 == 0))),
        Values(|slot| (PATHS[slot as usize].side(0) == 1 || slot == 8).then_some(0)),
    ];

    impl Leaves for Values {
        type Contents = u32;

        fn path(&self, slot: u32) -> Path {
            PATHS[slot as usize]
        }

        fn contents(&self, slot: u32) -> u32 {
            slot
        }

        fn hash(&self, &slot: &u32) -> Hash {
            Hash::leaf(&self.path(slot), self.0(slot).as_slice())
        }

        fn within(&self, prefix: Prefix) -> Vec<u32> {
            let is_within = |&slot: &u32| Prefix::of(&self.path(slot), prefix.depth()) == prefix;
            (0..SLOTS).filter(is_within).filter(|&slot| self.0(slot).is_some()).collect()
        }
    }

    impl Values {
        fn changes_to(self, wanted: Self) -> Vec<(u32, bool)> {
            let differing = (0..SLOTS).filter(|&slot| self.0(slot) != wanted.0(slot));
            differing.map(|slot| (slot, wanted.0(slot).is_some())).collect()
        }

        fn folded_in(self, forest: &mut Forest) -> Root {
            let mut view = forest.view(self);
            let whole = view.update(Root::EMPTY, VERSIONS[0].changes_to(self));
            let top = view.top_changes([Root::EMPTY, whole], 5).into_iter();
            let top = Vec::from_iter(top.filter_map(|(bits, hash)| Some((bits, hash?))));
            let folded = view.plant_top(&top, 5);
            forest.release([whole]);
            folded
        }
    }

    #[test]
    fn threads_make_any_version_from_any_other_and_leave_nothing_behind() {
        let mut forest = Forest::default();
        forest
            .hash_on(Box::leak(Box::new(ThreadPoolBuilder::new().num_threads(3).build().unwrap())));
        let pairs = VERSIONS.into_iter().flat_map(|old| VERSIONS.map(|new| (old, new)));
        let ways = [(None, usize::MAX), (None, 300), (Some(VERSIONS[3]), 1000)];
        for ((old, new), (donor, step)) in pairs.flat_map(|pair| ways.map(|way| (pair, way))) {
            let mut source = |from: Values| (from.folded_in(&mut forest), from.changes_to(new));
            let (own, donor) = (source(old), donor.map(source));
            let sources = [own.0, donor.as_ref().map_or(Root::EMPTY, |it| it.0)];
            let mut update = Update::new(&mut forest, own, donor);
            while !update.is_complete() {
                update.step(&mut forest, [old, new], step);
            }
            let root = update.end(&mut forest);

            let mut slots = Vec::from_iter((0..SLOTS).filter(|&slot| new.0(slot).is_some()));
            slots.sort_by_key(|&slot| new.path(slot));
            let hashed = Vec::from_iter(slots.iter().map(|slot| (new.path(*slot), new.hash(slot))));
            assert_eq!(forest.view(new).hash(root), subtree_hash(&hashed, 0));
            assert_eq!(leaves(&mut forest.view(new), root, 0, usize::MAX), Ok(slots));
            forest.release(sources.into_iter().chain([root]));
            assert_eq!(forest.branches(), 0);
        }
    }
}
