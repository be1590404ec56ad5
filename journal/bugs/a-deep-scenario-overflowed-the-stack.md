# A deeply nested JSON5 file aborted the offline commands

**How it showed.** `resolve` ended with a stack overflow on a file of 400 KB.

**Found by.** The outside checks of `9ed6d44`.

**Cause.** The JSON5 parser recurses for each level, without a limit.

**Fix.** A first pass with the same parser refuses more than 300 levels.

**Test.** `crates/cli/tests/real_rooms/dumps.rs`: `a_scenario_that_is_nested_too_deeply_is_refused`.

**Cost.** A JSON5 file is parsed twice.
