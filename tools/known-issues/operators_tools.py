"""Moves, deletions, upgrades and full disks, as an operator meets them."""
import ctypes
import os
import shutil
import time

from lib.clients import Person, become_member
from lib.federation import API, in_room, patiently, require_alike, start_all
from lib.gaps import Home, await_state, start_together
from lib.operating import Operated, Upgraded
from lib.replicas_disk import OnFaultyDisk
from lib.scenarios import (
    CONTROL,
    FOLDER,
    Background,
    eventually,
    execute,
    must_hold,
    require,
    run,
    set_up,
    throughout,
    within,
)


def as_replicas(*servers):
    for server in servers:
        server.name_as("replica", servers)
    return servers


def upgrade(server):
    server.stop()
    server.is_upgraded = True
    server.start()


@set_up()
def move(server):
    folder, done = server.export_all()
    require(done.returncode == 0, f"the export fails: {done.stderr[-200:]}")
    server.stop()
    done = server.import_all(folder)
    require(done.returncode == 0, f"the import fails: {done.stderr[-200:]}")
    server.start()


def require_speaking(server, room):
    reply = patiently(25, lambda: server.try_to_say(room, txn_id="again"))
    require(reply.status == 200, f"25 s after a new join, a message gets {reply}")


def require_kept(room, event, deleting, absent):
    if not any(server.command("delete-room", room).returncode for server in deleting):
        absent.start()
        eventually(10, lambda: require(absent.event(room, event).status == 200, "an acknowledged message is on no server"))


@must_hold
def move_gives_no_stranger_an_invite():
    """Ada is invited to Bob's closed room. Their server is moved as events. Whoever then registers her name with the common token
    must not read that room. In the control she has accepted before the move."""
    with set_up():
        server = Operated("A", clients=True).start()
        ada, bob = Person(server, "ada"), Person(server, "bob")
        bob.say(room := bob.create(preset="private_chat"), "secret")
        bob.do(room, "invite", ada)
        CONTROL and ada.join(room)
        move(server)
    stranger = Person(server, "ada", register=False)
    if patiently(10, stranger.try_to_register).status == 200:
        join = patiently(20, lambda: stranger.ask("POST", f"join/{room}", {}))
        page = patiently(20, lambda: stranger.ask_in(room, "GET", "messages", dir="b"))
        require(b"secret" not in page.body, f"a new account with Ada's name takes her invite ({join.status}), and reads the closed room")


@must_hold
def join_of_another_replica_ends_the_refusal():
    """The replica A is a member of a room, leaves and deletes it. B has nothing to delete. Later B's user joins, and must be able to talk.
    In the control A's user joins."""
    with set_up():
        witness = Operated("W")
        contact = Operated("C", [witness])
        a, b = as_replicas(Operated("A", [witness], [witness]), Operated("B", [witness]))
        start_all([witness, contact, a, b])
        contact.settle_in(room := witness.create(), [witness])
        become_member(a, room, contact)
        a.set_membership(room, a.user, "leave", sender=a.user)
        a.do("delete-room", room)
        b.command("delete-room", room)
    (joiner := a if CONTROL else b).settle_in(room, [contact])
    require_speaking(joiner, room)


@must_hold
def join_amid_an_upgrade_ends_the_refusal():
    """Two replicas of the earlier version have deleted a room. A is upgraded and joins it again, and then B is upgraded.
    A must be able to talk. In the control B is upgraded before that join."""
    with set_up():
        a, b = servers = as_replicas(Upgraded("A"), Upgraded("B"))
        start_all([a, b, other := Operated("C")])
        a.settle_in(room := other.create(), [other])
        require_alike([a, b, other], room, a.set_membership(room, a.user, "leave", sender=a.user))
        for server in servers:
            server.do("delete-room", room)
        upgrade(a)
        CONTROL and upgrade(b)
        a.settle_in(room, [other])
        time.sleep(2)
        CONTROL or upgrade(b)
    require_speaking(a, room)


