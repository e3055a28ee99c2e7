package nilhaven.client;

import java.time.Duration;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * A client that spreads requests over one member's nodes. It is thread-safe: share one in the whole application.
 *
 * <p>A request that fails or is slow is sent to another node with the same ID, so a query has one answer and a report
 * counts once. A call throws {@link ProblemException} if a node rejects the request, and {@link UnavailableException}
 * if no attempt succeeds in time.
 *
 * <p>An {@code Async} method does not block, and its future fails with the same exceptions. Cancelling that future
 * aborts the call. Callbacks run on the client's worker threads, and may block.
 */
public final class NilhavenClient implements AutoCloseable {
    private final List<HttpTransport> transports;
    private final NodePool pool;
    private final Executor workers;
    private final RetryPolicy queryPolicy;
    private final RetryPolicy reportPolicy;
    private final int provisionalRefusalRetries;
    /** The calls in progress. Its lock also guards {@code isClosed}. */
    private final Set<CompletableFuture<?>> calls;
    private final AtomicBoolean isClosed;
    /** Null if calls give no reason. */
    private final String reason;

    NilhavenClient(ClientBuilder settings) {
        workers = ThreadEventLoop.createWorkerPool();
        calls = new HashSet<>();
        isClosed = new AtomicBoolean();
        reason = null;
        transports = settings.urls.stream()
                .map(url -> new HttpTransport(url, settings.token, settings.sslContext, workers, System::nanoTime))
                .toList();
        // Short-lived processes would otherwise all use the first node.
        int firstIndex = ThreadLocalRandom.current().nextInt(transports.size());
        pool = new NodePool(transports, new ThreadEventLoop(), settings.probeDelay, firstIndex);
        queryPolicy = settings.queryPolicy;
        reportPolicy = settings.reportPolicy;
        provisionalRefusalRetries = settings.provisionalRefusalRetries;
    }

    private NilhavenClient(NilhavenClient source, String reason) {
        transports = source.transports;
        pool = source.pool;
        workers = source.workers;
        queryPolicy = source.queryPolicy;
        reportPolicy = source.reportPolicy;
        provisionalRefusalRetries = source.provisionalRefusalRetries;
        calls = source.calls;
        isClosed = source.isClosed;
        this.reason = reason;
    }

    /**
     * Returns a builder with the default settings.
     *
     * @param urls the base URLs of all of the member's nodes; {@code http} is accepted only for a loopback host
     * @param token an API token; surrounding whitespace, such as the last newline of a file, is ignored
     */
    public static ClientBuilder builder(List<String> urls, String token) {
        return new ClientBuilder(urls, token);
    }

    /** Replaces the token of later requests, such as an access token that is about to expire. */
    public void setToken(String token) {
        String checkedToken = ClientBuilder.checkToken(token);
        transports.forEach(transport -> transport.setToken(checkedToken));
    }

    /** Returns a view of this client whose calls give {@code reason} to the audit log. Closing either closes both. */
    public NilhavenClient withReason(String reason) {
        return new NilhavenClient(this, Objects.requireNonNull(reason, "reason"));
    }

    /**
     * Connects to every node, and returns how many answered that they are ready within {@code timeout}. Call it at
     * startup, because a JVM's first request loads classes for longer than a payment can wait.
     */
    public int warmUp(Duration timeout) {
        long deadline = pool.loop.getTime() + Durations.toBoundedNanos(Durations.requirePositive(timeout, "timeout"));
        List<CompletableFuture<Boolean>> results = new ArrayList<>();
        for (Transport transport : transports) {
            CompletableFuture<Response> probe = transport.sendRequest(Request.PROBE);
            Future<?> timer = pool.loop.scheduleAt(deadline, () -> probe.cancel(true));
            results.add(probe.handle((response, error) -> {
                timer.cancel(false);
                return error == null && response.status() == 200 && response.body().strip().equals("ready");
            }));
        }
        // Seeds the generator of query IDs, and loads the encoder.
        Requests.forQuery(Query.of(new Identifier(IdentifierType.DEVICE, "")));
        return (int) results.stream().filter(CompletableFuture::join).count();
    }

    /** Asks the consortium, and returns a verdict or a refusal. */
    public QueryResponse query(Query query) {
        return execute(Requests.forQuery(query));
    }

