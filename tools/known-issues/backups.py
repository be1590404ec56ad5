"""A server that knows of its loss serves no redacted words, even if its backup is older than the first join from elsewhere."""
import shutil

from lib.federation import Server, escape, in_room, require_alike, start_all
from lib.scenarios import CONTROL, FOLDER, eventually, must_hold, require, run, set_up


@must_hold
def restored_server_gives_no_redacted_words():
    """After A's backup, B joins and A redacts a message. A is restored while B is down. In the control B joins before the backup."""
    with set_up():
        a, b = Server("A"), Server("B")
        start_all([a, b])
        room = a.create()
        secret = a.say(room, "secret")
        CONTROL and b.settle_in(room, [a])
        a.kill()
        shutil.copytree(a.data, FOLDER / "backup")
        a.start()
        CONTROL or b.settle_in(room, [a])
        require_alike([a, b], room, a.send(room, "m.room.redaction", {"redacts": secret}))
        b.kill()
        a.wipe()
        shutil.copytree(FOLDER / "backup", a.data)
        a.launch()
        eventually(20, lambda: require(a.state(room, secret).status == 200, "A does not start"))
        require((present := a.state(room)).status == 503, f"A knows of no loss: {present}")
    reply = a.call(in_room(room, f"events/{escape(secret)}"))
    require(b"secret" not in reply.body, f"A gives the redacted words, while its present is {present}")


run([restored_server_gives_no_redacted_words], seconds=90)
