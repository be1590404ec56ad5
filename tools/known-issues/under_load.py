"""What a record of clients' requests under load and faults has shown, each reduced to a few servers."""
import itertools
import signal
import time

from lib.federation import (
    API,
    BUSY,
    Server,
    escape,
    in_room,
    patiently,
    require_alike,
    start_all,
)
from lib.members import Front, Links, Room
from lib.record import (
    Client,
    burst,
    open_to_clients,
    pair,
    replica_with_witnesses,
    replicas_and_other,
)
from lib.scenarios import (
    CONTROL,
    Background,
    eventually,
    must_hold,
    require,
    run,
    set_up,
    throughout,
    within,
)


@must_hold
def kick_beside_ban_lifts_nothing():
    """Two moderators on one server turn on a spammer at the same moment: one bans, and one kicks. In either order the user ends
    banned, since a kick of a banned user is refused. In the control the kick waits for the ban's answer."""
    open_to_clients(server := Server("A"))
    server.start()
    with set_up():
        ada, bob = Client(server, "ada"), Client(server, "bob")
        bob.join(room := ada.create(power_level_content_override={"users": {bob.id: 50}}))
    lifted = 0
    for number in range(20):
        with set_up():
            server.set_membership(room, spammer := f"@spammer{number}:{server.name}", "join")
            time.sleep(0.3)
        ban = Background(ada.change, room, "ban", spammer)
        if CONTROL:
            ban.result()
        bob.change(room, "kick", spammer)
        lifted += ban.result().status == 200 and server.membership(room, spammer) != "ban"
    require(not lifted, f"{lifted} of 20 acknowledged bans are lifted by a kick, and nobody has asked for an unban")


@must_hold
def emptied_member_gives_no_old_state():
    """A replica that is a member of a room comes back with an empty disk, while two of its three witnesses are out of reach. Its client
    has read the new topic before. It must get that again, or 503. In the control the disk is kept."""
    member = replica_with_witnesses(room := Room())
    with set_up():
        member.user = (ada := Client(member, "ada")).id
        room.admin.send(room.id, "m.room.topic", {"topic": "old"}, state_key="")
        room.let_in(member)
        room.await_shown(member, room.admin.send(room.id, "m.room.topic", {"topic": "new"}, state_key=""))
        topic = f"rooms/{escape(room.id)}/state/m.room.topic/"
        eventually(10, lambda: require(ada.ok("GET", topic) == {"topic": "new"}, "the member lacks the new topic"))
    member.kill() if CONTROL else member.wipe()
    room.links.cut_off(*room.witnesses[1:])
    member.launch()

    def check():
        reply = ada.call("GET", topic)
        require(reply.status in (0, *BUSY) or reply.json == {"topic": "new"}, f"the client gets {reply}, and the local API {member.state(room.id)}")
    throughout(15, check)


@must_hold
def acknowledged_leave_leaves():
    """Three replicas hold a room that their users have left. A user joins it again, and leaves as soon as that is answered. If the leave
    gets 200, the user must end outside the room. There is no fault. In the control the user waits until the room is among its own."""
    _, replicas, other = replicas_and_other()
    with set_up():
        owner, ada, bob = Client(other, "owner"), Client(replicas[0], "ada"), Client(replicas[1], "bob")
        ada.join(room := owner.create(), other)
        require_alike([*replicas, other], room, owner.say(room))
        bob.join(room, other)
        ada.ok("POST", leave := f"rooms/{escape(room)}/leave", {})
        bob.ok("POST", leave, {})
    for _ in range(4):
        with set_up():
            time.sleep(5)
            owner.say(room)
            bob.join(room, other)
            require(not CONTROL or within(30, lambda: room in bob.rooms()), "the room does not come")
        reply = patiently(30, lambda: bob.change(room, "leave"))
        eventually(15, lambda: require(other.membership(room, bob.id) == "leave", f"the leave has got {reply}, and the user is still in the room"))  # noqa: B023


