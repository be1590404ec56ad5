//! Being a witness, asking witnesses, and pursuing those who sign what is wrong.

mod client;
mod convictions;
mod disputes;
mod room_witnesses;
mod signing;

use roomstate_certificate::steps::Anchor;
use roomstate_certificate::{At, Policy};
use roomstate_protocol::Timers;

pub use self::client::{Inquiry, WitnessClient};
pub use self::convictions::Convictions;
pub use self::disputes::Disputes;
pub use self::room_witnesses::RoomWitnesses;
pub use self::signing::Witness;
pub use crate::rooms::Observation;
use crate::{Priority, RoomHandle};

/// Our own statement about `at`, with the signatures of enough of our witnesses, if they answer
/// promptly. A witness that says otherwise is pursued.
pub async fn vouched_anchor(
    (client, disputes): (&WitnessClient, &Disputes),
    policy: &Policy,
    room: &RoomHandle,
    at: &At,
) -> Option<Anchor> {
    let asked = at.clone();
    let ours = room.run(Priority::Live, move |room| Ok(room.statement(&asked)?)).await.ok()?;
    let (via, timeout) = (client.own_name(), Timers::DEFAULT.witness.vouching);
    let inquiry = Inquiry { room_id: room.room_id(), at, via, timeout };
    let (agreeing, others) = client.until_upheld(policy, inquiry, |it| *it == ours).await;
    others.into_iter().for_each(|reply| disputes.pursue(room, reply.signed));
    let signatures = agreeing?.into_iter().map(|reply| reply.signed.signature).collect();
    Some(Anchor { claim: ours.claim, signatures })
}
