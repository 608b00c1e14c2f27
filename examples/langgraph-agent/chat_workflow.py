from datetime import timedelta

from temporalio import workflow


@workflow.defn
class Chat:
    @workflow.run
    async def run(self, question: str) -> None:
        timeout = timedelta(minutes=1)
        await workflow.execute_activity("answer_question", question, start_to_close_timeout=timeout)
