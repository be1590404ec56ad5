"""Times the client API: many long polls in one room, a user of many rooms, and a newcomer to a large room."""

import argparse
import asyncio
import json
import shutil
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


async def read_body(reader: asyncio.StreamReader, head: bytes) -> bytes:
    if b"content-length: " in head:
        return await reader.readexactly(int(head.split(b"content-length: ")[1].split(b"\r")[0]))
    chunks: list[bytes] = []
    while not chunks or chunks[-1]:
        chunks.append(await reader.readexactly(int(await reader.readline(), 16)))
        await reader.readline()
    return b"".join(chunks)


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
        answer = await read_body(reader, head)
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


class Site:
    """The `server` of the users who are timed. It makes their rooms itself, or is only a member of its `home`'s."""

    def __init__(self, stack: ExitStack, folder: Path, program: Path, is_member: bool) -> None:
        folder.mkdir()
        self.home = self.server = Roomstate(stack, folder / "home", program, *UNLIMITED)
        self.witnesses = [Roomstate(stack, folder / "witness", program)] if is_member else []
        for witness in self.witnesses:
            self.server = Roomstate(stack, folder / "member", program, f'witnesses.servers=["{witness.name}"]', *UNLIMITED)

    async def create_room(self, creator: Client, request: object, user: str) -> str:
        """A public room, which a member joins as `user`."""
        room: str = (await creator.call("POST", "/createRoom", request))["room_id"]
        for witness in self.witnesses:
            for server, until in (witness, "resident"), (self.server, "verified"):
                join = {"user": f"@{user}:{server.name}", "via": [self.home.name], "until": until}
                await asyncio.to_thread(server.post, f"rooms/{room}/join?stream=false", join)
        return room


async def long_polls(site: Site, count: int, visibility: str) -> dict[str, Any]:
    """From the start of a send until each client, with an account of its own, has read the message."""
    server, speaker, turns = site.server, await register(site.home, "speaker"), asyncio.Semaphore(32)
    setting = {"type": "m.room.history_visibility", "content": {"history_visibility": visibility}}
    room = await site.create_room(speaker, {"preset": "public_chat", "initial_state": [setting]}, "bot")

    async def enter(number: int) -> str:
        async with turns:
            client = await register(server, f"user{number}")
            await client.call("POST", f"/join/{room}", {})
            return client.token

    clients = [Client(server, token) for token in await asyncio.gather(*map(enter, range(count)))]
    answers = await asyncio.gather(*(it.exchange("GET", f"/sync?filter={LAZY}") for it in clients))
    speaker, rounds = Client(site.home, speaker.token), []
    for number in range(MESSAGES):
        polls = asyncio.gather(*(next_message(site, *it) for it in zip(clients, answers, strict=True)))
        await asyncio.sleep(1.5)
        began = time.monotonic()
        sent = await speaker.call("PUT", f"/rooms/{room}/send/m.room.message/{number}", {"body": "hello"})
        answers = await polls
        for answer in answers:
            (event,) = json.loads(answer)["rooms"]["join"][room]["timeline"]["events"]
            assert event["event_id"] == sent["event_id"]
        rounds.append([it.answered_at - began for it in clients])
    return {"p99_ms": p99_ms([it for times in rounds for it in times]), "each_message_p99_ms": list(map(p99_ms, rounds))}


async def next_message(site: Site, client: Client, answer: bytes) -> bytes:
    """The sync after `answer`. A member's status may change and end a poll, so there it is the first with a message."""
    while True:
        answer = await client.exchange("GET", f"/sync?filter={LAZY}&timeout=50000&since={json.loads(answer)['next_batch']}")
        if b'"hello"' in answer or not site.witnesses:
            return answer


