"""Compares an activity's committed records with those of the same program without faults.

The reference runs outside any activity, and its leaves have the labels of the final state. The
records must be equal as a multiset, and also in order if nothing runs in parallel.
`EPOCHSTREAM_DIFFERENTIAL_SEEDS=100-600` selects other seeds.
"""

import asyncio
import contextlib
import dataclasses
import os
import re
from collections import Counter

import pytest
from graph_program import Execution, Program
from langgraph.checkpoint.memory import InMemorySaver
from langgraph.checkpoint.postgres import PostgresSaver
from local_services import run_postgres
from recording_saver import RecordingSaver
from temporalio.testing import ActivityEnvironment

from epochstream.temporal import InMemoryOutput

SEEDS = range(*map(int, os.environ.get("EPOCHSTREAM_DIFFERENTIAL_SEEDS", "0-15").split("-")))
PERMANENT_FAILURE_COUNT = 99
LABEL_PATTERN = re.compile(r"leaf\d+#[0-9a-f]{6}")


class Experiment:
    """Injects a fault at every point of one program."""

    def __init__(self, seed: int, create_storage) -> None:
        self.program, self.create_storage = Program(seed), create_storage
        self.generator = self.program.generator
        self.state_reader = self.program.build_graph(Execution(), None)
        self.reference_records = {}
        self.differences = []

    def create_saver(self, saves=(), concurrent_saves=()) -> RecordingSaver:
        return RecordingSaver(self.create_storage(), self.generator, saves, concurrent_saves)

    async def run_attempt(self, execution, saver, attempt=1, method="none", resumes_itself=False):
        """Returns the committed records."""
        program, output = self.program, InMemoryOutput()
        graph = program.build_graph(execution, saver)

        def run_activity():
            with contextlib.suppress(ConnectionError):
                if resumes_itself:
                    return program.run_graph(
                        execution, graph, *program.prepare_resume(graph, "none")
                    )
            if resumes_itself:
                execution.failure_counts.clear()
            return program.run_graph(execution, graph, *program.prepare_resume(graph, method))

        async def run_async_activity():
            with contextlib.suppress(ConnectionError):
                if resumes_itself:
                    return await program.run_async_graph(
                        execution, graph, *program.prepare_resume(graph, "none")
                    )
            if resumes_itself:
                await wait_for_orphans(earlier_tasks)
                execution.failure_counts.clear()
            return await program.run_async_graph(
                execution, graph, *program.prepare_resume(graph, method)
            )

        environment, earlier_tasks = ActivityEnvironment(), asyncio.all_tasks()
        environment.info = dataclasses.replace(environment.info, attempt=attempt)
        try:
            if program.is_async:
                await environment.run(output.wrap_activity(run_async_activity))
            else:
                await asyncio.to_thread(environment.run, output.wrap_activity(run_activity))
        finally:
            await wait_for_orphans(earlier_tasks)
            saver.close()
        return output.get_records()

    async def run_first_attempt(self, execution: Execution) -> list:
        saver = self.create_saver()
        with contextlib.suppress(ConnectionError, asyncio.CancelledError):
            await self.run_attempt(execution, saver)
        return saver.saves

    async def check_retry(self, fault: str, saves: list, concurrent_saves=()) -> None:
        method = "none" if concurrent_saves else self.generator.choice(self.program.resume_methods)
        saver = self.create_saver(saves, concurrent_saves)
        records = await self.run_attempt(Execution(), saver, 2, method)
        await self.compare_records(f"{fault}, resume by {method}", saver, records)
        if not concurrent_saves and self.generator.random() < 0.25:
            saver = self.create_saver(
                saver.saves[: self.generator.randint(len(saves), len(saver.saves))]
            )
            records = await self.run_attempt(Execution(), saver, 3)
            await self.compare_records(f"{fault}, resume by {method}, kill", saver, records)

    async def get_reference_records(self, labels: tuple[str, ...]) -> list:
        if labels not in self.reference_records:
            program, reference = self.program, Execution(reference_labels=list(labels))
            graph = program.build_graph(reference, RecordingSaver(InMemorySaver(), self.generator))
            arguments = (reference, graph, *program.prepare_resume(graph, "none"))
            if program.is_async:
                await program.run_async_graph(*arguments)
            else:
                program.run_graph(*arguments)
            self.reference_records[labels] = reference.reference_records
        return self.reference_records[labels]

    async def compare_records(self, case: str, saver: RecordingSaver, records: list) -> None:
        program, self.state_reader.checkpointer = self.program, saver
        labels = self.state_reader.get_state(saver.last_config).values["labels"]
        # Numbering the surviving tries lets most cases share one reference.
        numbered = {
            label: f"{label.partition('#')[0]}#{index}"
            for index, label in enumerate(sorted(labels))
        }
        records = [
            LABEL_PATTERN.sub(lambda match: numbered.get(match[0], match[0]), record)
            for record in records
        ]
        expected = await self.get_reference_records(tuple(numbered.values()))
        if program.style == "buffer":
            records, expected = "".join(records).split(), "".join(expected).split()
        # A node's records race with the loop's, and an update can make a leaf run twice.
        is_ordered = (
            program.max_width == 1
            and program.style != "mixed"
            and len(labels) == len(program.leaf_names)
        )
        missing, extra = Counter(expected) - Counter(records), Counter(records) - Counter(expected)
        if missing or extra:
            self.differences.append(f"{case}: missing {[*missing]}, extra {[*extra]}")
        elif is_ordered and records != expected:
            self.differences.append(f"{case}: got {records}, expected {expected}")

    async def check_kills(self) -> int:
        """Returns the number of the loop's records."""
        names = self.program.leaf_names if self.program.has_retries else ()
        execution = Execution({name: 1 for name in names if self.generator.random() < 0.2})
        saves = await self.run_first_attempt(execution)
        for count in range(1, len(saves) + 1):
            await self.check_retry(f"kill after save {count}", saves[:count])
            # A retry that finds no checkpoint passes new input, which is no resume.
            if any(map(is_root_checkpoint, saves[:count])) and self.generator.random() < 0.2:
                await self.check_retry(f"overlap from save {count}", saves[:count], saves[count:])
        return execution.loop_record_count

    async def check_errors(self, record_count: int) -> None:
        program = self.program
        for name in program.leaf_names:
            saves = await self.run_first_attempt(Execution({name: PERMANENT_FAILURE_COUNT}))
            await self.check_retry(f"error in {name}", saves)
        for kind in ["loop error", "cancellation"] if program.is_async else ["loop error"]:
            for number in range(1, record_count + 1):
                saves = await self.run_first_attempt(Execution(loop_fault=(kind, number)))
                await self.check_retry(f"{kind} at record {number}", saves)

    async def check_resumes_in_one_attempt(self) -> None:
        # The loop cannot roll back its buffer, and each of its calls has a start event.
        for name in (
            self.program.leaf_names if self.program.style not in ("buffer", "node events") else ()
        ):
            saver, method = self.create_saver(), self.generator.choice(self.program.resume_methods)
            records = await self.run_attempt(
                Execution({name: PERMANENT_FAILURE_COUNT}), saver, 1, method, True
            )
            await self.compare_records(
                f"error in {name}, resume by {method} in the attempt", saver, records
            )


