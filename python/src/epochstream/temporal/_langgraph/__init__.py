"""Keeps the output of a LangGraph graph in an activity equal to the work that the graph keeps."""

import functools
import importlib.metadata
import re

_MIN_VERSION = (1, 2, 4)


@functools.cache
def install_langgraph_hooks() -> None:
    """Does nothing without LangGraph. The hooks affect only graphs that run in an activity."""
    try:
        version = importlib.metadata.version("langgraph")
    except importlib.metadata.PackageNotFoundError:
        return
    if tuple(map(int, re.findall(r"\d+", version))) < _MIN_VERSION:
        raise RuntimeError(
            f"langgraph {version} is installed, but epochstream needs "
            f"{'.'.join(map(str, _MIN_VERSION))} or later to withdraw the output of retried nodes"
        )
    try:
        from ._hooks import install_hooks

        install_hooks()
    except (AttributeError, ImportError) as error:
        raise RuntimeError(
            f"langgraph {version} lacks a name that epochstream needs to withdraw the output of "
            f"retried nodes: {error}; upgrade epochstream, or install an earlier langgraph"
        ) from error
