"""Upgrades, rollbacks, moves and restores, done as the operator's guide says."""
import os
import shutil
import sqlite3
import tarfile
import time
from contextlib import closing
from pathlib import Path

from lib.clients import Person, become_member
from lib.federation import patiently, require_alike, start_all
from lib.gaps import Home, await_event, create, start_together
from lib.operating import Operated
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


class Versioned(Operated):
    """While `is_earlier`, it runs the program of f13052e7, which is in $ROOMSTATE_BASE_BIN."""

    is_earlier = True

    def program(self):
        return Path(os.environ["ROOMSTATE_BASE_BIN"]) / "roomstate" if self.is_earlier else super().program()

    def upgrade(self):
        self.stop()
        self.is_earlier = False
        self.start()

    def roll_back(self, archive):
        self.is_earlier = True
        self.restore(archive)
        self.require_ready()
        self.do("accept-loss")


def running_replicas(kind, labels, **options):
    servers = [kind(label, **options) for label in labels]
    for server in servers:
        server.name_as("replica", servers)
    start_all(servers)
    return servers


def keep_key_in_folder(server):
    at = server.flags.index("--signing-key")
    del server.flags[at:at + 2]


@set_up()
def replace_machine(server):
    """Only the signing key is left."""
    server.wipe()
    key = server.key.read_text()
    shutil.rmtree(server.key.parent)
    server.key.parent.mkdir()
    server.key.write_text(key)
    server.start()
    server.do("accept-loss")


@set_up()
def move(server):
    folder, done = server.export_all()
    require(done.returncode == 0, f"the export fails: {done.stderr[-200:]}")
    server.stop()
    done = server.import_all(folder)
    require(done.returncode == 0, f"the import fails: {done.stderr[-200:]}")
    server.start()


@must_hold
def deletion_after_a_rollback_outlasts_the_upgrade():
    """A replica is upgraded, and rolled back to its backup. It then deletes a room, and is upgraded again.
    The room must stay gone. In the control the first upgrade is left out."""
    with set_up():
        servers = server, _ = running_replicas(Versioned, "AB")
        require_alike(servers, room := server.create(), event := server.say(room))
        archive = server.backup()
        if not CONTROL:
            server.upgrade()
        server.say(room, txn_id="one")
        time.sleep(2)
        server.roll_back(archive)
        server.do("delete-room", room)
        server.upgrade()
    throughout(8, lambda: require(server.event(room, event).status != 200, "the deleted room is back"))


@must_hold
def room_outlasts_the_upgrade_after_a_rollback():
    """A replica is upgraded, deletes a room, and is rolled back to its backup, which has that room. The room is used again.
    The next upgrade must keep it. In the control nothing is deleted."""
    with set_up():
        servers = server, _ = running_replicas(Versioned, "AB")
        require_alike(servers, room := server.create(), server.say(room))
        archive = server.backup()
        server.upgrade()
        CONTROL or server.do("delete-room", room)
        server.roll_back(archive)
        event = server.say(room)
        server.upgrade()
    throughout(5, lambda: require((it := server.event(room, event)).status == 200, f"an acknowledged event gets {it}"))


@must_hold
def deletion_after_a_move_destroys_no_undelivered_event():
    """While B is down, A acknowledges a message and is moved as events. An unforced deletion must be refused. In the control A only restarts."""
    with set_up():
        start_all(servers := [Operated("A"), Operated("B")])
        a, b = servers
        b.settle_in(room := a.create(), [a])
        require_alike(servers, room, b.say(room))
        b.stop()
        a.say(room)
        a.stop() or a.start() if CONTROL else move(a)
    state = a.state(room).json
    require(a.command("delete-room", room).returncode, f"the only copy of an acknowledged message is deleted; caught_up was {state.get('caught_up')}")


