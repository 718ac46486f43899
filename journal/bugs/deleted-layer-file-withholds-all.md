# One deleted layer file made the coordinator withhold all others

**Found by** an independent tester (a model) of the desktops.

**Symptom.** The file of a layer that a worker held was deleted. A worker with an empty disk then got no layer at all.

**Cause.** A coordinator either had all weights or none.

**Fix.** `LayerFileMonitor` tracks the missing layers. The coordinator supplies the others, and a restored file too.
Reports carry that set, so `weights_missing` and `loss_effect` concern only those layers. There is no cost.

**Test.** `tests/simulation/test_layer_files.py::test_coordinator_supplies_the_layers_whose_files_remain`.
