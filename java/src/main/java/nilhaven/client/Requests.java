package nilhaven.client;

import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Objects;
import java.util.UUID;

/** The routes of the API, and the encoding of their bodies. */
final class Requests {
    private Requests() {
    }

    static Request<QueryResponse> forQuery(Query query) {
        JsonObject body = query.assignId().getBody();
        UUID queryId = body.has("query_id") ? UUID.fromString(body.getString("query_id")) : null;
        String json = JsonWriter.formatValue(body);
        return new Request<>(
                "POST", Request.QUERY_PATH, query.getHeaders(), json, Responses::decodeQueryResponse, queryId);
    }

    static Request<ReportOutcome> forSave(Report report) {
        return Request.of("POST", "/v1/reports", encodeReport(report), Responses::decodeOutcome);
    }

    static Request<List<ReportOutcome>> forBatch(List<Report> reports) {
        return forList("/v1/reports/batch", "reports", reports.stream().map(Requests::encodeReport).toList());
    }

    static Request<ReportOutcome> forAmendment(Report report, long revision) {
        String path = "/v1/reports/" + encodeReportId(report.reportId());
        return Request.of("PUT", path, encodeReport(report).with("revision", revision), Responses::decodeOutcome);
    }

    static Request<ReportOutcome> forLevelChange(LevelChange change) {
        String path = "/v1/report-levels/" + encodeReportId(change.reportId());
        return Request.of("PUT", path, encodeLevel(change), Responses::decodeOutcome);
    }

    static Request<List<ReportOutcome>> forLevelChanges(List<LevelChange> changes) {
        List<JsonObject> levels =
                changes.stream().map(change -> encodeLevel(change).with("report_id", change.reportId())).toList();
        return forList("/v1/report-levels", "levels", levels);
    }

    static Request<SavedReport> forRead(String reportId) {
        return Request.of("GET", "/v1/reports/" + encodeReportId(reportId), null, Responses::decodeSavedReport);
    }

    static Request<ReportOutcome> forRetraction(String reportId) {
        return Request.of("DELETE", "/v1/reports/" + encodeReportId(reportId), null, Responses::decodeOutcome);
    }

    static Request<ReportOutcome> forRetraction(String reportId, long revision) {
        String path = "/v1/reports/" + encodeReportId(reportId) + "?revision=" + revision;
        return Request.of("DELETE", path, null, Responses::decodeOutcome);
    }

    static Request<ReportPage> forExport(String after) {
        String parameters = after == null ? "" : "?after=" + percentEncode("after", after);
        return Request.of("GET", "/v1/reports" + parameters, null, Responses::decodePage);
    }

    static Request<ReportPage> forRecent(String after) {
        String parameters = after == null ? "" : "&after=" + percentEncode("after", after);
        return Request.of("GET", "/v1/reports?order=newest" + parameters, null, Responses::decodePage);
    }

    static Request<ReportPage> forSearch(Identifier identifier, String after) {
        JsonObject body = JsonObject.EMPTY.with("identifier", encodeIdentifier(identifier));
        return Request.of("POST", "/v1/report-searches", body.withOptional("after", after), Responses::decodePage);
    }

    static JsonObject encodeIdentifier(Identifier identifier) {
        return JsonObject.EMPTY
                .with("type", identifier.type().name())
                .with("value", identifier.value())
                .withOptional("country", identifier.country());
    }

    static JsonObject encodeReport(Report report) {
        return JsonObject.EMPTY
                .with("report_id", report.reportId())
                .with("identifiers", report.identifiers().stream().map(Requests::encodeReportedIdentifier).toList())
                .with("category", report.category())
                .with("confirmed_at", report.confirmedAt())
                .withOptional("amount_minor", report.amountMinor())
                .withOptional("currency", report.currency())
                .withOptional("expires_at", report.expiresAt())
                .withOptional("level", report.level());
    }

    private static Request<List<ReportOutcome>> forList(String path, String name, List<JsonObject> items) {
        int count = items.size();
        JsonObject body = JsonObject.EMPTY.with(name, items);
        return Request.of("POST", path, body, response -> Responses.decodeOutcomes(response, count));
    }

    private static JsonObject encodeReportedIdentifier(Identifier identifier) {
        JsonObject fields = encodeIdentifier(identifier);
        return identifier.role() == Role.SUSPECT ? fields : fields.with("role", identifier.role());
    }

    private static JsonObject encodeLevel(LevelChange change) {
        return JsonObject.EMPTY.with("revision", change.revision()).with("level", change.level());
    }

    private static String encodeReportId(String reportId) {
        return encodePathSegment("reportId", reportId);
    }

    static String encodePathSegment(String name, String value) {
        if (List.of("", ".", "..").contains(Objects.requireNonNull(value, name))) {
            throw new IllegalArgumentException(name + " \"" + value + "\" cannot be a URL path segment");
        }
        return percentEncode(name, value);
    }

    static String percentEncode(String name, String value) {
        // URLEncoder would substitute a question mark, and so address another report.
        if (!StandardCharsets.UTF_8.newEncoder().canEncode(value)) {
            throw new IllegalArgumentException(name + " has an unpaired surrogate");
        }
        return URLEncoder.encode(value, StandardCharsets.UTF_8).replace("+", "%20");
    }
}
