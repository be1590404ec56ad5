"""What a move, a restore, a deletion or a lost disk can leave behind: signing keys, copies of a folder, a former replica's events, renewed bans."""
import shutil
import time

from lib.federation import Server, in_room, patiently, require_alike, start_all
from lib.hostile import Hostile, event_id
from lib.joins import join_status, try_membership
from lib.members import Links
from lib.operating import Operated, replicas
from lib.scenarios import (
    CONTROL,
    FOLDER,
    Background,
    eventually,
    must_hold,
    require,
    run,
    set_up,
    within,
)


def with_key_in_its_folder(server):
    del server.flags[(at := server.flags.index("--signing-key")):at + 2]
    server.key = server.data / "signing.key"
    return server


def key_of(server):
    file = server.data / "signing.key"
    return file.exists() and file.read_text().splitlines()[0]


def comes_up(server):
    server.launch()
    require(within(30, lambda: server.has_exited() or server.call("/health").status == 200), "it neither starts nor exits")
    return not server.has_exited()


@must_hold
def moved_folder_makes_no_key_in_place_of_the_true_one():
    """A server whose key lies in its folder is moved as events, and started before that key is copied. It must not run with another.
    Once the key is there, it must serve. In the control the key is copied first."""
    server = with_key_in_its_folder(Operated("A")).start()
    with set_up():
        room, key, old = server.create(), key_of(server), server.data
        folder = server.export_all()[0]
        server.stop()
        require(server.import_all(folder).returncode == 0, "the import fails")
    if not CONTROL:
        require(not comes_up(server) or key_of(server) == key, "the server runs with a new key, and has retired the true one")
        server.kill()
    shutil.copy(old / "signing.key", server.data)
    server.launch(), server.require_ready()
    server.say(room)


@must_hold
def restore_recalls_no_retired_key_from_old_notes():
    """A server is moved, and changes its key. A backup from after that is restored on the first machine, whose notes have the retired key.
    It must not run with that. Once the new key is there, it must serve. In the control that is brought along."""
    server = with_key_in_its_folder(Operated("A")).start()
    with set_up():
        room, retired, first = server.create(), key_of(server), server.data
        server.stop()
        server.use_folder(second := shutil.copytree(first, FOLDER / "second" / "data"))
        (notes := first.with_name(f"{first.name}.notes")).rename(FOLDER / "out-of-reach")
        server.start().stop()
        (second / "signing.key").unlink()
        server.start().do("accept-loss")
        server.say(room)
        archive = server.backup()
        server.stop()
        (FOLDER / "out-of-reach").rename(notes)
        second = second.parent.rename(FOLDER / "switched-off") / "data"
        server.use_folder(first)
        server.unpack(archive)
    if not CONTROL:
        require(not comes_up(server) or key_of(server) != retired, "the server runs with its retired key")
        server.kill()
    shutil.copy(second / "signing.key", first)
    require(comes_up(server) and key_of(server) != retired, "the server does not run with the key that it is given")


def require_old_drill(is_moved_back):
    with set_up():
        real, drill = with_key_in_its_folder(Operated("A")), with_key_in_its_folder(Operated("D"))
        drill.set_flag("--name", real.name)
        drill.user, room = real.user, real.start().create()
        drill.unpack(real.backup())
        CONTROL and real.stop()
        drill.launch_until_alive(), drill.do("accept-loss"), drill.require_ready()
        for _ in range(3):
            drill.say(room, "Still here")
        drill.stop()
        CONTROL or real.stop()
        real.launch_until_alive(), real.do("accept-loss"), real.require_ready()
        real.set_membership(room, user := "@spam:spam.invalid", "ban")
        real.wipe()
        drill.data.rename(real.data) if is_moved_back else real.use_folder(drill.data)
        real.launch_until_alive()
    if real.gets_ready(10) and not real.status()["losses"]:
        require(real.membership(room, user) == "ban", "the drill's folder passes for current, and lacks an acknowledged ban")


@must_hold
def folder_of_a_drill_beside_a_running_server_is_old_later():
    """A backup is restored for practice on the same machine, while the real server runs. That restarts, acknowledges a ban, and loses
    its folder but not its notes. A start on the drill's folder must be a known loss. In the control the server is stopped for the drill."""
    require_old_drill(is_moved_back=False)


@must_hold
def folder_of_a_drill_is_old_in_the_place_of_the_real_one():
    """The same, but the drill's folder is moved to the path of the lost one."""
    require_old_drill(is_moved_back=True)


@must_hold
def snapshot_from_amid_a_change_of_key_destroys_no_newer_key():
    """On default settings the key is replaced, and a snapshot is taken before the restart. Later the key is replaced again, and that
    snapshot is restored. The newest key must not be destroyed. In the control the snapshot is from after that restart."""
    def change_key():
        a.stop(), a.change_key()
        a.set_flag("--keys", (a.data / "keys.json").rename(FOLDER / f"keys-{time.monotonic_ns()}.json"))

    with set_up():
        start_all(servers := [a := with_key_in_its_folder(Operated("A")), b := Operated("B")])
        b.settle_in(room := a.create(), [a])
        change_key()
        CONTROL and a.start().stop()
        snapshot = shutil.copytree(a.data, FOLDER / "snapshot")
        a.start(), change_key()
        secret = a.key.read_text().split()[2]
        require_alike(servers, room, a.start().say(room))
        a.wipe()
        (snapshot.rename(a.data) / "rebuilding").touch()
        a.launch()
        is_ready = a.gets_ready(25)
    is_kept = any(secret in it.read_text() for it in FOLDER.rglob("signing.key*"))
    require(is_kept, f"the last copy of the newest signing key is overwritten with a retired one; ready: {is_ready}")


