"""What a member checks in an update of its feed: "The feed" in docs/protocol/msc.md."""

from collections import Counter
from collections.abc import Iterator
from typing import Any, NamedTuple

from events import Event, Room, read_signed_event
from notation import MARKS, MARKS_QUESTION, H, Reader, id_text, require, require_order
from statements import FOR_MARKS, Claim, Signature, Statement, Trust

MAX_BASES, MAX_LISTED, MAX_UPDATE_BYTES = 32, 512, 256 << 10
SAFE, WHOLE = 2, 3  # levels, without flags
JUDGEMENTS = [None, "rejected", "hidden", "wait", "shown", "redacts_own", "redacts_any"]
IN = 8


class Question(NamedTuple):
    data: bytes
    create: bytes
    heads: list[str]
    bases: list[list[str]]
    events: list[bytes]

    @staticmethod
    def parse(data: bytes) -> "Question":
        r = Reader(data, MARKS_QUESTION)

        def heads() -> list[str]:
            ids = [id_text(it) for it in r.list(r.hash, 64)]
            require_order(ids, "a question's heads")
            return ids

        create, new, bases = r.hash(), heads(), r.list(heads, MAX_BASES)
        require(not r.flag() and not r.flag(), "a move covers only a span")
        events = r.list(lambda: (r.hash(), r.hash())[0], MAX_LISTED)
        r.end()
        return Question(data, create, new, bases, events)


class Answer(NamedTuple):
    word: Statement
    levels: list[int]
    marks: list[tuple[int, int]]  # the first byte, and a bit for each base that does not lead to the event

    @staticmethod
    def verify(data: bytes, question: Question, keys: dict[str, Any]) -> "Answer":
        r = Reader(data, MARKS)
        word, levels = Statement.parse(r.bytes()), r.list(r.byte, MAX_BASES)
        marks = r.list(lambda: (first := r.byte(), r.uint() if first else 0), MAX_LISTED)
        digest = H(H(question.data), data[: r.at])
        r.list(r.hash, 64)  # what the list lacks, which is not signed
        signature = Signature.read(r)
        r.end()
        require(signature.holds(keys, FOR_MARKS, digest), "an answer's signature is not good")
        word.require_from(signature.server, keys)
        require(word.create == question.create and word.claim.resolves(question.heads), "a word is about other heads")
        require((len(levels), len(marks)) == (len(question.bases), len(question.events)), "an answer has another length")
        return Answer(word, levels, marks)


class Move(NamedTuple):
    heads: list[str]
    claim: Claim  # about the state after the heads
    is_whole: bool
    added: list[tuple[bytes, str | None]]  # the events that the heads add to the base, each with its judgement


def feed_messages(stream: bytes) -> Iterator[bytes]:
    """The messages of a feed, without its heartbeats."""
    r = Reader(stream)
    while r.at < len(stream):
        length = int.from_bytes(r.take(4), "little")
        require(length <= 1 + MAX_UPDATE_BYTES, "a message of the feed is too long")
        if length:
            yield r.take(length)


def verify_update(message: bytes, room: Room, feeder: str, trust: Trust, base: list[str]) -> tuple[Move, list[Event]]:
    """The move from the member's heads, and the copies of the events that it adds. Pages and loose events are not covered."""
    r = Reader(message)
    require(r.byte() == 0, "this message is not an update")
    signed, question = r.list(r.bytes, 16), Question.parse(r.bytes())
    own = Answer.verify(r.bytes(), question, trust.keys).word
    _power_levels, _unmerged, copies = r.bytes(), r.uint(), Reader(r.bytes())
    r.end()
    require(own.create == room.create and own.vouch.signature.server == feeder, "the update has another room or sender")
    require(base in question.bases, "the move starts from other heads")
    answers = [Answer.verify(it, question, trust.keys) for it in signed]
    counted = trust.uphold(room.create, own.claim, [it.word.vouch for it in answers], own.vouch.signature)
    answers, index = [next(it for it in answers if it.word.vouch == vouch) for vouch in counted], question.bases.index(base)
    levels = Counter(it.levels[index] for it in answers)
    require(levels[SAFE] + levels[WHOLE] >= trust.threshold, "too few witnesses call the move safe")

    added = []
    for place, event in enumerate(question.events):
        marks = Counter(first for first, new_for in (it.marks[place] for it in answers) if new_for >> index & 1)
        added += [(event, JUDGEMENTS[first & ~IN]) for first, votes in marks.items() if votes >= trust.threshold and first & IN]
    events = copies.list(lambda: read_signed_event(copies, room), MAX_LISTED)
    copies.end()
    move = Move(question.heads, own.claim, levels[WHOLE] >= trust.threshold, added)
    return move, [it for it in events if it.id in dict(added)]
