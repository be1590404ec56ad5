//! The trie against a sorted map.

use std::collections::BTreeMap;

use proptest::prelude::*;
use roomstate_trie::{
    Forest, Hash, Leaves, Nodes, Path, Prefix, Root, Update, diff, get, leaves, subtree,
    subtree_hash,
};

/// A leaf is `slot << 8 | value`. Slots differ in their first and their last bits only, which
/// makes both shallow and very deep subtrees.
struct Slots;

impl Leaves for Slots {
    type Contents = u32;

    fn path(&self, leaf: u32) -> Path {
        let slot = (leaf >> 8) as u8;
        let mut path = Path::default();
        (path.0[0], path.0[31]) = (slot & !3, slot & 3);
        path
    }

    fn contents(&self, leaf: u32) -> u32 {
        leaf
    }

    fn hash(&self, &leaf: &u32) -> Hash {
        Hash::leaf(&self.path(leaf), &leaf.to_be_bytes())
    }
}

/// A leaf is `slot << 8` alone, and a model has its value. So it is with the counts of a closure.
struct Valued<'a>(&'a Model);

impl Leaves for Valued<'_> {
    type Contents = u32;

    fn path(&self, leaf: u32) -> Path {
        Slots.path(leaf)
    }

    fn contents(&self, leaf: u32) -> u32 {
        self.0.get(&((leaf >> 8) as u8)).copied().unwrap_or(leaf | 0xff)
    }

    fn hash(&self, contents: &u32) -> Hash {
        Slots.hash(contents)
    }
}

/// Like [`Valued`], in a trie that may be folded.
struct Folding<'a>(&'a Model);

impl Leaves for Folding<'_> {
    type Contents = u32;

    fn path(&self, leaf: u32) -> Path {
        Slots.path(leaf)
    }

    fn contents(&self, leaf: u32) -> u32 {
        Valued(self.0).contents(leaf)
    }

    fn hash(&self, contents: &u32) -> Hash {
        Slots.hash(contents)
    }

    fn within(&self, prefix: Prefix) -> Vec<u32> {
        let slots =
            self.0.keys().filter(|&&slot| Prefix::of(&path(slot), prefix.depth()) == prefix);
        slots.map(|&slot| u32::from(slot) << 8).collect()
    }
}

type Model = BTreeMap<u8, u32>;
type Batch = BTreeMap<u8, Option<u8>>;

fn path(slot: u8) -> Path {
    Slots.path(u32::from(slot) << 8)
}

fn hashed(leaves: impl IntoIterator<Item = u32>) -> Vec<(Path, Hash)> {
    leaves.into_iter().map(|leaf| (Slots.path(leaf), Slots.hash(&leaf))).collect()
}

/// Applies each batch to some earlier version.
fn versions(forest: &mut Forest, batches: Vec<(usize, Batch)>) -> Vec<(Root, Model)> {
    let mut versions = vec![(Root::EMPTY, Model::new())];
    for (base, batch) in batches {
        let (root, mut model) = versions[base % versions.len()].clone();
        let mut changes = Vec::new();
        for (slot, value) in batch {
            let leaf = value.map(|value| u32::from(slot) << 8 | u32::from(value));
            model.remove(&slot);
            model.extend(leaf.map(|leaf| (slot, leaf)));
            changes.push((leaf.unwrap_or(u32::from(slot) << 8), leaf.is_some()));
        }
        let root = forest.view(Slots).update(root, changes);
        versions.push((root, model));
    }
    versions
}

/// What turns one model into another, for [`Valued`] leaves.
fn changes(from: &Model, to: &Model) -> Vec<(u32, bool)> {
    let differing = (0..40).filter(|slot| from.get(slot) != to.get(slot));
    differing.map(|slot| (u32::from(slot) << 8, to.contains_key(&slot))).collect()
}

fn batches() -> impl Strategy<Value = Vec<(usize, Batch)>> {
    let batch = prop::collection::btree_map(0..40u8, prop::option::of(0..3u8), 0..12);
    prop::collection::vec((any::<usize>(), batch), 1..12)
}

fn blend<L: Leaves>(
    forest: &mut Forest,
    [root, donor]: [Root; 2],
    [changes, its_changes]: [Vec<(u32, bool)>; 2],
    meanings: impl Fn() -> [L; 2],
    step: usize,
) -> Root {
    let update = Update::new(forest, (root, changes), Some((donor, its_changes)));
    complete(update, forest, meanings, step)
}

fn complete<L: Leaves>(
    mut update: Update,
    forest: &mut Forest,
    meanings: impl Fn() -> [L; 2],
    step: usize,
) -> Root {
    while !update.is_complete() {
        update.step(forest, meanings(), step);
    }
    update.end(forest)
}

