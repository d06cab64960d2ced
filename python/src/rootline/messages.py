"""Cuts an Arrow IPC stream into its messages as it arrives, without joining its chunks.

    stream  = message* 0xFFFFFFFF 0x00000000
    message = 0xFFFFFFFF (header length: 4 bytes) header body     the header gives the body's length

pyarrow's reader would copy each message and give up Python's lock four times for it. The messages hold all
of the stream's bytes, so a cut in a wrong place can only make decoding fail.
"""

from collections.abc import Iterator

PREFIX_BYTES = 8
#: Where a flatbuffer's table of fields has the fourth, which in Arrow's `Message` is `bodyLength`.
BODY_LENGTH_SLOT = 10

#: Slices of the chunks that it came in. The first holds at least the whole header.
Message = list[memoryview]


def messages(chunks: Iterator[bytes]) -> Iterator[Message]:
    """Reads `chunks` to their end. The end marker counts as a message, and the last one may be cut short."""
    rest = memoryview(b"")
    while rest := _at_least(PREFIX_BYTES, rest, chunks):
        body_start = PREFIX_BYTES + _number(rest, 4, 4)
        rest = _at_least(body_start, rest, chunks)
        missing, message = body_start + _body_length(rest[PREFIX_BYTES:body_start]), []
        while missing > len(rest) > 0:
            message.append(rest)
            missing, rest = missing - len(rest), memoryview(next(chunks, b""))
        yield [*message, rest[:missing]]
        rest = rest[missing:]


def _at_least(length: int, start: memoryview, chunks: Iterator[bytes]) -> memoryview:
    pieces: list[bytes | memoryview] = [start] if start else []
    if (missing := length - len(start)) <= 0:
        return start
    while missing > 0 and (chunk := next(chunks, b"")):
        pieces.append(chunk)
        missing -= len(chunk)
    return memoryview(b"".join(pieces))


def _body_length(header: memoryview) -> int:
    table = _number(header, 0, 4)
    fields = table - int.from_bytes(header[table : table + 4], "little", signed=True)
    field = (
        _number(header, fields + BODY_LENGTH_SLOT, 2) if _number(header, fields, 2) > BODY_LENGTH_SLOT else 0
    )
    return _number(header, table + field, 8) if field else 0


def _number(data: memoryview, start: int, length: int) -> int:
    return int.from_bytes(data[start : start + length], "little")
