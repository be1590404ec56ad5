//! What can happen to a data folder while its server is down.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use anyhow::Result;
use rand::Rng;
use rand::seq::IndexedRandom;

use crate::loopback::copy_folder;

/// Leaves the folder empty.
pub fn wipe(data: &Path) -> Result<()> {
    fs::remove_dir_all(data)?;
    Ok(fs::create_dir(data)?)
}

/// Copies the folder aside, for [`go_back`].
pub fn back_up(data: &Path) -> Result<()> {
    copy_folder(data, &data.with_extension("backup"))
}

/// Puts the copy that [`back_up`] made in the folder's place.
pub fn go_back(data: &Path) -> Result<()> {
    replace(data, &data.with_extension("backup"))
}

/// Moves another folder to this one's place.
pub fn replace(data: &Path, other: &Path) -> Result<()> {
    wipe(data)?;
    Ok(fs::rename(other, data)?)
}

/// Flips a few bits in one file, and perhaps cuts off its end.
pub fn flip_bits(data: &Path, random: &mut impl Rng) -> Result<()> {
    let Some((file, length)) = any_file(data, random)? else { return Ok(()) };
    for _ in 0..random.random_range(1..=16) {
        flip_a_bit(&file, length, random)?;
    }
    if random.random_bool(0.2) {
        file.set_len(random.random_range(0..length))?;
    }
    Ok(())
}

/// Does one small harm to one file, which is the easiest kind to overlook: it flips a single bit,
/// cuts off the end or leaves nothing. A write-ahead log is as likely to be hit as any other file.
pub fn damage_quietly(data: &Path, random: &mut impl Rng) -> Result<()> {
    let Some((file, length)) = any_file(data, random)? else { return Ok(()) };
    match random.random_range(0..3) {
        0 => flip_a_bit(&file, length, random),
        1 => Ok(file.set_len(random.random_range(0..length))?),
        _ => Ok(file.set_len(0)?),
    }
}

/// Every file below a folder, in the order of their paths.
pub fn files(folder: &Path) -> Result<Vec<PathBuf>> {
    let (mut files, mut paths) = (Vec::new(), vec![folder.to_owned()]);
    while let Some(path) = paths.pop() {
        if path.is_dir() {
            paths.extend(fs::read_dir(path)?.flatten().map(|entry| entry.path()));
        } else if path.exists() {
            files.push(path);
        }
    }
    files.sort();
    Ok(files)
}

/// One of the files that are not empty, and its length.
fn any_file(data: &Path, random: &mut impl Rng) -> Result<Option<(File, u64)>> {
    let mut files = files(data)?;
    files.retain(|path| path.metadata().is_ok_and(|file| file.len() > 0));
    let Some(path) = files.choose(random) else { return Ok(None) };
    Ok(Some((File::options().read(true).write(true).open(path)?, path.metadata()?.len())))
}

fn flip_a_bit(file: &File, length: u64, random: &mut impl Rng) -> Result<()> {
    let (offset, mut byte) = (random.random_range(0..length), [0]);
    file.read_exact_at(&mut byte, offset)?;
    Ok(file.write_all_at(&[byte[0] ^ 1 << random.random_range(0..8)], offset)?)
}
