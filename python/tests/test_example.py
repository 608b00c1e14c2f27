import contextlib
import os
import random
import shutil
import socket
import subprocess

import pytest
from local_services import REPOSITORY_DIRECTORY, is_listening, run_process, wait_until
from playwright.sync_api import Page, expect, sync_playwright

EXPECTED_TEXTS = [
    "I will check the atlas and the almanac.",
    "The almanac says that parliament moved to Canberra in 1927.",
    "The atlas marks Canberra with a star.",
    "The capital of Australia is Canberra.",
]
RECORD_TEXTS_SCRIPT = """() => {
  window.shownTexts = [];
  const list = document.querySelector("dl");
  new MutationObserver(() => shownTexts.push(list.textContent)).observe(list, { childList: true });
}"""


def find_port_range(port_count: int) -> int:
    while True:
        first_port = random.randrange(10_000, 30_000)
        with contextlib.suppress(OSError), contextlib.ExitStack() as stack:
            for port in range(first_port, first_port + port_count):
                stack.enter_context(socket.create_server(("127.0.0.1", port)))
            return first_port


def expect_answer(page: Page) -> None:
    expect(page.get_by_role("status")).to_have_text("completed", timeout=60_000)
    assert sorted(map(str.strip, page.locator("dd").all_text_contents())) == EXPECTED_TEXTS


def run_workflow_command(page_port: int, *arguments: str) -> str:
    command = ["temporal", "workflow", *arguments, f"--address=127.0.0.1:{page_port + 1}"]
    return subprocess.run(command, check=True, capture_output=True, text=True).stdout


def test_langgraph_example_shows_each_node_once_in_a_browser(tmp_path):
    chromium = shutil.which("chromium")
    if chromium is None or shutil.which("temporal") is None:
        (pytest.fail if os.environ.get("CI") else pytest.skip)("chromium or temporal is missing")
    port = find_port_range(5)
    command = [REPOSITORY_DIRECTORY / "examples/langgraph-agent/run"]
    log_path = tmp_path / "example.log"
    environment = os.environ | {"PORT": str(port)}
    with run_process(command, log_path, env=environment) as process, sync_playwright() as driver:
        wait_until(lambda: is_listening(port) or process.poll() is not None, "the example listens")
        assert process.poll() is None, log_path.read_text()
        page = driver.chromium.launch(executable_path=chromium).new_page()
        page.goto(f"http://127.0.0.1:{port}/")
        page.evaluate(RECORD_TEXTS_SCRIPT)
        page.get_by_role("button").dblclick()
        expect_answer(page)
        assert any("Sydney" in text for text in page.evaluate("shownTexts"))
        assert run_workflow_command(port, "count").split() == ["Total:", "1"]

        page.reload()
        expect_answer(page)

        # The reset arrives in mid-answer, unless the machine delays the command by seconds.
        first_url = page.url
        page.get_by_role("button").click()
        page.wait_for_url(lambda url: url != first_url)
        expect(page.locator("dl.provisional")).to_be_attached(timeout=60_000)
        workflow_option = "--workflow-id=" + page.url.partition("#")[2]
        run_workflow_command(
            port, "reset", workflow_option, "--type=FirstWorkflowTask", "--reason=test"
        )
        expect_answer(page)

        page.route("**/answers", lambda route: route.abort())
        page.get_by_role("button").click()
        expect(page.get_by_role("status")).to_contain_text("The request failed", timeout=60_000)
    assert not any(map(is_listening, range(port, port + 5)))
