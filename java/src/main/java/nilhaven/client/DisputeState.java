package nilhaven.client;

/** The progress of one of the member's own disputes. A cancelled or expired one gets no count. */
public enum DisputeState {
    OPEN,
    CLOSED,
    CANCELLED,
    EXPIRED
}
