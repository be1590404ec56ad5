//! The witnesses of one room: the operator's, or else the room's notaries.
//!
//! Notaries count only for a join's stage 1 and for the membership that follows. Whatever else the
//! operator's witnesses may do, such as lend keys or hold up a resident, is read from the settings.

use roomstate_certificate::Policy;
use roomstate_event::{Keys, Pdu, ServerName};
use roomstate_protocol::join::{ChosenBy, MAX_WITNESSES_NAMED};
use roomstate_protocol::keys::{Appointment, NotaryFamilies, notaries_of};

use super::WitnessClient;
use crate::keys::RoomKeys;

/// Whose statements count in one room, how many it takes, and under which keys.
#[derive(Clone)]
pub struct RoomWitnesses {
    policy: Policy,
    /// Which of them count as one. The operator's are all independent.
    pub(crate) families: NotaryFamilies,
    /// Asks them, and checks their replies under those keys.
    pub(crate) client: WitnessClient,
}

impl RoomWitnesses {
    /// What a state assumes that a notary has signed.
    pub const NOTARIES_ASSUME: &str = "no notary of this room lies";

    /// The operator's, if there are any. They count under the keys that our own sources give for their names.
    pub(crate) fn of_operator(client: &WitnessClient, policy: Option<Policy>) -> Option<Self> {
        Some(Self { policy: policy?, families: NotaryFamilies::default(), client: client.clone() })
    }

    /// The room's notaries, if we believe any but ourselves. The threshold is one, and callers seek a second family.
    /// They count only under the keys of the create event and of appointments, so a lapsed domain is worth nothing.
    pub(crate) fn of_room(
        client: &WitnessClient,
        (create, keys): (&Pdu, RoomKeys),
        appointments: &[String],
    ) -> Option<Self> {
        keys.offer_appointments(appointments);
        let mut names = Vec::from_iter(keys.notary_keys().servers().map(ServerName::from));
        names.retain(|name| name != client.own_name());
        // No notary's appointees may crowd out another family.
        let named = notaries_of(create);
        names.sort_by_cached_key(|name| (named.servers().all(|it| name != it), name.clone()));
        names.truncate(MAX_WITNESSES_NAMED);
        let valid = keys.appointments().into_iter().filter_map(|it| Appointment::parse(&it));
        let families = NotaryFamilies::new(&named, valid.map(|it| [it.by, it.appointed]));
        Some(Self {
            policy: Policy::new(names, 1).ok()?,
            families,
            client: client.for_notaries(keys),
        })
    }

    /// Whether an event that these servers have saved may be acknowledged. One notary's word is not enough.
    pub(crate) fn acknowledge(&self, savers: &[ServerName]) -> bool {
        let has_second =
            |one: &ServerName| savers.iter().any(|it| self.families.are_independent(one, it));
        self.is_met_by(savers)
            && (self.chosen_by() == ChosenBy::Operator || savers.iter().any(has_second))
    }

    pub(crate) fn chosen_by(&self) -> ChosenBy {
        if self.client.notaries.is_some() { ChosenBy::Room } else { ChosenBy::Operator }
    }

    /// If they are notaries, what [`of_room`](Self::of_room) needs to find them again.
    pub(crate) fn appointments(&self) -> Option<Vec<String>> {
        self.client.notaries.as_ref().map(RoomKeys::appointments)
    }

    /// The keys under which their statements count.
    pub(crate) fn keys(&self) -> Keys {
        self.client.keys_of(self.policy.witnesses().iter().map(ServerName::as_str))
    }
}

impl std::ops::Deref for RoomWitnesses {
    type Target = Policy;

    fn deref(&self) -> &Policy {
        &self.policy
    }
}
