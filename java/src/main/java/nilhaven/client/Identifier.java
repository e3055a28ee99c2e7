package nilhaven.client;

import java.util.Objects;

/**
 * An identifier in any ordinary spelling. {@link #toString} omits its value.
 *
 * @param country the country of a phone number in national format, or null
 * @param role sent only in reports
 */
public record Identifier(IdentifierType type, String value, String country, Role role) {
    public Identifier {
        Objects.requireNonNull(type, "type");
        Objects.requireNonNull(value, "value");
        Objects.requireNonNull(role, "role");
    }

    public Identifier(IdentifierType type, String value) {
        this(type, value, null, Role.SUSPECT);
    }

    public Identifier withCountry(String country) {
        return new Identifier(type, value, country, role);
    }

    public Identifier withRole(Role role) {
        return new Identifier(type, value, country, role);
    }

    @Override
    public String toString() {
        return "Identifier[" + type.name() + "]";
    }
}
