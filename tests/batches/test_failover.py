"""Every prefix of the ledger's writes must lead to one result and one charge for each line."""

import asyncio
import random

import pytest

from tests.batches.client import check_answers, create_lines


async def disturb_pool(generator, gateways, start_gateway):
    """Kill a gateway, restart the ledger, or interrupt the store, after a few commits."""
    await asyncio.sleep(generator.uniform(0.02, 0.25))
    fault = generator.choice(["kill", "kill", "ledger", "store"])
    if fault == "kill":
        await gateways.pop(generator.choice([0, 0, 1])).kill()
        gateways.append(await start_gateway())
    elif fault == "ledger":
        await gateways[0].ledger_host.stop_ledger()
        gateways.reverse()
        gateways[0].ledger_host.start_ledger(gateways[0])
    else:
        gateways[0].store.is_down = True
        await asyncio.sleep(0.1)
        gateways[0].store.is_down = False


@pytest.mark.parametrize("seed", range(4))
async def test_each_line_has_one_result_and_one_charge(
    seed, start_gateway, create_user, store, monkeypatch, caplog
):
    monkeypatch.setattr("layerpool.ledger.write_log.MAX_BATCH_OPERATION_COUNT", 12)
    monkeypatch.setattr("layerpool.ledger.ledger.REASSIGNMENT_DELAY_S", 0.05)
    monkeypatch.setattr("layerpool.gateway.batches.run.OPEN_STEP_LINE_COUNT", 8)
    monkeypatch.setattr("layerpool.gateway.batches.input_file.GROUP_LINE_COUNT", 3)
    monkeypatch.setattr("layerpool.gateway.batches.feeder.MAX_STARTED_LINE_COUNT", 16)
    generator, gateways = random.Random(seed), [await start_gateway() for _ in range(2)]
    user = await create_user(gateways[0], max_tokens_per_day=10**6)
    lines = create_lines(150, max_tokens=20, n=2)
    for line in lines[::10]:
        line["body"]["top_p"] = 7
    batch, is_cancelled = await user.create_batch(lines), seed % 2
    for fault_index in range(12):
        await disturb_pool(generator, gateways, start_gateway)
        user.select_gateway(gateways[1])
        if is_cancelled and fault_index == 4:
            await user.sdk.batches.cancel(batch.id)

    batch, answers, errors = await user.read_results(batch)
    check_answers(answers, 20, choice_count=2)
    assert batch.status == ("cancelled" if is_cancelled else "completed")
    assert is_cancelled or errors.keys() == {line["custom_id"] for line in lines[::10]}
    assert batch.usage.output_tokens == 40 * len(answers)
    await user.check_usage(batch)
    assert list(await store.get_prefix("ledger/")) == ["ledger/head"]
    assert "has stopped" not in caplog.text
