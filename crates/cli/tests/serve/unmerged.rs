//! Timelines show new events also while the room has more forward extremities than it can merge.

use roomstate_event::EventId;
use serde_json::json;

use crate::members::Reader;
use crate::scene::{Player, Scene, Sketch};

/// Three times as many branches as one event can cite.
const BRANCHES: usize = 60;

/// Has new users join on `parent` side by side and greet the room, as the newcomers of a burst do.
fn greetings(sketch: &mut Sketch, player: &mut Player, parent: EventId) -> Vec<EventId> {
    let greet = |number| {
        player.user = format!("@user{number}:{}", player.server.name);
        let join = sketch.set_membership(player, parent, &player.user, "join");
        sketch.write(player, &[join], ("m.room.message", None), json!({"body": "hello"}))
    };
    (0..BRANCHES).map(greet).collect()
}

#[test]
fn a_resident_shows_the_messages_of_users_whose_joins_it_has_not_merged() {
    let scene = Scene::new(1);
    let (mut player, mut reader) = (scene.add_player(), Reader::new(&scene.room_id));
    let mut sketch = scene.sketch(0);
    let fork = sketch.head();
    reader.until(&scene.residents[0], &fork.to_string());
    let messages = greetings(&mut sketch, &mut player, fork);
    scene.deliver(0, &mut sketch);

    messages.iter().for_each(|id| reader.until(&scene.residents[0], &id.to_string()));
    assert_eq!(reader.bodies().len(), BRANCHES);
}
