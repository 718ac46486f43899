import pytest

from layerpool.transport.delay import DelayMeter


@pytest.mark.parametrize("offset_s", [-5000.0, 0.0, 86_400.0])
@pytest.mark.parametrize("drift_ratio", [-0.0005, 0.0005])
def test_delay_excludes_the_offset_and_the_drift_of_the_clocks(offset_s, drift_ratio):
    meter = DelayMeter()

    def measure_delay_s(time_s, queue_delay_s):
        return meter.measure_delay_s(time_s * (1 + drift_ratio) + offset_s, time_s + queue_delay_s)

    assert max(measure_delay_s(time_s, 0.0) for time_s in range(3600)) < 0.001
    delays_s = [measure_delay_s(time_s, 0.3) for time_s in range(3600, 3610)]
    assert delays_s == pytest.approx([0.3] * 10, abs=0.02)
