# `backup --follow` outlived a killed test run

**Found** by a developer, a model: two such processes still ran after their test runs had ended.

**Cause, by reading.** The tests, not the product: a follower must outlast any outage of its member. The tests ended it only in a destructor, which does not run when the test process is killed. Nodes request a parent-death signal, and other commands did not.

**Fix.** `BackgroundProcess::spawn` requests that signal for every command, and the followers use it.
