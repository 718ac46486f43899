import time
from concurrent.futures import ThreadPoolExecutor

from layerpool.desktop.state_files import write_state
from layerpool.worker.disk_profile import DISK_PROFILE_VARIABLE, DiskProfile, create_host


def test_concurrent_reads_from_the_page_cache_take_their_size_over_the_rate(tmp_path, monkeypatch):
    write_state(tmp_path / "profile.json", DiskProfile(1e6, is_prefetch_enabled=False))
    monkeypatch.setenv(DISK_PROFILE_VARIABLE, str(tmp_path / "profile.json"))
    host, content = create_host(), bytes(range(250)) * 400
    directory = host.open_directory(tmp_path / "layers")
    with directory.open_file("layer", "wb") as file:
        file.write(content)

    def read_file(name):
        buffer = bytearray(len(content))
        with directory.open_file(name, "rb") as file:
            file.readinto(buffer)
        return buffer

    start_s = time.monotonic()
    with ThreadPoolExecutor(2) as executor:
        assert list(executor.map(read_file, ["layer"] * 2)) == [content] * 2
    assert time.monotonic() - start_s >= 0.2
    assert not host.is_prefetch_enabled()
    write_state(tmp_path / "profile.json", DiskProfile())
    assert host.is_prefetch_enabled()