    /** See {@link #query}. */
    public CompletableFuture<QueryResponse> queryAsync(Query query) {
        return executeAsync(Requests.forQuery(query));
    }

    /**
     * Saves {@code report} durably. Other content under its ID is the problem {@code report_id_conflict}. Under a
     * retracted ID the outcome is {@link ReportOutcome#RETRACTED}, and nothing is saved.
     */
    public ReportOutcome saveReport(Report report) {
        return execute(Requests.forSave(report));
    }

    /** See {@link #saveReport}. */
    public CompletableFuture<ReportOutcome> saveReportAsync(Report report) {
        return executeAsync(Requests.forSave(report));
    }

    /** Saves up to 1,000 reports, or none if one is invalid. A conflict is the outcome of its report. */
    public List<ReportOutcome> saveReports(List<Report> reports) {
        return execute(Requests.forBatch(reports));
    }

    /** See {@link #saveReports}. */
    public CompletableFuture<List<ReportOutcome>> saveReportsAsync(List<Report> reports) {
        return executeAsync(Requests.forBatch(reports));
    }

    /**
     * Replaces a saved report. A {@code revision} that does not exceed the saved one, or a retracted ID, is the
     * problem {@code report_id_conflict}.
     */
    public ReportOutcome amendReport(Report report, long revision) {
        return execute(Requests.forAmendment(report, revision));
    }

    /** See {@link #amendReport}. */
    public CompletableFuture<ReportOutcome> amendReportAsync(Report report, long revision) {
        return executeAsync(Requests.forAmendment(report, revision));
    }

    /** Amends only a report's own level. */
    public ReportOutcome changeLevel(LevelChange change) {
        return execute(Requests.forLevelChange(change));
    }

    /** See {@link #changeLevel}. */
    public CompletableFuture<ReportOutcome> changeLevelAsync(LevelChange change) {
        return executeAsync(Requests.forLevelChange(change));
    }

    /** Changes up to 1,000 levels. A conflict or an unknown ID is the outcome of its change. */
    public List<ReportOutcome> changeLevels(List<LevelChange> changes) {
        return execute(Requests.forLevelChanges(changes));
    }

    /** See {@link #changeLevels}. */
    public CompletableFuture<List<ReportOutcome>> changeLevelsAsync(List<LevelChange> changes) {
        return executeAsync(Requests.forLevelChanges(changes));
    }

    /** Reads a report, or throws the problem {@code report_not_found} or {@code report_retracted}. */
    public SavedReport getReport(String reportId) {
        return execute(Requests.forRead(reportId));
    }

    /** See {@link #getReport}. */
    public CompletableFuture<SavedReport> getReportAsync(String reportId) {
        return executeAsync(Requests.forRead(reportId));
    }

    /** Retracts a report permanently. An unknown ID is the problem {@code report_not_found}, and is retracted too. */
    public ReportOutcome retractReport(String reportId) {
        return execute(Requests.forRetraction(reportId));
    }

    /** See {@link #retractReport(String)}. */
    public CompletableFuture<ReportOutcome> retractReportAsync(String reportId) {
        return executeAsync(Requests.forRetraction(reportId));
    }

    /** Retracts a report unless it has another {@code revision}, which is the problem {@code report_id_conflict}. */
    public ReportOutcome retractReport(String reportId, long revision) {
        return execute(Requests.forRetraction(reportId, revision));
    }

    /** See {@link #retractReport(String, long)}. */
    public CompletableFuture<ReportOutcome> retractReportAsync(String reportId, long revision) {
        return executeAsync(Requests.forRetraction(reportId, revision));
    }

    /** Returns the member's reports in the order of their IDs. The stream fetches one page at a time. */
    public Stream<SavedReport> listReports() {
        return streamReports(Requests::forExport);
    }

    /** Returns one page of {@link #listReports}. {@code after} is null, or a {@link ReportPage#nextAfter}. */
    public CompletableFuture<ReportPage> listReportsAsync(String after) {
        return executeAsync(Requests.forExport(after));
    }

    /** Returns the member's 10,000 latest saves, newest first. The stream fetches one page at a time. */
    public Stream<SavedReport> listRecentReports() {
        return streamReports(Requests::forRecent);
    }

    /** Returns one page of {@link #listRecentReports}. {@code after} is null, or a {@link ReportPage#nextAfter}. */
    public CompletableFuture<ReportPage> listRecentReportsAsync(String after) {
        return executeAsync(Requests.forRecent(after));
    }

