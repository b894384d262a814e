from mirelay.client.link import RateMeter


def test_rate_ignores_a_stalled_chunk_and_short_chunks():
    meter = RateMeter()
    assert meter.bytes_per_s is None
    for byte_count, duration_s in [(1000, 1), (1000, 30), (1000, 1), *[(10, 0.1)] * 8]:
        meter.record_transfer(byte_count, duration_s)
    assert (meter.bytes_per_s, meter.total_bytes) == (1000, 3080)


def test_rate_follows_a_change_of_link():
    meter = RateMeter()
    for duration_s in [0.1] * 100 + [2] * 9:
        meter.record_transfer(1000, duration_s)
    assert meter.bytes_per_s == 500


async def test_limit_delays_the_next_chunk_and_bounds_the_reported_rate():
    meter = RateMeter()
    meter.max_bytes_per_s = 100_000
    meter.discard_samples()
    assert (meter.bytes_per_s, meter.limit_chunk_bytes(1 << 20)) == (100_000, 50_000)
    start_time = await meter.wait_for_allowance()
    for _ in range(2):
        meter.charge_allowance(5000, start_time)
        meter.record_transfer(5000, 1e-6)
    assert await meter.wait_for_allowance() - start_time >= 0.099
    assert meter.bytes_per_s == 100_000
