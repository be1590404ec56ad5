"""Past a limit, a request gets a refusal that names it. The server runs under a cap on its memory."""
import time

from lib.clients import Person, homeserver
from lib.federation import Server, escape
from lib.scenarios import CONTROL, execute, must_hold, require, run, set_up
from lib.stress import Trickle, create_rooms, each, require_running, use_few_cores


def capped_homeserver():
    use_few_cores()
    server = homeserver("A", flags=["--set=client.sends_per_second=100000"]).start()
    require(execute("prlimit", "--pid", server.process.pid, f"--data={4 << 30}").returncode == 0, "prlimit fails")
    return server


@must_hold
def join_past_the_user_s_limit_is_refused_by_name():
    """One user joins 340 rooms through a server that sends each history at a byte a second, and hangs up after a second.
    A join must be refused within that second. The control joins 20 rooms, of which none is."""
    with set_up():
        server, contact = capped_homeserver(), Server("H")
        contact.flags.append("--set=limits.sender_cpu_percent=0")
        Trickle(contact, "history")
        joiner, rooms = Person(server, "joiner"), create_rooms(contact.start(), 20 if CONTROL else 340)

    def is_refused(room):
        reply = joiner.ask("POST", f"join/{escape(room)}", {}, timeout=1, server_name=contact.name)
        return reply.status == 429 and b"320 joins under way" in reply.body
    deadline = time.monotonic() + (0 if CONTROL else 120)
    while not (was_refused := any(each(is_refused, rooms, 20))) and time.monotonic() < deadline:
        pass
    require(was_refused != CONTROL, f"a join is refused: {was_refused}")
    require_running(server)


run([join_past_the_user_s_limit_is_refused_by_name], seconds=240)