    /** Like {@link #listReports}, but returns only the reports on {@code identifier}. */
    public Stream<SavedReport> searchReports(Identifier identifier) {
        return streamReports(after -> Requests.forSearch(identifier, after));
    }

    /** Returns one page of {@link #searchReports}. {@code after} is null, or a {@link ReportPage#nextAfter}. */
    public CompletableFuture<ReportPage> searchReportsAsync(Identifier identifier, String after) {
        return executeAsync(Requests.forSearch(identifier, after));
    }

    /** Counts the flaggers of {@code identifier} by category and recency. It needs every member. */
    public FlagDetails getFlagDetails(Identifier identifier) {
        return execute(DisputeRequests.forDetails(identifier));
    }

    /** See {@link #getFlagDetails}. */
    public CompletableFuture<FlagDetails> getFlagDetailsAsync(Identifier identifier) {
        return executeAsync(DisputeRequests.forDetails(identifier));
    }

    /**
     * Asks every member that flags {@code identifier} to review its reports. Other content under {@code disputeId} is
     * the problem {@code dispute_id_conflict}.
     *
     * @param reviewPeriod how long each flagger has, or null for 30 days
     */
    public Dispute openDispute(String disputeId, Identifier identifier, Duration reviewPeriod) {
        return execute(DisputeRequests.forOpening(disputeId, identifier, reviewPeriod));
    }

    /** See {@link #openDispute}. */
    public CompletableFuture<Dispute> openDisputeAsync(String disputeId, Identifier identifier, Duration reviewPeriod) {
        return executeAsync(DisputeRequests.forOpening(disputeId, identifier, reviewPeriod));
    }

    /** Reads one of the member's own disputes, or throws the problem {@code dispute_not_found}. */
    public Dispute getDispute(String disputeId) {
        return execute(DisputeRequests.forRead(disputeId));
    }

    /** See {@link #getDispute}. */
    public CompletableFuture<Dispute> getDisputeAsync(String disputeId) {
        return executeAsync(DisputeRequests.forRead(disputeId));
    }

    /** Returns the member's own disputes in the order of their IDs. The stream fetches one page at a time. */
    public Stream<Dispute> listDisputes() {
        return streamPages(DisputeRequests::forOwnPage, DisputePage::nextAfter, DisputePage::disputes);
    }

    /** Returns one page of {@link #listDisputes}. {@code after} is null, or a {@link DisputePage#nextAfter}. */
    public CompletableFuture<DisputePage<Dispute>> listDisputesAsync(String after) {
        return executeAsync(DisputeRequests.forOwnPage(after));
    }

    /** Returns the disputes about the member's reports; with {@code onlyPending}, not upheld or retracted ones. */
    public Stream<IncomingDispute> listIncomingDisputes(boolean onlyPending) {
        return streamPages(
                (String after) -> DisputeRequests.forIncomingPage(onlyPending, after),
                DisputePage::nextAfter,
                DisputePage::disputes);
    }

    /** Returns one page of {@link #listIncomingDisputes}. */
    public CompletableFuture<DisputePage<IncomingDispute>> listIncomingDisputesAsync(
            boolean onlyPending, String after) {
        return executeAsync(DisputeRequests.forIncomingPage(onlyPending, after));
    }

    /** Applies {@code decision} to an incoming dispute. A later saved one is the problem {@code decision_conflict}. */
    public IncomingDispute decideDispute(String id, Decision decision) {
        return execute(DisputeRequests.forDecision(id, decision));
    }

    /** See {@link #decideDispute}. */
    public CompletableFuture<IncomingDispute> decideDisputeAsync(String id, Decision decision) {
        return executeAsync(DisputeRequests.forDecision(id, decision));
    }

    /** Records what up to 1,000 queried payments have turned out to be, and returns the effect of each. */
    public List<ReportOutcome> recordOutcomes(List<OutcomeRecord> records) {
        return execute(StatisticsRequests.forOutcomes(records));
    }

    /** See {@link #recordOutcomes}. */
    public CompletableFuture<List<ReportOutcome>> recordOutcomesAsync(List<OutcomeRecord> records) {
        return executeAsync(StatisticsRequests.forOutcomes(records));
    }

