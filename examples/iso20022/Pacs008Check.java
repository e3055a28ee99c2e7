import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.DateTimeException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import javax.xml.parsers.DocumentBuilderFactory;
import javax.xml.parsers.ParserConfigurationException;
import nilhaven.client.Identifier;
import nilhaven.client.IdentifierType;
import nilhaven.client.NilhavenClient;
import nilhaven.client.Query;
import nilhaven.client.QueryResponse;
import nilhaven.client.Refusal;
import nilhaven.client.SkippedIdentifier;
import nilhaven.client.Verdict;
import nilhaven.client.VerdictResponse;
import org.w3c.dom.Element;
import org.w3c.dom.Node;
import org.xml.sax.SAXException;

/**
 * Prints a verdict on the creditor of each transaction in an ISO 20022 pacs.008 message.
 *
 * <p>Arguments: FILE [RECEIVED_AT]. It reads NILHAVEN_URL, NILHAVEN_TOKEN_FILE and, if set, NILHAVEN_CA_FILE.
 */
public final class Pacs008Check {
    private static final String NAMESPACE_PREFIX = "urn:iso:std:iso:20022:tech:xsd:pacs.008.";
    /** Keeps a bulk message from exceeding the burst of the member's quota. */
    private static final int MAX_CONCURRENT_QUERIES = 16;

    private Pacs008Check() {
    }

    public static void main(String[] arguments) throws ParserConfigurationException {
        try {
            checkMessage(arguments);
        } catch (IOException | SAXException | DateTimeException | IllegalArgumentException error) {
            System.err.println("error: " + error);
            System.exit(1);
        }
    }

    private static void checkMessage(String[] arguments)
            throws IOException, SAXException, ParserConfigurationException {
        if (arguments.length < 1 || arguments.length > 2) {
            throw new IllegalArgumentException("expected the arguments FILE [RECEIVED_AT]");
        }
        // CreDtTm is unusable: it may lack an offset, and be hours old. Store this time with the payment instead.
        Instant receivedAt = arguments.length == 2 ? Instant.parse(arguments[1]) : Instant.now();
        Element message = readMessage(Path.of(arguments[0]));
        List<Element> transactions = findChildren(message, "CdtTrfTxInf");
        if (transactions.isEmpty()) {
            throw new IllegalArgumentException("the message has no CdtTrfTxInf");
        }
        try (NilhavenClient client = createClient()) {
            client.warmUp(Duration.ofSeconds(5));
            List<CompletableFuture<String>> lines = new ArrayList<>();
            for (int index = 0; index < transactions.size(); index++) {
                if (lines.size() == MAX_CONCURRENT_QUERIES) {
                    System.out.println(lines.remove(0).join());
                }
                String paymentId = createPaymentId(message, transactions.get(index), index);
                lines.add(checkCreditor(client, transactions.get(index), paymentId, receivedAt)
                        .thenApply(result -> paymentId + ": " + result));
            }
            lines.forEach(line -> System.out.println(line.join()));
        }
    }

    /** EndToEndId is unusable: the debtor chooses it, and it is often NOTPROVIDED. MsgId is unique for its sender. */
    private static String createPaymentId(Element message, Element transaction, int index) {
        return findText(transaction, "PmtId/UETR").orElseGet(() -> {
            String messageId = findText(message, "GrpHdr/MsgId")
                    .orElseThrow(() -> new IllegalArgumentException("the message has no GrpHdr/MsgId"));
            String sender = Stream.of("BICFI", "BIC", "ClrSysMmbId/MmbId")
                    .flatMap(name -> findText(transaction, "DbtrAgt/FinInstnId/" + name).stream())
                    .findFirst()
                    .orElse("");
            return sender + "/" + messageId + "/" + (index + 1);
        });
    }

    private static CompletableFuture<String> checkCreditor(
            NilhavenClient client, Element transaction, String paymentId, Instant receivedAt) {
        Optional<Identifier> account =
                findText(transaction, "CdtrAcct/Id").isPresent() ? findAccount(transaction) : findProxy(transaction);
        List<Identifier> identifiers = Stream.of(
                        account,
                        findProxy(transaction),
                        findIdentifier(transaction, "Cdtr/CtctDtls/EmailAdr", IdentifierType.EMAIL),
                        findIdentifier(transaction, "Cdtr/CtctDtls/MobNb", IdentifierType.PHONE),
                        findIdentifier(transaction, "Cdtr/CtctDtls/PhneNb", IdentifierType.PHONE))
                .flatMap(Optional::stream)
                .distinct()
                .toList();
        if (identifiers.isEmpty()) {
            return CompletableFuture.completedFuture("no verdict: the creditor has no supported identifier");
        }
        Query query = Query.of(identifiers).withPaymentId(paymentId, receivedAt).withSkipInvalid(true);
        return client.queryAsync(query).handle((response, error) ->
                error == null ? describeResponse(response, account.isPresent()) : "no verdict: " + error.getMessage());
    }

