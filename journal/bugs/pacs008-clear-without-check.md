# The ISO 20022 example printed `CLEAR` for a creditor that it had not checked

**Found by** the independent tester of inputs, a model.

**How it showed.** A flagged LEI, a proxy of another type, an invalid contact, `UltmtCdtr`, and an IBAN or a routing number in `Othr/Id` gave `CLEAR`.

**Cause.** It mapped few elements, and required only the account to be queried.

**Fix.** It lists every identifying element, and prints `CLEAR` only if each was queried. It also maps Australian, Indian and Brazilian accounts, and takes any namespace of pacs.008.

**Cost.** A creditor with a mistyped contact gets no verdict unless it is flagged.

**Tests.** `test_the_example_clears_no_creditor_with_an_unchecked_identifier`.

**Again.** The independent tester of files, a model, got `CLEAR` for a flagged LEI in a second `OrgId/Othr`, since the example read only the first child of each name. It now follows every child, and the same test has that case.

**A third time.** The independent tester of the clients, a model, got `CLEAR` for a party's ID with the scheme `TELE`, an LEI without a scheme, and a card as the account, which was queried as a US account.
Proxies, accounts and parties now share one table of schemes, and a branch's own code is queried beside the agent's. An unknown scheme of an account still gives a domestic account, since banks have their own names for that.
The same test has these cases, except the IFSC.

That fix took India's tax ID, whose scheme is also `PAN`, for an invalid card, so such a creditor got no verdict. The independent tester of the fix, a model, found it.
A party's ID of that form is now skipped: `test_the_example_takes_no_indian_tax_id_for_a_card`.
