# A text record is decoded alone

Writers could split a UTF-8 character between records, and even between attempts. Events must carry whole characters, so each reader kept the last bytes of
the committed text and of each attempt, read backward at a resume, and guessed the order of commits. The state machine stored a suffix per stream and attempt.
That took about 500 lines, and still omitted or replaced bytes. A trim inside a character made the advertised offset unreadable.

No check at the write can be exact, because an attempt does not know which one will commit before it. The mechanism is therefore gone:

- A new text stream refuses a record that is not whole characters. The check needs no state.
- A stream from an earlier release accepts any bytes, because its writers are running.
- An event has text only if each of its records is valid alone, and is base64 otherwise. The TypeScript reader joins such bytes.

`live=sse` announces base64 in a header, so a response ends before such a record, and the next one reads its first record before it sends the headers.

The cost falls on writers that forward raw chunks of text. They must buffer a partial character, or declare `application/octet-stream`.

## Tests

`AttemptTextTest` had cases about the order of split characters, five of them expected failures. Their inputs are now refused at each position, also by a new leader.
`TextResumeTest` sends the same stored bytes through each read mode, and requires them unchanged.
