package nilhaven.client;

/** The manifest policy's classification of the sums, from best to worst. */
public enum Verdict {
    CLEAR,
    SUSPICIOUS,
    KNOWN_FRAUD
}
