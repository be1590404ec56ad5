//! A room's policy server (Matrix 1.18), which signs the events that it does not take for spam.
//!
//! Its word decides what we send and what users are shown. It changes no verdict and no state.
//! This module knows no room: `policy` applies it to a resident's, and `member/policy` to a member's.

mod requests;

use roomstate_event::{POLICY_KEY_ID, Pdu, ServerName, VerifyingKey, json};
use roomstate_federation::HostPort;

pub(crate) use self::requests::{Approval, Need, PolicyRequests, Question};

/// The types of the entry that names a policy server. Synapse takes the second if a room lacks the first.
pub(crate) const POLICY_TYPES: [&str; 2] = ["m.room.policy", "org.matrix.msc4284.policy"];
/// How often the policy server is asked about one draft. If each signed event is overtaken meanwhile, the
/// request is refused. Only a restriction then goes without the signature, so that a busy room can hold up no ban.
pub(crate) const MAX_SIGNINGS: usize = 2;
pub(crate) const OUTPACED: &str =
    "the room has changed each time that its policy server signed the event";
/// The field of `unsigned` by which a contact says that a room has a policy entry. Nothing proves it.
const HINT: &str = "org.roomstate.has_policy";

/// A server that a room's policy entry names. It is in force only while one of its users is joined.
#[derive(Clone, Debug, PartialEq)]
pub(crate) struct PolicyServer {
    pub name: ServerName,
    /// Nothing counts as signed if the entry's text is no key.
    key: Option<VerifyingKey>,
}

impl PolicyServer {
    /// The server in a policy entry, unless that entry is invalid or names us. We are no policy server.
    pub fn named_by(entry: &Pdu, own_name: &str) -> Option<Self> {
        let key = match entry.event_type() == POLICY_TYPES[0] {
            true => json::get(entry.content(), "public_keys")
                .filter(|keys| keys.starts_with('{'))
                .and_then(|keys| json::get(keys, "ed25519")),
            false => json::get(entry.content(), "public_key"),
        };
        let key = VerifyingKey::from_base64(&json::string(key?)?);
        let name = json::string(json::get(entry.content(), "via")?)?;
        (HostPort::parse(&name).is_some() && name != own_name)
            .then(|| Self { name: (&*name).into(), key })
    }

    /// Whether this copy of an event has the server's signature.
    pub fn has_signed(&self, event: &Pdu) -> bool {
        let mut signatures = event.signatures();
        let found = signatures.find(|it| (it.server, it.key_id) == (&self.name, POLICY_KEY_ID));
        found.zip(self.key).is_some_and(|(it, key)| key.verify(&event.signed_bytes(), it.bytes))
    }
}

/// Whether an event sets or removes the policy server.
pub(crate) fn is_policy_entry(event: &Pdu) -> bool {
    event.state_key() == Some("") && POLICY_TYPES.contains(&event.event_type())
}

/// Whether a policy server judges this copy. It cannot stop its own removal. And its signature on a
/// redacted copy would hold for content that it has never seen.
pub(crate) fn is_judged(event: &Pdu) -> bool {
    event.is_whole() && !is_policy_entry(event)
}

/// A welcome's create event, with the hint that the room has a policy entry. Earlier versions ignore that.
pub(crate) fn with_hint(create_json: &str) -> String {
    json::with_member(create_json, "unsigned", &json::with_member("{}", HINT, "true"))
}

/// Whether a welcome's create event has that hint.
pub(crate) fn has_hint(create_json: &str) -> bool {
    json::get(create_json, "unsigned").is_some_and(|it| json::get(it, HINT).is_some())
}

#[cfg(test)]
mod tests {
    use roomstate_event::{RoomVersion, SigningKey, Template};
    use serde_json::{Value, json};

    use super::*;

    fn event(event_type: &str, content: Value) -> Pdu {
        let template = Template {
            room_id: "!room:a.test".into(),
            sender: "@ada:a.test".into(),
            event_type: event_type.into(),
            state_key: Some(String::new()),
            content: content.to_string(),
            ..Template::default()
        };
        template.build(RoomVersion::V11).unwrap()
    }

    #[test]
    fn only_a_valid_entry_that_names_another_server_sets_one() {
        let name = |event_type, content| {
            PolicyServer::named_by(&event(event_type, content), "a.test").map(|it| it.name)
        };
        let ([stable, unstable], keys) = (POLICY_TYPES, json!({"ed25519": "x"}));
        let expected = Some("p.test".into());
        assert_eq!(name(stable, json!({"via": "p.test", "public_keys": keys})), expected);
        assert_eq!(name(unstable, json!({"via": "p.test", "public_key": "x"})), expected);
        for content in [
            json!({}),
            json!({"via": "p.test", "public_key": "x"}),
            json!({"via": "p.test", "public_keys": ["ed25519", "x"]}),
            json!({"via": "p.test", "public_keys": {"ed25519": 1}}),
            json!({"via": ["p.test"], "public_keys": keys}),
            json!({"via": "p.test/path", "public_keys": keys}),
            json!({"via": "a.test", "public_keys": keys}),
        ] {
            assert_eq!(name(stable, content.clone()), None, "{content}");
        }
    }

    #[test]
    fn only_the_key_of_the_entry_signs_and_only_under_the_policy_key_id() {
        let key = |name, id, seed| SigningKey::from_seed(name, id, [seed; 32]);
        let right = key("p.test", POLICY_KEY_ID, 1);
        let server = PolicyServer { name: "p.test".into(), key: Some(right.verifying_key()) };
        let topic = event("m.room.topic", json!({"topic": "hello"}));
        assert!(server.has_signed(&topic.sign(&right)));
        for wrong in [
            key("p.test", POLICY_KEY_ID, 2),
            key("p.test", "ed25519:other", 1),
            key("q.test", POLICY_KEY_ID, 1),
        ] {
            assert!(!server.has_signed(&topic.sign(&wrong)));
        }
    }

    #[test]
    fn a_hint_leaves_the_create_event_as_it_is() {
        let create = event("m.room.create", json!({"room_version": "11"}));
        let hinted = with_hint(&create.to_json());
        assert!(has_hint(&hinted) && !has_hint(&create.to_json()));
        assert_eq!(Pdu::parse(hinted.as_bytes(), RoomVersion::V11).unwrap(), create);
    }
}
