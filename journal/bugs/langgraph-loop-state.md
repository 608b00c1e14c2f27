# A resume lost a loop's buffer

Independent model-run tests lost the rest of a partly written buffer, and the records for a graph's own events. A resume restored the loop's records instead of its items.

The loop now gets all surviving items again, so its other side effects repeat, and the journal is three to seven times as large. The first version replaced a message by its
records if a tuple in it returned as a list. The styles `buffer` and `graph events` of the differential tests show the bug.
