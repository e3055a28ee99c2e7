package nilhaven.client;

/** The effect of a write. {@code DUPLICATE} also means that an earlier attempt of the same call succeeded. */
public enum ReportOutcome {
    CREATED,
    DUPLICATE,
    AMENDED,
    /** The ID is retracted, so nothing was saved. */
    RETRACTED,
    /** Only in a batch; a single write throws {@link ProblemException}. */
    CONFLICT,
    /** Only in a batch of level changes. */
    NOT_FOUND
}
