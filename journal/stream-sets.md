# A thousand streams on one connection

A model-run user's test built a dashboard. It could follow 100 streams per connection, and a record of 47 bytes then took 734, because each event's id held all 100 positions.
One deleted stream ended the response, and the id was valid for no other set of streams.

All three follow from the `EventSource`, which keeps one id and sends one URL. A reader that uses `fetch` needs neither.

| Option | Why not |
| --- | --- |
| A subscription that the node stores, and that requests change | It would be lost with the node, so the reader needs all positions anyway |
| Send the whole id only every few seconds | A resume would repeat records |
| One request per stream over HTTP/2 | Browsers allow about 100 concurrent requests per connection |

`POST /v1/events` therefore lists the streams with their positions, and each event has the id of its own stream, which is the same as in a `GET` for that stream.
Changing the set is a reconnect, which [repeats no provisional record](provisional-resume.md).

The TypeScript reader still gives each event an id for the whole read. Building it would cost time in proportion to the set, so it is a getter over a prefix of
an append-only array of positions. Following a superseded stream became one more change of the set, which deleted the connection per successor and the code that merged them.

A live record of 47 bytes now takes 195 on the socket, with 1, 100 or 1,000 streams (1,000 records, each in its own event, with names of about 20 characters).

Python has the same design, with the id as a property. Both clients first gave a list of one stream the node's own id, which names no stream, so that list could not grow. A list now always has the composite id.
Java needs no id and no reconnect: its subscriptions already share the connections to the nodes, so `StreamSetReader` adds and cancels them, and merges their events in one queue.
