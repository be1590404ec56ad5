"""A new server names a Synapse in `assume.from`, and joins a room whose history has a gap."""
import time

from lib.federation import in_room
from lib.gaps import (
    Home,
    await_event,
    await_state,
    entries,
    following,
    make_gap,
    start_together,
)
from lib.hostile import event_id
from lib.scenarios import (
    CONTROL,
    FOLDER,
    execute,
    must_hold,
    program,
    require,
    run,
    set_up,
    within,
)
from lib.tellers import Teller


def stage(server, room):
    return server.call(in_room(room, "join")).json.get("stage")


def joining(label, room, home, **options):
    """A server that follows Synapse, and joins the room when it starts."""
    server = following(label, home, **options)
    server.flags.append(f'--set=auto_join=["{room}?via={home.name}"]')
    return server


def require_talks(server, room, home):
    require((join := server.join(room, [home], "resident", 40)).reached("resident"), f"{server} does not become a resident: {join}")
    await_event(home, server.say(room, patience=20))


@must_hold
def gap_right_before_our_join_is_crossed():
    """A room's last message is from a server that has since vanished with its key. In the control somebody has spoken since."""
    with set_up():
        home, gone = Home(), Teller()
        start_together(home, server := following("A", home))
        join, reply = gone.try_join(home, room := home.create())
        require(reply.status == 200, f"the other server's join gets {reply}")
        auth = [event_id(join), home.entries(room)["m.room.power_levels", ""]]
        gone.push(home, [last := gone.event(room, "m.room.message", {"body": "bye"}, auth[:1], auth, depth=20)])
        await_event(home, event_id(last))
        gone.shown = None
        CONTROL and home.tell(room)
    require_talks(server, room, home)


@must_hold
def second_server_joins_across_two_purges():
    """Synapse purges, X joins, it purges again, and Y joins. In the control the second purge is left out."""
    with set_up():
        home = Home()
        x, y = following("X", home), following("Y", home)
        start_together(home, x, y)
        make_gap(home, room := home.create(), [])
        x.settle_in(room, [home])
        home.do(room, "ban", user_id="@troll:example.org")
        CONTROL or make_gap(home, room, [])
    require_talks(y, room, home)


@must_hold
def newcomer_crosses_the_gap_of_a_room_that_talks():
    """Somebody speaks twice a second in a purged room, so there is never a silence as long as the patience. In the control nobody speaks."""
    with set_up():
        home = Home().start()
        make_gap(home, room := home.create(), [])
        newcomer = joining("J", room, home, patience=5).start()

    def is_in():
        CONTROL or home.tell(room)
        time.sleep(0.4)
        return stage(newcomer, room) == "resident"
    require(within(60, is_in), f"after 60 s the newcomer is at the stage {stage(newcomer, room)}")
    await_event(home, newcomer.say(room, sender=f"@roomstate:{newcomer.name}", patience=20))


@set_up()
def fill_from_database(server, home, room):
    keys = FOLDER / "keys.json"
    for command in (["keys", "fetch", home.database, "--notary", home.name, "--out", keys, "--trial"],
                    ["import", home.database, "--room", room, "--keys", keys, "--data", server.data]):
        done = execute(program("roomstate"), *command)
        require(done.returncode in (0, 3), f"{command[0]} exits {done.returncode}: {done.stderr[-200:]}")


def auto_join_after_an_import(is_purged):
    with set_up():
        home = Home().start()
        home.tell(room := home.create())
        is_purged and make_gap(home, room, [])
        witness = joining("W", room, home)
        CONTROL or fill_from_database(witness, home, room)
    key = "m.room.member", f"@roomstate:{witness.start().name}"
    require(within(30, lambda: key in home.entries(room)), "the witness does not join")
    await_state(witness, room, home.tell(room))
    join = home.entries(room)[key]
    witness.kill(), witness.start()
    await_state(witness, room, home.tell(room))
    require(entries(witness, room) == home.entries(room) and home.entries(room)[key] == join, "the states differ, or it has joined again")


@must_hold
def auto_join_follows_an_imported_room():
    """A witness is filled from Synapse's database, and lists that room in `auto_join`. In the control nothing is imported."""
    auto_join_after_an_import(False)


@must_hold
def auto_join_follows_an_imported_purged_room():
    """The same after a purge."""
    auto_join_after_an_import(True)


@must_hold
def imported_purged_room_follows_its_source():
    """A witness is filled from the database of a Synapse that has purged the room, and its user joins `via` that Synapse. In the control
    nothing is purged."""
    with set_up():
        home = Home().start()
        room, witness = home.create(), following("W", home)
        CONTROL or make_gap(home, room, [])
        fill_from_database(witness, home, room)
        witness.start().set_membership(room, witness.user, "join", via=[home.name])
        require(within(20, lambda: ("m.room.member", witness.user) in home.entries(room)), "Synapse does not have the join")
    await_state(witness, room, home.tell(room), 60)
    await_event(home, witness.say(room, patience=20))


run([gap_right_before_our_join_is_crossed, second_server_joins_across_two_purges, newcomer_crosses_the_gap_of_a_room_that_talks,
     auto_join_follows_an_imported_room, auto_join_follows_an_imported_purged_room, imported_purged_room_follows_its_source], seconds=240)
