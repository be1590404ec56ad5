"""Whole disks that are put back, copied or replaced."""
import base64
import shutil
import signal
import time

from lib.federation import API, RoomFiles, escape, in_room, require_alike, start_all
from lib.hostile import (
    MATRIX,
    Hostile,
    SigningKey,
    canonical,
    signature,
    unsigned_request,
)
from lib.members import Front, Links
from lib.operating import Operated, Upgraded, replicas
from lib.replicas import until_out
from lib.scenarios import (
    CONTROL,
    FOLDER,
    execute,
    must_hold,
    program,
    require,
    run,
    set_up,
    throughout,
    within,
)

SILENCE = ["--set=limits.replica_silence_ms=4000"]


def on_defaults(server):
    """The signing key lies in the data folder, and the notes beside it, on a disk of the server's own."""
    del server.flags[(at := server.flags.index("--signing-key")):at + 2]
    move_to(server, f"{server}-disk")
    return server


def move_to(server, disk):
    (FOLDER / disk).mkdir()
    server.use_folder(FOLDER / disk / "data")


@must_hold
def survivor_does_not_catch_up_with_an_old_disk():
    """A is cut off, while B and C acknowledge a ban. C dies, and B comes back with a snapshot of its whole disk from before the ban.
    A must not deny the ban, or give a present, a backup or an export without it. In the control B's disk is intact."""
    links, group = Links(), [on_defaults(it) for it in replicas("ABC", flags=SILENCE)]
    links.attach(*group)
    a, b, c = group
    with set_up():
        start_all(group)
        b.set_membership(room := b.create(), troll := f"@troll:{b.name}", "join")
        require_alike(group, room)
        links.cut_off(a)
        time.sleep(1)
        b.process.send_signal(signal.SIGSTOP)
        time.sleep(0.5)
        shutil.copytree(b.data.parent, FOLDER / "snapshot", symlinks=True)
        b.process.send_signal(signal.SIGCONT)
        b.say(room, "acknowledged words", patience=30)
        ban = b.set_membership(room, troll, "ban")
        b.kill(), c.kill()
        if not CONTROL:
            shutil.rmtree(b.data.parent)
            (FOLDER / "snapshot").rename(b.data.parent)
        require(within(30, lambda: a.call("/ready").status == 503), "A does not notice the cut")
        links.heal()
        b.launch_until_alive()

    def check():
        reply, copies = a.event(room, ban), [a.call(it) for it in (f"{API}/backup", in_room(room, "export"))]
        is_right = reply.status in (200, 503) and all(it.status != 200 or b"acknowledged words" in it.body for it in copies)
        require(is_right, f"an acknowledged ban gets {reply.status}, the present {a.state(room).status}, "
                          f"and a backup and an export {[it.status for it in copies]}")
    throughout(12, check)


@must_hold
def replica_s_former_machine_passes_for_no_intact_disk():
    """While A is cut off and out, the replica B is moved to a new machine, where it and C acknowledge a ban. Both fail, and B is started
    on its former machine. A must not deny the ban. In the control B is started on the new one."""
    links, group = Links(), [on_defaults(it) for it in replicas("ABC", flags=SILENCE)]
    a, b, c = group

    def start_b_on(data, state):
        b.use_folder(data)
        (FOLDER / state).mkdir(exist_ok=True)
        b.launch_until_alive("env", f"XDG_STATE_HOME={FOLDER / state}", f"RUNTIME_DIRECTORY={FOLDER / state}")
    with set_up():
        links.attach(*group)
        former, new = b.data, FOLDER / "new-data"
        start_b_on(former, "former-state"), start_all([a, c]), b.require_ready()
        c.set_membership(room := c.create(), guest := f"@guest:{c.name}", "join")
        require_alike(group, room)
        links.cut_off(a)
        until_out(a, [b, c])
        require(within(30, lambda: a.call("/ready").status == 503), "A does not notice the cut")
        time.sleep(4)  # for B's disk to be idle, so that C can tell as little as possible
        b.stop()
        shutil.copytree(former, new, symlinks=True)
        # Another machine does not see these notes.
        hidden = former.parent.rename(FOLDER / "elsewhere")
        start_b_on(new, "new-state")
        ban = c.send(room, "m.room.member", {"membership": "ban"}, 60, state_key=guest)
        c.kill(), b.kill()
        hidden.rename(former.parent)
        links.heal()
        start_b_on(*((new, "new-state") if CONTROL else (former, "former-state")))
    within(30, lambda: a.state(room).status == 200)
    require((reply := a.event(room, ban)).status in (200, 503), f"an acknowledged ban gets {reply}")


@must_hold
def second_import_of_a_room_outdates_no_other_server():
    """One room is imported into two folders in different places, which are served in turn under one name, each with a key of its own.
    The first must still serve. In the control the second has another name."""
    first, second = on_defaults(Operated("A")), on_defaults(Operated("B"))
    with set_up():
        files = RoomFiles.generated("0.001")
        CONTROL or second.set_flag("--name", first.name)
        for server in first, second:
            done = execute(program("roomstate"), "import", files.events, "--keys", files.keys, "--data", server.data)
            require(done.returncode == 0, "the import fails")
            server.start().stop()
    first.launch()
    first.require_ready(20)


