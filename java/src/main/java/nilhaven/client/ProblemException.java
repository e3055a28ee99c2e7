package nilhaven.client;

import java.util.Optional;

/** A node rejected the request with an RFC 9457 problem document. */
public final class ProblemException extends NilhavenException {
    private static final long serialVersionUID = 1;

    private final int status;
    private final String code;
    private final String field;
    private final boolean needsOperator;

    ProblemException(int status, String code, String detail, String field, boolean needsOperator) {
        super(code + " (HTTP " + status + "): " + detail, null);
        this.status = status;
        this.code = code;
        this.field = field;
        this.needsOperator = needsOperator;
    }

    /** Returns the HTTP status. */
    public int getStatus() {
        return status;
    }

    /** Returns the stable code to match on, such as {@code invalid_identifier}. */
    public String getCode() {
        return code;
    }

    /** Returns the path of the offending field, such as {@code identifiers[1].value}. */
    public Optional<String> getField() {
        return Optional.ofNullable(field);
    }

    /** Returns whether a retry fails until an operator acts, although the status is 429 or 503. */
    public boolean needsOperator() {
        return needsOperator;
    }
}
