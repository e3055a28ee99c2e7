package nilhaven.client;

import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.StringJoiner;
import java.util.stream.Collectors;

/** Writes JSON in ASCII. An enum constant becomes its name in lower case. */
final class JsonWriter {
    private JsonWriter() {
    }

    static String formatValue(Object value) {
        if (value == null || value instanceof Boolean || value instanceof Number) {
            return String.valueOf(value);
        }
        if (value instanceof JsonObject object) {
            StringJoiner fields = new StringJoiner(",", "{", "}");
            object.forEach((name, field) -> fields.add(quoteString(name) + ":" + formatValue(field)));
            return fields.toString();
        }
        if (value instanceof List<?> items) {
            return items.stream().map(JsonWriter::formatValue).collect(Collectors.joining(",", "[", "]"));
        }
        if (value instanceof Enum<?> constant) {
            return quoteString(constant.name().toLowerCase(Locale.ROOT));
        }
        return quoteString(value.toString());
    }

    /** UTF-8 encoding would replace an unpaired surrogate with a question mark. The node rejects its escape. */
    private static String quoteString(String text) {
        StringBuilder output = new StringBuilder("\"");
        for (char character : text.toCharArray()) {
            if (character < ' ' || character > '~' || character == '"' || character == '\\') {
                output.append("\\u").append(HexFormat.of().toHexDigits(character));
            } else {
                output.append(character);
            }
        }
        return output.append('"').toString();
    }
}
