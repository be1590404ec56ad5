//! Reading the bytes of a database file while SQLite has it open.

use std::fs::File;
use std::io::{self, Read, Seek, SeekFrom};
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Weak};

use crate::record_counts::RecordCounts;

/// While this exists, a [`Database`](crate::Database) leaves its file as it is.
#[derive(Debug)]
pub struct Frozen {
    length: u64,
    pub(crate) path: PathBuf,
    /// What the file should hold.
    pub(crate) counts: RecordCounts,
}

#[derive(Debug)]
pub(crate) struct Freezer {
    pub path: PathBuf,
    /// Closing any descriptor of a file gives up all the process's locks on it, SQLite's too. So
    /// once open, this stays open as long as the connection.
    file: Option<File>,
    frozen: Weak<Frozen>,
}

impl Frozen {
    /// How many bytes the file has.
    pub fn length(&self) -> u64 {
        self.length
    }
}

impl Freezer {
    pub fn new(path: &Path) -> Self {
        Self { path: path.into(), file: None, frozen: Weak::new() }
    }

    pub fn current(&self) -> Option<Arc<Frozen>> {
        self.frozen.upgrade()
    }

    pub fn freeze(&mut self, counts: RecordCounts) -> io::Result<Arc<Frozen>> {
        let length = self.file()?.metadata()?.len();
        let frozen = Arc::new(Frozen { length, path: self.path.clone(), counts });
        self.frozen = Arc::downgrade(&frozen);
        Ok(frozen)
    }

    pub fn is_current(&self, frozen: &Frozen) -> bool {
        self.current().is_some_and(|ours| std::ptr::eq(&*ours, frozen))
    }

    pub fn read(&mut self, frozen: &Frozen, bytes: Range<u64>) -> io::Result<Option<Vec<u8>>> {
        if !self.is_current(frozen) {
            return Ok(None);
        }
        let (mut file, mut read) = (self.file()?, vec![0; (bytes.end - bytes.start) as usize]);
        file.seek(SeekFrom::Start(bytes.start))?;
        file.read_exact(&mut read)?;
        Ok(Some(read))
    }

    fn file(&mut self) -> io::Result<&File> {
        Ok(match &mut self.file {
            Some(file) => file,
            closed => closed.insert(File::open(&self.path)?),
        })
    }
}
