import time

from epochstream import Client, StreamState


def open_attempt(client, stream: str, task: int = 1, attempt: int = 1, **options):
    started_at_ms = time.time_ns() // 1_000_000
    return client.open_attempt(
        stream, epoch=(0, task, attempt), started_at_ms=started_at_ms, **options
    )


async def commit_records(client: Client, stream: str, records, task=1, close=False, **options):
    writer = await open_attempt(client, stream, task, **options)
    for record in records:
        await writer.append(record)
    await writer.prepare(close=close)
    return await writer.commit()


async def read_state(client: Client, stream: str, **options) -> StreamState:
    state = StreamState()
    async for event in client.read_events(stream, **options):
        state.apply_event(event)
    return state


async def read_until(reader, event_type: type) -> list:
    """Returns the events up to and including the first of `event_type`."""
    received_events = [await anext(reader)]
    while not isinstance(received_events[-1], event_type):
        received_events.append(await anext(reader))
    return received_events
