//! Kicks and bans that a state reset has *undone*, because their sender lost its power afterwards.
//!
//! The removed server can cause that reset with one old event, so such a removal still decides who reads.
//! It does not if its sender's right is contested, or if the room has taken the user back.

use std::collections::HashMap;

use roomstate_protocol::parents::Position;
use roomstate_room::{Membership, Room};
use roomstate_store::Database;

use super::MAX_REMEMBERED;
use crate::rooms::present::access::MEMBER;

/// By removal, how far the log has been searched in vain for an excuse. One that is excused has nothing.
#[derive(Default)]
pub(super) struct Excuses(HashMap<Position, Option<Position>>);

impl Excuses {
    /// Whether an event beside a removal takes its sender's power, or one after it invites its user or has
    /// that user speak. Only a server in the room can have brought that in.
    pub fn excuse(&mut self, room: &Room<Database>, removal: Position) -> bool {
        if self.0.len() >= MAX_REMEMBERED {
            self.0.clear();
        }
        let searched = self.0.entry(removal).or_insert(Some(Position::FIRST));
        *searched = searched.filter(|&it| !has_excuse(room, removal, it)).map(|_| room.end());
        searched.is_none()
    }
}

fn has_excuse(room: &Room<Database>, removal: Position, from: Position) -> bool {
    let (sender, user) = (room.sender_at(removal), room.key_at(removal).unwrap_or_default().1);
    let (mut demotions, mut returns) = (Vec::new(), Vec::new());
    for event in from.until(room.end()).filter(|&it| room.verdict_at(it).is_ok()) {
        let is_return = match room.key_at(event) {
            Some(key) if [(MEMBER, sender), ("m.room.power_levels", "")].contains(&key) => {
                if !room.passes_with(removal, event) {
                    demotions.extend([[event, removal], [removal, event]]);
                }
                false
            }
            Some(key) if key == (MEMBER, user) => {
                matches!(room.membership_at(event), Some(Membership::Invite | Membership::Join))
            }
            _ => event > removal && room.sender_at(event) == user,
        };
        returns.extend(is_return.then_some([removal, event]));
    }
    room.precede(&demotions).chunks(2).any(|it| it == [false; 2])
        || returns.chunks(u64::BITS as usize).any(|it| room.precede(it).contains(&true))
}