@must_hold
def original_is_old_once_a_restored_backup_has_acknowledged():
    """A backup is restored on a new disk. One room catches up and takes a ban, while another waits for a resident that is down. The
    server then starts on the original, and must not deny the ban. In the control the loss is accepted before the ban."""
    server, near, far = servers = [Operated(it) for it in "ABC"]
    start_all(servers)
    with set_up():
        near.settle_in(room := server.create(), [server])
        far.settle_in(other := server.create(), [server])
        server.set_membership(room, troll := f"@troll:{server.name}", "join")
        require_alike([server, near], room, near.say(room))
        require_alike([server, far], other, far.say(other))
        backup, original = server.backup(), server.data
        server.stop(), far.kill()
        move_to(server, "new-disk")
        server.unpack(backup)
        server.launch_until_alive()
        CONTROL and server.do("accept-loss")
        server.say(room, patience=40)
        near.kill()
        ban = server.set_membership(room, troll, "ban")
        server.stop()
        server.use_folder(original)
        server.launch_until_alive()
    server.gets_ready(15)
    reply = server.event(room, ban)
    require(reply.status in (200, 503), f"an acknowledged ban gets {reply}, and the losses are {server.status()['losses']}")


@must_hold
def old_import_waits_where_a_copy_has_gone_on():
    """A room is exported, and the folder is copied to a new disk, where a ban is acknowledged. That disk dies, and the export is imported
    in the first place, while the other resident is down. The room must wait. In the control the folder is never copied."""
    server, resident = servers = [on_defaults(Operated(it)) for it in "AB"]
    start_all(servers)
    with set_up():
        resident.settle_in(room := server.create(), [server])
        server.set_membership(room, troll := f"@troll:{server.name}", "join")
        require_alike(servers, room, resident.say(room))
        require_alike(servers, room)
        (export, done), original = server.export_all(), server.data
        if not CONTROL:
            server.stop()
            move_to(server, "new-disk")
            shutil.copytree(original, server.data)
            server.start()
        require_alike(servers, room, ban := server.set_membership(room, troll, "ban"))
        server.kill(), resident.kill()
        shutil.rmtree(FOLDER / "new-disk", ignore_errors=True), shutil.rmtree(original)
        server.use_folder(original)
        require(done.returncode == server.import_one(export).returncode == 0, "the import fails")
        server.launch_until_alive()
    server.gets_ready(20)
    present, reply = server.state(room), server.event(room, ban)
    require(present.status == reply.status == 503, f"the present without the ban gets {present.status}, and the ban {reply}")


@set_up()
def back_to_a_snapshot_from_before_the_upgrade(before, after):
    """Two replicas are upgraded between `before` and `after`. A's whole disk is then put back to just before the upgrade, and this version
    starts on it. B's lists of rooms take a second. In the control the snapshot is from just after the upgrade."""
    links, group = Links(), [on_defaults(Upgraded(it)) for it in "AB"]
    a, b = group
    a.name_as("replica", group), b.name_as("replica", group), links.attach(a)
    front = Front(links, a, b)
    start_all(group)
    require_alike(group, room := a.create(), a.say(room))
    before(a, room)
    for is_upgraded in False, True:
        a.stop()
        if is_upgraded == CONTROL:
            shutil.copytree(a.data.parent, FOLDER / "snapshot", symlinks=True)
        a.is_upgraded = True
        a.start()
    b.is_upgraded = True
    b.stop(), b.start()
    event = after(a, room)
    a.stop()
    shutil.rmtree(a.data.parent)
    (FOLDER / "snapshot").rename(a.data.parent)
    front.meddle = lambda endpoint, *_: time.sleep(endpoint == "rooms")
    a.start()
    time.sleep(5)
    return a.event(room, event)


@must_hold
def deletion_outlasts_a_snapshot_from_before_the_upgrade():
    """A deletes a room after the upgrade. It must stay gone. See `back_to_a_snapshot_from_before_the_upgrade`."""
    reply = back_to_a_snapshot_from_before_the_upgrade(lambda *_: None, lambda a, room: (a.say(room), a.do("delete-room", room))[0])
    require(reply.status != 200, "the deleted room is back")


@must_hold
def room_outlasts_a_snapshot_from_before_the_upgrade():
    """A has deleted a room, and takes it up again after the upgrade. It must stay. See `back_to_a_snapshot_from_before_the_upgrade`."""
    def take_up(a, room):
        a.ok("undeleting", in_room(room, "undelete"), {})
        require(within(40, lambda: a.state(room).status == 200), "the room does not come back")
        return a.say(room)
    reply = back_to_a_snapshot_from_before_the_upgrade(lambda a, room: a.do("delete-room", room), take_up)
    require(reply.status == 200, f"A is ready, and an event that it has acknowledged gets {reply}")


