//! Bans, kicks and mutes that a member has received, and that its removal does not descend from.
//!
//! A removed server may read only the past of its removal, so its last pages are judged under the
//! state there. What its own heads forbid beyond that, it knows from its timeline alone.

use std::collections::HashSet;

use roomstate_certificate::frame::{Frame, is_message};
use roomstate_event::{EventId, Pdu};
use roomstate_store::Database;

use super::entries::entry_at;
use super::paging::Wanted;
use super::{Inner, Member, MemberError, View};
use crate::rooms::{Levels, membership_of};

/// How many entries of the timeline are searched before others get the database.
const ENTRIES_AT_ONCE: u64 = 1024;

impl Member {
    /// Hides the messages that evade such a restriction, in a page that was proven at the removal.
    pub(super) async fn hide_passed_over(
        &self,
        wanted: &Wanted<'_>,
        page: &mut Frame,
    ) -> Result<(), MemberError> {
        let shown = page.events.iter().filter(|it| it.is_shown).map(|it| &it.pdu);
        let messages = Vec::from_iter(shown.filter(|it| is_message(it)));
        if messages.is_empty() {
            return Ok(());
        }
        let mut restrictions = self.restrictions_in_timeline().await?;
        restrictions.retain(|it| messages.iter().any(|message| self.forbids(it, message)));
        let ids = Vec::from_iter(restrictions.iter().map(Pdu::id));
        let judged = self.ancestors_among(&ids, wanted.at.events()).await?;
        // Only a gap from before the removal has events that our heads lead to. The witnesses that
        // know of the removal may lack the restriction, so they are not asked needlessly.
        let may_precede = wanted.held != self.view.borrow().progress.head_ids();
        let mut evading = HashSet::<EventId>::new();
        for restriction in restrictions.iter().filter(|it| !judged.contains(&it.id())) {
            let forbidden = messages.iter().filter(|it| self.forbids(restriction, it));
            let mut ids = Vec::from_iter(forbidden.map(|it| it.id()));
            if may_precede {
                let earlier = self.before_first_loss(&ids, Some(restriction.id())).await?;
                ids.retain(|id| !earlier.contains(id));
            }
            evading.extend(ids);
        }
        page.events.iter_mut().for_each(|it| it.is_shown &= !evading.contains(&it.pdu.id()));
        Ok(())
    }

    fn forbids(&self, restriction: &Pdu, message: &Pdu) -> bool {
        match restriction.event_type() {
            "m.room.member" => restriction.state_key() == Some(message.sender()),
            _ => !Levels { levels: Some(restriction), create: &self.create }
                .lets_send(message.sender(), message.event_type()),
        }
    }

    /// The power levels at our heads, and the bans and leaves that no other membership has replaced.
    async fn restrictions_in_timeline(&self) -> Result<Vec<Pdu>, MemberError> {
        let extent = self.view.borrow().progress.timeline;
        let (mut found, mut replaced) = (Vec::new(), HashSet::<EventId>::new());
        for start in (extent.first..extent.next).step_by(ENTRIES_AT_ONCE as usize) {
            let search = move |member: &Inner, database: &mut Database, view: &View| {
                let mut events = Vec::new();
                for position in start..extent.next.min(start + ENTRIES_AT_ONCE) {
                    let entry = entry_at(member, database, position)?;
                    let entry = entry.filter(|it| it.event.is_shown && !it.is_unmerged);
                    events.extend(entry.map(|it| it.event.pdu).filter(|it| {
                        it.event_type() == "m.room.member"
                            || Some(it.id()) == view.progress.power_levels
                    }));
                }
                Ok(events)
            };
            for event in self.read(search).await? {
                replaced.extend(event.auth_events());
                let is_levels = event.event_type() != "m.room.member";
                if is_levels || matches!(membership_of(&event).as_deref(), Some("ban" | "leave")) {
                    found.push(event);
                }
            }
        }
        found.retain(|it| it.event_type() != "m.room.member" || !replaced.contains(&it.id()));
        Ok(found)
    }
}