@must_hold
def client_can_fill_a_members_gap():
    """A member is down while 600 messages are sent. Its client follows /sync, and at each `limited` pages from `prev_batch` to its `since`,
    as the specification says. That must give it every message. In the control the member stays up."""
    room = Room()
    open_to_clients(member := room.newcomer())
    with set_up():
        room.let_in(member)
        (ada := Client(member, "ada")).join(room.id, room.admin)
        ada.sync()
        if not CONTROL:
            member.kill()
        missing = set()
        for number in range(600):
            missing.add(room.admin.say(room.id, f"{number} " + "word " * 600))
            time.sleep(0.03)
        room.settle()
        if not CONTROL:
            member.start()

    def follow():
        since, timeline = ada.since, ada.sync(1000, limit=20)["join"].get(room.id, {}).get("timeline", {})
        events = timeline.get("events", []) + (ada.scroll_back(room.id, timeline["prev_batch"], since) if timeline.get("limited") else [])
        missing.difference_update(it["event_id"] for it in events)
        return not missing
    require(within(40, follow), f"the client never gets {len(missing)} of 600 messages. The member says has_gap: {room.standing(member).get('has_gap')}")


@must_hold
def emptied_member_knows_its_users():
    """A replica that is a member of a room comes back with an empty disk. A user who has joined that room must not be told that it is in no
    room, or get 403 for a message. In the control the disk is kept."""
    member = replica_with_witnesses(room := Room())
    with set_up():
        room.let_in(member)
        (ada := Client(member, "ada")).join(room.id, room.admin)
        room.await_shown(member, [room.admin.say(room.id, "word " * 600) for _ in range(600)][-1])
    member.kill() if CONTROL else member.wipe()
    member.launch()

    def check():
        rooms, sent = ada.call("GET", "joined_rooms"), ada.call("PUT", f"rooms/{escape(room.id)}/send/m.room.message/one", {"body": "hello"})
        is_right = sent.status in (0, 200, *BUSY) and (rooms.status != 200 or room.id in rooms.json["joined_rooms"])
        require(is_right, f"/ready gives {member.call('/ready').status}, /joined_rooms {rooms}, and a message {sent}")
    throughout(15, check)


@must_hold
def member_reads_its_own_write():
    """A member's feeders are out of reach, and two of its witnesses are not. Its client sets the topic and gets 200. A read must then
    give that topic, or 503. In the control no link is cut."""
    room = Room()
    open_to_clients(member := room.newcomer())
    with set_up():
        room.let_in(member)
        (ada := Client(member, "ada")).join(room.id, room.admin)
        room.await_shown(member, room.set_levels(users={ada.id: 50}))
        ada.ok("PUT", topic := f"rooms/{escape(room.id)}/state/m.room.topic/", {"topic": "old"})
    if not CONTROL:
        room.links.cut_off(room.others[0], room.witnesses[2])
        time.sleep(0.5)
    written, read = ada.call("PUT", topic, {"topic": "new"}), ada.call("GET", topic)
    require(written.status != 200 or read.status != 200 or read.json == {"topic": "new"}, f"the write gets {written.status}, and the read after it {read}")


@must_hold
def sync_has_a_redaction_obeyed_late():
    """A moderator redacts on one side of a partition, and is demoted on the other. R1 first ignores that redaction, and then
    obeys it because R3 has. Its client has the words, so /sync must give it the redaction, or say `limited`. The control has no demotion."""
    links, replicas, other = replicas_and_other()
    with set_up():
        ada, moderator = Client(replicas[0], "ada"), Client(other, "moderator")
        require_alike(replicas, room := ada.create(power_level_content_override={"users": {moderator.id: 50}}))
        replicas[2].set_membership(room, replicas[2].user, "join")
        moderator.join(room, replicas[2])
        require_alike([*replicas, other], room, words := ada.say(room, "a secret"))
        ada.sync()
        links.cut_off(replicas[2], other)
        time.sleep(1)
        require_alike([replicas[2], other], room, redaction := moderator.redact(room, words))
        if not CONTROL:
            ada.ok("PUT", f"rooms/{escape(room)}/state/m.room.power_levels/", {"users": {}})
        time.sleep(2)
        links.heal()
    timelines = []

    def listen():
        timelines.append(ada.sync(500)["join"].get(room, {}).get("timeline", {}))
        return any(it.get("limited") or redaction in [event["event_id"] for event in it.get("events", ())] for it in timelines)

    def is_erased():
        listen()
        return not ada.ok("GET", f"rooms/{escape(room)}/event/{escape(words)}")["content"]
    with set_up():
        require(within(60, is_erased), "R1 does not obey the redaction")
    require(within(15, listen), "R1 has erased the words, but /sync has left the redaction out without `limited`")


