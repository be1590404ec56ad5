//! A server's disk and clock, made to fail from outside its process. `hardware.c` is the other end.

use std::fs::{self, File};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::{Context, Result, ensure};
use rand::Rng;

use crate::testbed::Defects;
use crate::testbed::disk::files;

pub struct Hardware {
    pub data: PathBuf,
    control: PathBuf,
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
        Ok(Self { data: folder.join("data"), control, switches })
    }

    /// Makes a command run on this hardware.
    pub fn install(&self, command: &mut Command, library: &Path) {
        command.env("LD_PRELOAD", library);
        command.env("FAULTS_DATA", &self.data).env("FAULTS_CONTROL", &self.control);
    }

    /// Takes effect at once, in the running process.
    pub fn set(&self, defects: Defects) -> Result<()> {
        let Defects { skew_seconds, writes_fail, fsyncs_fail, fsync_ms } = defects;
        let switches = [skew_seconds, writes_fail, fsyncs_fail, fsync_ms];
        Ok(self.switches.write_all_at(switches.map(i64::to_ne_bytes).as_flattened(), 0)?)
    }

    /// Takes back each write that no whole fsync has followed, with this probability.
    pub fn cut_power(&self, share: f64, random: &mut impl Rng) -> Result<()> {
        for path in files(&self.data)? {
            let file = File::options().write(true).open(path)?;
            let log = unsynced(&self.control.join(file.metadata()?.ino().to_string()))?;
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

    /// No later power cut takes back what has been written so far.
    pub fn forget_writes(&self) -> Result<()> {
        let logs = files(&self.control)?.into_iter().filter(|path| !path.ends_with("switches"));
        Ok(logs.into_iter().try_for_each(fs::remove_file)?)
    }
}

/// The entries of an undo log that no sync has covered.
fn unsynced(log: &Path) -> Result<Vec<u8>> {
    let mut header = [[0; 8]; 2];
    if !fs::metadata(log).is_ok_and(|it| it.len() > 0) {
        return Ok(Vec::new());
    }
    let log = File::open(log)?;
    log.read_exact_at(header.as_flattened_mut(), 0)?;
    let [start, end] = header.map(u64::from_ne_bytes);
    let mut entries = vec![0; usize::try_from(end - start)?];
    log.read_exact_at(&mut entries, size_of_val(&header) as u64 + start)?;
    Ok(entries)
}

/// What a file had before one write.
struct Undo<'a> {
    offset: u64,
    file_size: u64,
    old: &'a [u8],
}

impl<'a> Undo<'a> {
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

#[cfg(test)]
mod tests {
    use rand::SeedableRng;

    use super::*;

    /// The library's fsync sleeps, so this `usleep` writes in the middle of it.
    const WRITER: &str = r#"
        #include <fcntl.h>
        #include <unistd.h>
        static int file;
        int usleep(useconds_t time) { return pwrite(file, "during", 6, 3) != 6; }
        int main(int count, char **arguments) {
            file = open(arguments[1], O_RDWR | O_CREAT, 0600);
            return pwrite(file, "before", 6, 0) != 6 || fsync(file);
        }"#;

    #[test]
    fn a_power_cut_takes_back_a_write_that_was_made_during_a_sync() -> Result<()> {
        let folder = tempfile::tempdir()?;
        let (source, program) = (folder.path().join("writer.c"), folder.path().join("writer"));
        fs::write(&source, WRITER)?;
        let mut compiler = Command::new("cc");
        assert!(compiler.args(["-rdynamic", "-o"]).args([&program, &source]).status()?.success());
        let hardware = Hardware::new(&folder.path().canonicalize()?)?;
        fs::create_dir(&hardware.data)?;
        let (mut writer, file) = (Command::new(program), hardware.data.join("file"));
        hardware.install(&mut writer, &compile(folder.path())?);
        assert!(writer.arg(&file).status()?.success());
        assert_eq!(fs::read_to_string(&file)?, "befduring");

        hardware.cut_power(1.0, &mut rand_chacha::ChaCha8Rng::seed_from_u64(1))?;
        assert_eq!(fs::read_to_string(&file)?, "before");
        Ok(())
    }
}
