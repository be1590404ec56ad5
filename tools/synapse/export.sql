-- One room's events from Synapse's database, one a line, for `roomstate resolve`.
-- The same text works in SQLite and in PostgreSQL. docs/developers/synapse.md has the commands.
SELECT json FROM event_json WHERE room_id = :room;
