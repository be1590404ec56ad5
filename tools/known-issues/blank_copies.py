"""Messages that a server has only without their content."""
import base64

from lib.clients import Person, homeserver
from lib.federation import escape
from lib.gaps import await_state
from lib.hostile import Hostile, canonical, event_id, redacted
from lib.scenarios import CONTROL, FOLDER, must_hold, require, run, set_up
from nacl.signing import SigningKey


@must_hold
def own_message_is_not_denied_before_its_redaction_comes():
    """A user's message reaches its own server as a redacted copy, as a member's does if it is redacted before the feed brings it.
    Its sender must not be told that there is no such event. In the control the copy is whole."""
    with set_up():
        ada = Person(server := homeserver("A").start(), "ada")
        room, signer = ada.create(), Hostile()
        _, version, seed = (FOLDER / "A.key").read_text().split()[:3]
        signer.name, signer.user = server.name, ada.id
        signer.key_id, signer.key = f"ed25519:{version}", SigningKey(base64.b64decode(seed + "=="))
        join = ada.ok_in(room, "GET", f"state/m.room.member/{escape(ada.id)}", format="event")["event_id"]
        message = signer.message(room, server.state(room).json["heads"], [server.power_levels(room), join], "hello")
        server.post([canonical(message if CONTROL else redacted(message) | {"signatures": message["signatures"]})])
        await_state(server, room, event_id(message))
        ada.await_event(room, ada.say(room))
    require((reply := ada.ask_in(room, "GET", f"event/{escape(event_id(message))}")).status == 200, f"its sender gets {reply}")


run([own_message_is_not_denied_before_its_redaction_comes])
