# A text tail started slowly after many empty records

An independent model-run review of the limits found that a tail of a text stream looks for a split character with one read per preceding
empty record.

**Fix.** `Utf8Aligner` doubles the number of records with each read, up to 8,192, and halves it when a page ends early.

**Test.** `RequestMemoryTest.textTailSkipsEmptyRecordsInFewReads`.
