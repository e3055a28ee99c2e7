"""Exceptions of the client."""


class NilhavenError(Exception):
    """Base class of the client's exceptions."""


class ProblemError(NilhavenError):
    """A node rejected the request with an RFC 9457 problem document.

    `code` is stable, such as `invalid_identifier`. `field` is the path of the offending field.
    """

    def __init__(self, status: int, code: str, detail: str, field: str | None) -> None:
        super().__init__(status, code, detail, field)
        self.status = status
        self.code = code
        self.detail = detail
        self.field = field

    def __str__(self) -> str:
        return f"{self.code} (HTTP {self.status}): {self.detail}"


class UnexpectedResponseError(NilhavenError):
    """The response is not part of the API. The URL may belong to another service or a proxy."""


class UnavailableError(NilhavenError):
    """No attempt succeeded within the timeout. `__cause__` is the error of the last attempt.

    The request may have taken effect. Repeating it with the same ID is safe.
    """
