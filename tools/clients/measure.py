"""Times the client API on one server: many long polls in one room, a user of many rooms, and a long member list."""

import argparse
import asyncio
import json
import subprocess
import tempfile
import time
from contextlib import ExitStack
from pathlib import Path
from typing import Any
from urllib.parse import quote

from servers import REGISTRATION_TOKEN, Roomstate

UNLIMITED = ["client.sends_per_second=100000", "client.logins_per_second=100000"]
LAZY = quote(json.dumps({"room": {"state": {"lazy_load_members": True}}}))
MESSAGES = 10


class Client:
    """A bare HTTP client with one connection, since a real one would take more time than the server."""

    def __init__(self, server: Roomstate, token: str = "") -> None:
        self.port, self.token = server.client_port, token
        self.connection: tuple[asyncio.StreamReader, asyncio.StreamWriter] | None = None
        self.answered_at = 0.0

    async def exchange(self, method: str, path: str, body: object = None, status: int = 200) -> bytes:
        self.connection = reader, writer = self.connection or await asyncio.open_connection("127.0.0.1", self.port)
        data = "" if body is None else json.dumps(body)
        headers = f"Host: x\r\nAuthorization: Bearer {self.token}\r\nContent-Length: {len(data)}"
        writer.write(f"{method} /_matrix/client/v3{path} HTTP/1.1\r\n{headers}\r\n\r\n{data}".encode())
        head = await reader.readuntil(b"\r\n\r\n")
        answer = await reader.readexactly(int(head.split(b"content-length: ")[1].split(b"\r")[0]))
        self.answered_at = time.monotonic()
        if int(head.split()[1]) != status:
            raise RuntimeError(f"{method} {path}: {answer[:300]!r}")
        return answer

    async def call(self, method: str, path: str, body: object = None, status: int = 200) -> Any:
        return json.loads(await self.exchange(method, path, body, status))


async def register(server: Roomstate, name: str) -> Client:
    client = Client(server)
    for stage, status in ("m.login.registration_token", 401), ("m.login.dummy", 200):
        auth = {"type": stage, "token": REGISTRATION_TOKEN, "session": name}
        answer = await client.call("POST", "/register", {"username": name, "password": name, "auth": auth}, status)
    client.token = answer["access_token"]
    return client


async def long_polls(server: Roomstate, count: int, visibility: str) -> dict[str, Any]:
    """From the start of a send until each client, with an account of its own, has read the message."""
    speaker, turns = await register(server, "speaker"), asyncio.Semaphore(32)
    setting = {"type": "m.room.history_visibility", "content": {"history_visibility": visibility}}
    room = (await speaker.call("POST", "/createRoom", {"preset": "public_chat", "initial_state": [setting]}))["room_id"]

    async def enter(number: int) -> str:
        async with turns:
            client = await register(server, f"user{number}")
            await client.call("POST", f"/join/{room}", {})
            return client.token

    clients = [Client(server, token) for token in await asyncio.gather(*map(enter, range(count)))]
    answers = await asyncio.gather(*(it.exchange("GET", f"/sync?filter={LAZY}") for it in clients))
    speaker, rounds = Client(server, speaker.token), []
    for number in range(MESSAGES):
        paths = [f"/sync?filter={LAZY}&timeout=50000&since={json.loads(it)['next_batch']}" for it in answers]
        polls = asyncio.gather(*(client.exchange("GET", path) for client, path in zip(clients, paths, strict=True)))
        await asyncio.sleep(1.5)
        began = time.monotonic()
        sent = await speaker.call("PUT", f"/rooms/{room}/send/m.room.message/{number}", {"body": "hello"})
        answers = await polls
        for answer in answers:
            (event,) = json.loads(answer)["rooms"]["join"][room]["timeline"]["events"]
            assert event["event_id"] == sent["event_id"]
        rounds.append([it.answered_at - began for it in clients])
    return {"p99_ms": p99_ms([it for times in rounds for it in times]), "each_message_p99_ms": list(map(p99_ms, rounds))}


def p99_ms(seconds: list[float]) -> int:
    return round(1000 * sorted(seconds)[len(seconds) * 99 // 100])


async def first_sync(server: Roomstate, rooms: int) -> dict[str, Any]:
    """A first sync of a user with many rooms, on a running server and on one that has just started."""
    user, times = await register(server, "busy"), {}
    for number in range(rooms):
        room = (await user.call("POST", "/createRoom", {"name": f"Room {number}"}))["room_id"]
        for message in range(3):
            await user.call("PUT", f"/rooms/{room}/send/m.room.message/{message}", {"body": "hello"})
    for name in "running_ms", "restarted_ms":
        user, began = Client(server, user.token), time.monotonic()
        joined = (await user.call("GET", f"/sync?filter={LAZY}"))["rooms"]["join"]
        assert sum(len(it["timeline"]["events"]) == 9 for it in joined.values()) == rooms
        times[name] = round(1000 * (user.answered_at - began))
        server.kill()
        server.start()
    return times


async def member_list(server: Roomstate, room: str) -> dict[str, Any]:
    """On a server that holds a large room: from the join to a message in the sync, and then the members."""
    user, began = await register(server, "visitor"), time.monotonic()
    await user.call("POST", f"/join/{room}", {})
    await user.call("PUT", f"/rooms/{room}/send/m.room.message/1", {"body": "hello"})
    assert b'"hello"' in await user.exchange("GET", f"/sync?filter={LAZY}")
    joined = user.answered_at
    members = len((await user.call("GET", f"/rooms/{room}/members"))["chunk"])
    return {"join_ms": round(1000 * (joined - began)), "members": members, "list_ms": round(1000 * (user.answered_at - joined))}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--program", type=Path, default=Path("target/release/roomstate"))
    parser.add_argument("--polls", type=int, help="so many clients wait in one room")
    parser.add_argument("--visibility", default="shared", help="that room's history visibility")
    parser.add_argument("--rooms", type=int, help="one user has so many rooms")
    parser.add_argument("--generated", type=Path, help="the members of this room from `roomstate-lab generate`")
    args = parser.parse_args()
    program = args.program.absolute()
    with ExitStack() as stack:
        folder = Path(stack.enter_context(tempfile.TemporaryDirectory(prefix="roomstate-clients-")))
        if args.polls:
            server = Roomstate(stack, folder / "polls", program, *UNLIMITED)
            print(json.dumps(asyncio.run(long_polls(server, args.polls, args.visibility))), flush=True)
        if args.rooms:
            print(json.dumps(asyncio.run(first_sync(Roomstate(stack, folder / "rooms", program, *UNLIMITED), args.rooms))))
        if args.generated:
            room, keys = args.generated.absolute(), args.generated.absolute() / "keys.json"
            (folder / "large").mkdir()
            subprocess.run([program, "import", room / "events.jsonl", "--keys", keys, "--data", folder / "large/data"], check=True)
            server = Roomstate(stack, folder / "large", program, f"keys={keys}")
            server.wait_for(f"{server.api}/ready")
            print(json.dumps(asyncio.run(member_list(server, json.loads((room / "manifest.json").read_text())["room_id"]))))


if __name__ == "__main__":
    main()
