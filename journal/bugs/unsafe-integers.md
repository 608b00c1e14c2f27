# A 64-bit integer was read as another number

An independent model-run test of the TypeScript client read about one 64-bit id in 300 as a `number` with another value.

**Cause.** The parser kept a number if it printed as the same text. A double prints its shortest unique digits padded with zeros, so
1234567890123456800 passed although the nearest double is 1234567890123456768.

**Fix.** Every integer outside the safe range goes to `parseNumber`. The Java client passes records on as bytes.

**Cost.** A `number` between 2^53 and 10^21 that was appended comes back as a `bigint`. The existing test's example of a value that stays
a `number` changed from 1e20 to 1e21 for that reason. Writing such a number with an exponent would keep its type, but was rejected:
readers in other languages would get a fraction where they now get an integer.

**Test.** `text.test.js`, "every integer beyond the safe range is a bigint".

**A regression in chats.** An independent model-run test of the chat transport approved a call with the input 1e18. The transport had
made it a string, so `streamText` refused the call that the page sent back. The transport now keeps a `number` that prints as the same text, as
0.2.0 did. Requiring an equal value would still break 2^60, which `JSON.stringify` writes as 1152921504606847000. The cost is that a page
must convert a 64-bit id with `BigInt(String(value))`. The manual also promised that for 1e21, which prints with an exponent and needs
`BigInt(value)`. The test is "the tool input stays a number" in `stopped-answers.test.js`.
