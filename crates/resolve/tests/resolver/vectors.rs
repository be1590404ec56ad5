//! The state resolution vectors of the ruma project (ruma/ruma at 0908aaa9). They are not ours, so
//! these tests are ignored unless asked for. Its `fixtures` and `snapshots` must then be in
//! `$ROOMSTATE_VECTORS/ruma-state-res`.
//!
//! Their events have made-up IDs, so each is rebuilt as a real event first.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::{Path, PathBuf};

use roomstate_event::{EventId, Pdu, RoomVersion, Template};
use roomstate_testkit::reference::{Reference, StateMap, Variant};
use serde_json::Value;

use roomstate_testkit::compare::{assert_agrees, room_of};

const PUBLIC: &str = "bootstrap-public-chat";
const PRIVATE: &str = "bootstrap-private-chat";

#[test]
#[ignore = "needs ruma's vectors under $ROOMSTATE_VECTORS"]
fn the_state_after_all_forks() {
    let folder = folder();
    for (snapshot, bootstrap, forks) in [
        ("minimal_private_chat", PRIVATE, &[][..]),
        ("minimal_public_chat", PUBLIC, &[]),
        ("origin_server_ts_tiebreak", PRIVATE, &[""]),
        ("ban_vs_power_levels", PUBLIC, &["-alice", "-bob"]),
        ("concurrent_joins", PUBLIC, &["-charlie", "-ella"]),
        ("join_rules_vs_join", PUBLIC, &["-common", "-alice", "-ella"]),
        ("power_levels_admin_vs_mod", PUBLIC, &["-alice", "-bob"]),
        ("topic_vs_ban", PUBLIC, &["-common", "-alice", "-bob"]),
        ("topic_vs_power_levels", PUBLIC, &["-alice", "-bob"]),
    ] {
        let forks = forks.iter().map(|fork| snapshot.replace('_', "-") + fork);
        let files = std::iter::once(bootstrap.to_owned()).chain(forks);
        let room = Rebuilt::of(files.flat_map(|file| fixture(&folder, &file)).collect());
        let cited: BTreeSet<_> = room.events.iter().flat_map(Pdu::prev_events).collect();
        let heads =
            Vec::from_iter(room.events.iter().map(Pdu::id).filter(|id| !cited.contains(id)));

        let expected = room.expected(&folder, snapshot);
        let reference = Reference::of(&room.events, Variant::Right);
        assert_eq!(reference.state_after(&heads), expected, "{snapshot}");
        assert_agrees(&mut room_of(&room.events), &room.events, snapshot);
    }
}

/// These states are not the states after any events, so only the reference can be asked for them.
#[test]
#[ignore = "needs ruma's vectors under $ROOMSTATE_VECTORS"]
fn the_state_resets_that_v2_1_mends() {
    let folder = folder();
    for (problem, servers) in [("A", ["bob", "charlie"]), ("B", ["eve", "zara"])] {
        for (version, algorithm) in [("v11", "v2_0"), ("v12", "v2_1")] {
            let fixture = |name| fixture(&folder, &format!("MSC4297-problem-{problem}/{name}"));
            let room = Rebuilt::of(fixture(format!("pdus-{version}")));
            let states = servers.map(|server| room.ids(&fixture(format!("state-{server}"))));

            let snapshot =
                format!("msc4297_problem_{problem}_state_res_{algorithm}").to_lowercase();
            let resolved = Reference::of(&room.events, Variant::Right).resolve(&states);
            assert_eq!(resolved, room.expected(&folder, &snapshot), "{snapshot}");
        }
    }
}

fn folder() -> PathBuf {
    let vectors = std::env::var_os("ROOMSTATE_VECTORS").expect("ROOMSTATE_VECTORS names a folder");
    Path::new(&vectors).join("ruma-state-res")
}

fn fixture(folder: &Path, name: &str) -> Vec<Value> {
    serde_json::from_slice(&fs::read(folder.join(format!("fixtures/{name}.json"))).unwrap())
        .unwrap()
}

fn text(value: &Value) -> String {
    value.as_str().unwrap_or_default().to_owned()
}

#[derive(Default)]
struct Rebuilt {
    events: Vec<Pdu>,
    real_ids: BTreeMap<String, EventId>,
}

impl Rebuilt {
    fn of(fixtures: Vec<Value>) -> Rebuilt {
        let version: RoomVersion = text(&fixtures[0]["content"]["room_version"]).parse().unwrap();
        // Ties go by event ID, so the real IDs must sort as the made-up ones do. Each gets a first
        // letter by its rank, and `depth`, which nothing reads, is raised until the hash has it.
        let made_up: BTreeSet<String> = fixtures.iter().map(|f| text(&f["event_id"])).collect();
        let letters: BTreeMap<&String, char> = made_up.iter().zip('A'..='Z').collect();

        let mut room = Rebuilt::default();
        for fixture in &fixtures {
            let name = text(&fixture["event_id"]);
            let create = room.events.first().filter(|_| version.room_id_is_create_id());
            let template = Template {
                room_id: create.map_or(text(&fixture["room_id"]), |create| create.room_id().into()),
                sender: text(&fixture["sender"]),
                event_type: text(&fixture["type"]),
                state_key: fixture.get("state_key").map(text),
                content: fixture["content"].to_string(),
                prev_events: room.ids(fixture["prev_events"].as_array().unwrap()),
                auth_events: room.ids(fixture["auth_events"].as_array().unwrap()),
                depth: 0,
                origin_server_ts: fixture["origin_server_ts"].as_i64().unwrap(),
            };
            let event = (0..)
                .map(|depth| Template { depth, ..template.clone() }.build(version).unwrap())
                .find(|event| event.id().to_string()[1..].starts_with(letters[&name]))
                .unwrap();
            room.real_ids.insert(name, event.id());
            room.events.push(event);
        }
        room
    }

    fn ids(&self, made_up: &[Value]) -> Vec<EventId> {
        made_up.iter().map(|id| self.real_ids[&text(id)]).collect()
    }

    fn expected(&self, folder: &Path, snapshot: &str) -> StateMap {
        let file = folder.join(format!("snapshots/{snapshot}@resolved_state.snap"));
        let file = fs::read_to_string(file).unwrap();
        let entries: Vec<Value> =
            serde_json::from_str(file.rsplit("---\n").next().unwrap()).unwrap();
        let entry = |entry: &Value| {
            (
                (text(&entry["type"]), text(&entry["state_key"])),
                self.real_ids[&text(&entry["event_id"])],
            )
        };
        entries.iter().map(entry).collect()
    }
}
