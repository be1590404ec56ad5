# A member acknowledged an event on its feeder's word, so one lost disk lost it

**How it showed.** A hostile feeder said that it had saved a message, and dropped it. The member answered 200 and lost its disk two seconds later. Nobody had
the event.

**Cause.** One receipt from any resident was enough, and the feeder was asked first.

**Fix.** A member gives its events to its witnesses alone. That also removed the guesswork about whether a feeder may have been banned. Copies on a member's
replicas were not built, since a replica that lacks the room could only park the event. So the answer still says `copies: 0`.

**Test.** `sending::a_feeder_s_word_acknowledges_nothing`.

**Cost.** Sends get 503 while no witness is in reach, even if the feeder is. Witnesses carry all their members' events, and each of those takes one more hop to
the feeder.

**What is left.** Two faults together still keep an acknowledged event from the room. One witness may lie about saving it, and the member may lose its disk before it has asked another. Or that
witness may lose its disk while the member is removed from the room: the others cannot tell the event from a backdated one, so it waits for the member's next join. Asking two witnesses
would make both rarer, and would stop every send while only one is in reach.
