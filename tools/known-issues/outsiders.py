"""What a server does not learn while it is out of a room."""
from lib.federation import API, Server, require_alike, start_all
from lib.scenarios import CONTROL, eventually, must_hold, require, run, set_up


@must_hold
def returning_resident_obeys_a_former_moderator():
    """In a room of version 10 under `joined` visibility, a moderator redacts a message with a reason and leaves, while B is out. B returns,
    and must erase the message. In the control the moderator stays."""
    servers = admin, returning = [Server(label) for label in "AB"]
    with set_up():
        start_all(servers)
        room = admin.ok("a room", API + "/rooms", {"creator": admin.user, "room_version": "10"}).json["room_id"]
        admin.send(room, "m.room.history_visibility", {"history_visibility": "joined"}, state_key="")
        returning.settle_in(room, [admin])
        require_alike(servers, room, said := admin.say(room, "SECRET"))
        returning.set_membership(room, returning.user, "leave")
        eventually(10, lambda: require(admin.membership(room, returning.user) == "leave", "no leave"))
        admin.set_membership(room, moderator := f"@moderator:{admin.name}", "join")
        admin.send(room, "m.room.redaction", {"redacts": said, "reason": "spam"}, sender=moderator)
        CONTROL or admin.set_membership(room, moderator, "leave", sender=moderator)
        returning.settle_in(room, [admin])
    eventually(20, lambda: require(b"SECRET" not in returning.export(room), "the export has the redacted message"))


run([returning_resident_obeys_a_former_moderator], seconds=100)
