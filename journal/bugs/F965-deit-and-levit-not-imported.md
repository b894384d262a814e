# F965: DeiT and LeViT of transformers could not be imported

**Found by** a developer, while testing [F963](F963-frozen-random-transformers-head.md).

**How it showed.** The import of `network init` raised `TypeError: 'NoneType' object is not iterable`.

**Cause.** These model types have a plain and a distilled classifier. The field `architectures` selects one, and the stored configuration omitted it.

**Fix.** The configuration includes that field. transformers only compares it with the names of its own classes.

**Cost.** Earlier clients cannot build these two model types, as before.

**Test.** `test_imported_classifier_has_the_original_logits` in `tests/tasks/test_distilled_backbones.py`.
