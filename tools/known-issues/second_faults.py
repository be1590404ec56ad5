"""Lost disks, restores, deletions and parked events, where one fix meets another fault."""
import json
import shutil

from lib.clients import Person
from lib.federation import API, require_alike, start_all
from lib.hand_made import HandMade
from lib.hostile import Hostile, canonical, event_id, new_key, now_ms, public, signature
from lib.operating import Operated, Upgraded, replicas
from lib.replicas import Gaps
from lib.scenarios import (
    CONTROL,
    FOLDER,
    eventually,
    must_hold,
    require,
    run,
    set_up,
    throughout,
    within,
)


def require_nothing_denied(server, name, room, event):
    """The server has lost an account and a room, which nobody has given back."""
    def check():
        wrong = {f"a stranger registers as {name}": Person(server, name, register=False).try_to_register().status == 200,
                 "an acknowledged event gets 404": server.event(room, event).status == 404,
                 "a backup without it gets 200": server.call(f"{API}/backup").status == 200}
        require(not any(wrong.values()), ", ".join(what for what in wrong if wrong[what]))
    server.gets_ready(15)
    throughout(3, check)


@must_hold
def damaged_line_does_not_wait_for_ever():
    """A line with one flipped bit is posted before its room's create event. Its key is pinned, so it can never be good. The room must
    not wait for it for ever. In the control it is posted after the create event."""
    made = HandMade()
    event = made.say("hello")
    room = made.write()
    damaged = json.loads(room.lines[-1])
    damaged["origin_server_ts"] ^= 1
    server = Operated("A", keys=room.keys).start()
    with set_up():
        for lines in [[canonical(damaged)], room.lines][::-1 if CONTROL else 1]:
            server.post(lines)
        require_alike([server], room.id, event)

    def check():
        waiting, code = server.state(room.id).json["waiting"], server.export_all()[1].returncode
        require(not waiting and not code, f"the present has `waiting: {waiting}`, and the move's script exits with {code}")
    eventually(15, check)


@must_hold
def damaged_lines_do_not_fill_the_parking_space():
    """Such lines must not use up `parked_mib` for good, once their room is held. In the control they are posted after the create event."""
    made, other = HandMade(), HandMade()
    made.say("x" * 30_000, 34)
    other.add("m.room.message", {"body": "y" * 40_000}, other.auth, server="s1.invalid", room_id="!" + "A" * 43)
    room = made.write()
    server = Operated("A", keys=room.keys, flags=["--set=limits.parked_mib=1"]).start()
    damaged = [[canonical(json.loads(line) | {"depth": 99})] for line in room.lines[4:]]
    for lines in [*damaged, room.lines][::-1 if CONTROL else 1]:
        server.post(lines)
    server.ok("a good event of another room", f"{API}/events", other.lines[-1])


@set_up()
def push_under_retired_key(server, room, vanishes=False):
    """A server in the room pushes a message under a key that it retired yesterday, and that `server` has yet to fetch."""
    remote = Hostile()
    last, auth = remote.become_member(server, room)
    retired, current = new_key(), remote.key
    remote.key_id, remote.key = "ed25519:old", retired
    event = remote.message(room, [last], auth)
    remote.key_id, remote.key = "ed25519:a", current
    document = {"server_name": remote.name, "valid_until_ts": remote.valid_until + 1, "verify_keys": {remote.key_id: {"key": public(current)}},
                "old_verify_keys": {"ed25519:old": {"key": public(retired), "expired_ts": now_ms() - 86_400_000}}}
    signed = document | {"signatures": {remote.name: {remote.key_id: signature(current, document)}}}
    remote.answer = lambda path, _: path.startswith("/_matrix/key/v2/server") and signed
    require(remote.push(server, [event]), "the transaction is refused")
    require(within(60, lambda: not server.status()["parked"]), "the key is not fetched")
    if vanishes:
        remote.answer, remote.shown = lambda *_: None, None
    return event_id(event)


@must_hold
def new_replica_brings_in_no_refused_event(vanishes=False):
    """An event under a retired key is parked, and refused once the key has come. Then the operator adds a replica. The event must stay
    out of the room. In the control the server is only restarted."""
    server, replica = Operated("A").start(), Operated("B")
    event = push_under_retired_key(server, room := server.create(), vanishes)
    with set_up():
        require(server.event(room, event).status != 200, "the event is taken at once")
        server.stop()
    if not CONTROL:
        server.name_as("replica", [replica])
        replica.name_as("replica", [server])
    start_all([server, replica])
    throughout(10, lambda: require(server.event(room, event).status != 200, "the refused event is in the room"))