@must_hold
def invite_can_be_accepted_at_once():
    """A user whose server is in a closed room already is invited, and accepts as soon as /sync shows that, as a bot does. It must get in.
    There is no fault. In the control it waits until its server's copy of the room has the invite."""
    _, ada, bob = pair()
    with set_up():
        bob.join(room := ada.create(preset="private_chat", invite=[bob.id]))

    def accept(bot):
        within(20, lambda: room in bot.sync(5000)["invite"])
        if CONTROL:
            within(20, lambda: bot.server.membership(room, bot.id) == "invite")
        return patiently(20, lambda: bot.call("POST", f"join/{escape(room)}", {}))
    refusals = []
    for number in range(10):
        with set_up():
            (bot := Client(bob.server, f"bot{number}")).sync()
            accepting = Background(accept, bot)
            time.sleep(0.5)
            ada.say(room)
            ada.ok("POST", f"rooms/{escape(room)}/invite", {"user_id": bot.id})
        refusals += [accepting.result()] * (accepting.result().status != 200)
    require(not refusals, f"{len(refusals)} of 10 invited users get {refusals and refusals[0]}")


@must_hold
def withdrawn_invite_leaves_sync():
    """An invite is withdrawn while the invited server is cut off for 80 seconds. Afterwards both servers are up, and the local API's
    list no longer has the invite. Then /sync must not have it either. In the control nothing is cut."""
    links, ada, bob = pair()
    with set_up():
        room = ada.create(preset="private_chat", invite=[bob.id])
        require(within(10, lambda: room in bob.sync(1000)["invite"]), "the invite does not come")
        if not CONTROL:
            links.cut_off(bob.server)
        time.sleep(1)
        ada.ok("POST", f"rooms/{escape(room)}/kick", {"user_id": bob.id})
        time.sleep(1 if CONTROL else 80)
        links.heal()
        eventually(20, lambda: require(not bob.server.ok("the invites", f"{API}/invites").json["invites"], "the local API lists the invite"))

    def check():
        bob.since = None
        require(room not in bob.sync()["invite"], "a first /sync still has the invite, which GET /invites knows to have ended")
    eventually(45, check)


@must_hold
def second_invite_reaches_its_user():
    """A user declines an invite while its server is cut off. After the heal it is invited again. If that gets 200, its /sync must show
    the invite. In the control nothing is cut."""
    links, ada, bob = pair()
    with set_up():
        room = ada.create(preset="private_chat", invite=[bob.id])
        require(within(10, lambda: room in bob.sync(1000)["invite"]), "the invite does not come")
        if not CONTROL:
            links.cut_off(bob.server)
        time.sleep(1)
        bob.change(room, "leave")
        links.heal()
        time.sleep(20)

    def check():
        reply, bob.since = ada.change(room, "invite", bob.id), None
        time.sleep(1)
        require(room in bob.sync()["invite"], f"each new invite gets {reply}, and the user is shown none")
    eventually(20, check)


