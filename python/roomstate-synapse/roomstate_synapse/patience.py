# SPDX-License-Identifier: AGPL-3.0-or-later
"""Asking a server that may never answer."""

import logging
from collections.abc import Awaitable, Callable
from contextlib import suppress
from typing import Generic, TypeVar

from synapse.events import EventBase
from synapse.module_api import ModuleApi, make_deferred_yieldable
from synapse.util.async_helpers import ObservableDeferred
from twisted.internet import defer

logger = logging.getLogger(__name__)

# How long a server has before others are asked as well, and the pause after all have failed.
PATIENCE_SECONDS = 30

T = TypeVar("T")


class Question(Generic[T]):
    """Asks a server for the state before an event, in the background."""

    def __init__(
        self,
        api: ModuleApi,
        ask: Callable[[str, EventBase], Awaitable[T]],
        server: str,
        event: EventBase,
    ) -> None:
        async def ask_or_fail() -> T | None:
            try:
                return await ask(server, event)
            except Exception as error:  # noqa: BLE001
                logger.warning("%s gives no state before %s: %s", server, event.event_id, error)
                return None

        self._reactor, start = api._hs.get_reactor(), api.run_as_background_process
        self._asking = ObservableDeferred(start("roomstate_whole_state", ask_or_fail))

    @property
    def has_ended(self) -> bool:
        return self._asking.has_called()

    async def answer(self) -> T | None:
        """None if the server has failed, or is silent so far."""
        with suppress(defer.TimeoutError):
            ended = self._asking.observe().addTimeout(PATIENCE_SECONDS, self._reactor)
            await make_deferred_yieldable(ended)
        return self._asking.get_result() if self.has_ended else None
