import asyncio
from datetime import timedelta
from typing import Any

from temporalio import workflow
from temporalio.common import RetryPolicy
from temporalio.exceptions import ActivityError, ApplicationError, is_cancelled_exception

WORKFLOW_TASK_TIMEOUT = timedelta(seconds=2)

Step = dict[str, Any]


def create_retry_policy(maximum_attempts: int = 0) -> RetryPolicy:
    return RetryPolicy(
        initial_interval=timedelta(milliseconds=50),
        backoff_coefficient=1,
        maximum_attempts=maximum_attempts,
    )


@workflow.defn(name="runSteps")
class StepWorkflow:
    @workflow.run
    async def run(self, steps: list[Step]) -> None:
        await run_steps(steps)


async def run_steps(steps: list[Step]) -> None:
    for step in steps:
        await run_step(step)


async def run_step(step: Step) -> None:
    match step["operation"]:
        case "activity":
            await workflow.execute_activity(
                "writeRecords",
                step,
                task_queue=step["taskQueue"],
                start_to_close_timeout=timedelta(milliseconds=step["timeoutMs"]),
                retry_policy=create_retry_policy(),
                cancellation_type=workflow.ActivityCancellationType.TRY_CANCEL,
            )
        case "localActivity":
            await workflow.execute_local_activity(
                "sleep", step["durationMs"], start_to_close_timeout=timedelta(seconds=60)
            )
        case "sleep":
            await workflow.sleep(step["durationMs"] / 1000)
        case "parallel":
            await asyncio.gather(*map(run_steps, step["branches"]))
        case "cancel":
            await run_until_canceled(step)
        case "child":
            await run_child(step)
        case "continueAsNew":
            workflow.continue_as_new(
                step["steps"], task_queue=step["taskQueue"], task_timeout=WORKFLOW_TASK_TIMEOUT
            )
        case "fail":
            if workflow.info().attempt <= step["failureCount"]:
                raise ApplicationError("injected workflow failure")
        case operation:
            raise ValueError(f"unknown operation {operation}")


async def run_until_canceled(step: Step) -> None:
    task = asyncio.create_task(run_steps(step["steps"]))
    await workflow.sleep(step["afterMs"] / 1000)
    task.cancel()
    try:
        await task
    except (asyncio.CancelledError, ActivityError) as error:
        if not is_cancelled_exception(error):
            raise


async def run_child(step: Step) -> None:
    policies = workflow.ParentClosePolicy
    maximum_attempts = step.get("maximumAttempts", 1)
    handle = await workflow.start_child_workflow(
        "runSteps",
        step["steps"],
        task_queue=step["taskQueue"],
        task_timeout=WORKFLOW_TASK_TIMEOUT,
        parent_close_policy=policies.ABANDON if step.get("isAbandoned") else policies.TERMINATE,
        retry_policy=create_retry_policy(maximum_attempts) if maximum_attempts > 1 else None,
    )
    if not (step.get("isAbandoned") or step.get("isUnawaited")):
        await handle
