//! Reading ahead in a backlog. Taking one event in mostly waits for memory, one read after another.
//! The reads of many events can overlap.

use roomstate_event::Pdu;
use roomstate_resolve::{Event, World, closure_path, state_path};

use crate::commitments::Trie;
use crate::room::Dag;
use crate::{Log, Room};

impl<L: Log> Room<L> {
    /// Brings into the processor's cache what inserting these events will read, if they go on from
    /// the newest. A few dozen at a time is best. It changes no answer.
    pub fn prefetch<'a>(&mut self, events: impl IntoIterator<Item = &'a Pdu>) {
        let Dag { history, seals, commitments, .. } = &mut self.dag;
        let events: Vec<_> = events.into_iter().filter(|it| it.state_key().is_some()).collect();
        let mut cited: Vec<_> = events.iter().flat_map(|event| event.auth_events()).collect();
        cited.sort_unstable();
        cited.dedup();
        let cited: Vec<_> = cited.into_iter().filter_map(|id| history.find(id)).collect();
        history.prefetch(&cited);

        let entries = events.iter().filter_map(|it| Some((it.event_type(), it.state_key()?)));
        let entries = entries.map(|(event_type, state_key)| state_path(event_type, state_key));
        let old = cited.iter().map(|&it| closure_path(history.key_at(it), &history.id(it)));
        let new = events.iter().map(|event| closure_path(None, &event.id()));
        let paths: [Vec<_>; 2] = [entries.collect(), old.chain(new).collect()];
        let newest = history.before(Event::from_index(history.len() - 1));
        for (trie, paths) in [Trie::State, Trie::Closure].into_iter().zip(paths) {
            if let Some((view, root)) = commitments.peek(history, seals, newest, trie) {
                view.prefetch(root, &paths);
            }
        }
    }
}
