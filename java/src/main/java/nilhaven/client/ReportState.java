package nilhaven.client;

/** Whether a saved report counts. */
public enum ReportState {
    LIVE,
    EXPIRED,
    RETRACTED
}
