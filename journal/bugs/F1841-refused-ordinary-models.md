# F1841: `network init` refused ordinary models

**Found by** independent, model-run tests of the connectors, of photo models and of fairness.

| Refused | Cause | Fix |
|---|---|---|
| Qwen3-MoE with other than 128 experts | transformers stores `num_experts` as `num_local_experts`, which is not a field, and so was dropped. | The aliases of a model's own fields are kept. |
| A custom task's sharded checkpoint | Only transformers could read an index. | `checkpoint` may name the index or its directory. |
| timm's DINOv2 at its 518 pixels | `image_size` ended at 512. | It ends at 1,024. |
| A preset without `class_names` | Only pretrained models got the default. | Presets get it too. |

Gemma 4's `per_layer_config`, which the finder saw being dropped, was not examined.

**Cost.** None. **Test.** `tasks/test_ordinary_models.py`.
