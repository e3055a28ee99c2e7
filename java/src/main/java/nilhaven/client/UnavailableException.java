package nilhaven.client;

import java.util.Optional;
import java.util.UUID;

/**
 * No attempt succeeded in time, or the calling thread was interrupted. The cause is an attempt's error, if any ended.
 *
 * <p>The request may have taken effect. Repeating it with the same ID is safe.
 */
public final class UnavailableException extends NilhavenException {
    private static final long serialVersionUID = 1;

    private final UUID queryId;

    UnavailableException(String message, Throwable cause, UUID queryId) {
        super(message, cause);
        this.queryId = queryId;
    }

    /** Returns the ID that a query was sent with, unless it has a payment ID. */
    public Optional<UUID> getQueryId() {
        return Optional.ofNullable(queryId);
    }
}
