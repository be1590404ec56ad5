"""The operator's tools, used as the operator's guide says."""
import json
import shutil
import signal
import time
from http.client import HTTPConnection

from lib.clients import Person, become_member
from lib.federation import (
    API,
    HONEST,
    escape,
    in_room,
    patiently,
    require_alike,
    start_all,
)
from lib.hand_made import HandMade
from lib.hostile import Hostile, public
from lib.operating import Operated, numbered_room, replicas
from lib.scenarios import (
    CONTROL,
    FOLDER,
    Background,
    eventually,
    execute,
    must_hold,
    program,
    require,
    run,
    set_up,
    throughout,
    within,
)


@must_hold
def empty_folder_at_a_new_path_is_a_loss():
    """`data` names another, empty folder (a new disk, or the default `data` from another working directory), while the old one is
    still there. The key has been used, so the server must not deny its rooms. In the control the old folder is gone."""
    server = Operated("A", clients=True).start()
    with set_up():
        ada = Person(server, "ada")
        event = ada.say(room := ada.create())
        server.stop()
    if CONTROL:
        server.wipe()
    server.use_folder(FOLDER / "new-disk")
    server.launch()
    server.gets_ready(15)
    wrong = {"an acknowledged event gets 404": server.event(room, event).status == 404,
             "an empty backup gets 200": server.call(f"{API}/backup").status == 200,
             "a stranger registers as ada": Person(server, "ada", register=False).try_to_register().status == 200}
    require(not any(wrong.values()), ", ".join(what for what in wrong if wrong[what]))


@must_hold
def import_into_an_emptied_folder_keeps_the_loss():
    """The disk is lost, and the operator imports an old export of one room before the first start. The notes of the folder's age
    survive. The other resident is down. In the control the server is started and stopped before the import."""
    server = Operated("A").start()
    other = Operated("B", [server]).start()
    with set_up():
        other.settle_in(room := server.create(), [server])
        server.set_membership(room, troll := f"@troll:{server.name}", "join")
        export, _ = server.export_all()
        event = server.say(second := server.create())
        require_alike([server, other], room, server.set_membership(room, troll, "ban"))
        server.wipe()
        other.kill()
        if CONTROL:
            server.launch_until_alive()
            server.stop()
    server.import_one(export)
    server.launch()
    server.gets_ready(20)
    wrong = {"a banned user can send": server.try_to_say(room, sender=troll).status == 200,
             "an acknowledged event of another room gets 404": server.event(second, event).status == 404,
             "a backup without that room gets 200": server.call(f"{API}/backup").status == 200}
    require(not any(wrong.values()), ", ".join(what for what in wrong if wrong[what]))


@must_hold
def move_keeps_events_behind_an_assumption():
    """Three acknowledged messages wait behind a gap, and the operator has assumed the state at the next one. The script of
    "Moving rooms as events" must fail, or export them. In the control nothing is assumed, and it fails."""
    made = HandMade()
    made.say("never arrives")
    del made.lines[-1]
    skipped = [made.say(f"message {number}") for number in range(3)]
    after = made.say("after the gap")
    room = made.write()
    server = Operated("A", keys=room.keys).start()
    with set_up():
        require(set(skipped) <= set(server.post(room.lines)), "the messages are not acknowledged")
        if not CONTROL:
            state = {"state": ["$" + room.id[1:], *made.auth, made.rules]}
            reply = server.ask("PUT", in_room(room.id, f"assumptions/state/{escape(after)}"), state)
            require(reply.status == 200, f"the assumption gets {reply}")
        require(all(server.event(room.id, it).status == 200 for it in skipped), "the server lacks the messages")
    export, done = server.export_all()
    if done.returncode:
        return "the script refuses"
    server.stop()
    code = server.import_all(export).returncode
    server.launch_until_alive()
    server.gets_ready(20)
    lost = [it for it in skipped if server.event(room.id, it).status != 200]
    require(not lost, f"the export script exits with 0 and the import with {code}, and {len(lost)} of 3 acknowledged messages are gone")


def witnessed_room():
    """A public room on W, V and F. Returns those, and the room."""
    maker = Operated("W")
    others = [Operated(label, [maker]) for label in "VF"]
    start_all([maker, *others])
    with set_up():
        room = maker.create()
        for server in others:
            server.settle_in(room, [maker])
        time.sleep(3)  # for them to meet each other
        require_alike([maker, *others], room, maker.say(room))
    return maker, *others, room


