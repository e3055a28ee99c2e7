"""Exceptions of the client."""


class NilhavenError(Exception):
    """Base class of the client's exceptions."""


class ProblemError(NilhavenError):
    """A node rejected the request with an RFC 9457 problem document.

    `code` is stable, such as `invalid_identifier`. `field` is the path of the offending field.
    With `needs_operator`, a retry fails until an operator acts, although `status` is 429 or 503.
    """

    def __init__(
        self, status: int, code: str, detail: str, field: str | None, needs_operator: bool = False
    ) -> None:
        super().__init__(status, code, detail, field)
        self.status = status
        self.code = code
        self.detail = detail
        self.field = field
        self.needs_operator = needs_operator

    def __str__(self) -> str:
        return f"{self.code} (HTTP {self.status}): {self.detail}"


class UnexpectedResponseError(NilhavenError):
    """Every URL gave a response that is not part of the API, as another service or a proxy does."""


class UnavailableError(NilhavenError):
    """No attempt succeeded within the timeout. `__cause__` is the error of the last attempt.

    The request may have taken effect. Repeating it with the same ID is safe.
    """
