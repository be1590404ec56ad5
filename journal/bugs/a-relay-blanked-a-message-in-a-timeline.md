# A relay could blank a message for good in a resident's timeline

**How it showed.** A member of the room handed a resident an honest message without its content. The timeline gave it as redacted,
and never again, although the resident soon had it whole.

**Found by.** The outside checks of `9ed6d44`.

**Cause.** A resident's timeline is its log by position, and a better copy gets no new position.

**Fix.** The room lists the events whose content came late, in the order of its log. A token says how far its client is in that
list, and the timeline gives those that the client had passed a second time. `lacks_content` tells such a copy from one that a
redaction has erased.

**Test.** `blanking::a_resident_s_timeline_marks_a_message_without_content_and_gives_it_again`.

**Cost.** A new field in `timeline` and `messages`, and a third part in a resident's tokens. Earlier tokens still work, and get
once more each event that ever came blank.
