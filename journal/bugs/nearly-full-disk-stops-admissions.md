# One nearly full disk of three stopped all admissions

**Found by.** A tester (a model), on real processes, in the first fix of [uploads-fill-etcd-disks.md](uploads-fill-etcd-disks.md).

**Symptom.** With 75 MB free on one coordinator, all requests got 503, and no message named it.

**Cause.** The quota was the smallest current one, and ignored a minority only below 64 MB.

**Fix.** A minority counts with its largest measurement. A refusal names the coordinator that sets the quota.

**Cost.** The store's growth can fill a disk that another program has nearly filled.

**Test.** `test_other_programs_lower_the_quota_only_on_a_majority_of_disks`.