@must_hold
def move_gives_no_stranger_a_name():
    """Ada is in a closed room, in which her server is a member. That server is moved as events. Whoever then registers her name
    must not read the room. In the control the server only restarts."""
    with set_up():
        witness = Operated("W")
        contact, server = Operated("C", [witness]), Operated("M", [witness], [witness], clients=True)
        start_all([witness, contact, server])
        contact.settle_in(room := witness.create(), [witness])
        server.create()
        server.user = (ada := Person(server, "ada")).id
        require(server.join(room, [contact]).reached("verified"), "no join")
        ada.say(room)
        witness.send(room, "m.room.join_rules", {"join_rule": "invite"}, state_key="")
        ada.await_event(room, witness.say(room, "secret"))
        server.stop() or server.start() if CONTROL else move(server)
    stranger = Person(server, "ada", register=False)
    if patiently(10, stranger.try_to_register).status == 200:
        join = patiently(30, lambda: stranger.ask("POST", f"join/{room}", {}, server_name=contact.name))
        page = patiently(20, lambda: stranger.ask_in(room, "GET", "messages", dir="b"))
        require(b"secret" not in page.body, f"a new account with Ada's name joins her closed room ({join.status}), and reads it")


@must_hold
def snapshot_destroys_no_newer_signing_key():
    """On default settings the signing key is in the data folder. After a change of key, a snapshot from before it is restored.
    The server must not go back to the retired key, nor destroy the new one. In the control the archive is restored."""
    with set_up():
        a, b = servers = Operated("A"), Operated("B")
        keep_key_in_folder(a)
        start_all(servers)
        b.settle_in(room := a.create(), [a])
        archive = a.backup()
        a.stop()
        shutil.copytree(a.data, FOLDER / "snapshot")
        a.key = a.data / "signing.key"
        a.change_key()
        a.set_flag("--keys", (a.data / "keys.json").rename(FOLDER / "keys.json"))
        secret = a.key.read_text().split()[2]
        a.start()
        require_alike(servers, room, a.say(room))
        a.stop()
        if CONTROL:
            a.unpack(archive)
        else:
            shutil.rmtree(a.data)
            ((FOLDER / "snapshot").rename(a.data) / "rebuilding").touch()
        a.launch()
        is_ready = a.gets_ready(25)
    is_kept = any(secret in it.read_text() for it in FOLDER.rglob("signing.key*"))
    require(is_kept, f"the last copy of the new signing key is overwritten with the retired one; ready: {is_ready}")


@must_hold
def deletion_after_a_lost_machine_destroys_no_undelivered_event():
    """While B is down, the replica A acknowledges a message, and its machine is replaced. An unforced deletion must be refused by one
    of the replicas. In the control A keeps its machine."""
    with set_up():
        a, replica = running_replicas(Operated, "AR")
        (b := Operated("B").start()).settle_in(room := a.create(), [a])
        require_alike([a, replica, b], room, b.say(room))
        time.sleep(3)  # for them to meet each other
        b.stop()
        a.say(room)
        CONTROL or replace_machine(a)
    require(any(it.command("delete-room", room).returncode for it in (replica, a)), "all copies of an acknowledged message are deleted")


@must_hold
def deletions_destroy_no_undelivered_event_of_a_member():
    """While the resident C is down, a member's message is acknowledged on its witness. The witness and the member then delete the room,
    unforced. One must refuse, or C must get the message. In the control C is up."""
    with set_up():
        witness = Operated("W")
        contact, member = Operated("C", [witness]), Operated("M", [witness], [witness])
        start_all([witness, contact, member])
        witness.settle_in(room := contact.create(), [contact])
        become_member(member, room, contact)
        require_alike([witness, contact], room, contact.say(room))
        CONTROL or contact.stop()
        event = member.say(room)
        CONTROL and require_alike([witness, contact], room, event)
    if not any(it.command("delete-room", room).returncode for it in (witness, member)):
        CONTROL or contact.start()
        eventually(10, lambda: require(contact.event(room, event).status == 200, "an acknowledged message is on no server"))