    /** Returns the statistics of a range of UTC days. A null {@code to} is today; a null {@code from} gives 30 days. */
    public Statistics getStatistics(LocalDate from, LocalDate to) {
        return execute(StatisticsRequests.forStatistics(from, to));
    }

    /** See {@link #getStatistics}. */
    public CompletableFuture<Statistics> getStatisticsAsync(LocalDate from, LocalDate to) {
        return executeAsync(StatisticsRequests.forStatistics(from, to));
    }

    /**
     * Returns the audit log's entries whose sequence number exceeds {@code after}, oldest first. The stream fetches one
     * page at a time.
     *
     * @param caller only the entries of this token or user, or null for all
     * @param reportId only the entries that concern this report, or null for all
     */
    public Stream<AuditEntry> listAuditEntries(long after, String caller, String reportId) {
        return streamPages(
                (Long nextAfter) -> AuditRequests.forPage(nextAfter == null ? after : nextAfter, caller, reportId),
                AuditPage::nextAfter,
                AuditPage::entries);
    }

    /** Returns one page of {@link #listAuditEntries}. */
    public CompletableFuture<AuditPage> listAuditEntriesAsync(long after, String caller, String reportId) {
        return executeAsync(AuditRequests.forPage(after, caller, reportId));
    }

    /**
     * Waits for the calls in progress. A later call throws {@link IllegalStateException}. The idle connections close
     * with a later garbage collection, because JDK 17 cannot close an HTTP client.
     */
    @Override
    public void close() {
        CompletableFuture<Void> remaining;
        synchronized (calls) {
            isClosed.set(true);
            remaining = CompletableFuture.allOf(calls.toArray(new CompletableFuture<?>[0]));
        }
        remaining.exceptionally(error -> null).join();
        transports.forEach(HttpTransport::close);
    }

    private Stream<SavedReport> streamReports(Function<String, Request<ReportPage>> createRequest) {
        return streamPages(createRequest, ReportPage::nextAfter, ReportPage::reports);
    }

    private <C, P, T> Stream<T> streamPages(
            Function<C, Request<P>> createRequest,
            Function<P, C> getNextAfter,
            Function<P, List<T>> getItems) {
        Function<C, P> fetchPage = createRequest.andThen(this::execute);
        return Stream.iterate(
                        fetchPage.apply(null),
                        Objects::nonNull,
                        page -> getNextAfter.apply(page) == null ? null : fetchPage.apply(getNextAfter.apply(page)))
                .flatMap(page -> getItems.apply(page).stream());
    }

    private <T> T execute(Request<T> request) {
        CompletableFuture<T> call = startCall(request);
        try {
            return call.get();
        } catch (InterruptedException error) {
            call.cancel(true);
            Thread.currentThread().interrupt();
            throw new UnavailableException("the thread was interrupted", error, request.queryId());
        } catch (ExecutionException wrapper) {
            if (wrapper.getCause() instanceof RuntimeException error) {
                // The stack of the client's own thread would not show the caller.
                if (error instanceof NilhavenException) {
                    error.fillInStackTrace();
                }
                throw error;
            }
            throw new CompletionException(wrapper.getCause());
        }
    }

    /** Keeps the application's callbacks off the event loop, where they would delay every call. */
    private <T> CompletableFuture<T> executeAsync(Request<T> request) {
        CompletableFuture<T> call = startCall(request);
        CompletableFuture<T> result = new CompletableFuture<>();
        call.handleAsync((value, error) ->
                error == null ? result.complete(value) : result.completeExceptionally(error), workers);
        result.whenComplete((value, error) -> call.cancel(true));
        return result;
    }

    private <T> CompletableFuture<T> startCall(Request<T> request) {
        RetryPolicy policy = switch (request.path()) {
            case Request.QUERY_PATH -> queryPolicy;
            case Request.DETAILS_PATH -> reportPolicy.adaptToInquiry();
            default -> reportPolicy;
        };
        CompletableFuture<T> call;
        synchronized (calls) {
            if (isClosed.get()) {
                throw new IllegalStateException("the client is closed");
            }
            call = new Call<>(pool, request.withReason(reason), policy, provisionalRefusalRetries).start();
            calls.add(call);
        }
        call.whenComplete((value, error) -> {
            synchronized (calls) {
                calls.remove(call);
            }
        });
        return call;
    }
}
