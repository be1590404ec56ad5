"""Retries after a lost disk, and redacted words."""
import signal
import time

from lib.federation import BUSY, Server, in_room, require_alike, start_all
from lib.hostile import Hostile, canonical, event_id
from lib.members import Links
from lib.scenarios import CONTROL, eventually, require, run, set_up, throughout, within


def require_erased(server, words):
    files = [it.name for it in server.data.rglob("*") if it.is_file() and words in it.read_bytes()]
    require(not files, f"the redacted words are in {files}")


def retry_after_a_lost_disk_makes_no_second_event():
    """A is cut off from its replica, and refuses a message for want of a copy. Another resident has it already, and pauses. A loses
    its disk and refills, and the client retries. The room must have the message once. In the control the disk is kept."""
    first, replica, other, links = Server("A"), Server("B"), Server("R"), Links()
    for server in first, replica:
        server.name_as("peer", [first, replica])
    links.attach(first, replica, other)
    start_all([first, replica, other])
    room, message = first.create(), {"txn_id": "t", "sender": first.user, "type": "m.room.message", "content": {"body": "once"}}
    with set_up():
        other.settle_in(room, [first])
        require_alike([first, replica, other], room, first.say(room))
        links.separate([replica], [first, other])
        time.sleep(1)
        require((reply := first.call(in_room(room, "send"), message, timeout=40)).status in BUSY, f"the first try gets {reply}")
    within(15, lambda: b'"once"' in other.export(room))
    other.process.send_signal(signal.SIGSTOP)
    first.kill() if CONTROL else first.wipe()
    links.heal()
    first.start().ok("the retry", in_room(room, "send"), message, patience=30)
    other.process.send_signal(signal.SIGCONT)
    throughout(25, lambda: require(first.export(room).count(b'"once"') == 1, "the room has the message twice"))


def redaction_erases_a_parked_event():
    """A message is parked, because its server does not give its key, and is then redacted. Its words must leave the disk. In the control
    the key is known."""
    server, sender = Server("A").start(), Hostile()
    join, auth = sender.become_member(server, room := server.create())
    if not CONTROL:
        sender.key_id, sender.shown = "ed25519:b", None
    message = sender.message(room, [join], auth, "SECRET")
    with set_up():
        require(server.post([canonical(message)]), "the message is not taken")
        server.send(room, "m.room.redaction", {"redacts": event_id(message)})
    eventually(15, lambda: require_erased(server, b"SECRET"))


def redaction_erases_what_a_join_quotes():
    """The join rules have a further field when B joins, and are then redacted. Its words must leave B's disk. In the control it is the topic
    that has them."""
    first, second = Server("A"), Server("B")
    start_all([first, second])
    room, kind = first.create(), "m.room.topic" if CONTROL else "m.room.join_rules"
    with set_up():
        target = first.send(room, kind, {"join_rule": "public", "topic": "SECRET"}, state_key="")
        second.settle_in(room, [first])
        require_alike([first, second], room, first.send(room, "m.room.redaction", {"redacts": target}))
    eventually(15, lambda: require_erased(second, b"SECRET"))


run([retry_after_a_lost_disk_makes_no_second_event,
     redaction_erases_a_parked_event, redaction_erases_what_a_join_quotes], seconds=120)
