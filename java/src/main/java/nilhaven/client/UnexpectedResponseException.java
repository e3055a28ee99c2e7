package nilhaven.client;

/** Every URL gave a response that is not part of the API, as another service or a proxy does. */
public final class UnexpectedResponseException extends NilhavenException {
    private static final long serialVersionUID = 1;

    UnexpectedResponseException(String url, int status) {
        super(url + " answered with HTTP " + status + " and a body that is not part of the Nilhaven API", null);
    }
}
