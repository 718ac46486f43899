# An import could leave no space for the store

**Found by.** An independent tester (a model) of the operator's commands, as a lead from the code.

**Symptom.** An import that just fitted was accepted. After `change-model` every coordinator imports, so all copies of the store could lose their space at once.

**Cause.** The check of the free space counted only the download and the converted model.

**Fix.** An import into an existing pool's data directory must also leave 400 MB plus the store's size. The error names each amount.

**Cost.** Such an import is refused slightly earlier.

**Test.** `test_import_leaves_space_for_the_store`.
