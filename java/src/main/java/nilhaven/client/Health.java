package nilhaven.client;

/** Calls try nodes in this order. */
enum Health {
    HEALTHY,
    /** It responds, but late or with transient errors. */
    FAILING,
    /** It refuses connections, or has not answered a probe. */
    SILENT
}
