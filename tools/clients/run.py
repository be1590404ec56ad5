"""Unchanged matrix-nio and matrix-js-sdk on two residents and a member, in rooms with a user of a real Synapse."""

import argparse
import asyncio
import subprocess
import tempfile
import time
from collections.abc import Callable
from contextlib import AsyncExitStack, ExitStack
from pathlib import Path
from typing import Any

import nio
from servers import PATIENCE_S, REGISTRATION_TOKEN, Roomstate, Server, Synapse

PASSWORD = "correct horse"


def ok(response: Any) -> Any:
    if isinstance(response, nio.ErrorResponse):
        raise RuntimeError(f"{type(response).__name__}: {response}")  # noqa: TRY004
    return response


def check(what: str, found: object, expected: object) -> None:
    if found != expected:
        raise RuntimeError(f"{what}: {found!r}, and not {expected!r}")
    print("ok:", what, flush=True)


class Person:
    """A matrix-nio client, and the events that it has been given."""

    def __init__(self, stack: AsyncExitStack, server: Server) -> None:
        self.server = server
        self.client = nio.AsyncClient(server.url)
        self.events: list[tuple[str, Any]] = []
        self.client.add_event_callback(self.note, (nio.Event, nio.BadEvent))
        stack.push_async_callback(self.client.close)

    async def note(self, room: Any, event: Any) -> None:
        if isinstance(event, nio.BadEvent):
            raise RuntimeError(f"matrix-nio cannot read {event.source}")  # noqa: TRY004
        self.events.append((room.room_id, event))

    async def register(self, name: str) -> None:
        if isinstance(self.server, Synapse):
            ok(await self.client.register(name, PASSWORD))
        else:
            ok(await self.client.register_with_token(name, PASSWORD, REGISTRATION_TOKEN))
        ok(await self.client.set_displayname(name.title()))

    async def until(self, what: str, condition: Callable[[], object]) -> None:
        deadline = time.monotonic() + PATIENCE_S
        while not condition():
            if time.monotonic() > deadline:
                raise RuntimeError(f"never: {what}")
            ok(await self.client.sync(500, sync_filter={"room": {"timeline": {"limit": 100}}}))
        print("ok:", what, flush=True)

    async def say(self, room_id: str, body: str, txn_id: str | None = None) -> str:
        content = {"msgtype": "m.text", "body": body}
        return str(ok(await self.client.room_send(room_id, "m.room.message", content, txn_id)).event_id)

    def heard(self, room_id: str) -> list[str]:
        return [event.body for room, event in self.events if room == room_id and hasattr(event, "body")]

    async def hear(self, room_id: str, body: str) -> None:
        await self.until(f"{self.client.user_id} hears {body!r}", lambda: body in self.heard(room_id))


async def create_home(ada: Person, name: str) -> tuple[str, str]:
    created = await ada.client.room_create(name="Home", alias=name, preset=nio.RoomPreset.public_chat)
    return str(ok(created).room_id), f"#{name}:{ada.server.name}"


async def in_a_room_of_ours(ada: Person, bob: Person, sam: Person, room_id: str, alias: str) -> None:
    spoken = []
    for person in (ada, bob, sam):
        check("the alias leads to the room", ok(await person.client.join(alias)).room_id, room_id)
        spoken.append(f"hello from {person.client.user_id}")
        await person.say(room_id, spoken[-1])
        for listener in (ada, bob)[: len(spoken)]:
            await listener.hear(room_id, spoken[-1])
    await sam.hear(room_id, spoken[-1])
    for person in (ada, bob):
        room = person.client.rooms[room_id]
        bots = [user for user in room.users if user.startswith("@roomstate:")]
        names = sorted(user.display_name for user in room.users.values() if user.user_id not in bots)
        check("name and members", (room.name, names, room.joined_count - len(bots)), ("Home", ["Ada", "Bob", "Sam"], 3))
        check("each message once", person.heard(room_id), spoken)
    check("Synapse gets our profile", ok(await sam.client.get_displayname(bob.client.user_id)).displayname, "Bob")
    check("we get Synapse's profile", ok(await bob.client.get_displayname(sam.client.user_id)).displayname, "Sam")

    sent = await bob.say(room_id, "before the crash", "one")
    await ada.hear(room_id, "before the crash")
    bob.server.kill()
    bob.server.start()
    await bob.until("the room is back", lambda: "before the crash" in bob.heard(room_id))
    check("a retry after kill -9 sends nothing", await bob.say(room_id, "before the crash", "one"), sent)
    page = ok(await bob.client.room_messages(room_id, start=bob.client.next_batch, limit=100))
    check("scrolling back", [it.body for it in page.chunk if hasattr(it, "body")][::-1], [*spoken, "before the crash"])

    ok(await ada.client.room_redact(room_id, sent, "spam"))
    for person in (bob, sam):
        await person.until("the redaction arrives", has_redaction(person, sent))
    ok(await ada.client.room_put_state(room_id, "m.room.topic", {"topic": "Tea"}))
    await bob.until("the topic arrives", lambda: bob.client.rooms[room_id].topic == "Tea")


