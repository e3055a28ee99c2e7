package nilhaven.client;

import java.util.List;

/**
 * One page of the audit log. With a filter, a page that is not the last can be empty.
 *
 * @param nextAfter the {@code after} of the next page, or null on the last one
 */
public record AuditPage(List<AuditEntry> entries, Long nextAfter) {
    public AuditPage {
        entries = List.copyOf(entries);
    }
}
