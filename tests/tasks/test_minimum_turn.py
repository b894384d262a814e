import numpy as np
import pytest

from mirelay.contributor.trainer import Trainer
from mirelay.contributor.work import InsufficientDataError
from mirelay.protocol.network import TaskSpecification


def test_text_turn_needs_1024_unused_sequences(tmp_path):
    (tmp_path / "numbers.txt").write_text("".join(f"{index:_<64}" for index in range(1024)))
    trainer = Trainer(TaskSpecification("next-byte", '{"depth":1}', "", ""), None, tmp_path)
    trainer.select_examples(np.empty(0, np.uint64))
    with pytest.raises(InsufficientDataError, match=r"1023 unused .* a turn needs 1024"):
        trainer.select_examples(trainer.dataset.get_example_ids()[:1])
