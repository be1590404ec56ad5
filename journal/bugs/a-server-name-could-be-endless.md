# A server name could have any number of zeros before its port

**How it showed.** By reading. A name of thousands of bytes passed for valid, and lists of names are bounded by their number.

**Found by.** Somebody who made or tested the fixes after `9ed6d44`. Who it was is not recorded.

**Cause.** The port was only parsed as a number.

**Fix.** It has at most five digits, as Matrix's grammar says.

**Test.** `a_port_has_at_most_five_digits` in the federation's `name.rs`.

**Cost.** None.
