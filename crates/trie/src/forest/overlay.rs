//! Many versions of a trie in a row, of which only the hashes are wanted.
//!
//! In a large forest, a change spends its time waiting for memory: to read its path and what lies
//! beside it, to count the users of all that, and later to free it. An *overlay* has other threads
//! do the reading beforehand, and makes its versions in one small vector. Only those that are
//! [adopted](Overlay::adopt) ever reach the forest.

use std::convert::Infallible;

use rayon::prelude::*;

use crate::{Change, Forest, Hash, Leaves, Node, Nodes, Path, Root, View};

/// One thread reads along so many paths abreast.
const PATHS_IN_A_PART: usize = 32;

/// Versions of a [`Forest`]'s tries. It keeps those that it rests on, until it is [ended](Self::end).
#[derive(Debug)]
pub struct Overlay {
    /// The first is the empty subtree.
    nodes: Vec<Entry>,
    kept: Vec<Root>,
}

/// A subtree in an [`Overlay`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct OverlayRoot(u32);

#[derive(Clone, Copy, Debug, Default)]
struct Entry {
    hash: Hash,
    /// The same subtree in the forest. It is empty for a branch that is only here.
    in_forest: Root,
    /// Both are empty until a branch of the forest is opened.
    children: [OverlayRoot; 2],
}

/// A subtree, its depth, and the sorted paths that lead into it.
type Part<'a> = (OverlayRoot, usize, &'a [Path]);

/// An overlay while one of its versions is made from another.
struct Changing<'a, L> {
    overlay: &'a mut Overlay,
    old: View<'a, L>,
    new: L,
}

impl Default for Overlay {
    fn default() -> Self {
        Self { nodes: vec![Entry::default()], kept: Vec::new() }
    }
}

impl Overlay {
    /// Reads what changes at these `paths` will need of a trie that has just been covered, on the
    /// forest's [threads](Forest::hash_on). No hash depends on it.
    pub fn read_ahead<L: Leaves>(
        &mut self,
        mut view: View<L>,
        root: OverlayRoot,
        mut paths: Vec<Path>,
    ) {
        paths.sort_unstable();
        paths.dedup();
        let (mut parts, mut pending) = (Vec::new(), vec![(root, 0, &*paths)]);
        while let Some((node, depth, paths)) = pending.pop() {
            if paths.len() <= PATHS_IN_A_PART {
                parts.push((node, depth, paths));
            } else if let Node::Branch(children) = self.open(&mut view, node) {
                pending.extend(below(children, depth, paths));
            }
        }
        parts.retain(|&(node, ..)| self.entry(node).in_forest.is_branch());
        let read = |&(node, depth, paths): &Part| view.read_along(*self.entry(node), depth, paths);
        let read: Vec<_> = match view.forest.threads {
            Some(threads) => threads.install(|| parts.par_iter().map(read).collect()),
            None => parts.iter().map(read).collect(),
        };
        self.nodes.reserve(3 * read.iter().map(Vec::len).sum::<usize>());
        for ((node, ..), entries) in parts.into_iter().zip(read) {
            let offset = self.nodes.len() as u32 - 2;
            let renumber = |OverlayRoot(at)| OverlayRoot(if at == 0 { 0 } else { at + offset });
            let moved = |entry: &Entry| Entry { children: entry.children.map(renumber), ..*entry };
            self.nodes.extend(entries[2..].iter().map(moved));
            self.nodes[node.0 as usize] = moved(&entries[1]);
        }
    }

    /// The forest's trie at `root`, whose hash is known.
    pub fn cover(&mut self, forest: &mut Forest, root: Root, hash: Hash) -> OverlayRoot {
        self.keep(forest, root);
        self.add_of_forest((root, hash))
    }

    /// The trie at `root` with these changes, and its hash. `old` and `new` are the leaves of the two.
    pub fn update<L: Leaves>(
        &mut self,
        forest: &mut Forest,
        root: OverlayRoot,
        [old, new]: [L; 2],
        changes: &[Change],
    ) -> (OverlayRoot, Hash) {
        let placed = changes.iter().map(|&(leaf, set)| (new.path(leaf), set.then_some(leaf)));
        let mut placed = Vec::from_iter(placed);
        let mut changing = Changing { overlay: self, old: forest.view(old), new };
        let Ok(root) = crate::update(&mut changing, root, &mut placed);
        (root, self.entry(root).hash)
    }