@must_hold
def member_without_witnesses_has_not_left():
    """The operator takes the witnesses out of a member's settings, and restarts it. Its user is still in the room, so no answer may say
    that she is not. In the control the witnesses stay."""
    maker, witness, contact, room = witnessed_room()
    member = Operated("M", [maker], [maker, witness], clients=True).start()
    with set_up():
        become_member(member, room, contact)
        ada = Person(member, "ada")
        ada.join(room)
        eventually(20, lambda: require(ada.sync() and ada.places.get(room) == "join", "ada's sync lacks the room"))
    if not CONTROL:
        member.drop_flags("--witness")
    member.stop()
    member.launch()
    if not member.gets_ready(20):
        return "it is not ready"
    with set_up():
        require(maker.membership(room, ada.id) == "join", "ada is not in the room")

    def check():
        sync, joined = ada.ask("GET", "sync", since=ada.since), ada.ask("GET", "joined_rooms")
        lists = {"joined_rooms": joined, "GET /users/{user}/rooms": member.call(f"{API}/users/{escape(ada.id)}/rooms")}
        wrong = [f"{name} gets 200 without the room" for name, it in lists.items() if it.status == 200 and room.encode() not in it.body]
        wrong += ["/sync says that she has left"] * (sync.status == 200 and room in sync.json["rooms"]["leave"])
        require(not wrong, ", ".join(wrong))
    ada.ask("GET", "sync", since=ada.since, timeout_=2000)
    throughout(5, check)


@must_hold
def replicas_of_a_member_park_nothing():
    """One of two replicas joins a room as a member. Nothing is amiss, so `status` must exit with 0 on both, the alert `EventsWait`
    must stay quiet, and the script of "Moving rooms as events" must run. In the control it joins as a resident."""
    maker, witness, contact, room = witnessed_room()
    pair = replicas("AB", [maker], [maker, witness])
    start_all(pair)
    with set_up():
        until = "resident" if CONTROL else "verified"
        require(pair[0].join(room, [contact], until).reached(until), "A cannot join")
        pair[0].say(room, patience=30)

    def check():
        for server in pair:
            found = server.command("status").returncode, server.metric("roomstate_parked_events"), server.export_all()[1].returncode
            require(found == (0, 0, 0), "on {} `status` exits with {}, {:.0f} event is parked, and the export script exits with {}".format(server, *found))
    eventually(40, check)


@must_hold
def deleted_room_invites_nobody():
    """The operator deletes a room. The server must then refuse that room's invites, which its users cannot accept anyway.
    In the control the room is not deleted, and the user can accept."""
    server, remote = Operated("A", clients=True).start(), Operated("X", clients=True).start()
    with set_up():
        ada, carol, host = Person(server, "ada"), Person(server, "carol"), Person(remote, "host")
        ada.join(room := host.create(), remote)
        ada.say(room)
        if not CONTROL:
            server.do("delete-room", room)
    patiently(10, lambda: host.ask_in(room, "POST", "invite", {"user_id": carol.id}))
    if not within(5, lambda: carol.sync() and carol.places.get(room) == "invite"):
        return "the invite is refused"
    join = patiently(20, lambda: carol.ask("POST", f"join/{escape(room)}", {}))
    require(CONTROL and join.status == 200, f"an invite to the deleted room is signed, stored and shown, and accepting it gets {join}")


@must_hold
def replicas_restored_in_turn_revive_no_token():
    """Both replicas are restored, one after the other, and the loss is accepted on each. A token that was logged out after the
    backup must not work again, and nobody may register a lost name. In the control both run before the first `accept-loss`."""
    first, second = pair = replicas("AB", clients=True)
    start_all(pair)
    with set_up():
        ada = Person(second, "ada")
        ada.say(ada.create())
        time.sleep(3)
        backups = [server.backup() for server in pair]
        ada.ok("POST", "logout", {})
        Person(second, "bob")
        for server, backup in zip(pair, backups):
            server.kill()
            server.unpack(backup)
        for server in pair if CONTROL else [first]:
            server.launch_until_alive()
        time.sleep(3)
        first.do("accept-loss")
        if not CONTROL:
            second.launch_until_alive()
    second.gets_ready(10)
    second.do("accept-loss")
    second.require_ready()
    wrong = {"a token that was logged out works again": ada.ask("GET", "account/whoami").status == 200,
             "the old registration token gets a lost name": Person(second, "bob", register=False).try_to_register().status == 200}
    require(not any(wrong.values()), ", and ".join(what for what in wrong if wrong[what]))