@must_hold
def new_replica_learns_of_a_retirement_from_the_room():
    """The same, but the key's server has vanished, so that the replica gets the key only with the room."""
    new_replica_brings_in_no_refused_event(vanishes=True)


@must_hold
def replica_brings_in_no_event_under_a_retired_key():
    """The same push, to a server that has a replica. In the control it has none."""
    start_all(servers := replicas("A" if CONTROL else "AB"))
    event = push_under_retired_key(servers[0], room := servers[0].create())
    throughout(10, lambda: require(servers[0].event(room, event).status != 200, "the event under the retired key is in the room"))


@must_hold
def refused_event_raises_no_alert():
    """A parked event is refused once its key has come. Nothing waits, so the alert `EventsWait` must end. In the control nothing is pushed."""
    server = Operated("A").start()
    room = server.create()
    if not CONTROL:
        push_under_retired_key(server, room)
    eventually(10, lambda: require(not server.metric("roomstate_parked_events"), "the status lists nothing, but `roomstate_parked_events` is not 0"))


@must_hold
def deletion_from_before_the_upgrade_outlasts_a_snapshot():
    """A room is deleted on both replicas, and they are upgraded. One machine is then put back to a snapshot from before the deletion.
    The room must stay gone. In the control the deletion comes after the upgrade."""
    servers = server, _ = Upgraded("A"), Upgraded("B")
    for it in servers:
        it.name_as("replica", servers)
    start_all(servers)
    folders = {server.data: FOLDER / "old-data", server.key.parent: FOLDER / "old-etc"}

    def upgrade(it):
        it.stop()
        it.is_upgraded = True
        it.start()

    with set_up():
        require_alike(servers, room := server.create(), event := server.say(room))
        server.stop()
        for folder, copy in folders.items():
            shutil.copytree(folder, copy)
        server.start()
        for step in [lambda it: it.do("delete-room", room), upgrade][::-1 if CONTROL else 1]:
            for it in servers:
                step(it)
        server.stop()
        for folder, copy in folders.items():
            shutil.rmtree(folder)
            copy.rename(folder)
        server.start()
    eventually(5, lambda: require(server.event(room, event).status != 200, "the deleted room is back"))


class TwoLostDisks:
    """While C is down, bob registers on A, and a room is made. B has the only copies. Then the disks of A and B are lost."""

    @set_up()
    def __init__(self):
        self.servers = a, b, c = replicas("ABC", clients=True)
        start_all(self.servers)
        require_alike(self.servers, room := a.create(), a.say(room))
        c.stop()
        c.start()  # so that it has surely heard both disks
        c.stop()
        Person(a, "bob")
        self.lost = "bob", (room := a.create()), a.say(room)
        a.wipe()
        b.wipe()


@must_hold
def emptied_replica_counts_as_lost_after_accept_loss():
    """Two of three disks are lost, and the third is behind. B's loss is accepted before A is back. A must not take its accounts and
    its list of rooms for whole. In the control B's loss is not accepted."""
    a, b, c = (story := TwoLostDisks()).servers
    with set_up():
        b.launch_until_alive()
        c.launch_until_alive()
        require(within(30, lambda: b.status()["awaited_peers"] == [a.name]), "B does not hear C")
        if not CONTROL:
            b.do("accept-loss")
    a.launch()
    require_nothing_denied(a, *story.lost)


@must_hold
def removed_replica_counts_as_lost():
    """The same, but B is taken off the list. In the control it starts on an empty disk."""
    a, b, c = (story := TwoLostDisks()).servers
    if CONTROL:
        b.launch()
    for server in c, a:
        if not CONTROL:
            server.drop_flags(f"--replica={b.name}")
        server.launch()
    require_nothing_denied(a, *story.lost)


@set_up()
def export_and_go_on(server):
    """Returns an export, and what it lacks."""
    server.say(server.create())
    export, done = server.export_all()
    require(done.returncode == 0, "the export fails")
    Person(server, "ada")
    return export, ("ada", (room := server.create()), server.say(room))


