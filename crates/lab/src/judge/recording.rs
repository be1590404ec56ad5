//! Rooms with Synapse's rulings, kept in a file so that tests need no Python.
//!
//! The file is gzipped JSON, one [`Trial`] a line. It holds the events themselves, so it stays
//! valid whatever becomes of the generator.

use std::collections::BTreeSet;
use std::io::{BufRead, BufReader, Read, Write};

use anyhow::Result;
use flate2::Compression;
use flate2::read::GzDecoder;
use flate2::write::GzEncoder;
use roomstate_rules::Rule;
use roomstate_testkit::reference::Variant;

use super::compare::compare;
use super::ours::Resolver;
use super::trial::Trial;

/// Reads a recording.
pub fn read(file: impl Read) -> Result<Vec<Trial>> {
    let lines = BufReader::new(GzDecoder::new(file)).lines();
    lines.map(|line| Ok(serde_json::from_str(&line?)?)).collect()
}

/// Writes a recording.
pub fn write<'a>(file: impl Write, trials: impl IntoIterator<Item = &'a Trial>) -> Result<()> {
    let mut file = GzEncoder::new(file, Compression::best());
    for trial in trials {
        writeln!(file, "{}", serde_json::to_string(trial)?)?;
    }
    Ok(file.finish()?.flush()?)
}

/// What a room is good for.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
enum Merit {
    Exercises(Rule),
    /// It catches the wrong variant with this index, in this room version.
    Catches(usize, u8),
}

/// A few hostile rooms that together exercise every rule, and catch every wrong variant in every
/// room version, that all of them do.
pub fn most_telling(trials: &[Trial]) -> Result<Vec<&Trial>> {
    let mut left =
        trials.iter().map(|trial| Ok((trial, merits(trial)?))).collect::<Result<Vec<_>>>()?;
    let mut chosen = Vec::new();
    while let Some((best, covered)) = left.iter().max_by_key(|(_, merits)| merits.len()).cloned() {
        chosen.push(best);
        left.iter_mut().for_each(|(_, merits)| *merits = &*merits - &covered);
        left.retain(|(_, merits)| !merits.is_empty());
    }
    Ok(chosen)
}

fn merits(trial: &Trial) -> Result<BTreeSet<Merit>> {
    let room = std::slice::from_ref(trial);
    let rules = compare(room, Resolver::Room)?.rules;
    let mut merits: BTreeSet<Merit> = rules.into_iter().map(Merit::Exercises).collect();
    for (index, variant) in Variant::wrong().enumerate() {
        if !compare(room, Resolver::Reference(variant))?.differences.is_empty() {
            merits.insert(Merit::Catches(index, trial.case.version.number()));
        }
    }
    Ok(merits)
}
