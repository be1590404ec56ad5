"""Two users of one server, who join a room of Synapses while its history is on its way."""
from urllib.parse import unquote

from lib.clients import Person, homeserver
from lib.federation import escape, patiently
from lib.gaps import Home, start_together
from lib.joins import join_status
from lib.members import Front, Links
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
def one_user_s_leave_keeps_the_other_s_join():
    """Ada's client joins through one Synapse and Bob, by the local API, through another, while both are too busy to give the history. Bob leaves. Once the history
    can be had, Ada must have the room. In the control Bob stays."""
    links, is_busy = Links(), [True]
    with set_up():
        first, second, server = Home("S"), Home("T"), homeserver("A", links=links)

        def meddle(endpoint, body, forward):
            is_history = unquote(endpoint) == room or unquote(endpoint).startswith("$") and not body
            return (429, b'{"errcode":"M_LIMIT_EXCEEDED","retry_after_ms":1000}') if is_busy and is_history else forward()
        for home in first, second:
            Front(links, server, home).meddle = meddle
        start_together(first, second, server)
        second.join(room := first.create(), first)
        for _ in range(3):
            first.tell(room), second.tell(room)
        (ada := Person(server, "ada")).join(room, first)
        Background(server.join, room, [second], "resident", 60)
        require(within(30, lambda: join_status(server, room).get("user") == server.user), f"the second join: {join_status(server, room)}")
        if not CONTROL:
            server.set_membership(room, server.user, "leave")
        is_busy.clear()
        require(first.in_room(first.token, room, "GET", f"state/m.room.member/{escape(ada.id)}")["membership"] == "join", "Ada is out")

    def has_room():
        rooms = patiently(5, lambda: ada.ask("GET", "joined_rooms"))
        require(room.encode() in rooms.body, f"the room has Ada, her `joined_rooms` are {rooms}, and her message gets {ada.try_to_say(room)}")
    eventually(30, has_room)


run([one_user_s_leave_keeps_the_other_s_join], seconds=240)