@must_hold
def new_name_reaches_the_room():
    """A user sets its display name just after its server's restart, while another server of its room is paused. If that gets 200,
    the room must get the name. In the control the user waits until the server is ready."""
    _, ada, bob = pair()
    with set_up():
        bob.join(room := ada.create(), ada.server)
        time.sleep(3)
        bob.server.process.send_signal(signal.SIGSTOP)
        ada.server.kill()
        ada.server.launch()
        require(within(40, lambda: ada.server.call("/ready" if CONTROL else "/health").status == 200), "the server does not start")
    ada.ok("PUT", f"profile/{escape(ada.id)}/displayname", {"displayname": "Ada L."}, patience=40)
    bob.server.process.send_signal(signal.SIGCONT)

    def check():
        name = ada.ok("GET", f"rooms/{escape(room)}/state/m.room.member/{escape(ada.id)}").get("displayname")
        require(name == "Ada L.", f"the new name has got 200, and the room still has {name!r}")
    eventually(40, check)


@must_hold
def retried_redaction_gets_its_event():
    """A moderator's redaction is made, the moderator is demoted, and its client repeats the request under the same transaction ID.
    That must get the first event. The control has no demotion."""
    open_to_clients(server := Server("A"))
    server.start()
    with set_up():
        ada, bob = Client(server, "ada"), Client(server, "bob")
        bob.join(room := ada.create(power_level_content_override={"users": {bob.id: 50}}))
        first = bob.ok("PUT", path := f"rooms/{escape(room)}/redact/{escape(ada.say(room))}/one", {})
        if not CONTROL:
            ada.ok("PUT", f"rooms/{escape(room)}/state/m.room.power_levels/", {"users": {}})
    reply = bob.call("PUT", path, {})
    require(reply.json == first, f"the redaction is made and obeyed, and its retry gets {reply}")


@must_hold
def members_refusal_names_its_event():
    """A member's user is kicked on one side of a partition, and talks before the member knows. Two witnesses refuse the message. The third
    takes it, and its answer is slow. If it gets into the room, the refusal must have named its `event_id`. In the control the third has the kick too."""
    room = Room()
    front = Front(room.links, member := room.newcomer(), room.witnesses[2])
    with set_up():
        room.let_in(member)
        room.await_shown(member, member.set_membership(room.id, user := f"@ada:{member.name}", "join"))
        room.await_shown(member, member.say(room.id, sender=user))
        room.settle()
        front.meddle = lambda endpoint, _, forward: (forward(), time.sleep(3))[0] if endpoint == "deliver" else None
        if not CONTROL:
            room.links.separate([room.witnesses[2], *room.others], room.witnesses[:2])
        time.sleep(0.3)
        require_alike(room.witnesses[:2 + CONTROL], room.id, room.admin.set_membership(room.id, user, "leave"))
    room.admin.process.send_signal(signal.SIGSTOP)  # for a second, so that the member asks all three
    sending = Background(member.call, in_room(room.id, "send"), {"sender": user, "type": "m.room.message", "content": {"body": "late words"}})
    time.sleep(1)
    room.admin.process.send_signal(signal.SIGCONT)
    reply = sending.result()
    room.links.heal()
    is_in_room = within(15, lambda: b"late words" in room.admin.export(room.id))
    require(not is_in_room or "event_id" in reply.json, f"the message is in the room, but its request got {reply}, with no event_id")


@must_hold
def overload_gives_no_old_state():
    """A room's queue is kept full, with `limits.room_queue` at 16. A client sets the topic and reads it, again and again. After a 200, the read
    must give the new topic, or 429 or 503. In the control the queue has its default length."""
    open_to_clients(server := Server("A"))
    server.flags += [] if CONTROL else ["--set=limits.room_queue=16"]
    server.start()
    with set_up():
        topic = f"rooms/{escape(room := (ada := Client(server, 'ada')).create(topic='0'))}/state/m.room.topic/"
    end = time.monotonic() + 40

    def flood():
        while time.monotonic() < end:
            burst(server, in_room(room, "send"), {"sender": ada.id, "type": "m.room.message", "content": {"body": "hello"}}, 100)
    Background(flood)
    for number in itertools.takewhile(lambda _: time.monotonic() < end, itertools.count(1)):
        if ada.call("PUT", topic, {"topic": str(number)}).status == 200:
            reply = ada.call("GET", topic)
            require(reply.status in BUSY or reply.json == {"topic": str(number)}, f"the topic {number} is acknowledged, and the next read gets {reply}")
        time.sleep(0.05)


