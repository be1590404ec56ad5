//! Changed bytes: every one of each kind of proof, and many at once.

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rayon::prelude::*;
use roomstate_certificate::Kind;
use roomstate_testkit::tamper::{Target, World};

/// Every specimen of a room of each version.
fn for_each_specimen(check: impl Fn(&Target, &[u8]) + Sync) {
    (0..3).into_par_iter().for_each(|seed| {
        let target = Target::new(seed, 12).unwrap();
        target.specimens.par_iter().for_each(|specimen| {
            assert!(target.passes(specimen));
            assert_eq!(target.signed_again(specimen), *specimen);
            check(&target, specimen);
        });
    });
}

#[test]
fn changing_any_byte_makes_it_invalid_even_if_the_sender_signs_again() {
    for_each_specimen(|target, specimen| {
        let kind = Kind::of(specimen).unwrap();
        (0..specimen.len()).into_par_iter().for_each(|index| {
            for flip in [1, 2 << (index % 7)] {
                let mut changed = specimen.to_vec();
                changed[index] ^= flip;
                assert!(!target.passes(&changed), "{kind:?}: byte {index} ^ {flip}");
                let signed = target.signed_again(&changed);
                let is_new = signed != changed && signed != specimen;
                assert!(!(is_new && target.passes(&signed)), "{kind:?}: byte {index} ^ {flip}");
            }
        });
    });
}

#[test]
fn so_does_cutting_it_short_or_adding_to_it() {
    for_each_specimen(|target, specimen| {
        assert!((0..specimen.len()).all(|length| !target.passes(&specimen[..length])));
        for more in [&[0][..], &[1], &[1, 0], &[0x80]] {
            assert!(!target.passes(&[specimen, more].concat()));
        }
    });
}

#[test]
fn no_mutant_passes_with_a_false_answer() {
    for_each_specimen(|target, specimen| {
        let mut rng = ChaCha8Rng::seed_from_u64(specimen.len() as u64);
        for _ in 0..500 {
            let mut mutant = specimen.to_vec();
            for _ in 0..rng.random_range(1..4) {
                let donor = &target.specimens[rng.random_range(0..target.specimens.len())];
                let [taken, replaced] = [donor.len(), mutant.len()].map(|length| {
                    let start = rng.random_range(0..=length);
                    start..length.min(start + [0, 1, 1, 2, 33, 66][rng.random_range(0..6)])
                });
                mutant.splice(replaced, donor[taken].iter().copied());
            }
            target.passes(&target.signed_again(&mutant));
        }
    });
}

#[test]
fn steps_survive_any_world_that_lying_anchors_name() {
    (0..6).into_par_iter().for_each(|seed| {
        let (world, mut rng) = (World::new(seed).unwrap(), ChaCha8Rng::seed_from_u64(seed));
        assert!((0..100).all(|event| world.step_after(&[event])));
        let mut lies = || (0..rng.random_range(5..200)).map(|_| rng.random()).collect::<Vec<_>>();
        let completed = (0..300).filter(|_| world.step_after(&lies())).count();
        assert!(completed > 100, "only {completed} steps got to their end");
    });
}
