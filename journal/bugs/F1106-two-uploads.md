# F1106: two uploads of an overtaken member reveal its last step

**Found by** a model-run review of [the contributor under slots](../contributor-under-slots.md), which has the measurements. **It is open.**

**Cause.** An overtaken member runs one step on its new parent, and uploads again. A replica can subtract the two. Under `epsilon`, each has its own noise, and the bound covers both.

These were considered, and none was built:

| Remedy | Why not |
|---|---|
| No step after an upload | A version's last step must run on its signed parent. |
| 100 further examples before the next upload | A slot has time for one step, and `chat` would need 13. A collection of 100 has no further ones. |
| Withdrawing once overtaken | 254 of 369 uploads were overtaken, and a member is promised to keep its work. |

**Test.** `contributor/test_repeated_upload.py`, which is expected to fail.
