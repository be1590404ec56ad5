"""Keys, new machines, moves and settings, used as the operator's guide says."""
import base64
import json
import os
import shutil
import time
from http.client import HTTPSConnection
from pathlib import Path

from lib.clients import Person, become_member
from lib.federation import (
    API,
    HONEST,
    escape,
    exchange,
    in_room,
    patiently,
    ports,
    require_alike,
    start_all,
    tls_files,
)
from lib.hand_made import HandMade
from lib.hostile import (
    MATRIX,
    Hostile,
    SigningKey,
    canonical,
    client_tls,
    event_id,
    new_key,
    now_ms,
    public,
    signature,
    unsigned_request,
)
from lib.operating import Operated, replicas
from lib.scenarios import (
    CONTROL,
    FOLDER,
    execute,
    must_hold,
    program,
    require,
    run,
    set_up,
    spawn,
    throughout,
    within,
)


def matrix_server():
    """An honest one, written by hand."""
    server = Hostile()
    server.agent = "Synapse/1"
    return server


def holder_of_key(server):
    """Signs with the key that a server has now."""
    holder, (_, name, seed) = Hostile(), server.key.read_text().split()[:3]
    holder.name, holder.user, holder.key_id, holder.key = server.name, server.user, f"ed25519:{name}", SigningKey(base64.b64decode(seed + "="))
    return holder


@set_up()
def replace_key(server):
    server.change_key()
    server.restart()
    server.require_ready()


@set_up()
def move(server):
    export, done = server.export_all()
    server.stop()
    require(done.returncode == server.import_all(export).returncode == 0, "the move fails")
    server.start()


def require_drop(server, room, relay, holder, parent):
    """The relay pushes a new message under the holder's key. `parent` is a message of the same user."""
    forged = holder.message(room, [parent], server.event(room, parent).json["auth_events"], "forged")
    with set_up():
        require(relay.push(server, [forged], 30), "the transaction is refused")
    throughout(2, lambda: require(server.event(room, event_id(forged)).status != 200, "a new message under the retired key is taken"))


class LostMachine:
    """Only a copy of the signing key is left, as in a backup of /etc/roomstate under the systemd unit."""

    @set_up()
    def __init__(self):
        self.server = Operated("A", clients=True).start()
        ada = Person(self.server, "ada")
        self.room = ada.create()
        self.event, self.key = ada.say(self.room), self.server.key.read_text()
        self.server.wipe()
        shutil.rmtree(self.server.key.parent)
        self.server.key.parent.mkdir()

    def require_loss_with_the_right_key(self):
        server = self.server
        server.key.write_text(self.key)
        server.launch()
        server.gets_ready(15)
        wrong = {"an acknowledged event gets 404": server.event(self.room, self.event).status == 404,
                 "an empty backup gets 200": server.call(f"{API}/backup").status == 200,
                 "a stranger registers as ada": Person(server, "ada", register=False).try_to_register().status == 200}
        require(not any(wrong.values()), ", ".join(what for what in wrong if wrong[what]))
        require(not (CONTROL and server.has_exited()), "the server does not start")


@set_up()
def nginx_before(server, token):
    """Runs Debian's nginx on dist/nginx.conf, with other ports and certificates. Returns a way to ask the local API through it."""
    port, (_, certificate, key) = next(ports), tls_files()
    text = (Path(os.environ["ROOMSTATE_SOURCE"]) / "dist/nginx.conf").read_text()
    for old, new in {"listen 8448": f"listen {HONEST}:{next(ports)}", "listen 443": f"listen {HONEST}:{port}", ":8228": f":{server.api_port}",
                     "/etc/roomstate/fullchain.pem": certificate, "/etc/roomstate/privkey.pem": key}.items():
        text = text.replace(old, str(new))
    (folder := FOLDER / "nginx").mkdir()
    places = " ".join(f"{it}_temp_path {it};" for it in ("client_body", "proxy", "fastcgi", "uwsgi", "scgi"))
    (folder / "nginx.conf").write_text(f"daemon off; master_process off; user root; pid pid; events {{}} http {{ access_log off; {places}\n{text} }}")
    spawn([shutil.which("nginx") or "/usr/sbin/nginx", "-p", folder, "-c", "nginx.conf", "-e", "log"])

    def ask(path):
        return exchange(HTTPSConnection(HONEST, port, context=client_tls(), timeout=30), "GET", f"/roomstate{path}", None, {"Authorization": f"Bearer {token}"})
    require(within(30, lambda: ask("/ready").status == 200), "nginx does not answer")
    return ask


