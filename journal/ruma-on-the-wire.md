# Ruma's types on the wire

**The problem.** The code for Matrix servers spelt out each path, query and body by hand, in a dozen small structs. Only
the tests against Synapse showed whether they matched the specification.

**The decision.** Requests and responses are ruma's types. One extractor and one function, in `matrix/src/wire.rs`, put them on our own
client and request signatures. Events stay raw JSON, because ruma reads and verifies them less strictly than Synapse does.

| Not ruma's | Why |
|---|---|
| The responses to `state`, `state_ids`, `event_auth` and `send_join` | Ruma builds a response in memory. These can be hundreds of megabytes, and are streamed |
| `make_join`, and the answer to a transaction | They have further fields for roomstate servers, which ruma's types would drop |
| Reading a transaction, or the response to `event` or `backfill` | Ruma requires `origin` and `origin_server_ts`, which we never use |

The last row was a wrong guess at first. With ruma's strict types there, all tests against Synapse passed, but two of our own failed,
whose stand-in servers leave those fields out. Refusing a room's history over a field that nobody reads helps no one, so the
stand-ins stayed as they were.

**The price.** The crate has grown by 77 lines, since the adapter is longer than the structs were. The server now links
ruma, and with it one crate under the MPL 2.0, `as_variant`. An invite without `invite_room_state` is now refused. Build
time and the size of the program were not measured.
