# After a clock was corrected, a member lacked a ban and said `stale: false`

**How it showed.** A member's clock was five minutes fast, and was set back while it ran. Later its feeder lagged. Fifteen seconds after all witnesses had a ban, the member gave the user as joined, with `age_ms: 263`.
It could also move to such a feeder's heads, and lose a ban that it had shown. Witnesses whose clocks were set forward did the same to it.

**Found by.** A model that stressed the servers with clocks that step.

**Cause.** `Clocks` kept each witness's offset from our wall clock, and rounded a time in the future down to an age of zero. The offset was read again only when the member looked stale, which it then never did.

**Options.**

| Option | Why it was or was not taken |
|---|---|
| Read the clocks regularly | It leaves a blind window as long as the period. Once a minute, 3,000 members ask a popular witness 50 times a second (calculated). |
| Only take a future time as unknown | A ban that a witness noted by its fast clock passes for new when the corrected clock gets there. A feeder can replay all older signatures in the same way. |
| Sign an ID of the clock with each time | That is exact, but changes every stored certificate and every verifier. |
| **Clocks that do not jump** | Taken. It costs no request, and no member turns stale when a clock is set. |

**Fix.** A witness signs by `SteadyClock`, its wall clock at its start plus monotonic time. A reader keeps offsets against its own monotonic clock. Only a restart then changes a witness's clock.
A signed time more than 250 ms in the future makes all of that witness's ages unknown, until the member has asked it again. The member also asks any signer that it has never asked.

**Test.** `witness::freshness::model`, and the three scenarios in `clock_steps.py`.

**Cost.** A witness that has started with a wrong clock signs wrong times until its next restart. Members and feeders do not mind, but a newcomer reads kept statements by its own clock, and may find them expired. The systemd unit now starts after `time-sync.target`.

**What remains.** After witnesses restart with an earlier time, a member says `stale` until it has asked them again, which took 85 seconds in one run. Witnesses that restart with the same jump can make old heads look fresh for five seconds, exactly that jump later. `SECURITY.md` states the conditions.
