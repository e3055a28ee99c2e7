package nilhaven.client;

import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.Certificate;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.regex.Pattern;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;

/** The settings of a {@link NilhavenClient}. An invalid one throws {@link IllegalArgumentException}. */
public final class ClientBuilder {
    /** A paused node is detected after twice this, which leaves 160 ms for the attempt at another node. */
    static final Duration DEFAULT_PROBE_DELAY = Duration.ofMillis(20);
    private static final Pattern LOOPBACK_HOST =
            Pattern.compile("(?i)localhost|127(\\.[0-9]{1,3}){3}|\\[[0:]+:0*1\\]");
    private static final int MAX_PORT = 65_535;

    final List<String> urls;
    final String token;
    SSLContext sslContext;
    RetryPolicy queryPolicy = RetryPolicy.FOR_QUERIES;
    RetryPolicy reportPolicy = RetryPolicy.FOR_REPORTS;
    Duration probeDelay = DEFAULT_PROBE_DELAY;
    int provisionalRefusalRetries = 1;

    ClientBuilder(List<String> urls, String token) {
        this.urls = urls.stream().map(String::strip).map(ClientBuilder::checkUrl).distinct().toList();
        if (urls.isEmpty()) {
            throw new IllegalArgumentException("urls is empty");
        }
        this.token = checkToken(token);
    }

    /** Returns {@code token} without surrounding whitespace, if a header can hold it. */
    static String checkToken(String token) {
        String stripped = Objects.requireNonNull(token, "token").strip();
        if (!stripped.matches("[ -~]+")) {
            throw new IllegalArgumentException("token is empty or has a character that is not printable ASCII");
        }
        return stripped;
    }

    /** Trusts the PEM certificates in {@code caFile} instead of the JVM's. */
    public ClientBuilder caFile(Path caFile) throws IOException {
        try (InputStream input = Files.newInputStream(caFile)) {
            KeyStore roots = KeyStore.getInstance(KeyStore.getDefaultType());
            roots.load(null, null);
            for (Certificate certificate : CertificateFactory.getInstance("X.509").generateCertificates(input)) {
                roots.setCertificateEntry("ca-" + roots.size(), certificate);
            }
            if (roots.size() == 0) {
                throw new CertificateException("the file is empty");
            }
            TrustManagerFactory trust = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
            trust.init(roots);
            SSLContext context = SSLContext.getInstance("TLS");
            context.init(null, trust.getTrustManagers(), null);
            return sslContext(context);
        } catch (GeneralSecurityException error) {
            throw new IllegalArgumentException("caFile " + caFile + " is not a list of PEM certificates", error);
        }
    }

    /** Uses {@code context} for TLS, such as one from a trust store. Host names are still verified. */
    public ClientBuilder sslContext(SSLContext context) {
        sslContext = Objects.requireNonNull(context, "context");
        return this;
    }

    /** Replaces {@link RetryPolicy#FOR_QUERIES}. */
    public ClientBuilder queryPolicy(RetryPolicy policy) {
        queryPolicy = Objects.requireNonNull(policy, "policy");
        return this;
    }

    /** Replaces {@link RetryPolicy#FOR_REPORTS}, which applies to all calls but queries. */
    public ClientBuilder reportPolicy(RetryPolicy policy) {
        reportPolicy = Objects.requireNonNull(policy, "policy");
        return this;
    }

    /**
     * Sets the time without any response after which a node with a query in flight is probed. If it stays silent for
     * as long again, plus two round trips, its queries also go to another node.
     */
    public ClientBuilder probeDelay(Duration delay) {
        probeDelay = Durations.requirePositive(delay, "probeDelay");
        return this;
    }

    /** Sets the retries after a {@link Refusal} that is not final. Each may add 200 ms, and the default is 1. */
    public ClientBuilder provisionalRefusalRetries(int count) {
        if (count < 0) {
            throw new IllegalArgumentException("provisionalRefusalRetries must not be negative, but is " + count);
        }
        provisionalRefusalRetries = count;
        return this;
    }

    /** Creates the client. It opens connections on first use, or in {@link NilhavenClient#warmUp}. */
    public NilhavenClient build() {
        return new NilhavenClient(this);
    }

    /** Returns {@code url} without a trailing slash, if it keeps the token and the identifiers private. */
    private static String checkUrl(String url) {
        URI uri = URI.create(url);
        boolean isPlaintext = "http".equalsIgnoreCase(uri.getScheme());
        boolean isHttp = isPlaintext || "https".equalsIgnoreCase(uri.getScheme());
        if (!isHttp || uri.getHost() == null || uri.getPort() > MAX_PORT) {
            throw new IllegalArgumentException("\"" + url + "\" is not an http(s):// URL with a valid host and port");
        }
        if (uri.getRawUserInfo() != null || uri.getRawQuery() != null || uri.getRawFragment() != null) {
            throw new IllegalArgumentException("the URL of " + uri.getHost() + " has a user, a query or a fragment");
        }
        if (isPlaintext && !LOOPBACK_HOST.matcher(uri.getHost()).matches()) {
            throw new IllegalArgumentException(url + " is not encrypted; use https:// or a loopback address");
        }
        return url.replaceAll("/+$", "");
    }
}
