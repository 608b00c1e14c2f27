"""The Python worker of the suite. ../../README.md specifies its interface."""

import asyncio
import json
import logging
import os
import sys
import uuid
from datetime import timedelta

from epochstream import EpochStreamError
from epochstream.temporal import EpochStreamPlugin, get_stream_name, write
from temporalio import activity
from temporalio.client import Client
from temporalio.runtime import LogForwardingConfig, LoggingConfig, Runtime, TelemetryConfig
from temporalio.service import RPCError
from temporalio.worker import Worker
from workflows import Step, StepWorkflow


@activity.defn(name="writeRecords")
async def write_records(step: Step) -> Step:
    attempt_id = str(uuid.uuid4())
    record_count = step["recordCount"]
    for index in range(record_count):
        await write({"attemptId": attempt_id, "index": index})
        await asyncio.sleep(step["durationMs"] / record_count / 1000)
    if activity.info().attempt <= step["failureCount"]:
        raise RuntimeError("injected activity failure")
    return {"stepId": step["stepId"], "attemptId": attempt_id, "recordCount": record_count}


@activity.defn(name="sleep")
async def sleep_for_duration(duration_ms: float) -> None:
    await asyncio.sleep(duration_ms / 1000)


async def answer_requests(client: Client) -> None:
    print(json.dumps({"optionalOperations": []}), flush=True)
    while line := await asyncio.to_thread(sys.stdin.readline):
        request = json.loads(line)
        try:
            stream = await get_stream_name(client, request["workflowId"], run_id=request["runId"])
            reply = {"stream": stream}
        except (EpochStreamError, RPCError) as error:
            reply = {"error": str(error)}
        print(json.dumps(reply), flush=True)
    os._exit(0)


async def main() -> None:
    config = json.loads(sys.argv[1])
    # The SDK's core logs to standard output unless it forwards to `logging`.
    logging_config = LoggingConfig(
        "error", forwarding=LogForwardingConfig(logging.getLogger("temporalio.core"))
    )
    client = await Client.connect(
        config["temporalAddress"],
        namespace=config["namespace"],
        runtime=Runtime(telemetry=TelemetryConfig(logging=logging_config)),
        plugins=[EpochStreamPlugin(config["urls"], stream_prefix=config["streamPrefix"])],
    )
    worker = Worker(
        client,
        task_queue=config["taskQueue"],
        workflows=[StepWorkflow],
        activities=[write_records, sleep_for_duration],
        sticky_queue_schedule_to_start_timeout=timedelta(seconds=1),
    )
    await asyncio.gather(worker.run(), answer_requests(client))


if __name__ == "__main__":
    asyncio.run(main())
