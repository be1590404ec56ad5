//! A server's disk and clock, made to fail from outside its process. `hardware.c` is the other end.

use std::fs::{self, File};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::{Context, Result, ensure};
use rand::Rng;
use rand::seq::IndexedRandom;

/// The fields of `struct switches`, in order.
#[derive(Clone, Copy)]
pub enum Switch {
    SkewSeconds,
    DiskFull,
    FsyncFails,
    FsyncMs,
}

pub struct Hardware {
    pub data: PathBuf,
    control: PathBuf,
    backup: PathBuf,
    switches: File,
}

/// Compiles the library that servers are to preload.
pub fn compile(folder: &Path) -> Result<PathBuf> {
    compile_library(folder, "hardware", include_str!("hardware.c"))
}

/// Compiles C into a shared library in `folder`.
pub fn compile_library(folder: &Path, name: &str, code: &str) -> Result<PathBuf> {
    let (source, library) = (folder.join(format!("{name}.c")), folder.join(format!("{name}.so")));
    fs::write(&source, code)?;
    let mut compiler = Command::new("cc");
    compiler.args(["-shared", "-fPIC", "-O2", "-o"]).args([&library, &source]).arg("-ldl");
    ensure!(compiler.status().context("cannot run cc")?.success(), "cannot compile {name}.c");
    Ok(library)
}

impl Hardware {
    pub fn new(folder: &Path) -> Result<Self> {
        let control = folder.join("control");
        fs::create_dir_all(&control)?;
        let switches = File::create(control.join("switches"))?;
        switches.set_len(32)?;
        Ok(Self { data: folder.join("data"), backup: folder.join("backup"), control, switches })
    }

    /// Makes a command run on this hardware.
    pub fn install(&self, command: &mut Command, library: &Path) {
        command.env("LD_PRELOAD", library);
        command.env("FAULTS_DATA", &self.data).env("FAULTS_CONTROL", &self.control);
    }

    /// Takes effect at once, in the running process.
    pub fn set(&self, switch: Switch, value: i64) -> Result<()> {
        Ok(self.switches.write_all_at(&value.to_ne_bytes(), 8 * switch as u64)?)
    }

    /// Takes back each write that no fsync has followed, with this probability.
    pub fn cut_power(&self, share: f64, random: &mut impl Rng) -> Result<()> {
        for path in files(&self.data)? {
            let file = File::options().write(true).open(path)?;
            let log = fs::read(self.control.join(file.metadata()?.ino().to_string()));
            let log = log.unwrap_or_default();
            for undo in Undo::all(&log).iter().rev() {
                // A torn write keeps some of its sectors.
                for (number, sector) in (0..).zip(undo.old.chunks(512)) {
                    if random.random_bool(share) {
                        file.write_all_at(sector, undo.offset + 512 * number)?;
                    }
                }
                if share == 1.0 {
                    file.set_len(undo.file_size)?;
                }
            }
        }
        self.forget_writes()
    }

    pub fn wipe(&self) -> Result<()> {
        fs::remove_dir_all(&self.data)?;
        fs::create_dir(&self.data)?;
        self.forget_writes()
    }

    /// Copies the data aside, for [`Hardware::go_back`].
    pub fn back_up(&self) -> Result<()> {
        for path in files(&self.data)? {
            let copy = self.backup.join(path.strip_prefix(&self.data)?);
            fs::create_dir_all(copy.parent().unwrap_or(&self.backup))?;
            fs::copy(path, copy)?;
        }
        Ok(())
    }

    pub fn go_back(&self) -> Result<()> {
        self.wipe()?;
        Ok(fs::rename(&self.backup, &self.data)?)
    }

    /// Flips a few bits in one file, and perhaps cuts off its end.
    pub fn damage(&self, random: &mut impl Rng) -> Result<()> {
        damage_a_file(&self.data, random)?;
        self.forget_writes()
    }

    fn forget_writes(&self) -> Result<()> {
        let logs = files(&self.control)?.into_iter().filter(|path| !path.ends_with("switches"));
        Ok(logs.into_iter().try_for_each(fs::remove_file)?)
    }
}

/// What a file had before one write.
struct Undo<'a> {
    offset: u64,
    file_size: u64,
    old: &'a [u8],
}

impl<'a> Undo<'a> {
    /// A last entry that is cut short belongs to a write that never began.
    fn all(mut log: &'a [u8]) -> Vec<Self> {
        let next = || {
            let (head, rest) = log.split_first_chunk::<24>()?;
            let field = |number: usize| u64::from_ne_bytes(head.as_chunks().0[number]);
            let (old, rest) = rest.split_at_checked(field(1) as usize)?;
            log = rest;
            Some(Self { offset: field(0), file_size: field(2), old })
        };
        std::iter::from_fn(next).collect()
    }
}

/// See [`Hardware::damage`].
pub fn damage_a_file(folder: &Path, random: &mut impl Rng) -> Result<()> {
    let mut files = files(folder)?;
    files.retain(|path| path.metadata().is_ok_and(|file| file.len() > 0));
    let Some(path) = files.choose(random) else { return Ok(()) };
    let file = File::options().read(true).write(true).open(path)?;
    let length = file.metadata()?.len();
    for _ in 0..random.random_range(1..=16) {
        let (offset, mut byte) = (random.random_range(0..length), [0]);
        file.read_exact_at(&mut byte, offset)?;
        file.write_all_at(&[byte[0] ^ 1 << random.random_range(0..8)], offset)?;
    }
    if random.random_bool(0.2) {
        file.set_len(random.random_range(0..length))?;
    }
    Ok(())
}

fn files(folder: &Path) -> Result<Vec<PathBuf>> {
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
