package nilhaven.client;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.util.List;
import java.util.Locale;
import java.util.UUID;
import java.util.stream.Stream;

/** Runs the commands of the conformance suite. tests/clients/drivers.py describes them. */
public final class ConformanceDriver {
    private NilhavenClient client;

    private ConformanceDriver() {
    }

    public static void main(String[] arguments) throws IOException {
        ConformanceDriver driver = new ConformanceDriver();
        BufferedReader input = new BufferedReader(new InputStreamReader(System.in, StandardCharsets.UTF_8));
        for (String line = input.readLine(); line != null; line = input.readLine()) {
            System.out.println(JsonWriter.formatValue(driver.answerCommand(JsonParser.parseDocument(line))));
        }
    }

    private JsonObject answerCommand(JsonObject command) throws IOException {
        try {
            JsonObject fields = command.get("arguments", JsonObject.class);
            return JsonObject.EMPTY.with("result", runOperation(command.getString("operation"), fields));
        } catch (ProblemException error) {
            return describeError(error.getCode(), error).with("field", error.getField().orElse(null));
        } catch (UnavailableException error) {
            return describeError("unavailable", error);
        } catch (UnexpectedResponseException error) {
            return describeError("unexpected_response", error);
        } catch (IllegalArgumentException error) {
            return describeError("invalid_argument", error);
        }
    }

    private Object runOperation(String operation, JsonObject fields) throws IOException {
        return switch (operation) {
            case "connect" -> replaceClient(fields);
            case "query" -> describeResponse(client.query(createQuery(fields)));
            case "save_report" -> client.saveReport(createReport(fields));
            case "save_reports" -> client.saveReports(fields.getList("reports", ConformanceDriver::createReport));
            case "amend_report" -> client.amendReport(createReport(fields), fields.get("revision", Long.class));
            case "change_level" -> client.changeLevel(createChange(fields));
            case "change_levels" -> client.changeLevels(fields.getList("levels", ConformanceDriver::createChange));
            case "get_report" -> describeReport(client.getReport(fields.getString("report_id")));
            case "retract_report" -> fields.has("revision")
                    ? client.retractReport(fields.getString("report_id"), fields.get("revision", Long.class))
                    : client.retractReport(fields.getString("report_id"));
            case "list_reports" -> listIds(client.listReports());
            case "list_recent_reports" -> listIds(client.listRecentReports());
            case "search_reports" -> listIds(client.searchReports(Responses.decodeIdentifier(fields)));
            case "get_flag_details" -> describeDetails(client.getFlagDetails(Responses.decodeIdentifier(fields)));
            case "open_dispute" -> describeDispute(client.openDispute(
                    fields.getString("dispute_id"),
                    Responses.decodeIdentifier(fields.get("identifier", JsonObject.class)),
                    fields.has("review_period_s") ? Duration.ofSeconds(fields.getInt("review_period_s")) : null));
            case "get_dispute" -> describeDispute(client.getDispute(fields.getString("dispute_id")));
            case "list_disputes" -> client.listDisputes().map(ConformanceDriver::describeDispute).toList();
            case "list_incoming_disputes" -> client.listIncomingDisputes(fields.getFlag("pending"))
                    .map(ConformanceDriver::describeIncomingDispute)
                    .toList();
            case "decide_dispute" -> describeIncomingDispute(
                    client.decideDispute(fields.getString("id"), fields.getEnum("decision", Decision.class)));
            case "record_outcomes" -> client.recordOutcomes(
                    fields.getList("outcomes", ConformanceDriver::parseOutcome));
            case "get_false_alarms" -> describeFalseAlarms(client.getStatistics(
                    LocalDate.parse(fields.getString("day")), LocalDate.parse(fields.getString("day"))));
            case "list_audit_actions" -> client
                    .listAuditEntries(0, fields.getString("caller"), fields.getString("report_id"))
                    .map(AuditEntry::action)
                    .toList();
            default -> throw new UnsupportedOperationException(operation);
        };
    }

    private Void replaceClient(JsonObject fields) throws IOException {
        List<?> urls = fields.get("urls", List.class);
        RetryPolicy policy = new RetryPolicy(getDuration(fields, "timeout_ms"), getDuration(fields, "hedge_delay_ms"));
        ClientBuilder builder = NilhavenClient
                .builder(urls.stream().map(String::valueOf).toList(), fields.getString("token"))
                .queryPolicy(policy)
                .reportPolicy(policy)
                .probeDelay(getDuration(fields, "probe_delay_ms"))
                .provisionalRefusalRetries(fields.getInt("provisional_refusal_retries"));
        if (fields.has("ca_file")) {
            builder.caFile(Path.of(fields.getString("ca_file")));
        }
        if (client != null) {
            client.close();
        }
        client = builder.build();
        return null;
    }

    private static Duration getDuration(JsonObject fields, String name) {
        return Duration.ofMillis(fields.getInt(name));
    }

    private static Query createQuery(JsonObject fields) {
        Query query = Query.of(fields.getList("identifiers", Responses::decodeIdentifier))
                .withTraceparent(fields.getStringOrNull("traceparent"));
        if (fields.has("query_id")) {
            query = query.withQueryId(UUID.fromString(fields.getString("query_id")));
        }
        if (fields.has("payment_id")) {
            query = query.withPaymentId(fields.getString("payment_id"), Instant.parse(fields.getString("created_at")));
        }
        if (fields.has("deadline_ms")) {
            query = query.withDeadline(getDuration(fields, "deadline_ms"));
        }
        if (fields.getFlag("skip_invalid")) {
            query = query.withSkipInvalid(true);
        }
        if (fields.has("priority")) {
            query = query.withBackgroundPriority(fields.getString("priority").equals("background"));
        }
        return fields.getFlag("require_complete") ? query.withRequireComplete(true) : query;
    }

