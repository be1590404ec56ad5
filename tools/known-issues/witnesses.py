"""The core: joins, members, witnesses, replicas and their keys."""
import base64
import hashlib
import shutil
import time

from lib.clients import Person, become_member, homeserver
from lib.federation import (
    API,
    BUSY,
    HONEST,
    Server,
    escape,
    patiently,
    require_alike,
    restart_all,
    start_all,
)
from lib.hostile import (
    KEPT_BY_REDACTION,
    MATRIX,
    Hostile,
    SigningKey,
    canonical,
    event_id,
    now_ms,
    signature,
    unsigned_request,
)
from lib.joins import (
    NotarisedRoom,
    await_removal,
    entry,
    join_as,
    join_status,
    name_witnesses,
    start_unready,
    try_send,
    user_of,
)
from lib.members import Front, Links, Room
from lib.scenarios import (
    CONTROL,
    FOLDER,
    Background,
    execute,
    must_hold,
    program,
    require,
    run,
    set_up,
    within,
)

WORDS = "words-that-matter"
KEPT_BY_REDACTION["m.room.join_rules"] = ["join_rule"]


def key_file(server):
    return FOLDER / f"{server.label}.key"


@set_up()
def replace_key(server):
    """The guide's steps for a new signing key, without the restart."""
    done = execute(program("roomstate"), "key", FOLDER / "next.key", "--name", server.name, "--replacing", key_file(server))
    require(done.returncode == 0, done.stderr)
    (FOLDER / "next.key").rename(key_file(server))


def require_outbox_is_kept(room, member, change_settings):
    witness = room.witnesses[2]
    with set_up():
        room.links.cut_off(member, witness)
        event = member.say(room.id, patience=60)
        member.kill()
        witness.wipe()
        room.links.heal()
        if not CONTROL:
            change_settings()
        member.start().settle_in(room.id, room.others, 60)
        require_alike([room.admin], room.id, member.say(room.id, "a later one"))
    has_come = within(30, lambda: room.admin.state(room.id, event).status == 200)
    require(has_come, f"the room never gets the acknowledged message, and its own server says {member.state(room.id, event)}")


@must_hold
def turning_the_notaries_off_loses_no_acknowledged_event():
    """One notary acknowledges a member's message during a partition, and loses its disk. The operator turns the room's notaries
    off, so that the member becomes a resident. The room must still get the message. In the control the setting stays."""
    room = NotarisedRoom()
    member = room.let_in()
    require_outbox_is_kept(room, member, lambda: member.flags.append("--set=witnesses.use_room_notaries=false"))


@must_hold
def naming_no_witnesses_loses_no_acknowledged_event():
    """The same for an operator who stops naming witnesses, and joins again as the log advises."""
    room = Room()
    member = room.let_in(room.newcomer(["--threshold=1"]))
    require_outbox_is_kept(room, member, lambda: (name_witnesses(member, []), member.flags.remove("--threshold=1")))


@set_up()
def three_replicas():
    """Their signing keys lie in their data folders, as they do by default, but for the control."""
    group = [Server(label) for label in "ABC"]
    for server in group:
        server.name_as("replica", group)
        if not CONTROL:
            server.flags[server.flags.index("--signing-key") + 1] = server.data / "signing.key"
    start_all(group)
    return group


@set_up()
def start_once_without_the_disk(server, meanwhile):
    server.kill()
    server.data.rename(disk := FOLDER / "unmounted")
    server.launch()
    retired = lambda: (it := unsigned_request(server, "GET", "/_matrix/key/v2/server")).status == 200 and it.json["old_verify_keys"]
    within(15, retired)
    time.sleep(2)  # nobody fetches the same server's keys twice in a moment
    meanwhile()
    server.kill()
    shutil.rmtree(server.data, ignore_errors=True)
    disk.rename(server.data)
    server.launch()


@must_hold
def replica_recovers_from_a_start_without_its_disk():
    """A replica starts once while its volume is not mounted, and another makes a room meanwhile. With its intact disk it must
    become ready again. In the control the signing keys lie outside the data folders."""
    group = first, second, _ = three_replicas()
    with set_up():
        require_alike(group, room := first.create(), first.say(room))
    start_once_without_the_disk(first, second.create)
    first.require_ready(45)
    require_alike(group, room, first.say(room))


