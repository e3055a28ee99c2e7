package nilhaven.client;

import java.security.SecureRandom;
import java.util.UUID;

/** Creates query IDs. */
public final class QueryIds {
    private static final SecureRandom RANDOM = new SecureRandom();
    private static final long VERSION_BITS = 7L << 12;
    private static final long VARIANT_BITS = 0b10L << 62;

    private QueryIds() {
    }

    /** Returns a UUIDv7 with the current time. Store it with the payment to get the same answer again later. */
    public static UUID createQueryId() {
        long highBits = System.currentTimeMillis() << 16 | VERSION_BITS | RANDOM.nextInt(1 << 12);
        return new UUID(highBits, VARIANT_BITS | RANDOM.nextLong() >>> 2);
    }
}
