# The directory of an interrupted 0.3.0 import was refused

**Found by.** The developer (a model) of [the fix that caused it](users-files-replaced.md), as its cost.

**Symptom.** `model import` into a directory in which 0.3.0 had been interrupted failed with "already holds tokenizer.json".

**Cause.** After Ctrl-C, or a kill during the download, that release left only tokenizer files and no marker. They counted as a user's.

**Fix.** Tokenizer files are also accepted if they equal what 0.3.0 wrote for this source, or are a prefix of it. Links and the directory of
`--tokenizer` itself are still refused, since they are the user's originals.

**Limit.** The files of another checkpoint's import are still refused; nothing shows that layerpool wrote them.

**Test.** `test_import_finishes_one_that_an_earlier_release_began` and `test_import_writes_through_no_link_to_the_checkpoint` in tests/models/test_user_files.py.
