# Fuzzing the parsers

**The problem.** A server reads bytes from hostile servers and from a disk that may be damaged, and must never panic or believe
something false. The first three fuzz targets covered only events and certificates.

**The decision.** Ten more targets cover the rest, and three of those run whole servers. They found nothing, but the slowest have
shown little. [`fuzz/README.md`](../fuzz/README.md) says what each demands beyond "no panic".

## The campaign

144,524,749 inputs in under 20 minutes, on about seven cores of a busy machine, with debug assertions and overflow checks.
**No panic, no hang, and nothing false passed.** Runs started from honest inputs (`examples/seeds.rs`), and were
guided by coverage. They were built with the stable compiler and libFuzzer's coverage flags in `RUSTFLAGS`.

| Target | Inputs | Edges covered |
|---|---|---|
| `events` | 40,201,623 | 2,556 |
| `json` | 11,145,995 | 1,432 |
| `contents` | 3,647,580 | 8,626 |
| `messages` | 39,269,635 | 8,143 |
| `proofs` | 4,918,503 | 16,199 |
| `worlds` | 132,798 | 13,104 |
| `keys` | 11,704,171 | 2,485 |
| `names` | 20,819,839 | 390 |
| `log` | 9,813,708 | 6,553 |
| `settings` | 2,870,897 | 3,599 |

The total is misleading: cheap parsers make most of it, and most inputs are refused early. Only `contents`, `worlds` and `log`
often get as far as a merge. The version 12 room of `proofs` was chosen so that its certificates have lists of citers.

## One false alarm

After 72,000 inputs `proofs` reported a statement that the witness had never signed. It had signed it, in another of the
three rooms: the fuzzer had flipped the byte that chooses the room, and all rooms shared the witness's key. The statement
was true, and named its own room. The assertion stays as it was, and each room's witness now has a key of its own.

## Whole servers

What was left were parsers that are private to a handler. Making each public for a target would have tested `serde`, and
not what the handler then does with a huge number. So three more targets run real servers in the fuzzer's process.

| Target | Inputs | Edges covered |
|---|---|---|
| `requests` | 8,145,257 | 59,703 |
| `shelves`, the tables of `server.db` | 259,357 | 25,433 |
| `answers` | 5,777 | 44,296 |
| `log` again, since a waiting event may now lack nothing | 1,810,142 | 6,276 |

No panic, and no 500. `answers` has four servers start, fill a room and join it for each input, at one input a second, so it
has shown little. A paused clock was meant to speed that up, and made it five times slower: the servers' loops read the real
one, and spun. The only timeout was from that version, and does not recur.

## Members

The fuzzer's transport collected each response whole, so a feed, which never ends, had never reached its member. It now
streams feeds, and the member sends, follows and scrolls back. Five minutes each, with light optimisation on a busy
machine, found nothing: `proofs` ran 2,666,620 inputs, `messages` 1,225,901, `requests` 49,032 and `answers` 155. The
last waits for real rounds of the feed, so it has shown little. The simulation's hostile feeder does the same job far
faster.

## Not covered

- What libraries parse: HTTP, TLS, QUIC, gossipsub's frames, DNS and SQLite's pages.
- Answers from servers that speak only Matrix, `.well-known` answers, a server's answers to `roomstate diff` and `status`,
  and the splitting of an events file into lines. Invites, knocks and leaves have no honest input to start from.
- Inputs of more than about 8 KiB, so the limits on size have hand-written tests only.
- `log` asks only that nothing panics. A record that is false but well formed is for the store's checksums to catch.
