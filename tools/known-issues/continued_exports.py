"""Exports that carry on from an earlier one."""
from urllib.request import urlopen

from lib.federation import API, HONEST, in_room
from lib.operating import Operated
from lib.scenarios import CONTROL, eventually, must_hold, require, run, set_up


@must_hold
def continued_export_keeps_the_target_of_a_redacted_redaction_erased():
    """In a room of version 10, a message is exported, and then redacted, and so is its redaction. The export is continued with `after`,
    and both parts are imported, or a whole one if the server asks for that. The words must stay erased.
    In the control the redaction is not redacted."""
    with set_up():
        server = Operated("A").start()
        room = server.ok("a new room", f"{API}/rooms", {"creator": server.user, "room_version": "10"}).json["room_id"]
        event = server.say(room, "secret")
        with urlopen(f"http://{HONEST}:{server.api_port}{in_room(room, 'export')}") as answer:
            first, token = answer.read(), answer.headers["Roomstate-Next"]
        redaction = server.send(room, "m.room.redaction", {"redacts": event})
        CONTROL or server.send(room, "m.room.redaction", {"redacts": redaction})
        require(b"secret" not in server.event(room, event).body, "the redaction is not obeyed")
        second, folder = server.call(in_room(room, f"export?after={token}")), server.export_all()[0]
        if CONTROL or second.status != 400 or b"export all" not in second.body:
            require(second.status == 200, f"the continued export gets {second}")
            next(folder.glob("*.jsonl")).write_bytes(first + second.body)
        server.stop()
        require(server.import_all(folder).returncode == 0, "the import fails")
        server.start()
    eventually(5, lambda: require(b"secret" not in server.event(room, event).body, "the redacted words are served again"))


run([continued_export_keeps_the_target_of_a_redacted_redaction_erased])
