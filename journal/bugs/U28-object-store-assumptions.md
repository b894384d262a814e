# U28: `mirror publish` disagreed with obstore and S3

**Found by** a model-run comparison of the code with their documentation. The tests had used only MinIO, as its root user.

| Symptom | Cause | Fix |
|---|---|---|
| `--follow` never passed version 48. | obstore deletes through the bulk operation, which some stores lack, and the failure repeated the version for ever. | Single deletions, whose failure is only logged |
| `AWS_ALLOW_HTTP=1` and the HTTP client's other variables had no effect. | Any `client_options` replaces all of them. | The defaults are variables too. |
| A user who may not list the bucket could publish nothing. | S3 answers such a user with 403 for an absent key. | 403 means absent, and the upload reports a real refusal. The archive relies on listings instead, so that 403 is never a loss. |
| A failed upload left billed parts. | obstore aborts no multipart upload, and has no call for that. | One request up to S3's limit of 5 GB. The verification already holds each file in memory. Above it, the manual names the lifecycle rule. |

**Tests.** `operator/test_object_store.py`.
