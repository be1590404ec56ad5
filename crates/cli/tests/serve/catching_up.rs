//! A server says what it lacks, and catches up before it answers.

use roomstate_event::{Keys, RoomVersion};
use roomstate_testkit::hostile;

use crate::harness::{Node, room_path};

#[test]
fn no_endpoint_denies_a_parked_event() {
    let room = hostile::room(7, RoomVersion::V12);
    let (create, join) = (&room.pdus[0], &room.pdus[1]);
    for (keys, parked) in [(&room.keys, &room.pdus[1..2]), (&Keys::default(), &room.pdus[..2])] {
        let node = Node::new().with_keys(keys).started();
        node.save(parked);
        for path in [
            "state?at=",
            "state?heads=",
            "entry?type=m.room.create&state_key=&at=",
            "entries?at=",
            "history?at=",
            "state_ids?at=",
            "events/",
        ] {
            let reply = node.get(&room_path(create.room_id(), &format!("{path}{}", join.id())));
            reply.assert_error(409, "M_NOT_YET_RESOLVABLE");
            assert_eq!(reply.json, node.state_at(join).json, "{path}");
        }
    }
}