def has_redaction(person: Person, target: str) -> Callable[[], bool]:
    return lambda: any(getattr(event, "redacts", None) == target for _, event in person.events)


async def in_rooms_of_synapse(ada: Person, bob: Person, sam: Person) -> None:
    room_id = ok(await sam.client.room_create(name="Away", invite=[ada.client.user_id])).room_id
    await ada.until("Synapse's invite arrives", lambda: room_id in ada.client.invited_rooms)
    check("the invite names the room", ada.client.invited_rooms[room_id].name, "Away")
    ok(await ada.client.join(room_id))
    await ada.say(room_id, "thank you")
    await sam.hear(room_id, "thank you")
    await sam.say(room_id, "welcome")
    await ada.hear(room_id, "welcome")

    created = await sam.client.room_create(alias="open", preset=nio.RoomPreset.public_chat)
    room_id = ok(created).room_id
    ok(await bob.client.join(f"#open:{sam.server.name}"))
    await bob.say(room_id, "by alias")
    await sam.hear(room_id, "by alias")
    ok(await sam.client.room_ban(room_id, bob.client.user_id))
    deadline = time.monotonic() + PATIENCE_S
    while room_id in ok(await bob.client.joined_rooms()).rooms and time.monotonic() < deadline:
        await asyncio.sleep(0.1)
    refusal = await bob.client.room_send(room_id, "m.room.message", {"body": "banned"})
    check("a banned user cannot send", getattr(refusal, "status_code", None), "M_FORBIDDEN")


async def with_the_js_sdk(server: Server, basis: str, sam: Person, room_id: str, alias: str) -> None:
    script = Path(__file__).with_name("js_sdk.js")
    arguments = [server.url, REGISTRATION_TOKEN, alias, sam.client.user_id, basis]
    node = await asyncio.create_subprocess_exec("node", script, *arguments, stdin=subprocess.DEVNULL)
    try:
        await sam.hear(room_id, "hello from the js-sdk")
        await sam.say(room_id, "hello, js-sdk")
        check("matrix-js-sdk's exit code", await asyncio.wait_for(node.wait(), PATIENCE_S), 0)
    finally:
        if node.returncode is None:
            node.kill()


async def on_a_member(ada: Person, bob: Person, sam: Person, witness: Roomstate, member: Roomstate) -> None:
    room_id, alias = await create_home(ada, "far")
    for server, until in (witness, "resident"), (member, "verified"):
        server.post(f"rooms/{room_id}/join?stream=false", {"via": [ada.server.name], "until": until})
    await in_a_room_of_ours(ada, bob, sam, room_id, alias)
    await with_the_js_sdk(member, "witnesses", sam, room_id, alias)
    status = member.post(f"rooms/{room_id}/join?stream=false", {"via": [ada.server.name], "until": "verified"})
    check("the server is still only a member", status["stage"], "verified")


async def play(home: Roomstate, witness: Roomstate, member: Roomstate, synapse: Synapse) -> None:
    async with AsyncExitStack() as stack:
        ada, bob, far_bob, sam = people = [Person(stack, server) for server in (home, witness, member, synapse)]
        for person, name in zip(people, ["ada", "bob", "bob", "sam"], strict=True):
            await person.register(name)
        room_id, alias = await create_home(ada, "home")
        await in_a_room_of_ours(ada, bob, sam, room_id, alias)
        await with_the_js_sdk(witness, "history", sam, room_id, alias)
        await on_a_member(ada, far_bob, sam, witness, member)
        await in_rooms_of_synapse(ada, bob, sam)
        ok(await ada.client.room_kick(room_id, sam.client.user_id))
        ok(await ada.client.room_leave(room_id))
        ok(await ada.client.logout())


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--program", type=Path, default=Path("target/debug/roomstate"))
    parser.add_argument("--synapse-python", type=Path, default=Path(".venv/bin/python"))
    args = parser.parse_args()
    with ExitStack() as stack:
        folder = Path(stack.enter_context(tempfile.TemporaryDirectory(prefix="roomstate-clients-")))
        home, witness = (Roomstate(stack, folder / name, args.program.absolute()) for name in "ab")
        member = Roomstate(stack, folder / "member", args.program.absolute(), f'witnesses.servers=["{witness.name}"]')
        servers = home, witness, member, Synapse(stack, folder / "synapse", args.synapse_python.absolute())
        try:
            asyncio.run(play(*servers))
        except BaseException:
            for server in servers:
                print(f"The end of {server.name}'s log:\n{(server.folder / 'log').read_text()[-3000:]}")
            raise


if __name__ == "__main__":
    main()
