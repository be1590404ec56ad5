# A witness that signs heads which only it has, and vanishes, keeps a restarted member on them

**How it showed.** A member trusted one of three witnesses. Cut off with one of them and its feeder, it moved to a join that only those two had, and both were shut down. Nobody had been banned.
It restarted, and 100 seconds later still lacked a new message of the other two witnesses. Without the restart it followed them within seconds.

**Cause.** After a restart [the signers of the stored heads count as the only holders of its bans](a-restarted-member-lost-a-ban.md), even if no ban has come since others signed.

**Fix.** None has been tried. Storing the holders themselves would end this case. It would not help against a witness that alone has a ban, where the operator must stop naming it.

**Test.** `vanished-witness-pins-no-restarted-member` in `tools/known-issues`, which is expected to fail.

**Cost.** None.
