# F1106: two uploads of an overtaken member reveal its last step

**Found by** a model-run review of [the contributor under slots](../contributor-under-slots.md), which has the measurements. **It is partly fixed.**

**Cause.** An overtaken member runs one step on its new parent, and uploads again. A replica can subtract the two. Under `epsilon`, each has its own noise, and the bound covers both.

**Fix.** Most such uploads were early ones, sent while an earlier slot was still running. A member now only encodes early, and uploads once it may submit.

These are single runs of the model of `benchmarks.pipeline` with seed 1, for 20 virtual minutes. "More steps" makes an overtaken member run 12 further steps before it is ready again, so that
two uploads differ by 100 conversations.

| Client | `headline`: versions | Turns with a second upload | Honest turns lost | `headline-staller`: versions | Second upload | Lost |
|---|---|---|---|---|---|---|
| Early uploads | 262 | 122 of 263 | 0 | 168 | 106 of 170 | 0 |
| **No early upload (built)** | 273 | 2 of 274 | 0 | 181 | 29 of 182 | 1 |
| No early encoding either | 269 | 1 of 270 | 0 | 165 | 37 of 165 | 0 |
| Early uploads, and more steps | 213 | 222 of 339 | 126 | 145 | 120 of 225 | 70 |

**Cost.** Over two virtual hours, `target-heavy-tail` made 77 versions an hour instead of 79, and `new-staller` 61.5 instead of 64. Their uploads for each version fell from 1.41 to 1.02, and from 2.27 to 1.22.
No rate was measured on real processes.

**Still open.** A member that may submit and is then overtaken, as after a missed slot, uploads again.

| Remedy | Why not |
|---|---|
| More steps, without early uploads | Tried in the model, in a variant that encoded late. Against stallers, it lost 5 of 181 honest turns and made 176 versions instead of 202. A member is promised to keep its work. |
| Withdrawing once overtaken | It breaks the same promise for every such turn, above all on slow links. |
| No step after an upload | A version's last step must run on its signed parent. |

**Tests.** `contributor/test_repeated_upload.py`, whose second test is expected to fail.
