import pytest

from layerpool.store.damage import log_damage, read_intact_entries
from layerpool.store.interface import DamagedValueError
from tests.store.damage import damage_value


@pytest.mark.multiprocess
async def test_damaged_value_hides_no_other_entry(store, caplog):
    log_damage.cache_clear()
    revision = await store.commit({f"item/{index}": b"value" for index in range(4)})
    await damage_value(store, "item/1")
    with pytest.raises(DamagedValueError):
        await store.get("item/1")
    for limit, indexes in (0, [0, 2, 3]), (3, [0, 2]):
        entries = {f"item/{index}": (b"value", revision) for index in indexes}
        assert await read_intact_entries(store, "item/", limit) == (entries, ["item/1"])
    assert sum("'item/1' is damaged" in message for message in caplog.messages) == 1
