# Views disagreed with a host that had gone back

**Found by** an independent, model-run test of the recorded limits.

**Symptom.** A host without a relay was restored. A running view kept the lost post until the account wrote again, and a new view
lacked it.

**Cause.** A view's revision never decreases, and the host's head was lower.

**Fix.** A recovery records the seqs that neither the disk nor a relay had. If a consumer resumes from one, it has seen lost
events. The host logs an error, and signs every earlier head again, once no relay remains to be compared.

**Rejected.** Signing after every restore or reboot would cost a commit per account when nothing was lost, and would fork the
repositories that a late relay could still complete.

**Cost.** Anyone can send such a cursor, and so cause one empty commit per account after each recovery, at 500 a second.

**Test.** `TestHostThatWentBackSignsAboveWhatAConsumerHasSeen`.
