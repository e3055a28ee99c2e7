# One canonical form for each device

**Problem.** Release 0.5.0 had to match members of 0.4.0, so it could change no token. A query kept its spelling of a UDID, and a save wrote up to three forms,
but only once every sibling was known to be upgraded. Five known issues followed: two wrong beliefs about a sibling made other forms `clear`, a rollback showed the
added forms, a retry in another spelling needed up to 26 lookups and still failed for four UDIDs, and the lookup under an earlier release's rules gave a corrected
query the first one's verdict. The upgrade tests from stored directories found a sixth: a store of 0.2.0 to 0.4.0 counted before its scan had ended, so complete verdicts were `clear`.

**Decision.** An upgrade is now one restart of all nodes, so tokens may change. Normalization version 3 takes lower case, and a UDID without its hyphen. Release 0.5.0
saved that form, so its stores need no evaluation. The existing retokenization, which withholds a member's levels, appends the form where it lacks.

| option | result |
|---|---|
| A transition in which queries send one form and saves write all | Needed only for mixed releases. |
| Replace the old forms in each record | Every such report of 0.5.0 is rewritten before its member counts. Exports change, and a scoring service loses the token by which it knows the case. |
| **Append the canonical form** | Chosen. The old tokens stay in the index until their report ends, and no query can name them. A retraction removes all tokens of a record. |
| Skip the scan if the leader has the marker of 0.5.0 | Wrong. The node that took a sibling for 0.4.0 saved one form, and only that node removed its marker. |
| **Skip it if every node has the marker** | Chosen. The leader scans while it asks, so a node that is down costs a scan and blocks nothing. |
| No lookup under earlier rules | Tried first. An identical retry of a query with a UDID got 409 after the upgrade, and the upgrade tests of all four releases failed. The independent reviewer of the design, a model, also objected that this breaks P2. |
| **After a conflict, look up the forms of versions 2 and 1** | Chosen. Today's rules alone decide which values are skipped, and the old rules had decided that in the wrong answer. At most two lookups remain of 29. |

Mixed case was rejected only because it would have needed 2^n forms. It is now accepted, which ends the rejection of `Acc-12345678`.
Unusual separators stay rejected, since they often show a damaged value.

The IDs that the importer derives hash the forms of version 1, and so do not change.

**Other attacks of that review.** Tables from before the scan would lack the canonical token, but withheld levels also stop publishing, and holders of earlier releases keep no table
across a restart. A report with two spellings of one device gets the form once, and a report counts once for each distinct token. A retraction during the scan wins, because the
replicated operation skips a retracted report. A restore normalizes each value, and so saves the canonical form.

**A wrong guess.** A node that is down was meant to block nothing. In a run with one node of three left on 0.5.0, the other two never counted: the entry with the new version waited for three copies, like a
report. It now needs a majority, since its loss only repeats the scan. A store that lacks forms still needs three nodes to add them.
