# A real missing ancestor was now and then left out of a request

**How it showed.** `made_up_ancestors_keep_no_real_one_out_of_a_request` failed in one run of CI, when the relay of a flood was asked.

**Found by.** CI.

**Cause.** [A request](made-up-ancestors-hide-real-ones.md) dropped from the others' half what the holder's own list had, and then cut that list. An ID in the part that was cut was in neither.

**Fix.** The lists are joined first, and repeats dropped afterwards.

**Test.** The same test, which now draws each request 200 times.

**Cost.** None.
