# One list of tables

**Problem.** A table was a string, and there were 116 of them in six crates. A deletion cleared some by hand, a member's end and its handover each had an array, and so had the replicas' copies and the scrubbing of replaced words.
Of 61 bugs that followed from a fix or another bug, 20 were about old disks, deletions and forgotten rows. The guide's list was checked by a test that searched the sources for constants.

**Decision.** `store::tables` declares each table with its scope, its fate and whether it holds content. A `Database` takes only a `Table`, and those five places walk the list. A table that outlasts a deletion cannot be declared to hold content: that fails to compile.
`every_table_keeps_of_a_room_only_what_it_declares` deletes a room on a member and on a resident, and then searches every table for the room's ID and tags.

**Options that lost.**

| Option | Why not |
|---|---|
| `Table<K, V>`, with typed keys and values | Several tables mix kinds of rows, and their encodings must stay. It would not have been a mechanical change. |
| Each crate declares its own tables, and a linker section collects them | The list would depend on what is linked, and `store` needs all of it for the replicas' rows. |
| The walk inside the list's module | The list, the database and the copied rows then form a cycle of modules. |

**What remains.** Tables whose owners also keep the rows in memory, such as invites and joins, have the scope `Pending`, and their owners still end them. Only the general test checks those, and only the ones that its room fills.
