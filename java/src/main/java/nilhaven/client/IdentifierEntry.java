package nilhaven.client;

/** What a verdict says about one identifier. */
public sealed interface IdentifierEntry permits IdentifierResult, SkippedIdentifier {
}
