"""Damaged and old disks, removals, members and joins."""
import io
import shutil
import signal
import tarfile
import time

from lib.federation import API, Network, Server, in_room, require_alike, start_all
from lib.hostile import Hostile, canonical
from lib.hand_made import HandMade
from lib.members import Front, Links
from lib.scenarios import CONTROL, FOLDER, eventually, must_hold, require, run, set_up, stated_limit, throughout

STREAMED = ("history", "log", "packed", "chunk")  # a `Front` must give these a length


def stop(server):
    server.process.terminate()
    server.process.wait()


@set_up()
def require_pair(first, second, room):
    second.settle_in(room, [first])
    require_alike([first, second], room, first.say(room))


def told(servers, room):
    answers = {str(server): server.ok("the state", in_room(room, "state?inline=false")).json for server in servers}
    return {label: (it["state_hash"][:6], f"caught_up: {it['caught_up']}") for label, it in answers.items()}


@stated_limit
def removed_server_gets_back_into_a_closed_room():
    """In a partition, A bans B's only user and closes the room. On B a second user joins and takes a name, which the
    resolution upholds. Within a minute of the heal both must have one state. In the control the room stays public."""
    first, second, network = Server("A"), Server("B"), Network()
    network.attach(first, second)
    start_all([first, second])
    room, other = first.create(), f"@other:{second.name}"
    require_pair(first, second, room)
    with set_up():
        network.cut_off(second)
        time.sleep(1)
        first.set_membership(room, second.user, "ban")
        CONTROL or first.send(room, "m.room.join_rules", {"join_rule": "invite"}, state_key="")
        second.set_membership(room, other, "join")
        second.send(room, "m.room.member", {"membership": "join", "displayname": "Other"}, state_key=other, sender=other)
    network.heal()

    def check():
        answers = told([first, second], room)
        require(answers["A"][0] == answers["B"][0], f"they differ: {answers}")
    eventually(60, check)


@must_hold
def backup_on_a_new_machine_keeps_a_ban():
    """A server without replicas loses its folder and its notes, and gets a backup that lacks a ban. The only other resident is paused. The
    banned server says that there is nothing new, and must still be kept out. In the control the folder is kept."""
    first, second, banned = Server("A"), Server("B"), Hostile()
    start_all([first, second])
    require_pair(first, second, room := first.create())
    with set_up():
        join, _ = banned.become_member(first, room)
        backup = first.ok("a backup", f"{API}/backup").body
        require_alike([first, second], room, first.set_membership(room, banned.user, "ban"))
    second.process.send_signal(signal.SIGSTOP)
    if CONTROL:
        first.kill()
    else:
        first.wipe()
        for notes in FOLDER.glob("roomstate-age-*"):
            shutil.rmtree(notes)
        tarfile.open(fileobj=io.BytesIO(backup)).extractall(first.data)
    banned.stock_reply = 200, {}, canonical({"heads": [join], "caught_up": True, "epoch": 1, "length": 1, "digest": 0, "contacts": []})
    first.launch()

    def check():
        reply = first.call(in_room(room, "send"), {"sender": first.user, "type": "m.room.message", "content": {"body": "SECRET"}})
        require(reply.status != 200 or b"SECRET" not in banned.read(first, room, [reply.json["event_id"]]),
                f"A has the user as {reply.status == 200 and first.membership(room, banned.user)}, and shows its server a new message")
    throughout(30, check)


def put_back_the_machine(server, meanwhile):
    """Stops a server, and gives it the folder and the notes of its age that it had before `meanwhile`. A control keeps its own."""
    stop(server)
    (notes := FOLDER / "notes").mkdir()
    server.flags.append(f"--set=age_notes={notes}")
    stop(server.start())
    copies = {it: shutil.copytree(it, f"{it}.copy") for it in (server.data, notes)}
    with set_up():
        server.start()
        meanwhile()
    stop(server)
    for folder, copy in () if CONTROL else copies.items():
        shutil.rmtree(folder)
        shutil.copytree(copy, folder)


def require_the_ban_on_a_machine_that_is_put_back(unless):
    """The whole machine of a server without replicas is put back to before a ban, while the only other resident is paused."""
    first, second, banned = Server("A"), Server("B"), Hostile()
    start_all([first, second])
    require_pair(first, second, room := first.create())
    banned.become_member(first, room)
    put_back_the_machine(first, lambda: require_alike([first, second], room, first.set_membership(room, banned.user, "ban")))
    second.process.send_signal(signal.SIGSTOP)
    first.launch()

    def check():
        if (reply := first.state(room)).status == 200 and not unless(reply.json):
            require(first.membership(room, banned.user) == "ban", f"A has the banned user as joined, with caught_up: {reply.json['caught_up']}")
    throughout(25, check)


@stated_limit
def machine_that_is_put_back_keeps_a_ban():
    """A server whose machine is put back to before a ban must not show the user as joined. In the control nothing is put back."""
    require_the_ban_on_a_machine_that_is_put_back(unless=lambda _: False)


@must_hold
def machine_that_is_put_back_says_that_it_has_heard_nobody():
    """A server whose machine is put back to before a ban must have it, or say that it has heard nobody. In the control nothing is put back."""
    require_the_ban_on_a_machine_that_is_put_back(unless=lambda state: not state["caught_up"] and state.get("heard") == [])


@stated_limit
def one_refusal_does_not_put_a_mirror_in_doubt():
    """The room's one live server, which has only joined, refuses the room's mirror everything. The mirror has every event, and must go on saying
    that it has caught up. In the control nothing is refused."""
    files, links = HandMade().write(), Links()
    mirror, other = Server("M", data=files.imported), Server("R", keys=files.keys)
    links.attach(mirror, other)
    front = Front(links, mirror, other)
    with set_up():
        start_all([mirror, other])
        other.settle_in(files.id, [mirror])
    if not CONTROL:
        front.meddle = lambda *_: (403, b'{"errcode":"M_FORBIDDEN","error":"no"}')
    throughout(45, lambda: require(mirror.ok("the state", in_room(files.id, "state?inline=false")).json["caught_up"], "it says caught_up: false"))


@must_hold
def replica_that_comes_back_with_a_loss_hides_no_room():
    """A server drops its replica and makes a room. Its folder and the note of its age are both lost, and its next start names that
    replica again. It must not answer 404 for the room before the loss is accepted. In the control the note is kept."""
    server, replica = Server("S"), Server("R")
    server.flags.append(f"--set=age_notes={FOLDER / 'notes'}")
    replica.name_as("replica", [server])
    alone = list(server.flags)
    server.name_as("replica", [replica])
    start_all([server, replica])
    server.create()
    for it in server, replica:
        it.kill()
    paired, server.flags = server.flags, alone
    room = server.start().create()
    server.wipe()
    if not CONTROL:
        shutil.rmtree(FOLDER / "notes")
    server.flags = paired
    start_all([server, replica])

    def check():
        reply = server.state(room)
        require(reply.status == 503, f"the room is {reply}, with the losses {server.ok('the status', f'{API}/status').json.get('losses')}")
    throughout(10, check)


run([replica_that_comes_back_with_a_loss_hides_no_room,
     removed_server_gets_back_into_a_closed_room,
     backup_on_a_new_machine_keeps_a_ban,
     machine_that_is_put_back_keeps_a_ban,
     machine_that_is_put_back_says_that_it_has_heard_nobody,
     one_refusal_does_not_put_a_mirror_in_doubt], seconds=120)
