package nilhaven.client;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Function;

/** An immutable JSON object. A getter throws {@link IllegalArgumentException} for a missing or mistyped field. */
final class JsonObject {
    static final JsonObject EMPTY = new JsonObject(Map.of());

    private final Map<String, Object> fields;

    JsonObject(Map<String, Object> fields) {
        this.fields = fields;
    }

    /** Returns a copy with the field {@code name}. */
    JsonObject with(String name, Object value) {
        Map<String, Object> copy = new LinkedHashMap<>(fields);
        copy.put(name, value);
        return new JsonObject(copy);
    }

    /** Like {@link #with}, but omits a null {@code value}. */
    JsonObject withOptional(String name, Object value) {
        return value == null ? this : with(name, value);
    }

    void forEach(BiConsumer<String, Object> action) {
        fields.forEach(action);
    }

    boolean has(String name) {
        return fields.get(name) != null;
    }

    <T> T get(String name, Class<T> type) {
        return castValue(name, fields.get(name), type);
    }

    String getString(String name) {
        return get(name, String.class);
    }

    String getStringOrNull(String name) {
        return has(name) ? getString(name) : null;
    }

    int getInt(String name) {
        long value = get(name, Long.class);
        if (value != (int) value) {
            throw new IllegalArgumentException(name + " exceeds 32 bits");
        }
        return (int) value;
    }

    /** Returns a boolean that is absent unless it is true. */
    boolean getFlag(String name) {
        return has(name) && get(name, Boolean.class);
    }

    <E extends Enum<E>> E getEnum(String name, Class<E> type) {
        return Enum.valueOf(type, getString(name).toUpperCase(Locale.ROOT));
    }

    <T> List<T> getList(String name, Function<JsonObject, T> decoder) {
        List<?> items = get(name, List.class);
        return items.stream().map(item -> decoder.apply(castValue(name, item, JsonObject.class))).toList();
    }

    private static <T> T castValue(String name, Object value, Class<T> type) {
        if (!type.isInstance(value)) {
            throw new IllegalArgumentException(name + " is missing or is not a " + type.getSimpleName());
        }
        return type.cast(value);
    }
}
