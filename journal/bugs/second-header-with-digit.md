# `import` missed a second header in which a name had a digit

**Found by** a model that reviewed the detection of headers.

**How it showed.** In a file that continued with `contact2,email` after `email,note`, that line was rejected, and the rows after it were read under the first header. After `device,analyst`, the name `analyst_2` was saved as a device.

**Cause.** Any digit marked a line as data, because `case-2,refused,Email` and `kiosk_7,Phone` are rows although a cell names a field.

**Fix.** Such a line stops the command if it names an identifier's field, has only names in the identifier columns, and has no valid category, date, type or identifier other than a device.
A cell is no evidence if other rows have names of fields in its column, and a device is no name if it is numbered like the others.

A first version also skipped such a line if it had the same fields, as other repeated headers are. That hid the rows of a file without a header, such as `device,d-2` after `device,d-1`.

The independent tester of inputs, a model, found that the fix stopped a short file at the valid row `ASK1234DE,Device`, before any release had it. So a device with three digits or more is no name either
if two other devices have letters and digits at the same indexes (`a_serial_number_beside_the_name_of_a_field_is_no_header`).

**Cost.** One regular expression for each row. A row with only an invalid word as its identifier, and with its column's only `Email` or `Phone`, now stops the command at its line, as it did without a digit.
So does a device that reads like a name and resembles no other, beside its column's only `Device`, unless `--device-pattern` matches it.

**Tests.** `a_second_header_with_a_digit_in_a_name_stops_the_import` and `a_row_with_a_digit_and_the_name_of_a_field_is_no_header`.