@must_hold
def banned_server_ends_no_loss_in_a_room_that_was_idle_at_the_upgrade():
    """On default settings, A is backed up, Y joins, and X's user is banned. The room goes idle, and A is upgraded. Later A is restored,
    with its notes intact, while Y is down. X has not heard of its ban, and must not end the wait. In the control the room is used once
    after the upgrade."""
    with set_up():
        server = Versioned("A", flags=["--set=limits.rooms_kept_loaded=1", "--set=limits.idle_room_ms=500"])
        keep_key_in_folder(server)
        start_all([server, banned := Operated("X"), other := Operated("Y")])
        room, *_ = [server.create() for _ in range(3)]
        banned.settle_in(room, [server])
        time.sleep(3)  # for them to meet each other
        archive = server.backup()
        other.settle_in(room, [server])
        time.sleep(3)
        banned.kill()
        require_alike([server, other], room, ban := server.set_membership(room, banned.user, "ban"))
        require(within(70, lambda: not server.metric("roomstate_loaded_rooms")), "the room does not go idle")
        server.upgrade()
        CONTROL and server.say(room)
        time.sleep(3)
        other.stop()
        server.stop()
        banned.start()
        server.restore(archive)
    if within(20, lambda: server.state(room).status == 200):
        require(server.membership(room, banned.user) == "ban", f"the wait has ended, the banned user is joined, and the ban gets {server.event(room, ban)}")


@must_hold
def folder_from_before_a_move_is_old_after_an_early_start():
    """The moved server is started a moment before the old one has stopped, and exits for want of its port. The second start works, and
    a ban is acknowledged. A start on the old folder must then be a known loss. In the control there is no early start."""
    with set_up():
        server = Operated("A").start()
        room, old_folder, old_process = server.create(), server.data, server.process
        require(server.import_all(server.export_all()[0]).returncode == 0, "the import fails")
        if not CONTROL:
            server.launch()
            require(within(30, server.has_exited), "two servers run on one port")
            server.process = old_process
        server.stop()
        server.start().set_membership(room, user := "@spam:spam.invalid", "ban")
        server.stop()
        server.use_folder(old_folder)
        server.launch_until_alive()
    if not server.status()["losses"]:
        require(server.membership(room, user) == "ban", "the old folder passes for current, and lacks an acknowledged ban")


def disks_seen(folder):
    """How far the earlier version has seen its replicas' disks get."""
    with closing(sqlite3.connect(folder / "server.db")) as records:
        return records.execute("SELECT name, value FROM blobs WHERE shelf = 'marks'").fetchall()


def back_up_and_delete(a, b, pause_s):
    """Leaves B stopped. Gives the room, A's backup, and whether B has heard of A's disk since."""
    require_alike([a, b], room := a.create(), a.say(room))
    time.sleep(pause_s)
    with tarfile.open(b.backup()) as earlier:
        earlier.extractall(before := FOLDER / f"B-{time.monotonic_ns()}")
    archive = a.backup()
    if not pause_s:
        # B hears of A's new run, which the backup lacks.
        a.stop(), a.start()
        b.stop(), b.start()
    for server in a, b:
        server.do("delete-room", room)
    b.stop()
    return room, archive, disks_seen(shutil.copytree(b.data, before / "later")) != disks_seen(before)


@set_up()
def restore_a_deleted_room_and_upgrade(pause_s):
    """Under the earlier version, a room is deleted on both replicas. With B off the list, A is restored from before that, and people talk
    in the room again. Both are upgraded, and B is put back on the list. In the control A is upgraded before its restore."""
    a, b = running_replicas(Versioned, "AB")
    room, archive, has_heard = back_up_and_delete(a, b, pause_s)
    # No pause makes sure of that, so another room is tried if it was too short.
    while pause_s and has_heard:
        room, archive, has_heard = back_up_and_delete(a, b.start(), pause_s)
    settings = list(a.flags)
    a.drop_flags("--replica")
    a.is_earlier = not CONTROL
    a.restore(archive)
    a.do("accept-loss")
    a.require_ready()
    event = a.say(room)
    a.stop()
    a.flags, a.is_earlier, b.is_earlier = settings, False, False
    a.launch_until_alive(), b.launch_until_alive()
    return a, b, room, event


@must_hold
def restored_room_outlasts_the_upgrade():
    """The room must stay, if B has seen no later disk than the backup's. See `restore_a_deleted_room_and_upgrade`."""
    a, b, room, event = restore_a_deleted_room_and_upgrade(pause_s=4)
    with set_up():
        a.require_ready(), b.require_ready()
    throughout(4, lambda: require((it := a.event(room, event)).status == 200, f"an acknowledged event gets {it}"))


