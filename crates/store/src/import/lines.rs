//! Going through a file of lines on several cores, in order and in bounded memory.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::File;
use std::io::{self, BufRead, BufReader, Read, Seek};
use std::num::NonZeroUsize;
use std::path::Path;
use std::sync::{Mutex, mpsc};
use std::thread;

use roomstate_event::MAX_INPUT_BYTES;

/// The size of the work that a thread takes at a time: about 200 events, or 10 ms of signatures.
const CHUNK_BYTES: usize = 128 << 10;

/// A file with one event on each line, which can be read more than once.
#[derive(Debug)]
pub struct EventsFile {
    file: File,
    bytes: u64,
}

/// Where a line is.
#[derive(Clone, Copy)]
pub struct LineLocation {
    /// From 1.
    pub number: u64,
    /// How much of the file ends with it.
    pub bytes_read: u64,
}

impl EventsFile {
    /// Opens a file. `-` is standard input. That, or a pipe, is first copied to a scratch file.
    pub fn open(path: &Path) -> io::Result<Self> {
        Self::of(Self::open_seekable(path)?)
    }

    /// Like [`open`](Self::open), but returns a plain file, for a caller that wants to look at it
    /// first.
    pub fn open_seekable(path: &Path) -> io::Result<File> {
        if path == Path::new("-") {
            return copy_to_scratch(io::stdin().lock());
        }
        let file = File::open(path)?;
        if file.metadata()?.is_file() { Ok(file) } else { copy_to_scratch(file) }
    }

    /// Takes a file that can be read from its start again.
    pub fn of(file: File) -> io::Result<Self> {
        Ok(Self { bytes: file.metadata()?.len(), file })
    }

    /// Copies a stream to a scratch file in `TMPDIR`.
    pub fn spool(input: impl Read) -> io::Result<Self> {
        Self::of(copy_to_scratch(input)?)
    }

    /// The servers and key IDs that its events have signatures of.
    pub fn signing_keys(&mut self) -> io::Result<BTreeSet<(String, String)>> {
        #[derive(Default, serde::Deserialize)]
        struct Event {
            signatures: BTreeMap<String, BTreeMap<String, serde::de::IgnoredAny>>,
        }
        let (mut keys, threads) = (BTreeSet::new(), thread::available_parallelism()?);
        let parse = |line: &[u8]| serde_json::from_slice::<Event>(line).unwrap_or_default();
        self.for_each_line(threads, parse, |_, event| {
            for (server, by_id) in event.signatures {
                keys.extend(by_id.into_keys().map(|key_id| (server.clone(), key_id)));
            }
            Ok::<_, io::Error>(())
        })?;
        Ok(keys)
    }

    /// The file's size when it was opened. What is added later is not read.
    pub fn bytes(&self) -> u64 {
        self.bytes
    }

    /// The file's first bytes, as far as they can be read.
    pub(super) fn start(&mut self) -> Vec<u8> {
        let (mut start, most) = (Vec::new(), CHUNK_BYTES as u64);
        let _ = self.file.rewind().and_then(|()| (&self.file).take(most).read_to_end(&mut start));
        start
    }

    /// Runs `prepare` on each line that is not blank, on many threads, and hands the results to
    /// `consume` on this one, in order. A line that is too long is cut just past the limit.
    pub(super) fn for_each_line<T: Send, E: From<io::Error>>(
        &mut self,
        threads: NonZeroUsize,
        prepare: impl Fn(&[u8]) -> T + Sync,
        mut consume: impl FnMut(LineLocation, T) -> Result<(), E>,
    ) -> Result<(), E> {
        self.file.rewind()?;
        let input = BufReader::with_capacity(CHUNK_BYTES, (&self.file).take(self.bytes));
        let mut reader = ChunkReader { input, place: LineLocation { number: 0, bytes_read: 0 } };
        let chunks = std::iter::from_fn(|| reader.next_chunk().transpose());
        let prepare_chunk = |chunk: io::Result<Chunk>| Ok::<_, io::Error>(chunk?.map(&prepare));
        map_in_order(chunks, threads, prepare_chunk, |lines| {
            lines?.into_iter().try_for_each(|(place, prepared)| consume(place, prepared))
        })
    }
}

fn copy_to_scratch(mut input: impl Read) -> io::Result<File> {
    let mut file = tempfile::tempfile()?;
    io::copy(&mut input, &mut file)?;
    file.rewind()?;
    Ok(file)
}

struct ChunkReader<R> {
    input: R,
    place: LineLocation,
}

/// Some lines, one after another, and where each ends in `text`.
struct Chunk {
    text: Vec<u8>,
    lines: Vec<(LineLocation, usize)>,
}

impl<R: BufRead> ChunkReader<R> {
    fn next_chunk(&mut self) -> io::Result<Option<Chunk>> {
        let (mut text, mut lines) = (Vec::with_capacity(CHUNK_BYTES + 4096), Vec::new());
        while text.len() < CHUNK_BYTES {
            let start = text.len();
            let mut limited = (&mut self.input).take(MAX_INPUT_BYTES as u64 + 1);
            let mut len = limited.read_until(b'\n', &mut text)?;
            if len == 0 {
                break;
            }
            if text.pop_if(|last| *last == b'\n').is_none() {
                len += self.input.skip_until(b'\n')?;
            }
            self.place.number += 1;
            self.place.bytes_read += len as u64;
            if len <= MAX_INPUT_BYTES && text[start..].trim_ascii().is_empty() {
                text.truncate(start);
            } else {
                lines.push((self.place, text.len()));
            }
        }
        Ok((!lines.is_empty()).then_some(Chunk { text, lines }))
    }
}

impl Chunk {
    fn map<T>(self, prepare: impl Fn(&[u8]) -> T) -> Vec<(LineLocation, T)> {
        let mut start = 0;
        let prepare = |&(place, end): &(LineLocation, usize)| {
            (place, prepare(&self.text[std::mem::replace(&mut start, end)..end]))
        };
        self.lines.iter().map(prepare).collect()
    }
}

/// `items.map(work).try_for_each(consume)`, with `work` on other threads and only a little ahead.
fn map_in_order<A: Send, B: Send, E>(
    items: impl Iterator<Item = A> + Send,
    threads: NonZeroUsize,
    work: impl Fn(A) -> B + Sync,
    consume: impl FnMut(B) -> Result<(), E>,
) -> Result<(), E> {
    if threads.get() == 1 {
        return items.map(work).try_for_each(consume);
    }
    // Whoever takes an item queues a slot for its result before letting the next one be taken.
    let items = Mutex::new(items);
    let (slots, queued_slots) = mpsc::sync_channel(2 * threads.get());
    thread::scope(|scope| {
        for slots in std::iter::repeat_n(slots, threads.get()) {
            let (items, work) = (&items, &work);
            let take = move || {
                let mut items = items.lock().ok()?;
                let (item, (result, slot)) = (items.next()?, mpsc::sync_channel(1));
                slots.send(slot).ok().map(|()| (item, result))
            };
            scope.spawn(move || {
                std::iter::from_fn(take).try_for_each(|(item, result)| result.send(work(item)).ok())
            });
        }
        // A slot stays empty only if its worker panicked, and the scope passes that on.
        queued_slots.into_iter().map_while(|slot| slot.recv().ok()).try_for_each(consume)
    })
}
