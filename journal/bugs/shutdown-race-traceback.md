# A coordinator's stop logged a traceback

**Found by.** An independent tester (a model) of request histories, once in 17 stops under load.

**Symptom.** At a SIGTERM, aiohttp logged "Unhandled exception" with an `InvalidStateError`.

**Cause.** A handler ended in the same iteration of the event loop in which the shutdown's timeout cancelled aiohttp's wait for it.
aiohttp then completed that cancelled future. The response had been written.

**Fix.** That record is omitted. The same error from any other function is still logged.

**Cost.** None.

**Test.** `test_handler_that_ends_at_the_shutdown_timeout_logs_no_traceback`, which blocks the loop to force that order.
