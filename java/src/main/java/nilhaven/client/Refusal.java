package nilhaven.client;

import java.util.UUID;

/**
 * No verdict. It says nothing about the identifiers, so do not treat it as {@link Verdict#CLEAR}.
 *
 * @param isFinal if false, a retry with the same ID may still get a verdict
 */
public record Refusal(UUID queryId, boolean isFinal, RefusalCause cause, int minResponders) implements QueryResponse {
}