@set_up()
def small_disk():
    """A file system that only this scenario sees."""
    new_mount_namespace = 0x20000
    require(not ctypes.CDLL(None).unshare(new_mount_namespace), "no mounts of its own")
    (disk := FOLDER / "disk").mkdir()
    for words in ["--make-rprivate", "/"], ["-t", "tmpfs", "-o", "size=32m,nr_inodes=200", "disk", disk]:
        require(execute("mount", *words).returncode == 0, "no small file system")
    return disk


def fill(disk):
    (disk / "filler").write_bytes(bytes(os.statvfs(disk).f_bavail * os.statvfs(disk).f_frsize))


@must_hold
def original_on_a_full_disk_is_old():
    """On default settings the disk is full, so the folder is copied to a larger one. A ban is acknowledged there. A later start on
    the original must be a known loss. In the control the first disk has room."""
    with set_up():
        server = Operated("A")
        del server.flags[(at := server.flags.index("--signing-key")):at + 2]
        server.use_folder(original := (disk := small_disk()) / "data")
        room = server.start().create()
        server.stop()
        CONTROL or fill(disk)
        server.use_folder(shutil.copytree(original, FOLDER / "copy"))
        server.start().set_membership(room, user := "@spam:spam.invalid", "ban")
        server.stop()
        (disk / "filler").unlink(missing_ok=True)
        server.use_folder(original)
        server.launch_until_alive()
    if not server.status()["losses"]:
        require(server.membership(room, user) == "ban", "the original passes for current, and lacks an acknowledged ban")


@must_hold
def original_on_a_disk_that_was_away_is_old():
    """On default settings the folder is copied, and its disk is away while the copy acknowledges a message. A later start on the
    original must not deny it. In the control the disk stays."""
    with set_up():
        server = Operated("A")
        del server.flags[(at := server.flags.index("--signing-key")):at + 2]
        (disk := FOLDER / "disk").mkdir()
        server.use_folder(original := disk / "data")
        room = server.start().create()
        server.stop()
        server.use_folder(shutil.copytree(original, FOLDER / "copy"))
        CONTROL or disk.rename(FOLDER / "away")
        said = server.start().say(room)
        server.stop()
        CONTROL or (FOLDER / "away").rename(disk)
        server.use_folder(original)
        server.launch_until_alive()
    server.gets_ready(5)
    require((reply := server.event(room, said)).status in (200, 503), f"an acknowledged message gets {reply}")


@must_hold
def read_only_notes_still_tell_an_old_folder():
    """The disk of `age_notes` has become read-only, and the data folder is put back to a copy. The server must not pass for current.
    In the control the notes can be written."""
    with set_up():
        server = Operated("A", flags=[f"--set=age_notes={(disk := small_disk())}/notes"]).start()
        room = server.create()
        server.stop()
        copy = shutil.copytree(server.data, FOLDER / "copy")
        server.start().set_membership(room, user := "@spam:spam.invalid", "ban")
        server.stop()
        shutil.rmtree(server.data)
        copy.rename(server.data)
        require(CONTROL or execute("mount", "-o", "remount,ro", disk).returncode == 0, "the disk stays writable")
        server.launch()
    if server.gets_ready(10) and not server.status()["losses"]:
        require(server.membership(room, user) == "ban", "the old folder passes for current, and lacks an acknowledged ban")


@must_hold
def start_without_a_free_inode_exits_with_1():
    """A start on a full disk must exit with 1, since the systemd unit never restarts after a 2. This disk has no inode left.
    In the control it has no block left."""
    with set_up():
        (server := Operated("A")).use_folder((disk := small_disk()) / "data")
        server.start().create()
        server.stop()
        if CONTROL:
            fill(disk)
        else:
            for number in range(os.statvfs(disk).f_favail):
                (disk / str(number)).touch()
        server.launch()
        server.gets_ready(30)
    require(server.process.poll() in (None, 1), f"it exits with {server.process.poll()}: {server.log.read_text()[-70:]}")