@must_hold
def second_import_keeps_the_first_one_s_keys():
    """A server was reinstalled, and kept its key's ID. A room from before that and one from after it are imported, each with its own
    keys. Both must stay verifiable with `GET /keys`. In the control the second import is given both keys."""
    server, rooms, keys = Operated("A"), [], []
    for number in range(2):
        made = numbered_room(number)
        files = made.write()
        keys = keys * CONTROL + [public(made.keys[made.CREATOR])]
        files.keys.write_text(json.dumps({made.CREATOR: {"ed25519:a": keys}}))
        if execute(program("roomstate"), "import", files.events, "--keys", files.keys, "--data", server.data).returncode == 0:
            rooms.append((files.id, made.heads[0]))
        shutil.rmtree(files.events.parent)
    server.start()
    (FOLDER / "keys.json").write_bytes(server.ok("the keys", f"{API}/keys").body)
    for room, head in rooms:
        (FOLDER / "certificate").write_bytes(server.ok("a history", in_room(room, f"history?at={escape(head)}")).body)
        done = execute(program("roomstate"), "verify", FOLDER / "certificate", "--keys", FOLDER / "keys.json", "--at", head)
        require(done.returncode == 0, f"a room's certificate does not verify: {(done.stdout + done.stderr)[:200]}")


@must_hold
def notary_alert_ends_when_the_notary_is_back():
    """A join fails while the room's only notary is down. The operator brings it back, as the guide says. The alert `NoNotaryInReach`
    and the red line in `status` must end. In the control the notary stays up."""
    notary, resident, newcomer = servers = [Operated(label) for label in "ABN"]
    start_all(servers)
    with set_up():
        resident.settle_in(room := notary.create(), [notary])
    if not CONTROL:
        notary.kill()
    newcomer.join(room, [resident], patience=5)
    newcomer.kill()
    if not CONTROL:
        notary.start()
    with set_up():
        require_alike([notary, resident], room, notary.say(room, patience=30))
    is_quiet = within(90, lambda: resident.metric("roomstate_rooms_without_notary_in_reach") == 0)
    require(is_quiet, "90 s after the notary's return, and while syncing with it, the resident says that no notary is in reach")


@must_hold
def returning_replica_deletes_no_restored_room():
    """A room is deleted on both replicas. With B away and taken off the list, A is restored from before that, the loss is accepted,
    and people talk in the room again. When B is put back on the list, the room must stay. In the control B was never taken off, and
    `accept-loss` gave it up."""
    first, second = pair = replicas("AB")
    start_all(pair)
    with set_up():
        first.say(room := first.create())
        backup = first.backup()
        for server in pair:
            server.do("delete-room", room)
        second.stop()
        settings = list(first.flags)
        if CONTROL:
            first.flags.append("--set=copies=0")
        else:
            first.drop_flags("--replica")
        first.restore(backup)
        first.do("accept-loss")
        first.require_ready()
        event = first.say(room, "weeks later")
        require(first.has_on_disk("weeks later"), "the event cannot be found on the disk")
        first.flags = settings
        first.restart()
    second.launch()
    for server in pair:
        server.gets_ready(20)

    def check():
        reply = first.event(room, event)
        require(reply.status == 200 or reply.status != 404 and first.has_on_disk("weeks later"),
                f"an acknowledged event is gone from all disks, with {len(first.status()['losses'])} known losses: {reply}")
    throughout(5, check)