@must_hold
def restored_room_outlasts_the_upgrade_beside_a_replica_that_knows_of_the_loss():
    """The room must also stay if B has seen a later disk, whether or not the operator has to accept that loss once more.
    See `restore_a_deleted_room_and_upgrade`."""
    a, b, room, event = restore_a_deleted_room_and_upgrade(pause_s=0)
    with set_up():
        require(within(30, lambda: a.status()["losses"] or a.call("/ready").status == 200), "A does not hear B")
    throughout(4, lambda: require((it := a.event(room, event)).status in (200, 503), f"an acknowledged event gets {it}"))
    for server in a, b:
        server.do("accept-loss")
        server.require_ready()
    throughout(4, lambda: require((it := a.event(room, event)).status == 200, f"once that is accepted, an acknowledged event gets {it}"))


@must_hold
def member_s_event_reaches_synapse_after_its_witness_is_refilled():
    """While Synapse is down, a member's message is acknowledged. Its witness loses its folder, and is refilled by a replica.
    Synapse must get the message once it is back. In the control the witness only restarts."""
    with set_up():
        home, (witness, _) = Home(), running_replicas(Operated, "WR")
        contact, member = Operated("C", [witness]), Operated("M", [witness], [witness])
        start_together(home, contact, member)
        contact.settle_in(room := witness.create(), [witness])
        home.join(room, witness)
        become_member(member, room, contact)
        await_event(home, member.say(room))
        home.stop()
        event = member.say(room)
        witness.kill() if CONTROL else witness.wipe()
        witness.start().do("accept-loss")
        home.start()
    await_event(home, event, 60)


@must_hold
def new_join_ends_the_refusal_of_a_replica_that_was_down():
    """A room is deleted on three replicas. While C is down, A joins it again, and restarts. C must hold the room once it is back.
    In the control A does not restart."""
    with set_up():
        servers = a, _, c = running_replicas(Operated, "ABC", flags=["--set=limits.replica_silence_ms=5000"])
        a.settle_in(room := (other := Operated("O").start()).create(), [other])
        require_alike(servers, room)
        for server in servers:
            server.do("delete-room", room)
        c.stop()
        a.settle_in(room, [other], 60)
        event = a.say(room, patience=40)
        CONTROL or a.restart()
        c.start()
        a.require_ready()
    require_alike(servers, room, event, 45)


@must_hold
def move_keeps_the_target_of_a_redacted_redaction_erased():
    """While B is down, a message in a room of version 10 is redacted, and so is its redaction. A is moved as events, and B comes back.
    Neither must give the words. In the control A only restarts."""
    with set_up():
        start_all(servers := [Operated("A"), Operated("B")])
        a, b = servers
        b.settle_in(room := create(a, "10"), [a])
        require_alike(servers, room, secret := a.say(room, "secret"))
        b.stop()
        last = a.send(room, "m.room.redaction", {"redacts": a.send(room, "m.room.redaction", {"redacts": secret})})
        eventually(10, lambda: require(b"secret" not in a.event(room, secret).body, "the message is not erased"))
        a.restart() if CONTROL else move(a)
        b.start()
        require_alike(servers, room, last)
    time.sleep(20)  # for them to hand each other what they lack
    telling = [str(it) for it in servers if b"secret" in it.event(room, secret).body]
    require(not telling, f"the redacted words are given by {' and '.join(telling)}")


run([
    deletion_after_a_rollback_outlasts_the_upgrade,
    room_outlasts_the_upgrade_after_a_rollback,
    deletion_after_a_move_destroys_no_undelivered_event,
    move_gives_no_stranger_a_name,
    snapshot_destroys_no_newer_signing_key,
    deletion_after_a_lost_machine_destroys_no_undelivered_event,
    deletions_destroy_no_undelivered_event_of_a_member,
    banned_server_ends_no_loss_in_a_room_that_was_idle_at_the_upgrade,
    folder_from_before_a_move_is_old_after_an_early_start,
    restored_room_outlasts_the_upgrade,
    restored_room_outlasts_the_upgrade_beside_a_replica_that_knows_of_the_loss,
    member_s_event_reaches_synapse_after_its_witness_is_refilled,
    new_join_ends_the_refusal_of_a_replica_that_was_down,
    move_keeps_the_target_of_a_redacted_redaction_erased,
])
