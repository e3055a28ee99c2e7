package nilhaven.client;

import java.time.Instant;

/**
 * One request in the member's audit log. The components are the fields of {@code GET /v1/audit}.
 *
 * @param time null if the member's time was unknown
 * @param detail null if the action has none
 * @param reason null if the caller gave none
 * @param restoredFrom for an entry from a backup, its sequence in the log that first recorded it; else null
 */
public record AuditEntry(
        long sequence,
        Instant time,
        int node,
        String caller,
        String action,
        String detail,
        String reason,
        int reportCount,
        String reportTags,
        String previousHash,
        String hash,
        Long restoredFrom) {
}
