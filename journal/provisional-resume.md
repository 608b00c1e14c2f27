# Resuming from a provisional position

Each resume in the provisional view began with `reset`, and sent the running attempts again. A model-run user's test measured a blank answer for 262 to 276 ms
at 1.6 Mbit/s with 1,000 records, after every token expiry. After a node's failure, the survivors also encoded all those records again.

| Option | Result |
| --- | --- |
| Put the position into every event id | Each provisional event needs a new id, where all now share the cached one. A page that stores an id, and reloads without its provisional records, would get a `commit` for records that it lacks |
| Let `reset` name the surviving attempts | The page stays filled, but the bytes are sent again |
| The reader states what it holds | No cost before a reconnect. A reader that states nothing gets `reset`, as before |

The readers use the third. A bare `EventSource` can send nothing but an id, so it may ask for the first with `provisionalIds`.

The cursor needed little, because a failover already compares its delivered state with a snapshot. Two cases were new:

- **The attempt has committed meanwhile.** A page does not say where a commit ends, so the cursor sends the remainder as provisional records until it meets
  another attempt or the tail. That replaced the stored commit event of a slow reader.
- **The subscription is shared, and may lag behind the reader's earlier node.** An attempt that it lacks may then still be running, so a `withdraw` could be false.
  A second subscription per such reader would multiply the load of a popular stream. The cursor sends `reset` instead, which is always true.

`TailCursorPropertiesTest` and the simulation's readers resume with their position in three of four reconnects.
