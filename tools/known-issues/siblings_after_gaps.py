"""Messages right after a gap that ends in several places."""
from lib.federation import escape, in_room
from lib.gaps import await_event, await_state, entries, scrollback, shared_room
from lib.hostile import event_id
from lib.scenarios import CONTROL, must_hold, require, run, set_up
from lib.tellers import Teller


def require_all_shown(grow, purged_entries=0):
    """While a resident is down, a Matrix server `grow`s messages on two of Synapse's, which then purges all before those messages."""
    home, server, room = shared_room(patience=2)
    with set_up():
        join, reply = (other := Teller()).try_join(home, room)
        require(reply.status == 200, f"the other server's join gets {reply}")
        await_state(server, room, home.tell(room))
        server.kill()
        auth = [event_id(join), home.entries(room)["m.room.power_levels", ""]]
        lost = [home.tell(room, "lost") for _ in range(2)] + [home.send(room, "org.example.entry", {}, str(it)) for it in range(purged_entries)]
        (depth,), = home.rows("select depth from events where event_id = ?", lost[-1])
        kept = []

        def say(parents, height=1):
            event = other.event(room, "m.room.message", {"body": str(len(kept))}, parents, auth, depth=depth + height)
            require(other.push(home, [event]), "Synapse refuses a message")
            kept.append(event_id(event)), await_event(home, kept[-1])
            return kept[-1]
        grow(say, *lost[-2:])
        kept += [home.tell(room) for _ in range(3)]
        home.purge(room, kept[0])
        home.stop()  # its caches still have the events
        home.start()
        await_state(server.start(), room, kept[-1])
    lacking = set(kept) - {it["event_id"] for it in scrollback(server, room)}
    require(not lacking, f"Synapse has kept {len(kept)} messages, and the resident does not show {len(lacking)} of them")
    require(entries(server, room) == home.entries(room), "the states differ")
    (cited,) = server.ok("an event", in_room(room, f"events/{escape(server.say(room))}")).json["prev_events"]
    require(cited == kept[-1], "the resident does not build on Synapse's newest event")


@must_hold
def siblings_right_after_a_gap_are_shown():
    """Twelve messages cite the same purged parent. In the control there is one."""
    require_all_shown(lambda say, _, last: [say([last]) for _ in range(1 if CONTROL else 12)])


@must_hold
def branches_right_after_a_gap_are_shown():
    """Two branches begin at different purged parents, and a third joins one of them from behind the gap. In the control there is one."""
    def grow(say, first, last):
        if (one := say([say([last])], 2)) and not CONTROL:
            say([one, first], 3), say([say([first])], 2)
    require_all_shown(grow)


@must_hold
def messages_after_purged_state_events_are_shown():
    """The gap ends in eight state events, which Synapse keeps without a state. In the control it ends in a message."""
    require_all_shown(lambda say, _, last: say([last]), 0 if CONTROL else 8)


run([siblings_right_after_a_gap_are_shown, branches_right_after_a_gap_are_shown, messages_after_purged_state_events_are_shown])
