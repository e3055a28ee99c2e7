package nilhaven.client;

/**
 * The sums of one identifier. {@link #toString} omits them.
 *
 * @param scoreSum the sum of the counted members' levels
 * @param flaggedBy how many of them have a level above 0
 * @param isTampered whether a member has falsified the sums; they are then 0, and the verdict is suspicious
 */
public record IdentifierResult(Verdict verdict, int scoreSum, int flaggedBy, boolean isTampered)
        implements IdentifierEntry {
    @Override
    public String toString() {
        return "IdentifierResult[" + verdict + "]";
    }
}
