# `roomstate key` panicked if it could not write to its output

**How it showed.** With its output on a full disk, it ended with a panic and the exit code 101.

**Found by.** Somebody who made or tested the fixes after `9ed6d44`. Who it was is not recorded.

**Cause.** It used `println!`, and so did `roomstate keys`.

**Fix.** Both report the error.

**Test.** `odd_inputs::a_key_that_cannot_be_printed_is_an_error`.

**Cost.** None.