def p99_ms(seconds: list[float]) -> int:
    return round(1000 * sorted(seconds)[len(seconds) * 99 // 100])


async def first_sync(site: Site, rooms: int) -> dict[str, Any]:
    """A first sync of a user with many rooms, on a running server and on one that has just started."""
    server, founder, times = site.server, await register(site.home, "busy"), {}
    user = founder if server is site.home else await register(server, "busy")

    async def found(numbers: range) -> None:
        speaker = Client(site.home, founder.token)
        for number in numbers:
            room = await site.create_room(speaker, {"preset": "public_chat", "name": f"Room {number}"}, "busy")
            for message in range(3):
                sent = await speaker.call("PUT", f"/rooms/{room}/send/m.room.message/{message}", {"body": "hello"})
            last = f"{server.url}/_matrix/client/v3/rooms/{room}/event/{sent['event_id']}?access_token={user.token}"
            await asyncio.to_thread(server.wait_for, last)

    await asyncio.gather(*(found(range(first, rooms, 8)) for first in range(8)))
    for name in "running_ms", "restarted_ms":
        user, began = Client(server, user.token), time.monotonic()
        joined = (await user.call("GET", f"/sync?filter={LAZY}"))["rooms"]["join"]
        assert sum(json.dumps(it["timeline"]["events"]).count("hello") == 3 for it in joined.values()) == rooms
        assert site.witnesses or all(len(it["timeline"]["events"]) == 9 for it in joined.values())
        times[name] = round(1000 * (user.answered_at - began))
        server.kill()
        server.start()
    return times


async def newcomer(server: Roomstate, room: str, contact: Roomstate) -> dict[str, Any]:
    """On a new server: from the join to an acknowledged message and the room in the sync, and then the members."""
    user, times = await register(server, "visitor"), {}
    await user.call("PUT", f"/profile/@visitor:{server.name}/displayname", {"displayname": "Visitor"})
    since, began = (await user.call("GET", "/sync"))["next_batch"], time.monotonic()
    joined = await user.call("POST", f"/join/{room}?via={contact.name}", {})
    assert joined["org.roomstate.join"]["basis"] == "witnesses"
    times["joined_ms"] = user.answered_at - began
    sent = await user.call("PUT", f"/rooms/{room}/send/m.room.message/1", {"body": "hello"})
    times["acknowledged_ms"] = user.answered_at - began
    while "echoed_ms" not in times:
        answer = await user.call("GET", f"/sync?filter={LAZY}&since={since}&timeout=30000")
        since, news = answer["next_batch"], answer["rooms"]["join"][room]
        if any(it["type"] == "m.room.create" for it in news["state"]["events"]):
            times.setdefault("in_sync_ms", user.answered_at - began)
        if any(it["event_id"] == sent["event_id"] for it in news["timeline"]["events"]):
            times["echoed_ms"] = user.answered_at - began
    began = time.monotonic()
    members = {it["state_key"] for it in (await user.call("GET", f"/rooms/{room}/members"))["chunk"]}
    times["list_ms"] = user.answered_at - began
    assert f"@visitor:{server.name}" in members
    return {**{name: round(1000 * it) for name, it in times.items()}, "members": len(members)}


def newcomers(stack: ExitStack, folder: Path, program: Path, generated: Path, count: int) -> None:
    """A contact and a witness hold the room. It is imported once, into `data` beside its events."""
    keys, data = generated / "keys.json", generated / "data"
    room = json.loads((generated / "manifest.json").read_text())["room_id"]
    if not data.exists():
        subprocess.run([program, "import", generated / "events.jsonl", "--keys", keys, "--data", data], check=True)
    residents: list[Roomstate] = []
    for name in "contact", "witness":
        shutil.copytree(data, folder / name / "data")
        server = Roomstate(stack, folder / name, program, f"keys={keys}")
        server.wait_for(f"{server.api}/ready")
        join = {"user_id": f"@bot:{server.name}", "membership": "join", "via": [it.name for it in residents]}
        server.post(f"rooms/{room}/membership", join)
        residents.append(server)
    contact, witness = residents
    for number in range(count):
        server = Roomstate(stack, folder / f"new{number}", program, f'witnesses.servers=["{witness.name}"]')
        print(json.dumps(asyncio.run(newcomer(server, room, contact))), flush=True)
        server.kill()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--program", type=Path, default=Path("target/release/roomstate"))
    parser.add_argument("--polls", type=int, help="so many clients wait in one room")
    parser.add_argument("--visibility", default="shared", help="that room's history visibility")
    parser.add_argument("--rooms", type=int, help="one user has so many rooms")
    parser.add_argument("--member", action="store_true", help="the server of those clients is only a member of their rooms")
    parser.add_argument("--generated", type=Path, help="new servers join this room from `roomstate-lab generate`")
    parser.add_argument("--newcomers", type=int, default=3, help="so many of them, one after the other")
    args = parser.parse_args()
    program = args.program.absolute()
    with ExitStack() as stack:
        folder = Path(stack.enter_context(tempfile.TemporaryDirectory(prefix="roomstate-clients-")))
        if args.polls:
            site = Site(stack, folder / "polls", program, args.member)
            print(json.dumps(asyncio.run(long_polls(site, args.polls, args.visibility))), flush=True)
        if args.rooms:
            site = Site(stack, folder / "rooms", program, args.member)
            print(json.dumps(asyncio.run(first_sync(site, args.rooms))), flush=True)
        if args.generated:
            newcomers(stack, folder, program, args.generated.absolute(), args.newcomers)


if __name__ == "__main__":
    main()
