# A client and an export kept a blank message after its redaction had failed

**How it showed.** A moderator's redaction waited for its parent, and hid a message. That parent then rejected it. A client that had synced meanwhile never got the content, and nor did an export that carried on with `after`.

**Found by.** A model that tested the hiding found the client's case, and a scenario that was written to check the export showed the other.

**Cause.** Both follow the list of events whose content came late, and the log had held this content all along.

**Fix.** The room lists each event that is shown again, and a span gives those late, with `limited`. A message that is hidden when the stream first passes it is withheld, since common clients ignore a second copy of an event.
An export's token names the hidden positions, so it works on a replica and after a refill too. The first export never passed for whole, since it counts the waiting redaction.

Writing the event to the log a second time would have served all readers through the existing list. It was not built: a summary has recorded the first copy as whole, so a restart would take the second for a new event.

**Test.** The scenarios `client-gets-what-a-rejected-redaction-had-hidden` and `next-export-has-what-a-rejected-redaction-had-hidden`.

**Cost.** A client that had the content gets it a second time, with `limited`. With 64 hidden events or more, the next export repeats all from the 64th on. An earlier version refuses a token that names one.
