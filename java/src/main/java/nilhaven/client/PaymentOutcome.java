package nilhaven.client;

/** What a payment has turned out to be, whether or not it was stopped. */
public enum PaymentOutcome {
    FRAUD,
    LEGITIMATE
}
