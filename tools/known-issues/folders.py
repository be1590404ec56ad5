"""Copied, replaced and deleted data, and the keys that go with it."""
import shutil
import signal
import time
from concurrent.futures import ThreadPoolExecutor

from lib.federation import (
    API,
    GANG,
    escape,
    in_room,
    patiently,
    require_alike,
    start_all,
)
from lib.hostile import Hostile
from lib.members import Links
from lib.operating import Operated, replicas
from lib.replicas import until_out
from lib.scenarios import (
    CONTROL,
    FOLDER,
    Background,
    must_hold,
    require,
    run,
    set_up,
    throughout,
    within,
)

SILENCE_S = 5


def on_defaults(server):
    """The signing key lies in the data folder, and the notes beside it."""
    del server.flags[(at := server.flags.index("--signing-key")):at + 2]
    return server


def notes_of(server):
    return server.data.with_name(f"{server.data.name}.notes")


@must_hold
def deletion_counts_a_send_that_races_it():
    """The other resident of 24 rooms has died. Each room is deleted while a user sends, some milliseconds later each time. A send
    and its room's deletion must never both succeed. In the control the user sends first."""
    server, resident = servers = [Operated(label) for label in "AB"]
    start_all(servers)
    with set_up():
        for room in (rooms := [resident.create() for _ in range(24)]):
            server.settle_in(room, [resident])
            require_alike(servers, room, resident.say(room))
        resident.kill()
    for number, room in enumerate(rooms):
        sent = server.try_to_say(room) if CONTROL else None
        deletion = Background(server.ask, "DELETE", f"{API}/rooms/{escape(room)}", None, 80)
        time.sleep(0.0005 * 1.2 ** number)
        rooms[number] = sent or server.try_to_say(room), deletion
    statuses = [(sent.status, deletion.result().status) for sent, deletion in rooms]
    require(all(it.count(200) == 1 for it in statuses), f"the sends and the deletions get {statuses}")


def import_in_place(is_export_old):
    """A room's export is imported where its folder was, and its other resident is down. Returns the answer at its last event."""
    server, resident = servers = [Operated(label) for label in "AB"]
    start_all(servers)
    with set_up():
        resident.settle_in(room := server.create(), [server])
        require_alike(servers, room, last := resident.say(room))
        resident.kill()
        export, done = server.export_all()
        last = server.say(room) if is_export_old else last
        server.stop()
        shutil.rmtree(server.data)
        require(done.returncode == server.import_one(export).returncode == 0, "the move fails")
        if CONTROL and not is_export_old:
            resident.launch_until_alive()
        server.launch_until_alive()
    server.gets_ready(25)
    return server.state(room), server.state(room, last)


@must_hold
def whole_import_in_the_old_place_needs_no_operator():
    """All of a room is imported where its folder was, while its other resident is down. The room must serve.
    In the control that resident is up."""
    present, last = import_in_place(is_export_old=False)
    require(present.status == last.status == 200, f"the present gets {present}, and the last event {last}")


@must_hold
def old_import_in_the_old_place_waits():
    """The same, but the export lacks the last message. The room must not serve. It has no control."""
    present, last = import_in_place(is_export_old=True)
    require(present.status == last.status == 503, f"the present gets {present}, and the last event {last}")


def return_to_the_original(bring):
    """On default settings, the server goes on with what `bring` puts on a new disk, and bans a user. That disk is then unmounted, and
    the server starts on the original. In the control it stays on the new disk."""
    server = on_defaults(Operated("A")).start()
    with set_up():
        server.set_membership(room := server.create(), troll := f"@troll:{server.name}", "join")
        backup, original = server.backup(), server.data
        server.stop()
        (disk := FOLDER / "new-disk").mkdir()
        server.use_folder(disk / "data")
        bring(server, original, backup)
        server.require_ready()
        ban = server.set_membership(room, troll, "ban")
        server.stop()
    if not CONTROL:
        disk.rename(FOLDER / "unmounted")
        server.use_folder(original)
    server.launch_until_alive()
    server.gets_ready(5)
    reply = server.event(room, ban)
    require(reply.status in (200, 503), f"an acknowledged ban gets {reply}")


