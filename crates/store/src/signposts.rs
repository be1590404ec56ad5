//! Links in the user's own state folder, by which one data folder finds the notes of another.
//!
//! On default settings each folder has its notes beside it, so two on different disks share no other place. A link says
//! nothing by itself: it counts only while the notes that it leads to are there, and are of a folder
//! with the same signing key. One that is missing only fails to tell.

use std::ffi::OsStr;
use std::path::{Path, PathBuf};
use std::{env, fs, io};

use crate::files;

/// Of a link to the notes that have taken the place of those after which it is named.
const SUCCESSOR: &str = "successor";

/// Lets a folder to which rooms are moved find these notes.
pub(crate) fn point_to(notes: &Path) {
    set(notes.file_name().unwrap_or_default(), notes);
}

/// All notes that can be found so.
pub(crate) fn all() -> Vec<PathBuf> {
    links().filter_map(|it| fs::canonicalize(it).ok()).collect()
}

/// Tells a folder whose notes cannot be written that `notes` have taken their place. The name of those `earlier` is enough.
pub(crate) fn name_successor(earlier: &Path, notes: &Path) {
    set(earlier.with_extension(SUCCESSOR).file_name().unwrap_or_default(), notes);
}

pub(crate) fn successor_of(notes: &Path) -> Option<PathBuf> {
    fs::read_link(link_to_successor_of(notes)?).ok()
}

pub(crate) fn forget_successor_of(notes: &Path) {
    link_to_successor_of(notes).inspect(|it| drop(fs::remove_file(it)));
}

fn link_to_successor_of(notes: &Path) -> Option<PathBuf> {
    Some(place()?.join(notes.file_name()?).with_extension(SUCCESSOR))
}

/// It also removes the links to notes that are gone.
fn set(name: &OsStr, notes: &Path) {
    let Some(place) = place() else { return };
    let link = place.join(name);
    let write = || -> io::Result<()> {
        files::create_private_folder(&place)?;
        links().filter(|it| !it.exists() || *it == link).for_each(|it| drop(fs::remove_file(it)));
        files::link(&link, notes)
    };
    if fs::read_link(&link).ok().as_deref() != Some(notes)
        && let Err(error) = write()
    {
        tracing::debug!(%error, link = %link.display(), "cannot leave a link to the notes");
    }
}

fn links() -> impl Iterator<Item = PathBuf> {
    let entries = place().and_then(|it| fs::read_dir(it).ok()).into_iter().flatten().flatten();
    entries.map(|it| it.path()).filter(|it| it.is_symlink())
}

fn place() -> Option<PathBuf> {
    let folder = |name| env::var_os(name).map(PathBuf::from).filter(|it| it.is_absolute());
    let state = folder("XDG_STATE_HOME").or_else(|| Some(folder("HOME")?.join(".local/state")))?;
    Some(state.join("roomstate/notes"))
}
