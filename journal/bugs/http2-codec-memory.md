# Idle HTTP/2 connections retained their codecs without a charge

**Found by** an independent model-run test.

**Symptom.** Connections without a token retained 204 MiB, against a pool of 16 MiB.

**Cause.** The HPACK tables and the stream maps, which never shrink, had no charge. The client also chose the size of the encoder's table.

**Fix.** The encoder keeps no table. The session charges the codec, its largest burst of streams, and an estimate of the decoder's table.

**Cost.** Response headers are not indexed, and an HTTP/2 socket takes 4 to 20 KiB of its pool.

**Tests.** `RetainedHeapTest`.
