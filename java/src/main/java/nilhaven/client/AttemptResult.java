package nilhaven.client;

import java.time.DateTimeException;
import java.util.function.Function;

/** The end of one attempt. Either {@code value} or {@code error} is null. */
record AttemptResult<T>(Disposition disposition, T value, Throwable error, long retryAfterNanos) {
    static <T> AttemptResult<T> fromError(Throwable error) {
        return new AttemptResult<>(Disposition.NO_RESPONSE, null, error, 0);
    }

    static <T> AttemptResult<T> fromResponse(Response response, Function<JsonObject, T> decoder) {
        try {
            JsonObject body = JsonParser.parseDocument(response.body());
            if (response.status() / 100 == 2) {
                T value = decoder.apply(body);
                return new AttemptResult<>(classifyValue(value), value, null, 0);
            }
            ProblemException problem = Responses.decodeProblem(response.status(), body);
            boolean isTransient = response.hasTransientStatus() && !problem.needsOperator();
            Disposition disposition = isTransient ? Disposition.TRANSIENT : Disposition.FINAL;
            return new AttemptResult<>(disposition, null, problem, response.retryAfterNanos());
        } catch (IllegalArgumentException | DateTimeException decodingError) {
            // decodingError is dropped, because its message can quote the body.
            Throwable error = new UnexpectedResponseException(response.url(), response.status());
            Disposition disposition = response.hasTransientStatus() ? Disposition.NO_RESPONSE : Disposition.MISROUTED;
            return new AttemptResult<>(disposition, null, error, 0);
        }
    }

    private static Disposition classifyValue(Object value) {
        if (value instanceof Refusal refusal && !refusal.isFinal()) {
            return refusal.cause() == RefusalCause.OVERLOADED ? Disposition.OVERLOADED : Disposition.PROVISIONAL;
        }
        return Disposition.FINAL;
    }
}
