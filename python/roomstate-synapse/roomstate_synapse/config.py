# SPDX-License-Identifier: AGPL-3.0-or-later
"""The module's section of `homeserver.yaml`."""

from dataclasses import dataclass

from synapse.module_api.errors import ConfigError


@dataclass(frozen=True)
class Config:
    is_on: bool
    # The share of answers that Synapse works out as well.
    cross_check: float
    memory_bytes: int
    directory: str | None
    witnesses: list[str]
    threshold: int
    # The servers whose word the witnesses may have taken across a gap.
    assume_from: list[str]
    unverifiable: str
    also_on_synapse: list[str]

    @property
    def refuses_unverified(self) -> bool:
        """Whether every join fails for which the witnesses cannot vouch."""
        return self.refuses(witnesses_lack_room=True)

    def refuses(self, witnesses_lack_room: bool) -> bool:
        """Whether such a join fails."""
        allowed = ("join", "join_if_unwitnessed") if witnesses_lack_room else ("join",)
        return self.is_on and self.unverifiable not in allowed

    @staticmethod
    def parse(section: dict | None) -> "Config":
        unread = dict(section or {})

        def take(name, default, is_valid, must):
            value = unread.pop(name, default)
            if not is_valid(value):
                raise ConfigError(f"`{name}` must {must}, not {value!r}", (name,))
            return value

        # With `on`, a fork at 100,000 members took 79 ms where stock Synapse took 5.2 s, and a join with a
        # false state is refused. At 500 members forks gained nothing. It is off because the module replaces
        # private methods of Synapse. Turn it on once `shadow` has checked answers and found no disagreement.
        # See journal/synapse-module.md.
        # YAML reads a bare `on` as true.
        mode = take("mode", "shadow", lambda it: it in ("shadow", "on", True), "be shadow or on")
        is_on = mode != "shadow"
        # It catches a wrong answer of ours in mode `on`. That gain was not measured. It is off because each
        # checked answer costs what it does in stock Synapse, 5.2 s in that room. Set a small share to keep
        # watch after an upgrade. See journal/synapse-module.md.
        cross_check = take("cross_check", 0, is_share, "be between 0 and 1")
        # With them, all six lies in a join's state were refused; a stock Synapse accepted the two that apply
        # to it. There are none by default, since only the operator can choose whom to believe. Name them if
        # they hold the rooms that your users join. See journal/synapse-module.md.
        witnesses = sorted(set(take("witnesses", [], are_strings, "be a list of server names")))
        threshold = take(
            "threshold",
            len(witnesses) // 2 + 1,
            lambda it: is_count(it) and it <= max(1, len(witnesses)),
            "be from 1 to the number of `witnesses`",
        )
        # With `refuse`, no join goes unverified. It is not the default, because users then cannot join a
        # room that the witnesses do not hold. With `join` they can also join while the witnesses are down,
        # but one liar can have the check skipped. Neither gain was measured. See
        # journal/bugs/one-liar-had-the-module-skip-its-check.md and
        # journal/bugs/an-unknown-synapse-refused-no-join.md.
        unverifiable = take(
            "unverifiable",
            "join_if_unwitnessed",
            lambda it: it in ("join", "join_if_unwitnessed") or (it == "refuse" and witnesses),
            "be join_if_unwitnessed, join, or refuse if there are `witnesses`",
        )
        config = Config(
            is_on=is_on,
            cross_check=cross_check if is_on else 1,
            memory_bytes=take("memory_mib", 512, is_count, "be a positive integer") << 20,
            directory=take("directory", None, lambda it: isinstance(it, str | None), "be a path"),
            witnesses=witnesses,
            threshold=threshold,
            # With it, joins of rooms with a gap in their history are checked too. It is empty because the
            # state is then only as true as these servers, and a witness that lies cannot be convicted. Name
            # the servers of your witnesses' `assume.from` if you trust them. See journal/attestations.md.
            assume_from=take("assume_from", [], are_strings, "be a list of server names"),
            unverifiable=unverifiable,
            # It keeps the module running on a release that we have not tested, so no gain was measured. It is
            # empty because a release can change what the private methods mean. List one after trying it in
            # mode `shadow`. See journal/bugs/an-unknown-synapse-refused-no-join.md.
            also_on_synapse=take("also_on_synapse", [], are_strings, "be a list of versions"),
        )
        if unread:
            raise ConfigError(f"roomstate has no setting {', '.join(map(repr, unread))}")
        return config


def is_share(value) -> bool:
    return type(value) in (int, float) and 0 <= value <= 1


def is_count(value) -> bool:
    return type(value) is int and value > 0


def are_strings(value) -> bool:
    return isinstance(value, list) and all(isinstance(item, str) for item in value)
