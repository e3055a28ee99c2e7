package nilhaven.client;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.http.HttpResponse;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.Flow;
import java.util.function.Consumer;

/** Collects a response body as UTF-8 text. Its size limit keeps another service's download out of the heap. */
final class BodyCollector implements HttpResponse.BodySubscriber<Void> {
    /** A page has up to 1,000 reports of 64 identifiers of 1 KiB, and their tokens. */
    private static final int MAX_BODY_BYTES = 96 << 20;

    private final Consumer<String> consumer;
    private final ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    private final CompletableFuture<Void> completion = new CompletableFuture<>();
    private Flow.Subscription subscription;

    BodyCollector(Consumer<String> consumer) {
        this.consumer = consumer;
    }

    @Override
    public void onSubscribe(Flow.Subscription newSubscription) {
        subscription = newSubscription;
        subscription.request(Long.MAX_VALUE);
    }

    @Override
    public void onNext(List<ByteBuffer> buffers) {
        for (ByteBuffer buffer : buffers) {
            if (buffer.remaining() > MAX_BODY_BYTES - bytes.size()) {
                onError(new IOException("the response body exceeds " + MAX_BODY_BYTES + " bytes"));
                subscription.cancel();
                return;
            }
            byte[] chunk = new byte[buffer.remaining()];
            buffer.get(chunk);
            bytes.writeBytes(chunk);
        }
    }

    @Override
    public void onError(Throwable error) {
        completion.completeExceptionally(error);
    }

    @Override
    public void onComplete() {
        if (completion.complete(null)) {
            consumer.accept(bytes.toString(StandardCharsets.UTF_8));
        }
    }

    @Override
    public CompletionStage<Void> getBody() {
        return completion;
    }
}