@must_hold
def join_that_the_resolution_keeps_is_not_withdrawn():
    """A moderator closes a room beside a newcomer's join, and on another branch opens it again, which wins. There are 20 more
    branches, and the newcomer gets the opening last. It must give the owner's state, in which its user is joined. In the control
    there are two more branches."""
    links, owner, newcomer, moderator = Links(), Server("O"), Server("N"), Hostile()
    with set_up():
        links.attach(owner, newcomer)
        start_all([owner, newcomer])
        join, _ = moderator.become_member(owner, room := owner.create())
        levels = owner.send(room, "m.room.power_levels", {"users": {moderator.user: 50}}, state_key="")
        newcomer.settle_in(room, [owner])
        cited = [levels], [levels, join]
        closing, opening = (moderator.event(room, "m.room.join_rules", {"join_rule": rule}, *cited, state_key="", origin_server_ts=now_ms() + later)
                            for later, rule in enumerate(["invite", "public"]))
        others = [closing] + [moderator.message(room, *cited, str(number)) for number in range(2 if CONTROL else 20)]
        links.cut_off(newcomer)
        for server, events in (owner, [opening]), (owner, others), (newcomer, others):
            require(len(server.post(map(canonical, events))) == len(events), "the events are not taken")
        require(within(20, lambda: join_status(newcomer, room).get("withdrawn")), "the closing alone does not undo the join")
        newcomer.kill()  # so that its chosen parents are settled, as they are after 30 seconds
        newcomer.start()
        links.heal()
        require_alike([owner, newcomer], room, event_id(opening), 60)
        require(owner.membership(room, newcomer.user) == "join", "the resolution does not keep the join")
    require_alike([owner, newcomer], room, patience=45)


@must_hold
def dead_notary_s_domain_gives_no_say():
    """One of three notaries has gone, and a stranger without any key holds its domain. It tells a member that a transaction ID
    has been used. If the member acknowledges that send, the room must get it. In the control nobody holds the domain."""
    room = NotarisedRoom()
    *living, dead = room.witnesses
    with set_up():
        dead.kill()
        member, stranger = room.newcomer(), Hostile(HONEST)
        for notary in living:  # they are further away
            Front(room.links, member, notary).meddle = lambda endpoint, *_: time.sleep(0.5 * (endpoint == "sent"))
        hashed = hashlib.sha256(canonical([[room.id, member.user, "m.room.message"], "1"])).digest()[:16]
        used = [[base64.urlsafe_b64encode(hashed).decode().rstrip("="), room.admin.say(room.id)]]
        stranger.answer = lambda path, _: path.endswith("/sent") and {"transactions": used, "next": {"count": 0}, "has_more": False}
        if not CONTROL:
            stranger._listen(dead.port)
        room.let_in(member)
    event = member.say(room.id, WORDS, txn_id="1")
    has_come = within(15, lambda: WORDS.encode() in room.admin.export(room.id))
    require(has_come, "the send gets 200" + " with another server's event" * (event == used[0][1]) + ", and the room never has the message")


@must_hold
def staple_does_not_revive_a_retired_key():
    """A server has retired a stolen key, and its notary knows. The thief gets the old document from that notary, and staples it to
    a request to a server that has never met the victim. It must be refused. In the control nothing is stapled."""
    notary = Server("N").start()
    victim, other = Server("V", [notary]).start(), Server("O", [notary])
    with set_up():
        _, name, seed = key_file(victim).read_text().split()[:3]
        key_id, stolen = f"ed25519:{name}", SigningKey(base64.b64decode(seed + "=="))
        documents = lambda: unsigned_request(notary, "GET", f"/_matrix/key/v2/query/{victim.name}").json["server_keys"]
        old = within(30, documents)[0]
        victim.kill()
        replace_key(victim)
        victim.start()
        require(within(30, lambda: any(key_id in it["old_verify_keys"] for it in documents())), "the notary does not learn of the new key")
        room = other.start().create()
    path = f"{MATRIX}/v1/make_join/{escape(room)}/{escape(victim.user)}?ver=12"
    signed = signature(stolen, {"method": "GET", "uri": path, "origin": victim.name, "destination": other.name})
    headers = {"Authorization": f'X-Matrix origin="{victim.name}",destination="{other.name}",key="{key_id}",sig="{signed}"'}
    headers |= {} if CONTROL else {"X-Roomstate-Key": canonical(old)}
    is_refused = within(20, lambda: unsigned_request(other, "GET", path, None, headers).status == 401)
    require(is_refused, "20 s on, the retired key still signs requests, although its server and the notary are up and call it retired")


