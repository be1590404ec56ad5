"""What a server says before its operator has accepted a loss, and when a replica returns after that."""
import shutil

from lib.clients import Person
from lib.federation import in_room, patiently, require_alike, start_all
from lib.operating import Operated, replicas
from lib.scenarios import (
    CONTROL,
    FOLDER,
    must_hold,
    require,
    run,
    set_up,
    throughout,
    within,
)


@set_up()
def tell_of_a_new_run(server, replica):
    """Afterwards the replica remembers a disk that no earlier copy of the server's is."""
    server.stop(), server.start()
    replica.stop(), replica.start()


def returning_replica_raises_no_accepted_loss():
    """A is restored while both its replicas are down, and the loss is accepted. B returns. A must take B's events, and go on serving
    without C. In the control A only restarts."""
    group = a, b, c = replicas("ABC")
    with set_up():
        start_all(group)
        require_alike(group, room := a.create(), a.say(room))
        backup = a.backup()
        tell_of_a_new_run(a, b)
        require_alike(group, room, said := a.say(room, patience=30))
        b.kill(), c.kill()
        a.restart() if CONTROL else a.restore(backup)
        a.do("accept-loss")
        a.require_ready()
        b.launch_until_alive()
        require(within(60, lambda: a.status()["losses"] or a.event(room, said).status == 200), "A does not hear B")

    def check():
        require(not (losses := a.status()["losses"]), f"the loss is back: {losses}")
        require((reply := a.state(room)).status == 200, f"the present gets {reply}")
    throughout(8, check)


@must_hold
def replica_notices_an_old_disk_after_an_accepted_loss():
    """A is restored while its replica is down, and the loss is accepted. Its whole disk is later put back to just after that. The
    replica must notice. In the control A only restarts."""
    group = a, b = replicas("AB")
    with set_up():
        (disk := FOLDER / "disk").mkdir()
        a.use_folder(disk / "data"), a.flags.append(f"--set=age_notes={disk / 'notes'}")
        start_all(group)
        backup = a.backup()
        b.kill()
        a.restore(backup)
        a.do("accept-loss")
        a.stop()
        shutil.copytree(disk, FOLDER / "snapshot", symlinks=True)
        start_all(group)
        tell_of_a_new_run(a, b)
        a.do("accept-loss")
        a.stop()
        if not CONTROL:
            shutil.rmtree(disk), (FOLDER / "snapshot").rename(disk)
        a.start()
    require(bool(losses := a.status()["losses"]) != CONTROL, f"the losses are {losses}")


@set_up()
def lose_a_room_that_no_replica_knows():
    """Returns the server, a client, its lost room, and its last sync token."""
    group = server, replica = replicas("AB", clients=True)
    server.flags.append(f"--set=age_notes={FOLDER / 'notes'}")
    start_all(group)
    ada, paired = Person(server, "ada"), list(server.flags)
    server.stop(), replica.stop()
    server.drop_flags("--replica")
    server.start()
    room = ada.create()
    since = ada.ok("GET", "sync")["next_batch"]
    server.wipe()
    CONTROL or shutil.rmtree(FOLDER / "notes")
    server.flags = paired
    start_all(group)
    return server, ada, room, since


@must_hold
def sync_takes_back_no_room_before_its_loss_is_accepted():
    """As below, for a client that goes on syncing. It must hear that the room is unavailable, and get a leave once the loss is accepted."""
    server, ada, room, since = lose_a_room_that_no_replica_knows()
    for turn in range(0 if CONTROL else 3):
        answer = ada.ok("GET", "sync", since=since)
        since, rooms = answer["next_batch"], answer["rooms"]
        require(room not in rooms["leave"], "the client is told that it has left the room")
        require(("unavailable" in str(rooms["join"].get(room))) == (turn == 0), f"answer {turn} has {rooms}")
    server.do("accept-loss")
    if (reply := patiently(20, lambda: ada.ask("GET", "sync", since=since))).status != 401 or not CONTROL:
        require(reply.status == 200 and room in reply.json["rooms"]["leave"], f"once the loss is accepted, /sync gives {reply}")
        require(not ada.ok("GET", "sync", since=reply.json["next_batch"])["rooms"]["leave"], "the leave comes twice")


@must_hold
def first_sync_leaves_out_no_room_that_may_be_lost():
    """As below, for a client without a token. A list of its rooms must have that one, or be refused."""
    server, ada, room, _ = lose_a_room_that_no_replica_knows()
    for path in "sync", "joined_rooms":
        require((reply := ada.ask("GET", path)).status == 503 or room.encode() in reply.body, f"/{path} gives {reply}")
    server.do("accept-loss")
    require((reply := patiently(20, lambda: ada.ask("GET", "sync"))).status in (200, 401), f"once the loss is accepted, /sync gives {reply}")


@must_hold
def client_is_told_that_a_room_may_be_lost():
    """A server drops its replica, and a client makes a room. The machine is replaced, and the replica named again. Until the loss is
    accepted, that client must not be told that it is not in the room. In the control the notes are kept."""
    server, ada, room, _ = lose_a_room_that_no_replica_knows()
    replies = [ada.ask_in(room, "GET", "state"), ada.ask_in(room, "GET", "messages", dir="b"), ada.try_to_say(room)]
    require(all(it.status == 503 for it in replies), f"its state, its messages and a send get {', '.join(map(str, replies))}")
    server.do("accept-loss")
    reply = patiently(20, lambda: ada.ask_in(room, "GET", "state"))
    require(reply.status in (401, 403), f"once the loss is accepted, its state gets {reply}")


@must_hold
def deletion_ends_a_join_that_comes_back():
    """A joins a room, is restored from before that while its replica is down, is posted that room, and deletes it. When the replica
    returns, the join must stay gone. In the control the backup has the join."""
    group = a, b = replicas("AB")
    owner = Operated("O")
    with set_up():
        start_all([*group, owner])
        export, backup = owner.export(room := owner.create()), a.backup()
        a.settle_in(room, [owner])
        backup = a.backup() if CONTROL else backup
        lost = a.create()
        require_alike(group, lost, a.say(lost))
        # Its rows are complete once it has restarted.
        b.stop(), b.start(), b.kill()
        a.restore(backup)
        a.do("accept-loss")
        a.require_ready()
        CONTROL or a.post(export.splitlines())
        a.ask("DELETE", in_room(room, "").rstrip("/") + "?force=true")
        require(a.state(room).status == 404, "the room is not deleted")
        b.start()
        require(within(60, lambda: a.state(lost).status == 200), "A does not hear B")
        a.stop(), a.start()
    require((reply := a.call(in_room(room, "join"))).status == 404, f"the join of the deleted room gets {reply}")


run([returning_replica_raises_no_accepted_loss, replica_notices_an_old_disk_after_an_accepted_loss,
     sync_takes_back_no_room_before_its_loss_is_accepted, first_sync_leaves_out_no_room_that_may_be_lost,
     client_is_told_that_a_room_may_be_lost, deletion_ends_a_join_that_comes_back], seconds=200)
