# Checking JSON records

## Problem

Responses splice stored records into JSON arrays without parsing them. A record such as `1,2` or `1],[2` from the binary
protocol would shift offsets or break every reader of that range, permanently. Only the shard leader knows whether a
stream is JSON, so the check runs on the shard loop, for every record.

## Options

One 113-byte token event in a throwaway loop; thread CPU time on JDK 17 and a shared AMD EPYC; three alternating rounds.

| Option | Time | Allocation |
| --- | --- | --- |
| Jackson 2.23: a parser per record, `skipChildren`, and Guava's UTF-8 check | 414-639 ns | 640 B |
| `JsonSyntax`, a recursive recognizer | 133-154 ns | 0 B |

At 400,000 records/s Jackson would allocate 256 MB/s on shard loops. Its default byte parser also detects encodings: it
accepted `1` after a byte order mark and `1` in UTF-16, both of which are invalid once spliced into an array. We
expected it to accept overlong UTF-8 and encoded surrogates too, but it rejected both.

## Choice

`JsonSyntax`, at the leader only; followers trust the log. `RecordValidatorTest` compares it with Jackson on 60,000
generated documents, most of them mutated. Nesting is limited to 512, which bounds the recursion.
