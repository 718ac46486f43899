# A hanging file system under the model directory froze every coordinator

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** The share with the model stopped answering. All streams and `/health` stopped, although the workers had
every layer.

**Cause.** Each second, the event loop called `stat` on every layer file.

**Fix.** A daemon thread does that. While a scan takes over 5 s, the coordinator offers no weights and warns of
`weights_missing`. At most four reads of weights run at once, so that blocked ones cannot fill the default executor.

**Cost.** One thread. The effect of the limit on the speed of transfers was not measured.

**Tests.** `tests/coordinator/test_layer_files.py` and `tests/simulation/test_layer_files.py`.
