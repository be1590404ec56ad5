"""What remains after the fixes for redactions at an import and for old transaction IDs."""
import base64
import hashlib

from nacl.signing import SigningKey

from lib.federation import API, Server, escape, in_room
from lib.hostile import Hostile, canonical, digest, event_id, redacted, signature
from lib.members import Room
from lib.scenarios import CONTROL, FOLDER, eventually, execute, must_hold, program, require, run, set_up, stated_limit

IGNORED = b',"unsigned":{"org.roomstate.ignored":true}'


def has_words(server, room, event):
    return b"SECRET" in server.call(in_room(room, f"events/{escape(event)}")).body


def set_users(admin, room, users):
    levels = admin.ok("an entry", in_room(room, "entry?type=m.room.power_levels&state_key=&inline=false")).json["event"]["content"]
    return admin.send(room, "m.room.power_levels", levels | {"users": users}, state_key="")


@stated_limit
def import_of_an_old_export_obeys_no_ignored_redaction():
    """A banned moderator redacts a message of which a relay has given only the redacted copy. The server ignores that, and is moved by
    an export without marks, as earlier versions made. It must still take the whole copy. In the control the export keeps its marks."""
    admin, moderator, author = Server("A").start(), Hostile(), Hostile("127.0.0.67")
    with set_up():
        set_users(admin, room := admin.create(), {moderator.user: 50})
        _, its_auth = moderator.become_member(admin, room)
        join, auth = author.become_member(admin, room)
        said = author.message(room, [join], auth, "SECRET")
        admin.set_membership(room, moderator.user, "ban")
        redaction = moderator.event(room, "m.room.redaction", {"redacts": event_id(said)}, [event_id(said)], its_auth)
        require(len(admin.post([canonical(said | {"content": {}}), canonical(redaction)])) == 2, "the events are not taken")
        eventually(10, lambda: admin.state_hash(room, event_id(redaction)))
        (FOLDER / "events").write_bytes(admin.export(room).replace(b"" if CONTROL else IGNORED, b""))
        (FOLDER / "keys").write_bytes(admin.ok("the keys", f"{API}/keys?room_id={escape(room)}").body)
        admin.kill()
        admin.flags[admin.flags.index("--data") + 1] = FOLDER / "new"
        done = execute(program("roomstate"), "import", FOLDER / "events", "--keys", FOLDER / "keys", "--data", FOLDER / "new")
        require(done.returncode == 0, f"import exits {done.returncode}: {done.stderr[-160:]}")
        admin.start()
        eventually(30, lambda: admin.say(room))
        require(admin.post([canonical(said)]), "the whole copy is not acknowledged")
    eventually(10, lambda: require(has_words(admin, room, event_id(said)), "the banned moderator's redaction is obeyed"))


def sent_as_by_an_earlier_version(member, pattern, txn_id):
    """An event like `pattern`, with the transaction's hash in a top-level field. Returns its ID too."""
    _, key_id, seed = (FOLDER / f"{member.label}.key").read_text().split()[:3]
    scope = canonical([[pattern["room_id"], pattern["sender"], pattern["type"]], txn_id])
    mark = {"roomstate_txn": base64.urlsafe_b64encode(hashlib.sha256(scope).digest()[:16]).decode().rstrip("=")}
    event = {name: value for name, value in pattern.items() if name not in ("hashes", "signatures", "unsigned")}
    event["hashes"] = {"sha256": digest(canonical(event | mark))}
    signatures = {member.name: {f"ed25519:{key_id}": signature(SigningKey(base64.b64decode(seed + "=")), redacted(event))}}
    return event | mark | {"signatures": signatures}, event_id(event)


@must_hold
def old_transaction_id_outlasts_a_redaction_and_a_lost_disk():
    """The witnesses get only the redacted copy of a message that a member has sent under an earlier version. The member loses its disk and
    joins again. The retry must make no second event. In the control they get it whole, and then its redaction."""
    room = Room()
    member = room.let_in()
    with set_up():
        body = {"sender": member.user, "type": "m.room.message", "content": {"body": "SECRET"}}
        old, first = sent_as_by_an_earlier_version(member, member.ok("a message", in_room(room.id, "send"), body).json["event"], "old")
        member.wipe()
        copy = old if CONTROL else redacted(old) | {"signatures": old["signatures"]}
        require(room.admin.post([canonical(copy)]) == [first], "the old event is not taken")
        room.settle()
        room.admin.send(room.id, "m.room.redaction", {"redacts": first})
        room.settle()
        room.let_in(member.start())
        retried = member.say(room.id, "SECRET", txn_id="old", patience=30)
    require(retried == first, "the retry makes a second event")


@must_hold
def resident_tells_a_retry_by_an_old_redacted_copy():
    """A resident gets back only the redacted copy of such a message of its own. The retry must make no second event, and the same words under
    another ID must make one. In the control the copy is whole."""
    with set_up():
        room = (server := Server("A").start()).create()
        body = {"sender": server.user, "type": "m.room.message", "content": {"body": "SECRET"}}
        old, first = sent_as_by_an_earlier_version(server, server.ok("a message", in_room(room, "send"), body).json["event"], "old")
        require(server.post([canonical(old if CONTROL else redacted(old) | {"signatures": old["signatures"]})]) == [first], "the old event is not taken")
    require(server.say(room, "SECRET", txn_id="new") != first, "a new message is taken for a retry")
    require(server.say(room, "SECRET", txn_id="old") == first, "the retry makes a second event")


run([import_of_an_old_export_obeys_no_ignored_redaction, old_transaction_id_outlasts_a_redaction_and_a_lost_disk,
     resident_tells_a_retry_by_an_old_redacted_copy], seconds=220)
