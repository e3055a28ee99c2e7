package nilhaven.client;

/** Whether a saved report counts. */
public enum ReportState {
    LIVE,
    EXPIRED,
    RETRACTED,
    /** It would be live, but disputes suspend every identifier that it flags. */
    SUSPENDED
}
