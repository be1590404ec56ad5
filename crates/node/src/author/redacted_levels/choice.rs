//! Who sends redacted power levels again, and how. Residents and members decide that alike.

use roomstate_event::{Pdu, json};

use crate::author::draft_of;
use crate::rooms::{Levels, loses_a_level};
use crate::{Condition, Draft};

/// The joined users that matter for it.
pub(crate) struct JoinedUsers {
    pub create: Pdu,
    pub creators: Vec<String>,
    pub ours: Vec<String>,
}

impl JoinedUsers {
    /// The event that restores redacted power levels, if they have lost a level and one of our users may send it.
    ///
    /// State resolution applies concurrent power levels by falling power, and then by time. With the highest
    /// power and the original's timestamp, this one comes first, and so undoes none of them.
    pub fn restoration_of(&self, original: &Pdu) -> Option<Draft> {
        let levels = Levels { levels: Some(original), create: &self.create };
        let sender = self.highest_of_ours(original).filter(|it| levels.lets_restore(it))?;
        let (in_place_of, ts) = (Some(original.id()), original.origin_server_ts());
        let condition = Condition::Backdated { in_place_of, ts };
        loses_a_level(original).then(|| Draft { sender, condition, ..draft_of(original) })
    }

    /// One of ours whom nobody outranks under these power levels, but for creators who have left.
    pub fn highest_of_ours(&self, event: &Pdu) -> Option<String> {
        let levels = Levels { levels: Some(event), create: &self.create };
        let listed = json::get(event.content(), "users").filter(|it| it.starts_with('{'));
        let listed = listed.into_iter().flat_map(json::members).map(|it| String::from(it.0));
        // The empty name has the level of all who are not listed.
        let higher = |best: String, it: String| if levels.outranks(&it, &best) { it } else { best };
        let highest = listed.chain(self.creators.iter().cloned()).fold(String::new(), higher);
        self.ours.iter().find(|it| !levels.outranks(&highest, it)).cloned()
    }
}
