# A file with one named column was split at the wrong delimiter

**Found by** an independent tester of input formats, a model.

**How it showed.** `device_id;;` was read with commas, and `fp_8Kq2Wd41;;` was saved as the device.

**Cause.** Names ignore punctuation, so the unsplit line was a known name, and the comma won the tie.

**Fix.** A name with a delimiter does not count. Then the split with more cells wins, and a remaining tie is an error.

**Tests.** `a_header_with_one_known_name_gives_its_delimiter`.
