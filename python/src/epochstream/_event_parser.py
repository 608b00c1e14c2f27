from collections.abc import Iterator


class EventParser:
    """Splits the server-sent events of a node, whose lines end with a line feed."""

    def __init__(self) -> None:
        self._partial_line = bytearray()
        self._fields: dict[str, str] = {}

    def parse_chunk(self, chunk: bytes) -> Iterator[dict[str, str]]:
        """Yields the fields of each complete event. A keep-alive has none."""
        *line_ends, remainder = chunk.split(b"\n")
        for line_end in line_ends:
            line = (self._partial_line + line_end).decode().removesuffix("\r")
            self._partial_line.clear()
            name, _, value = line.partition(":")
            value = value.removeprefix(" ")
            if not line:
                fields, self._fields = self._fields, {}
                yield fields
            elif name == "data" and name in self._fields:
                self._fields[name] += "\n" + value
            elif name:
                self._fields[name] = value
        self._partial_line += remainder