@must_hold
def original_of_a_copy_is_old_on_default_settings():
    """The folder is copied. See `return_to_the_original`."""
    def copy(server, original, _):
        shutil.copytree(original, server.data)
        server.launch()
    return_to_the_original(copy)


@must_hold
def original_of_a_restored_backup_is_old():
    """A backup is restored, and its loss accepted. See `return_to_the_original`."""
    def restore(server, _, backup):
        server.unpack(backup)
        server.launch_until_alive()
        server.do("accept-loss")
    return_to_the_original(restore)


@must_hold
def old_folder_brings_no_retired_key_back():
    """On default settings the signing key is replaced, and a folder from before that is put back. The server must go on with the
    new key. In the control the folder is from after the change."""
    server = on_defaults(Operated("A")).start()
    key = lambda: (server.data / "signing.key").read_text().splitlines()[0]
    with set_up():
        server.create()
        for is_before_the_change in True, False:
            server.stop()
            if is_before_the_change != CONTROL:
                shutil.copytree(server.data, FOLDER / "snapshot")
            if is_before_the_change:
                (server.data / "signing.key").unlink()
                server.start()
        newest = key()
        shutil.rmtree(server.data)
        (FOLDER / "snapshot").rename(server.data)
        server.launch_until_alive()
    require(key() == newest, "the server runs with its retired key, and the newer one is gone")


@must_hold
def room_can_be_joined_after_all_replicas_have_new_keys():
    """On default settings each of three replicas loses its folder and its notes in turn. A new server must then be able to join
    their rooms, also one of version 10. In the control they keep their notes."""
    group, newcomer = [on_defaults(it) for it in replicas("ABC")], Operated("N")
    start_all([*group, newcomer])
    with set_up():
        wishes = [{"creator": group[0].user, "join_rule": "public", "room_version": it} for it in ("10", "12")]
        for room in (rooms := [group[0].ok("a new room", f"{API}/rooms", it).json["room_id"] for it in wishes]):
            require_alike(group, room)
    for server in group:
        server.wipe()
        if not CONTROL:
            shutil.rmtree(notes_of(server))
        server.launch()
        server.require_ready(60)
    for room in rooms:
        newcomer.settle_in(room, [group[1]], 60)
        require_alike([*group, newcomer], room, newcomer.say(room, patience=30))


@must_hold
def survivor_does_not_catch_up_with_an_old_folder():
    """A is cut off, while B and C acknowledge a message. C dies, and B comes back with its folder from before that message. A must
    not deny the message, or give a backup without it. In the control B's folder is intact."""
    links, group = Links(), replicas("ABC", flags=[f"--set=limits.replica_silence_ms={SILENCE_S}000"])
    links.attach(*group)
    a, b, c = group
    with set_up():
        start_all(group)
        require_alike(group, room := b.create())
        links.cut_off(a)
        b.process.send_signal(signal.SIGSTOP)
        time.sleep(0.5)
        shutil.copytree(b.data, FOLDER / "snapshot")
        b.process.send_signal(signal.SIGCONT)
        said = b.say(room, "acknowledged words", patience=30)
        b.kill()
        c.kill()
        if not CONTROL:
            shutil.rmtree(b.data)
            (FOLDER / "snapshot").rename(b.data)
        require(within(30, lambda: a.call("/ready").status == 503), "A does not notice the cut")
        links.heal()
        b.launch_until_alive()

    def check():
        require((reply := a.event(room, said)).status in (200, 503), f"an acknowledged message gets {reply}")
        for path in f"{API}/backup", in_room(room, "export"):
            reply = a.call(path)
            require(reply.status != 200 or b"acknowledged words" in reply.body, f"{path} lacks an acknowledged message")
    throughout(10, check)


