# A reply ended another request of its batch

**Found by** a developer of the hedges, a model, in a coordinator's log: its margin stayed at 22 ms, although under 1% of the replies were that late.

**Symptom.** The response timeout of a busy coordinator was about 12 ms too long, so covers started late. It showed once more covers were requested; with the earlier rules a third as many replies were mismatched.

**Cause.** A node can get several requests of one batch, and sends a reply for its scores and one for each owner. Replies were matched by the batch alone, and to overtaken requests last.
The first reply could end the second request, and the second reply then counted from the first one's sending time. It also made newer requests seem answered, which hides a stall.

**Fix.** A request records whose answer comes first, and a reply ends the oldest request that matches. The margin was then 10 to 11 ms.

**Test.** `each_reply_ends_the_request_that_it_answers` in `aggregator/responders.rs`.
