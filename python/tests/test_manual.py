import re
import subprocess
import sys

import pytest
from local_services import REPOSITORY_DIRECTORY

MANUAL = "".join(
    (REPOSITORY_DIRECTORY / "docs" / name).read_text() for name in ("python.md", "savepoints.md")
)
EXAMPLES = re.findall(r"^```python\n(.*?)^```", MANUAL, re.DOTALL | re.MULTILINE)


@pytest.mark.parametrize(
    "source",
    EXAMPLES,
    ids=["plugin", "in_memory_output", "client", "savepoint", "checkpoint", "langgraph"],
)
def test_example_prints_its_comments(source, temporal_address, temporal_cluster, tmp_path):
    source = source.replace("http://127.0.0.1:4437", temporal_cluster.urls[0])
    source = source.replace("127.0.0.1:7233", temporal_address)
    (tmp_path / "example.py").write_text(source)
    output = subprocess.check_output([sys.executable, "example.py"], cwd=tmp_path, text=True)
    assert output.splitlines() == re.findall(r"print\(.*\)  # (.*)", source)