@must_hold
def replica_that_had_called_another_out_catches_up_too():
    """C dies, and A and B take it out. A is cut off, and C returns, so writes wait, and the operator runs `accept-loss` on
    B and C as the guide says. Those ban a user. A must not give the state from before that as the present, nor deny the ban.
    In the control C never dies."""
    links, group = Links(), replicas("ABC", flags=["--set=limits.replica_silence_ms=3000"])
    a, b, c = group
    with set_up():
        links.attach(*group)
        start_all(group)
        b.set_membership(room := b.create(), user := f"@guest:{b.name}", "join")
        require_alike(group, room)
        if not CONTROL:
            c.kill()
            until_out(c, [a, b])
        links.cut_off(a)
        time.sleep(1)
        if not CONTROL:
            c.launch_until_alive()
        time.sleep(5)
        for server in b, c:
            server.do("accept-loss")
        ban = b.set_membership(room, user, "ban")
        until_out(a, [b, c])
        time.sleep(6)
    present, at_ban = a.state(room), a.state(room, ban)
    export = a.call(in_room(room, "export"))
    require({present.status, at_ban.status, export.status} == {503},
            f"both others call it out, and it answers {present.status} for the present, {at_ban.status} for the ban, and {export.status} for an export")


@must_hold
def half_of_four_replicas_gives_no_export():
    """Four replicas are split into two pairs, for five times `replica_silence_ms`, and one pair bans a user. The other refuses
    a backup, and must refuse an export too. In the control one replica is cut off alone."""
    links, group = Links(), replicas("ABCD", flags=["--set=limits.replica_silence_ms=3000"])
    a, b, c, _ = group
    with set_up():
        links.attach(*group)
        start_all(group)
        c.set_membership(room := c.create(), user := f"@guest:{c.name}", "join")
        require_alike(group, room)
        links.cut_off(a, *[b] * (not CONTROL))
        time.sleep(1)
        ban = c.set_membership(room, user, "ban")
        time.sleep(15)
    export = a.call(in_room(room, "export"))
    require(export.status == 503, f"an export without the ban gets {export.status}, the ban {a.state(room, ban).status}, "
                                  f"and a backup {a.call(f'{API}/backup').status}")


def loss_beside_over_256_residents_needs_no_operator():
    """260 servers have synced a room, and all are up. The restored one must catch up by itself. In the control there are 250."""
    server, resident = servers = [Operated(it, flags=["--set=limits.sender_cpu_percent=100000"]) for it in "AB"]
    start_all(servers)

    def join_and_sync(number):
        (other := Hostile(GANG[number % len(GANG)])).stock_reply = 404, {}, b'{"errcode":"M_NOT_FOUND"}'
        require(patiently(60, lambda: other.try_join(server, room)[1]).status == 200, "a join is refused")
        require(patiently(60, lambda: other.request(server, "GET", in_room(room, "heads"))).status == 200, "a sync is refused")
    with set_up(), ThreadPoolExecutor(8) as pool:
        resident.settle_in(room := server.create(), [server])
        list(pool.map(join_and_sync, range(249 if CONTROL else 259)))
        backup = server.backup()
        require_alike(servers, room, server.say(room), 60)
    server.restore(backup)
    server.require_ready(40)


run([half_of_four_replicas_gives_no_export,
     replica_that_had_called_another_out_catches_up_too, loss_beside_over_256_residents_needs_no_operator,
     deletion_counts_a_send_that_races_it, whole_import_in_the_old_place_needs_no_operator, old_import_in_the_old_place_waits,
     original_of_a_copy_is_old_on_default_settings, original_of_a_restored_backup_is_old, old_folder_brings_no_retired_key_back,
     room_can_be_joined_after_all_replicas_have_new_keys, survivor_does_not_catch_up_with_an_old_folder], seconds=300)
