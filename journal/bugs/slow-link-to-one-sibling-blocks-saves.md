# One slow link at the leader stops the saves of a member of three

**Found by** the independent tester of client histories, a model.

**How it showed.** The link between the leader and one follower took 1.6 s each way, and the other follower had fast links to both. The leader stayed, and all 15 saves got 503.
At 1.1 s, 6 of 9 failed, and at 0.7 s none of 11. With that link cut, the leader changed, and no save failed.

**Cause.** By reading, `reaches_required_copies` counts connected peers however slow, and `LinkReport` measures the round trip to a majority, while a save needs three copies.
The leader thus has full fitness, and looks for no successor.

**Not fixed.** No fix was attempted. Candidates would have to report their round trip to the required copies, which changes a message between siblings and the choice of every successor.
No data is lost.

**Test.** `slow_link_to_one_sibling_blocks_saves` in `tests/known_issues` is expected to fail.

**Later fixed** by [forwarding through a sibling](../design/store-forwarding.md); the test now must pass.
