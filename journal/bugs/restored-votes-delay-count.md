# A dispute stayed open for up to 10 minutes after restores

**Found** by the independent tester of histories, a model: after restores, 3 of 73 disputes were still `open` two minutes after their review period. That history is no longer available.

**Cause.** A backup has the ballots of matched disputes only, so a restored member may vote again under a new nonce. A relay keeps a member's first vote, and a relay that restarts gets the new one.
Shares over different votes do not open. Unless a threshold of relays agreed on every member's vote, the count waited for their cleanup, every 10 minutes.
A script showed it on real processes: while one member is down, another is restored twice, and after each restore another of three relays restarts. The dispute was open 60 s after the first member's return. With intact disks it closed in 4 s.

**Fix.** A disputer stops asking once it has the count. A relay that has given its share 15 times therefore collects all votes again. The script's dispute then closed after 21 to 22 s, in three runs.

**Rejected.** A nonce that is derived from the notice: a vote with other bits would reuse the masks. A request by the disputer to start over: it needs state at the leader, and saves only seconds.

**Cost.** A count that cannot open, as with too few relays, costs a vote of each member about every 17 s instead of every 10 minutes. The disputer learns nothing new, since the cleanup already repeated the count.

**Test.** `count_opens_within_20_offers_when_relays_hold_different_votes_of_a_member`, which fails without the fix.