@must_hold
def deletions_without_a_leave_destroy_no_undelivered_event():
    """While C is down, A acknowledges a message, which B gets. A and then B delete the room, unforced, and A's user has not left.
    One must refuse, or C must get the message. In the control A's user leaves first."""
    with set_up():
        start_all(servers := [Operated(label) for label in "ABC"])
        a, b, c = servers
        b.settle_in(room := a.create(), [a])
        c.settle_in(room, [a])
        require_alike(servers, room, c.say(room))
        time.sleep(3)  # for them to meet each other
        c.stop()
        require_alike([a, b], room, event := a.say(room))
        CONTROL and require_alike([a, b], room, a.set_membership(room, a.user, "leave", sender=a.user))
    require_kept(room, event, [a, b], c)


@must_hold
def deletion_counts_a_resident_that_it_has_not_met():
    """C joins through B while A is down, and goes down itself. B leaves. A's user talks and leaves, and A deletes the room, unforced.
    That must be refused, or C must get the message. In the control A has met C."""
    with set_up():
        start_all(servers := [Operated(label) for label in "ABC"])
        a, b, c = servers
        a.settle_in(room := b.create(), [b])
        require_alike([a, b], room, a.say(room))
        time.sleep(3)  # for them to meet each other
        CONTROL or a.stop()
        c.settle_in(room, [b])
        time.sleep(3)
        c.stop()
        CONTROL or a.start()
        require_alike([a, b], room, b.set_membership(room, b.user, "leave"))
        event = a.say(room)
        a.set_membership(room, a.user, "leave")
    require_kept(room, event, [a], c)


@must_hold
def deletion_takes_no_word_of_a_server_that_has_gone():
    """While C is down, A acknowledges a message, which B gets. A deletes the room, and is shut down. B's unforced deletion must be
    refused, or C must get the message. In the control C is up until it has that."""
    with set_up():
        start_all(servers := [Operated(label) for label in "ABC"])
        a, b, c = servers
        b.settle_in(room := a.create(), [a])
        c.settle_in(room, [a])
        require_alike(servers, room, c.say(room))
        CONTROL or c.stop()
        require_alike(servers if CONTROL else [a, b], room, event := a.say(room))
        CONTROL and c.stop()
        a.do("delete-room", room)
        a.stop()
    require_kept(room, event, [b], c)


@must_hold
def replica_without_a_user_deletes_a_room_that_was_left():
    """The user of the replica A talks in O's room and leaves. All servers are up, and have all events. The replica B must delete the room
    without force. In the control A's user stays."""
    a, b = group = as_replicas(*map(Operated, "AB"))
    with set_up():
        start_all([*group, other := Operated("O")])
        a.settle_in(room := other.create(), [other])
        a.say(room)
        time.sleep(3)  # for them to meet each other
        if not CONTROL:
            require_alike([a, b, other], room, a.set_membership(room, a.user, "leave"))
    eventually(45, lambda: b.do("delete-room", room))


@must_hold
def deletion_guards_a_former_resident_s_events_for_one_not_met():
    """C joins through B while A is down, and goes down itself. B's user talks and leaves. B and then A delete the room, unforced.
    One must refuse, or C must get the message. In the control A has met C."""
    with set_up():
        start_all(servers := [Operated(label) for label in "ABC"])
        a, b, c = servers
        a.settle_in(room := b.create(), [b])
        require_alike([a, b], room, a.say(room))
        time.sleep(3)  # for them to meet each other
        CONTROL or a.stop()
        c.settle_in(room, [b])
        time.sleep(3)
        c.stop()
        CONTROL or a.start()
        event = b.say(room)
        require_alike([a, b], room, b.set_membership(room, b.user, "leave"))
    require_kept(room, event, [b, a], c)


