//! Finding the hidden messages whose ban, kick or mute may have lost in a merge. What evades one that was
//! merely lifted stays hidden.

use std::collections::BTreeSet;

use roomstate_certificate::frame::SealedEvent;
use roomstate_event::{EventId, Pdu};
use roomstate_protocol::feed::wire::MAX_CHUNKS;

use super::entries::entry_of;
use super::progress::Progress;
use super::suspects::Reason;
use super::{Member, MemberError};

const POWER_LEVELS: &str = "m.room.power_levels";
/// So many of the newest power levels are looked at.
const MOST_LEVELS: usize = 64;

impl Member {
    /// Those of some [evaders](Reason::Evaded) whose senders have the joins again that they cite, and whose
    /// mutes the present power levels do not follow.
    pub(super) async fn allowed_again(
        &self,
        progress: &Progress,
        mut evaders: Vec<(Reason, SealedEvent)>,
    ) -> Result<Vec<(Reason, SealedEvent)>, MemberError> {
        if evaders.is_empty() {
            return Ok(evaders);
        }
        let line = self.line_of_levels(progress.power_levels).await?;
        let cites =
            |it: &Pdu, ids: &BTreeSet<EventId>| it.auth_events().iter().any(|id| ids.contains(id));
        evaders.retain(|(reason, it)| match reason {
            Reason::Evaded { mute: Some(mute), .. } => {
                !line.contains(mute) && cites(&it.pdu, &line)
            }
            _ => true,
        });
        let senders = BTreeSet::from_iter(evaders.iter().map(|it| it.1.pdu.sender().to_owned()));
        let keys = Vec::from_iter(senders.into_iter().map(|it| ("m.room.member".to_owned(), it)));
        let (at, mut entries) = (progress.at(), BTreeSet::new());
        for keys in keys.chunks(MAX_CHUNKS) {
            let proven = self.proven_entries(&at, progress.parsed_state_hash()?, keys).await?;
            entries.extend(proven.iter().map(Pdu::id));
        }
        evaders.retain(|(_, it)| cites(&it.pdu, &entries));
        Ok(evaders)
    }

    /// Some power levels and those before them, up to the first that the timeline lacks.
    async fn line_of_levels(
        &self,
        mut levels: Option<EventId>,
    ) -> Result<BTreeSet<EventId>, MemberError> {
        self.read(move |member, database, _| {
            let mut line = BTreeSet::new();
            while let Some(id) =
                levels.take().filter(|id| line.len() < MOST_LEVELS && line.insert(*id))
            {
                let Some((_, entry)) = entry_of(member, database, &id)? else { break };
                let mut unknown = Vec::new();
                for cited in entry.event.pdu.auth_events() {
                    match entry_of(member, database, cited)? {
                        Some((_, it)) if it.event.pdu.event_type() == POWER_LEVELS => {
                            levels = Some(*cited)
                        }
                        Some(_) => {}
                        None => unknown.extend((*cited != member.create.id()).then_some(*cited)),
                    }
                }
                line.extend(unknown.into_iter().filter(|_| levels.is_none()));
            }
            Ok(line)
        })
        .await
    }
}
