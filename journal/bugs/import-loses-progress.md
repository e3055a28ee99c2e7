# A new token, a second pipe or an outage cost an import its progress

**Found by** the independent tester of the clients, a model.

**How it showed.** A renewed token discarded the checkpoint. Two imports from pipes shared their files. With one node down, retries spent the whole import budget in a minute. Rejected rows could not be imported with their `--header-line`.

**Cause.** The fingerprint had the token's text, every pipe was named `stdin`, and each retry of a batch evaluated the OPRF again.

**Fix.** The store's ID identifies the member, and a pipe is named by a hash of its content. A node keeps the tokens of up to 255 batches until their write succeeds. A file of rejected rows resets `--header-line`.

**Cost.** Up to 4 MB at a node. A batch is still evaluated once at each node that the client tries. The token file is read only at the start.

**Tests.** `a_batch_is_tokenized_once_until_its_write_succeeds`, `rejected_rows_are_imported_with_the_header_line_of_their_file`, `a_stream_is_named_by_its_content`, `a_checkpoint_holds_under_another_token`.
