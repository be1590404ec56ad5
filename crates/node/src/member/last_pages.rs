//! What a removed member shows of the pages before its removal.
//!
//! The removal may be on a branch that lacks a ban, a kick or a demotion which the member has seen.
//! So neither its own state nor that of the removal will do, but only the resolution of both. A removed
//! server may not read that state, so its witnesses judge the events for it.

use std::convert::identity;

use roomstate_certificate::frame::{Frame, is_message};
use roomstate_event::EventId;
use roomstate_protocol::feed::wire::{MAX_JUDGED, Shown, ShownRequest};
use roomstate_room::Reach;

use super::redactions::Reaches;
use super::{Member, MemberError};

impl Member {
    /// Decides what a page may do to the timeline, if `last` are the last events that we may read.
    pub(super) async fn judge_last_page(
        &self,
        last: &[EventId],
        page: &mut Frame,
    ) -> Result<Reaches, MemberError> {
        let heads = [&self.view.borrow().progress.head_ids(), last].concat();
        let messages =
            page.events.iter_mut().filter(|it| it.record.accepted && is_message(&it.pdu));
        let (mut messages, mut reaches) = (Vec::from_iter(messages), Reaches::new());
        for messages in messages.chunks_mut(MAX_JUDGED) {
            let events = messages.iter().map(|it| it.pdu.id()).collect();
            let request = ShownRequest { events, heads: heads.clone() };
            let answers: Vec<Shown> = self.agreed_answer("shown", &request, identity).await?;
            for (index, message) in messages.iter_mut().enumerate() {
                let answer = answers.get(index).copied().unwrap_or(Shown::No);
                message.is_shown = answer != Shown::No;
                reaches.extend(reach_of(answer).map(|reach| (message.pdu.id(), reach)));
            }
        }
        Ok(reaches)
    }
}

fn reach_of(answer: Shown) -> Option<Reach> {
    match answer {
        Shown::No | Shown::Yes => None,
        Shown::RedactsOwn => Some(Reach::OwnServer),
        Shown::RedactsAny => Some(Reach::Anybody),
    }
}
