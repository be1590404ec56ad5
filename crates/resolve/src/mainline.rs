//! Mainline positions in logarithmic time.
//!
//! Each power-levels event cites at most one other, so together they form a forest, and an event's
//! mainline position is the depth at which its power levels meet the resolved ones. Skew-binary
//! skip pointers (Myers, 1983) find that ancestor with one pointer for each event.

use crate::{Event, Facts, World};

/// The depth and skip pointer of power levels that cite `parent`.
pub fn extend<W: World>(
    world: &mut W,
    parent: Option<Event>,
) -> Result<(u32, Option<Event>), W::Error> {
    let near = facts(world, parent)?;
    let middle = facts(world, near.skip)?;
    let far = facts(world, middle.skip)?;
    let equal_leaps = near.depth.abs_diff(middle.depth) == middle.depth.abs_diff(far.depth);
    Ok((near.depth.saturating_add(1), if equal_leaps { middle.skip } else { parent }))
}

/// The depth of the newest power levels on both mainlines, or 0 if they share none.
pub fn shared_depth<W: World>(
    world: &mut W,
    mut a: Option<Event>,
    mut b: Option<Event>,
) -> Result<u32, W::Error> {
    if a.is_none() || b.is_none() {
        return Ok(0);
    }
    while a != b {
        let (at_a, at_b) = (facts(world, a)?, facts(world, b)?);
        if at_a.depth < at_b.depth {
            std::mem::swap(&mut a, &mut b);
        } else if at_a.depth > at_b.depth {
            let overshoots = skip_depth(at_a.depth) < at_b.depth;
            a = if overshoots { at_a.power_levels } else { at_a.skip };
        } else if at_a.skip == at_b.skip {
            (a, b) = (at_a.power_levels, at_b.power_levels);
        } else {
            (a, b) = (at_a.skip, at_b.skip);
        }
    }
    Ok(facts(world, a)?.depth)
}

/// Where the skip pointer at `depth` leads. Working it out saves opening the target to see.
fn skip_depth(depth: u32) -> u32 {
    // The leap is the smallest term of `depth` written greedily as a sum of terms 2ᵏ − 1.
    let (mut rest, mut leap) = (u64::from(depth), 0);
    while rest > 0 {
        leap = (1 << (rest + 1).ilog2()) - 1;
        rest -= leap;
    }
    depth - leap as u32
}

/// Below the first power levels lies a root of depth 0.
fn facts<W: World>(world: &mut W, event: Option<Event>) -> Result<Facts, W::Error> {
    event.map_or(Ok(Facts::default()), |event| world.facts(event))
}

#[cfg(test)]
mod tests {
    #[test]
    fn skip_depths_follow_from_the_rule_that_makes_the_pointers() {
        let mut skips = vec![0];
        for parent in 0..5000 {
            let middle = skips[parent];
            let far = skips[middle];
            skips.push(if parent - middle == middle - far { far } else { parent });
            assert_eq!(super::skip_depth(parent as u32 + 1) as usize, skips[parent + 1]);
        }
    }
}
