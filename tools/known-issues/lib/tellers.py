"""A hand-written server that a real Synapse can talk to."""
from urllib.parse import unquote

from lib.hostile import Hostile, canonical


class Teller(Hostile):
    """It speaks only Matrix, takes all transactions, and gives the first of `answers` whose name is a part of the path."""

    def __init__(self):
        super().__init__()
        self.agent, self.answers = "Synapse/1", {}

    def _answer(self, path):
        fitting = [(200, {}, canonical(it)) for part, it in self.answers.items() if part in unquote(path)]
        status, _, body = fitting[0] if fitting else super()._answer(path)
        status, body = (200, b'{"pdus":{}}') if "/v1/send/" in path else (status, body)
        return status, {"Content-Type": "application/json"}, body
