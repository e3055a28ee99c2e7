package nilhaven.client;

import java.util.concurrent.CompletableFuture;

/** The connections to one node. */
interface Transport {
    /** Sends {@code request} without blocking and without a time limit. Cancelling the future aborts it. */
    CompletableFuture<Response> sendRequest(Request<?> request);

    /** Makes later requests use new connections, because one has had no response in time. */
    void resetConnections();
}