def is_root_checkpoint(save: tuple) -> bool:
    return save[0] == "put" and not save[1]["configurable"]["checkpoint_ns"]


async def wait_for_orphans(earlier_tasks: set) -> None:
    """A subgraph can outlive the node that has called it."""
    while tasks := asyncio.all_tasks() - earlier_tasks - {asyncio.current_task()}:
        await asyncio.wait(tasks, timeout=0.02)
        if tasks == asyncio.all_tasks() - earlier_tasks - {asyncio.current_task()}:
            return


async def run_experiment(seed: int, create_storage) -> None:
    experiment = Experiment(seed, create_storage)
    await experiment.check_errors(await experiment.check_kills())
    await experiment.check_resumes_in_one_attempt()
    assert not experiment.differences, "\n".join(
        [repr(experiment.program), *experiment.differences[:3]]
    )


@pytest.mark.timeout(600)
@pytest.mark.parametrize("seed", SEEDS)
async def test_records_equal_those_of_a_run_without_faults(seed):
    await run_experiment(seed, InMemorySaver)


@pytest.fixture(scope="module")
def postgres_saver(tmp_path_factory):
    log_path = tmp_path_factory.mktemp("postgres") / "postgres.log"
    with run_postgres(log_path) as url, PostgresSaver.from_conn_string(url) as saver:
        saver.setup()
        yield saver


@pytest.mark.timeout(600)
@pytest.mark.parametrize("seed", SEEDS[4::8])
async def test_records_are_exact_with_postgres(seed, postgres_saver):
    def clear_database():
        postgres_saver.delete_thread(str(Program(seed).thread_id))
        return postgres_saver

    await run_experiment(seed, clear_database)
