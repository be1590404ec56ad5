# An event that a member's `/sync` gave twice was not seen again

**How it showed.** Once in 16 runs, a checker got an event twice from a member in answers without `limited`. The servers began on `16bdcdfd`, and were upgraded, restored and given new keys meanwhile.

**Found by.** A model that tested the operator's tools.

**What was tried.** The same checker made 36 more runs with its seed, twelve of them from earlier versions. No member gave an event twice.
In one run a resident gave two events again, each after it had lost its disk, and under a token of its new stream. A server gives a room anew with `limited` then, and cannot know what its client had before.
That checker counted across such answers. Once it began anew at each of them, no resident gave anything twice.

**Cause.** It is not known. The member had run the earlier version for a part of that run, so this may be one of that version's bugs.
