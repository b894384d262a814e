# F1914: while the hub failed, `init` committed to a model without its chat template

**Found by** an independent, model-run test of the clients (promises M6, M7, M15).

**How it showed.** The operator's cache had every file but `chat_template.jinja`, and the hub answered 503. `init` recorded the hub's commit with the template for base models.

**Cause.** `snapshot_download` then returns the cache. It checks that against the repository's listing only if it has cached one, which downloads of single files do not.

**Fix.** `download_model` requires that listing, so any missing file is an error. A read-only cache cannot store it, which made `init` fail beside a working hub,
so the hub is then asked directly.

**Cost.** Without the hub, `pretrained_model` needs a cache from an earlier `init` or `hf download`. Another complete directory works as `checkpoint`.
The extra `timm` now requires huggingface-hub 2.4, as `transformers` did.

**Test.** `tests/tasks/test_hub_cache.py`.
