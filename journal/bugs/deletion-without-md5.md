# A store that requires `Content-MD5` deleted no object

An independent model-run test found it on real processes.

**Symptom.** On MinIO of 2024, every deletion got 400, so erased records stayed. The only sign was a warning that the backup was delayed.

**Cause.** Since version 2.30, the AWS SDK sends CRC32 instead of MD5 with `DeleteObjects`. No metric counted a collector's failures.

**Fix.** The client has the SDK's `LegacyMd5Plugin`. A failed pass counts in `object_upload_failures_total`, and is repeated within a minute. At the usual 10 minutes or more, the alert's window of 5 minutes would have let it clear between two failures.

**Tests.** `S3ObjectStoreTest.deletionHasTheChecksumThatOlderServicesRequire`, `ErasureTest.failingCollectorIsCountedEveryMinute`.