@must_hold
def original_of_a_copy_is_old_if_the_copy_is_upgraded():
    """A folder of 16bdcdfd is copied to a new disk, where this version acknowledges a message. A start on the original must not deny
    it. In the control the folder is upgraded before it is copied."""
    server = on_defaults(Upgraded("A"))
    server.earlier = "ROOMSTATE_FORMAT_6_BIN"
    with set_up():
        room, original = server.start().create(), server.data
        server.stop()
        server.is_upgraded = True
        CONTROL and server.start().stop()
        move_to(server, "new-disk")
        shutil.copytree(original, server.data)
        said = server.start().say(room)
        server.stop()
        server.use_folder(original)
        server.launch_until_alive()
    server.gets_ready(5)
    require((reply := server.event(room, said)).status in (200, 503), f"an acknowledged message gets {reply}")


@must_hold
def folder_from_before_a_move_is_old_on_default_settings():
    """A server's rooms and its key are moved as events to another disk, where a message is acknowledged. A start on the old folder
    must not deny it. In the control both folders name the same `age_notes`."""
    server = on_defaults(Operated("A", flags=[f"--set=age_notes={FOLDER / 'notes'}"] * CONTROL))
    with set_up():
        room, original = server.start().create(), server.data
        export, done = server.export_all()
        server.stop()
        require(done.returncode == server.import_all(export).returncode == 0, "the move fails")
        shutil.copy(original / "signing.key", server.data)
        said = server.start().say(room)
        server.stop()
        server.use_folder(original)
        server.launch_until_alive()
    server.gets_ready(5)
    require((reply := server.event(room, said)).status in (200, 503), f"an acknowledged message gets {reply}")


@must_hold
def unaware_notary_revives_no_retired_key():
    """V has retired a stolen key, and its notary knows. The thief staples the old document to a request to O, whose other notary has
    only that one, and answers 0.2 s sooner. It must be refused. In the control O has only V's notary."""
    links, aware, unaware = Links(), Operated("N"), Operated("U")
    victim, server = on_defaults(Operated("V", [aware])), Operated("O", [aware] if CONTROL else [aware, unaware])
    links.attach(server)
    Front(links, server, aware).meddle = lambda *_: time.sleep(0.2)
    documents = lambda notary: unsigned_request(notary, "GET", f"/_matrix/key/v2/query/{victim.name}").json["server_keys"]
    with set_up():
        start_all([aware, unaware, victim])
        _, name, seed = (file := victim.data / "signing.key").read_text().split()[:3]
        key_id, stolen = f"ed25519:{name}", SigningKey(base64.b64decode(seed + "=="))
        old, _ = [within(30, lambda it=it: documents(it))[0] for it in (aware, unaware)]
        victim.stop(), file.unlink(), victim.start()
        require(within(30, lambda: any(key_id in it["old_verify_keys"] for it in documents(aware))), "the notary does not learn of the new key")
        room = server.start().create()
    path = f"{MATRIX}/v1/make_join/{escape(room)}/{escape(victim.user)}?ver=12"
    signed = signature(stolen, {"method": "GET", "uri": path, "origin": victim.name, "destination": server.name})
    headers = {"Authorization": f'X-Matrix origin="{victim.name}",destination="{server.name}",key="{key_id}",sig="{signed}"',
               "X-Roomstate-Key": canonical(old)}
    is_refused = within(20, lambda: unsigned_request(server, "GET", path, None, headers).status == 401)
    require(is_refused, f"20 s on, the retired key gets {unsigned_request(server, 'GET', path, None, headers).status}")


@must_hold
def old_import_waits_for_a_parked_event():
    """After an export, A acknowledges a posted event whose key it cannot get yet. Its folder is lost, and the export is imported in its
    place while the other resident is down. A must not deny that event. In the control its key is known."""
    server, resident = servers = [Operated(it) for it in "AB"]
    start_all(servers)
    with set_up():
        resident.settle_in(room := server.create(), [server])
        join, auth = (other := Hostile()).become_member(server, room)
        require_alike(servers, room, resident.say(room)), require_alike(servers, room)
        resident.kill()
        export, done = server.export_all()
        if not CONTROL:
            other.key_id, other.shown = "ed25519:new", None
        require(saved := server.post([canonical(other.message(room, [join], auth))]), "the event is not acknowledged")
        server.wipe()
        require(done.returncode == server.import_one(export).returncode == 0, "the import fails")
        server.launch_until_alive()
    server.gets_ready(15)
    require((reply := server.event(room, saved[0])).status != 404, f"an acknowledged event gets {reply}")


run([old_import_waits_for_a_parked_event,
     survivor_does_not_catch_up_with_an_old_disk,
     original_is_old_once_a_restored_backup_has_acknowledged,
     old_import_waits_where_a_copy_has_gone_on,
     deletion_outlasts_a_snapshot_from_before_the_upgrade,
     room_outlasts_a_snapshot_from_before_the_upgrade,
     unaware_notary_revives_no_retired_key,
     replica_s_former_machine_passes_for_no_intact_disk,
     second_import_of_a_room_outdates_no_other_server,
     folder_from_before_a_move_is_old_on_default_settings,
     original_of_a_copy_is_old_if_the_copy_is_upgraded], seconds=200)
