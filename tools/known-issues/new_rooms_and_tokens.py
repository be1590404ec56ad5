"""Where one server's word, or a redaction that only waits, still decides; and what a client's failed request leaves behind."""
import time

from lib.clients import Person, homeserver
from lib.federation import start_all
from lib.scenarios import CONTROL, must_hold, require, run, set_up, within

WORDS = "the owner's words"
NOT_NOW = 503, b'{"errcode":"M_UNKNOWN","error":"not now","retry_after_ms":500}'


@must_hold
def room_can_be_made_although_an_invited_user_s_server_is_gone():
    """A user makes a room with an alias, and invites a friend and somebody whose server no longer exists. It tries for a while,
    and then leaves that one out. One of those requests must give it the room. In the control that server is up."""
    with set_up():
        a, gone = homeserver("A"), homeserver("B")
        start_all([a, gone])
        ada, bob, cy = Person(a, "ada"), Person(a, "bob"), Person(gone, "cy")
        CONTROL or gone.kill()
    wish = {"preset": "private_chat", "name": "Club", "room_alias_name": "club"}
    replies = [ada.ask("POST", "createRoom", wish | {"invite": [bob.id, cy.id]})]
    for invited in [bob.id, cy.id], [bob.id]:
        if replies[-1].status != 200:
            replies.append(ada.ask("POST", "createRoom", wish | {"invite": invited}))
    require(replies[-1].status == 200, f"the requests get {[str(it)[:90] for it in replies]}")


@must_hold
def new_room_is_not_an_old_one_with_its_history():
    """A room's invite fails, but the room shows up, and its user talks there with somebody else. Later that user starts a new chat
    with the first one, who must not get the used room. In the control that one's server is up, and it declines the first invite."""
    with set_up():
        a, b = homeserver("A"), homeserver("B")
        start_all([a, b])
        ada, bob, cy = Person(a, "ada"), Person(a, "bob"), Person(b, "cy")
        CONTROL or b.kill()
        wish = {"preset": "private_chat", "invite": [cy.id]}
        ada.ask("POST", "createRoom", wish)
        [old] = ada.sync(2000)["join"]
        cy.leave(old) if CONTROL else b.start()
        ada.put(old, "m.room.name", {"name": "Ada and Bob"})
        ada.do(old, "invite", bob)
        bob.join(old)
        bob.say(old, "the secret")
        require(made := within(40, lambda: (it := ada.ask("POST", "createRoom", wish)).status == 200 and it or time.sleep(2)), "no room is made")
        cy.join(new := made.json["room_id"])
    require("the secret" not in str(cy.scroll(new)), "createRoom has answered with the used room, and the invited user reads its history")


run([
    room_can_be_made_although_an_invited_user_s_server_is_gone,
    new_room_is_not_an_old_one_with_its_history,
])
