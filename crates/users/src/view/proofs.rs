//! The entries that residents have proven to this server lately.

use std::collections::HashMap;

use futures::{StreamExt, TryFutureExt, TryStreamExt, stream};
use parking_lot::Mutex;
use roomstate_certificate::{At, Hash};
use roomstate_event::Pdu;
use roomstate_node::member::Member;
use roomstate_protocol::feed::wire::MAX_CHUNKS;

use super::facts::{Key, Result, key_of};

/// Each new state needs the memberships of all our users before any of them gets news.
const REQUESTS_AT_ONCE: usize = 4;
const MAX_BYTES: usize = 16 << 20;
/// About what an entry takes beside its event.
const BYTES_PER_ENTRY: usize = 1024;

/// Messages leave the state as it is, so most of them need no request.
#[derive(Default)]
pub(crate) struct Proofs(Mutex<Kept>);

#[derive(Default)]
struct Kept {
    entries: HashMap<(Hash, Key), Option<Pdu>>,
    bytes: usize,
}

impl Proofs {
    /// Some entries of the state with a hash. The caller must still erase those that are redacted.
    pub(super) async fn entries(
        &self,
        member: &Member,
        (at, hash): (&At, Hash),
        keys: &[Key],
    ) -> Result<HashMap<Key, Pdu>> {
        let (mut found, mut unknown) = (HashMap::new(), Vec::new());
        for key in keys {
            match self.0.lock().entries.get(&(hash, key.clone())) {
                Some(entry) => found.extend(entry.clone().map(|it| (key.clone(), it))),
                None => unknown.push(key.clone()),
            }
        }
        unknown.sort_unstable();
        unknown.dedup();
        let asking = unknown
            .chunks(MAX_CHUNKS)
            .map(|keys| member.proven_entries(at, hash, keys).map_ok(move |proven| (keys, proven)));
        let mut answers = stream::iter(Vec::from_iter(asking)).buffer_unordered(REQUESTS_AT_ONCE);
        while let Some((keys, proven)) = answers.try_next().await? {
            found.extend(proven.into_iter().filter_map(|it| Some((key_of(&it)?, it))));
            keys.iter().for_each(|key| self.0.lock().put((hash, key.clone()), found.get(key)));
        }
        Ok(found)
    }
}

impl Kept {
    fn put(&mut self, key: (Hash, Key), entry: Option<&Pdu>) {
        if self.bytes > MAX_BYTES {
            *self = Self::default();
        }
        // Content that was withheld may yet come.
        if entry.is_none_or(Pdu::is_whole) {
            self.bytes += BYTES_PER_ENTRY + entry.map_or(0, Pdu::size_bytes);
            self.entries.insert(key, entry.cloned());
        }
    }
}
