# A value was joined to the next file's header

**Found by** the independent tester of the clients, a model, in a dry run.

**How it showed.** Two lists with the header `email` were concatenated, and the first lacked its final line break. `c@d.comemail` was read as an address.

**Cause.** Such a row was noticed only by its extra cells, and a list has none.

**Fix.** In a file with one column, an unquoted value that ends directly with the column's name is rejected.

**Test.** `a_value_that_is_joined_to_the_next_files_header_is_rejected`.