@must_hold
def deletions_at_once_destroy_no_undelivered_event():
    """While C is down, A acknowledges a message, which B gets. A and B delete the room at the same time, unforced. One must refuse, or
    C must get the message. In the control they take turns."""
    with set_up():
        start_all(servers := [Operated(label) for label in "ABC"])
        a, b, c = servers
        b.settle_in(room := a.create(), [a])
        c.settle_in(room, [a])
        require_alike(servers, room, c.say(room))
        time.sleep(3)  # for them to meet each other
        c.stop()
        require_alike([a, b], room, event := a.say(room))
    def delete(server):
        return server.ask("DELETE", in_room(room, "").rstrip("/")).status
    statuses = [delete(a), delete(b)] if CONTROL else [it.result() for it in [Background(delete, a), Background(delete, b)]]
    if statuses == [200, 200]:
        c.start()
        eventually(10, lambda: require(c.event(room, event).status == 200, "an acknowledged message is on no server"))


@must_hold
def deletions_destroy_no_undelivered_ban_of_a_third_server():
    """While C is down, A's user talks and bans C's. A deletes the room without a leave, and then B, both unforced. One must refuse, or C
    must get the message. In the control A's user leaves first."""
    with set_up():
        start_all(servers := [Operated(label) for label in "ABC"])
        a, b, c = servers
        b.settle_in(room := a.create(), [a])
        c.settle_in(room, [a])
        require_alike(servers, room, c.say(room))
        time.sleep(3)  # for them to meet each other
        c.stop()
        event = a.say(room)
        require_alike([a, b], room, a.set_membership(room, c.user, "ban"))
        CONTROL and require_alike([a, b], room, a.set_membership(room, a.user, "leave"))
    require_kept(room, event, [a, b], c)


@must_hold
def deletions_destroy_nothing_that_a_lost_replica_owes_to_a_synapse():
    """While Synapse is down, the replica A acknowledges a message, and loses its disk. Before it is back, both other replicas delete the
    room, unforced. One must refuse, or Synapse must get the message. In the control nobody deletes."""
    home, (a, b, c) = Home(), as_replicas(*map(Operated, "ABC"))
    with set_up():
        b.launch(), c.launch()
        start_together(home, a)
        home.join(room := a.create(), a)
        await_state(a, room, home.tell(room))
        time.sleep(3)  # for the replicas to hear of it
        home.kill()
        require_alike([a, b, c], room, said := a.say(room))
        a.wipe()
    if CONTROL or not any(it.command("delete-room", room).returncode for it in (b, c)):
        home.start(), a.start()
        require(within(30, lambda: home.has(said)), "an acknowledged message is on no server")


@must_hold
def deletions_after_a_move_destroy_no_event_of_a_member():
    """While the resident C is down, a member's message is acknowledged on its witness, which is then moved as events. The witness and
    the member delete the room, unforced. One must refuse, or C must get the message. In the control the witness only restarts."""
    with set_up():
        witness = Operated("W")
        contact, member = Operated("C", [witness]), Operated("M", [witness], [witness])
        start_all([witness, contact, member])
        witness.settle_in(room := contact.create(), [contact])
        become_member(member, room, contact)
        require_alike([witness, contact], room, contact.say(room))
        contact.stop()
        event = member.say(room)
        witness.stop() or witness.start() if CONTROL else move(witness)
    require_kept(room, event, [witness, member], contact)


@must_hold
def earlier_join_undoes_no_later_deletion():
    """Three replicas have deleted a room. While B is down, A's user joins again, talks and leaves. B returns, and its operator deletes
    the room there once more. It must stay gone. In the control B is up all along."""
    with set_up():
        a, b, _ = servers = as_replicas(*map(Operated, "ABC"))
        start_all([*servers, other := Operated("O")])
        a.settle_in(room := other.create(), [other])
        require_alike([*servers, other], room, a.set_membership(room, a.user, "leave", sender=a.user))
        for server in servers:
            server.do("delete-room", room)
        CONTROL or b.stop()
        a.settle_in(room, [other])
        event = a.say(room)
        a.set_membership(room, a.user, "leave", sender=a.user)
        time.sleep(22)  # so that A's next try comes after the deletion
        CONTROL or b.start()
        # B has nothing to delete between the end of its refusal and its fetching of the room.
        require(within(30, lambda: b.command("delete-room", room).returncode == 0), "B does not delete the room")
    throughout(35, lambda: require(b.event(room, event).status != 200, "the deleted room is back"))


