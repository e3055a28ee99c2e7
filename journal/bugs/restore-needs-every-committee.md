# `restore` fails while a committee is down

**Found** by the independent tester of the fence, a model. With committee 1 down, the restore of a store that was behind retried for 2 minutes and failed, although its reports counted. It also said that they did not, which is fixed.

**Why it stays.** The member's former machines may still run, and a committee that has not stored the new history renews their lease when it returns. They then answer from their old reports until a new node has written the tag there.
Exit status 0 says that this cannot happen, so giving it earlier would trade the failure for a wrong answer. The error says that the reports are restored, and names the command that succeeds once the committee is back.

**Tests.** `start_history_elsewhere` in the store's tests of histories asserts the refusal, and `known_issue_restore_fails_while_another_committee_is_down` is the expected failure.
