# Other forms of a device got a service's fallback level

**Found by** the independent tester of the clients and scoring, a model.

**Symptom.** With a service that finds cases by `identifier_value`, a UDID had level 4 as reported and 1 in its other forms.

**Cause.** Each form was scored under its own value, which the API never shows.

**Fix.** A form is scored only under the tokens and values with which it was reported, and gets the highest of those levels (`reported_forms.rs`).
A draft sent both values, and a random one to find the fallback level. It was dropped: a service would get an invented identifier, and one identifier twice in a call.

**Cost.** None. A UDID is usually one item instead of five to seven.

**Test.** `every_form_has_the_highest_level_of_the_reported_values`.

**Second pass.** The control calls that follow a failed call still named the other forms. They now use a reported one (`control_call_has_only_the_reported_form`).
