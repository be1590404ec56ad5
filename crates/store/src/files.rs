//! What the store needs of the file system.

use std::fs::{self, File, OpenOptions};
use std::io;
use std::path::{Path, PathBuf};

/// Makes the creation, renaming or removal of a file durable.
pub fn sync_folder_of(path: &Path) -> io::Result<()> {
    let folder = path.parent().filter(|folder| !folder.as_os_str().is_empty());
    File::open(folder.unwrap_or(Path::new(".")))?.sync_all()
}

/// Removes a file. It is no error if there is none.
pub fn remove_if_there(file: &Path) -> io::Result<()> {
    match fs::remove_file(file) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
        result => result,
    }
}

/// Options under which a new file can be read by its owner alone.
pub fn private_file() -> OpenOptions {
    let mut options = OpenOptions::new();
    #[cfg(unix)]
    std::os::unix::fs::OpenOptionsExt::mode(&mut options, 0o600);
    options
}

/// Makes a folder for its owner alone, durably. An existing one is [closed](close_to_others).
pub(crate) fn create_private_folder(path: &Path) -> io::Result<()> {
    if path.is_dir() {
        close_to_others(path);
        return Ok(());
    }
    path.parent().map_or(Ok(()), fs::create_dir_all)?;
    let mut builder = fs::DirBuilder::new();
    #[cfg(unix)]
    std::os::unix::fs::DirBuilderExt::mode(&mut builder, 0o700);
    builder.recursive(true).create(path)?;
    sync_folder_of(path)
}

/// Takes all rights from users who neither own a file nor are in its group. The group keeps its
/// rights, since an operator may have given them on purpose. A shared folder such as `/tmp`, which
/// has the sticky bit, is left alone.
pub(crate) fn close_to_others(path: &Path) {
    #[cfg(unix)]
    {
        use std::os::unix::fs::PermissionsExt;
        let mode = fs::metadata(path).map_or(0, |it| it.permissions().mode());
        if mode & 0o007 != 0
            && mode & 0o1000 == 0
            && let Err(error) = fs::set_permissions(path, fs::Permissions::from_mode(mode & !0o007))
        {
            tracing::warn!(path = %path.display(), %error, "other users can read this");
        }
    }
}

/// Makes a symbolic link to a folder beside it, durably.
pub(crate) fn link_to_sibling(path: &Path, sibling: &Path) -> io::Result<()> {
    link(path, sibling.file_name().unwrap_or_default().as_ref())
}

/// Makes a symbolic link, durably.
pub(crate) fn link(path: &Path, target: &Path) -> io::Result<()> {
    #[cfg(unix)]
    std::os::unix::fs::symlink(target, path)?;
    sync_folder_of(path)
}

/// SQLite's write-ahead log of a database.
pub(crate) fn journal_of(database: &Path) -> PathBuf {
    let mut name = database.as_os_str().to_owned();
    name.push("-wal");
    name.into()
}

pub(crate) fn remove_database(file: &Path) -> io::Result<()> {
    remove_if_there(&journal_of(file)).and_then(|()| remove_if_there(file))
}

/// Whether the process or the machine has run out of file descriptors: ENFILE or EMFILE.
pub(crate) fn lacks_descriptors(error: &io::Error) -> bool {
    matches!(error.raw_os_error(), Some(23 | 24))
}

/// Whether the disk cannot read a sector: EIO.
pub(crate) fn is_bad_sector(error: &io::Error) -> bool {
    cfg!(unix) && error.raw_os_error() == Some(5)
}

/// A server goes on if its notes are removed, since a note that is missing only fails to tell. Any other failure stops
/// it, as a note that has fallen behind would let an old folder pass.
pub(crate) fn unless_gone<T>(noted: io::Result<T>) -> io::Result<Option<T>> {
    match noted {
        Err(error) if error.kind() != io::ErrorKind::NotFound => Err(error),
        noted => unless_forbidden(noted),
    }
}

/// A server runs without notes if it has none, and may not write in their place.
pub(crate) fn unless_forbidden<T>(noted: io::Result<T>) -> io::Result<Option<T>> {
    use io::ErrorKind::{NotADirectory, NotFound, PermissionDenied, ReadOnlyFilesystem};
    match noted {
        Err(error)
            if matches!(
                error.kind(),
                PermissionDenied | ReadOnlyFilesystem | NotADirectory | NotFound
            ) =>
        {
            tracing::warn!(%error, "cannot note the data folder's age outside it: set `age_notes`");
            Ok(None)
        }
        noted => noted.map(Some),
    }
}

/// Another folder's notes may be on the failing disk that this one has just left.
pub(crate) fn unless_failing<T>(notes: &Path, outcome: io::Result<T>) -> Option<T> {
    let notes = notes.display();
    outcome
        .inspect_err(|error| tracing::warn!(%error, %notes, "cannot use an earlier folder's notes"))
        .ok()
}
