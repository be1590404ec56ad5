"""An invite of which nobody can say that it has ended."""
from lib.federation import API, Server, require_alike, start_all
from lib.scenarios import CONTROL, eventually, must_hold, require, run, set_up


@must_hold
def invite_whose_server_is_down_is_dated():
    """B invites a user of C, which is not in the room. A bans that user, and B goes down. C must not say that the invite still stands.
    In the control B stays up."""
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
    eventually(20, lambda: require(all(it["confirmed_ts"] == it["received_ts"] for it in listed()), "the ended invite is confirmed"))


run([invite_whose_server_is_down_is_dated], seconds=100)