@must_hold
def member_follows_a_feeder_with_a_new_key():
    """A member needs all three witnesses, so only one resident can feed it. That one gets a new signing key while the member is
    down. In a room of 200 servers it has no reason to call the member, which must still catch up. In the control the key stays."""
    room = Room()
    feeder = room.others[0]
    with set_up():
        member = room.let_in(room.newcomer(["--threshold=3"]))
        for _ in range(200):
            Hostile().become_member(room.admin, room.id)
        room.settle()
        member.kill()
        feeder.kill()
        if not CONTROL:
            replace_key(feeder)
        feeder.start()
        room.settle()
        member.start()
    room.await_calm(member, 45)


@must_hold
def member_becomes_a_resident_although_its_heads_have_vanished():
    """A member's only witness and its feeder go for good, with one message that no other resident has got. Asked to become a
    resident, the member must get there. In the control the others have that message."""
    room = Room("F G")
    (feeder, staying), witness = room.others, room.witnesses[2]
    with set_up():
        name_witnesses(member := room.newcomer(), [witness])
        room.let_in(member)
        if not CONTROL:
            room.links.cut_off(member, feeder, witness)
        last = feeder.say(room.id)
        require(within(60, lambda: last.encode() in member.state(room.id).body), "the message does not become the member's head")
        require_alike([staying] * CONTROL + [witness], room.id, last)
        feeder.kill()
        witness.kill()
        room.links.heal()
    is_resident = within(45, lambda: member.join(room.id, [staying], "resident", 10).reached("resident"))
    require(is_resident, f"the join stays at {join_status(member, room.id).get('stage')}, and a send gets {try_send(member, room.id, {})}")


@must_hold
def leave_after_an_interrupted_join_is_made_or_refused():
    """A user leaves and joins again, and its server is killed just after the contact has saved that join. If the user's next leave
    gets 200, the user must be out of the room. In the control nobody is killed."""
    room = Room()
    contact = room.others[0]
    server = homeserver("M", [room.admin], room.witnesses, links=room.links)
    fronts = [Front(room.links, server, it) for it in room.residents]
    is_listed = lambda membership, seconds: within(seconds, lambda: room.admin.membership(room.id, user.id) == membership)

    def crash_at_the_welcome(endpoint, _, forward):
        if endpoint == "join":
            welcome = forward()
            server.kill()
            return welcome
    with set_up():
        server.user = (user := Person(server.start(), "user")).id
        become_member(server, room.id, contact)
        user.leave(room.id)
        await_removal(room, server)
        room.settle()
        for front in fronts * (not CONTROL):
            front.meddle = crash_at_the_welcome
        user.ask("POST", f"join/{escape(room.id)}", {}, server_name=contact.name)
        require(is_listed("join", 30), "the second join was not saved")
        for front in fronts:
            front.meddle = lambda *_: None
        if not CONTROL:
            server.start()
    if patiently(10, lambda: user.ask_in(room.id, "POST", "leave", {})).status == 200:
        require(is_listed("leave", 20), "the leave gets 200, and the user stays in the room")


@must_hold
def repeated_join_is_not_acknowledged_without_a_copy():
    """A server that was meant to be a member is a resident, since its witness lacks the room. Cut off, it refuses a second user's
    join for want of a copy. If the retry gets 200, that join must outlast its disk. In the control the first request is left out."""
    links, owner, witness = Links(), Server("O"), Server("W")
    server = Server("S", witnesses=[witness])
    with set_up():
        links.attach(owner, witness, server)
        start_all([owner, witness, server])
        server.join(room := owner.create(), [owner])
        require(within(60, lambda: join_status(server, room).get("stage") == "resident"), "it does not become a resident")
        links.cut_off(server)
        ask = lambda: join_as(server, room, user_of(server, "second"), [owner])
        require(CONTROL or ask().status in BUSY, "the first request is not refused")
    if ask().status == 200:
        server.wipe()
        links.heal()
        require(owner.membership(room, user_of(server, "second")) == "join", "the retry gets 200, and the join goes with one disk")


@must_hold
def replicas_outlast_one_lost_disk_after_the_other():
    """Each of three replicas loses its data folder in turn, and has caught up before the next does. All must still be able to
    send. In the control the signing keys lie outside the data folders."""
    group = three_replicas()
    with set_up():
        room = group[0].create()
        for server in group[1:]:
            require_alike(group, room, group[0].say(room))
            server.set_membership(room, server.user, "join")
    for server in group:
        server.wipe()
        server.launch()
        server.require_ready(60)
        require_alike(group, room, server.say(room, patience=30))


