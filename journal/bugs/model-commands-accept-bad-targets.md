# `change-model` took a broken model, and `model import` overwrote its source

Both were found by an independent tester (a model) of the operator's tools.

| How it showed | Cause | Fix |
| --- | --- | --- |
| The pool switched to a directory without `tokenizer.json`, or with a syntax error in its template, and refused every chat. | The command only hashed the files. | It loads the tokenizer, and renders one message. |
| An import into the checkpoint's own directory replaced its tokenizer files. | Only a directory with a manifest was refused. | One with a `config.json` is refused too. |

**Tests.** `test_change_model_refuses_a_model_without_a_usable_tokenizer` and `test_import_refuses_to_overwrite_a_checkpoint` in
`tests/coordinator/test_model_files.py`.
