# Importing the rejected rows saved damaged ones, or was impossible

**Found by** an independent tester of the operator's tools, a model.

**How it showed.** Uncorrected comments, truncated rows and merged rows were saved with exit status 0. The rejected rows of a JSON Lines
file had no readable header.

**Cause.** The file adds two columns, quotes cells and ends every line, which removes the signs of damage.

**Fix.** The reader removes the two columns, and rejects a row whose cause is damage until that cell is cleared. The column `row` is read as
JSON. The writer keeps the input's quotes, which now carry meaning.

**Cost.** Correcting a damaged row there includes clearing its cause.

**Tests.** `an_uncorrected_rejected_row_is_rejected_again`, `a_corrected_rejected_row_is_saved`.
