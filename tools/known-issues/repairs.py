"""What a repair brings back."""
import http.client
import json
import shutil

from lib.federation import API, HONEST, Server, escape, exchange, in_room, patiently
from lib.hand_made import HandMade
from lib.scenarios import CONTROL, FOLDER, require, run, set_up, within

LOG_HEADER_BYTES, FRAME_HEADER_BYTES, PAGE_BYTES, SECTOR_BYTES = 32, 24, 8192, 4096


@set_up()
def assume(server, room, event, state):
    path, body = in_room(room, f"assumptions/state/{escape(event)}"), json.dumps({"state": state})
    reply = patiently(10, lambda: exchange(http.client.HTTPConnection(HONEST, server.api_port), "PUT", path, body))
    require(reply.status == 200, f"the assumption gets {reply}")


def replaced_assumption_outlasts_a_repair():
    """A server without replicas replaces an assumption. Then each frame of that change in the log of server.db loses a sector in turn,
    while the room's file stays intact. Once the loss is accepted, the new assumption must hold. In the control nothing is damaged."""
    made = HandMade()
    whole = len(made.lines)
    beyond_gaps = [made.say("every other one is missing", times=2) for _ in range(26)]
    files, at = made.write(), beyond_gaps[0]
    server, state = Server("A", keys=files.keys).start(), ["$" + files.id[1:], *made.auth, made.rules]
    with set_up():
        require(server.post(made.lines[:whole] + made.lines[whole + 1::2]), "the room is not taken")
    for event in beyond_gaps:
        assume(server, files.id, event, state)
    server.process.terminate()
    server.process.wait()
    log = server.start().data / "server.db-wal"
    changed_from = max(LOG_HEADER_BYTES, log.stat().st_size)
    assumed = lambda: server.ok("the assumptions", in_room(files.id, "assumptions")).json["assumptions"]
    replaced = assumed()
    assume(server, files.id, at, state[:-1])
    newest = assumed()
    server.kill()
    folders = {folder: shutil.copytree(folder, FOLDER / f"copy-of-{folder.name}") for folder in [server.data, *FOLDER.glob("roomstate-age-*")]}
    for frame in range(changed_from, log.stat().st_size, FRAME_HEADER_BYTES + PAGE_BYTES):
        for folder, copy in folders.items():
            shutil.rmtree(folder)
            shutil.copytree(copy, folder)
        with open(log, "r+b") as file:
            file.seek(frame + FRAME_HEADER_BYTES)
            file.write(bytes(0 if CONTROL else SECTOR_BYTES))
        server.launch()
        with set_up():
            require(within(30, lambda: server.call(f"{API}/losses/accept", {}).status == 200 and server.call("/ready").status == 200), "it is not ready")
        require((found := assumed()) == newest, "the old assumption is back" if found == replaced else "the assumptions differ")
        server.kill()


run([replaced_assumption_outlasts_a_repair], seconds=120)
