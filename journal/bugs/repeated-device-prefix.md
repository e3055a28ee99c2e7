# `device:device:d-1` gave a wrong `clear`

**Found** by an independent tester, a model: the command line read that argument as the device `device:d-1`, which no report names.

**Cause.** The check for a second identifier in a device looked only after list delimiters.

**Fix.** A value that repeats its type and separator is rejected too. `"device: email=X"` stays one device, since the other separator is how a user writes such an ID.

**Cost.** An ID that starts with `device:` must be written as `device=device:...`.

**Tests.** `a_device_argument_that_contains_another_identifier_is_rejected` and `ids_and_devices_that_resemble_identifier_arguments_stay_usable`.
