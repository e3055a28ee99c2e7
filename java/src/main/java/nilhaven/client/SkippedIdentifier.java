package nilhaven.client;

/** An invalid identifier of a query {@linkplain Query#withSkipInvalid that skips them}. No member was asked. */
public record SkippedIdentifier(String code, String field, String detail) implements IdentifierEntry {
}
