"""What a server does not learn while it is out of a room."""
from lib.federation import API, Server, require_alike, start_all
from lib.scenarios import CONTROL, eventually, require, run, set_up


def ban_ends_the_invite_of_a_server_outside():
    """B invites a user of C, which is not in the room, and A bans that user. C must stop listing the invite. In the control A invites."""
    servers = admin, other, outsider = [Server(label) for label in "ABC"]
    with set_up():
        start_all(servers)
        room = admin.create()
        other.settle_in(room, [admin])
        require_alike([admin, other], room, (admin if CONTROL else other).set_membership(room, outsider.user, "invite"))
        eventually(10, lambda: require(admin.membership(room, outsider.user) == "invite", "no invite"))
        admin.set_membership(room, outsider.user, "ban")
    eventually(20, lambda: require(not outsider.ok("the invites", API + "/invites").json["invites"], "the invite is listed"))


run([ban_ends_the_invite_of_a_server_outside], seconds=100)
