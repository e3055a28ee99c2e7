package nilhaven.client;

import java.util.UUID;

/** The answer to a query. */
public sealed interface QueryResponse permits VerdictResponse, Refusal {
    /** Returns the ID under which the query ran. */
    UUID queryId();
}