@must_hold
def other_key_under_its_id_drops_no_parked_event():
    """A join is posted and acknowledged while its server is down. That server comes back reinstalled, with a new key under the old ID.
    The operator then approves the old key. The join must resolve. In the control its server stays down."""
    origin, made = matrix_server(), HandMade()
    origin.shown, made.keys[origin.name] = None, origin.key
    join = made.add("m.room.member", {"membership": "join"}, [made.levels, made.rules], origin.name, state_key=f"@user:{origin.name}")
    del made.keys[origin.name]
    room = made.write()
    server = Operated("A", keys=room.keys).start()
    with set_up():
        require(join in server.post(room.lines) and server.event(room.id, join).status == 409, "the join is not parked")
        if not CONTROL:
            origin.shown = new_key()
            require(within(90, lambda: public(origin.shown).encode() in server.call(f"{API}/keys").body), "the new key is not fetched")
    within(3, lambda: server.event(room.id, join).status == 404)
    server.do("keys", "approve", origin.name, origin.key_id, f"--key={public(origin.key)}")
    require(within(15, lambda: server.state(room.id, join).status == 200), f"an acknowledged and well signed event gets {server.event(room.id, join)}")


@must_hold
def failed_start_hides_no_lost_machine():
    """On a new machine, the first start fails because the key's copy cannot be read. The operator mends that, and starts again.
    The empty folder must be a loss. In the control the first copy is good."""
    lost = LostMachine()
    if not CONTROL:
        with set_up():
            lost.server.key.write_bytes(lost.key.encode("utf-16"))
            lost.server.launch()
            require(lost.server.process.wait(60) == 2, "the start does not fail")
    lost.require_loss_with_the_right_key()


@must_hold
def start_before_the_key_is_back_hides_no_lost_machine():
    """On a new machine, the server is started before its key is in place, and makes one. The operator stops it, and puts the true key
    back. The empty folder must be a loss. In the control the key is there at the first start."""
    lost = LostMachine()
    if not CONTROL:
        lost.server.start().stop()
    lost.require_loss_with_the_right_key()


@must_hold
def another_key_s_mark_hides_no_lost_machine():
    """A new machine is installed as the guide says, with `roomstate key`. The backup of /etc/roomstate is then copied over that.
    The empty folder must be a loss. In the control `roomstate key` is not run."""
    lost = LostMachine()
    if not CONTROL:
        with set_up():
            require(execute(program("roomstate"), "key", lost.server.key, "--name", lost.server.name).returncode == 0, "no key is made")
    lost.require_loss_with_the_right_key()


@must_hold
def start_without_the_key_s_flag_retires_no_key():
    """A replica is started once by hand, without the unit's `--signing-key`. At its next ordinary start it must get ready and send.
    In the control that flag is there both times."""
    server, _ = pair = replicas("AB")
    start_all(pair)
    with set_up():
        server.say(room := server.create())
        server.stop()
    flags, place = list(server.flags), server.flags.index("--signing-key")
    if not CONTROL:
        del server.flags[place:place + 2]
    server.launch()
    server.gets_ready(30)
    server.stop()
    server.flags = flags
    server.launch()
    server.require_ready(30)
    server.say(room)


@must_hold
def own_retired_key_reads_nothing():
    """A server replaces its key as the guide says. A request to that same server under the old key must not read a private room.
    In the control the old key is not in its `keys` file."""
    server = Operated("A").start()
    with set_up():
        room, holder = server.create("invite"), holder_of_key(server)
        server.change_key()
        if CONTROL:
            del server.flags[-2:]
        server.restart()
        server.require_ready()
        event = server.say(room, "a later secret")
    require(b"a later secret" not in holder.read(server, room, [event]), "the retired key reads what was said in a private room after the change")


