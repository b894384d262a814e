# F95: unusable data was refused only after the queue

**Found by** an independent, model-run test of real photos and text (promise K3).

**How it showed.** With too little text, a UTF-16 file or only used photos, `contribute` waited in the queue and failed at its call.

**Cause.** Loading a dataset imports torch, which a waiting process avoids. So only photos were counted, used ones included.

**Fix.** A child process loads the dataset and selects the unused examples with the trainer's own code, and then exits. Counting
without torch was rejected: it would repeat that logic, and miss custom tasks. The check is left out while a turn's lease is running.

**Cost.** Each start imports torch and loads the dataset once more.

**Test.** `test_used_data_is_refused_before_the_first_ticket` in `tests/contributor/test_first_ticket.py`.
