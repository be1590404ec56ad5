//! Where Synapse reads an event as redacted, although the room keeps it whole.
//!
//! A redaction changes no verdict here. Synapse judges by the redacted form from then on, and before
//! room version 11 redacted power levels let anybody invite.

use hashbrown::HashSet;
use roomstate_event::{EventId, Pdu, json};
use roomstate_rules::{Membership, Rule};

use crate::{Log, Position, Room, is_kept_whole};

const POWER_LEVELS: (&str, &str) = ("m.room.power_levels", "");

impl<L: Log> Room<L> {
    /// The state events that an obeyed redaction reaches, whether they are erased or kept whole.
    pub fn redacted_state_events(&self) -> Vec<EventId> {
        let positions = self.dag.redactions.obeyed_targets().filter_map(|id| self.position(id));
        let redacted = positions.filter(|&it| self.key_at(it).is_some() && self.is_redacted_at(it));
        // Synapse obeys no redaction of a create event.
        redacted.map(|it| self.id_at(it)).filter(|it| *it != self.create_id()).collect()
    }

    /// The same without the memberships that are erased, which are most of them. No event is read.
    pub fn redacted_state_events_kept_whole(&self) -> Vec<EventId> {
        let version = self.version();
        let keeps_joins = version.restricted_joins() && !version.redaction_keeps_authoriser();
        let mut ids = self.redacted_state_events();
        ids.retain(|id| match self.position(id).and_then(|it| self.membership_at(it)) {
            None | Some(Membership::Invite) => true,
            Some(Membership::Join) => keeps_joins,
            Some(_) => false,
        });
        ids
    }

    /// The copy of a held event for a server that speaks only Matrix. That learns of an old redaction only from
    /// the copy, so it gets the redacted one, unless that would make it judge events otherwise than the room does.
    pub fn copy_for_matrix(&self, event: Pdu) -> Pdu {
        let is_redacted =
            is_kept_whole(&event) && self.is_within_reach(&event.id(), event.origin());
        is_redacted.then(|| harmlessly_redacted(&event)).flatten().unwrap_or(event)
    }

    /// The first `limit` rejected state events that Synapse may have accepted: invites that lack
    /// only the level of redacted power levels, and all that has one of those in its auth chain.
    pub fn doubted_rejections(&self, limit: usize) -> Vec<EventId> {
        let targets = self.dag.redactions.obeyed_targets().filter_map(|id| self.position(id));
        let is_redacted_levels =
            |it: &Position| self.key_at(*it) == Some(POWER_LEVELS) && self.is_redacted_at(*it);
        let levels: HashSet<Position> = match self.version().updated_redaction() {
            true => HashSet::new(),
            false => targets.filter(is_redacted_levels).collect(),
        };
        let later = levels.iter().min().into_iter().flat_map(|first| first.until(self.end()));
        let mut doubted = HashSet::new();
        let is_doubted = |&event: &Position| {
            let lacks_only_level = self.verdict_at(event) == Err(Rule::InvitePower);
            let raises_doubt =
                |it| doubted.contains(&it) || (lacks_only_level && levels.contains(&it));
            self.auth_events_at(event).any(raises_doubt) && doubted.insert(event)
        };
        let rejected =
            later.filter(|&it| self.verdict_at(it).is_err() && self.key_at(it).is_some());
        rejected.filter(is_doubted).take(limit).map(|it| self.id_at(it)).collect()
    }
}

/// The redacted copy, if that has all which the rules and the server ACL read of this event.
fn harmlessly_redacted(event: &Pdu) -> Option<Pdu> {
    let read_and_strippable: &[&str] = match event.event_type() {
        "m.room.member" => &["third_party_invite", "join_authorised_via_users_server"],
        "m.room.power_levels" => &["invite", "notifications"],
        _ => return None,
    };
    let copy = event.redacted();
    let is_kept = |key: &&str| json::get(copy.content(), key) == json::get(event.content(), key);
    read_and_strippable.iter().all(is_kept).then_some(copy)
}

#[cfg(test)]
mod tests {
    use roomstate_event::RoomVersion::{V8, V10, V11};
    use roomstate_event::Template;

    use super::*;

    #[test]
    fn words_are_stripped_for_matrix_servers_unless_a_verdict_could_change() {
        let (member, levels) = ("m.room.member", "m.room.power_levels");
        let authorised = r#""join_authorised_via_users_server":"@b:a","membership":"join""#;
        let table = [
            (V11, member, r#""membership":"invite""#, true),
            (V10, member, r#""membership":"invite","third_party_invite":{"signed":{}}"#, false),
            (V8, member, r#""membership":"join""#, true),
            (V8, member, authorised, false),
            (V11, levels, r#""invite":50"#, true),
            (V10, levels, r#""invite":50"#, false),
            (V10, levels, r#""ban":50"#, true),
            (V11, levels, r#""notifications":{"room":100}"#, false),
            (V11, "m.room.server_acl", r#""allow":["*"]"#, false),
            (V11, "m.room.third_party_invite", r#""public_key":"a""#, false),
        ];
        for (version, event_type, fields, is_stripped) in table {
            let template = Template {
                room_id: "!room:a".into(),
                sender: "@a:a".into(),
                event_type: event_type.into(),
                state_key: Some(if event_type == member { "@a:a" } else { "" }.into()),
                content: format!(r#"{{{fields},"words":"SECRET"}}"#),
                ..Template::default()
            };
            let event = template.build(version).unwrap();
            assert!(is_kept_whole(&event), "{fields}");
            let has_words = harmlessly_redacted(&event).map(|it| it.content().contains("SECRET"));
            assert_eq!(has_words, is_stripped.then_some(false), "{fields}");
        }
    }
}
