# F2104: with expired certificates, `network status` first blamed the disks

**Found by** a model-run review of the operator's commands, and then reproduced on three real replicas.

**Symptom.** With two of three certificates expired, the first finding was `not_committing`, with the remedy "Check the replicas' disks". Only the warnings below it named the certificates.

**Cause.** The leader reports only that its clock stands still, and each code had one fixed remedy.

**Fix.** If no majority answers and a certificate has expired, that finding names those replicas and `network renew`. Its code is unchanged, because scripts read it.

**Test.** The last of `tests/operator/test_diagnosis.py`.
