//! The servers that may have a room's history. A Matrix server keeps only what it has seen or been asked for,
//! so the oldest events are on few of them.

use std::cmp::Reverse;
use std::collections::BTreeSet;

use roomstate_event::{Pdu, ServerName, json, server_of};

/// How many servers a join keeps in mind. The largest public rooms have about 5,000.
pub const MAX_HOLDERS: usize = 10_000;

/// What a join knows of them. Nothing here has been checked, and it decides only the order of asking.
#[derive(Default)]
pub struct Clues<'a> {
    /// The servers that the user has named.
    pub named: &'a [ServerName],
    /// The room's create event and power levels, among other entries of its state.
    pub settings: &'a [Pdu],
    /// The servers in the room.
    pub present: &'a [ServerName],
    /// The servers that have sent an entry of its state. They may have left.
    pub senders: &'a [ServerName],
}

impl Clues<'_> {
    /// Each server once, the likeliest first: those named, the creators', those with power, and the rest.
    pub fn holders(&self) -> Vec<ServerName> {
        let of_type = |name| self.settings.iter().filter(move |it| it.event_type() == name);
        let users = of_type("m.room.create").flat_map(creators);
        let users = users.chain(of_type("m.room.power_levels").flat_map(by_power));
        let powerful = users.filter_map(|user| server_of(&user).map(ServerName::from));
        let present = BTreeSet::from_iter(self.present);
        let (stayed, gone): (Vec<_>, Vec<_>) =
            self.senders.iter().partition(|it| present.contains(it));
        let rest = stayed.into_iter().chain(self.present).chain(gone).cloned();
        let mut seen = BTreeSet::new();
        let all = self.named.iter().cloned().chain(powerful).chain(rest);
        all.filter(|name| seen.insert(name.clone())).take(MAX_HOLDERS).collect()
    }
}

fn creators(create: &Pdu) -> Vec<String> {
    let further = json::get(create.content(), "additional_creators").into_iter();
    let further = further.filter(|it| it.starts_with('[')).flat_map(json::elements);
    let further = further.filter_map(json::string).map(String::from);
    [create.sender().to_owned()].into_iter().chain(further).collect()
}

fn by_power(levels: &Pdu) -> Vec<String> {
    let users = json::get(levels.content(), "users").into_iter();
    let mut users = Vec::from_iter(users.filter(|it| it.starts_with('{')).flat_map(json::members));
    users.sort_by_key(|(_, level)| Reverse(json::integer(level)));
    users.into_iter().map(|(user, _)| user.into()).collect()
}

#[cfg(test)]
mod tests {
    use roomstate_event::{RoomVersion, Template};
    use serde_json::json;

    use super::*;

    fn setting(event_type: &str, content: serde_json::Value) -> Pdu {
        let template = Template {
            room_id: "!room:founder".into(),
            sender: "@ada:founder".into(),
            event_type: event_type.into(),
            state_key: Some(String::new()),
            content: content.to_string(),
            ..Template::default()
        };
        template.build(RoomVersion::V11).unwrap()
    }

    fn names(text: &str) -> Vec<ServerName> {
        text.split(' ').map(Into::into).collect()
    }

    #[test]
    fn every_server_is_listed_once_and_the_likeliest_come_first() {
        let settings = [
            setting("m.room.power_levels", json!({"users": {"@a:mod": 50, "@z:admin": 100}})),
            setting("m.room.create", json!({"additional_creators": ["@bo:partner", 7]})),
        ];
        let clues = Clues {
            named: &names("via"),
            settings: &settings,
            present: &names("late admin old via founder"),
            senders: &names("gone old founder"),
        };
        assert_eq!(clues.holders(), names("via founder partner admin mod old late gone"));
    }

    #[test]
    fn odd_settings_name_nobody_but_the_founder() {
        let settings = [
            setting("m.room.power_levels", json!({"users": ["@a:mod"]})),
            setting("m.room.create", json!({"additional_creators": {"@bo:partner": 1}})),
        ];
        assert_eq!(Clues { settings: &settings, ..Clues::default() }.holders(), names("founder"));
    }
}