@must_hold
def start_without_the_key_s_flag_brings_no_retired_key_back():
    """A server on default settings has its key moved out of the data folder, and later replaced. Then it is started once by hand, without
    `--signing-key`. After its next ordinary start, other servers must take its requests. In the control the flag is always there."""
    with set_up():
        outside, (a, b) = FOLDER / "A-etc", (with_key_in_its_folder(Operated("A")), Operated("B"))
        a.start().create(), a.stop(), b.start()
        for file in a.data.glob("signing.key*"):
            file.rename(outside / file.name)
        a.key = outside / "signing.key"
        a.flags += ["--signing-key", a.key]
        a.start().stop(), a.change_key()
        a.start().settle_in(room := b.create(), [b])
        a.stop()
        flags = list(a.flags)
        CONTROL or with_key_in_its_folder(a)
        a.launch()
        a.gets_ready(30) and a.try_to_say(room)
        time.sleep(3)  # for B to see the key
        a.stop()
        a.flags = flags
        a.start()
    said = a.say(room)
    eventually(30, lambda: require(b.event(room, said).status == 200, "an acknowledged message does not reach B"))
    a.settle_in(b.create(), [b], 20)


@must_hold
def deletions_destroy_no_undelivered_event_of_a_former_replica():
    """While C is down, the replica A acknowledges a message, and is lost. It is taken off the list, and the other two delete the room,
    unforced. One must refuse, or C must get the message. In the control A stays on the list."""
    with set_up():
        a, *others = servers = replicas("ARS")
        start_all([*servers, c := Operated("C")])
        a.settle_in(room := c.create(), [c])
        require_alike([*servers, c], room, c.say(room))
        time.sleep(3)  # for them to meet each other
        c.stop()
        require_alike(servers, room, event := a.say(room))
        a.wipe()
        if not CONTROL:
            for server in others:
                server.stop()
                server.drop_flags(f"--replica={a.name}")
            start_all(others)
    if not any(server.command("delete-room", room).returncode for server in others):
        c.start()
        eventually(30, lambda: require(c.event(room, event).status == 200, "an acknowledged message is on no server"))


@must_hold
def room_of_a_former_replica_alone_can_be_deleted():
    """A room has no other server than a replica, which is lost and taken off the list. Its events are owed to nobody.
    In the control it stays up."""
    with set_up():
        start_all(servers := replicas("AR"))
        a, other = servers
        require_alike(servers, room := a.create(), a.say(room))
        if not CONTROL:
            a.wipe(), other.stop()
            other.drop_flags("--replica")
            other.start()
    other.do("delete-room", room)


@must_hold
def renewal_of_a_stand_in_needs_a_second_disk():
    """A server that was meant to be a member has had to become a resident. It kicks a moderator, and is cut off once the kick has left.
    Unless its answer says that the renewal is unfinished, the other server must have the renewed bans. In the control nothing is cut."""
    links, home, witness, moderator = Links(), Server("H"), Server("W"), Hostile()
    server, banned = Server("M", witnesses=[witness]), [f"@spam{number}:spam.example" for number in range(1500)]
    links.attach(home, server)
    with set_up():
        start_all([home, witness, server])
        room = home.create()
        Background(server.join, room, [home], "verified", 60)
        require(within(60, lambda: join_status(server, room).get("stage") == "resident"), f"the join: {join_status(server, room)}")
        levels = home.ok("an entry", in_room(room, "entry?type=m.room.power_levels&state_key=&inline=false")).json["event"]["content"]
        home.send(room, "m.room.power_levels", levels | {"users": {server.user: 90, moderator.user: 50}}, state_key="")
        last, auth = moderator.become_member(home, room)
        bans = []
        for user in banned:
            bans.append(moderator.event(room, "m.room.member", {"membership": "ban"}, [last], auth, state_key=user, depth=20 + len(bans)))
            last = event_id(bans[-1])
        require(moderator.push(home, bans, 30), "the bans are refused")
        require_alike([home, server], room, last, 60)
        require_alike([home, server], room, home.say(room), 60)
    kick = Background(patiently, 5, lambda: try_membership(server, room, moderator.user, "leave", server.user))
    while kick.is_alive() and home.membership(room, moderator.user) == "join":
        time.sleep(0.005)
    time.sleep(0.03)  # for the kick's receipt
    CONTROL or links.separate([server], [home, witness])
    if (reply := kick.result()).status != 200 or reply.json["renewed"]["unfinished"]:
        return f"the kick gets {reply.status}, and is not said to be finished"
    server.wipe()

    def is_renewed(user):
        event = home.ok("an entry", in_room(room, f"entry?type=m.room.member&state_key={user}&inline=false")).json.get("event")
        return event and event["sender"] == server.user
    require(within(20, lambda: all(map(is_renewed, banned))), f"the answer says {reply.json['renewed']}, and some are on no server")


run([moved_folder_makes_no_key_in_place_of_the_true_one, restore_recalls_no_retired_key_from_old_notes,
     folder_of_a_drill_beside_a_running_server_is_old_later, folder_of_a_drill_is_old_in_the_place_of_the_real_one,
     snapshot_from_amid_a_change_of_key_destroys_no_newer_key, start_without_the_key_s_flag_brings_no_retired_key_back,
     deletions_destroy_no_undelivered_event_of_a_former_replica, room_of_a_former_replica_alone_can_be_deleted,
     renewal_of_a_stand_in_needs_a_second_disk], seconds=240)