    private static String describeResponse(QueryResponse response, boolean hasAccount) {
        if (!(response instanceof VerdictResponse verdict)) {
            return "no verdict: " + ((Refusal) response).cause();
        }
        // A clear email address says nothing about an account that was not queried.
        boolean isAccountQueried = hasAccount && !(verdict.identifiers().get(0) instanceof SkippedIdentifier);
        if (verdict.verdict() == Verdict.CLEAR && !isAccountQueried) {
            return "no verdict: the creditor's account is invalid or not supported";
        }
        return verdict.verdict() + (verdict.isComplete() ? "" : " (incomplete)");
    }

    /** A domestic account number is unique only together with its bank's clearing code. */
    private static Optional<Identifier> findAccount(Element transaction) {
        Optional<String> number = findText(transaction, "CdtrAcct/Id/Othr/Id");
        Optional<String> bankCode = findText(transaction, "CdtrAgt/FinInstnId/ClrSysMmbId/MmbId");
        if (number.isEmpty() || bankCode.isEmpty()) {
            return findIdentifier(transaction, "CdtrAcct/Id/IBAN", IdentifierType.IBAN);
        }
        return findText(transaction, "CdtrAgt/FinInstnId/ClrSysMmbId/ClrSysId/Cd")
                .map(Map.of("GBDSC", IdentifierType.UK_ACCOUNT, "USABA", IdentifierType.US_ACCOUNT)::get)
                .map(type -> new Identifier(type, bankCode.get() + " " + number.get()));
    }

    private static Optional<Identifier> findProxy(Element transaction) {
        return findText(transaction, "CdtrAcct/Prxy/Tp/Cd")
                .map(Map.of("TELE", IdentifierType.PHONE, "EMAL", IdentifierType.EMAIL)::get)
                .flatMap(type -> findIdentifier(transaction, "CdtrAcct/Prxy/Id", type));
    }

    private static Optional<Identifier> findIdentifier(Element parent, String path, IdentifierType type) {
        return findText(parent, path).map(value -> new Identifier(type, value));
    }

    private static Optional<String> findText(Element parent, String path) {
        Optional<Element> element = Optional.of(parent);
        for (String name : path.split("/")) {
            element = element.flatMap(current -> findChildren(current, name).stream().findFirst());
        }
        return element.map(leaf -> leaf.getTextContent().strip()).filter(text -> !text.isEmpty());
    }

    private static List<Element> findChildren(Element parent, String name) {
        List<Element> children = new ArrayList<>();
        for (Node node = parent.getFirstChild(); node != null; node = node.getNextSibling()) {
            if (node instanceof Element child && name.equals(child.getLocalName())) {
                children.add(child);
            }
        }
        return children;
    }

    /** Accepts any version of pacs.008, with any namespace prefix, and inside any envelope. */
    private static Element readMessage(Path file) throws IOException, SAXException, ParserConfigurationException {
        DocumentBuilderFactory factory = DocumentBuilderFactory.newDefaultNSInstance();
        // The message comes from another bank, and a DOCTYPE could make the parser read local files.
        factory.setFeature("http://apache.org/xml/features/disallow-doctype-decl", true);
        var messages = factory.newDocumentBuilder()
                .parse(file.toFile())
                .getElementsByTagNameNS("*", "FIToFICstmrCdtTrf");
        if (messages.getLength() != 1
                || !String.valueOf(messages.item(0).getNamespaceURI()).startsWith(NAMESPACE_PREFIX)) {
            throw new IllegalArgumentException(file + " does not contain exactly one pacs.008 message");
        }
        return (Element) messages.item(0);
    }

    private static NilhavenClient createClient() throws IOException {
        List<String> urls = List.of(getVariable("NILHAVEN_URL").split(","));
        var builder = NilhavenClient.builder(urls, Files.readString(Path.of(getVariable("NILHAVEN_TOKEN_FILE"))));
        String caFile = System.getenv("NILHAVEN_CA_FILE");
        return (caFile == null ? builder : builder.caFile(Path.of(caFile))).build();
    }

    private static String getVariable(String name) {
        return Optional.ofNullable(System.getenv(name))
                .orElseThrow(() -> new IllegalArgumentException("the variable " + name + " is not set"));
    }
}