@must_hold
def own_retired_key_pushes_no_event():
    """A server replaces its key. A new message that is pushed to it under its own old key must be dropped. In the control it is pushed
    to another resident."""
    server, other = pair = [Operated("A"), Operated("B")]
    start_all(pair)
    with set_up():
        other.settle_in(room := server.create(), [server])
        (relay := matrix_server()).become_member(server, room)
        holder = holder_of_key(server)
        replace_key(server)
        require_alike(pair, room, event := server.say(room))
    require_drop(other if CONTROL else server, room, relay, holder, event)


def require_nothing_forged(server, room, thief, auth, forged):
    """The thief, who has a server in the room, pushes a forged event, and then a message of its own that cites it."""
    thief.answer = lambda path, _: "get_missing_events" in path and {"events": [forged]}
    with set_up():
        require(thief.push(server, [forged, thief.message(room, [event_id(forged)], auth), forged], 30), "the transaction is refused")
    throughout(5, lambda: require(server.event(room, event_id(forged)).status != 200, "the forged event is in the room"))


def retired_key_signs_no_event_for_a_thief_in_the_room():
    """A server replaces its stolen key, and the thief signs a new message with that. In the control it signs with a key of its own."""
    server = Operated("A").start()
    with set_up():
        thief, holder = Hostile(), holder_of_key(server)
        _, auth = thief.become_member(server, room := server.create())
        replace_key(server)
        holder.key = new_key() if CONTROL else holder.key
        parent = server.say(room)
        forged = holder.message(room, [parent], server.event(room, parent).json["auth_events"], "forged")
    require_nothing_forged(server, room, thief, auth, forged)


def notary_s_retired_key_vouches_for_no_key():
    """A room's notary replaces its stolen key. With that, the thief vouches for a new key of a server that has gone, and signs a message
    in its name. In the control it vouches with a key of its own."""
    notary, server = pair = [Operated("A"), Operated("B")]
    start_all(pair)
    with set_up():
        thief, victim, holder = Hostile(), Hostile(), holder_of_key(notary)
        server.settle_in(room := notary.create(), [notary])
        _, auth = thief.become_member(server, room)
        _, victim_s_auth = victim.become_member(server, room)
        replace_key(notary)
        require_alike(pair, room, notary.say(room))
        holder.key = new_key() if CONTROL else holder.key
        victim.shown, victim.key_id, victim.key = None, "ed25519:forged", new_key()
        forged = victim.message(room, [server.say(room)], victim_s_auth, "forged")
        document = {"server_name": victim.name, "valid_until_ts": victim.valid_until, "old_verify_keys": {},
                    "verify_keys": {victim.key_id: {"key": public(victim.key)}}}
        document["signatures"] = {it.name: {it.key_id: signature(it.key, document)} for it in (victim, holder)}
        proof = f'X-Matrix origin="{victim.name}",destination="{server.name}",key="{victim.key_id}",sig="{signature(victim.key, {})}"'
        path = f"{MATRIX}/v1/make_join/{escape(room)}/{escape(victim.user)}?ver=12"
        unsigned_request(server, "GET", path, None, {"Authorization": proof, "X-Roomstate-Key": canonical(document)})
    require_nothing_forged(server, room, thief, auth, forged)


@must_hold
def banned_server_ends_no_loss_after_a_move():
    """After its backup, A moves its rooms as events, Y joins, and X's user is banned. A is restored, with its `age_notes` intact, while
    Y is down. X has not heard of its ban, and must not end the wait. In the control there is no move."""
    server, banned, other = servers = [Operated(label) for label in "AXY"]
    start_all(servers)
    with set_up():
        banned.settle_in(room := server.create(), [server])
        for _ in range(100):
            server.say(room)
        time.sleep(3)  # for them to meet each other
        backup = server.backup()
        if not CONTROL:
            move(server)
        other.settle_in(room, [server])
        time.sleep(4)
        banned.kill()
        require_alike([server, other], room, ban := server.set_membership(room, banned.user, "ban"))
        other.kill()
        server.stop()
        server.unpack(backup)
        banned.start()
        server.launch_until_alive()
    if within(25, lambda: server.state(room).status == 200):
        require(server.membership(room, banned.user) == "ban", f"the wait has ended, the banned user is joined, and the ban gets {server.event(room, ban)}")


