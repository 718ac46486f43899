"""Runs `layerpool`. Two files in the directory of the first argument make store calls fail."""

import sys
from pathlib import Path

from layerpool.cli.main import main
from layerpool.coordinator.storage.policy import PolicyCache
from layerpool.store.etcd import EtcdStore
from layerpool.store.interface import StoreUnavailableError


def block_method(owner, name, flag_path):
    method = getattr(owner, name)

    async def call_unless_blocked(*arguments, **options):
        if flag_path.exists():
            raise StoreUnavailableError(f"{flag_path.name} exists")
        return await method(*arguments, **options)

    setattr(owner, name, call_unless_blocked)


if __name__ == "__main__":
    directory = Path(sys.argv.pop(1))
    for name in ("get", "get_prefix", "commit", "grant_lease", "renew_lease"):
        block_method(EtcdStore, name, directory / "store-blocked")
    block_method(PolicyCache, "refresh_policy", directory / "policy-blocked")
    main()
