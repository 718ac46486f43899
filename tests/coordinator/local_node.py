"""A coordinator's store and enrollment port in the test's own process."""

from pathlib import Path

from msgspec.structs import replace

from layerpool.coordinator.config import CoordinatorConfig
from layerpool.coordinator.node import open_node, retry_until_available
from layerpool.coordinator.storage.policy import ModelIdentity
from tests.coordinator.cluster import find_free_ports

PROMPT = b"a confidential prompt "
ENTRIES = {f"test/{index:03}": PROMPT * index for index in range(1, 200)}


class LocalNode:
    def __init__(self, directory):
        self.directory = Path(directory)
        self.config = CoordinatorConfig(
            "c0", str(directory), host="127.0.0.1", port=find_free_ports(4)
        )

    def open_node(self, **fields):
        return open_node(replace(self.config, **fields), ModelIdentity("model", "digest"))

    async def create_pool(self, **fields):
        async with self.open_node(**fields) as node:
            items = list(ENTRIES.items())
            for batch in (items[:100], items[100:]):
                await node.store.commit(dict(batch))

    async def check_entries(self, **fields):
        async with self.open_node(**fields) as node:
            entries = await retry_until_available(lambda: node.store.get_prefix("test/"))
        assert {key: entry.value for key, entry in entries.items()} == ENTRIES


def list_files_containing(directory, content):
    paths = (path for path in directory.rglob("*") if path.is_file())
    return sorted(path.name for path in paths if content in path.read_bytes())
