# `change-model` ignored a new name or context

Found by an independent tester (a model) of the operator's tools.

**How it showed.** The command reported success for a model with the same weights, but its name got a 404 and its
longer context a 400.

**Cause.** The policy compared only digests, and neither the name nor the context is part of one.

**Fix.** `change-model` records both in the policy, and each coordinator applies them to the model that it has, at
most up to its own `--max-context-tokens`. They affect no token, so no coordinator needs the new files, and the plans
and stored requests stay valid. A pool whose model was never changed still takes both from `--model`, on which an
upgrade step of 0.3.0 depends.

The costs of a synthetic model were ignored for the same reason, and are now in the policy too. A worker creates its
backend again when a coordinator announces other costs than before. Following any difference was rejected: two
coordinators with different `--model` costs would restart it forever (`test_change_model_applies_the_costs_of_equal_weights`).

**Cost.** Open streams end with `model_changed` at such a change too, and can be resumed.

**Test.** `test_change_model_applies_the_name_and_context_of_equal_weights` in `tests/coordinator/test_model_fence.py`.
