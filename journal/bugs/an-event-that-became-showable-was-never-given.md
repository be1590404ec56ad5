# `/sync` never gave a redaction that was obeyed late, or a message that was redacted before its content came

**How it showed.** A replica ignored a redaction, and then obeyed it because another had. Its clients kept the words. On a member,
1 to 6 in 100 quickly redacted messages never came.

**Found by.** A model that held a record of all clients under faults against the promises. A model that followed up other testers'
leads.

**Cause.** The stream left both kinds out when it passed them, and returned only to events that had got their content.

**Fix.** A mark lists the events that it withholds. One that a later mark no longer lists is news.

**Test.** `tools/known-issues`: `sync-has-a-redaction-obeyed-late`, `member-s-sync-gives-quickly-redacted-messages`.

**Cost.** Each mark looks at up to 128 such events again. Older ones are dropped from the list.
