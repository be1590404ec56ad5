//! Proofs that a subtree holds exactly certain leaves.
//!
//! One form covers presence, absence and ranges: the leaves of the subtree in which a path ends,
//! and the hashes beside the way there.

use crate::{Hash, Node, Nodes, Path};

/// The hashes beside the way from the root to a subtree, the topmost first.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Proof(pub Vec<Hash>);

/// Why a [`Proof`] fails.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ProofError {
    /// A leaf is repeated, out of order, or outside the subtree.
    #[error("a leaf is out of place")]
    OutOfPlace,
    /// The leaves and the proof make another root.
    #[error("the proof leads to another root")]
    OtherRoot,
}

/// Follows `path` for `depth` turns, or as far as the trie branches, and proves the subtree there.
pub fn subtree<N: Nodes>(
    nodes: &mut N,
    root: N::Ref,
    path: &Path,
    depth: usize,
) -> Result<(N::Ref, Proof), N::Error> {
    let (mut at, mut siblings) = (root, Vec::new());
    while siblings.len() < depth
        && let Node::Branch(children) = nodes.open(at, siblings.len())?
    {
        let side = path.side(siblings.len());
        siblings.push(nodes.hash(children[1 - side]));
        at = children[side];
    }
    Ok((at, Proof(siblings)))
}

impl Proof {
    /// Checks that under `root`, the paths that begin like `path` for as many turns as this proof
    /// is long are exactly those of `leaves`, which are hashed and in order.
    pub fn check(
        &self,
        root: Hash,
        path: &Path,
        leaves: &[(Path, Hash)],
    ) -> Result<(), ProofError> {
        let depth = self.0.len();
        let in_place = depth <= Path::BITS
            && leaves.is_sorted_by(|a, b| a.0 < b.0)
            && [leaves.first(), leaves.last()]
                .into_iter()
                .flatten()
                .all(|leaf| leaf.0.agrees_with(path, depth));
        if !in_place {
            return Err(ProofError::OutOfPlace);
        }
        let mut hash = subtree_hash(leaves, depth);
        for (depth, &sibling) in self.0.iter().enumerate().rev() {
            let mut children = [sibling; 2];
            children[path.side(depth)] = hash;
            hash = Hash::branch(&children);
        }
        if hash == root { Ok(()) } else { Err(ProofError::OtherRoot) }
    }
}

/// The hash of the subtree at `depth` that holds `leaves`, whose paths are distinct and in order.
pub fn subtree_hash(leaves: &[(Path, Hash)], depth: usize) -> Hash {
    match leaves {
        [] => Hash::EMPTY,
        [(_, hash)] => *hash,
        _ => {
            let (left, right) = leaves.split_at(leaves.partition_point(|l| l.0.side(depth) == 0));
            Hash::branch(&[subtree_hash(left, depth + 1), subtree_hash(right, depth + 1)])
        }
    }
}
