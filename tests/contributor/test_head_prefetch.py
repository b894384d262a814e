"""A newcomer's download runs beside the first load of its dataset, and never outlives it."""

import asyncio
import threading

import pytest

from mirelay.tasks.task import TaskError
from tests.support.contributor.changes_during_loading import create_worker as create_worker
from tests.support.waiting import TIMEOUT_S


@pytest.mark.parametrize("is_data_valid", [True, False])
async def test_download_starts_before_the_trainer_exists(create_worker, is_data_valid):
    worker, _ = create_worker("next-byte")
    is_downloading, create_trainer = threading.Event(), worker.create_trainer

    async def prefetch_head():
        is_downloading.set()
        try:
            await asyncio.Future()
        finally:
            is_downloading.clear()

    def create_during_download(*arguments):
        assert is_downloading.wait(TIMEOUT_S)
        if not is_data_valid:
            raise TaskError("invalid data")
        return create_trainer(*arguments)

    worker.prefetch_head, worker.create_trainer = prefetch_head, create_during_download
    if is_data_valid:
        await worker.load_trainer()
    else:
        with pytest.raises(TaskError, match="invalid data"):
            await worker.load_trainer()
    assert worker.has_trainer == is_data_valid
    assert not is_downloading.is_set()
