"""A room whose create event is acknowledged is served."""
import time
from concurrent.futures import ThreadPoolExecutor

from lib.federation import API, Server, patiently, start_all
from lib.replicas import replicas
from lib.scenarios import CONTROL, eventually, must_hold, require, run, set_up, within


@must_hold
def create_event_posted_again_during_a_recovery():
    """A is posted a room's create event while its two replicas are down, and acknowledges nothing. It is killed, and the
    room's file loses its write-ahead log. The client repeats its post as soon as A is back, 0.3 s before the replicas answer.
    That post and the room's other events are acknowledged, so all three must serve the room. In the control the file is intact."""
    origin, group = Server("Origin"), replicas("ABC")
    a, *others = group
    with set_up():
        start_all([origin, *group])
        room = origin.create()
        create, *rest = origin.export(room).splitlines()
        for server in others:
            server.kill()
        require(a.call(f"{API}/events", create + b"\n", timeout=2).status != 200, "the first post is acknowledged")
        a.kill()
        logs = list((a.data / "rooms").glob("*.db-wal"))
        require(len(logs) == 1, f"A has {len(logs)} rooms")
        if not CONTROL:
            logs[0].write_bytes(b"")
        for server in [*others, a]:
            server.launch()
            require(within(20, lambda: server.call("/health").status == 200), f"{server} does not start")  # noqa: B023
            if server is not a:
                server.pause()
        with ThreadPoolExecutor() as pool:
            repeated = pool.submit(a.call, f"{API}/events", create + b"\n")
            time.sleep(0.3)
            for server in others:
                server.resume()
        require(repeated.result().status == 200 and repeated.result().json["saved"], f"the second post gets {repeated.result()}")
        for server in group:
            server.require_ready()
        reply = patiently(20, lambda: a.call(f"{API}/events", b"\n".join(rest) + b"\n"))
        require(reply.status == 200 and len(reply.json["saved"]) == len(rest), f"the other events get {reply}")
    eventually(40, lambda: require(all(it.state(room).status == 200 for it in group), f"the present gets {[str(it.state(room)) for it in group]}"))


run([create_event_posted_again_during_a_recovery], seconds=150)
