import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.DateTimeException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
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
    private static final int MAX_QUERY_IDENTIFIERS = 8;
    /** Keeps a bulk message from exceeding the burst of the member's quota. */
    private static final int MAX_CONCURRENT_QUERIES = 16;

    private static final Map<String, IdentifierType> ACCOUNT_TYPES = Map.of(
            "GBDSC", IdentifierType.UK_ACCOUNT, "USABA", IdentifierType.US_ACCOUNT,
            "AUBSB", IdentifierType.AU_ACCOUNT, "INFSC", IdentifierType.IN_ACCOUNT);
    /** The type of a proxy, or of an account's or a party's {@code Othr/Id}, by its scheme. */
    private static final Map<String, IdentifierType> SCHEME_TYPES = Map.of(
            "TELE", IdentifierType.PHONE, "MBNO", IdentifierType.PHONE, "MSISDN", IdentifierType.PHONE,
            "EMAL", IdentifierType.EMAIL, "LEIC", IdentifierType.LEI, "LEI", IdentifierType.LEI,
            "PAN", IdentifierType.CARD,
            // This type takes both tax IDs.
            "CPF", IdentifierType.PIX, "CNPJ", IdentifierType.PIX);

    /** An element that identifies the creditor. It has no identifier if its kind is not supported. */
    private record Source(String name, Optional<Identifier> identifier) {
        Source(String name, IdentifierType type, String value) {
            this(name, Optional.of(new Identifier(type, value)));
        }
    }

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
                lines.add(checkCreditor(client, listSources(message, transactions.get(index)), paymentId, receivedAt)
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
            NilhavenClient client, List<Source> sources, String paymentId, Instant receivedAt) {
        List<Identifier> identifiers = sources.stream()
                .flatMap(source -> source.identifier().stream())
                .distinct()
                .limit(MAX_QUERY_IDENTIFIERS)
                .toList();
        if (identifiers.isEmpty()) {
            return CompletableFuture.completedFuture("no verdict: the creditor has no supported identifier");
        }
        Query query = Query.of(identifiers).withPaymentId(paymentId, receivedAt).withSkipInvalid(true);
        return client.queryAsync(query).handle((response, error) ->
                error == null ? describeResponse(response, sources, identifiers) : "no verdict: " + error.getMessage());
    }

    private static String describeResponse(QueryResponse response, List<Source> sources, List<Identifier> queried) {
        if (!(response instanceof VerdictResponse verdict)) {
            return "no verdict: " + ((Refusal) response).cause();
        }
        // The identifier that was not checked may be the flagged one.
        for (Source source : verdict.verdict() == Verdict.CLEAR ? sources : List.<Source>of()) {
            int index = source.identifier().map(queried::indexOf).orElse(-1);
            if (index < 0 && source.identifier().isPresent()) {
                return "no verdict: the creditor has more than " + MAX_QUERY_IDENTIFIERS + " identifiers";
            }
            if (index < 0 || verdict.identifiers().get(index) instanceof SkippedIdentifier) {
                return "no verdict: the creditor's " + source.name() + " is invalid or not supported";
            }
        }
        return verdict.verdict() + (verdict.isComplete() ? "" : " (incomplete)");
    }

    private static List<Source> listSources(Element message, Element transaction) {
        String currency = findChildren(transaction, "IntrBkSttlmAmt").stream()
                .map(amount -> amount.getAttribute("Ccy")).findFirst().orElse("");
        boolean isPix = currency.equals("BRL");
        // The RTP network and FedNow do not name the clearing system of a routing number.
        boolean isAmerican = currency.equals("USD") || findText(message, "GrpHdr/SttlmInf/ClrSys/Cd")
                .filter(Set.of("TCH", "FDN", "FDW")::contains).isPresent();
        List<Source> sources = new ArrayList<>();
        Optional<String> proxy = findText(transaction, "CdtrAcct/Prxy/Id");
        if (proxy.isEmpty() || findText(transaction, "CdtrAcct/Id").isPresent()) {
            sources.addAll(listAccounts(transaction, isPix, isAmerican));
        }
        proxy.ifPresent(value -> sources.add(new Source("proxy", findText(transaction, "CdtrAcct/Prxy/Tp/Cd")
                .map(SCHEME_TYPES::get)
                .or(() -> inferProxyType(value, isPix))
                .map(type -> new Identifier(type, value)))));
        for (String party : List.of("Cdtr", "UltmtCdtr")) {
            BiConsumer<String, IdentifierType> addSources = (path, type) -> listTexts(transaction, party + "/" + path)
                    .forEach(value -> sources.add(new Source(party + "/" + path, type, value)));
            addSources.accept("Id/OrgId/LEI", IdentifierType.LEI);
            addSources.accept("CtctDtls/EmailAdr", IdentifierType.EMAIL);
            addSources.accept("CtctDtls/MobNb", IdentifierType.PHONE);
            addSources.accept("CtctDtls/PhneNb", IdentifierType.PHONE);
            for (String path : List.of(party + "/Id/OrgId/Othr", party + "/Id/PrvtId/Othr")) {
                for (Element other : findElements(transaction, path)) {
                    inferPartyIdType(other, isPix).ifPresent(type -> findText(other, "Id")
                            .ifPresent(value -> sources.add(new Source(path + "/Id", type, value))));
                }
            }
        }
        return sources;
    }

    private static Optional<IdentifierType> inferPartyIdType(Element other, boolean isPix) {
        boolean isLei = findText(other, "SchmeNm").isEmpty()
                && findText(other, "Id").filter(id -> id.matches("(?=.*[A-Z])[A-Z0-9]{18}[0-9]{2}")).isPresent();
        // PAN is also the scheme of India's Permanent Account Number.
        boolean isTaxId = findText(other, "Id").filter(id -> id.matches("[A-Z]{5}[0-9]{4}[A-Z]")).isPresent();
        return findSchemeType(other, "SchmeNm")
                .filter(type -> !(isTaxId && type.equals(IdentifierType.CARD)))
                .or(() -> Optional.of(IdentifierType.LEI).filter(type -> isLei))
                .or(() -> Optional.of(IdentifierType.PIX).filter(type -> isPix));
    }

    private static Optional<IdentifierType> findSchemeType(Element parent, String path) {
        return findText(parent, path).map(scheme -> SCHEME_TYPES.get(scheme.toUpperCase(Locale.ROOT)));
    }

    /** A domestic account number is unique only together with its bank's clearing code. */
    private static List<Source> listAccounts(Element transaction, boolean isPix, boolean isAmerican) {
        String number = findText(transaction, "CdtrAcct/Id/Othr/Id").orElse("");
        Optional<String> iban = findText(transaction, "CdtrAcct/Id/IBAN")
                .or(() -> Optional.of(number).filter(text -> text.matches("(?i)[A-Z]{2}[0-9]{2}[A-Z0-9 ]{11,}")));
        if (iban.isPresent()) {
            return List.of(new Source("account", IdentifierType.IBAN, iban.get()));
        }
        Optional<IdentifierType> schemeType = findSchemeType(transaction, "CdtrAcct/Id/Othr/SchmeNm");
        if (schemeType.isPresent()) {
            return List.of(new Source("account", schemeType.get(), number));
        }
        String bankCode = findText(transaction, "CdtrAgt/FinInstnId/ClrSysMmbId/MmbId").orElse("");
        Optional<String> branch = findText(transaction, "CdtrAcct/Id/Othr/Issr");
        if (isPix && branch.isPresent()) {
            String value = bankCode + " " + branch.get() + " " + number;
            return List.of(new Source("account", IdentifierType.BR_ACCOUNT, value));
        }
        IdentifierType type = ACCOUNT_TYPES.get(findText(transaction, "CdtrAgt/FinInstnId/ClrSysMmbId/ClrSysId")
                .orElse(isAmerican ? "USABA" : ""));
        if (type == null || number.isEmpty() || bankCode.isEmpty()) {
            return List.of(new Source("account", Optional.empty()));
        }
        // The agent's code may be that of the head office, beside the BSB or the IFSC of the account's branch.
        Optional<String> branchCode = type.equals(IdentifierType.AU_ACCOUNT)
                ? branch.filter(code -> code.matches("[0-9]{3}-?[0-9]{3}"))
                : findText(transaction, "CdtrAgt/BrnchId/Id")
                        .filter(code -> type.equals(IdentifierType.IN_ACCOUNT) && code.matches("[A-Z]{4}0[A-Z0-9]{6}"));
        return Stream.concat(Stream.of(bankCode), branchCode.stream())
                .flatMap(code -> listAccountReadings(type, code, number).stream())
                .toList();
    }

    private static List<Source> listAccountReadings(IdentifierType type, String bankCode, String number) {
        Source account = new Source("account", type, bankCode + " " + number);
        if (!number.startsWith(bankCode) || number.length() < bankCode.length() + 4) {
            return List.of(account);
        }
        // Some senders put the bank code in front. Only a US account number is long enough to start like it by chance.
        String shortNumber = number.substring(bankCode.length()).replaceFirst("^[ /-]+", "");
        Source shortAccount = new Source("account", type, bankCode + " " + shortNumber);
        boolean hasTwoReadings = type.equals(IdentifierType.US_ACCOUNT) && number.matches("[0-9]{1,17}");
        return hasTwoReadings ? List.of(account, shortAccount) : List.of(shortAccount);
    }

    private static Optional<IdentifierType> inferProxyType(String value, boolean isPix) {
        if (isPix || value.matches("\\p{XDigit}{8}(-\\p{XDigit}{4}){3}-\\p{XDigit}{12}")) {
            return Optional.of(IdentifierType.PIX);
        }
        if (value.contains("@")) {
            return Optional.of(value.matches(".*@[^.]*|.*\\.ifsc\\.npci") ? IdentifierType.UPI : IdentifierType.EMAIL);
        }
        return Optional.of(IdentifierType.PHONE).filter(type -> value.startsWith("+"));
    }

    private static Optional<String> findText(Element parent, String path) {
        return listTexts(parent, path).stream().findFirst();
    }

    private static List<String> listTexts(Element parent, String path) {
        return findElements(parent, path).stream()
                .map(leaf -> leaf.getTextContent().strip())
                .filter(text -> !text.isEmpty())
                .toList();
    }

    /** Any element of the path may be repeated. */
    private static List<Element> findElements(Element parent, String path) {
        Stream<Element> elements = Stream.of(parent);
        for (String name : path.split("/")) {
            elements = elements.flatMap(current -> findChildren(current, name).stream());
        }
        return elements.toList();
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
        String namespace = messages.getLength() == 1 ? messages.item(0).getNamespaceURI() : "";
        // Clearing systems have their own namespaces.
        if (!String.valueOf(namespace).contains("pacs.008")) {
            throw new IllegalArgumentException(file + " does not contain exactly one pacs.008 message"
                    + (messages.getLength() == 1 ? ", since its namespace is " + namespace : ""));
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