@must_hold
def resident_hides_what_evades_a_kick():
    """On one side of a partition a user joins, is kicked, and talks beside that kick. The other side has gone on by 1,100 events. After the heal,
    a resident there that has shown the kick must not show that message. In the control the user has joined before the partition."""
    links, a = Links(), Server("A")
    b, c = Server("B", [a]), Server("C", [a])
    links.attach(a, b, c)
    a.start()
    start_all([b, c])
    shown, user = [], f"@spammer:{b.name}"

    def follow():
        nonlocal token
        answer = c.ok("the timeline", in_room(room, f"timeline?from={token}&timeout=200")).json
        token = answer["next"]
        shown.extend(it["event_id"] for it in answer["events"])
        return shown
    with set_up():
        room = a.create()
        for server in b, c:
            server.settle_in(room, [a])
        require_alike([a, b, c], room, b.set_membership(room, user, "join") if CONTROL else b.say(room))
        links.cut_off(c)
        time.sleep(0.5)
        for _ in range(1100):
            c.say(room)
        require_alike([a, b], room, b.set_membership(room, user, "join"))
        links.separate([b], [a, c])
        time.sleep(0.5)
        kick, message = a.set_membership(room, user, "leave"), b.say(room, "spam", sender=user)
        token = c.ok("the timeline", in_room(room, "timeline")).json["next"]
        links.cut_off(b)
        require(within(40, lambda: kick in follow()), "the kick does not come")
        links.heal()
        require(within(40, lambda: follow() and c.state(room, message).status == 200), "the message does not come")
    throughout(3, lambda: require(message not in follow(), "the timeline shows the kick, and then the message that evades it"))


@must_hold
def timeline_has_what_messages_has():
    """On one side of a partition a user joins a public room and talks, and then the room is closed. The other side has gone on by 1,100 events.
    After the heal, a message that `messages` shows there must have come in the timeline, or that has said `limited`. In the control the room stays open."""
    links, a = Links(), Server("A")
    links.attach(a, c := Server("C", [a]))
    start_all([a, c])
    with set_up():
        c.settle_in(room := a.create(), [a])
        require_alike([a, c], room, a.say(room))
        links.cut_off(c)
        time.sleep(0.5)
        for _ in range(1100):
            c.say(room)
        a.set_membership(room, user := f"@guest:{a.name}", "join")
        last = message = a.say(room, sender=user)
        if not CONTROL:
            last = a.send(room, "m.room.join_rules", {"join_rule": "invite"}, state_key="")
        pages = [c.ok("the timeline", in_room(room, "timeline")).json]
        links.heal()

    def follow():
        pages.append(c.ok("the timeline", in_room(room, f"timeline?from={pages[-1]['next']}&timeout=200")).json)
        return [it["event_id"] for page in pages for it in page["events"]]
    with set_up():
        require(within(40, lambda: last in follow()), "the other side does not come")
        throughout(12, follow)
        c.say(room)
    is_told = message in follow() or any(page["limited"] for page in pages)
    older = [it["event_id"] for it in c.ok("a page", in_room(room, "messages?limit=50")).json["events"]]
    require(is_told or message not in older, "`messages` shows a message that the timeline has skipped without `limited`")


run([kick_beside_ban_lifts_nothing, emptied_member_gives_no_old_state, acknowledged_leave_leaves, client_can_fill_a_members_gap,
     emptied_member_knows_its_users, member_reads_its_own_write, sync_has_a_redaction_obeyed_late, invite_can_be_accepted_at_once,
     withdrawn_invite_leaves_sync, second_invite_reaches_its_user, new_name_reaches_the_room, retried_redaction_gets_its_event,
     members_refusal_names_its_event, overload_gives_no_old_state, resident_hides_what_evades_a_kick,
     timeline_has_what_messages_has], seconds=180)
