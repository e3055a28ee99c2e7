package nilhaven.client;

/** Whose identifier a report lists. A victim's is stored and searchable, and flags nothing. */
public enum Role {
    SUSPECT,
    VICTIM
}
