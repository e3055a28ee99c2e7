# Canaries used up a small member's daily budget

**Found by** an independent tester of crashes, a model. With 5 nodes and 4 committees, an idle member's use grew by 0.78 a second, and would have refused all its queries after four days.

**Cause.** A node charges each element once for every committee, as it sees only its share of the requests. It sees all canaries, and their allowance was that of one committee.

**Fix.** The daily budget has that allowance, 276,480 elements, once for each committee.

**Cost.** A member that sends no canaries can spend them on other elements.

**Test.** `canaries_of_the_largest_member_use_none_of_its_declared_volume`.
