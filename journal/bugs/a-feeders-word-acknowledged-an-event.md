# A member acknowledged an event on its feeder's word, so one lost disk lost it

**How it showed.** A hostile feeder said that it had saved a message, and dropped it. The member answered 200 and lost its disk two seconds later. Nobody had
the event.

**Found by.** The outside checks of `9ed6d44`.

**Cause.** One receipt from any resident was enough, and the feeder was asked first.

**Fix.** A member gives its events to its witnesses alone. That also removed the guesswork about whether a feeder may have been banned. Copies on a member's
replicas were not built, since a replica that lacks the room could only park the event. So the answer still says `copies: 0`.

**Test.** `sending::a_feeder_s_word_acknowledges_nothing`.

**Cost.** Sends get 503 while no witness is in reach, even if the feeder is. Witnesses carry all their members' events, and each of those takes one more hop to
the feeder.

One witness's word [was not enough either](one-witness-acknowledged-an-event.md).
