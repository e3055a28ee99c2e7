package nilhaven.client;

import java.util.List;

/**
 * One page of own or incoming disputes.
 *
 * @param nextAfter the {@code after} of the next page, or null on the last one
 */
public record DisputePage<T>(List<T> disputes, String nextAfter) {
    public DisputePage {
        disputes = List.copyOf(disputes);
    }
}
