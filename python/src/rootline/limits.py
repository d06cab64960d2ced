"""The server's limits that the client checks itself, so that one bad node cannot spoil a batch."""

BATCH_NODES = 65_536
BATCH_BYTES = 64 << 20
BODY_BYTES = 4 << 20
NODE_EVENTS = 65_536
KEY_BYTES = 1024
KIND_BYTES = 255
STREAM_BATCHES_IN_FLIGHT = 16
STREAM_IDS = 4_000_000_000
SEARCH_PAGE_NODES = 100_000