@must_hold
def stream_after_a_move_repeats_nothing():
    """The rooms are moved as events, and a program goes on with its stream's token while another resident is slow to answer.
    Each event must come once, or its room must say `limited`. In the control that resident answers at once."""
    server, other = Operated("A").start(), Operated("B").start()
    path = f"{API}/users/{escape(server.user)}/stream?limit=50&timeout=500"
    with set_up():
        other.settle_in(room := server.create(), [server])
        require_alike([server, other], room, event := server.say(room))
        token = server.ok("the stream", path).json["next"]
        export, _ = server.export_all()
        server.stop()
        require(server.import_all(export).returncode == 0, "the import fails")
    if not CONTROL:
        other.process.send_signal(signal.SIGSTOP)
    server.launch_until_alive()
    if CONTROL:
        server.require_ready()
    for turn in range(8):
        answer = server.call(f"{path}&from={token}")
        other.process.send_signal(signal.SIGCONT)
        if answer.status != 200:
            time.sleep(0.5)
            continue
        token = answer.json["next"]
        for news in answer.json["rooms"]:
            is_repeated = any(it["event_id"] == event for it in news.get("events", []))
            require(news.get("limited") or not is_repeated, f"answer {turn + 1} gives all of the room's events again, without `limited`")


@must_hold
def backup_leaves_the_descriptors_free():
    """With 1,024 descriptors, a server has 185 rooms that a Matrix server keeps loaded, which is within their share. A backup must succeed,
    and 120 long polls must then leave it able to answer. In the control no backup is taken."""
    server, matrix = Operated("A"), Hostile()
    matrix.agent, matrix.answer = "Synapse/1", lambda path, _: {"pdus": {}} if "/send/" in path else None
    with set_up():
        server.launch_until_alive("prlimit", "--nofile=1024:1024")
        for _ in range(185):
            if (made := server.call(f"{API}/rooms", {"creator": server.user})).status == 200:
                matrix.become_member(server, room := made.json["room_id"])
        token = server.ok("the timeline", in_room(room, "timeline")).json["next"]
    if not CONTROL:
        server.backup()
    time.sleep(3)
    for _ in range(120):
        Background(server.call, in_room(room, f"timeline?from={token}&timeout=30000"), None, 40)
    time.sleep(3)
    health = server.call("/health", timeout=15)
    require(health.status == 200, f"/health gets {health}, and the log ends with: {server.log.read_text()[-80:]}")


@must_hold
def room_works_after_deletion_and_a_new_join():
    """A room is deleted on every replica, as the guide says, and joined again. If that join succeeds, its user must be able to send.
    In the control the operator also runs `--undo` on the other replicas."""
    (first, *others), remote = replicas("ABC"), Operated("X")
    start_all([first, *others, remote])
    with set_up():
        first.settle_in(room := remote.create(), [remote])
        require_alike([first, *others], room, first.say(room))
        for server in first, *others:
            server.do("delete-room", room)
        for server in others * CONTROL:
            server.do("delete-room", room, "--undo")
    if not first.join(room, [remote], "resident").reached("resident"):
        return "the join is refused"
    reply = patiently(45, lambda: first.try_to_say(room, txn_id="again"))
    require(reply.status == 200, f"the join succeeds, and 45 s later a send still gets {reply}")


@must_hold
def appointment_reaches_a_resident_that_was_down():
    """A room's only notary appoints another, while the other resident is being restarted. The two then talk for 30 seconds, and the
    first notary goes for good. A new server must be able to join. In the control that resident is up during the appointment."""
    notary, heir, resident, newcomer = servers = [Operated(label) for label in "ABCN"]
    start_all(servers)
    with set_up():
        resident.settle_in(room := notary.create(), [notary])
        time.sleep(6)  # for them to meet each other
        if not CONTROL:
            resident.stop()
        notary.do("keys", "appoint", heir.name)
        time.sleep(2)
        if not CONTROL:
            resident.start()
        for _ in range(6):
            require_alike([notary, resident], room, notary.say(room))
            time.sleep(5)
    notary.kill()
    join = newcomer.join(room, [resident], patience=45)
    require(join.reached("verified"), f"the appointed notary is up, but the join gets {join}")


@must_hold
def loss_accepted_without_clients_closes_registration():
    """The operator keeps the `[client]` settings out while restoring, accepts the loss, and then starts as usual. The old registration
    token must not get a lost name. In the control those settings are there throughout."""
    server = Operated("A", clients=True).start()
    with set_up():
        Person(server, "ada")
        backup = server.backup()
        Person(server, "bob")
        server.has_clients = CONTROL
        server.restore(backup)
        server.do("accept-loss")
        server.has_clients = True
        server.restart()
        server.require_ready()
    require(Person(server, "bob", register=False).try_to_register().status != 200, "the old registration token gets a lost name")


