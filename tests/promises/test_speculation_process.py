"""The draft model's process, under the event loop that a coordinator uses."""

import asyncio

from layerpool.coordinator.drafter import process as draft_process
from layerpool.desktop.operating_system import run_event_loop
from layerpool.models.directory import open_model
from layerpool.models.synthetic.config import parse_config
from layerpool.models.synthetic.creation import create_model
from layerpool.protocol.draft_jobs import DraftJob, DraftResult
from layerpool.transport.tasks import run_in_background


def test_process_that_is_killed_between_two_jobs_is_replaced(
    monkeypatch, tiny_model_path, tmp_path
):
    create_model(tmp_path, parse_config(open_model(tiny_model_path).manifest.config))
    processes, create_process = [], asyncio.create_subprocess_exec

    async def record_process(*arguments, **options):
        processes.append(await create_process(*arguments, **options))
        return processes[-1]

    async def run_jobs():
        results = asyncio.Queue()
        drafter = draft_process.DraftProcess(str(tmp_path), results.put_nowait)

        async def run_job():
            drafter.submit_job(DraftJob([], []))
            assert await results.get() == DraftResult([])

        async with run_in_background(drafter.run_forever()):
            await run_job()
            processes[0].kill()
            await processes[0].wait()
            while not processes[0].stdin.is_closing():
                await asyncio.sleep(0.01)
            await run_job()  # it fails
            await run_job()

    monkeypatch.setattr(asyncio, "create_subprocess_exec", record_process)
    monkeypatch.setattr(draft_process, "RESTART_DELAY_S", 0)
    run_event_loop(run_jobs())
    assert len(processes) == 2
