import pytest
import torch

from mirelay.tasks.compute.threads import limit_default_threads


@pytest.mark.parametrize(
    ("core_count", "is_explicit", "expected"), [(32, False, [8]), (2, False, [2]), (32, True, [])]
)
def test_only_a_large_default_is_capped(monkeypatch, core_count, is_explicit, expected):
    counts = []
    monkeypatch.setattr(torch, "get_num_threads", lambda: core_count)
    monkeypatch.setattr(torch, "set_num_threads", counts.append)
    if not is_explicit:
        monkeypatch.delenv("OMP_NUM_THREADS")
    limit_default_threads()
    assert counts == expected
