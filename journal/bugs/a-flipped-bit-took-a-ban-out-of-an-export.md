# A flipped bit took a ban out of an export

**How it showed.** With one flipped bit in the last line, `resolve` and `import` left that event out and exited with 0.

**Found by.** A model that tested the order of arrival.

**Cause.** A line that was still JSON passed for an invalid event, or for another room's.

**Fix.** Such a line counts as waiting if it has `hashes` or `signatures`, and neither holds under any room version.

**Test.** The scenario `flipped-bit-in-last-line` in `tools/known-issues`. `no_flipped_bit_takes_an_event_out_unnoticed` flips every bit of a line.

**Cost.** A signed line that is malformed in every version now gives exit code 3.
