//! Residents that have ended with different states. That loses nothing, and is a failure of its own.

use std::collections::BTreeMap;

use super::records::{Ending, Timeline};

/// Honest residents that have ended with the same forward extremities and state.
pub struct Camp {
    pub servers: Vec<usize>,
    /// The most events that one of them lacks of those that all residents have together.
    lacking: usize,
}

impl Camp {
    /// The largest first, or none if the residents that gave a state agree.
    pub fn all(
        endings: &[Ending],
        timelines: &BTreeMap<usize, Timeline>,
        all_events: usize,
    ) -> Vec<Self> {
        let mut camps = BTreeMap::new();
        for Ending { server, state, .. } in endings {
            let Some((state, timeline)) = state.as_ref().zip(timelines.get(server)) else {
                continue;
            };
            let camp = camps.entry((&state.heads, &state.state_hash));
            let camp = camp.or_insert(Self { servers: Vec::new(), lacking: 0 });
            camp.servers.push(*server);
            camp.lacking = camp.lacking.max(all_events.saturating_sub(timeline.events));
        }
        let mut camps = Vec::from_iter(camps.into_values());
        camps.sort_by_key(|camp| std::cmp::Reverse(camp.servers.len()));
        if camps.len() > 1 { camps } else { Vec::new() }
    }

    pub fn complaint(&self) -> String {
        let Self { servers, lacking } = self;
        format!(
            "the room is split: residents {servers:?} lack up to {lacking} events that others have"
        )
    }
}
