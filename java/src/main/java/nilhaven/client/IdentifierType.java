package nilhaven.client;

import java.util.Objects;

/**
 * The type of an identifier. It is not an enum, because later releases of the nodes add types.
 *
 * @param name the type as it appears in JSON
 */
public record IdentifierType(String name) {
    public static final IdentifierType IBAN = new IdentifierType("iban");
    public static final IdentifierType UK_ACCOUNT = new IdentifierType("uk_account");
    public static final IdentifierType US_ACCOUNT = new IdentifierType("us_account");
    public static final IdentifierType CARD = new IdentifierType("card");
    public static final IdentifierType PHONE = new IdentifierType("phone");
    public static final IdentifierType EMAIL = new IdentifierType("email");
    public static final IdentifierType DEVICE = new IdentifierType("device");
    public static final IdentifierType IP = new IdentifierType("ip");
    public static final IdentifierType CPF = new IdentifierType("cpf");
    public static final IdentifierType CNPJ = new IdentifierType("cnpj");
    public static final IdentifierType LEI = new IdentifierType("lei");
    public static final IdentifierType UPI = new IdentifierType("upi");
    public static final IdentifierType PIX = new IdentifierType("pix");
    public static final IdentifierType IN_ACCOUNT = new IdentifierType("in_account");
    public static final IdentifierType BR_ACCOUNT = new IdentifierType("br_account");
    public static final IdentifierType AU_ACCOUNT = new IdentifierType("au_account");

    public IdentifierType {
        Objects.requireNonNull(name, "name");
    }
}