@must_hold
def imports_on_both_replicas_hide_no_loss():
    """Both disks of a pair are lost, and an old export is imported into both. In the control the second stays empty."""
    start_all(servers := replicas("AB", clients=True))
    export, lost = export_and_go_on(servers[0])
    with set_up():
        for server in servers:
            server.wipe()
        for server in servers[:1 if CONTROL else 2]:
            require(server.import_one(export).returncode == 0, "the import fails")
    for server in servers:
        server.launch()
    require_nothing_denied(servers[0], *lost)


@must_hold
def import_and_a_new_replica_hide_no_loss():
    """A lone server's disk is lost. The operator imports an old export, and adds a new replica. In the control nothing is imported."""
    server, replica = Operated("A", clients=True).start(), Operated("B")
    export, lost = export_and_go_on(server)
    with set_up():
        server.wipe()
        require(CONTROL or server.import_one(export).returncode == 0, "the import fails")
    for it in server, replica:
        it.name_as("replica", [server, replica])
        it.launch()
    require_nothing_denied(server, *lost)


@must_hold
def empty_folder_beside_a_running_twin_is_a_loss():
    """Of two servers under one name, one gets an empty folder at a new path while the other runs. Its notes and its old folder are
    still there. It must not deny its rooms. In the control the other is stopped."""
    twin, server = Operated("A"), Operated("B")
    server.name, server.user = twin.name, twin.user
    server.set_flag("--name", twin.name)
    server.set_flag("--signing-key", twin.key)
    with set_up():
        twin.start()
        event = server.start().say(room := server.create())
        server.stop()
        if CONTROL:
            twin.stop()
    server.use_folder(FOLDER / "new-disk")
    server.launch()
    server.gets_ready(15)
    require(server.event(room, event).status != 404, f"an acknowledged event gets 404, and a backup {server.call(f'{API}/backup').status}")


@must_hold
def deletions_in_turn_destroy_no_event():
    """While C is down, A's user speaks and leaves. A deletes the room, since B has those events. Then B deletes it, unforced.
    C must get them. In the control B keeps the room."""
    c = Operated("C").start()
    start_all(servers := [Operated(label, [c]) for label in "AB"])
    a, b = servers
    with set_up():
        room = c.create()
        for server in servers:
            server.settle_in(room, [c])
        require_alike([a, b, c], room, c.say(room))
        require(within(40, lambda: all(c.name in str(it.state(room).json.get("heard")) for it in servers)), "C is not heard")
        c.stop()
        events = [a.say(room), a.set_membership(room, a.user, "leave")]
        require_alike(servers, room, events[-1], patience=40)
    codes = [server.command("delete-room", room).returncode for server in servers[:1 if CONTROL else 2]]
    c.start()
    eventually(30, lambda: require(all(c.event(room, it).status == 200 for it in events), f"the deletions exit with {codes}, and the events are on no disk"))


@must_hold
def replica_restarts_beside_an_assumption_and_a_parked_event():
    """A has an assumption by hand, and a server in the room has pushed one event under a key that it never publishes. B must get ready
    after a plain restart. In the control nothing is pushed."""
    start_all(servers := replicas("AB"))
    server, replica = servers
    gaps = Gaps(server)
    with set_up():
        gaps.assume(gaps.post_after_gap())
        if not CONTROL:
            key_id = gaps.remote.key_id
            gaps.remote.key_id = "ed25519:unknown"
            event = gaps.remote.message(gaps.room, [gaps.auth[1]], gaps.auth)
            gaps.remote.key_id = key_id
            require(gaps.remote.push(server, [event]) and within(20, lambda: replica.status()["parked"]), "the event is not parked")
        replica.stop()
    replica.launch()
    replica.require_ready(60)


run([damaged_line_does_not_wait_for_ever, damaged_lines_do_not_fill_the_parking_space,
     new_replica_brings_in_no_refused_event, new_replica_learns_of_a_retirement_from_the_room, replica_brings_in_no_event_under_a_retired_key,
     refused_event_raises_no_alert, deletion_from_before_the_upgrade_outlasts_a_snapshot, emptied_replica_counts_as_lost_after_accept_loss,
     removed_replica_counts_as_lost, imports_on_both_replicas_hide_no_loss, import_and_a_new_replica_hide_no_loss,
     empty_folder_beside_a_running_twin_is_a_loss, deletions_in_turn_destroy_no_event,
     replica_restarts_beside_an_assumption_and_a_parked_event])
