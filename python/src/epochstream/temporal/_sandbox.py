import dataclasses

from temporalio.worker import WorkflowRunner
from temporalio.worker.workflow_sandbox import SandboxedWorkflowRunner


def add_passthrough_module(runner: WorkflowRunner | None) -> WorkflowRunner:
    """Lets a module that defines workflows import this package."""
    runner = runner or SandboxedWorkflowRunner()
    if not isinstance(runner, SandboxedWorkflowRunner):
        return runner
    restrictions = runner.restrictions.with_passthrough_modules("epochstream")
    return dataclasses.replace(runner, restrictions=restrictions)
