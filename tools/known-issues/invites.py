"""An invite of which nobody can say that it has ended."""
from lib.federation import API, Server, require_alike, start_all
from lib.scenarios import CONTROL, eventually, must_hold, require, run, set_up, stated_limit


def invites_after_a_ban():
    """B invites a user of C, which is not in the room. A bans that user, and B goes down. Returns what lists C's invites."""
    servers = admin, inviter, outsider = [Server(label) for label in "ABC"]

    def listed():
        return outsider.ok("the invites", API + "/invites").json["invites"]
    with set_up():
        start_all(servers)
        inviter.settle_in(room := admin.create(), [admin])
        require_alike([admin, inviter], room, inviter.set_membership(room, outsider.user, "invite"))
    eventually(20, lambda: require([it for it in listed() if it.get("confirmed_ts", 0) > it["received_ts"]], "an open invite is not confirmed"))
    with set_up():
        require_alike([admin, inviter], room, admin.set_membership(room, outsider.user, "ban"))
        CONTROL or inviter.kill()
    return listed


@stated_limit
def ban_ends_an_invite_whose_server_is_down():
    """C must stop listing the invite. In the control B stays up."""
    listed = invites_after_a_ban()
    eventually(20, lambda: require(not listed(), "the invite is listed"))


@must_hold
def invite_whose_server_is_down_is_dated():
    """C must not say that the invite still stands. In the control B stays up."""
    listed = invites_after_a_ban()
    eventually(20, lambda: require(all(it["confirmed_ts"] == it["received_ts"] for it in listed()), "the ended invite is confirmed"))


run([ban_ends_an_invite_whose_server_is_down, invite_whose_server_is_down_is_dated], seconds=100)
