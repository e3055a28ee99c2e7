package nilhaven.client;

/** Why a query has no verdict. */
public enum RefusalCause {
    TOO_FEW_RESPONDERS,
    QUORUM_UNREACHABLE,
    OVERLOADED
}
