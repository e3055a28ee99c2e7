package nilhaven.client;

import java.util.Map;

/** The number of outcomes of one kind, and the sum of their amounts in each currency. */
public record OutcomeTotal(long count, Map<String, Long> amountsMinor) {
    public OutcomeTotal {
        amountsMinor = Map.copyOf(amountsMinor);
    }
}
