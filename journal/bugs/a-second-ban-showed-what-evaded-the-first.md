# A second ban showed the messages that had evaded the first

**How it showed.** A user was banned on one side of a cut, wrote on the other, and was banned there too. After the heal, residents
showed the message.

**Found by.** A model that tested the client API.

**Cause.** A message had to precede the winning entry and any kick that was passed over, but no such ban.

**Fix.** Bans that were passed over count too, unless they are backdated.

**Test.** `tools/known-issues`: `second-ban-does-not-show-what-has-evaded-the-first`.

**Cost.** None. A member's pages may still show such a message.
