package nilhaven.client;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;

/** One member's nodes, and the order in which a call tries them. */
final class NodePool {
    final EventLoop loop;
    final AttemptBudget budget = new AttemptBudget();
    private final List<MonitoredNode> nodes;
    private long nextOffset;

    NodePool(List<? extends Transport> transports, EventLoop loop, Duration probeDelay, int firstIndex) {
        this.loop = loop;
        long delay = Durations.toBoundedNanos(probeDelay);
        nodes = transports.stream().map(transport -> new MonitoredNode(transport, loop, delay)).toList();
        nextOffset = firstIndex;
    }

    int getNodeCount() {
        return nodes.size();
    }

    /** Returns the nodes by health, with outliers last among the healthiest. The others rotate between calls. */
    List<MonitoredNode> orderNodes() {
        nodes.forEach(MonitoredNode::requestRecheck);
        List<MonitoredNode> order = new ArrayList<>(nodes);
        order.sort(Comparator.comparing(MonitoredNode::getHealth));
        Health bestHealth = order.get(0).getHealth();
        int healthiestCount = (int) order.stream().filter(node -> node.getHealth() == bestHealth).count();
        List<MonitoredNode> rotation = excludeOutliers(order.subList(0, healthiestCount));
        Collections.rotate(rotation, -(int) (nextOffset++ % rotation.size()));
        return order;
    }

    /**
     * Moves the candidates that miss far more queries than the others to the end, and returns a view of the others.
     * Those are never reduced below a majority of the nodes, so that they can carry the load.
     */
    private List<MonitoredNode> excludeOutliers(List<MonitoredNode> candidates) {
        long now = loop.getTime();
        double totalLoss = candidates.stream().mapToDouble(node -> node.getLossScore(now)).sum();
        Comparator<MonitoredNode> byMissScore = Comparator.comparingDouble(node -> node.getMissScore(now));
        List<MonitoredNode> remaining = candidates;
        while (remaining.size() > nodes.size() / 2 + 1) {
            MonitoredNode worst = Collections.max(remaining, byMissScore);
            double baseline = (totalLoss - worst.getLossScore(now)) / (candidates.size() - 1);
            if (worst.getMissScore(now) < 1 + 2 * baseline) {
                break;
            }
            Collections.rotate(remaining.subList(remaining.indexOf(worst), remaining.size()), -1);
            remaining = remaining.subList(0, remaining.size() - 1);
        }
        return remaining;
    }
}
