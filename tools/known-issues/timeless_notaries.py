"""Notaries that are in the room and sign no time, as a newcomer sees them."""
import time

from lib.federation import require_alike, restart_all
from lib.joins import NotarisedRoom
from lib.members import Front
from lib.scenarios import CONTROL, must_hold, require, run, set_up


def require_seconded(member, room):
    join = member.start().join(room.id, room.others, patience=60)
    with set_up():
        require(join.reached("verified"), f"it cannot join: {join}")
    signers = join.last.get("statements", ())
    require(join.last["basis"] == "history" or len(signers) > 1, f"the join is verified on one of three notaries alone: {join.last.get('witnesses')}")
    return f"{join.last['basis']}, {len(signers)} statements"


@must_hold
def old_template_verifies_no_join_on_one_notary():
    """A contact and one notary lag behind the two other notaries, which have restarted since. The newcomer reaches them all. Those two
    sign no time for such old parents, but are in the room. In the control they have not restarted."""
    room = NotarisedRoom()
    member, honest = room.newcomer(), room.witnesses[1:]
    with set_up():
        room.links.separate([room.admin, *room.others], honest)
        time.sleep(1)
        require_alike(honest, room.id, honest[0].say(room.id))
        CONTROL or restart_all(honest)
        require_alike(honest, room.id, honest[0].say(room.id, patience=30))
    return require_seconded(member, room)


@must_hold
def proxy_s_404_verifies_no_join_on_one_notary():
    """The proxies of two of three notaries answer 404, as some do while their server is down. In the control they answer 502."""
    room = NotarisedRoom()
    member = room.newcomer()
    for notary in room.witnesses[1:]:
        Front(room.links, member, notary).meddle = lambda *_: (502, b"Bad Gateway") if CONTROL else (404, b"404 page not found")
    return require_seconded(member, room)


run([old_template_verifies_no_join_on_one_notary, proxy_s_404_verifies_no_join_on_one_notary])
