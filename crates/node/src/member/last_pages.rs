//! What a removed member shows of the pages before its removal.
//!
//! The removal may be on a branch that lacks a ban, a kick or a demotion which the member has seen.
//! So neither its own state nor that of the removal will do, but only the resolution of both. A removed
//! server may not read that state, so its witnesses judge the events for it.

use roomstate_certificate::frame::{Frame, is_message};
use roomstate_event::EventId;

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
        self.have_judged(&heads, messages.collect()).await
    }
}
