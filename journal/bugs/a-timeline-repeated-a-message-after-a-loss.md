# After a known loss, a timeline gave a message a second time without saying `limited`

**How it showed.** A server without replicas had shown a message whole, and lost it to damage. A copy without content came back first, in the same place, so the client's token
stayed good. When the whole one followed, the client got it as late content.

**Cause.** The token said nothing about losses, and the server no longer knew that it had once had that content.

**Fix.** A resident's token names the room's latest known loss. The first batch of late content after a newer one says `limited`.

**Test.** `salvaging::a_timeline_says_limited_when_it_may_repeat_a_message_that_came_back_blank_after_a_loss`.

**Cost.** Tokens are longer after a loss, and old ones stay good. The table `losses` has a further row. A loss that the server does not know of is not covered.
