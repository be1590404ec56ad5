# One question from a banned server held a room for eight seconds

**How it showed.** It named one message 1,024 times, in a room whose power levels listed 3,700 users.

**Found by.** A model that tested overload.

**Cause.** The JSON of 32 power levels was searched anew for each message.

**Fix.** Each is indexed once for the question, and so are the creators.

**Test.** The scenario `one-question-of-a-banned-server-holds-up-no-room`.

**Cost.** None known.
