"""The memory that `network init` needs to import a model, counted in bytes of tensors."""

import torch

from tests.support.known_bugs import expect_failure
from tests.support.tasks.chat import RECORDS
from tests.tasks.backbone_models import import_library
from tests.tasks.sequence_models import import_task, save_chat_model, write_records


@expect_failure("F1152: the comparison with the original model holds all of it in float32")
def test_import_does_not_widen_a_whole_16_bit_model(tmp_path):
    def record_size(module, _):
        sizes_bytes.append(sum(item.nbytes for item in module.parameters() if not item.is_meta))

    directory = save_chat_model(tmp_path / "model")
    model = import_library("transformers").AutoModelForCausalLM.from_pretrained(directory)
    model.to(torch.bfloat16).save_pretrained(directory)
    sizes_bytes, checkpoint_bytes = [], sum(item.nbytes for item in model.parameters())
    with torch.nn.modules.module.register_module_forward_pre_hook(record_size):
        import_task("chat", directory, write_records(tmp_path / "training.jsonl", *RECORDS))
    assert max(sizes_bytes) <= 1.5 * checkpoint_bytes
