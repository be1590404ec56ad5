"""What a resident hands out while it has yet to judge a redaction."""
import signal
import time

from lib.federation import require_alike
from lib.joins import entry, files_with, start_unready
from lib.members import Front, Room
from lib.scenarios import CONTROL, must_hold, require, run, set_up, within


@must_hold
def restarted_resident_hands_out_no_redacted_words():
    """A topic is redacted while a resident is down. That restarts, fetches the redaction, and waits ten seconds for a hung
    server. Meanwhile a newcomer joins after the redaction, and gets its state from that resident, since the others are busy.
    It must not give or keep the words. In the control it joins once that resident is ready."""
    room, words = Room("F G H"), "a secret topic"
    contact, restarted, hung = room.others
    with set_up():
        member = room.newcomer()
        for resident in *room.witnesses, contact:
            Front(room.links, member, resident).meddle = lambda endpoint, *_: (429, b"{}") if endpoint == "chunk" else None
        room.links.separate([member], [hung])
        member.start()
        topic = room.admin.send(room.id, "m.room.topic", {"topic": words}, state_key="")
        room.settle()
        restarted.kill()
        hung.process.send_signal(signal.SIGSTOP)
        require_alike([*room.witnesses, contact], room.id, room.admin.send(room.id, "m.room.redaction", {"redacts": topic}))
        time.sleep(2)
        start_unready(restarted)
        restarted.require_ready(40) if CONTROL else time.sleep(1)
        join = member.join(room.id, [contact, restarted], "whole_state")
        require(join.reached("whole_state"), f"the join: {join}")
        hung.process.send_signal(signal.SIGCONT)
        restarted.require_ready()
        room.settle()
        room.await_calm(member)
        require(within(20, lambda: not any(files_with(it, words) for it in room.residents)), "a resident keeps the words")
    gives_words = lambda: words.encode() in entry(member, room.id, "m.room.topic").body
    require(within(20, lambda: not gives_words() and not files_with(member, words)),
            f"every resident has erased the words. The member's `entry` has them: {gives_words()}. Its files: {files_with(member, words)}")


run([restarted_resident_hands_out_no_redacted_words], seconds=180)
