# Five open cases of a character that is split between records

An independent model-run test of the text validation showed each on real processes. No fix was tried. They are expected failures in
`AttemptTextTest` and `TextResumeTest`.

| Effect | Trigger | Cause |
| --- | --- | --- |
| Invalid UTF-8 is stored | An append repeats staged records and adds continuation bytes | `TextValidator` validates a partial resend from an unknown suffix |
| Invalid UTF-8 is stored | An attempt appends an empty record, another commits, and the first continues | The validator uses the suffix from the time of the empty record. It could use the committed one |
| Valid text is refused | An attempt appends an empty record before the attempt that it continues has opened | The same |
| Valid text is refused | A character spans three attempts, and the third appends before the second opens | The third is [validated against the committed bytes](continuation-between-attempts.md) |
| The provisional view omits an incomplete character, where the committed view has U+FFFD | The next attempt starts with a complete character | `TextEventAligner` takes the committed bytes only before a continuation byte |