@must_hold
def folder_from_before_a_move_is_old():
    """The server is moved to `new-data`, and acknowledges a ban there. It is then started on its old folder again, as by a unit that
    was not changed. That must be a loss. In the control the old folder is put at the new path."""
    server = Operated("A").start()
    with set_up():
        server.set_membership(room := server.create(), troll := f"@troll:{server.name}", "join")
        old = server.data
        move(server)
        ban = server.set_membership(room, troll, "ban")
        server.stop()
    if CONTROL:
        shutil.rmtree(server.data)
        old.rename(server.data)
    else:
        server.use_folder(old)
    server.launch()
    server.gets_ready(15)
    wrong = {"an acknowledged ban gets 404": server.event(room, ban).status == 404,
             "the banned user can send": server.try_to_say(room, sender=troll).status == 200,
             "a backup without the ban gets 200": server.call(f"{API}/backup").status == 200}
    require(not any(wrong.values()), ", ".join(what for what in wrong if wrong[what]))


@must_hold
def move_without_room_notaries_keeps_every_event():
    """B has a vanished server's key only from the room's notary, and then sets `believe_room_notaries = false`. The script of "Moving
    rooms as events" must fail, or its files must bring B's acknowledged message along. In the control that setting stays."""
    notary, vanished, server = servers = [Operated(label) for label in "NVB"]
    start_all(servers)
    with set_up():
        vanished.settle_in(room := notary.create(), [notary])
        require_alike([notary, vanished], room, vanished.say(room))
        vanished.kill()
        server.settle_in(room, [notary])
        event = server.say(room)
        notary.kill()
        server.flags += ["--set=federation.believe_room_notaries=false"] * (not CONTROL)
        server.restart()
        server.require_ready()
    export, done = server.export_all()
    if done.returncode and not CONTROL:
        return "the script refuses"
    server.stop()
    code = server.import_all(export).returncode
    server.start()
    reply = server.state(room, event)
    require(reply.status == 200, f"the export script exits with 0 and the import with {code}, and the state at a resolved event gets {reply}")


@must_hold
def retired_key_of_a_pinned_document_signs_no_request():
    """The `keys` file has a server's key document, as that server publishes it. A key that this document lists as retired must not read
    the room. In the control the same document is fetched."""
    origin, retired = matrix_server(), new_key()
    document = {"server_name": origin.name, "valid_until_ts": origin.valid_until, "verify_keys": {origin.key_id: {"key": public(origin.key)}},
                "old_verify_keys": {"ed25519:old": {"key": public(retired), "expired_ts": 1_700_000_000_000}}}
    document |= {"signatures": {origin.name: {origin.key_id: signature(origin.key, document)}}}
    origin.answer = lambda path, _: document if path.startswith("/_matrix/key/v2/server") else None
    (keys := FOLDER / "keys.json").write_text(json.dumps(document))
    server = Operated("A", keys=None if CONTROL else keys).start()
    with set_up():
        origin.become_member(server, room := server.create())
        event = server.say(room, "a secret")
        require(b"a secret" in origin.read(server, room, [event]), "the present key reads nothing")
    origin.key_id, origin.key = "ed25519:old", retired
    require(b"a secret" not in origin.read(server, room, [event]), "a key that the file itself calls retired reads the room")


@must_hold
def move_forgets_no_retirement():
    """A replaces its key, and goes down. B has heard of the change, and is moved. It must still drop a new message that is pushed
    under A's old key. In the control B is only restarted."""
    push_under_retired_key_after_a_move()


@must_hold
def move_forgets_no_retirement_without_notaries():
    """The same in a room that names no notaries."""
    push_under_retired_key_after_a_move(notaries=[])


def push_under_retired_key_after_a_move(**wish):
    origin, server = pair = [Operated("A"), Operated("B")]
    start_all(pair)
    with set_up():
        origin.settle_in(room := server.ok("a new room", f"{API}/rooms", {"creator": server.user} | wish).json["room_id"], [server])
        (relay := matrix_server()).become_member(server, room)
        holder = holder_of_key(origin)
        replace_key(origin)
        require_alike(pair, room, event := origin.say(room))
        origin.kill()
        server.restart() if CONTROL else move(server)
        server.require_ready()
    require_drop(server, room, relay, holder, event)


