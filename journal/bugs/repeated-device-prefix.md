# `device:device:d-1` gave a wrong `clear`

**Found** by an independent tester, a model: the command line read that argument as the device `device:d-1`, which no report names.

**Cause.** The check for a second identifier in a device looked only after list delimiters.

**Fix.** The check also looks at the start of the value. A first fix covered only `device:`, and a later independent tester, a model, passed `device:email:X`. `"device: email=X"` stays one device, since the other separator is how a user writes such an ID.

**Cost.** An ID that starts with a type and a colon must be written as in `device=ip:...`.

**Tests.** `a_device_argument_that_contains_another_identifier_is_rejected` and `ids_and_devices_that_resemble_identifier_arguments_stay_usable`.