    private static Report createReport(JsonObject fields) {
        Report report = new Report(
                fields.getString("report_id"),
                fields.getList("identifiers", Responses::decodeIdentifier),
                fields.getEnum("category", Category.class),
                Instant.parse(fields.getString("confirmed_at")));
        if (fields.has("amount_minor")) {
            report = report.withAmount(fields.get("amount_minor", Long.class), fields.getString("currency"));
        }
        if (fields.has("expires_at")) {
            report = report.withExpiresAt(Instant.parse(fields.getString("expires_at")));
        }
        return report.withLevel(getLevel(fields));
    }

    private static LevelChange createChange(JsonObject fields) {
        return new LevelChange(fields.getString("report_id"), fields.get("revision", Long.class), getLevel(fields));
    }

    private static Integer getLevel(JsonObject fields) {
        return fields.has("level") ? fields.getInt("level") : null;
    }

    private static JsonObject describeError(String kind, Exception error) {
        return JsonObject.EMPTY.with("error", kind).with("message", error.getMessage());
    }

    private static JsonObject describeResponse(QueryResponse response) {
        JsonObject fields = JsonObject.EMPTY.with("query_id", response.queryId());
        if (response instanceof Refusal refusal) {
            return fields.with("status", "not_enough_members")
                    .with("final", refusal.isFinal())
                    .with("cause", refusal.cause())
                    .with("min_responders", refusal.minResponders());
        }
        VerdictResponse verdict = (VerdictResponse) response;
        return fields.with("status", "verdict")
                .with("final", true)
                .with("verdict", verdict.verdict())
                .with("identifiers", verdict.identifiers().stream().map(ConformanceDriver::describeEntry).toList())
                .with("responders", verdict.responders())
                .with("min_responders", verdict.minResponders())
                .with("members_counted", verdict.membersCounted())
                .with("member_count", verdict.memberCount())
                .with("complete", verdict.isComplete())
                .withOptional("may_include_expired", verdict.mayIncludeExpired() ? true : null)
                .withOptional("may_use_former_report_age", verdict.mayUseFormerReportAge() ? true : null);
    }

    private static JsonObject describeEntry(IdentifierEntry entry) {
        if (entry instanceof SkippedIdentifier skipped) {
            JsonObject error = JsonObject.EMPTY.with("code", skipped.code()).with("field", skipped.field());
            return JsonObject.EMPTY.with("error", error.with("detail", skipped.detail()));
        }
        IdentifierResult result = (IdentifierResult) entry;
        return JsonObject.EMPTY
                .with("verdict", result.verdict())
                .with("score_sum", result.scoreSum())
                .with("flagged_by", result.flaggedBy())
                .withOptional("tampered", result.isTampered() ? true : null);
    }

    private static JsonObject describeReport(SavedReport saved) {
        List<JsonObject> suspended = saved.suspendedIdentifiers().stream().map(Requests::encodeIdentifier).toList();
        return Requests.encodeReport(saved.report())
                .with("state", saved.state())
                .with("revision", saved.revision())
                .withOptional("suspended_identifiers", suspended.isEmpty() ? null : suspended);
    }

    private static OutcomeRecord parseOutcome(JsonObject fields) {
        return new OutcomeRecord(
                        UUID.fromString(fields.getString("query_id")),
                        fields.getEnum("verdict", Verdict.class),
                        fields.getEnum("outcome", PaymentOutcome.class))
                .withAmount(fields.get("amount_minor", Long.class), fields.getString("currency"))
                .withRevision(fields.get("revision", Long.class));
    }

    private static List<Object> describeFalseAlarms(Statistics statistics) {
        OutcomeTotal total = statistics.falseAlarms();
        long percentage = Math.round(100 * statistics.falseAlarmRate());
        return List.of(total.count(), total.amountsMinor().get("EUR"), percentage);
    }

    private static JsonObject describeDetails(FlagDetails details) {
        JsonObject categories = JsonObject.EMPTY;
        for (Category category : Category.values()) {
            categories = categories.with(category.name().toLowerCase(Locale.ROOT), details.categories().get(category));
        }
        return JsonObject.EMPTY
                .with("member_count", details.memberCount())
                .with("flagged_by", details.flaggedBy())
                .with("categories", categories)
                .with("recent", details.recent())
                .with("unspecified", details.unspecified());
    }

    private static JsonObject describeDispute(Dispute dispute) {
        JsonObject fields = JsonObject.EMPTY.with("dispute_id", dispute.disputeId()).with("state", dispute.state());
        DisputeCount count = dispute.count();
        return fields.withOptional("count", count == null
                ? null
                : JsonObject.EMPTY.with("flagged_by", count.flaggedBy()).with("reviewed_by", count.reviewedBy()));
    }

    private static JsonObject describeIncomingDispute(IncomingDispute dispute) {
        Identifier identifier = dispute.identifier();
        return JsonObject.EMPTY
                .with("id", dispute.id())
                .with("report_ids", dispute.reportIds())
                .with("report_count", dispute.reportCount())
                .with("suspended_count", dispute.suspendedCount())
                .with("later_report_ids", dispute.laterReportIds())
                .with("identifier", identifier == null ? null : Requests.encodeIdentifier(identifier))
                .with("decision", dispute.decision());
    }

    private static List<String> listIds(Stream<SavedReport> reports) {
        return reports.map(saved -> saved.report().reportId()).toList();
    }
}
