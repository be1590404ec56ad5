//! How a homeserver that is built on ruma can resolve states with roomstate.
//!
//! Like the Conduit family, this one numbers its states and stores each as changes to another.
//! [`Resolver`] is all the glue that it needs. Run it with
//! `cargo run -p roomstate-hosted --example ruma`.

use std::collections::HashMap;

use anyhow::{Context, Result};
use roomstate_hosted::{EventId, Room, State};
use roomstate_testkit::script::{ALICE, BOB, MEMBER, Script};
use ruma::events::StateEventType;
use ruma::state_res::StateMap;
use ruma::{CanonicalJsonObject, OwnedEventId, RoomId, RoomVersionId};
use serde_json::json;

/// The homeserver's database.
#[derive(Default)]
struct Database {
    /// Accepted events, in the federation format.
    pdus: HashMap<OwnedEventId, CanonicalJsonObject>,
    /// By the number of a state: the state that it was made from, and the entries that it sets.
    states: Vec<(Option<usize>, StateMap<OwnedEventId>)>,
}

/// The homeserver keeps one for each busy room, and may drop it at any time.
struct Resolver {
    room: Room,
    states: HashMap<usize, State>,
}

impl Resolver {
    fn new(room_id: &RoomId, version: &RoomVersionId) -> Result<Self> {
        let room = Room::new(room_id.as_str(), version.as_str().parse()?);
        Ok(Self { room, states: HashMap::new() })
    }

    /// The resolution of numbered states, as changes to the first. `None` removes an entry.
    /// After an error, the homeserver calls `ruma::state_res::resolve` instead.
    fn resolve(
        &mut self,
        database: &Database,
        forks: &[usize],
    ) -> Result<StateMap<Option<OwnedEventId>>> {
        let forks = forks.iter().map(|&fork| self.state(database, fork));
        let forks = forks.collect::<Result<Vec<_>>>()?;
        let resolved = self.room.resolve(&forks)?;
        let changes = self.room.diff(forks[0], resolved)?.into_iter().map(|change| {
            let id = change.new.map(|id| id.to_string().try_into()).transpose()?;
            Ok(((change.event_type.into(), change.state_key.into()), id))
        });
        changes.collect()
    }

    /// Reads only the states and the events that the room has not seen before.
    fn state(&mut self, database: &Database, number: usize) -> Result<State> {
        let lineage = std::iter::successors(Some(number), |&at| database.states[at].0);
        let unseen: Vec<_> = lineage.take_while(|at| !self.states.contains_key(at)).collect();
        for &at in unseen.iter().rev() {
            let (base, entries) = &database.states[at];
            let events = entries.values().map(|id| id.as_str().parse());
            let events: Vec<EventId> = events.collect::<Result<_, _>>()?;
            self.load(database, events.clone())?;
            let base = base.map_or(State::EMPTY, |base| self.states[&base]);
            self.states.insert(at, self.room.derive(base, &events, &[])?);
        }
        Ok(self.states[&number])
    }

    fn load(&mut self, database: &Database, mut wanted: Vec<EventId>) -> Result<()> {
        while let Some(id) = wanted.pop() {
            let pdu = database.pdus.get(&OwnedEventId::try_from(id.to_string())?);
            let json = serde_json::to_vec(pdu.context("an event is missing or was rejected")?)?;
            wanted.extend(self.room.add(id, &json)?);
        }
        Ok(())
    }
}

/// Bob changes his name on one fork, while Alice bans him on the other.
fn main() -> Result<()> {
    let mut script = Script::new("12".parse()?);
    let fork_point = script.join(BOB);
    let renaming = json!({"membership": "join", "displayname": "Robert"});
    script.add(script.state(BOB, MEMBER, BOB, renaming));
    script.head = fork_point;
    let ban = script.add(script.state(ALICE, MEMBER, BOB, json!({"membership": "ban"})));

    // State number N is the one after event number N.
    let (mut database, pdus) = (Database::default(), &script.fixture.pdus);
    for pdu in pdus {
        let id = OwnedEventId::try_from(pdu.id().to_string())?;
        let key = (pdu.event_type().into(), pdu.state_key().unwrap_or_default().into());
        let base = pdus.iter().position(|parent| pdu.prev_events() == [parent.id()]);
        database.states.push((base, [(key, id.clone())].into()));
        database.pdus.insert(id, serde_json::from_str(&pdu.to_json())?);
    }

    let room_id = <&RoomId>::try_from(script.fixture.room.room_id().as_str())?;
    let mut resolver = Resolver::new(room_id, &RoomVersionId::V12)?;
    let changes = resolver.resolve(&database, &[pdus.len() - 2, pdus.len() - 1])?;
    println!("The merge changes Bob's fork by {changes:#?}");
    let bob = (StateEventType::RoomMember, BOB.to_owned());
    assert_eq!(changes, [(bob, Some(ban.to_string().try_into()?))].into());
    Ok(())
}

#[test]
fn the_ban_wins() -> Result<()> {
    main()
}
