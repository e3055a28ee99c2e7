package nilhaven.client;

import java.time.Instant;

/**
 * One of the member's own disputes.
 *
 * @param count null unless {@code state} is {@link DisputeState#CLOSED}
 */
public record Dispute(
        String disputeId, DisputeState state, Instant openedAt, Instant reviewEndsAt, DisputeCount count) {
}
