package nilhaven.client;

import java.util.ArrayList;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Parses RFC 8259 JSON, for which the JDK has no API. An integer of 64 bits is a Long, any other number a Double. */
final class JsonParser {
    private static final int MAX_DEPTH = 128;
    private static final Pattern LITERAL =
            Pattern.compile("true|false|null|-?(?:0|[1-9][0-9]*)(?:\\.[0-9]+)?(?:[eE][+-]?[0-9]+)?");

    private final String text;
    private int offset;

    private JsonParser(String text) {
        this.text = text;
    }

    /** Throws {@link IllegalArgumentException} unless {@code text} is exactly one object. */
    static JsonObject parseDocument(String text) {
        JsonParser parser = new JsonParser(text);
        parser.expectToken('{');
        JsonObject document = parser.parseObject(1);
        parser.skipWhitespace();
        if (parser.offset < text.length()) {
            throw parser.createError();
        }
        return document;
    }

    private Object parseValue(int depth) {
        if (depth > MAX_DEPTH) {
            throw createError();
        }
        if (acceptToken('{')) {
            return parseObject(depth + 1);
        }
        if (acceptToken('[')) {
            return parseArray(depth + 1);
        }
        return acceptToken('"') ? parseString() : parseLiteral();
    }

    private JsonObject parseObject(int depth) {
        Map<String, Object> fields = new LinkedHashMap<>();
        if (!acceptToken('}')) {
            do {
                expectToken('"');
                String name = parseString();
                expectToken(':');
                fields.put(name, parseValue(depth));
            } while (acceptToken(','));
            expectToken('}');
        }
        return new JsonObject(fields);
    }

    private List<Object> parseArray(int depth) {
        List<Object> items = new ArrayList<>();
        if (!acceptToken(']')) {
            do {
                items.add(parseValue(depth));
            } while (acceptToken(','));
            expectToken(']');
        }
        return items;
    }

    private String parseString() {
        StringBuilder value = new StringBuilder();
        for (char character = readCharacter(); character != '"'; character = readCharacter()) {
            if (character < ' ') {
                throw createError();
            }
            value.append(character == '\\' ? parseEscape() : character);
        }
        return value.toString();
    }

    private char parseEscape() {
        char character = readCharacter();
        return switch (character) {
            case '"', '\\', '/' -> character;
            case 'b' -> '\b';
            case 'f' -> '\f';
            case 'n' -> '\n';
            case 'r' -> '\r';
            case 't' -> '\t';
            case 'u' -> parseCodeUnit();
            default -> throw createError();
        };
    }

    private char parseCodeUnit() {
        int codeUnit = 0;
        for (int index = 0; index < 4; index++) {
            codeUnit = codeUnit << 4 | HexFormat.fromHexDigit(readCharacter());
        }
        return (char) codeUnit;
    }

    private Object parseLiteral() {
        Matcher matcher = LITERAL.matcher(text).region(offset, text.length());
        if (!matcher.lookingAt()) {
            throw createError();
        }
        offset = matcher.end();
        String literal = matcher.group();
        return switch (literal) {
            case "null" -> null;
            case "true", "false" -> Boolean.valueOf(literal);
            default -> parseNumber(literal);
        };
    }

    private static Number parseNumber(String literal) {
        try {
            return Long.valueOf(literal);
        } catch (NumberFormatException notAnInteger) {
            return Double.valueOf(literal);
        }
    }

    private char readCharacter() {
        if (offset == text.length()) {
            throw createError();
        }
        return text.charAt(offset++);
    }

    private boolean acceptToken(char token) {
        skipWhitespace();
        boolean isPresent = offset < text.length() && text.charAt(offset) == token;
        if (isPresent) {
            offset++;
        }
        return isPresent;
    }

    private void expectToken(char token) {
        if (!acceptToken(token)) {
            throw createError();
        }
    }

    private void skipWhitespace() {
        while (offset < text.length() && " \t\r\n".indexOf(text.charAt(offset)) >= 0) {
            offset++;
        }
    }

    private IllegalArgumentException createError() {
        return new IllegalArgumentException("invalid JSON at offset " + offset);
    }
}
