# A restarted resident handed out words whose redaction it held

**How it showed.** It had fetched the redaction of a topic, and was waiting for a hung server. A newcomer got its state there, and kept and served the words, since no feed brings a redaction from before the join.

**Found by.** The promise check.

**Cause.** A room judges no redaction while it is catching up, and after a plain restart it answers other servers meanwhile.

**Fix.** In that time each redaction hides what it would erase, in the room itself, so no route can forget it. Routes whose copies are kept for good, such as exports and a newcomer's state, get 503 while one is unjudged.

**Test.** The scenario `restarted-resident-hands-out-no-redacted-words`.

**Cost.** Those routes can be refused for the ten seconds of that wait.