    /// Puts a version into the forest, already [kept](Forest::keep). That takes no hashing.
    pub fn adopt(&mut self, forest: &mut Forest, root: OverlayRoot) -> Root {
        let (mut new, mut shared, mut next) = (Vec::new(), Vec::new(), vec![root]);
        while let Some(node) = next.pop() {
            match *self.entry(node) {
                Entry { in_forest: Root::EMPTY, children, .. } if node != OverlayRoot(0) => {
                    new.push(node);
                    next.extend(children);
                }
                Entry { in_forest, .. } => shared.push(in_forest),
            }
        }
        forest.fetch(shared.into_iter());
        forest.fetch_free(new.len(), new.len() / 8);
        for node in new.into_iter().rev() {
            let Entry { hash, children, .. } = *self.entry(node);
            let children = children.map(|child| self.entry(child).in_forest);
            self.nodes[node.0 as usize].in_forest = forest.add_hashed(children, hash);
        }
        let adopted = self.entry(root).in_forest;
        self.keep(forest, adopted);
        forest.keep(adopted);
        adopted
    }

    /// Lets go of all that it has kept.
    pub fn end(self, forest: &mut Forest) {
        forest.release(self.kept);
    }

    fn open<L: Leaves>(&mut self, view: &mut View<L>, node: OverlayRoot) -> Node<OverlayRoot, u32> {
        let &Entry { in_forest, mut children, .. } = self.entry(node);
        if children == [OverlayRoot(0); 2] {
            let Ok(Node::Branch(opened)) = view.open(in_forest, 0) else {
                return in_forest.leaf().map_or(Node::Empty, Node::Leaf);
            };
            children = opened.map(|child| self.add_of_forest((child, view.hash(child))));
            self.nodes[node.0 as usize].children = children;
        }
        Node::Branch(children)
    }

    fn keep(&mut self, forest: &mut Forest, root: Root) {
        forest.keep(root);
        self.kept.push(root);
    }

    fn entry(&self, node: OverlayRoot) -> &Entry {
        &self.nodes[node.0 as usize]
    }

    fn add_of_forest(&mut self, (in_forest, hash): (Root, Hash)) -> OverlayRoot {
        match in_forest {
            Root::EMPTY => OverlayRoot(0),
            _ => self.add(Entry { hash, in_forest, ..Entry::default() }),
        }
    }

    fn add(&mut self, entry: Entry) -> OverlayRoot {
        self.nodes.push(entry);
        OverlayRoot(self.nodes.len() as u32 - 1)
    }
}

impl<L: Leaves> View<'_, L> {
    /// The nodes of an overlay of `top`, which is the second, and of all that lies along and beside
    /// these paths. It stops at folded branches.
    fn read_along(&self, top: Entry, depth: usize, paths: &[Path]) -> Vec<Entry> {
        let mut read = Overlay::default();
        let mut level = vec![(read.add(top), depth, paths)];
        while !level.is_empty() {
            self.forest.fetch(level.iter().map(|&(node, ..)| read.entry(node).in_forest));
            for (node, depth, paths) in std::mem::take(&mut level) {
                let branch = read.entry(node).in_forest;
                if branch.is_branch() && self.forest.folded(branch).is_none() {
                    let children = self.forest.children(branch);
                    let children = children.map(|child| read.add_of_forest((child, Hash::EMPTY)));
                    read.nodes[node.0 as usize].children = children;
                    level.extend(below(children, depth, paths));
                }
            }
        }
        let new = &mut read.nodes[2..];
        let mut hash_of = self.hasher(&Vec::from_iter(new.iter().map(|entry| entry.in_forest)));
        new.iter_mut().for_each(|entry| entry.hash = hash_of(self, entry.in_forest));
        read.nodes
    }
}

/// Those children of a branch that some of its sorted `paths` lead to.
fn below(
    children: [OverlayRoot; 2],
    depth: usize,
    paths: &[Path],
) -> impl Iterator<Item = Part<'_>> {
    let (lefts, rights) = paths.split_at(paths.partition_point(|path| path.side(depth) == 0));
    let parts = [(children[0], depth + 1, lefts), (children[1], depth + 1, rights)];
    parts.into_iter().filter(|(.., paths)| !paths.is_empty())
}

impl<L: Leaves> Nodes for Changing<'_, L> {
    type Ref = OverlayRoot;
    type Leaf = u32;
    type Error = Infallible;

    const EMPTY: OverlayRoot = OverlayRoot(0);

    fn open(&mut self, node: OverlayRoot, _: usize) -> Result<Node<OverlayRoot, u32>, Infallible> {
        // Only the old version has branches that are still closed.
        Ok(self.overlay.open(&mut self.old, node))
    }

    fn make(&mut self, node: Node<OverlayRoot, u32>) -> OverlayRoot {
        match node {
            Node::Empty => Self::EMPTY,
            Node::Leaf(leaf) => {
                let hash = self.new.hash(&self.new.contents(leaf));
                self.overlay.add_of_forest((Root::of_leaf(leaf), hash))
            }
            Node::Branch(children) => {
                let hash = Hash::branch(&children.map(|child| self.hash(child)));
                self.overlay.add(Entry { hash, in_forest: Root::EMPTY, children })
            }
        }
    }

    fn path(&self, leaf: u32) -> Path {
        self.new.path(leaf)
    }

    fn hash(&self, node: OverlayRoot) -> Hash {
        self.overlay.entry(node).hash
    }
}
