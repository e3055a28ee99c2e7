"""Client for the HTTP API of Nilhaven member nodes, with query IDs, safe retries and failover."""

from ._async_client import AsyncClient
from ._audit import AuditEntry, AuditPage, audit_reason
from ._client import Client
from ._disputes import Decision, Dispute, DisputeCount, DisputeState, FlagDetails, IncomingDispute
from ._errors import NilhavenError, ProblemError, UnavailableError, UnexpectedResponseError
from ._failover import RetryPolicy
from ._models import (
    Category,
    Identifier,
    IdentifierResult,
    IdentifierType,
    LevelChange,
    Refusal,
    RefusalCause,
    Report,
    ReportOutcome,
    ReportState,
    Role,
    SavedReport,
    Scope,
    SkippedIdentifier,
    TokenInfo,
    Verdict,
    VerdictResponse,
)
from ._query_id import create_query_id
from ._statistics import OutcomeRecord, OutcomeTotal, PaymentOutcome, Statistics

__all__ = [
    "AsyncClient",
    "AuditEntry",
    "AuditPage",
    "Category",
    "Client",
    "Decision",
    "Dispute",
    "DisputeCount",
    "DisputeState",
    "FlagDetails",
    "Identifier",
    "IdentifierResult",
    "IdentifierType",
    "IncomingDispute",
    "LevelChange",
    "NilhavenError",
    "OutcomeRecord",
    "OutcomeTotal",
    "PaymentOutcome",
    "ProblemError",
    "Refusal",
    "RefusalCause",
    "Report",
    "ReportOutcome",
    "ReportState",
    "RetryPolicy",
    "Role",
    "SavedReport",
    "Scope",
    "SkippedIdentifier",
    "Statistics",
    "TokenInfo",
    "UnavailableError",
    "UnexpectedResponseError",
    "Verdict",
    "VerdictResponse",
    "audit_reason",
    "create_query_id",
]
