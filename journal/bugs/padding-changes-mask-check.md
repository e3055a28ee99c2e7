# Padding made or hid a mask

**Found** by the property test `padding_and_invisible_characters_change_nothing`, in one of its random runs: `XXXX@a` was a valid UPI address, but not after a space.

**Cause.** The check for a mask of `X` looks at the first character of the spelled name, and got the spelling with its padding and quotes. So a padded nickname was refused, and a padded `AsXXXXao@okbank` was accepted.

**Fix.** The check removes padding, quotes and a spreadsheet's text marker first. The rule was never released.

**Test.** `padding_neither_makes_nor_hides_a_mask`.

## A second rare failure

Repeating the property tests after that fix showed another: `Â®Â¡` before a Takri digit was a valid device, but its canonical form was refused as wrongly decoded. That check saw only the spelling, in which the digit has no legacy byte.
New input now gets it after folding too. The test is `a_folded_character_hides_no_wrong_decoding`.

## Still open

Further repetitions found two more inputs, the first after about 50 runs. So the property tests still fail now and then.

| input | fault |
|---|---|
| the device `ABCD0000000a 0aaa00` | It is valid, but its canonical form in lower case is refused as a list. The check for serial numbers runs before `resolve_device_form`. Refusing both would make a saved report unmatchable. |
| the email address `#@A.A`, U+16FF0 and a full stop | It is refused for adjacent text, but accepted with padding. |
