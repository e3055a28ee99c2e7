package nilhaven.client;

import static org.junit.Assert.assertEquals;
import static org.junit.Assert.assertThrows;

import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.Test;

/** The parser and the writer. */
public final class JsonTest {
    @Test
    public void everyCharacterSurvivesWritingAndParsing() {
        StringBuilder text = new StringBuilder();
        IntStream.rangeClosed(0, Character.MAX_VALUE).forEach(codeUnit -> text.append((char) codeUnit));
        String json = JsonWriter.formatValue(JsonObject.EMPTY.with("text", text.toString()));
        assertEquals(text.toString(), JsonParser.parseDocument(json).getString("text"));
    }

    @Test
    public void escapesAndLargeIntegersAreExact() {
        JsonObject document = JsonParser.parseDocument("""
                { "text" : "\\"\\\\\\/\\b\\f\\n\\r\\t", "integer": 9007199254740993,
                  "others": [[], {}, null, -1.5e3, 18446744073709551615] }""");
        assertEquals("\"\\/\b\f\n\r\t", document.getString("text"));
        assertEquals(Long.valueOf(9_007_199_254_740_993L), document.get("integer", Long.class));
        assertThrows(IllegalArgumentException.class, () -> document.getInt("integer"));
    }

    @Test
    public void malformedDocumentsAreRejected() {
        String valid = "{\"a\":[true,\"\\u0041\"]}";
        Stream<String> prefixes = IntStream.range(0, valid.length()).mapToObj(end -> valid.substring(0, end));
        Stream<String> others = Stream.of("[]", "{}{}", "{\"a\":01}", "{\"a\":[1,]}", "{\"a\":\"\\u+041\"}",
                "{\"a\":\"\n\"}", "{\"a\":" + "[".repeat(100_000));
        Stream.concat(prefixes, others).forEach(text ->
                assertThrows(IllegalArgumentException.class, () -> JsonParser.parseDocument(text)));
    }
}