proptest! {
    #[test]
    fn versions_match_their_models_and_leave_nothing_behind(batches in batches()) {
        let mut forest = Forest::default();
        let mut versions = versions(&mut forest, batches);
        while let Some((root, model)) = versions.pop() {
            let view = &mut forest.view(Slots);
            let expected = subtree_hash(&hashed(model.values().copied()), 0);
            prop_assert_eq!(Nodes::hash(view, root), expected);
            for slot in 0..40 {
                prop_assert_eq!(get(view, root, &path(slot)), Ok(model.get(&slot).copied()));
            }
            for (other_root, other) in &versions {
                let sides = (0..40).map(|slot| [&model, other].map(|m| m.get(&slot).copied()));
                let expected = sides.filter(|[a, b]| a != b).collect();
                prop_assert_eq!(diff(view, [root, *other_root]), Ok(expected));
            }
            forest.release([root]);
        }
        prop_assert_eq!(forest.branches(), 0);
    }

    #[test]
    fn blending_any_two_versions_makes_any_third(
        batches in batches(),
        picks in any::<[usize; 3]>(),
        step in 1..50usize,
    ) {
        let mut forest = Forest::default();
        let versions = versions(&mut forest, batches);
        let [first, second, (_, wanted)] = picks.map(|pick| &versions[pick % versions.len()]);
        let changes = [first, second].map(|(_, model)| {
            let differing = (0..40).filter(|slot| model.get(slot) != wanted.get(slot));
            let change = |slot| wanted.get(&slot).map_or_else(|| (model[&slot], false), |&l| (l, true));
            differing.map(change).collect()
        });
        let root = blend(&mut forest, [first.0, second.0], changes, || [Slots, Slots], step);
        let view = forest.view(Slots);
        let expected = subtree_hash(&hashed(wanted.values().copied()), 0);
        prop_assert_eq!(Nodes::hash(&view, root), expected);
        forest.release(versions.iter().map(|version| version.0).chain([root]));
        prop_assert_eq!(forest.branches(), 0);
    }

    #[test]
    fn blending_hashes_a_leaf_again_when_only_its_meaning_changes(
        batches in batches(),
        picks in any::<[usize; 3]>(),
        step in 1..50usize,
    ) {
        let versions = versions(&mut Forest::default(), batches);
        let [first, second, wanted] = picks.map(|pick| &versions[pick % versions.len()].1);
        let mut forest = Forest::default();
        let roots = [first, second].map(|model| {
            forest.view(Valued(model)).update(Root::EMPTY, changes(&Model::new(), model))
        });
        let changes = [first, second].map(|model| changes(model, wanted));
        let root = blend(&mut forest, roots, changes, || [first, wanted].map(Valued), step);
        let view = forest.view(Valued(wanted));
        let expected = subtree_hash(&hashed(wanted.values().copied()), 0);
        prop_assert_eq!(Nodes::hash(&view, root), expected);
    }

    #[test]
    fn folded_tries_and_their_tops_have_the_hashes_and_leaves_of_whole_ones(
        batches in batches(),
        picks in any::<[usize; 3]>(),
        depth in 0..7u32,
        step in 1..50usize,
    ) {
        let versions = versions(&mut Forest::default(), batches);
        let [first, second, wanted] = picks.map(|pick| &versions[pick % versions.len()].1);
        let mut forest = Forest::default();
        let hashes = |top: Vec<_>| {
            let top = BTreeMap::from_iter(top).into_iter();
            Vec::from_iter(top.filter_map(|(bits, hash): (_, Option<_>)| Some((bits, hash?))))
        };
        let [(start, mut top), (donor, _)] = [first, second].map(|model| {
            let mut view = forest.view(Folding(model));
            let whole = view.update(Root::EMPTY, changes(&Model::new(), model));
            let top = view.top_changes([Root::EMPTY, whole], depth);
            let folded = view.plant_top(&hashes(top.clone()), depth);
            forest.release([whole]);
            (folded, top)
        });

        let meanings = || [first, wanted].map(Folding);
        let both = [first, second].map(|it| changes(it, wanted));
        let blended = blend(&mut forest, [start, donor], both, meanings, step);
        let update = Update::new(&mut forest, (start, changes(first, wanted)), None);
        let updated = complete(update, &mut forest, meanings, step);
        let mut view = forest.view(Folding(wanted));
        top.extend(view.top_changes([start, updated], depth));
        let planted = view.plant_top(&hashes(top), depth);
        for root in [updated, blended, planted] {
            prop_assert_eq!(view.hash(root), subtree_hash(&hashed(wanted.values().copied()), 0));
            let slots = wanted.keys().map(|&slot| u32::from(slot) << 8).collect();
            prop_assert_eq!(leaves(&mut view, root, 0, usize::MAX), Ok(slots));
        }
        forest.release([start, donor, updated, blended, planted]);
        prop_assert_eq!(forest.branches(), 0);
    }

    #[test]
    fn only_the_true_leaves_pass(batches in batches(), slot in 0..40u8, depth in 0..=256usize) {
        let mut forest = Forest::default();
        let (root, model) = versions(&mut forest, batches).pop().unwrap();
        let (view, path) = (&mut forest.view(Slots), path(slot));
        let root_hash = subtree_hash(&hashed(model.into_values()), 0);
        let Ok((node, proof)) = subtree(view, root, &path, depth);
        let Ok(found) = leaves(view, node, proof.0.len(), usize::MAX);
        prop_assert_eq!(proof.check(root_hash, &path, &hashed(found.clone())), Ok(()));

        for at in 0..proof.0.len() {
            let mut wrong = proof.clone();
            wrong.0[at].0[0] ^= 1;
            prop_assert!(wrong.check(root_hash, &path, &hashed(found.clone())).is_err());
        }
        for at in 0..found.len() {
            let (mut fewer, mut repeated, mut changed) = (found.clone(), found.clone(), found.clone());
            fewer.remove(at);
            repeated.insert(at, found[at]);
            changed[at] ^= 1;
            for wrong in [fewer, repeated, changed] {
                prop_assert!(proof.check(root_hash, &path, &hashed(wrong)).is_err());
            }
        }
    }
}
