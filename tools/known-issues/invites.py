"""An invite of which nobody can say that it has ended."""
from lib.federation import API, Server, require_alike, start_all
from lib.scenarios import CONTROL, eventually, require, run, set_up


def ban_ends_an_invite_whose_server_is_down():
    """B invites a user of C, which is not in the room. A bans that user, and B goes down. C must stop listing the invite. In the control B stays up."""
    servers = admin, inviter, outsider = [Server(label) for label in "ABC"]
    with set_up():
        start_all(servers)
        inviter.settle_in(room := admin.create(), [admin])
        require_alike([admin, inviter], room, inviter.set_membership(room, outsider.user, "invite"))
        require_alike([admin, inviter], room, admin.set_membership(room, outsider.user, "ban"))
        CONTROL or inviter.kill()
    eventually(20, lambda: require(not outsider.ok("the invites", API + "/invites").json["invites"], "the invite is listed"))


run([ban_ends_an_invite_whose_server_is_down], seconds=100)
