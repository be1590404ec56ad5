//! Signing and admitting a new event, which the room's policy server may have to sign first.
//!
//! A job drafts an event and admits it, so that nothing comes between. If the policy server must be asked,
//! the job ends instead, and is run again with the signed event. So all its checks are made once more.

use std::sync::Arc;

use roomstate_event::{Pdu, SigningKey};

use super::overtaken::{SUPERSEDED, is_superseded, would_hide, would_undo};
use super::{Author, admit, sign_alone};
use crate::policy_server::{MAX_SIGNINGS, Need, OUTPACED, PolicyServer};
use crate::rooms::restricts;
use crate::{JobError, LiveRoom, Priority, RoomHandle, policy};

/// Signs and admits the events of one job.
pub(super) struct Signer {
    key: Arc<SigningKey>,
    need: Need,
    /// How often the policy server may still be asked.
    signings_left: usize,
    /// The event of the job's last run, back from the policy server.
    returned: Option<Pdu>,
    /// The event of this run, if it must go there.
    wanted: Option<(PolicyServer, Pdu)>,
}

impl Author {
    /// Runs a job that saves an event, as often as the room's policy server makes necessary.
    /// It is refused while the room's queue is full, unless it `is_admitted`.
    pub(super) async fn run_signing<T: Send + 'static>(
        &self,
        room: &RoomHandle,
        (priority, is_admitted): (Priority, bool),
        need: Need,
        job: impl FnOnce(&mut LiveRoom, &mut Signer) -> Result<T, JobError> + Clone + Send + 'static,
    ) -> Result<T, JobError> {
        let key = self.key.clone();
        let mut signer =
            Signer { key, need, signings_left: MAX_SIGNINGS, returned: None, wanted: None };
        let mut hold = None;
        loop {
            let (job, is_admitted) = (job.clone(), is_admitted || signer.returned.is_some());
            let job = move |room: &mut LiveRoom| {
                let outcome = job(room, &mut signer);
                signer.wanted.take().map_or(outcome.map(Ok), |wanted| Ok(Err((signer, wanted))))
            };
            let outcome = match is_admitted {
                true => room.run_admitted(priority, job).await?,
                false => room.run(priority, job).await?,
            };
            let (server, event);
            (signer, (server, event)) = match outcome {
                Ok(saved) => return Ok(saved),
                Err(unsigned) => unsigned,
            };
            hold = hold.or_else(|| self.holds.begin(&event));
            let signing = self.rooms.context().policy_requests.sign(&server, event, need);
            let signed = Box::pin(signing).await?;
            if need == Need::Required {
                Box::pin(self.holds.outwait(&signed)).await;
            }
            signer.returned = Some(signed);
            signer.signings_left -= 1;
        }
    }
}

impl Signer {
    /// Saves a new event, or an equal one that the policy server has signed.
    pub fn admit(&mut self, room: &mut LiveRoom, unsigned: Pdu) -> Result<Pdu, JobError> {
        if let Some(returned) = self.returned.take().filter(|it| has_past(room, it)) {
            if is_superseded(room, &returned, |_| false)? {
                return Err(JobError::forbidden(SUPERSEDED));
            }
            if returned.auth_events() == unsigned.auth_events()
                && !would_undo(room, &returned)?
                && !would_hide(room, &returned)?
            {
                return admit(room, returned);
            }
        }
        let event = sign_alone(unsigned, &self.key)?;
        match policy::server_for(room, &event)? {
            None => admit(room, event),
            Some(_) if self.signings_left == 0 => match self.need {
                Need::Required if !restricts(&event) => Err(JobError::unavailable(OUTPACED)),
                _ => admit(room, event),
            },
            Some(server) => {
                self.wanted = Some((server, event));
                Err(JobError::unavailable("the policy server has yet to sign the event"))
            }
        }
    }

    /// Whether the job will be run again, if the policy server signs.
    pub fn is_waiting(&self) -> bool {
        self.wanted.is_some()
    }
}

/// Whether the room has all that an event cites. A repair or a lost disk may have taken that.
pub(super) fn has_past(room: &LiveRoom, event: &Pdu) -> bool {
    event.prev_events().iter().chain(event.auth_events()).all(|it| room.position(it).is_some())
}
