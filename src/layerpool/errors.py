"""The base class of errors that are reported to users without a traceback."""


class LayerpoolError(Exception):
    """An expected failure whose message names the cause."""


class PoolUnavailableError(LayerpoolError):
    """No pipeline can take a new request."""

    def __init__(self, message: str, end_unix_time_s: float | None = None) -> None:
        super().__init__(message)
        self.end_unix_time_s = end_unix_time_s  # of the outage, if a schedule determines it


class PoolOverloadedError(LayerpoolError):
    """The queue is full, for all API keys or for this one."""


class PromptTooLargeError(LayerpoolError):
    """The memory of no pipeline holds the cache of the prompt."""


class ModelChangedError(LayerpoolError):
    """Ends a `Worker`, which runs one model; its caller starts another one."""

    def __init__(self, model_name: str, model_digest: str) -> None:
        super().__init__(f"the pool's model is now {model_name!r}; loading it")
        self.model_digest = model_digest


class NodeConnectedError(LayerpoolError):
    """The operation needs a node that is not connected."""


class UnknownNodeError(LayerpoolError):
    """The pool has no node of that name."""
