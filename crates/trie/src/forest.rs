//! Many versions of a large trie, in little memory.

use std::convert::Infallible;

use crate::{Hash, Node, Nodes, Path};

/// The branches of any number of tries, 44 bytes each, freed when their last user lets go.
///
/// Leaves take no room: each is a number below 2³¹, which [`Leaves`] turns into a path and a hash.
#[derive(Debug, Default)]
pub struct Forest {
    branches: Vec<Branch>,
    /// The first free branch. Each points to the next through its left child.
    free: Root,
    used: usize,
}

/// Gives the leaves of one trie their meaning.
pub trait Leaves {
    /// Where `leaf` belongs.
    fn path(&self, leaf: u32) -> Path;
    /// Its hash, from [`Hash::leaf`].
    fn hash(&self, leaf: u32) -> Hash;
}

/// A subtree in a [`Forest`]: 0 if empty, a leaf with the top bit set, or else a branch from 1 up.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Root(u32);

/// A forest together with the meaning of one trie's leaves.
#[derive(Debug)]
pub struct View<'a, L> {
    forest: &'a mut Forest,
    leaves: L,
}

#[derive(Debug)]
struct Branch {
    hash: Hash,
    children: [Root; 2],
    users: u32,
}

impl Forest {
    /// The forest as [`Nodes`]. A root made through the view must be [`kept`](Self::keep).
    pub fn view<L: Leaves>(&mut self, leaves: L) -> View<'_, L> {
        View { forest: self, leaves }
    }

    /// Keeps a trie until it is [`released`](Self::release).
    pub fn keep(&mut self, root: Root) {
        if let Some(branch) = root.branch() {
            self.branches[branch].users += 1;
        }
    }

    /// Lets go of a trie, and frees the branches that no other trie shares.
    pub fn release(&mut self, root: Root) {
        let Some(index) = root.branch() else { return };
        let branch = &mut self.branches[index];
        branch.users -= 1;
        if branch.users == 0 {
            let children = std::mem::replace(&mut branch.children, [self.free, Root::EMPTY]);
            self.free = root;
            self.used -= 1;
            children.into_iter().for_each(|child| self.release(child));
        }
    }

    /// How many branches are in use.
    pub fn branches(&self) -> usize {
        self.used
    }

    fn add(&mut self, branch: Branch) -> Root {
        branch.children.into_iter().for_each(|child| self.keep(child));
        self.used += 1;
        let Some(index) = self.free.branch() else {
            self.branches.push(branch);
            return Root(self.branches.len() as u32);
        };
        let next_free = std::mem::replace(&mut self.branches[index], branch).children[0];
        std::mem::replace(&mut self.free, next_free)
    }
}

impl Root {
    /// The trie without leaves.
    pub const EMPTY: Self = Self(0);

    const LEAF: u32 = 1 << 31;

    fn leaf(self) -> Option<u32> {
        self.0.checked_sub(Self::LEAF)
    }

    fn branch(self) -> Option<usize> {
        (1..Self::LEAF).contains(&self.0).then(|| self.0 as usize - 1)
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
            Some(branch) => Node::Branch(self.forest.branches[branch].children),
            None => node.leaf().map_or(Node::Empty, Node::Leaf),
        })
    }

    fn make(&mut self, node: Node<Root, u32>) -> Root {
        match node {
            Node::Empty => Root::EMPTY,
            Node::Leaf(leaf) => Root(leaf | Root::LEAF),
            Node::Branch(children) => {
                let hash = Hash::branch(&children.map(|child| self.hash(child)));
                self.forest.add(Branch { hash, children, users: 0 })
            }
        }
    }

    fn path(&self, leaf: u32) -> Path {
        self.leaves.path(leaf)
    }

    fn hash(&self, node: Root) -> Hash {
        match node.branch() {
            Some(branch) => self.forest.branches[branch].hash,
            None => node.leaf().map_or(Hash::EMPTY, |leaf| self.leaves.hash(leaf)),
        }
    }
}
