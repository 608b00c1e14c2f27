"""A checkpointer that records its saves, so that a test can restore the state after any of them."""

import asyncio
import copy
import random
import threading
import time

from langgraph.checkpoint.base import BaseCheckpointSaver


class RecordingSaver(BaseCheckpointSaver):
    """Its calls take a random time, so concurrent saves finish in any order."""

    def __init__(self, storage, generator: random.Random, saves=(), concurrent_saves=()) -> None:
        """Applies `saves` at once, and `concurrent_saves` gradually, like an overlapping attempt."""
        super().__init__(serde=storage.serde)
        self.saves = []
        self.last_config = None
        """Of the root checkpoint that its user has last saved, or read as the latest."""
        self._storage, self._generator, self._lock = storage, generator, threading.Lock()
        self._concurrent_saves = list(concurrent_saves)
        self._is_closed = False
        for save in saves:
            self._apply_save(*save)

    def close(self) -> list:
        """Discards the later saves of tasks that outlive their attempt, and returns the others."""
        with self._lock:
            self._is_closed = True
            return self.saves

    def get_next_version(self, current, channel):
        return self._storage.get_next_version(current, channel)

    def list(self, config, **options):
        with self._lock:
            return iter([*self._storage.list(config, **options)])

    async def alist(self, config, **options):
        for saved in self.list(config, **options):
            yield saved

    def get_tuple(self, config):
        with self._lock:
            count = self._generator.choice([0, 1, 4]) if self._concurrent_saves else 0
            for save in self._concurrent_saves[:count]:
                self._apply_save(*save)
            del self._concurrent_saves[:count]
            saved = self._storage.get_tuple(config)
            fields = config["configurable"]
            if saved and not fields.get("checkpoint_ns") and not fields.get("checkpoint_id"):
                self.last_config = saved.config
            return saved

    async def aget_tuple(self, config):
        return self.get_tuple(config)

    def put(self, config, checkpoint, metadata, new_versions):
        time.sleep(self._draw_delay())
        return self._run_save("put", config, checkpoint, metadata, new_versions)

    async def aput(self, config, checkpoint, metadata, new_versions):
        await asyncio.sleep(self._draw_delay())
        return self._run_save("put", config, checkpoint, metadata, new_versions)

    def put_writes(self, config, writes, task_id, task_path=""):
        time.sleep(self._draw_delay())
        self._run_save("put_writes", config, [*writes], task_id, task_path)

    async def aput_writes(self, config, writes, task_id, task_path=""):
        await asyncio.sleep(self._draw_delay())
        self._run_save("put_writes", config, [*writes], task_id, task_path)

    def _draw_delay(self) -> float:
        return self._generator.choice([0, 0, 0, 0.002])

    def _run_save(self, method, config, *arguments):
        names = ("thread_id", "checkpoint_ns", "checkpoint_id")
        fields = {name: value for name, value in config["configurable"].items() if name in names}
        with self._lock:
            if self._is_closed:
                return config
            result = self._apply_save(method, {"configurable": fields}, *copy.deepcopy(arguments))
            if method == "put" and not fields["checkpoint_ns"]:
                self.last_config = result
            return result

    def _apply_save(self, method, *arguments):
        self.saves.append((method, *arguments))
        return getattr(self._storage, method)(*arguments)
