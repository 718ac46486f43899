"""Script: lets the process group PID run for FACTOR of each period. Standard library only."""

import contextlib
import os
import signal
import sys
import time


def run_duty_cycle(process_group: int, factor: float, period_s: float) -> None:
    with contextlib.suppress(ProcessLookupError):
        while True:
            os.killpg(process_group, signal.SIGSTOP)
            time.sleep(period_s * (1 - factor))
            os.killpg(process_group, signal.SIGCONT)
            time.sleep(period_s * factor)


if __name__ == "__main__":
    run_duty_cycle(int(sys.argv[1]), float(sys.argv[2]), float(sys.argv[3]))
