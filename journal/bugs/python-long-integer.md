# One long integer stopped every Python consumer of the feed

An independent model-run test found it on real processes.

**Symptom.** A record with an integer of 4,301 digits raised `ValueError` at the same page after each restart.

**Cause.** Python limits the digits that `int` converts, because the conversion takes quadratic time.

**Fix.** Such an integer arrives as an exact `Decimal`. Converting it anyway would let one record of 4 MiB block a reader.

**Tests.** `test_feed.py`: `test_delivers_integer_with_more_digits_than_int_converts`.
