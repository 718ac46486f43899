# An empty answer ended a conversation

**Found by.** An independent tester (a model) of clients and checkpoints.

**Symptom.** After a model had ended its answer at once, the next turn got a 400 with templates such as
Mistral's.

**Cause.** They refuse an assistant's message without content or calls.

**Fix.** The template is probed for that, and such a message is then omitted.

**Cost and limits.** Two more probe renderings for each template, once.

**Test.** `test_empty_answer_is_omitted_only_if_the_template_refuses_it`.
