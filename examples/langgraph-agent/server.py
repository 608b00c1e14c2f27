"""The worker, and the backend that starts a workflow for each question."""

import asyncio
import os
import uuid
from pathlib import Path

from agent import answer_question
from aiohttp import web
from chat_workflow import Chat
from epochstream.temporal import EpochStreamPlugin, get_stream_name
from temporalio.client import Client
from temporalio.service import RPCError
from temporalio.worker import Worker

NODE_URL = os.environ["EPOCHSTREAM_URL"]
PORT = int(os.environ["PORT"])


async def main() -> None:
    plugin = EpochStreamPlugin(urls=[NODE_URL])
    client = await Client.connect(os.environ["TEMPORAL_ADDRESS"], plugins=[plugin])

    async def send_page(_request: web.Request) -> web.FileResponse:
        return web.FileResponse(Path(__file__).with_name("chat.html"))

    async def start_answer(request: web.Request) -> web.Response:
        handle = await client.start_workflow(
            Chat.run, await request.text(), id=f"chat-{uuid.uuid4()}", task_queue="chat"
        )
        return web.json_response({"id": handle.id})

    async def locate_answer(request: web.Request) -> web.Response:
        try:
            handle = client.get_workflow_handle(request.match_info["id"])
            stream = await get_stream_name(client, handle)
        except RPCError as error:
            raise web.HTTPBadGateway(text=error.message) from error
        return web.json_response({"url": NODE_URL, "stream": stream})

    application = web.Application()
    application.add_routes(
        [
            web.get("/", send_page),
            web.post("/answers", start_answer),
            web.get("/answers/{id}", locate_answer),
        ]
    )
    runner = web.AppRunner(application)
    await runner.setup()
    await web.TCPSite(runner, "127.0.0.1", PORT).start()
    print(f"Open http://127.0.0.1:{PORT}/", flush=True)
    await Worker(client, task_queue="chat", workflows=[Chat], activities=[answer_question]).run()


if __name__ == "__main__":
    asyncio.run(main())
