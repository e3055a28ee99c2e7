# The console lost its sign-in after a 429, or in a duplicated tab

**Found by** the independent reader of the dependencies, a model, by reading.

**Cause.** Every status below 500 counted as a denial, which deletes the refresh token. A duplicated tab copies that token, and a provider that rotates them ends the session at the second use.

**Fix.** 408 and 429 are retried. A page renews only while it holds a Web Lock whose name is copied with the token, so a duplicate drops its copy.

**Cost.** A duplicate waits 5 s for the lock when it opens, and is signed out when its access token expires.

**Test.** `test_console_outlasts_a_rate_limit_and_a_duplicate_of_its_tab`.
