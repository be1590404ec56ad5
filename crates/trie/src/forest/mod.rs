//! Many versions of a large trie, in little memory.

mod folding;
mod parallel;
mod prefix;
mod update;
mod view;

use std::hint::black_box;

pub use rayon::ThreadPool;

pub use self::folding::{FalseTop, TopEntry};
pub use self::prefix::Prefix;
pub use self::update::Update;
pub use self::view::{Change, Leaves, View};
use crate::Hash;

/// A branch with no more leaves than this is a *twig*, and keeps no hash. Two branches in three
/// are twigs, and an update passes by only one or two.
const TWIG_LEAVES: u32 = 3;
/// How many branches are released together.
const BATCH: usize = 256;

/// The branches of any number of tries, freed when their last user lets go. Each takes 12 bytes,
/// and 32 more if it keeps its hash.
///
/// Leaves take no room: each is a number below 2³¹, which [`Leaves`](crate::Leaves) turns into a
/// path and a hash. Tries are read and changed through a [`View`](crate::View).
#[derive(Debug)]
pub struct Forest {
    /// The branches that keep their hash, and the twigs.
    pools: [Pool; 2],
    /// By branch of the first pool. Walking and freeing never read these.
    hashes: Vec<Hash>,
    /// Whether any subtree was ever folded.
    has_folded: bool,
    threads: Option<&'static ThreadPool>,
}

/// A subtree in a [`Forest`].
///
/// | Top bits | The other bits |
/// |---|---|
/// | `1` | a leaf |
/// | `010`, `011` | a twig with two or three leaves |
/// | `000` | a branch that keeps its hash, or 0 for the empty subtree |
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Root(u32);

#[derive(Debug)]
struct Pool {
    /// Branch 0 stands in for whatever is not a branch, so that a pass need not tell them apart.
    branches: Vec<Branch>,
    free: Vec<u32>,
}

#[derive(Clone, Copy, Debug, Default)]
struct Branch {
    /// A folded branch has its prefix in both places, as if it were a leaf.
    children: [Root; 2],
    users: u32,
}

impl Default for Forest {
    fn default() -> Self {
        let pool = || Pool { branches: vec![Branch::default()], free: Vec::new() };
        let (pools, hashes) = ([pool(), pool()], vec![Hash::EMPTY]);
        Self { pools, hashes, has_folded: false, threads: None }
    }
}

impl Forest {
    /// From now on, a large [`Update`] is spread over these threads. No hash depends on it.
    pub fn hash_on(&mut self, threads: &'static ThreadPool) {
        self.threads = Some(threads);
    }

    /// Keeps a trie until it is [`released`](Self::release).
    pub fn keep(&mut self, root: Root) {
        self.pools[root.pool()].branches[root.index()].users += u32::from(root.is_branch());
    }

    /// Lets go of tries, and frees the branches that no other trie shares.
    pub fn release(&mut self, roots: impl IntoIterator<Item = Root>) {
        let (mut pending, mut orphans) = (Vec::from_iter(roots), Vec::new());
        while !pending.is_empty() {
            let start = pending.len().saturating_sub(BATCH);
            self.fetch(pending[start..].iter().copied());
            for root in pending.drain(start..).filter(|root| root.is_branch()) {
                let pool = &mut self.pools[root.pool()];
                let branch = &mut pool.branches[root.index()];
                branch.users -= 1;
                if branch.users == 0 {
                    orphans.extend(branch.children);
                    pool.free.push(root.index() as u32);
                }
            }
            pending.append(&mut orphans);
        }
    }

    /// How many branches are in use.
    pub fn branches(&self) -> usize {
        self.pools.iter().map(|pool| pool.branches.len() - 1 - pool.free.len()).sum()
    }

    /// A branch's children. Anything else has two empty ones.
    #[inline]
    pub(crate) fn children(&self, root: Root) -> [Root; 2] {
        self.branch(root).children
    }

    /// The hash that a branch keeps. Anything else gives that of the empty subtree.
    #[inline]
    pub(crate) fn kept_hash(&self, root: Root) -> &Hash {
        &self.hashes[if root.keeps_hash() { root.index() } else { 0 }]
    }

    /// Gives a new branch the hash that it keeps.
    #[inline]
    pub(crate) fn set_hash(&mut self, root: Root, hash: Hash) {
        self.hashes[root.index()] = hash;
    }

