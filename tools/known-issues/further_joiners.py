"""Joins and syncs beside the fixes for kicked users, wiped contacts and withheld rooms."""
import time

from lib import clients, module
from lib.clients import Person, accept_loss, await_fed, homeserver, put_back, take_copy
from lib.federation import Server, escape, require_alike, start_all
from lib.gaps import Home, start_together
from lib.joins import join_status
from lib.members import Front, Links, Room
from lib.scenarios import (
    CONTROL,
    Background,
    eventually,
    must_hold,
    require,
    run,
    set_up,
    within,
)


@must_hold
def failed_join_undoes_no_kick_on_a_lagging_resident_s_word():
    """A takes Nia's join and passes it to B, but her request fails. A is cut off from B, and kicks her. Nobody asks for another join, so she
    must stay out. In the control B hears of the kick."""
    links, is_failing = Links(), [True]
    with set_up():
        contact, other, server = Server("A"), Server("B"), homeserver("N", links=links)
        links.attach(contact, other)

        def meddle(endpoint, body, forward):
            if is_failing and b'"membership":"join"' in body:
                forward()
                return 502, b"{}"
        Front(links, server, contact).meddle = meddle
        links.separate([server], [other])
        start_all([contact, other, server])
        other.settle_in(room := contact.create(), [contact])
        require_alike([contact, other], room, other.say(room))
        nia = Person(server, "nia")
        joining = Background(lambda: nia.ask("POST", f"join/{escape(room)}", {}, timeout=120, via=contact.name))
        require(within(60, lambda: other.membership(room, nia.id) == "join"), "B does not get the join")
        links.separate([server], [contact])
        CONTROL or links.separate([contact], [other])
        kick = contact.set_membership(room, nia.id, "leave")
        CONTROL and require_alike([contact, other], room, kick)
        require((reply := joining.result()).status != 200, f"her join gets {reply}")
        is_failing.clear()
        links.broken = set()
        CONTROL or links.separate([contact], [other])
    require(not within(25, lambda: contact.membership(room, nia.id) == "join"), f"her only request got {reply.status}, she was kicked, and she has joined again")


@must_hold
def withheld_room_stops_no_sync_of_the_others():
    """A room is withheld from Nina, since her invite is older than her account. Her server, a member there, is cut off from its
    residents. She must still get her other room. In the control it is not cut off."""
    with set_up():
        room = Room(join_rule="invite")
        server = homeserver("M", [room.admin], room.witnesses, links=room.links)
        take_copy(server.start())
        server.start()
        room.invite(f"@nina:{server.name}")
        Person(server, "lost").create()
        put_back(server)
        server.launch()
        accept_loss(server)
        server.kill()
        clients.TOKEN = "a-new-token-after-the-loss"
        server.flags.append(f"--set=client.registration_token={clients.TOKEN}")
        server.start()
        nina, bob = Person(server, "nina"), Person(server, "bob")
        nina.join(local := bob.create())
        room.invite(server.user), time.sleep(1)
        require(server.join(room.id, room.others).reached("verified"), "no member")
        await_fed(server, room.id)
        server.set_membership(room.id, nina.id, "join")
        require(within(20, lambda: (nina.sync(500), room.id in nina.places)[1]), "her sync lacks the room")
        room.settle(), time.sleep(2), nina.sync()
        require(not nina.states.get(room.id), "the room is not withheld")
        CONTROL or room.links.separate([server], room.residents)
        time.sleep(12)
        bob.say(local, "hello")
    seen = []
    for _ in range(3):
        began, reply = time.monotonic(), nina.ask("GET", "sync", since=nina.since, timeout=20)
        seen.append(f"{str(reply)[:130]} after {time.monotonic() - began:.0f} s")
        if reply.status == 200 and b"hello" in reply.body:
            return seen[-1]
    require(False, f"her syncs get {seen}")


@must_hold
def second_user_kicked_during_an_outage_can_join_again():
    """Ada has brought the room to her server, and Bob is in it too. Sam kicks both while that server is down. In the control it is up."""
    with set_up():
        start_together(home := Home(), server := homeserver("A"))
        sam, ada, bob = Person(home, "sam", register=False), Person(server, "ada"), Person(server, "bob")
        sam.token = home.register("sam")
        ada.join(room := sam.create(), home), bob.join(room, home)
        sam.await_event(room, bob.say(room))
        CONTROL or server.kill()
        sam.say(room), sam.do(room, "kick", ada), sam.do(room, "kick", bob), sam.say(room)
        time.sleep(3)
        if not CONTROL:
            home.stop(), home.start(), server.start()
        time.sleep(10)

    def check():
        reply, found = bob.ask("POST", f"join/{escape(room)}", {}, server_name=home.name), sam.membership(room, bob)
        require(reply.status == 200 and found == "join", f"Synapse has him as {found}, and his join gets {reply}")
    eventually(30, check)
    eventually(20, lambda: sam.await_event(room, bob.say(room)))
    require(sam.membership(room, ada) == "leave" and room not in ada.ok("GET", "joined_rooms")["joined_rooms"], "Ada's kick is undone")


@must_hold
def kick_during_an_acceptance_is_final():
    """Nia accepts an invite, and is kicked while the history is on its way. Her request must not be told to come again, which would undo
    the kick. In the control she has no invite."""
    with set_up():
        front, server = module.Front(contact := Server("A")), homeserver("N")
        start_all([contact, server])
        room, nia = contact.create(), Person(server, "nia")
        CONTROL or contact.set_membership(room, nia.id, "invite")
        time.sleep(1)
        front.held |= {"/log", "/packed", "/chunk"}
        joining = Background(lambda: nia.ask("POST", f"join/{escape(room)}", {}, via=contact.name))
        require(within(20, lambda: join_status(server, room).get("stage")), "the join is not verified")
        contact.set_membership(room, nia.id, "leave")
        front.held.clear()
        reply = joining.result()
    require(reply.status != 503, f"her join gets {reply}")
    return str(reply)[:150]


@must_hold
def join_of_a_room_made_here_gets_no_stranger_s_refusal():
    """Ada's room has a Synapse whose user is a moderator, and which refuses it for a while. In the control it does not."""
    links, is_refusing = Links(), []
    with set_up():
        home, server = Home(), homeserver("A", links=links)
        Front(links, server, home).meddle = lambda _, __, forward: (403, b'{"errcode":"M_FORBIDDEN","error":"Host not in room."}') if is_refusing else forward()
        start_together(home, server)
        ada, bob = Person(server, "ada"), Person(server, "bob")
        home.join(room := ada.create(), server)
        ada.set_level(room, home.user, 100)
        ada.await_event(room, home.tell(room))
        CONTROL or is_refusing.append(True)
        stopped = CONTROL or within(60, lambda: (time.sleep(1), ada.try_to_say(room).status == 503)[1])
        require(stopped, "sends go on")
    reply = bob.ask("POST", f"join/{escape(room)}", {}, server_name=home.name)
    require(reply.status in (200, 503), f"his join of the public room gets {reply}")
    return str(reply)[:150]


run([failed_join_undoes_no_kick_on_a_lagging_resident_s_word, withheld_room_stops_no_sync_of_the_others,
     second_user_kicked_during_an_outage_can_join_again, kick_during_an_acceptance_is_final,
     join_of_a_room_made_here_gets_no_stranger_s_refusal], seconds=200)
