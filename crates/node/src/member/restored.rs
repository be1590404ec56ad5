//! A membership that has come back from a lost or an old disk.
//!
//! It knows less than this server has told its users. Its state may be of the day that it joined, and its
//! stored events may have been redacted since. So it shows nothing until its witnesses have confirmed it.

use super::{Inner, Member, Members, View, moves};
use crate::rooms::Context;

impl Member {
    /// Whether it may be older than what this server has shown of it, and its witnesses have yet to confirm it.
    pub fn is_restored(&self) -> bool {
        let (loss, view) = (newest_loss(&self.services.context), self.view.borrow());
        view.progress.last_loss < Some(loss) || view.progress.is_restored
    }

    /// Whether it is restored, and the operator has not accepted that its users' joins may have been lost.
    pub fn may_have_lost_users(&self) -> bool {
        self.is_restored() && newest_loss(&self.services.context) > 0
    }

    /// Waits until it no longer [is restored](Self::is_restored).
    pub async fn until_recovered(&self) {
        let mut views = self.view.subscribe();
        while self.is_restored() && views.changed().await.is_ok() {}
    }
}

impl Members {
    /// Has each membership outlive each loss, also one that only a replica brings to light.
    pub(super) async fn keep_outliving_losses(self) {
        let mut losses = self.services.context.losses.watch();
        loop {
            for member in self.all().into_iter().filter(Member::is_restored) {
                member.spawn(outlive_loss(member.clone()));
            }
            if losses.changed().await.is_err() {
                return;
            }
        }
    }
}

/// One more than the serial of the newest loss of the whole server, or 0 without one. It falls when a loss is accepted.
pub(super) fn newest_loss(context: &Context) -> u64 {
    context.losses_of_server().map(|it| it.serial + 1).max().unwrap_or_default()
}

pub(super) async fn outlive_loss(member: Member) {
    let loss = newest_loss(&member.services.context);
    let doubt = move |_: &Inner, _: &mut _, view: &mut View| {
        let is_resident = matches!(view.progress.ending, Some(super::Ending::Resident(_)));
        if view.progress.last_loss < Some(loss) && !is_resident {
            (view.progress.is_restored, view.recency) = (true, Default::default());
            (view.progress.timeline.epoch, view.progress.earlier_epochs) =
                (rand::random(), Vec::new());
        }
        view.progress.last_loss = view.progress.last_loss.max(Some(loss));
        Ok(view.progress.last_loss)
    };
    if let Ok(doubted) = member.write(doubt).await {
        member.until_up_to_date().await;
        let confirm = move |member: &Inner, database: &mut _, view: &mut View| {
            let is_due = view.progress.last_loss == doubted
                && std::mem::take(&mut view.progress.is_restored);
            // A gap may have redactions that this server has acknowledged, and may stay open for long.
            match is_due && view.progress.moves.lacks_events() {
                true => moves::leave_unfilled(member, database, view),
                false => Ok(()),
            }
        };
        let _ = member.write(confirm).await;
    }
}
