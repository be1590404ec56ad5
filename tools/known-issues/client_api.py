"""Matrix's client API, and the local API's list and stream of a user's rooms."""
import http.client
import signal
import socket
import time

from lib.clients import (
    CLIENT,
    MEMBER,
    Person,
    accept_loss,
    at_once,
    await_fed,
    become_member,
    bodies,
    delete,
    homeserver,
    put_back,
    replicas,
    take_copy,
)
from lib.federation import (
    API,
    BUSY,
    HONEST,
    escape,
    in_room,
    patiently,
    ports,
    require_alike,
    start_all,
)
from lib.members import Front, Links
from lib.scenarios import (
    CONTROL,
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

QUICK = ["--set=client.sends_per_second=2000"]
LAZY = {"room": {"state": {"lazy_load_members": True}}}


@must_hold
def kicked_and_demoted_moderator_erases_nothing():
    """A kicked moderator, whose power was taken afterwards, sends its join and some redactions together.
    In the control it waits for the join's answer first."""
    with set_up():
        server = homeserver("A").start()
        ada = Person(server, "ada")
    for attempt in range(5):
        with set_up():
            eve, room = Person(server, f"eve{attempt}"), ada.create()
            eve.join(room)
            ada.set_level(room, eve, 50)
            said = [ada.say(room, f"message {number}") for number in range(20)]
            ada.do(room, "kick", eve)
            ada.set_level(room, eve, 0)
        join = [(eve, "POST", f"join/{escape(room)}", {})]
        redactions = [(eve, "PUT", f"rooms/{escape(room)}/redact/{escape(it)}/x", {}) for it in said]
        for requests in [join, redactions] if CONTROL else [join + redactions]:
            at_once(*requests)
        left = len(bodies(ada.scroll(room)))
        require(left == 20, f"a user of level 0 has erased {20 - left} of the admin's 20 messages, in attempt {attempt + 1}")


@must_hold
def kick_beside_a_ban_does_not_lift_it():
    """Two moderators of one server deal with a spammer at the same moment. In either order it ends up banned.
    In the control the kick waits for the ban's answer."""
    with set_up():
        server = homeserver("A").start()
        ada, mod = Person(server, "ada"), Person(server, "mod")
        room = ada.create()
        mod.join(room)
        ada.set_level(room, mod, 50)
    lifted = 0
    for number in range(20):
        with set_up():
            spammer = f"@spammer{number}:{server.name}"
            ada.await_event(room, server.set_membership(room, spammer, "join"))
        ban = Background(lambda: ada.ask_in(room, "POST", "ban", {"user_id": spammer}))  # noqa: B023
        if CONTROL:
            ban.result()
        mod.ask_in(room, "POST", "kick", {"user_id": spammer})
        lifted += ban.result().status == 200 and server.membership(room, spammer) != "ban"
    require(not lifted, f"{lifted} of 20 acknowledged bans are lifted, although nobody has asked for an unban")


@must_hold
def acknowledged_leave_survives_a_replica_s_disk():
    """A leave gets 429 while the other replica is down, and the client repeats it. Then the first replica loses its disk.
    In the control the other replica stays up."""
    with set_up():
        first, second = replicas(2)
        ada, bob = Person(first, "ada"), Person(first, "bob")
        room = ada.create()
        bob.join(room)
    if not CONTROL:
        second.kill()
    statuses = [bob.ask_in(room, "POST", "leave", {}).status for _ in range(2)]
    if 200 not in statuses:
        return f"the leave gets {statuses}"
    with set_up():
        first.wipe()
        for server in [first] if CONTROL else [second, first]:
            server.launch()
        first.require_ready(60)
    membership = first.membership(room, bob.id)
    require(membership == "leave", f"the leave got {statuses}, and after one lost disk the user's membership is {membership}")


@must_hold
def banned_user_reads_nothing_after_a_second_ban_arrives():
    """Moderators on two servers ban the same user while their link is cut. In the control only the first does."""
    with set_up():
        links = Links()
        a = homeserver("A", links=links).start()
        b = homeserver("B", [a], links=links).start()
        ada, eve, mod = Person(a, "ada"), Person(a, "eve"), Person(b, "mod")
        room = ada.create(preset="private_chat", invite=[eve.id, mod.id])
        eve.join(room)
        mod.join(room, a)
        mod.await_event(room, ada.set_level(room, mod, 50))
        links.cut_off(b)
        ada.do(room, "ban", eve)
        if not CONTROL:
            mod.do(room, "ban", eve)
        secrets = [ada.say(room, f"SECRET {number}") for number in range(5)]
        require(not eve.sees(room, secrets[0]), "the first ban is not obeyed")
        links.heal()
        ada.await_event(room, mod.say(room))
    read = [it for it in bodies(eve.scroll(room)) if "SECRET" in it]
    require(not read and not eve.sees(room, secrets[-1]), f"the banned user reads {len(read)} of the 5 messages from after its ban")


@must_hold
def name_in_a_forgotten_join_is_not_given_away():
    """A user of the local API is in a private room, and the operator forgets that join, which is no leave.
    Somebody then registers that name. In the control the join is kept."""
    with set_up():
        a = homeserver("A").start()
        f, m = homeserver("F", [a]).start(), homeserver("M", [a], [a]).start()
        room = a.create("invite")
        for server in f, m:
            a.set_membership(room, server.user, "invite")
        f.settle_in(room, [a])
        become_member(m, room, f)
        a.say(room, "SECRET")
        if not CONTROL:
            delete(m, in_room(room, "join"))
    thief = Person(m, "m", register=False)
    if patiently(20, thief.try_to_register).status == 200:
        thief.ask("POST", f"join/{escape(room)}", {}, server_name=f.name)
        has_read = within(10, lambda: b"SECRET" in thief.ask_in(room, "GET", "messages", dir="b").body)
        require(False, "a name that has joined a room here is registered" + ", and reads that private room" * has_read)


@must_hold
def client_that_was_away_learns_of_a_ban():
    """A client with lazy members is away while a user whom it knows is banned, and 1,100 messages are sent. In the control they are 100."""
    with set_up():
        server = homeserver("A", flags=QUICK).start()
        ada, bob, eve = (Person(server, name) for name in ("ada", "bob", "eve"))
        room, bob.filter = ada.create(name="Harbour"), LAZY
        bob.join(room)
        eve.join(room)
        bob.sync()
        require(bob.believes(room, MEMBER, eve.id).get("membership") == "join", "the client does not know that user")
        ada.do(room, "ban", eve)
        for _ in range(100 if CONTROL else 1100):
            ada.say(room)
            ada.sync()
    bob.sync()
    bob.sync()
    membership = bob.believes(room, MEMBER, eve.id).get("membership")
    require(membership == "ban", f"after its syncs the client still has the banned user as {membership}")


@must_hold
def replica_with_an_empty_disk_denies_no_member_room():
    """A replica that is a member of a room comes back with an empty disk. In the control it keeps its disk."""
    with set_up():
        a = homeserver("A").start()
        f = homeserver("F", [a]).start()
        first, _ = replicas(2, [a], [a])
        ada, mia = Person(a, "ada"), Person(first, "mia")
        room = ada.create()
        f.settle_in(room, [a])
        become_member(first, room, f)
        mia.join(room)
        for _ in range(100):
            last = ada.say(room, "x" * 30_000)
        mia.await_event(room, last)
        await_fed(first, room)
    first.kill() if CONTROL else first.wipe()
    first.launch()

    def check():
        rooms, listed, sent = mia.ask("GET", "joined_rooms"), first.call(f"{API}/users/{escape(mia.id)}/rooms"), mia.try_to_say(room)
        lacking = [it for it in (rooms, listed) if it.status == 200 and room.encode() not in it.body]
        require(not lacking and sent.status in (0, 200, *BUSY), f"for a joined user, joined_rooms is {rooms}, the local list {listed}, and a send gets {sent}")
    throughout(10, check)


@must_hold
def invite_can_be_answered_as_soon_as_it_is_shown():
    """A bot answers each invite as soon as its sync shows it, on a server that is already in the room. In the control it waits two seconds."""
    with set_up():
        a = homeserver("A").start()
        b = homeserver("B", [a]).start()
        ada, bob = Person(a, "ada"), Person(b, "bob")
        room = ada.create(preset="private_chat", invite=[bob.id])
        bob.join(room)
        time.sleep(3)
    wrong = []
    for number, answer in enumerate(["join", "leave"] * 5):
        def react():
            require(within(20, lambda: room in bot.sync(5000)["invite"]), "no invite comes")  # noqa: B023
            time.sleep(2 * CONTROL)
            return patiently(20, lambda: bot.ask_in(room, "POST", answer, {}))  # noqa: B023
        with set_up():
            bot = Person(b, f"bot{number}")
            bot.sync()
            reaction = Background(react)
            time.sleep(0.3)
            ada.do(room, "invite", bot)
            reply = reaction.result()
        if reply.status != 200 or not within(5, lambda: ada.membership(room, bot) == answer):  # noqa: B023
            wrong.append(f"a {answer} gets {reply}, and the membership stays {ada.membership(room, bot)}")
    require(not wrong, f"{len(wrong)} of 10 go wrong: {'; '.join(sorted(set(wrong)))}")


@must_hold
def member_s_pages_fill_a_limited_sync():
    """After a short partition, a member's client fills a `limited` sync from `prev_batch` to its last token. In the control no link is cut."""
    with set_up():
        links = Links()
        a = homeserver("A", links=links).start()
        b, f = homeserver("B", [a], links=links).start(), homeserver("F", [a], links=links).start()
        m = homeserver("M", [a], [a], links=links).start()
        ada, bob, mia = Person(a, "ada"), Person(b, "bob"), Person(m, "mia")
        room = ada.create()
        f.settle_in(room, [a])
        bob.join(room, a)
        time.sleep(2)
        become_member(m, room, b)
        mia.join(room)
        bob.await_event(room, mia.say(room, "start"))
        mia.sync()
        if not CONTROL:
            links.cut_off(b)
        said = [bob.say(room, f"far {number}") for number in range(3)]
        said += [ada.say(room, f"near {number}") for number in range(3)]
        require(within(40, lambda: mia.sync(1000) and "near 2" in bodies(mia.timelines[room])), "the member is not fed")
        await_fed(m, room)
        mia.sync()
        since = mia.since
        links.heal()
        ada.await_event(room, said[2])
        said += [ada.say(room, f"later {number}") for number in range(15)]
        for person in bob, mia:
            person.await_event(room, said[-1])
        await_fed(m, room)
        if not CONTROL:
            links.separate([m], [a, f])  # so that B is the resident which supplies the pages
    timeline = mia.sync()["join"][room]["timeline"]
    got = mia.timelines[room] + mia.scroll(room, timeline["prev_batch"], since)
    missing = [number for number, it in enumerate(said) if it not in {event["event_id"] for event in got}]
    require(not missing, f"neither the syncs nor the pages between their tokens have the messages number {missing}")


@must_hold
def message_is_synced_once_the_ban_that_hid_it_has_lost():
    """A rogue moderator's ban loses to its demotion on another server. A message that has crossed the ban counts again.
    In the control all servers get the demotion before they get that message."""
    with set_up():
        links = Links()
        a = homeserver("A", links=links).start()
        b, c = homeserver("B", [a], links=links).start(), homeserver("C", [a], links=links).start()
        ada, rogue, bob, cy = Person(a, "ada"), Person(b, "rogue"), Person(b, "bob"), Person(c, "cy")
        room, bob.filter = ada.create(), {"room": {"timeline": {"limit": 100}}}
        for person in rogue, bob, cy, Person(c, "cleo"):
            person.join(room, a)
        promotion = ada.set_level(room, rogue, 50)
        for person in rogue, cy:
            person.await_event(room, promotion)
        time.sleep(3)
        links.separate([a], [b, c])
        links.cut_off(c)
        demotion = ada.set_level(room, rogue, 0)
        rogue.do(room, "ban", cy)
        bob.sync()
        message = cy.say(room, "honest")
        if CONTROL:
            links.broken = set()
            bob.await_event(room, demotion)
        links.cut_off()
        require(within(40, lambda: b.state(room, message).status == 200), "the message does not arrive")
        answers = [bob.sync()]
        links.heal()
        bob.await_event(room, ada.say(room, "end"))
    answers += [bob.sync(), bob.sync(2000)]
    is_limited = any(it["join"].get(room, {}).get("timeline", {}).get("limited") for it in answers)
    is_told = is_limited or "honest" in bodies(bob.timelines[room])
    require(is_told, f"no sync has the message or says limited, and scrolling back gives {bodies(bob.scroll(room))}")


@must_hold
def room_out_of_reach_does_not_hold_up_the_others():
    """The residents of one member room hang, and a user logs in anew. Its other room is on its own server.
    The first sync may wait. In the control nobody hangs."""
    with set_up():
        a = homeserver("A").start()
        f, m = homeserver("F", [a]).start(), homeserver("M", [a], [a]).start()
        ada, mia, mo = Person(a, "ada"), Person(m, "mia"), Person(m, "mo")
        far, near = ada.create(name="Far"), mo.create()
        f.settle_in(far, [a])
        become_member(m, far, f)
        for room in far, near:
            mia.join(room)
        mia.sync()
    for server in [] if CONTROL else [a, f]:
        server.process.send_signal(signal.SIGSTOP)
    first = mia.ask("GET", "sync", timeout=60)
    require(first.status, "a first sync gets no answer in 60 s, neither the local room nor `unavailable`")
    first, waits = patiently(30, lambda: mia.ask("GET", "sync")) if first.status in BUSY else first, []
    require(first.status == 200, f"a first sync gets {first}")
    mia.since = first.json["next_batch"]
    for number in range(3):
        time.sleep(2)
        mo.say(near, f"local {number}")
        began = time.monotonic()
        within(30, lambda: mia.sync(1000) and f"local {number}" in bodies(mia.timelines.get(near, [])))  # noqa: B023
        waits.append(round(time.monotonic() - began))
        require(sum(waits) < 25, f"messages in the local room take {waits} s to reach the client")


@must_hold
def user_is_not_refused_after_its_join_got_200():
    """A join without witnesses is verified, and its contact is then too busy to hand over the history. In the control it is not."""
    def meddle(endpoint, _, forward):
        if endpoint in ("log", "packed") and not CONTROL:
            return 503, b'{"errcode": "M_UNKNOWN", "error": "busy"}'
        return forward() if endpoint in ("history", "log", "packed") else None
    with set_up():
        links = Links()
        a = homeserver("A", links=links).start()
        b = homeserver("B", [a], links=links)
        Front(links, b, a).meddle = meddle
        ada, bob = Person(a, "ada"), Person(b.start(), "bob")
        room = ada.create()
        join = bob.ask("POST", f"join/{escape(room)}", {}, server_name=a.name)
        require(join.status in (200, 503) and ada.membership(room, bob) == "join", f"the join gets {join}")
    replies = {"a send": bob.try_to_say(room), "a page": bob.ask_in(room, "GET", "messages", dir="b"), "a leave": bob.ask_in(room, "POST", "leave", {})}
    refused = [f"{what} gets {it}" for what, it in replies.items() if it.status not in (200, *BUSY)]
    require(not refused, f"the join got {join.status}, and {', '.join(refused)}")


@must_hold
def joins_at_once_leave_the_operator_s_places():
    """Three users join ten rooms each, on a server with 20 places. In the control they join one room after the other."""
    with set_up():
        a = homeserver("A").start()
        b = homeserver("B", [a], flags=["--set=limits.rooms=20"]).start()
        ada, people = Person(a, "ada"), [Person(b, f"user{number}") for number in range(3)]
        joins = [(person, "POST", f"join/{escape(ada.create())}?server_name={a.name}", {}) for person in people * 10]
    replies = [at_once(it)[0] for it in joins] if CONTROL else at_once(*joins)
    joined, own = sum(it.status == 200 for it in replies), b.call(f"{API}/rooms", {"creator": b.user})
    require(joined <= 18 and own.status == 200, f"{joined} joins get 200, and the operator's new room gets {own}")


@must_hold
def restored_member_knows_its_further_users():
    """A member is put back to a time before it had joined a room. The loss is accepted, and its first user joins again.
    Its second user has been in the room all along. In the control it is only restarted."""
    with set_up():
        a = homeserver("A").start()
        f, m = homeserver("F", [a]).start(), homeserver("M", [a], [a]).start()
        ada, mia = Person(a, "ada"), Person(m, "mia")
        room = ada.create()
        f.settle_in(room, [a])
        take_copy(m)
        become_member(m.start(), room, f)
        mia.join(room)
        m.kill() if CONTROL else put_back(m)
        m.launch()
        accept_loss(m)
        become_member(m, room, f)
        require(patiently(10, mia.try_to_log_in).status == 200 and m.membership(room, mia.id) == "join", "the user is gone")

    def check():
        listed, sent = m.call(f"{API}/users/{escape(mia.id)}/rooms"), mia.try_to_say(room)
        require(room.encode() in listed.body and sent.status != 403, f"for a joined user the list is {listed}, and a send gets {sent}")
    eventually(10, check)


@must_hold
def invite_that_has_ended_leaves_the_sync():
    """A moderator on a third server bans an invited user. In the control the inviter does."""
    with set_up():
        a = homeserver("A").start()
        b, c = homeserver("B", [a]).start(), homeserver("C", [a]).start()
        ada, mod, cy = Person(a, "ada"), Person(b, "mod"), Person(c, "cy")
        room = ada.create()
        mod.join(room, a)
        ada.do(room, "invite", cy)
        mod.await_event(room, ada.set_level(room, mod, 50))
        require(within(10, lambda: room in cy.sync()["invite"]), "no invite comes")
        (ada if CONTROL else mod).do(room, "ban", cy)
        require(within(20, lambda: c.ok("the invites", f"{API}/invites").json["invites"] == []), "GET /invites still has it")

    def check():
        cy.sync()
        listed = [it["membership"] for it in c.ok("the list", f"{API}/users/{escape(cy.id)}/rooms").json["rooms"]]
        require(cy.places[room] != "invite" and "invite" not in listed, f"GET /invites is empty, but the sync has the room as {cy.places[room]}, and the user's list as {listed}")
    eventually(70, check)


@must_hold
def redaction_of_an_invite_reaches_the_clients():
    """A moderator redacts an invite with a rude reason. In the control it is a ban."""
    with set_up():
        server = homeserver("A").start()
        ada, bob = Person(server, "ada"), Person(server, "bob")
        room = ada.create()
        bob.join(room)
        rude = ada.put(room, MEMBER, {"membership": "ban" if CONTROL else "invite", "reason": "RUDE"}, f"@cy:{server.name}")
        bob.sync()
    reply = ada.ask_in(room, "PUT", f"redact/{escape(rude)}/x", {})
    if reply.status != 200:
        return f"the redaction gets {reply}"
    timeline = bob.sync(3000)["join"].get(room, {}).get("timeline", {})
    is_told = timeline.get("limited") or reply.json["event_id"] in [it["event_id"] for it in timeline.get("events", [])]
    require(is_told, f"the redaction got 200, but no sync has it, and asking for it gets {ada.ask_in(room, 'GET', 'event/' + escape(reply.json['event_id']))}")


@must_hold
def repeated_creation_makes_one_room():
    """CreateRoom gets 429 while the other replica is down, and says to repeat it. In the control that replica stays up."""
    with set_up():
        first, second = replicas(2)
        ada = Person(first, "ada")
    create = lambda: ada.ask("POST", "createRoom", {"name": "Harbour"})
    if not CONTROL:
        second.kill()
        refusals = [create() for _ in range(5)]
        with set_up():
            require(all(it.status in BUSY for it in refusals), f"without a replica it gets {refusals[0]}")
            second.start()
    with set_up():
        require(patiently(30, create).status == 200, "no room is made")
    rooms = ada.ok("GET", "joined_rooms")["joined_rooms"]
    require(len(rooms) == 1, f"one request and its retries have made {len(rooms)} rooms")


@must_hold
def token_for_scrolling_back_outlasts_the_step_to_resident():
    """A client has `prev_batch` from a member, which becomes a resident 1,500 messages later. In the control they are 100."""
    with set_up():
        a = homeserver("A", flags=QUICK).start()
        f, m = homeserver("F", [a]).start(), homeserver("M", [a], [a]).start()
        ada, mia = Person(a, "ada"), Person(m, "mia")
        room = ada.create()
        f.settle_in(room, [a])
        require_alike([a, f], room, ada.say(room, "old"))
        become_member(m, room, f)
        mia.join(room)
        token = mia.sync()["join"][room]["timeline"]["prev_batch"]
        for _ in range(100 if CONTROL else 1500):
            last = ada.say(room)
        mia.await_event(room, last)
        await_fed(m, room)
        require("old" in bodies(mia.scroll(room, token)), "the member does not take its token")
        m.settle_in(room, [f])
        time.sleep(2)
    require("old" in bodies(mia.scroll(room, token)), "the pages lack the old message")


@must_hold
def first_syncs_are_limited_whatever_their_token():
    """A token that the server never gave has it make a first sync. In the control there is no token."""
    with set_up():
        ada = Person(homeserver("A", flags=["--set=client.sends_per_second=1"]).start(), "ada")
        room, began = ada.create(), time.monotonic()
    whole = sum(room.encode() in ada.ask("GET", "sync", since=None if CONTROL else "s0_0").body for _ in range(400))
    allowed = 55 + round(5 * (time.monotonic() - began))
    require(whole <= allowed, f"{whole} syncs give whole states, where the limit allows {allowed}")


@must_hold
def replicas_that_are_restored_in_turn_revive_no_token():
    """Both replicas are put back, and started one after the other. Each loss is accepted. In the control they start together."""
    with set_up():
        servers = first, second = replicas(2)
        ada = Person(first, "ada")
        room = ada.create(preset="private_chat")
        for server in servers:
            take_copy(server)
        start_all(servers)
        Person(first, "bob")
        ada.ok("POST", "logout", {})
        for server in servers:
            put_back(server)
        for group in [servers] if CONTROL else [[second], [first]]:
            for server in group:
                server.launch()
            time.sleep(5)
            for server in group:
                accept_loss(server)
    state, taken = ada.ask_in(room, "GET", "state"), Person(first, "bob", register=False).try_to_register()
    require(200 not in (state.status, taken.status),
            f"a token that was logged out gets {state.status}, and registering a lost name with the old registration token gets {taken.status}")


@must_hold
def restored_replica_shows_no_words_that_it_has_redacted():
    """A replica that is a member of a room is put back to before its user's redaction. In the control it keeps its disk."""
    with set_up():
        a = homeserver("A").start()
        f = homeserver("F", [a]).start()
        first, _ = replicas(2, [a], [a])
        ada, mia = Person(a, "ada"), Person(first, "mia")
        room = ada.create()
        f.settle_in(room, [a])
        become_member(first, room, f)
        mia.join(room)
        mia.await_event(room, regretted := mia.say(room, "REGRETTED"))
        take_copy(first)
        await_fed(first.start(), room)
        ada.await_event(room, mia.redact(room, regretted))
        for _ in range(100):
            last = ada.say(room, "x" * 30_000)
        mia.await_event(room, last)
        await_fed(first, room)
    first.kill() if CONTROL else put_back(first)
    first.launch()

    def check():
        replies = {"/sync": mia.ask("GET", "sync", filter={"room": {"timeline": {"limit": 50}}}),
                   "/event": mia.ask_in(room, "GET", f"event/{escape(regretted)}"),
                   "the local API": first.call(in_room(room, f"events/{escape(regretted)}"))}
        showing = [what for what, it in replies.items() if b"REGRETTED" in it.body]
        require(not showing, f"the redacted words are back in {', '.join(showing)}")
    throughout(10, check)


@must_hold
def invite_during_a_cut_names_its_inviter():
    """A member is cut off while a client syncs an invite from a user of the same server. In the control it is not."""
    with set_up():
        links = Links()
        a = homeserver("A", links=links).start()
        f, m = homeserver("F", [a], links=links).start(), homeserver("M", [a], [a], links=links).start()
        ada, mia, mo = Person(a, "ada"), Person(m, "mia"), Person(m, "mo")
        room = ada.create(name="Harbour", power_level_content_override={"invite": 0})
        f.settle_in(room, [a])
        become_member(m, room, f)
        mia.join(room)
        mo.sync()
        mia.do(room, "invite", mo)
    if not CONTROL:
        links.cut_off(m)
    syncing = Background(mo.sync)
    syncing.join(5)
    links.heal()
    syncing.result()
    await_fed(m, room)
    answers = [it["invite"][room] for it in (syncing.result(), mo.sync(3000), mo.sync(3000)) if room in it["invite"]]
    require(answers, "the invite never comes")
    told = {(it["type"], it["state_key"]): it for it in answers[-1]["invite_state"]["events"]}
    inviter = told[MEMBER, mo.id]["sender"]
    require(inviter == mia.id, f"after the heal the client still has an invite of mo by {inviter}, with {len(told) - 1} events about the room")


@must_hold
def redacted_topic_is_gone_from_an_open_invite():
    """A resident obeys the redaction of a topic that an open invite of one of its users quotes. In the control the invite comes later."""
    with set_up():
        a = homeserver("A").start()
        b = homeserver("B", [a]).start()
        ada, bob, cy = Person(a, "ada"), Person(b, "bob"), Person(b, "cy")
        room = ada.create()
        bob.join(room, a)
        topic = ada.put(room, "m.room.topic", {"topic": "REGRETTED"})
        if not CONTROL:
            ada.do(room, "invite", cy)
        bob.await_event(room, ada.redact(room, topic))
        if CONTROL:
            ada.do(room, "invite", cy)

    def check():
        places = {"/sync": cy.ask("GET", "sync").body, "GET /invites": b.call(f"{API}/invites").body}
        places |= {it.name: it.read_bytes() for it in b.data.glob("server.db*")}
        having = [name for name, it in places.items() if b"REGRETTED" in it]
        require(not having, f"the redacted words are still in {', '.join(having)}")
    eventually(10, check)


@set_up()
def user_banned_while_its_member_is_down():
    """Returns the admin, a user who stays, the banned user, the room, and that user's message."""
    a = homeserver("A").start()
    f, m = homeserver("F", [a]).start(), homeserver("M", [a], [a]).start()
    ada, mia, eve = Person(a, "ada"), Person(m, "mia"), Person(m, "eve")
    room = ada.create()
    f.settle_in(room, [a])
    become_member(m, room, f)
    mia.join(room)
    eve.join(room)
    eve.await_event(room, own := eve.say(room, "own"))
    m.kill()
    ada.say(room, "bye")
    ada.do(room, "ban", eve)
    for _ in range(3 if CONTROL else 15):
        last = ada.say(room, "x" * 30_000)
    m.start()
    mia.await_event(room, last)
    await_fed(m, room)
    return ada, mia, eve, room, own


@must_hold
def former_user_of_a_member_reads_up_to_a_ban_in_a_gap():
    """A user is banned while its member server is down, and more follows than one frame holds. In the control all fits in a frame."""
    _, _, eve, room, _ = user_banned_while_its_member_is_down()
    read = [it[:10] for it in bodies(eve.scroll(room))]
    require(read == ["bye", "own"], f"scrolling back gives {read}, and not the two messages from before the ban")


@must_hold
def former_user_of_a_member_reads_no_later_reason():
    """The same, and a moderator then redacts that user's message, with a reason."""
    ada, mia, eve, room, own = user_banned_while_its_member_is_down()
    with set_up():
        mia.await_event(room, ada.redact(room, own, reason="SECRET"))
    require("SECRET" not in str([eve.ok_in(room, "GET", f"event/{escape(own)}"), eve.scroll(room)]), "the banned user reads words from after its ban")


@must_hold
def unread_syncs_take_little_memory():
    """One user asks for 40 first syncs of 25 MiB, and reads none of them. In the control it reads them, four at a time."""
    with set_up():
        server = homeserver("A", flags=QUICK).start()
        eve = Person(server, "eve")
        room = eve.create()
        for number in range(450):
            eve.put(room, "org.example.filler", {"text": "x" * 60_000}, str(number))
    connections = []
    for _ in range(10):
        for _ in range(4):
            connections.append(connection := http.client.HTTPConnection(HONEST, server.client_port, timeout=60))
            connection.request("GET", CLIENT + "sync", headers={"Authorization": f"Bearer {eve.token}"})
        for connection in connections[-4:] * CONTROL:
            connection.getresponse().read()

    def check():
        used = int(execute("ps", "-o", "rss=", "-p", server.process.pid).stdout) >> 10
        require(used < 800, f"40 short requests of one user have the server take over {used} MiB")
    throughout(1 if CONTROL else 40, check)


@must_hold
def join_beside_a_failing_one_is_held_to_the_limit():
    """One user's join waits for a silent contact, and a second user asks meanwhile. The room is over `fetched_events`.
    In the control the second user asks alone."""
    def meddle(endpoint, _, forward):
        time.sleep(3 * (endpoint in ("log", "packed")))
        return forward() if endpoint in ("history", "log", "packed") else None
    with set_up():
        links = Links()
        a = homeserver("A", links=links, flags=QUICK).start()
        b = homeserver("B", [a], links=links, flags=["--set=client.fetched_events=100"])
        Front(links, b, a).meddle = meddle
        ada, bob, eve = Person(a, "ada"), Person(b.start(), "bob"), Person(b, "eve")
        room = ada.create()
        for number in range(300):
            ada.put(room, "org.example.filler", {}, str(number))
    join = lambda person, via: person.ask("POST", f"join/{escape(room)}", {}, server_name=via, timeout=100)
    with socket.create_server((HONEST, port := next(ports))):
        if not CONTROL:
            Background(join, eve, f"{HONEST}:{port}")
            time.sleep(1)
        join(bob, a.name)
    eventually(15, lambda: require(ada.membership(room, bob) != "join", "the user stays in a room of over 300 events, with a limit of 100"))


@must_hold
def filters_and_the_state_before_a_timeline_are_matrix_s():
    """Four answers that differ from the specification's and Synapse's. The control has no event that would tell the difference."""
    with set_up():
        server = homeserver("A").start()
        ada, bob = Person(server, "ada"), Person(server, "bob")
        room = ada.create(name="One")
        ada.ok_in(room, "PUT", "send/m.room.message/x", {"msgtype": "m.file", "body": "file", "url": "mxc://example.org/file"})
        ada.sync()
        if not CONTROL:
            bob.join(room)
            ada.say(room, "text")
        ada.put(room, "m.room.topic" if CONTROL else "m.room.name", {"name": "Two"})
    first_sync = lambda **timeline: ada.ok("GET", "sync", filter={"room": {"timeline": timeline}})["rooms"]["join"].get(room, {})
    are_right = {
        "contains_url is ignored": bodies(ada.scroll(room, filter={"contains_url": True})) == ["file"],
        "a timeline's not_rooms is ignored": "text" not in bodies(first_sync(not_rooms=[room]).get("timeline", {}).get("events", [])),
        "/members ignores at": bob.id not in str(ada.ok_in(room, "GET", "members", at=ada.since)),
        "state lacks the name that the timeline replaces": {"name": "One"} in [it["content"] for it in first_sync(limit=1)["state"]["events"]],
    }
    require(all(are_right.values()), "; ".join(what for what, is_right in are_right.items() if not is_right))


@must_hold
def leave_on_a_member_says_limited_for_a_gap_before_it():
    """While a member is down, more is said than one frame holds, and then its user is kicked. In the control all fits in a frame."""
    with set_up():
        a = homeserver("A").start()
        f, m = homeserver("F", [a]).start(), homeserver("M", [a], [a]).start()
        ada, mia, mo = Person(a, "ada"), Person(m, "mia"), Person(m, "mo")
        room, mo.filter = ada.create(), {"room": {"timeline": {"limit": 50}}}
        f.settle_in(room, [a])
        become_member(m, room, f)
        mia.join(room)
    for _ in range(4):
        with set_up():
            mo.join(room)
            mo.sync()
            m.kill()
            said = [ada.say(room, "x" * 30_000) for _ in range(3 if CONTROL else 15)]
            ada.do(room, "kick", mo)
            m.start()
            mia.await_event(room, said[-1])
            await_fed(m, room)
        timelines = [answer[place][room]["timeline"] for answer in (mo.sync(), mo.sync(2000)) for place in ("join", "leave") if room in answer[place]]
        missing = set(said) - {it["event_id"] for it in mo.timelines[room]}
        require(not missing or any(it["limited"] for it in timelines), f"{len(missing)} of {len(said)} messages are left out, and no sync says limited")


@must_hold
def filtered_pages_do_not_stop_the_room():
    """A user sends 500 large messages, and then asks 12 times for a page whose filter finds nothing. In the control it finds them."""
    with set_up():
        server = homeserver("A").start()
        ada, eve = Person(server, "ada"), Person(server, "eve")
        room = ada.create()
        eve.join(room)
        for _ in range(500):
            eve.say(room, "x" * 60_000)
    wanted = {"types": ["m.room.message" if CONTROL else "org.example.none"]}
    for _ in range(12):
        Background(lambda: eve.ask_in(room, "GET", "messages", dir="b", limit=4, filter=wanted, timeout=100))

    def check():
        sent = ada.ask_in(room, "PUT", f"send/m.room.message/{time.monotonic()}", {"body": "hello"}, timeout=20)
        require(sent.status, "12 short requests of one user keep another's message waiting for over 20 s")
    throughout(15, check)


@must_hold
def new_display_name_reaches_a_room_after_a_cut():
    """A user changes its name while its member server has been cut off for a few seconds. In the control it is not."""
    with set_up():
        links = Links()
        a = homeserver("A", links=links).start()
        f, m = homeserver("F", [a], links=links).start(), homeserver("M", [a], [a], links=links).start()
        ada, mia = Person(a, "ada"), Person(m, "mia")
        room = ada.create()
        f.settle_in(room, [a])
        become_member(m, room, f)
        mia.join(room)
    if not CONTROL:
        links.cut_off(m)
        time.sleep(2)
    renaming = Background(mia.ok, "PUT", f"profile/{escape(mia.id)}/displayname", {"displayname": "New"})
    renaming.join(8)
    links.heal()
    renaming.result()
    shown = lambda: ada.ok_in(room, "GET", f"state/{MEMBER}/{escape(mia.id)}")["displayname"]
    eventually(45, lambda: require(shown() == "New", "the change got 200, and the room still has the old name"))


@must_hold
def scrolling_back_after_the_step_to_resident_skips_nothing():
    """A client has `prev_batch` from a member, in a fork, and scrolls back once the server is a resident. In the control it is still a member."""
    with set_up():
        links = Links()
        a = homeserver("A", links=links).start()
        b, f = homeserver("B", [a], links=links).start(), homeserver("F", [a], links=links).start()
        m = homeserver("M", [a], [a], links=links).start()
        ada, bob, mia = Person(a, "ada"), Person(b, "bob"), Person(m, "mia")
    for _ in range(8):  # the order of the fetched history depends on who gives it
        with set_up():
            room, mia.filter = ada.create(), {"room": {"timeline": {"limit": 4}}}
            f.settle_in(room, [a])
            bob.join(room, a)
            time.sleep(2)
            become_member(m, room, b)
            mia.join(room)
            bob.await_event(room, mia.say(room, "start"))
            links.cut_off(b)
            said = [person.say(room, f"{person} {number}") for person in (bob, ada) for number in range(3)]
            mia.await_event(room, said[-1])
            links.heal()
            ada.await_event(room, said[2])
            last = ada.say(room, "merged")
            for person in bob, mia:
                person.await_event(room, last)
            await_fed(m, room)
            timeline = mia.sync()["join"][room]["timeline"]
            if not CONTROL:
                m.settle_in(room, [b], 60)
                mia.await_event(room, ada.say(room, "end"))
                require(within(30, lambda: "member" not in m.state(room).json), "the membership is not handed over")  # noqa: B023
        got = bodies(timeline["events"] + mia.scroll(room, timeline["prev_batch"]))
        missing = [it for person in (bob, ada) for number in range(3) if (it := f"{person} {number}") not in got]
        require(not missing, f"neither the sync nor the pages before it have {missing}")


@must_hold
def join_right_after_a_kick_is_made_or_refused():
    """A member's witness has acknowledged a kick, and the user then joins again. In the control it waits until its server shows the kick."""
    with set_up():
        a = homeserver("A").start()
        f, m = homeserver("F", [a]).start(), homeserver("M", [a], [a]).start()
        ada, mia = Person(a, "ada"), Person(m, "mia")
        room = ada.create()
        f.settle_in(room, [a])
        become_member(m, room, f)
        mia.join(room)
    for attempt in range(10):
        with set_up():
            ada.do(room, "kick", mia)
            require(not CONTROL or within(20, lambda: mia.membership(room, mia) == "leave"), "the kick does not arrive")
            mia.join(room)
        require(within(10, lambda: ada.membership(room, mia) == "join"), f"join {attempt + 1} got 200, and the user is not in the room")


@must_hold
def second_ban_does_not_show_what_has_evaded_the_first():
    """A user writes on during a cut although it is banned, until a moderator on its own side bans it too. In the control that one does not."""
    with set_up():
        links = Links()
        a = homeserver("A", links=links).start()
        b = homeserver("B", [a], links=links).start()
        ada, mod, eve = Person(a, "ada"), Person(b, "mod"), Person(b, "eve")
        room = ada.create()
        for person in mod, eve:
            person.join(room, a)
        ada.await_event(room, eve.say(room))
        mod.await_event(room, ada.set_level(room, mod, 50))
        links.cut_off(b)
        ada.do(room, "ban", eve)
        eve.say(room, "evades")
        if not CONTROL:
            mod.do(room, "ban", eve)
        links.heal()
        ada.await_event(room, mod.say(room))
        ada.say(room)
    require("evades" not in bodies(ada.scroll(room)), "a resident shows a message that came after it held the ban, and is no ancestor of that ban")


@must_hold
def quickly_fetched_room_is_held_to_the_limit():
    """A user joins a room of 300 messages, where `client.fetched_events` is 100. In the control they are state events, whose number the
    join itself shows."""
    with set_up():
        a = homeserver("A", flags=QUICK).start()
        b = homeserver("B", [a], flags=["--set=client.fetched_events=100"]).start()
        ada, bob = Person(a, "ada"), Person(b, "bob")
        room = ada.create()
        for number in range(300):
            ada.put(room, "org.example.filler", {}, str(number)) if CONTROL else ada.say(room)
    bob.ask("POST", f"join/{escape(room)}", {}, server_name=a.name, timeout=100)
    eventually(10, lambda: require(ada.membership(room, bob) != "join", "the user stays in a room of over 300 events"))


def room_with_a_member(links=None):
    """A room of Ada's, who is on the only witness, with Mia on a member."""
    a = homeserver("A", links=links).start()
    f, m = homeserver("F", [a], links=links).start(), homeserver("M", [a], [a], links=links).start()
    ada, mia = Person(a, "ada"), Person(m, "mia")
    f.settle_in(room := ada.create(), [a])
    become_member(m, room, f)
    mia.join(room)
    return a, m, ada, mia, room


@must_hold
def member_strips_a_redacted_invite():
    """A moderator redacts an invite with a rude reason. A member's client must no longer get that reason. In the control it is a ban."""
    with set_up():
        a, _, ada, mia, room = room_with_a_member()
        rude = ada.put(room, MEMBER, {"membership": "ban" if CONTROL else "invite", "reason": "RUDE"}, f"@cy:{a.name}")
        mia.await_event(room, ada.redact(room, rude))
    require("RUDE" not in str(mia.ok_in(room, "GET", f"event/{escape(rude)}")), "the member still gives the redacted reason")


@must_hold
def member_s_local_api_denies_an_event_that_nobody_has():
    """A member's local API is asked for an event ID that does not exist. In the control it is asked for one that does."""
    with set_up():
        _, m, ada, mia, room = room_with_a_member()
        mia.await_event(room, said := ada.say(room))
    reply = patiently(20, lambda: m.call(in_room(room, f"events/{escape(said if CONTROL else '$' + 'A' * 43)}")))
    require(reply.status not in BUSY, f"after 20 s without any fault it still gets {reply}")


@must_hold
def member_s_pages_hide_what_has_evaded_the_first_of_two_bans():
    """A banned user writes on during a cut, until a moderator on its own side bans it too. In the control that one does not."""
    with set_up():
        a, _, ada, mia, room = room_with_a_member(links := Links())
        b = homeserver("B", [a], links=links).start()
        mod, eve = Person(b, "mod"), Person(b, "eve")
        for person in mod, eve:
            person.join(room, a)
        ada.await_event(room, eve.say(room))
        mod.await_event(room, ada.set_level(room, mod, 50))
        links.cut_off(b)
        ada.do(room, "ban", eve)
        eve.say(room, "evades")
        if not CONTROL:
            mod.do(room, "ban", eve)
        links.heal()
        ada.await_event(room, mod.say(room))
        mia.await_event(room, ada.say(room))
    require("evades" not in bodies(mia.scroll(room)), "a member's pages show a message that is no ancestor of the first ban")


@must_hold
def client_that_was_away_loses_a_topic_that_a_merge_has_removed():
    """A moderator sets the first topic while it is demoted elsewhere. A client that has seen it is away for the heal and
    1,100 messages. In the control they are 100."""
    with set_up():
        links = Links()
        a = homeserver("A", links=links).start()
        b = homeserver("B", [a], links=links, flags=QUICK).start()
        ada, mod, bob = Person(a, "ada"), Person(b, "mod"), Person(b, "bob")
        room = ada.create()
        for person in mod, bob:
            person.join(room, a)
        mod.await_event(room, ada.set_level(room, mod, 50))
        links.cut_off(b)
        demotion = ada.set_level(room, mod, 0)
        mod.put(room, "m.room.topic", {"topic": "mine"})
        bob.sync()
        links.heal()
        mod.await_event(room, demotion)
        for _ in range(100 if CONTROL else 1100):
            mod.say(room)
            mod.sync()
    bob.sync()
    require(not bob.believes(room, "m.room.topic").get("topic"), "the client keeps the topic")


run([quickly_fetched_room_is_held_to_the_limit,
     
    kicked_and_demoted_moderator_erases_nothing,
    kick_beside_a_ban_does_not_lift_it,
    acknowledged_leave_survives_a_replica_s_disk,
    banned_user_reads_nothing_after_a_second_ban_arrives,
    name_in_a_forgotten_join_is_not_given_away,
    client_that_was_away_learns_of_a_ban,
    replica_with_an_empty_disk_denies_no_member_room,
    invite_can_be_answered_as_soon_as_it_is_shown,
    member_s_pages_fill_a_limited_sync,
    message_is_synced_once_the_ban_that_hid_it_has_lost,
    room_out_of_reach_does_not_hold_up_the_others,
    user_is_not_refused_after_its_join_got_200,
    joins_at_once_leave_the_operator_s_places,
    restored_member_knows_its_further_users,
    invite_that_has_ended_leaves_the_sync,
    redaction_of_an_invite_reaches_the_clients,
    repeated_creation_makes_one_room,
    token_for_scrolling_back_outlasts_the_step_to_resident,
    first_syncs_are_limited_whatever_their_token,
    replicas_that_are_restored_in_turn_revive_no_token,
    restored_replica_shows_no_words_that_it_has_redacted,
    invite_during_a_cut_names_its_inviter,
    redacted_topic_is_gone_from_an_open_invite,
    unread_syncs_take_little_memory,
    join_beside_a_failing_one_is_held_to_the_limit,
    former_user_of_a_member_reads_up_to_a_ban_in_a_gap,
    former_user_of_a_member_reads_no_later_reason,
    filters_and_the_state_before_a_timeline_are_matrix_s,
    leave_on_a_member_says_limited_for_a_gap_before_it,
    filtered_pages_do_not_stop_the_room,
    new_display_name_reaches_a_room_after_a_cut,
    scrolling_back_after_the_step_to_resident_skips_nothing,
    join_right_after_a_kick_is_made_or_refused,
    second_ban_does_not_show_what_has_evaded_the_first,
    member_strips_a_redacted_invite,
    member_s_local_api_denies_an_event_that_nobody_has,
    member_s_pages_hide_what_has_evaded_the_first_of_two_bans,
    client_that_was_away_loses_a_topic_that_a_merge_has_removed,
])
