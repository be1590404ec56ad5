//! The algorithms, over any home for nodes.

use crate::{Hash, Path};

/// One node of a trie.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Node<Ref, Leaf> {
    /// No leaves.
    Empty,
    /// Exactly one leaf.
    Leaf(Leaf),
    /// Two leaves or more.
    Branch([Ref; 2]),
}

/// Where the nodes of tries live. Nodes never change, so tries share them freely.
pub trait Nodes {
    /// Names a node. Equal names mean equal subtrees.
    type Ref: Copy + Eq;
    /// What a leaf holds.
    type Leaf: Copy + Eq;
    /// Why a node could not be opened.
    type Error;

    /// The subtree without leaves.
    const EMPTY: Self::Ref;

    /// Reads the node at `depth`. Nodes from outside must refuse any beyond [`Path::BITS`].
    fn open(&mut self, node: Self::Ref, depth: usize) -> Opened<Self>;

    /// Adds a node.
    fn make(&mut self, node: Node<Self::Ref, Self::Leaf>) -> Self::Ref;

    /// Where `leaf` belongs.
    fn path(&self, leaf: Self::Leaf) -> Path;

    /// The hash of a subtree.
    fn hash(&self, node: Self::Ref) -> Hash;
}

type Sides<Leaf> = [Option<Leaf>; 2];
type Opened<N> = Result<Node<<N as Nodes>::Ref, <N as Nodes>::Leaf>, <N as Nodes>::Error>;

/// The leaf at `path`.
pub fn get<N: Nodes>(
    nodes: &mut N,
    root: N::Ref,
    path: &Path,
) -> Result<Option<N::Leaf>, N::Error> {
    Ok(match descend(nodes, root, path, Path::BITS)? {
        Node::Leaf(leaf) if nodes.path(leaf) == *path => Some(leaf),
        _ => None,
    })
}

/// The node that `path` reaches after `depth` turns, or sooner if the trie ends.
pub fn descend<N: Nodes>(nodes: &mut N, root: N::Ref, path: &Path, depth: usize) -> Opened<N> {
    let mut node = nodes.open(root, 0)?;
    for turn in 0..depth {
        let Node::Branch(children) = node else { break };
        node = nodes.open(children[path.side(turn)], turn + 1)?;
    }
    Ok(node)
}

/// The first `limit` leaves of the subtree at `depth`, in the order of their paths.
pub fn leaves<N: Nodes>(
    nodes: &mut N,
    root: N::Ref,
    depth: usize,
    limit: usize,
) -> Result<Vec<N::Leaf>, N::Error> {
    let mut found = Vec::new();
    let mut stack = vec![(root, depth)];
    while found.len() < limit
        && let Some((at, depth)) = stack.pop()
    {
        match nodes.open(at, depth)? {
            Node::Empty => {}
            Node::Leaf(leaf) => found.push(leaf),
            Node::Branch([left, right]) => stack.extend([(right, depth + 1), (left, depth + 1)]),
        }
    }
    Ok(found)
}

/// The leaf on each side, for every path at which two tries differ. Shared subtrees stay closed.
pub fn diff<N: Nodes>(nodes: &mut N, roots: [N::Ref; 2]) -> Result<Vec<Sides<N::Leaf>>, N::Error> {
    let mut found = Vec::new();
    let mut stack = vec![(roots, 0)];
    while let Some(([a, b], depth)) = stack.pop() {
        if a == b {
            continue;
        }
        match [nodes.open(a, depth)?, nodes.open(b, depth)?] {
            [Node::Leaf(a), Node::Empty] => found.push([Some(a), None]),
            [Node::Empty, Node::Leaf(b)] => found.push([None, Some(b)]),
            [Node::Leaf(a), Node::Leaf(b)] if nodes.path(a) == nodes.path(b) => {
                found.push([Some(a), Some(b)]);
            }
            [opened_a, opened_b] => {
                let a = children(nodes, a, opened_a, depth);
                let b = children(nodes, b, opened_b, depth);
                stack.extend([([a[1], b[1]], depth + 1), ([a[0], b[0]], depth + 1)]);
            }
        }
    }
    Ok(found)
}

/// The trie with these leaves set or removed. No path may be named twice.
pub fn update<N: Nodes>(
    nodes: &mut N,
    root: N::Ref,
    changes: &mut [(Path, Option<N::Leaf>)],
) -> Result<N::Ref, N::Error> {
    changes.sort_unstable_by_key(|change| change.0);
    update_below(nodes, root, 0, changes)
}

/// The same for the subtree at `depth`. The changes must be in order.
pub(crate) fn update_below<N: Nodes>(
    nodes: &mut N,
    at: N::Ref,
    depth: usize,
    changes: &[(Path, Option<N::Leaf>)],
) -> Result<N::Ref, N::Error> {
    let Some((path, leaf)) = changes.last() else { return Ok(at) };
    let node = nodes.open(at, depth)?;
    let replaces_subtree = changes.len() == 1
        && match node {
            Node::Empty => true,
            Node::Leaf(old) => nodes.path(old) == *path,
            Node::Branch(_) => false,
        };
    if replaces_subtree || depth == Path::BITS {
        return Ok(nodes.make(leaf.map_or(Node::Empty, Node::Leaf)));
    }

    let [left, right] = children(nodes, at, node, depth);
    let (lefts, rights) = changes.split_at(changes.partition_point(|c| c.0.side(depth) == 0));
    let left = update_below(nodes, left, depth + 1, lefts)?;
    let right = update_below(nodes, right, depth + 1, rights)?;
    join(nodes, [left, right], depth)
}

/// The subtree at `depth` with these halves. A lone leaf moves up.
#[inline]
pub(crate) fn join<N: Nodes>(
    nodes: &mut N,
    [left, right]: [N::Ref; 2],
    depth: usize,
) -> Result<N::Ref, N::Error> {
    if left == N::EMPTY || right == N::EMPTY {
        let only = if left == N::EMPTY { right } else { left };
        if !matches!(nodes.open(only, depth + 1)?, Node::Branch(_)) {
            return Ok(only);
        }
    }
    Ok(nodes.make(Node::Branch([left, right])))
}

/// A node's children. A leaf stands for its whole subtree, so it is its own child on one side.
fn children<N: Nodes>(
    nodes: &N,
    at: N::Ref,
    node: Node<N::Ref, N::Leaf>,
    depth: usize,
) -> [N::Ref; 2] {
    let mut children = [N::EMPTY; 2];
    match node {
        Node::Empty => {}
        Node::Leaf(leaf) => children[nodes.path(leaf).side(depth)] = at,
        Node::Branch(both) => children = both,
    }
    children
}
