package nilhaven.client;

import java.util.Map;

/**
 * How many of all members flag an identifier, and why. Each count is a number of members.
 *
 * @param recent those that confirmed a report in the last 30 days
 * @param unspecified those whose reports all have their own level, and so are in no other count
 */
public record FlagDetails(
        int memberCount, int flaggedBy, Map<Category, Integer> categories, int recent, int unspecified) {
}
