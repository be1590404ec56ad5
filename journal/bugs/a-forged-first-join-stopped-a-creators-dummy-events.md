# Any member could keep the creator's server from sending dummy events

**How it showed.** By reading, and then in a test. The rules accept a join for the creator from any sender, if its only parent is the create
event. Once such a join had won the creator's entry, that server merged no forward extremities any more.

**Found by.** Somebody who made or tested the fixes after `9ed6d44`. Who it was is not recorded.

**Cause.** The users who might send a dummy event were taken from the senders of the server's joins.

**Fix.** They are taken from the state keys.

**Test.** `member_timelines::the_creator_sends_dummy_events_although_another_server_has_sent_its_join`.

**Cost.** None.
