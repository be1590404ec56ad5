//! Plays the rooms in `cases/`, whose verdicts Synapse 1.167 shares.
//!
//! `room` and some versions starts a room. Each further line is an event:
//! `sender type state_key content`, and `=> Rule` if it is to be rejected. The type is without its
//! `m.room.`, and a state key of `-` is none. `let NAME text` abbreviates.

use std::collections::{BTreeSet, HashMap};

use roomstate_event::{EventId, Pdu, RoomVersion, Template};
use roomstate_rules::{
    AuthEvent, AuthFields, Key, Names, Patterns, Rule, check, check_auth_events, sender_power,
};

const CASES: [&str; 5] = [
    include_str!("cases/create.txt"),
    include_str!("cases/member.txt"),
    include_str!("cases/old_versions.txt"),
    include_str!("cases/power_levels.txt"),
    include_str!("cases/third_party.txt"),
];

const CREATE: &str = r#"@a:x create "" {"creator":"@a:x"}"#;
const JOIN: &str = r#"@a:x member @a:x {"membership":"join"}"#;

#[test]
fn every_case_gets_its_verdict_and_every_rule_has_a_case() {
    let mut seen = BTreeSet::new();
    for (version, lines) in CASES.into_iter().flat_map(rooms) {
        let mut room = Room::new(version);
        for line in &lines {
            let (event, expected) = line.split_once(" => ").unwrap_or((line, ""));
            let rule = room.send(event).err();
            let name = rule.map(|rule| format!("{rule:?}")).unwrap_or_default();
            assert_eq!(name, expected, "version {version}: {line}");
            seen.extend(rule);
        }
    }
    let in_the_tests_below = [
        Rule::FieldTooLong,
        Rule::CreateHasAuthEvents,
        Rule::NoCreateEvent,
        Rule::DuplicateAuthEvent,
        Rule::UnexpectedAuthEvent,
        Rule::RejectedAuthEvent,
    ];
    assert_eq!(
        Vec::from_iter(Rule::ALL.iter().filter(|rule| !seen.contains(rule)).copied()),
        in_the_tests_below
    );
}

