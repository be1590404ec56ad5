# SPDX-License-Identifier: AGPL-3.0-or-later
"""The module resolves with the same copy of an event as Synapse would.

In room version 10, redaction strips the level for invites. So an invite beside power levels that
forbid it stands or falls by which copy of those is read.
"""

from harness import ADMIN, LEVELS, MEMBER, Room, SynapseTest, blanked, in_reactor, parse

LOW, GUEST = "@low:far.test", "@guest:far.test"


class Copies(SynapseTest):
    def setUp(self):
        super().setUp()
        self.room = room = Room()
        room.member("low", LOW, LOW, "join", "create levels rules")
        room.member("invite", LOW, GUEST, "invite", "create levels rules low")
        self.beginning = list(room.events.values())
        room.set("stricter", LEVELS, {"users": {ADMIN: 100}, "invite": 50}, prev="low")
        room.set("topic", "m.room.topic", {}, auth="create stricter admin")
        self.stricter, self.topic = room.events["stricter"], room.events["topic"]

    async def states_after(self, config: dict | None, steps: list) -> list[dict]:
        """The current state after each step, which is an event or a list of outliers."""
        synapse, states = await self.synapse(config), []
        await synapse.store.store_room(self.room.id, ADMIN, False, parse(self.topic).room_version)
        for step in [*self.beginning, *steps]:
            if isinstance(step, list):
                await synapse.handler._auth_and_persist_outliers(self.room.id, map(parse, step))
                continue
            event = parse(step)
            context = await synapse.hs.get_state_handler().compute_event_context(event)
            await synapse.handler.persist_events_and_notify(self.room.id, [(event, context)])
            states.append(await synapse.current_state(self.room))
        if config:
            self.assertTrue(synapse.count("answers", job="resolve_groups"))
        return states

    async def assert_agrees(self, steps: list, is_invited: bool):
        stock = await self.states_after(None, steps)
        self.assertEqual((MEMBER, GUEST) in stock[-1], is_invited)
        self.assertEqual(await self.states_after({"mode": "on"}, steps), stock)

    @in_reactor
    async def test_a_blank_second_copy_is_not_kept(self):
        await self.assert_agrees([[self.stricter], blanked(self.stricter), self.topic], False)

    @in_reactor
    async def test_a_whole_second_copy_is_not_kept(self):
        await self.assert_agrees([[blanked(self.stricter)], self.stricter, self.topic], True)

    @in_reactor
    async def test_an_event_whose_redaction_came_first_is_read_redacted(self):
        redaction = {"type": "m.room.redaction", "redacts": self.room.ids["stricter"]}
        self.room.add("redaction", redaction, prev="invite")
        await self.assert_agrees([self.room.events["redaction"], self.stricter, self.topic], True)

    @in_reactor
    async def test_a_second_copy_counts_while_it_is_being_stored(self):
        self.room.set("citing", "m.room.name", {}, auth="create stricter admin", prev="low")
        steps = [[self.stricter], self.room.events["citing"], blanked(self.stricter), self.topic]
        await self.assert_agrees(steps, False)