@must_hold
def deletions_destroy_no_undelivered_event_of_a_lost_replica():
    """While C is down, the replica A acknowledges a message, and loses its disk. Before it is back, both other replicas delete the room,
    unforced. One must refuse, or C must get the message. In the control A keeps its disk."""
    with set_up():
        a, *others = servers = as_replicas(*map(Operated, "ARS"))
        start_all([*servers, c := Operated("C")])
        a.settle_in(room := c.create(), [c])
        require_alike([*servers, c], room, c.say(room))
        time.sleep(3)  # for them to meet each other
        c.stop()
        require_alike(servers, room, event := a.say(room))
        a.kill() if CONTROL else a.wipe()
    if not any(server.command("delete-room", room).returncode for server in others):
        start_all([a, c])
        eventually(30, lambda: require(c.event(room, event).status == 200, "an acknowledged message is on no server"))


@must_hold
def old_machine_is_noticed_beside_a_replica_of_the_earlier_version():
    """The replica A has once had a loss. It is upgraded, and B not yet. A's whole machine is then put back to a snapshot.
    That must be a known loss. In the control B is upgraded too."""
    with set_up():
        start_all(servers := as_replicas(Upgraded("A"), Upgraded("B")))
        a, b = servers
        b.say(room := b.create())
        a.wipe()
        a.start().do("accept-loss")
        upgrade(a)
        CONTROL and upgrade(b)
        time.sleep(3)
        a.stop()
        copies = {it: shutil.copytree(it, FOLDER / f"old-{it.name}", symlinks=True) for it in (a.data, a.key.parent)}
        a.start()
        b.say(room)
        time.sleep(4)  # for B to hear of the later disk
        a.stop()
        for folder, copy in copies.items():
            shutil.rmtree(folder)
            copy.rename(folder)
        a.start()
    require(a.status()["losses"], "the old disk passes for current")


@must_hold
def failure_at_the_end_of_a_backup_damages_nothing():
    """One fsync of the folder of rooms fails, while a backup gives a room's file back. So does a disk without a free inode. The server may exit,
    but its intact room must serve after a restart. In the control no fsync fails."""
    with set_up():
        server = OnFaultyDisk("A")
        server.faults = {"FAILING_SYNC": "*/rooms"}
        event = server.start().say(room := server.create())
        CONTROL or server.is_bad.touch()
        server.call(f"{API}/backup")
        time.sleep(2)
        server.kill()
        server.launch()
        server.gets_ready(10)
    require(not (losses := server.losses()), f"the state gets {server.state(room).status}, after a false loss: {losses and losses[0]['detail']}")
    require(server.state(room, event).status == 200, "an acknowledged event is gone")


run([
    deletions_destroy_nothing_that_a_lost_replica_owes_to_a_synapse,
    deletions_destroy_no_undelivered_ban_of_a_third_server,
    deletions_at_once_destroy_no_undelivered_event,
    deletion_guards_a_former_resident_s_events_for_one_not_met,
    replica_without_a_user_deletes_a_room_that_was_left,
    failure_at_the_end_of_a_backup_damages_nothing,
    deletion_counts_a_resident_that_it_has_not_met,
    deletion_takes_no_word_of_a_server_that_has_gone,
    deletions_destroy_no_undelivered_event_of_a_lost_replica,
    old_machine_is_noticed_beside_a_replica_of_the_earlier_version,
    deletions_without_a_leave_destroy_no_undelivered_event,
    deletions_after_a_move_destroy_no_event_of_a_member,
    earlier_join_undoes_no_later_deletion,
    move_gives_no_stranger_an_invite,
    join_of_another_replica_ends_the_refusal,
    join_amid_an_upgrade_ends_the_refusal,
    start_without_a_free_inode_exits_with_1,
    original_on_a_full_disk_is_old,
    original_on_a_disk_that_was_away_is_old,
    read_only_notes_still_tell_an_old_folder,
])