    /// Adds a branch, which has no hash yet.
    #[inline]
    pub(crate) fn add(&mut self, children: [Root; 2]) -> Root {
        children.into_iter().for_each(|child| self.keep(child));
        let leaves = children[0].few_leaves() + children[1].few_leaves();
        let kind = Root(if leaves <= TWIG_LEAVES { leaves << Root::INDEX_BITS } else { 0 });
        self.add_of_kind(kind, children)
    }

    /// Adds a branch whose hash is known.
    #[inline]
    fn add_hashed(&mut self, children: [Root; 2], hash: Hash) -> Root {
        let branch = self.add(children);
        if branch.keeps_hash() {
            self.set_hash(branch, hash);
        }
        branch
    }

    /// Adds a branch of which only the hash is known.
    fn add_folded(&mut self, Prefix(prefix): Prefix, hash: Hash) -> Root {
        let branch = self.add_of_kind(Root(0), [Root::of_leaf(prefix); 2]);
        self.set_hash(branch, hash);
        self.has_folded = true;
        branch
    }

    /// Where a branch is, if it is folded.
    #[inline]
    fn folded(&self, root: Root) -> Option<Prefix> {
        let [left, right] = self.children(root);
        left.leaf().filter(|_| left == right).map(Prefix)
    }

    /// Gives a folded branch the children of `planted`, a new branch that nothing uses.
    fn unfold(&mut self, folded: Root, planted: Root) {
        self.pools[0].branches[folded.index()].children = self.children(planted);
        self.pools[planted.pool()].free.push(planted.index() as u32);
    }

    #[inline]
    fn add_of_kind(&mut self, kind: Root, children: [Root; 2]) -> Root {
        let pool = &mut self.pools[kind.pool()];
        let index = pool.free.pop().unwrap_or_else(|| {
            pool.branches.push(Branch::default());
            pool.branches.len() as u32 - 1
        });
        pool.branches[index as usize] = Branch { children, users: 0 };
        self.hashes.resize(self.pools[0].branches.len(), Hash::EMPTY);
        Root(kind.0 | index)
    }

    /// Brings these branches into the cache.
    #[inline]
    pub(crate) fn fetch(&self, roots: impl Iterator<Item = Root>) {
        black_box(roots.fold(0, |any, root| any | self.branch(root).users));
    }

    /// Brings into the cache the places that the next branches will take. Those lie all over.
    pub(crate) fn fetch_free(&self, branches: usize, twigs: usize) {
        for (pool, count) in self.pools.iter().zip([branches, twigs]) {
            let next = pool.free.iter().rev().take(count);
            black_box(next.fold(0, |any, &index| any | pool.branches[index as usize].users));
        }
        let next = self.pools[0].free.iter().rev().take(branches);
        black_box(next.fold(0, |any, &index| any | self.hashes[index as usize].0[16]));
    }

    #[inline]
    fn branch(&self, root: Root) -> &Branch {
        &self.pools[root.pool()].branches[root.index()]
    }
}

impl Root {
    /// The trie without leaves.
    pub const EMPTY: Self = Self(0);

    const LEAF: u32 = 1 << 31;
    const INDEX_BITS: u32 = 29;

    pub(crate) fn of_leaf(leaf: u32) -> Self {
        Self(leaf | Self::LEAF)
    }

    pub(crate) fn leaf(self) -> Option<u32> {
        self.0.checked_sub(Self::LEAF)
    }

    pub(crate) fn is_branch(self) -> bool {
        (1..Self::LEAF).contains(&self.0)
    }

    pub(crate) fn is_twig(self) -> bool {
        (1 << Self::INDEX_BITS..Self::LEAF).contains(&self.0)
    }

    pub(crate) fn keeps_hash(self) -> bool {
        (1..1 << Self::INDEX_BITS).contains(&self.0)
    }

    /// How many leaves it has, or one more than a twig can.
    fn few_leaves(self) -> u32 {
        match self.leaf() {
            Some(_) => 1,
            None if self.keeps_hash() => TWIG_LEAVES + 1,
            None => self.0 >> Self::INDEX_BITS,
        }
    }

    fn pool(self) -> usize {
        self.is_twig().into()
    }

    /// Its place in its pool, or 0 if it is no branch.
    fn index(self) -> usize {
        if self.is_branch() { self.0 as usize % (1 << Self::INDEX_BITS) } else { 0 }
    }
}