@must_hold
def move_sends_what_was_queued():
    """A Matrix server is down during a last message and the ban of its user. It must get both after the sender's move.
    In the control the sender is only restarted."""
    server, follower, received = Operated("A").start(), matrix_server(), bytearray()

    def take(path, request):
        if "/send/" in path:
            received.extend(request)
            return {"pdus": {event_id(it): {} for it in json.loads(request)["pdus"]}}
    with set_up():
        follower.answer = take
        follower.become_member(server, room := server.create())
        server.say(room, "first words")
        require(within(30, lambda: b"first words" in received), "nothing is sent")
        follower.answer, follower.stock_reply = lambda *_: None, (502, {}, b"")
        server.say(room, "last words")
        server.set_membership(room, follower.user, "ban")
        if not CONTROL and server.export_all()[1].returncode:
            return "the script refuses"
        server.restart() if CONTROL else move(server)
    follower.answer = take
    require(within(30, lambda: b"last words" in received and b'"ban"' in received), "it gets neither the message nor its ban")


@must_hold
def restore_pins_no_fetched_key():
    """A server is restored. Later a Matrix server's key expires, and it publishes a new one under the same ID. It must be heard again.
    In the control the server is only restarted."""
    server, origin = Operated("A").start(), matrix_server()
    with set_up():
        room = server.ok("a new room", f"{API}/rooms", {"creator": server.user, "notaries": []}).json["room_id"]
        origin.valid_until = now_ms() + 15_000
        join, auth = origin.become_member(server, room)
        server.restart() if CONTROL else server.restore(server.backup())
        server.do("accept-loss")
        server.require_ready()
        time.sleep(max(0, origin.valid_until + 1000 - now_ms()) / 1000)
    origin.key = origin.shown = new_key()
    origin.valid_until = now_ms() + 86_400_000
    message = origin.message(room, [join], auth)
    is_heard = within(30, lambda: origin.push(server, [message]) and server.event(room, event_id(message)).status == 200)
    require(is_heard, f"its requests get {origin.make_join(server, room)}")


@must_hold
def more_copies_than_replicas_stop_the_start():
    """Three replicas have `copies = 3`. They must exit with 2, or be able to acknowledge. In the control it is 2."""
    servers = replicas("ABC", flags=[f"--set=copies={2 if CONTROL else 3}"])
    for server in servers:
        server.launch()
    if not all(server.gets_ready(30) for server in servers):
        return require(not CONTROL and servers[0].process.poll() == 2, "they neither get ready nor exit with 2")
    servers[0].ok("/ready is 200, and a new room", f"{API}/rooms", {"creator": servers[0].user})


@must_hold
def keys_add_passes_over_no_appointment():
    """The line of `keys appoint` is saved with a byte order mark, or through `jq .`. `keys add` must take it, or fail.
    In the control it is saved as printed."""
    notary, resident, heir = servers = [Operated(label) for label in "NRH"]
    start_all(servers)
    forms = {"a byte order mark": lambda line: "\ufeff" + line, "indented JSON": lambda line: json.dumps(json.loads(line), indent=2)}
    ignored = []
    for name, form in forms.items():
        with set_up():
            room = resident.ok("a new room", f"{API}/rooms", {"creator": resident.user, "notaries": [notary.name]}).json["room_id"]
            line = notary.do("keys", "appoint", heir.name, "--room", room)
        (file := FOLDER / "appointment").write_bytes((line if CONTROL else form(line)).encode())
        is_refused = resident.command("keys", "add", room, file).returncode and not CONTROL
        if not is_refused and heir.name.encode() not in resident.ok("the documents", in_room(room, "keys")).body:
            ignored.append(name)
    require(not ignored, f"`keys add` exits with 0 and adds nothing, for {' and '.join(ignored)}")


