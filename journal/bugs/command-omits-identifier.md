# `query` and `report` omitted an identifier

**Found by** the independent tester of the clients, a model.

**How it showed.** With an empty shell variable, `query --country $COUNTRY iban:X email:Y` gave a complete `clear` for a reported IBAN, and
`report --id $ID email:X device:Y` saved the address as the report ID, which a retraction does not erase. `query device:A,email:B` was `clear` too.

**Cause.** An option takes the next argument as its value. The country is sent only with a phone number, so nothing validated it. IDs and devices are free text.

**Fix.** Before parsing, both commands reject any option whose next argument is an identifier, with status 2. They reject a device that continues
with a delimiter and another `TYPE:`, with status 1. Nodes accept the same input as before, and `report get` and `report retract` take any ID.

**Cost.** An ID that is a valid identifier, such as `device:case-1`, needs `--id=VALUE`. A device such as `a,ip:b` needs `device=a,ip:b`, and one that contains
both `,TYPE:` and `,TYPE=` needs the API.

**Invalid identifiers.** At first `--id` and `--payment-id` still consumed one, since the manual allowed IDs such as `card:2291`. Now every value with a type's prefix
needs `--id=VALUE`, except a number of up to six digits. That keeps the documented form, and no account, card or phone number is that short. Requiring `=` for
every value with a colon was rejected: it would break `case:2291` for no gain. `an_id_option_does_not_consume_an_invalid_identifier` tests it.

**Tests.** `an_option_without_its_value_does_not_consume_an_identifier`, `a_device_argument_that_contains_another_identifier_is_rejected` and
`ids_and_devices_that_resemble_identifier_arguments_stay_usable`.

The tester of this fix, a model, found that `"device: email:X"`, from an empty variable, still passed as one device, because the value was trimmed before it was split.
`an_identifier_after_an_empty_device_makes_a_list` tests the correction.
