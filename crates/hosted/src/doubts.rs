//! Accepted events that make Synapse raise an error when it replays them against another fork's
//! state. roomstate counts such a replay as failed and goes on, so the two would differ.

use hashbrown::HashMap;
use roomstate_event::{Pdu, base64, json};
use roomstate_rules::{AuthFields, Names};

#[derive(Debug, Default)]
pub struct Doubts {
    /// By the token of a third-party invite.
    tokens: HashMap<String, Token>,
}

#[derive(Clone, Copy, Debug, Default)]
struct Token {
    offers: usize,
    has_malformed_offer: bool,
    is_redeemed: bool,
}

impl Doubts {
    /// Notes an event, or says why resolutions with it could differ from Synapse's.
    pub fn admit(&mut self, pdu: &Pdu) -> Result<(), &'static str> {
        let content = pdu.content();
        match pdu.event_type() {
            "m.room.power_levels"
                if !pdu.version().integer_power_levels() && pdu.state_key() == Some("") =>
            {
                let fields = AuthFields::of(pdu, pdu.id(), &mut Names::default());
                (!fields.has_unreadable_levels()).then_some(()).ok_or("a power level is no number")
            }
            "m.room.third_party_invite" => {
                self.update(pdu.state_key().unwrap_or_default(), |token| {
                    token.offers += 1;
                    token.has_malformed_offer |= !has_plain_keys(content);
                })
            }
            "m.room.member" => {
                let path = ["third_party_invite", "signed", "token"];
                let token = path.into_iter().try_fold(content, field).and_then(json::string);
                token.map_or(Ok(()), |token| self.update(&token, |it| it.is_redeemed = true))
            }
            _ => Ok(()),
        }
    }

    fn update(&mut self, name: &str, change: impl FnOnce(&mut Token)) -> Result<(), &'static str> {
        let mut token = self.tokens.get(name).copied().unwrap_or_default();
        change(&mut token);
        // With one offer, every replay repeats the check that the invite has passed.
        if token.is_redeemed && token.has_malformed_offer && token.offers > 1 {
            return Err("a third-party invite could be replayed against malformed keys");
        }
        self.tokens.insert(name.into(), token);
        Ok(())
    }
}

fn field<'a>(value: &'a str, name: &str) -> Option<&'a str> {
    value.starts_with('{').then(|| json::get(value, name))?
}

fn has_plain_keys(content: &str) -> bool {
    let is_key =
        |key: &str| json::string(key).and_then(|it| base64::decode_array::<32>(&it)).is_some();
    let are_keys = |list: &str| {
        list.starts_with('[')
            && json::elements(list).all(|entry| field(entry, "public_key").is_some_and(is_key))
    };
    field(content, "public_key").is_none_or(is_key)
        && field(content, "public_keys").is_none_or(are_keys)
}

#[cfg(test)]
mod tests {
    use roomstate_event::{RoomVersion, Template};

    use super::*;

    #[test]
    fn levels_that_python_could_fail_to_read_are_not_admitted() {
        for (content, is_plain) in [
            (r#"{"ban":"50","other":[],"users":{"@a:a":100}}"#, true),
            (r#"{"ban":null}"#, false),
            (r#"{"events":[]}"#, false),
            (r#"{"notifications":{"room":"high"}}"#, false),
        ] {
            let levels = Template {
                sender: "@a:a".into(),
                event_type: "m.room.power_levels".into(),
                state_key: Some(String::new()),
                content: content.into(),
                ..Template::default()
            };
            let levels = levels.build(RoomVersion::V9).unwrap();
            assert_eq!(Doubts::default().admit(&levels).is_ok(), is_plain, "{content}");
        }
    }

    #[test]
    fn keys_that_python_could_fail_to_read_are_not_plain() {
        let key = base64::encode([1; 32]);
        for (content, is_plain) in [
            ("{}".into(), true),
            (format!(r#"{{"public_key":"{key}","public_keys":[{{"public_key":"{key}"}}]}}"#), true),
            (r#"{"public_key":"short"}"#.into(), false),
            (r#"{"public_keys":[1]}"#.into(), false),
            (r#"{"public_keys":null}"#.into(), false),
        ] {
            assert_eq!(has_plain_keys(&content), is_plain, "{content}");
        }
    }
}
