# Reservations survived a change of the model

**Found.** A lead from reading the code, which a test confirmed.

**Cause.** Interrupted requests shortened their key's later answers, although their resumes got a 410.

**Fix.** A reservation has a hash of its model and tokenizer, and counts only while the pool serves those. It is not deleted, because its request resumes if the pool returns to that model. The bound on resumes therefore holds for each model.

**Tests.** `test_requests_of_an_earlier_model_reserve_nothing` in `tests/gateway/test_reservation_release.py`.
