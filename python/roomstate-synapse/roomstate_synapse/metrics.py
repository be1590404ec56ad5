# SPDX-License-Identifier: AGPL-3.0-or-later
"""The module's metrics. They are in the registry that Synapse exports, with its usual label."""

from functools import partial

from prometheus_client import Counter, Gauge

LABEL = "server_name"

INSTALLED = Gauge("roomstate_installed", "1 unless the module has refused this Synapse", [LABEL])
ANSWERS = Counter("roomstate_answers", "Answers that roomstate has worked out", [LABEL, "job"])
ANSWER_SECONDS = Counter("roomstate_answer_seconds", "The time that those took", [LABEL, "job"])
CHECKED = Counter("roomstate_checked", "Answers that Synapse has worked out too", [LABEL, "job"])
CHECKED_SECONDS = Counter(
    "roomstate_checked_seconds", "The time that each took for those answers", [LABEL, "resolver"]
)
DISAGREEMENTS = Counter("roomstate_disagreements", "Checked answers that differed", [LABEL])
FALLBACKS = Counter("roomstate_fallbacks", "Answers that were left to Synapse", [LABEL, "reason"])
EVICTIONS = Counter("roomstate_evictions", "Rooms that were dropped from memory", [LABEL, "reason"])
JOINS = Counter("roomstate_joins", "Joins, by what the witnesses made of them", [LABEL, "outcome"])
WHOLE_STATES = Counter("roomstate_whole_states", "Checks of a join's members", [LABEL, "outcome"])
LIES = Counter("roomstate_lies", "Answers that contradict the witnesses", [LABEL, "source"])
ROOMS = Gauge("roomstate_rooms", "Rooms in memory", [LABEL])
BYTES = Gauge("roomstate_memory_bytes", "The estimated size of the rooms in memory", [LABEL])


class Metrics:
    """One homeserver's metrics. Those with a second label are functions of its value."""

    def __init__(self, server_name: str):
        self.installed = INSTALLED.labels(server_name)
        self.answers = partial(ANSWERS.labels, server_name)
        self.answer_seconds = partial(ANSWER_SECONDS.labels, server_name)
        self.checked = partial(CHECKED.labels, server_name)
        self.checked_seconds = partial(CHECKED_SECONDS.labels, server_name)
        self.disagreements = DISAGREEMENTS.labels(server_name)
        self.fallbacks = partial(FALLBACKS.labels, server_name)
        self.evictions = partial(EVICTIONS.labels, server_name)
        self.joins = partial(JOINS.labels, server_name)
        self.whole_states = partial(WHOLE_STATES.labels, server_name)
        self.lies = partial(LIES.labels, server_name)
        self.rooms = ROOMS.labels(server_name)
        self.bytes = BYTES.labels(server_name)