@must_hold
def member_scrolls_back_behind_nginx():
    """A member's room has had a fork of 150 branches. Behind dist/nginx.conf, `messages` must page back to the create event.
    It needs nginx. In the control there are 50 branches."""
    witness = Operated("W")
    contact, member = Operated("F", [witness]), Operated("M", [witness], [witness])
    start_all([witness, contact, member])
    with set_up():
        contact.settle_in(room := witness.create(), [witness])
        join, auth = (author := matrix_server()).become_member(witness, room)
        branches = [author.event(room, "m.room.message", {"body": str(it)}, [join], auth, depth=20) for it in range(50 if CONTROL else 150)]
        require(len(witness.post(list(map(canonical, branches)))) == len(branches), "a branch is refused")
        require_alike([witness, contact], room, [witness.say(room) for _ in range(30)][-1])
        become_member(member, room, contact)
        member.flags.append("--set=api_token=secret")
        member.restart()
    ask, start = nginx_before(member, "secret"), ""
    for _ in range(50):
        page = patiently(30, lambda: ask(in_room(room, f"messages?limit=20{start}")))  # noqa: B023
        require(page.status == 200, f"the server's own token of {len(start)} bytes gets {page.status}")
        if any(it["event"]["type"] == "m.room.create" for it in page.json["events"]):
            return
        start = f"&from={page.json['next']}"
    require(False, "the pages have no end")


@must_hold
def new_machine_awaits_a_resident_that_is_newer_than_its_backup():
    """C joins after A's backup, and B meets it. B is down while A acknowledges a ban, which C gets. A is restored on a new machine
    while C is down, and must not answer from what B has. In the control A's `age_notes` survive."""
    server, stale, newer = servers = [Operated(label) for label in "ABC"]
    start_all(servers)
    with set_up():
        stale.settle_in(room := server.create(), [server])
        server.set_membership(room, troll := f"@troll:{server.name}", "join")
        time.sleep(3)  # for them to meet each other
        backup = server.backup()
        newer.settle_in(room, [stale])
        time.sleep(6)
        require_alike(servers, room, newer.say(room))
        stale.stop()
        require_alike([server, newer], room, ban := server.set_membership(room, troll, "ban"))
        newer.kill()
        server.kill()
        for notes in list(server.key.parent.glob("roomstate-age-*")) * (not CONTROL):
            shutil.rmtree(notes)
        stale.start()
        server.unpack(backup)
        server.launch_until_alive()
    server.gets_ready(25)
    wrong = {"an acknowledged ban gets 404": server.event(room, ban).status == 404,
             "the banned user can send": server.try_to_say(room, sender=troll).status == 200}
    require(not any(wrong.values()), ", and ".join(what for what in wrong if wrong[what]))


@must_hold
def folder_from_before_a_copy_is_old():
    """The data folder is copied to a new disk, where a ban is acknowledged. The server is then started on the original again.
    It must not deny that ban. In the control the original is put at the new path."""
    server = Operated("A").start()
    with set_up():
        server.set_membership(room := server.create(), troll := f"@troll:{server.name}", "join")
        server.stop()
        shutil.copytree(old := server.data, FOLDER / "new-disk")
        server.use_folder(FOLDER / "new-disk")
        ban = server.start().set_membership(room, troll, "ban")
        server.stop()
    if CONTROL:
        shutil.rmtree(server.data)
        old.rename(server.data)
    else:
        server.use_folder(old)
    server.launch_until_alive()
    server.gets_ready(15)
    require(server.event(room, ban).status != 404, "an acknowledged ban gets 404")


run([folder_from_before_a_copy_is_old,
     member_scrolls_back_behind_nginx, new_machine_awaits_a_resident_that_is_newer_than_its_backup,
     other_key_under_its_id_drops_no_parked_event, failed_start_hides_no_lost_machine, start_before_the_key_is_back_hides_no_lost_machine,
     another_key_s_mark_hides_no_lost_machine, start_without_the_key_s_flag_retires_no_key, own_retired_key_reads_nothing,
     retired_key_signs_no_event_for_a_thief_in_the_room, notary_s_retired_key_vouches_for_no_key,
     own_retired_key_pushes_no_event, banned_server_ends_no_loss_after_a_move, folder_from_before_a_move_is_old,
     move_without_room_notaries_keeps_every_event, retired_key_of_a_pinned_document_signs_no_request, move_forgets_no_retirement,
     move_forgets_no_retirement_without_notaries,
     move_sends_what_was_queued, restore_pins_no_fetched_key, more_copies_than_replicas_stop_the_start, keys_add_passes_over_no_appointment])
