# Different invalid names became one name

**Found by** independent model-run tests of the Java client and of the input guards.

**Symptom.** Two producer names that differed only in an unpaired surrogate shared one position, so the second producer's append was
acknowledged as a duplicate and not stored. `PUT /v1/stream/g%FF%EF%BF%BD` and `g%FE%EF%BF%BD` addressed one stream.

**Cause.** Java's UTF-8 codec replaces what it cannot convert, and the checks ran after the replacement. The client checked only stream
names. The gateway skipped its check if the URL contained an encoded U+FFFD anywhere. The binary decoder had no check.

**Fix.** Each conversion now refuses instead of replacing. `RequestFields` checks every string of a request before it is queued. The gateway
validates the URL's bytes. `Fields.readString` treats invalid UTF-8 as a malformed frame. `AttemptWriter.append(String)` and
`RecordBatch.ofStrings` throw for an unpaired surrogate, which they stored as `?`. The JSON parser already refused invalid UTF-8.

**Cost.** The client scans an attempt's three names for each append. That was not measured.

**Tests.** `RequestFieldsTest`, `UnicodeValidationTest`, `NameEncodingTest`.
