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


def returning_resident_obeys_a_redaction_with_a_reason():
    """In a room of version 10 under `joined` visibility, A redacts a message with a reason while B is out. B returns, and must erase the
    message. In the control the redaction has no reason."""
    servers = admin, returning = [Server(label) for label in "AB"]
    with set_up():
        start_all(servers)
        room = admin.ok("a room", API + "/rooms", {"creator": admin.user, "room_version": "10"}).json["room_id"]
        admin.send(room, "m.room.history_visibility", {"history_visibility": "joined"}, state_key="")
        returning.settle_in(room, [admin])
        require_alike(servers, room, said := admin.say(room, "SECRET"))
        returning.set_membership(room, returning.user, "leave")
        eventually(10, lambda: require(admin.membership(room, returning.user) == "leave", "no leave"))
        admin.send(room, "m.room.redaction", {"redacts": said} | ({} if CONTROL else {"reason": "spam"}))
        returning.settle_in(room, [admin])
    eventually(20, lambda: require(b"SECRET" not in returning.export(room), "the export has the redacted message"))


run([ban_ends_the_invite_of_a_server_outside, returning_resident_obeys_a_redaction_with_a_reason], seconds=100)
