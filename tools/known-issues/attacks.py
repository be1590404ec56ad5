"""What one hostile server can do to honest ones with default settings."""
from lib.federation import API, Server, require_alike, start_all
from lib.hostile import Hostile, new_key
from lib.operating import Operated
from lib.scenarios import CONTROL, run, set_up, stated_limit


@stated_limit
def room_without_notaries_is_not_split():
    """In a room that names no notaries, a stranger shows A one key and B another, and joins through A. In the
    control it has one key."""
    servers = a, b = Server("A"), Server("B")
    start_all(servers)
    evil = Hostile()
    with set_up():
        room = a.ok("a new room", f"{API}/rooms", {"creator": a.user, "notaries": []}).json["room_id"]
        b.settle_in(room, [a])
    evil.introduce(a, room)
    evil.shown = evil.key if CONTROL else new_key()
    evil.try_join(a, room)
    require_alike(servers, room, a.say(room), patience=40)


def vanished_newcomer_stops_no_resident():
    """In a room that names no notaries, a newcomer joins through A while B is down, and is gone before B is back. B must
    still resolve what A's user says next. In the control the newcomer stays."""
    a, b = Server("A"), Server("B")
    newcomer = Server("N", notaries=[a])  # which gives it the key of B
    start_all([a, b, newcomer])
    with set_up():
        room = a.ok("a new room", f"{API}/rooms", {"creator": a.user, "notaries": []}).json["room_id"]
        b.settle_in(room, [a])
        b.kill()
        newcomer.settle_in(room, [a])
        said = a.say(room)
    if not CONTROL:
        newcomer.wipe()
    b.start()
    require_alike([a, b], room, said, patience=40)


@stated_limit
def vanished_resident_holds_up_no_restore():
    """A newcomer becomes a resident, and vanishes. A is restored from a backup, and must catch up from B without its operator.
    In the control the newcomer stays."""
    servers = a, b, newcomer = [Operated(label) for label in "ABN"]
    start_all(servers)
    with set_up():
        room = a.create()
        for server in b, newcomer:
            server.settle_in(room, [a])
        require_alike(servers, room, newcomer.say(room))
        backup = a.backup()
        require_alike(servers, room, a.say(room))
        CONTROL or newcomer.wipe()
    a.restore(backup)
    a.require_ready(40)


run([room_without_notaries_is_not_split, vanished_newcomer_stops_no_resident, vanished_resident_holds_up_no_restore], seconds=235)
