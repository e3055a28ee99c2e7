# A reason with a reference or a timestamp was refused

**Found** by the independent tester of the audit log, a model. A retraction got 422 for `section-3.2.1.4` and for `2027-06-08 21:14:00`, while `case-1:email:jane@my-bank.org` and `ip.81.2.69.142` reached the log.

**Cause.** The search for `ip-81.2.69.142` split words at every hyphen, which also cut a domain. The digits of consecutive words were joined into a card number, whose check digit matches one time in ten. Only one label was removed.

**Fix.** Dotted numbers after a word that names no type are a reference, as digits after letters already were. Groups of 4, 2 and 2 digits are a date, and no card number. Up to three labels are removed, and a split at colons leaves an email address whole.

**Cost.** `mule-81.2.69.142` is accepted again, as in release 0.6.0. Nothing tells it from `FRD-27.11.13.54`. A long number that happens to be a valid card number is still refused.

**Test.** `identifiers_are_found_within_text_and_references_are_not`.