@must_hold
def cross_check_finds_an_old_ban_after_a_restart():
    """Two notaries and a contact have lacked a ban for over two minutes, and the servers that have it have restarted. A newcomer
    joins on the first side, and then reaches its second contact too. It must learn of the ban. In the control nobody restarts."""
    room, spammer = NotarisedRoom("F G"), "@spammer:elsewhere.example"
    informed = [room.admin, room.others[1]]
    with set_up():
        room.links.separate(informed, [it for it in room.residents if it not in informed])
        require_alike(informed, room.id, room.admin.set_membership(room.id, spammer, "ban"))
        time.sleep(130)
        if not CONTROL:
            restart_all(informed)
        member = room.newcomer().start()
        room.links.cut_off(*informed)
        require(member.join(room.id, room.others).last.get("chosen_by") == "room", "the join does not rest on the notaries")
        room.links.cut_off()  # the residents stay apart
    has_ban = within(60, lambda: b'"ban"' in entry(member, room.id, "m.room.member", spammer).body)
    agreeing = [str(it) for it in informed if it.name in join_status(member, room.id).get("checked_by", [])]
    require(has_ban, f"the member lacks the ban, with stale: {room.standing(member).get('stale')}, and has its holders {agreeing} in checked_by")


def older_room_can_be_joined_after_its_maker_has_lost_its_key():
    """The maker of a room of version 10 loses its disk with its signing key. The room's other notary is up, and has the old key.
    The maker must get back in, and a newcomer must get in. In the control the room has version 12."""
    start_all([maker := Server("M"), notary := Server("N"), newcomer := Server("J")])
    with set_up():
        wish = {"creator": maker.user, "join_rule": "public", "room_version": "12" if CONTROL else "10", "notaries": [maker.name, notary.name]}
        notary.settle_in(room := maker.ok("a new room", f"{API}/rooms", wish).json["room_id"], [maker])
        maker.wipe()
        for file in FOLDER.glob(f"{key_file(maker).name}*"):
            file.unlink()
        start_unready(maker)
    for joining in [Background(it.settle_in, room, [notary], 60) for it in (newcomer, maker)]:
        joining.result()


@must_hold
def member_s_client_learns_of_a_ban_that_crossed_its_join():
    """A user who has left is banned on one resident while the others take its new join. Once its member has learnt that it is out,
    the user's `/sync` must not keep the room as joined. In the control the ban follows the join."""
    room = Room()
    server = homeserver("M", [room.admin], room.witnesses, links=room.links)
    with set_up():
        server.user = (user := Person(server.start(), "user")).id
        become_member(server, room.id, room.others[0])
        user.leave(room.id)
        await_removal(room, server)
        room.settle()
        if not CONTROL:
            room.links.cut_off(room.admin)
        become_member(server, room.id, room.others[0])
        require(within(30, lambda: user.sync() and user.places.get(room.id) == "join"), "the client does not get the room")
        if CONTROL:
            room.settle()
        ban = room.admin.set_membership(room.id, user.id, "ban")
        room.links.heal()
        require_alike(room.residents, room.id, ban, 60)
        await_removal(room, server, 60)
    is_told = within(30, lambda: user.sync() and user.places[room.id] == "leave")
    require(is_told, f"/sync keeps the banned user in the room, and its state gets {user.ask_in(room.id, 'GET', 'state')}")


@must_hold
def replicas_outlast_one_lost_machine_after_the_other():
    """Each of three replicas loses its data folder and the notes beside it in turn. All must still be able to send.
    In the control the signing keys lie elsewhere."""
    group = three_replicas()
    with set_up():
        room = group[0].create()
        for server in group[1:]:
            require_alike(group, room, group[0].say(room))
            server.set_membership(room, server.user, "join")
    for server in group:
        server.wipe()
        shutil.rmtree(f"{server.data}.notes", ignore_errors=True)
        server.launch()
        server.require_ready(60)
        require_alike(group, room, server.say(room, patience=30))


run(light=[replicas_outlast_one_lost_machine_after_the_other,
           turning_the_notaries_off_loses_no_acknowledged_event, naming_no_witnesses_loses_no_acknowledged_event,
           replica_recovers_from_a_start_without_its_disk, join_that_the_resolution_keeps_is_not_withdrawn,
           dead_notary_s_domain_gives_no_say, staple_does_not_revive_a_retired_key, member_follows_a_feeder_with_a_new_key,
           member_becomes_a_resident_although_its_heads_have_vanished, leave_after_an_interrupted_join_is_made_or_refused,
           repeated_join_is_not_acknowledged_without_a_copy, replicas_outlast_one_lost_disk_after_the_other,
           cross_check_finds_an_old_ban_after_a_restart, older_room_can_be_joined_after_its_maker_has_lost_its_key,
           member_s_client_learns_of_a_ban_that_crossed_its_join], seconds=400)
