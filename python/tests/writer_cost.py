"""The Python part of bench/measure-writers."""

import asyncio
import os
import ssl
import sys
import time
import uuid

from attempts import open_attempt

from epochstream import AttemptWriter, Client


async def write_records(writer: AttemptWriter, start_time: float, rate: int, count: int) -> None:
    for index in range(count):
        if rate and (delay_seconds := start_time + index / rate - time.monotonic()) > 0:
            await asyncio.sleep(delay_seconds)
        await writer.append({"type": "text-delta", "id": "0", "delta": f"token {index}"})
    await writer.prepare(close=True)
    assert (await writer.commit()).record_count == count


async def measure_load(client: Client, load: str) -> None:
    agent_count, rate, record_count = map(int, load.split(":"))
    streams = [f"cost/{uuid.uuid4()}" for _ in range(agent_count)]
    writers = await asyncio.gather(*(open_attempt(client, stream) for stream in streams))
    start_time, start_cpu_time = time.monotonic(), time.process_time()
    spacing_seconds = rate and 1 / rate / agent_count
    await asyncio.gather(
        *(
            write_records(writer, start_time + index * spacing_seconds, rate, record_count)
            for index, writer in enumerate(writers)
        )
    )
    seconds = time.monotonic() - start_time
    cores = (time.process_time() - start_cpu_time) / seconds
    print(f"Python {load}: {agent_count * record_count / seconds:.0f} records/s, {cores:.3f} cores")


async def main() -> None:
    ssl_context = ssl.create_default_context(cafile=os.environ.get("EPOCHSTREAM_TLS_CA"))
    urls, token = os.environ["EPOCHSTREAM_URL"], os.environ.get("EPOCHSTREAM_TOKEN")
    async with Client(urls, token=token, ssl_context=ssl_context) as client:
        for load in sys.argv[1:]:
            await measure_load(client, load)


if __name__ == "__main__":
    asyncio.run(main())
