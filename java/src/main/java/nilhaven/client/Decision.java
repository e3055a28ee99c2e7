package nilhaven.client;

/** What a flagger's staff do with disputed reports. Only a later constant can replace a decision. */
public enum Decision {
    SUSPEND,
    UPHOLD,
    RETRACT
}
