package nilhaven.client;

import java.time.Instant;

/** The route of the audit log, and the decoding of its body. */
final class AuditRequests {
    private AuditRequests() {
    }

    static Request<AuditPage> forPage(long after, String caller, String reportId) {
        String path = "/v1/audit?after=" + after + formatFilter("caller", caller) + formatFilter("report_id", reportId);
        return Request.of("GET", path, null, body -> new AuditPage(
                body.getList("entries", AuditRequests::decodeEntry),
                body.has("next_after") ? body.get("next_after", Long.class) : null));
    }

    private static String formatFilter(String name, String value) {
        return value == null ? "" : "&" + name + "=" + Requests.percentEncode(name, value);
    }

    private static AuditEntry decodeEntry(JsonObject body) {
        return new AuditEntry(
                body.get("sequence", Long.class),
                body.has("time") ? Instant.parse(body.getString("time")) : null,
                body.getInt("node"),
                body.getString("caller"),
                body.getString("action"),
                body.getStringOrNull("detail"),
                body.getStringOrNull("reason"),
                body.getInt("report_count"),
                body.getString("report_tags"),
                body.getString("previous_hash"),
                body.getString("hash"),
                body.has("restored_from")
                        ? body.get("restored_from", JsonObject.class).get("sequence", Long.class)
                        : null);
    }
}
