# Compressing stored records

A conversation of 50 turns has 0.72 MB of text in 200,000 records. It was 9.7 MB on the wire, and took 9 to 10 s at 10 Mbit/s.

| Option | Result |
| --- | --- |
| Netty's `HttpContentCompressor` | Not built. Each tail would hold a zlib stream of about 256 KiB, and every live event would pass through it. Every browser asks for gzip |
| Compress only pages | A page would need one API for its history and another for the tail |
| One gzip body of independent parts | Chosen |

Deflate blocks that end on a byte boundary can be concatenated. A loop therefore has one `Deflater`, which it resets for each part of up to 64 KiB, and a response
keeps only a CRC and a length. A live event is a stored block, which costs five bytes. A response that starts at the tail is not encoded at all.

Chromium read that conversation from a local cluster at an emulated 10 Mbit/s and 40 ms, three times per row, on a busy shared machine. It was 0.47 to 0.50 MB on the wire.

| Page | Time until all is shown, ms |
| --- | --- |
| No rendering | 683, 488, 496 |
| Renders once per animation frame | 967, 972, 969 |
| Renders after each event, as the manual's loop did | 2,885, 3,036, 3,941 |

The manual's loop now renders once per frame. The text has 20 distinct words, so real text will compress less than these 20 to 1.
