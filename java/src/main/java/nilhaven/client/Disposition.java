package nilhaven.client;

/** What the result of an attempt means for its call. */
enum Disposition {
    /** A success or a permanent error, which ends the call. */
    FINAL(3, Health.HEALTHY),
    /** A provisional refusal with that cause. Avoiding an overloaded node would overload the others. */
    OVERLOADED(2, Health.HEALTHY),
    /** Any other provisional refusal. */
    PROVISIONAL(2, Health.FAILING),
    /** A node's problem document that may not recur. */
    TRANSIENT(1, Health.FAILING),
    /** The node was not reached. */
    NO_RESPONSE(0, Health.SILENT),
    /** Something other than a node answered, with a status that is not transient. */
    MISROUTED(0, Health.SILENT);

    /** A call without a final result returns the one with the highest rank, which explains the most. */
    final int rank;
    final Health health;

    Disposition(int rank, Health health) {
        this.rank = rank;
        this.health = health;
    }

    boolean isRefusal() {
        return this == OVERLOADED || this == PROVISIONAL;
    }
}
