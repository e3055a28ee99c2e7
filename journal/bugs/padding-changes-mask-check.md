# Padding made or hid a mask

**Found** by the property test `padding_and_invisible_characters_change_nothing`, in one of its random runs: `XXXX@a` was a valid UPI address, but not after a space.

**Cause.** The check for a mask of `X` looks at the first character of the spelled name, and got the spelling with its padding and quotes. So a padded nickname was refused, and a padded `AsXXXXao@okbank` was accepted.

**Fix.** The check removes padding, quotes and a spreadsheet's text marker first. The rule was never released.

**Test.** `padding_neither_makes_nor_hides_a_mask`.

## A second rare failure

Repeating the property tests after that fix showed another: `Â®Â¡` before a Takri digit was a valid device, but its canonical form was refused as wrongly decoded. That check saw only the spelling, in which the digit has no legacy byte.
New input now gets it after folding too. The test is `a_folded_character_hides_no_wrong_decoding`.

## Two more, and their two causes

Further repetitions found two more inputs, so the property tests still failed in about 2% of their runs.

| input | cause | fix | test |
|---|---|---|---|
| an email address that ends with a symbol, a full stop and a space, such as `asha@example.org™. ` | The checks of a spelling got its padding, so this one took the space for the last label. The address became `asha@example.orgtm`. | The current rules trim the spelling once, before every check. The check of the domain also ignores quotes and the bracket of a display name. | `padding_hides_no_symbol_after_a_domain` |
| the device `ABCD0000000a 0aaa00` | It was valid, and its canonical form in lower case was refused as a list: the checks ran before `resolve_device_form`. | A device is valid only if its canonical form is. | `letter_case_hides_no_list_of_devices` |

Both tests failed before the fixes. After them, 1,800 runs of the property tests passed.

**Cost.** A saved report with such a device stays restorable, but no query matches it any more. Its canonical form was already refused, and it takes two hexadecimal serial numbers in one value, one of them in mixed case.
