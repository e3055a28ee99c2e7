package nilhaven.client;

/** The kind of fraud that a report describes. */
public enum Category {
    MULE_ACCOUNT,
    AUTHORIZED_PUSH_PAYMENT,
    ACCOUNT_TAKEOVER,
    IDENTITY_FRAUD,
    CARD_FRAUD,
    FIRST_PARTY,
    OTHER
}