@must_hold
def deleted_room_is_in_no_user_s_list():
    """A room is deleted after a restart, before anybody has read a stream. Its user's list must not have it as joined.
    In the control the stream is read between the restart and the deletion."""
    server = Operated("A").start()
    path = f"{API}/users/{escape(server.user)}/"
    for _ in range(3):
        with set_up():
            room = server.create()
            server.ok("the stream", path + "stream")
            server.restart()
            server.require_ready()
            if CONTROL:
                server.ok("the stream", path + "stream")
            server.do("delete-room", room)
        time.sleep(2)
        joined = [it for it in server.ok("the list", path + "rooms").json["rooms"] if it["room_id"] == room and it["membership"] == "join"]
        require(not joined, f"2 s after its deletion the room is listed as joined, with caught_up: {joined and joined[0]['status']['caught_up']}")


@must_hold
def move_keeps_an_ignored_redaction_ignored():
    """A demoted moderator's redaction is ignored. The admin, who has not seen it, then promotes that moderator again. After the guide's
    move, the message must still have its words. In the control the moderator stays demoted."""
    made, elsewhere = HandMade(), "s1.invalid"
    moderator, admin_join = f"@user:{elsewhere}", made.auth[1]

    def set_level(level, before):
        return made.add("m.room.power_levels", {"users": {moderator: level}}, [before, admin_join], state_key="")
    join = made.add("m.room.member", {"membership": "join"}, [made.levels, made.rules], elsewhere, state_key=moderator)
    made.auth[0] = promotion = set_level(50, made.levels)
    message = made.say("precious")
    demotion = set_level(0, promotion)
    made.heads = [message]
    made.add("m.room.redaction", {"redacts": message}, [promotion, join], elsewhere)
    made.heads = [demotion]
    set_level(1 if CONTROL else 50, demotion)
    room = made.write()
    server = Operated("A", keys=room.keys).start()
    with set_up():
        for line in room.lines:
            require(server.post([line]), "an event is refused")
            time.sleep(0.2)
        server.restart()
        server.require_ready()
        require(b"precious" in server.event(room.id, message).body, "the redaction is obeyed at once")
        export, done = server.export_all()
        server.stop()
        require(done.returncode == server.import_all(export).returncode == 0, "the move fails")
        server.start()
    throughout(5, lambda: require(b"precious" in server.event(room.id, message).body, "the move has erased a message whose redaction was ignored"))


@must_hold
def continued_export_has_late_content():
    """A message comes without its content, an export is taken, and the whole message is then posted and acknowledged. The export is
    continued with `?after=`. That must bring the words, or be refused. In the control the message is whole from the start."""
    made = HandMade()
    made.say("late words")
    room = made.write()
    server = Operated("A", keys=room.keys).start()
    with set_up():
        blank = json.dumps(json.loads(room.lines[-1]) | {"content": {}}).encode()
        require(len(server.post(room.lines if CONTROL else [*room.lines[:-1], blank])) == len(room.lines), "an event is refused")
        server.export(room.id)
        (link := HTTPConnection(HONEST, server.api_port)).request("GET", in_room(room.id, "export"))
        answer = link.getresponse()
        first, token = answer.read(), answer.headers["Roomstate-Next"]
        require(server.post(room.lines[-1:]) and b"late words" in server.export(room.id), "the whole message is not taken")
    rest = server.call(in_room(room.id, f"export?after={token}"))
    require(rest.status != 200 or b"late words" in first + rest.body, "neither the export nor its continuation has the acknowledged words")


run([returning_replica_deletes_no_restored_room, replicas_restored_in_turn_revive_no_token, empty_folder_at_a_new_path_is_a_loss,
     import_into_an_emptied_folder_keeps_the_loss, move_keeps_events_behind_an_assumption, loss_accepted_without_clients_closes_registration,
     backup_leaves_the_descriptors_free, member_without_witnesses_has_not_left, second_import_keeps_the_first_one_s_keys,
     appointment_reaches_a_resident_that_was_down, stream_after_a_move_repeats_nothing, room_works_after_deletion_and_a_new_join,
     replicas_of_a_member_park_nothing, deleted_room_invites_nobody, deleted_room_is_in_no_user_s_list,
     notary_alert_ends_when_the_notary_is_back, move_keeps_an_ignored_redaction_ignored, continued_export_has_late_content])
