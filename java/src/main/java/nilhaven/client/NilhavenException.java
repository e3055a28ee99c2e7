package nilhaven.client;

/** A failed call. Its message never contains an identifier or the token. */
public abstract class NilhavenException extends RuntimeException {
    private static final long serialVersionUID = 1;

    NilhavenException(String message, Throwable cause) {
        super(message, cause);
    }
}