#[test]
fn auth_events_must_be_accepted_distinct_and_selected() {
    let cited = |key| AuthEvent { key: Some(key), accepted: true };
    let rejected = |key| AuthEvent { key: Some(key), accepted: false };
    let create = cited(Key::CREATE);
    for version in RoomVersion::ALL {
        let mut room = Room::with(version, &[CREATE, JOIN]);
        let leave = room.auth_fields(&room.event(r#"@a:x member @a:x {"membership":"leave"}"#));
        let own = cited(leave.sender());
        let rejected_create = if version.room_id_is_create_id() {
            Rule::NoCreateEvent
        } else {
            Rule::RejectedAuthEvent
        };
        for (auth, expected) in [
            (&[own, cited(Key::POWER_LEVELS), create][..], Ok(())),
            (&[], Err(Rule::NoCreateEvent)),
            (&[own], Err(Rule::NoCreateEvent)),
            (&[own, rejected(Key::CREATE)], Err(rejected_create)),
            (&[own, own, create], Err(Rule::DuplicateAuthEvent)),
            (&[cited(Key::JOIN_RULES), create], Err(Rule::UnexpectedAuthEvent)),
            (&[AuthEvent { key: None, accepted: true }, create], Err(Rule::UnexpectedAuthEvent)),
            (&[rejected(Key::POWER_LEVELS), create], Err(Rule::RejectedAuthEvent)),
        ] {
            assert_eq!(check_auth_events(version, &leave, auth), expected, "{auth:?}");
        }
        assert_eq!(check(version, &leave, &mut |_| None), Err(Rule::NoCreateEvent));
    }
}

#[test]
fn a_create_event_cites_nothing() {
    let mut room = Room::new(RoomVersion::V11);
    let auth_events = vec![EventId::from_bytes([1; 32])];
    let create = Template { auth_events, ..room.template(CREATE) }.build(room.version).unwrap();
    let auth_fields = room.auth_fields(&create);
    assert_eq!(check_auth_events(room.version, &auth_fields, &[]), Err(Rule::CreateHasAuthEvents));
}

#[test]
fn version_10_counts_bytes_and_rejects() {
    let mut room = Room::with(RoomVersion::V10, &[CREATE, JOIN]);
    assert_eq!(room.send(&format!("@a:x topic x{} {{}}", "é".repeat(127))), Ok(()));
    assert_eq!(room.send(&format!("@a:x topic {} {{}}", "é".repeat(128))), Err(Rule::FieldTooLong));
}

#[test]
fn a_public_join_reads_no_power_levels() {
    let public = r#"@a:x join_rules "" {"join_rule":"public"}"#;
    let mut room = Room::with(RoomVersion::V12, &[CREATE, JOIN, public]);
    room.send(r#"@b:y member @b:y {"membership":"join"}"#).unwrap();
    assert_eq!(room.reads, [Key::CREATE, room.names.key("m.room.member", "@b:y"), Key::JOIN_RULES]);
}

#[test]
fn the_power_of_a_sender() {
    let levels = r#"@a:x power_levels "" {"users_default":7}"#;
    for (version, lines, expected) in [
        (RoomVersion::V11, &[][..], 0),
        (RoomVersion::V10, &[CREATE], 100),
        (RoomVersion::V11, &[CREATE], 100),
        (RoomVersion::V11, &[CREATE, JOIN, levels], 7),
        (RoomVersion::V12, &[CREATE, JOIN, levels], 1 << 53),
    ] {
        let mut room = Room::with(version, lines);
        let event = room.auth_fields(&room.event(JOIN));
        let mut auth = |key| room.state.get(&key).cloned();
        assert_eq!(sender_power(version, &event, &mut auth).clamped(), expected, "{lines:?}");
    }
}

#[test]
fn power_events_are_those_of_synapse() {
    let mut room = Room::new(RoomVersion::V11);
    for (line, expected) in [
        (CREATE, true),
        (r#"@a:x power_levels "" {}"#, true),
        (r#"@a:x power_levels other {}"#, false),
        (r#"@a:x join_rules "" {}"#, true),
        (r#"@a:x member @b:x {"membership":"ban"}"#, true),
        (r#"@a:x member @b:x {"membership":"leave"}"#, true),
        (r#"@a:x member @a:x {"membership":"leave"}"#, false),
        (r#"@a:x member @b:x {"membership":"invite"}"#, false),
    ] {
        assert_eq!(room.auth_fields(&room.event(line)).is_power_event(), expected, "{line}");
    }
}

#[test]
fn codes_names_and_sizes() {
    for code in 0..=u8::MAX {
        assert_eq!(
            Rule::from_code(code),
            Rule::ALL.iter().copied().find(|rule| rule.code() == code)
        );
    }
    assert_eq!(Rule::from_code(0), None);
    assert_eq!(Rule::JoinWhileBanned.to_string(), "rule 5.3.3: the sender is banned");
    assert_eq!(size_of::<Option<AuthFields>>(), 24);

    let mut names = Names::default();
    assert_eq!(names.find("m.room.join_rules", ""), Some(Key::JOIN_RULES));
    assert_eq!(names.find("ab", "c"), None);
    let keys = [names.key("ab", "c"), names.key("a", "bc"), names.key("ab", "c")];
    assert_eq!(keys.map(Key::index), [3, 4, 3]);
    assert_eq!((names.name(keys[1]), names.len()), (("a", "bc"), 5));
}

#[test]
fn rewinding_forgets_the_names_since_the_mark_and_no_others() {
    let mut names = Names::default();
    let (earlier, mark) = (names.key("earlier", ""), names.mark());
    let later = names.key("later", "");
    names.rewind(mark);
    assert_eq!((names.find("earlier", ""), names.find("later", "")), (Some(earlier), None));
    assert_eq!(names.key("another", ""), later);
}

/// The count of keys is what an invite is charged for, and the signer is what a store saves.
#[test]
fn an_invite_s_keys_are_counted_and_its_signer_is_remembered() {
    let (version, lines) = rooms(CASES[4]).remove(0);
    let accepted = lines.iter().map(String::as_str).filter(|line| !line.contains(" => "));
    let mut lines = Vec::from_iter(accepted);
    lines.truncate(1 + lines.iter().position(|line| line.contains("signed")).unwrap());
    let mut room = Room::with(version, &lines);
    let unchecked = room.auth_fields(&room.event(lines[lines.len() - 1]));
    let checked = &room.state[&unchecked.key().unwrap()];
    let signer = checked.invite_signer().unwrap();
    assert!(lines[lines.len() - 2].contains(&roomstate_event::base64::encode(signer)));
    assert_eq!(unchecked.invite_signer(), None);
    unchecked.restore_invite_signer(signer);
    assert_eq!(unchecked.invite_signer(), Some(signer));

    let [one, other] = ["A", "Q"].map(|last| format!(r#""public_key":"{}{last}""#, "A".repeat(42)));
    let line =
        format!(r#"@a:x third_party_invite u {{{one},"public_keys":[{{{one}}},{{{other}}}]}}"#);
    assert_eq!(room.auth_fields(&room.event(&line)).invite_keys_offered(), 2);
}

#[test]
fn auth_fields_come_back_from_their_packed_form() {
    for (version, lines) in CASES.iter().flat_map(|file| rooms(file)) {
        let (mut room, mut patterns, mut packed) =
            (Room::new(version), Patterns::default(), Vec::new());
        for line in lines.iter().filter(|line| !line.contains(" => ")) {
            let auth_fields = room.auth_fields(&room.event(line));
            packed.push((format!("{auth_fields:?}"), patterns.pack(auth_fields)));
            room.send(line).unwrap();
        }
        for (expected, packed) in packed {
            assert_eq!(format!("{:?}", patterns.unpack(packed)), expected);
        }
    }
}

/// Each room of a file, once for each of its versions, with the abbreviations spelled out.
fn rooms(file: &str) -> Vec<(RoomVersion, Vec<String>)> {
    let lets =
        Vec::from_iter(file.lines().filter_map(|line| line.strip_prefix("let ")?.split_once(' ')));
    let spell_out = |line: &str| {
        lets.iter().rev().fold(line.to_owned(), |line, (name, text)| line.replace(name, text))
    };
    let mut rooms = Vec::new();
    for block in format!("\n{file}").split("\nroom ").skip(1) {
        let (versions, lines) = block.split_once('\n').unwrap();
        let events = lines.lines().filter(|line| line.starts_with('@')).map(spell_out);
        for version in versions.split(' ') {
            rooms.push((version.parse().unwrap(), events.clone().collect()));
        }
    }
    rooms
}

/// A room without forks.
struct Room {
    version: RoomVersion,
    accepted: Vec<EventId>,
    names: Names,
    state: HashMap<Key, AuthFields>,
    /// What the last check read.
    reads: Vec<Key>,
}

impl Room {
    fn new(version: RoomVersion) -> Room {
        let (accepted, names, state, reads) = Default::default();
        Room { version, accepted, names, state, reads }
    }

    fn with(version: RoomVersion, lines: &[&str]) -> Room {
        let mut room = Room::new(version);
        lines.iter().for_each(|line| room.send(line).unwrap());
        room
    }

    /// Also holds every event to what the crate promises of redacted copies and of reads.
    fn send(&mut self, line: &str) -> Result<(), Rule> {
        let pdu = self.event(line);
        let auth_fields = self.auth_fields(&pdu);
        if !pdu.needs_whole() {
            assert_eq!(
                format!("{auth_fields:?}"),
                format!("{:?}", self.auth_fields(&pdu.redacted()))
            );
        }
        self.reads.clear();
        let verdict = check(self.version, &auth_fields, &mut |key| {
            assert!(auth_fields.auth_keys().contains(&key) && !self.reads.contains(&key), "{line}");
            self.reads.push(key);
            self.state.get(&key).cloned()
        });
        if verdict.is_ok() {
            self.accepted.push(pdu.id());
            self.state.extend(auth_fields.key().map(|key| (key, auth_fields)));
        }
        verdict
    }

    fn auth_fields(&mut self, pdu: &Pdu) -> AuthFields {
        AuthFields::of(pdu, *self.accepted.first().unwrap_or(&pdu.id()), &mut self.names)
    }

    fn event(&self, line: &str) -> Pdu {
        self.template(line).build(self.version).unwrap_or_else(|error| panic!("{line}: {error}"))
    }

    fn template(&self, line: &str) -> Template {
        let fields: Vec<&str> = line.splitn(4, ' ').collect();
        let derived = self.accepted.first().filter(|_| self.version.room_id_is_create_id());
        Template {
            room_id: derived.map_or("!room:x".into(), EventId::to_room_id),
            sender: fields[0].into(),
            event_type: format!("m.room.{}", fields[1]),
            state_key: (fields[2] != "-").then(|| fields[2].replace(r#""""#, "")),
            content: fields[3].into(),
            prev_events: Vec::from_iter(self.accepted.last().copied()),
            ..Template::default()
        }
    }
}
