package nilhaven.client;

import java.util.Objects;

/**
 * A new level for a saved report. It applies only if {@code revision} exceeds the saved one.
 *
 * @param level 1 to 4, or null to leave the report to the member's scorer
 */
public record LevelChange(String reportId, long revision, Integer level) {
    public LevelChange {
        Objects.requireNonNull(reportId, "reportId");
    }

    @Override
    public String toString() {
        return "LevelChange[" + reportId + ", revision " + revision + "]";
    }
}
