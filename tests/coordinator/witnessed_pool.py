"""A `CommandPool` with the steps that make and test copies of a coordinator's store."""

import contextlib
import json
import shutil
import signal
import time

from layerpool.coordinator.storage.store_guard import CONFIRMATION_DELAY_S, START_TIMEOUT_S
from layerpool.desktop.generation_file import GENERATION_FILE_NAME
from tests.coordinator.command_pool import CommandPool
from tests.coordinator.test_model_change import check_served_model, create_model

UNCONFIRMED_TEXT = "run `layerpool confirm` on"
OUTDATED_TEXT = "store is outdated"


class WitnessedPool(CommandPool):
    """Each worker knows the addresses of c0, c1 and c2."""

    def create_pool(self, *worker_names, options=()):
        self.model_path = create_model(self, "model", 2)
        self.start_copy(0, *options)
        self.access = self.read_access()
        for name in worker_names:
            self.start_witness(name, "--join", self.access["worker_token"])
        for name in worker_names:
            self.wait_until((self.directory / name / GENERATION_FILE_NAME).exists)

    def start_copy(self, index, *options):
        self.start_coordinator(index, self.model_path, *options)
        self.wait_for_log(f"c{index}", "Serving at")

    def start_witness(self, name, *options):
        addresses = [f"--coordinator={self.host}:{self.get_port(index)}" for index in (1, 2)]
        self.start_worker(name, "--name", name, *addresses, *options)

    def run_local_command(self, index, *arguments, **options):
        directory = self.directory / f"c{index}"
        return self.run_command(*arguments, "--data-directory", directory, **options)

    def restore_copy(self, index, intent="--replace", backup_name="backup"):
        self.run_local_command(index, "restore", self.directory / backup_name, intent)

    def save_image(self, name="image"):
        """Copy the directory of c0, as a snapshot of its disk does while it runs."""
        process = self.processes.get("c0")
        if process:
            process.send_signal(signal.SIGSTOP)
        shutil.copytree(self.directory / "c0", self.directory / name)
        if process:
            process.send_signal(signal.SIGCONT)

    def swap_image(self, name="image"):
        """Exchange the directory of the stopped c0 with the image."""
        (self.directory / "c0").rename(self.directory / "swapped")
        (self.directory / name).rename(self.directory / "c0")
        (self.directory / "swapped").rename(self.directory / name)

    def create_key(self, name, index=0):
        return self.send_request("/admin/keys", self.access["admin_key"], {"name": name}, index)

    def revoke_key(self, key):
        options = ("--cluster", self.directory / "c0")
        self.run_command("key", "revoke", key["id"], *options)

    def get_answer(self, key=None, index=0):
        """Return the status and the body for an API key, or None if the port is closed."""
        key = key or self.access["api_key"]
        with (
            contextlib.suppress(OSError),
            self.open_request("/v1/models", key, index=index) as item,
        ):
            return item.status, json.dumps(json.load(item))

    def wait_for_refusal(self, text, index=0):
        self.wait_until(lambda: text in (self.get_answer(index=index) or (0, ""))[1])

    def check_refusal(self, text, *keys, index=0):
        """No key gets anything but a 503 until the refusal has `text`, nor for seconds after."""

        def has_refusal():
            answers = [self.get_answer(key, index) for key in (None, "unknown", *keys)]
            assert {answer[0] for answer in answers if answer} <= {503}, answers
            return all(answer and text in answer[1] for answer in answers)

        self.wait_until(has_refusal)
        deadline_s = time.monotonic() + START_TIMEOUT_S + CONFIRMATION_DELAY_S
        self.wait_until(lambda: has_refusal() and time.monotonic() > deadline_s)
        with self.open_request("/health", "", index=index) as response:
            assert response.status == 503
        assert text in self.read_log(f"c{index}")

    def check_service(self, index=0):
        check_served_model(self, self.access, self.model_path, index=index)
