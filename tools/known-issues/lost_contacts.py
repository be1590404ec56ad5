"""The only server that has taken a join loses its disk."""
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from lib.clients import Person, accept_loss, homeserver
from lib.federation import escape, in_room, start_all
from lib.members import Front, Links
from lib.scenarios import CONTROL, eventually, must_hold, require, run, set_up, within


def pass_on(endpoint, _, forward):
    """A `Front` must give a length to what is streamed."""
    return forward() if endpoint in ("history", "log", "packed", "chunk") else None


def withhold_events(endpoint, *more):
    return (503, b"{}") if endpoint in ("heads", "log", "packed") else pass_on(endpoint, *more)


def require_last_words_arrive(preset, is_kicked=False):
    with set_up():
        a, b, c = servers = [homeserver(label) for label in "ABC"]
        start_all(servers)
        ada, bob, cy = Person(a, "ada"), Person(b, "bob"), Person(c, "cy")
        bob.join(room := ada.create(preset=preset, invite=[bob.id, cy.id] if preset == "private_chat" else []), a)
        bob.await_event(room, ada.say(room))
        b.kill()
        cy.join(room, a)
        ada.await_event(room, said := cy.say(room))
        if is_kicked:
            ada.do(room, "kick", cy)
            require(within(20, lambda: cy.try_to_say(room).status == 403), "the kick does not arrive")
        a.wipe()
        a.launch()
        accept_loss(a)
        if not is_kicked:
            said = cy.say(room, "last words")
            cy.leave(room)
        if not CONTROL:
            c.kill()
            c.start()
            time.sleep(3)  # for it to find everybody silent
        b.start()
    require(within(60, lambda: bob.sees(room, said)), f"B lacks the message, and has Cy as `{bob.membership(room, cy)}`")
    eventually(20, lambda: require(bob.membership(room, cy) == "leave", "B has Cy in the room"))


@must_hold
def events_of_a_server_that_has_left_arrive_after_its_restart():
    """While B is down, the invited Cy joins through A, which then loses its disk. Cy talks and leaves, and her server restarts. When B
    is back, it must get her events. In the control her server does not restart."""
    require_last_words_arrive("private_chat")


@must_hold
def events_of_a_server_that_has_left_arrive_where_it_is_unknown():
    """The same in a public room, so that B has never heard of her server."""
    require_last_words_arrive("public_chat")


@must_hold
def events_of_a_kicked_server_arrive_after_its_restart():
    """The same if Cy has been kicked before A's loss. B must get the kick too."""
    require_last_words_arrive("public_chat", is_kicked=True)


@must_hold
def acknowledged_join_outlasts_its_contact_s_disk():
    """Bob joins a room that only A holds, and its history is slow to come. Then A loses its disk. If the join has got 200, Bob must
    be in the room. In the control A keeps its disk and hands the history over, and Bob must get the room whatever the answer was."""
    with set_up():
        a, b = homeserver("A"), homeserver("B", links=(links := Links()))
        front = Front(links, b, a)
        start_all([a, b])
        room, bob = Person(a, "ada").create(), Person(b, "bob")
        front.meddle = withhold_events
        reply = bob.ask("POST", f"join/{escape(room)}", {}, server_name=a.name)
        if not CONTROL:
            a.wipe()
            a.launch()
            accept_loss(a)
        front.meddle = pass_on
    if reply.status == 200 or CONTROL:
        eventually(60, lambda: require((sent := bob.try_to_say(room)).status == 200, f"the join got {reply.status}, and a message gets {sent}"))
    else:
        require(reply.status == 503 and a.name in reply.json["error"], f"the join gets {reply}")


@must_hold
def join_that_two_residents_hold_waits_for_no_slow_history():
    """The same with a second resident. The join must get 200 without the history, and Bob must get the room from that resident.
    In the control A keeps its disk."""
    with set_up():
        a, b, c = homeserver("A"), homeserver("B", links=(links := Links())), homeserver("C")
        fronts = [Front(links, b, it) for it in (a, c)]
        start_all([a, b, c])
        ada, bob, cy = Person(a, "ada"), Person(b, "bob"), Person(c, "cy")
        cy.join(room := ada.create(), a)
        ada.await_event(room, cy.say(room))
        time.sleep(3)  # for them to meet each other
        for front in fronts:
            front.meddle = withhold_events
    require((reply := bob.ask("POST", f"join/{escape(room)}", {}, server_name=a.name)).status == 200, f"the join gets {reply}")
    CONTROL or a.wipe()
    for front in fronts:
        front.meddle = pass_on
    eventually(60, lambda: require((sent := bob.try_to_say(room)).status == 200, f"a message gets {sent}"))


@set_up()
def room_on_one_disk():
    a, b = homeserver("A"), homeserver("B", links=(links := Links()))
    front = Front(links, b, a)
    start_all([a, b])
    room, front.meddle = Person(a, "ada").create(), withhold_events
    return a, b, room, front


@must_hold
def operator_s_join_outlasts_its_contact_s_disk():
    """The same through the local API, with `until: verified`. The history is held back for 5 s, or until the answer has ended. A then
    loses its disk. In the control it keeps that."""
    a, b, room, front = room_on_one_disk()
    threading.Timer(5, lambda: setattr(front, "meddle", pass_on)).start()
    join = b.join(room, [a], patience=90)
    require(join.reached("verified") and join.last["stage"] == "verified", f"the join gets {join}")
    if not CONTROL:
        a.wipe(), a.launch(), accept_loss(a)
    eventually(20, lambda: require((state := b.state(room)).status == 200, f"the join got {join}, and the room gets {state}"))


@must_hold
def operator_s_join_on_one_disk_ends_with_an_error():
    """The history does not come. Both forms of the answer must say so, and end. In the control it comes."""
    a, b, room, front = room_on_one_disk()
    front.meddle = pass_on if CONTROL else withhold_events
    with ThreadPoolExecutor() as pool:
        streamed = pool.submit(b.join, room, [a], patience=100)
        body = {"user": b.user, "via": [a.name], "until": "verified"}
        plain, join = b.call(in_room(room, "join?stream=false"), body, timeout=100), streamed.result()
    require(plain.status == (200 if CONTROL else 503), f"the plain answer is {plain}")
    require(join.reached("verified") if CONTROL else f"only {a.name} has" in join.last.get("error", ""), f"the stream ends with {join}")


run([
    operator_s_join_outlasts_its_contact_s_disk,
    operator_s_join_on_one_disk_ends_with_an_error,
    events_of_a_server_that_has_left_arrive_after_its_restart,
    events_of_a_server_that_has_left_arrive_where_it_is_unknown,
    events_of_a_kicked_server_arrive_after_its_restart,
    acknowledged_join_outlasts_its_contact_s_disk,
    join_that_two_residents_hold_waits_for_no_slow_history,
], seconds=200)
