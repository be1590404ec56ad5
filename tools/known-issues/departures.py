"""What goes wrong when a server comes back to a room that it was out of."""
from lib.federation import Server, in_room, require_alike, start_all
from lib.hostile import canonical
from lib.members import Front, Links
from lib.scenarios import CONTROL, require, run, set_up, stated_limit, throughout


@stated_limit
def removal_that_is_long_over_raises_no_doubt():
    """A kicks B's only user, who joins again. A leaves, and C, which has no power, gives that kick as its reason to refuse B. B has every
    event, and must go on saying that it has caught up. In the control C refuses without naming the kick."""
    servers, links = [Server(label) for label in "ABC"], Links()
    admin, returned, liar = servers
    links.attach(*servers)
    front = Front(links, returned, liar)
    with set_up():
        start_all(servers)
        room = admin.create()
        for server in returned, liar:
            server.settle_in(room, [admin])
        require_alike(servers, room, admin.say(room))
        require_alike(servers, room, kick := admin.set_membership(room, returned.user, "leave"))
        returned.settle_in(room, [admin])
        require_alike(servers, room, returned.say(room))
        require_alike(servers, room, admin.set_membership(room, admin.user, "leave"))
    admin.kill()
    calls = []

    def refuse(endpoint, *_):
        calls.extend([endpoint] * (endpoint == "heads"))
        # After a refusal it asks again, as a removed server.
        if endpoint == "heads" and len(calls) % 2 == 0:
            return 200, canonical({"heads": [kick], "caught_up": True, "epoch": 1, "length": 1, "digest": 0, "contacts": []})
        return 403, canonical({"errcode": "M_FORBIDDEN", "error": "no"} | ({} if CONTROL else {"up_to": [kick]}))
    front.meddle = refuse
    throughout(60, lambda: require(returned.ok("the state", in_room(room, "state?inline=false")).json["caught_up"], "it says caught_up: false"))


run([removal_that_is_long_over_raises_no_doubt], seconds=200)
