package nilhaven.client;

/** How many members flagged a disputed identifier, and how many of those reviewed it in time. */
public record DisputeCount(int flaggedBy, int reviewedBy) {
}
